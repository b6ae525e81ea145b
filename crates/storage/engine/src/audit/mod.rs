//! Proves that a new stratum accounts for all of its input, before anything can commit it.
//!
//! Every version enters a layer through a [`RunWriter`](crate::write::run_writer::RunWriter), which
//! shows it to its [`Audit`], and which gives no stratum unless the audit agrees. What is expected comes
//! from neither the job nor the memory that the job reads:
//!
//! | Job | Expected | Found |
//! |---|---|---|
//! | A flush, or an append that is written through | A [`Tally`] from where the append was checked | The same sum |
//! | A merge, or images from layers | Each page's versions in the inputs' tables | Each page's versions |
//! | Images from memory | Each page's records above its base, in those tables | The base's position, and the records applied |
//!
//! Only pages, positions and counts are compared, and not the bytes of records.
//! journal/auditing-new-layers.md has the reasons, the cost and the gaps.

mod claim;
pub mod planted;
mod strata;
mod table_copies;

use std::hash::BuildHasher;
use std::iter::Sum;
use std::ops::AddAssign;

use foldhash::fast::FixedState;
use tidewell_layer::{Stratum, Tile};
use tidewell_types::{Lsn, PageNo};

pub use self::claim::{Claim, Taken};
use self::strata::StrataAudit;
pub use self::table_copies::TableCopies;
use crate::compact::parts::Part;
use crate::compact::turn::{Halt, Turn};
use crate::state::attachment::Attachment;

/// How an output differs from its input. That is a bug, or faulty hardware.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Unaccounted {
    #[error("it has {} versions that sum to {:x}, where the log has {} that sum to {:x}",
        found.versions, found.sum, expected.versions, expected.sum)]
    Log { expected: Tally, found: Tally },
    #[error("it lacks page {0}")]
    MissingPage(PageNo),
    #[error("its inputs contradict {0:?}")]
    Versions(Claim),
    #[error("it has materialized page {0} at {1}, where that page has no version")]
    StrayCut(PageNo, Lsn),
    #[error("no read would find page {0} in it")]
    Misplaced(PageNo),
    #[error("it has not been compared with its inputs from page {0} on")]
    Unaudited(PageNo),
    #[error("it does not cover the positions of its inputs")]
    Positions,
}

impl Unaccounted {
    /// Logs and counts the refusal of an output, which `job` names.
    pub fn report(&self, attachment: &Attachment, job: &str) {
        let tenant = &attachment.namespace.tenant;
        tracing::error!(%tenant, job, why = %self, "refusing an output that does not account for its input");
        attachment.context.metrics.refused_outputs.inc();
    }
}

/// A multiset hash of versions, by page and position. It does not depend on their order or their
/// bytes, so a record may be packed, or replaced by the page that it makes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    versions: u64,
    sum: u64,
}

impl Tally {
    #[inline]
    pub fn add(&mut self, page: PageNo, lsn: Lsn) {
        *self += Tally { versions: 1, sum: FixedState::default().hash_one((page.0, lsn.0)) };
    }

    /// Fails unless `found` is the same.
    pub fn compare(self, found: Tally) -> Result<(), Unaccounted> {
        if self == found { Ok(()) } else { Err(Unaccounted::Log { expected: self, found }) }
    }
}

impl AddAssign for Tally {
    #[inline]
    fn add_assign(&mut self, other: Tally) {
        self.versions += other.versions;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Tally>>(tallies: I) -> Tally {
        let mut sum = Tally::default();
        tallies.for_each(|tally| sum += tally);
        sum
    }
}

/// What a version of a delta layer stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// A version of the input, or the page that it makes in its place.
    Input,
    /// The page as of the version before it, which has the same position.
    Cut,
    /// The zeros that a drop leaves of a page.
    Drop,
}

enum Input<'a> {
    Log { expected: Tally, found: Tally },
    Strata(StrataAudit<'a>),
}

/// What the audit of one [part](crate::compact::parts) of a stratum has found.
pub struct AuditedPart {
    pages: Result<Part, Unaccounted>,
    last: Option<(PageNo, Lsn)>,
}

/// The account of one new stratum.
pub struct Audit<'a> {
    input: Input<'a>,
    /// The first page of the current tile.
    floor: PageNo,
    /// The last version that was written.
    last: Option<(PageNo, Lsn)>,
    fault: Option<Unaccounted>,
}

impl<'a> Audit<'a> {
    /// For the deltas of some log, whose drops `expected` leaves out.
    pub fn of_log(expected: Tally) -> Self {
        Audit::of(Input::Log { expected, found: Tally::default() })
    }

    /// For the merge or the images of `inputs`, oldest first.
    pub fn of_strata(inputs: impl IntoIterator<Item = &'a Stratum>) -> Self {
        Audit::of_part(inputs, PageNo(0))
    }

