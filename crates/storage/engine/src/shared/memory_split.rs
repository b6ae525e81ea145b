//! Divides memory between the cache and everything else. The log and the rest of the process take
//! what they need, up to their own limits, and the cache gets what is left.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_resources::PROCESS_MEMORY;
use tokio::time::Instant;

use crate::shared::config::Config;
use crate::shared::context::Context;

/// What the log and the rest of the process have needed stays free for a while. Flushes come in waves,
/// and each wave would otherwise evict what the cache had just read from the disk. So the cache regains
/// only what a whole window has not needed, and then at most a tenth of that need at a time.
const NEED_WINDOW: Duration = Duration::from_secs(2);
/// Free chunks that are kept ready for the log, as a share of the memory.
const READY_SHARE: u64 = 128;
/// What is evicted frees whole slabs only after a revolution of the hand, which takes about a second under
/// load. The log grows meanwhile, so half as much as it has stays free too, up to this share of the memory.
/// Without that, appends and flushes pause whenever the load rises: see `journal/surviving-a-surge.md`.
const GROWTH_SHARE: u64 = 40;
/// The cache keeps this share of the memory whatever else is needed. With less, block indexes no
/// longer fit, every read loads its own, and that takes more memory than it saved.
const FLOOR_SHARE: u64 = 32;
/// Images are made to keep the tails within this share of the room for the cache.
pub const TAIL_SHARE: u64 = 4;
/// Blocks, which reads of history need, keep this share of the cache however many pages there are.
const BLOCK_SHARE: u64 = 16;
/// While holes in the page tables' memory are being closed, they count against them up to this share.
const HOLE_SHARE: u64 = 16;
/// The cache shrinks by at most this much before memory goes back to the system. That takes about 3 ms.
const LARGEST_STEP_BYTES: u64 = 4 << 20;
/// A shortage is complete when the cache has shrunk all it can, and the process is still this far above
/// its aim. That is under half of the smallest server's margin.
const LARGEST_EXCESS_BYTES: u64 = 30_000_000;

/// How far one step of the division has come.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    /// The cache has more to give up, which takes further steps.
    pub is_shrinking: bool,
    /// Rises from 0 to 1 as the room for the cache falls from three times its floor to the floor.
    /// Work that has been admitted goes on growing, so admission must tighten while some is left.
    ///
    /// That room includes tables, which cannot be freed while reads or jobs use them. So
    /// it also rises with what remains above the aim once the cache has stopped shrinking.
    pub shortage: f64,
    /// How much more the log and the rest of the process can take before a shortage begins.
    pub slack_bytes: u64,
}

pub struct MemorySplit {
    /// What the process should take at most, and what it takes beside the log, the cache and the
    /// free chunks. Until the process has been measured, the configuration's estimate is used.
    aim_bytes: u64,
    other_bytes: u64,
    /// The same with the log that lay on the heap then. The heap keeps what that log frees, for the next.
    heap_bytes: u64,
    /// Of all that is neither in the cache nor in the page tables.
    need: RecentPeak,
    /// The pages that had been read from memory, the disk and the store at the last division.
    pub reads: [u64; 3],
}

/// The most that has been needed lately: see [`NEED_WINDOW`].
#[derive(Clone, Copy)]
struct RecentPeak {
    earlier_bytes: u64,
    window_bytes: u64,
    window_began: Instant,
}

impl RecentPeak {
    fn including(&mut self, bytes: u64, now: Instant) -> u64 {
        if now >= self.window_began + NEED_WINDOW {
            let windows = (now - self.window_began).div_duration_f64(NEED_WINDOW);
            let remembered = (self.earlier_bytes as f64 * 0.9_f64.powf(windows)) as u64;
            self.earlier_bytes = remembered.max(std::mem::take(&mut self.window_bytes));
            self.window_began = now;
        }
        self.window_bytes = self.window_bytes.max(bytes);
        self.earlier_bytes.max(self.window_bytes)
    }
}

impl MemorySplit {
    pub fn new(config: &Config) -> MemorySplit {
        let (aim_bytes, window_began) = (config.shared_memory_bytes, Instant::now());
        let need = RecentPeak { earlier_bytes: 0, window_bytes: 0, window_began };
        MemorySplit { aim_bytes, other_bytes: 0, heap_bytes: 0, need, reads: [0; 3] }
    }

    /// Notes that the process takes `resident_bytes`, and should take at most `aim_bytes`.
    pub fn record_measurement(&mut self, context: &Context, resident_bytes: u64, aim_bytes: u64) {
        let known_bytes = context.cache.cache_taken_bytes()
            + context.cache.chunks().spare_bytes()
            + context.page_pool.taken_bytes();
        self.heap_bytes = resident_bytes.saturating_sub(known_bytes);
        self.other_bytes = self.heap_bytes.saturating_sub(unpooled_log_bytes(context));
        self.aim_bytes = aim_bytes;
    }

    /// What the process took at its last measurement beside the log, the cache and the free chunks.
    pub fn other_bytes(&self) -> u64 {
        self.other_bytes
    }

