//! The order in which a thread goes on with reads that have had to wait.
//!
//! After a restart or a takeover thousands can go on at once, and each is a walk through cold layers.
//! In the runtime's own queue, every other read of the thread would wait for them all, at each of its
//! steps. So they get a slice of time between two looks at the sockets, and are taken in order of rank.
//! While they need less than a slice, none is held up.
//!
//! A read's *rank* is when it came, and later for each read that its tenant already had here. So a
//! tenant's first read passes the backlog of a busy one, none waits for ever, and one that has begun
//! is finished before others are.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker, ready};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::FutureExt;
use futures::channel::oneshot;
use tidewell_types::TenantName;
use tokio::task::yield_now;

const SLICE: Duration = Duration::from_micros(400);
/// About the time in which a thread gives each of a hundred tenants a cold page.
const SETBACK_PER_READ: Duration = Duration::from_millis(20);
/// A steady load leaves fewer than this waiting for their turn.
const LONG: usize = 32;

thread_local!(static BACKLOG: RefCell<Option<FairScheduler>> = const { RefCell::new(None) });

/// With a serial number, so that no two are equal.
type Rank = (Instant, u64);

#[derive(Default)]
struct FairScheduler {
    /// At most one for each read, and those are bounded by the memory that they hold.
    queue: BTreeMap<Rank, oneshot::Sender<()>>,
    /// How many reads each tenant has on this thread, in the queue or not. None is zero.
    reads: HashMap<TenantName, u32>,
    serial: u64,
    /// Of the present slice.
    spent: Duration,
    /// Begins the next slice.
    server: Option<Waker>,
}

/// A read that is counted for its tenant.
struct Member {
    tenant: TenantName,
    rank: Rank,
}

/// Gives the thread that runs this a backlog. It must run on a runtime of one thread, for good.
pub async fn serve() {
    BACKLOG.set(Some(FairScheduler::default()));
    loop {
        poll_fn(|context| {
            with_backlog(|it| it.poll_needs_slice(context.waker())).expect("it is set")
        })
        .await;
        // This resumes only after the runtime has looked at its sockets.
        yield_now().await;
        with_backlog(|backlog| {
            backlog.spent = Duration::ZERO;
            backlog.call_next();
        });
    }
}

/// Whether a new read should queue before it has done anything.
pub fn is_long() -> bool {
    with_backlog(|backlog| backlog.queue.len() >= LONG).unwrap_or(false)
}

/// Runs each step of `read` in its turn, if this thread has a backlog.
pub async fn in_turns<T>(tenant: TenantName, read: impl Future<Output = T>) -> T {
    let (mut read, mut turn) = (pin!(read), None);
    let Some(member) = with_backlog(|backlog| backlog.admit(tenant)) else { return read.await };
    poll_fn(|context| {
        if turn.is_none() {
            turn = with_backlog(|backlog| backlog.queue_up(member.rank)).flatten();
        }
        if let Some(turn) = &mut turn {
            let _ = ready!(turn.poll_unpin(context));
        }
        turn = None;
        let began = Instant::now();
        let step = read.as_mut().poll(context);
        with_backlog(|backlog| backlog.spend(began.elapsed()));
        step
    })
    .await
}

/// A thread that is ending may have lost its backlog before it drops its reads.
fn with_backlog<T>(work: impl FnOnce(&mut FairScheduler) -> T) -> Option<T> {
    BACKLOG.try_with(|backlog| backlog.borrow_mut().as_mut().map(work)).ok()?
}

impl FairScheduler {
    fn admit(&mut self, tenant: TenantName) -> Member {
        let reads = self.reads.entry(tenant.clone()).or_default();
        let rank = (Instant::now() + *reads * SETBACK_PER_READ, self.serial);
        (*reads, self.serial) = (*reads + 1, self.serial + 1);
        Member { tenant, rank }
    }

