//! The state of an append that is being [written through](crate::write::write_through).

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewell_cache::Provisional;
use tidewell_index::Uploaded;
use tidewell_layer::Stratum;
use tidewell_resources::{Charge, Reservation};
use tidewell_types::{Error, Mark, PageNo, Part, TenantName};
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::audit::Tally;

/// An entry in parts keeps other appends out for this long after each request of its writer.
const HOLDS_LOG_FOR: Duration = Duration::from_secs(10);

/// What is known of a part once its records have been checked. A whole append is its own only part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CheckedPart {
    pub part: Part,
    /// The mark that it leads to.
    pub end: Mark,
    /// Its lowest page and its highest. They matter only if it is not the only part.
    pub pages: [PageNo; 2],
    /// The highest page that it drops.
    pub last_dropped: Option<PageNo>,
    pub has_only_drops: bool,
    /// The time that its writer has given it, which matters likewise.
    pub unix_ms: Option<u64>,
    pub log_bytes: u64,
    /// Its changes, apart from drops.
    pub tally: Tally,
}

/// The layers of one part, as a stratum that has no other changes.
pub struct UploadedPart {
    pub stratum: Stratum,
    pub uploaded: Vec<Uploaded>,
    pub copies: Vec<Provisional>,
    pub has_long_chain: bool,
    /// Ascending ranges that cover every page of which the layers have a version.
    pub changed: Vec<RangeInclusive<PageNo>>,
    /// Whether its writer has dated none of its entries.
    pub is_undated: bool,
    /// Counts the layers and the ranges against the memory for indexes until the index has them.
    pub index_memory: Charge,
}

/// A tenant's place in the queue for the memory to write an append through.
pub struct QueuePlace {
    /// When its writer last asked for that memory.
    pub asked_at: Instant,
    pub granted: Option<Reservation<TenantName>>,
}

/// A part with its upload, which gives `None` if it has been given up.
pub type PartUpload = (CheckedPart, AbortOnDropHandle<Option<UploadedPart>>);

/// The parts that have been taken so far, which continue the ingested log. Dropping it ends their uploads.
pub struct PendingAppend {
    pub parts: Vec<CheckedPart>,
    /// Leads to the task that collects the uploads and commits them.
    pub uploads: UnboundedSender<PartUpload>,
    /// Each upload that has not ended has a clone.
    pub uploading: Arc<()>,
    /// How many layers those uploads have ended.
    pub layers: Arc<AtomicUsize>,
    /// What its parts store. Each counts as its log until its upload has ended.
    pub stored_bytes: Arc<AtomicU64>,
    /// When its writer last made a request, or was seen waiting for the tenant's rate.
    pub heard_at: Instant,
    /// When the last request arrived that could begin the commit, in Unix milliseconds.
    pub received_ms: u64,
    /// What it would commit, once it lacks only a request that waits for it.
    pub ready: Option<Stratum>,
    /// The one request that waits for the commit has a clone. It changes only under the log's lock.
    pub is_committing: Arc<AtomicBool>,
    /// Why the pages that it drops could not be found, or why its drops were refused.
    pub failure: Arc<OnceLock<Error>>,
    /// Cancelled when this is dropped.
    pub ended: CancellationToken,
    pub _guard: DropGuard,
}

impl PendingAppend {
    pub fn new(uploads: UnboundedSender<PartUpload>) -> PendingAppend {
        let ended = CancellationToken::new();
        PendingAppend {
            parts: Vec::new(),
            uploads,
            uploading: Arc::default(),
            layers: Arc::default(),
            stored_bytes: Arc::default(),
            heard_at: Instant::now(),
            received_ms: 0,
            ready: None,
            is_committing: Arc::default(),
            failure: Arc::default(),
            _guard: ended.clone().drop_guard(),
            ended,
        }
    }

    /// The mark that it leads to, once its commit has begun.
    pub fn committing(&self) -> Option<Mark> {
        self.parts.last().map(|last| last.end).filter(|_| self.is_committing.load(Relaxed))
    }

    pub fn has_only_drops(&self) -> bool {
        self.parts.iter().all(|part| part.has_only_drops)
    }

    pub fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.is_committing) > 1
    }

    /// Whether another append may take its place.
    pub fn is_idle(&self) -> bool {
        let is_in_parts = self.parts.first().is_some_and(|first| !first.part.is_last);
        let is_active = is_in_parts && self.heard_at.elapsed() < HOLDS_LOG_FOR;
        !(is_active || self.is_awaited() || self.committing().is_some())
    }

    /// Whether `part` has been taken already.
    pub fn has(&self, part: &CheckedPart) -> bool {
        self.parts.get(usize::from(part.part.number)) == Some(part)
    }

    /// Whether `other` follows its first parts in the place of one that it has, and it can still be given up.
    pub fn is_revised_by(&self, other: Part) -> bool {
        let taken = self.parts.get(usize::from(other.number));
        taken.is_some_and(|taken| taken.part.after == other.after)
            && !self.is_awaited()
            && self.committing().is_none()
    }

    /// The part that `next` names as the one before it, if that is the last that was taken.
    pub fn part_before(&self, next: Part) -> Option<&CheckedPart> {
        let is_next = self.parts.len() == usize::from(next.number);
        self.parts
            .last()
            .filter(|last| is_next && last.end.digest == next.after && !last.part.is_last)
    }
}
