//! A tenant's *tails*: for each page, the records above its newest base in the layers.
//!
//! A page's records are spread over many deltas, and each delta would cost a read of the disk. With
//! the tails in memory, a page needs only its base, however many deltas there are.
//!
//! [`Tails`] is immutable, and covers one stretch of the log for every page. A new version shares the
//! page ranges and the groups that have not changed.

mod group;
mod load;
#[cfg(all(test, not(feature = "loom")))]
mod tests;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use tidewell_layer::Version;
use tidewell_resources::{Charge, Meter, PrefetchBatch};
use tidewell_types::{Lsn, PageNo, Record};

pub use self::group::{DamagedTail, Tail};
use self::group::{GROUP_PAGES, Group, TailWriter};
pub use self::load::TailsBuilder;
use crate::memtable::{ChainTooLong, Memtable, VersionList};

/// A page range has this many groups, and so 1,024 pages.
const RANGE_GROUPS: u64 = 32;
/// A longer tail is left to the layers. A chain that is cut in time fits, unless its records are large.
const MAX_TAIL_BYTES: usize = 16 << 10;
/// A cached base that is being read is packed anew whenever its tail has grown by this much, or by this many records.
/// That keeps a packed answer shorter than its page.
const REBASE_BYTES: usize = 2 << 10;
const REBASE_RECORDS: usize = 48;
/// Writing this much takes a few hundred microseconds.
const BYTES_PER_TURN: usize = 128 << 10;

/// See the module's description.
#[derive(Clone)]
pub struct Tails {
    /// They know of every change above the start of this stretch, up to and including its end.
    stretch: Range<Lsn>,
    ranges: BTreeMap<u64, Arc<PageRange>>,
    bytes: u64,
    meter: Meter,
}

#[derive(Clone)]
struct PageRange {
    groups: [Option<Arc<Group>>; RANGE_GROUPS as usize],
    _memory: Arc<Charge>,
}

/// Tails that have taken in a memtable.
pub struct Extended<'a> {
    pub tails: Tails,
    /// The pages whose cached bases should be replaced, because of a new anchor or a long tail.
    pub to_rebase: Vec<(PageNo, VersionList<'a>)>,
}

impl Tails {
    /// Tails that begin and end at `lsn`. Their memory will count against `meter`.
    pub fn empty(lsn: Lsn, meter: Meter) -> Tails {
        Tails { stretch: lsn..lsn, ranges: BTreeMap::new(), bytes: 0, meter }
    }

    pub fn emptied_at(&self, lsn: Lsn) -> Tails {
        Tails::empty(lsn, self.meter.clone())
    }

    pub fn start(&self) -> Lsn {
        self.stretch.start
    }

    pub fn end(&self) -> Lsn {
        self.stretch.end
    }

