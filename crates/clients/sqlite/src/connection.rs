//! One open database, in the terms of SQLite's calls on a file.
//!
//! | SQLite | Here |
//! |---|---|
//! | takes a shared lock | move to the newest commit, stay there, and fetch the first page; a writer first waits for the write lock |
//! | takes a reserved lock | take the write lock, or say "busy" |
//! | writes, truncates | change the draft |
//! | is about to sync | commit the draft, or only prepare to: see [`Turn`] |
//! | ends a commit | commit the draft, if that is still to do |
//! | unlocks | drop the draft, and give up the write lock |
//!
//! SQLite also syncs after it has undone a transaction. That draft does not count a commit in its
//! header, and is dropped at the unlock. But once a write or a commit has failed, the draft cannot be
//! trusted, so everything fails until SQLite unlocks; it then drops its own cache too.

use std::borrow::Cow;
use std::mem;

use tidewell_types::Lsn;

use crate::address::Address;
use crate::btree::Node;
use crate::database::{Database, Intent};
use crate::draft::Draft;
use crate::failure::Failure;
use crate::index_prefetch::IndexPrefetch;
use crate::layout::{HEADER_PAGE, WAL_FLAGS, is_in_wal_mode, page_bytes, schema_cookie};
use crate::process::Process;
use crate::runtime::Runtime;
use crate::snapshot::Fetched;
use crate::spare_caches::SpareCaches;

/// What SQLite reads after each shared lock, to see whether its cache is still good.
const VERSION_OFFSET: u64 = 24;
const VERSION_BYTES: usize = 16;
/// As a version, this claims more pages than a database can have, all of them free.
const NO_VERSION: u8 = 0xfe;

/// This is well below the size at which a draft spills, or the two together would take 200 MB.
const LARGE_JOURNAL_BYTES: usize = 16 << 20;

/// SQLite cannot serialize a larger file.
const LARGEST_ALLOCATION_BYTES: u64 = 1 << 31;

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

pub struct Connection {
    database: Database,
    runtime: &'static Runtime,
    spare_caches: &'static SpareCaches,
    lock: Lock,
    draft: Draft,
    written_bytes: usize,
    /// What SQLite has read under the write lock, and so may have put in its journals.
    read_bytes: usize,
    index_prefetch: IndexPrefetch,
    is_doomed: bool,
    stage: Stage,
    /// The open write transaction has made an entry, which proves that its snapshot was the newest.
    has_entry: bool,
    /// SQLite has announced that the open transaction overwrites the whole file, as a `VACUUM` does.
    pub overwrites_file: bool,
    /// The schema cookie that SQLite has last read or written.
    pub last_cookie: u32,
    /// The whole file is pinned, and SQLite has not read it yet. Drivers first ask only for its size.
    keeps_pins: bool,
    /// This is a past, of which SQLite has so far read nothing but the schema.
    is_keeping_schema: bool,
    /// Why nothing but the schema may be read under the present lock.
    refusal: Option<Failure>,
}

impl Connection {
    pub fn open(
        process: &'static Process,
        address: &Address,
        may_create: bool,
    ) -> Result<Connection, Failure> {
        let runtime = &process.runtime;
        Ok(Connection {
            database: runtime.block_on(Database::open(process, address, may_create))?,
            runtime,
            spare_caches: &process.spare_caches,
            lock: Lock::None,
            draft: Draft::default(),
            written_bytes: 0,
            read_bytes: 0,
            index_prefetch: IndexPrefetch::default(),
            is_doomed: false,
            stage: Stage::Open,
            has_entry: false,
            overwrites_file: false,
            last_cookie: 0,
            keeps_pins: false,
            is_keeping_schema: address.past.is_some(),
            refusal: None,
        })
    }

    pub fn close(&mut self) {
        self.let_other_writers_pass();
        self.database.leave_cache(self.spare_caches);
    }

