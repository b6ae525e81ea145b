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

use tidewell_memory::PROCESS_MEMORY;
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

    /// How much of a budget for log may be used now. It falls to a quarter as indexes near their limit,
    /// since the cut of a process that is out of memory takes back no log that has been admitted.
    pub fn allow_for_log(&self, limit_bytes: u64) -> u64 {
        let shared_bytes = self.config.shared_memory_bytes;
        let free_bytes = self.config.index_memory_bytes.saturating_sub(self.index_memory.bytes());
        let left_bytes = free_bytes.saturating_add(shared_bytes / 4);
        let allowed_bytes = PROCESS_MEMORY.allow(limit_bytes);
        if left_bytes >= shared_bytes {
            return allowed_bytes;
        }
        allowed_bytes.min((limit_bytes as f64 * left_bytes as f64 / shared_bytes as f64) as u64)
    }

    /// A tenant whose index takes more than this may add no log.
    pub fn index_allowance_bytes(&self) -> u64 {
        let full_bytes = self.config.index_memory_bytes / 16 * 15;
        full_bytes.saturating_sub(self.index_memory.bytes()).saturating_mul(HELD_MULTIPLE)
    }
}
