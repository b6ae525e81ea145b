//! Stands in for a disk that could not be used at the start, until it can be.
//!
//! It is empty and refuses every write, but a write first sets off an attempt to *take up* the disk.
//! The cache has begun with no files, so that attempt removes whatever the directory holds. The extent
//! table is then true of the disk, and nothing has to be reconciled with the attached tenants.
//!
//! There is one attempt at a time, so a disk that hangs holds one thread. Writes wait while the disk
//! is being opened, so the watchdog sees a disk that hangs then, as it sees any other.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, io};

use futures::channel::oneshot;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::disk::directory::remove_all;
use crate::io::file_system::{DirectoryId, FileSystem, OpenFile};

/// Writes wait this long for the directory to be emptied, which is well within the watchdog's limit.
/// A sound disk with many files can take far longer.
const PATIENCE: Duration = Duration::from_secs(2);
/// After an attempt has failed, the next waits this many times as long as that took, within a limit.
const REST_PER_WORK: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(60);

type Work = Box<dyn FnOnce() + Send>;
type Files = Arc<dyn FileSystem>;

/// See the module's description.
pub struct LateFiles(Arc<Shared>);

struct Shared {
    root: PathBuf,
    run: Box<dyn Fn(Work) + Send + Sync>,
    open: Box<dyn Fn() -> io::Result<Files> + Send + Sync>,
    /// Tells writes to wait no longer for the last attempt. It stays until that one's rest is over.
    attempt: Mutex<Option<CancellationToken>>,
    disk: OnceLock<Files>,
}

impl LateFiles {
    /// `root` is the cache's directory. `open` gives its file system once nobody else can be using that
    /// directory. It may block, and `run` runs work that blocks.
    pub fn new(
        root: PathBuf,
        run: impl Fn(Work) + Send + Sync + 'static,
        open: impl Fn() -> io::Result<Files> + Send + Sync + 'static,
    ) -> Arc<LateFiles> {
        let ((run, open), (attempt, disk)) = ((Box::new(run), Box::new(open)), Default::default());
        Arc::new(LateFiles(Arc::new(Shared { root, run, open, attempt, disk })))
    }

    fn disk(&self) -> io::Result<&Files> {
        let refusal = || io::Error::other("the directory has been of no use since the start");
        self.0.disk.get().ok_or_else(refusal)
    }
}

impl Shared {
    /// Waits for the present attempt, which it begins if there is none.
    async fn join_attempt(self: &Arc<Self>) {
        let begin = || {
            let ended = CancellationToken::new();
            tokio::spawn(self.clone().attempt(ended.clone()));
            ended
        };
        let ended = self.attempt.lock().get_or_insert_with(begin).clone();
        ended.cancelled().await;
    }

    async fn attempt(self: Arc<Self>, ended: CancellationToken) {
        let (began, shared) = (Instant::now(), self.clone());
        let ((opened, has_opened), (reply, done)) = (oneshot::channel(), oneshot::channel());
        let open = move || {
            let files = (shared.open)()?;
            let _ = opened.send(());
            remove_all(&*files, &shared.root).map(|()| files)
        };
        (self.run)(Box::new(move || _ = reply.send(open())));
        let _ = has_opened.await;
        let mut done = pin!(done);
        let outcome = match timeout(PATIENCE, &mut done).await {
            Ok(outcome) => outcome,
            Err(_) => {
                ended.cancel();
                done.await
            }
        };
        match outcome.map_err(io::Error::other).flatten() {
            Ok(files) => {
                let _ = self.disk.set(files);
                ended.cancel();
                tracing::info!(directory = ?self.root, "the disk has been taken up");
            }
            Err(error) => {
                ended.cancel();
                tracing::debug!(directory = ?self.root, %error, "the disk is still of no use");
                sleep(LONGEST_REST.min(REST_PER_WORK * began.elapsed())).await;
                *self.attempt.lock() = None;
            }
        }
    }
}

impl fmt::Debug for LateFiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("LateFiles").field(&self.0.disk.get()).finish()
    }
}

/// It keeps the widest alignment, which suits whatever disk comes.
impl FileSystem for LateFiles {
    fn run(&self, runtime: &Handle, work: Work) {
        if let Some(disk) = self.0.disk.get() {
            return disk.run(runtime, work);
        }
        let shared = self.0.clone();
        runtime.spawn(async move {
            shared.join_attempt().await;
            // The disk may be taken up at any moment, so even this work may block.
            (shared.run)(work);
        });
    }

    fn run_read(&self, runtime: &Handle, work: Work) {
        match self.0.disk.get() {
            Some(disk) => disk.run_read(runtime, work),
            None => (self.0.run)(work),
        }
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.0.disk.get().map_or(Ok(Vec::new()), |disk| disk.list(directories))
    }

    fn identity(&self) -> Option<DirectoryId> {
        self.0.disk.get()?.identity()
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.disk()?.open(path)
    }

    fn open_at_once(&self, path: &Path) -> Option<Arc<dyn OpenFile>> {
        self.0.disk.get()?.open_at_once(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.disk()?.create(path)
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.disk()?.open_to_write(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk()?.link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk()?.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk()?.remove(path)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use tempfile::TempDir;

    use super::*;
    use crate::LocalFiles;
    use crate::disk::watchdog::Watchdog;
    use crate::io::queue::{Class, DiskQueue, Request};

    #[tokio::test(start_paused = true)]
    async fn an_attempt_that_hangs_is_a_stall_and_counts_once_it_ends() {
        let (directory, hung) = (TempDir::new().unwrap(), Arc::new(Mutex::new(None)));
        let (root, first, has_begun) =
            (directory.path().to_owned(), hung.clone(), AtomicBool::new(false));
        let run = move |work: Work| match has_begun.swap(true, Relaxed) {
            false => *first.lock() = Some(work),
            true => work(),
        };
        let files = LateFiles::new(root.clone(), run, move || Ok(LocalFiles::under(&root)? as _));
        let watchdog = Watchdog::new(Handle::current(), Default::default());
        let queue = DiskQueue::new(files.clone(), watchdog.clone(), Handle::current());
        let write = async || {
            let (own, path, (reply, done)) =
                (files.clone(), directory.path().join("new"), oneshot::channel());
            let request = Request::new(Class::SmallChange, "t".parse().unwrap(), 0);
            queue.submit(request, move |_| _ = reply.send(own.create(&path).is_ok()));
            watchdog.unless(Watchdog::is_stalled, done).await == Some(Ok(true))
        };
        assert!(!timeout(Duration::from_secs(5), write()).await.unwrap());
        assert!(watchdog.is_stalled());
        let began = Instant::now();
        assert!(!write().await && !write().await);
        assert_eq!(began.elapsed(), Duration::ZERO);

        hung.lock().take().unwrap()();
        sleep(PATIENCE).await;
        assert!(write().await);
    }
}
