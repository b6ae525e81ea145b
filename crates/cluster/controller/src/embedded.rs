//! Keeps the records as JSON in one `redb` file, which it locks against other processes.
//!
//! The records can be rebuilt from the bucket. So a file that is damaged is set aside at the start,
//! and the controller goes on as if it had been lost.
//!
//! Room for the file to grow is allocated in advance, so that saves go on when something else fills
//! the disk. If a save still finds no room, the term ends. The next campaign that finds room wins.

use std::cell::Cell;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, lchown};
use std::panic;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use parking_lot::RwLock;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};
use rustix::fs::{FallocateFlags, fallocate};
use serde::de::DeserializeOwned;
use tidewell_protocol::control::Revocations;
use tidewell_types::{Revocation, RevocationId, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::encoding::{decode, encode};
use crate::lease::LeaderLease;
use crate::records::Records;
use crate::storage::{RevocationReader, Standing, Storage, StorageError};

const TENANTS: TableDefinition<&str, &[u8]> = TableDefinition::new("tenants");
const SERVERS: TableDefinition<u32, &[u8]> = TableDefinition::new("servers");
const REVOCATIONS: TableDefinition<u128, &[u8]> = TableDefinition::new("revocations");

/// `redb` grows by doubling. The file gets blocks for twice its length and this much more.
const SPARE_BYTES: u64 = 4 << 20;

type Cause = Box<dyn std::error::Error + Send + Sync>;

/// The storage of a controller on one machine.
#[derive(Clone)]
pub struct Embedded {
    path: PathBuf,
    /// `None` from when a save found no room until there is room again.
    database: Arc<RwLock<Option<Database>>>,
    /// Keeps other controllers out while the database is closed.
    _locked_directory: Arc<File>,
    identity: u32,
}

/// A copy of the file has another time of birth. If the file system keeps none, each run counts as a copy.
fn identity_of(path: &Path) -> io::Result<u32> {
    let file = fs::metadata(path)?;
    let born = file.created().or_else(|_| file.modified())?;
    let nanos = born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    Ok(xxh3_64_with_seed(&nanos.to_le_bytes(), file.ino()) as u32)
}

impl Embedded {
    /// Opens the database in `dir`, making both if need be.
    pub fn open(dir: &Path) -> Result<Embedded, StorageError> {
        let path = dir.join("placement.redb");
        fs::create_dir_all(dir).map_err(|why| failed(&path, why))?;
        // The file's own lock is given up before a damaged file is set aside. Without this one,
        // another process that had seen the damage could set the new file aside too.
        let directory = File::open(dir).map_err(|why| failed(&path, why))?;
        // Some network file systems cannot lock a directory, which must not prevent a start.
        if let Err(TryLockError::WouldBlock) = directory.try_lock() {
            return Err(StorageError::InUse(dir.into()));
        }
        let mut opened = open_verified(&path);
        if let Err(why) = &opened
            && is_damage(why)
        {
            let aside = dir.join("placement.redb.damaged");
            tracing::error!(%why, aside = %aside.display(), "the records are damaged, and will be rebuilt");
            fs::rename(&path, aside).map_err(|why| failed(&path, why))?;
            opened = Database::create(&path);
        }
        let database = opened.map_err(|why| match why {
            DatabaseError::DatabaseAlreadyOpen => StorageError::InUse(dir.into()),
            why => failed(&path, why),
        })?;
        _ = give_to_owner_of(&directory, &path);
        let identity = identity_of(&path).map_err(|why| failed(&path, why))?;
        // Saving nothing makes the tables.
        save(&database, &Records::default()).map_err(|why| failed(&path, why))?;
        directory.sync_all().map_err(|why| failed(&path, why))?;
        _ = reserve_room(&path);
        let database = Arc::new(RwLock::new(Some(database)));
        Ok(Embedded { path, database, identity, _locked_directory: Arc::new(directory) })
    }

    /// Runs `work` on a thread that may block, if the database is open.
    async fn with_database<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, Cause> + Send + 'static,
    ) -> Result<T, StorageError> {
        let closed = || Err(io::Error::from(ErrorKind::StorageFull).into());
        self.blocking(move |this| this.database.read().as_ref().map_or_else(closed, work)).await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Embedded) -> Result<T, Cause> + Send + 'static,
    ) -> Result<T, StorageError> {
        let this = self.clone();
        let done = tokio::task::spawn_blocking(move || work(&this)).await;
        done.unwrap_or_else(|why| Err(why.into())).map_err(|why| match is_lack_of_room(&why) {
            true => {
                StorageError::Interrupted(format!("no room for {}: {why}", self.path.display()))
            }
            false => failed(&self.path, why),
        })
    }

    fn close(&self) -> Result<(), Cause> {
        *self.database.write() = None;
        Ok(())
    }

    fn reopen_if_closed(&self) -> Result<(), Cause> {
        let mut database = self.database.write();
        if database.is_none() {
            reserve_room(&self.path)?;
            *database = Some(Database::open(&self.path).map_err(with_io_cause)?);
        }
        Ok(())
    }
}

