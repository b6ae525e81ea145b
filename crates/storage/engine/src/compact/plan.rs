//! Decides what to compact, from the sizes and positions of strata alone.
//!
//! The deltas between two image strata are an *interval*. In order of urgency:
//!
//! 1. **Collect** what lies under an image at or below the horizon.
//! 2. **Cover the top interval** with images once they pay: the host wants the room, reads have
//!    cost as much as the job would, or the deltas are three times their size. A top that is deep gets
//!    images if they cost at most twice its size, and otherwise a merge of deltas of similar size.
//! 3. **Fold** expired deltas into an image once that frees more than it writes, unless the horizon
//!    will reach other images before they are most of the tenant. Expired drops are folded at once
//!    if they are large or the tenant is idle.
//! 4. **Thin the past** under the newest image. Merge small files within an interval. Then merge
//!    intervals that are small, or are outweighed by their images, and drop the images between them.
//!    Each byte is merged only a few times.

use std::ops::Range;

use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::{Lsn, PAGE_BYTES};

use super::page_history::{MAX_PAGE_RUNS, fits, is_full, page_runs};
use crate::state::damage::Place;

/// A merge takes at least this many deltas, and so do images that nothing else asks for.
pub const LEAST_INPUTS: usize = 6;
/// With this many deltas on top, some are merged even if their sizes differ.
const MAX_DEPTH: usize = 24;
/// Deltas of this many times the cost of images get them. That bounds what a rising horizon
/// leaves in the bucket, and what a new owner must fetch.
const DELTAS_PER_IMAGE: u64 = 3;
/// A job's requests, its commit and its files cost about as much as writing this many bytes.
const JOB_BYTES: u64 = 1 << 20;
/// One read of a file costs about as much as compacting this many bytes. LevelDB assumes the same.
pub const BYTES_PER_READ: u64 = 16 << 10;
/// The most strata that one job reads, which bounds its memory.
const MAX_INPUTS: usize = 128;
/// A history of fewer strata takes little memory, and may expire before merging it has paid.
const LONG_HISTORY: usize = 128;
/// Merging does pay in a history that spans this many times as much log as its newest whole interval.
const LASTING_INTERVALS: u64 = 16;
/// Small files collect near the top, so only this many strata are searched for them.
const SEARCHED: usize = 4 * MAX_INPUTS;
/// A commit does not yield, so a collection ends at the first image above this many layers.
const COLLECTED_LAYERS: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plan {
    /// Drops these strata.
    Collect(Vec<Stratum>),
    /// Adds an image stratum at the end of `deltas`, which follow `base` or the empty tenant.
    Image { base: Option<Stratum>, deltas: Vec<Stratum> },
    /// Replaces these adjacent strata, oldest first, by one of deltas. Images among them go.
    Merge(Vec<Stratum>),
}

impl Plan {
    /// The strata that it reads.
    pub fn inputs(&self) -> impl Iterator<Item = &Stratum> {
        let (base, strata) = match self {
            Plan::Collect(_) => (None, &[][..]),
            Plan::Image { base, deltas } => (base.as_ref(), &deltas[..]),
            Plan::Merge(strata) => (None, &strata[..]),
        };
        base.into_iter().chain(strata.iter().filter(|stratum| is_delta(stratum)))
    }

    pub fn input_bytes(&self) -> u64 {
        self.inputs().map(Stratum::bytes).sum()
    }

    /// By how many deltas it makes its interval shallower.
    pub fn deltas_saved(&self) -> usize {
        let deltas = self.inputs().filter(|it| is_delta(it)).count();
        deltas.saturating_sub(matches!(self, Plan::Merge(_)).into())
    }

    /// The position up to which it reads, unless it reads nothing.
    pub fn end(&self) -> Option<Lsn> {
        self.inputs().last().map(Stratum::end)
    }

    /// What it reads and writes, at most.
    pub fn cost_bytes(&self) -> u64 {
        let written_bytes = match self {
            Plan::Image { base, .. } => base.as_ref().map_or(0, Stratum::bytes),
            _ => self.input_bytes(),
        };
        JOB_BYTES + self.input_bytes() + written_bytes
    }

