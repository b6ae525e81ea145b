//! What a token allows, and until when.

use std::fmt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Deserializer, Serialize};
use tidewell_protocol::token::Token;
use tidewell_types::{Error, Lsn, TenantId, TenantName};

use crate::caller_id::CallerId;
use crate::subject::{IssueTime, Subject};

/// Tells the time since 1970.
pub type Clock = fn() -> Duration;

/// The machine's clock as of its last tick, which is cheap enough to read for every request.
pub fn system_clock() -> Duration {
    clock_gettime(ClockId::RealtimeCoarse).try_into().unwrap_or_default()
}

/// What a token allows, or what a request needs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "scope", content = "tenant", rename_all = "snake_case")]
pub enum Scope {
    /// Finding one tenant, and reading its pages and its state.
    Read(TenantName),
    /// That, and appending to its log and flushing it. It cannot destroy history.
    Write(TenantName),
    /// Reading `/metrics`.
    Metrics,
    /// Everything. Servers and controllers have it.
    Admin,
}

impl Scope {
    /// The tenant that it is confined to.
    pub fn tenant(&self) -> Option<&TenantName> {
        match self {
            Scope::Read(tenant) | Scope::Write(tenant) => Some(tenant),
            Scope::Metrics | Scope::Admin => None,
        }
    }

    /// Fails unless it includes `needed`.
    pub fn allows(&self, needed: &Scope) -> Result<(), Error> {
        match (self, needed) {
            (Scope::Admin, _) => Ok(()),
            (Scope::Write(own), Scope::Read(tenant)) if own == tenant => Ok(()),
            _ if self == needed => Ok(()),
            _ => Err(Error::unauthorized(format!("the token is for {self}, and not for {needed}"))),
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Scope::Read(tenant) => write!(f, "reading {tenant}"),
            Scope::Write(tenant) => write!(f, "writing {tenant}"),
            Scope::Metrics => f.write_str("metrics"),
            Scope::Admin => f.write_str("administration"),
        }
    }
}

/// The highest position that a token to write may reach with `bytes` of entries after `previous`.
///
/// Positions only rise, so an entry at the last one would end a tenant's log for good. A writer may
/// leave any gap up to 2^63. Above that it gets 4,096 positions for each byte that it appends, so
/// that using up the rest takes 2^51 bytes (2 PB) of log.
pub fn highest_lsn_for_writer(previous: Lsn, bytes: usize) -> Lsn {
    Lsn(previous.0.max(1 << 63).saturating_add((bytes as u64).saturating_mul(4096)))
}

/// What a token says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// What it allows.
    #[serde(flatten)]
    pub scope: Scope,
    /// Which tenant of that name it is for, if its issuer knew.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenant_id: Option<TenantId>,
    /// The first second at which it is no longer valid, counted from 1970.
    #[serde(rename = "exp", deserialize_with = "whole_seconds")]
    pub expiry_unix_seconds: u64,
    /// When it was issued, which counts only if it has no `tenant_id`.
    #[serde(rename = "iat", default)]
    pub issued: IssueTime,
}

/// A time in a JWT may have a fraction, which is dropped.
fn whole_seconds<'de, D: Deserializer<'de>>(time: D) -> Result<u64, D::Error> {
    f64::deserialize(time).map(|seconds| seconds as u64)
}

impl Claims {
    /// Claims that last from now for `lifetime`, and for less than a second more.
    pub fn lasting(scope: Scope, lifetime: Duration) -> Claims {
        let end = system_clock().saturating_add(lifetime);
        Claims {
            scope,
            tenant_id: None,
            expiry_unix_seconds: end.as_secs().saturating_add(1),
            issued: IssueTime::now(),
        }
    }

    /// What a token says of itself, which is no reason to believe it.
    pub fn unverified(token: &Token) -> Result<Claims, Error> {
        // The decoder's own complaint could quote the token.
        jsonwebtoken::dangerous::insecure_decode_claims(token.expose())
            .map_err(|_| Error::unauthorized("that is not a token of Tidewell's"))
    }

    /// Which tenant of a name they are for.
    pub fn subject(&self) -> Subject {
        match self.scope {
            Scope::Admin => Subject::Any,
            _ => self.tenant_id.map_or(Subject::AsOf(self.issued), Subject::Id),
        }
    }

    /// Whose share they spend.
    pub fn caller(&self) -> CallerId {
        CallerId { scope: self.scope.clone(), tenant_id: self.scope.tenant().and(self.tenant_id) }
    }

    /// How much longer they hold at `now`. Fails if they have expired.
    pub fn time_left(&self, now: Duration) -> Result<Duration, Error> {
        time_left(self.expiry_unix_seconds, now)
            .ok_or_else(|| Error::unauthorized(format!("the token for {} has expired", self.scope)))
    }
}

pub(crate) fn time_left(expiry_unix_seconds: u64, now: Duration) -> Option<Duration> {
    let is_valid = now.as_secs() < expiry_unix_seconds;
    is_valid.then(|| Duration::from_secs(expiry_unix_seconds) - now)
}
