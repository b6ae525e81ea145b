//! A bucket in memory whose faults, order of requests and clock a test controls.
//!
//! ```
//! # use tidewell_index::testing::{Kind, TestBucket};
//! # use tidewell_index::{Store, StoreOptions};
//! let bucket = TestBucket::new(1);
//! let process = bucket.client(); // the same objects, with its own faults, holds and log
//! let store = Store::new(process.clone(), StoreOptions::new(1));
//! let hold = process.hold(|request| request.kind == Kind::Delete);
//! process.crash_after(10);
//! hold.release(); // held writes land now, even if their sender is gone
//! assert!(bucket.dangling().is_empty());
//! ```

mod bucket;
mod contents;
mod faults;

use std::sync::Arc;

use tidewell_layer::Layer;

use crate::ledger::NewObject;
use crate::upload::Uploaded;

pub use bucket::TestBucket;
pub use faults::{Faults, Hold, Kind, Logged};

/// A proof of upload for a layer that was never uploaded, for measuring indexes without their data.
pub fn pretend_uploaded(object: NewObject, layer: Arc<Layer>) -> Uploaded {
    Uploaded { object, layer, inline: None }
}
