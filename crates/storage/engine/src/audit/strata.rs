//! Compares the output of a compaction with the tables of its inputs, one range of pages at a time.
//!
//! The ranges leave no gap, from page 0 to the last that can exist, so an early end is found like any
//! other missing page. Nothing here uses the job's scan, or knows what the job has read.
//!
//! Only claims that the tables leave in doubt are settled by reading blocks. That is needed above all
//! where a branch or a restore has ended a stratum inside a run.

use std::future::ready;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use itertools::{Either, Itertools};
use tidewell_cache::TableExcerpt;
use tidewell_layer::{Layer, Run, Stratum, StratumKind, Table, Tile, Version};
use tidewell_types::{Lsn, PageNo};

use super::Unaccounted;
use super::claim::{Claim, Evidence, Taken};
use crate::compact::parts::Part;
use crate::compact::turn::{Halt, Turn, Unreadable};
use crate::shared::time_slice::TimeSlice;

/// So many claims take 640 KiB, and under 2 MiB while they are compared.
const MOST_CLAIMS: usize = 1 << 14;
/// Blocks are read at most so many at a time, which is 1 MiB.
const WINDOW_BLOCKS: u32 = 128;

pub struct StrataAudit<'a> {
    /// Oldest first. There is at least one.
    inputs: Vec<&'a Stratum>,
    /// The first page that it answers for.
    first: PageNo,
    /// The first page that has not been compared.
    next: Option<PageNo>,
    /// For the pages from there on.
    claims: Vec<Claim>,
}

impl<'a> StrataAudit<'a> {
    pub fn new(inputs: Vec<&'a Stratum>, first: PageNo) -> Self {
        StrataAudit { inputs, first, next: Some(first), claims: Vec::new() }
    }

    /// The pages that it has compared.
    pub fn into_part(self) -> Result<Part, Unaccounted> {
        match self.claims.first() {
            Some(claim) => Err(Unaccounted::Unaudited(claim.page)),
            None => Ok(Part { first: self.first, end: self.next }),
        }
    }

    /// Takes the pages that another audit has compared, which must be the next ones.
    pub fn append(&mut self, part: Part) -> Result<(), Unaccounted> {
        match std::mem::replace(&mut self.next, part.end) {
            next if next == Some(part.first) => Ok(()),
            next => Err(Unaccounted::Unaudited(next.unwrap_or(part.first))),
        }
    }

    pub fn end(&self) -> Lsn {
        self.inputs[self.inputs.len() - 1].end()
    }

    #[inline]
    pub fn note_version(&mut self, page: PageNo, lsn: Lsn) {
        match self.claims.last_mut().filter(|claim| claim.page == page) {
            Some(Claim { taken: Taken::All { versions }, newest, .. }) => {
                (*versions, *newest) = (*versions + 1, lsn);
            }
            _ => {
                let taken = Taken::All { versions: 1 };
                self.note_page(Claim { page, taken, newest: lsn, is_stored: true });
            }
        }
    }

    pub fn note_page(&mut self, claim: Claim) {
        self.claims.push(claim);
    }

    pub fn is_full(&self) -> bool {
        self.claims.len() >= MOST_CLAIMS
    }

    pub fn held_bytes(&self) -> u64 {
        size_of_val(&self.claims[..]) as u64
    }

    pub fn rewind(&mut self, page: PageNo) {
        self.claims.retain(|claim| claim.page < page);
        self.next = Some(self.next.map_or(page, |next| next.min(page)));
    }

