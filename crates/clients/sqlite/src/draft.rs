//! The file as SQLite sees it: a snapshot, overlaid with what the open transaction has written.
//!
//! Nothing in a draft leaves this process until it is committed, so no crash needs a journal.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use tidewell_types::{Change, PAGE_BYTES, Page, PageNo};

use crate::diff;
use crate::failure::Failure;
use crate::layout::{
    CHANGE_COUNTER, HEADER_PAGE, drop_from, file_bytes, is_same_but_for_counters, last_page, locate,
};
use crate::snapshot::Snapshot;
use crate::spill::Spill;

/// More pages than this go to a [`Spill`]. As images, this many fit in the 64 MiB of one append.
const MOST_PAGES_IN_MEMORY: usize = 8000;
/// As images, this many fit in the parts of one entry.
const MOST_PAGES: usize = 4_000_000;
/// A shorter tail is overwritten with zeros. Dropping it would wait for the store under the write lock.
const MIN_DROPPED_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct Draft {
    pages: BTreeMap<PageNo, Edited>,
    /// Once there is one, it has all the pages.
    spill: Option<Spill>,
    /// `None` until the file is written or cut.
    file_bytes: Option<u64>,
    /// The first page of the tail that its commit drops.
    pub dropped_from: Option<PageNo>,
    /// The snapshot's pages that are not in memory count as zeros, and are not fetched. This is for a
    /// transaction that overwrites them all, and has no journal from which SQLite could write them back.
    /// The spill then keeps even unchanged pages, which would turn to zeros once they left the cache.
    hides_old_pages: bool,
}

struct Edited {
    /// The page in the snapshot, if it was at hand. It is not worth a round trip.
    old: Option<Arc<Page>>,
    new: Arc<Page>,
}

impl Draft {
    pub async fn file_bytes(&self, snapshot: &mut Snapshot) -> Result<u64, Failure> {
        match self.file_bytes {
            Some(bytes) => Ok(bytes),
            None => snapshot.file_bytes().await,
        }
    }

