//! What a tenant has used, for billing.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Cumulative counts of a tenant's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UsageCounts {
    /// Pages whose read has begun.
    pub reads: u64,
    /// Bytes of log, in the binary encoding.
    pub log_bytes: u64,
    /// Requests that its owners have made of the object store for its objects, retries included.
    pub store_requests: u64,
    /// Commits that have saved log. Each takes a PUT, and may serve several requests.
    #[serde(default)]
    pub commits: u64,
    /// Requests that return no page: appends, flushes, locks, and questions about the log.
    #[serde(default)]
    pub other_requests: u64,
}

impl UsageCounts {
    /// The sum of each count.
    pub fn plus(self, other: UsageCounts) -> UsageCounts {
        self.combine(other, u64::saturating_add)
    }

    /// What has been counted since `earlier`.
    pub fn since(self, earlier: UsageCounts) -> UsageCounts {
        self.combine(earlier, u64::saturating_sub)
    }

    /// Whether these unsaved counts call for a commit. One store request does not, since the commit
    /// would leave its own request unsaved.
    pub fn is_worth_saving(self) -> bool {
        self.reads > 0 || self.log_bytes > 0 || self.other_requests > 0 || self.store_requests > 1
    }

    fn combine(self, other: UsageCounts, each: fn(u64, u64) -> u64) -> UsageCounts {
        UsageCounts {
            reads: each(self.reads, other.reads),
            log_bytes: each(self.log_bytes, other.log_bytes),
            store_requests: each(self.store_requests, other.store_requests),
            commits: each(self.commits, other.commits),
            other_requests: each(self.other_requests, other.other_requests),
        }
    }
}
