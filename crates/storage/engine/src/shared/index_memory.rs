//! Keeps the indexes of attached tenants within their memory.
//!
//! An index cannot be evicted, so the cache and the other budgets give way to it, up to this limit.
//! Each step below leaves room for the next:
//!
//! | Of the limit | What stops |
//! |---|---|
//! | 7/8 | Moves to this server, and the first attempt to attach a tenant. The controller tries other servers. |
//! | 15/16 | Appends, of the largest tenants first. Flushes, compaction and expiry go on. |
//! | 31/32 | Every attach of a tenant that is new here. So whatever grew here fits on a server as large. |
//! | 63/64 | Appends, at the latest. They stop no sooner than a sixty-fourth above the least that the indexes have taken since the last attach, less those of the tenants that have left. |
//! | All | Every attach. So whatever was here fits here again after a restart. |

use std::collections::{HashMap, HashSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_index::{IndexBudget, KeptChunks};
use tidewell_resources::{Meter, PROCESS_MEMORY};
use tidewell_types::TenantName;

use crate::shared::context::Context;

/// A tenant is held when its index is this many times what is free, and so a lone one at five sixths.
const HELD_MULTIPLE: u64 = 8;

/// The tenants that have a place on this server.
#[derive(Default)]
pub struct Residents {
    /// Those that it has attached, or was given as it started, until they are detached.
    pub names: Mutex<HashSet<TenantName>>,
    /// The least that all indexes have taken since the last attach. Under 59/64 it has no effect, and is not kept up.
    settled_bytes: AtomicU64,
    /// The chunks of the tenants that may come here, for as long as a standby or a move holds them.
    kept_chunks: Mutex<HashMap<TenantName, Weak<KeptChunks>>>,
    kept_chunk_memory: Meter,
}

impl Context {
    /// For a tenant that may find more room elsewhere, and should not stop the writers here.
    pub fn index_budget_for_newcomer(&self) -> IndexBudget<'_> {
        IndexBudget {
            used: &self.index_memory,
            limit_bytes: self.config.index_memory_bytes / 8 * 7,
        }
    }

    /// For an index that a standby reads, which must not make an attach fail.
    pub fn index_budget_for_standby(&self) -> IndexBudget<'_> {
        IndexBudget { used: &self.index_memory, limit_bytes: self.config.index_memory_bytes / 2 }
    }

    /// Keeps the chunks of another server's tenant, until the result is dropped. All such chunks may take
    /// a sixteenth of what indexes may, and do not count against those, so that no attach fails for them.
    pub fn keep_chunks(&self, name: &TenantName) -> Arc<KeptChunks> {
        let Residents { kept_chunks, kept_chunk_memory, .. } = &self.residents;
        let all = &mut *kept_chunks.lock();
        if all.len() == all.capacity() {
            all.retain(|_, kept| kept.strong_count() > 0);
        }
        let place = all.entry(name.clone()).or_default();
        place.upgrade().unwrap_or_else(|| {
            let limit_bytes = self.config.index_memory_bytes / 16;
            let kept = Arc::new(KeptChunks::new(kept_chunk_memory.clone(), limit_bytes));
            *place = Arc::downgrade(&kept);
            kept
        })
    }

    /// The chunks that are being [kept](Context::keep_chunks) for a tenant.
    pub fn kept_chunks(&self, name: &TenantName) -> Option<Arc<KeptChunks>> {
        self.residents.kept_chunks.lock().get(name)?.upgrade()
    }

    /// For a tenant that has been refused, and has found no other place.
    pub fn index_budget_of_last_resort(&self, name: &TenantName) -> IndexBudget<'_> {
        let all_bytes = self.config.index_memory_bytes;
        let is_resident = self.residents.names.lock().contains(name);
        let limit_bytes = if is_resident { all_bytes } else { all_bytes / 32 * 31 };
        IndexBudget { used: &self.index_memory, limit_bytes }
    }

    /// Notes that a tenant has been attached.
    pub fn settle_index(&self, name: &TenantName) {
        self.residents.names.lock().insert(name.clone());
        self.residents.settled_bytes.store(self.index_memory.bytes(), Release);
    }

    /// Notes that a tenant has left with an index of this size. Writers get none of that above 15/16,
    /// or they could keep all the room that a failover had borrowed.
    pub fn release_index(&self, name: &TenantName, bytes: u64) {
        if self.residents.names.lock().remove(name) {
            let lower = |settled: u64| Some(settled.saturating_sub(bytes));
            _ = self.residents.settled_bytes.fetch_update(Relaxed, Relaxed, lower);
        }
    }

    /// How much of a budget for log may be used now. It falls to a fifth as indexes near their limit,
    /// since the cut of a process that is out of memory takes back no log that has been admitted.
    pub fn allow_for_log(&self, limit_bytes: u64) -> u64 {
        let shared_bytes = self.config.shared_memory_bytes;
        let free_bytes = self.config.index_memory_bytes.saturating_sub(self.index_memory.bytes());
        let left_bytes = free_bytes.saturating_add(shared_bytes / 5);
        let allowed_bytes = PROCESS_MEMORY.allow(limit_bytes);
        if left_bytes >= shared_bytes {
            return allowed_bytes;
        }
        allowed_bytes.min((limit_bytes as f64 * left_bytes as f64 / shared_bytes as f64) as u64)
    }

    /// A tenant whose index takes more than this may add no log.
    pub fn index_allowance_bytes(&self) -> u64 {
        let step_bytes = self.config.index_memory_bytes / 64;
        // This is read first, so that the memory includes the attach that it tells of.
        let settled = &self.residents.settled_bytes;
        let (settled_bytes, used_bytes) = (settled.load(Acquire), self.index_memory.bytes());
        if used_bytes < settled_bytes && settled_bytes > step_bytes * 59 {
            // Tenants have left or shrunk, and what grows from here on must fit on a server as large.
            _ = settled.compare_exchange(settled_bytes, used_bytes, Relaxed, Relaxed);
        }
        let full_bytes =
            (settled_bytes.min(used_bytes) + step_bytes).clamp(step_bytes * 60, step_bytes * 63);
        full_bytes.saturating_sub(used_bytes).saturating_mul(HELD_MULTIPLE)
    }
}
