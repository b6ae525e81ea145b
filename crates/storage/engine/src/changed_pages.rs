//! Lists the pages that a stretch of the log has changed, so that a replica can keep its other pages.
//!
//! Ingest records nothing for this. Memtables and the page table give the recent ones exactly. For older log the tables of the
//! deltas give them, and perhaps some more. No block is read.
//!
//! One entry can wake thousands of requests, so each borrows the memory for its list before it begins it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidewell_cache::LayerCache;
use tidewell_layer::{Layer, Stratum, StratumKind};
use tidewell_types::{ChangedPages, Error, LogStretch, Lsn, MAX_CHANGED_PAGES, PageNo, Unlisted};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use crate::memtable::Memtable;
use crate::shared::context::Context;
use crate::shared::load_memory::{Borrower, Loan};
use crate::state::attachment::Attachment;
use crate::state::view::{Unsaved, View};
use crate::tenant::Tenant;

/// One request looks at no more layers than this, nor at more bytes of their tables.
const MOST_LAYERS: usize = 256;
const MOST_TABLE_BYTES: u64 = 2 << 20;
/// A decoded table is taken to be this many times its stored size, up to about the most that it can be.
const TABLE_EXPANSION: u64 = 256;
const MOST_DECODED_TABLE_BYTES: u64 = 4 << 20;
/// What the tables that one request holds at a time may take.
const BATCH_BYTES: u64 = 2 * MOST_DECODED_TABLE_BYTES;
/// What a list takes while it is built: a tree of its pages, and the vector that is made of that.
const LIST_BYTES: u64 = 5 * (MAX_CHANGED_PAGES * size_of::<PageNo>()) as u64;
/// How long a request may wait for its memory and its tables.
const TABLES_TIMEOUT: Duration = Duration::from_secs(10);
/// Looking this many pages up in a table takes a few hundred microseconds.
const PAGES_PER_SLICE: usize = 2048;

impl Tenant {
    /// The pages that `stretch` has changed. It waits up to `wait` for the log that this needs.
    pub async fn changed_pages(
        &self,
        stretch: LogStretch,
        wait: Duration,
    ) -> Result<ChangedPages, Error> {
        let LogStretch { after, after_generation, through } = stretch;
        if let Some(through) = through.filter(|&through| through < after) {
            return Err(Error::invalid(format!("the last position, {through}, is below {after}")));
        }
        let generation = self.generation();
        let answer = |through, pages| {
            self.0.check_live_for_read()?;
            Ok(ChangedPages { generation, through, durable: self.progress().durable.lsn, pages })
        };
        let end = || through.unwrap_or_else(|| self.progress().ingested.lsn);
        match after_generation {
            Some(seen) if seen.0 < self.incarnation().0 => {
                return answer(end(), Err(Unlisted::Restored));
            }
            Some(seen) if seen != generation => return answer(end(), Err(Unlisted::NewOwner)),
            _ => {}
        }
        let wanted = through.unwrap_or(Lsn(after.0.saturating_add(1)));
        if !self.has_ingested(wanted) {
            self.0.wait_for_log(Instant::now() + wait, wanted).await?;
        }
        let through = end().max(after);
        if !self.has_ingested(through) {
            self.wait_for_log(through, Duration::ZERO).await?;
        }
        answer(through, list(&self.0, after, through).await?)
    }
}

