//! What every read should answer, worked out with none of the server's redo or storage code.

use std::collections::BTreeMap;

use fastrand::Rng;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo};

/// The changes of one entry.
pub type Changes = Vec<(PageNo, Change<Vec<u8>>)>;

/// Every change that was ever made to each page.
#[derive(Clone, Default)]
pub struct Model(BTreeMap<PageNo, VersionList>);

type VersionList = Vec<(Lsn, Change<Vec<u8>>)>;

impl Model {
    pub fn push(&mut self, entry: Entry<Vec<u8>>) {
        for (page, change) in entry.changes {
            if let Change::Drop { last_page } = change {
                self.0
                    .range_mut(page..=last_page)
                    .for_each(|(_, it)| it.push((entry.lsn, change.clone())));
            } else {
                self.0.entry(page).or_default().push((entry.lsn, change));
            }
        }
    }

    /// Forgets what lies above `lsn`. The pages stay known, so they are still checked.
    pub fn rewind(&mut self, lsn: Lsn) {
        self.0.values_mut().for_each(|changes| changes.retain(|&(at, _)| at <= lsn));
    }

    pub fn pages(&self) -> Vec<PageNo> {
        self.0.keys().copied().collect()
    }

    /// The positions at which `page` changed.
    pub fn positions(&self, page: PageNo) -> impl Iterator<Item = Lsn> {
        self.0.get(&page).into_iter().flatten().map(|&(lsn, _)| lsn)
    }

    /// The pages that were written above `after` and up to `through`, or that lost contents to a drop.
    pub fn changed(&self, after: Lsn, through: Lsn) -> Vec<PageNo> {
        let has_changed = |&(&page, changes): &(&PageNo, &VersionList)| {
            changes.iter().filter(|&&(lsn, _)| after < lsn && lsn <= through).any(|(_, change)| {
                !matches!(change, Change::Drop { .. }) || self.page(page, after) != [0; PAGE_BYTES]
            })
        };
        self.0.iter().filter(has_changed).map(|(&page, _)| page).collect()
    }

    pub fn page(&self, page: PageNo, lsn: Lsn) -> Vec<u8> {
        self.replay(page)(lsn)
    }

    /// A function that gives `page` as of each of a rising sequence of positions.
    pub fn replay(&self, page: PageNo) -> impl FnMut(Lsn) -> Vec<u8> {
        let mut changes = self.0.get(&page).into_iter().flatten().peekable();
        let mut contents = vec![0; PAGE_BYTES];
        move |lsn| {
            while let Some((_, change)) = changes.next_if(|&&(at, _)| at <= lsn) {
                apply(change, &mut contents);
            }
            contents.clone()
        }
    }
}

fn apply(change: &Change<Vec<u8>>, page: &mut Vec<u8>) {
    match change {
        Change::Image { data } => page.clone_from(data),
        Change::Drop { .. } => page.fill(0),
        Change::Patch { offset, data } => {
            let at = usize::from(*offset);
            page.splice(at..at + data.len(), data.iter().copied());
        }
        Change::Add { offset, value } => {
            let mut carry = 0;
            for (byte, addend) in page[usize::from(*offset)..].iter_mut().zip(value.to_le_bytes()) {
                let sum = u16::from(*byte) + u16::from(addend) + carry;
                (*byte, carry) = (sum as u8, sum >> 8);
            }
        }
        Change::Shift { offset, data } => {
            let at = usize::from(*offset);
            page.splice(at..at, data.iter().copied());
            page.truncate(PAGE_BYTES);
        }
    }
}

fn noise(random: &mut Rng, bytes: usize) -> Vec<u8> {
    let mut data = vec![0; bytes];
    random.fill(&mut data);
    data
}

/// An image that does not compress.
pub fn image(random: &mut Rng) -> Change<Vec<u8>> {
    Change::Image { data: noise(random, PAGE_BYTES) }
}

/// A small change that is not an image. Most lie close together, so that their order shows.
pub fn delta(random: &mut Rng) -> Change<Vec<u8>> {
    let length = random.usize(..40);
    let offset = match random.u8(..8) {
        0 => PAGE_BYTES - length.max(8),
        1 => random.usize(..PAGE_BYTES - 40),
        _ => random.usize(..32),
    } as u16;
    match random.u8(..4) {
        0 => Change::Patch { offset, data: noise(random, length) },
        1 => Change::Add { offset, value: random.u64(..) },
        _ => Change::Shift { offset, data: noise(random, length) },
    }
}

/// Any change. An image of zeros is among them, because image layers leave such pages out.
pub fn any_change(random: &mut Rng) -> Change<Vec<u8>> {
    match random.u8(..16) {
        0 => Change::Image { data: vec![0; PAGE_BYTES] },
        1..4 => image(random),
        _ => delta(random),
    }
}
