//! What stands between the network and a server or a controller.

mod budget;
mod certificate;
mod config;
mod gate;
mod guard;
mod lobby;
mod rules;

pub use budget::{Budget, Lease};
pub use config::{AccessConfig, AccessError};
pub use gate::{Gate, forbidden};
pub use guard::Guard;
pub use lobby::{Lobby, Seat};
