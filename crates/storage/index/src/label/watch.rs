//! Tells a running server that its bucket has been adopted (rule 5).
//!
//! An adoption claims the label, and then lists and fences every name. An attach writes its index, and
//! then reads the label. So either the attach sees the claim, or the adoption sees the attach.

use parking_lot::Mutex;
use tidewell_store::{Listed, Operation, ReadError, Store};
use tidewell_types::Malformed;
use tokio::sync::SetOnce;

use super::{ERAS, LABELS, newest_number, read_number, request, vanished};
use crate::keys;

/// The bucket is no longer this cluster's, or soon will not be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the bucket's label is no longer this cluster's, as after `tidewell init --adopt`, so nothing \
     more can be saved; `tidewell init` tells whose the bucket is now"
)]
pub struct BucketAdopted;

/// What a server knows of its bucket's label. It makes a request only when it is asked to.
#[derive(Debug, Default)]
pub struct LabelWatch {
    /// A label that has been read and found to be the cluster's. While that is the newest, a check
    /// takes only a listing.
    passed: Mutex<Option<Listed>>,
    adopted: SetOnce<BucketAdopted>,
}

impl LabelWatch {
    /// Fails if an adoption claimed the bucket before this call. It waits out an outage of the store.
    /// `store` must have the eras with which the server has started.
    pub async fn check(&self, store: &Store) -> Result<(), BucketAdopted> {
        if !store.retry_forever(|| self.is_own_bucket(store)).await {
            _ = self.adopted.set(BucketAdopted);
        }
        self.adopted.get().copied().map_or(Ok(()), Err)
    }

    /// Resolves once any check has failed.
    pub async fn adopted(&self) -> BucketAdopted {
        *self.adopted.wait().await
    }

    async fn is_own_bucket(&self, store: &Store) -> Result<bool, ReadError> {
        let listed = store.list_as(request(Operation::List, LABELS)).await;
        let listed = listed.map_err(|why| ReadError::unavailable(LABELS, why))?;
        let newest =
            listed.into_iter().find_map(|it| Some((keys::number_in(LABELS, &it.key)?, it)));
        if let Some((number, listed)) = newest {
            if self.passed.lock().as_ref() == Some(&listed) {
                return Ok(true);
            }
            match read_number(store, number).await?.ok_or_else(|| vanished(&listed.key))?.label {
                // A lost label uncovers the claim from which this cluster came. An era begins at its
                // claim's floor or above, and a later claim's floor is above that era's beginning.
                Ok(label) if label.claim.is_some() => {
                    if label.generation_floor > store.first_generation() {
                        return Ok(false);
                    }
                }
                // A finished adoption has added an era. Other commands leave the eras as they are.
                Ok(label) if !label.is_backup => {
                    let is_own = store.eras().0.starts_with(&label.eras.0);
                    *self.passed.lock() = is_own.then_some(listed);
                    return Ok(is_own);
                }
                Err(why) if why == Malformed::LATER_FORMAT => return Ok(false),
                Ok(_) | Err(_) => {}
            }
        }
        // The loss of its label must not stop a cluster that is running.
        let recorded = newest_number(store, ERAS).await?.unwrap_or(0);
        Ok(recorded <= store.eras().0.len() as u64)
    }
}
