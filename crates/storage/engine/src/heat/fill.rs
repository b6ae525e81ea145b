//! Fetches the newest data of a server's tenants while its disk is half empty and idle.
//!
//! A heat map names only what was read lately. Without this, an idle tenant that has moved or failed
//! over would have nothing on its owner's disk, and could not be read in an outage of the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_cache::PrefetchFor;
use tidewell_layer::StratumKind;
use tokio::time::sleep;

use crate::shared::context::Context;
use crate::state::attachment::Attachment;

/// A tenant is left alone for at least one round, in which its readers and its heat map go first.
const ROUND: Duration = Duration::from_secs(15);
/// Each fetches one extent at a time.
const TENANTS_AT_ONCE: usize = 4;

/// A standing job. In each round the smallest tenants go first, so that the room makes the most whole.
pub async fn fill_in_rounds(context: &Context, attachments: impl Fn() -> Vec<Arc<Attachment>>) {
    loop {
        let mut waiting = Vec::from_iter(attachments().iter().map(Arc::downgrade));
        sleep(ROUND).await;
        if !has_room(context) {
            continue;
        }
        let size = |it: Arc<Attachment>| it.reader.view.load().index.map().bytes();
        waiting.sort_by_cached_key(|it| it.upgrade().map(size));
        let fills = stream::iter(waiting).for_each_concurrent(TENANTS_AT_ONCE, |it| async move {
            if let Some(attachment) = it.upgrade() {
                attachment.heat.prefetching.track_future(fill(&attachment)).await;
            }
        });
        fills.await;
    }
}

fn has_room(context: &Context) -> bool {
    let cache = &context.cache;
    cache.disk_bytes() < cache.disk_limit_bytes() / 2 && !cache.is_disk_in_demand()
}

/// Fetches what a read at the durable position can need: the newest images, and the deltas above them.
async fn fill(attachment: &Attachment) -> Option<()> {
    let Attachment { context, heat, .. } = attachment;
    let index = attachment.reader.view.load().index.clone();
    if heat.filled_index.load(Relaxed) == index.number() {
        return None;
    }
    let mut layers = Vec::new();
    for stratum in index.map().downward_from(index.durable().lsn) {
        layers.extend(stratum.tiles().iter().map(|tile| Arc::downgrade(&tile.layer)));
        if stratum.kind() == StratumKind::Image {
            break;
        }
    }
    // A layer that is held cannot be deleted, and the fetches may take long.
    let number = index.number();
    drop(index);
    let (prefetcher, called_off) = (context.cache.prefetcher(), &heat.prefetch_called_off);
    for layer in layers.iter().filter_map(std::sync::Weak::upgrade) {
        let is_wanted = has_room(context) && !called_off.is_cancelled();
        let fetch = prefetcher.fetch(&layer, 0..layer.bytes, 0, PrefetchFor::Owner, called_off);
        (is_wanted && fetch.await).then_some(())?;
        tokio::task::coop::consume_budget().await;
    }
    heat.filled_index.store(number, Relaxed);
    Some(())
}
