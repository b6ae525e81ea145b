//! Who is on a connection of the binary protocol: what it may do, and whose share it spends.
//!
//! A connection belongs to the tenant whose token it presented first. All of a tenant's connections
//! spend one share of each budget, so opening more gains it nothing. Any other connection, with a
//! token for administration or to a server without keys, has shares of its own.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_access::serving::{Budget, Guard, Lease, Seat};
use tidewell_access::{Grants, Token, highest_lsn_for_writer};
use tidewell_protocol::wire::Operation;
use tidewell_residency::Meter;
use tidewell_types::{Error, Lsn, TenantName};

/// One caller's part of the memory for reads that wait, and of that for log.
pub type Share = [Meter; 2];

/// What all callers are checked by and charged to.
pub struct Admission {
    pub guard: Guard,
    /// Memory for frames and HTTP bodies that are still arriving.
    pub arriving: Budget,
    shares: Mutex<HashMap<TenantName, Weak<Share>>>,
}

impl Admission {
    pub fn new(guard: Guard, arriving_bytes: u64) -> Admission {
        Admission { guard, arriving: Budget::new(arriving_bytes), shares: Mutex::default() }
    }

    fn share_of(&self, tenant: &TenantName) -> Arc<Share> {
        let mut shares = self.shares.lock();
        if let Some(share) = shares.get(tenant).and_then(Weak::upgrade) {
            return share;
        }
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
        }
        let share = Arc::default();
        shares.insert(tenant.clone(), Arc::downgrade(&share));
        share
    }
}

pub struct Caller {
    pub waiting: Arc<Share>,
    /// `None` if the server has no keys.
    grants: Option<Grants>,
    seat: Seat,
    is_known: bool,
    tenant: Option<TenantName>,
}

impl Caller {
    pub fn new(admission: &Admission, mut seat: Seat) -> Caller {
        let grants = admission.guard.grants();
        let is_known = grants.is_none() && seat.claim(None).is_ok();
        Caller { waiting: Arc::default(), grants, seat, is_known, tenant: None }
    }

    pub fn present(&mut self, admission: &Admission, token: &Token) -> Result<(), Error> {
        let Some(grants) = &mut self.grants else { return Ok(()) };
        grants.present(token, |scope| {
            if !self.is_known {
                self.seat.claim(scope.tenant())?;
                (self.is_known, self.tenant) = (true, scope.tenant().cloned());
                self.waiting =
                    scope.tenant().map_or_else(Arc::default, |it| admission.share_of(it));
            }
            Ok(())
        })
    }

    /// Fails unless it may make this request. Cuts the wait short to end with the token, or a read
    /// of a position far ahead would see what is written long afterwards.
    #[inline]
    pub fn check(
        &self,
        tenant: &TenantName,
        operation: &Operation,
        wait: Duration,
    ) -> Result<Duration, Error> {
        match &self.grants {
            Some(grants) => grants.check(tenant, operation).map(|time_left| wait.min(time_left)),
            None => Ok(wait),
        }
    }

    /// The highest position that this request may append at.
    #[inline]
    pub fn highest_lsn(&self, operation: &Operation) -> Lsn {
        match (operation, &self.grants) {
            (Operation::Append { previous, entries }, Some(grants)) if !grants.is_admin() => {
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
        let mut lease = admission.arriving.lease(self.tenant.as_ref());
        lease.grow(bytes as u64).map(|()| lease)
    }
}
