//! The tasks of one thread that make its queries, each one query at a time.
//!
//! A query's future has kilobytes, which a task for each query would allocate and copy. The worker that
//! was last idle takes the next query, and finds its memory in the processor's cache. A query never
//! waits for a worker: if none is idle, another is started.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};

/// Any further idle workers end, so that a backlog's memory is freed.
const MOST_IDLE: usize = 256;

#[derive(Default)]
pub(super) struct IdleWorkers(RefCell<Vec<Rc<Inbox>>>);

/// Where one worker is given the index of its next query.
#[derive(Default)]
pub(super) struct Inbox {
    query: Cell<Option<usize>>,
    waker: Cell<Option<Waker>>,
}

impl IdleWorkers {
    /// Gives a query to a worker. Returns `false` if none is idle.
    pub fn assign(&self, query: usize) -> bool {
        let Some(inbox) = self.0.borrow_mut().pop() else { return false };
        inbox.query.set(Some(query));
        inbox.waker.take().into_iter().for_each(Waker::wake);
        true
    }

    /// Waits for a worker's next query. `None` if that worker is to end.
    pub async fn join(&self, inbox: &Rc<Inbox>) -> Option<usize> {
        if self.0.borrow().len() == MOST_IDLE {
            return None;
        }
        self.0.borrow_mut().push(inbox.clone());
        poll_fn(|context| match inbox.query.take() {
            Some(query) => Poll::Ready(Some(query)),
            None => {
                inbox.waker.set(Some(context.waker().clone()));
                Poll::Pending
            }
        })
        .await
    }
}
