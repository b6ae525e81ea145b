//! Renews a term, by reading the leader's key and its note.
//!
//! Each renewal counts from when it was sent, so the lease ends here before it does for anybody who
//! counts it.

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::election::{NOTE, read};
use super::gateway::{Condition, Gateway, QUICK_LIMIT, Write};
use super::vacancy::{Observation, TermNote};
use crate::encoding::encode;
use crate::lease::LeaderLease;
use crate::storage::StorageError;

const RENEWAL_PERIOD: Duration = Duration::from_millis(250);
/// Renewals overlap, so that one which is lost in etcd's own election does not delay the next.
const RENEWALS_AT_ONCE: usize = 1 + (QUICK_LIMIT.as_millis() / RENEWAL_PERIOD.as_millis()) as usize;

pub(super) struct Renewal {
    pub(super) gateway: Gateway,
    pub(super) leader_key: String,
    pub(super) note_key: String,
    pub(super) note: TermNote,
    pub(super) rewriting: Mutex<()>,
}

struct Answer {
    sent: Instant,
    seen: Observation,
    /// Whether etcd has confirmed the term.
    counts: bool,
}

impl Renewal {
    /// Makes the `claim`, and returns when the first renewal was sent that found it in etcd. Those
    /// that find etcd still `vacant` renew only the `watch`. `None` if one finds anything else.
    pub(super) async fn first(
        &self,
        claim: impl Future<Output = Result<bool, StorageError>>,
        vacant: Observation,
        watch: &LeaderLease,
    ) -> Result<Option<Instant>, StorageError> {
        let claimed = stream::once(async { claim.await.map(drop) });
        let send = |occasion: Result<(), StorageError>| async {
            occasion?;
            Ok::<_, StorageError>(self.send().await.ok())
        };
        let answers = stream::select(ticks().map(Ok), claimed).map(send);
        let mut answers = pin!(answers.buffer_unordered(RENEWALS_AT_ONCE + 1));
        while let Some(answer) = answers.next().await.filter(|_| watch.holds()) {
            match answer? {
                Some(Answer { sent, counts: true, .. }) => return Ok(Some(sent)),
                Some(Answer { sent, seen, .. }) if seen.is_same_vacancy(&vacant) => {
                    watch.renew(sent)
                }
                Some(_) => return Ok(None),
                None => {}
            }
        }
        Err(StorageError::Interrupted("etcd did not confirm this one's claim in time".into()))
    }

    /// Renews the lease until it has ended.
    pub(super) async fn repeat(self, lease: LeaderLease) {
        let mut answers = pin!(ticks().map(|()| self.send()).buffer_unordered(RENEWALS_AT_ONCE));
        while let Some(answer) = answers.next().await.filter(|_| lease.holds()) {
            match answer {
                Ok(Answer { sent, counts: true, .. }) => lease.renew(sent),
                Ok(_) => break,
                Err(_) => {}
            }
        }
        lease.give_up();
    }

    async fn send(&self) -> Result<Answer, StorageError> {
        let sent = Instant::now();
        // A member renews without a quorum, and even if the key is gone. Reading it shows both.
        let (is_alive, (_, seen)) = tokio::try_join!(
            self.gateway.renew(self.note.lease_id),
            read(&self.gateway, &self.leader_key, &self.note_key)
        )?;
        let is_held = is_alive && seen.holder == Some(self.note.lease_id);
        let counts = is_held && (seen.note == Some(self.note) || self.rewrite_note().await?);
        Ok(Answer { sent, seen, counts })
    }

    /// Answers a challenge, or repairs the note. False if the leader's key is no longer held.
    async fn rewrite_note(&self) -> Result<bool, StorageError> {
        let busy = |_| StorageError::Interrupted("another renewal is writing the note".into());
        let _alone = self.rewriting.try_lock().map_err(busy)?;
        let guard = [Condition::has_lease(&self.leader_key, self.note.lease_id)];
        let note = [Write::put(&self.note_key, encode(NOTE, &self.note))];
        self.gateway.transact(&guard, &note, QUICK_LIMIT).await
    }
}

/// The first comes at once.
fn ticks() -> impl Stream<Item = ()> {
    stream::iter([()]).chain(stream::repeat(()).then(|()| sleep(RENEWAL_PERIOD)))
}
