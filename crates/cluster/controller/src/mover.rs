//! Moves tenants while they are in use.
//!
//! This prepares a move, with nothing paused: the owner publishes what is hot, the target fetches that
//! and is told to expect the tenant, and the owner flushes. The name's state machine does the rest, from
//! the owner's last commit on (rule 20).
//!
//! The warming only makes the first reads quick, so it may fail. But the move is given up unless the flush
//! is confirmed, or if the target takes no calls or has no room.

use std::time::Duration;

use futures::future::join_all;
use tidewell_protocol::control::{Expect, Obstacle, Prolong, Session, WARM_LIMIT};
use tidewell_protocol::http::{Migrate, Route, TenantState};
use tidewell_types::{
    Error, ErrorCode, Generation, Incarnation, Revocation, RevocationId, SERVING_LEASE, ServerId,
    TenantName,
};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::health::Probed;
use crate::lifecycle::Lifecycle;
use crate::placement::{Balancer, Flushed, Move, Placement};
use crate::roster::Run;
use crate::tenant::{Event, Owner, Tenant, obstacle_error, unflushed_move};

const ORDER_POLL: Duration = Duration::from_millis(100);
const REBALANCE_PAUSE: Duration = Duration::from_secs(1);

impl Lifecycle {
    /// Answers once the target serves the tenant, which must be the incarnation that is `meant`.
    pub(crate) async fn migrate(
        &self,
        name: &TenantName,
        meant: Incarnation,
        request: &Migrate,
    ) -> Result<TenantState, Error> {
        let mut deadline = None;
        let mut preparation = self.ledger.without_waiting(|it| it.begin_preparation(name))?;
        loop {
            preparation.flushed = self.prepare_move(name, request).await?;
            preparation.stored = self.stored_generation(name, request).await?;
            let deadline = *deadline.get_or_insert(Instant::now() + self.timing.operation);
            let moved = self.ledger.with(|placement| {
                placement.check_incarnation(name, meant)?;
                let now = Instant::now();
                if !placement.admit_move(name, request, &preparation, now)? {
                    return if now < deadline {
                        Ok(None)
                    } else {
                        Err(placement.explain_delay(name))
                    };
                }
                preparation.grant(name, request.server)?;
                let was_unconfirmed = placement.tenant(name).is_some_and(Tenant::is_unconfirmed);
                let hand_over = placement.migrate(name, request, &preparation, now)?;
                // The hand-over goes on even if the sender leaves before it has been saved.
                self.keep_owner_reading(name, preparation.flushed);
                Ok(Some((was_unconfirmed, hand_over)))
            });
            let Some((was_unconfirmed, hand_over)) = moved.await?? else {
                sleep(ORDER_POLL).await;
                continue;
            };
            let state = self.state_once_served(name, deadline).await?;
            let failure =
                |it: &mut Placement| it.tenant(name)?.hand_over_failure(hand_over?).cloned();
            if let Some(why) = self.ledger.with(failure).await? {
                return Err(why);
            }
            match state {
                state if state.server == request.server => return Ok(state),
                // The record was old, and mending it undid the move.
                _ if was_unconfirmed => {}
                state => {
                    let pin = self.ledger.with(|it| it.tenant(name)?.pin).await?;
                    return Err(ended_elsewhere(name, request.server, state.server, pin));
                }
            }
        }
    }

