//! Limits how many requests of one tenant are being retried at once.
//!
//! After a fault a busy tenant has seconds' worth of reads open. If all of them kept asking, refusing
//! them would take the processor that their log needs, and the backlog would never clear. So they
//! queue here, the earliest deadline first, and a few at a time go on. The window grows fourfold with each
//! round that succeeds at once, and narrows again when they do not or when the queue is gone.
//!
//! First attempts never come here, so a read that can be served is not kept behind one that cannot.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const NARROWEST: usize = 4;
const WIDEST: usize = 1024;
/// The places that each success adds. Rounds are slow just when the window matters.
const GROWTH: usize = 3;
/// Those in the window may be waiting at the server for long, so others pass it at this pace.
const OVERTAKING_PAUSE: Duration = Duration::from_millis(25);

/// A request's deadline, and a number that tells it from others with the same.
type Rank = (Instant, u64);

#[derive(Debug)]
pub(crate) struct Window {
    state: Mutex<State>,
    overtaking: tokio::sync::Mutex<()>,
}

#[derive(Debug)]
struct State {
    width: usize,
    taken: usize,
    /// Empty unless every place is taken. A request that is taken out of it has been given one.
    queue: BTreeMap<Rank, Waker>,
    serial: u64,
}

/// A request's place in the window, which it keeps until it ends.
pub(crate) struct Place<'a> {
    window: &'a Window,
    /// Whether the request has failed again since it got here.
    pub has_failed: bool,
}

/// A request's claim to a place, which is passed on if it is dropped.
struct Claim<'a> {
    window: &'a Window,
    deadline: Instant,
    queued_as: Option<Rank>,
}

impl Window {
    pub fn new() -> Window {
        let state = State { width: NARROWEST, taken: 0, queue: BTreeMap::new(), serial: 0 };
        Window { state: Mutex::new(state), overtaking: tokio::sync::Mutex::default() }
    }

    /// Waits for a place, and then for a `pause`, so that only a few requests are ever pausing.
    /// `None` lets the request make one attempt without a place.
    pub async fn enter<F: Future<Output = ()>>(
        &self,
        deadline: Instant,
        pause: impl FnOnce() -> F,
    ) -> Option<Place<'_>> {
        let mut claim = Claim { window: self, deadline, queued_as: None };
        let overtake = async {
            let turn = self.overtaking.lock().await;
            sleep(OVERTAKING_PAUSE).await;
            turn
        };
        let (place, _turn) = tokio::select! {
            biased;
            place = poll_fn(move |context| claim.poll(context)) => (Some(place), None),
            turn = overtake => (None, Some(turn)),
        };
        // Most of a backlog is in the queue, and should take little memory there.
        Box::pin(pause()).await;
        place
    }

    /// Gives up a place, and hands out those that are free once the width is `resized`.
    fn leave(&self, resized: impl FnOnce(&State) -> usize) {
        let mut state = self.state.lock();
        state.width = resized(&state).clamp(NARROWEST, WIDEST);
        state.taken -= 1;
        while state.taken < state.width
            && let Some((_, waker)) = state.queue.pop_first()
        {
            state.taken += 1;
            waker.wake();
        }
    }
}

impl<'a> Claim<'a> {
    fn poll(&mut self, context: &Context) -> Poll<Place<'a>> {
        let mut state = self.window.state.lock();
        match self.queued_as {
            None if state.taken < state.width => state.taken += 1,
            Some(rank) if !state.queue.contains_key(&rank) => self.queued_as = None,
            _ => {
                state.serial += 1;
                let rank = *self.queued_as.get_or_insert((self.deadline, state.serial));
                state.queue.insert(rank, context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(Place { window: self.window, has_failed: false })
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let was_given = |rank| self.window.state.lock().queue.remove(&rank).is_none();
        if self.queued_as.is_some_and(was_given) {
            self.window.leave(|state| state.width);
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.window.leave(|state| match !self.has_failed && state.taken >= state.width {
            true => state.width + GROWTH,
            false => state.width - 1,
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    #[tokio::test]
    async fn the_window_grows_while_a_backlog_succeeds_and_narrows_when_it_fails() {
        let (window, now) = (Window::new(), Instant::now());
        let round = |has_failed| {
            let mut places: Vec<_> = std::iter::from_fn(|| {
                unconstrained(window.enter(now, || async {})).now_or_never()?
            })
            .collect();
            let mut backlog: Vec<_> =
                (0..100).map(|_| Box::pin(unconstrained(window.enter(now, || async {})))).collect();
            assert!(backlog.iter_mut().all(|next| next.now_or_never().is_none()));
            places.iter_mut().for_each(|place| place.has_failed = has_failed);
            places.drain(..).count()
        };
        assert_eq!([false, false, true, true].map(round), [4, 16, 64, 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_overtook_and_failed_again_is_still_ahead_of_younger_ones() {
        let (window, now) = (Window::new(), Instant::now());
        let enter =
            |seconds| Box::pin(window.enter(now + Duration::from_secs(seconds), || async {}));
        let mut places: Vec<_> = std::iter::from_fn(|| enter(1).now_or_never()?).collect();
        let (mut oldest, mut younger) = (enter(2), [enter(3), enter(4)]);
        assert!(
            [&mut oldest].into_iter().chain(&mut younger).all(|it| it.now_or_never().is_none())
        );
        assert!(oldest.await.is_none());

        let mut oldest = enter(2);
        assert!((&mut oldest).now_or_never().is_none());
        places[0].has_failed = true;
        places.remove(0);
        assert!(younger.iter_mut().all(|it| it.now_or_never().is_none()));
        // The place that it was given goes to the next when it gives up.
        drop(oldest);
        assert!((&mut younger[0]).now_or_never().flatten().is_some());
    }
}
