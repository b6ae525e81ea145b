//! Who is on a connection of the binary protocol: what it may do, and whose share it spends.
//!
//! A connection is charged to the scope of the first token that it presented, such as reading one
//! tenant, until that token expires. It is then charged to the next scope that it presents or uses.
//! Once it has presented a second scope it is *shared*, and is counted apart from its first scope's
//! own connections. A request arrives and waits at the expense of the connection's widest right to
//! its tenant.
//!
//! Scopes whose tokens name different ids of a tenant count as different scopes.
//!
//! All connections of one scope spend one share of each budget, so opening more gains nothing, and
//! a tenant's readers cannot spend its writer's share. A connection with a token for
//! administration, or to a server without keys, may carry the requests of many tenants. It has a
//! share for each of them, so that one tenant whose log is late does not shut out the others.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidewell_auth::serving::{Budget, BudgetLease, ConnectionPermit, ServerKeys};
use tidewell_auth::{
    CallerId, Claims, Grant, Grants, Scope, Token, highest_lsn_for_writer, system_clock,
};
use tidewell_protocol::wire::{Operation, Request};
use tidewell_types::{Error, Lsn, TenantName};
use tokio::time::{Instant, Sleep, sleep};

use crate::admission::budget::{Holdings, Reservation, WaitBudgets, WaitKind};

/// A table of tokens up to this size, which holds 28 tenants, is within the bound on connections.
const UNCHARGED_TABLE_BYTES: usize = 5 << 10;
/// How often a larger table gives back the memory of its expired tokens.
const SWEEP_PERIOD: Duration = Duration::from_secs(5);

/// Who has a share of each budget.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    /// A scope's requests, and the connections that have shown no other scope.
    Scope(CallerId),
    /// The tables of tokens of the connections that this scope pays for. They last for as long as
    /// the tokens do, so they must not use up the share for answers.
    Tokens(CallerId),
    /// The buffers of the shared connections that this scope pays for.
    SharedConnections(CallerId),
}

/// What all callers are checked by and charged to.
pub struct Admission {
    pub keys: ServerKeys,
    /// Memory for large frames and HTTP bodies.
    pub arriving: Budget,
    /// Memory for requests that wait.
    pub waiting: WaitBudgets,
    /// How many requests were refused for want of room to wait, by [label](WaitKind::refusal).
    pub refused: [Counter; WaitKind::REFUSAL_LABELS.len()],
    /// How many reads reached their deadline in a queue.
    pub expired_reads: Counter,
    shares: Mutex<HashMap<Holder, Weak<Holdings>>>,
}

impl Admission {
    pub fn new(keys: ServerKeys, arriving_bytes: u64, waiting_bytes: u64) -> Admission {
        Admission {
            keys,
            arriving: Budget::new(arriving_bytes),
            waiting: WaitBudgets::new(waiting_bytes),
            refused: Default::default(),
            expired_reads: Counter::default(),
            shares: Mutex::default(),
        }
    }

    /// How many requests have been refused for any of these reasons.
    pub fn refused_requests(&self) -> u64 {
        self.refused.iter().chain([&self.expired_reads]).map(Counter::get).sum()
    }

    fn share_of(&self, scope: &CallerId) -> Arc<Holdings> {
        self.share_for(Holder::Scope(scope.clone()))
    }

    fn share_for(&self, holder: Holder) -> Arc<Holdings> {
        let mut shares = self.shares.lock();
        if let Some(share) = shares.get(&holder).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::default();
        shares.insert(holder, Arc::downgrade(&share));
        share
    }
}

/// Where a caller's waiting requests are counted.
enum Shares {
    /// Together with those on all other connections of the same scope.
    Scope {
        payer: Arc<Holdings>,
        tokens: Arc<Holdings>,
        /// Where the connection's own memory is counted in place of `payer`, if it is shared.
        shared: Option<Arc<Holdings>>,
        /// The shares of the connection's other scopes. One that has nothing waiting may be absent.
        others: foldhash::HashMap<CallerId, Arc<Holdings>>,
    },
    ByTenant(foldhash::HashMap<TenantName, Holdings>),
}