    /// Does what comes before the hand-over, if the move needs one.
    async fn prepare_move(
        &self,
        name: &TenantName,
        to: &Migrate,
    ) -> Result<Option<Flushed>, Error> {
        let look = self.ledger.with(|placement| {
            let route = placement.prepare_move(name, to, Instant::now())?;
            let run = |server| placement.roster().run(server);
            let parties = route.and_then(|it| Some((run(it.server)?, run(to.server)?, it)));
            Ok::<_, Error>(parties)
        });
        let Some((owner, target, route)) = look.await?? else { return Ok(None) };
        // A run that has just ended still counts as alive, as when a fill follows a restart at once.
        let probed = self.servers.probe(&target, self.timing.silence).await;
        if !matches!(probed, Probed::Answered | Probed::Late) {
            return Err(Error::unavailable(format!("server {} takes no calls", to.server)));
        }
        _ = timeout(self.timing.handover, self.servers.publish_heat(&route)).await;
        self.warm(&target, &route).await?;
        let expected_in = self.announce(&target, name).await?;
        let server = owner.server;
        let is_leaving =
            self.ledger.without_waiting(|it| it.roster().leaving().contains(&server))?;
        let flush = self.while_in_touch(&owner, self.servers.flush(&owner, &route, is_leaving));
        let can_commit = flush.await.map_err(|why| unflushed_move(server, name, why))?;
        if !can_commit && !is_leaving {
            return Err(unflushed_move(server, name, "the store did not confirm a commit in time"));
        } else if !can_commit {
            self.try_store(&target, &route).await?;
        }
        let owner = Owner { server, generation: route.generation };
        Ok(Some(Flushed { owner, expected_in, can_commit }))
    }

    /// Tells the target to expect the tenant, so that the move needs no leader once it has begun.
    async fn announce(&self, target: &Run, name: &TenantName) -> Result<Session, Error> {
        let server = target.server;
        let order = self.ledger.without_waiting(|placement| {
            let Route { tenant, generation, .. } = placement.successor_route(name, server)?;
            Some(Expect { tenant, generation, session: placement.roster().session(server)? })
        })?;
        let not_ready = || Error::unavailable(format!("server {server} cannot take {name} now"));
        let order = order.ok_or_else(not_ready)?;
        let told = self.while_in_touch(target, self.servers.expect(target, &order)).await;
        told.map(|()| order.session).map_err(Error::unavailable)
    }

    /// Prolongs the last lease of an owner that is handing over, for as long as its successor says that
    /// it has not attached. So a store that is slow or down stops no reads. A quick move needs no call.
    fn keep_owner_reading(&self, name: &TenantName, flushed: Option<Flushed>) {
        let Some(Flushed { owner, .. }) = flushed else { return };
        let (ledger, servers, name) = (self.ledger.clone(), self.servers.clone(), name.clone());
        tokio::spawn(async move {
            loop {
                sleep(SERVING_LEASE / 4).await;
                let parties = ledger.without_waiting(|it| it.parties_to_hand_over(&name, owner));
                let Ok(Some((old, new, expected))) = parties else { return };
                let prolong = async {
                    let (tenant, generation) = (name.clone(), owner.generation);
                    let mut order = Prolong { tenant, generation, from: None };
                    order.from = Some(servers.prolong(&old, &order).await.ok()?);
                    let asked = Instant::now();
                    servers.still_expects(&new, &expected).await.ok()?.then_some(())?;
                    let event = Event::Prolonged(owner, asked);
                    ledger.without_waiting(|it| it.apply(&name, event, Instant::now())).ok()?;
                    servers.prolong(&old, &order).await.ok()
                };
                _ = timeout(SERVING_LEASE, prolong).await;
            }
        });
    }

    /// Has the target read the tenant's head, if the move would replace an attach that rests only on
    /// a record. If the read fails, the move waits for that attach.
    async fn stored_generation(
        &self,
        name: &TenantName,
        &Migrate { server: target, force }: &Migrate,
    ) -> Result<Option<Generation>, Error> {
        let reader = self.ledger.without_waiting(|placement| {
            placement.tenant(name).filter(|it| {
                !force && it.is_between_owners() && it.is_unconfirmed() && it.server() != target
            })?;
            placement.roster().run(target)
        })?;
        let Some(reader) = reader else { return Ok(None) };
        let read = timeout(self.timing.patience(), self.servers.inspect(&reader, name, Vec::new()));
        Ok(match read.await {
            Ok(Ok(Ok(Some(head)))) => Some(head.receipt.generation),
            _ => None,
        })
    }

