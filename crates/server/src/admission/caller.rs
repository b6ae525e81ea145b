//! Who is on a connection of the binary protocol: what it may do, and whose share it spends.
//!
//! A connection is charged to the scope of the first token that it presented, such as reading one
//! tenant, until that token expires. It is then charged to the next scope that it presents or uses.
//! All connections of one scope spend one share of each budget, so opening more gains nothing, and
//! a tenant's readers cannot spend its writer's share. A connection with a token for
//! administration, or to a server without keys, has shares of its own.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_access::serving::{Budget, ConnectionPermit, Lease, ServerKeys};
use tidewell_access::{Claims, Grants, Scope, Token, highest_lsn_for_writer, system_clock};
use tidewell_memory::Meter;
use tidewell_protocol::wire::Operation;
use tidewell_types::{Error, Lsn, TenantName};

/// One caller's part of the memory for reads that wait, and of that for log.
pub type Share = [Meter; 2];

/// What all callers are checked by and charged to.
pub struct Admission {
    pub keys: ServerKeys,
    /// Memory for frames and HTTP bodies that are still arriving.
    pub arriving: Budget,
    shares: Mutex<HashMap<Scope, Weak<Share>>>,
}

impl Admission {
    pub fn new(keys: ServerKeys, arriving_bytes: u64) -> Admission {
        Admission { keys, arriving: Budget::new(arriving_bytes), shares: Mutex::default() }
    }

    fn share_of(&self, scope: &Scope) -> Arc<Share> {
        if *scope == Scope::Admin {
            return Arc::default();
        }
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
    waiting: Arc<Share>,
}

impl Account {
    #[inline]
    fn valid_payer(&self) -> Option<&Claims> {
        self.payer.as_ref().filter(|payer| system_clock().as_secs() < payer.expiry_unix_seconds)
    }

    fn charge_to(&mut self, admission: &Admission, claims: Claims) -> Result<(), Error> {
        self.permit.claim(&claims.scope, claims.time_left(system_clock())?)?;
        if self.payer.as_ref().is_none_or(|payer| payer.scope != claims.scope) {
            self.waiting = admission.share_of(&claims.scope);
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
        Caller { grants, account: Account { payer: None, permit, waiting: Arc::default() } }
    }

    /// Its share of the memory for requests that wait.
    #[inline]
    pub fn waiting(&self) -> &Share {
        &self.account.waiting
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

    /// Room for a large frame, which only an append can rightly be.
    pub fn lease(&self, admission: &Admission, bytes: usize) -> Result<Lease, Error> {
        if self.grants.as_ref().is_some_and(|grants| !grants.may_write()) {
            return Err(Error::unauthorized("a frame this large takes a token for writing"));
        }
        let payer = self.account.payer.as_ref().map_or(&Scope::Admin, |payer| &payer.scope);
        let mut lease = admission.arriving.lease(payer);
        lease.grow(bytes as u64).map(|()| lease)
    }
}
