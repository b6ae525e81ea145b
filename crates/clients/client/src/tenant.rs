//! A handle to one tenant, and the loop that gets a request through to its owner.
//!
//! Every request names the highest generation that the client has seen, and an answer from a lower
//! one is thrown away as if the server had said `moved`. A handle binds to an incarnation when it
//! first hears of one at first hand, and never follows the name to a later tenant.
//!
//! A cached route may lead to a server that still serves a deleted tenant of the name. A position
//! with a generation rules that server out, and any other first request asks the controller.
//! The route may also lead to a replaced owner, so a refusal that rests on the server's own log is
//! final only once the controller has confirmed that route. A server's `no_such_tenant` is never final,
//! since the request may have been garbled: a tenant is gone only once the controller says so.
//!
//! That must be the controller of the handle's own cluster. While another cluster has its address, the
//! handle is `unavailable`, since nothing shows whether its own will return.

use std::cmp::Ordering;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewell_protocol::http::{Route, RouteAnswer};
use tidewell_protocol::wire::{Marks, Operation, Request, Response, Target};
use tidewell_types::{ClusterId, Error, ErrorCode, Generation, Incarnation, TenantName};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::adaptive_lifo::Origin;
use crate::backoff::Backoff;
use crate::connection::{Connection, ConnectionError, ReadOptions, transfer_time};
use crate::controllers::CountedHandle;
use crate::http::Call;
use crate::options::ClientOptions;
use crate::route_check::CircuitBreaker;
use crate::router::Router;
use crate::routes::{Owner, Whereabouts};
use crate::token_groups::Membership;

/// The longest that one attempt waits at a server. The route is checked between attempts, in case
/// the log that it waits for is going to another server.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A server's wait ends this long before the deadline at most, so that its refusal arrives in time.
const LONGEST_MARGIN: Duration = Duration::from_millis(50);
/// A read or an HTTP call that is unanswered for this long has the route checked, and again at
/// this interval. A replaced owner that is cut off from the store still answers pings, and may not
/// know that it was replaced.
pub(crate) const SLOW_CALL: Duration = Duration::from_secs(1);
/// How often a tenant is looked up while its requests wait for a retry.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Stands for any longer deadline, which could overflow the clock.
const NEVER: Duration = Duration::from_secs(10 * 365 * 24 * 60 * 60);

/// What a client passes on to its handles.
#[derive(Clone, Debug)]
pub(crate) struct Context {
    pub router: Arc<Router>,
    pub backoff: Arc<Backoff>,
    pub breaker: Arc<CircuitBreaker>,
    pub deadline: Duration,
    pub work_deadline: Duration,
    pub checks_undurable_wal: bool,
}

impl Context {
    pub fn new(router: Router, options: &ClientOptions) -> Self {
        let (router, backoff) = (Arc::new(router), Arc::new(Backoff::new(options.seed)));
        let context = Context {
            router,
            backoff,
            breaker: Arc::default(),
            deadline: NEVER,
            work_deadline: NEVER,
            checks_undurable_wal: options.checks_undurable_wal,
        };
        context.with_deadlines(options.deadline, options.work_deadline)
    }

    pub fn with_deadlines(self, deadline: Duration, work_deadline: Duration) -> Self {
        Context { deadline: deadline.min(NEVER), work_deadline: work_deadline.min(NEVER), ..self }
    }

    pub fn deadline_of(&self, call: &Call) -> Instant {
        Instant::now() + if call.method.is_safe() { self.deadline } else { self.work_deadline }
    }
}

/// A handle to one tenant, from [`Client::tenant`](crate::Client::tenant). It is cheap to clone.
///
/// Once it has reached a tenant it stays with that one: if the tenant is deleted, the handle gets
/// `no_such_tenant` even after the name has been used again. Its first call asks the controller
/// which tenant that is, unless the call is a read at a position that names a generation. If none
/// answers, any call but a read goes by the client's cached route. While idle it costs no wake-ups.
///
/// It also stays with that tenant's cluster, and is `unavailable` while another has taken its place.
#[derive(Clone, Debug)]
pub struct Tenant {
    pub(crate) context: Context,
    pub(crate) whereabouts: Arc<Whereabouts>,
    binding: Arc<Binding>,
}

/// Which tenant of its name a handle means. The handle's clones share it.
#[derive(Debug, Default)]
struct Binding {
    incarnation: OnceLock<Incarnation>,
    /// Every cluster counts incarnations for itself.
    cluster: OnceLock<(ClusterId, CountedHandle)>,
    /// Set once that cluster has said that the name has no tenant.
    denial: OnceCell<()>,
    /// Whether the controller has confirmed that incarnation since the handle was made.
    is_confirmed: AtomicBool,
}

