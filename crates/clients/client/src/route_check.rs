//! Checks a route with the controller, without making the caller depend on the controller.
//!
//! A check waits for the controller unless that is known to be down. The first check that fails
//! starts a probe in the background, and while the probe runs, no handle of the client waits.
//! WAL that is not durable is then vouched for by the bucket. So it always is under a lone controller,
//! which cannot know whether another has replaced it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_protocol::wire::{Marks, Operation};
use tidewell_types::{Error, Generation, Lsn};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::controllers::{CHECK_INTERVAL, CHECK_TIMEOUT};
use crate::router::Router;
use crate::routes::{Owner, Whereabouts};
use crate::tenant::{SLOW_CALL, Setback, Tenant, Timing};
use crate::writer::ask_for_marks;

/// What [`Tenant::check_route`] has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteCheck {
    /// The controller has given the route during the call.
    Made,
    /// The controller gave no route, so the handle goes on by the last one that is known.
    Skipped,
}

/// Whether the controllers are down. A client and all its sessions share one.
#[derive(Debug, Default)]
pub(crate) struct CircuitBreaker {
    probe: Mutex<Option<Probe>>,
}

#[derive(Debug)]
struct Probe {
    task: AbortOnDropHandle<()>,
    /// The controllers count as down from then until the task ends.
    down_from: Instant,
}

impl CircuitBreaker {
    pub fn is_open(&self) -> bool {
        let probe = self.probe.lock();
        probe.as_ref().is_some_and(|it| !it.task.is_finished() && it.down_from <= Instant::now())
    }

    /// Counts the controllers as down from `down_from` until one answers a lookup of `tenant` in time.
    fn trip(&self, router: Arc<Router>, tenant: Arc<Whereabouts>, down_from: Instant) {
        let mut probe = self.probe.lock();
        if let Some(running) = probe.as_mut().filter(|it| !it.task.is_finished()) {
            running.down_from = running.down_from.min(down_from);
            return;
        }
        let task = tokio::spawn(async move {
            while ask_promptly(&router, &tenant).await.is_err_and(|it| it.code.is_retryable()) {
                sleep(CHECK_INTERVAL).await;
            }
        });
        *probe = Some(Probe { task: AbortOnDropHandle::new(task), down_from });
    }
}

/// Tries each controller at most once.
async fn ask_promptly(router: &Router, tenant: &Arc<Whereabouts>) -> Result<(), Error> {
    let controllers = &router.controllers;
    let mut tries_left = controllers.peers.urls().len();
    loop {
        let controller = controllers.peers.current();
        let Ok(answer) = timeout(CHECK_TIMEOUT, router.look_up_alone(tenant)).await else {
            controllers.peers.pass_over(controller);
            return Err(Error::unavailable(format!("the controller at {controller} is silent")));
        };
        tries_left -= 1;
        if tries_left == 0 || !answer.as_ref().is_err_and(|error| error.code.is_retryable()) {
            return answer;
        }
    }
}

impl Tenant {
    /// Asks the controller where the tenant is, unless the controller is down and a route is known.
    ///
    /// The serving lease stops a replaced owner, unless all its clocks stood still. A reader of the
    /// newest position can call this now and then, to bound how stale it can be even in that case.
    /// In an outage of the controllers, the client's first check takes up to a second, and the
    /// others take no time. With no route known at all, this waits as [`Tenant::route`] does.
    pub async fn check_route(&self) -> Result<RouteCheck, Error> {
        let router = &self.context.router;
        let has_route = self.whereabouts.owner().is_some() || router.can_recall(self.name());
        if !has_route {
            let answer = ask_promptly(router, &self.whereabouts).await;
            return match self.answered_owner(answer).await {
                Ok((_, true)) => Ok(RouteCheck::Made),
                Err(error) if !error.code.is_retryable() => Err(error),
                _ => self.route().await.map(|_| RouteCheck::Made),
            };
        }
        if !self.context.breaker.is_open() {
            let answer = ask_promptly(router, &self.whereabouts).await;
            if answer.as_ref().is_err_and(|error| error.code.is_retryable()) {
                self.context.breaker.trip(router.clone(), self.whereabouts.clone(), Instant::now());
            }
            match self.answered_owner(answer).await {
                Err(error) if error.code.is_retryable() => {}
                outcome => return outcome.map(|_| RouteCheck::Made),
            }
        }
        router.recall(&self.whereabouts);
        Ok(RouteCheck::Skipped)
    }

