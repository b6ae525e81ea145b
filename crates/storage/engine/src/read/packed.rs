//! Answers with a *packed page*: the base as it is stored, and the records that the client is to apply.
//!
//! That takes only copying. A page is built instead, and sent whole, in these cases:
//!
//! - The packed page would be longer than the page, or its base is not packed.
//! - The base was replaced at or below the horizon. A client could read that version out of the answer.
//! - Two records share a position. The answer would show the middle of their entry.

use tidewell_cache::{PageCache, Stamp};
use tidewell_layer::Version;
use tidewell_types::{Lsn, Malformed, PackedPageWriter, Page, PageNo, Record};

use super::{MAX_CHAIN, Read, Step};
use crate::shared::read_metrics::ReadStats;
use crate::state::view::View;

/// Blocks of small records must be decompressed, and a packed answer is made without yielding.
const MOST_BLOCKS: usize = 8;
const MUST_BE_BUILT: Malformed = Malformed("the page cannot be sent packed");

/// Writes a packed page under those rules.
pub struct PackedAnswer<'a> {
    writer: PackedPageWriter<'a>,
    horizon: Lsn,
    last_lsn: Option<Lsn>,
}

impl<'a> PackedAnswer<'a> {
    pub fn new(view: &View, out: &'a mut Page) -> PackedAnswer<'a> {
        PackedAnswer { writer: PackedPageWriter::new(out), horizon: view.horizon, last_lsn: None }
    }

    /// Begins with the cached base of `page` as of `lsn`, which is copied straight to its place.
    pub fn copy_base(&mut self, from: &PageCache, page: PageNo, lsn: Lsn) -> Option<Stamp> {
        let base = from.copy_base(page, lsn, self.writer.room_for_base())?;
        let (bytes, stamp) = (base.packed.len(), base.stamp());
        self.writer.keep_base(bytes);
        self.last_lsn = Some(stamp.changed_at);
        Some(stamp)
    }

    /// Adds the page's next version. `None` if the page must be built instead.
    #[inline]
    pub fn push(&mut self, Version { lsn, record, .. }: Version) -> Option<()> {
        let may_be_sent = match self.last_lsn.replace(lsn) {
            None => matches!(record, Record::PackedBase(_)),
            Some(before) => lsn > self.horizon.max(before),
        };
        let r = may_be_sent.then(|| self.writer.push(record).ok()).flatten();
        if r.is_none() { tidewell_resources::x::add(if may_be_sent { 3 } else if lsn <= self.horizon { 4 } else { 5 }, 1); }
        r
    }

    pub fn finish(self) {
        self.writer.finish();
    }
}

impl Read<'_> {
    /// Writes a packed page to `out` from the blocks that have been loaded, and offers its base to the
    /// cache. `None` if the page must be built, for the answer or for the cache.
    pub(super) fn copy(&self, view: &View, lsn: Lsn, out: &mut Page) -> Option<ReadStats> {
        let (files, blocks) = self.files_and_blocks();
        if !self.found_base || blocks > MOST_BLOCKS {
            return None;
        }
        let (page, mut candidate) = (self.page, self.to_cache.clone());
        let (mut answer, mut records) = (PackedAnswer::new(view, out), 0);
        let mut push = |version: Version| {
            records += 1;
            candidate.iter_mut().for_each(|candidate| candidate.note(version));
            answer.push(version).filter(|()| records as usize <= MAX_CHAIN).ok_or(MUST_BE_BUILT)
        };
        let copied = self.steps.iter().rev().try_for_each(|step| match step {
            Step::Open(layer, chain) => layer.visit(page, &chain.versions, &mut push),
            Step::LongOpen(..) => Err(MUST_BE_BUILT),
            Step::Tail(tail, stretch) => tail.visit(page, stretch.clone(), &mut push),
            Step::File(step) => {
                step.blocks.iter().try_for_each(|block| step.visit(block, page, &mut push))
            }
        });
        self.slice.charge(records as usize);
        copied.ok()?;
        answer.last_lsn?;
        if let Some((bases, candidate)) = view.page_cache.as_ref().zip(candidate) {
            candidate.offer_base(bases, (page, lsn), answer.writer.base())?;
        }
        answer.finish();
        let (layers, waited_on_store) = (self.steps.len(), self.waited_on_store);
        Some(ReadStats { layers, files, records, waited_on_store, uncut_at: None })
    }
}
