//! A server's files, seen from outside: their size on disk and in the page cache, and their layers.

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirEntry, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{DirEntryExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};

use super::page_cache::cached_bytes;

/// How many files that seem to be finished are looked at again in each sample.
const SETTLED_FILES_A_SAMPLE: usize = 20_000;

/// What some files take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// Allocated blocks.
    pub disk_bytes: u64,
    /// The OS page cache.
    pub cached_bytes: u64,
}

impl Footprint {
    pub fn of(path: &Path) -> io::Result<Footprint> {
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let cached_bytes = cached_bytes(&file, metadata.len())?;
        Ok(Footprint { disk_bytes: metadata.blocks() * 512, cached_bytes })
    }

    pub fn add(&mut self, other: Footprint) {
        self.disk_bytes += other.disk_bytes;
        self.cached_bytes += other.cached_bytes;
    }
}

/// Measures a directory again and again.
///
/// Every sample lists all of it, and measures each file that is new or that changed when it was
/// last measured. The others take turns, if there are too many to measure within a second.
#[derive(Debug)]
pub struct Survey {
    dir: PathBuf,
    /// By inode and name: each file's footprint, and whether that was the same the time before.
    known: HashMap<(u64, std::ffi::OsString), (Footprint, bool), foldhash::fast::RandomState>,
    samples: u64,
}

impl Survey {
    pub fn new(dir: PathBuf) -> Survey {
        Survey { dir, known: HashMap::default(), samples: 0 }
    }

    pub fn sample(&mut self) -> Footprint {
        let turns = (self.known.len() / SETTLED_FILES_A_SAMPLE) as u64 + 1;
        let mut earlier = std::mem::take(&mut self.known);
        self.known.reserve(earlier.len());
        self.samples += 1;
        let mut total = Footprint::default();
        // A file may have several names, and takes its room once.
        let mut inodes = foldhash::HashSet::default();
        walk(&self.dir, &mut |entry, is_dir| {
            if is_dir {
                total.disk_bytes += entry.metadata().map_or(0, |dir| dir.blocks() * 512);
                return;
            }
            if inodes.contains(&entry.ino()) {
                return;
            }
            let key = (entry.ino(), entry.file_name());
            let state = match earlier.remove(&key) {
                Some((same, true)) if !(key.0 + self.samples).is_multiple_of(turns) => (same, true),
                before => {
                    // It may have been removed since it was listed.
                    let Ok(now) = Footprint::of(&entry.path()) else { return };
                    (now, before.is_some_and(|(before, _)| before == now))
                }
            };
            total.add(state.0);
            inodes.insert(key.0);
            self.known.insert(key, state);
        });
        total
    }
}

/// Shows `visit` everything under `dir`, and whether it is a directory.
fn walk(dir: &Path, visit: &mut impl FnMut(&DirEntry, bool)) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let is_dir = entry.file_type().is_ok_and(|kind| kind.is_dir());
        visit(&entry, is_dir);
        if is_dir {
            walk(&entry.path(), visit);
        }
    }
}

/// Each finished copy of a part of a layer in a server's directory, with the layer's id.
pub fn layer_copies(server_dir: &Path) -> Vec<(u128, PathBuf)> {
    let listing = fs::read_dir(server_dir.join("layers")).into_iter().flatten().flatten();
    let copies_in = |folder: DirEntry| {
        let mut copies = Vec::new();
        walk(&folder.path(), &mut |entry, _| {
            copies.extend(entry.file_name().to_str().and_then(layer_of).zip(Some(entry.path())));
        });
        copies
    };
    listing.par_bridge().flat_map_iter(copies_in).collect()
}

/// The layer of a file named `TENANT.LAYERID.EXTENT.BYTES`, perhaps with a place in a bundle.
fn layer_of(name: &str) -> Option<u128> {
    let mut parts = name.split('.').skip(1);
    let (id, _extent, bytes) = (parts.next()?, parts.next()?, parts.next()?);
    let holds_bytes = bytes.parse::<u64>().ok()? > 0 && !name.ends_with(".tmp");
    u128::from_str_radix(id, 16).ok().filter(|_| holds_bytes)
}

/// The bytes that a name ending in `BYTES.BUNDLE-BUNDLEBYTES-OFFSET` stands for.
fn slot_of(path: &Path) -> Option<Range<u64>> {
    let mut parts = path.file_name()?.to_str()?.rsplit('.');
    let offset: u64 = parts.next()?.rsplit_once('-')?.1.parse().ok()?;
    Some(offset..offset + parts.next()?.parse::<u64>().ok()?)
}

/// How many layers have bytes in a server's directory.
pub fn local_layers(server_dir: &Path) -> usize {
    layer_copies(server_dir).into_iter().map(|(layer, _)| layer).collect::<HashSet<_>>().len()
}

/// Inverts one byte of a copy on the disk itself, leaving nothing in the page cache.
pub fn flip_a_byte(path: &Path, rng: &mut fastrand::Rng) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let whole = 0..file.metadata()?.len().max(1);
    let (offset, mut byte) = (rng.u64(slot_of(path).unwrap_or(whole)), [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[!byte[0]], offset)?;
    file.sync_data()?;
    Ok(fadvise(&file, 0, None, Advice::DontNeed)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survey_follows_files_that_grow_and_go() {
        let dir = tempfile::tempdir().unwrap();
        let (path, mut survey) = (dir.path().join("file"), Survey::new(dir.path().into()));
        fs::write(&path, vec![1; 1 << 16]).unwrap();
        let small = [survey.sample(), survey.sample(), survey.sample()][2];
        assert_eq!(small.cached_bytes, 1 << 16);
        fs::write(&path, vec![1; 1 << 20]).unwrap();
        assert_eq!(survey.sample().cached_bytes, 1 << 20);
        fs::remove_file(&path).unwrap();
        assert_eq!(survey.sample(), Footprint::default());
    }

    #[test]
    fn layers_that_share_a_file_are_counted_and_damaged_apart_but_take_its_room_once() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("layers/00");
        let [first, second] =
            ["t.0a.0.1.f-8192-0", "t.0b.0.1.f-8192-4096"].map(|it| folder.join(it));
        fs::create_dir_all(&folder).unwrap();
        fs::write(&first, [1; 8192]).unwrap();
        let alone = Survey::new(folder.clone()).sample();
        fs::hard_link(&first, &second).unwrap();
        assert_eq!((local_layers(dir.path()), Survey::new(folder).sample()), (2, alone));
        flip_a_byte(&second, &mut fastrand::Rng::with_seed(1)).unwrap();
        assert_eq!(fs::read(first).unwrap()[4096], !1);
    }

    #[test]
    fn a_layer_counts_once_and_only_when_a_copy_is_finished() {
        let dir = tempfile::tempdir().unwrap();
        let folder = dir.path().join("layers/00");
        fs::create_dir_all(&folder).unwrap();
        for name in ["t.0a.0.9", "t.0a.1.9", "t.0b.0.9", "t.0c.0.9.tmp", "t.0d.0.tmp", "stray"] {
            fs::write(folder.join(name), "x").unwrap();
        }
        assert_eq!(local_layers(dir.path()), 2);
    }
}
