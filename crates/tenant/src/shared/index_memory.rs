//! Keeps the indexes of attached tenants within their memory.
//!
//! An index cannot be evicted, so the cache and the other budgets give way to it, up to this limit.
//! Each step below leaves room for the next:
//!
//! | Of the limit | What stops |
//! |---|---|
//! | 7/8 | Moves to this server, and the first attempt to attach a tenant. The controller tries other servers. |
//! | 15/16 | Appends, of the largest tenants first. Flushes, compaction and expiry go on. |
//! | All | Every attach. So whatever grew here fits here again after a restart, or on a server as large. |

use tidewell_remote::IndexBudget;

use crate::shared::context::Context;

/// A tenant is held when its index is this many times what is free, and so a lone one at five sixths.
const HELD_MULTIPLE: u64 = 8;

impl Context {
    /// For a tenant that may find more room elsewhere, and should not stop the writers here.
    pub fn index_budget_for_newcomer(&self) -> IndexBudget<'_> {
        IndexBudget {
            used: &self.index_memory,
            limit_bytes: self.config.index_memory_bytes / 8 * 7,
        }
    }

    /// For a tenant that has been refused, and has found no other place.
    pub fn whole_index_budget(&self) -> IndexBudget<'_> {
        IndexBudget { used: &self.index_memory, limit_bytes: self.config.index_memory_bytes }
    }

    /// A tenant whose index takes more than this may add no log.
    pub fn index_allowance_bytes(&self) -> u64 {
        let full_bytes = self.config.index_memory_bytes / 16 * 15;
        full_bytes.saturating_sub(self.index_memory.bytes()).saturating_mul(HELD_MULTIPLE)
    }
}