    /// The memory of their groups.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn of(&self, page: PageNo) -> Result<Tail<'_>, DamagedTail> {
        let (number, slot) = place_of(page);
        Tail::check(page, self.group(number).map_or(&[], |group| group.encoded(slot)))
    }

    /// Hints that the tail of `page` will be read soon. The steps count from 0, and each needs what the
    /// one before has asked for. Those after the fourth do nothing.
    #[inline]
    pub fn prefetch(&self, page: PageNo, step: usize, batch: &mut PrefetchBatch) {
        let (number, slot) = place_of(page);
        let range = || self.ranges.get(&(number / RANGE_GROUPS)).into_iter();
        let group = || self.group(number).into_iter();
        match step {
            0 => batch.add(self),
            1 => range().for_each(|it| batch.add(&it.groups[(number % RANGE_GROUPS) as usize])),
            2 => group().for_each(|group| batch.add(group)),
            3 => group().for_each(|group| batch.add(group.encoded(slot))),
            _ => {}
        }
    }

    /// Notes what a search for any page of a small tenant looks at.
    pub fn add_parts_to(&self, batch: &mut PrefetchBatch) {
        batch.add(self);
        if let Some((number, range)) = self.ranges.first_key_value() {
            batch.add_at(std::ptr::from_ref(number).addr().min(std::ptr::from_ref(range).addr()), 192);
            batch.add_at(Arc::as_ptr(range).addr(), 64);
        }
    }

    /// Those of `pages` that have changed, in order.
    pub fn changed(&self, pages: RangeInclusive<PageNo>) -> impl Iterator<Item = PageNo> + Send {
        let (first, last) = pages.into_inner();
        let changed = self.groups_from(place_of(first).0).flat_map(|(number, group)| {
            let slots = (0..GROUP_PAGES).filter(move |&slot| !group.encoded(slot).is_empty());
            slots.map(move |slot| page_at(number, slot))
        });
        changed.skip_while(move |&page| page < first).take_while(move |&page| page <= last)
    }

    /// With the changes of a frozen memtable. `None` if that does not continue them, or once the tails
    /// of all tenants take more than `limit_bytes`.
    pub async fn extended<'a, Pause: Future<Output = ()>>(
        &self,
        layer: &'a Memtable,
        limit_bytes: u64,
        give_way: impl Fn() -> Pause,
    ) -> Option<Extended<'a>> {
        let end = layer
            .end()
            .filter(|_| layer.start() == self.end() && self.meter.bytes() < limit_bytes)?;
        let mut tails = Tails { stretch: self.start()..end, ..self.clone() };
        let mut to_rebase = Vec::new();
        let mut buffer = Vec::new();
        let mut bytes_this_turn = 0;
        let mut sorted = layer.pages().await;
        while let Some(batch) = sorted.next_batch() {
            let mut changed = &batch[..];
            while let Some(&(first, _)) = changed.first() {
                let number = place_of(first).0;
                let old = tails.group(number);
                let group = Group::build(&mut buffer, &self.meter, |slot, out| {
                    let encoded = old.map_or(&[][..], |group| group.encoded(slot));
                    match changed.first().filter(|(page, _)| *page == page_at(number, slot)) {
                        None => out.extend_from_slice(encoded),
                        Some(&page) => {
                            layer.prefetch_after(changed);
                            changed = &changed[1..];
                            let is_due = extend_tail(out, encoded, layer, page);
                            to_rebase.extend(is_due.then_some(page));
                        }
                    }
                });
                bytes_this_turn += buffer.len() + size_of::<PageRange>();
                tails.set_group(number, group);
                if self.meter.bytes() > limit_bytes {
                    return None;
                }
                if bytes_this_turn >= BYTES_PER_TURN {
                    bytes_this_turn = 0;
                    give_way().await;
                }
            }
        }
        Some(Extended { tails, to_rebase })
    }

    /// Without the changes up to `start`, which must lie within them.
    pub async fn trimmed<Pause: Future<Output = ()>>(
        &self,
        start: Lsn,
        give_way: impl Fn() -> Pause,
    ) -> Result<Tails, DamagedTail> {
        let mut tails = Tails { stretch: start..self.end(), ..self.emptied_at(start) };
        if start == self.end() {
            return Ok(tails);
        }
        let mut buffer = Vec::new();
        let mut bytes_this_turn = 0;
        for (number, old) in self.groups_from(0) {
            let mut outcome = Ok(());
            let group = Group::build(&mut buffer, &self.meter, |slot, out| {
                let page = page_at(number, slot);
                match Tail::check(page, old.encoded(slot)) {
                    Ok(tail) => trim_tail(out, page, tail, start),
                    Err(damaged) => outcome = Err(damaged),
                }
            });
            outcome?;
            tails.set_group(number, group);
            bytes_this_turn += old.memory_bytes() as usize;
            if bytes_this_turn >= BYTES_PER_TURN {
                bytes_this_turn = 0;
                give_way().await;
            }
        }
        Ok(tails)
    }

    fn group(&self, number: u64) -> Option<&Group> {
        let range = self.ranges.get(&(number / RANGE_GROUPS))?;
        range.groups[(number % RANGE_GROUPS) as usize].as_deref()
    }

    /// The groups with their numbers, from the start of the page range that has group `first`.
    fn groups_from(&self, first: u64) -> impl Iterator<Item = (u64, &Group)> + Send {
        self.ranges.range(first / RANGE_GROUPS..).flat_map(|(number, range)| {
            let groups = (number * RANGE_GROUPS..).zip(&range.groups);
            groups.filter_map(|(number, group)| Some((number, group.as_deref()?)))
        })
    }

    fn set_group(&mut self, number: u64, group: Option<Group>) {
        let Some(group) = group else { return };
        let range = self.ranges.entry(number / RANGE_GROUPS).or_insert_with(|| {
            let memory = Arc::new(self.meter.charge(size_of::<PageRange>() as u64));
            Arc::new(PageRange { groups: Default::default(), _memory: memory })
        });
        self.bytes += group.memory_bytes();
        let place = &mut Arc::make_mut(range).groups[(number % RANGE_GROUPS) as usize];
        self.bytes -= place.replace(Arc::new(group)).map_or(0, |old| old.memory_bytes());
    }
}