    /// `None` if one page might have too much history for a layer.
    pub fn merge(strata: &[&Stratum]) -> Option<Plan> {
        let plan = Plan::Merge(owned(strata));
        fits(&Vec::from_iter(plan.inputs())).then_some(plan)
    }
}

/// A tenant's strata, oldest first. Plans look only at its two ends.
pub trait Strata<'a>: DoubleEndedIterator<Item = &'a Stratum> + Clone {}

impl<'a, T: DoubleEndedIterator<Item = &'a Stratum> + Clone> Strata<'a> for T {}

/// What asks for a job, beside the sizes of the strata.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// This many deltas above the newest image are too many for a cold read.
    pub depth: usize,
    /// Whether the host wants the memory or the disk that images would free.
    pub wants_images: bool,
    /// The reads of files that a job would have spared. A tenant without tails gets them back by these.
    pub excess_reads: u64,
    /// The layers of the newest images in which no page has changed. New images share those for nothing.
    pub shared_bytes: u64,
    /// Where its tails begin. Images need no scan of the deltas above that position.
    pub tails_start: Option<Lsn>,
}

impl Demand {
    /// If the host or readers are waiting for a job, the bytes that images would free or spare for
    /// each byte that they cost.
    pub fn payoff<'a>(self, strata: impl Strata<'a>) -> Option<f64> {
        let top = (self.wants_images || self.has_paid_for(JOB_BYTES))
            .then(|| Interval::top(strata.rev()))?;
        demanded(&top, self)?;
        let spared_bytes = self.excess_reads.saturating_mul(BYTES_PER_READ);
        let gain_bytes = bytes(&top.deltas).max(spared_bytes);
        let scanned_bytes = bytes(top.without_tails(self));
        let cost_bytes = top.sizes().without(self.shared_bytes).image_cost_bytes() + scanned_bytes;
        Some(gain_bytes as f64 / cost_bytes as f64)
    }

    fn has_paid_for(self, cost_bytes: u64) -> bool {
        self.excess_reads >= cost_bytes / BYTES_PER_READ
    }
}

/// The next job that is worth its cost.
pub fn plan<'a>(
    strata: impl Strata<'a>,
    horizon: Lsn,
    layer_bytes: u64,
    demand: Demand,
) -> Option<Plan> {
    collect(strata.clone(), horizon)
        .or_else(|| flatten_top(strata.clone(), demand))
        .or_else(|| fold(strata.clone(), horizon))
        .or_else(|| merge_small(strata, horizon, layer_bytes, LONG_HISTORY))
}

/// The sizes of a tenant's newest images, and of the deltas above them that one job could cover.
#[derive(Clone, Copy, Debug)]
pub struct TopSizes {
    pub image_bytes: u64,
    pub delta_bytes: u64,
}

impl TopSizes {
    pub fn of<'a>(strata: impl Strata<'a>) -> TopSizes {
        Interval::top(strata.rev()).sizes()
    }

    /// Leaves out the image layers that new images would share.
    pub fn without(self, shared_bytes: u64) -> TopSizes {
        TopSizes { image_bytes: self.image_bytes.saturating_sub(shared_bytes), ..self }
    }

    /// What writing new images would cost.
    pub fn image_cost_bytes(self) -> u64 {
        JOB_BYTES + self.image_bytes
    }
}

/// Whether the images that are due would cover the deltas up to `end`.
pub fn are_images_due<'a>(strata: impl Strata<'a>, end: Lsn, demand: Demand) -> bool {
    let reaches = |deltas: &[Stratum]| deltas.last().is_some_and(|it| it.end() >= end);
    matches!(flatten_top(strata, demand), Some(Plan::Image { deltas, .. }) if reaches(&deltas))
}

/// Whether an image at or below the horizon covers the deltas up to `end`.
pub fn is_garbage<'a>(strata: impl Strata<'a>, end: Lsn, horizon: Lsn) -> bool {
    strata.take_while(|it| it.end() <= horizon).any(|it| !is_delta(it) && it.end() >= end)
}

