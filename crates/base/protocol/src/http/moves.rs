//! The history of tenants' changes of server.

use serde::{Deserialize, Serialize};
use tidewell_types::{Generation, ServerId, TenantName};
use utoipa::{IntoParams, ToSchema};

/// The query of `GET /v1/moves`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct MovesQuery {
    /// Only the moves of this tenant.
    pub tenant: Option<TenantName>,
    /// Only those from or to this server.
    pub server: Option<ServerId>,
    /// How many to list. Absent: all that the leader remembers.
    pub limit: Option<usize>,
}

/// The answer to `GET /v1/moves`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Moves {
    /// The leader remembers nothing before this time, in milliseconds since 1970.
    pub since_unix_ms: u64,
    /// Newest first.
    pub moves: Vec<MoveInfo>,
}

/// One change of a tenant's server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MoveInfo {
    /// When the leader gave the tenant to its new server, in milliseconds since 1970.
    pub unix_ms: u64,
    /// The tenant.
    pub tenant: TenantName,
    /// The server that it left.
    pub from: ServerId,
    /// The server that it was given to.
    pub to: ServerId,
    /// Its generation there.
    pub generation: Generation,
    /// Why.
    pub reason: MoveReason,
}

/// Why a tenant has changed its server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MoveReason {
    /// An operator asked for this move.
    Requested,
    /// An operator asked for it, without a flush.
    Forced,
    /// Its server was being drained or removed.
    Drain,
    /// The other server was being filled.
    Fill,
    /// The load was uneven.
    Rebalance,
    /// Its server had no memory left for indexes.
    NoRoom,
    /// Its server's disk had stalled.
    StalledDisk,
    /// Its own clients said that they could not reach its server.
    ClientReports,
    /// Its server was not well, and had yet to attach it.
    NotAttached,
    /// A failover from a server whose heartbeats had stopped.
    FailoverSilent,
    /// A failover from a server that did not answer the controller.
    FailoverUnreachable,
    /// A failover from a server that could not reach the store.
    FailoverStoreless,
    /// A failover from a server that no client could reach.
    FailoverClientless,
    /// The leader's records were out of date, and the other server had the tenant already.
    Found,
}
