//! The demo's log, and what its pages must be. It shares no redo code with the server.

use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, PageNo};

pub const PAGES: u64 = 256;

pub struct Model {
    log: Vec<Entry<Vec<u8>>>,
    random: fastrand::Rng,
}

impl Model {
    pub fn new() -> Model {
        Model { log: Vec::new(), random: fastrand::Rng::with_seed(1) }
    }

    pub fn tip(&self) -> Lsn {
        self.log.last().map_or(Lsn(0), |entry| entry.lsn)
    }

    /// Every page as of `lsn`: zeros, with each change up to there applied in order.
    pub fn pages_at(&self, lsn: Lsn) -> Vec<Vec<u8>> {
        let mut pages = vec![vec![0; PAGE_BYTES]; PAGES as usize];
        let entries = self.log.iter().take_while(|entry| entry.lsn <= lsn);
        for (number, change) in entries.flat_map(|entry| &entry.changes) {
            apply(change, &mut pages[number.0 as usize]);
        }
        pages
    }

    /// Makes up one more entry.
    pub fn next_entry(&mut self) -> &Entry<Vec<u8>> {
        let changes = (0..self.random.usize(1..=3)).map(|_| self.next_change()).collect();
        self.log.push(Entry { lsn: Lsn(self.tip().0 + 10), changes });
        &self.log[self.log.len() - 1]
    }

    fn next_change(&mut self) -> (PageNo, Change<Vec<u8>>) {
        let random = &mut self.random;
        let (kind, offset, value) = (random.u8(0..100), random.u16(0..8000), random.u64(..));
        let mut bytes = |count| (0..count).map(|_| random.u8(..)).collect();
        let change = match kind {
            0 => Change::Image { data: bytes(PAGE_BYTES) },
            1..60 => Change::Patch { offset, data: bytes(100) },
            60..90 => Change::Add { offset, value },
            _ => Change::Shift { offset, data: bytes(100) },
        };
        (PageNo(random.u64(0..PAGES)), change)
    }
}

fn apply(change: &Change<Vec<u8>>, page: &mut Vec<u8>) {
    let (offset, replaced, data) = match change {
        Change::Image { data } => (0, PAGE_BYTES, data.clone()),
        Change::Patch { offset, data } => (usize::from(*offset), data.len(), data.clone()),
        Change::Shift { offset, data } => (usize::from(*offset), 0, data.clone()),
        Change::Drop { .. } => unreachable!("the demo drops no pages"),
        Change::Add { offset, value } => {
            let offset = usize::from(*offset);
            let old = u64::from_le_bytes(std::array::from_fn(|byte| page[offset + byte]));
            (offset, 8, old.wrapping_add(*value).to_le_bytes().to_vec())
        }
    };
    page.splice(offset..offset + replaced, data);
    page.truncate(PAGE_BYTES);
}
