//! Has a leader that cannot do its job make way for a controller that can.
//!
//! Such a leader posts an [`Offer`] of its office. Each follower then measures its own [`Fitness`],
//! and accepts if that is clearly better. The leader resigns only then, so a fault that all
//! controllers share ends no term. Safety depends on none of this, since the election is the usual one.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_auth::serving::ServerKeys;
use tidewell_types::{Error, ServerId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::config::Timing;
use crate::front::Role;
use crate::health::Probed;
use crate::ledger::Ledger;
use crate::roster::{Roster, Run};
use crate::servers::Servers;
use crate::storage::StorageError;

const PERIOD: Duration = Duration::from_secs(1);
/// It is the same for all controllers, whatever their settings, so that their counts can be compared.
const PROBE_LIMIT: Duration = Duration::from_secs(2);

/// Where all controllers can see the leader's [`Offer`], even if they cannot reach each other.
#[async_trait]
pub trait OfferBoard: Send + Sync + 'static {
    /// The present leader's offer, if it has made one.
    async fn read(&self) -> Result<Option<Offer>, StorageError>;

    /// Replaces or removes the offer. It ends with the present term.
    async fn post(&self, offer: Option<&Offer>) -> Result<(), StorageError>;

    /// Replaces the offer with `accepted`, provided that it is still `open`.
    async fn accept(&self, open: &Offer, accepted: &Offer) -> Result<(), StorageError>;
}

/// A leader's offer to resign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The id, boot and URL of each server.
    runs: Vec<(ServerId, u64, String)>,
    leader: Fitness,
    accepted_by: Option<Fitness>,
}

/// How well a controller could lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fitness {
    reached_servers: usize,
    has_expired_certificate: bool,
}

impl Fitness {
    /// A small difference in servers may be chance, and a change of leader has its cost.
    fn is_clearly_above(self, other: Fitness) -> bool {
        let has_better_certificate = other.has_expired_certificate && !self.has_expired_certificate;
        self.reached_servers >= (2 * other.reached_servers).max(1)
            || has_better_certificate && self.reached_servers >= other.reached_servers
    }
}

/// What a leader knows of its servers without asking them.
struct Sight {
    runs: Vec<(ServerId, u64, String)>,
    misses_most: bool,
    hears_any: bool,
}

impl Sight {
    fn of(roster: &Roster, now: Instant) -> Sight {
        let runs = Vec::from_iter(roster.runs().into_iter().map(|it| (it.server, it.boot, it.url)));
        let ids = || runs.iter().map(|&(id, ..)| id);
        Sight {
            misses_most: 2 * ids().filter(|&id| roster.is_in_touch(id, now)).count() < runs.len(),
            hears_any: ids().any(|id| roster.is_running(id, now)),
            runs,
        }
    }
}

#[derive(Clone)]
pub(crate) struct LeadershipTransfer {
    /// The only controller has none.
    pub(crate) board: Option<Arc<dyn OfferBoard>>,
    pub(crate) servers: Servers,
    pub(crate) keys: ServerKeys,
    pub(crate) timing: Timing,
}

impl LeadershipTransfer {
    /// For the leader. It fails once its term is to end.
    pub(crate) async fn keep_office(&self, ledger: &Ledger) -> Result<(), Error> {
        let Some(board) = &self.board else { return Ok(()) };
        let (mut last_fit, mut may_be_posted) = (Instant::now(), false);
        loop {
            sleep(PERIOD).await;
            let sight = ledger.without_waiting(|it| Sight::of(it.roster(), Instant::now()))?;
            if !sight.misses_most && !self.keys.has_expired_certificate() {
                last_fit = Instant::now();
                may_be_posted = may_be_posted && board.post(None).await.is_err();
                continue;
            }
            if last_fit.elapsed() < self.timing.patience() {
                continue;
            }
            // The leader measures after the follower, so servers that are just back count for both.
            let Ok(posted) = board.read().await else { continue };
            let leader = self.measure(if sight.hears_any { &sight.runs } else { &[] }).await;
            let follower = posted.as_ref().and_then(|it| it.accepted_by);
            if let Some(follower) = follower.filter(|it| it.is_clearly_above(leader)) {
                tracing::warn!(
                    ?leader,
                    ?follower,
                    "resigning, since another controller can do better"
                );
                return Err(Error::unavailable("this controller has resigned"));
            }
            let offer = Offer { runs: sight.runs, leader, accepted_by: None };
            if posted.as_ref() != Some(&offer) {
                may_be_posted = true;
                _ = board.post(Some(&offer)).await;
            }
        }
    }

    /// For every controller. It acts only while that follows.
    pub(crate) async fn keep_answering_offers(self, role: watch::Receiver<Role>) {
        while let Some(board) = &self.board {
            sleep(PERIOD).await;
            if !matches!(*role.borrow(), Role::Following(_)) {
                continue;
            }
            let Ok(Some(offer @ Offer { accepted_by: None, .. })) = board.read().await else {
                continue;
            };
            let own = self.measure(&offer.runs).await;
            if own.is_clearly_above(offer.leader) {
                _ = board.accept(&offer, &Offer { accepted_by: Some(own), ..offer.clone() }).await;
            }
        }
    }

    async fn measure(&self, runs: &[(ServerId, u64, String)]) -> Fitness {
        let probe = async |(server, boot, url)| {
            let probed = self.servers.probe(&Run { server, boot, url }, PROBE_LIMIT).await;
            usize::from(matches!(probed, Probed::Answered | Probed::Late))
        };
        let probes = Vec::from_iter(runs.iter().cloned().map(probe));
        Fitness {
            reached_servers: join_all(probes).await.into_iter().sum(),
            has_expired_certificate: self.keys.has_expired_certificate(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_makes_way_only_for_a_controller_that_can_clearly_do_better() {
        let sound = |reached_servers| Fitness { reached_servers, has_expired_certificate: false };
        let expired = |reached_servers| Fitness { reached_servers, has_expired_certificate: true };
        for (follower, leader, takes_over) in [
            (sound(1), sound(0), true),
            (sound(2), sound(1), true),
            (sound(3), expired(3), true),
            (expired(3), sound(0), true),
            (sound(0), sound(0), false),
            (sound(41), sound(40), false),
            (expired(3), expired(3), false),
            (sound(0), expired(3), false),
        ] {
            assert_eq!(follower.is_clearly_above(leader), takes_over, "{follower:?} {leader:?}");
            assert!(!(takes_over && leader.is_clearly_above(follower)), "they take turns");
        }
    }
}
