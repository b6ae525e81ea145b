//! A tenant's *depth*: how many deltas lie above its newest image. It orders the queue of jobs, and
//! limits the tenant's log.
//!
//! A read at the tip does not depend on the depth, so that limit only protects the index and cold reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewell_layer::StratumKind;
use tidewell_resources::Debt;

use super::parts::Part;
use super::plan::{Demand, Strata, above_damage};
use crate::audit::TableCopies;
use crate::state::attachment::Attachment;
use crate::state::depth_limits::{SLOWING_DEPTH, STOPPING_DEPTH};

/// No job goes further ahead in the queue than that of a tenant this deep.
const URGENT_DEPTH: usize = 24;
/// Reads through fewer deltas than this are too cheap to keep compaction from its work.
pub const COSTLY_DEPTH: usize = 8;
/// Each delta of a tenant counts as much as having waited this long. So the job that would unblock a
/// writer runs first, and no job waits for ever.
const HEAD_START_PER_DELTA: Duration = Duration::from_secs(20);
/// The jobs that the host or readers are waiting for are spread over this much of the queue.
const PAYOFF_SPREAD: Duration = Duration::from_secs(300);

/// How long after it became due a job of this tenant has its place in the queue.
///
/// Jobs that the host or readers are waiting for go by their payoff. So when compaction is behind, it
/// spends its time where that frees most, and the further behind it is, the more each job frees.
pub fn handicap(attachment: &Attachment) -> Duration {
    let view = attachment.reader.view.load();
    let sound = above_damage(view.compactable(), attachment.damage.highest());
    let depth =
        sound.take(SLOWING_DEPTH / 2).take_while(|it| it.kind() == StratumKind::Delta).count();
    match attachment.demand().payoff(view.compactable()) {
        Some(payoff) if depth < SLOWING_DEPTH / 2 => PAYOFF_SPREAD.div_f64(1.0 + payoff),
        _ if depth >= URGENT_DEPTH => Duration::ZERO,
        _ => PAYOFF_SPREAD + HEAD_START_PER_DELTA * (URGENT_DEPTH - depth) as u32,
    }
}

/// Whether the host, readers or soon a writer wait for the tenant's jobs.
pub fn is_urgent(attachment: &Attachment) -> bool {
    handicap(attachment) <= PAYOFF_SPREAD
}

/// What reads through the tenant's deltas have cost, as a debt that is late once they have cost more than the
/// images that would end them. Such reads take the disk that the job needs, so the longer it waits, the slower
/// it gets. A tenant that gets no such job, as an unwritten branch or one with damage, has none.
pub fn debt_to_readers(attachment: &Attachment) -> Debt {
    let view = attachment.reader.view.load();
    if view.deltas_above_image < COSTLY_DEPTH {
        return Debt::default();
    }
    let payoff = Demand { wants_images: false, ..attachment.demand() }.payoff(view.compactable());
    Debt::new(payoff.filter(|_| super::next_plan(attachment).is_some()).unwrap_or(0.0) / 2.0)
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

/// Leaves out the deltas that compaction cannot cover because of damage, had no chance to merge, or has
/// read already.
fn own_deltas<'a>(attachment: &Attachment, strata: impl Strata<'a>) -> usize {
    let backlog_end = *attachment.backlog_end.lock();
    let covered = attachment.covered_deltas.load(Relaxed);
    above_damage(strata, attachment.damage.highest())
        .take(STOPPING_DEPTH + covered)
        .take_while(|it| it.kind() == StratumKind::Delta && it.end() > backlog_end)
        .count()
        .saturating_sub(covered)
}

/// How far a job has come. Its deltas stop counting against ingest as it reads them, so a tenant that
/// outruns compaction takes log at the pace of the job, and is not held until that commits.
pub struct JobProgress<'a> {
    attachment: &'a Attachment,
    pub part: Part,
    pub input_bytes: u64,
    /// By how much its commit will lower the depth.
    pub deltas: usize,
    read_bytes: AtomicU64,
    /// Of the layers that it has opened, and not yet audited.
    pub table_copies: Arc<TableCopies>,
}

impl<'a> JobProgress<'a> {
    pub fn new(attachment: &'a Attachment, input_bytes: u64, deltas: usize) -> Self {
        JobProgress {
            attachment,
            part: Part::WHOLE,
            input_bytes,
            deltas,
            read_bytes: 0.into(),
            table_copies: Arc::default(),
        }
    }

    pub fn note_read(&self, bytes: u64) {
        self.attachment.reader.traffic.record_compaction(bytes);
        self.cover(bytes);
    }

    /// Counts bytes as read, for a part that has ended.
    pub fn cover(&self, bytes: u64) {
        let before = self.read_bytes.fetch_add(bytes, Relaxed);
        if let more @ 1.. = self.covered(before + bytes) - self.covered(before) {
            self.attachment.covered_deltas.fetch_add(more, Relaxed);
        }
    }

    fn covered(&self, read_bytes: u64) -> usize {
        let read_bytes = read_bytes.min(self.input_bytes);
        (self.deltas as u64 * read_bytes).div_ceil(self.input_bytes.max(1)) as usize
    }
}

impl Drop for JobProgress<'_> {
    fn drop(&mut self) {
        let covered = self.covered(self.read_bytes.load(Relaxed));
        self.attachment.covered_deltas.fetch_sub(covered, Relaxed);
    }
}
