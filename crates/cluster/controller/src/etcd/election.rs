//! Claims, renews and gives up the leadership. [`Vacancy`] decides when a claim is safe.
//!
//! `PREFIX/leader` holds the leader's URL, and lasts as long as its etcd lease. `PREFIX/leader.term`
//! holds the [`TermNote`]. A renewal only reads, so a term does not depend on etcd's disks.
//!
//! A follower that cannot reach the leader challenges the note. That starts its count of the lease
//! before etcd drops the key, so a crash costs one lease and not two. The follower then drops the key
//! itself. A living leader just clears the challenge.
//!
//! Writes hold up reads on a slow disk, so one silence costs one challenge and one answer.

use std::time::Duration;

use tidewell_resources::{Clocks, SuspendDetector};
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::gateway::{Condition, Gateway, QUICK_LIMIT, Write};
use super::renewal::Renewal;
use super::vacancy::{Observation, TermNote, Vacancy};
use crate::encoding::{decode, encode};
use crate::lease::LeaderLease;
use crate::storage::{Standing, StorageError};

/// No leader relies on one renewal for longer, whatever its settings. A controller that starts on a
/// wiped etcd cannot learn the forgotten leader's lease, so this bound is part of the protocol.
pub const LONGEST_LEADER_LEASE: Duration = Duration::from_secs(3);
pub(super) const NOTE: &str = "leader.term";

pub(super) struct Election {
    gateway: Gateway,
    leader_key: String,
    note_key: String,
    pub(super) lease_time: Duration,
    pub(super) vacancy: Vacancy,
    pub(super) clocks: Clocks,
    term: Option<Term>,
    /// Whether the leader has been suspected since a campaign last found it.
    is_suspected: bool,
    /// The term that this controller has challenged during its leader's present silence.
    challenged_term: Option<i64>,
}

struct Term {
    lease_id: i64,
    lease: LeaderLease,
    _renewing: AbortOnDropHandle<()>,
}

