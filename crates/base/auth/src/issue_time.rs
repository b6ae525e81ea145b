//! Tells a tenant's tokens from those of an earlier tenant of its name.
//!
//! A token is issued without asking the cluster, perhaps before its tenant exists, so it can name only
//! the name. It is therefore taken to be for the tenant that had the name when it was issued, or else
//! for the next one.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tidewell_types::{Error, TenantName};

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
    /// Stands for a caller that may reach every tenant, such as an administrator.
    pub const ANY_TENANT: IssueTime = IssueTime { unix_ms: u64::MAX };

    /// The present, by the exact clock. The coarse one could date a token before the deletion that it follows.
    pub fn now() -> IssueTime {
        let now = Duration::try_from(clock_gettime(ClockId::Realtime)).unwrap_or_default();
        IssueTime { unix_ms: now.as_millis() as u64 }
    }

    /// Fails if the token is older than the first that `tenant` takes.
    #[inline]
    pub fn check(self, tenant: &TenantName, tokens_from_unix_ms: u64) -> Result<(), Error> {
        if self.unix_ms >= tokens_from_unix_ms { Ok(()) } else { Err(self.too_old(tenant)) }
    }

    #[cold]
    fn too_old(self, tenant: &TenantName) -> Error {
        Error::unauthorized(match self.unix_ms {
            0 => format!(
                "another tenant had the name {tenant} before, so its tokens need the claim iat"
            ),
            _ => format!(
                "the token was issued before an earlier tenant {tenant} was deleted; issue a new one"
            ),
        })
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
