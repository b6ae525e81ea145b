//! Says whether a token has been cancelled without taking its lock, which every read of a busy tenant
//! would otherwise queue for.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Wake, Waker};

use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

pub struct CancelFlag {
    flag: Arc<Flag>,
    /// Cancelling wakes this before it returns, and its waker is the flag.
    _waiting: Pin<Box<WaitForCancellationFutureOwned>>,
}

struct Flag(AtomicBool);

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Release);
    }
}

impl CancelFlag {
    pub fn of(token: &CancellationToken) -> CancelFlag {
        let flag = Arc::new(Flag(AtomicBool::new(false)));
        let (waker, mut waiting) =
            (Waker::from(flag.clone()), Box::pin(token.clone().cancelled_owned()));
        if waiting.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            waker.wake();
        }
        CancelFlag { flag, _waiting: waiting }
    }

    pub fn prefetch(&self) {
        tidewell_resources::prefetch_memory(&*self.flag);
    }

    pub fn has_come(&self) -> bool {
        self.flag.0.load(Ordering::Acquire)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_come_as_soon_as_a_parent_of_the_token_is_cancelled() {
        let parent = CancellationToken::new();
        let cancel_flag = CancelFlag::of(&parent.child_token());
        assert!(!cancel_flag.has_come());
        parent.cancel();
        assert!(cancel_flag.has_come() && CancelFlag::of(&parent).has_come());
    }
}
