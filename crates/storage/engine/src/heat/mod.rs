//! Knows which of a tenant's pages are hot, and hands that from each owner to the next.
//!
//! - Nothing here can change an answer. It only decides what is on the disk early.
//! - An owner adds the stored map to its own [`tally`] before it replaces that map, so a new owner
//!   that has seen few reads cannot lose what the last one knew. A former owner gives way.
//! - An eviction that was asked for stops the prefetch and empties the map, so no owner undoes it.

mod counts;
mod prefetch;
mod publish;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_index::{HeatVersion, Index, Zone};
use tidewell_layer::StratumKind;
use tidewell_types::{Lsn, PageNo};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::counts::Tally;
pub use self::prefetch::{prefetch, warm};
pub use self::publish::{publish, publish_in_rounds};
use crate::state::attachment::Attachment;

/// One request in this many is counted. A prime does not fall in step with a client's pattern.
const SAMPLE: u32 = 17;
/// An eviction waits this long for the store to take the empty map. A later round tries again.
const CLEAR_LIMIT: Duration = Duration::from_secs(2);

/// One attachment's part.
pub struct Heat {
    tally: Mutex<Tally>,
    /// The stored map that the tally includes, if that is known. Held while the map is replaced.
    stored: tokio::sync::Mutex<Option<HeatVersion>>,
    /// How many evictions there have been, and how many of them the stored map knows of.
    evictions: AtomicU64,
    evictions_published: AtomicU64,
    prefetch_began: AtomicBool,
    prefetch_called_off: CancellationToken,
    prefetching: TaskTracker,
}

impl Heat {
    /// For the attachment that wrote `index`, and lasts until `ended`.
    pub fn new(index: &Index, ended: &CancellationToken) -> Heat {
        let is_first_attachment = index.generation().0 == index.namespace().incarnation.0;
        let prefetching = TaskTracker::new();
        prefetching.close();
        Heat {
            tally: Mutex::new(Tally::new()),
            stored: tokio::sync::Mutex::new(is_first_attachment.then_some(HeatVersion::ABSENT)),
            evictions: AtomicU64::new(0),
            evictions_published: AtomicU64::new(0),
            prefetch_began: AtomicBool::new(false),
            prefetch_called_off: ended.child_token(),
            prefetching,
        }
    }

    /// Returns once no prefetch of this attachment can put anything more on the disk.
    pub async fn stop_prefetch(&self) {
        self.prefetch_called_off.cancel();
        self.prefetching.wait().await;
    }

    fn owes_clearing(&self) -> bool {
        self.evictions.load(Ordering::Relaxed) > self.evictions_published.load(Ordering::Relaxed)
    }
}

/// Counts a request. Neighbouring pages count once, so a scan in batches weighs little.
pub fn record_read(
    attachment: &Attachment,
    index: &Index,
    lsn: Lsn,
    pages: impl Iterator<Item = PageNo>,
) {
    thread_local!(static REQUESTS: Cell<u32> = const { Cell::new(0) });
    if REQUESTS.replace((REQUESTS.get() + 1) % SAMPLE) != 0 {
        return;
    }
    let may_grow = !attachment.context.heat_is_crowded.load(Ordering::Relaxed);
    let (past, mut last) = (past(index, lsn), None);
    let mut tally = attachment.heat.tally.lock();
    for zone in pages.map(|page| Zone::of(page, past)) {
        if last.replace(zone) != Some(zone) {
            tally.note(zone, SAMPLE, may_grow);
        }
    }
}

/// Unless a read at `lsn` needs only layers that the newest position needs too, the lowest position
/// that needs the same layers as it does.
fn past(index: &Index, lsn: Lsn) -> Option<Lsn> {
    let newest_image = index.map().iter().rfind(|stratum| stratum.kind() == StratumKind::Image)?;
    if lsn >= newest_image.end() {
        return None;
    }
    let stratum = index.map().downward_from(lsn).next()?;
    Some(stratum.end().min(Lsn(stratum.start().0.saturating_add(1))))
}

/// Forgets what was hot, here and in the store.
pub async fn forget(attachment: &Arc<Attachment>) {
    {
        let mut tally = attachment.heat.tally.lock();
        *tally = Tally::new();
        attachment.heat.evictions.fetch_add(1, Ordering::Relaxed);
    }
    let _ = tokio::time::timeout(CLEAR_LIMIT, attachment.spawn(publish)).await;
}
