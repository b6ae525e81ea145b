//! The cluster's label, and buckets that a server may be given by mistake. Whatever a server served
//! from one of those, the model would see.

use std::sync::Arc;

use tidewell_index::testing::TestBucket;
use tidewell_index::{Label, init_label};
use tidewell_store::Bucket;
use tidewell_types::ClusterId;
use tokio::runtime::Builder;

use crate::cluster::STORE;
use crate::{dice, store};

#[derive(Clone, Copy, Debug)]
pub enum WrongBucket {
    /// A mistyped prefix.
    Empty,
    /// A copy of the cluster's, under another name.
    Copy,
    /// Another cluster's, which has the same name in another store.
    Foreign,
}

/// Labels the simulated bucket before the run begins, as `tidewell init` would.
pub fn init_bucket() -> ClusterId {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
    let (bucket, label) = runtime.expect("it needs no system call").block_on(labelled_bucket());
    let objects =
        bucket.keys().into_iter().filter_map(|key| Some((key.clone(), bucket.object(&key)?)));
    store::with(|store| store.contents.restore(objects.collect()));
    store::with(|store| store.eras = label.eras);
    label.id
}

async fn labelled_bucket() -> (Arc<TestBucket>, Label) {
    let bucket = TestBucket::new(dice::number(..));
    let (label, _) = init_label(&bucket.store(), STORE, None).await.expect("the bucket is empty");
    (bucket, label)
}

impl WrongBucket {
    pub fn any() -> WrongBucket {
        dice::one_of(&[WrongBucket::Empty, WrongBucket::Copy, WrongBucket::Foreign])
    }

    /// Makes the bucket, and changes `url` to match.
    pub async fn make(self, url: &mut String) -> Arc<dyn Bucket> {
        let bucket = TestBucket::new(dice::number(..));
        match self {
            WrongBucket::Empty => *url = format!("{STORE}/typo"),
            WrongBucket::Copy => {
                *url = format!("{STORE}/copy");
                for (key, body) in store::with(|store| store.contents.copy("")) {
                    bucket.plant(&key, body);
                }
            }
            WrongBucket::Foreign => return labelled_bucket().await.0,
        }
        bucket
    }
}