    /// To be called before the caller is told of WAL up to `lsn` that may not be durable. It fails
    /// if a replaced owner may have taken that WAL. It asks the controller, but does not depend on it.
    pub(crate) async fn check_undurable(
        &self,
        owner: &Arc<Owner>,
        generation: Generation,
        lsn: Lsn,
        deadline: Instant,
    ) -> Result<(), Setback> {
        if !self.context.checks_undurable_wal || self.is_checked(generation, lsn) {
            return Ok(self.accept(owner, generation)?);
        }
        let silent_from = Instant::now() + CHECK_TIMEOUT;
        let check = timeout_at(deadline, Box::pin(self.check_route())).await;
        let check = check.unwrap_or_else(|_| {
            // The probe finishes the check, or else every call with a short deadline would wait it out.
            let router = self.context.router.clone();
            self.context.breaker.trip(router, self.whereabouts.clone(), silent_from);
            Ok(RouteCheck::Skipped)
        })?;
        self.accept(owner, generation)?;
        let is_route_confirmed = check == RouteCheck::Made && self.whereabouts.is_confirmed();
        let (tenant, owner) = (self.clone(), owner.clone());
        // This goes on after a short deadline too, so that the next call need not wait.
        let proof = tokio::spawn(async move {
            let (now, wait) = (Instant::now(), tenant.context.deadline.max(CHECK_TIMEOUT));
            let deadline = now + wait + SLOW_CALL;
            let timing = Timing { began: now, started: now, wait, deadline, was_overloaded: false };
            tenant.check_owner(&owner, generation, lsn, is_route_confirmed, timing).await?;
            tenant.note_checked(generation, lsn);
            Ok(())
        });
        timeout_at(deadline, proof).await.ok().and_then(Result::ok).ok_or(Setback::TimedOut)?
    }

    /// Has the owner of `generation` rule out the successors that the controller cannot know of, before
    /// the WAL up to `lsn` is shown.
    pub(crate) async fn check_owner(
        &self,
        owner: &Owner,
        generation: Generation,
        lsn: Lsn,
        is_route_confirmed: bool,
        timing: Timing,
    ) -> Result<(), Setback> {
        let ask = |is_route_confirmed| {
            ask_for_marks(self, owner, Operation::CheckOwner { is_route_confirmed }, timing)
        };
        let is_in_doubt = is_route_confirmed && self.doubts_controller();
        // The first answer needs no store, so that durable WAL can be shown in an outage.
        let marks = ask(is_route_confirmed).await?;
        self.accept(owner, generation)?;
        if is_in_doubt && lsn > marks.durable.lsn && !self.is_checked(generation, lsn) {
            ask(false).await?;
            self.accept(owner, generation)?;
            self.note_checked(generation, lsn);
        }
        Ok(())
    }

    /// Whether the controller that has confirmed the route may be a lone one. A server's unconfirmed
    /// answer may have come since, which does not tell.
    fn doubts_controller(&self) -> bool {
        let route = self.whereabouts.last_route.lock();
        route.as_ref().is_none_or(|it| it.lone || it.unconfirmed)
    }

    /// As [`Tenant::check_undurable`], for marks.
    pub(crate) async fn check_marks(
        &self,
        owner: &Arc<Owner>,
        marks: Marks,
        deadline: Instant,
    ) -> Result<Marks, Setback> {
        if marks.ingested != marks.durable {
            self.check_undurable(owner, marks.generation, marks.ingested.lsn, deadline).await?;
        }
        Ok(marks)
    }

    fn is_checked(&self, generation: Generation, lsn: Lsn) -> bool {
        *self.whereabouts.checked_wal.lock() >= (generation, lsn)
    }

    pub(crate) fn note_checked(&self, generation: Generation, lsn: Lsn) {
        let mut checked = self.whereabouts.checked_wal.lock();
        *checked = (generation, lsn).max(*checked);
    }
}