    /// Fails unless the target can write to the store. An owner that is being removed stops even
    /// if it cannot commit, and nobody would then serve the tenant for as long as the store is down.
    async fn try_store(&self, target: &Run, route: &Route) -> Result<(), Error> {
        // This revokes nothing. If it is left behind, it is removed as any other revocation is.
        let id = xxh3_128_with_seed(route.tenant.as_str().as_bytes(), route.generation.0);
        let trial = Revocation::new(RevocationId(id), [].into());
        let write = async {
            self.servers.write_revocation(target, &trial).await?;
            let ids = [trial.id];
            _ = timeout(self.timing.handover, self.servers.remove_revocations(target, &ids)).await;
            Ok(())
        };
        self.while_in_touch(target, write).await
    }

    /// Fails only if the target would refuse the attach too.
    async fn warm(&self, target: &Run, route: &Route) -> Result<(), Error> {
        let server = target.server;
        match timeout(WARM_LIMIT + self.timing.handover, self.servers.warm(target, route)).await {
            // It is not the user's token that is refused, so the user may try again.
            Ok(Err(why)) if why.code == ErrorCode::Unauthorized => Err(Error::unavailable(
                format!("server {server} refuses the controller's calls: {why}"),
            )),
            Ok(Ok(Some(obstacle @ Obstacle::NoRoom { .. }))) => {
                let now = Instant::now();
                self.ledger.with(|it| it.note_lack_of_room(&route.tenant, server, now)).await?;
                Err(obstacle_error(&obstacle))
            }
            _ => Ok(()),
        }
    }

    /// Drains, fills and rebalances, one round of moves after another, until the ledger is closed.
    pub(crate) async fn keep_balancing(&self) -> Result<(), Error> {
        let mut balancer = Balancer::default();
        let mut rebalance_at = Instant::now();
        loop {
            let moves = self.ledger.with(|placement| {
                let now = Instant::now();
                placement.finish_removals(now);
                let mut urgent = balancer.moves_for_clients(placement, now);
                if urgent.is_empty() {
                    urgent = Balancer::ordered_moves(placement, now);
                    let mut more = Balancer::moves_off_stalled_disks(placement, now);
                    more.retain(|it| urgent.iter().all(|other| other.tenant != it.tenant));
                    urgent.extend(more);
                }
                if !urgent.is_empty() || now < rebalance_at {
                    return urgent;
                }
                rebalance_at = now + REBALANCE_PAUSE;
                balancer.rebalancing_moves(placement, now)
            });
            // A move that fails is chosen again if it is still wanted.
            join_all(moves.await?.iter().map(|planned| self.make_move(planned))).await;
            sleep(ORDER_POLL).await;
        }
    }

    async fn make_move(&self, planned: &Move) -> Result<(), Error> {
        let Move { tenant, to, .. } = planned;
        let to = Migrate { server: *to, force: false };
        let mut preparation = self.ledger.without_waiting(|it| it.begin_preparation(tenant))?;
        preparation.flushed = self.prepare_move(tenant, &to).await?;
        preparation.stored = self.stored_generation(tenant, &to).await?;
        let flushed = preparation.flushed;
        let made = self.ledger.with(move |placement| {
            let now = Instant::now();
            let is_prepared = placement.admit_move(tenant, &to, &preparation, now)?;
            Ok::<_, Error>(is_prepared && placement.make(planned, &preparation, now))
        });
        if made.await?? {
            self.keep_owner_reading(tenant, flushed);
            self.metrics.balanced.inc();
            let deadline = Instant::now() + self.timing.operation;
            // The next round waits for this one, and an unreadable index may never be attached.
            let is_moving = |it: &Tenant| {
                it.successor().is_some() || it.is_between_owners() && !it.is_unattachable()
            };
            let has_ended =
                |it: &mut Placement| Ok((!it.tenant(tenant).is_some_and(is_moving)).then_some(()));
            self.ledger.wait_for(tenant, deadline, has_ended).await?;
        }
        Ok(())
    }
}

/// Only a request changes the pin. A failover or a drain leaves it.
fn ended_elsewhere(
    name: &TenantName,
    target: ServerId,
    owner: ServerId,
    pin: Option<ServerId>,
) -> Error {
    match pin.filter(|&pin| pin != target) {
        Some(pin) => Error::conflict(format!("another request moved {name} to server {pin}")),
        None => Error::unavailable(format!(
            "server {target} failed or was drained during the move, and {name} is on server {owner}"
        )),
    }
}