pub struct Caller {
    /// `None` if the server has no keys.
    grants: Option<Grants>,
    account: Account,
    /// Runs only while the table of tokens is charged.
    sweep: Option<Pin<Box<Sleep>>>,
}

/// What a connection is charged to.
struct Account {
    /// The token that pays for the connection, which may have expired.
    payer: Option<Claims>,
    permit: ConnectionPermit,
    shares: Shares,
    /// Whether it has presented tokens of several scopes.
    is_shared: bool,
    /// Pays for the table of its tokens.
    table: Option<Reservation>,
}

impl Account {
    #[inline]
    fn valid_payer(&self) -> Option<&Claims> {
        self.payer.as_ref().filter(|payer| system_clock().as_secs() < payer.expiry_unix_seconds)
    }

    fn charge_to(&mut self, admission: &Admission, claims: Claims) -> Result<(), Error> {
        let caller = claims.caller();
        self.permit.claim(&caller, claims.time_left(system_clock())?)?;
        if self.payer.as_ref().is_none_or(|payer| payer.caller() != caller) {
            self.shares = match &claims.scope {
                Scope::Admin => Shares::ByTenant(Default::default()),
                _ => Shares::Scope {
                    payer: admission.share_of(&caller),
                    tokens: admission.share_for(Holder::Tokens(caller)),
                    shared: None,
                    others: Default::default(),
                },
            };
        }
        self.payer = Some(claims);
        if self.is_shared {
            self.mark_shared(admission);
        }
        self.charge_table(admission, self.table_bytes());
        Ok(())
    }

    /// Takes in a token, unless there is no room for a table of `table_bytes`.
    fn admit(
        &mut self,
        admission: &Admission,
        claims: &Claims,
        table_bytes: usize,
    ) -> Result<(), Error> {
        let growth = table_bytes.saturating_sub(self.table_bytes()) as u64;
        let held_bytes =
            self.token_holdings().bytes(WaitKind::Socket).max(self.table_bytes() as u64) + growth;
        if table_bytes > UNCHARGED_TABLE_BYTES
            && growth > 0
            && !admission.waiting.has_room_for(WaitKind::Socket, held_bytes)
        {
            return Err(Error::overloaded(
                "this connection's tokens have filled its share of the server's memory for connections",
            ));
        }
        let is_another = self.payer.as_ref().is_some_and(|payer| payer.caller() != claims.caller());
        match self.valid_payer() {
            Some(payer)
                if is_another || payer.expiry_unix_seconds >= claims.expiry_unix_seconds => {}
            _ => self.charge_to(admission, claims.clone())?,
        }
        if is_another {
            self.mark_shared(admission);
        }
        Ok(())
    }

    fn mark_shared(&mut self, admission: &Admission) {
        self.is_shared = true;
        if let (Shares::Scope { shared: shared @ None, .. }, Some(payer)) =
            (&mut self.shares, &self.payer)
        {
            *shared = Some(admission.share_for(Holder::SharedConnections(payer.caller())));
        }
    }

    fn table_bytes(&self) -> usize {
        self.table.as_ref().map_or(0, Reservation::bytes)
    }

    fn charge_table(&mut self, admission: &Admission, bytes: usize) {
        self.table = (bytes > UNCHARGED_TABLE_BYTES)
            .then(|| admission.waiting.reserve(WaitKind::Socket, &self.token_holdings(), bytes));
    }

    fn token_holdings(&self) -> Holdings {
        match &self.shares {
            Shares::Scope { tokens, .. } => Holdings::clone(tokens),
            Shares::ByTenant(_) => Holdings::default(),
        }
    }

    /// Where the memory that belongs to no one tenant is counted. An administrator has no such share.
    fn connection_holdings(&self) -> Option<&Holdings> {
        match &self.shares {
            Shares::Scope { payer, shared, .. } => Some(shared.as_ref().unwrap_or(payer)),
            Shares::ByTenant(_) => None,
        }
    }

    fn held_for_connection(&self, kind: WaitKind) -> u64 {
        self.connection_holdings().map_or(0, |holdings| holdings.bytes(kind))
    }
}

