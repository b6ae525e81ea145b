//! The end of a tenant's log that is not durable yet. It lives behind one lock.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tidewell_cache::{Provisional, Staged};
use tidewell_index::Uploaded;
use tidewell_layer::Stratum;
use tidewell_resources::Charge;
use tidewell_types::{Error, Lsn, Mark};
use tokio::time::Instant;

use crate::audit::Tally;
use crate::memtable::Memtable;
use crate::state::drop_run::DropRun;
use crate::state::pending_append::{PendingAppend, QueuePlace};
use crate::state::size_limit::SizeLimit;

/// What an open memtable takes beside its versions.
pub const MEMTABLE_BYTES: u64 = 1 << 10;
/// What a flush takes until its commit beside the bytes of one layer: its task and the layer's upload.
pub const FLUSH_BYTES: u64 = 6 << 10;
/// The same for each further layer.
pub const LAYER_BYTES: u64 = 5 << 10;
/// What an inline flush takes beyond that: its commit, which lasts for the whole of an outage.
pub const INLINE_COMMIT_BYTES: u64 = 6 << 10;
/// What an append takes until its commit: its mark in a queue that grows by doubling, and in that commit.
pub const MARK_BYTES: u64 = 3 * size_of::<Mark>() as u64;

/// A memtable, with the account of the log in it.
pub struct ActiveMemtable {
    pub layer: Arc<Memtable>,
    pub opened_at: Instant,
    /// What the appends to it had when they were checked, and so what its flush must write.
    pub tally: Tally,
    /// Its bytes of log, counted as undurable for the server and for the tenant.
    pub undurable: [Charge; 2],
    /// Its bookkeeping, likewise.
    pub bookkeeping: [Charge; 2],
}

/// A flushed stretch whose layers are all in the store, or whose one layer its commit will carry.
pub struct Ready {
    pub stratum: Stratum,
    /// The size of its log.
    pub log_bytes: u64,
    pub uploaded: Vec<Uploaded>,
    /// Keeps an inline layer in memory until its commit, since the store does not have it before.
    pub pinned: Option<Staged>,
    /// The cache's copy of that layer.
    pub copies: Vec<Provisional>,
    /// What it counts for until it is committed.
    pub charges: Vec<Charge>,
}

impl ActiveMemtable {
    pub fn add_bookkeeping(&mut self, bytes: u64) {
        self.bookkeeping.iter_mut().for_each(|charge| charge.add(bytes));
    }
}

#[derive(Default)]
pub struct Log {
    pub ingested: Mark,
    pub size_limit: SizeLimit,
    pub drop_run: DropRun,
    /// How many appends have been given up under a limit on stored bytes, and wait for their sweep.
    pub unswept_appends: u32,
    /// The end of every append that is not durable, oldest first.
    pub marks: VecDeque<Mark>,
    /// The stretch that appends go to. There is none while the tenant is idle.
    pub open: Option<ActiveMemtable>,
    /// Whether an append is adding records to `open`. The layer then has records above `ingested`,
    /// and cannot be frozen.
    pub is_inserting: bool,
    /// Whether that append must freeze the layer when it ends, because a flush was asked for.
    pub is_freeze_due: bool,
    /// The end of the last memtable that was frozen while small enough for an inline layer.
    pub small_flush_end: Lsn,
    /// Whether a flush of `open` was asked for, and begins when that last small flush is committed.
    pub is_flush_queued: bool,
    /// The append that is being [written through](crate::write::write_through), until it is ingested.
    pub written_through: Option<PendingAppend>,
    /// Its place in the queue for the memory to write one through.
    pub write_through_turn: Weak<Mutex<QueuePlace>>,
    /// Whether such an upload has stalled in another tenant's way, and the store has taken no layer since.
    pub has_stalled_upload: bool,
    /// When it was last flushed for want of memory, until the flush timer has taken note.
    pub flushed_for_memory_at: Option<Instant>,
    /// By the position that each starts from. Uploads finish in any order.
    pub ready: BTreeMap<Lsn, Ready>,
}

impl Log {
    /// Refuses a read above `ingested`. A position that may be durable is not called uningested.
    pub fn check_ingested(&self, lsn: Lsn) -> Result<(), Error> {
        let ingested = self.ingested.lsn;
        if lsn <= ingested {
            Ok(())
        } else if self
            .written_through
            .as_ref()
            .is_some_and(|it| it.committing().is_some_and(|end| lsn <= end.lsn))
        {
            Err(Error::unavailable(format!("the store has not confirmed the commit of {lsn} yet")))
        } else {
            Err(Error::not_yet_ingested(format!(
                "the log has been ingested up to {ingested}, not {lsn}"
            )))
        }
    }

    /// Whether `mark` is the end of an append that is not durable.
    pub fn has_mark(&self, mark: Mark) -> bool {
        let at = self.marks.partition_point(|other| other.lsn < mark.lsn);
        self.marks.get(at) == Some(&mark)
    }

    /// The last end below `lsn` of an append that is not durable.
    pub fn mark_before(&self, lsn: Lsn) -> Option<Mark> {
        let below = self.marks.partition_point(|mark| mark.lsn < lsn);
        self.marks.get(below.checked_sub(1)?).copied()
    }

    /// Takes the stretches that continue `durable` without a gap, with the marks in them.
    pub fn take_ready(&mut self, mut durable: Lsn) -> (Vec<Ready>, Vec<Mark>) {
        let mut taken = Vec::new();
        while let Some(ready) = self.ready.remove(&durable) {
            durable = ready.stratum.end();
            taken.push(ready);
        }
        (taken, self.marks.iter().copied().take_while(|mark| mark.lsn <= durable).collect())
    }

    /// Forgets the marks up to `durable`. The index remembers the last few.
    pub fn trim(&mut self, durable: Lsn) {
        self.marks.drain(..self.marks.partition_point(|mark| mark.lsn <= durable));
        if self.marks.is_empty() {
            self.marks = VecDeque::new();
        }
    }
}
