//! The file system as its users see it: one lock around the files, and the waits.
//!
//! No thread is blocked for a fetch, a sync or room. The lock is never held across a wait, a diff
//! or the I/O of a local file's content.
//!
//! The first failure is final. Every operation after it fails with `EIO`, so no sync can be
//! repeated into a success.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{FusedFuture, join};
use parking_lot::Mutex;
use rustix::io::Errno;
use tidewell_types::{Generation, Lsn, TenantName};
use tokio::sync::{Notify, SetOnce, oneshot, watch};
use tokio::time::Instant;
use tokio_util::sync::DropGuard;

use crate::error::{Error, errno};
use crate::files::{Blocked, Files, Reading};
use crate::lane::Lane;
use crate::layout::{Ino, Label, Primary};
use crate::lease::Expiry;
use crate::scratch::LocalFile;

/// How often a primary renews its lease, and a refused request is repeated.
pub const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A tenant's data directory, opened as [its primary](FileSystem::primary) or
/// [in the past](FileSystem::past). It is cheap to clone.
///
/// Whatever has not been [saved](FileSystem::save) when the last clone is dropped may be lost.
#[derive(Clone)]
pub struct FileSystem {
    pub(crate) shared: Arc<Shared>,
    /// In a mount's handle, whether that mount still exists.
    pub(crate) is_mounted: Option<Arc<AtomicBool>>,
    pub(crate) _stop_lanes: Arc<DropGuard>,
}

pub struct State {
    pub files: Files,
    /// The highest LSN that somebody wants to be durable.
    pub wanted_lsn: Lsn,
    /// When the tenant last answered a fetch, or asked it to wait for a rate limit.
    pub fetched_at: Instant,
}

/// What only a primary has.
pub struct Primacy {
    pub place: u64,
    pub lease: watch::Receiver<Expiry>,
}

/// What the file system shares with its tasks.
pub struct Shared {
    pub tenant: TenantName,
    pub patience: Duration,
    /// The generation in which the file system was opened.
    pub generation: Generation,
    pub primacy: Option<Primacy>,
    pub read_lanes: Vec<Lane>,
    pub state: Mutex<State>,
    pub failure: SetOnce<Error>,
    /// Wakes the task that cuts.
    pub work: Notify,
    /// Wakes all who wait for a cut, for durability or for the failure.
    pub progressed: Notify,
}

impl Shared {
    pub fn fail(&self, error: Error) {
        _ = self.failure.set(error);
        self.progressed.notify_waiters();
    }

    /// Uses the files under the lock, and has any change cut in time.
    pub fn with<T, E: From<Errno>>(
        &self,
        operation: impl FnOnce(&mut Files) -> Result<T, E>,
    ) -> Result<T, E> {
        let files = &mut self.state.lock().files;
        if self.failure.initialized() {
            return Err(Errno::IO.into());
        }
        let urgency = |files: &Files| (files.has_changes(), files.volume.is_entry_full());
        let before = urgency(files);
        let outcome = operation(files);
        if urgency(files) != before {
            self.work.notify_one();
        }
        outcome
    }

    /// Waits until a condition holds that only a cut or a flush can bring about.
    pub async fn until(&self, holds: impl Fn(&Files) -> bool) -> Result<(), Errno> {
        loop {
            let progressed = self.progressed.notified();
            if self.with(|files| Ok::<_, Errno>(holds(files)))? {
                return Ok(());
            }
            progressed.await;
        }
    }

    /// Has everything up to an LSN cut and flushed, without waiting for that.
    pub fn want_durable(&self, lsn: Lsn) {
        let mut state = self.state.lock();
        if lsn > state.wanted_lsn {
            state.wanted_lsn = lsn;
            self.work.notify_one();
        }
    }

    pub fn note_durable(&self, lsn: Lsn) {
        let volume = &mut self.state.lock().files.volume;
        if lsn > volume.durable_lsn() {
            volume.note_durable(lsn);
            self.progressed.notify_waiters();
        }
    }

    pub async fn make_durable(&self, lsn: Lsn) -> Result<(), Errno> {
        self.want_durable(lsn);
        self.until(|files| files.volume.durable_lsn() >= lsn).await
    }

    /// The first lane that is not busy, or else the least busy. A light load then wakes only one
    /// thread, and its requests share their system calls.
    pub fn lane(&self) -> &Lane {
        self.read_lanes.iter().min_by_key(|lane| lane.backlog()).expect("there are lanes")
    }
}

impl FileSystem {
    /// What the database needs from a machine, or `None` if the data directory is not complete.
    pub fn label(&self) -> Option<Label> {
        self.shared.state.lock().files.tree.label().cloned()
    }

    /// Replaces the label, and [saves](FileSystem::save).
    pub async fn set_label(&self, label: Label) -> Result<(), Error> {
        self.shared.state.lock().files.tree.set_label(label);
        self.save().await.map(drop)
    }

    /// Makes every change so far durable, and returns the LSN that has them. A mount of the past
    /// has nothing to save.
    pub async fn save(&self) -> Result<Lsn, Error> {
        let lsn = self.shared.state.lock().files.newest_lsn();
        match self.shared.make_durable(lsn).await {
            Ok(()) => Ok(lsn),
            Err(_) => Err(self.failure().await),
        }
    }

    /// Until when a primary may answer, which is put off with each renewal. The past needs no lease.
    pub fn lease(&self) -> Option<watch::Receiver<Expiry>> {
        self.shared.primacy.as_ref().map(|primacy| primacy.lease.clone())
    }

