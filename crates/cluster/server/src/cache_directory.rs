//! Takes the server's directory and opens the cache in it, or does without until it is mended.
//!
//! The disk is only a cache, so one that is full, read-only, failing or hung does not keep a server
//! from starting. A directory that the operator has got wrong does.

use std::fs::{self, File};
use std::io;
use std::io::ErrorKind::{AlreadyExists, NotADirectory, NotFound, PermissionDenied};
use std::path::Path;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use tidewell_cache::{FileSystem, LateFiles, LayerCache, LocalFiles, Mount};
use tidewell_net::acquire_when_released;
use tidewell_store::Store;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::config::Config;
use crate::run::StartError;

/// For each of the two steps. Listing a large cache on a slow disk can take tens of seconds.
const START_LIMIT: Duration = Duration::from_secs(60);

/// The lock on the directory, once this process has it. Until then the directory may be another's.
pub type Lock = Arc<SetOnce<File>>;

/// Locks the directory, now or when it has been mended, and returns the file system to use.
pub async fn take(
    config: &Config,
    held: &Lock,
    pool: &Handle,
) -> Result<Arc<dyn FileSystem>, StartError> {
    let mount = Arc::new(OnceLock::new());
    let attempt = || {
        let (directory, layers, own, mount) =
            (config.dir.clone(), config.layers_directory(), pool.clone(), mount.clone());
        let take = move || {
            let _ = mount.set(Mount::of(&directory));
            Ok((lock(&directory)?, LocalFiles::with_pool(&layers, Some(own))))
        };
        in_time(|work| drop(pool.spawn_blocking(work)), take)
    };
    let is_in_use = |why: &io::Error| why.kind() == io::ErrorKind::WouldBlock;
    match acquire_when_released(attempt, is_in_use).await {
        Ok((lock, files)) => {
            let _ = held.set(lock);
            Ok(files)
        }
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
            Ok(take_later(config, Arc::downgrade(held), mount, pool.clone()))
        }
    }
}

/// It must not keep the lock, since a thread inside a call to a disk that hangs outlasts the server's stop.
fn take_later(
    config: &Config,
    held: Weak<SetOnce<File>>,
    mount: Arc<OnceLock<Mount>>,
    pool: Handle,
) -> Arc<LateFiles> {
    let (directory, layers, own) = (config.dir.clone(), config.layers_directory(), pool.clone());
    let open = move || {
        mount.get().map_or(Ok(()), Mount::check)?;
        let held = || held.upgrade().ok_or_else(|| io::Error::other("the server has stopped"));
        if !held()?.initialized() {
            let lock = lock(&directory)?;
            let _ = held()?.set(lock);
        }
        Ok(LocalFiles::with_pool(&layers, Some(own.clone())) as _)
    };
    LateFiles::new(config.layers_directory(), move |work| drop(pool.spawn_blocking(work)), open)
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

fn lock(directory: &Path) -> io::Result<File> {
    fs::create_dir_all(directory)?;
    let path = directory.join("lock");
    let opened = File::options().append(true).create(true).open(&path);
    // The files of a read-only disk still serve reads.
    let lock = opened.or_else(|why| match why.kind() {
        io::ErrorKind::ReadOnlyFilesystem => File::open(&path).map_err(|_| why),
        _ => Err(why),
    })?;
    lock.try_lock()?;
    Ok(lock)
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};
    use tempfile::TempDir;

    use super::*;

    /// A thread inside a call to a disk that hangs keeps the file system, and keeps the process from ending.
    #[tokio::test]
    async fn a_server_that_stops_unlocks_a_directory_that_it_took_late_although_the_disk_is_in_use()
    {
        let (directory, held, pool) = (TempDir::new().unwrap(), Lock::default(), Handle::current());
        let line = "--id 0 --cluster-id 00000000000000000000000000000001 --store s3://none \
                    --controller http://none --dir"
            .split(' ');
        let matches = Config::augment_args(Command::new("").no_binary_name(true))
            .get_matches_from(line.chain(directory.path().to_str()));
        let config = Config::from_arg_matches(&matches).unwrap();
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
}
