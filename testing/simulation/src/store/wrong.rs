//! Buckets that a server may be given by mistake. Whatever it served from one, the model would see.

use std::sync::Arc;

use tidewell_index::testing::TestBucket;
use tidewell_index::{Bucket, Label, keys, revise_label};

use crate::cluster::STORE;
use crate::plan::Plan;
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

impl WrongBucket {
    /// A leader that has lost its records cannot tell a mistyped prefix from a new cluster's bucket
    /// while no other server runs, unless it has been told which bucket is right.
    pub fn any(plan: &Plan) -> WrongBucket {
        let has_label = store::with(|store| store.contents.get(keys::LABEL).is_ok());
        let mut kinds = vec![WrongBucket::Foreign];
        kinds.extend(has_label.then_some(WrongBucket::Copy));
        kinds.extend(plan.names_bucket().then_some(WrongBucket::Empty));
        dice::one_of(&kinds)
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
            WrongBucket::Foreign => {
                let (store, controllers) = (bucket.store(), vec!["http://other:7400".to_owned()]);
                let label = Label { controllers, ..Label::new(&store, url.clone()) };
                revise_label(&store, |_| label.clone()).await;
            }
        }
        bucket
    }
}
