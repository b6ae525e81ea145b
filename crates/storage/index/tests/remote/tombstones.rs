//! Nothing acts on the word of a tombstone, or of a later tenant's root, that a restore has put back.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::{Faults, Kind, TestBucket};
use tidewell_index::{
    AttachError, DeleteError, NameState, ScrubOptions, ScrubReport, accept_tombstone, census,
    delete_tenant, delete_unreadable, fence_creations, identify_with_objects, purge_dead, scrub,
};
use tidewell_types::{Floor, FloorSet, Generation, Incarnation};
use tokio::time::timeout;

use crate::owner::{Owner, hangs, tenant, until_caught};

const INDEX: &str = "indexes/t";
/// What a census makes of the name after [`delete_first`].
const UNPURGED: NameState = NameState::Unpurged(Generation(2));

/// A tenant with one layer is deleted in generation 2. Returns its last root and its tombstone.
async fn delete_first(bucket: &Arc<TestBucket>) -> (Bytes, Bytes) {
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    let root = bucket.object(INDEX).unwrap();
    delete_tenant(&bucket.store(), &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    (root, bucket.object(INDEX).unwrap())
}

/// Puts `root` back, and accepts that in generation 4.
async fn undelete(bucket: &Arc<TestBucket>, root: Bytes) -> Owner {
    bucket.plant(INDEX, root);
    let store = bucket.store();
    store.floors().expect(&tenant(), Generation(4), None);
    Owner::attach(store, 4).await
}

/// What alone is left to show that the undeleted tenant has outlived its tombstone.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Proof {
    Markers,
    Objects,
    Floor,
}

/// Runs `check` on the old tombstone of an undeleted tenant, with the controller's floors.
async fn with_each_proof(check: impl AsyncFn(&Arc<TestBucket>, &FloorSet, Proof)) {
    for proof in [Proof::Markers, Proof::Objects, Proof::Floor] {
        let bucket = TestBucket::new(1);
        let (root, tombstone) = delete_first(&bucket).await;
        let (mut owner, mut floors) = (undelete(&bucket, root).await, FloorSet::default());
        match proof {
            Proof::Markers => {}
            Proof::Objects => _ = owner.flush(1).await,
            Proof::Floor => _ = floors.raise(Floor::from((Generation(4), 2))),
        }
        if proof != Proof::Markers {
            let markers = bucket.keys().into_iter().filter(|key| key.starts_with("floors/t/4-"));
            markers.for_each(|key| bucket.lose(&key));
        }
        bucket.plant(INDEX, tombstone);
        check(&bucket, &floors, proof).await;
    }
}

async fn is_free(bucket: &Arc<TestBucket>, floors: &FloorSet) -> bool {
    identify_with_objects(&bucket.store(), &tenant(), floors).await.unwrap().incarnation.is_none()
}

async fn audit(bucket: &Arc<TestBucket>) -> ScrubReport {
    scrub(&bucket.store(), &ScrubOptions::default(), |_, _| {}).await.unwrap()
}

fn layers(bucket: &TestBucket) -> usize {
    bucket.keys().iter().filter(|key| key.starts_with("objects/")).count()
}