    /// [Saves](FileSystem::save), and lets the next primary start without waiting out the lease. Call
    /// it only once nothing will answer from this file system again.
    pub async fn release(&self) -> Result<Lsn, Error> {
        if let Some(&Primacy { place, .. }) = self.shared.primacy.as_ref() {
            let released = Primary { place, name: Primary::RELEASED };
            self.shared.state.lock().files.tree.set_primary(released);
        }
        self.save().await
    }

    /// Waits until the file system has failed for good. PostgreSQL must then be stopped, since it
    /// could go on answering from its own and the kernel's caches.
    pub async fn failure(&self) -> Error {
        self.shared.failure.wait().await.clone()
    }

    /// [`Shared::with`], unless this is the handle of a mount that has ended. That is checked under the
    /// lock, so nothing that one mount has begun can change the files of the next.
    pub(crate) fn with<T, E: From<Errno>>(
        &self,
        operation: impl FnOnce(&mut Files) -> Result<T, E>,
    ) -> Result<T, E> {
        self.shared.with(|files| match &self.is_mounted {
            Some(is_mounted) if !is_mounted.load(SeqCst) => Err(Errno::NOTCONN.into()),
            _ => operation(files),
        })
    }

    pub(crate) async fn sync(&self, ino: Ino) -> Result<(), Errno> {
        self.shared.make_durable(self.with(|files| files.lsn_to_sync(ino))?).await
    }

    /// Runs an operation on a stored file under the lock, or else returns the local file.
    fn if_stored<T, E: From<Errno>>(
        &self,
        ino: Ino,
        operation: impl FnOnce(&mut Files) -> Result<T, E>,
    ) -> Result<Result<T, Arc<LocalFile>>, E> {
        self.with(|files| match &files.tree.node(ino)?.local {
            Some(file) => Ok(Err(file.clone())),
            None => operation(files).map(Ok),
        })
    }

    /// Gives `reply` the bytes in pieces. They are fewer than `length` only at the end of the file.
    /// It is called on this thread if that takes no waiting, and otherwise by the task that fetches.
    pub(crate) fn read_then(
        &self,
        ino: Ino,
        at: u64,
        length: u32,
        reply: impl FnOnce(Result<Vec<Bytes>, Errno>) + Send + 'static,
    ) {
        let read = |files: &mut Files| {
            Ok((files.read(ino, at, length.into())?, files.wal_in_recovery(ino)))
        };
        match self.if_stored(ino, read) {
            Ok(Ok((reading, None))) => self.finish_reading(reading, reply),
            // Recovery takes WAL that it cannot read for the end, and would write a checkpoint there.
            Ok(Ok((reading, Some(segment)))) => {
                let shared = self.shared.clone();
                self.finish_reading(reading, move |read| {
                    if read.is_err() {
                        shared.fail(Error::DamagedWal(shared.tenant.clone(), segment));
                    }
                    reply(read);
                });
            }
            Ok(Err(file)) => {
                reply(file.read(at, length.into()).map(|bytes| vec![bytes.into()]).map_err(errno));
            }
            Err(errno) => reply(Err(errno)),
        }
    }

    pub(crate) async fn read(&self, ino: Ino, at: u64, length: u32) -> Result<Vec<Bytes>, Errno> {
        let (sender, answer) = oneshot::channel();
        self.read_then(ino, at, length, |read| _ = sender.send(read));
        answer.await.unwrap_or(Err(Errno::IO))
    }

    fn finish_reading(
        &self,
        mut reading: Reading,
        reply: impl FnOnce(Result<Vec<Bytes>, Errno>) + Send + 'static,
    ) {
        let fetches = std::mem::take(&mut reading.fetches);
        let mut answer = Box::pin(reading.finish().map(reply).fuse());
        if answer.as_mut().now_or_never().is_none() || !fetches.is_empty() {
            let (shared, lane) = (self.shared.clone(), self.shared.lane());
            let tenant = lane.tenant.clone();
            lane.spawn(async move {
                let fetched = shared.carry_out(&tenant, fetches);
                if answer.is_terminated() { fetched.await } else { join(fetched, answer).await.0 }
            });
        }
    }

    pub(crate) fn try_write(&self, ino: Ino, at: u64, data: &[u8]) -> Result<(), Blocked> {
        let stored = self.if_stored(ino, |files| files.write(ino, at, data))?;
        stored.or_else(|file| Ok(file.write(at, data)?))
    }

    pub(crate) async fn write(&self, ino: Ino, at: u64, data: &[u8]) -> Result<(), Errno> {
        while let Err(blocked) = self.try_write(ino, at, data) {
            self.unblock(blocked).await?;
        }
        Ok(())
    }

    pub(crate) async fn resize(&self, ino: Ino, size: u64) -> Result<(), Errno> {
        loop {
            match self.if_stored(ino, |files| files.resize(ino, size)) {
                Ok(stored) => return stored.or_else(|file| file.resize(size).map_err(errno)),
                Err(blocked) => self.unblock(blocked).await?,
            }
        }
    }

    /// Makes the file at least this long.
    pub(crate) fn grow(&self, ino: Ino, size: u64) -> Result<(), Errno> {
        if let Err(file) = self.if_stored(ino, |files| files.grow(ino, size))? {
            file.grow(size);
        }
        Ok(())
    }

    /// Waits until a change is worth trying again. Whoever is blocked must call this.
    pub(crate) async fn unblock(&self, blocked: Blocked) -> Result<(), Errno> {
        match blocked {
            Blocked::Failed(errno) => Err(errno),
            Blocked::NoRoom => self.shared.until(|files| files.volume.has_room()).await,
            Blocked::Missing(reading) => {
                let (sender, answer) = oneshot::channel();
                self.finish_reading(reading, |read| _ = sender.send(read.map(drop)));
                answer.await.unwrap_or(Err(Errno::IO))
            }
        }
    }
}
