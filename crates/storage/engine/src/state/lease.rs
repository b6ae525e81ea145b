//! The serving lease, which says for which requests an attachment is sure to have no successor.
//!
//! A request passes if the attachment has opened and not ended, and the request arrived before the
//! end of the lease (S1). It is judged by its arrival and not by the present time, because a store
//! that is slower than [`SERVING_LEASE`] would otherwise starve it.
//!
//! A lease ends at the later of two times. One belongs to the attachment. The other, the
//! [`SharedLease`], counts for every attachment that the leader lists, so that a renewal writes one
//! number however many tenants there are. Requests only load atomics and read clocks.
//!
//! A suspension of the machine voids every lease that was asked for before it ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst};

use tidewell_resources::{Clocks, SuspendDetector};
use tidewell_types::SERVING_LEASE;
use tokio::sync::Notify;
use tokio::time::Instant;

const OPENED: u8 = 1;
const CLOSED: u8 = 2;
const LISTED: u8 = 4;

/// The end of the leases of all the attachments in the leader's list.
// Every request reads it, so it must not share a cache line with anything that is written often.
#[repr(align(128))]
pub struct SharedLease {
    /// The ends of all leases are in nanoseconds since this.
    origin: Instant,
    end_nanos: AtomicU64,
    suspensions: SuspendDetector,
    restarted: Notify,
}

impl SharedLease {
    pub fn lapsed(clocks: Clocks) -> Arc<SharedLease> {
        Arc::new(SharedLease {
            origin: Instant::now(),
            end_nanos: AtomicU64::new(0),
            suspensions: SuspendDetector::new(clocks),
            restarted: Notify::new(),
        })
    }

    /// Renews the listed leases, in answer to a heartbeat that was not sent before `sent`. The
    /// attachments that the answer drops from the list must have been [unlisted](Lease::unlist).
    pub fn renew(&self, sent: Instant) {
        let former_end = self.end_nanos.fetch_max(self.nanos(sent + SERVING_LEASE), SeqCst);
        if former_end <= self.lapsed_until(Instant::now()) {
            self.restarted.notify_waiters();
        }
    }

    /// Whether a leader has answered a heartbeat that was sent after `time`.
    pub fn was_renewed_after(&self, time: Instant) -> bool {
        self.nanos(time + SERVING_LEASE) < self.end_nanos.load(SeqCst)
    }

    /// Whether a leader has answered a heartbeat that was sent less than a lease ago.
    pub fn is_running(&self) -> bool {
        self.lapsed_until(Instant::now()) < self.end_nanos.load(SeqCst)
    }

    /// Resolves once that is so.
    pub async fn running(&self) {
        loop {
            let restarted = self.restarted.notified();
            if self.is_running() {
                return;
            }
            restarted.await;
        }
    }

    /// The latest end of a lease that does not cover `time`, because it is too early or void.
    fn lapsed_until(&self, time: Instant) -> u64 {
        let void_until = self.suspensions.last_resume().map(|resumed| resumed + SERVING_LEASE);
        self.nanos(void_until.map_or(time, |until| until.max(time)))
    }

    fn nanos(&self, time: Instant) -> u64 {
        time.saturating_duration_since(self.origin).as_nanos() as u64
    }
}

/// One attachment's lease. It begins unopened, opens at most once, and is closed for good.
pub struct Lease {
    flags: AtomicU8,
    own_end_nanos: AtomicU64,
    /// No renewal lets a request pass that arrives after this (rule 20).
    last_end_nanos: AtomicU64,
    shared: Arc<SharedLease>,
    changed: Notify,
}

impl Lease {
    pub fn unopened(shared: Arc<SharedLease>) -> Arc<Lease> {
        Arc::new(Lease {
            flags: AtomicU8::new(0),
            own_end_nanos: AtomicU64::new(0),
            last_end_nanos: AtomicU64::new(u64::MAX),
            shared,
            changed: Notify::new(),
        })
    }

    /// Whether the lease covers a request or a commit that arrived at `time` (S1).
    pub fn covers(&self, time: Instant) -> bool {
        // The shared end is loaded before the flags, and a renewal stores them in the other order.
        // So an attachment never sees the end of a renewal that has dropped it.
        let shared_end = self.shared.end_nanos.load(SeqCst);
        let flags = self.flags.load(SeqCst);
        let nanos = self.shared.lapsed_until(time);
        flags & (OPENED | CLOSED) == OPENED
            && (flags & LISTED != 0 && nanos < shared_end
                || nanos < self.own_end_nanos.load(SeqCst))
    }

