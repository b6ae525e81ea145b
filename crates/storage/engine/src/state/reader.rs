//! All that reading a tenant takes: its view, its page table and the reads that wait for log.
//!
//! A reader is made from an index alone. It needs no committer and no lease.
//!
//! The view changes before the ingested mark, so a read that has seen a position finds that position in
//! the view. A commit changes the view and the marks in one step, so that no answer is ahead of a later one.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidewell_index::Index;
use tidewell_layer::Stratum;
use tidewell_pages::PageTable;
use tidewell_types::{Lsn, Mark};
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::TaskTracker;

use crate::memtable::Memtable;
use crate::shared::context::Context;
use crate::state::lsn_waiters::LsnWaiters;
use crate::state::read_watermark::ReadWatermark;
use crate::state::tail_load::TailLoad;
use crate::state::traffic::TrafficCounter;
use crate::state::view::View;
use crate::state::write_around::WriteAround;

/// Where a tenant's log stands: `horizon <= durable <= ingested`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The end of what can be read.
    pub ingested: Mark,
    /// The end of what is saved.
    pub durable: Mark,
    /// The lowest position that can be read.
    pub horizon: Lsn,
}

pub struct Reader {
    pub context: Arc<Context>,
    pub view: ArcSwap<View>,
    /// The view learns of a flush first, so it has the layers for whatever the table lacks.
    pub pages: PageTable,
    pub watermark: ReadWatermark,
    pub traffic: TrafficCounter,
    /// Whether an image job has a claim on the page table.
    pub is_imaging: Mutex<bool>,
    pub tail_load: TailLoad,
    pub write_around: Arc<WriteAround>,
    /// The reads that are waiting for the disk or the store.
    pub storage_reads: TaskTracker,
    /// Its receivers are not woken by appends.
    progress: watch::Sender<Progress>,
    lsn_waiters: LsnWaiters,
}

impl Reader {
    /// A reader of what `index` names, with empty caches.
    pub fn new(context: Arc<Context>, index: Arc<Index>) -> Reader {
        let durable = index.durable();
        let progress = Progress { ingested: durable, durable, horizon: index.horizon() };
        let (pages, view) =
            (PageTable::new(&context.page_pool, durable.lsn), View::of_saved(index));
        pages.note_commit(view.newest_image, durable.lsn);
        Reader {
            pages,
            context,
            view: ArcSwap::from_pointee(view),
            watermark: ReadWatermark::new(Instant::now(), durable.lsn),
            traffic: TrafficCounter::default(),
            is_imaging: Mutex::default(),
            tail_load: TailLoad::default(),
            write_around: Arc::default(),
            storage_reads: TaskTracker::new(),
            progress: watch::Sender::new(progress),
            lsn_waiters: LsnWaiters::new(durable.lsn),
        }
    }

    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    /// Brings the memory of [`Reader::progress`] near, without the lock that would wait for it.
    pub fn touch_progress(&self) {
        std::hint::black_box(self.progress.receiver_count());
    }

    /// Changes with each commit.
    pub fn commits(&self) -> watch::Receiver<Progress> {
        self.progress.subscribe()
    }

    /// Has those who wait for a commit look at the view again, although there was none.
    pub fn wake_commit_watchers(&self) {
        self.progress.send_modify(|_| ());
    }

    pub fn has_ingested(&self, lsn: Lsn) -> bool {
        self.lsn_waiters.has_reached(lsn)
    }

    /// Waits until `lsn` is ingested.
    pub fn wait_for_log(&self, lsn: Lsn) -> impl Future<Output = ()> {
        self.lsn_waiters.wait_for(lsn)
    }

    /// Lets reads in up to `ingested`, all of which the view must hold.
    pub fn publish_ingested(&self, ingested: Mark) {
        self.watermark.tick(Instant::now(), ingested.lsn);
        // Those reads take the lock of the marks first, so they are woken outside it.
        let mut let_in = None;
        self.progress.send_if_modified(|progress| {
            progress.ingested = ingested;
            let_in = Some(self.lsn_waiters.raise(ingested.lsn));
            false
        });
        drop(let_in);
    }

    /// Shows reads the layers of a memtable, and then lets the page table evict what those have.
    pub fn publish_flushed(&self, memtable: &Memtable, stratum: &Stratum) {
        self.pages.count_tails(memtable.tail_bytes());
        memtable.set_stratum(stratum);
        self.view.rcu(|view| view.with_flushed(stratum));
        self.pages.note_flushed(self.view.load().flushed());
    }

    /// Shows reads the committed `index`, and reports its marks. An append that was written through
    /// becomes readable only now.
    pub fn publish_commit(&self, index: &Arc<Index>) {
        loop {
            // Reads wait for the lock of the marks, so the views are made and freed outside it.
            let old = self.view.load_full();
            let new = Arc::new(old.with_index(index));
            let is_published = self.progress.send_if_modified(|progress| {
                if !Arc::ptr_eq(&self.view.compare_and_swap(&old, new.clone()), &old) {
                    return false;
                }
                let durable = index.durable();
                (progress.durable, progress.horizon) = (durable, index.horizon());
                if progress.ingested.lsn < durable.lsn {
                    progress.ingested = durable;
                    self.lsn_waiters.raise(durable.lsn);
                }
                self.pages.note_flushed(durable.lsn);
                true
            });
            if is_published {
                return self.pages.note_commit(new.newest_image, new.durable);
            }
        }
    }
}
