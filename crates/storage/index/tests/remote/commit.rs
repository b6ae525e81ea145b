//! One committer, one open proposal, and the rules that an edit must keep.

use std::sync::Arc;

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket, pretend_uploaded};
use tidewell_index::{
    CommitError, Edit, MOST_INLINE_BYTES, Ownership, Rejection, Uploaded, read_index,
};
use tidewell_layer::Layer;
use tidewell_store::Priority;
use tidewell_types::{Generation, Lsn, Retention, TenantSettings};

use crate::owner::{
    Owner, alter_head, describe, hangs, keys_of, kinds, mark, stratum, tenant, until_caught,
};

const FENCED_BY_2: CommitError = CommitError::Fenced { stored: Generation(2) };

#[tokio::test(start_paused = true)]
async fn rule_4_a_small_flush_is_durable_after_one_put_and_is_read_from_its_index() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    bucket.take_log();
    owner.commit(owner.plan_inline("some pages".into())).await.unwrap();
    assert_eq!(kinds(&bucket), [Kind::Put]);
    // This moves the reference into a chunk.
    owner.flush(300).await;
    let heir = Owner::attach(bucket.store(), 2).await;
    let layer = heir.strata()[0].tiles()[0].layer.clone();
    assert_eq!(layer.key(), "index/t/fffffffffffffffc");
    assert_eq!(heir.store.read(&layer, 5..10, Priority::Reader).await.unwrap(), "pages");
}

