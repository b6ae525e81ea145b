//! The contents of stored files: reads, writes, truncation and syncs, on the volume and the tree.
//!
//! Each operation takes effect wholly between two cuts. One that is [`Blocked`] has changed nothing
//! that a reader could see, and is repeated.
//!
//! Every block below a file's `valid_blocks` has been put since the file last shrank past it, so
//! neither garbage nor a page from before a drop can be read. Its bytes beyond the file's end are zeros.
//!
//! The kernel may split a write anywhere, and its process may be killed between the parts. So the
//! part of a write that ends inside a relation's page is held back as a [`Fragment`] until the rest
//! arrives. So no cut has half a page.

#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::Errno;
use tidewell_types::Lsn;

use crate::error::errno;
use crate::layout::{BLOCK_BYTES, Ino, MAX_FILE_BYTES, page_of};
use crate::role::Role;
use crate::tree::{Garbage, Tree};
use crate::volume::{Cut, Fetch, Promise, Stored, Volume, zeros};

/// Where `pg_control` has the state of the database, and the state that ends a recovery.
const CONTROL_STATE_BYTES: Range<usize> = 16..20;
const DB_IN_PRODUCTION: u32 = 6;

/// The start of a write to a relation's page. It lies within that page.
#[derive(Clone, Debug)]
pub struct Fragment {
    offset: u64,
    bytes: Vec<u8>,
}

impl Fragment {
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

/// Why a change has not been made.
#[derive(Debug)]
pub enum Blocked {
    Failed(Errno),
    /// Too much has not been cut, or is not durable.
    NoRoom,
    /// It changes a part of a page that has to be fetched first.
    Missing(Reading),
}

impl From<Errno> for Blocked {
    fn from(errno: Errno) -> Blocked {
        Blocked::Failed(errno)
    }
}

impl From<io::Error> for Blocked {
    fn from(error: io::Error) -> Blocked {
        Blocked::Failed(errno(error))
    }
}

/// A read that has been decided, but may lack some pages.
#[derive(Debug, Default)]
pub struct Reading {
    /// The caller must carry these out.
    pub fetches: Vec<Arc<Fetch>>,
    bytes: Range<u64>,
    /// The blocks from the first on. Any that follow them are zeros.
    promises: Vec<Promise>,
    fragment: Option<Fragment>,
}

impl Reading {
    /// The bytes, in pieces.
    pub async fn finish(self) -> Result<Vec<Bytes>, Errno> {
        let (mut promises, mut pieces) = (self.promises.into_iter(), Vec::new());
        for (block, part) in blocks_of(self.bytes) {
            let mut page = match promises.next() {
                Some(promise) => promise.page().await.ok_or(Errno::IO)?,
                None => zeros(),
            };
            if let Some(held) = self.fragment.as_ref().filter(|it| it.offset / BLOCK_BYTES == block)
            {
                page = patched(&page, (held.offset % BLOCK_BYTES) as usize, &held.bytes);
            }
            pieces.push(page.slice(part));
        }
        Ok(pieces)
    }
}

pub struct Files {
    pub tree: Tree,
    pub volume: Volume,
    /// Whether the PostgreSQL on this mount has said in `pg_control` that its recovery is over.
    has_recovered: bool,
}

impl Files {
    pub fn new(tree: Tree, volume: Volume) -> Files {
        Files { tree, volume, has_recovered: false }
    }

    /// Forgets what the users of an earlier mount have left behind.
    pub fn begin_mount(&mut self) {
        self.tree.forget_all();
        self.has_recovered = false;
    }

    /// The file's name, if it is WAL and a recovery may be reading it.
    pub fn wal_in_recovery(&self, ino: Ino) -> Option<String> {
        let node =
            self.tree.node(ino).ok().filter(|it| it.role == Role::Wal && !self.has_recovered);
        node.map(|node| String::from_utf8_lossy(&node.record.name).into())
    }