/// Root opens the records for `tidewell init`. A file that stayed root's would lock the controller out.
fn give_to_owner_of(directory: &File, path: &Path) -> io::Result<()> {
    let owner = directory.metadata()?;
    if fs::symlink_metadata(path)?.uid() == 0 && owner.uid() != 0 {
        lchown(path, Some(owner.uid()), Some(owner.gid()))?;
    }
    Ok(())
}

#[async_trait]
impl Storage for Embedded {
    fn identity(&self) -> u32 {
        self.identity
    }

    /// The lock on the file has decided that already, provided that records can be saved.
    async fn campaign(&mut self, _: &str) -> Result<Standing, StorageError> {
        self.blocking(Embedded::reopen_if_closed).await?;
        Ok(Standing::Leader(LeaderLease::ENDLESS))
    }

    async fn resign(&mut self) {}

    async fn load(&mut self) -> Result<Records, StorageError> {
        self.with_database(load).await
    }

    async fn save(&mut self, records: Records) -> Result<(), StorageError> {
        let path = self.path.clone();
        let saved = self.with_database(move |database| {
            save(database, &records).map_err(with_io_cause)?;
            // On a full disk this fails, and the room that was reserved earlier is used up.
            _ = reserve_room(&path);
            Ok(())
        });
        let saved = saved.await;
        if saved.is_err() {
            // After an I/O error, `redb` refuses everything until it has been opened again.
            self.blocking(Embedded::close).await?;
        }
        saved
    }

    fn revocation_reader(&self) -> Arc<dyn RevocationReader> {
        Arc::new(self.clone())
    }
}

#[async_trait]
impl RevocationReader for Embedded {
    async fn read(&self, known: &[RevocationId]) -> Result<Revocations, StorageError> {
        let known = known.to_vec();
        self.with_database(move |database| read_revocations(database, &known)).await
    }
}

/// By itself, `redb` verifies its checksums only after a crash. It can panic on a damaged page before
/// it has done so. That panic is hidden from the process's hook, which would abort.
fn open_verified(path: &Path) -> Result<Database, DatabaseError> {
    thread_local!(static IS_VERIFYING: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            if !IS_VERIFYING.get() {
                usual(panic)
            }
        }));
    });
    IS_VERIFYING.set(true);
    let opened = panic::catch_unwind(|| {
        let mut database = Database::create(path)?;
        database.check_integrity().map(|_| database)
    });
    IS_VERIFYING.set(false);
    opened.unwrap_or_else(|_| Err(redb::StorageError::Corrupted("it cannot be read".into()).into()))
}

