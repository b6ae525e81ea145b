//! Which compaction goes first, and when its tenant is slowed.
//!
//! [`plan`](super::plan) decides what to compact. Everything here follows from one measure, the
//! tenant's compaction [`Debt`].
//! All depths are multiples of [`DEPTH`]:
//!
//! | Deltas above the newest image | What happens |
//! |---|---|
//! | 6 | A job is due, and queues for memory. |
//! | 24 | The job is urgent, and takes longer turns on its thread. |
//! | 36 | The tenant's appends begin to be delayed. |
//! | 60 | The tenant's appends are held. |
//!
//! For the tenant's appends, small deltas count as less than one: see [`Debt::by_size`]. A job whose
//! deltas are what keeps the disk busy is urgent at any depth: see [`Debt::by_reads`].

use std::time::Duration;

use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::Lsn;

use super::plan::{DEPTH, MAX_DEPTH};

/// In the queue for memory, each unit of debt counts as much as having waited this long.
const HEAD_START_PER_DEBT: Duration = Duration::from_secs(20);
/// The least that a delta counts for against ingest, which bounds the depth of tiny deltas at 240.
const LEAST_WEIGHT: f64 = 0.25;
/// One read of a file costs about as much as compacting this many bytes. LevelDB assumes the same.
const BYTES_PER_READ: u64 = 16 << 10;
/// A job's requests to the store cost about as much as this many reads of files.
const READS_PER_JOB: u64 = 256;

/// How many deltas lie above a tenant's newest image.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Debt(pub f64);

impl Debt {
    pub const URGENT: Debt = Debt(MAX_DEPTH as f64);
    pub const SLOWS_INGEST: Debt = Debt(6.0 * DEPTH as f64);
    pub const STOPS_INGEST: Debt = Debt(10.0 * DEPTH as f64);

    /// What jobs are ordered and paced by. Each delta counts in full, since each costs a read as much.
    /// The strata are given newest first.
    pub fn by_depth<'a>(downward: impl Iterator<Item = &'a Stratum>) -> Debt {
        let deltas = downward.take_while(|stratum| stratum.kind() == StratumKind::Delta);
        Debt(deltas.take(Debt::STOPS_INGEST.0 as usize).count() as f64)
    }

    /// What ingest is slowed by. A delta counts in full from an eighth of `layer_bytes` on. A smaller
    /// one counts for less, because a job merges hundreds of them in a moment. Up to `backlog_end`,
    /// only its size counts, since the tenant is not to blame for their number.
    pub fn by_size<'a>(
        downward: impl Iterator<Item = &'a Stratum>,
        layer_bytes: u64,
        backlog_end: Lsn,
    ) -> Debt {
        let weight = |delta: &Stratum| {
            let least = if delta.end() > backlog_end { LEAST_WEIGHT } else { 0.0 };
            weight_by_size(delta, layer_bytes).clamp(least, 1.0)
        };
        let deltas = downward.take_while(|stratum| stratum.kind() == StratumKind::Delta);
        Debt(deltas.take((Debt::STOPS_INGEST.0 / LEAST_WEIGHT) as usize).map(weight).sum())
    }

    /// The debt of a tenant whose reads have needed `excess_reads` of files for want of compaction. Once
    /// those have cost more than merging its deltas would, waiting or resting spares readers nothing.
    pub fn by_reads<'a>(downward: impl Iterator<Item = &'a Stratum>, excess_reads: u64) -> Debt {
        let deltas = downward.take_while(|stratum| stratum.kind() == StratumKind::Delta);
        let (count, bytes) = (deltas.take(Debt::SLOWS_INGEST.0 as usize))
            .fold((0, 0), |(count, bytes), delta| (count + 1, bytes + delta.bytes()));
        let is_paid = count >= DEPTH && excess_reads >= READS_PER_JOB + bytes / BYTES_PER_READ;
        if is_paid { Debt::SLOWS_INGEST } else { Debt(0.0) }
    }

    pub fn max(self, other: Debt) -> Debt {
        Debt(self.0.max(other.0))
    }

    /// How far a job with this debt goes ahead of one with none that began to wait at the same time.
    /// So the job that would unblock a writer runs first, and no job waits for ever. Urgent jobs are all
    /// equal, so that no tenant has to be slowed before it gets a turn beside one that is deeper.
    pub fn head_start(self) -> Duration {
        HEAD_START_PER_DEBT.mul_f64(self.0.min(Debt::URGENT.0))
    }
}

/// Whether a delta counts for the least against ingest. With layers of the default size, every inline
/// layer does.
pub fn is_tiny(delta: &Stratum, layer_bytes: u64) -> bool {
    weight_by_size(delta, layer_bytes) <= LEAST_WEIGHT
}

fn weight_by_size(delta: &Stratum, layer_bytes: u64) -> f64 {
    8.0 * delta.bytes() as f64 / layer_bytes as f64
}
