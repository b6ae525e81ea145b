//! Why a call failed, sorted by what SQLite is told.

use std::io;

use tidewell_types::{Error, ErrorCode, Lsn};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("another connection holds the write lock")]
    Locked,
    #[error("another connection has written since this transaction began")]
    Overtaken,
    #[error(
        "the tenant's server cannot reach the object store, so nothing can be committed for now"
    )]
    Storeless,
    #[error(
        "this database may be in exclusive mode, in which SQLite would keep an old snapshot; \
         run PRAGMA locking_mode=NORMAL, and then PRAGMA main.locking_mode=EXCLUSIVE"
    )]
    MayBeExclusive,
    #[error(
        "the database's history could not be confirmed, so SQLite must read its schema again; \
         query it while no other statement is running, or open it again"
    )]
    SchemaInDoubt,
    #[error("a transaction may change at most {0} pages")]
    TooLarge(usize),
    #[error("a large transaction needs a temporary file in TMPDIR: {1}")]
    TemporaryFile(io::ErrorKind, String),
    #[error("the tenant holds something other than a database")]
    NotADatabase,
    #[error("the past cannot be changed")]
    ReadOnly,
    #[error("{0}")]
    BadAddress(String),
    #[error(
        "an attached tenant must have the main database's token_file, or like it have none; \
         open it on a connection of its own, or set TIDEWELL_TRUSTED_SQL=true"
    )]
    ForeignToken,
    #[error("the commit at {0} may or may not have happened: {1}")]
    InDoubt(Lsn, Error),
    #[error("a crash or a rollback of the tenant has given up the history that was being read")]
    Replaced,
    #[error("the transaction may have happened in other databases, but in this one: {0}")]
    AfterOthers(Box<Failure>),
    #[error("the transaction has been committed in this database, and cannot be undone")]
    Committed,
    #[error(
        "without a journal, what was rolled back could be committed; \
         say PRAGMA journal_mode=MEMORY for this database"
    )]
    NoJournal,
    #[error(
        "the transaction writes two plain files, and this process has already done that beside \
         a tenant through another kind of VFS"
    )]
    ForeignVfs,
    #[error("a write of this transaction has failed, so it can only be rolled back")]
    Doomed,
    #[error("the extension has a bug, and panicked; open the database again")]
    Panicked,
    #[error(
        "{0}; after a restore, retry; for a new tenant of the name or a past state, open the database again"
    )]
    Gone(Error),
    #[error(transparent)]
    Cluster(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        match error.code {
            ErrorCode::NoSuchTenant => Failure::Gone(error),
            _ => Failure::Cluster(error),
        }
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Failure {
        Failure::TemporaryFile(error.kind(), error.to_string())
    }
}

/// Whether a write has failed for lack of room.
pub fn is_full(kind: io::ErrorKind) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(kind, StorageFull | QuotaExceeded | FileTooLarge)
}

impl Failure {
    /// Whether the horizon has passed the position that was read.
    pub fn is_expiry(&self) -> bool {
        matches!(self, Failure::Cluster(error) if error.code == ErrorCode::BelowHorizon)
    }

    /// Whether it says that the tenant has been deleted or replaced.
    pub fn is_gone(&self) -> bool {
        match self {
            Failure::Gone(_) => true,
            Failure::InDoubt(_, error) => error.code == ErrorCode::NoSuchTenant,
            Failure::AfterOthers(failure) => failure.is_gone(),
            _ => false,
        }
    }

    /// The same failure in a `COMMIT` that other databases may have carried out already. SQLite
    /// must then be told nothing that means "did not happen".
    pub fn after_others(self) -> Failure {
        match self {
            Failure::InDoubt(..) | Failure::Doomed | Failure::Committed => self,
            _ => Failure::AfterOthers(self.into()),
        }
    }
}
