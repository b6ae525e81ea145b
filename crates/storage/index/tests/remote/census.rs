//! What a controller without records learns of a name from its objects.

use tidewell_index::identify_with_objects;
use tidewell_index::testing::TestBucket;
use tidewell_types::{FloorSet, Generation};

use crate::owner::{Owner, tenant};

#[tokio::test(start_paused = true)]
async fn the_leftovers_of_a_later_tenant_do_not_hide_a_rollback_of_an_earlier_one() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    // As after an accepted rollback from the tenant that generation 3 had created.
    bucket.plant("objects/t/3/3-1", "a layer");
    Owner::attach(bucket.store(), 5).await;
    let (store, earlier) = (bucket.store(), bucket.object("indexes/t").unwrap());
    let generation = async || {
        identify_with_objects(&store, &tenant(), &FloorSet::default()).await.unwrap().generation
    };
    assert_eq!(generation().await, Generation(5));

    Owner::attach(bucket.store(), 6).await.flush(1).await;
    bucket.plant("indexes/t", earlier);
    assert_eq!(generation().await, Generation(6));
}
