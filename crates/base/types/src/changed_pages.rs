//! The question which pages a stretch of the log has changed, and its answer.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Generation, Lsn, PageNo};

/// The most pages that one answer lists.
pub const MAX_CHANGED_PAGES: usize = 8192;

/// The entries whose pages are asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, IntoParams)]
pub struct LogStretch {
    /// The entries begin above this position.
    pub after: Lsn,
    /// The generation in which the caller has read at `after`. Any other owner then lists nothing,
    /// since its log up to there may be a different one.
    pub after_generation: Option<Generation>,
    /// They end with this position. If absent, they end with the log, once that has passed `after` or
    /// the request's wait is over.
    pub through: Option<Lsn>,
}

/// What a stretch of the log has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangedPages {
    /// The generation whose log this describes.
    pub generation: Generation,
    /// The end of the stretch.
    pub through: Lsn,
    /// The end of the log that is saved.
    pub durable: Lsn,
    /// Every changed page once, in ascending order. Where the stretch begins or ends inside a layer,
    /// pages that the layer changes only outside the stretch may be among them.
    pub pages: Result<Vec<PageNo>, Unlisted>,
}

/// Why the changed pages cannot be listed. The caller must assume that every page has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe them")]
pub enum Unlisted {
    #[error("too many pages have changed")]
    TooMany = 1,
    #[error("the first position is below the horizon")]
    BelowHorizon = 2,
    #[error("those entries have been merged with too many others")]
    Merged = 3,
    #[error("the tenant has been restored or created since that generation")]
    Restored = 4,
    #[error("the tenant has another owner, whose log may differ")]
    NewOwner = 5,
}

impl Unlisted {
    /// The reason that has this number in a frame.
    pub fn from_wire(number: u8) -> Option<Unlisted> {
        let all = [Self::TooMany, Self::BelowHorizon, Self::Merged, Self::Restored, Self::NewOwner];
        all.into_iter().find(|&reason| reason as u8 == number)
    }
}
