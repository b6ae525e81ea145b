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

use crate::issue_time::IssueTime;
use crate::scope::{Claims, Scope, time_left};
use crate::signing::Verifier;

const MOST_TENANTS: usize = 64 << 10;
/// A forgery costs as much to verify as dozens of reads, on a thread that others' reads need.
const FORGERIES_A_SECOND: u32 = 8;

/// The terms on which a request is allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// How much longer its token lasts.
    pub time_left: Duration,
    /// Must be [checked](IssueTime::check) once the request's tenant has been found.
    pub issued: IssueTime,
}

impl Grant {
    /// What everybody has from a process without keys.
    pub const UNLIMITED: Grant = Grant { time_left: Duration::MAX, issued: IssueTime::ANY_TENANT };
}

/// When a token was issued, and the Unix second in which it expires. No token has zeros.
#[derive(Clone, Copy, Default)]
struct Term {
    issued: IssueTime,
    expiry: u64,
}

/// The two tokens that count for one right. They are not merged, or a new token would lend its date
/// to one that lasts longer and is for an earlier tenant.
#[derive(Clone, Copy, Default)]
struct Right {
    newest: Term,
    longest: Term,
}

impl Right {
    fn add(&mut self, term: Term, now: Duration) {
        let Right { newest, longest } = self;
        if newest.expiry <= now.as_secs()
            || (term.issued, term.expiry) > (newest.issued, newest.expiry)
        {
            *newest = term;
        }
        if (term.expiry, term.issued) > (longest.expiry, longest.issued) {
            *longest = term;
        }
    }

    #[inline]
    fn grant(&self, now: Duration) -> Option<Grant> {
        let grant =
            |Term { issued, expiry }| Some(Grant { time_left: time_left(expiry, now)?, issued });
        grant(self.newest).or_else(|| grant(self.longest))
    }
}

/// The rights to one tenant's name.
#[derive(Clone, Copy, Default)]
struct Rights {
    read: Right,
    write: Right,
}

/// The rights of one connection. They only ever grow, until they expire.
pub struct Grants {
    verifier: Arc<Verifier>,
    admin_expiry: u64,
    tenants: HashMap<TenantName, Rights>,
    /// What the names in `tenants` take on the heap.
    name_bytes: usize,
    /// Of its tokens that allow any writing at all, the one that lasts longest.
    last_to_write: Option<Claims>,
    /// The second in which the last token came, and how many forgeries came in it.
    forgeries: (u64, u32),
}

impl Grants {
    /// No rights yet.
    pub fn new(verifier: Arc<Verifier>) -> Grants {
        let tenants = HashMap::default();
        Grants {
            verifier,
            admin_expiry: 0,
            tenants,
            name_bytes: 0,
            last_to_write: None,
            forgeries: (0, 0),
        }
    }

    /// Adds what a token allows, provided that `admit` agrees to its claims, and to what
    /// [`Grants::table_bytes`] will then be.
    pub fn present(
        &mut self,
        token: &Token,
        admit: impl FnOnce(&Claims, usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let now = (self.verifier.clock)();
        if self.forgeries.0 != now.as_secs() {
            self.forgeries = (now.as_secs(), 0);
            self.forget_expired(now);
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
                admit(&claims, self.table_bytes())?;
                self.admin_expiry = self.admin_expiry.max(until);
            }
            Scope::Read(tenant) | Scope::Write(tenant) => {
                admit(&claims, self.table_bytes_with(tenant)?)?;
                let Rights { read, write } =
                    self.tenants.entry(tenant.clone()).or_insert_with(|| {
                        self.name_bytes += name_bytes(tenant);
                        Rights::default()
                    });
                let term = Term { issued: claims.issued, expiry: until };
                read.add(term, now);
                if write_until > 0 {
                    write.add(term, now);
                }
            }
        }
        if write_until > self.last_to_write.as_ref().map_or(0, |last| last.expiry_unix_seconds) {
            self.last_to_write = Some(claims);
        }
        Ok(())
    }

