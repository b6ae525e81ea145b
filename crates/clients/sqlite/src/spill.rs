//! The pages of a transaction that has outgrown memory, in a temporary file without a name.
//!
//! Each page lies at its own offset, so the file is sparse and can be read in the order of pages.

use std::collections::{BTreeSet, HashMap};
use std::io;

use tidewell_types::{PAGE_BYTES, Page, PageNo};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::temp_file::TempFile;

pub struct Spill {
    file: TempFile,
    /// The pages that are not known to be the snapshot's.
    changed: BTreeSet<PageNo>,
    /// The hashes of the snapshot's pages, of those that were at hand. SQLite rolls back by writing
    /// the old pages again, which must not be sent as a commit of that size.
    old: HashMap<PageNo, [u8; 16]>,
    /// Random, so that nobody can prepare two pages with one hash.
    seed: u64,
}

impl Spill {
    pub fn create() -> io::Result<Spill> {
        let seed = getrandom::u64().map_err(|why| io::Error::other(why.to_string()))?;
        let (changed, old) = Default::default();
        Ok(Spill { file: TempFile::create()?, changed, old, seed })
    }

    pub fn page_count(&self) -> usize {
        self.changed.len()
    }

    /// `old` is the page in the snapshot, if it is at hand.
    pub fn write(&mut self, number: PageNo, old: Option<&Page>, new: &Page) -> io::Result<()> {
        let hash = |page: &Page| xxh3_128_with_seed(page, self.seed).to_le_bytes();
        if let Some(old) = old {
            self.old.entry(number).or_insert_with(|| hash(old));
        }
        let has_old_hash = || self.old.get(&number).is_some_and(|old| *old == hash(new));
        if old.map_or_else(has_old_hash, |old| old == new) {
            self.changed.remove(&number);
            return Ok(());
        }
        self.changed.insert(number);
        self.file.write_at(new, offset(number))
    }

    /// `None` if the snapshot has the page.
    pub fn read(&self, number: PageNo) -> io::Result<Option<Page>> {
        self.changed.contains(&number).then(|| self.read_into([0; PAGE_BYTES], number)).transpose()
    }

    /// Forgets the pages above `last`.
    pub fn truncate(&mut self, last: PageNo) {
        self.changed.split_off(&PageNo(last.0 + 1));
    }

    /// In ascending order.
    pub fn pages(&self) -> impl Iterator<Item = io::Result<(PageNo, Vec<u8>)>> + Send {
        self.changed
            .iter()
            .map(|&number| Ok((number, self.read_into(vec![0; PAGE_BYTES], number)?)))
    }

    fn read_into<P: AsMut<[u8]>>(&self, mut page: P, number: PageNo) -> io::Result<P> {
        self.file.read_at(page.as_mut(), offset(number)).map(|()| page)
    }
}

fn offset(number: PageNo) -> u64 {
    number.0 * PAGE_BYTES as u64
}
