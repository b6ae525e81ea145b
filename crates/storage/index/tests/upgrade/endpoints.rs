//! The proof that two endpoints lead to one store, when one of them is far away.

use std::sync::Arc;

use tidewell_index::testing::{Faults, TestBucket};
use tidewell_index::{Label, LabelError, Membership, add_endpoint, init_label};
use tokio::time::{Duration, sleep};

use crate::URL;

async fn add(permitted: &Arc<TestBucket>, new: &Arc<TestBucket>) -> Result<Label, LabelError> {
    let cluster_id = init_label(&permitted.store(), URL, None).await.unwrap().0.id;
    let membership = Membership { cluster_id, url: URL, name: None };
    add_endpoint(&permitted.store(), &new.store(), &membership).await
}

fn set_latency(bucket: &TestBucket, ms: u64) {
    bucket.set_faults(Faults { latency: Duration::from_millis(ms), ..Faults::default() });
}

/// Copies each new object within 20 ms.
async fn replicate(from: &TestBucket, to: &TestBucket) {
    loop {
        let keys = from.keys();
        sleep(Duration::from_millis(10)).await;
        for key in keys.iter().filter(|key| to.object(key).is_none()) {
            from.object(key).into_iter().for_each(|body| to.plant(key, body));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_refused_although_replication_is_faster_than_the_way_to_it() {
    for far in 0..2 {
        let stores @ [original, replica] = &[TestBucket::new(0), TestBucket::new(1)];
        set_latency(&stores[far], 800);
        tokio::select! {
            added = add(original, replica) => assert!(matches!(added, Err(LabelError::Replica { .. }))),
            () = replicate(original, replica) => unreachable!(),
            () = replicate(replica, original) => unreachable!(),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_endpoint_of_the_same_store_is_permitted_whatever_its_jitter() {
    for (seed, jitter_ms) in (0..40).zip([0, 10, 60, 400].into_iter().cycle()) {
        let (near, mut random) = (TestBucket::new(seed), fastrand::Rng::with_seed(seed));
        let far = near.client();
        let vary = async {
            loop {
                set_latency(&far, 20 * seed + random.u64(..=jitter_ms));
                sleep(Duration::from_millis(20)).await;
            }
        };
        let added =
            tokio::select! { biased; never = vary => never, added = add(&near, &far) => added };
        assert!(added.is_ok(), "seed {seed}: {added:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_garbled_reply_does_not_make_the_same_store_a_replica() {
    for seed in 0..20 {
        let near = TestBucket::new(seed);
        let far = near.client();
        far.set_faults(Faults { lost_reply: 0.2, corrupt: 0.3, ..Faults::default() });
        let added = add(&near, &far).await;
        assert!(added.is_ok(), "seed {seed}: {added:?}");
    }
}