    pub async fn compare_below(
        &mut self,
        turn: &Turn<'_>,
        output: &[Tile],
        next: Option<PageNo>,
    ) -> Result<(), Halt> {
        let Some(first) = self.next.filter(|&first| next.is_none_or(|next| first < next)) else {
            return Ok(());
        };
        let pages = first..=PageNo(next.map_or(u64::MAX, |next| next.0 - 1));
        let mut pass = Pass::new(turn, self.claims.clone());
        let mut is_cut_short = Vec::new();
        for &stratum in &self.inputs {
            is_cut_short.push(pass.add(stratum, &pages, output, Source::Tables).await?);
        }
        // A table shows most such ends, so the blocks of the other strata are seldom needed.
        for reads_all in [false, true] {
            pass = Pass::new(turn, pass.into_doubts(self.end()));
            for (&stratum, &is_cut_short) in self.inputs.iter().zip(&is_cut_short) {
                let (Some(first), Some(last)) = (pass.claims.first(), pass.claims.last()) else {
                    break;
                };
                let source = Source::Doubts { reads_blocks: reads_all || is_cut_short };
                pass.add(stratum, &(first.page..=last.page), output, source).await?;
            }
        }
        if let Some(&claim) = pass.into_doubts(self.end()).first() {
            return Err(Unaccounted::Versions(claim).into());
        }
        (self.next, self.claims) = (next, Vec::new());
        turn.table_copies.keep_from(next);
        Ok(())
    }

    pub fn finish(self, output: &Stratum) -> Result<(), Unaccounted> {
        if let Some(page) = self.next.or(self.claims.first().map(|claim| claim.page)) {
            return Err(Unaccounted::Unaudited(page));
        }
        let (first, is_merge) = (self.inputs[0], output.kind() == StratumKind::Delta);
        let is_whole = match is_merge {
            true => output.start() == first.start(),
            false => first.kind() == StratumKind::Image || first.start() == Lsn(0),
        };
        if !is_whole || output.end() != self.end() {
            return Err(Unaccounted::Positions);
        }
        let mut shared = first.spans().filter(|(pages, it)| is_shared(pages, it, output.tiles()));
        match shared.find(|(pages, layer)| is_merge || output.layer_for(*pages.end()) != *layer) {
            Some((pages, _)) => Err(Unaccounted::Misplaced(*pages.start())),
            None => Ok(()),
        }
    }
}

/// Whether `output` takes `layer` over as it is, from the first of its `pages` on.
fn is_shared(pages: &RangeInclusive<PageNo>, layer: &Layer, output: &[Tile]) -> bool {
    let found = output.binary_search_by_key(pages.start(), |tile| tile.first_page);
    found.is_ok_and(|at| output[at].layer.id == layer.id)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    /// Every page of the tables must have a claim.
    Tables,
    /// Only the pages in doubt have one.
    Doubts { reads_blocks: bool },
}

/// Gathers the evidence for some claims.
struct Pass<'a> {
    turn: &'a Turn<'a>,
    claims: Vec<Claim>,
    evidence: Vec<Evidence>,
    slice: TimeSlice,
}

impl<'a> Pass<'a> {
    fn new(turn: &'a Turn<'a>, claims: Vec<Claim>) -> Self {
        let evidence = vec![Evidence::default(); claims.len()];
        Pass { turn, claims, evidence, slice: TimeSlice::default() }
    }

    fn into_doubts(mut self, end: Lsn) -> Vec<Claim> {
        let mut evidence = self.evidence.iter();
        self.claims.retain(|claim| evidence.next().is_none_or(|it| !it.bears_out(claim, end)));
        self.claims
    }

