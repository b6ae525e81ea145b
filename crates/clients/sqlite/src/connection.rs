//! One open database, in the terms of SQLite's calls on a file.
//!
//! | SQLite | Here |
//! |---|---|
//! | takes a shared lock | move to the newest commit, and stay there |
//! | takes a reserved lock | take the write lock, or say "busy" |
//! | writes, truncates | change the draft |
//! | is about to sync | commit the draft, or only prepare to: see [`Turn`] |
//! | ends a commit | commit the draft, if that is still to do |
//! | unlocks | drop the draft, and give up the write lock |
//!
//! SQLite also syncs after it has undone a transaction. That draft is commonly the snapshot again,
//! and commits nothing. But once a write or a commit has failed, the draft cannot be trusted to be
//! either, so everything fails until SQLite unlocks; it then drops its own cache too. In exclusive
//! mode it never unlocks. It plays its journal back instead, which is ignored, and reads the version.

use std::borrow::Cow;
use std::mem;

use tidewell_types::Lsn;

use crate::address::Address;
use crate::database::{Confirm, Database};
use crate::draft::Draft;
use crate::failure::Failure;
use crate::layout::shift_schema_cookie;
use crate::runtime::Runtime;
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

/// A database's turn in a `COMMIT`. SQLite syncs each database that was written, in the order in
/// which they were attached, and then ends each one's commit. If a sync fails, it says that nothing
/// has happened. So no tenant may commit before the last sync, which alone can still be "busy".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// No other database was written. It commits at its sync.
    Only,
    /// The last of several tenants, and no file. It commits at its sync, and refuses to undo that
    /// if another then fails.
    Last,
    /// It makes sure of its lock at its sync, and commits at the end.
    Earlier,
    /// With a super-journal, which it takes two plain files to need, SQLite ignores errors at the
    /// end. So it makes sure of its lock at its sync, and commits as the super-journal is deleted.
    UnderSuperJournal,
}

/// How far the transaction has got while SQLite may still roll it back because of another database.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// Synced under a super-journal. The next sync, if there is one, ends a rollback.
    Waiting,
    Committed,
}

/// What is known of the open write transaction. An exclusive connection makes no call as one begins.
#[derive(Clone, Copy, Default)]
struct Attempt {
    /// It has made an entry, which proves that its snapshot was still the newest.
    has_entry: bool,
    /// The length that SQLite was told amid its writes.
    measured_bytes: Option<u64>,
    /// SQLite has then written within that length, which it does only to play its journal back.
    is_undone: bool,
}

