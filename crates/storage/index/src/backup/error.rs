//! Why a backup cannot be written or read.

use tidewell_store::{Failure, ProbeError, ReadError};
use tidewell_types::{ClusterId, Error, TenantName};

use crate::errors::{Corruption, IndexError};
use crate::label::LabelError;

/// Why a backup cannot be written or read.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum BackupError {
    #[error("{url} is a cluster's bucket, and not a backup; give --to an empty bucket or prefix")]
    InUse { url: String },
    #[error("{url} is a backup of another cluster, {of}; give --to an empty bucket or prefix")]
    OtherCluster { url: String, of: ClusterId },
    #[error("the keys of {url} would mix with the cluster's own; give --to another prefix")]
    Overlap { url: String },
    #[error("another backup to {url} has overtaken this one; run this one again")]
    Overtaken { url: String },
    #[error("{url} is now a cluster's bucket, and no longer a backup")]
    Adopted { url: String },
    #[error(
        "{url} is the bucket of the cluster {owner}, which may be running; to use the bucket, give \
         the roles that id, and for a new id, stop them and add the controller's --dir or --etcd"
    )]
    MayBeRunning { url: String, owner: ClusterId },
    #[error(
        "{url} mixes a cluster's keys with a backup's copy of {tenant}; copy the backup to an empty \
         prefix, and adopt it there, which leaves out whatever was written since the backup"
    )]
    Mixed { url: String, tenant: TenantName },
    #[error(
        "the tenants in {url} are not of the cluster that its keys under eras/ describe, so the new \
         cluster would have none; copy the backup to an empty prefix, and adopt it there"
    )]
    OtherEras { url: String },
    #[error(
        "the newest {tenant} in the backup is empty, and an earlier tenant of that name is not; \
         restore from {}",
        kept.join(" or ")
    )]
    WhichCopy { tenant: TenantName, kept: Vec<String> },
    #[error("an adoption of {url} has begun; give --to an empty bucket or prefix")]
    Claimed { url: String },
    #[error(
        "the backup's index of {tenant} cannot be read: {damage}; put that object back and run this \
         again, since --give-up {tenant} would lose that tenant for good"
    )]
    DamagedCopy { tenant: TenantName, damage: Corruption },
    #[error("the backup has no such copy of {tenant}; it has {}", kept.join(" and "))]
    NoSuchCopy { tenant: TenantName, kept: Vec<String> },
    #[error("no backup to {url} has finished; check the bucket and the prefix")]
    NoManifest { url: String },
    #[error("{url} cannot be listed: {why}")]
    Denied { url: String, why: Failure },
    #[error("the backup {url} has no tenant {tenant}")]
    NoSuchTenant { url: String, tenant: TenantName },
    #[error("it drops layers faster than they are copied, and could not be pinned: {0}")]
    Outrun(Error),
    #[error("the cluster refuses to serve it: {0}")]
    KnownCorrupt(Error),
    #[error(transparent)]
    Probe(#[from] ProbeError),
    #[error(transparent)]
    Label(#[from] LabelError),
    #[error(transparent)]
    Index(#[from] IndexError),
}

impl BackupError {
    /// What the sender of a restore is told.
    pub fn refusal(self) -> Error {
        match self {
            BackupError::Index(error) => error.refusal(),
            BackupError::Label(LabelError::Unavailable(_)) => Error::unavailable(self),
            _ => Error::invalid(self),
        }
    }
}

impl From<ReadError> for BackupError {
    fn from(error: ReadError) -> BackupError {
        BackupError::Index(error.into())
    }
}

impl From<Corruption> for BackupError {
    fn from(corruption: Corruption) -> BackupError {
        BackupError::Index(corruption.into())
    }
}
