//! Lists of the whole cluster. Each is complete, or says what it may lack.

use serde::{Deserialize, Serialize};
use tidewell_types::{Error, TenantName};
use utoipa::{IntoParams, ToSchema};

/// How many names a message gives.
const NAMES_IN_MESSAGE: usize = 5;

/// The query of `GET /v1/tenants`, `/v1/deleted-tenants` and `/v1/branches`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default)]
pub struct ListQuery {
    /// Asks for an object that says what the list may lack. Otherwise the answer is a plain array,
    /// and an incomplete list is refused as `unavailable`.
    pub partial: bool,
}

/// As much of a list as is known.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing<T> {
    /// In the order of their names.
    pub listed: Vec<T>,
    /// What the list may lack.
    #[serde(flatten)]
    pub gaps: Gaps,
}

/// What a list may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gaps {
    /// The names whose elements may be missing or out of date.
    pub unavailable: Vec<TenantName>,
    /// Whether the leader has yet to scan the bucket, which may have tenants that it does not know.
    pub unscanned: bool,
}

impl Gaps {
    /// Fails as `unavailable` unless the list is complete.
    pub fn check_none(&self) -> Result<(), Error> {
        let mut reasons = Vec::new();
        if self.unscanned {
            reasons.push("no server has scanned the bucket for this leader yet".to_owned());
        }
        if !self.unavailable.is_empty() {
            let named = self.unavailable.iter().take(NAMES_IN_MESSAGE).map(TenantName::as_str);
            let mut names = Vec::from_iter(named).join(", ");
            if let more @ 1.. = self.unavailable.len().saturating_sub(NAMES_IN_MESSAGE) {
                names += &format!(" and {more} more");
            }
            reasons.push(format!("there is no present answer for {names}"));
        }
        if reasons.is_empty() {
            return Ok(());
        }
        Err(Error::unavailable(format!("the list may be incomplete: {}", reasons.join(", and "))))
    }
}
