//! The binary protocol: connections, their buffers, and the handling of one request.

mod before_opening;
pub mod buffer;
pub mod connection;
pub mod handler;
pub mod inbox;
pub mod outbox;
pub mod prefetch;
mod requests;
