//! Proves at start-up that the store honours conditional writes, in two round trips.
//!
//! The first makes sure that the probe object exists. The second sends three writes at once: two
//! that must be refused and one that must not. The object is never deleted, so those two must be
//! refused whatever other servers, lost replies and late requests do.

use bytes::Bytes;

use super::bucket::{Condition, Failure, Version};
use super::client::{Request, Store, Tries};
use super::link::Lane;
use super::metrics::Operation;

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

fn probe(operation: Operation, tries: Tries) -> Request<'static> {
    let bytes = BODY.len() as u64;
    Request { operation, lane: Lane::Index, tenant: None, key: KEY, bytes, tries }
}

impl Store {
    /// Whether the store takes a write and answers a read, within a few attempts.
    pub async fn answers(&self) -> bool {
        let put = || self.bucket().put(KEY, vec![BODY], Condition::None);
        let (written, read) = tokio::join!(
            self.send(probe(Operation::Put, Tries::Few), put),
            self.get(probe(Operation::Get, Tries::Few), 0),
        );
        written.is_ok() && read.is_ok()
    }

    /// Fails if the store ignores conditions or denies access. It waits out any other fault.
    pub async fn prove_conditions(&self) -> Result<(), ProbeError> {
        let request = |operation| probe(operation, Tries::UntilDenied);
        let put = |condition: Condition| {
            let put = move || self.bucket().put(KEY, vec![BODY], condition.clone());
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