    /// `time`, or the end of the last suspension if that is later. Only a request that is sent after
    /// it can earn a lease.
    pub fn awake_since(&self, time: Instant) -> Instant {
        self.shared.suspensions.last_resume().map_or(time, |resumed| resumed.max(time))
    }

    pub fn has_opened(&self) -> bool {
        self.flags.load(SeqCst) & OPENED != 0
    }

    pub fn is_closed(&self) -> bool {
        self.flags.load(SeqCst) & CLOSED != 0
    }

    /// Notes that the leader lists the attachment, which opens it (S6).
    pub fn list(&self) {
        self.open_with(LISTED);
    }

    /// Notes that the leader no longer lists the attachment. It keeps what is left of its lease.
    pub fn unlist(&self) {
        let shared_end = self.shared.end_nanos.load(SeqCst);
        if self.flags.load(SeqCst) & LISTED != 0 {
            self.own_end_nanos.fetch_max(shared_end, SeqCst);
            self.flags.fetch_and(!LISTED, SeqCst);
        }
    }

    /// Opens the attachment with a lease that never ends, for a host that is in no cluster.
    pub fn open_for_ever(&self) {
        self.own_end_nanos.store(u64::MAX, SeqCst);
        self.open_with(0);
    }

    /// Opens the attachment, and leaves it to earn a lease (S4).
    pub fn open(&self) {
        self.open_with(0);
    }

    /// Lets requests pass for one more lease at most. To be called before an index that names a
    /// successor is sent, since that successor waits no longer.
    pub fn begin_last(&self) {
        self.last_end_nanos.fetch_min(self.shared.nanos(Instant::now() + SERVING_LEASE), SeqCst);
    }

    /// Whether a request that arrived at `time` is too late for the last lease.
    pub fn is_after_last(&self, time: Instant) -> bool {
        let end = self.last_end_nanos.load(SeqCst);
        end != u64::MAX && end <= self.shared.lapsed_until(time)
    }

    /// Lets the last lease run from an earlier result of this call, if one is given.
    pub fn prolong_last(&self, from: Option<u64>) -> u64 {
        let now = self.shared.nanos(Instant::now());
        if let Some(from) = from.filter(|&from| from <= now) {
            self.last_end_nanos.fetch_max(from + SERVING_LEASE.as_nanos() as u64, SeqCst);
        }
        now
    }

    fn open_with(&self, more_flags: u8) {
        let open = |flags| (flags & CLOSED == 0).then_some(flags | OPENED | more_flags);
        _ = self.flags.fetch_update(SeqCst, SeqCst, open);
        self.changed.notify_waiters();
    }

    /// Lets the lease run from `sent`, when a read of the revocations was sent that found none for
    /// it. Either the lease must still be running (S3), or a head check must have followed (S4).
    pub fn run_from(&self, sent: Instant) {
        self.own_end_nanos.fetch_max(self.shared.nanos(sent + SERVING_LEASE), SeqCst);
        self.changed.notify_waiters();
    }

    /// Lets no more requests pass. [`Lease::has_opened`] is final once this has returned.
    /// Returns true to the first caller.
    pub fn close(&self) -> bool {
        self.flags.fetch_or(CLOSED, SeqCst) & CLOSED == 0
    }

    /// Makes those who wait for the lease look at it again.
    pub fn wake_waiters(&self) {
        self.changed.notify_waiters();
    }

    /// Resolves when the lease may have opened or restarted since this call.
    pub fn changed(&self) -> impl Future<Output = ()> {
        let own = self.changed.notified();
        let shared = self.shared.restarted.notified();
        async {
            tokio::select! { biased; () = own => {}, () = shared => {} }
        }
    }

    /// Resolves once the attachment has opened.
    pub async fn opened(&self) {
        self.has(OPENED).await;
    }

    /// Resolves once a leader lists the attachment.
    pub async fn listed(&self) {
        self.has(LISTED).await;
    }

    async fn has(&self, flag: u8) {
        loop {
            let changed = self.changed.notified();
            if self.flags.load(SeqCst) & flag != 0 {
                return;
            }
            changed.await;
        }
    }
}
