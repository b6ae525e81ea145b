//! Tells a layer that the store refuses from a store that refuses all of a tenant's layers.
//!
//! Deltas at or below damage hold no append back, since compaction goes on above them. If the store
//! refuses every layer it cannot: each job would write off its own inputs, and the depth would have no
//! bound. Such a refusal is treated as an outage, in which the job is repeated and the deltas count.
//!
//! No layer of the index can show the difference, because all of them may have been archived, and a
//! tenant that is held flushes no new one. So an empty layer is written for the purpose.

use std::time::Duration;

use tidewell_layer::Stratum;
use tidewell_store::Priority;
use tokio::time::timeout;

use crate::state::attachment::Attachment;
use crate::write::run_writer::upload_empty_layer;

const PROBE_LIMIT: Duration = Duration::from_secs(60);
/// The most deltas that are written off in the hope that jobs above them can read from the disk.
const MOST_WRITTEN_OFF: usize = 120;

/// Whether jobs should go on above `refused`, which has a layer that the store keeps refusing.
pub async fn is_damage(attachment: &Attachment, refused: &Stratum) -> bool {
    !attachment.damage.is_below(refused)
        || can_go_on_from_the_disk(attachment)
        || timeout(PROBE_LIMIT, is_a_new_layer_given(attachment, refused)).await == Ok(true)
}

fn can_go_on_from_the_disk(attachment: &Attachment) -> bool {
    let (view, cache) = (attachment.reader.view.load(), &attachment.context.cache);
    let is_local = |it: &Stratum| {
        it.tiles().iter().all(|tile| cache.local_bytes(&tile.layer) == tile.layer.bytes)
    };
    view.deltas_on_top(MOST_WRITTEN_OFF) < MOST_WRITTEN_OFF
        && view.index.map().iter().next_back().is_some_and(is_local)
}

async fn is_a_new_layer_given(attachment: &Attachment, like: &Stratum) -> bool {
    let layer = &upload_empty_layer(attachment, like.start(), like.end()).await;
    attachment.context.store.read(layer, 0..layer.bytes, Priority::Background).await.is_ok()
}
