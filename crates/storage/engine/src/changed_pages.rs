//! Lists the pages that a stretch of the log has changed, so that a replica can keep its other pages.
//!
//! Ingest records nothing for this. Memtables give their pages exactly. For older log the tables of the
//! deltas give them, and perhaps some more. No block is read.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tidewell_layer::{Layer, Stratum, StratumKind};
use tidewell_types::{ChangedPages, Error, LogStretch, Lsn, MAX_CHANGED_PAGES, PageNo, Unlisted};
use tokio::task::yield_now;
use tokio::time::{Instant, timeout};

use crate::shared::load_memory::Borrower;
use crate::state::attachment::Attachment;
use crate::state::view::{Unsaved, View};
use crate::tenant::Tenant;

/// One request looks at no more layers than this, nor at more bytes of their tables.
const MOST_LAYERS: usize = 256;
const MOST_TABLE_BYTES: u64 = 2 << 20;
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
        // A view has all the log that was ingested before it was loaded.
        let view = self.0.reader.view.load_full();
        answer(through, list(&self.0, view, after, through).await?)
    }
}

async fn list(
    attachment: &Attachment,
    view: Arc<View>,
    after: Lsn,
    through: Lsn,
) -> Result<Result<Vec<PageNo>, Unlisted>, Error> {
    if after == through {
        return Ok(Ok(Vec::new()));
    }
    if after < view.horizon {
        return Ok(Err(Unlisted::BelowHorizon));
    }
    let recent_start = view.recent.first().map_or(through, |oldest| oldest.start().min(through));
    let retired = view.open_layers().filter(|memtable| memtable.start() < recent_start);
    let mut pages = BTreeSet::new();
    for memtable in Vec::from_iter(retired.chain(&view.recent)) {
        if memtable.start() < through && memtable.end().is_none_or(|end| end > after) {
            pages.extend(memtable.changed_pages(after, through, MAX_CHANGED_PAGES + 1).await);
        }
        if pages.len() > MAX_CHANGED_PAGES {
            return Ok(Err(Unlisted::TooMany));
        }
    }
    let deltas = deltas_between(&view, after, recent_start);
    // A request that waits for the store must not keep memtables.
    drop(view);
    let is_merged = deltas.iter().any(|it| it.start() < after || it.end() > through);
    let layers = deltas.iter().flat_map(|it| {
        it.tiles().iter().map(move |tile| (&tile.layer, it.end().min(recent_start)))
    });
    let layers = Vec::from_iter(layers.take(MOST_LAYERS + 1));
    let table_bytes: u64 = layers.iter().map(|(layer, _)| u64::from(layer.tail_bytes)).sum();
    if layers.len() <= MOST_LAYERS && table_bytes <= MOST_TABLE_BYTES {
        let added = add_from_tables(attachment, &layers, after, &mut pages);
        let slow = |_| Error::unavailable("the tables of the layers could not be read in time");
        timeout(TABLES_TIMEOUT, added).await.map_err(slow)??;
        if pages.len() <= MAX_CHANGED_PAGES {
            return Ok(Ok(Vec::from_iter(pages)));
        }
    }
    Ok(Err(if is_merged { Unlisted::Merged } else { Unlisted::TooMany }))
}

/// The strata that have log above `after` and up to `through`, or else over [`MOST_LAYERS`] of them.
fn deltas_between(view: &View, after: Lsn, through: Lsn) -> Vec<Stratum> {
    let flushed = view.unsaved.iter().rev().filter_map(|unsaved| match unsaved {
        Unsaved::Flushed(stratum) => Some(stratum),
        Unsaved::InMemory(_) => None,
    });
    (flushed.chain(view.index.map().downward_from(through)))
        .take_while(|it| it.end().min(through) > after)
        .filter(|it| it.kind() == StratumKind::Delta && it.start() < through)
        .take(MOST_LAYERS + 1)
        .cloned()
        .collect()
}

/// Each layer comes with the last position that counts in it. Stops once `pages` are too many.
async fn add_from_tables(
    attachment: &Attachment,
    layers: &[(&Arc<Layer>, Lsn)],
    after: Lsn,
    pages: &mut BTreeSet<PageNo>,
) -> Result<(), Error> {
    let (context, tenant) = (&attachment.context, &attachment.namespace.tenant);
    let missing =
        layers.iter().map(|it| it.0).filter(|layer| context.cache.table_cached(layer).is_none());
    let _loan = match missing.map(|layer| context.cache.table_load_bytes(layer)).sum() {
        0 => None,
        bytes => context.load_memory.borrow((tenant, Borrower::Request), bytes, || false).await,
    };
    let loads = Vec::from_iter(layers.iter().map(|(layer, _)| context.cache.table(layer)));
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
