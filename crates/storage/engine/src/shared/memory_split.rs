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
/// The cache keeps this share of the memory whatever else is needed. With less, block indexes no
/// longer fit, every read loads its own, and that takes more memory than it saved.
const FLOOR_SHARE: u64 = 32;
/// Tails may take this share of what the log and the rest of the process leave.
pub const TAIL_SHARE: u64 = 2;
/// An overload takes some of that room, and is the worst time to shed tails, since every miss would then
/// read many files. So they keep this share of all the memory, within three quarters of the room.
const KEPT_TAIL_SHARE: u64 = 3;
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
    /// That room includes tails and tables, which cannot be freed while reads or jobs use them. So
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
    /// Of all that is not cache, and of that without the tails.
    need: RecentPeak,
    need_without_tails: RecentPeak,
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
        MemorySplit { aim_bytes, other_bytes: 0, need, need_without_tails: need }
    }

    /// Notes that the process takes `resident_bytes`, and should take at most `aim_bytes`.
    pub fn record_measurement(&mut self, context: &Context, resident_bytes: u64, aim_bytes: u64) {
        let cache = context.cache.cache_taken_bytes()
            + context.cache.chunks().spare_bytes()
            + context.tail_memory.bytes();
        self.other_bytes = resident_bytes.saturating_sub(context.log_memory_bytes() + cache);
        self.aim_bytes = aim_bytes;
    }

    /// What the process took at its last measurement beside the log, the cache and the free chunks.
    pub fn other_bytes(&self) -> u64 {
        self.other_bytes
    }

    /// Moves the cache's limit and the number of free chunks one step towards what they should be.
    pub fn divide(&mut self, context: &Context) -> Fit {
        let (Context { config, cache, .. }, log) = (context, context.log_memory_bytes());
        let tails = context.tail_memory.bytes();
        let [limit, tail_limit] = self.limits(log, tails, cache.index_bytes(), Instant::now());
        let limit = limit.min(config.cache_memory_bytes);
        context.tail_target_bytes.store(tail_limit, Relaxed);
        let taken = cache.cache_taken_bytes();
        let step = limit.max(taken.saturating_sub(LARGEST_STEP_BYTES));
        cache.set_cache_limit(step);
        // Block indexes that reads are using cannot be evicted.
        let has_more = step > limit && cache.cache_taken_bytes() < taken;

        let used = self.other_bytes + context.log_memory_bytes() + cache.cache_taken_bytes();
        let room = self.aim_bytes.saturating_sub(used + tails);
        // While memory is short appends wait, and the chunks that are ready for them are the quickest to free.
        let ready =
            if log == 0 || PROCESS_MEMORY.is_short() { 0 } else { self.aim_bytes / READY_SHARE };
        // A growing log takes the chunks that the cache gives up. If those went back to the system
        // first, each would cost an interrupt of every core and then page faults.
        let most_spare = room.max(ready);
        cache.chunks().keep_spare(room.min(ready), most_spare);
        let left = self.aim_bytes.saturating_sub(self.other_bytes + log);
        let floors = left as f64 / (self.aim_bytes / FLOOR_SHARE) as f64;
        let excess = if has_more { 0 } else { (used + tails).saturating_sub(self.aim_bytes) };
        let overdraft = excess as f64 / LARGEST_EXCESS_BYTES as f64;
        Fit {
            is_shrinking: has_more || cache.chunks().spare_bytes() > most_spare,
            shortage: ((3.0 - floors) / 2.0).max(overdraft).clamp(0.0, 1.0),
            slack_bytes: left.saturating_sub(3 * (self.aim_bytes / FLOOR_SHARE)),
        }
    }

    /// The limits of the cache and of the tails, given the bytes that the log, the tails and the cached tables take.
    ///
    /// A read that lacks a table loads hundreds of times the bytes that it needs. So tables come before
    /// tails and pages, and give way only to memory that is in use now.
    fn limits(&mut self, log: u64, tails: u64, tables: u64, now: Instant) -> [u64; 2] {
        let (aim, needed) = (self.aim_bytes, self.other_bytes + log);
        let for_tables = tables / 2 * 3;
        let for_both = aim.saturating_sub(self.need_without_tails.including(needed, now));
        let for_cache =
            aim.saturating_sub(aim / READY_SHARE + self.need.including(needed + tails, now));
        let least = for_tables.min(aim.saturating_sub(needed + tails)).max(aim / FLOOR_SHARE);
        let for_tails = (aim / KEPT_TAIL_SHARE).min(for_both / 4 * 3).max(for_both / TAIL_SHARE);
        [for_cache.max(least), for_tails.min(for_both.saturating_sub(for_tables))]
    }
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
            split.limits(log, 0, 0, now)[0]
        };
        let alone = limit(0);
        for log in [2_000_000_000, 0, 0, 1_000_000_000, 0].repeat(50) {
            assert_eq!(limit(log), alone - 2_000_000_000);
        }
        assert!((0..2000).map(|_| limit(0)).last() > Some(alone - 1_000_000));
    }

    #[test]
    fn an_overload_takes_memory_from_the_cache_before_it_takes_any_from_the_tails() {
        let config = Config { shared_memory_bytes: 9000, ..Config::for_memory(1 << 30, 2, 1) };
        let for_tails = |log| MemorySplit::new(&config).limits(log, 0, 0, Instant::now())[1];
        assert_eq!([0, 3000, 5000, 7000].map(for_tails), [4500, 3000, 3000, 1500]);
    }

    #[test]
    fn after_a_burst_tables_grow_at_once_and_tails_do_not() {
        const MB: u64 = 1_000_000;
        let config = Config { shared_memory_bytes: 400 * MB, ..Config::for_memory(500 * MB, 2, 1) };
        let (mut split, now) = (MemorySplit::new(&config), Instant::now());
        assert_eq!(split.limits(380 * MB, 0, 20 * MB, now), [20 * MB, 0]);
        assert_eq!(split.limits(300 * MB, 0, 20 * MB, now), [30 * MB, 0]);
    }
}
