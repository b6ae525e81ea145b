//! The ingested position, and the reads that wait for it.
//!
//! An append wakes only the reads that it lets in. If it woke them all, a log that fell behind would
//! pay for every waiting read at every append, and so fall further behind.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewell_types::Lsn;
use tokio::sync::oneshot;

pub struct LsnWaiters {
    /// Rises only under the lock, and can be read without it.
    lsn: AtomicU64,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    /// By the position that each wants, and then in the order that they came.
    reads: BTreeMap<(Lsn, u64), oneshot::Sender<()>>,
    count: u64,
}

/// Takes a read off the list, however its wait ends.
struct Listed<'a>(&'a LsnWaiters, (Lsn, u64));

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().reads.remove(&self.1);
    }
}

impl LsnWaiters {
    pub fn new(lsn: Lsn) -> LsnWaiters {
        LsnWaiters { lsn: AtomicU64::new(lsn.0), waiting: Mutex::default() }
    }

    pub fn has_reached(&self, lsn: Lsn) -> bool {
        lsn.0 <= self.lsn.load(Ordering::Acquire)
    }

    /// The reads that this lets in are woken when the result is dropped.
    pub fn raise(&self, lsn: Lsn) -> impl Sized + use<> {
        let mut waiting = self.waiting.lock();
        self.lsn.store(lsn.0, Ordering::Release);
        Vec::from_iter(waiting.reads.extract_if(..=(lsn, u64::MAX), |_, _| true))
    }

    pub async fn wait_for(&self, lsn: Lsn) {
        let (sender, dropped) = oneshot::channel();
        let _listed = {
            let mut waiting = self.waiting.lock();
            if self.has_reached(lsn) {
                return;
            }
            waiting.count += 1;
            let key = (lsn, waiting.count);
            waiting.reads.insert(key, sender);
            Listed(self, key)
        };
        let _ = dropped.await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_rise_lets_in_the_reads_up_to_it_and_a_read_that_gives_up_leaves_nothing() {
        let lsn_waiters = LsnWaiters::new(Lsn(5));
        let mut reads = [5, 7, 7, 8].map(|lsn| Box::pin(lsn_waiters.wait_for(Lsn(lsn)).fuse()));
        let mut newly_in = || reads.each_mut().map(|read| read.now_or_never().is_some());
        assert_eq!(newly_in(), [true, false, false, false]);
        let let_in = lsn_waiters.raise(Lsn(7));
        assert_eq!(newly_in(), [false; 4]);
        drop(let_in);
        assert_eq!(newly_in(), [false, true, true, false]);
        drop(reads);
        assert!(lsn_waiters.waiting.lock().reads.is_empty());
    }
}
