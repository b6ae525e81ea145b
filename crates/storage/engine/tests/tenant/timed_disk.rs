//! A real directory whose work runs on the test's own thread and clock, and so in a repeatable order.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewell_cache::{FileSystem, OpenFile};
use tokio::runtime::Handle;
use tokio::time::sleep;

#[derive(Debug)]
pub struct TimedDisk {
    files: Arc<dyn FileSystem>,
    latency: Duration,
}

impl TimedDisk {
    /// Every piece of work on `files` takes `latency`.
    pub fn wrap(files: Arc<dyn FileSystem>, latency: Duration) -> Arc<dyn FileSystem> {
        Arc::new(TimedDisk { files, latency })
    }
}

impl FileSystem for TimedDisk {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        let latency = self.latency;
        runtime.spawn(async move {
            if !latency.is_zero() {
                sleep(latency).await;
            }
            work();
        });
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.files.list(directories)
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
