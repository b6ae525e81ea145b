//! A server's directory, which lasts for one input.
//!
//! The files are real, but no thread is started for them, so an input is quick and always does the
//! same. In an input, a file is a part whose first line is `layers/DIRECTORY/NAME`, without the
//! zeros at its end.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tempfile::TempDir;
use tidewell_cache::{FileSystem, LocalFiles, OpenFile};
use tokio::runtime::Handle;

use crate::{layer, parts};

pub const LAYERS: &str = "layers/";
const BLOCK_BYTES: usize = 4096;

#[derive(Debug)]
pub struct Disk {
    directory: TempDir,
    files: Arc<LocalFiles>,
}

impl Disk {
    pub fn plant(input: &[u8]) -> Arc<Disk> {
        let directory = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        for (name, content) in parts::split(input).filter_map(parts::labelled) {
            if name.starts_with(LAYERS) && !name.contains("..") {
                let (path, mut content) = (directory.path().join(name), content.to_vec());
                content.resize(content.len().next_multiple_of(BLOCK_BYTES), 0);
                place_of_layer(name).and_then(|place| content.get_mut(place)).map(layer::reseal);
                _ = fs::create_dir_all(path.parent().unwrap()).and(fs::write(path, content));
            }
        }
        Arc::new(Disk { files: LocalFiles::under(directory.path()).unwrap(), directory })
    }

    /// The inverse of [`Disk::plant`].
    pub fn dump(&self) -> Vec<u8> {
        let directories: Vec<_> = entries(&self.path().join(LAYERS)).collect();
        let mut paths = self.list(&directories).unwrap();
        paths.sort();
        parts::join(paths.iter().map(|path| {
            let name = path.strip_prefix(self.path()).unwrap().to_str().unwrap();
            let content = fs::read(path).unwrap();
            let end = content.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            parts::label(name, &content[..end])
        }))
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

/// Where a file's name says that its layer is in it.
fn place_of_layer(name: &str) -> Option<Range<usize>> {
    let mut fields = name.split('.').skip(3);
    let bytes: usize = fields.next()?.parse().ok()?;
    let offset = fields.next().and_then(|slot| slot.rsplit('-').next()?.parse().ok()).unwrap_or(0);
    Some(offset..bytes.checked_add(offset)?)
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

impl FileSystem for Disk {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        runtime.spawn(async { work() });
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        Ok(directories.iter().flat_map(|directory| entries(directory)).collect())
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.files.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.files.create(path)
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.files.open_to_write(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.files.link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.files.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.files.remove(path)
    }
}
