//! Divides memory between the cache and everything else. The log and the rest of the process take
//! what they need, up to their own limits, and the cache gets what is left.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use crate::shared::config::Config;
use crate::shared::context::Context;

/// What the log and the rest of the process have needed stays free for about this long. Flushes
/// come in waves, and each wave would otherwise evict what the cache had just read from the disk.
const MEMORY_OF_NEED: Duration = Duration::from_secs(20);
/// Free chunks that are kept ready for the log, as a share of the memory.
const READY_SHARE: u64 = 128;
/// The cache keeps this share of the memory whatever else is needed. With less, block indexes no
/// longer fit, every read loads its own, and that takes more memory than it saved.
const FLOOR_SHARE: u64 = 32;
/// Tails may take this share of what the log and the rest of the process leave.
pub const TAIL_SHARE: u64 = 3;
/// The cache shrinks by at most this much before memory goes back to the system. That takes about 3 ms.
const LARGEST_STEP_BYTES: u64 = 4 << 20;

/// How far one step of the division has come.
#[derive(Clone, Copy, Debug)]
pub struct Fit {
    /// The cache has more to give up, which takes further steps.
    pub is_shrinking: bool,
    /// Rises from 0 to 1 as the room for the cache falls from three times its floor to the floor.
    /// Work that has been admitted goes on growing, so admission must tighten while some is left.
    pub shortage: f64,
}

pub struct MemorySplit {
    /// What the process should take at most, and what it takes beside the log, the cache and the
    /// free chunks. Until the process has been measured, the configuration's estimate is used.
    aim_bytes: u64,
    other_bytes: u64,
    /// The recent peak of all that is not cache.
    need_bytes: u64,
    divided_at: Instant,
}

impl MemorySplit {
    pub fn new(config: &Config) -> MemorySplit {
        let (aim_bytes, divided_at) = (config.shared_memory_bytes, Instant::now());
        MemorySplit { aim_bytes, other_bytes: 0, need_bytes: 0, divided_at }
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
        let elapsed = std::mem::replace(&mut self.divided_at, Instant::now()).elapsed();
        let tails = context.tail_memory.bytes();
        let limit = self.cache_limit(config, log + tails, elapsed);
        let for_caches = self.aim_bytes.saturating_sub(self.other_bytes + log);
        context.tail_target_bytes.store(for_caches / TAIL_SHARE, Relaxed);
        let taken = cache.cache_taken_bytes();
        let step = limit.max(taken.saturating_sub(LARGEST_STEP_BYTES));
        cache.set_cache_limit(step);
        // Block indexes that reads are using cannot be evicted.
        let has_more = step > limit && cache.cache_taken_bytes() < taken;

        let used = self.other_bytes + context.log_memory_bytes() + cache.cache_taken_bytes();
        let room = self.aim_bytes.saturating_sub(used + tails);
        let ready = if log == 0 { 0 } else { self.aim_bytes / READY_SHARE };
        // A growing log takes the chunks that the cache gives up. If those went back to the system
        // first, each would cost an interrupt of every core and then page faults.
        let most_spare = room.max(ready);
        cache.chunks().keep_spare(room.min(ready), most_spare);
        let left = self.aim_bytes.saturating_sub(self.other_bytes + log);
        let floors = left as f64 / (self.aim_bytes / FLOOR_SHARE) as f64;
        Fit {
            is_shrinking: has_more || cache.chunks().spare_bytes() > most_spare,
            shortage: ((3.0 - floors) / 2.0).clamp(0.0, 1.0),
        }
    }

    fn cache_limit(&mut self, config: &Config, log_bytes: u64, elapsed: Duration) -> u64 {
        let forgotten = self.need_bytes as f64 * elapsed.div_duration_f64(MEMORY_OF_NEED);
        let need_now = log_bytes + self.other_bytes;
        self.need_bytes = self.need_bytes.saturating_sub(forgotten as u64).max(need_now);
        let left = self.aim_bytes.saturating_sub(self.aim_bytes / READY_SHARE + self.need_bytes);
        left.max(self.aim_bytes / FLOOR_SHARE).min(config.cache_memory_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_way_to_the_log_at_once_and_grows_back_slowly() {
        let config = Config::for_memory(8_000_000_000, 2, 1);
        let mut split = MemorySplit::new(&config);
        let mut limit = |log| split.cache_limit(&config, log, Duration::from_millis(100));
        let alone = limit(0);
        assert_eq!(limit(2_000_000_000), alone - 2_000_000_000);
        assert!(limit(0) < alone - 1_900_000_000);
        assert!((0..2000).map(|_| limit(0)).last() > Some(alone - 1_000_000));
    }
}
