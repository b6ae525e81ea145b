//! A memtable: one stretch of the log that is in memory, and that one flush will write as a run.
//!
//! Its versions are in the tenant's [`PageTable`], among those of the other memtables and the cached
//! bases. The memtable itself only knows which pages they belong to, their times, and their memory.

mod times;

use std::collections::VecDeque;
use std::sync::OnceLock;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tidewell_layer::Stratum;
use tidewell_pages::{Batch, ChangedLeaf, ChangedPage, Inserted, LeafNo, PageSet, PageTable};
use tidewell_resources::{Charge, Meter, PrefetchBatch};
use tidewell_types::{Lsn, PageNo, TimeRun};

use self::times::Times;
pub use self::times::WriterTimes;

pub struct Memtable {
    start: Lsn,
    end: OnceLock<Lsn>,
    stratum: OnceLock<Stratum>,
    contents: Mutex<Contents>,
}

struct Contents {
    pages: PageSet,
    times: Times,
    /// The versions at which long chains have yet to be cut, oldest first.
    cuts: VecDeque<(PageNo, Lsn)>,
    /// The part of `memory` that the bases of cuts take.
    cut_bytes: u64,
    /// Its part in [`PageTable::tail_bytes`], once it has been flushed.
    tail_bytes: u64,
    /// What it has added to the page table, and takes itself.
    memory: Charge,
}

impl Memtable {
    pub fn new(start: Lsn, meter: &Meter) -> Memtable {
        let (pages, times, cuts, cut_bytes, tail_bytes) = Default::default();
        let contents =
            Contents { pages, times, cuts, cut_bytes, tail_bytes, memory: meter.charge(0) };
        Memtable {
            start,
            end: OnceLock::new(),
            stratum: OnceLock::new(),
            contents: Mutex::new(contents),
        }
    }

    /// It holds changes above this position.
    pub fn start(&self) -> Lsn {
        self.start
    }

    /// Where it ends, once it is frozen.
    pub fn end(&self) -> Option<Lsn> {
        self.end.get().copied()
    }

    pub fn freeze(&self, end: Lsn) {
        self.end.get_or_init(|| end);
    }

    /// The layers that its flush has written. A read whose view is older than that flush finds them
    /// here, and keeps them from being deleted.
    pub fn stratum(&self) -> Option<&Stratum> {
        self.stratum.get()
    }

    pub fn set_stratum(&self, stratum: &Stratum) {
        self.stratum.get_or_init(|| stratum.clone());
    }

    pub fn memory_bytes(&self) -> u64 {
        self.contents.lock().memory.bytes()
    }

    /// The memory that the bases of its cuts take.
    pub fn cut_bytes(&self) -> u64 {
        self.contents.lock().cut_bytes
    }

    /// The size of its records in the page table.
    pub fn tail_bytes(&self) -> u64 {
        self.contents.lock().tail_bytes
    }

    /// Counts its memory against `meter` from now on.
    pub fn charge_to(&self, meter: &Meter) {
        let memory = &mut self.contents.lock().memory;
        *memory = meter.charge(memory.bytes());
    }

    /// How many pages it has versions of.
    pub fn page_count(&self) -> u64 {
        self.contents.lock().pages.pages() as u64
    }

    /// Notes the ends of its lists, to which the next insertion will add.
    pub fn note_ends(&self, batch: &mut PrefetchBatch) {
        let Some(contents) = self.contents.try_lock() else { return };
        batch.add_at(contents.times.last_address(), 2 * size_of::<TimeRun>());
        batch.add_at(contents.pages.end_address(), 4 * size_of::<ChangedPage>());
    }

    /// Adds a batch whose records are in `entries`, and the times of its entries. Those that their writer
    /// has not dated get `now_ms`. Batches that share no page may be added at once, if only one has times.
    pub fn insert(
        &self,
        table: &PageTable,
        batch: Batch,
        entries: &[u8],
        (times, now_ms): (&WriterTimes, u64),
    ) -> Inserted {
        let mut changed = SmallVec::<[_; 16]>::with_capacity(batch.versions());
        let batch = batch.arrived_at(now_ms);
        let mut inserted = table.insert(batch, entries, (&mut changed, self.start));
        let contents = &mut *self.contents.lock();
        let bytes_before = contents.pages.memory_bytes();
        contents.pages.extend(changed.iter().copied());
        let set_bytes = contents.pages.memory_bytes() - bytes_before;
        inserted.memory_bytes += set_bytes as u64 + contents.times.add(times, now_ms);
        contents.memory.add(inserted.memory_bytes);
        contents.tail_bytes += inserted.tail_bytes;
        inserted
    }

    /// The pages that it has versions of, in no order.
    pub fn pages(&self) -> impl Iterator<Item = PageNo> + use<> {
        self.contents.lock().pages.clone().into_pages()
    }

    /// Its flush begins with this.
    pub async fn sort_pages(&self) {
        let mut chunk = 0;
        while self.contents.lock().pages.sort_chunk(chunk) {
            chunk += 1;
            tokio::task::yield_now().await;
        }
    }

    /// Its pages in order and by leaf, once they have been [sorted](Memtable::sort_pages).
    pub fn leaves(&self) -> impl Iterator<Item = (LeafNo, ChangedLeaf)> + use<> {
        self.contents.lock().pages.clone().into_leaves()
    }

    /// Leaves a cut for later.
    pub fn defer_cut(&self, page: PageNo, lsn: Lsn) {
        self.contents.lock().cuts.push_back((page, lsn));
    }

    /// The oldest cut that is waiting.
    pub fn next_cut(&self) -> Option<(PageNo, Lsn)> {
        self.contents.lock().cuts.pop_front()
    }

    /// Counts the base of a cut at one of its positions.
    pub fn charge_cut(&self, bytes: u64) {
        let contents = &mut *self.contents.lock();
        contents.memory.add(bytes);
        contents.cut_bytes += bytes;
    }
}
