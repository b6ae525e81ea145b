//! Attaching is the fence.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket};
use tidewell_index::{AttachError, CommitError, Edit, Expect, attach, delete_tenant};
use tidewell_types::{Generation, Incarnation};

use crate::owner::{Owner, hangs, start_deleter, tenant, until_caught};

async fn existing(bucket: &std::sync::Arc<TestBucket>, generation: u64) -> Option<AttachError> {
    let expect = Expect::Existing(Incarnation(1));
    attach(&bucket.store(), &tenant(), Generation(generation), expect).await.err()
}

#[tokio::test(start_paused = true)]
async fn an_old_generation_is_refused_and_told_the_stored_one() {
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
async fn of_two_servers_given_one_generation_exactly_one_wins_whatever_replies_are_lost() {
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
async fn a_creation_that_lands_after_the_deletion_does_not_revive_the_tenant() {
    let bucket = TestBucket::new(1);
    let creator = bucket.client();
    let (held, mut create) =
        (creator.hold(Logged::is_write), pin!(Owner::try_attach(creator.store(), 1)));
    until_caught(&held, &mut create).await;
    // Only an owner deletes, so another finishes the creation first.
    Owner::attach(bucket.store(), 2).await;
    delete_tenant(&bucket.store(), &tenant(), Incarnation(2), Generation(3)).await.unwrap();
    held.release();
    assert_eq!(create.await.err(), Some(AttachError::Deleted { stored: Generation(3) }));
    assert_eq!(existing(&bucket, 4).await, Some(AttachError::Deleted { stored: Generation(3) }));
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_loses_to_a_commit_starts_again_and_keeps_that_commit() {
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
async fn an_attach_wins_against_a_large_owner_that_commits_without_pause() {
    for heir_millis in [20, 26] {
        let bucket = TestBucket::new(1);
        let mut old = Owner::attach(bucket.store(), 1).await;
        old.flush(3000).await;
        let heir = bucket.client();
        bucket.set_faults(Faults { latency: Duration::from_millis(20), ..Faults::default() });
        heir.set_faults(Faults {
            latency: Duration::from_millis(heir_millis),
            ..Faults::default()
        });
        let commit = async {
            for _ in 0..200 {
                old.commit(Edit::default()).await?;
            }
            Ok(())
        };
        let (fenced, _) = tokio::join!(commit, Owner::attach(heir.store(), 2));
        assert_eq!(fenced, Err(CommitError::Fenced { stored: Generation(2), deleted: false }));
    }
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
async fn a_missing_or_damaged_root_or_chunk_is_an_error_and_never_an_empty_tenant() {
    for (key, lost) in
        ["indexes/t", "objects/t/1/1-300.chunk"].map(|k| [(k, true), (k, false)]).concat()
    {
        let bucket = TestBucket::new(1);
        Owner::attach(bucket.store(), 1).await.flush(300).await;
        let body = bucket.object(key).unwrap();
        if lost {
            bucket.lose(key)
        } else {
            bucket.plant(key, body.slice(1..))
        }
        let error = existing(&bucket, 2).await;
        assert!(matches!(&error, Some(AttachError::Corrupt(c)) if c.key == key), "{error:?}");
        if !lost {
            assert!(Owner::try_attach(bucket.store(), 3).await.is_err());
        }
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
