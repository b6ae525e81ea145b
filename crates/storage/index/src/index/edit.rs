//! Works out the next index from the current one and a change, or refuses the change.
//!
//! The work is in proportion to the runs that the change touches, plus a few steps for each chunk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt, HashSet};
use tidewell_layer::{Layer, ObjectName, Stratum, StratumKind};
use tidewell_types::{
    IndexState, Lsn, Malformed, Mark, SuccessorId, TenantSettings, TimeRun, UsageCounts,
};

use super::format::{decode_chunk, encode_chunk};
use super::header::{Borrower, Header, MOST_BORROWERS, RECENT_MARKS, RetiredFor, TooManyRetired};
use super::layout::{Run, arrange};
use super::map::{Chunk, ChunkRef, LayerMap, check_run, place};
use super::moment::Moment;
use super::snapshot::Index;

/// The rule that an edit breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// It was planned against another state of the index.
    #[error("it removes a stratum from {start} to {end} that the index does not have")]
    NotInIndex {
        /// Where that stratum starts.
        start: Lsn,
        /// Where it ends.
        end: Lsn,
    },
    /// It adds a layer that is not known to be in the store, or adds a delta layer twice.
    #[error("{0} was not uploaded for it by this attachment, and cannot be shared")]
    NotUploaded(ObjectName),
    /// It would move the durable position back.
    #[error("its marks do not rise from the durable position")]
    MarksFall,
    /// Some position would not be readable.
    #[error("in the index that it would make, {0}")]
    Coverage(#[from] Malformed),
    /// The next attach could not read the root, or one of the chunks, that the edit would write.
    #[error("it would write an index that cannot be read back: {0}")]
    Unreadable(Malformed),
    /// An index object has room for one inline layer.
    #[error("it has more than one inline layer")]
    TwoInlineLayers,
    /// It would retire one index too many.
    #[error(transparent)]
    TooManyRetired(#[from] TooManyRetired),
    /// It would list one borrower too many.
    #[error("the name already lends to {MOST_BORROWERS} branches")]
    TooManyBorrowers,
    /// The index is a tombstone, or is damaged.
    #[error("the name has no tenant to edit")]
    NoTenant,
    /// The index names a successor, so only an attach may follow it.
    #[error("the tenant has been handed over")]
    HandedOver,
}

/// An edit whose proofs of upload have been checked.
pub(crate) struct Change<'a> {
    pub(crate) uploaded: Vec<&'a Arc<Layer>>,
    pub(crate) remove: &'a [Stratum],
    pub(crate) add: &'a [Stratum],
    pub(crate) marks: &'a [Mark],
    pub(crate) horizon: Option<Lsn>,
    pub(crate) settings: Option<TenantSettings>,
    pub(crate) used: UsageCounts,
    pub(crate) promised_log_bytes: u64,
    pub(crate) retire_for: Option<Duration>,
    pub(crate) unpin: Option<u64>,
    pub(crate) expire_by_seconds: Option<u64>,
    pub(crate) lend: Option<&'a Borrower>,
    /// Borrowers that a sweep has found to borrow nothing any more.
    pub(crate) returned: &'a [Borrower],
    pub(crate) horizon_entry: Option<TimeRun>,
    pub(crate) successor: Option<SuccessorId>,
    /// When it is proposed.
    pub(crate) now: Moment,
}

/// The keys and bodies of chunks that have yet to be written.
pub(crate) type NewChunks = Vec<(String, Bytes)>;

/// The next index, and what it takes to get there.
pub(crate) struct Plan {
    pub(crate) index: Index,
    /// To be uploaded before the root.
    pub(crate) new_chunks: NewChunks,
    pub(crate) dropped_chunks: Vec<ObjectName>,
    pub(crate) dropped_layers: Vec<Arc<Layer>>,
    pub(crate) image_uses: ImageUses,
    pub(crate) new_layers: Vec<Arc<Layer>>,
    new_identities: HashSet<usize>,
}

impl Plan {
    /// Whether it brings this uploaded layer into the index.
    pub(crate) fn adds(&self, layer: &Arc<Layer>) -> bool {
        self.new_identities.contains(&identity(layer))
    }
}

/// A layer is known by its one `Arc`, since that is what pins it: an equal copy would pin nothing.
fn identity(layer: &Arc<Layer>) -> usize {
    Arc::as_ptr(layer).addr()
}

/// For image layers, how many tiles name each. A delta layer is always named by exactly one.
#[derive(Default)]
pub(crate) struct ImageUses(HashMap<usize, u32>);

impl ImageUses {
    pub(crate) fn of(map: &LayerMap) -> Self {
        let mut uses = HashMap::new();
        for stratum in map.iter().filter(|stratum| stratum.kind() == StratumKind::Image) {
            stratum.tiles().iter().for_each(|t| *uses.entry(identity(&t.layer)).or_default() += 1);
        }
        ImageUses(uses)
    }