    /// Takes what `stratum` has of `pages`, and tells whether some run begins above its end.
    async fn add(
        &mut self,
        stratum: &Stratum,
        pages: &RangeInclusive<PageNo>,
        output: &[Tile],
        source: Source,
    ) -> Result<bool, Halt> {
        let (turn, is_image) = (self.turn, stratum.kind() == StratumKind::Image);
        let spans = stratum.spans().skip_while(|(span, _)| span.end() < pages.start());
        let spans = spans.take_while(|(span, _)| span.start() <= pages.end());
        let spans =
            Vec::from_iter(spans.filter(|it| !(is_image && is_shared(&it.0, it.1, output))));
        let has_later_ranges = source == Source::Tables && *pages.end() < PageNo(u64::MAX);
        let load = |at: usize| {
            let (layer, cache) = (spans[at].1, &turn.attachment.context.cache);
            match turn.table_copies.get(layer) {
                Some(copy) => ready(Ok(Either::Left(copy))).boxed(),
                None => turn
                    .load(layer, move || cache.table_for_scan(layer))
                    .inspect_ok(move |table| {
                        if has_later_ranges {
                            turn.table_copies.offer(layer, table);
                        }
                    })
                    .map_ok(Either::Right)
                    .boxed(),
            }
        };
        let ahead = turn.buffers.layers_ahead.max(1);
        let mut tables = stream::iter(0..spans.len()).map(load).buffered(ahead);
        let mut is_cut_short = false;
        for (span, layer) in &spans {
            let table = tables.next().await.expect("each span has a table")?;
            let table: &Table = table.as_ref().either(|copy| &**copy, |cached| &***cached);
            turn.note_progress();
            turn.note_page();
            let span = *span.start().max(pages.start())..=*span.end().min(pages.end());
            let mut at = self.claims.partition_point(|claim| claim.page < *span.start());
            let mut to_read = Vec::new();
            for run in table.runs_of(span) {
                self.slice.spend(1).await;
                if run.first_lsn > stratum.end() {
                    is_cut_short = true;
                    continue;
                }
                while self.claims.get(at).is_some_and(|claim| claim.page < run.page) {
                    at += 1;
                }
                match (self.claims.get(at).filter(|claim| claim.page == run.page), source) {
                    (None, Source::Tables) => return Err(Unaccounted::MissingPage(run.page).into()),
                    (None, _) => {}
                    (Some(_), Source::Doubts { reads_blocks: true }) if !is_image => {
                        to_read.extend((to_read.last() != Some(&at)).then_some(at));
                    }
                    (Some(claim), _) => self.evidence[at].add(claim, stratum, run),
                }
            }
            if !to_read.is_empty() {
                Box::pin(self.add_blocks(stratum, layer, &to_read)).await?;
            }
        }
        Ok(is_cut_short)
    }

    /// Takes each version that `layer` has for the claims at `wanted`, as a run of its own.
    async fn add_blocks(
        &mut self,
        stratum: &Stratum,
        layer: &Arc<Layer>,
        wanted: &[usize],
    ) -> Result<(), Unreadable> {
        let (turn, context) = (self.turn, &self.turn.attachment.context);
        let table = &turn.load(layer, || context.cache.table_for_scan(layer)).await?;
        let pages = wanted.iter().map(|&at| self.claims[at].page);
        let blocks = pages.flat_map(|page| table.blocks_of(page..=page)).map(|at| at..at + 1);
        let windows = Vec::from_iter(blocks.coalesce(|first, next| {
            let fits = next.end - first.start <= WINDOW_BLOCKS;
            if fits { Ok(first.start..next.end) } else { Err((first, next)) }
        }));
        let (mut scratch, corrupt) = (Vec::new(), |why| Unreadable::corrupt(layer, why));
        for window in windows {
            context.metrics.audit_reads.inc();
            let excerpt = TableExcerpt::new(table, window.clone());
            let load = || context.cache.blocks_for_scan(layer, &excerpt, window.clone());
            for block in turn.load(layer, load).await? {
                turn.note_progress();
                let mut versions = block.versions(&mut scratch).map_err(corrupt)?;
                while let Some(version) = versions.try_next().map_err(corrupt)? {
                    self.slice.spend(1).await;
                    let Version { page, lsn, record } = version;
                    let found = wanted.binary_search_by_key(&page, |&at| self.claims[at].page);
                    if let Some(at) = found.ok().filter(|_| lsn <= stratum.end()) {
                        let is_base = record.is_base(&*context.redo);
                        let run =
                            Run { page, first_lsn: lsn, records: 1, is_base, opens_block: false };
                        self.evidence[wanted[at]].add(&self.claims[wanted[at]], stratum, run);
                    }
                }
            }
        }
        Ok(())
    }
}
