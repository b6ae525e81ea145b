//! Turns hot zones into the bytes that hold them today, and asks for those, hottest first.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_cache::PrefetchFor;
use tidewell_index::{
    Index, IndexError, NoRoom, Zone, read_heat, read_index, read_index_keeping, reserve_for_index,
};
use tidewell_layer::{Layer, StratumKind};
use tidewell_types::{Error, Incarnation, PageNo, TenantName};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::publish::inherit;
use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::state::heat_tally::still_hot;

/// How many layers of one tenant's zones wait for their turn at once.
const LAYERS_IN_FLIGHT: usize = 64;
/// A map that could not be read is asked for this often, with this pause between.
const MAP_ATTEMPTS: usize = 5;
const MAP_PAUSE: Duration = Duration::from_secs(2);

/// Starts to fetch what earlier owners found hot, once for each attachment. A tenant that is all
/// on the disk costs no request.
pub fn prefetch(attachment: &Arc<Attachment>) -> impl Future<Output = ()> + use<> {
    let (heat, own) = (&attachment.heat, attachment.clone());
    if !heat.prefetch_began.swap(true, Ordering::Relaxed) {
        let job = async move { prefetch_attached(&own).await };
        heat.prefetching.spawn_on(job, &attachment.context.background);
    }
    let prefetching = heat.prefetching.clone();
    async move { prefetching.wait().await }
}

async fn prefetch_attached(attachment: &Attachment) {
    let Attachment { context, heat, .. } = attachment;
    let view = &attachment.reader.view;
    let is_local = |layer: &Layer| context.cache.local_bytes(layer) == layer.bytes;
    if view.load().layers().all(is_local) {
        return;
    }
    let read_map = async {
        for _ in 0..MAP_ATTEMPTS {
            let turn = context.heat_read_turns.acquire().await;
            let mut stored = heat.stored.lock().await;
            if let Ok((version, zones)) = inherit(attachment).await {
                *stored = Some(version);
                return zones;
            }
            drop((stored, turn));
            sleep(MAP_PAUSE).await;
        }
        Vec::new()
    };
    let called_off = &heat.prefetch_called_off;
    let zones = called_off.run_until_cancelled(Box::pin(read_map)).await.unwrap_or_default();
    // Each zone takes the newest index, so that a long prefetch follows compaction.
    let index = || view.load().index.clone();
    Box::pin(fetch_zones(context, index, zones, PrefetchFor::Owner, called_off)).await;
}

/// Fetches what is hot in a tenant that is attached elsewhere, for at most `limit`. It fails if the
/// tenant could not be attached here, so that its move ends while its owner still has it.
/// `note` is shown each layer before any of it is fetched.
pub async fn warm(
    context: &Context,
    tenant: &TenantName,
    incarnation: Incarnation,
    limit: Duration,
    note: impl Fn(Vec<Arc<Layer>>),
) -> Result<Option<NoRoom>, Error> {
    let store = &context.store;
    let warm = async {
        let reserved = reserve_for_index(store, tenant, context.index_budget_for_newcomer()).await;
        let Ok(Some((_memory, header))) = reserved else { return Ok(reserved.err()) };
        let (_, map) = read_heat(store, &header.namespace).await.map_err(Error::unavailable)?;
        let (zones, chunks) = (still_hot(&map), context.keep_chunks(tenant));
        if zones.is_empty() {
            return Ok(None);
        }
        let index = read_index_keeping(store, tenant, header.number, Some(&chunks)).await;
        // A commit may have dropped one of its chunks meanwhile.
        let index = match index {
            Err(IndexError::Corrupt(_)) => read_index(store, tenant).await,
            index => index,
        };
        let index = Arc::new(index.map_err(Error::unavailable)?);
        if index.incarnation() == incarnation {
            for &(zone, _) in &zones {
                note(layers_of(&index, zone));
                tokio::task::coop::consume_budget().await;
            }
            let called_off = CancellationToken::new();
            let _when_dropped = called_off.drop_guard_ref();
            fetch_zones(context, || index.clone(), zones, PrefetchFor::Owner, &called_off).await;
        }
        Ok(None)
    };
    timeout(limit, Box::pin(warm)).await.unwrap_or(Ok(None))
}

/// Stops at the first refusal, since every zone after that is colder. False if it has stopped.
pub async fn fetch_zones(
    context: &Context,
    index: impl Fn() -> Arc<Index>,
    zones: Vec<(Zone, u64)>,
    purpose: PrefetchFor,
    called_off: &CancellationToken,
) -> bool {
    let refused = &CancellationToken::new();
    let wanted = zones.into_iter().flat_map(|(zone, reads)| {
        layers_of(&index(), zone).into_iter().map(move |layer| (layer, zone.pages(), reads))
    });
    let wanted = wanted.take_while(|_| !refused.is_cancelled() && !called_off.is_cancelled());
    let mut fetches = stream::FuturesUnordered::new();
    for (layer, pages, reads) in wanted {
        fetches.push(async move {
            if !fetch_pages(context, &layer, pages, reads, purpose, called_off).await {
                refused.cancel();
            }
        });
        if fetches.len() == LAYERS_IN_FLIGHT {
            fetches.next().await;
            tokio::task::coop::consume_budget().await;
        }
    }
    fetches.collect::<()>().await;
    !refused.is_cancelled() && !called_off.is_cancelled()
}

/// The layers that reads in `zone` may need.
pub fn layers_of(index: &Index, zone: Zone) -> Vec<Arc<Layer>> {
    let (lsn, pages) = (zone.past().unwrap_or(index.durable().lsn), zone.pages());
    let mut layers = Vec::new();
    for stratum in index.map().downward_from(lsn) {
        let tiles = stratum.tiles();
        let reached = |page: &PageNo| tiles.partition_point(|tile| tile.first_page <= *page);
        let overlapping = &tiles[reached(pages.start()) - 1..reached(pages.end())];
        layers.extend(overlapping.iter().map(|tile| tile.layer.clone()));
        if stratum.kind() == StratumKind::Image {
            break;
        }
    }
    layers
}

/// Fetches a layer's table, and then the blocks that hold `pages`. False if that was refused.
async fn fetch_pages(
    context: &Context,
    layer: &Arc<Layer>,
    pages: RangeInclusive<PageNo>,
    reads: u64,
    purpose: PrefetchFor,
    called_off: &CancellationToken,
) -> bool {
    let (cache, prefetcher) = (&context.cache, context.cache.prefetcher());
    if !prefetcher.fetch(layer, layer.tail(), reads, purpose, called_off).await {
        return false;
    }
    if cache.local_bytes(layer) == layer.bytes {
        return true;
    }
    match called_off.run_until_cancelled(cache.table_for_scan(layer)).await {
        Some(Ok(table)) => {
            let blocks = table.span(table.blocks_of(pages));
            drop(table);
            prefetcher.fetch(layer, blocks, reads, purpose, called_off).await
        }
        Some(Err(_)) | None => true,
    }
}
