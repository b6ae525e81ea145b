//! Runs long computations of HTTP handlers off the runtime's threads.
//!
//! They share those threads with every tenant's flushes and downloads. Decoding 96 MiB of JSON takes
//! about a second and cannot yield, so such work runs on a thread for blocking calls.

use tidewell_protocol::http::MAX_LOG_BODY_BYTES;
use tidewell_types::Error;
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};

/// Decoding or encoding this much JSON takes a few milliseconds, and needs no other thread.
const INLINE_JSON_BYTES: usize = 256 << 10;

/// Leaves most threads for blocking calls to the disk, and bounds the memory of computations that
/// go on after their clients have left.
static TURNS: Semaphore = Semaphore::const_new(MOST_TURNS);
const MOST_TURNS: usize = 4;
/// A body whose client has left is charged to nobody, so the largest takes every turn.
const JSON_BYTES_PER_TURN: usize = MAX_LOG_BODY_BYTES / MOST_TURNS;

/// Runs `work`, which decodes or encodes about `json_bytes` of JSON.
pub async fn run_json_work<T: Send + 'static>(
    json_bytes: usize,
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    // Only a simulated server handles HTTP on such a runtime, and it must start no thread.
    let has_one_thread = || Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread;
    if json_bytes <= INLINE_JSON_BYTES || has_one_thread() {
        return work();
    }
    let turns = json_bytes.div_ceil(JSON_BYTES_PER_TURN).min(MOST_TURNS);
    let turn = TURNS.acquire_many(turns as u32).await;
    joined(spawn_blocking(move || (work(), turn).0).await)?
}

/// The result of a task that was spawned for a request. Its panic becomes the caller's.
pub fn joined<T>(result: Result<T, JoinError>) -> Result<T, Error> {
    result.map_err(|error| match error.try_into_panic() {
        Ok(panic) => std::panic::resume_unwind(panic),
        Err(_) => Error::unavailable("the server is stopping"),
    })
}

#[cfg(test)]
mod tests {
    use std::thread::current;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn only_work_on_much_json_leaves_the_thread() {
        let thread_for = |bytes| run_json_work(bytes, || Ok(current().id()));
        assert_eq!(thread_for(INLINE_JSON_BYTES).await, Ok(current().id()));
        assert_ne!(thread_for(INLINE_JSON_BYTES + 1).await, Ok(current().id()));
    }
}