    /// Moves the cache's limit and the number of free chunks one step towards what they should be.
    pub fn divide(&mut self, context: &Context) -> Fit {
        let (Context { config, cache, page_pool: pool, .. }, log) =
            (context, context.log_memory_bytes());
        let (pooled_log, unpooled_log) = (context.pooled_log_bytes(), unpooled_log_bytes(context));
        let limit = self.cache_limit(pooled_log, unpooled_log, cache.index_bytes(), Instant::now());
        context.tail_target_bytes.store(limit / TAIL_SHARE, Relaxed);
        let limit = limit.min(config.cache_memory_bytes);

        let (taken, pages) =
            (cache.cache_taken_bytes(), pool.taken_bytes().saturating_sub(pooled_log));
        let for_blocks = limit.saturating_sub(pages + cache.index_bytes()).max(limit / BLOCK_SHARE);
        let blocks = taken.saturating_sub(cache.index_bytes());
        let step = for_blocks.max(blocks.saturating_sub(LARGEST_STEP_BYTES));
        // A read that lacks a table loads hundreds of times the bytes that it needs, so tables come first.
        cache.set_cache_limits(limit / 4 * 3, step);
        let (used_before, usual_holes) = (pool.used_bytes(), limit / HOLE_SHARE);
        let holes =
            pool.hole_bytes().min(if pool.is_fragmented() { usual_holes } else { u64::MAX });
        let for_pages = limit.saturating_sub(cache.cache_taken_bytes() + holes);
        self.reads = context.metrics.reads.by_source();
        // In a small pool, what is evicted may only leave holes that are too few to be closed.
        let has_more = pool.evict(pooled_log + for_pages, self.reads.iter().sum())
            | (pool.hole_bytes() > holes.max(usual_holes) && pool.used_bytes() < used_before)
            | (step > for_blocks && cache.cache_taken_bytes() < taken);

        context.metrics.shed_tails.inc_by(pool.take_shed_tails());

        let used =
            self.heap_bytes.max(unpooled_log) + pool.taken_bytes() + cache.cache_taken_bytes();
        let room = self.aim_bytes.saturating_sub(used);
        // While memory is short appends wait, and the chunks that are ready for them are the quickest to free.
        let ready =
            if log == 0 || PROCESS_MEMORY.is_short() { 0 } else { self.aim_bytes / READY_SHARE };
        // A growing log takes the chunks that the cache gives up. If those went back to the system
        // first, each would cost an interrupt of every core and then page faults.
        let most_spare = room.max(ready);
        cache.chunks().keep_spare(room.min(ready), most_spare);
        let left = self.aim_bytes.saturating_sub(self.other_bytes + log);
        let floors = left as f64 / (self.aim_bytes / FLOOR_SHARE) as f64;
        let excess = if has_more { 0 } else { used.saturating_sub(self.aim_bytes) };
        let overdraft = excess as f64 / LARGEST_EXCESS_BYTES as f64;
        Fit {
            is_shrinking: has_more || cache.chunks().spare_bytes() > most_spare,
            shortage: ((3.0 - floors) / 2.0).max(overdraft).clamp(0.0, 1.0),
            slack_bytes: left.saturating_sub(3 * (self.aim_bytes / FLOOR_SHARE)),
        }
    }

    /// What tables, blocks and cached pages may take together. Tables give way only to memory that is in use now.
    fn cache_limit(
        &mut self,
        pooled_log: u64,
        unpooled_log: u64,
        tables: u64,
        now: Instant,
    ) -> u64 {
        let (aim, needed) = (self.aim_bytes, self.heap_bytes.max(unpooled_log));
        let for_growth = (pooled_log / 2).min(aim / GROWTH_SHARE);
        let kept_free = aim / READY_SHARE + for_growth + self.need.including(needed, now);
        let least = (tables / 2 * 3).min(aim.saturating_sub(needed + pooled_log));
        aim.saturating_sub(kept_free + pooled_log).max(least).max(aim / FLOOR_SHARE)
    }
}

/// The memory for log that does not lie in the page tables.
fn unpooled_log_bytes(context: &Context) -> u64 {
    context.log_memory_bytes().saturating_sub(context.pooled_log_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_way_to_the_log_at_once_and_grows_back_only_when_its_waves_have_ended() {
        let config = Config::for_memory(8_000_000_000, 2, 1);
        let (mut split, mut now) = (MemorySplit::new(&config), Instant::now());
        let mut limit = |log| {
            now += Duration::from_millis(100);
            split.cache_limit(0, log, 0, now)
        };
        let alone = limit(0);
        for log in [2_000_000_000, 0, 0, 1_000_000_000, 0].repeat(50) {
            assert_eq!(limit(log), alone - 2_000_000_000);
        }
        assert!((0..2000).map(|_| limit(0)).last() > Some(alone - 1_000_000));
    }

    #[test]
    fn room_for_the_log_to_grow_stays_free_only_while_there_is_log() {
        const MB: u64 = 1_000_000;
        let config =
            Config { shared_memory_bytes: 8000 * MB, ..Config::for_memory(9000 * MB, 2, 1) };
        let mut split = MemorySplit::new(&config);
        let mut used = |log| log + split.cache_limit(log * MB, 0, 0, Instant::now()) / MB;
        assert_eq!([0, 100, 400, 4000].map(&mut used), [7937, 7887, 7737, 7737]);
    }

    #[test]
    fn log_that_fits_in_the_measured_heap_takes_nothing_from_the_cache() {
        const MB: u64 = 1_000_000;
        let mut split = MemorySplit::new(&Config::for_memory(8000 * MB, 2, 1));
        (split.heap_bytes, split.other_bytes) = (700 * MB, 600 * MB);
        let limits = [100, 300, 800].map(|log| split.cache_limit(0, log * MB, 0, Instant::now()));
        assert_eq!(limits.map(|limit| (limits[0] - limit) / MB), [0, 0, 100]);
    }

    #[test]
    fn after_a_burst_tables_grow_at_once() {
        const MB: u64 = 1_000_000;
        let config = Config { shared_memory_bytes: 400 * MB, ..Config::for_memory(500 * MB, 2, 1) };
        let (mut split, now) = (MemorySplit::new(&config), Instant::now());
        assert_eq!(split.cache_limit(0, 380 * MB, 20 * MB, now), 20 * MB);
        assert_eq!(split.cache_limit(0, 300 * MB, 20 * MB, now), 30 * MB);
    }
}