    /// The memory that its table of tenants takes.
    pub fn table_bytes(&self) -> usize {
        slot_bytes(self.tenants.capacity()) + self.name_bytes
    }

    /// What the table will take once it has `tenant`. Fails if it may have no more tenants.
    fn table_bytes_with(&self, tenant: &TenantName) -> Result<usize, Error> {
        let (length, capacity) = (self.tenants.len(), self.tenants.capacity());
        if self.tenants.contains_key(tenant) {
            return Ok(self.table_bytes());
        }
        if length >= MOST_TENANTS {
            let why = format!("a connection may have tokens for only {MOST_TENANTS} tenants");
            return Err(Error::overloaded(why));
        }
        let capacity = if length < capacity { capacity } else { 2 * capacity + 3 };
        Ok(slot_bytes(capacity) + self.name_bytes + name_bytes(tenant))
    }

    /// Forgets the tokens that have expired by `now`. It builds the table anew, since removing
    /// entries would free none of its memory.
    pub fn forget_expired(&mut self, now: Duration) {
        let length = self.tenants.len();
        self.tenants.retain(|_, rights| rights.read.longest.expiry > now.as_secs());
        if self.tenants.len() < length {
            self.tenants = self.tenants.drain().collect();
            self.name_bytes = self.tenants.keys().map(name_bytes).sum();
        }
    }

    /// On what terms it may do this to that tenant. Fails if it may not.
    #[inline]
    pub fn check(&self, tenant: &TenantName, operation: &Operation) -> Result<Grant, Error> {
        let is_write = match operation {
            Operation::Read { .. } | Operation::ChangedPages(_) | Operation::Watch { .. } => false,
            Operation::Append { .. } | Operation::Flush { .. } | Operation::Lock { .. } => true,
        };
        let now = (self.verifier.clock)();
        if let Some(time_left) = time_left(self.admin_expiry, now) {
            return Ok(Grant { time_left, issued: IssueTime::ANY_TENANT });
        }
        let right = self.tenants.get(tenant).map(|it| if is_write { &it.write } else { &it.read });
        right.and_then(|right| right.grant(now)).ok_or_else(|| {
            let expiry = right.map_or(0, |right| right.longest.expiry);
            lacking(tenant, is_write, expiry.max(self.admin_expiry))
        })
    }

    /// The widest right that it now has to `tenant`, with the time at which that right ends.
    pub fn claims_for(&self, tenant: &TenantName) -> Claims {
        let rights = self.tenants.get(tenant).copied().unwrap_or_default();
        let (read, write) = (rights.read.longest, rights.write.longest);
        let (scope, Term { issued, expiry }) = if self.is_admin() {
            (Scope::Admin, Term { issued: IssueTime::ANY_TENANT, expiry: self.admin_expiry })
        } else if time_left(write.expiry, (self.verifier.clock)()).is_some() {
            (Scope::Write(tenant.clone()), write)
        } else {
            (Scope::Read(tenant.clone()), read)
        };
        Claims { scope, expiry_unix_seconds: expiry, issued }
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

/// A hash table has a control byte for each slot, and keeps an eighth of its slots empty.
fn slot_bytes(capacity: usize) -> usize {
    (size_of::<(TenantName, Rights)>() + 1) * capacity * 8 / 7
}

/// A name lies behind two reference counts.
fn name_bytes(tenant: &TenantName) -> usize {
    (2 * size_of::<usize>() + tenant.as_str().len()).next_multiple_of(16)
}

#[cold]
fn lacking(tenant: &TenantName, is_write: bool, expiry: u64) -> Error {
    let needed = if is_write { Scope::Write(tenant.clone()) } else { Scope::Read(tenant.clone()) };
    Error::unauthorized(match expiry {
        0 => format!("no token for {needed} has been presented on this connection"),
        _ => format!("the token for {needed} has expired"),
    })
}
