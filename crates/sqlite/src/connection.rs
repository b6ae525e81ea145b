//! One open database, in the terms of SQLite's calls on a file.
//!
//! | SQLite | Here |
//! |---|---|
//! | takes a shared lock | move to the newest commit, and stay there |
//! | takes a reserved lock | take the write lock, or say "busy" |
//! | writes, truncates | change the draft |
//! | is about to sync | commit the draft |
//! | unlocks | drop the draft, and give up the write lock |
//!
//! SQLite also syncs after it has undone a transaction. That draft is commonly the snapshot again,
//! and commits nothing. But once a write or a commit has failed, the draft cannot be trusted to be
//! either, so everything fails until SQLite unlocks; it then drops its own cache too.

use std::mem;

use tidewell_types::{Error, Lsn};
use tokio::runtime::{Builder, Runtime};

use crate::address::Address;
use crate::database::{Confirm, Database};
use crate::draft::Draft;
use crate::failure::Failure;
use crate::snapshot::Fetched;

/// What SQLite reads after each shared lock, to see whether its cache is still good.
const VERSION_OFFSET: u64 = 24;
const VERSION_BYTES: usize = 16;
/// As a version, this claims more pages than a database can have, all of them free.
const NO_VERSION: u8 = 0xfe;

/// SQLite's locks, as far as they differ here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lock {
    None,
    Read,
    Write,
}

pub struct Connection {
    database: Database,
    /// Its thread resends log and renews the lock while the caller is elsewhere. Each connection
    /// has its own, so that one opened after a `fork` works.
    runtime: Runtime,
    lock: Lock,
    draft: Draft,
    is_doomed: bool,
    /// SQLite trusts its cache while the version in the header stays the same. A writer in
    /// exclusive mode does not change it, so after anyone else's commit SQLite is shown a false one.
    is_cache_stale: bool,
    pub confirm: Confirm,
}

impl Connection {
    pub fn open(
        address: &Address,
        may_create: bool,
        on_thread_start: fn(),
    ) -> Result<Connection, Failure> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("tidewell").on_thread_start(on_thread_start);
        let runtime = builder.enable_all().build();
        let runtime = runtime.map_err(|why| Error::unavailable(format!("no thread: {why}")))?;
        Ok(Connection {
            database: runtime.block_on(Database::open(address, may_create))?,
            runtime,
            lock: Lock::None,
            draft: Draft::default(),
            is_doomed: false,
            is_cache_stale: false,
            confirm: Confirm::Durable,
        })
    }

    pub fn close(&mut self) -> Result<(), Failure> {
        self.runtime.block_on(self.database.close())
    }

    pub fn lock(&mut self, to: Lock) -> Result<(), Failure> {
        self.refresh_unless_locked()?;
        if to == Lock::Write && self.lock < Lock::Write {
            self.check()?;
            self.runtime.block_on(self.database.lock())?;
        }
        self.lock = self.lock.max(to);
        Ok(())
    }

    pub fn unlock(&mut self, to: Lock) {
        if self.lock == Lock::Write && to < Lock::Write {
            self.draft = Draft::default();
            self.runtime.block_on(self.database.unlock());
        }
        if to == Lock::None {
            self.is_cache_stale |= mem::take(&mut self.is_doomed);
        }
        self.lock = self.lock.min(to);
    }

    /// The position that the open transaction reads, or that the next one would.
    pub fn lsn(&mut self) -> Result<Lsn, Failure> {
        self.refresh_unless_locked()?;
        Ok(self.database.snapshot.lsn())
    }

    pub fn fetched(&self) -> Fetched {
        self.database.snapshot.fetched
    }

    pub fn file_bytes(&mut self) -> Result<u64, Failure> {
        self.check()?;
        self.runtime.block_on(self.draft.file_bytes(&mut self.database.snapshot))
    }

    /// Fills `buffer` as far as the file goes, and returns how far that is.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        self.check()?;
        let is_version = (offset, buffer.len()) == (VERSION_OFFSET, VERSION_BYTES);
        if is_version && mem::take(&mut self.is_cache_stale) {
            buffer.fill(NO_VERSION);
            return Ok(VERSION_BYTES);
        }
        self.runtime.block_on(self.draft.read(&mut self.database.snapshot, offset, buffer))
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Failure> {
        self.check()?;
        let write = self.draft.write(&mut self.database.snapshot, offset, data);
        self.runtime.block_on(write).inspect_err(|_| self.is_doomed = true)
    }

    pub fn truncate(&mut self, file_bytes: u64) -> Result<(), Failure> {
        self.check().map(|()| self.draft.truncate(file_bytes))
    }

    pub fn commit(&mut self) -> Result<(), Failure> {
        self.check()?;
        self.is_cache_stale |= self.draft.clear_wal_flags();
        let commit = self.database.commit(mem::take(&mut self.draft), self.confirm);
        self.runtime.block_on(commit).inspect_err(|_| self.is_doomed = true)
    }

    fn refresh_unless_locked(&mut self) -> Result<(), Failure> {
        if self.lock == Lock::None {
            self.is_cache_stale |= self.runtime.block_on(self.database.refresh())?;
        }
        Ok(())
    }

    fn check(&self) -> Result<(), Failure> {
        if self.is_doomed { Err(Failure::Doomed) } else { Ok(()) }
    }
}
