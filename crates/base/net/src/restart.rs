//! Lets a process start while its predecessor is still ending.
//!
//! `kill -9` returns at once, but the kernel releases a process's ports and file locks only after it
//! has freed its memory and finished its I/O.

use std::fmt::Display;
use std::time::Duration;

use tokio::time::{Instant, sleep};

/// After this long, whatever holds the resource is taken to be running, and not ending.
const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(10);

/// Repeats `acquire` for up to 10 s, for as long as it fails with an error that `is_in_use`.
pub async fn acquire_when_released<T, E: Display, Attempt: Future<Output = Result<T, E>>>(
    mut acquire: impl FnMut() -> Attempt,
    is_in_use: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match acquire().await {
            Err(why) if is_in_use(&why) && Instant::now() < deadline => {
                tracing::debug!(%why, "waiting for an earlier process to end");
                sleep(PAUSE).await;
            }
            result => return result,
        }
    }
}
