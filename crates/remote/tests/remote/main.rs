//! The promises of the remote index, tested against a bucket in memory with time under control.

mod life;
mod owner;
