//! Why a server is slowing a tenant's appends.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The cause of back-pressure on one tenant's ingest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ThrottleCause {
    /// The tenant holds too much of the server's budget for log that is not durable yet.
    UndurableLog,
    /// The tenant holds too much of the server's memory for log.
    LogMemory,
    /// The tenant has too many deltas that compaction has not covered with images.
    Compaction,
    /// The server's memory for indexes is nearly full, and the tenant's is among the largest.
    IndexMemory,
}

impl ThrottleCause {
    /// Every cause.
    pub const ALL: [ThrottleCause; 4] =
        [Self::UndurableLog, Self::LogMemory, Self::Compaction, Self::IndexMemory];

    /// Its name in JSON and in metrics.
    pub fn label(self) -> &'static str {
        match self {
            Self::UndurableLog => "undurable_log",
            Self::LogMemory => "log_memory",
            Self::Compaction => "compaction",
            Self::IndexMemory => "index_memory",
        }
    }
}

impl fmt::Display for ThrottleCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::UndurableLog => "uploads to the store have fallen behind its log",
            Self::LogMemory => "its log has filled its share of the server's memory",
            Self::Compaction => "compaction has fallen behind its log",
            Self::IndexMemory => "the server has no memory left for more layers",
        })
    }
}
