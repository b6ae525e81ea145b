//! Deleting layers after the commit and the last reader.

use std::sync::mpsc;
use std::time::Duration;

use tidewell_index::Deleter;
use tidewell_index::testing::{Kind, TestBucket, create_tenant};
use tidewell_types::{Generation, TenantSettings};
use tokio_util::sync::CancellationToken;

use crate::owner::{Owner, assert_tidy, hangs, kinds, start_deleter, until_caught};

#[tokio::test(start_paused = true)]
async fn a_layer_is_deleted_only_after_its_last_reader_lets_go() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    owner.flush(2).await;
    let pinned = owner.strata()[0].tiles()[0].layer.clone();
    let (sender, released) = mpsc::channel();
    deleter
        .enqueue(owner.merge(0, 20).await, move |layer| sender.send(layer.object.counter).unwrap());

    assert!(hangs(deleter.drained()).await);
    assert_eq!(bucket.orphans(), [pinned.object.to_string()]);
    assert_eq!(released.try_iter().collect::<Vec<_>>(), [1]);
    bucket.set_down(true);
    drop(pinned);
    assert!(hangs(deleter.drained()).await);
    assert_eq!(released.try_iter().collect::<Vec<_>>(), [0], "local copies go during an outage");
    bucket.set_down(false);
    deleter.drained().await;
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn no_deletion_waits_for_an_index_that_gets_no_answer_even_after_an_outage() {
    let bucket = TestBucket::new(1);
    let owner = Owner::attach(bucket.store(), 1).await;
    let store = owner.store.clone();
    let (deleter, _running) = start_deleter(&store);
    let name = "other".parse().unwrap();
    let created = create_tenant(&store, &name, Generation(1), TenantSettings::default()).await;
    let mut owners = [owner, Owner { store, committer: created.unwrap() }];
    let _unanswered = bucket.hold(|it| !it.is_write() && it.key.starts_with("index/t/"));
    for has_outage in [false, true] {
        let mut waiting = Vec::new();
        for _ in 0..4 {
            for (owner, layers) in owners.iter_mut().zip([2, 1000]) {
                owner.flush(layers).await;
                waiting.push(owner.merge(0, owner.durable()).await);
            }
        }
        tokio::time::advance(Duration::from_secs(3)).await;
        bucket.set_down(has_outage);
        waiting.into_iter().for_each(|dropped| _ = deleter.enqueue(dropped, |_| {}));
        if has_outage {
            assert!(hangs(deleter.drained()).await);
            bucket.set_down(false);
        }
        tokio::time::timeout(Duration::from_secs(12), deleter.drained()).await.unwrap();
        assert_tidy(&bucket);
    }
}

#[tokio::test(start_paused = true)]
async fn deletions_go_in_batches() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    owner.flush(2500).await;
    let dropped = owner.merge(0, 25_000).await;
    bucket.take_log();
    deleter.enqueue(dropped, |_| {}).done().await;
    assert!(kinds(&bucket).len() <= 4);
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn a_thousand_dropped_layers_are_released_in_short_turns() {
    let mut owner = Owner::attach(TestBucket::new(1).store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    owner.flush(1000).await;
    let (sender, released) = mpsc::channel();
    deleter.enqueue(owner.merge(0, 10_000).await, move |_| sender.send(()).unwrap());
    let mut total = 0;
    while total < 1000 {
        // This yields, and keeps the clock going although a task is always ready.
        tokio::time::advance(Duration::from_millis(1)).await;
        let in_one_turn = released.try_iter().count();
        assert!(in_one_turn <= 128, "{in_one_turn} layers in one turn");
        total += in_one_turn;
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_held_across_a_restart_and_a_second_compaction_harms_nothing() {
    let bucket = TestBucket::new(1);
    bucket.audit_every_write();
    let held = bucket.hold(|request| request.kind == Kind::Delete);
    for generation in 1..=3 {
        let mut owner = Owner::attach(bucket.store(), generation).await;
        let (deleter, _running) = start_deleter(&owner.store);
        owner.flush(2).await;
        for _ in 0..2 {
            deleter.enqueue(owner.merge(0, 20).await, |_| {});
        }
        held.caught(held.count() + 1).await;
    }
    let before = bucket.keys().len();
    held.release();
    assert!(bucket.keys().len() < before);
    assert_eq!(bucket.dangling(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_hung_delete_does_not_block_shutdown() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(2).await;
    let (deleter, stop) = (Deleter::new(owner.store.clone()), CancellationToken::new());
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    let hung = bucket.hold(|request| request.kind == Kind::Delete);
    let mut run = Box::pin(deleter.run(stop.clone()));
    until_caught(&hung, &mut run).await;
    stop.cancel();
    assert!(!hangs(futures::future::join(run, deleter.drained())).await);
}
