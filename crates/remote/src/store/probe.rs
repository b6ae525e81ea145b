//! Proves at start-up that the store honours conditional writes, in two round trips.
//!
//! The first makes sure that the probe object exists. The second sends three writes at once: two
//! that must be refused and one that must not. The object is never deleted, so those two must be
//! refused whatever other servers, lost replies and late requests do.
//!
//! One more write, sent beside those, has a wrong checksum. A store that accepts it is used all
//! the same, with a warning: such a store is correct as long as the path to it is, whereas one that
//! ignores conditions loses data in normal operation.

use bytes::Bytes;

use super::bucket::{Condition, Failure, Version};
use super::client::{Request, Store, Tries};
use super::link::Lane;
use super::metrics::Operation;
use super::payload::Payload;

const KEY: &str = "probe";
const BODY: Bytes = Bytes::from_static(b"Tidewell writes this to test conditional writes.\n");
const WRONG_VERSION: &str = "\"0123456789abcdef0123456789abcdef\"";

/// The store cannot be trusted with an index.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProbeError {
    /// It made a write whose condition, named here, did not hold.
    #[error("the store ignores {0}; use one that honours conditional writes")]
    IgnoresCondition(&'static str),
    /// It refused a write whose condition held.
    #[error("the store refuses If-Match with the right ETag; use one that honours it")]
    RefusesCondition,
    /// It does not let this process write.
    #[error("check the bucket and the AWS_* variables: {0}")]
    Unusable(#[from] Failure),
}

/// What the store does with the checksum of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Checksums {
    /// It refuses a write whose bytes do not have their checksum.
    Verified,
    /// It would keep an upload that was garbled in transit.
    Ignored,
}

fn probe(operation: Operation, tries: Tries) -> Request<'static> {
    let bytes = BODY.len() as u64;
    Request { operation, lane: Lane::Index, tenant: None, key: KEY, bytes, tries }
}

impl Store {
    /// Whether the store takes a write and answers a read, within a few attempts.
    pub async fn answers(&self) -> bool {
        let put = || self.bucket().put(KEY, BODY.into(), Condition::None);
        let (written, read) = tokio::join!(
            self.send(probe(Operation::Put, Tries::Few), put),
            self.get(probe(Operation::Get, Tries::Few), 0),
        );
        written.is_ok() && read.is_ok()
    }

    /// Tries the store out. It fails as [`Store::prove_conditions`] does, and warns if the store
    /// ignores checksums.
    pub async fn probe(&self) -> Result<Checksums, ProbeError> {
        let ((), checksums) = tokio::try_join!(self.prove_conditions(), self.try_wrong_checksum())?;
        if checksums == Checksums::Ignored {
            self.0.metrics.ignores_checksums.set(1);
            tracing::warn!(
                "the store ignores checksums, so it would keep an upload that was garbled in \
                 transit; reach it over TLS, or use a store that verifies x-amz-checksum-crc32c"
            );
        }
        Ok(checksums)
    }

    async fn try_wrong_checksum(&self) -> Result<Checksums, ProbeError> {
        let right = Payload::from(BODY);
        let wrong = Payload { checksum: !right.checksum, ..right };
        let put = || async {
            match self.bucket().put(KEY, wrong.clone(), Condition::None).await {
                Ok(_) => Ok(Checksums::Ignored),
                Err(Failure::ChecksumMismatch) => Ok(Checksums::Verified),
                Err(failure) => Err(failure),
            }
        };
        Ok(self.send(probe(Operation::Put, Tries::UntilDenied), put).await?)
    }

    /// Fails if the store ignores conditions or denies access. It waits out any other fault.
    pub async fn prove_conditions(&self) -> Result<(), ProbeError> {
        let request = |operation| probe(operation, Tries::UntilDenied);
        let put = |condition: Condition| {
            let put = move || self.bucket().put(KEY, BODY.into(), condition.clone());
            self.send(request(Operation::Put), put)
        };
        let version = put(Condition::None).await?;
        let (absent, wrong, right) = tokio::join!(
            put(Condition::Absent),
            put(Condition::Matches(Version(WRONG_VERSION.into()))),
            put(Condition::Matches(version.clone())),
        );
        for (result, header) in [(absent, "If-None-Match"), (wrong, "If-Match")] {
            match result {
                Ok(_) => return Err(ProbeError::IgnoresCondition(header)),
                Err(Failure::ConditionFailed) => {}
                Err(failure) => return Err(failure.into()),
            }
        }
        match right {
            Ok(_) => Ok(()),
            // That is no fault if another write, perhaps our own, has changed the version since.
            Err(Failure::ConditionFailed) => {
                let (stored, _) = self.get(request(Operation::Get), 0).await?;
                if stored == version { Err(ProbeError::RefusesCondition) } else { Ok(()) }
            }
            Err(failure) => Err(failure.into()),
        }
    }
}
