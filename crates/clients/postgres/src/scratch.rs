//! The contents of local files, in a bounded number of unnamed temporary files.
//!
//! PostgreSQL may have any number of temporary files, and assumes that a closed one costs no
//! descriptor. So beyond [`MAX_BACKINGS`] they share backing files, extent by extent. Nothing has a
//! name, so a kill leaves nothing behind, and no cleaner of `TMPDIR` can remove anything.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

/// A file that has its backing to itself is freed by closing that, which writes nothing to the disk.
const MAX_BACKINGS: usize = 64;
const EXTENT_BYTES: u64 = 1 << 20;

/// Makes local files.
#[derive(Default)]
pub struct Scratch {
    backings: Vec<Weak<Backing>>,
}

impl Scratch {
    pub fn create(&mut self) -> io::Result<LocalFile> {
        self.backings.retain(|backing| backing.strong_count() > 0);
        let least_used = self.backings.iter().min_by_key(|backing| backing.strong_count());
        let shared = least_used.filter(|_| self.backings.len() >= MAX_BACKINGS);
        let backing = match shared.and_then(Weak::upgrade) {
            Some(backing) => backing,
            None => {
                let backing =
                    Arc::new(Backing { file: tempfile::tempfile()?, space: Mutex::default() });
                self.backings.push(Arc::downgrade(&backing));
                backing
            }
        };
        Ok(LocalFile { backing, extents: Mutex::default(), size: AtomicU64::new(0) })
    }
}

struct Backing {
    file: File,
    space: Mutex<Space>,
}

/// The offsets of the extents that are not in use. All of them read as zeros.
#[derive(Default)]
struct Space {
    free: Vec<u64>,
    end: u64,
}

impl Backing {
    fn allocate(&self) -> io::Result<u64> {
        let mut space = self.space.lock();
        if let Some(offset) = space.free.pop() {
            return Ok(offset);
        }
        self.file.set_len(space.end + EXTENT_BYTES)?;
        space.end += EXTENT_BYTES;
        Ok(space.end - EXTENT_BYTES)
    }

    /// An extent in which no hole can be punched is not used again.
    fn free(&self, offset: u64) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if fallocate(&self.file, punch, offset, EXTENT_BYTES).is_ok() {
            self.space.lock().free.push(offset);
        }
    }
}

/// A file whose bytes are zeros wherever it has no extent, and beyond its end.
pub struct LocalFile {
    backing: Arc<Backing>,
    /// The offset in the backing of each extent, by its number in this file.
    extents: Mutex<BTreeMap<u64, u64>>,
    /// It changes only while `extents` is locked.
    size: AtomicU64,
}

impl LocalFile {
    pub fn size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    /// Returns fewer bytes only at the end of the file.
    pub fn read(&self, at: u64, length: u64) -> io::Result<Vec<u8>> {
        let extents = self.extents.lock();
        let mut bytes = vec![0; self.size().saturating_sub(at).min(length) as usize];
        for (number, within, part) in pieces(at, bytes.len()) {
            if let Some(offset) = extents.get(&number) {
                self.backing.file.read_exact_at(&mut bytes[part], offset + within)?;
            }
        }
        Ok(bytes)
    }

    pub fn write(&self, at: u64, data: &[u8]) -> io::Result<()> {
        let mut extents = self.extents.lock();
        for (number, within, part) in pieces(at, data.len()) {
            let offset =
                extents.get(&number).map_or_else(|| self.backing.allocate(), |&it| Ok(it))?;
            extents.insert(number, offset);
            // Even a write that fails may leave some bytes.
            self.size.fetch_max(at + part.end as u64, Relaxed);
            self.backing.file.write_all_at(&data[part], offset + within)?;
        }
        Ok(())
    }

    pub fn resize(&self, size: u64) -> io::Result<()> {
        let mut extents = self.extents.lock();
        let (last, kept) = (size / EXTENT_BYTES, size % EXTENT_BYTES);
        if let Some(offset) = extents.get(&last).filter(|_| kept > 0) {
            let zeros = vec![0; self.size().saturating_sub(size).min(EXTENT_BYTES - kept) as usize];
            self.backing.file.write_all_at(&zeros, offset + kept)?;
        }
        let cut = extents.split_off(&size.div_ceil(EXTENT_BYTES));
        cut.into_values().for_each(|offset| self.backing.free(offset));
        self.size.store(size, Relaxed);
        Ok(())
    }

    /// Makes the file at least this long.
    pub fn grow(&self, size: u64) {
        let _extents = self.extents.lock();
        self.size.fetch_max(size, Relaxed);
    }
}

impl Drop for LocalFile {
    fn drop(&mut self) {
        if Arc::strong_count(&self.backing) > 1 {
            self.extents.get_mut().values().for_each(|&offset| self.backing.free(offset));
        }
    }
}

/// Splits bytes by extent: its number, the offset in it, and which of the bytes lie there.
fn pieces(at: u64, length: usize) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let (start, here) = (done, at + done as u64);
        done = length.min(start + (EXTENT_BYTES - here % EXTENT_BYTES) as usize);
        (start < length).then_some((here / EXTENT_BYTES, here % EXTENT_BYTES, start..done))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_that_share_a_backing_agree_with_a_model() {
        let (mut scratch, mut random) = (Scratch::default(), fastrand::Rng::with_seed(1));
        let idle = Vec::from_iter((0..10 * MAX_BACKINGS).map(|_| scratch.create().unwrap()));
        assert_eq!(scratch.backings.len(), MAX_BACKINGS);
        let new = || {
            let backing = idle[0].backing.clone();
            (LocalFile { backing, extents: Mutex::default(), size: AtomicU64::new(0) }, Vec::new())
        };
        let mut files = [new(), new(), new()];
        for step in 0..400 {
            let (file, model) = &mut files[random.usize(..3)];
            let at = random.usize(..3 << 20) >> random.choice([0, 20]).unwrap()
                << random.choice([0, 20]).unwrap();
            let at = at % (3 << 20);
            match random.u8(..8) {
                0 => (*file, *model) = new(),
                1 | 2 => {
                    file.resize(at as u64).unwrap();
                    *model =
                        [&model[..at.min(model.len())], &vec![0; at.saturating_sub(model.len())]]
                            .concat();
                }
                _ => {
                    let data = vec![step as u8 | 1; random.usize(1..3 << 19)];
                    file.write(at as u64, &data).unwrap();
                    model.extend(vec![0; (at + data.len()).saturating_sub(model.len())]);
                    model[at..][..data.len()].copy_from_slice(&data);
                }
            }
            assert!(file.read(0, u64::MAX).unwrap() == *model, "step {step}");
        }
    }
}
