//! What stands between the network and a server or a controller.

mod auth_middleware;
mod budget;
mod certificate;
mod config;
mod connection_limiter;
mod crc_layer;
mod early_refusal;
mod flood_watch;
mod lanes;
mod line;
mod occupancy;
mod pace;
mod rules;
mod server_keys;
mod strangers;

pub use auth_middleware::{AuthMiddleware, HTTP_CONNECTION_BYTES, forbidden};
pub use budget::{Budget, BudgetLease};
pub use certificate::showing;
pub use config::{AccessConfig, AccessError};
pub use connection_limiter::{ConnectionLimiter, ConnectionPermit};
pub use crc_layer::with_crcs;
pub use pace::{STALL_LIMIT, patience};
pub use server_keys::ServerKeys;