/// Why one attempt failed.
#[derive(Debug)]
pub(crate) enum Setback {
    /// The owner was reached, and said no. The marks come with a `conflict`.
    Refused(Error, Option<Marks>),
    /// The owner was not reached, so the tenant's other requests are failing too.
    Astray(Error),
    TimedOut,
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        match error.code {
            ErrorCode::Moved => Setback::Astray(error),
            _ => Setback::Refused(error, None),
        }
    }
}

impl From<ConnectionError> for Setback {
    fn from(error: ConnectionError) -> Self {
        match error {
            ConnectionError::Failed(why) => Setback::Astray(Error::unavailable(why)),
            ConnectionError::TimedOut => Setback::TimedOut,
        }
    }
}

impl Tenant {
    pub(crate) fn new(context: Context, name: &TenantName) -> Self {
        let whereabouts = context.router.whereabouts(name);
        Tenant { context, whereabouts, binding: Arc::default() }
    }

    /// The tenant's name.
    pub fn name(&self) -> &TenantName {
        &self.whereabouts.name
    }

    /// The same handle with another deadline for all its calls.
    #[must_use]
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        let context = self.context.clone().with_deadlines(deadline, deadline);
        Tenant { context, ..self.clone() }
    }

    /// Asks the controller where the tenant is now, and caches the answer. From then on the handle
    /// means that tenant, so one that means none yet waits until the controller is sure.
    pub async fn route(&self) -> Result<Route, Error> {
        let Context { router, backoff, deadline, .. } = &self.context;
        let attempt = || async {
            let (owner, _) = self.ask_for_owner().await?;
            let bound = self.binding.incarnation.get();
            bound.map(|_| owner.route.clone()).ok_or_else(|| self.unsure())
        };
        backoff.retry(&router.controllers.name, Instant::now() + *deadline, attempt).await
    }

    /// What the controller last said of the handle's own tenant, if the handle means one yet. It sends nothing.
    pub fn last_route(&self) -> Option<RouteAnswer> {
        let own = (self.binding.cluster.get()?.0, *self.binding.incarnation.get()?);
        let last = self.whereabouts.last_route.lock().clone();
        last.filter(|it| (it.route.cluster, it.route.incarnation) == own)
    }

    pub(crate) fn has_confirmed_incarnation(&self) -> bool {
        self.binding.is_confirmed.load(SeqCst)
    }

    /// Waits until the controller has confirmed which tenant has the handle's name, and its owner.
    pub(crate) async fn confirmed_owner(&self, deadline: Instant) -> Result<Arc<Owner>, Error> {
        let Context { router, backoff, .. } = &self.context;
        let attempt = || async {
            let (owner, is_confirmed) = self.ask_for_owner().await?;
            if is_confirmed { Ok(owner) } else { Err(self.unsure()) }
        };
        backoff.retry(&router.controllers.name, deadline, attempt).await
    }

    /// The same, but if no controller answers, a cached route that one has confirmed will do. The
    /// serving lease keeps a server from answering for a tenant that has been deleted since.
    async fn confirm_if_possible(&self, deadline: Instant) -> Result<(), Error> {
        let Context { router, backoff, .. } = &self.context;
        let has_route = || matches!(self.whereabouts.last_answer(), (Some(_), true));
        let attempt = || async {
            if self.context.breaker.is_open() && has_route() {
                return Ok(());
            }
            match self.ask_for_owner().await {
                Ok((_, false)) => Err(self.unsure()),
                Err(error) if !(error.code.is_retryable() && has_route()) => Err(error),
                _ => Ok(()),
            }
        };
        backoff.retry(&router.controllers.name, deadline, attempt).await
    }

    pub(crate) fn unsure(&self) -> Error {
        Error::unavailable(format!("the controller is not yet sure who owns {}", self.name()))
    }

    /// The owner as far as is known, which is looked up only if nothing is.
    pub(crate) async fn owner(&self, deadline: Instant) -> Result<Arc<Owner>, Error> {
        match self.whereabouts.owner().map(|owner| self.check(&owner).map(|()| owner)) {
            Some(Ok(owner)) => Ok(owner),
            Some(Err(error)) if !error.code.is_retryable() => Err(error),
            _ => Box::pin(self.look_up(deadline)).await,
        }
    }

    pub(crate) async fn look_up(&self, deadline: Instant) -> Result<Arc<Owner>, Error> {
        let Context { router, backoff, .. } = &self.context;
        Ok(backoff.retry(&router.controllers.name, deadline, || self.ask_for_owner()).await?.0)
    }

    /// Fails if the controller refuses the token. An owner that is out of reach cannot say so, and its
    /// successor is not found without a new token.
    pub(crate) async fn check_token(&self, deadline: Instant) -> Result<(), Error> {
        if self.whereabouts.was_token_refused.load(SeqCst)
            && let Ok(Err(error)) = Box::pin(timeout_at(deadline, self.ask_for_owner())).await
            && matches!(error.code, ErrorCode::Unauthorized | ErrorCode::NoSuchTenant)
        {
            return Err(error);
        }
        Ok(())
    }

    /// Also says whether the controller has confirmed that owner.
    async fn ask_for_owner(&self) -> Result<(Arc<Owner>, bool), Error> {
        self.answered_owner(self.context.router.look_up(&self.whereabouts).await).await
    }

    /// The same, by the `lookup` that has just ended.
    pub(crate) async fn answered_owner(
        &self,
        lookup: Result<(), Error>,
    ) -> Result<(Arc<Owner>, bool), Error> {
        let outcome = lookup.and_then(|()| self.whereabouts.lookup_outcome());
        if let Err(error) = &outcome
            && let Some(((cluster, _), meant)) =
                self.binding.cluster.get().zip(self.binding.incarnation.get())
        {
            let confirm = || self.context.router.confirm_denial(self.name(), *cluster, *meant);
            let denial = || Box::pin(self.binding.denial.get_or_try_init(confirm));
            match error.code {
                // A route names its cluster, but a denial does not.
                ErrorCode::NoSuchTenant => _ = denial().await?,
                // No new token could help if the name has passed to another tenant.
                ErrorCode::Unauthorized if denial().await.is_ok() => return Err(self.replaced()),
                _ => {}
            }
        }
        let (owner, is_confirmed) = outcome?;
        // An unconfirmed route may be to a tenant that was deleted long ago.
        if is_confirmed {
            self.bind(&owner)?;
            self.binding.is_confirmed.store(true, SeqCst);
        }
        self.check(&owner).map(|()| (owner, is_confirmed))
    }

    fn bind(&self, owner: &Owner) -> Result<(), Error> {
        self.binding.incarnation.get_or_init(|| owner.route.incarnation);
        let controllers = &self.context.router.controllers;
        self.binding.cluster.get_or_init(|| (owner.route.cluster, controllers.count_handle()));
        self.check(owner)
    }

    fn check(&self, owner: &Owner) -> Result<(), Error> {
        let found = owner.route.cluster;
        if let Some(&(bound, _)) = self.binding.cluster.get()
            && bound != found
        {
            return Err(Error::unavailable(format!(
                "{} was opened in the cluster {bound}, and the controller is now that of {found}",
                self.name()
            )));
        }
        match self.binding.incarnation.get().map(|bound| owner.route.incarnation.cmp(bound)) {
            None | Some(Ordering::Equal) => Ok(()),
            Some(Ordering::Greater) => Err(self.replaced()),
            Some(Ordering::Less) => Err(Error::unavailable(format!(
                "the controller still has an earlier {} on record",
                self.name()
            ))),
        }
    }

    fn replaced(&self) -> Error {
        Error::no_such_tenant(format!(
            "{} was restored, or deleted and its name used again",
            self.name()
        ))
    }

    /// The setback of a server's refusal. As `moved`, one has the route checked and is tried again,
    /// and it is that check which ends a handle whose tenant has been deleted.
    pub(crate) fn setback(&self, refusal: Error) -> Setback {
        if refusal.code == ErrorCode::NoSuchTenant && self.binding.incarnation.get().is_some() {
            let said = refusal.message;
            return Error::moved(format!("no controller has confirmed a server's word: {said}"))
                .into();
        }
        refusal.into()
    }

    /// Accepts an answer that `owner` gave in `generation`, unless a higher one has been seen.
    pub(crate) fn accept(&self, owner: &Owner, generation: Generation) -> Result<(), Error> {
        let highest = self.whereabouts.see(owner, generation);
        if generation < highest {
            return Err(Error::moved(format!(
                "server {} answered for {} in generation {generation}, but {highest} has begun",
                owner.route.server,
                self.name(),
            )));
        }
        self.whereabouts.answered();
        self.bind(owner)
    }

    /// Sends one request once. The response is no refusal, and is of a generation that is accepted.
    pub(crate) async fn send(
        &self,
        owner: &Owner,
        operation: Operation,
        timing: Timing,
    ) -> Result<Response, Setback> {
        let response = self.request(owner, operation, Generation(0), timing).await?;
        self.interpret(owner, response)
    }

    /// Sends one request once, and names at least the generation `lowest` in it. This fails only if
    /// the request has gone unanswered.
    pub(crate) async fn request(
        &self,
        owner: &Owner,
        operation: Operation,
        lowest: Generation,
        timing: Timing,
    ) -> Result<Response, Setback> {
        let (connection, _open) = owner.connection_for(&operation, timing.wait)?;
        let generation = self.whereabouts.generation().max(owner.route.generation);
        let incarnation = owner.route.incarnation;
        let target =
            Target { tenant: self.name().clone(), incarnation, generation: generation.max(lowest) };
        let wait_ms = u32::try_from(timing.wait.as_micros().div_ceil(1000)).unwrap_or(u32::MAX);
        let request = Request::Tenant { target, wait_ms, operation };
        let refusal = match owner.membership.as_ref().is_some_and(Membership::needs_verifying) {
            true => Error::unauthorized("the session no longer has a token"),
            false => match self.call_owner(&connection, &request, generation, timing).await? {
                Response::Refused { error, .. } if error.code == ErrorCode::Unauthorized => error,
                response => return Ok(response),
            },
        };
        let Some(token) = self.context.router.http.credentials.token(Some(self.name())) else {
            return Ok(Response::Refused { error: refusal, marks: None });
        };
        if !owner.may_present(&token) {
            self.whereabouts.regroup(owner, self.context.router.pools());
            let error = Error::moved("a new token needs other connections");
            return Ok(Response::Refused { error, marks: None });
        }
        match Box::pin(connection.call(&Request::Token(token.clone()), timing.deadline)).await? {
            Response::Pong => {
                owner.membership.iter().for_each(Membership::note_verified);
                Box::pin(self.call_owner(&connection, &request, generation, timing)).await
            }
            Response::Refused { error, marks } if error.code == ErrorCode::Unauthorized => {
                self.whereabouts.isolate(owner, token, self.context.router.pools());
                Ok(Response::Refused { error, marks })
            }
            refusal => Ok(refusal),
        }
    }

    /// Makes a setback of a refusal, and of an answer in a generation that has been replaced.
    pub(crate) fn interpret(&self, owner: &Owner, response: Response) -> Result<Response, Setback> {
        match response {
            Response::ChangedPages(ref changed) => self.accept(owner, changed.generation)?,
            Response::Pages(ref pages) => self.accept(owner, pages.generation)?,
            Response::Marks(marks) => self.accept(owner, marks.generation)?,
            Response::Refused { error, marks: Some(marks) } => {
                self.accept(owner, marks.generation)?;
                return Err(Setback::Refused(error, Some(marks)));
            }
            Response::Refused { error, marks: None } => {
                owner.has_left.fetch_or(error.code == ErrorCode::Moved, SeqCst);
                return Err(self.setback(error));
            }
            Response::Pong => return Err(misfit(owner)),
        }
        Ok(response)
    }

    /// Makes a call to the owner of `generation`. A slow read, a long append, or any call behind an
    /// overdue ping, is given up once the tenant has moved on. The server ends any other request after
    /// its `wait_ms`, and the route is checked then.
    async fn call_owner(
        &self,
        connection: &Connection,
        request: &Request,
        generation: Generation,
        timing: Timing,
    ) -> Result<Response, Setback> {
        let interval = || if connection.is_in_doubt() { ROUTE_CHECK_INTERVAL } else { SLOW_CALL };
        // A ping may wait for as long as the append may take, so it would be overdue far too late.
        if matches!(request, Request::Tenant { operation, .. } if transfer_time(operation) >= SLOW_CALL)
        {
            let moved = Box::pin(self.watch_route_if_slow(interval, generation));
            return tokio::select! {
                biased;
                outcome = Box::pin(connection.call(request, timing.deadline)) => Ok(outcome?),
                moved = moved => Err(moved.into()),
            };
        }
        let is_read = matches!(request, Request::Tenant { operation: Operation::Read { .. }, .. });
        let read = is_read.then(|| ReadOptions {
            origin: self.origin(timing.began),
            was_refused: timing.was_overloaded,
            now: timing.started,
            reminder: timing.started + SLOW_CALL,
        });
        let mut ticket = connection.begin(request, timing.deadline, read).await?;
        if let Some(outcome) = ticket.response_unless_slow().await {
            return Ok(outcome?);
        }
        tokio::select! {
            biased;
            outcome = ticket.response() => Ok(outcome?),
            moved = Box::pin(self.watch_route(interval, generation)) => Err(moved.into()),
        }
    }

    fn origin(&self, began: Instant) -> Origin {
        Origin { tenant: self.whereabouts.id, began }
    }

    /// [`Tenant::watch_route`] for a call that begins now. No check is made until that call is slow.
    pub(crate) async fn watch_route_if_slow(
        &self,
        interval: impl Fn() -> Duration,
        generation: Generation,
    ) -> Error {
        _ = timeout(SLOW_CALL, self.whereabouts.superseded(generation)).await;
        self.watch_route(interval, generation).await
    }

    /// Keeps having the route checked, and returns `moved` once a higher generation has begun.
    async fn watch_route(&self, interval: impl Fn() -> Duration, generation: Generation) -> Error {
        self.checking_route(interval, self.whereabouts.superseded(generation)).await;
        Error::moved(format!("{} has left generation {generation}", self.name()))
    }

    /// Has the route checked every `interval` until `wait` ends. Of all the tenant's requests that wait
    /// like this, only one keeps a timer.
    async fn checking_route<T>(
        &self,
        interval: impl Fn() -> Duration,
        wait: impl Future<Output = T>,
    ) -> T {
        let check = async {
            let _watcher = self.whereabouts.route_watcher.lock().await;
            loop {
                self.context.router.doubt(&self.whereabouts);
                sleep(interval()).await;
            }
        };
        tokio::select! { biased; outcome = wait => outcome, never = check => never }
    }

    /// Makes attempts until one succeeds, one is refused for good, or the deadline comes; the
    /// error is then that of the last attempt that was not cut short. Also counts the retries.
    pub(crate) async fn persist<T, F: Future<Output = Result<T, Setback>>>(
        &self,
        retries: Retries,
        deadline: Instant,
        mut attempt: impl FnMut(Arc<Owner>, Timing) -> F,
    ) -> (Result<T, Error>, u32) {
        // A read has a position that names a generation, or has had the incarnation confirmed.
        if retries == Retries::Unbudgeted
            && self.binding.incarnation.get().is_none()
            && let Err(error) = Box::pin(self.confirm_if_possible(deadline)).await
        {
            return (Err(error), 0);
        }
        let began = Instant::now();
        let margin = LONGEST_MARGIN.min(deadline.saturating_duration_since(began) / 10);
        let is_budgeted = retries == Retries::Budgeted;
        let mut run = Run {
            began,
            cutoff: deadline - margin,
            is_budgeted,
            has_token: false,
            retries: 0,
            last: None,
        };
        let mut started = began;
        loop {
            let owner = match self.owner(deadline).await {
                Ok(owner) => owner,
                Err(error) => return (Err(error), run.retries),
            };
            // The first attempt takes half the time, so that there is a real refusal to report
            // even if the answer to the last one is late.
            let left = run.cutoff.saturating_duration_since(started);
            let wait = LONGEST_WAIT.min(if run.last.is_none() { left / 2 } else { left });
            let was_overloaded =
                run.last.as_ref().is_some_and(|it| it.code == ErrorCode::Overloaded);
            let timing = Timing { began, started, wait, deadline, was_overloaded };
            let setback = match attempt(owner.clone(), timing).await {
                Ok(answer) => {
                    if is_budgeted {
                        owner.retry_budget.record_success(run.has_token);
                    }
                    return (Ok(answer), run.retries);
                }
                Err(setback) => setback,
            };
            if let Err(error) = Box::pin(self.recover(&mut run, &owner, setback, started)).await {
                return (Err(error), run.retries);
            }
            started = Instant::now();
        }
    }

    /// Waits until the next attempt is due, or fails if there is to be none.
    async fn recover(
        &self,
        run: &mut Run,
        owner: &Arc<Owner>,
        setback: Setback,
        started: Instant,
    ) -> Result<(), Error> {
        let (error, in_turns) = match setback {
            Setback::Refused(error, _) => (error, false),
            Setback::Astray(error) => (error, true),
            Setback::TimedOut => {
                self.context.router.doubt(&self.whereabouts);
                return Err(run.last.take().unwrap_or_else(|| late(owner)));
            }
        };
        if error.code == ErrorCode::NoSuchTenant && self.binding.incarnation.get().is_none() {
            // The cached route may be that of an earlier tenant, which this handle never meant.
            Box::pin(self.look_up(run.cutoff)).await?;
        } else if matches!(error.code, ErrorCode::Conflict | ErrorCode::Invalid) {
            // A replaced owner's log may lack what its successor has made durable.
            if Arc::ptr_eq(owner, &Box::pin(self.confirmed_owner(run.cutoff)).await?) {
                return Err(error);
            }
        } else if error.code.is_retryable() {
            self.check_token(run.cutoff).await?;
            if self.whereabouts.was_corrupt() {
                // The cached route leads to a server that is gone or lacks the tenant, and a corrupt
                // tenant gets no other route. So only the controller can tell if it still is corrupt.
                Box::pin(self.look_up(run.cutoff)).await?;
            }
            let cutoff = run.cutoff;
            let pause = async {
                // A read that is ahead of the log has waited at the server, which paces it enough.
                if run.is_budgeted && error.code != ErrorCode::NotYetIngested {
                    run.has_token = self.wait_for_retry_budget(owner, run.began).await;
                }
                // Most of a backlog waits for the budget, and should take little memory there.
                Box::pin(self.pause(owner, run.retries, started, in_turns)).await;
            };
            if timeout_at(cutoff, pause).await.is_err() || Instant::now() >= cutoff {
                return Err(error);
            }
        } else {
            return Err(error);
        }
        run.last = Some(error);
        run.retries += 1;
        Ok(())
    }

    /// Waits for a token and returns `true`, or returns `false` once the tenant has another route.
    /// The next attempt is then the first that the new owner sees.
    async fn wait_for_retry_budget(&self, owner: &Arc<Owner>, began: Instant) -> bool {
        let wait = async {
            tokio::select! {
                biased;
                () = self.whereabouts.departure_from(owner) => false,
                () = owner.retry_budget.take_token(self.origin(began)) => true,
            }
        };
        self.checking_route(|| ROUTE_CHECK_INTERVAL, wait).await
    }

    /// Has the route checked, and pauses after an attempt that began at `started` has failed.
    ///
    /// Requests that pause `in_turns` do so one after another, so that thousands of reads of a lost
    /// tenant send one probe at a time. Any answer from the tenant ends the pauses of them all.
    /// Other pauses end early only for a new route: that one page is served says nothing of another.
    pub(crate) async fn pause(
        &self,
        owner: &Arc<Owner>,
        retries: u32,
        started: Instant,
        in_turns: bool,
    ) {
        self.context.router.doubt(&self.whereabouts);
        let pause = self.context.backoff.pause(retries);
        if in_turns {
            let turn = async {
                let _turn = self.whereabouts.turn.lock().await;
                self.checking_route(|| ROUTE_CHECK_INTERVAL, owner.failing_reads().pause(pause))
                    .await;
            };
            tokio::select! { biased; () = self.whereabouts.news_of(owner) => {} () = turn => {} }
        } else {
            timeout_at(started + pause, self.whereabouts.departure_from(owner)).await.ok();
        }
    }
}

