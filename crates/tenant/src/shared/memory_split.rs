//! Divides memory between the log and the cache. The log takes what it needs, up to its own limit,
//! and the cache gets the rest.

use std::time::Duration;

use crate::shared::config::Config;
use crate::shared::context::Context;

/// What the log and the rest of the process have needed stays free for it about this long. Flushes come in waves, and each wave
/// would otherwise evict what the cache had just read from the disk.
const MEMORY_OF_NEED: Duration = Duration::from_secs(20);
/// Memory that is made ready before the log or the cache asks for it, as a share of the whole.
const READY_SHARE: u64 = 128;
/// Free chunks may pass the whole by this share before any is given back to the system.
const LEEWAY_SHARE: u64 = 128;
/// The cache shrinks by at most this much before memory goes back to the system.
const LARGEST_STEP_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct MemorySplit {
    need_bytes: u64,
}

impl MemorySplit {
    /// Divides what is left once `withheld_bytes` are kept from both. It was last done `elapsed` ago.
    /// False while there is still memory to give back to the system, which takes several calls.
    pub fn divide(&mut self, context: &Context, withheld_bytes: u64, elapsed: Duration) -> bool {
        let Context { config, cache, .. } = context;
        let (whole, log) = (config.shared_memory_bytes, context.log_memory_bytes());
        let limit = self.cache_limit(config, log, withheld_bytes, elapsed);
        // Eviction takes a while, and frees nothing for the system until the chunks are given back.
        let step = limit.max(cache.cache_taken_bytes().saturating_sub(LARGEST_STEP_BYTES));
        cache.set_cache_limit(step);
        let free = whole.saturating_sub(withheld_bytes + log + cache.cache_taken_bytes());
        let ready = if log == 0 { 0 } else { whole / READY_SHARE };
        let most = free + whole / LEEWAY_SHARE;
        cache.chunks().keep_spare(ready, most);
        step == limit && cache.chunks().spare_bytes() <= most
    }

    fn cache_limit(&mut self, config: &Config, log: u64, withheld: u64, elapsed: Duration) -> u64 {
        let forgotten = self.need_bytes as f64 * elapsed.div_duration_f64(MEMORY_OF_NEED);
        self.need_bytes = self.need_bytes.saturating_sub(forgotten as u64).max(log + withheld);
        let whole = config.shared_memory_bytes;
        let left = whole.saturating_sub(whole / READY_SHARE + self.need_bytes);
        left.max(config.least_cache_bytes()).min(config.cache_memory_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_way_to_the_log_at_once_and_grows_back_slowly() {
        let (config, mut balance) =
            (Config::for_memory(8_000_000_000, 2, 1), MemorySplit::default());
        let mut limit = |log| balance.cache_limit(&config, log, 0, Duration::from_millis(100));
        let alone = limit(0);
        assert_eq!(limit(2_000_000_000), alone - 2_000_000_000);
        assert!(limit(0) < alone - 1_900_000_000);
        assert!((0..2000).map(|_| limit(0)).last() > Some(alone - 1_000_000));
    }
}
