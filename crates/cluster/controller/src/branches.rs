//! Branches as a user sees them (rules B1 to B3).
//!
//! A branch is a creation with one more step. Between the attach of its name and its first commit,
//! the parent's owner must list it as a borrower. The records hold nothing of this: if the leader
//! dies, the next attach of the name cancels the branch, and a sweep then drops the borrower.

use std::sync::Arc;

use tidewell_protocol::control::{LEND_PATH, LOCATE_PATH, Lend, Locate};
use tidewell_protocol::http::{
    Branch, BranchSource, CreationQuery, Point, Reset, Route, TenantState,
};
use tidewell_types::{Error, ErrorCode, Generation, Incarnation, Receipt, TenantName};
use tokio::time::{Instant, sleep, timeout_at};

use crate::lifecycle::{Created, Lifecycle};
use crate::servers::RETRY_PAUSE;
use crate::tenant::{Event, JobId, Request};

/// The tenant from which a job borrows.
struct Lender {
    parent: TenantName,
    incarnation: Incarnation,
    /// Whether the loan must have all the WAL that the parent had acknowledged when the job began.
    must_flush: bool,
}

impl Lifecycle {
    /// Answers once the branch's index is in the store and its owner serves it. A repeat succeeds if
    /// the tenant was branched at the same point. A request without a point also accepts an older
    /// branch that has no log of its own, since its first copy may have made that.
    pub(crate) async fn branch(
        self: &Arc<Self>,
        name: &TenantName,
        request: &Branch,
        named: CreationQuery,
    ) -> Result<Created, Error> {
        let Branch { parent, incarnation, lsn, unix_ms, server } = request;
        let deadline = Instant::now() + self.timing.operation;
        let point = Point::of(*lsn, *unix_ms)?;
        if name == parent {
            return Err(Error::invalid("a branch needs another name than its parent's"));
        }
        let meant = incarnation.or(named.parent_incarnation);
        // That position is durable already, whereas another flush could outlast the ticket.
        let located = lsn.or(named.parent_lsn).map_or(point, Point::Lsn);
        let mut source = self.locate(parent, meant, located, deadline).await;
        if located != point && source.as_ref().is_err_and(|it| it.code == ErrorCode::BelowHorizon) {
            source = self.locate(parent, meant, point, deadline).await;
        }
        let source = match source {
            Ok(source) => source,
            Err(why) if why.code.is_retryable() => return Err(why),
            // An earlier try may have made the branch before the parent changed.
            Err(why) => {
                return match self.state_once_served(name, deadline).await {
                    Ok(it) if is_branch(&it, parent, *incarnation, point) => {
                        Ok(Created::Exists(Box::new(it)))
                    }
                    Err(unknown) if unknown.code.is_retryable() => Err(unknown),
                    _ => Err(why),
                };
            }
        };
        let BranchSource { incarnation, lsn, .. } = source;
        let is_at_end = point == Point::Newest;
        let mismatch = |state: &TenantState| {
            // The branch point moves on if the horizon passes it before the loan.
            let later =
                state.source.as_ref().filter(|_| is_at_end).map_or(lsn, |it| it.lsn.max(lsn));
            let is_meant = [point, Point::Lsn(later)]
                .into_iter()
                .any(|it| is_branch(state, parent, Some(incarnation), it));
            (!is_meant).then(|| format!("and is not a branch of {parent} at {lsn}"))
        };
        let request = Request::Branch { source, is_at_end };
        self.ensure_exists(name, request, *server, named, deadline, mismatch).await
    }

    /// Has a tenant's owner find the position that `point` means, and make it durable.
    pub(crate) async fn locate(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        point: Point,
        deadline: Instant,
    ) -> Result<BranchSource, Error> {
        let ask = |route: Route| async move {
            let Route { tenant, incarnation, .. } = route.clone();
            let order = Locate { tenant: tenant.clone(), incarnation, point };
            let lsn = self.servers.ask_owner(&route, LOCATE_PATH, &order).await?;
            Ok(BranchSource { tenant, incarnation, lsn })
        };
        self.ask_until_settled(name, incarnation, deadline, ask).await
    }

    /// The request that resets a tenant to `parent`, or else to its own. The parent is flushed here, so
    /// that little is left to flush while the tenant is stopped.
    pub(crate) async fn reset_request(
        &self,
        name: &TenantName,
        Reset { parent }: Reset,
    ) -> Result<Request, Error> {
        let deadline = Instant::now() + self.timing.operation;
        let Some(source) = self.state_once_served(name, deadline).await?.source else {
            return Err(Error::invalid(format!("{name} is not a branch")));
        };
        let (may_change_parent, parent) = (parent.is_some(), parent.unwrap_or(source.tenant));
        if parent == *name {
            return Err(Error::invalid("a branch needs another name than its parent's"));
        }
        match self.locate(&parent, None, Point::Newest, deadline).await {
            Ok(BranchSource { incarnation, .. }) => {
                Ok(Request::Reset { parent, incarnation, may_change_parent })
            }
            // That code would say that the branch is gone.
            Err(why) if why.code == ErrorCode::NoSuchTenant => Err(Error::conflict(why.message)),
            Err(why) => Err(why),
        }
    }

