//! Makes up log. A lost, repeated or misplaced entry nearly always changes some page.

use bytes::Bytes;
use tidewell_types::{Change, DatedEntry, Entry, LogEntry, Lsn, MAX_PARTS, PAGE_BYTES, PageNo};

use crate::dice::{self, chance, index, number, one_of, scale};
use crate::plan::{Build, Dating, TenantPlan};
use crate::tally::count;
use crate::world;

/// A few entries that follow `last`.
pub fn compose(plan: &TenantPlan, mut last: Lsn) -> Vec<DatedEntry> {
    let entry = |_| {
        let mut changes = changes(plan, last);
        while plan.has_drops && chance(0.04) {
            count("reached: an entry had a drop");
            let (first, other) = (one_of(&plan.pages), one_of(&plan.pages));
            let last_page = if other < first { one_of(&[first, PageNo(u64::MAX)]) } else { other };
            changes.insert(index(..=changes.len()), (first, Change::Drop { last_page }));
        }
        last.0 += scale(40);
        let unix_ms = match plan.dating {
            Dating::Server => None,
            Dating::ErraticWriter if chance(0.05) => {
                Some(world::unix_ms() + scale(4000) - scale(4000))
            }
            Dating::Writer | Dating::ErraticWriter => Some(world::unix_ms()),
        };
        DatedEntry { entry: Entry { lsn: last, changes }, unix_ms }
    };
    (0..scale(4)).map(entry).collect()
}

/// One entry that follows `last` and ascends by page, and the parts that it has with this `part_bytes`.
pub fn compose_in_parts(
    plan: &TenantPlan,
    last: Lsn,
    part_bytes: usize,
) -> (DatedEntry, Vec<DatedEntry>) {
    let mut entries = compose(plan, last);
    let mut whole = entries.remove(0);
    whole.entry.changes.extend(entries.into_iter().flat_map(|other| other.entry.changes));
    whole.entry.changes.sort_by_key(|&(page, _)| page);
    whole.entry.changes.truncate(MAX_PARTS.into());
    let empty = DatedEntry { entry: Entry { lsn: whole.lsn(), changes: Vec::new() }, ..whole };
    let mut parts = vec![empty.clone()];
    let mut last_dropped = None;
    for of_page in whole.entry.changes.chunk_by(|a, b| a.0 == b.0) {
        if Some(of_page[0].0) > last_dropped
            && parts
                .last()
                .is_some_and(|it| !it.entry.changes.is_empty() && it.encoded_bytes() >= part_bytes)
        {
            parts.push(empty.clone());
        }
        parts.last_mut().expect("there is one").entry.changes.extend_from_slice(of_page);
        for (_, change) in of_page {
            if let &Change::Drop { last_page } = change {
                last_dropped = last_dropped.max(Some(last_page));
            }
        }
    }
    (whole, parts)
}

fn changes(plan: &TenantPlan, last: Lsn) -> Vec<(PageNo, Change)> {
    let every_page =
        |change: &dyn Fn() -> Change| plan.pages.iter().map(|&page| (page, change())).collect();
    match plan.build {
        Build::Bulky(_) if last.0 == 0 => every_page(&noise),
        Build::Churning if last.0 == 0 || chance(0.15) => every_page(&noise),
        Build::Growing => {
            let begun = plan.begun_by(last);
            vec![(one_of(begun), any_change()), (begun[begun.len() - 1], small_change())]
        }
        Build::Fragmented if last.0 == 0 || chance(0.04) => every_page(&small_change),
        Build::Hostile if chance(0.4) => {
            count("reached: an entry had thousands of changes");
            let pages = &plan.pages[..one_of(&[1, 2, plan.pages.len()]).min(plan.pages.len())];
            (0..number(1000..5000)).map(|_| (one_of(pages), tiny_change())).collect()
        }
        // Enough for the server to cut the page's chain.
        _ if chance(0.02) => {
            (0..number(50..150)).map(|_| (plan.pages[0], small_change())).collect()
        }
        _ => (0..scale(5)).map(|_| (one_of(&plan.pages), any_change())).collect(),
    }
}

fn any_change() -> Change {
    match chance(0.15) {
        true => Change::Image { data: data(PAGE_BYTES, one_of(&[0, 100, PAGE_BYTES, PAGE_BYTES])) },
        false => small_change(),
    }
}

/// An image that does not compress.
pub fn noise() -> Change {
    Change::Image { data: data(PAGE_BYTES, PAGE_BYTES) }
}

fn small_change() -> Change {
    let length = scale(if chance(0.05) { 4000 } else { 60 }) as usize;
    let offset = |length| one_of(&[0, PAGE_BYTES - length, index(..=PAGE_BYTES - length)]) as u16;
    match number(0..3) {
        0 => Change::Patch { offset: offset(length), data: data(length, length) },
        1 => Change::Shift { offset: offset(length), data: data(length, length) },
        _ => Change::Add { offset: offset(8), value: number(..) },
    }
}

/// Every addition counts, and a shift makes their order matter.
fn tiny_change() -> Change {
    match number(0..20) {
        0 => Change::Shift { offset: index(..64) as u16, data: data(1, 1) },
        1..10 => Change::Patch { offset: 0, data: Bytes::new() },
        _ => Change::Add { offset: index(..64) as u16, value: number(..) },
    }
}

/// Only the start is random, so that some of it compresses.
fn data(length: usize, random: usize) -> Bytes {
    let mut data = vec![0; length];
    dice::fill(&mut data[..random]);
    data.into()
}
