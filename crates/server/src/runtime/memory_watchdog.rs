//! Holds the process to its memory budget by what it really takes.
//!
//! The budget is divided with a guess at what buffers and the allocator add. When that guess turns
//! out too low, the cache gives way, since it alone can do without.

use std::sync::Arc;
use std::time::Duration;

use tidewell_tenant::Host;

/// The rest is for what grows between two looks.
const AIM_PERCENT: u64 = 97;
const PERIOD: Duration = Duration::from_millis(25);

/// Runs for ever.
pub async fn watch_memory(host: Arc<Host>, budget_bytes: u64, resident_bytes: fn() -> Option<u64>) {
    loop {
        if let Some(resident) = resident_bytes() {
            host.fit_process(resident, budget_bytes / 100 * AIM_PERCENT);
        }
        tokio::time::sleep(PERIOD).await;
    }
}

pub fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
