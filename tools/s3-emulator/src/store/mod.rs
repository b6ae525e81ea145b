//! The objects, on disk. Nothing here knows of HTTP, delays or chance.

mod bucket;
mod durability;
mod feed;
mod file;
mod listing;
mod uploads;

use std::path::Path;
use std::sync::Arc;

pub use bucket::{Bucket, Condition, PutError, PutRules};
pub use durability::{Durability, Synced, Unsynced};
pub use feed::Feed;
pub use file::{Draft, FileError, Meta};
pub use listing::{ListQuery, Listed};
pub use uploads::{Completion, Part, UploadError, Uploads};

/// Everything in the emulator's directory.
pub struct Store {
    pub objects: Bucket,
    pub uploads: Uploads,
    pub feed: Arc<Feed>,
    /// Whether a write waits for the disk.
    pub writes_block: bool,
}

impl Store {
    /// Reads the key of every file in `dir`, which blocks for a while if there are many.
    pub fn open(dir: &Path, durability: Arc<dyn Durability>) -> Result<Self, FileError> {
        let feed = Arc::new(Feed::default());
        let objects = Bucket::open(dir.join("objects"), feed.clone(), durability.clone())?;
        let uploads = Uploads::open(dir.join("uploads"), durability.clone())?;
        Ok(Self { objects, uploads, feed, writes_block: durability.blocks() })
    }
}