    /// Takes over the counts that a plan changed.
    pub(crate) fn update(&mut self, changed: ImageUses) {
        for (layer, uses) in changed.0 {
            match uses {
                0 => self.0.remove(&layer),
                _ => self.0.insert(layer, uses),
            };
        }
    }
}

/// Applies `change` to `index`, whose image layers `uses` counts. `name` names new chunks.
pub(crate) fn plan(
    index: &Index,
    uses: &ImageUses,
    change: &Change<'_>,
    name: impl FnMut() -> ObjectName,
) -> Result<Plan, Rejection> {
    let header = next_header(index.header(), change)?;
    let old = index.map();
    let Spliced { runs, top, removed } = splice(old, change)?;
    let tally = tally(uses, &removed, change)?;
    let (runs, top) = arrange(runs, top);

    let (chunks, new_chunks) = make_chunks(runs, name)?;
    check_run(&top)?;
    let kept: HashSet<_> = chunks.iter().map(Arc::as_ptr).collect();
    let dropped_chunks = old.chunks.iter().filter(|chunk| !kept.contains(&Arc::as_ptr(chunk)));
    let dropped_chunks = dropped_chunks.map(|chunk| chunk.stored.name.clone()).collect();

    let bytes = |layers: &[Arc<Layer>]| layers.iter().fold(0, |n, l| l.bytes.saturating_add(n));
    let map = LayerMap {
        chunks: chunks.into(),
        top: top.into(),
        layer_count: old.layer_count + tally.new.len() - tally.dropped.len(),
        bytes: old.bytes.saturating_add(bytes(&tally.new)).saturating_sub(bytes(&tally.dropped)),
    };
    map.check_seams()?;
    Ok(Plan {
        index: Index::new(header, map)?,
        new_chunks,
        dropped_chunks,
        dropped_layers: tally.dropped,
        image_uses: tally.images,
        new_identities: tally.new.iter().map(identity).collect(),
        new_layers: tally.new,
    })
}

/// Makes the map of an index that has just these strata. `name` names its chunks.
pub(crate) fn lay_out(
    strata: Vec<Stratum>,
    name: impl FnMut() -> ObjectName,
) -> Result<(LayerMap, NewChunks), Rejection> {
    let whole = LayerMap::from_strata(strata)?;
    let (runs, top) = arrange(Vec::new(), whole.top.to_vec());
    let (chunks, new_chunks) = make_chunks(runs, name)?;
    Ok((LayerMap { chunks: chunks.into(), top: top.into(), ..whole }, new_chunks))
}

fn make_chunks(
    runs: Vec<Run>,
    mut name: impl FnMut() -> ObjectName,
) -> Result<(Vec<Arc<Chunk>>, NewChunks), Rejection> {
    let mut new_chunks = Vec::new();
    let mut chunks = Vec::with_capacity(runs.len());
    for run in runs {
        chunks.push(match run {
            Run::Stored(chunk) => chunk,
            Run::Loose(strata) => {
                check_run(&strata)?;
                let (body, checksum) = encode_chunk(&strata);
                decode_chunk(&body).map_err(Rejection::Unreadable)?;
                let stored = ChunkRef { name: name(), bytes: body.len() as u64, checksum };
                new_chunks.push((stored.key(), body));
                Arc::new(Chunk { stored, strata: strata.into() })
            }
        });
    }
    Ok((chunks, new_chunks))
}

fn next_header(header: &Header, change: &Change<'_>) -> Result<Header, Rejection> {
    if matches!(header.state, IndexState::Tombstone | IndexState::Damaged) {
        return Err(Rejection::NoTenant);
    }
    if header.successor.is_some() {
        return Err(Rejection::HandedOver);
    }
    let mut next = Header { successor: change.successor, ..header.next() };
    next.marks.extend_from_slice(change.marks);
    if !next.marks.is_sorted_by(|older, newer| older.lsn < newer.lsn) {
        return Err(Rejection::MarksFall);
    }
    next.marks = next.marks[next.marks.len().saturating_sub(RECENT_MARKS)..].to_vec();
    next.expire(change.expire_by_seconds, change.now);
    if let Some(number) = change.unpin {
        next.unpin(number);
    }
    if let Some(time) = change.retire_for {
        let expires_seconds = change.now.latest_seconds.saturating_add(time.as_secs());
        next.retire(header, RetiredFor::Backup, expires_seconds)?;
    }
    next.borrowers.retain(|borrower| !change.returned.contains(borrower));
    if let Some(borrower) = change.lend.filter(|it| !next.borrowers.contains(it)) {
        if !next.can_lend_to(borrower) {
            return Err(Rejection::TooManyBorrowers);
        }
        if let Some(displaced) = next.displaced_by(borrower).cloned() {
            next.borrowers.retain(|it| *it != displaced);
            next.has_unknown_lists = true;
        }
        next.borrowers.push(borrower.clone());
    }
    next.version = header.version.saturating_add(change.settings.is_some().into());
    next.horizon = header.horizon.max(change.horizon.unwrap_or_default());
    next.settings = change.settings.unwrap_or(header.settings);
    next.usage = header.usage.plus(change.used);
    next.promised_log_bytes = change.promised_log_bytes;
    next.timeline.propose(
        change.now,
        next.horizon,
        change.remove,
        change.add,
        change.horizon_entry,
    );
    Ok(next)
}

