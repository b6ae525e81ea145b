//! Claims, renews and gives up the leadership. [`Vacancy`] decides when a claim is safe.
//!
//! `PREFIX/leader` holds the leader's URL, and lasts as long as its etcd lease. `PREFIX/leader.term`
//! holds the [`TermNote`]. A renewal counts only once it has written the note, so no leader can
//! extend its lease unseen.

use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_resources::{Clocks, SuspendDetector};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::gateway::{Condition, Gateway, QUICK_LIMIT, Write};
use super::vacancy::{Observation, TermNote, Vacancy};
use crate::encoding::{decode, encode};
use crate::lease::Lease;
use crate::storage::{Standing, StorageError};

/// No leader relies on one renewal for longer, whatever its settings. A controller that starts on a
/// wiped etcd cannot learn the forgotten leader's lease, so this bound is part of the protocol.
pub const LONGEST_LEADER_LEASE: Duration = Duration::from_secs(3);
const RENEWAL_PERIOD: Duration = Duration::from_millis(250);
/// Renewals overlap, so that one which is lost in etcd's own election does not delay the next.
const RENEWALS_AT_ONCE: usize = 1 + (QUICK_LIMIT.as_millis() / RENEWAL_PERIOD.as_millis()) as usize;
const NOTE: &str = "leader.term";

pub(super) struct Election {
    gateway: Gateway,
    leader_key: String,
    note_key: String,
    pub(super) lease_time: Duration,
    pub(super) vacancy: Vacancy,
    pub(super) clocks: Clocks,
    term: Option<Term>,
}

struct Term {
    lease_id: i64,
    lease: Lease,
    _renewing: AbortOnDropHandle<()>,
}

struct Look {
    /// The URL in the leader's key.
    leader: Option<String>,
    note_revision: i64,
    is_clear: bool,
}

impl Election {
    /// `lease_time` is this controller's own, and no other's may exceed `longest_lease`.
    pub(super) fn new(
        gateway: Gateway,
        prefix: &str,
        lease_time: Duration,
        longest_lease: Duration,
    ) -> Election {
        Election {
            gateway,
            leader_key: format!("{prefix}/leader"),
            note_key: format!("{prefix}/{NOTE}"),
            lease_time,
            vacancy: Vacancy::new(lease_time, longest_lease),
            clocks: Clocks::NEVER_SUSPENDED,
            term: None,
        }
    }

    /// The condition under which this controller may write, if it has a term.
    pub(super) fn guard(&self) -> Option<Condition> {
        self.term.as_ref().map(|term| Condition::has_lease(&self.leader_key, term.lease_id))
    }

    pub(super) async fn try_to_lead(&mut self, url: &str) -> Result<Standing, StorageError> {
        loop {
            let (suspensions, asked) = (SuspendDetector::new(self.clocks), Instant::now());
            let Look { leader, note_revision, is_clear } = self.look().await?;
            if let Some(leader) = leader {
                return Ok(Standing::FollowerOf(leader));
            }
            if !is_clear {
                let why = "the lease of a leader that etcd has forgotten could still be running";
                return Err(StorageError::Interrupted(why.into()));
            }
            let lease_id = self.gateway.grant(self.lease_time).await?;
            let unchanged = [
                Condition::written_in(&self.leader_key, 0),
                Condition::written_in(&self.note_key, note_revision),
            ];
            let claim = [
                Write::put_with_lease(&self.leader_key, url, lease_id),
                Write::put(&self.note_key, note(lease_id, self.lease_time)),
            ];
            if self.gateway.transact(&unchanged, &claim, QUICK_LIMIT).await? {
                let lease = Lease::starting(asked, self.lease_time, suspensions);
                self.begin_term(lease_id, lease.clone());
                return Ok(Standing::Leader(lease));
            }
        }
    }

    /// Reads both keys at one moment, and shows them to the [`Vacancy`].
    async fn look(&mut self) -> Result<Look, StorageError> {
        let asked = Instant::now();
        let (entries, revision) = self.gateway.span(&self.leader_key, &self.note_key).await?;
        let find = |key: &str| entries.iter().find(|entry| entry.key == key.as_bytes());
        let (leader, note) = (find(&self.leader_key), find(&self.note_key));
        let seen = Observation {
            revision,
            holder: leader.map(|entry| entry.lease),
            note: note.and_then(|entry| decode(NOTE, &entry.value)),
            note_revision: note.map_or(0, |entry| entry.mod_revision),
        };
        Ok(Look {
            leader: leader.map(|entry| String::from_utf8_lossy(&entry.value).into()),
            note_revision: seen.note_revision,
            is_clear: self.vacancy.observe(asked..Instant::now(), seen),
        })
    }

    pub(super) fn begin_term(&mut self, lease_id: i64, lease: Lease) {
        let renewal = Renewal {
            gateway: self.gateway.clone(),
            lease_id,
            guard: [Condition::has_lease(&self.leader_key, lease_id)],
            note: [Write::put(&self.note_key, note(lease_id, self.lease_time))],
        };
        let _renewing = AbortOnDropHandle::new(tokio::spawn(renewal.repeat(lease.clone())));
        self.term = Some(Term { lease_id, lease, _renewing });
    }

    /// If a call fails, the others wait for the lease to run out.
    pub(super) async fn resign(&mut self) {
        let Some(Term { lease_id, lease, .. }) = self.term.take() else { return };
        lease.give_up();
        // The key goes first, so that no late renewal can overwrite the resignation.
        _ = self.gateway.revoke(lease_id).await;
        // A stepped wall clock looks like a suspension. By watching its own resignation, even the
        // only controller leads again at once.
        if lease.was_suspended() {
            _ = self.look().await;
        }
        // A resignation says that nobody leads. After the lease, there may be a successor that a
        // restored etcd has forgotten.
        if !lease.has_run_out() {
            let own = [Condition::has_value(&self.note_key, note(lease_id, self.lease_time))];
            let resignation = [Write::put(&self.note_key, note(lease_id, Duration::ZERO))];
            _ = self.gateway.transact(&own, &resignation, QUICK_LIMIT).await;
        }
    }
}

fn note(lease_id: i64, lease_time: Duration) -> Vec<u8> {
    encode(NOTE, &TermNote { lease_id, lease_ms: lease_time.as_millis() as u64 })
}

struct Renewal {
    gateway: Gateway,
    lease_id: i64,
    guard: [Condition; 1],
    note: [Write; 1],
}

impl Renewal {
    /// Counts each renewal from when it was sent, so the lease ends here before it does for anybody
    /// who saw the write.
    async fn repeat(self, lease: Lease) {
        let ticks = stream::repeat(()).then(|()| sleep(RENEWAL_PERIOD));
        let mut answers = pin!(ticks.map(|()| self.send()).buffer_unordered(RENEWALS_AT_ONCE));
        while let Some(answer) = answers.next().await.filter(|_| lease.holds()) {
            match answer {
                Ok(Some(sent)) => lease.renew(sent),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        lease.give_up();
    }

    /// Returns when the renewal was sent, or `None` if etcd has ended the term.
    async fn send(&self) -> Result<Option<Instant>, StorageError> {
        let sent = Instant::now();
        let (is_alive, is_held) = tokio::try_join!(
            self.gateway.renew(self.lease_id),
            self.gateway.transact(&self.guard, &self.note, QUICK_LIMIT)
        )?;
        Ok((is_alive && is_held).then_some(sent))
    }
}
