//! The server's side of its conversation with the controller.

mod directory_note;
mod floor_report;
pub mod health_report;
pub mod hedge;
pub mod leader_check;
pub mod lease_renewal;
pub mod membership;
