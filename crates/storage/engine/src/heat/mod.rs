//! Knows which of a tenant's pages are hot, and hands that from each owner to the next.
//!
//! - Nothing here can change an answer. It only decides what is on the disk early.
//! - An owner adds the stored map to its own tally before it replaces that map, so a new owner
//!   that has seen few reads cannot lose what the last one knew. A former owner gives way.
//! - An eviction that was asked for stops the prefetch and empties the map, so this owner does not undo
//!   it. The next one fetches only as it does for any idle tenant.

mod fill;
mod prefetch;
mod preload;
mod publish;

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewell_index::{Index, Zone};
use tidewell_layer::StratumKind;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo};

pub use self::fill::fill_in_rounds;
pub use self::prefetch::{fetch_zones, layers_of, prefetch, warm};
pub use self::publish::{publish, publish_in_rounds};
use crate::state::attachment::Attachment;
use crate::state::heat_tally::Tally;

/// One request in this many is counted. A prime does not fall in step with a client's pattern.
const SAMPLE: u32 = 17;
/// An eviction waits this long for the store to take the empty map. A later round tries again.
const CLEAR_LIMIT: Duration = Duration::from_secs(2);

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

/// The size of the hot zones' pages, or of the newest images and the deltas above them if that is less.
pub fn hot_bytes(attachment: &Attachment) -> u64 {
    let top = attachment.reader.view.load().index_load.top;
    let zone_pages = Zone::of(PageNo(0), None).pages().end().0 + 1;
    let zones = attachment.heat.tally.lock().len() as u64;
    (zones * zone_pages * PAGE_BYTES as u64).min(top.image_bytes + top.delta_bytes)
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
