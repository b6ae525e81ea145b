//! Where servers are, how large they are, and what loss the cluster could absorb.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What stays the same for one run of a server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ServerProfile {
    /// Its availability zone, if it was given one.
    pub zone: Option<String>,
    /// Its size.
    pub capacity: Capacity,
    /// The version of Tidewell that it runs. It is empty if the server has not said.
    pub version: String,
    /// Whether its `--standby-link-percent` is 0, so that it would keep nothing as a standby.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub declines_standbys: bool,
}

/// The resources against which a server's load is weighed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Capacity {
    /// Its `--capacity-cores`.
    pub cores: u32,
    /// Its `--memory-mb`.
    pub memory_mb: u32,
    /// Its `--disk-mb`.
    pub disk_mb: u32,
}

/// A record without a capacity stands for a server of 16 cores with the default budgets.
impl Default for Capacity {
    fn default() -> Capacity {
        Capacity { cores: 16, memory_mb: 2000, disk_mb: 10_000 }
    }
}

/// The answer to `GET /v1/cluster`. Only servers that are well and not drained count as capacity.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterInfo {
    /// The version of Tidewell that the leader runs.
    pub version: String,
    /// The load of all tenants as a percentage of the capacity, or `null` if there is no capacity.
    pub load_percent: Option<u64>,
    /// The loss of the server that would be missed most, unless there is no server or no tenant.
    pub server_loss: Option<Loss>,
    /// The same for a zone, if any server has one.
    pub zone_loss: Option<Loss>,
}

/// What would follow if a server or a zone were lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// What is lost, such as `server 3` or `zone eu-west-1a`.
    pub of: String,
    /// The cluster's `load_percent` afterwards, or `null` if no server would be left.
    pub load_percent: Option<u64>,
    /// Whether that is at most 100.
    pub absorbed: bool,
}
