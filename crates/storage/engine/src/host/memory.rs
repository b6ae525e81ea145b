//! Balances a host's memory between the cache and the tenants' memtables.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::Host;
use crate::shared::memory_split::Fit;
use crate::state::log::ActiveMemtable;
use crate::tenant::Tenant;
use crate::write::flush::flush_for_memory;

/// How often memory is divided anew while the log grows or shrinks, or the disk is read.
const BALANCE_PERIOD: Duration = Duration::from_millis(20);
/// A flush costs requests to the store, and gives each of its pages one more layer to be read from.
/// The requests are taken to cost as much as this many pages.
const PAGES_PER_FLUSH: u64 = 2500;
/// While the cache is short, a memtable is flushed once its size times its age is that of a whole layer
/// for this long. See `journal/fewer-misses.md`.
const EARLY_LAYER_TIME: Duration = Duration::from_millis(500);
/// It must hold this share of a layer, so that slow tenants make no more requests than their age limit does.
const LEAST_EARLY_SHARE: f64 = 1.0 / 32.0;

impl Host {
    /// Gives the cache what a process that takes `resident_bytes` leaves of `aim_bytes`. One call
    /// frees at most a few milliseconds' worth, and the host goes on by itself if more is needed.
    pub fn fit_process(&self, resident_bytes: u64, aim_bytes: u64) -> Fit {
        let mut split = self.memory_split.lock();
        split.record_measurement(&self.context, resident_bytes, aim_bytes);
        let fit = split.divide(&self.context);
        if fit.is_shrinking {
            self.context.memory_wanted.notify_one();
        }
        fit
    }

    /// Keeps the cache within what the log leaves, and flushes when the log takes too much.
    pub(super) async fn balance_memory(self: Arc<Self>) {
        let (config, mut last_seen) = (&self.context.config, None);
        // When memtables were last chosen for a flush, and how much log had been ingested by then.
        let mut chosen = (Instant::now(), 0);
        let (mut lost_pages, mut short_until, mut next_review) = (0, chosen.0, chosen.0);
        loop {
            let (fit, [_, disk_reads, _]) = {
                let mut split = self.memory_split.lock();
                (split.divide(&self.context), split.reads)
            };
            self.context.memory_was_divided.notify_one();
            self.context.limit_write_behind();
            let memory_target = self.context.allow_for_log(config.open_memory_target());
            // Memtables stay above the target while they are flushed, and a choice looks at every tenant.
            let ingested_bytes = self.context.metrics.ingested_bytes.get();
            let has_news = ingested_bytes - chosen.1 >= memory_target / 32
                || chosen.0.elapsed() >= 5 * BALANCE_PERIOD;
            if self.context.layer_memory.bytes() > memory_target && has_news {
                chosen = (Instant::now(), ingested_bytes);
                self.freeze_largest(memory_target, |open| open.layer.memory_bytes());
            }
            // Eviction comes in bursts, so the cache counts as short for a whole period after each.
            let (now, lost) = (Instant::now(), self.context.page_pool.lost_pages());
            if std::mem::replace(&mut lost_pages, lost) < lost {
                short_until = now + config.flush_period();
            }
            if (next_review..short_until).contains(&now) {
                next_review = now + 5 * BALANCE_PERIOD;
                self.freeze_for_the_cache();
            }
            let log_target = config.open_log_target();
            if self.context.undurable.bytes() > log_target {
                self.freeze_largest(log_target, |open| open.undurable[0].bytes());
            }
            let seen = Some((self.context.log_memory_bytes(), disk_reads));
            if fit.is_shrinking {
                sleep(BALANCE_PERIOD / 20).await;
                continue;
            }
            if std::mem::replace(&mut last_seen, seen) == seen {
                let _ = timeout(100 * BALANCE_PERIOD, self.context.memory_wanted.notified()).await;
            }
            sleep(BALANCE_PERIOD).await;
        }
    }

    /// Flushes busy tenants early. Most of their memtables are versions that later ones have replaced,
    /// which only a flush can free. With small records, the bases of cuts are half of that, so they count too.
    fn freeze_for_the_cache(&self) {
        let now = Instant::now();
        for Tenant(attachment) in self.tenants() {
            let is_due = attachment.writer.log.lock().open.as_ref().is_some_and(|open| {
                let bytes = open.undurable[0].bytes() + open.layer.cut_bytes();
                let share = bytes as f64 / attachment.layer_bytes() as f64;
                let age = now.saturating_duration_since(open.opened_at);
                share >= LEAST_EARLY_SHARE && age.mul_f64(share) >= EARLY_LAYER_TIME
            });
            if is_due {
                flush_for_memory(&attachment);
            }
        }
    }

    /// Flushes the memtables that have held the most memory for longest, relative to their cost.
    ///
    /// By size alone, thousands of slow tenants would keep all the memory, and the few fast ones would
    /// be flushed ever smaller. Size times age gives the least total cost, as for an economic order quantity.
    fn freeze_largest(&self, target_bytes: u64, size: fn(&ActiveMemtable) -> u64) {
        let now = Instant::now();
        let weigh = |tenant: Tenant| {
            let log = tenant.0.writer.log.lock();
            let open = log.open.as_ref()?;
            let (bytes, pages) = (size(open), open.layer.page_count());
            let age = now.saturating_duration_since(open.opened_at) + BALANCE_PERIOD;
            drop(log);
            let worth = bytes.saturating_mul(age.as_millis() as u64) / (pages + PAGES_PER_FLUSH);
            Some((worth, bytes, tenant))
        };
        let mut open: Vec<_> = self.tenants().into_iter().filter_map(weigh).collect();
        open.sort_unstable_by_key(|&(worth, bytes, _)| (worth, bytes));
        let mut total: u64 = open.iter().map(|&(_, bytes, _)| bytes).sum();
        while total > target_bytes / 32 * 31
            && let Some((_, bytes, Tenant(attachment))) = open.pop()
        {
            flush_for_memory(&attachment);
            total -= bytes;
        }
    }
}
