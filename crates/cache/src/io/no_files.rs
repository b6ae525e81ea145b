//! Stands in for a disk that could not be used at the start, so that the server runs without it.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::runtime::Handle;

use crate::io::file_system::{FileSystem, OpenFile};

/// A file system that is empty and refuses every write.
#[derive(Debug)]
pub struct NoFiles;

fn refusal<T>() -> io::Result<T> {
    Err(io::Error::other("the directory could not be used when the server started"))
}

impl FileSystem for NoFiles {
    fn run(&self, _: &Handle, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn list(&self, _: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        Ok(Vec::new())
    }

    fn open(&self, _: &Path) -> io::Result<Arc<dyn OpenFile>> {
        refusal()
    }

    fn create(&self, _: &Path) -> io::Result<Arc<dyn OpenFile>> {
        refusal()
    }

    fn open_to_write(&self, _: &Path) -> io::Result<Arc<dyn OpenFile>> {
        refusal()
    }

    fn link(&self, _: &Path, _: &Path) -> io::Result<()> {
        refusal()
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        refusal()
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        refusal()
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        refusal()
    }
}