    /// Gets a loan for each attachment that the job orders, if it needs one, until that job has ended.
    /// It goes on if the user stops waiting.
    pub(crate) fn arrange_loans(
        self: &Arc<Self>,
        name: &TenantName,
        job: JobId,
        request: &Request,
    ) {
        let Some((parent, incarnation)) = request.lender() else { return };
        // A branch has its position. A reset is shared by all who have read the version before it began.
        let must_flush = matches!(request, Request::Reset { .. });
        let source = Lender { parent: parent.clone(), incarnation, must_flush };
        let (lifecycle, name) = (self.clone(), name.clone());
        tokio::spawn(async move {
            let arrange = async {
                while !matches!(lifecycle.arrange_loan(&name, job, &source).await, Ok(false)) {
                    sleep(RETRY_PAUSE).await;
                }
            };
            lifecycle.ledger.until_closed(arrange).await
        });
    }

    /// Returns whether the job may still be running.
    async fn arrange_loan(
        &self,
        name: &TenantName,
        job: JobId,
        source: &Lender,
    ) -> Result<bool, Error> {
        let deadline = || Instant::now() + self.timing.operation;
        let waiting = self.ledger.wait_for(name, deadline(), |placement| {
            Ok(match placement.tenant(name).filter(|it| it.job().is_some_and(|it| it.id == job)) {
                Some(tenant) => tenant.awaits_loan().then(|| Some(tenant.generation())),
                None => Some(None),
            })
        });
        let Some(generation) = waiting.await? else { return Ok(false) };
        let loan = self.borrow(source, name, generation, deadline()).await;
        let lent = Event::Lent { generation, loan };
        self.ledger.with(|placement| placement.apply(name, lent, Instant::now())).await?;
        Ok(true)
    }

    async fn borrow(
        &self,
        Lender { parent, incarnation, must_flush }: &Lender,
        child: &TenantName,
        child_generation: Generation,
        deadline: Instant,
    ) -> Result<Receipt, Error> {
        let (tenant, incarnation) = (parent.clone(), *incarnation);
        if *must_flush {
            self.locate(parent, Some(incarnation), Point::Newest, deadline).await?;
        }
        let order = &Lend { tenant, incarnation, child: child.clone(), child_generation };
        let ask = |route| async move { self.servers.ask_owner(&route, LEND_PATH, order).await };
        self.ask_until_settled(&order.tenant, Some(incarnation), deadline, ask).await
    }

    /// Asks the owner of a tenant until it answers or refuses for good, wherever the tenant moves.
    async fn ask_until_settled<T, Asking: Future<Output = Result<T, Error>>>(
        &self,
        name: &TenantName,
        incarnation: Option<Incarnation>,
        deadline: Instant,
        ask: impl Fn(Route) -> Asking,
    ) -> Result<T, Error> {
        loop {
            let route = self.wait_for_settled_route(name, deadline).await?;
            if let Some(meant) = incarnation.filter(|&meant| meant != route.incarnation) {
                return Err(Error::conflict(format!(
                    "incarnation {meant} of {name} has been deleted or restored"
                )));
            }
            let answer = tokio::select! {
                biased;
                answer = timeout_at(deadline, ask(route.clone())) => answer,
                rerouted = self.wait_for_other_route(&route, deadline) => {
                    rerouted?;
                    continue;
                }
            };
            let late =
                |_| Error::unavailable(format!("the owner of {name} did not answer in time"));
            match answer.map_err(late)? {
                Err(why) if why.code.is_retryable() && Instant::now() < deadline => {
                    sleep(RETRY_PAUSE).await
                }
                answer => return answer,
            }
        }
    }
}

/// Whether the tenant is known to be the branch of `parent` at `point`.
fn is_branch(
    state: &TenantState,
    parent: &TenantName,
    incarnation: Option<Incarnation>,
    point: Point,
) -> bool {
    state.source.as_deref().is_some_and(|source| {
        source.tenant == *parent
            && incarnation.is_none_or(|it| it == source.incarnation)
            && (point == Point::Lsn(source.lsn)
                || point == Point::Newest && state.ingested_lsn == source.lsn)
    })
}
