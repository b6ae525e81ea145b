//! Who is on a connection of the binary protocol: what it may do, and whose share it spends.
//!
//! A connection is charged to the scope of the first token that it presented, such as reading one
//! tenant, until that token expires. It is then charged to the next scope that it presents or uses.
//! A request waits at the expense of the connection's widest right to its tenant.
//! All connections of one scope spend one share of each budget, so opening more gains nothing, and
//! a tenant's readers cannot spend its writer's share. A connection with a token for
//! administration, or to a server without keys, may carry the requests of many tenants. It has a
//! share for each of them, so that one tenant whose log is late does not shut out the others.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tidewell_auth::serving::{Budget, ConnectionPermit, Lease, ServerKeys};
use tidewell_auth::{Claims, Grants, Scope, Token, highest_lsn_for_writer, system_clock};
use tidewell_protocol::wire::Operation;
use tidewell_types::{Error, Lsn, TenantName};

use crate::admission::budget::{Holdings, WaitBudgets, WaitKind};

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
    /// Reads that had to queue before they could ask the disk.
    pub reads_queued_for_disk: Counter,
    shares: Mutex<HashMap<Scope, Weak<Holdings>>>,
}

impl Admission {
    pub fn new(keys: ServerKeys, arriving_bytes: u64, waiting_bytes: u64) -> Admission {
        Admission {
            keys,
            arriving: Budget::new(arriving_bytes),
            waiting: WaitBudgets::new(waiting_bytes),
            refused: Default::default(),
            expired_reads: Counter::default(),
            reads_queued_for_disk: Counter::default(),
            shares: Mutex::default(),
        }
    }

    /// How many requests have been refused for any of these reasons.
    pub fn refused_requests(&self) -> u64 {
        self.refused.iter().chain([&self.expired_reads]).map(Counter::get).sum()
    }

    fn share_of(&self, scope: &Scope) -> Arc<Holdings> {
        let mut shares = self.shares.lock();
        if let Some(share) = shares.get(scope).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::default();
        shares.insert(scope.clone(), Arc::downgrade(&share));
        share
    }
}

/// Where a caller's waiting requests are counted.
enum Shares {
    /// Together with those on all other connections of the same scope.
    Scope {
        payer: Arc<Holdings>,
        /// The shares of the connection's other scopes. One that has nothing waiting may be absent.
        others: foldhash::HashMap<Scope, Arc<Holdings>>,
    },
    ByTenant(foldhash::HashMap<TenantName, Holdings>),
}

pub struct Caller {
    /// `None` if the server has no keys.
    grants: Option<Grants>,
    account: Account,
}

/// What a connection is charged to.
struct Account {
    /// The token that pays for the connection, which may have expired.
    payer: Option<Claims>,
    permit: ConnectionPermit,
    shares: Shares,
}

impl Account {
    #[inline]
    fn valid_payer(&self) -> Option<&Claims> {
        self.payer.as_ref().filter(|payer| system_clock().as_secs() < payer.expiry_unix_seconds)
    }

    fn charge_to(&mut self, admission: &Admission, claims: Claims) -> Result<(), Error> {
        self.permit.claim(&claims.scope, claims.time_left(system_clock())?)?;
        if self.payer.as_ref().is_none_or(|payer| payer.scope != claims.scope) {
            self.shares = match &claims.scope {
                Scope::Admin => Shares::ByTenant(Default::default()),
                scope => {
                    Shares::Scope { payer: admission.share_of(scope), others: Default::default() }
                }
            };
        }
        self.payer = Some(claims);
        Ok(())
    }
}

impl Caller {
    pub fn new(admission: &Admission, mut permit: ConnectionPermit) -> Caller {
        let grants = admission.keys.grants();
        if grants.is_none() {
            _ = permit.claim(&Scope::Admin, Duration::MAX);
        }
        let shares = Shares::ByTenant(Default::default());
        Caller { grants, account: Account { payer: None, permit, shares } }
    }

    pub fn permit(&self) -> &ConnectionPermit {
        &self.account.permit
    }

