//! Limits how many requests of one tenant are being retried at once.
//!
//! After a fault a busy tenant has seconds' worth of reads open. If all of them kept asking, refusing
//! them would take the processor that their log needs, and the backlog would never clear. So they
//! queue here, oldest first, and a few at a time go on. The window grows fourfold with each round
//! that succeeds at once, and narrows again when they do not or when the queue is gone.
//!
//! First attempts never come here, so a read that can be served is not kept behind one that cannot.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::sleep;

const NARROWEST: usize = 4;
const WIDEST: usize = 1024;
/// The places that each success adds. Rounds are slow just when the window matters.
const GROWTH: usize = 3;
/// Those in the window may be waiting at the server for long, so others pass it at this pace.
const OVERTAKING_PAUSE: Duration = Duration::from_millis(25);

#[derive(Debug)]
pub(crate) struct Window {
    places: Semaphore,
    width: AtomicUsize,
    overtaking: Mutex<()>,
}

/// A request's place in the window, which it keeps until it ends.
pub(crate) struct Place<'a> {
    window: &'a Window,
    permit: Option<SemaphorePermit<'a>>,
    /// Whether the request has failed again since it got here.
    pub has_failed: bool,
}

impl Window {
    pub fn new() -> Window {
        Window {
            places: Semaphore::new(NARROWEST),
            width: AtomicUsize::new(NARROWEST),
            overtaking: Mutex::default(),
        }
    }

    /// Waits for a place, and then for `pause`, so that only a few requests are ever pausing.
    /// `None` lets the request make one attempt without a place.
    pub async fn enter(&self, pause: impl Future<Output = ()>) -> Option<Place<'_>> {
        let overtake = async {
            let turn = self.overtaking.lock().await;
            sleep(OVERTAKING_PAUSE).await;
            turn
        };
        let (place, _turn) = tokio::select! {
            biased;
            permit = self.places.acquire() => {
                (Some(Place { window: self, permit: permit.ok(), has_failed: false }), None)
            }
            turn = overtake => (None, Some(turn)),
        };
        pause.await;
        place
    }

    fn resize(&self, change: isize) -> bool {
        let resized = |width: usize| {
            width.checked_add_signed(change).filter(|width| (NARROWEST..=WIDEST).contains(width))
        };
        self.width.fetch_update(Relaxed, Relaxed, resized).is_ok()
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Place { window, permit, has_failed } = self;
        if !*has_failed && window.places.available_permits() == 0 {
            window.places.add_permits(if window.resize(GROWTH as isize) { GROWTH } else { 0 });
        } else if let Some(permit) = permit.take_if(|_| window.resize(-1)) {
            permit.forget();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    #[tokio::test]
    async fn the_window_grows_while_a_backlog_succeeds_and_narrows_when_it_fails() {
        let window = Window::new();
        let round = |has_failed| {
            let mut places: Vec<_> =
                std::iter::from_fn(|| unconstrained(window.enter(async {})).now_or_never()?)
                    .collect();
            let mut backlog: Vec<_> =
                (0..100).map(|_| Box::pin(unconstrained(window.enter(async {})))).collect();
            assert!(backlog.iter_mut().all(|next| next.now_or_never().is_none()));
            places.iter_mut().for_each(|place| place.has_failed = has_failed);
            places.drain(..).count()
        };
        assert_eq!([false, false, true, true].map(round), [4, 16, 64, 4]);
    }
}
