//! Why a call failed, sorted by what SQLite is told.

use tidewell_types::{Error, Lsn};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("another connection holds the write lock")]
    Locked,
    #[error("another connection has written since this transaction began")]
    Overtaken,
    #[error("a transaction may change at most {0} pages")]
    TooLarge(usize),
    #[error("the tenant holds something other than a database")]
    NotADatabase,
    #[error("the past cannot be changed")]
    ReadOnly,
    #[error("{0}")]
    BadAddress(String),
    #[error("the commit at {0} may or may not have happened: {1}")]
    InDoubt(Lsn, Error),
    #[error(
        "the commit at {0} was not yet saved when another writer took over, and may be lost \
         with others before it; open the database again"
    )]
    Lost(Lsn),
    #[error("a write of this transaction has failed, so it can only be rolled back")]
    Doomed,
    #[error("the extension has a bug, and panicked; open the database again")]
    Panicked,
    #[error(transparent)]
    Cluster(#[from] Error),
}