pub struct Connection {
    database: Database,
    /// Its thread resends log and renews the lock while the caller is elsewhere. Each connection
    /// has its own, so that one opened after a `fork` works.
    runtime: Runtime,
    lock: Lock,
    draft: Draft,
    is_doomed: bool,
    stage: Stage,
    attempt: Attempt,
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
        let runtime = Runtime::start(on_thread_start)?;
        Ok(Connection {
            database: runtime.block_on(Database::open(address, may_create))?,
            runtime,
            lock: Lock::None,
            draft: Draft::default(),
            is_doomed: false,
            stage: Stage::Open,
            attempt: Attempt::default(),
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
            self.end_writing();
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

    pub fn is_exact(&self) -> bool {
        self.database.is_exact
    }

    pub fn fetched(&self) -> Fetched {
        self.database.snapshot.fetched
    }

    pub fn is_doomed(&self) -> bool {
        self.is_doomed
    }

    /// The length of the file without the draft.
    pub fn committed_file_bytes(&mut self) -> Result<u64, Failure> {
        self.runtime.block_on(self.database.snapshot.file_bytes())
    }

    pub fn file_bytes(&mut self) -> Result<u64, Failure> {
        self.check()?;
        let bytes = self.fetch(|this| {
            this.runtime.block_on(this.draft.file_bytes(&mut this.database.snapshot))
        })?;
        self.attempt.measured_bytes = Some(bytes).filter(|_| !self.draft.is_empty());
        Ok(bytes)
    }

    /// Fills `buffer` as far as the file goes, and returns how far that is.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        let is_version = (offset, buffer.len()) == (VERSION_OFFSET, VERSION_BYTES);
        // SQLite reads it only between transactions. Without a journal, an exclusive connection's
        // rollback leaves a draft, and this is the first that is heard of it.
        if is_version && (self.is_doomed || !self.draft.is_empty()) {
            self.is_doomed = true;
            self.end_writing();
            self.runtime.block_on(self.database.refresh())?;
            (self.is_doomed, self.is_cache_stale) = (false, true);
        }
        self.check()?;
        if is_version && mem::take(&mut self.is_cache_stale) {
            buffer.fill(NO_VERSION);
            return Ok(VERSION_BYTES);
        }
        let length = self.fetch(|this| {
            this.runtime.block_on(this.draft.read(&mut this.database.snapshot, offset, buffer))
        })?;
        shift_schema_cookie(&mut buffer[..length], offset, self.database.cookie_shift);
        Ok(length)
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Failure> {
        let mut data = Cow::from(data);
        if offset == 0 && self.database.cookie_shift != 0 {
            shift_schema_cookie(data.to_mut(), offset, self.database.cookie_shift.wrapping_neg());
        }
        let data = &*data;
        self.attempt.is_undone |= self.attempt.measured_bytes.is_some_and(|bytes| offset < bytes);
        self.change(|this| {
            if this.stage == Stage::Committed {
                return Err(Failure::Committed);
            }
            this.fetch(|this| {
                this.runtime.block_on(this.draft.write(&mut this.database.snapshot, offset, data))
            })
        })
    }

    pub fn truncate(&mut self, file_bytes: u64) -> Result<(), Failure> {
        self.check().map(|()| self.draft.truncate(file_bytes))
    }

    /// Makes sure of the write lock, while it is not too late to say "busy".
    pub fn renew_lock(&mut self) -> Result<(), Failure> {
        self.check()?;
        self.runtime.block_on(self.database.renew_lock())
    }

    /// Lets SQLite write without the lock. The commit then takes it, or fails.
    pub fn put_off_lock(&mut self) {
        self.lock = Lock::Write;
    }

    pub fn sync(&mut self, turn: Turn, has_journal: bool) -> Result<(), Failure> {
        self.change(|this| match turn {
            _ if this.stage == Stage::Committed => Err(Failure::Committed),
            // This is known to be a rollback. Even an exclusive connection gives up its lock.
            _ if this.stage == Stage::Waiting => {
                this.end_writing();
                Err(Failure::Doomed)
            }
            _ if !has_journal && !this.is_only_counted()? => Err(Failure::NoJournal),
            Turn::Only => this.commit(),
            Turn::Last => this.commit().map(|()| this.stage = Stage::Committed),
            Turn::Earlier => this.prepare(),
            // After "busy" the files would stay half committed, under a super-journal that is spent.
            Turn::UnderSuperJournal => {
                this.prepare().map(|()| this.stage = Stage::Waiting).map_err(Failure::after_others)
            }
        })
    }

    /// Commits what is left to commit, once every database has been synced. Under `FULL` even a
    /// transaction that changed nothing must save the commits before it.
    pub fn commit_prepared(&mut self) -> Result<(), Failure> {
        self.change(|this| {
            this.commit()?;
            if !this.attempt.has_entry {
                this.runtime.block_on(this.database.commit_nothing())?;
                this.attempt.has_entry = true;
            }
            this.stage = Stage::Committed;
            if this.confirm == Confirm::Ingested {
                return Ok(());
            }
            this.runtime.block_on(this.database.save_confirmed())
        })
        .map_err(Failure::after_others)
    }

    /// SQLite ends every commit, also one that changed nothing and so had no sync.
    pub fn end_commit(&mut self) -> Result<(), Failure> {
        self.commit_prepared()?;
        self.forget_transaction();
        Ok(())
    }

    /// SQLite turns the journal off while it asks for WAL mode, which leaves such a draft.
    fn is_only_counted(&mut self) -> Result<bool, Failure> {
        self.runtime.block_on(self.draft.is_only_counted(&mut self.database.snapshot))
    }

    fn prepare(&mut self) -> Result<(), Failure> {
        if !self.runtime.block_on(self.database.prepare(&self.draft))? {
            self.draft.take();
        }
        Ok(())
    }

    fn commit(&mut self) -> Result<(), Failure> {
        if self.draft.is_empty() {
            return Ok(());
        }
        let has_entry =
            self.runtime.block_on(self.database.commit(self.draft.take(), self.confirm))?;
        // A rollback can leave changes in free pages, and their entry proves nothing for the next transaction.
        self.attempt =
            Attempt { has_entry: has_entry && !self.attempt.is_undone, ..Attempt::default() };
        Ok(())
    }

    fn forget_transaction(&mut self) {
        (self.draft, self.stage, self.attempt) =
            (Draft::default(), Stage::Open, Attempt::default());
    }

    /// Runs a step that may fetch pages, and once more if the position that it read has expired.
    fn fetch<T>(
        &mut self,
        mut step: impl FnMut(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        match step(self) {
            Err(failure) if failure.is_expiry() => {
                self.runtime.block_on(self.database.catch_up())?;
                step(self)
            }
            outcome => outcome,
        }
    }

    /// Runs a step whose failure dooms the transaction.
    fn change(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.check()?;
        step(self).inspect_err(|_| self.is_doomed = true)
    }

    fn end_writing(&mut self) {
        self.forget_transaction();
        self.runtime.block_on(self.database.unlock());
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
