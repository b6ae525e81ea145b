//! Runs one input on a clock that moves only when every task is waiting.

use std::time::Duration;

use tokio::runtime::Builder;
use tokio::time::timeout;

const HANG: Duration = Duration::from_secs(60 * 60);

/// # Panics
/// If `work` hangs.
pub fn run<T>(work: impl Future<Output = T>) -> T {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(async { timeout(HANG, work).await.expect("it hung") })
}
