//! What the tokens that were presented on one connection allow.
//!
//! A signature is verified when its token is presented. A request then costs one look at a table
//! and one at the clock, so a token expires on a connection that stays open just as it does elsewhere.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tidewell_protocol::token::Token;
use tidewell_protocol::wire::Operation;
use tidewell_types::{Error, TenantName};

use crate::scope::{Claims, Scope, time_left};
use crate::signing::Verifier;

const MOST_TENANTS: usize = 64 << 10;
/// A forgery costs as much to verify as dozens of reads, on a thread that others' reads need.
const FORGERIES_A_SECOND: u32 = 8;

/// When the right to each thing ends, in seconds since 1970. Never having had it is 0.
#[derive(Clone, Copy, Default)]
struct Expiry {
    read: u64,
    write: u64,
}

/// The rights of one connection. They only ever grow, until they expire.
pub struct Grants {
    verifier: Arc<Verifier>,
    admin_expiry: u64,
    tenants: HashMap<TenantName, Expiry>,
    /// Of its tokens that allow any writing at all, the one that lasts longest.
    last_to_write: Option<Claims>,
    /// A second, and how many forgeries came in it.
    forgeries: (u64, u32),
}

impl Grants {
    /// No rights yet.
    pub fn new(verifier: Arc<Verifier>) -> Grants {
        let tenants = HashMap::default();
        Grants { verifier, admin_expiry: 0, tenants, last_to_write: None, forgeries: (0, 0) }
    }

    /// Adds what a token allows, provided that `admit` agrees to its claims.
    pub fn present(
        &mut self,
        token: &Token,
        admit: impl FnOnce(&Claims) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let now = (self.verifier.clock)();
        if self.forgeries.0 != now.as_secs() {
            self.forgeries = (now.as_secs(), 0);
        }
        if self.forgeries.1 >= FORGERIES_A_SECOND {
            return Err(Error::overloaded("this connection has sent too many forged tokens"));
        }
        let claims = self.verifier.verify(token).inspect_err(|_| self.forgeries.1 += 1)?;
        claims.time_left(now)?;
        let until = claims.expiry_unix_seconds;
        let write_until = if matches!(claims.scope, Scope::Read(_)) { 0 } else { until };
        match &claims.scope {
            Scope::Metrics => return Err(Error::unauthorized("the token is for metrics alone")),
            Scope::Admin => {
                admit(&claims)?;
                self.admin_expiry = self.admin_expiry.max(until);
            }
            Scope::Read(tenant) | Scope::Write(tenant) => {
                self.make_room_for(tenant, now)?;
                admit(&claims)?;
                let Expiry { read, write } = self.tenants.entry(tenant.clone()).or_default();
                (*read, *write) = (until.max(*read), write_until.max(*write));
            }
        }
        if write_until > self.last_to_write.as_ref().map_or(0, |last| last.expiry_unix_seconds) {
            self.last_to_write = Some(claims);
        }
        Ok(())
    }

    fn make_room_for(&mut self, tenant: &TenantName, now: Duration) -> Result<(), Error> {
        if self.tenants.contains_key(tenant) {
            return Ok(());
        }
        if self.tenants.len() >= self.tenants.capacity().min(MOST_TENANTS) {
            self.tenants.retain(|_, expiry| expiry.read > now.as_secs());
        }
        match self.tenants.len() < MOST_TENANTS {
            true => Ok(()),
            false => Err(Error::overloaded("this connection has tokens for too many tenants")),
        }
    }

    /// For how much longer it may do this to that tenant. Fails if it may not.
    #[inline]
    pub fn check(&self, tenant: &TenantName, operation: &Operation) -> Result<Duration, Error> {
        let is_write = match operation {
            Operation::Read { .. } | Operation::ChangedPages(_) | Operation::Watch { .. } => false,
            Operation::Append { .. } | Operation::Flush { .. } | Operation::Lock { .. } => true,
        };
        let Expiry { read, write } = self.tenants.get(tenant).copied().unwrap_or_default();
        let expiry = self.admin_expiry.max(if is_write { write } else { read });
        time_left(expiry, (self.verifier.clock)()).ok_or_else(|| lacking(tenant, is_write, expiry))
    }

    /// The widest right that it now has to `tenant`, with the time at which that right ends.
    pub fn claims_for(&self, tenant: &TenantName) -> Claims {
        let Expiry { read, write } = self.tenants.get(tenant).copied().unwrap_or_default();
        let (scope, expiry_unix_seconds) = if self.is_admin() {
            (Scope::Admin, self.admin_expiry)
        } else if time_left(write, (self.verifier.clock)()).is_some() {
            (Scope::Write(tenant.clone()), write)
        } else {
            (Scope::Read(tenant.clone()), read)
        };
        Claims { scope, expiry_unix_seconds }
    }

    /// Whether it has a valid token for administration.
    pub fn is_admin(&self) -> bool {
        time_left(self.admin_expiry, (self.verifier.clock)()).is_some()
    }

    /// The scope of a valid token that allows writing, if there is any tenant that it may write to.
    pub fn writing_scope(&self) -> Option<&Scope> {
        let last = self.last_to_write.as_ref()?;
        time_left(last.expiry_unix_seconds, (self.verifier.clock)()).map(|_| &last.scope)
    }

    /// Whether there is any tenant that it may write to.
    pub fn may_write(&self) -> bool {
        self.writing_scope().is_some()
    }
}

#[cold]
fn lacking(tenant: &TenantName, is_write: bool, expiry: u64) -> Error {
    let needed = if is_write { Scope::Write(tenant.clone()) } else { Scope::Read(tenant.clone()) };
    Error::unauthorized(match expiry {
        0 => format!("no token for {needed} has been presented on this connection"),
        _ => format!("the token for {needed} has expired"),
    })
}
