//! A sweep, and a deletion that has waited, spare what a restore has put back.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::{Faults, Kind, TestBucket};
use tidewell_index::{Expect, attach, delete_tenant, keys, purge};
use tidewell_types::{Generation, Incarnation, TenantSettings};

use crate::owner::{Owner, assert_tidy, hangs, keys_of, start_deleter, tenant, until_caught};

/// An owner with two layers, and a backup of its bucket.
async fn backed_up() -> (Arc<TestBucket>, Owner, Vec<(String, Bytes)>) {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(2).await;
    let copy = |key: String| (key.clone(), bucket.object(&key).unwrap());
    let backup = bucket.keys().into_iter().map(copy).collect();
    (bucket, owner, backup)
}

/// Copies the backup over the bucket. An operator takes longer for that than a lease lasts.
async fn restore(bucket: &TestBucket, backup: Vec<(String, Bytes)>) {
    backup.into_iter().for_each(|(key, body)| bucket.plant(&key, body));
    tokio::time::advance(Duration::from_secs(3)).await;
}

/// Cuts `work` off from the store at its first deletion, restores, and then lets it go on.
async fn restore_during(bucket: &TestBucket, backup: Vec<(String, Bytes)>, work: impl Future) {
    let (held, mut work) = (bucket.hold_replies(|it| it.kind == Kind::Delete), pin!(work));
    until_caught(&held, &mut work).await;
    bucket.set_down(true);
    assert!(hangs(&mut work).await);
    held.release();
    restore(bucket, backup).await;
    bucket.set_down(false);
    assert!(!hangs(work).await);
    assert_eq!(bucket.dangling(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_queued_deletion_spares_restored_layers() {
    let (bucket, mut owner, backup) = backed_up().await;
    let (deleter, _running) = start_deleter(&owner.store);
    let dropped = owner.merge(0, 20).await;
    restore_during(&bucket, backup, async { deleter.enqueue(dropped, |_| {}).done().await }).await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_waited_for_a_reader_spares_restored_layers() {
    let (bucket, mut owner, backup) = backed_up().await;
    let (deleter, _running) = start_deleter(&owner.store);
    let pinned = owner.strata();
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    restore(&bucket, backup).await;
    drop(pinned);
    deleter.drained().await;
    assert_eq!(bucket.dangling(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_waited_spares_restored_layers() {
    let (bucket, mut owner, backup) = backed_up().await;
    drop(owner.merge(0, 20).await);
    restore_during(&bucket, backup, owner.committer.sweeper().sweep()).await;
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_begins_after_a_restore_deletes_nothing() {
    let (bucket, mut owner, backup) = backed_up().await;
    drop(owner.merge(0, 20).await);
    let (sweeper, index) = (owner.committer.sweeper(), keys::index(&tenant()));
    assert_eq!(sweeper.sweep().await.unwrap().objects, 2);
    let newest = bucket.object(&index).unwrap();
    restore(&bucket, backup).await;
    let restored = bucket.keys();
    let outcome = sweeper.sweep().await;
    assert_eq!(bucket.keys(), restored);
    assert!(outcome.unwrap_err().to_string().contains("has gone back"));

    bucket.plant(&index, newest);
    assert_eq!(sweeper.sweep().await.unwrap().objects, 2);
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_was_listing_during_a_restore_spares_restored_layers() {
    let (bucket, mut owner, backup) = backed_up().await;
    drop(owner.merge(0, 20).await);
    let (held, sweeper) = (bucket.hold(|it| it.kind == Kind::List), owner.committer.sweeper());
    let mut sweeping = pin!(sweeper.sweep());
    until_caught(&held, &mut sweeping).await;
    restore(&bucket, backup).await;
    held.release();
    assert!(!hangs(sweeping).await);
    assert_eq!(bucket.dangling(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_waited_for_its_marker_spares_restored_layers() {
    let (bucket, mut owner, backup) = backed_up().await;
    let (deleter, _running) = start_deleter(&owner.store);
    let marker = bucket.hold(|it| it.kind == Kind::Put && it.key.starts_with("floors/"));
    let (dropped, ()) = tokio::join!(biased; owner.merge(0, 20), async {
        marker.caught(1).await;
        restore(&bucket, backup).await;
        marker.release();
    });
    deleter.enqueue(dropped, |_| {}).done().await;
    assert_eq!(bucket.dangling(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_waited_spares_a_restored_tenant() {
    let (bucket, owner, backup) = backed_up().await;
    let tombstone =
        delete_tenant(&owner.store, &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    restore_during(&bucket, backup, purge(&owner.store, &tombstone)).await;
}

/// Given up: a request that has been sent cannot be called back.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "restored layers were deleted")]
async fn a_deletion_in_flight_spares_restored_layers() {
    let (bucket, mut owner, backup) = backed_up().await;
    let (deleter, _running) = start_deleter(&owner.store);
    let held = bucket.hold(|it| it.kind == Kind::Delete);
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    held.caught(1).await;
    restore(&bucket, backup).await;
    assert_eq!(bucket.dangling(), [""; 0]);
    held.release();
    assert!(bucket.dangling().is_empty(), "restored layers were deleted");
}

/// Given up: until the index is back, the bucket looks as if nobody had restored anything.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "restored layers were deleted")]
async fn a_deletion_spares_layers_that_were_restored_before_their_index() {
    let (bucket, mut owner, backup) = backed_up().await;
    let (deleter, _running) = start_deleter(&owner.store);
    let pinned = owner.strata();
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    let (index, rest) = backup.into_iter().partition(|(key, _)| *key == keys::index(&tenant()));
    restore(&bucket, rest).await;
    drop(pinned);
    deleter.drained().await;
    assert_eq!(bucket.dangling(), [""; 0]);
    restore(&bucket, index).await;
    assert!(bucket.dangling().is_empty(), "restored layers were deleted");
}

#[tokio::test(start_paused = true)]
async fn a_former_owner_leaves_a_deletion_that_waited_to_the_sweep() {
    let (bucket, mut old, _) = backed_up().await;
    let (deleter, _running) = start_deleter(&old.store);
    let pinned = old.strata();
    deleter.enqueue(old.merge(0, 20).await, |_| {});
    let new = Owner::attach(bucket.store(), 2).await;
    assert!(hangs(deleter.drained()).await);
    drop(pinned);
    deleter.drained().await;
    assert_eq!(new.committer.sweeper().sweep().await.unwrap().objects, 2);
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slower_than_a_verdict_lasts_is_still_sent_deletions() {
    let (bucket, mut owner, _) = backed_up().await;
    let (deleter, _running) = start_deleter(&owner.store);
    let pinned = owner.strata();
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    assert!(hangs(deleter.drained()).await);
    bucket.set_faults(Faults { latency: Duration::from_secs(5), ..Faults::default() });
    drop(pinned);
    assert!(!hangs(deleter.drained()).await);
    assert_tidy(&bucket);
}

/// The owner of another tenant on the same server, with two layers.
async fn neighbour_of(owner: &Owner) -> Owner {
    let expect = Expect::Create { settings: TenantSettings::default(), seen: Generation(0) };
    let store = owner.store.clone();
    let committer = attach(&store, &"other".parse().unwrap(), Generation(1), expect).await.unwrap();
    let mut other = Owner { store, committer };
    other.flush(2).await;
    other
}

/// The tenant's deletion has waited, and its index gets no answer until `then` has run. Another tenant's
/// deletion must go ahead meanwhile, whether it shares the batch or comes later.
async fn review_hangs_until(then: impl AsyncFnOnce(&TestBucket, Vec<(String, Bytes)>)) {
    let (bucket, mut owner, backup) = backed_up().await;
    let mut other = neighbour_of(&owner).await;
    let (deleter, _running) = start_deleter(&owner.store);
    let pinned = (owner.strata(), other.strata());
    let dropped = owner.merge(0, 20).await;
    let unreviewed = keys_of(&dropped);
    deleter.enqueue(dropped, |_| {});
    let same_batch = deleter.enqueue(other.merge(0, 20).await, |_| {});
    assert!(hangs(same_batch.done()).await);

    let index = keys::index(&tenant());
    let held = bucket.hold(move |it| it.kind == Kind::Get && it.key == index);
    drop(pinned);
    assert!(!hangs(same_batch.done()).await, "it waits for another tenant's index");
    other.flush(1).await;
    let later = deleter.enqueue(other.merge(0, 30).await, |_| {});
    assert!(!hangs(later.done()).await, "it waits for another tenant's index");
    assert_eq!(bucket.orphans(), unreviewed);

    then(&bucket, backup).await;
    held.release();
    assert!(!hangs(deleter.drained()).await);
    assert_eq!(bucket.dangling(), [""; 0]);
    let orphans = bucket.orphans();
    assert!(!unreviewed.iter().any(|key| orphans.contains(key)), "garbage was left to the sweep");
}

#[tokio::test(start_paused = true)]
async fn an_unanswered_index_holds_up_no_other_tenants_deletions() {
    review_hangs_until(async |_, _| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_was_set_aside_spares_restored_layers() {
    review_hangs_until(async |bucket, backup| restore(bucket, backup).await).await;
}

/// An outage has the keys of both tenants set aside. When it ends, one index still gets no answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "its garbage waits for another tenant's index")]
async fn a_deletion_that_was_set_aside_waits_for_no_other_tenants_index() {
    let (bucket, mut owner, _) = backed_up().await;
    let mut other = neighbour_of(&owner).await;
    let (deleter, _running) = start_deleter(&owner.store);
    let pinned = (owner.strata(), other.strata());
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    let deletion = deleter.enqueue(other.merge(0, 20).await, |_| {});
    assert!(hangs(deletion.done()).await);

    let index = keys::index(&tenant());
    let held = bucket.hold(move |it| it.kind == Kind::Get && it.key == index);
    bucket.set_down(true);
    drop(pinned);
    assert!(hangs(deletion.done()).await);
    bucket.set_down(false);
    let waited = hangs(deletion.done()).await;

    held.release();
    assert!(!hangs(deleter.drained()).await);
    assert_tidy(&bucket);
    assert!(!waited, "its garbage waits for another tenant's index");
}

/// Each of four batches has a key of the tenant whose index gets no answer.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "every batch waited for the same index")]
async fn an_unanswered_index_delays_other_tenants_deletions_only_once() {
    let (bucket, mut owner, _) = backed_up().await;
    let mut other = neighbour_of(&owner).await;
    let index = keys::index(&tenant());
    let _held = bucket.hold(move |it| it.kind == Kind::Get && it.key == index);
    let (deleter, _running) = start_deleter(&owner.store);
    let mut waiting = Vec::new();
    for _ in 0..4 {
        owner.flush(1).await;
        other.flush(1000).await;
        waiting.push(owner.merge(0, owner.durable()).await);
        waiting.push(other.merge(0, other.durable()).await);
    }
    tokio::time::advance(Duration::from_secs(3)).await;
    let deletions: Vec<_> = waiting.into_iter().map(|it| deleter.enqueue(it, |_| {})).collect();
    let last = deletions.last().unwrap().done();
    let in_time = tokio::time::timeout(Duration::from_secs(12), last).await.is_ok();
    assert!(!hangs(deletions.last().unwrap().done()).await);
    assert!(in_time, "every batch waited for the same index");
}
