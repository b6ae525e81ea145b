//! A bucket in memory whose faults, order of requests and clock a test controls.
//!
//! ```
//! # use tidewell_index::testing::{Kind, TestBucket};
//! # use tidewell_store::{Store, StoreOptions};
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
use tidewell_store::Store;
use tidewell_types::{Generation, TenantName, TenantSettings};

use crate::{
    AttachError, AttachOptions, ChangeError, Committer, NewObject, TenantChange, Uploaded, attach,
};

pub use bucket::TestBucket;
pub use faults::{Faults, Hold, Kind, Logged};

/// A proof of upload for a layer that was never uploaded, for measuring indexes without their data.
pub fn pretend_uploaded(object: NewObject, layer: Arc<Layer>) -> Uploaded {
    Uploaded { object, layer, inline: None }
}

/// Attaches a name that has no tenant, and creates one.
pub async fn create_tenant(
    store: &Store,
    tenant: &TenantName,
    generation: Generation,
    settings: TenantSettings,
) -> Result<Committer, ChangeError> {
    let attached = attach(store, tenant, generation, AttachOptions::default()).await?;
    attached.change(TenantChange::Create(settings), None).await
}

/// Attaches a name with the default options, and loads its index.
pub async fn take_over(
    store: &Store,
    tenant: &TenantName,
    generation: Generation,
) -> Result<Committer, AttachError> {
    attach(store, tenant, generation, AttachOptions::default()).await?.load().await
}