/// Whether a request's retries draw on its server's retry budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retries {
    /// For reads, of which there may be any number at once.
    Budgeted,
    /// For a writer's and an operator's requests. They are few, and reads may be waiting for them.
    Unbudgeted,
}

/// The times of one attempt.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    /// When the request's first attempt started, and when this one did.
    pub began: Instant,
    pub started: Instant,
    /// How long the server may be asked to wait.
    pub wait: Duration,
    pub deadline: Instant,
    /// Whether the last attempt was refused as `overloaded`.
    pub was_overloaded: bool,
}

/// The attempts of one request so far.
struct Run {
    began: Instant,
    /// When the last attempt's wait must end.
    cutoff: Instant,
    is_budgeted: bool,
    /// Whether it took a token of the retry budget, which a success gives back.
    has_token: bool,
    retries: u32,
    last: Option<Error>,
}

/// The setback of a response that does not answer its request.
pub(crate) fn misfit(owner: &Owner) -> Setback {
    let server = owner.route.server;
    Error::unavailable(format!("server {server} gave an answer that does not fit the request"))
        .into()
}

/// The error of a request that `owner` has not answered in time.
pub(crate) fn late(owner: &Owner) -> Error {
    let Route { server, tenant, .. } = &owner.route;
    Error::unavailable(format!("server {server} did not answer for {tenant} before the deadline"))
}
