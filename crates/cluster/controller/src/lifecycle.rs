//! Create, delete and migrate, as a user sees them: change what is wanted, then wait for it.
//!
//! Giving up the wait undoes nothing, and repeating the request takes the wait up again. A creation
//! or deletion that has not been answered may be dropped, so its caller must repeat it.

use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::http::{CreateTenant, Migrate, TenantState};
use tidewell_types::{Error, ErrorCode, Incarnation, TenantName};
use tokio::time::{Instant, sleep, timeout_at};

use crate::config::Timing;
use crate::ledger::Ledger;
use crate::mover::Mover;
use crate::placement::{Action, Deletion, Placement};
use crate::records::Life;
use crate::servers::Servers;

const DETACH_WAIT: Duration = Duration::from_secs(2);
const STATE_RETRY: Duration = Duration::from_millis(50);

pub(crate) struct Lifecycle {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) servers: Servers,
    pub(crate) mover: Mover,
    pub(crate) timing: Timing,
}

impl Lifecycle {
    /// Holds a request until it can be said whether the tenant exists.
    async fn know(&self, name: &TenantName) -> Result<(), Error> {
        let deadline = Instant::now() + self.timing.hold;
        self.ledger.wait_for(name, deadline, |it| Ok(it.knows(name).then_some(()))).await
    }

    /// Answers once the tenant's index is in the store and its owner serves it.
    pub(crate) async fn create(
        &self,
        name: &TenantName,
        request: &CreateTenant,
    ) -> Result<TenantState, Error> {
        let deadline = Instant::now() + self.timing.operation;
        loop {
            let wanted = self.ledger.wait_for(name, deadline, |placement| {
                let is_wanted = placement.create(name, request, Instant::now())?;
                Ok(is_wanted.then(|| placement.is_confirmed(name)))
            });
            let mut was_doubted = !wanted.await?;
            // An owner that old records name may still serve a tenant that has been deleted since,
            // and so may one that registers while this waits.
            let state = self.state_once_served(name, deadline, |placement| {
                let is_confirmed = placement.is_confirmed(name);
                was_doubted |= !is_confirmed;
                placement.index_damage(name).cloned().map_or(Ok(()), Err)?;
                if placement.record(name).is_some_and(|it| matches!(it.life, Life::Deleting(_))) {
                    return Err(Error::conflict(format!("another request is deleting {name}")));
                }
                Ok(is_confirmed)
            });
            match state.await {
                // The record was older than a deletion, so there is a tenant to create after all.
                Err(why) if why.code == ErrorCode::NoSuchTenant && was_doubted => {}
                Err(why) if why.code == ErrorCode::NoSuchTenant => {
                    let why = format!("tenant {name} was deleted while it was being created");
                    return Err(Error::conflict(why));
                }
                Ok(state) if state.settings != request.settings => {
                    let settings = serde_json::to_string(&state.settings).unwrap_or_default();
                    let why = format!("tenant {name} exists with other settings: {settings}");
                    return Err(Error::conflict(why));
                }
                state => return state,
            }
        }
    }

    /// Which tenant a deletion that names none is about.
    pub(crate) async fn incarnation_to_delete(
        &self,
        name: &TenantName,
    ) -> Result<Incarnation, Error> {
        let deadline = Instant::now() + self.timing.operation;
        self.ledger.wait_for(name, deadline, |it| it.incarnation_to_delete(name)).await
    }

    /// Answers once the tombstone is in the store. Another tenant than is `meant` is spared.
    /// If it would delete something and `ticket` is not good, it returns the ticket to ask again with.
    pub(crate) async fn delete(
        &self,
        name: &TenantName,
        meant: Incarnation,
        force: bool,
        ticket: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        let (deadline, mut request) =
            (Instant::now() + self.timing.operation, Deletion::new(Some(meant), force));
        let step = |placement: &mut Placement| {
            Ok(match placement.missing_ticket(name, &request, ticket, Instant::now())? {
                None => placement.delete(name, &mut request)?.then_some(None),
                missing => Some(missing),
            })
        };
        self.ledger.wait_for(name, deadline, step).await
    }

