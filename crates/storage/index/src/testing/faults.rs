//! The ways in which a test can make requests go wrong, or wait.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::keys;

// These gain nothing that could be measured. They are off so that a test meets only the faults that
// it names, and are for tests alone. journal/emulator.md describes the faults of stores.
/// Chances from 0 to 1, drawn for each request from the bucket's seed. The default is no fault.
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// The request fails, and has no effect.
    pub error: f64,
    /// A write takes effect, and its sender is told that it failed.
    pub lost_reply: f64,
    /// A write fails, and takes effect up to 50 requests later.
    pub late: f64,
    /// A request is never answered. If it is a write, it lands late.
    pub stall: f64,
    /// A conditional write gets a 409, and has no effect.
    pub conflict: f64,
    /// A listing shows only the keys that exist both when it is sent and when it takes effect.
    pub non_atomic_listings: bool,
    /// The body of a GET is cut somewhere.
    pub cut: f64,
    /// One bit of the body of a GET is flipped.
    pub corrupt: f64,
    /// That bit is always the first, as on a path that garbles every body in the same way.
    pub corrupt_first_bit: bool,
    /// One bit of the body of a PUT or of a part is flipped.
    pub corrupt_upload: f64,
    /// The store neither verifies nor reports checksums.
    pub ignore_checksums: bool,
    /// The store does not verify the checksums of parts, or of their completion.
    pub ignore_part_checksums: bool,
    /// The store does not verify a signed payload.
    pub ignore_signed_payloads: bool,
    /// The store denies every request to delete objects.
    pub deny_deletes: bool,
    /// The store denies every request to abort an upload.
    pub deny_aborts: bool,
    /// The store denies every request to list uploads.
    pub deny_upload_listings: bool,
    /// There is no room for a write of more than 40 KB.
    pub nearly_full: bool,
    /// Every request takes this long, half before its effect and half after.
    pub latency: Duration,
    /// Writes happen whether or not the key is absent when they ask for that.
    pub ignore_absent: bool,
    /// Writes happen whether or not the version that they name matches.
    pub ignore_matches: bool,
}

impl Faults {
    /// Errors, lost replies, late writes, 409s and cut bodies, each with this chance, and listings
    /// that are not atomic.
    pub fn each(chance: f64) -> Faults {
        Faults {
            error: chance,
            lost_reply: chance,
            late: chance,
            cut: chance,
            conflict: chance,
            non_atomic_listings: true,
            ..Faults::default()
        }
    }
}

/// The calls of [`Bucket`](tidewell_store::Bucket).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// `get`.
    Get,
    /// `head`.
    Head,
    /// `put`.
    Put,
    /// `delete`.
    Delete,
    /// `list` or `list_uploads`.
    List,
    /// `begin_upload`.
    BeginUpload,
    /// `put_part`.
    PutPart,
    /// `complete_upload`.
    CompleteUpload,
    /// `abort_upload`.
    AbortUpload,
}

/// A request, as it was sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Logged {
    /// What it asks for.
    pub kind: Kind,
    /// Its key or prefix. For a deletion, the first key.
    pub key: String,
    /// The range of a GET.
    pub range: Option<Range<u64>>,
    /// The size of what it writes.
    pub bytes: u64,
}

impl Logged {
    /// Whether it would create an index.
    pub fn is_index_put(&self) -> bool {
        self.kind == Kind::Put && self.key.starts_with(keys::INDEXES)
    }

    /// Whether it would change the bucket.
    pub fn is_write(&self) -> bool {
        !matches!(self.kind, Kind::Get | Kind::Head | Kind::List)
    }
}

/// What is left to do of a request.
pub(super) type Rest = Box<dyn FnOnce() + Send>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Catch {
    Request,
    /// The request takes effect at once, and only its reply is held.
    Reply,
    /// The request is denied at once.
    Refusal,
}

pub(super) struct Trap {
    pub(super) matches: Box<dyn Fn(&Logged) -> bool + Send + Sync>,
    pub(super) catches: Catch,
    /// `None` once it has been released.
    pub(super) held: Mutex<Option<Vec<Rest>>>,
    pub(super) caught: watch::Sender<usize>,
}

impl Trap {
    pub(super) fn catch(&self, rest: Rest) {
        let mut held = self.held.lock();
        match &mut *held {
            Some(held) => held.push(rest),
            None => rest(),
        }
        self.caught.send_modify(|caught| *caught += 1);
    }
}

/// Keeps matching requests waiting. Dropping it releases them.
pub struct Hold(pub(super) Arc<Trap>);

impl Hold {
    /// Returns once at least `count` requests have been caught.
    pub async fn caught(&self, count: usize) {
        let _ = self.0.caught.subscribe().wait_for(|caught| *caught >= count).await;
    }

    /// How many requests have been caught.
    pub fn count(&self) -> usize {
        *self.0.caught.borrow()
    }

    /// Lets the caught requests go on, in the order they came, and catches no more. They take
    /// effect before this returns, even if their senders have timed out or crashed.
    pub fn release(self) {}
}

impl Drop for Hold {
    fn drop(&mut self) {
        let held = self.0.held.lock().take();
        held.into_iter().flatten().for_each(|rest| rest());
    }
}