#[tokio::test(start_paused = true)]
async fn rule_4_an_index_carries_only_one_layer_and_only_a_small_one() {
    let mut owner = Owner::attach(TestBucket::new(1).store(), 1).await;
    let mut two = owner.plan_inline("one".into());
    two.uploaded.extend(owner.plan_inline("two".into()).uploaded);
    assert_eq!(owner.commit(two).await.unwrap_err(), Rejection::TwoInlineLayers.into());
    let large = vec![0; MOST_INLINE_BYTES as usize + 1];
    for (described, given) in [(&large[..], &large[..]), (b"these bytes", b"other bytes")] {
        let object = owner.committer.names().next();
        let layer = describe(&object, described);
        assert!(Uploaded::inline(object, layer, vec![given.to_vec().into()]).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_409_settles_nothing() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    bucket.set_faults(Faults { conflict: 1.0, ..Faults::default() });
    assert!(hangs(owner.flush_inline()).await);
    bucket.set_faults(Faults::default());
    assert_eq!(owner.committer.settle().await.unwrap().index().durable(), mark(10));
    assert_eq!(bucket.head_of(&tenant()).number, 3);
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_retry_that_writes_a_deleted_number_again_only_repeats_what_was_inherited() {
    let bucket = TestBucket::new(1);
    let mut old = Owner::attach(bucket.store(), 1).await;
    until_caught(&bucket.hold_replies(Logged::is_index_put), old.flush_inline()).await;
    let mut new = Owner::attach(bucket.store(), 2).await;
    new.merge(0, 10).await;
    new.committer.sweeper().purge().await.unwrap();
    assert_eq!(bucket.index_numbers(&tenant()), [1, 4, 5]);
    assert_eq!(old.committer.settle().await.unwrap().index().durable(), mark(10));
    assert_eq!(old.commit(Edit::default()).await.unwrap_err(), FENCED_BY_2);
    assert_eq!(bucket.head_of(&tenant()).receipt(), new.receipt());
}

#[tokio::test(start_paused = true)]
async fn marks_and_settings_move_with_the_tenant() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let settings = TenantSettings {
        layer_bytes: Some(7),
        retention: Retention::Positions { positions: 9, min_seconds: 8 },
        ..Default::default()
    };
    let edit = Edit { settings: Some(settings), ..owner.plan_flush(40).await };
    owner.commit(edit).await.unwrap();
    let heir = Owner::attach(bucket.store(), 2).await;
    let index = heir.committer.index();
    assert_eq!((index.settings(), index.number()), (settings, 4));
    assert_eq!(index.recent_marks(), (9..=40).map(|at| mark(at * 10)).collect::<Vec<_>>());
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_commit_whose_reply_is_lost_is_recognised_after_the_412_of_its_retry() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let edit = owner.plan_flush(1).await;
    let first = std::sync::atomic::AtomicBool::new(true);
    let _lost =
        bucket.hold_replies(move |_| first.swap(false, std::sync::atomic::Ordering::SeqCst));
    bucket.take_log();
    owner.commit(edit).await.unwrap();
    assert_eq!(kinds(&bucket), [Kind::Put, Kind::Put, Kind::Get]);
    owner.flush(1).await;
    assert_eq!(read_index(&owner.store, &tenant()).await.unwrap().number(), 4);
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_stalled_commit_of_a_replaced_owner_never_lands_and_is_never_confirmed() {
    let bucket = TestBucket::new(1);
    let old_process = bucket.client();
    let mut old = Owner::attach(old_process.store(), 1).await;
    let (edit, stall) = (old.plan_flush(5).await, old_process.hold(Logged::is_index_put));
    until_caught(&stall, old.commit(edit)).await;
    let mut new = Owner::attach(bucket.store(), 2).await;
    new.flush(2).await;
    new.merge(0, 20).await;
    stall.release();

    assert_eq!(old.committer.settle().await.unwrap_err(), FENCED_BY_2);
    assert_eq!(old.durable(), 0);
    assert_eq!(read_index(&new.store, &tenant()).await.unwrap().durable(), mark(20));
    old_process.take_log();
    assert_eq!(old.commit(Edit::default()).await.unwrap_err(), FENCED_BY_2);
    assert_eq!(kinds(&old_process), []);
}

#[tokio::test(start_paused = true)]
async fn rule_3_a_proposal_that_the_next_owner_inherited_is_its_owners_last_and_keeps_its_layers() {
    let bucket = TestBucket::new(1);
    let old_process = bucket.client();
    let mut old = Owner::attach(old_process.store(), 1).await;
    let (edit, lost) = (old.plan_flush(1).await, old_process.hold_replies(Logged::is_index_put));
    until_caught(&lost, old.commit(edit)).await;
    lost.release();
    assert_eq!(Owner::attach(bucket.store(), 2).await.durable(), 10);

    assert_eq!(old.committer.settle().await.unwrap().index().durable(), mark(10));
    assert_eq!(old.commit(Edit::default()).await.unwrap_err(), FENCED_BY_2);
    let ownership = old.committer.head_checker().check_head().await.unwrap();
    assert_eq!(ownership, Ownership::Fenced { stored: Generation(2) });
    assert!(old.committer.sweeper().sweep().await.is_err());
    assert_eq!(bucket.dangling(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_commit_is_settled_by_the_next_which_reports_what_both_dropped() {
    for lands_first in [false, true] {
        let bucket = TestBucket::new(1);
        let mut owner = Owner::attach(bucket.store(), 1).await;
        owner.flush(4).await;
        let (first, second) = (owner.plan_merge(0, 20).await, owner.plan_merge(20, 40).await);
        if lands_first {
            until_caught(&bucket.hold(Logged::is_index_put), owner.commit(first)).await;
        } else {
            bucket.set_down(true);
            assert!(hangs(owner.commit(first)).await);
            bucket.set_down(false);
        }
        assert_eq!(owner.strata().len(), 4);
        assert_eq!(owner.commit(second).await.unwrap().layers().len(), 4);
        assert_eq!((owner.strata().len(), owner.committer.index().number()), (2, 5));
    }
}

#[tokio::test(start_paused = true)]
async fn the_durable_position_cannot_pass_a_flush_that_failed() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let mut after_a_gap = owner.plan_flush(2).await;
    after_a_gap.add.remove(0);
    let marks_alone = Edit { marks: vec![mark(10)], ..Edit::default() };
    let layers_alone = Edit { marks: vec![], ..owner.plan_flush(1).await };
    let not_uploaded = Edit { uploaded: vec![], ..owner.plan_flush(1).await };
    bucket.take_log();
    for edit in [after_a_gap, marks_alone, layers_alone, not_uploaded] {
        assert!(matches!(owner.commit(edit).await, Err(CommitError::Rejected(_))));
    }
    assert_eq!((kinds(&bucket), owner.durable()), (vec![], 0));
    owner.flush(1).await;
}

#[tokio::test(start_paused = true)]
async fn an_edit_that_breaks_a_rule_is_refused_before_anything_is_sent() {
    let bucket = TestBucket::new(1);
    let mut earlier = Owner::attach(bucket.store(), 1).await;
    earlier.flush(4).await;
    let of_an_earlier_generation = earlier.plan_flush(1).await;
    let mut owner = Owner::attach(bucket.store(), 2).await;
    let stale = owner.plan_merge(0, 10).await;
    owner.merge(0, 10).await;
    owner.image(20).await;
    let strata = owner.strata();
    let layer = |at: usize| strata[at].tiles()[0].layer.clone();
    let add = |stratum| Edit { add: vec![stratum], ..Edit::default() };
    let copy = Arc::new(Layer::clone(&layer(2)));
    let cases = [
        ("an upload of another attachment", of_an_earlier_generation),
        ("a plan for strata that have been replaced", stale),
        ("a hole", Edit { remove: vec![strata[3].clone()], ..Edit::default() }),
        ("a bottom above the horizon", Edit { horizon: None, ..owner.plan_collect(20) }),
        ("a horizon above durable", Edit { horizon: Some(Lsn(41)), ..Edit::default() }),
        ("a mark that falls", Edit { marks: vec![mark(30)], ..Edit::default() }),
        ("images inside a delta", owner.plan_image(25).await),
        ("two image strata at one position", owner.plan_image(20).await),
        ("a delta layer as an image", add(stratum(40, 40, [layer(0)]))),
        ("a delta layer twice", Edit { marks: vec![mark(50)], ..add(stratum(40, 50, [layer(0)])) }),
        ("a copy that would pin nothing", add(stratum(40, 40, [copy]))),
    ];
    bucket.take_log();
    for (what, edit) in cases {
        assert!(matches!(owner.commit(edit).await, Err(CommitError::Rejected(_))), "{what}");
    }
    assert_eq!((kinds(&bucket), owner.strata()), (vec![], strata));
}

#[tokio::test(start_paused = true)]
async fn a_stratum_rewritten_with_the_same_ranges_drops_only_its_old_layer() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(1).await;
    assert_eq!(keys_of(&owner.merge(0, 10).await), ["objects/t/1/1-0"]);
    let put_back = Edit { remove: owner.strata(), add: owner.strata(), ..Edit::default() };
    assert!(owner.commit(put_back).await.unwrap().layers().is_empty());
    let stored = read_index(&owner.store, &tenant()).await.unwrap();
    assert_eq!(stored.map().iter().next().unwrap().tiles()[0].layer.object.counter, 1);
}

#[tokio::test(start_paused = true)]
async fn a_shared_image_is_dropped_with_the_last_stratum_that_names_it_even_after_a_move() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(3).await;
    owner.image(10).await;
    owner.image(20).await;
    let mut owner = Owner::attach(bucket.store(), 2).await;
    let shared = owner.strata()[1].tiles()[0].layer.clone();
    assert_eq!(owner.committer.index().map().layer_count(), 6);
    assert!(!owner.collect(20).await.layers().contains(&shared));

    let mut edit = owner.plan_collect(30);
    let fresh = owner.upload(&mut edit).await;
    edit.add.push(stratum(30, 30, [fresh]));
    assert!(owner.commit(edit).await.unwrap().layers().contains(&shared));
    let back = Edit { add: vec![stratum(30, 30, [shared.clone()])], ..Edit::default() };
    let refusal = owner.commit(Edit { remove: owner.strata(), ..back }).await.unwrap_err();
    assert_eq!(refusal, Rejection::NotUploaded(shared.object.clone()).into());
}

#[tokio::test(start_paused = true)]
async fn the_horizon_never_falls_not_even_after_a_restart() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(3).await;
    owner.image(20).await;
    owner.collect(20).await;
    let mut owner = Owner::attach(bucket.store(), 2).await;
    owner.commit(Edit { horizon: Some(Lsn(5)), ..Edit::default() }).await.unwrap();
    assert_eq!(read_index(&owner.store, &tenant()).await.unwrap().horizon(), Lsn(20));
}

#[tokio::test(start_paused = true)]
async fn a_layer_of_an_impossible_size_is_neither_committed_nor_believed() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let mut flush = async |bytes| {
        let object = owner.committer.names().next();
        let layer = Arc::new(Layer { bytes, ..Layer::clone(&describe(&object, b"")) });
        let (add, marks) = (vec![stratum(0, 10, [layer.clone()])], vec![mark(10)]);
        let uploaded = vec![pretend_uploaded(object, layer)];
        owner.commit(Edit { uploaded, add, marks, ..Edit::default() }).await
    };
    assert!(matches!(flush(u64::MAX).await, Err(CommitError::Rejected(_))));
    flush(1 << 37).await.unwrap();

    // The same index, as a writer without that check would have stored it.
    let size = b"\x80\x80\x80\x80\x80\x04";
    alter_head(&bucket, |root| {
        let at = root.windows(size.len()).position(|field| field == size).unwrap();
        root[at + size.len() - 1] = 0x7f;
    });
    let refusal = read_index(&bucket.store(), &tenant()).await.unwrap_err();
    assert!(refusal.to_string().contains("larger than any can be"), "{refusal}");
}