    /// Notes whether the program has been told that its tenant is gone.
    pub fn set_told_of_end(&mut self, is_told: bool) {
        self.database.may_follow = is_told;
    }

    /// `intent` matters only when a transaction begins.
    pub fn lock(&mut self, to: Lock, intent: Intent) -> Result<(), Failure> {
        if self.lock == Lock::None {
            self.runtime.block_on(self.database.begin(intent))?;
            self.pin_first_page().inspect_err(|_| self.unlock(Lock::None))?;
        }
        if to == Lock::Write && self.lock < Lock::Write {
            self.check()?;
            self.runtime.block_on(self.database.lock())?;
        }
        self.lock = self.lock.max(to);
        Ok(())
    }

    /// Grants a shared lock of a past that has just failed. The schema cannot change, so SQLite may
    /// read that. Any other page fails for the same reason as the lock. Returns whether it is granted.
    pub fn lock_only_schema(&mut self, why: Failure) -> bool {
        self.refusal = Some(why);
        self.drop_cache_of_sqlite();
        self.lock = Lock::Read;
        self.pin_first_page().inspect_err(|_| self.unlock(Lock::None)).is_ok()
    }

    /// Whether [`Connection::leave_schema`] has anything to do.
    pub fn is_within_schema(&self) -> bool {
        self.is_keeping_schema || self.refusal.is_some()
    }

    /// To be called before a read of anything but the schema and the first page.
    pub fn leave_schema(&mut self) -> Result<(), Failure> {
        self.is_keeping_schema = false;
        self.refusal.clone().map_or(Ok(()), Err)
    }

    pub fn unlock(&mut self, to: Lock) {
        if (self.lock == Lock::Write || self.database.holds_lock()) && to < Lock::Write {
            self.end_writing();
        }
        if to == Lock::None {
            self.refusal = None;
            self.database.snapshot.pipeline.clear();
            self.index_prefetch.end_transaction();
            if !mem::take(&mut self.keeps_pins) {
                self.database.snapshot.unpin();
            }
            self.database.is_cache_stale |= mem::take(&mut self.is_doomed);
        }
        self.lock = self.lock.min(to);
    }

    /// Fetches the whole file, if that is locked, so that no read of this transaction can fail.
    pub fn pin_file(&mut self) -> Result<(), Failure> {
        if self.lock == Lock::None {
            return Ok(());
        }
        self.leave_schema()?;
        let bytes = self.file_bytes()?;
        if bytes <= LARGEST_ALLOCATION_BYTES {
            self.fetch(|this| this.runtime.block_on(this.database.snapshot.pin(bytes)))?;
        }
        self.keeps_pins = true;
        Ok(())
    }

    pub fn is_past(&self) -> bool {
        self.database.is_past
    }

    /// Whether the tenant is known to be gone, and no restored one has taken its place.
    pub fn is_gone_for_good(&self) -> bool {
        self.runtime.block_on(self.database.is_gone_for_good())
    }

    /// The position that the open transaction reads, or that the next one would.
    pub fn lsn(&mut self) -> Result<Lsn, Failure> {
        if self.lock == Lock::None {
            self.runtime.block_on(self.database.begin(Intent::Read))?;
        }
        Ok(self.database.snapshot.lsn())
    }

    /// Whether SQLite may hold the schema of another history, and not notice that by the cookie. It does
    /// notice an empty file, whose cookie is 0.
    pub fn is_cookie_in_doubt(&mut self) -> Result<bool, Failure> {
        Ok(self.database.is_schema_in_doubt && self.file_bytes()? > 0)
    }

    /// To be called once SQLite has read the schema of the present history.
    pub fn trust_cookie(&mut self) {
        self.database.is_schema_in_doubt = false;
    }

    /// It takes effect at SQLite's next shared lock.
    pub fn drop_cache_of_sqlite(&mut self) {
        self.database.is_cache_stale = true;
    }

    pub fn is_exact(&self) -> bool {
        self.database.is_exact
    }

