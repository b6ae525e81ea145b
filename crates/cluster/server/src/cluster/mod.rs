//! The server's side of its conversation with the controllers.

pub mod controllers;
pub mod directory_note;
pub mod health_report;
pub mod heartbeat;
mod hedge;
mod lease_extension;
pub mod session;
