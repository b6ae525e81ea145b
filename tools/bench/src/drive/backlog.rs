//! Keeps a thread's retries from making its new queries late.
//!
//! A server that has fallen behind leaves a million reads open, and each is retried ten times a
//! second. Real computes have a core each for that, and a reading thread has not: run in order of
//! waking, the retries once delayed new queries by a minute. So only a few of them run between two
//! looks at the clock, and they take what time the thread has to spare.
//!
//! The read that was woken last goes first. A server's return wakes the whole backlog at once, and the
//! answers to its first reads would otherwise wait, with their pages, until the last had been sent.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Poll, Waker};

use tokio::sync::Notify;
use tokio::task::yield_now;

/// A read that is answered at its first attempt is polled to send it, and to take the answer.
const POLLS_OF_A_FIRST_ATTEMPT: u32 = 2;
const RETRIES_A_TURN: usize = 16;

/// Reads that are ready to go on after a setback. There is at most one element for each open read.
#[derive(Default)]
pub(super) struct Backlog {
    waiting: RefCell<Vec<Waker>>,
    has_grown: Notify,
}

impl Backlog {
    /// Runs `read`, which after its first attempt queues here each time that it is woken.
    pub fn admit<F: Future>(&self, mut read: Pin<&mut F>) -> impl Future<Output = F::Output> {
        let mut free_polls = POLLS_OF_A_FIRST_ATTEMPT;
        poll_fn(move |context| {
            if free_polls > 0 {
                free_polls -= 1;
                return read.as_mut().poll(context);
            }
            free_polls = 1;
            self.waiting.borrow_mut().push(context.waker().clone());
            self.has_grown.notify_one();
            Poll::Pending
        })
    }

    /// Lets the queued reads go on, a few in each turn of the thread.
    pub async fn serve(&self) {
        loop {
            self.has_grown.notified().await;
            while !self.waiting.borrow().is_empty() {
                let next = || self.waiting.borrow_mut().pop();
                std::iter::from_fn(next).take(RETRIES_A_TURN).for_each(Waker::wake);
                yield_now().await;
            }
        }
    }
}