async fn list(
    attachment: &Attachment,
    after: Lsn,
    through: Lsn,
) -> Result<Result<Vec<PageNo>, Unlisted>, Error> {
    if after == through {
        return Ok(Ok(Vec::new()));
    }
    let deadline = Instant::now() + TABLES_TIMEOUT;
    let no_room = |_| Error::overloaded("too many lists of changed pages are waiting for memory");
    let (view, stored, _loan) =
        timeout_at(deadline, admit(attachment, after, through)).await.map_err(no_room)?;
    if after < view.horizon {
        return Ok(Err(Unlisted::BelowHorizon));
    }
    let (table, mut pages) = (&attachment.reader.pages, BTreeSet::new());
    let overlaps =
        |it: &&Arc<Memtable>| it.start() < through && it.end().is_none_or(|end| end > after);
    for memtable in view.recent.iter().filter(overlaps) {
        for (seen, page) in (1_usize..).zip(memtable.pages()) {
            pages.extend(table.may_have_changed(page, after, through).then_some(page));
            if pages.len() > MAX_CHANGED_PAGES {
                return Ok(Err(Unlisted::TooMany));
            }
            if seen.is_multiple_of(PAGES_PER_SLICE) {
                yield_now().await;
            }
        }
    }
    // A request that waits for the store must not keep memtables.
    drop(view);
    if let Some(layers) = &stored.layers {
        let added = add_from_tables(attachment, layers, after, &mut pages);
        let slow = |_| Error::unavailable("the tables of the layers could not be read in time");
        timeout_at(deadline, added).await.map_err(slow)??;
        if pages.len() <= MAX_CHANGED_PAGES {
            return Ok(Ok(Vec::from_iter(pages)));
        }
    }
    Ok(Err(if stored.is_merged { Unlisted::Merged } else { Unlisted::TooMany }))
}

/// Waits for one loan that covers the list and the tables which it must load. It keeps no view
/// meanwhile, so it looks again at what it needs once it has the loan.
async fn admit(
    attachment: &Attachment,
    after: Lsn,
    through: Lsn,
) -> (Arc<View>, StoredLog, Option<Loan>) {
    let Context { cache, load_memory, .. } = &*attachment.context;
    let borrower = (&attachment.namespace.tenant, Borrower::Request);
    let mut loan = None::<Loan>;
    loop {
        // A view has all the log that was ingested before it was loaded.
        let view = attachment.reader.view.load_full();
        let stored = StoredLog::of(&view, after, through);
        let layers = stored.layers.iter().flatten().map(|(layer, _)| layer);
        let missing = layers.filter(|layer| cache.table_cached(layer).is_none());
        let bytes = LIST_BYTES
            + missing.map(|layer| loaded_bytes(cache, layer)).sum::<u64>().min(BATCH_BYTES);
        if let Some(loan) = loan.filter(|loan| loan.bytes() >= bytes) {
            return (view, stored, Some(loan));
        }
        if let Ok(loan) = load_memory.try_borrow(borrower, bytes) {
            return (view, stored, loan);
        }
        drop((view, stored));
        loan = load_memory.borrow(borrower, bytes, || bytes == LIST_BYTES).await;
    }
}

/// The part of a stretch that lies below the recent memtables.
struct StoredLog {
    /// Its layers, each with the last position that counts in it. `None` if they are too many.
    layers: Option<Vec<(Arc<Layer>, Lsn)>>,
    /// Whether its layers also have log outside the stretch.
    is_merged: bool,
}

impl StoredLog {
    fn of(view: &View, after: Lsn, through: Lsn) -> StoredLog {
        let end = view.recent.first().map_or(through, |oldest| oldest.start().min(through));
        let deltas = deltas_between(view, after, end);
        let is_merged = deltas.iter().any(|it| it.start() < after || it.end() > through);
        let layers = deltas.iter().flat_map(|it| {
            it.tiles().iter().map(move |tile| (tile.layer.clone(), it.end().min(end)))
        });
        let layers = Vec::from_iter(layers.take(MOST_LAYERS + 1));
        let table_bytes: u64 = layers.iter().map(|(layer, _)| u64::from(layer.tail_bytes)).sum();
        let are_few = layers.len() <= MOST_LAYERS && table_bytes <= MOST_TABLE_BYTES;
        StoredLog { layers: are_few.then_some(layers), is_merged }
    }
}