    pub fn fetched(&self) -> Fetched {
        self.database.snapshot.fetched
    }

    pub fn file_bytes(&mut self) -> Result<u64, Failure> {
        self.check()?;
        self.fetch(|this| this.runtime.block_on(this.draft.file_bytes(&mut this.database.snapshot)))
    }

    /// Fills `buffer` as far as the file goes, and returns how far that is.
    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Failure> {
        let is_version = (offset, buffer.len()) == (VERSION_OFFSET, VERSION_BYTES);
        // SQLite reads the version only between transactions. A draft is left by then only if the
        // program got into exclusive mode amid a transaction, and rolled back without a journal.
        self.is_doomed |= is_version && !self.draft.is_empty();
        self.check()?;
        if is_version && mem::take(&mut self.database.is_cache_stale) {
            buffer.fill(NO_VERSION);
            return Ok(VERSION_BYTES);
        }
        // A writer reads only the first page before it asks for the write lock, so this is a reader.
        if self.lock == Lock::Read && offset > VERSION_OFFSET && self.database.holds_lock() {
            self.runtime.block_on(self.database.release_lock());
        }
        if self.lock == Lock::Write {
            self.read_bytes += buffer.len();
        }
        let fetched_before = self.fetched();
        let length = self.fetch(|this| {
            this.runtime.block_on(this.draft.read(&mut this.database.snapshot, offset, buffer))
        })?;
        if offset == 0 {
            self.last_cookie = schema_cookie(buffer);
        }
        if self.is_keeping_schema {
            self.runtime.block_on(self.database.snapshot.keep_as_schema(offset, length as u64))?;
        }
        if offset > VERSION_OFFSET && length > 0 {
            self.keeps_pins = false;
            let number = offset / buffer.len() as u64 + 1;
            let snapshot = &mut self.database.snapshot;
            self.runtime.block_on(self.index_prefetch.on_read(
                snapshot,
                number as u32,
                Node(buffer),
                fetched_before,
            ));
        }
        Ok(length)
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), Failure> {
        let mut data = Cow::from(data);
        // A restore or a pragma may ask for WAL mode. SQLite must then read the header again.
        if offset == 0 && is_in_wal_mode(&data) {
            data.to_mut()[WAL_FLAGS].fill(1);
            self.database.is_cache_stale = true;
        }
        let data = &*data;
        if offset == 0 {
            self.last_cookie = schema_cookie(data);
        }
        self.written_bytes += data.len();
        self.change(|this| {
            if this.stage == Stage::Committed {
                return Err(Failure::Committed);
            }
            this.fetch(|this| {
                this.runtime.block_on(this.draft.write(&mut this.database.snapshot, offset, data))
            })
        })
    }

    /// Whether the transaction has written so much, since this last said so, that its journals may be large.
    pub fn take_large_writes(&mut self) -> bool {
        take_if_large(&mut self.written_bytes)
    }

    /// The same for its reads. SQLite journals a page that it empties, but never writes it.
    pub fn take_large_reads(&mut self) -> bool {
        take_if_large(&mut self.read_bytes)
    }

    pub fn has_spilled(&self) -> bool {
        self.draft.spill().is_some()
    }

    /// For a transaction that overwrites the file, once its journal has been discarded.
    pub fn hide_old_pages(&mut self) {
        self.draft.hide_old_pages();
    }

    pub fn truncate(&mut self, file_bytes: u64) -> Result<(), Failure> {
        self.check().map(|()| self.draft.truncate(file_bytes))
    }

    /// Makes sure of the write lock, while it is not too late to say "busy".
    pub fn renew_lock(&mut self) -> Result<(), Failure> {
        self.check()?;
        self.runtime.block_on(self.database.renew_lock())
    }

    /// Gives up the write lock without ending the transaction, whose commit would have to ask for it again.
    pub fn let_other_writers_pass(&mut self) {
        self.runtime.block_on(self.database.release_lock());
    }

