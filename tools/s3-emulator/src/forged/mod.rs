//! Tenants of any size, whose indexes are stored and whose layers are computed on demand.
//!
//! Everything is encoded from `docs/formats.md`, with no code of the server's. So a test can have 200 TB
//! of history on a small disk, and still check every page.

mod encoding;
mod history;
mod index;
mod layer;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::history::{History, HistoryShape, InvalidShape};
pub use self::layer::ForgedLayer;
use crate::store::{Bucket, PutError, PutRules};

/// A tenant that is to appear in the bucket, as if an earlier owner had written it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForgedTenant {
    /// Its name, which must be unused.
    pub name: String,
    /// The id of the bucket's only era, which is the cluster's.
    pub era: String,
    /// What it holds.
    pub shape: HistoryShape,
}

/// The counter in the key of a forged layer, without its era. `None` for any other key.
///
/// Forged layers are in generation 1, and their counters begin at 2^20, which no test reaches otherwise.
pub fn forged_counter(key: &str) -> Option<u64> {
    let counter = key.strip_prefix("objects/")?.split_once("/1/1-")?.1.parse().ok();
    counter.filter(|&counter| counter >= history::FIRST_COUNTER)
}

impl ForgedTenant {
    /// Adds the layers of `history` to `bucket`, and then the index that names them.
    pub(crate) fn write(&self, history: History, bucket: &Bucket) -> Result<(), PutError> {
        let (ForgedTenant { name, era, .. }, history) = (self, Arc::new(history));
        for layer in history.runs.iter().flat_map(history::Run::counters) {
            let layer = ForgedLayer { history: history.clone(), counter: layer };
            bucket.put_forged(&format!("objects/{name}/1/1-{}.{era}", layer.counter), layer);
        }
        index::objects(name, era, &history).try_for_each(|(key, body)| {
            let mut draft = bucket.draft(&key)?;
            draft.append(&body)?;
            bucket.put(draft, &PutRules::default()).map(drop)
        })
    }
}