    pub fn read(&mut self, ino: Ino, offset: u64, length: u64) -> Result<Reading, Errno> {
        let node = self.tree.node_mut(ino)?;
        let end = node.size().min(offset.saturating_add(length));
        if end <= offset {
            return Ok(Reading::default());
        }
        let (valid, fragment) = (node.record.valid_blocks, node.fragment.clone());
        let blocks = offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES);
        let ahead = node.read_ahead.after(blocks.clone(), valid, self.volume.room_to_read_ahead());
        let mut reading = self.request(ino, blocks.start..blocks.end.min(valid), true)?;
        for blocks in ahead {
            reading
                .fetches
                .extend(self.request(ino, blocks, false).into_iter().flat_map(|it| it.fetches));
        }
        Ok(Reading { bytes: offset..end, fragment, ..reading })
    }

    fn request(&mut self, ino: Ino, blocks: Range<u64>, will_wait: bool) -> Result<Reading, Errno> {
        let bytes = blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES;
        let pages = blocks.map(|block| page_of(ino, block));
        let (promises, fetch) = self.volume.request(pages, will_wait).map_err(errno)?;
        Ok(Reading { fetches: Vec::from_iter(fetch), bytes, promises, fragment: None })
    }

    pub fn write(&mut self, ino: Ino, offset: u64, data: &[u8]) -> Result<(), Blocked> {
        let end = offset.saturating_add(data.len() as u64);
        if end > MAX_FILE_BYTES {
            return Err(Errno::FBIG.into());
        }
        let node = self.tree.node(ino)?;
        let begun = node.fragment.as_ref().filter(|fragment| fragment.end() == offset);
        let abandons_fragment = node.fragment.is_some() && begun.is_none();
        let (offset, data) = match begun {
            Some(begun) => (begun.offset, Cow::Owned([&begun.bytes, data].concat())),
            None => (offset, Cow::Borrowed(data)),
        };
        let held_bytes =
            if node.role.has_only_whole_pages() { (end % BLOCK_BYTES) as usize } else { 0 };
        let (whole, held) = data.split_at(data.len().saturating_sub(held_bytes));
        if !whole.is_empty() {
            self.store(ino, offset, whole)?;
        }
        let node = self.tree.node_mut(ino)?;
        node.has_lost_write |= abandons_fragment;
        node.fragment = (!held.is_empty())
            .then(|| Fragment { offset: end - held.len() as u64, bytes: held.to_vec() });
        Ok(())
    }

    fn store(&mut self, ino: Ino, offset: u64, mut data: &[u8]) -> Result<(), Blocked> {
        self.check_room()?;
        let (end, mut pages) = (offset + data.len() as u64, Vec::new());
        for (block, part) in blocks_of(offset..end) {
            let piece = data.split_off(..part.len()).expect("the parts add up to the data");
            pages.push(match piece.len() as u64 {
                BLOCK_BYTES => (block, Bytes::copy_from_slice(piece)),
                _ => (block, patched(&self.block(ino, block)?, part.start, piece)),
            });
        }
        // PostgreSQL extends its files with zeros, which need only the new size.
        let valid = self.tree.node(ino)?.record.valid_blocks;
        while pages.pop_if(|(block, page)| *block >= valid && *page == zeros()).is_some() {}
        for hole in valid..pages.first().map_or(0, |&(block, _)| block) {
            self.put(ino, hole, zeros())?;
            self.check_room()?;
        }
        for (block, page) in pages {
            self.put(ino, block, page)?;
        }
        Ok(self.grow(ino, end)?)
    }

    /// Makes the file at least this long.
    pub fn grow(&mut self, ino: Ino, size: u64) -> Result<(), Errno> {
        if size > MAX_FILE_BYTES {
            return Err(Errno::FBIG);
        }
        if size > self.tree.node(ino)?.record.size {
            self.tree.edit(ino)?.size = size;
        }
        Ok(())
    }

    pub fn resize(&mut self, ino: Ino, size: u64) -> Result<(), Blocked> {
        let record = &self.tree.node(ino)?.record;
        if size < record.size {
            let (last, kept) = (size / BLOCK_BYTES, (size % BLOCK_BYTES) as usize);
            if kept > 0 && last < record.valid_blocks {
                self.check_room()?;
                let page = patched(&self.block(ino, last)?, kept, &zeros()[kept..]);
                self.put(ino, last, page)?;
            }
            let record = self.tree.edit(ino)?;
            record.size = size;
            record.valid_blocks = record.valid_blocks.min(size.div_ceil(BLOCK_BYTES));
        }
        self.grow(ino, size)?;
        let node = self.tree.node_mut(ino)?;
        node.has_lost_write |= node.fragment.take().is_some();
        Ok(())
    }