/// The runs and the top after a change, and the strata that it took out of them.
struct Spliced {
    runs: Vec<Run>,
    top: Vec<Stratum>,
    removed: Vec<Stratum>,
}

fn splice(map: &LayerMap, change: &Change<'_>) -> Result<Spliced, Rejection> {
    let run_of = |stratum: &Stratum| {
        map.chunks.partition_point(|chunk| chunk.strata.last().map(place) < Some(place(stratum)))
    };
    let open = |run: usize| -> BTreeMap<_, _> {
        let strata = map.chunks.get(run).map_or(&map.top[..], |chunk| &chunk.strata);
        strata.iter().map(|stratum| (place(stratum), stratum.clone())).collect()
    };
    let (mut touched, mut removed) = (BTreeMap::new(), Vec::new());
    for stratum in change.remove {
        let run = touched.entry(run_of(stratum)).or_insert_with_key(|&run| open(run));
        let found = run.remove(&place(stratum)).filter(|found| found == stratum);
        let (start, end) = (stratum.start(), stratum.end());
        removed.push(found.ok_or(Rejection::NotInIndex { start, end })?);
    }
    for stratum in change.add {
        let run = touched.entry(run_of(stratum)).or_insert_with_key(|&run| open(run));
        if run.insert(place(stratum), stratum.clone()).is_some() {
            return Err(Malformed("two strata of one kind end at one position").into());
        }
    }
    let mut rebuilt = |run| touched.remove(&run).map(|strata| strata.into_values().collect());
    let runs = map.chunks.iter().enumerate();
    let runs = runs.map(|(at, c)| rebuilt(at).map_or_else(|| Run::Stored(c.clone()), Run::Loose));
    let runs = runs.collect();
    let top = rebuilt(map.chunks.len()).unwrap_or_else(|| map.top.to_vec());
    Ok(Spliced { runs, top, removed })
}

#[derive(Default)]
struct Tally {
    new: Vec<Arc<Layer>>,
    dropped: Vec<Arc<Layer>>,
    images: ImageUses,
}

/// Finds the layers that a change brings in and those that it leaves unnamed.
///
/// It goes by layers, never by ranges: a stratum rewritten with the same ranges has new layers.
fn tally(uses: &ImageUses, removed: &[Stratum], change: &Change<'_>) -> Result<Tally, Rejection> {
    fn layers(strata: &[Stratum]) -> impl Iterator<Item = (StratumKind, &Arc<Layer>)> {
        strata.iter().flat_map(|s| s.tiles().iter().map(|tile| (s.kind(), &tile.layer)))
    }
    let mut tally = Tally::default();
    let mut unused: HashSet<_> = change.uploaded.iter().copied().map(identity).collect();
    let mut freed_deltas = HashSet::default();
    for (kind, layer) in layers(removed) {
        let layer = identity(layer);
        match kind {
            StratumKind::Delta => drop(freed_deltas.insert(layer)),
            StratumKind::Image => {
                *tally.images.0.entry(layer).or_insert_with(|| uses.0[&layer]) -= 1;
            }
        }
    }
    for (kind, layer) in layers(change.add) {
        let id = identity(layer);
        let is_new = unused.remove(&id);
        let is_named = match kind {
            StratumKind::Delta => freed_deltas.remove(&id),
            StratumKind::Image => {
                let before = tally.images.0.get(&id).or(uses.0.get(&id)).copied();
                tally.images.0.insert(id, before.unwrap_or(0) + 1);
                before.is_some()
            }
        };
        if is_new {
            tally.new.push(layer.clone());
        } else if !is_named {
            return Err(Rejection::NotUploaded(layer.object.clone()));
        }
    }
    let mut unnamed = freed_deltas;
    unnamed.extend(tally.images.0.iter().filter(|(_, uses)| **uses == 0).map(|(layer, _)| *layer));
    let dropped = layers(removed).filter(|(_, layer)| unnamed.remove(&identity(layer)));
    tally.dropped = dropped.map(|(_, layer)| layer.clone()).collect();
    Ok(tally)
}