impl Tail<'_> {
    /// Shows `visit` the records above the start of `stretch` and up to its end, until that fails.
    pub fn visit<E>(
        self,
        page: PageNo,
        stretch: Range<Lsn>,
        mut visit: impl FnMut(Version) -> Result<(), E>,
    ) -> Result<(), E> {
        thread_local!(static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        SCRATCH.with_borrow_mut(|scratch| {
            self.records(stretch.start, stretch.end).try_for_each(|it| {
                visit(Version { page, lsn: it.lsn, record: Record::Plain(it.plain(scratch)) })
            })
        })
    }
}

/// The number of a page's group, and its slot there.
fn place_of(page: PageNo) -> (u64, usize) {
    (page.0 / GROUP_PAGES as u64, (page.0 % GROUP_PAGES as u64) as usize)
}

fn page_at(group: u64, slot: usize) -> PageNo {
    PageNo(group * GROUP_PAGES as u64 + slot as u64)
}

/// Writes the tail that a page has after `layer`, and tells whether its cached base should be replaced.
fn extend_tail(
    out: &mut Vec<u8>,
    encoded: &[u8],
    layer: &Memtable,
    (page, history): (PageNo, VersionList),
) -> bool {
    if let Ok(Some(chain)) = layer.short_chain_in(history, Lsn(0), Lsn(u64::MAX)) {
        let anchor = chain.has_base.then(|| chain.versions[0].lsn);
        let mut writer = match anchor {
            Some(anchor) => TailWriter::begin(out, page, anchor),
            None => TailWriter::resume(out, page, encoded),
        };
        let steps =
            |it: &TailWriter| (it.bytes() / REBASE_BYTES).max(it.records() / REBASE_RECORDS);
        let steps_before = steps(&writer);
        let first = chain.versions.partition_point(|version| Some(version.lsn) <= anchor);
        let copied = layer.visit(page, &chain.versions[first..], |version| {
            writer.push(version.lsn, version.record.stored());
            if writer.bytes() <= MAX_TAIL_BYTES { Ok(()) } else { Err(ChainTooLong) }
        });
        if copied.is_ok() {
            let is_due = chain.has_base || steps(&writer) > steps_before;
            writer.finish();
            return is_due;
        }
        writer.abandon();
    }
    TailWriter::begin(out, page, layer.last_change(history)).finish();
    true
}

fn trim_tail(out: &mut Vec<u8>, page: PageNo, tail: Tail, start: Lsn) {
    let anchor = Some(tail.anchor).filter(|&anchor| anchor > start);
    let mut records = tail.records(start, Lsn(u64::MAX)).peekable();
    if anchor.is_some() || records.peek().is_some() {
        let mut writer = TailWriter::begin(out, page, anchor.unwrap_or_default());
        records.for_each(|record| writer.copy(record));
        writer.finish();
    }
}