/// The strata that have log above `after` and up to `through`, or else over [`MOST_LAYERS`] of them.
fn deltas_between(view: &View, after: Lsn, through: Lsn) -> Vec<Stratum> {
    (view.unsaved.iter().rev().filter_map(Unsaved::stratum))
        .chain(view.index.map().downward_from(through))
        .take_while(|it| it.end().min(through) > after)
        .filter(|it| it.kind() == StratumKind::Delta && it.start() < through)
        .take(MOST_LAYERS + 1)
        .cloned()
        .collect()
}

/// The memory for loading a layer's table and holding it. Only its stored size is known beforehand.
fn loaded_bytes(cache: &LayerCache, layer: &Layer) -> u64 {
    let decoded_bytes = TABLE_EXPANSION * u64::from(layer.tail_bytes);
    cache.table_load_bytes(layer) + decoded_bytes.min(MOST_DECODED_TABLE_BYTES)
}

/// Each layer comes with the last position that counts in it. Stops once `pages` are too many.
async fn add_from_tables(
    attachment: &Attachment,
    mut layers: &[(Arc<Layer>, Lsn)],
    after: Lsn,
    pages: &mut BTreeSet<PageNo>,
) -> Result<(), Error> {
    while !layers.is_empty() && pages.len() <= MAX_CHANGED_PAGES {
        let mut bytes = 0;
        let fitting = layers.iter().take_while(|(layer, _)| {
            bytes += loaded_bytes(&attachment.context.cache, layer);
            bytes <= BATCH_BYTES
        });
        let (batch, rest) = layers.split_at(fitting.count().max(1));
        add_from_batch(attachment, batch, after, pages).await?;
        layers = rest;
    }
    Ok(())
}

/// Loads the tables of all these layers at once.
async fn add_from_batch(
    attachment: &Attachment,
    layers: &[(Arc<Layer>, Lsn)],
    after: Lsn,
    pages: &mut BTreeSet<PageNo>,
) -> Result<(), Error> {
    let cache = &attachment.context.cache;
    let loads = Vec::from_iter(layers.iter().map(|(layer, _)| cache.table(layer)));
    let tables = match try_join_all(loads).await {
        Ok(tables) => tables,
        Err(error) => return Err(attachment.explain(error).await),
    };
    let mut seen = 0usize;
    for (table, &(_, through)) in tables.into_iter().zip(layers) {
        for page in table.value.pages() {
            pages.extend(table.value.may_change(page, after, through).then_some(page));
            if pages.len() > MAX_CHANGED_PAGES {
                return Ok(());
            }
            seen += 1;
            if seen.is_multiple_of(PAGES_PER_SLICE) {
                yield_now().await;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tidewell_index::testing::{TestBucket, create_tenant};
    use tidewell_layer::{LayerId, LayerWriter, ObjectName, Tile};
    use tidewell_resources::Meter;
    use tidewell_store::Store;
    use tidewell_types::{Generation, TenantSettings};

    use super::*;

    #[tokio::test]
    async fn a_memtable_that_is_retired_before_the_view_has_its_stratum_is_still_listed() {
        let (bucket, name, generation) = (TestBucket::new(1), "a".parse().unwrap(), Generation(1));
        let store = Store::new(bucket.clone(), bucket.options());
        let tenant = create_tenant(&store, &name, generation, TenantSettings::default()).await;
        let index = tenant.unwrap().index().clone();
        let object = ObjectName { namespace: index.namespace().clone(), generation, counter: 0 };
        let layer = Arc::new(LayerWriter::new(object, LayerId([0; 16])).finish().layer);
        let tiles = vec![Tile { first_page: PageNo(0), layer }];
        let memtable = Arc::new(Memtable::new(Lsn(0), &Meter::default()));
        memtable.freeze(Lsn(10));
        memtable.set_stratum(&Stratum::new(Lsn(0), Lsn(10), tiles).unwrap());

        let view = View::of_saved(index).with_open(memtable).with_oldest_retired();
        assert_eq!(StoredLog::of(&view, Lsn(0), Lsn(10)).layers.unwrap().len(), 1);
    }
}
