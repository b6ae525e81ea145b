//! Notices that the disk has stopped answering, or is too slow to be of use.
//!
//! A call to the disk is registered here while it is in flight, or for a read on a ring, once it is slow.
//! The watchdog times the oldest few dozen. The disk has *stalled* once it has not finished those in a few
//! seconds, and until it has. The age of any call would not do: on a disk that is merely busy, calls grow
//! old while hundreds ahead of them end.
//!
//! Reads and changes are judged apart, since a frozen file system or a stuck journal still serves reads.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::sleep;

/// Time is counted in these, so that a pause of the whole process is not blamed on the disk.
pub const TICK: Duration = Duration::from_millis(250);
/// So many calls are timed together. A disk that fails the test gives fewer reads than the store gives one reader.
const TIMED_CALLS: usize = 48;

/// A kind of call.
#[derive(Clone, Copy, Debug)]
pub enum Lane {
    Reads,
    /// Writes, renames and removals.
    Changes,
}

impl Lane {
    const ALL: [Lane; 2] = [Lane::Reads, Lane::Changes];

    /// Both limits leave a reader most of its 10 s for the store. A write on a busy machine can take seconds.
    fn limit(self) -> Duration {
        match self {
            Lane::Reads => Duration::from_millis(1500),
            Lane::Changes => Duration::from_secs(4),
        }
    }
}

#[derive(Default)]
struct Calls {
    lanes: [Queue; 2],
    next_ticket: u64,
    /// Whether a task is watching. None is while the disk is idle.
    is_watched: bool,
}

#[derive(Default)]
struct Queue {
    /// Tickets rise, so the first is the oldest.
    in_flight: BTreeSet<u64>,
    /// The calls with lower tickets are being timed.
    timed_below: u64,
    /// The ticks for which they have been. The first of those may be short.
    ticks_waited: u32,
}

impl Queue {
    fn has_timed_calls(&self) -> bool {
        self.in_flight.first().is_some_and(|&oldest| oldest < self.timed_below)
    }
}

impl Calls {
    /// The first ticket after those of the oldest [`TIMED_CALLS`], of either kind.
    fn end_of_oldest(&self) -> u64 {
        let oldest = self.lanes.iter().flat_map(|it| it.in_flight.iter().take(TIMED_CALLS + 1));
        let mut oldest = Vec::from_iter(oldest.copied());
        oldest.sort_unstable();
        oldest.get(TIMED_CALLS).copied().unwrap_or(self.next_ticket)
    }
}

pub struct Watchdog {
    calls: Mutex<Calls>,
    /// They change only under that lock.
    stalled: [AtomicBool; 2],
    on_stall: Notify,
    stalled_lanes: Gauge,
    background: Handle,
}

/// One call that is in flight until this is dropped.
pub struct Call {
    watchdog: Arc<Watchdog>,
    lane: Lane,
    ticket: u64,
}

impl Watchdog {
    /// It watches from `background`, which never calls the disk on its own threads.
    pub fn new(background: Handle, stalled_lanes: Gauge) -> Arc<Watchdog> {
        let (calls, stalled, on_stall) = Default::default();
        Arc::new(Watchdog { calls, stalled, on_stall, stalled_lanes, background })
    }

    pub fn begin(self: &Arc<Self>, lane: Lane) -> Call {
        let mut calls = self.calls.lock();
        let ticket = calls.next_ticket;
        calls.next_ticket += 1;
        calls.lanes[lane as usize].in_flight.insert(ticket);
        let was_watched = std::mem::replace(&mut calls.is_watched, true);
        drop(calls);
        if !was_watched {
            self.background.spawn(self.clone().watch());
        }
        Call { watchdog: self.clone(), lane, ticket }
    }

    pub fn have_reads_stalled(&self) -> bool {
        self.stalled[Lane::Reads as usize].load(SeqCst)
    }

    /// Whether calls of either kind have stalled.
    pub fn is_stalled(&self) -> bool {
        self.stalled.iter().any(|lane| lane.load(SeqCst))
    }

    /// Runs `work`, but drops it as soon as `has_stalled` holds, which may be before it has begun.
    pub async fn unless<T>(
        &self,
        has_stalled: fn(&Watchdog) -> bool,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let stall = self.on_stall.notified();
            if has_stalled(self) {
                return None;
            }
            tokio::select! {
                biased;
                done = &mut work => return Some(done),
                () = stall => {}
            }
        }
    }

    async fn watch(self: Arc<Self>) {
        let (mut was_stalled, mut is_watched) = ([false; 2], true);
        while is_watched {
            sleep(TICK).await;
            let is_stalled = {
                let mut calls = self.calls.lock();
                calls.is_watched = calls.lanes.iter().any(|queue| !queue.in_flight.is_empty());
                is_watched = calls.is_watched;
                Lane::ALL.map(|lane| self.count_tick(lane, &mut calls))
            };
            // This comes before the log, which may be on the same disk.
            if is_stalled.contains(&true) {
                self.on_stall.notify_waiters();
            }
            for calls in Lane::ALL {
                match (was_stalled[calls as usize], is_stalled[calls as usize]) {
                    (false, true) => {
                        tracing::warn!(?calls, "the disk has stalled; carrying on without it");
                    }
                    (true, false) => tracing::info!(?calls, "the disk answers again"),
                    _ => {}
                }
            }
            was_stalled = is_stalled;
        }
    }

    /// Returns whether the lane has stalled.
    fn count_tick(&self, lane: Lane, calls: &mut Calls) -> bool {
        let (stalled, end_of_oldest) = (&self.stalled[lane as usize], calls.end_of_oldest());
        let queue = &mut calls.lanes[lane as usize];
        if !queue.has_timed_calls() {
            (queue.timed_below, queue.ticks_waited) = (end_of_oldest, 0);
        }
        queue.ticks_waited += u32::from(queue.has_timed_calls());
        if TICK * queue.ticks_waited > lane.limit() && !stalled.swap(true, SeqCst) {
            self.stalled_lanes.inc();
        }
        stalled.load(SeqCst)
    }
}

impl Call {
    /// Notes that one piece of a long read has ended, and that the next begins. A write is timed whole,
    /// since its pieces are so small that they end in time even on a disk that crawls.
    pub fn renew(&mut self) {
        if let Lane::Reads = self.lane {
            *self = self.watchdog.begin(self.lane);
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let Watchdog { calls, stalled, stalled_lanes, .. } = &*self.watchdog;
        let mut calls = calls.lock();
        let queue = &mut calls.lanes[self.lane as usize];
        queue.in_flight.remove(&self.ticket);
        if !queue.has_timed_calls() && stalled[self.lane as usize].swap(false, SeqCst) {
            stalled_lanes.dec();
        }
    }
}