struct Look {
    /// The URL in the leader's key.
    leader: Option<String>,
    seen: Observation,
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
            is_suspected: false,
            challenged_term: None,
        }
    }

    /// The condition under which this controller may write, if it has a term.
    pub(super) fn guard(&self) -> Option<Condition> {
        self.term.as_ref().map(|term| Condition::has_lease(&self.leader_key, term.lease_id))
    }

    pub(super) async fn try_to_lead(&mut self, url: &str) -> Result<Standing, StorageError> {
        loop {
            let (suspensions, asked) = (SuspendDetector::new(self.clocks), Instant::now());
            let Look { leader, seen, is_clear } = self.look().await?;
            if let Some(lease_id) = self.vacancy.lapsed_holder()
                && self.gateway.revoke(lease_id).await.is_ok()
            {
                continue;
            }
            if let Some(leader) = leader {
                if !std::mem::take(&mut self.is_suspected) {
                    self.challenged_term = None;
                }
                // The others suspect nothing, since this process answers at the former one's URL.
                if leader == url {
                    self.challenge().await;
                }
                return Ok(Standing::FollowerOf(leader));
            }
            if !is_clear {
                let why = "the lease of a leader that etcd has forgotten could still be running";
                return Err(StorageError::Interrupted(why.into()));
            }
            let watch = LeaderLease::starting(asked, self.lease_time, suspensions);
            if let Some(lease) = self.claim(url, seen, watch).await? {
                return Ok(Standing::Leader(lease));
            }
        }
    }

    /// Claims the vacancy that `vacant` shows. `None` if another controller was quicker.
    ///
    /// On a slow disk the two writes can use up a whole lease. So the term runs from its first
    /// renewal, and until then reads keep up the `watch`, in which no other term can hide.
    async fn claim(
        &mut self,
        url: &str,
        vacant: Observation,
        watch: LeaderLease,
    ) -> Result<Option<LeaderLease>, StorageError> {
        let suspensions = SuspendDetector::new(self.clocks);
        let lease_id = self.gateway.grant(self.lease_time).await?;
        let unchanged = [
            Condition::written_in(&self.leader_key, 0),
            Condition::written_in(&self.note_key, vacant.note_revision),
        ];
        let claim = [
            Write::put_with_lease(&self.leader_key, url, lease_id),
            Write::put(&self.note_key, encode(NOTE, &self.own_note(lease_id))),
        ];
        let written = self.gateway.transact(&unchanged, &claim, LONGEST_LEADER_LEASE);
        let renewed = self.renewal(lease_id).first(written, vacant, &watch).await?;
        Ok(renewed.map(|sent| {
            let lease = LeaderLease::starting(sent, self.lease_time, suspensions);
            self.begin_term(lease_id, lease.clone());
            lease
        }))
    }

    /// Reads both keys at one moment, and shows them to the [`Vacancy`].
    async fn look(&mut self) -> Result<Look, StorageError> {
        let asked = Instant::now();
        let (leader, seen) = read(&self.gateway, &self.leader_key, &self.note_key).await?;
        Ok(Look { leader, seen, is_clear: self.vacancy.observe(asked..Instant::now(), seen) })
    }

    /// Challenges the leader that the last campaign found. If a call fails, the takeover is slower.
    pub(super) async fn challenge(&mut self) {
        self.is_suspected = true;
        let Some(seen) = self.vacancy.last_seen() else { return };
        let is_open = |note: &TermNote| Some(note.lease_id) == seen.holder && !note.is_challenged;
        let Some(note) = seen.note.filter(is_open) else { return };
        if self.challenged_term.replace(note.lease_id) == Some(note.lease_id) {
            return;
        }
        let unchanged = [
            Condition::has_lease(&self.leader_key, note.lease_id),
            Condition::written_in(&self.note_key, seen.note_revision),
        ];
        let challenged = encode(NOTE, &TermNote { is_challenged: true, ..note });
        let challenge = [Write::put(&self.note_key, challenged)];
        if let Ok(true) = self.gateway.transact(&unchanged, &challenge, QUICK_LIMIT).await {
            _ = self.look().await;
        }
    }

    fn own_note(&self, lease_id: i64) -> TermNote {
        TermNote { lease_id, lease_ms: self.lease_time.as_millis() as u64, is_challenged: false }
    }

    fn renewal(&self, lease_id: i64) -> Renewal {
        Renewal {
            gateway: self.gateway.clone(),
            leader_key: self.leader_key.clone(),
            note_key: self.note_key.clone(),
            note: self.own_note(lease_id),
            rewriting: Mutex::new(()),
        }
    }

    pub(super) fn begin_term(&mut self, lease_id: i64, lease: LeaderLease) {
        let renewal = self.renewal(lease_id);
        let _renewing = AbortOnDropHandle::new(tokio::spawn(renewal.repeat(lease.clone())));
        self.term = Some(Term { lease_id, lease, _renewing });
    }

    /// If a call fails, the others wait for the lease to run out.
    pub(super) async fn resign(&mut self) {
        let Some(Term { lease_id, lease, .. }) = self.term.take() else { return };
        lease.give_up();
        // The key goes first, so that no challenge or late answer to one can change the note.
        _ = self.gateway.revoke(lease_id).await;
        // A stepped wall clock looks like a suspension. By watching its own resignation, even the
        // only controller leads again at once.
        if lease.was_suspended() {
            _ = self.look().await;
        }
        let Ok((_, seen)) = read(&self.gateway, &self.leader_key, &self.note_key).await else {
            return;
        };
        // A resignation says that nobody leads. After the lease, there may be a successor that a
        // restored etcd has forgotten.
        if let Some(note) = seen.note.filter(|it| it.lease_id == lease_id && !lease.has_run_out()) {
            let unchanged = [Condition::written_in(&self.note_key, seen.note_revision)];
            let resigned = encode(NOTE, &TermNote { lease_ms: 0, ..note });
            let resignation = [Write::put(&self.note_key, resigned)];
            _ = self.gateway.transact(&unchanged, &resignation, QUICK_LIMIT).await;
        }
    }
}

/// Reads both keys at one moment. The string is the leader's URL.
pub(super) async fn read(
    gateway: &Gateway,
    leader_key: &str,
    note_key: &str,
) -> Result<(Option<String>, Observation), StorageError> {
    let (entries, revision) = gateway.span(leader_key, note_key).await?;
    let find = |key: &str| entries.iter().find(|entry| entry.key == key.as_bytes());
    let (leader, note) = (find(leader_key), find(note_key));
    let seen = Observation {
        revision,
        holder: leader.map(|entry| entry.lease),
        note: note.and_then(|entry| decode(NOTE, &entry.value)),
        note_revision: note.map_or(0, |entry| entry.mod_revision),
    };
    Ok((leader.map(|entry| String::from_utf8_lossy(&entry.value).into()), seen))
}
