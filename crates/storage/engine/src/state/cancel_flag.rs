//! Says whether a token has been cancelled without taking its lock, which every read of a busy tenant
//! would otherwise queue for.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::task::{Context, Wake, Waker};

use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

pub struct CancelFlag {
    flag: Arc<Flag>,
    /// Cancelling wakes this before it returns, and its waker is the flag.
    _waiting: Pin<Box<WaitForCancellationFutureOwned>>,
}

#[derive(Default)]
struct Flag {
    is_cancelled: AtomicBool,
    /// It is kept here because every read loads this cache line anyway.
    refusals: AtomicU32,
}

/// While this exists, reads are refused ahead of the cancellation.
pub struct ReadRefusal(Arc<Flag>);

impl Drop for ReadRefusal {
    fn drop(&mut self) {
        self.0.refusals.fetch_sub(1, Ordering::SeqCst);
    }
}

impl Wake for Flag {
    fn wake(self: Arc<Self>) {
        self.is_cancelled.store(true, Ordering::Release);
    }
}

impl CancelFlag {
    pub fn of(token: &CancellationToken) -> CancelFlag {
        let flag = Arc::new(Flag::default());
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
        self.flag.is_cancelled.load(Ordering::Acquire)
    }

    /// Makes the flag agree with its token. That counts as cancelled a moment before it wakes anybody.
    pub fn catch_up_with(&self, token: &CancellationToken) {
        self.flag.is_cancelled.fetch_or(token.is_cancelled(), Ordering::SeqCst);
    }

    pub fn refuse_reads(&self) -> ReadRefusal {
        self.flag.refusals.fetch_add(1, Ordering::SeqCst);
        ReadRefusal(self.flag.clone())
    }

    pub fn refuses_reads(&self) -> bool {
        self.flag.refusals.load(Ordering::Acquire) > 0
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

    #[test]
    fn it_catches_up_with_a_token_whose_wakers_have_yet_to_run() {
        let (cancel_flag, token) =
            (CancelFlag::of(&CancellationToken::new()), CancellationToken::new());
        cancel_flag.catch_up_with(&token);
        assert!(!cancel_flag.has_come());
        token.cancel();
        cancel_flag.catch_up_with(&token);
        assert!(cancel_flag.has_come());
    }
}
