//! The tails that are shed above a spilled base. They follow it into the spill log, so that the page
//! does not go back to the store when it is written to:
//!
//! ```text
//! spilled_tail = place_beneath:u64 (length:u16 record{length})+
//! ```
//!
//! A miss reads that chain one link after another, and holds all of it until it has the base. So a place
//! counts the tails beneath it. A long chain is *folded* into a new base in the background, and a page
//! whose fold comes too late is left to the layers.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use tidewell_cache::SpillLog;
use tidewell_pages::Place;
use tidewell_store::Priority;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo, Record, Redo, pack};

use crate::shared::context::Context;
use crate::shared::fold_queue::FoldQueue;
use crate::shared::load_memory::Borrower;
use crate::state::reader::Reader;

/// A chain of this many tails is folded. Each fold writes a whole page, and a tail is far smaller.
const TAILS_TO_FOLD: u64 = 4;
/// No chain is longer. It is the most that a place can count.
const MOST_TAILS: u64 = u64::MAX >> SpillLog::PLACE_BITS;
/// The most that the read of one link takes, in whole sectors.
const LINK_LOAD_BYTES: u64 = SpillLog::MOST_RECORD_BYTES + (8 << 10);

/// How many tails lie between `place` and its base, its own included.
pub fn tails_at(place: Place) -> u64 {
    place.get() >> SpillLog::PLACE_BITS
}

/// Where the newest link of the chain at `place` is in the log.
pub fn in_log(place: Place) -> Option<Place> {
    Place::new(place.get() % (1 << SpillLog::PLACE_BITS))
}

/// Adds `records`, of which the last is at `lsn`, to the chain of `page` that ends at `beneath`.
pub fn append_tail(
    (log, folds): (&Arc<SpillLog>, &FoldQueue),
    (page, lsn): (PageNo, Lsn),
    records: &[&[u8]],
    beneath: Place,
) -> Option<Place> {
    let tails = tails_at(beneath) + 1;
    if tails > MOST_TAILS || !log.has(in_log(beneath)?) {
        return None;
    }
    let mut tail = beneath.get().to_le_bytes().to_vec();
    for record in records {
        tail.extend((record.len() as u16).to_le_bytes());
        tail.extend_from_slice(record);
    }
    let place = log.append(lsn, &tail)?;
    if tails >= TAILS_TO_FOLD {
        folds.push(log.tenant(), page);
    }
    Some(place | tails << SpillLog::PLACE_BITS)
}

/// The packed page that the chain at `place` makes, unless a link has been lost.
pub async fn read_chain(
    context: &Context,
    log: &SpillLog,
    mut place: Place,
    priority: Priority,
) -> Option<Bytes> {
    let borrower = match priority {
        Priority::Reader => Borrower::Request,
        Priority::Background => Borrower::Background,
    };
    let bytes = (1 + tails_at(place)) * LINK_LOAD_BYTES;
    let _loan = context.load_memory.borrow((log.tenant(), borrower), bytes, || true).await;
    let mut tails = Vec::new();
    while tails_at(place) > 0 {
        let mut tail = log.read(in_log(place)?, priority).await?;
        place = Place::new(tail.try_get_u64_le().ok()?)?;
        tails.push(tail);
    }
    apply_tails(&*context.redo, &log.read(place, priority).await?, &tails)
}

impl Reader {
    /// Spills `page` anew in one piece, if it still has a long chain. That takes no room in the page table.
    pub async fn fold_spilled_tails(&self, page: PageNo) -> Option<()> {
        let log = self.write_around.log()?;
        let (lsn, place) = self.pages.spilled_at_tip(page)?;
        if tails_at(place) >= TAILS_TO_FOLD {
            let packed = read_chain(&self.context, log, place, Priority::Background).await?;
            self.pages.replace_place(page, place, log.append(lsn, &packed)?);
        }
        Some(())
    }
}

/// The packed page that `tails`, of which the newest comes first, make of a `packed` base.
#[inline(never)]
fn apply_tails(redo: &dyn Redo, packed: &[u8], tails: &[Bytes]) -> Option<Bytes> {
    let (mut contents, mut result) = ([0; PAGE_BYTES], Vec::new());
    Record::PackedBase(packed).apply(redo, &mut contents).ok()?;
    for mut tail in tails.iter().rev().map(|tail| &tail[..]) {
        while let Ok(length) = tail.try_get_u16_le() {
            redo.apply(tail.split_off(..usize::from(length))?, &mut contents).ok()?;
        }
    }
    pack(&redo.base_of(&contents), &mut result);
    Some(result.into())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewell_cache::{Config, LayerCache, LocalFiles};
    use tidewell_index::testing::TestBucket;
    use tidewell_layer::LayerId;
    use tidewell_store::Store;
    use tokio::runtime::Handle;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_chain_asks_to_be_folded_from_its_fourth_tail_on_and_takes_no_eighth() {
        let (directory, bucket) = (tempfile::tempdir().unwrap(), TestBucket::new(1));
        let config = Config {
            files: LocalFiles::under(directory.path()).unwrap(),
            directory: directory.path().join("layers"),
            disk_bytes: 1 << 30,
            most_files: usize::MAX,
            cache_bytes: 1 << 20,
            buffer_bytes: 1 << 20,
            open_files: 8,
            download_parts: 1,
            seed: 1,
        };
        let store = Store::new(bucket.clone(), bucket.options());
        let cache = LayerCache::open(&config, store, Handle::current()).unwrap();
        let (log, folds) =
            (cache.spill_log("a".parse().unwrap(), LayerId([1; 16])), FoldQueue::default());
        let add = |place| append_tail((&log, &folds), (PageNo(1), Lsn(2)), &[b"record"], place);
        let mut place = log.append(Lsn(1), &[0; 1000]).unwrap();
        for tails in 1..=7 {
            place = add(place).unwrap();
            assert_eq!(
                (tails_at(place), folds.pop().now_or_never().is_some()),
                (tails, tails >= 4)
            );
        }
        assert_eq!(add(place), None);
    }
}