/// As [`plan`], but reading nothing at or below `damaged`.
pub fn plan_around<'a>(
    strata: impl Strata<'a>,
    horizon: Lsn,
    layer_bytes: u64,
    demand: Demand,
    damaged: Place,
) -> Option<Plan> {
    let sound = strata.clone().filter(move |stratum| Place::of(stratum) > damaged);
    let top = Interval::top(sound.clone().rev());
    // Images need all that lies under them, down to the images before.
    let flatten = || match top.base {
        Some(_) => flatten_top(sound.clone(), demand),
        None if top.deltas.len() < demand.depth => None,
        None => top.merge_similar().or_else(|| top.merge_pair()),
    };
    collect(strata, horizon)
        .or_else(flatten)
        .or_else(|| merge_small(sound.clone(), horizon, layer_bytes, LONG_HISTORY))
}

/// The strata, newest first, that compaction can keep few although it has met damage up to `damaged`.
pub fn above_damage<'a>(
    strata: impl Strata<'a>,
    damaged: Option<Place>,
) -> impl Iterator<Item = &'a Stratum> {
    strata.rev().take_while(move |it| damaged.is_none_or(|at| at < Place::of(it) && !is_full(it)))
}

/// The next job towards images at `tip` and nothing expired, whatever that costs.
pub fn plan_thorough<'a>(
    strata: impl Strata<'a>,
    horizon: Lsn,
    tip: Lsn,
    layer_bytes: u64,
) -> Option<Plan> {
    let top = Interval::top(strata.clone().rev().skip_while(|stratum| stratum.end() > tip));
    collect(strata.clone(), horizon)
        .or_else(|| Interval::expired(strata.clone(), horizon).image())
        .or_else(|| top.image())
        .or_else(|| merge_small(strata, horizon, layer_bytes, 0))
}

/// A merge of up to `most_bytes` of deltas above `floor`, which can run beside a long job below it.
/// It waits until the tenant is very deep, since the next images would cover those deltas for far less.
pub fn plan_above<'a>(
    strata: impl Strata<'a>,
    floor: Lsn,
    most_bytes: u64,
    demand: Demand,
) -> Option<Plan> {
    let very_deep = 4 * demand.depth;
    let depth = strata.clone().rev().take(very_deep).take_while(|it| is_delta(it)).count();
    let top = Interval::top(strata.rev().take_while(|stratum| stratum.start() >= floor));
    let is_due = depth == very_deep && top.deltas.len() >= demand.depth;
    is_due.then(|| top.merge_within(most_bytes))?
}

/// Deltas, oldest first, and the image under them.
struct Interval<'a> {
    base: Option<&'a Stratum>,
    deltas: Vec<&'a Stratum>,
}

impl<'a> Interval<'a> {
    fn top(downward: impl Iterator<Item = &'a Stratum>) -> Self {
        let mut downward = downward.peekable();
        let mut deltas: Vec<_> =
            std::iter::from_fn(|| downward.next_if(|it| is_delta(it))).collect();
        deltas.reverse();
        Interval { base: downward.next(), deltas }
    }

    /// The deltas at the bottom that end at or below the horizon.
    fn expired(strata: impl Strata<'a>, horizon: Lsn) -> Self {
        let mut upward = strata.peekable();
        let base = upward.next_if(|stratum| !is_delta(stratum));
        let deltas = upward.take_while(|stratum| is_delta(stratum) && stratum.end() <= horizon);
        Interval { base, deltas: deltas.collect() }
    }

    fn base_bytes(&self) -> u64 {
        self.base.map_or(0, Stratum::bytes)
    }

    fn sizes(&self) -> TopSizes {
        let batch = &self.deltas[..self.deltas.len().min(MAX_INPUTS)];
        TopSizes { image_bytes: self.base_bytes(), delta_bytes: bytes(batch) }
    }

