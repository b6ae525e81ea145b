//! The advisory lock at which a tenant's writers queue, first come first served.
//!
//! The lock only saves writers from conflicts. Appends ignore it, and it ends with the attachment.
//! The first writer in the queue holds the lock. Every place expires unless it is refreshed, so a
//! writer that has gone needs no cleanup.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::Error;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

const MAX_WRITERS: usize = 256;
const MAX_HOLD: Duration = Duration::from_secs(60);
/// A writer that was refused keeps its place if it asks again within this time.
const PLACE_KEPT_FOR: Duration = Duration::from_millis(150);
/// How often a waiting request refreshes its place, and looks for places that have expired.
const REFRESH_INTERVAL: Duration = Duration::from_millis(25);

/// One tenant's lock.
#[derive(Default)]
pub struct WriteLock {
    queue: Mutex<VecDeque<Place>>,
}

struct Place {
    writer: u64,
    expires: Instant,
    first_since: Option<Instant>,
    became_first: Arc<Notify>,
}

impl WriteLock {
    /// Takes or renews the lock for `hold`, or releases it if that is zero.
    ///
    /// Fails with `conflict` once another writer has held the lock for `patience`, and with
    /// `overloaded` if the queue moves but has not reached `writer` within `wait`.
    pub async fn request(
        &self,
        writer: u64,
        hold: Duration,
        patience: Duration,
        wait: Duration,
    ) -> Result<(), Error> {
        if hold > MAX_HOLD {
            return Err(Error::invalid(format!("a lock lasts at most {MAX_HOLD:?}; renew it")));
        }
        let deadline = Instant::now() + wait;
        while let Some(became_first) = self.refresh(writer, hold, patience)? {
            let now = Instant::now();
            if now >= deadline {
                return Err(Error::overloaded("other writers are ahead in the queue for the lock"));
            }
            _ = timeout_at(deadline.min(now + REFRESH_INTERVAL), became_first.notified()).await;
        }
        Ok(())
    }

    /// Returns what to wait for, unless the request is done.
    fn refresh(
        &self,
        writer: u64,
        hold: Duration,
        patience: Duration,
    ) -> Result<Option<Arc<Notify>>, Error> {
        let mut queue = self.queue.lock();
        let now = Instant::now();
        queue.retain(|it| if it.writer == writer { !hold.is_zero() } else { it.expires > now });
        if let Some(first) = queue.front_mut().filter(|first| first.first_since.is_none()) {
            first.first_since = Some(now);
            first.became_first.notify_one();
        }
        if hold.is_zero() {
            return Ok(None);
        }
        let other_since =
            queue.front().filter(|it| it.writer != writer).and_then(|it| it.first_since);
        let may_join = queue.is_empty() || !patience.is_zero() && queue.len() < MAX_WRITERS;
        if may_join && !queue.iter().any(|place| place.writer == writer) {
            let first_since = queue.is_empty().then_some(now);
            queue.push_back(Place {
                writer,
                expires: now,
                first_since,
                became_first: Arc::default(),
            });
        }
        let became_first = queue.iter_mut().find(|place| place.writer == writer).map(|place| {
            place.expires = now + if other_since.is_some() { PLACE_KEPT_FOR } else { hold };
            place.became_first.clone()
        });
        match (other_since, became_first) {
            (None, _) => Ok(None),
            (Some(since), _) if now - since >= patience => {
                Err(Error::conflict("another writer holds the lock"))
            }
            (_, None) => Err(Error::overloaded("too many writers wait for the lock")),
            (_, became_first) => Ok(became_first),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tidewell_types::ErrorCode;
    use tokio::time::sleep;

    use super::*;

    async fn ask(
        lock: &WriteLock,
        writer: u64,
        hold_ms: u64,
        patience_ms: u64,
    ) -> Result<(), ErrorCode> {
        let [hold, patience, wait] = [hold_ms, patience_ms, 2000].map(Duration::from_millis);
        lock.request(writer, hold, patience, wait).await.map_err(|error| error.code)
    }

    #[tokio::test(start_paused = true)]
    async fn writers_take_turns_for_as_long_as_the_queue_moves() {
        let (lock, order) = (&WriteLock::default(), &Mutex::new(Vec::new()));
        let write = |writer| async move {
            for _ in 0..3 {
                ask(lock, writer, 5000, 250).await.unwrap();
                order.lock().push(writer);
                sleep(Duration::from_millis(200)).await;
                ask(lock, writer, 0, 0).await.unwrap();
            }
        };
        join_all((0..4).map(write)).await;
        assert_eq!(*order.lock(), [0, 1, 2, 3].repeat(3));
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_writer_keeps_its_place_only_while_it_keeps_asking() {
        let lock = &WriteLock::default();
        ask(lock, 1, 5000, 0).await.unwrap();
        for _ in 0..10 {
            assert_eq!(ask(lock, 2, 5000, 250).await, Err(ErrorCode::Conflict));
            sleep(Duration::from_millis(100)).await;
        }
        ask(lock, 1, 0, 0).await.unwrap();
        assert_eq!(ask(lock, 1, 5000, 0).await, Err(ErrorCode::Conflict));
        assert_eq!(ask(lock, 1, 5000, 250).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lock_that_is_not_renewed_runs_out() {
        let lock = &WriteLock::default();
        assert_eq!(ask(lock, 1, 61_000, 0).await, Err(ErrorCode::Invalid));
        ask(lock, 1, 3000, 0).await.unwrap();
        assert_eq!(ask(lock, 2, 3000, 9000).await, Err(ErrorCode::Overloaded));
        assert_eq!(ask(lock, 2, 3000, 9000).await, Ok(()));
        assert_eq!(ask(lock, 1, 3000, 0).await, Err(ErrorCode::Conflict));
    }
}
