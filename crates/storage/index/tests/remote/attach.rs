//! Attaching is the fence.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket, take_over};
use tidewell_index::{AttachError, AttachOptions, CommitError, Edit, IndexBudget, attach};
use tidewell_resources::Meter;
use tidewell_types::Generation;
use tokio::time::Instant;

use crate::owner::{Owner, attach_with, hangs, kinds, start_deleter, tenant, until_caught};

async fn existing(bucket: &std::sync::Arc<TestBucket>, generation: u64) -> Option<AttachError> {
    take_over(&bucket.store(), &tenant(), Generation(generation)).await.err()
}

#[tokio::test(start_paused = true)]
async fn rule_5_an_old_generation_is_refused_and_told_the_stored_one() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    let mut owner = Owner::attach(bucket.store(), 7).await;
    for old in [3, 7] {
        let stored = Generation(7);
        assert_eq!(existing(&bucket, old).await, Some(AttachError::Superseded { stored }));
    }
    owner.flush(1).await;
}

#[tokio::test(start_paused = true)]
async fn rule_5_of_two_servers_given_one_generation_exactly_one_wins_whatever_replies_are_lost() {
    for seed in 0..100 {
        let bucket = TestBucket::new(seed);
        bucket.set_faults(Faults::each(0.3));
        for generation in [1, 2] {
            let attach = || Owner::try_attach(bucket.store(), generation);
            let (first, second) = tokio::join!(attach(), attach());
            assert_ne!(first.is_ok(), second.is_ok(), "seed {seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn creation_is_not_confirmed_before_the_index_is_stored() {
    let bucket = TestBucket::new(1);
    let _held = bucket.hold(Logged::is_index_put);
    assert!(hangs(Owner::attach(bucket.store(), 1)).await);
}

#[tokio::test(start_paused = true)]
async fn rule_5_an_attach_that_loses_to_a_commit_starts_again_and_keeps_that_commit() {
    let bucket = TestBucket::new(1);
    let mut old = Owner::attach(bucket.store(), 1).await;
    let heir = bucket.client();
    let (held, mut attach) = (heir.hold(Logged::is_write), pin!(Owner::attach(heir.store(), 2)));
    until_caught(&held, &mut attach).await;
    old.flush(1).await;
    held.release();
    assert_eq!(attach.await.durable(), 10);
}

#[tokio::test(start_paused = true)]
async fn an_inherited_layer_keeps_its_name_and_a_new_one_shares_no_name_or_identity() {
    let (bucket, other_bucket) = (TestBucket::new(1), TestBucket::new(2));
    let mut first = Owner::attach(bucket.store(), 1).await;
    first.flush(1).await;
    let mut second = Owner::attach(bucket.store(), 2).await;
    second.flush(1).await;
    let [old, new] = [0, 1].map(|at| second.strata()[at].tiles()[0].layer.clone());
    assert_eq!(old, first.strata()[0].tiles()[0].layer);
    assert_eq!(new.object.to_string(), "objects/t/1/2-0");
    let namesake = Owner::attach(other_bucket.store(), 1).await.committer.names().next();
    assert_eq!(*namesake.name(), old.object);
    assert!(namesake.id() != old.id && new.id != old.id);
}

#[tokio::test(start_paused = true)]
async fn an_index_damaged_on_the_way_is_read_again() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(300).await;
    bucket.set_faults(Faults { corrupt: 0.8, ..Faults::default() });
    for generation in 2..30 {
        assert_eq!(existing(&bucket, generation).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_a_newer_owner_deleted_means_superseded_and_not_corrupt() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(300).await;
    let slow = bucket.client();
    let held = slow.hold(|request| request.key.ends_with(".chunk"));
    let mut attach = pin!(existing(&slow, 2));
    until_caught(&held, &mut attach).await;
    let mut newer = Owner::attach(bucket.store(), 3).await;
    let (deleter, _running) = start_deleter(&newer.store);
    deleter.enqueue(newer.merge(0, 20).await, |_| {}).done().await;
    held.release();
    assert_eq!(attach.await, Some(AttachError::Superseded { stored: Generation(3) }));
}

#[tokio::test(start_paused = true)]
async fn a_hung_request_does_not_block_an_attach() {
    for kind in [Kind::Get, Kind::Put] {
        let (bucket, first) = (TestBucket::new(1), AtomicBool::new(true));
        let hung = bucket.hold(move |r| r.kind == kind && first.swap(false, Ordering::SeqCst));
        assert!(!hangs(Owner::attach(bucket.store(), 1)).await);
        assert_eq!(hung.count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_5_an_attach_takes_one_put_and_four_round_trips_or_three_with_a_receipt() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(50).await;
    let latency = Duration::from_millis(20);
    bucket.set_faults(Faults { latency, ..Faults::default() });
    for (generation, has_receipt, round_trips) in [(2, false, 4), (3, true, 3)] {
        let receipt = has_receipt.then(|| bucket.head_of(&tenant()).receipt());
        bucket.take_log();
        let began = Instant::now();
        attach_with(&bucket.store(), generation, receipt.as_slice())
            .await
            .unwrap()
            .load()
            .await
            .unwrap();
        assert_eq!(began.elapsed(), latency * round_trips);
        assert_eq!(kinds(&bucket).iter().filter(|&&kind| kind == Kind::Put).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_5_an_attach_index_whose_number_was_used_and_deleted_does_not_count() {
    let bucket = TestBucket::new(1);
    let mut old = Owner::attach(bucket.store(), 1).await;
    let heir = bucket.client();
    let held = heir.hold(Logged::is_index_put);
    let mut attach = pin!(Owner::attach(heir.store(), 2));
    until_caught(&held, &mut attach).await;
    for _ in 0..3 {
        old.flush(1).await;
    }
    old.committer.sweeper().purge().await.unwrap();
    held.release();
    assert_eq!(bucket.index_numbers(&tenant()), [1, 3, 4, 5]);
    assert_eq!(attach.await.durable(), 30);
    assert!(old.commit(Edit::default()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn rule_6_an_attach_reports_an_owner_that_never_pauses_and_wins_in_its_first_pause() {
    let bucket = TestBucket::new(1);
    let mut old = Owner::attach(bucket.store(), 1).await;
    old.flush(3000).await;
    let latency = Duration::from_millis(20);
    bucket.set_faults(Faults { latency, ..Faults::default() });
    let options = AttachOptions { most_lost_races: Some(3), ..AttachOptions::default() };
    let try_attach =
        async || attach(&bucket.store(), &tenant(), Generation(2), options).await.err();
    let commit = async {
        for _ in 0..200 {
            old.commit(Edit::default()).await.unwrap();
        }
    };
    assert_eq!(tokio::join!(commit, try_attach()).1, Some(AttachError::Contended));
    let commit_later = async {
        tokio::time::sleep(3 * latency).await;
        old.commit(Edit::default()).await.unwrap_err()
    };
    assert_eq!(
        tokio::join!(commit_later, try_attach()),
        (CommitError::Fenced { stored: Generation(2) }, None)
    );
}

#[tokio::test(start_paused = true)]
async fn rule_10_an_unreadable_head_or_a_lost_chunk_is_never_passed_over_and_retries_write_nothing()
{
    let chunk = "objects/t/1/1-300.chunk";
    for (key, is_lost) in [("index/t/fffffffffffffffc", false), (chunk, false), (chunk, true)] {
        let bucket = TestBucket::new(1);
        Owner::attach(bucket.store(), 1).await.flush(300).await;
        bucket.plant(key, bucket.object(key).unwrap().slice(1..));
        if is_lost {
            bucket.lose(key);
        }
        let used = Meter::default();
        let options = AttachOptions {
            budget: Some(IndexBudget { used: &used, limit_bytes: u64::MAX }),
            ..AttachOptions::default()
        };
        for generation in (2..9).map(Generation) {
            let load = async {
                attach(&bucket.store(), &tenant(), generation, options).await?.load().await
            };
            let error = load.await.err();
            assert!(matches!(&error, Some(AttachError::Corrupt(c)) if c.key == key), "{error:?}");
        }
        assert!(bucket.index_numbers(&tenant()).len() <= 4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_that_does_not_fit_is_refused_before_its_owner_is_fenced() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(300).await;
    let used = Meter::default();
    let bytes = owner.committer.index().memory_bytes();
    let within = async |generation, limit_bytes| {
        let options = AttachOptions {
            budget: Some(IndexBudget { used: &used, limit_bytes }),
            ..AttachOptions::default()
        };
        attach(&bucket.store(), &tenant(), Generation(generation), options).await?.load().await
    };
    assert!(matches!(within(2, bytes - 1).await, Err(AttachError::NoRoom(_))));
    owner.commit(Edit::default()).await.unwrap();
    for generation in [2, 3] {
        let committer = within(generation, bytes).await.unwrap();
        assert_eq!((used.bytes(), committer.index().map().layer_count()), (bytes, 300));
    }
    assert_eq!(used.bytes(), 0);
}