    /// A tenant's first images would mostly copy a delta that is over twice all its others, as an
    /// import is. So that delta counts as the images that are there already.
    fn sizes_above_import(&self) -> TopSizes {
        let sizes = self.sizes();
        let largest = self.deltas.iter().take(MAX_INPUTS).map(|it| it.bytes()).max().unwrap_or(0);
        let others = sizes.delta_bytes - largest;
        match self.base.is_none() && largest > JOB_BYTES + 2 * others {
            true => TopSizes { image_bytes: largest, delta_bytes: others },
            false => sizes,
        }
    }

    fn image(&self) -> Option<Plan> {
        self.image_of(MAX_INPUTS)
    }

    /// The oldest deltas, which the tails do not cover.
    fn without_tails(&self, demand: Demand) -> &[&'a Stratum] {
        let lacks_them = |it: &&Stratum| demand.tails_start.is_none_or(|start| it.start() < start);
        &self.deltas[..self.deltas.partition_point(lacks_them)]
    }

    /// Tails give images only at the tip. If they fail, the job scans with smaller windows.
    ///
    /// If the tails lack the oldest deltas and cover many more, a first job ends where the tails begin. So
    /// what has to be scanned does not grow with the backlog.
    fn image_for(&self, demand: Demand) -> Option<Plan> {
        let scanned = self.without_tails(demand).len();
        let spared_bytes = bytes(&self.deltas[scanned..]);
        self.image_of(match scanned {
            0 if self.deltas.len() <= 4 * MAX_INPUTS => usize::MAX,
            1.. if spared_bytes >= 2 * self.sizes().image_cost_bytes() => scanned.min(MAX_INPUTS),
            _ => MAX_INPUTS,
        })
    }

    fn image_of(&self, most_deltas: usize) -> Option<Plan> {
        let deltas = owned(&self.deltas[..self.deltas.len().min(most_deltas)]);
        (!deltas.is_empty()).then(|| Plan::Image { base: self.base.cloned(), deltas })
    }

    fn merge_similar(&self) -> Option<Plan> {
        self.merge_within(u64::MAX)
    }

    /// The cheapest two neighbours above the full deltas, if very many lie there.
    fn merge_pair(&self) -> Option<Plan> {
        let deltas =
            self.deltas.rsplit(|it| is_full(it)).next().filter(|it| it.len() >= MAX_DEPTH)?;
        Plan::merge(deltas.windows(2).min_by_key(|pair| bytes(pair))?)
    }

    /// A merge of up to `most_bytes`. With [`MAX_DEPTH`] deltas or more, their sizes need not be similar.
    fn merge_within(&self, most_bytes: u64) -> Option<Plan> {
        let newest = &self.deltas[self.deltas.len().saturating_sub(MAX_INPUTS)..];
        let sizes: Vec<u64> = newest.iter().map(|stratum| stratum.bytes()).collect();
        let merge = |run: Range<usize>| {
            Plan::merge(&newest[run]).filter(|plan| plan.input_bytes() <= most_bytes)
        };
        let cheapest = || cheapest_run(&sizes).filter(|_| sizes.len() >= MAX_DEPTH);
        similar_run(&sizes).and_then(merge).or_else(|| merge(cheapest()?))
    }
}

fn collect<'a>(strata: impl Strata<'a>, horizon: Lsn) -> Option<Plan> {
    let mut expired = Vec::new();
    let (mut under_an_image, mut layers) = (0, 0);
    for stratum in strata.take_while(|stratum| stratum.end() <= horizon) {
        if !is_delta(stratum) {
            under_an_image = expired.len();
            if under_an_image >= SEARCHED || layers >= COLLECTED_LAYERS {
                break;
            }
        }
        expired.push(stratum);
        layers += stratum.tiles().len();
    }
    (under_an_image > 0).then(|| Plan::Collect(owned(&expired[..under_an_image])))
}