impl Caller {
    pub fn new(admission: &Admission, mut permit: ConnectionPermit) -> Caller {
        let grants = admission.keys.grants();
        if grants.is_none() {
            _ = permit.claim(&CallerId::ADMIN, Duration::MAX);
        }
        let shares = Shares::ByTenant(Default::default());
        Caller {
            grants,
            sweep: None,
            account: Account { payer: None, permit, shares, is_shared: false, table: None },
        }
    }

    pub fn permit(&self) -> &ConnectionPermit {
        &self.account.permit
    }

    pub fn present(&mut self, admission: &Admission, token: &Token) -> Result<(), Error> {
        let Caller { grants: Some(grants), account, .. } = self else { return Ok(()) };
        let presented =
            grants.present(token, |claims, bytes| account.admit(admission, claims, bytes));
        account.charge_table(admission, grants.table_bytes());
        presented
    }

    /// Gives back the memory of expired tokens if that is due, and has `context` woken when it next is.
    /// The caller's other connections may need that memory, even while this one is idle.
    #[inline]
    pub fn sweep_tokens(&mut self, admission: &Admission, context: &mut Context) {
        while let (Some(_), Some(grants)) = (&self.account.table, &mut self.grants) {
            let sweep = self.sweep.get_or_insert_with(|| Box::pin(sleep(SWEEP_PERIOD)));
            if sweep.as_mut().poll(context).is_pending() {
                return;
            }
            sweep.as_mut().reset(Instant::now() + SWEEP_PERIOD);
            grants.forget_expired(system_clock());
            self.account.charge_table(admission, grants.table_bytes());
        }
    }

    /// Fails unless it may make this request. Its wait must end with the grant, or a read of a
    /// position far ahead would see what is written long afterwards.
    #[inline]
    pub fn check(
        &mut self,
        admission: &Admission,
        tenant: &TenantName,
        operation: &Operation,
    ) -> Result<Grant, Error> {
        let Some(grants) = &self.grants else { return Ok(Grant::UNLIMITED) };
        let grant = grants.check(tenant, operation)?;
        if self.account.valid_payer().is_none() {
            self.account.charge_to(admission, grants.claims_for(tenant))?;
        }
        Ok(grant)
    }

    /// The highest position that this request may append at.
    #[inline]
    pub fn highest_lsn(&self, operation: &Operation) -> Lsn {
        match (operation, &self.grants) {
            (Operation::Append { previous, entries, .. }, Some(grants)) if !grants.is_admin() => {
                highest_lsn_for_writer(previous.lsn, entries.len())
            }
            _ => Lsn(u64::MAX),
        }
    }

    /// What its requests for `tenant` hold of one budget. The unsent answers of a shared connection
    /// count against each tenant on it, and not against those tenants' other connections.
    pub fn held_bytes(&self, admission: &Admission, tenant: &TenantName, kind: WaitKind) -> u64 {
        match &self.account.shares {
            Shares::Scope { payer, shared, .. } => {
                let own_bytes = match self.other_scope_for(tenant) {
                    None => payer.bytes(kind),
                    Some(scope) => admission.share_of(&scope).bytes(kind),
                };
                own_bytes + shared.as_ref().map_or(0, |shared| shared.bytes(kind))
            }
            Shares::ByTenant(all) => all.get(tenant).map_or(0, |holdings| holdings.bytes(kind)),
        }
    }

    /// Whether it needs a token and has never shown one, so that it has no share of any budget.
    pub fn is_stranger(&self) -> bool {
        self.grants.is_some() && self.account.payer.is_none()
    }

    /// Whether its connection may keep more than the least for its socket.
    pub fn has_room_for_buffers(&self, admission: &Admission) -> bool {
        let held_bytes = || self.account.held_for_connection(WaitKind::Socket);
        !self.is_stranger() && admission.waiting.has_room(WaitKind::Socket, held_bytes)
    }

    /// Where to count answers that wait for the socket. They are no longer told apart by tenant.
    pub fn holdings_for_answers(&self) -> Holdings {
        self.account.connection_holdings().cloned().unwrap_or_default()
    }

