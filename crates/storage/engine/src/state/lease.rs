//! The serving lease: for which requests an attachment can be sure that it has no successor.
//!
//! - A request passes only if it arrived before the end of the lease, the attachment has opened, and
//!   the lease has not been closed. It is judged by its arrival and not by the present, or a store
//!   that is slower than [`SERVING_LEASE`] would starve it.
//! - The lease runs from the *sending* of a proof that the attachment is the owner: a read of the
//!   index, or a request for the leader's list.
//! - The leader may have old records. So its list counts only if the index has named this
//!   attachment since the server registered with that leader.
//! - An attachment opens [`SERVING_LEASE_WAIT`] after its commit was confirmed, when every earlier
//!   lease has run out, or as soon as its predecessor is known to have opened and ended.
//!
//! So once an attachment has answered, no earlier one answers a request that is sent afterwards.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tidewell_types::{Generation, SERVING_LEASE, SERVING_LEASE_WAIT};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::shared::context::Context;

/// A request may wait this long for a read of the index, even if it asked not to wait for log.
pub const SHORTEST_RENEWAL_WAIT: Duration = Duration::from_secs(1);

/// When a request to the store was about to be sent.
#[derive(Clone, Copy)]
pub struct Sending {
    pub at: Instant,
    /// The server's last registration that had been answered by then.
    registration: u64,
}

impl Sending {
    pub fn now(context: &Context) -> Sending {
        Sending { at: Instant::now(), registration: context.registration.load(SeqCst) }
    }
}

/// Requests only read it, so it costs no core a cache line but when it is renewed.
pub struct Lease {
    /// The two times below are in nanoseconds since this.
    pub(super) origin: Instant,
    pub(super) opens_nanos: AtomicU64,
    ends_nanos: AtomicU64,
    pub(super) is_closed: AtomicBool,
    /// The last registration in which the index has named this attachment.
    checked_in: AtomicU64,
    pub(super) is_renewing: AtomicBool,
    pub(super) changed: Notify,
}

impl Lease {
    /// The lease of an attach that was begun at `attach`, and whose commit has just been confirmed.
    pub fn begin(attach: Sending, generation: Generation) -> Lease {
        let has_predecessors = generation > Generation(1);
        let wait = attach.at.elapsed() + SERVING_LEASE_WAIT;
        Lease {
            origin: attach.at,
            opens_nanos: AtomicU64::new(if has_predecessors { wait.as_nanos() as u64 } else { 0 }),
            ends_nanos: AtomicU64::new(SERVING_LEASE.as_nanos() as u64),
            is_closed: AtomicBool::new(false),
            checked_in: AtomicU64::new(attach.registration),
            is_renewing: AtomicBool::new(false),
            changed: Notify::new(),
        }
    }

    /// Notes that a read of the index has found this attachment's root.
    pub fn renew_by_store(&self, read: Sending) {
        self.checked_in.fetch_max(read.registration, SeqCst);
        self.renew_from(read.at);
    }

    /// Notes that the leader has listed this attachment, on a request that named `registration`.
    pub fn renew_by_leader(&self, registration: u64, sent: Instant) {
        if self.is_checked_in(registration) {
            self.renew_from(sent);
        }
    }

    pub fn is_checked_in(&self, registration: u64) -> bool {
        self.checked_in.load(SeqCst) == registration
    }

    /// Cuts the wait short, because the attachment just before this one has opened and ended.
    pub fn open(&self) {
        self.opens_nanos.store(0, SeqCst);
        self.changed.notify_waiters();
    }

    pub fn has_opened_by(&self, time: Instant) -> bool {
        self.opens_nanos.load(SeqCst) <= self.nanos(time)
    }

    /// No request passes once this has returned. True for the first caller, if it had opened.
    pub fn close(&self) -> bool {
        !self.is_closed.swap(true, SeqCst) && self.has_opened_by(Instant::now())
    }

    fn renew_from(&self, sent: Instant) {
        self.ends_nanos.fetch_max(self.nanos(sent + SERVING_LEASE), SeqCst);
        self.changed.notify_waiters();
    }

    pub fn lasts_beyond(&self, time: Instant) -> bool {
        self.nanos(time) < self.ends_nanos.load(SeqCst)
    }

    fn nanos(&self, time: Instant) -> u64 {
        time.saturating_duration_since(self.origin).as_nanos() as u64
    }
}
