//! Decides which strata stay in the root and how the rest are cut into chunks.
//!
//! Sizes are counted in tiles, which take about 45 bytes each. The root holds the newest strata,
//! so that most flushes write no chunk at all, and the others write one.

use std::sync::Arc;

use tidewell_layer::Stratum;

use super::map::Chunk;

/// The most tiles in the root.
const ROOT_TILES: usize = 256;
/// What stays when it overflows: the newest strata are the ones that compaction will replace.
const KEPT_TILES: usize = 64;
/// A tenant that shrinks to this moves back into the root.
const SMALL_TILES: usize = 192;
/// The most tiles in a chunk, unless one stratum has more.
const CHUNK_TILES: usize = 1024;

/// A stretch of the strata below the root's.
pub(super) enum Run {
    /// A chunk that stays as it is.
    Stored(Arc<Chunk>),
    /// Strata that need a new chunk.
    Loose(Vec<Stratum>),
}

impl Run {
    fn strata(&self) -> &[Stratum] {
        match self {
            Run::Stored(chunk) => &chunk.strata,
            Run::Loose(strata) => strata,
        }
    }
}

fn tiles(strata: &[Stratum]) -> usize {
    strata.iter().map(|stratum| stratum.tiles().len()).sum()
}

/// How many of `strata` have at most `most_tiles` between them.
fn fitting<'a>(strata: impl Iterator<Item = &'a Stratum>, most_tiles: usize) -> usize {
    let mut total = 0;
    strata
        .take_while(|stratum| {
            total += stratum.tiles().len();
            total <= most_tiles
        })
        .count()
}

/// Moves strata between `runs` and `top` until each is of a good size. No run comes back empty.
pub(super) fn arrange(mut runs: Vec<Run>, mut top: Vec<Stratum>) -> (Vec<Run>, Vec<Stratum>) {
    let all = || runs.iter().flat_map(Run::strata).chain(&top);
    if all().nth(fitting(all(), SMALL_TILES)).is_none() {
        return (Vec::new(), all().cloned().collect());
    }
    if tiles(&top) > ROOT_TILES {
        let kept = top.split_off(top.len() - fitting(top.iter().rev(), KEPT_TILES));
        runs.push(Run::Loose(std::mem::replace(&mut top, kept)));
    }
    let mut arranged: Vec<Run> = Vec::with_capacity(runs.len() + 1);
    for run in runs.into_iter().flat_map(split) {
        // A chunk that is written anyway takes in its neighbour if both fit, so none stays tiny.
        match arranged.last_mut() {
            Some(last)
                if (matches!(last, Run::Loose(_)) || matches!(run, Run::Loose(_)))
                    && tiles(last.strata()) + tiles(run.strata()) <= CHUNK_TILES =>
            {
                *last = Run::Loose([last.strata(), run.strata()].concat());
            }
            _ => arranged.push(run),
        }
    }
    (arranged, top)
}

/// Cuts loose strata into even runs that fit a chunk.
fn split(run: Run) -> Vec<Run> {
    let Run::Loose(strata) = &run else { return vec![run] };
    let (mut rest, mut runs) = (&strata[..], Vec::new());
    let mut rest_tiles = tiles(rest);
    while !rest.is_empty() {
        let even = rest_tiles.div_ceil(rest_tiles.div_ceil(CHUNK_TILES));
        let (first, later) = rest.split_at(fitting(rest.iter(), even).max(1));
        runs.push(Run::Loose(first.to_vec()));
        (rest, rest_tiles) = (later, rest_tiles - tiles(first));
    }
    runs
}