/// A disk that fails, or a file of another version, is not known to be damaged.
fn is_damage(error: &DatabaseError) -> bool {
    match error {
        DatabaseError::Storage(redb::StorageError::Corrupted(_)) => true,
        DatabaseError::Storage(redb::StorageError::Io(why)) => {
            matches!(why.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        _ => false,
    }
}

fn load(database: &Database) -> Result<Records, Cause> {
    let transaction = database.begin_read()?;
    let mut records = Records::default();
    for row in transaction.open_table(TENANTS)?.iter()? {
        let (name, record) = row?;
        let record = decode_or_log(name.value(), record.value());
        records.tenants.extend(name.value().parse().ok().zip(record));
    }
    for row in transaction.open_table(SERVERS)?.iter()? {
        let (id, record) = row?;
        let record = decode_or_log(&id.value().to_string(), record.value());
        records.servers.extend(record.map(|record| (ServerId(id.value()), record)));
    }
    for row in transaction.open_table(REVOCATIONS)?.iter()? {
        let (id, record) = row?;
        // The leader removes those that it loads, and needs only their ids for that.
        let id = RevocationId(id.value());
        let revocation = decode_or_log(&id.to_string(), record.value());
        records.revocations.push(revocation.unwrap_or(Revocation::new(id, [].into())));
    }
    Ok(records)
}

fn read_revocations(database: &Database, known: &[RevocationId]) -> Result<Revocations, Cause> {
    let mut found = Revocations::default();
    for row in database.begin_read()?.open_table(REVOCATIONS)?.iter()? {
        let (id, revocation) = row?;
        match RevocationId(id.value()) {
            id if known.contains(&id) => found.known.push(id),
            id => {
                let revocation = decode(&id.to_string(), revocation.value());
                found.new.push(revocation.ok_or_else(|| format!("revocation {id} is damaged"))?);
            }
        }
    }
    Ok(found)
}

fn save(database: &Database, records: &Records) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut tenants = transaction.open_table(TENANTS)?;
        for (name, record) in &records.tenants {
            tenants.insert(name.as_str(), encode(name.as_str(), record).as_slice())?;
        }
        let mut servers = transaction.open_table(SERVERS)?;
        for (id, record) in &records.servers {
            servers.insert(id.0, encode(&id.0.to_string(), record).as_slice())?;
        }
        let mut revocations = transaction.open_table(REVOCATIONS)?;
        for revocation in &records.revocations {
            revocations.insert(
                revocation.id.0,
                encode(&revocation.id.to_string(), revocation).as_slice(),
            )?;
        }
        for id in &records.removed_revocations {
            revocations.remove(id.0)?;
        }
    }
    Ok(transaction.commit()?)
}

fn decode_or_log<R: DeserializeOwned>(key: &str, bytes: &[u8]) -> Option<R> {
    let record = decode(key, bytes);
    if record.is_none() {
        tracing::error!(key, "a record is damaged, and will be rebuilt");
    }
    record
}

/// Allocates blocks for the file's holes and for its growth, on a file system that can do so.
fn reserve_room(path: &Path) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    let wanted_bytes = 2 * metadata.len() + SPARE_BYTES;
    if metadata.blocks() * 512 >= wanted_bytes {
        return Ok(());
    }
    let file = File::options().write(true).open(path)?;
    match fallocate(file, FallocateFlags::KEEP_SIZE, 0, wanted_bytes) {
        Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
        reserved => Ok(reserved?),
    }
}

/// The errors of `redb` do not give an I/O error as their source.
fn with_io_cause(error: impl Into<redb::Error>) -> Cause {
    match error.into() {
        redb::Error::Io(why) => why.into(),
        other => other.into(),
    }
}

fn is_lack_of_room(why: &Cause) -> bool {
    use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};

    let kind = why.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(StorageFull | QuotaExceeded | FileTooLarge))
}

fn failed(path: &Path, why: impl Into<Cause>) -> StorageError {
    StorageError::Failed { location: path.display().to_string(), why: why.into() }
}
