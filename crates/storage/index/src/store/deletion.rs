//! Deletes objects, and sends no request on an old verdict that they are garbage.
//!
//! No commit names a dropped object again, but a restore from a backup can. A deletion may wait for
//! hours, for a reader or for the store. So the age of its verdict is checked just before each attempt.

use std::time::Duration;

use foldhash::HashSet;
use tidewell_types::{SERVING_LEASE, TenantName};
use tokio::time::Instant;

use super::client::{Request, Setbacks, Store, Tries};
use super::metrics::Operation;

/// The most keys that one request may delete.
pub(crate) const DELETE_BATCH_KEYS: usize = 1000;
/// The store may also fail one key of a batch by chance.
const DELETE_ATTEMPTS: u32 = 4;
/// A verdict lasts as long as a lease, since no later attachment opens sooner than that.
const VERDICT_LIFE: Duration = SERVING_LEASE;
/// If the store is so slow that a new verdict runs out before it is used, the next lasts twice as long,
/// up to this many times. Otherwise such a store would never be sent a deletion.
const MOST_DOUBLINGS: u32 = 5;

/// That some keys are garbage.
struct Verdict<Review> {
    /// When the look at the index began that showed it. `None` if nothing could show otherwise.
    reached: Option<Instant>,
    review: Review,
}

impl Store {
    /// Deletes objects that no index can name, however long the store takes to answer. Returns the keys
    /// that it refused several times, as it does for a locked object, so that those hold up no others.
    pub(crate) async fn delete(&self, tenant: Option<&TenantName>, keys: &[String]) -> Vec<String> {
        self.delete_on(tenant, keys, Verdict { reached: None, review: std::future::ready }).await
    }

    /// The same, for objects that were garbage at the time `judged`. Once that is too long ago, `review`
    /// is asked which of some keys still are. The others are spared, and returned like the refused.
    pub(crate) async fn delete_garbage<F: Future<Output = Vec<String>>>(
        &self,
        tenant: Option<&TenantName>,
        keys: &[String],
        judged: Instant,
        review: impl Fn(Vec<String>) -> F,
    ) -> Vec<String> {
        self.delete_on(tenant, keys, Verdict { reached: Some(judged), review }).await
    }

    async fn delete_on<F: Future<Output = Vec<String>>>(
        &self,
        tenant: Option<&TenantName>,
        keys: &[String],
        Verdict { reached, review }: Verdict<impl Fn(Vec<String>) -> F>,
    ) -> Vec<String> {
        let (mut refused, mut spared) = (Vec::new(), Vec::new());
        for batch in keys.chunks(DELETE_BATCH_KEYS) {
            let (mut verdict, mut left) = (Verdict { reached, review: &review }, batch.to_vec());
            left = self.delete_batch(tenant, left, &mut verdict, &mut spared).await;
            for failures in 1..DELETE_ATTEMPTS {
                if !left.is_empty() {
                    self.pause(failures).await;
                    left = self.delete_batch(tenant, left, &mut verdict, &mut spared).await;
                }
            }
            refused.append(&mut left);
        }
        if let Some(key) = refused.first() {
            tracing::warn!(key, keys = refused.len(), "the store refuses to delete some objects");
        }
        refused.append(&mut spared);
        refused
    }

    /// As [`Store::send`], with a look at the verdict between admission and attempt. Returns the refused keys.
    async fn delete_batch<F: Future<Output = Vec<String>>>(
        &self,
        tenant: Option<&TenantName>,
        mut batch: Vec<String>,
        verdict: &mut Verdict<impl Fn(Vec<String>) -> F>,
        spared: &mut Vec<String>,
    ) -> Vec<String> {
        let (mut setbacks, mut reviews) = (Setbacks::default(), 0u32);
        while !batch.is_empty() {
            let request = Request::chore(Operation::Delete, tenant, &batch[0], Tries::UntilDenied);
            // The store does a piece of work for each key, so a batch is given time like a transfer.
            let request = Request { bytes: 4096 * batch.len() as u64, ..request };
            let Ok(slot) = self.admit(request, setbacks).await else { break };
            let life = VERDICT_LIFE * (1 << reviews.saturating_sub(1).min(MOST_DOUBLINGS));
            if verdict.reached.is_some_and(|reached| reached.elapsed() >= life) {
                // The review may need this very connection.
                drop(slot);
                (verdict.reached, reviews) = (Some(Instant::now()), reviews.saturating_add(1));
                let garbage = (verdict.review)(batch.clone()).await;
                let confirmed: HashSet<_> = garbage.iter().collect();
                spared.extend(batch.into_iter().filter(|key| !confirmed.contains(key)));
                batch = garbage;
                continue;
            }
            reviews = 0;
            let outcome = self.attempt(request, setbacks, self.bucket().delete(&batch)).await;
            drop(slot);
            let failure = match outcome {
                Ok(refused) => return refused,
                Err(failure) => failure,
            };
            if self.back_off(request, &mut setbacks, failure).await.is_err() {
                break;
            }
        }
        batch
    }
}
