//! The binary protocol: connections, their buffers, and the handling of one request.

pub mod buffer;
pub mod connection;
mod early_log;
pub mod handler;
pub mod inbox;
pub mod outbox;
pub mod prefetch;
mod requests;