    fn check_room(&self) -> Result<(), Blocked> {
        if self.volume.has_room() { Ok(()) } else { Err(Blocked::NoRoom) }
    }

    fn block(&mut self, ino: Ino, block: u64) -> Result<Bytes, Blocked> {
        if block >= self.tree.node(ino)?.record.valid_blocks {
            return Ok(zeros());
        }
        match self.volume.get(page_of(ino, block))? {
            Some(page) => Ok(page),
            None => Err(Blocked::Missing(self.request(ino, block..block + 1, true)?)),
        }
    }

    /// The block must be valid, or the first that is not.
    fn put(&mut self, ino: Ino, block: u64, page: Bytes) -> Result<(), Blocked> {
        let node = self.tree.node_mut(ino)?;
        if node.role == Role::Control && block == 0 {
            self.has_recovered |= page[CONTROL_STATE_BYTES] == DB_IN_PRODUCTION.to_ne_bytes();
        }
        let stored = match block {
            _ if block < node.record.valid_blocks => Stored::Content,
            _ if block < node.record.stored_blocks => Stored::Garbage,
            _ => Stored::Zeros,
        };
        self.volume.put(page_of(ino, block), page, stored)?;
        node.rewritten_blocks = node.rewritten_blocks.max(block + 1);
        node.written_lsn = self.volume.open_lsn();
        if block >= node.record.valid_blocks {
            let record = self.tree.edit(ino)?;
            record.valid_blocks = block + 1;
            record.stored_blocks = record.stored_blocks.max(block + 1);
        }
        Ok(())
    }

    /// The LSN that must be durable before a sync of this file or directory succeeds.
    ///
    /// The kernel lets no sync in between the parts of a write. So a fragment that a sync finds will
    /// never be completed, and every later sync of that file fails too.
    pub fn lsn_to_sync(&mut self, ino: Ino) -> Result<Lsn, Errno> {
        let newest = self.newest_lsn();
        let node = self.tree.node_mut(ino)?;
        node.has_lost_write |= node.fragment.is_some();
        match node.role {
            _ if node.has_lost_write => Err(Errno::IO),
            Role::Root | Role::Durable | Role::Control => Ok(newest),
            Role::Wal => Ok(node.written_lsn.min(newest)),
            Role::Ordered | Role::Relation | Role::Database => Ok(Lsn(0)),
            Role::Scratch | Role::Local => Ok(Lsn(0)),
        }
    }

    /// The LSN of the entry that has the last change so far, whether or not it has been cut.
    pub fn newest_lsn(&self) -> Lsn {
        Lsn(self.volume.open_lsn().0 - u64::from(!self.has_changes()))
    }

    pub fn has_changes(&self) -> bool {
        !self.volume.is_past() && (self.volume.has_changes() || self.tree.has_changes())
    }

    pub fn cut(&mut self) -> Cut {
        self.volume.cut(self.tree.cut())
    }

    /// An entry that only drops garbage. Every change must have been cut, and no more may be until the
    /// tree has been told that the drop is durable, or the drop has been abandoned.
    pub fn cut_drop(&mut self, max_blocks: u64) -> (Cut, Garbage) {
        let garbage = self.tree.choose_garbage(max_blocks);
        (self.volume.cut(garbage.drops()), garbage)
    }
}

/// Each block that these bytes of a file touch, with the part of it that they cover.
fn blocks_of(bytes: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    (bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)).map(move |block| {
        let within = |at: u64| at.saturating_sub(block * BLOCK_BYTES).min(BLOCK_BYTES) as usize;
        (block, within(bytes.start)..within(bytes.end))
    })
}

fn patched(page: &[u8], offset: usize, data: &[u8]) -> Bytes {
    let mut page = page.to_vec();
    page[offset..][..data.len()].copy_from_slice(data);
    page.into()
}
