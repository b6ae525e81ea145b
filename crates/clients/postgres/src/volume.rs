//! The tenant's pages as this mount sees them: pending writes, the cache, and fetches in flight.
//!
//! A written page is *pinned* in memory until its entry is durable, and a fetch names the durable
//! LSN of this mount's own history. So no failover and no rival can change what the mount reads.
//!
//! Whatever is pinned or cached is the page's newest content, so a write can be sent as patches
//! against it. A write therefore disowns any fetch of its page that is in flight.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::HashMap;
use quick_cache::unsync::Cache;
use tidewell_types::{Change, Entry, Lsn, PAGE_BYTES, Page, PageNo, differing_ranges};
use tokio::sync::SetOnce;

use crate::layout::MetadataChange;
use crate::overlay::Overlay;

static ZERO_PAGE: Page = [0; PAGE_BYTES];

/// An entry of 4 MiB is cut without waiting for a sync.
const FULL_ENTRY_PAGES: usize = 512;
/// Writes wait while the open entry has 16 MiB, which keeps it well within one append.
const MAX_ENTRY_PAGES: usize = 4 * FULL_ENTRY_PAGES;
/// Writes wait while 128 MiB are not durable. The writer may hold as much again, in encoded entries.
pub const MAX_PINNED_PAGES: usize = 16_384;
/// No fetch is made ahead while 32 MiB are in flight. That is 1.6 GB/s from a bucket that takes 20 ms.
const MAX_FETCHING_PAGES: usize = 4096;
/// From this size on, an image is better than patches: it is compressed, and ends the page's chain.
const MAX_PATCH_BYTES: usize = PAGE_BYTES * 3 / 4;

pub fn zeros() -> Bytes {
    Bytes::from_static(&ZERO_PAGE)
}

/// One read of the tenant, which any number of operations may wait for.
#[derive(Debug)]
pub struct Fetch {
    pub lsn: Lsn,
    pub pages: Vec<PageNo>,
    /// Whether a read needs one of its pages. It changes only under the volume's lock.
    is_awaited: AtomicBool,
    /// `None` for each page that could not be read.
    answer: SetOnce<Vec<Option<Bytes>>>,
}

/// A page as it was when somebody asked for it.
#[derive(Debug)]
pub enum Promise {
    Ready(Bytes),
    Fetching(Arc<Fetch>, usize),
}

impl Promise {
    /// Returns `None` if the page could not be read.
    pub async fn page(self) -> Option<Bytes> {
        match self {
            Promise::Ready(page) => Some(page),
            Promise::Fetching(fetch, index) => fetch.answer.wait().await[index].clone(),
        }
    }
}

/// One entry, before its pages have been compared. That takes a while, and needs no lock.
pub struct Cut {
    pub lsn: Lsn,
    /// Each page, with what the tenant has for it if that is known, and its new content.
    edits: Vec<(PageNo, Option<Bytes>, Bytes)>,
    metadata: Vec<MetadataChange>,
}

/// What the tenant has for a page that is being written.
pub enum Stored {
    /// The page's content so far.
    Content,
    /// It has never been stored, or has been dropped. What is in memory for it is out of date.
    Zeros,
    /// It may or may not have been dropped.
    Garbage,
}

impl Cut {
    /// An entry for the same LSN that changes nothing.
    pub fn without_changes(&self) -> Cut {
        Cut { lsn: self.lsn, edits: Vec::new(), metadata: Vec::new() }
    }

    pub fn entry(&self) -> Entry<&[u8]> {
        let mut changes = Vec::new();
        for (page, old, new) in &self.edits {
            let ranges = old.as_ref().map(|old| differing_ranges(old, new));
            match ranges.filter(|it| it.iter().map(Range::len).sum::<usize>() < MAX_PATCH_BYTES) {
                Some(ranges) => changes.extend(ranges.into_iter().map(|range| {
                    (*page, Change::Patch { offset: range.start as u16, data: &new[range] })
                })),
                None => changes.push((*page, Change::Image { data: &new[..] })),
            }
        }
        changes.extend(self.metadata.iter().map(|(page, change)| (*page, change.as_borrowed())));
        if changes.is_empty() {
            // The writes have undone each other, but a sync may be waiting for this LSN.
            changes.push((PageNo(0), Change::Add { offset: 0, value: 0 }));
        }
        Entry { lsn: self.lsn, changes }
    }
}

pub struct Volume {
    /// The LSN of the entry that is being collected.
    open_lsn: Lsn,
    durable_lsn: Lsn,
    /// The open entry's pages, each with what the tenant has for it, if that is known.
    open: HashMap<PageNo, Option<Bytes>>,
    /// The pages written above `durable_lsn`, each with the LSN of its last write.
    pinned: HashMap<PageNo, (Bytes, Lsn)>,
    /// The pages of each entry that has been cut and is not durable.
    undurable: VecDeque<(Lsn, Vec<PageNo>)>,
    cache: Cache<PageNo, Bytes>,
    fetching: HashMap<PageNo, (Arc<Fetch>, usize)>,
    /// Takes all writes in a mount of the past, which never has an entry to cut.
    overlay: Option<Overlay>,
}

impl Volume {
    pub fn new(durable_lsn: Lsn, cache_pages: usize, overlay: Option<Overlay>) -> Volume {
        Volume {
            open_lsn: Lsn(durable_lsn.0.saturating_add(1)),
            durable_lsn,
            open: HashMap::default(),
            pinned: HashMap::default(),
            undurable: VecDeque::new(),
            cache: Cache::new(cache_pages),
            fetching: HashMap::default(),
            overlay,
        }
    }

    pub fn open_lsn(&self) -> Lsn {
        self.open_lsn
    }

