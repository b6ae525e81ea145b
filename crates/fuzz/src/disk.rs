//! A server's directory, which lasts for one input.
//!
//! The files are real, but no thread is started for them, so an input is quick and always does the
//! same. In an input, a file is a part whose first line is `layers/DIRECTORY/NAME`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tempfile::TempDir;
use tidewell_residency::{FileSystem, LocalFiles, OpenFile};
use tokio::runtime::Handle;

use crate::{layer, parts};

pub const LAYERS: &str = "layers/";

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
                layer::reseal(&mut content);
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
            parts::label(name, &fs::read(path).unwrap())
        }))
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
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