/// The job that memory or readers ask for.
fn demanded(top: &Interval, demand: Demand) -> Option<Plan> {
    let rewritten_bytes = top.sizes().without(demand.shared_bytes).image_bytes;
    // A layer that is shared is neither read nor written.
    let spared_bytes = 2 * (top.base_bytes() - rewritten_bytes);
    let is_due = |image: &Plan| {
        demand.wants_images || demand.has_paid_for(image.cost_bytes() - spared_bytes)
    };
    // Only images bring the tails back, so a merge must be far cheaper to go before them.
    let is_cheap = |merge: &Plan| 3 * merge.input_bytes() < rewritten_bytes;
    let is_paid = |merge: &Plan| demand.has_paid_for(merge.cost_bytes());
    (top.image_for(demand).filter(is_due))
        .or_else(|| top.merge_similar().filter(|merge| is_cheap(merge) && is_paid(merge)))
}

fn flatten_top<'a>(strata: impl Strata<'a>, demand: Demand) -> Option<Plan> {
    let top = Interval::top(strata.rev());
    let sizes @ TopSizes { image_bytes, delta_bytes } = top.sizes_above_import();
    let is_deep = top.deltas.len() >= demand.depth;
    let is_heavy = top.deltas.len() >= LEAST_INPUTS
        && delta_bytes / DELTAS_PER_IMAGE >= sizes.image_cost_bytes();
    if is_heavy || is_deep && 2 * delta_bytes >= image_bytes {
        return top.image_for(demand);
    }
    if let plan @ Some(_) = demanded(&top, demand) {
        return plan;
    }
    if !is_deep {
        return None;
    }
    // Images would soon follow such a merge of a backlog, and its cuts can cost more than they do.
    let is_futile = |merge: &Plan| {
        merge.inputs().count() >= 2 * LEAST_INPUTS && 3 * merge.input_bytes() >= image_bytes
    };
    match top.merge_similar() {
        Some(merge) if is_futile(&merge) => top.image(),
        Some(merge) => Some(merge),
        None => top.image().filter(|_| top.deltas.len() >= MAX_DEPTH),
    }
}

fn fold<'a>(strata: impl Strata<'a>, horizon: Lsn) -> Option<Plan> {
    let expired = Interval::expired(strata.clone(), horizon);
    // While the horizon is still moving, it may soon pass an image that is there already.
    let all_expired = strata.clone().next_back()?.end() <= horizon;
    let worthwhile = if all_expired { expired.base_bytes() / 2 } else { expired.base_bytes() * 2 };
    let freed = bytes(&expired.deltas);
    let retained = || strata.clone().skip_while(|it| it.end() <= horizon).take(SEARCHED);
    let can_wait = || {
        retained().any(|it| !is_delta(it))
            && freed <= 2 * retained().map(Stratum::bytes).sum::<u64>()
    };
    let dropped_pages =
        expired.deltas.iter().map(|it| it.dropped_pages()).fold(0, u64::saturating_add);
    let tolerated_pages =
        if all_expired { 0 } else { expired.base_bytes() / 4 / PAGE_BYTES as u64 };
    expired
        .image()
        .filter(|_| dropped_pages > tolerated_pages || freed >= worthwhile && !can_wait())
}

