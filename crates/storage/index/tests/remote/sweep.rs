//! What a sweep removes, and what it must not.

use std::pin::pin;

use bytes::Bytes;
use tidewell_index::testing::{Kind, Logged, TestBucket};
use tidewell_index::{SweepError, Swept, Upload, attach};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::Generation;

use crate::owner::{
    Owner, alter_head, assert_tidy, delete, describe, hangs, start_deleter, until_caught,
};

async fn sweep(owner: &Owner) -> Swept {
    owner.committer.sweeper().sweep().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn rule_8_an_upload_that_is_not_yet_committed_is_kept_however_old_until_it_is_abandoned() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (kept, abandoned) = (owner.plan_flush(1).await, owner.plan_flush(1).await);
    bucket.set_clock(bucket.seconds() + 1_000_000_000);
    assert_eq!(sweep(&owner).await.objects, 0);
    drop(abandoned);
    assert_eq!(sweep(&owner).await.objects, 1);
    owner.commit(kept).await.unwrap();
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn the_outputs_of_an_unsettled_proposal_are_kept_even_after_its_committer_is_gone() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (edit, sweeper) = (owner.plan_flush(300).await, owner.committer.sweeper());
    let late = bucket.hold(Logged::is_index_put);
    until_caught(&late, owner.commit(edit)).await;
    drop(owner);
    assert_eq!(sweeper.sweep().await, Ok(Swept::default()));
    late.release();
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn rule_8_a_sweep_that_is_overtaken_by_commits_or_by_a_new_owner_spares_all_they_add() {
    let bucket = TestBucket::new(1);
    bucket.audit_every_write();
    let mut old = Owner::attach(bucket.store(), 1).await;
    drop(old.plan_flush(1).await);
    let sweeper = old.committer.sweeper();
    let mut sweeping = pin!(sweeper.sweep());
    // It has seen that it is the owner, and its deletion is on the way.
    let held = bucket.hold(|request| request.kind == Kind::Delete);
    until_caught(&held, &mut sweeping).await;
    old.flush(2).await;
    Owner::attach(bucket.client().store(), 2).await.flush(2).await;
    held.release();
    assert_eq!(sweeping.await.unwrap().objects, 1);
    assert_tidy(&bucket);
    let fenced = SweepError::Fenced { stored: Generation(2) };
    assert_eq!(sweeper.sweep().await, Err(fenced));
}

#[tokio::test(start_paused = true)]
async fn rule_8_higher_generations_and_foreign_keys_are_left_alone_and_all_that_is_older_goes() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 2).await;
    delete(&bucket.store(), 3, None).await;
    Owner::attach(bucket.store(), 4).await;
    let owner = Owner::attach(bucket.store(), 6).await;
    let kept = ["t/4/10-0", "t/4/6-0", "t/4/7-0.chunk", "t/4/notes", "t/9/9-0", "t2/1/1-0"];
    let garbage = ["t/1/1-0", "t/1/2-5.chunk", "t/4/4-0", "t/4/5-9.chunk"];
    kept.iter().chain(&garbage).for_each(|key| bucket.plant(&format!("objects/{key}"), "xy"));
    assert_eq!(
        sweep(&owner).await,
        Swept { objects: 4, bytes: 8, uploads: 0, indexes: 0, left: 2, hindrance: None }
    );
    assert_eq!(bucket.orphans(), kept.map(|key| format!("objects/{key}")));
}

#[tokio::test(start_paused = true)]
async fn rule_8_a_layer_that_a_local_reader_holds_outlives_sweeps_even_those_of_the_next_attachment()
 {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    Owner::attach(store.clone(), 1).await.flush(1).await;
    let mut owner = Owner::attach(store.clone(), 2).await;
    let pinned = owner.strata()[0].tiles()[0].layer.clone();
    drop(owner.merge(0, 10).await);
    assert_eq!(sweep(&owner).await.objects, 0);
    let owner = Owner::attach(store, 3).await;
    assert_eq!(sweep(&owner).await.objects, 0);
    drop(pinned);
    assert_eq!(sweep(&owner).await.objects, 1);
}