#[tokio::test(start_paused = true)]
async fn an_old_tombstone_has_no_undeleted_tenant_purged() {
    with_each_proof(async |bucket, floors, proof| {
        let before = bucket.keys();
        purge_dead(&bucket.store(), &tenant(), floors).await;
        assert_eq!(bucket.keys(), before, "{proof:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_old_root_of_a_later_tenant_has_no_undeleted_tenant_purged() {
    let bucket = TestBucket::new(1);
    let (root, _) = delete_first(&bucket).await;
    Owner::attach(bucket.store(), 3).await;
    let later = bucket.object(INDEX).unwrap();
    undelete(&bucket, root).await.flush(1).await;
    bucket.plant(INDEX, later);
    purge_dead(&bucket.store(), &tenant(), &FloorSet::default()).await;
    assert_eq!(layers(&bucket), 2);
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_the_store_has_held_up_spares_a_tenant_that_was_undeleted_meanwhile() {
    let bucket = TestBucket::new(1);
    let (root, _) = delete_first(&bucket).await;
    let (store, name, floors) = (bucket.store(), tenant(), FloorSet::default());
    let refusal = bucket.refuse(|request| request.kind == Kind::Delete);
    let mut purging = pin!(purge_dead(&store, &name, &floors));
    assert!(hangs(&mut purging).await);
    undelete(&bucket, root).await.flush(1).await;
    drop(refusal);
    purging.await;
    assert_eq!(layers(&bucket), 2);
}

#[tokio::test(start_paused = true)]
async fn an_old_tombstone_denies_no_undeleted_tenant() {
    with_each_proof(async |bucket, floors, proof| {
        assert!(!is_free(bucket, floors).await, "{proof:?}");
        let state = if proof == Proof::Floor { UNPURGED } else { NameState::Living };
        assert_eq!(census(&bucket.store()).await.unwrap(), [(tenant(), state)], "{proof:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn neither_a_fence_nor_a_creation_replaces_the_old_tombstone_of_an_undeleted_tenant() {
    with_each_proof(async |bucket, floors, proof| {
        let (store, tombstone) = (bucket.store(), bucket.object(INDEX));
        fence_creations(&store, &tenant(), Generation(9), floors).await;
        store.floors().expect(&tenant(), Generation(10), Some(floors.highest()));
        let refusal = Owner::try_attach(store, 10).await.err();
        assert!(matches!(refusal, Some(AttachError::RolledBack { .. })), "{proof:?}: {refusal:?}");
        assert_eq!(bucket.object(INDEX), tombstone, "{proof:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_scrub_reports_the_old_tombstone_of_an_undeleted_tenant_and_calls_no_layer_garbage() {
    let bucket = TestBucket::new(1);
    let (root, tombstone) = delete_first(&bucket).await;
    undelete(&bucket, root).await;
    bucket.plant(INDEX, tombstone);
    let report = audit(&bucket).await;
    assert_eq!(Vec::from_iter(report.damaged.iter().map(|it| &*it.key)), [INDEX]);
    assert_eq!(Vec::from_iter(report.orphans.iter().map(|it| it.garbage)), [false]);
}

#[tokio::test(start_paused = true)]
async fn an_old_tombstone_that_is_accepted_or_forced_frees_the_name_for_good() {
    for is_forced in [false, true] {
        with_each_proof(async |bucket, floors, proof| {
            let (store, name) = (bucket.store(), tenant());
            if is_forced {
                store.floors().expect(&name, Generation(0), Some(floors.highest()));
                let permission = async { Ok::<_, ()>(()) };
                let forced = delete_unreadable(&store, &name, None, Generation(5), permission);
                forced.await.unwrap().unwrap();
            } else {
                accept_tombstone(&store, &name, floors).await;
            }
            assert!(is_free(bucket, floors).await && audit(bucket).await.is_sound(), "{proof:?}");
            purge_dead(&store, &name, floors).await;
            assert_eq!(layers(bucket), 0, "{proof:?}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_whose_request_has_ended_leaves_an_old_tombstone_alone() {
    with_each_proof(async |bucket, floors, proof| {
        let (store, before) = (bucket.store(), bucket.object(INDEX));
        store.floors().check_acceptances_with(Arc::new(|_| Box::pin(async { false })));
        accept_tombstone(&store, &tenant(), floors).await;
        assert_eq!(bucket.object(INDEX), before, "{proof:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_leaves_a_sound_tombstone_and_any_root_alone() {
    let bucket = TestBucket::new(1);
    let (root, tombstone) = delete_first(&bucket).await;
    purge_dead(&bucket.store(), &tenant(), &FloorSet::default()).await;
    for index in [tombstone, root] {
        bucket.plant(INDEX, index.clone());
        accept_tombstone(&bucket.store(), &tenant(), &FloorSet::default()).await;
        assert_eq!(bucket.object(INDEX), Some(index));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_goes_above_the_markers_of_a_name_whose_index_was_removed() {
    let (bucket, floors) = (TestBucket::new(1), FloorSet::default());
    Owner::attach(bucket.store(), 5).await;
    bucket.lose(INDEX);
    fence_creations(&bucket.store(), &tenant(), Generation(1), &floors).await;
    assert!(is_free(&bucket, &floors).await);
}

#[tokio::test(start_paused = true)]
async fn a_census_does_not_wait_for_a_tombstone_that_the_store_withholds() {
    let bucket = TestBucket::new(1);
    delete_first(&bucket).await;
    for is_denied in [false, true] {
        let _fault = match is_denied {
            true => bucket.refuse(|request| request.key == INDEX),
            false => bucket.hold(|request| request.key == INDEX),
        };
        let names = timeout(Duration::from_secs(3), census(&bucket.store())).await;
        assert_eq!(names.expect("the census waits").unwrap(), [(tenant(), NameState::Living)]);
    }
    assert_eq!(census(&bucket.store()).await.unwrap(), [(tenant(), UNPURGED)]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_has_waited_does_not_believe_its_tombstone_once_that_has_been_put_back() {
    for kind in [Kind::Put, Kind::Delete] {
        let bucket = TestBucket::new(1);
        let (root, tombstone) = delete_first(&bucket).await;
        let (view, name, floors) = (bucket.client(), tenant(), FloorSet::default());
        let (store, held) = (view.store(), view.hold_replies(move |it| it.kind == kind));
        let layer = bucket.object("objects/t/1/1-0").unwrap();
        let mut purging = pin!(purge_dead(&store, &name, &floors));
        until_caught(&held, &mut purging).await;
        view.set_down(true);
        assert!(hangs(&mut purging).await);
        held.release();

        bucket.plant("objects/t/1/1-0", layer);
        undelete(&bucket, root).await.flush(1).await;
        bucket.plant(INDEX, tombstone);
        view.set_down(false);
        purging.await;
        assert_eq!(layers(&bucket), 2, "{kind:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_ends_although_a_walk_through_the_tenants_generations_takes_over_a_minute() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    for (generation, number) in (2..60).flat_map(|it| (0..120).map(move |number| (it, number))) {
        bucket.plant(&format!("objects/t/1/{generation}-{number}"), Bytes::new());
    }
    Owner::attach(bucket.store(), 60).await;
    delete_tenant(&bucket.store(), &tenant(), Incarnation(1), Generation(61)).await.unwrap();
    bucket.set_faults(Faults { latency: Duration::from_millis(1500), ..Faults::default() });
    let (store, name, floors) = (bucket.store(), tenant(), FloorSet::default());
    timeout(Duration::from_secs(3600), purge_dead(&store, &name, &floors)).await.unwrap();
    assert_eq!(layers(&bucket), 0);
}

#[tokio::test(start_paused = true)]
async fn an_old_tombstone_confirms_no_deletion_even_if_nothing_else_is_left_of_the_tenant() {
    let bucket = TestBucket::new(1);
    let (_, tombstone) = delete_first(&bucket).await;
    Owner::attach(bucket.store(), 3).await;
    bucket.plant(INDEX, tombstone);
    bucket.lose("floors/t/3-0");
    let deleted = delete_tenant(&bucket.store(), &tenant(), Incarnation(3), Generation(4)).await;
    assert_eq!(deleted, Err(DeleteError::Superseded { stored: Generation(2) }));
}