    /// Fills `buffer` as far as the file goes, and returns how far that is.
    pub async fn read(
        &self,
        snapshot: &mut Snapshot,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<usize, Failure> {
        let left = self.file_bytes(snapshot).await?.saturating_sub(offset);
        let wanted = left.min(buffer.len() as u64) as usize;
        let mut done = 0;
        while done < wanted {
            let (number, start) = locate(offset + done as u64);
            let count = (wanted - done).min(PAGE_BYTES - start);
            let page = match self.pages.get(&number) {
                Some(edited) => edited.new.clone(),
                None if let Some(page) = self.read_spilled(number)? => page,
                None if self.is_hidden(snapshot, number) => Arc::new([0; PAGE_BYTES]),
                None => snapshot.page(number).await?,
            };
            buffer[done..][..count].copy_from_slice(&page[start..][..count]);
            done += count;
        }
        Ok(done)
    }

    pub async fn write(
        &mut self,
        snapshot: &mut Snapshot,
        mut offset: u64,
        mut data: &[u8],
    ) -> Result<(), Failure> {
        let bytes_before = self.file_bytes(snapshot).await?;
        self.file_bytes = Some(bytes_before.max(offset + data.len() as u64));
        if let (Some(spill), (number, 0), Ok(new)) =
            (&mut self.spill, locate(offset), data.try_into())
        {
            let old = snapshot.at_hand(number).filter(|_| !self.hides_old_pages);
            spill.write(number, old.map(|old| &**old), new)?;
            return check_size(spill);
        }
        while !data.is_empty() {
            let (number, start) = locate(offset);
            let count = data.len().min(PAGE_BYTES - start);
            let mut edited = match self.pages.remove(&number) {
                Some(edited) => edited,
                None if count < PAGE_BYTES
                    && let Some(new) = self.read_spilled(number)? =>
                {
                    Edited { old: None, new }
                }
                None => {
                    let is_partly_kept = count < PAGE_BYTES
                        && number <= last_page(bytes_before)
                        && !self.is_hidden(snapshot, number);
                    Edited::begin(snapshot, number, is_partly_kept).await?
                }
            };
            Arc::make_mut(&mut edited.new)[start..][..count].copy_from_slice(&data[..count]);
            self.insert(number, edited)?;
            (offset, data) = (offset + count as u64, &data[count..]);
        }
        Ok(())
    }

    /// Does nothing once there is a spill, which may have left unchanged pages to the snapshot.
    pub fn hide_old_pages(&mut self) {
        self.hides_old_pages |= self.spill.is_none();
    }

    /// SQLite's first page, of up to 64 KiB, is never hidden.
    fn is_hidden(&self, snapshot: &Snapshot, number: PageNo) -> bool {
        self.hides_old_pages && number > last_page(64 << 10) && snapshot.at_hand(number).is_none()
    }

    fn insert(&mut self, number: PageNo, edited: Edited) -> Result<(), Failure> {
        self.pages.insert(number, edited);
        let spill = match &mut self.spill {
            None if self.pages.len() <= MOST_PAGES_IN_MEMORY => return Ok(()),
            None => self.spill.insert(Spill::create()?),
            Some(spill) => spill,
        };
        while let Some((number, Edited { old, new })) = self.pages.pop_first() {
            spill.write(number, old.as_deref().filter(|_| !self.hides_old_pages), &new)?;
        }
        check_size(spill)
    }

    fn read_spilled(&self, number: PageNo) -> Result<Option<Arc<Page>>, Failure> {
        Ok(self.spill.as_ref().map_or(Ok(None), |spill| spill.read(number))?.map(Arc::new))
    }

    /// All its pages, if it has outgrown memory.
    pub fn spill(&self) -> Option<&Spill> {
        self.spill.as_ref()
    }

    pub fn truncate(&mut self, file_bytes: u64) {
        self.spill.iter_mut().for_each(|spill| spill.truncate(last_page(file_bytes)));
        self.pages.retain(|&number, _| number <= last_page(file_bytes));
        self.file_bytes = Some(file_bytes);
    }

    /// Erases what the snapshot has beyond the length in the draft's header, as part of the commit.
    pub async fn erase_tail(&mut self, snapshot: &mut Snapshot) -> Result<(), Failure> {
        let mut header = [0; PAGE_BYTES];
        self.read(snapshot, 0, &mut header).await?;
        let (kept, mut end) = (file_bytes(&header), snapshot.file_bytes().await?);
        let uncut = self.file_bytes;
        self.truncate(kept);
        self.file_bytes = uncut;
        if end >= kept + MIN_DROPPED_BYTES {
            end = kept.next_multiple_of(PAGE_BYTES as u64);
            self.dropped_from = Some(locate(end).0);
        }
        self.write(snapshot, kept, &vec![0; end.saturating_sub(kept) as usize]).await
    }

    /// Takes the pages out to be committed, and keeps the file's length. SQLite cuts a file only
    /// after it has committed, and counts on the tail being there if it has to undo the commit.
    pub fn take(&mut self) -> Draft {
        Draft {
            pages: mem::take(&mut self.pages),
            spill: self.spill.take(),
            file_bytes: self.file_bytes,
            dropped_from: self.dropped_from.take(),
            hides_old_pages: mem::take(&mut self.hides_old_pages),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.spill.is_none()
    }

    /// Whether it changes the header's count of commits.
    pub async fn is_counted(&self, snapshot: &mut Snapshot) -> Result<bool, Failure> {
        let mut header = [0; CHANGE_COUNTER.end];
        self.read(snapshot, 0, &mut header).await?;
        Ok(header[CHANGE_COUNTER] != snapshot.page(HEADER_PAGE).await?[CHANGE_COUNTER])
    }

    /// Whether it changes nothing but the header's count of commits.
    pub async fn is_only_counted(&self, snapshot: &mut Snapshot) -> Result<bool, Failure> {
        let (Some(header), 1) = (self.pages.get(&HEADER_PAGE), self.pages.len()) else {
            return Ok(false);
        };
        Ok(is_same_but_for_counters(&header.new, &*snapshot.page(HEADER_PAGE).await?))
    }

    pub fn has_changes(&self) -> bool {
        self.pages.values().any(|Edited { old, new }| old.as_ref() != Some(new))
            || self.spill.as_ref().is_some_and(|spill| spill.page_count() > 0)
    }

    /// Those to its pages in memory.
    pub fn changes(&self) -> Vec<(PageNo, Change<&[u8]>)> {
        let mut all = Vec::new();
        for (&number, Edited { old, new }) in &self.pages {
            all.extend(diff::changes(old.as_deref(), new).into_iter().map(|it| (number, it)));
        }
        all.extend(self.dropped_from.map(drop_from));
        all
    }

    pub fn into_pages(self) -> impl Iterator<Item = (PageNo, Arc<Page>)> {
        self.pages.into_iter().map(|(number, edited)| (number, edited.new))
    }
}

fn check_size(spill: &Spill) -> Result<(), Failure> {
    if spill.page_count() > MOST_PAGES { Err(Failure::TooLarge(MOST_PAGES)) } else { Ok(()) }
}

impl Edited {
    async fn begin(
        snapshot: &mut Snapshot,
        number: PageNo,
        is_partly_kept: bool,
    ) -> Result<Edited, Failure> {
        let old = if is_partly_kept {
            Some(snapshot.page(number).await?)
        } else {
            snapshot.at_hand(number).cloned()
        };
        Ok(Edited { new: old.clone().unwrap_or_else(|| Arc::new([0; PAGE_BYTES])), old })
    }
}
