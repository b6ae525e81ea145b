//! An attach takes no index that has gone back, and creates no tenant over another's objects.

use tidewell_remote::testing::{Kind, TestBucket};
use tidewell_remote::{AttachError, delete_tenant, fence_creations};
use tidewell_types::{Generation, Incarnation};

use crate::owner::{Owner, tenant};

const INDEX: &str = "indexes/t";

#[tokio::test(start_paused = true)]
async fn a_process_attaches_no_earlier_version_of_an_index_than_it_has_written() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let earlier = bucket.object(INDEX).unwrap();
    owner.flush(1).await;
    bucket.plant(INDEX, earlier.clone());
    let refusal = Owner::try_attach(owner.store.clone(), 2).await.err();
    assert!(matches!(refusal, Some(AttachError::RolledBack { .. })), "{refusal:?}");
    assert_eq!(bucket.object(INDEX), Some(earlier));

    owner.store.floors().expect(&tenant(), Generation(3), None);
    assert_eq!(Owner::attach(owner.store.clone(), 3).await.durable(), 0);
    Owner::attach(owner.store, 4).await;
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_that_is_put_back_over_a_later_tenant_does_not_free_the_name() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    delete_tenant(&bucket.store(), &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    let tombstone = bucket.object(INDEX).unwrap();
    Owner::attach(bucket.store(), 3).await.flush(1).await;
    bucket.plant(INDEX, tombstone);
    let store = bucket.store();
    fence_creations(&store, &tenant(), Generation(9)).await;
    let refusal = Owner::try_attach(store.clone(), 3).await.err();
    assert!(matches!(refusal, Some(AttachError::RolledBack { .. })), "{refusal:?}");

    // Even an operator's leave lets no name of an object be used twice.
    store.floors().expect(&tenant(), Generation(3), None);
    let refusal = Owner::try_attach(store.clone(), 3).await.err();
    assert_eq!(refusal, Some(AttachError::Superseded { stored: Generation(3) }));
    store.floors().expect(&tenant(), Generation(4), None);
    Owner::attach(store, 4).await;
}

#[tokio::test(start_paused = true)]
async fn the_objects_of_a_rival_creation_are_not_taken_for_a_lost_tenants() {
    let bucket = TestBucket::new(1);
    let slow = bucket.client();
    let listing = slow.hold(|request| request.kind == Kind::List);
    let rival = async {
        listing.caught(1).await;
        Owner::attach(bucket.store(), 1).await.flush(1).await;
        listing.release();
    };
    assert_eq!(tokio::join!(Owner::attach(slow.store(), 2), rival).0.durable(), 10);
}
