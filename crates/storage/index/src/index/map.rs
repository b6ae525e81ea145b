//! A tenant's strata, oldest first, in runs that snapshots share.
//!
//! Each stratum starts where the one below ends, and no position has two image strata. The older
//! runs are *chunks*, each stored as one object. The newest run, the *top*, is stored in the root.
//! An edit rebuilds the runs that it touches and shares the rest.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind, Tile};
use tidewell_types::{Lsn, Malformed};

use crate::keys;

/// More than one upload can carry. It keeps sums of sizes, and walks over extents, within bounds.
const MOST_LAYER_BYTES: u64 = 128 << 30;

/// How the root names a chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ChunkRef {
    pub(crate) name: ObjectName,
    pub(crate) bytes: u64,
    pub(crate) checksum: u32,
}

impl ChunkRef {
    pub(crate) fn key(&self) -> String {
        keys::chunk(&self.name)
    }
}

/// A run of strata that is not empty, and the object that holds it.
#[derive(Debug)]
pub(crate) struct Chunk {
    pub(crate) stored: ChunkRef,
    pub(crate) strata: Box<[Stratum]>,
}

/// See the module's description. Cloning is cheap, and a clone pins every layer in it.
#[derive(Clone, Debug, Default)]
pub struct LayerMap {
    pub(super) chunks: Arc<[Arc<Chunk>]>,
    pub(super) top: Arc<[Stratum]>,
    pub(super) layer_count: usize,
    pub(super) bytes: u64,
}

/// The order of strata.
pub(super) fn place(stratum: &Stratum) -> (Lsn, StratumKind) {
    (stratum.end(), stratum.kind())
}

/// Fails unless each stratum continues the one before it, and has layers of possible sizes.
pub(super) fn check_run(strata: &[Stratum]) -> Result<(), Malformed> {
    if strata.iter().flat_map(Stratum::tiles).any(|tile| tile.layer.bytes > MOST_LAYER_BYTES) {
        return Err(Malformed("a layer is larger than any can be"));
    }
    strata.windows(2).try_for_each(|pair| check_seam(&pair[0], &pair[1]))
}

fn check_seam(below: &Stratum, above: &Stratum) -> Result<(), Malformed> {
    if above.start() != below.end() || place(above) == place(below) {
        return Err(Malformed("its strata leave a gap in the log, or overlap"));
    }
    Ok(())
}

impl LayerMap {
    /// A map of these strata, oldest first, that belongs to no index.
    pub fn from_strata(strata: Vec<Stratum>) -> Result<LayerMap, Malformed> {
        LayerMap::assemble(Vec::new(), strata)
    }

    /// Joins runs that were decoded apart, giving each shared image layer a single `Arc`.
    pub(crate) fn assemble(
        mut chunks: Vec<Chunk>,
        mut top: Vec<Stratum>,
    ) -> Result<LayerMap, Malformed> {
        let mut images = HashMap::<ObjectName, Arc<Layer>>::new();
        let (mut layer_count, mut bytes) = (0, 0u64);
        let mut count = |layer: &Layer| {
            layer_count += 1;
            bytes = bytes.saturating_add(layer.bytes);
        };
        for run in chunks.iter_mut().map(|chunk| &mut chunk.strata[..]).chain([&mut top[..]]) {
            check_run(run)?;
            for stratum in run {
                if stratum.kind() == StratumKind::Delta {
                    stratum.tiles().iter().for_each(|tile| count(&tile.layer));
                    continue;
                }
                let mut tiles = Vec::with_capacity(stratum.tiles().len());
                for Tile { first_page, layer } in stratum.tiles() {
                    let first = images.entry(layer.object.clone()).or_insert_with(|| {
                        count(layer);
                        layer.clone()
                    });
                    if first != layer {
                        return Err(Malformed("it describes one layer in two ways"));
                    }
                    tiles.push(Tile { first_page: *first_page, layer: first.clone() });
                }
                *stratum = stratum.with_tiles(tiles)?;
            }
        }
        let chunks = chunks.into_iter().map(Arc::new).collect();
        let map = LayerMap { chunks, top: top.into(), layer_count, bytes };
        map.check_seams()?;
        Ok(map)
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = &[Stratum]> + Clone {
        self.chunks.iter().map(|chunk| &chunk.strata[..]).chain([&self.top[..]])
    }

    /// Fails unless each run continues the one before it.
    pub(super) fn check_seams(&self) -> Result<(), Malformed> {
        self.runs().zip(self.runs().skip(1)).try_for_each(|(below, above)| {
            below.last().zip(above.first()).map_or(Ok(()), |(last, first)| check_seam(last, first))
        })
    }

    /// Fails unless every page can be read at every position from `horizon` to `durable`.
    pub(super) fn check_coverage(&self, horizon: Lsn, durable: Lsn) -> Result<(), Malformed> {
        if horizon > durable {
            return Err(Malformed("its horizon is above its durable position"));
        }
        if self.iter().next_back().map_or(Lsn(0), Stratum::end) != durable {
            return Err(Malformed("its strata do not end at its durable position"));
        }
        let grounded = self.iter().next().is_none_or(|bottom| match bottom.kind() {
            StratumKind::Delta => bottom.start() == Lsn(0),
            StratumKind::Image => bottom.end() <= horizon,
        });
        if grounded { Ok(()) } else { Err(Malformed("its strata do not reach its horizon")) }
    }

    /// Every stratum, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Stratum> + Clone {
        self.runs().flatten()
    }

    /// Every stratum that holds anything at or below `lsn`, newest first.
    ///
    /// The first is the image stratum at `lsn` if there is one, and otherwise the delta stratum
    /// that holds `lsn`. A reader goes down until it meets an image stratum.
    pub fn downward_from(&self, lsn: Lsn) -> impl Iterator<Item = &Stratum> + Clone {
        let matters = |s: &Stratum| s.start() < lsn || (s.end() == lsn && lsn > Lsn(0));
        let (below, run) = if self.top.first().is_some_and(matters) {
            (&self.chunks[..], &self.top[..])
        } else {
            let reached = self.chunks.partition_point(|c| c.strata.first().is_some_and(matters));
            match self.chunks[..reached].split_last() {
                Some((chunk, below)) => (below, &chunk.strata[..]),
                None => (&[][..], &[][..]),
            }
        };
        let below = below.iter().rev().flat_map(|chunk| chunk.strata.iter().rev());
        run[..run.partition_point(matters)].iter().rev().chain(below)
    }

    /// How many layers there are. One that several image strata share counts once.
    pub fn layer_count(&self) -> usize {
        self.layer_count
    }

    /// The total size of those layers.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The chunks that hold the older strata.
    pub(crate) fn chunks(&self) -> impl ExactSizeIterator<Item = &ChunkRef> {
        self.chunks.iter().map(|chunk| &chunk.stored)
    }

    pub(crate) fn top(&self) -> &[Stratum] {
        &self.top
    }
}