#[tokio::test(start_paused = true)]
async fn a_layer_that_a_late_put_brought_back_is_swept() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    owner.flush(1).await;
    deleter.enqueue(owner.merge(0, 10).await, |_| {}).done().await;
    bucket.plant("objects/t/1/1-0", "late");
    assert_eq!(sweep(&owner).await.objects, 1);
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn unfinished_uploads_are_aborted_unless_they_are_still_running() {
    let bucket = TestBucket::new(1);
    let store = Store::new(bucket.clone(), StoreOptions { part_bytes: 4, ..bucket.options() });
    let body = Bytes::from_static(&[7; 40]);
    let mut uploads = Vec::new();
    let owners = [Owner::attach(store.clone(), 1).await, Owner::attach(store.clone(), 2).await];
    for owner in [&owners[0], &owners[1], &owners[1]] {
        let object = owner.committer.names().next();
        let (layer, mut upload) = (describe(&object, &body), Upload::new(&store, object));
        upload.push(body.clone()).await;
        uploads.push((upload, layer));
    }
    let (running, layer) = uploads.pop().unwrap();
    drop(uploads);
    assert_eq!(sweep(&owners[1]).await.uploads, 2);
    let uploaded = running.finish(layer).await.unwrap();
    assert_eq!(bucket.orphans(), [uploaded.layer().object.to_string()]);
}

#[tokio::test(start_paused = true)]
async fn rule_8_any_read_that_fails_aborts_the_sweep() {
    for failing in
        ["objects/t/", "index/t/", "heat/t/", "index/t/fffffffffffffffb", "objects/t/2/2-300.chunk"]
    {
        let bucket = TestBucket::new(1);
        Owner::attach(bucket.store(), 2).await.flush(300).await;
        let sweeper =
            delete(&bucket.store(), 3, Some(tidewell_index::DEFAULT_GRACE)).await.sweeper();
        bucket.plant("objects/t/1/1-0", "garbage");
        let _unanswered = bucket.hold(move |request| request.key == failing);
        let mut result = None;
        assert!(!hangs(async { result = Some(sweeper.sweep().await) }).await);
        assert!(matches!(result, Some(Err(SweepError::Unavailable(_)))), "{failing}: {result:?}");
        assert_eq!(bucket.orphans().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_8_a_sweep_deletes_nothing_if_an_object_that_the_index_names_is_missing() {
    for lost in [0, 1] {
        let bucket = TestBucket::new(1);
        let mut owner = Owner::attach(bucket.store(), 1).await;
        owner.flush_inline().await;
        owner.flush(1).await;
        drop(owner.plan_flush(1).await);
        let key = owner.strata()[lost].tiles()[0].layer.key();
        bucket.lose(&key);
        let swept = owner.committer.sweeper().sweep().await;
        assert!(matches!(&swept, Err(SweepError::Corrupt(it)) if it.key == key), "{swept:?}");
        assert_eq!(bucket.orphans().len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn rule_8_nothing_is_deleted_while_a_branch_may_borrow_it() {
    const HAS_UNKNOWN_LISTS: u8 = 2;
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(2).await;
    // The list is incomplete, and only a key tells of a branch that is still being made.
    alter_head(&bucket, |root| root[6] |= HAS_UNKNOWN_LISTS);
    let child = "child".parse().unwrap();
    attach(&bucket.store(), &child, Generation(1), Default::default()).await.unwrap();
    bucket.plant("objects/t/borrowers/1/child/1", Vec::new());
    let mut owner = Owner::attach(bucket.store(), 2).await;
    let (deleter, _running) = start_deleter(&owner.store);
    deleter.enqueue(owner.merge(0, 20).await, |_| {}).done().await;
    let sweeper = delete(&bucket.store(), 3, None).await.sweeper();
    assert!(hangs(sweeper.purge()).await);
    assert_eq!(bucket.orphans().len(), 4);
}