    /// The same for the pages from `first` on.
    pub fn of_part(inputs: impl IntoIterator<Item = &'a Stratum>, first: PageNo) -> Self {
        Audit::of(Input::Strata(StrataAudit::new(Vec::from_iter(inputs), first)))
    }

    /// The verdict on the pages that it has compared, for the audit of the whole stratum.
    pub fn into_part(self) -> AuditedPart {
        let pages = match self.input {
            Input::Log { .. } => Err(Unaccounted::Positions),
            Input::Strata(strata) => strata.into_part(),
        };
        AuditedPart { pages: self.fault.map_or(pages, Err), last: self.last }
    }

    /// Takes the next part of the stratum, which has these `tiles`.
    pub fn append(&mut self, part: AuditedPart, tiles: &[Tile]) {
        tiles.first().inspect(|tile| self.note_tile(tile.first_page));
        let appended = part.pages.and_then(|pages| match &mut self.input {
            Input::Log { .. } => Err(Unaccounted::Positions),
            Input::Strata(strata) => strata.append(pages),
        });
        self.fault = self.fault.take().or(appended.err());
        self.last = self.last.max(part.last);
    }

    fn of(input: Input<'a>) -> Self {
        Audit { input, floor: PageNo(0), last: None, fault: None }
    }

    /// Notes that the next tile covers the pages from `first_page` on.
    pub fn note_tile(&mut self, first_page: PageNo) {
        if let Some((page, _)) = self.last.filter(|&(page, _)| page >= first_page) {
            self.fault = Some(Unaccounted::Misplaced(page));
        }
        self.floor = first_page;
    }

    /// Notes a version of a delta layer.
    #[inline]
    pub fn note_version(&mut self, page: PageNo, lsn: Lsn, origin: Origin) {
        match (origin, &mut self.input) {
            (Origin::Input, Input::Log { found, .. }) => found.add(page, lsn),
            (Origin::Input, Input::Strata(strata)) => strata.note_version(page, lsn),
            (Origin::Cut, _) if self.last != Some((page, lsn)) => {
                self.fault = Some(Unaccounted::StrayCut(page, lsn));
            }
            (Origin::Cut | Origin::Drop, _) => {}
        }
        self.note_written(page, lsn);
    }

    /// Notes a page of an image stratum at `lsn`.
    pub fn note_image(&mut self, claim: Claim, lsn: Lsn) {
        match &mut self.input {
            Input::Strata(strata) if lsn == strata.end() => strata.note_page(claim),
            _ => self.fault = Some(Unaccounted::Positions),
        }
        if claim.is_stored {
            self.note_written(claim.page, lsn);
        }
    }

    #[inline]
    fn note_written(&mut self, page: PageNo, lsn: Lsn) {
        if page < self.floor {
            self.fault = Some(Unaccounted::Misplaced(page));
        }
        self.last = Some((page, lsn));
    }

    /// Whether so many pages wait for [`Audit::compare_below`] that it should come before the next.
    pub fn is_due(&self) -> bool {
        matches!(&self.input, Input::Strata(strata) if strata.is_full())
    }

    /// The memory that those pages take.
    pub fn held_bytes(&self) -> u64 {
        if let Input::Strata(strata) = &self.input { strata.held_bytes() } else { 0 }
    }

    /// Compares the pages below `next`, or else all the rest, with the input strata. `tiles` are those
    /// of the output so far. It may be cancelled and repeated.
    pub async fn compare_below(
        &mut self,
        turn: &Turn<'_>,
        tiles: &[Tile],
        next: Option<PageNo>,
    ) -> Result<(), Halt> {
        match &mut self.input {
            Input::Log { .. } => Ok(()),
            Input::Strata(strata) => strata.compare_below(turn, tiles, next).await,
        }
    }

    /// Forgets the pages from `page` on, which will be written again. Log is never written in turns, and
    /// what it has twice fails the audit.
    pub fn rewind(&mut self, page: PageNo) {
        if let Input::Strata(strata) = &mut self.input {
            strata.rewind(page);
        }
        self.last = self.last.filter(|&(last, _)| last < page);
    }

    /// The verdict on the finished `output`, which should have a tile at each page of `begun`.
    pub fn finish(self, output: &Stratum, begun: &[PageNo]) -> Result<(), Unaccounted> {
        let has_tile = |page: &&PageNo| {
            output.tiles().binary_search_by_key(*page, |tile| tile.first_page).is_ok()
        };
        let lost = begun.iter().find(|page| !has_tile(page));
        if let Some(fault) = self.fault.or(lost.map(|&page| Unaccounted::MissingPage(page))) {
            return Err(fault);
        }
        match self.input {
            Input::Log { expected, found } => expected.compare(found),
            Input::Strata(strata) => strata.finish(output),
        }
    }
}