    /// What a request for `tenant` needs to pay for its answer later, on another thread.
    pub fn answer_share(&mut self, admission: &Admission, tenant: &TenantName) -> AnswerShare {
        let shared = match &self.account.shares {
            Shares::Scope { shared, .. } => shared.clone(),
            Shares::ByTenant(_) => None,
        };
        AnswerShare { own: self.holdings(admission, tenant).clone(), shared }
    }

    /// Where to count a waiting request for `tenant`.
    pub fn holdings(&mut self, admission: &Admission, tenant: &TenantName) -> &Holdings {
        let other = self.other_scope_for(tenant);
        match &mut self.account.shares {
            Shares::Scope { payer, others, .. } => {
                let Some(scope) = other else { return payer };
                if others.len() == others.capacity() {
                    others.retain(|_, holdings| !holdings.is_empty());
                    others.reserve(others.len());
                }
                others.entry(scope).or_insert_with_key(|scope| admission.share_of(scope))
            }
            Shares::ByTenant(all) => {
                if all.len() == all.capacity() {
                    all.retain(|_, holdings| !holdings.is_empty());
                    all.reserve(all.len());
                }
                all.entry(tenant.clone()).or_default()
            }
        }
    }

    /// Its widest right to `tenant`, unless that is the scope which pays for the connection.
    fn other_scope_for(&self, tenant: &TenantName) -> Option<CallerId> {
        let payer = self.account.payer.as_ref()?;
        if payer.scope == Scope::Admin || matches!(&payer.scope, Scope::Write(own) if own == tenant)
        {
            return None;
        }
        let Claims { scope, tenant_id, .. } = self.grants.as_ref()?.claims_for(tenant);
        match scope {
            Scope::Admin => Some(Scope::Write(tenant.clone()).into()),
            scope => (scope != payer.scope).then_some(CallerId { scope, tenant_id }),
        }
    }

    /// An empty lease for a large frame, which only an append can rightly be. It is always charged to a
    /// token for writing, or a writer could get a second share by showing a token for reading first.
    ///
    /// On a shared connection that is the token for the frame's tenant, so there is no lease until
    /// `start` is long enough to hold a name. The name has no checksum yet, so it refuses nothing.
    pub fn lease(&self, admission: &Admission, start: &[u8]) -> Option<Result<BudgetLease, Error>> {
        let lease = |caller| admission.arriving.lease(&caller, self.account.permit.eviction());
        let payer = self.account.valid_payer().map(Claims::caller);
        let Some(grants) = self.grants.as_ref().filter(|_| payer != Some(CallerId::ADMIN)) else {
            return Some(Ok(lease(CallerId::ADMIN)));
        };
        let tenant = if self.account.is_shared { Request::peek_tenant(start)?.ok() } else { None };
        let named = tenant.and_then(|tenant| self.other_scope_for(&tenant));
        let writer = named.into_iter().chain(payer).find(|it| matches!(it.scope, Scope::Write(_)));
        let refusal = || Error::unauthorized("a frame this large takes a token for writing");
        Some(writer.or_else(|| grants.writer()).map(lease).ok_or_else(refusal))
    }
}

/// The share that pays for an answer whose size was not known when its request was admitted.
pub struct AnswerShare {
    own: Holdings,
    shared: Option<Arc<Holdings>>,
}

impl AnswerShare {
    /// Reserves `bytes` in the budget for sockets, if the share has room there. That for active reads
    /// may be full of reads that wait for a silent store.
    pub fn reserve(&self, admission: &Admission, bytes: usize) -> Result<Reservation, Error> {
        let kind = WaitKind::Socket;
        let held_bytes =
            || self.own.bytes(kind) + self.shared.as_ref().map_or(0, |it| it.bytes(kind));
        if !admission.waiting.has_room(kind, held_bytes) {
            admission.refused[kind.refusal().0].inc();
            return Err(Error::overloaded("too many of this tenant's answers have yet to be sent"));
        }
        Ok(admission.waiting.reserve(kind, &self.own, bytes))
    }
}
