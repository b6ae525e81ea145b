//! When superseded indexes are deleted, and which never are.

use std::time::Duration;

use tidewell_index::testing::{Kind, TestBucket};
use tidewell_index::{CommitError, Edit, keys};
use tokio::time::sleep;

use crate::owner::{Owner, PAST_THE_DELAY, assert_tidy, delete, kinds, start_deleter, tenant};

#[tokio::test(start_paused = true)]
async fn rule_7_attach_indexes_outlast_a_purge_and_fence_every_former_owner() {
    // The ancestry has room for 32, so the purge must read the attach index of the 40th attachment.
    for has_a_break in [false, true] {
        let bucket = TestBucket::new(1);
        let mut owners = Vec::new();
        for generation in 1..=70 {
            let mut owner = Owner::attach(bucket.store(), generation).await;
            owner.flush_inline().await;
            owners.push(owner);
        }
        let mut kept = Vec::from_iter(owners.iter().map(|owner| owner.receipt().attach_number));
        if has_a_break {
            bucket.plant(&keys::index(&tenant(), kept[39]), "damaged");
        }
        let tombstone = delete(&bucket.store(), 71, None).await;
        tombstone.sweeper().purge().await.unwrap();
        kept.extend([tombstone.index().number() - 1, tombstone.index().number()]);
        assert_eq!(bucket.index_numbers(&tenant()), kept);
        for mut owner in owners {
            match owner.commit(Edit::default()).await.unwrap_err() {
                CommitError::Corrupt(_) => {
                    assert_eq!((has_a_break, owner.receipt().number + 1), (true, kept[39]))
                }
                error => assert!(matches!(error, CommitError::Fenced { .. })),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_8_an_index_stays_while_its_inline_layer_is_named_or_held() {
    let bucket = TestBucket::new(1);
    bucket.audit_every_write();
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    for _ in 0..4 {
        deleter.enqueue(owner.flush_inline().await, |_| {});
    }
    sleep(PAST_THE_DELAY).await;
    owner.committer.sweeper().sweep().await.unwrap();
    assert_eq!(bucket.index_numbers(&tenant()), [1, 3, 4, 5, 6]);

    let held = [0, 3].map(|at| owner.strata()[at].tiles()[0].layer.clone());
    deleter.enqueue(owner.merge(0, 40).await, |_| {});
    deleter.enqueue(owner.flush(1).await, |_| {});
    sleep(PAST_THE_DELAY).await;
    owner.committer.sweeper().sweep().await.unwrap();
    assert_eq!(bucket.index_numbers(&tenant()), [1, 3, 6, 7, 8]);

    drop(held);
    deleter.drained().await;
    deleter.enqueue(owner.flush(1).await, |_| {});
    sleep(PAST_THE_DELAY).await;
    assert_eq!(bucket.index_numbers(&tenant()), [1, 8, 9]);
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn rule_9_an_index_is_kept_for_two_minutes_and_the_newest_two_for_ever() {
    for by_sweep in [false, true] {
        let bucket = TestBucket::new(1);
        let mut owner = Owner::attach(bucket.store(), 1).await;
        let (deleter, _running) = start_deleter(&owner.store);
        sleep(PAST_THE_DELAY).await;
        for dropped in
            [owner.flush_inline().await, owner.flush_inline().await, owner.merge(0, 20).await]
        {
            if !by_sweep {
                deleter.enqueue(dropped, |_| {});
            }
        }
        for (seconds, kept) in [(119, &[1, 2, 3, 4, 5][..]), (20, &[1, 4, 5]), (3600, &[1, 4, 5])] {
            sleep(Duration::from_secs(seconds)).await;
            if by_sweep {
                let swept = owner.committer.sweeper().sweep().await.unwrap();
                assert_eq!(swept.left, kept.len() as u64 - 3);
            }
            assert_eq!(bucket.index_numbers(&tenant()), kept);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_9_a_new_owner_counts_the_two_minutes_from_its_own_attach() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    sleep(PAST_THE_DELAY).await;
    let sweeper = Owner::attach(bucket.store(), 2).await.committer.sweeper();
    assert_eq!(sweeper.sweep().await.unwrap().indexes, 0);
    sleep(PAST_THE_DELAY).await;
    assert_eq!(sweeper.sweep().await.unwrap().indexes, 1);
}

#[tokio::test(start_paused = true)]
async fn the_old_indexes_of_a_busy_tenant_are_deleted_in_batches() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    for _ in 0..3000 {
        deleter.enqueue(owner.commit(Edit::default()).await.unwrap(), |_| {});
        sleep(Duration::from_millis(20)).await;
    }
    sleep(PAST_THE_DELAY).await;
    assert_eq!(bucket.index_numbers(&tenant()), [1, 3001, 3002]);
    assert!(kinds(&bucket).iter().filter(|&&kind| kind == Kind::Delete).count() <= 7);
}
