//! A tenant's *depth*: how many deltas lie above its newest image. It orders the queue of jobs, and
//! limits the tenant's log.
//!
//! A read at the tip does not depend on the depth, so that limit only protects the index and cold reads.

use tidewell_layer::StratumKind;

use super::plan::{Strata, above_damage};
use crate::state::attachment::Attachment;

/// No job goes further ahead in the queue than that of a tenant this deep.
pub const URGENT_DEPTH: usize = 24;
/// From this depth on, a tenant's appends are delayed.
pub const SLOWING_DEPTH: usize = 144;
/// At this depth they are held.
pub const STOPPING_DEPTH: usize = 240;

/// What the tenant's jobs are ordered by. A job that memory or readers are waiting for is urgent.
pub fn urgency(attachment: &Attachment) -> usize {
    let view = attachment.reader.view.load();
    if attachment.demand().is_pressing(view.compactable()) {
        return URGENT_DEPTH;
    }
    let sound = above_damage(view.compactable(), attachment.damage.highest());
    sound.take(URGENT_DEPTH).take_while(|it| it.kind() == StratumKind::Delta).count()
}

/// The depth that back-pressure goes by. While compaction is paused there is none. The inline run
/// counts only if it takes the tenant to the limit.
pub fn depth_against_ingest(attachment: &Attachment) -> usize {
    let view = attachment.reader.view.load();
    if view.index_load.is_shallow || *attachment.context.compaction_paused.borrow() {
        return 0;
    }
    match own_deltas(attachment, view.index.map().iter()) {
        STOPPING_DEPTH => STOPPING_DEPTH,
        _ => own_deltas(attachment, view.compactable()),
    }
}

/// Leaves out the deltas that compaction cannot cover because of damage, or had no chance to merge.
fn own_deltas<'a>(attachment: &Attachment, strata: impl Strata<'a>) -> usize {
    let backlog_end = *attachment.backlog_end.lock();
    above_damage(strata, attachment.damage.highest())
        .take(STOPPING_DEPTH)
        .take_while(|it| it.kind() == StratumKind::Delta && it.end() > backlog_end)
        .count()
}
