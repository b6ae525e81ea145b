//! The client against peers on real sockets that say exactly what each test tells them to,
//! including what no working server would: nothing, nonsense, or the answers of a replaced owner.

mod busy_controller;
mod connection;
mod lock;
mod operator;
mod peers;
mod reads;
mod sessions;
mod slow_path;
mod stale;
mod writer;
