//! What tenants have used, for billing.

use serde::{Deserialize, Serialize};
use tidewell_types::{Generation, TenantName, UsageCounts};
use utoipa::{IntoParams, ToSchema};

/// The answer to `GET /v1/tenants/T/usage`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantUsage {
    /// Its name.
    pub tenant: TenantName,
    /// The generation that created it. A new tenant of the same name has another, and counts from 0.
    pub created: Generation,
    /// The generation of the attachment that answered.
    pub generation: Generation,
    /// The counts in its index. They never fall, so bill by these.
    pub saved: UsageCounts,
    /// What its owner has counted since, which a crash would lose.
    pub unsaved: UsageCounts,
    /// 8,192 bytes for each page that has durable contents. A dropped page counts until the next
    /// images. If a count takes over a second, this is the owner's last one, or else `null`.
    pub logical_bytes: Option<u64>,
    /// The size of the layers that its index names, history included.
    pub stored_bytes: u64,
    /// The part of that which it has written itself, and does not share with the tenant it was branched from.
    #[serde(default)]
    pub own_bytes: u64,
    /// The part of `stored_bytes` that its limit counts: all but the images which only make reads faster.
    #[serde(default)]
    pub counted_bytes: u64,
}

/// The query of `GET /v1/usage`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct UsageQuery {
    /// Lists the tenants whose names follow this one.
    pub after: Option<TenantName>,
    /// Accepts an answer that is `unscanned`, which is otherwise refused as `unavailable`.
    #[serde(default)]
    pub partial: bool,
}

/// The answer to `GET /v1/usage`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct UsageList {
    /// In the order of their names.
    pub tenants: Vec<TenantUsage>,
    /// The tenants whose owners did not answer, and the names that may have a tenant.
    pub unavailable: Vec<TenantName>,
    /// Whether the leader has yet to scan the bucket, which may have tenants that it does not know.
    pub unscanned: bool,
    /// The `after` of the next request, unless the list is complete.
    pub next: Option<TenantName>,
}