/// While the horizon keeps the history to `long_history` strata and to less than [`LASTING_INTERVALS`],
/// only files that cost less than a job are small. With a `long_history` of 0, no merge is put off.
fn merge_small<'a>(
    strata: impl Strata<'a>,
    horizon: Lsn,
    layer_bytes: u64,
    long_history: usize,
) -> Option<Plan> {
    let is_long = horizon == Lsn(0) || strata.clone().nth(long_history).is_some();
    // What the horizon has reached is about to go anyway.
    let under_newest_image = strata.rev().skip_while(|stratum| is_delta(stratum)).skip(1);
    let retained = under_newest_image.take_while(|stratum| stratum.start() >= horizon);
    let mut history: Vec<&Stratum> = retained.take(SEARCHED).collect();
    history.reverse();

    let intervals: Vec<&[&Stratum]> = history.split_inclusive(|it| !is_delta(it)).collect();
    let size = |interval: &[&Stratum]| {
        interval.iter().filter(|it| is_delta(it)).map(|it| it.bytes()).sum::<u64>()
    };
    let is_large = |interval: &&[&Stratum]| {
        let images = interval.last().filter(|it| !is_delta(it)).map_or(0, |it| it.bytes());
        !(1..images.max(layer_bytes / 2)).contains(&size(interval))
    };

    let end = history.last()?.end().0;
    let lasts = end - intervals.last()?[0].start().0 <= (end - horizon.0) / LASTING_INTERVALS;
    let small_bytes = (layer_bytes / 8).min(if is_long || lasts { u64::MAX } else { JOB_BYTES });
    // Small intervals in a row are about to be merged with each other, which would write their files
    // once more. So those wait, unless they have files that cost less than a job.
    let can_wait = |interval: &&&[&Stratum]| {
        !is_large(interval) && interval.iter().all(|it| !is_delta(it) || it.bytes() >= JOB_BYTES)
    };
    let waiting = intervals.iter().rev().take(LEAST_INPUTS).take_while(can_wait).count();
    let settled_end = match waiting {
        2.. if long_history > 0 => intervals[intervals.len() - waiting][0].start(),
        _ => Lsn(end),
    };
    let is_small = |stratum: &&Stratum| {
        is_delta(stratum) && stratum.bytes() < small_bytes && stratum.end() <= settled_end
    };
    let runs = history.rsplit(|it| !is_small(it));
    let mut runs = runs.map(|run| &run[first_for_one_merge(run.chunks(1))..]);
    if let Some(merge) = runs.find(|run| run.len() > 1).and_then(Plan::merge) {
        return Some(merge);
    }

    intervals.rsplit(is_large).find_map(|small| {
        let small = &small[first_for_one_merge(small.iter().copied())..];
        let run = similar_run(&small.iter().map(|interval| size(interval)).collect::<Vec<_>>())?;
        let mut strata = small[run].concat();
        strata.pop_if(|last| !is_delta(last));
        Plan::merge(&strata)
    })
}

/// The first of the newest `groups` that have few enough strata and runs for one merge.
fn first_for_one_merge<'a>(
    mut groups: impl DoubleEndedIterator<Item = &'a [&'a Stratum]> + ExactSizeIterator,
) -> usize {
    let (mut strata, mut runs) = (0, 0);
    let too_many = groups.rposition(|group| {
        (strata, runs) = (strata + group.len(), runs + page_runs(group));
        strata > MAX_INPUTS || runs > MAX_PAGE_RUNS
    });
    too_many.map_or(0, |at| at + 1)
}

/// The longest run, as late as possible, of at least [`LEAST_INPUTS`] sizes of which none is over a third
/// of their sum. Merging such runs at least triples the file that a byte is in, every time.
fn similar_run(sizes: &[u64]) -> Option<Range<usize>> {
    (LEAST_INPUTS..=sizes.len()).rev().find_map(|end| {
        let (mut sum, mut largest, mut longest) = (0, 0, None);
        for start in (0..end).rev() {
            sum += sizes[start];
            largest = sizes[start].max(largest);
            if end - start >= LEAST_INPUTS && 3 * largest <= sum {
                longest = Some(start..end);
            }
        }
        longest
    })
}

/// The [`LEAST_INPUTS`] neighbours with the least sum.
fn cheapest_run(sizes: &[u64]) -> Option<Range<usize>> {
    let runs = (LEAST_INPUTS..=sizes.len()).map(|end| end - LEAST_INPUTS..end);
    runs.min_by_key(|run| sizes[run.clone()].iter().sum::<u64>())
}

fn is_delta(stratum: &Stratum) -> bool {
    stratum.kind() == StratumKind::Delta
}

fn bytes(strata: &[&Stratum]) -> u64 {
    strata.iter().map(|stratum| stratum.bytes()).sum()
}

fn owned(strata: &[&Stratum]) -> Vec<Stratum> {
    strata.iter().copied().cloned().collect()
}

#[cfg(test)]
mod tests;