    pub fn durable_lsn(&self) -> Lsn {
        self.durable_lsn
    }

    pub fn is_past(&self) -> bool {
        self.overlay.is_some()
    }

    pub fn has_changes(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn is_entry_full(&self) -> bool {
        self.open.len() >= FULL_ENTRY_PAGES
    }

    /// Whether so much is pinned that it should be made durable before writes have to wait.
    pub fn is_crowded(&self) -> bool {
        self.pinned.len() >= MAX_PINNED_PAGES / 4
    }

    pub fn has_room(&self) -> bool {
        self.open.len() < MAX_ENTRY_PAGES && self.pinned.len() < MAX_PINNED_PAGES
    }

    /// A page's content, unless it would have to be fetched.
    pub fn get(&self, page: PageNo) -> io::Result<Option<Bytes>> {
        let written = match &self.overlay {
            Some(overlay) => overlay.get(page)?,
            None => self.pinned.get(&page).map(|(bytes, _)| bytes.clone()),
        };
        Ok(written.or_else(|| self.cache.get(&page).cloned()))
    }

    /// How many more pages may be fetched ahead of the reads that will need them.
    pub fn room_to_read_ahead(&self) -> u64 {
        MAX_FETCHING_PAGES.saturating_sub(self.fetching.len()) as u64
    }

    /// Promises these pages. The caller must carry out the fetch, if there is one, and
    /// [finish](Volume::finish) it. It may await the promises only if it says that it `will_wait`.
    pub fn request(
        &mut self,
        pages: impl Iterator<Item = PageNo>,
        will_wait: bool,
    ) -> io::Result<(Vec<Promise>, Option<Arc<Fetch>>)> {
        let (mut known, mut missing) = (Vec::new(), Vec::new());
        for page in pages {
            let bytes = self.get(page)?;
            if bytes.is_none() && !self.fetching.contains_key(&page) {
                missing.push(page);
            }
            known.push((page, bytes));
        }
        let fetch = (!missing.is_empty()).then(|| {
            let (lsn, is_awaited) = (self.durable_lsn, AtomicBool::new(false));
            Arc::new(Fetch { lsn, pages: missing, is_awaited, answer: SetOnce::new() })
        });
        if let Some(fetch) = &fetch {
            let pages = fetch.pages.iter().enumerate();
            self.fetching.extend(pages.map(|(index, &page)| (page, (fetch.clone(), index))));
        }
        let promises = known.into_iter().map(|(page, bytes)| match bytes {
            Some(bytes) => Promise::Ready(bytes),
            None => {
                let (fetch, index) = &self.fetching[&page];
                fetch.is_awaited.fetch_or(will_wait, Relaxed);
                Promise::Fetching(fetch.clone(), *index)
            }
        });
        Ok((promises.collect(), fetch))
    }

    /// Hands out the answer to a fetch, and caches those of its pages that nobody has written since.
    pub fn finish(&mut self, fetch: &Arc<Fetch>, answer: Vec<Option<Bytes>>) {
        for (&page, bytes) in fetch.pages.iter().zip(&answer) {
            if self.disown(fetch, page)
                && let Some(bytes) = bytes
            {
                self.cache.insert(page, bytes.clone());
            }
        }
        _ = fetch.answer.set(answer);
    }

    /// Leaves a fetch's pages to later requests, if no read needs them yet. Tells whether it has.
    pub fn abandon_unless_awaited(&mut self, fetch: &Arc<Fetch>) -> bool {
        let is_awaited = fetch.is_awaited.load(Relaxed);
        if !is_awaited {
            fetch.pages.iter().for_each(|&page| _ = self.disown(fetch, page));
        }
        !is_awaited
    }

    /// Tells whether the page was still this fetch's.
    fn disown(&mut self, fetch: &Arc<Fetch>, page: PageNo) -> bool {
        self.fetching.get(&page).is_some_and(|(owner, _)| Arc::ptr_eq(owner, fetch))
            && self.fetching.remove(&page).is_some()
    }

    pub fn put(&mut self, page: PageNo, bytes: Bytes, stored: Stored) -> io::Result<()> {
        if let Some(overlay) = &mut self.overlay {
            return overlay.put(page, &bytes);
        }
        if !self.open.contains_key(&page) {
            let old = match stored {
                Stored::Content => self.get(page)?,
                Stored::Zeros => Some(zeros()),
                Stored::Garbage => None,
            };
            self.open.insert(page, old);
        }
        self.fetching.remove(&page);
        self.cache.insert(page, bytes.clone());
        self.pinned.insert(page, (bytes, self.open_lsn));
        Ok(())
    }

    /// Closes the open entry. The `metadata` is applied after its pages.
    pub fn cut(&mut self, metadata: Vec<MetadataChange>) -> Cut {
        let edits = self.open.drain().map(|(page, old)| (page, old, self.pinned[&page].0.clone()));
        let mut edits = Vec::from_iter(edits);
        edits.sort_unstable_by_key(|&(page, ..)| page);
        let lsn = self.open_lsn;
        self.open_lsn = Lsn(lsn.0.saturating_add(1));
        self.undurable.push_back((lsn, edits.iter().map(|&(page, ..)| page).collect()));
        Cut { lsn, edits, metadata }
    }

    pub fn note_durable(&mut self, lsn: Lsn) {
        self.durable_lsn = self.durable_lsn.max(lsn);
        while let Some((_, pages)) = self.undurable.pop_front_if(|(cut, _)| *cut <= lsn) {
            for page in pages {
                if self.pinned.get(&page).is_some_and(|&(_, written)| written <= lsn) {
                    self.pinned.remove(&page);
                }
            }
        }
    }
}
