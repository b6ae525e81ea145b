//! What the controller tells the console: a page of the list of tenants, and one tenant whole.

use serde::{Deserialize, Serialize};
use tidewell_types::{Generation, ServerId, TenantName};
use utoipa::{IntoParams, ToSchema};

use crate::http::{LayerInfo, SlowRead, TenantState};

/// The most tenants in one [`Survey`].
pub const MOST_TENANTS: usize = 500;
/// The most layers in one [`Portrait`].
pub const MOST_LAYERS: usize = 2000;

/// The query of `GET /v1/survey`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
pub struct SurveyQuery {
    /// Only tenants with this in their names.
    pub text: String,
    /// Only the tenants of this server.
    pub server: Option<ServerId>,
    /// Whether the busiest come first. Otherwise, and among equals, they go by name.
    pub by_load: bool,
    /// How many to leave out at the start.
    pub skip: usize,
    /// How many to list: at most 500, which is also the default.
    pub limit: Option<usize>,
}

/// The answer to `GET /v1/survey`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    /// How many tenants fit the query, on all pages.
    pub matching: usize,
    /// Those on this page.
    pub tenants: Vec<TenantLoad>,
    /// How many names that fit the text may be missing or out of date.
    pub undecided: usize,
    /// Whether the leader has yet to scan the bucket, which may have tenants that it does not know.
    pub unscanned: bool,
}

/// A tenant as the controller knows it. The load is a few seconds old.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantLoad {
    /// Its name.
    pub tenant: TenantName,
    /// The server that is to own it.
    pub server: ServerId,
    /// The generation that it has there.
    pub generation: Generation,
    /// Whether that server has taken it.
    pub attached: bool,
    /// An estimate of the pages read each second.
    pub reads_per_second: u32,
    /// Log taken each second, in KB.
    pub ingest_kb_per_second: u32,
    /// Its commits in a minute, at the present rate. Those of compactions count too.
    pub commits_per_minute: u32,
    /// The size of its layers, in MB.
    pub stored_mb: u32,
}

/// The answer to `GET /v1/survey/T`. Its parts are asked of the owner one after another.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Portrait {
    /// Its state.
    pub state: TenantState,
    /// Its newest 2,000 layers, oldest first.
    pub layers: Vec<LayerInfo>,
    /// As many of the layers that it has dropped and the store still has.
    pub deleting: Vec<LayerInfo>,
    /// Its latest slow reads, newest first.
    pub slow_reads: Vec<SlowRead>,
}
