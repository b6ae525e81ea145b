//! Keeps a thread's retries from making its new queries late.
//!
//! A server that has fallen behind leaves a million reads open, and its return wakes them all at once.
//! Real computes have a core each for that, and a reading thread has not: run in order of waking, the
//! retries once delayed new queries by a minute. So only so many go on between two looks at the clock,
//! and the others take what time the thread has to spare.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Poll, Waker};

use tokio::sync::Notify;
use tokio::task::yield_now;

/// A read that is answered at its first attempt is polled to send it, and to take the answer.
const POLLS_OF_A_FIRST_ATTEMPT: u32 = 2;
/// So many other reads go on in one turn without queueing. It covers the answers that a turn can take
/// from the sockets, which would otherwise pile up here with their pages.
const UNQUEUED_A_TURN: usize = 4096;
const DEQUEUED_A_TURN: usize = 16;

/// Reads that are ready to go on after a setback. There is at most one element for each open read.
#[derive(Default)]
pub(super) struct Backlog {
    /// The newest goes first, since it is the likeliest to hold an answer.
    waiting: RefCell<Vec<Waker>>,
    /// How many have been woken in this turn.
    woken: Cell<usize>,
    has_woken: Notify,
}

impl Backlog {
    /// Runs `read`, which after its first attempt may have to queue here when it is woken.
    pub fn admit<F: Future>(&self, mut read: Pin<&mut F>) -> impl Future<Output = F::Output> {
        let mut free_polls = POLLS_OF_A_FIRST_ATTEMPT;
        poll_fn(move |context| {
            if free_polls > 0 {
                free_polls -= 1;
                return read.as_mut().poll(context);
            }
            self.woken.update(|woken| woken + 1);
            self.has_woken.notify_one();
            if self.woken.get() <= UNQUEUED_A_TURN {
                return read.as_mut().poll(context);
            }
            free_polls = 1;
            self.waiting.borrow_mut().push(context.waker().clone());
            Poll::Pending
        })
    }

    /// Begins each turn of the thread, and lets a few of the queued reads go on in it.
    pub async fn serve(&self) {
        loop {
            self.has_woken.notified().await;
            while self.woken.take() > 0 || !self.waiting.borrow().is_empty() {
                let next = || self.waiting.borrow_mut().pop();
                std::iter::from_fn(next).take(DEQUEUED_A_TURN).for_each(Waker::wake);
                yield_now().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::rc::Rc;

    use tokio::task::{LocalSet, spawn_local};

    use super::*;

    /// Wakes so many reads at once, after a setback. Returns how many of them end before a task that
    /// was woken after them, and how many end in all.
    async fn wake_together(reads: usize) -> [usize; 2] {
        let (backlog, bell) = (Rc::new(Backlog::default()), Rc::new(Notify::new()));
        let (serving, [waiting, ended]) =
            (backlog.clone(), [(); 2].map(|()| Rc::new(Cell::new(0))));
        spawn_local(async move { serving.serve().await });
        let tasks = Vec::from_iter((0..reads).map(|_| {
            let (backlog, bell) = (backlog.clone(), bell.clone());
            let (waiting, ended) = (waiting.clone(), ended.clone());
            spawn_local(async move {
                let read = pin!(async {
                    yield_now().await;
                    waiting.update(|count| count + 1);
                    bell.notified().await;
                });
                backlog.admit(read).await;
                ended.update(|count| count + 1);
            })
        }));
        while waiting.get() < reads {
            yield_now().await;
        }
        bell.notify_waiters();
        let seen = ended.clone();
        let before = spawn_local(async move { seen.get() }).await.unwrap();
        futures::future::try_join_all(tasks).await.unwrap();
        [before, ended.get()]
    }

    #[tokio::test]
    async fn a_turns_answers_go_on_at_once_and_a_whole_backlog_does_not() {
        let tasks = LocalSet::new();
        assert_eq!(tasks.run_until(wake_together(1000)).await, [1000, 1000]);
        assert_eq!(tasks.run_until(wake_together(50_000)).await, [UNQUEUED_A_TURN, 50_000]);
    }
}