    /// Answers once the target serves the tenant.
    pub(crate) async fn migrate(
        &self,
        name: &TenantName,
        request: &Migrate,
    ) -> Result<TenantState, Error> {
        self.know(name).await?;
        self.mover.prepare(name, request).await?;
        let deadline = Instant::now() + self.timing.operation;
        let state = loop {
            let moved = self.ledger.with(|placement| {
                let was_confirmed = placement.is_confirmed(name);
                placement.migrate(name, request).map(|has_moved| (has_moved, was_confirmed))
            });
            let (has_moved, was_confirmed) = moved.await??;
            // A move's attach goes through the index. Without one, nothing may have checked the record.
            let state = self.state_once_served(name, deadline, |placement| {
                let is_there = placement.record(name).is_some_and(|it| it.server == request.server);
                Ok(has_moved && is_there || placement.is_confirmed(name))
            });
            match state.await? {
                state if state.server == request.server => break state,
                // The record was old, and mending it undid the move.
                _ if !was_confirmed => {}
                TenantState { server: other, .. } => {
                    // Only a request changes the pin. A failover or a drain leaves it.
                    let (target, pin) = (request.server, |it: &mut Placement| it.record(name)?.pin);
                    return Err(match self.ledger.with(pin).await?.filter(|&pin| pin != target) {
                        Some(pin) => {
                            Error::conflict(format!("another request moved {name} to server {pin}"))
                        }
                        None => Error::unavailable(format!(
                            "server {target} failed or was drained during the move, \
                             and {name} is on server {other}"
                        )),
                    });
                }
            }
        };
        // The index has fenced the former owner already, so one that is slow is not waited for.
        let is_told = |placement: &mut Placement| {
            let call = placement.next_call(name, Instant::now());
            Ok(call.is_none_or(|call| call.action != Action::Detach).then_some(()))
        };
        let _ = self.ledger.wait_for(name, Instant::now() + DETACH_WAIT, is_told).await;
        Ok(state)
    }

    /// Answers once the tenant is served from the index that it has, even if that has gone back.
    /// There is no state if the index is a tombstone. A name that had no tenant to begin with is an error.
    pub(crate) async fn accept_rollback(
        &self,
        name: &TenantName,
    ) -> Result<Option<TenantState>, Error> {
        self.know(name).await?;
        // The operator may have put a deleted tenant's index back.
        self.ledger.with(|placement| placement.look_up_again(name)).await?;
        let deadline = Instant::now() + self.timing.operation;
        self.ledger.wait_for(name, deadline, |it| Ok(it.knows(name).then_some(()))).await?;
        let consent = self.ledger.with(|placement| placement.accept_rollback(name)).await??;
        let deadline = Instant::now() + self.timing.operation;
        let state = self.state_once_served(name, deadline, |_| Ok(true)).await;
        drop(consent);
        self.ledger.with(Placement::end_acceptances).await?;
        match state {
            Err(why) if why.code == ErrorCode::NoSuchTenant => Ok(None),
            state => state.map(Some),
        }
    }

    /// Asks only an owner whose record `is_trusted`, and asks again if the record changes meanwhile.
    async fn state_once_served(
        &self,
        name: &TenantName,
        deadline: Instant,
        mut is_trusted: impl FnMut(&Placement) -> Result<bool, Error>,
    ) -> Result<TenantState, Error> {
        loop {
            let route = self.ledger.wait_for(name, deadline, |placement| {
                let is_trusted = is_trusted(placement)?;
                Ok(placement.served_route(name)?.filter(|_| is_trusted))
            });
            let route = route.await?;
            let rerouted = self.ledger.wait_for(name, deadline, |placement| {
                Ok((placement.route(name).as_ref() != Some(&route)).then_some(()))
            });
            let state = tokio::select! {
                biased;
                state = timeout_at(deadline, self.servers.state(&route)) => state,
                rerouted = rerouted => {
                    rerouted?;
                    continue;
                }
            };
            match state {
                Ok(Ok(state)) => return Ok(state),
                Ok(Err(why)) if why.code == ErrorCode::Corrupt => return Err(why),
                _ if Instant::now() < deadline => sleep(STATE_RETRY).await,
                _ => {
                    return Err(self
                        .ledger
                        .with(|placement| placement.explain_delay(name))
                        .await?);
                }
            }
        }
    }
}
