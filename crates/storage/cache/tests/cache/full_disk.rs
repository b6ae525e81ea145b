//! A file system that others have filled keeps no cache from opening, and no read from its answer.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewell_cache::{FileSystem, OpenFile};
use tokio::runtime::Handle;

use crate::rig::{LARGE, Rig, SMALL, TINY, settle};

/// The real disk, with room for only so many more bytes. A name takes one.
#[derive(Debug)]
struct FullDisk(Arc<dyn FileSystem>, Arc<AtomicU64>);

struct FileOnFullDisk(Arc<dyn OpenFile>, Arc<AtomicU64>);

fn take(room: &AtomicU64, bytes: usize) -> io::Result<()> {
    let taken = room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes as u64));
    taken.map(drop).map_err(|_| rustix::io::Errno::NOSPC.into())
}

impl FileSystem for FullDisk {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.0.run(runtime, work)
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.0.list(directories)
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.0.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        take(&self.1, 1)?;
        Ok(Arc::new(FileOnFullDisk(self.0.create(path)?, self.1.clone())))
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        Ok(Arc::new(FileOnFullDisk(self.0.open_to_write(path)?, self.1.clone())))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        take(&self.1, 1).and_then(|()| self.0.link(from, to))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        take(&self.1, 1).and_then(|()| self.0.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.remove(path)
    }
}

impl OpenFile for FileOnFullDisk {
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.0.read(buffer, offset)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        take(&self.1, bytes.len()).and_then(|()| self.0.write(bytes, offset))
    }

    fn descriptor(self: Arc<Self>) -> Option<Arc<File>> {
        None
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_opens_and_serves_on_a_disk_that_has_no_space_and_uses_it_once_it_has() {
    // No room for a name, none for a first piece, and none for the rest of a file.
    for room_bytes in [0, 100, 600_000] {
        let mut rig = Rig::with(|config| config.cache_bytes = 0);
        let old = rig.local(1, SMALL).await;
        let (old_files, room) = (rig.files(), Arc::new(AtomicU64::new(room_bytes)));
        rig.config.files = Arc::new(FullDisk(rig.config.files.clone(), room.clone()));
        rig.restart().await;
        assert!(!rig.read(&old, 0).await.unwrap(), "the store was asked");

        let unsaved = rig.stage(2, SMALL, true).await;
        assert!(!rig.read(unsaved.layer(), SMALL - 1).await.unwrap(), "the store was asked");
        drop(unsaved);
        let (large, tiny) = (rig.remote(3, LARGE), rig.remote(4, TINY));
        rig.stampede(&large, LARGE, 100).all_served().await;
        rig.read(&tiny, 0).await.unwrap();
        settle().await;
        assert!(rig.counter("failed_disk_writes") > 0);
        assert!(old_files.iter().all(|path| path.exists()));

        room.store(u64::MAX, Relaxed);
        let new = rig.local(5, SMALL).await;
        assert_eq!(rig.cache.local_bytes(&new), new.bytes);
        rig.assert_accounted_for(&[&old, &large, &tiny, &new]).await;
    }
}