    pub fn present(&mut self, admission: &Admission, token: &Token) -> Result<(), Error> {
        let Caller { grants: Some(grants), account } = self else { return Ok(()) };
        grants.present(token, |claims| match account.valid_payer() {
            Some(payer) if payer.scope != claims.scope => Ok(()),
            Some(payer) if payer.expiry_unix_seconds >= claims.expiry_unix_seconds => Ok(()),
            _ => account.charge_to(admission, claims.clone()),
        })
    }

    /// Fails unless it may make this request. Cuts the wait short to end with the token, or a read
    /// of a position far ahead would see what is written long afterwards.
    #[inline]
    pub fn check(
        &mut self,
        admission: &Admission,
        tenant: &TenantName,
        operation: &Operation,
        wait: Duration,
    ) -> Result<Duration, Error> {
        let Some(grants) = &self.grants else { return Ok(wait) };
        let time_left = grants.check(tenant, operation)?;
        if self.account.valid_payer().is_none() {
            self.account.charge_to(admission, grants.claims_for(tenant))?;
        }
        Ok(wait.min(time_left))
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

    /// What its requests for `tenant` hold of one budget.
    pub fn held_bytes(&self, admission: &Admission, tenant: &TenantName, kind: WaitKind) -> u64 {
        match &self.account.shares {
            Shares::Scope { payer, .. } => match self.other_scope_for(tenant) {
                None => payer.bytes(kind),
                Some(scope) => admission.share_of(&scope).bytes(kind),
            },
            Shares::ByTenant(all) => all.get(tenant).map_or(0, |holdings| holdings.bytes(kind)),
        }
    }

    /// Whether it needs a token and has never shown one, so that it has no share of any budget.
    pub fn is_stranger(&self) -> bool {
        self.grants.is_some() && self.account.payer.is_none()
    }

    /// Whether its connection may keep more than the least for its socket.
    pub fn has_room_for_buffers(&self, admission: &Admission) -> bool {
        let held_bytes = || match &self.account.shares {
            Shares::Scope { payer, .. } => payer.bytes(WaitKind::Socket),
            Shares::ByTenant(_) => 0,
        };
        !self.is_stranger() && admission.waiting.has_room(WaitKind::Socket, held_bytes)
    }

    /// Where to count answers that wait for the socket. They are no longer told apart by tenant.
    pub fn holdings_for_answers(&self) -> Holdings {
        match &self.account.shares {
            Shares::Scope { payer, .. } => Holdings::clone(payer),
            Shares::ByTenant(_) => Holdings::default(),
        }
    }

    /// Where to count a waiting request for `tenant`.
    pub fn holdings(&mut self, admission: &Admission, tenant: &TenantName) -> &Holdings {
        let other = self.other_scope_for(tenant);
        match &mut self.account.shares {
            Shares::Scope { payer, others } => {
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
    fn other_scope_for(&self, tenant: &TenantName) -> Option<Scope> {
        let payer = &self.account.payer.as_ref()?.scope;
        if *payer == Scope::Admin || matches!(payer, Scope::Write(own) if own == tenant) {
            return None;
        }
        match self.grants.as_ref()?.claims_for(tenant).scope {
            Scope::Admin => Some(Scope::Write(tenant.clone())),
            scope => (scope != *payer).then_some(scope),
        }
    }

    /// An empty lease for a large frame, which only an append can rightly be. It is always charged to a
    /// token for writing, or a writer could get a second share by showing a token for reading first.
    pub fn lease(&self, admission: &Admission) -> Result<Lease, Error> {
        let refusal = || Error::unauthorized("a frame this large takes a token for writing");
        let scope = match (&self.grants, self.account.valid_payer().map(|payer| &payer.scope)) {
            (None, _) => &Scope::Admin,
            (_, Some(scope @ (Scope::Admin | Scope::Write(_)))) => scope,
            (Some(grants), _) => grants.writing_scope().ok_or_else(refusal)?,
        };
        Ok(admission.arriving.lease(scope, self.account.permit.eviction()))
    }
}
