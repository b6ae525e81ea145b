//! What a tenant's owner may choose. The settings live in the remote index, so they move with it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One tenant's settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TenantSettings {
    /// The size that its layer files aim for. `None` leaves it to the server.
    pub layer_bytes: Option<u64>,
    /// How much history it keeps.
    pub retention: Retention,
}

/// How far the horizon trails the durable position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Retention {
    /// Keeps every position that was the newest within this many seconds.
    Seconds(u64),
    /// Keeps every position within this distance of the durable one.
    Positions(u64),
}

impl Default for Retention {
    fn default() -> Self {
        Retention::Seconds(30 * 24 * 60 * 60)
    }
}
