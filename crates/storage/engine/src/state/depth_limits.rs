//! How long a page's chain, and how deep a tenant's stack of deltas, may become.

use tidewell_index::Index;
use tidewell_layer::StratumKind;
use tidewell_types::Lsn;

/// No chain that has been cut in time is longer than this, with its base.
pub const MAX_CHAIN: usize = 128;

/// From this depth on, a tenant's appends are delayed.
pub const SLOWING_DEPTH: usize = 144;
/// At this depth they are held.
pub const STOPPING_DEPTH: usize = 240;
/// Back-pressure keeps a tenant far shallower, unless its compaction cannot run.
const MOST_COUNTED_STEPS: usize = 512;

/// How many saved deltas a read at `lsn` may need, counted up to a limit.
pub fn deltas_below(index: &Index, lsn: Lsn) -> usize {
    let saved = index.map().downward_from(lsn).take(MOST_COUNTED_STEPS);
    saved.take_while(|stratum| stratum.kind() == StratumKind::Delta).count()
}
