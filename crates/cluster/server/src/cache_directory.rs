//! Takes the server's directory and opens the cache in it, or does without until it is mended.
//!
//! The disk is only a cache, so one that is full, read-only, failing or hung does not keep a server
//! from starting. A directory that the operator has got wrong does.

mod locked_files;

use std::io;
use std::io::ErrorKind::{AlreadyExists, NotADirectory, NotFound, PermissionDenied};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use tidewell_cache::{FileSystem, LateFiles, LayerCache, LocalFiles};
use tidewell_net::acquire_when_released;
use tidewell_store::Store;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use self::locked_files::LockedFiles;
pub use self::locked_files::{Lock, Locker};
use crate::config::Config;
use crate::run::StartError;

/// For each of the two steps. Listing a large cache on a slow disk can take tens of seconds.
const START_LIMIT: Duration = Duration::from_secs(60);

/// Locks the directory, now or when it has been mended, and returns the file system to use.
pub async fn take(
    config: &Config,
    held: &Lock,
    pool: &Handle,
) -> Result<Arc<dyn FileSystem>, StartError> {
    let (locker, layers, own) =
        (Locker::new(config.dir.clone(), held), config.layers_directory(), pool.clone());
    let open = move || -> io::Result<Arc<dyn FileSystem>> {
        locker.take()?;
        let files = LocalFiles::with_pool(&layers, Some(own.clone()));
        Ok(Arc::new(LockedFiles { files, locker: locker.clone() }))
    };
    let attempt = || in_time(|work| drop(pool.spawn_blocking(work)), open.clone());
    let is_in_use = |why: &io::Error| why.kind() == io::ErrorKind::WouldBlock;
    match acquire_when_released(attempt, is_in_use).await {
        Ok(files) => Ok(files),
        Err(why) if is_in_use(&why) => Err(StartError::DirectoryInUse(config.dir.clone())),
        Err(why)
            if matches!(
                why.kind(),
                PermissionDenied | NotADirectory | AlreadyExists | NotFound
            ) =>
        {
            Err(StartError::Directory(config.dir.clone(), why))
        }
        Err(why) => {
            warn_of(&config.dir, &why);
            let pool = pool.clone();
            let run = move |work| drop(pool.spawn_blocking(work));
            Ok(LateFiles::new(config.layers_directory(), run, open))
        }
    }
}

/// Opens the cache with what is on the disk, or else with no disk for now.
pub async fn open_cache(
    config: tidewell_cache::Config,
    store: &Store,
    background: &Handle,
) -> Arc<LayerCache> {
    let open = |config: tidewell_cache::Config| {
        let (store, background) = (store.clone(), background.clone());
        move || LayerCache::open(&config, store, background)
    };
    let (first, has_ended) = (open(config.clone()), CancellationToken::new());
    let running = has_ended.clone().drop_guard();
    let first = move || (first(), running).0;
    let opened = in_time(|work| config.files.run(background, work), first).await;
    opened.unwrap_or_else(|why| {
        warn_of(&config.directory, &why);
        let (files, runner, runtime) =
            (config.files.clone(), config.files.clone(), background.clone());
        // An opening that was given up goes on, and removes files that it does not expect.
        let reopen = move || match has_ended.is_cancelled() {
            true => Ok(files.clone()),
            false => Err(io::Error::other("the directory is still being listed")),
        };
        let run = move |work| runner.run(&runtime, work);
        let files = LateFiles::new(config.directory.clone(), run, reopen);
        open(tidewell_cache::Config { files, ..config })().expect("there is nothing to list")
    })
}

fn warn_of(directory: &Path, error: &io::Error) {
    tracing::warn!(?directory, %error, "cannot use the disk; serving without it until it is mended");
}

/// Has `run` do `work`, which blocks, and gives up on it after [`START_LIMIT`].
async fn in_time<T: Send + 'static>(
    run: impl FnOnce(Box<dyn FnOnce() + Send>),
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (reply, done) = oneshot::channel();
    run(Box::new(move || _ = reply.send(work())));
    timeout(START_LIMIT, done).await?.map_err(io::Error::other)?
}

#[cfg(test)]
mod tests {
    use std::fs;

    use clap::{Args, Command, FromArgMatches};
    use tempfile::TempDir;

    use super::locked_files::lock;
    use super::*;

    fn config_in(directory: &TempDir) -> Config {
        let line = "--id 0 --cluster-id 00000000000000000000000000000001 --store s3://none \
                    --controller http://none --dir"
            .split(' ');
        let matches = Config::augment_args(Command::new("").no_binary_name(true))
            .get_matches_from(line.chain(directory.path().to_str()));
        Config::from_arg_matches(&matches).unwrap()
    }

    /// A thread inside a call to a disk that hangs keeps the file system, and keeps the process from ending.
    #[tokio::test]
    async fn a_server_that_stops_unlocks_a_directory_that_it_took_late_although_the_disk_is_in_use()
    {
        let (directory, held, pool) = (TempDir::new().unwrap(), Lock::default(), Handle::current());
        let config = config_in(&directory);
        fs::create_dir(config.dir.join("lock")).unwrap();
        let files = take(&config, &held, &pool).await.unwrap();
        fs::remove_dir(config.dir.join("lock")).unwrap();
        files.run(&pool, Box::new(|| ()));
        held.wait().await;
        assert!(lock(&config.dir).is_err());

        drop(held);
        let is_in_use = |why: &io::Error| why.kind() == io::ErrorKind::WouldBlock;
        let successor = acquire_when_released(|| async { lock(&config.dir) }, is_in_use).await;
        assert!(successor.is_ok(), "the directory is still locked");
        drop(files);
    }

    /// Opening a pipe for writing hangs until it has a reader.
    #[tokio::test]
    async fn a_server_that_stops_unlocks_a_directory_whose_first_write_still_hangs() {
        let (directory, held, pool) = (TempDir::new().unwrap(), Lock::default(), Handle::current());
        let config = config_in(&directory);
        let probe = config.layers_directory().join("probe.tmp");
        fs::create_dir(config.layers_directory()).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &probe, rustix::fs::Mode::RWXU).unwrap();
        tokio::select! {
            _ = take(&config, &held, &pool) => {}
            _ = held.wait() => {}
        }
        let was_locked = lock(&config.dir).is_err();
        drop(held);
        let is_in_use = |why: &io::Error| why.kind() == io::ErrorKind::WouldBlock;
        let successor = acquire_when_released(|| async { lock(&config.dir) }, is_in_use).await;
        // It stays open, so that the thread ends however late it gets to the pipe.
        std::mem::forget(fs::File::options().read(true).write(true).open(probe).unwrap());
        assert!(was_locked && successor.is_ok());
    }

    #[test]
    fn a_directory_that_needs_repair_is_unlocked_and_is_changed_only_once_it_is_locked_again() {
        let (directory, held) = (TempDir::new().unwrap(), Lock::default());
        let locker = Locker::new(directory.path().to_owned(), &held);
        let fail = |kind: io::ErrorKind| locker.change::<()>(|| Err(kind.into())).unwrap_err();
        fail(io::ErrorKind::StorageFull);
        assert!(lock(directory.path()).is_err());

        fail(io::ErrorKind::ReadOnlyFilesystem);
        let other = lock(directory.path()).expect("the lock keeps the file system busy");
        assert!(locker.change(|| Ok(())).is_err());
        drop(other);
        locker.change(|| Ok(())).unwrap();
        assert!(lock(directory.path()).is_err());
    }
}
