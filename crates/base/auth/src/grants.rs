//! What the tokens that were presented on one connection allow.
//!
//! A signature is verified when its token is presented. A request then costs one look at a table
//! and one at the clock, so a token expires on a connection that stays open just as it does elsewhere.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tidewell_protocol::token::Token;
use tidewell_protocol::wire::Operation;
use tidewell_types::{Error, TenantId, TenantName};

use crate::caller_id::CallerId;
use crate::scope::{Claims, Scope, time_left};
use crate::signing::Verifier;
use crate::subject::{IssueTime, Subject};

const MOST_TENANTS: usize = 64 << 10;
/// A forgery costs as much to verify as dozens of reads, on a thread that others' reads need.
const FORGERIES_A_SECOND: u32 = 8;

/// The terms on which a request is allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// How much longer its token lasts.
    pub time_left: Duration,
    /// Must be [checked](Subject::check) once the request's tenant has been found.
    pub subject: Subject,
}

impl Grant {
    /// What everybody has from a process without keys.
    pub const UNLIMITED: Grant = Grant { time_left: Duration::MAX, subject: Subject::Any };
}

/// Which tenant a token is for, and the Unix second in which it expires. No token has zeros.
///
/// A table has four for each name, so the expiry has 32 bits, which last until the year 2106.
#[derive(Clone, Copy, Default)]
struct Term {
    /// The tenant's id, or else the Unix millisecond of issue.
    subject: u64,
    has_id: bool,
    expiry: u32,
}

impl Term {
    fn of(claims: &Claims) -> Term {
        Term {
            subject: claims.tenant_id.map_or(claims.issued.unix_ms, |id| id.0),
            has_id: claims.tenant_id.is_some(),
            expiry: claims.expiry_unix_seconds.try_into().unwrap_or(u32::MAX),
        }
    }

    fn expiry(self) -> u64 {
        self.expiry.into()
    }

    fn tenant_id(self) -> Option<TenantId> {
        self.has_id.then_some(TenantId(self.subject))
    }

    fn issued(self) -> IssueTime {
        IssueTime { unix_ms: if self.has_id { 0 } else { self.subject } }
    }

    /// Whether it is to count in place of `earlier`, which was presented before it. Ids have no
    /// order, so of two tokens that may be for different tenants, the client means the last.
    fn supersedes(self, earlier: Term) -> bool {
        self.tenant_id() != earlier.tenant_id()
            || (self.subject, self.expiry) > (earlier.subject, earlier.expiry)
    }

    #[inline]
    fn grant(self, now: Duration) -> Option<Grant> {
        let subject = self.tenant_id().map_or(Subject::AsOf(self.issued()), Subject::Id);
        Some(Grant { time_left: time_left(self.expiry(), now)?, subject })
    }
}

/// The two tokens that count for one right. They are not merged, or a new token would lend its
/// subject to one that lasts longer and is for an earlier tenant.
#[derive(Clone, Copy, Default)]
struct Right {
    newest: Term,
    longest: Term,
}

impl Right {
    fn add(&mut self, term: Term, now: Duration) {
        let Right { newest, longest } = self;
        if newest.expiry() <= now.as_secs() || term.supersedes(*newest) {
            *newest = term;
        }
        if term.expiry > longest.expiry
            || term.expiry == longest.expiry && term.supersedes(*longest)
        {
            *longest = term;
        }
    }

    #[inline]
    fn grant(&self, now: Duration) -> Option<Grant> {
        self.newest.grant(now).or_else(|| self.longest.grant(now))
    }
}

/// The rights to one tenant's name.
#[derive(Clone, Copy, Default)]
struct Rights {
    read: Right,
    write: Right,
}

/// The rights of one connection. A right to a name lasts until its token expires.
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
                let term = Term::of(&claims);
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
        self.tenants.retain(|_, rights| rights.read.longest.expiry() > now.as_secs());
        if self.tenants.len() < length {
            self.tenants = self.tenants.drain().collect();
            self.name_bytes = self.tenants.keys().map(name_bytes).sum();
        }
    }

    /// On what terms it may do this to that tenant. Fails if it may not.
    #[inline]
    pub fn check(&self, tenant: &TenantName, operation: &Operation) -> Result<Grant, Error> {
        let is_write = match operation {
            Operation::Read { .. }
            | Operation::ChangedPages(_)
            | Operation::Watch { .. }
            | Operation::CheckOwner { .. } => false,
            Operation::Append { .. } | Operation::Flush { .. } | Operation::Lock { .. } => true,
        };
        let now = (self.verifier.clock)();
        if let Some(time_left) = time_left(self.admin_expiry, now) {
            return Ok(Grant { time_left, subject: Subject::Any });
        }
        let right = self.tenants.get(tenant).map(|it| if is_write { &it.write } else { &it.read });
        right.and_then(|right| right.grant(now)).ok_or_else(|| {
            let expiry = right.map_or(0, |right| right.longest.expiry());
            lacking(tenant, is_write, expiry.max(self.admin_expiry))
        })
    }

    /// The widest right that it now has to `tenant`, with the time at which that right ends.
    pub fn claims_for(&self, tenant: &TenantName) -> Claims {
        let rights = self.tenants.get(tenant).copied().unwrap_or_default();
        let (read, write) = (rights.read.longest, rights.write.longest);
        let (scope, term, expiry_unix_seconds) = if self.is_admin() {
            (Scope::Admin, Term::default(), self.admin_expiry)
        } else if time_left(write.expiry(), (self.verifier.clock)()).is_some() {
            (Scope::Write(tenant.clone()), write, write.expiry())
        } else {
            (Scope::Read(tenant.clone()), read, read.expiry())
        };
        Claims { scope, tenant_id: term.tenant_id(), expiry_unix_seconds, issued: term.issued() }
    }

    /// Whether it has a valid token for administration.
    pub fn is_admin(&self) -> bool {
        time_left(self.admin_expiry, (self.verifier.clock)()).is_some()
    }

    /// The caller of a valid token that allows writing, if there is any tenant that it may write to.
    pub fn writer(&self) -> Option<CallerId> {
        let last = self.last_to_write.as_ref()?;
        time_left(last.expiry_unix_seconds, (self.verifier.clock)()).map(|_| last.caller())
    }

    /// Whether there is any tenant that it may write to.
    pub fn may_write(&self) -> bool {
        self.writer().is_some()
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