    /// `None` if the read may go on at once.
    fn queue_up(&mut self, rank: Rank) -> Option<oneshot::Receiver<()>> {
        if self.queue.is_empty() && self.spent < SLICE {
            return None;
        }
        let (call, turn) = oneshot::channel();
        self.queue.insert(rank, call);
        self.server.take().into_iter().for_each(Waker::wake);
        Some(turn)
    }

    fn spend(&mut self, time: Duration) {
        self.spent += time;
        match self.spent < SLICE {
            true => self.call_next(),
            false => self.server.take().into_iter().for_each(Waker::wake),
        }
    }

    /// Reads that have been dropped are passed over.
    fn call_next(&mut self) {
        while self.queue.pop_first().is_some_and(|(_, call)| call.send(()).is_err()) {}
    }

    fn poll_needs_slice(&mut self, waker: &Waker) -> Poll<()> {
        if !self.queue.is_empty() || self.spent >= SLICE {
            return Poll::Ready(());
        }
        self.server = Some(waker.clone());
        Poll::Pending
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        with_backlog(|FairScheduler { reads, .. }| match reads.get_mut(&self.tenant) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(reads.remove(&self.tenant)),
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tokio::task::JoinHandle;

    use super::*;

    type Order = Arc<Mutex<Vec<&'static str>>>;

    /// Reads that are ready at once, and that each take a whole slice.
    async fn reads(tenants: &[&'static str]) -> (Order, Vec<JoinHandle<()>>) {
        if with_backlog(|_| ()).is_none() {
            tokio::spawn(serve());
            yield_now().await;
        }
        let order = Order::default();
        let reads = start(&order, tenants);
        (order, reads)
    }

    fn start(order: &Order, tenants: &[&'static str]) -> Vec<JoinHandle<()>> {
        let start = |&tenant: &&'static str| {
            let order = order.clone();
            tokio::spawn(in_turns(tenant.parse().unwrap(), async move {
                std::thread::sleep(SLICE);
                order.lock().push(tenant);
            }))
        };
        tenants.iter().map(start).collect()
    }

    #[tokio::test]
    async fn a_tenants_first_read_does_not_wait_for_anothers_backlog() {
        let (order, reads) = reads(&[&["busy"; 500][..], &["calm"]].concat()).await;
        futures::future::try_join_all(reads).await.unwrap();
        // The last of the others is ten seconds behind it in rank.
        assert_eq!(order.lock().last(), Some(&"busy"));
        assert_eq!(with_backlog(|backlog| backlog.reads.len()), Some(0));
    }

    #[tokio::test]
    async fn a_read_that_goes_on_does_not_queue_behind_its_tenants_younger_ones() {
        let (order, _) = reads(&[]).await;
        let ((wake, woken), seen) = (oneshot::channel::<()>(), order.clone());
        let oldest = tokio::spawn(in_turns("busy".parse().unwrap(), async move {
            woken.await.unwrap();
            seen.lock().len()
        }));
        yield_now().await;
        let _younger = start(&order, &["busy"; 20]);
        wake.send(()).unwrap();
        assert!(oldest.await.unwrap() <= 2);
    }

    #[tokio::test]
    async fn other_tasks_run_between_slices() {
        let (order, reads) = reads(&["busy"; 40]).await;
        let seen = tokio::spawn(async move { (order.lock().len(), is_long()) });
        assert_eq!(seen.await.unwrap(), (1, true));
        futures::future::try_join_all(reads).await.unwrap();
        assert!(!is_long());
    }

    #[tokio::test]
    async fn reads_that_are_dropped_before_or_in_their_turn_strand_no_other() {
        for turns in 0..6 {
            let (_, mut reads) = reads(&["a", "b", "a", "b", "a", "c"]).await;
            for _ in 0..turns {
                yield_now().await;
            }
            let last = reads.remove(4);
            reads.iter().for_each(JoinHandle::abort);
            last.await.unwrap();
        }
    }
}
