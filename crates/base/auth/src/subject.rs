//! Tells which tenant of its name a token is for.
//!
//! A token names the tenant's id if its issuer knew it. A token that was issued without asking the
//! cluster, or before its tenant existed, is taken to be for the tenant that had the name at that
//! time, or else for the next one.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tidewell_types::{Error, TenantId, TenantName, TokenRule};

/// Which tenant of a name a token is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// Every tenant, as for an administrator.
    Any,
    /// The one with this id.
    Id(TenantId),
    /// The one that had the name at this time, or else the next.
    AsOf(IssueTime),
}

/// The weakest, which reaches only a tenant whose name no other has had.
impl Default for Subject {
    fn default() -> Subject {
        Subject::AsOf(IssueTime::default())
    }
}

impl Subject {
    /// Fails unless it is the tenant that has this name and this rule.
    #[inline]
    pub fn check(self, tenant: &TenantName, rule: TokenRule) -> Result<(), Error> {
        match self {
            Subject::Any => Ok(()),
            Subject::Id(id) if id == rule.id => Ok(()),
            Subject::AsOf(IssueTime { unix_ms })
                if unix_ms >= rule.from_unix_ms && !rule.gaps.contains(unix_ms) =>
            {
                Ok(())
            }
            _ => Err(self.refusal(tenant)),
        }
    }

    #[cold]
    fn refusal(self, tenant: &TenantName) -> Error {
        Error::unauthorized(match self {
            Subject::AsOf(IssueTime { unix_ms: 0 }) => format!(
                "another tenant may have had the name {tenant}, so its tokens need the claim tenant_id or iat"
            ),
            Subject::AsOf(_) => format!(
                "the token names no tenant_id, and may be for another tenant {tenant}; issue a new one"
            ),
            _ => format!("the token is for another tenant with the name {tenant}; issue a new one"),
        })
    }
}

/// When a token was issued. A token that does not say has the default, which is before all others.
///
/// In a token it is `iat`: Unix seconds, which may have a fraction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "f64", into = "f64")]
pub struct IssueTime {
    /// Milliseconds since 1970.
    pub unix_ms: u64,
}

impl IssueTime {
    /// The present, by the exact clock. The coarse one could date a token before the deletion that it follows.
    pub fn now() -> IssueTime {
        let now = Duration::try_from(clock_gettime(ClockId::Realtime)).unwrap_or_default();
        IssueTime { unix_ms: now.as_millis() as u64 }
    }
}

impl From<f64> for IssueTime {
    fn from(unix_seconds: f64) -> IssueTime {
        IssueTime { unix_ms: (unix_seconds * 1000.0).round() as u64 }
    }
}

impl From<IssueTime> for f64 {
    fn from(issued: IssueTime) -> f64 {
        issued.unix_ms as f64 / 1000.0
    }
}
