//! Moves tenants while they are in use.
//!
//! The owner publishes what is hot, the target fetches that, the owner flushes, and the target fetches
//! that too; all the while the owner serves. Only then does the record change. The target's attach
//! fences the old owner, which is told next and sends its clients on, and the writer sends again the
//! little log that came after the flush.
//! The steps before the record changes only make the pause short, so any of them may fail. But a target
//! that does not take this controller's calls, or has no room, will not take the attach either, and the
//! move then ends there.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_protocol::control::WARM_LIMIT;
use tidewell_protocol::http::Migrate;
use tidewell_types::{Error, ErrorCode, TenantName};
use tokio::time::{Instant, sleep, timeout};

use crate::config::Timing;
use crate::health::Probed;
use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::placement::{Balancer, Move, Placement, is_lack_of_room};
use crate::servers::Servers;

/// Log gathers meanwhile, and will have to be sent again.
const LAST_WARM_LIMIT: Duration = Duration::from_secs(1);
const ORDER_POLL: Duration = Duration::from_millis(100);
const REBALANCE_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Mover {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) timing: Timing,
}

impl Mover {
    /// Does what comes before the record changes. Fails only if the tenant cannot move there.
    pub(crate) async fn prepare(&self, name: &TenantName, to: &Migrate) -> Result<(), Error> {
        let look = || {
            self.ledger.with(|placement| {
                let owner = placement.prepare_move(name, to, Instant::now())?;
                Ok::<_, Error>(owner.zip(placement.roster().run(to.server)))
            })
        };
        let Some((owner, target)) = look().await?? else { return Ok(()) };
        let (owner, target) = (&owner, &target);
        // A run that has just ended still counts as alive, as when a fill follows a restart at once.
        let probed = self.servers.probe(target, self.timing.silence).await;
        if !matches!(probed, Probed::Answered | Probed::Late) {
            return Err(Error::unavailable(format!("server {} takes no calls", to.server)));
        }
        let warm = |limit| async move {
            match timeout(limit, self.servers.warm(target, owner)).await {
                // It is not the user's token that is refused, so the user may try again.
                Ok(Err(why)) if why.code == ErrorCode::Unauthorized => Err(Error::unavailable(
                    format!("server {} refuses the controller's calls: {why}", to.server),
                )),
                Ok(Err(why)) if is_lack_of_room(&why) => {
                    let now = Instant::now();
                    self.ledger.with(|it| it.note_lack_of_room(name, to.server, now)).await?;
                    Err(why)
                }
                _ => Ok(()),
            }
        };
        let mut is_flushed = false;
        // An owner that does not even refuse is serving nobody, so there is no time to lose.
        if timeout(self.timing.handover, self.servers.publish_heat(owner)).await.is_ok() {
            warm(WARM_LIMIT + self.timing.handover).await?;
            let flushed = timeout(self.timing.handover, self.servers.flush(owner)).await;
            is_flushed = matches!(flushed, Ok(Ok(_)));
        }
        if is_flushed {
            // Every page that has changed lately needs the new layer, so nearly every first read does.
            warm(LAST_WARM_LIMIT).await?;
        } else {
            tracing::warn!(tenant = %name, from = %owner.server, "moving without a flush");
        }
        look().await?.map(drop)
    }

    /// Drains, fills and rebalances, one round of moves after another, until the ledger is closed.
    pub(crate) async fn keep_balancing(&self) -> Result<(), Error> {
        let (mut balancer, mut rebalance_at) = (Balancer::default(), Instant::now());
        loop {
            let moves = self.ledger.with(|placement| {
                let now = Instant::now();
                placement.finish_removals(now);
                let mut urgent = balancer.moves_for_clients(placement, now);
                if urgent.is_empty() {
                    urgent = Balancer::ordered_moves(placement, now);
                }
                if !urgent.is_empty() || now < rebalance_at {
                    return urgent;
                }
                rebalance_at = now + REBALANCE_PAUSE;
                balancer.rebalancing_moves(placement, now)
            });
            // A move that fails is chosen again if it is still wanted.
            join_all(moves.await?.iter().map(|planned| self.make(planned))).await;
            sleep(ORDER_POLL).await;
        }
    }

    async fn make(&self, planned: &Move) -> Result<(), Error> {
        let Move { tenant, to, .. } = planned;
        self.prepare(tenant, &Migrate { server: *to, force: false }).await?;
        if self.ledger.with(|placement| placement.make(planned, Instant::now())).await? {
            self.metrics.balanced.inc();
            let deadline = Instant::now() + self.timing.operation;
            // The next round waits for this one, and an unreadable index may never be attached.
            let has_ended = |it: &mut Placement| {
                Ok((it.is_unattachable(tenant) || it.served_route(tenant)?.is_some()).then_some(()))
            };
            self.ledger.wait_for(tenant, deadline, has_ended).await?;
        }
        Ok(())
    }
}
