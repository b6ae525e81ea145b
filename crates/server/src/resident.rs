//! Holds the process to its memory budget by what it really takes.
//!
//! The budget is divided with a guess at what buffers and the allocator add. When that guess turns
//! out too low, the cache gives way, since it alone can do without.

use std::sync::Arc;
use std::time::Duration;

use tidewell_tenant::Host;

const PERIOD: Duration = Duration::from_millis(100);

/// Runs for ever.
pub async fn watch_memory(host: Arc<Host>, budget_bytes: u64, resident_bytes: fn() -> Option<u64>) {
    let mut withheld = 0;
    loop {
        if let Some(resident) = resident_bytes() {
            withheld = host.withhold_from_cache(next_withheld(withheld, resident, budget_bytes));
        }
        tokio::time::sleep(PERIOD).await;
    }
}

/// It acts a little before the budget is reached, and gives back more slowly than it takes.
/// Freed memory shows only after a while, so each step is a fraction of the difference.
fn next_withheld(withheld: u64, resident: u64, budget: u64) -> u64 {
    let aim = budget / 100 * 95;
    match resident.checked_sub(aim) {
        Some(excess) => withheld + excess / 6,
        None => withheld.saturating_sub((aim - resident) / 50),
    }
}

pub fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_gives_way_to_other_memory_and_grows_back_afterwards() {
        let (budget, cache) = (8_000_000, 3_000_000);
        let settle = |withheld, others: u64| {
            (0..1000).fold(withheld, |now, _| next_withheld(now, others + cache - now, budget))
        };
        let squeezed = settle(0, 6_000_000);
        assert!((6_500_000..budget).contains(&(6_000_000 + cache - squeezed)));
        assert_eq!(settle(squeezed, 2_000_000), 0);
    }
}