    pub fn sync(&mut self, turn: Turn, has_journal: bool) -> Result<(), Failure> {
        // The other database that a `VACUUM` has written is only its scratch copy.
        let turn = if self.overwrites_file { Turn::Only } else { turn };
        self.change(|this| match turn {
            _ if this.stage == Stage::Committed => Err(Failure::Committed),
            // This is known to be a rollback.
            _ if this.stage == Stage::Waiting => Err(Failure::Doomed),
            _ if !has_journal && !this.is_only_counted()? => Err(Failure::NoJournal),
            // A rollback leaves its bytes in free pages. Were this a commit, its end would make the entry.
            Turn::Only | Turn::Last | Turn::Earlier if !this.is_counted()? => Ok(()),
            Turn::Only | Turn::Last | Turn::Earlier
                if this.draft.has_changes()
                    && this.runtime.block_on(this.database.check_store()).is_err() =>
            {
                Err(Failure::Storeless)
            }
            Turn::Only => this.commit(),
            Turn::Last => this.commit().map(|()| this.stage = Stage::Committed),
            Turn::Earlier => this.prepare(),
            // After "busy" the files would stay half committed, under a super-journal that is spent.
            Turn::UnderSuperJournal => {
                this.prepare().map(|()| this.stage = Stage::Waiting).map_err(Failure::after_others)
            }
        })
    }

    /// Commits what is left to commit, once every database has been synced.
    pub fn commit_prepared(&mut self) -> Result<(), Failure> {
        self.change(|this| {
            this.commit()?;
            this.commit_if_unchanged()?;
            this.stage = Stage::Committed;
            Ok(())
        })
        .map_err(Failure::after_others)
    }

    /// Commits a transaction that has changed no byte. SQLite has no sync for one.
    pub fn commit_if_unchanged(&mut self) -> Result<(), Failure> {
        self.check()?;
        if !self.has_entry && self.draft.is_empty() {
            self.runtime.block_on(self.database.commit_nothing())?;
            self.has_entry = true;
        }
        Ok(())
    }

    /// SQLite ends every commit, also one that changed nothing and so had no sync.
    pub fn end_commit(&mut self) -> Result<(), Failure> {
        self.commit_prepared()?;
        self.forget_transaction();
        Ok(())
    }

    fn is_counted(&mut self) -> Result<bool, Failure> {
        self.fetch(|this| this.runtime.block_on(this.draft.is_counted(&mut this.database.snapshot)))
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
        self.fetch(|this| {
            this.runtime.block_on(this.draft.erase_tail(&mut this.database.snapshot))
        })?;
        self.has_entry |= self.runtime.block_on(self.database.commit(self.draft.take()))?;
        Ok(())
    }

    fn forget_transaction(&mut self) {
        self.draft = Draft::default();
        (self.written_bytes, self.read_bytes) = (0, 0);
        self.stage = Stage::Open;
        self.has_entry = false;
        self.overwrites_file = false;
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
        self.runtime.block_on(self.database.release_lock());
    }

    /// SQLite reads its first page after every shared lock, and may ignore an error of that read.
    fn pin_first_page(&mut self) -> Result<(), Failure> {
        self.fetch(|this| {
            let (is_past, snapshot) = (this.is_past(), &mut this.database.snapshot);
            this.runtime.block_on(async {
                let bytes = page_bytes(&*snapshot.page(HEADER_PAGE).await?);
                if is_past {
                    snapshot.keep_as_schema(0, bytes).await?;
                }
                snapshot.pin(bytes).await
            })
        })
    }

    fn check(&self) -> Result<(), Failure> {
        if self.is_doomed { Err(Failure::Doomed) } else { Ok(()) }
    }
}

fn take_if_large(bytes: &mut usize) -> bool {
    mem::replace(bytes, *bytes % LARGE_JOURNAL_BYTES) >= LARGE_JOURNAL_BYTES
}
