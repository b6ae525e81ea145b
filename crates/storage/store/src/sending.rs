//! Tells how far a large request's body has got, so that an upload is judged by its bytes.
//!
//! Bytes count once the socket has taken them, and only the first time: a store that takes each
//! attempt whole and then fails it makes no progress.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::{Instant, sleep_until};

tokio::task_local! {
    /// That of the request whose attempt is being polled. The library between passes nothing on.
    static CURRENT: Option<Arc<Sending>>;
}

/// What the attempts of one upload share.
pub(crate) struct Sending {
    /// The most bytes that any of them has sent, and when that last rose.
    furthest: Mutex<(u64, Instant)>,
    total: Counter,
}

impl Sending {
    /// Its bytes are added to `total`.
    pub(crate) fn new(total: Counter) -> Arc<Sending> {
        Arc::new(Sending { furthest: Mutex::new((0, Instant::now())), total })
    }

    /// Has the bodies that `attempt` begins to send count for `sending`.
    pub(crate) fn during<F: Future>(
        sending: Option<Arc<Sending>>,
        attempt: F,
    ) -> impl Future<Output = F::Output> {
        CURRENT.scope(sending, attempt)
    }

    fn current() -> Option<Arc<Sending>> {
        CURRENT.try_with(Clone::clone).ok().flatten()
    }

    /// A function to call with the length of each slice of one body, as that is sent.
    pub(crate) fn counter() -> impl FnMut(usize) + use<> {
        let (sending, mut sent) = (Sending::current(), 0);
        move |bytes| {
            sent += bytes as u64;
            let Some(sending) = &sending else { return };
            let mut furthest = sending.furthest.lock();
            if sent > furthest.0 {
                sending.total.inc_by(sent - furthest.0);
                *furthest = (sent, Instant::now());
            }
        }
    }

    /// Resolves once `limit` has passed, both since the call and since the upload last got further.
    pub(crate) async fn stands_still(limit: Duration) {
        let (sending, mut since) = (Sending::current(), Instant::now());
        loop {
            sleep_until(since + limit).await;
            match sending.as_ref().map(|it| it.furthest.lock().1) {
                Some(rose) if rose > since => since = rose,
                _ => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const LIMIT: Duration = Duration::from_secs(2);

    #[tokio::test(start_paused = true)]
    async fn an_upload_has_time_for_as_long_as_it_gets_further_than_any_earlier_attempt() {
        let total = Counter::default();
        let sending = Sending::new(total.clone());
        for (slices, seconds) in [(10, 11), (10, 2), (12, 2)] {
            let began = Instant::now();
            let attempt = async {
                let mut count = Sending::counter();
                for _ in 0..slices {
                    count(100);
                    sleep(LIMIT / 2).await;
                }
                std::future::pending().await
            };
            let limited = async {
                tokio::select! { biased; () = attempt => {}, () = Sending::stands_still(LIMIT) => {} }
            };
            Sending::during(Some(sending.clone()), limited).await;
            assert_eq!((began.elapsed().as_secs(), total.get()), (seconds, 1000));
        }
    }
}
