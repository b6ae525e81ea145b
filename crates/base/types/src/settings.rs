//! What a tenant's owner may choose. The settings live in the remote index, so they move with it.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use crate::Lsn;

/// One tenant's settings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TenantSettings {
    /// The size that its layer files aim for. `None` leaves it to the server.
    pub layer_bytes: Option<u64>,
    /// How much history it keeps.
    pub retention: Retention,
    /// What it may use. By default it has no limits.
    #[serde(skip_serializing_if = "TenantLimits::is_unlimited")]
    pub limits: TenantLimits,
    /// When a branch is to be deleted, in milliseconds since 1970. That deletion can be undone.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub expires_unix_ms: Option<NonZeroU64>,
}

/// The limits of one tenant. `None` means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TenantLimits {
    /// How many pages it may read in a second. Further reads are `rate_limited`.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub reads_per_second: Option<NonZeroU64>,
    /// How much log it may append in a second. Further appends wait, and are then `rate_limited`.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub log_bytes_per_second: Option<NonZeroU64>,
    /// The size of its history, without the copies that the server adds, from which appends are refused as `full`.
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub stored_bytes: Option<NonZeroU64>,
    /// How many commits may save its log in a second. Further flushes wait, and then share a commit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>, minimum = 1)]
    pub commits_per_second: Option<NonZeroU64>,
}

impl TenantLimits {
    /// No limits, which is the default.
    pub const NONE: TenantLimits = TenantLimits {
        reads_per_second: None,
        log_bytes_per_second: None,
        stored_bytes: None,
        commits_per_second: None,
    };

    /// Whether no limit is set.
    pub fn is_unlimited(&self) -> bool {
        *self == TenantLimits::NONE
    }
}

/// How far the horizon trails the durable position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "RetentionJson", into = "RetentionJson")]
pub enum Retention {
    /// Keeps every position that was the newest within this many seconds.
    Seconds(u64),
    /// Keeps a number of positions, and also a minimum period.
    Positions {
        /// Keeps every position within this distance of the durable one.
        positions: u64,
        /// Also keeps every position that was the newest within this many seconds. The writer
        /// chooses the positions, so with 0 it can erase all history by appending far ahead.
        min_seconds: u64,
    },
}

impl Retention {
    /// Keeps `positions` positions, and the default minimum period.
    pub fn positions(positions: u64) -> Retention {
        Retention::Positions { positions, min_seconds: Retention::default_min_seconds() }
    }

    /// The shortest retention that keeps all that this one or `other` keeps.
    #[must_use]
    pub fn covering(self, other: Retention) -> Retention {
        let [own, theirs] = [self, other].map(|retention| match retention {
            Retention::Seconds(seconds) => (None, seconds),
            Retention::Positions { positions, min_seconds } => (Some(positions), min_seconds),
        });
        match (own.0.max(theirs.0), own.1.max(theirs.1)) {
            (None, seconds) => Retention::Seconds(seconds),
            (Some(positions), min_seconds) => Retention::Positions { positions, min_seconds },
        }
    }

    /// A week, in which an operator can notice a writer that has gone wrong.
    fn default_min_seconds() -> u64 {
        7 * 24 * 60 * 60
    }

    /// The period that is kept whatever the writer appends.
    pub fn min_seconds(self) -> u64 {
        match self {
            Retention::Seconds(seconds) | Retention::Positions { min_seconds: seconds, .. } => {
                seconds
            }
        }
    }

    /// The highest horizon that the number of positions allows, given the durable position.
    pub fn highest_horizon(self, durable: Lsn) -> Lsn {
        match self {
            Retention::Seconds(_) => durable,
            Retention::Positions { positions, .. } => Lsn(durable.0.saturating_sub(positions)),
        }
    }
}

impl Default for Retention {
    fn default() -> Self {
        Retention::Seconds(30 * 24 * 60 * 60)
    }
}

/// How far the horizon trails the durable position.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(untagged, deny_unknown_fields)]
#[serde(expecting = "a retention has `seconds`, or `positions` and an optional `min_seconds`")]
enum RetentionJson {
    Seconds {
        /// Keeps every position that was the newest within this many seconds.
        seconds: u64,
    },
    Positions {
        /// Keeps every position within this distance of the durable one.
        positions: u64,
        /// Also keeps this many seconds, by default 7 days, however far ahead the writer appends.
        #[serde(default = "Retention::default_min_seconds")]
        min_seconds: u64,
    },
}

impl From<RetentionJson> for Retention {
    fn from(json: RetentionJson) -> Retention {
        match json {
            RetentionJson::Seconds { seconds } => Retention::Seconds(seconds),
            RetentionJson::Positions { positions, min_seconds } => {
                Retention::Positions { positions, min_seconds }
            }
        }
    }
}

impl From<Retention> for RetentionJson {
    fn from(retention: Retention) -> RetentionJson {
        match retention {
            Retention::Seconds(seconds) => RetentionJson::Seconds { seconds },
            Retention::Positions { positions, min_seconds } => {
                RetentionJson::Positions { positions, min_seconds }
            }
        }
    }
}

impl PartialSchema for Retention {
    fn schema() -> RefOr<Schema> {
        RetentionJson::schema()
    }
}

impl ToSchema for Retention {}
