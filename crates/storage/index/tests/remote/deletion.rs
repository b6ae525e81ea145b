//! Deleting layers after the commit and the last reader, and deleting tenants.

use std::sync::mpsc;
use std::time::Duration;

use tidewell_index::testing::{Kind, TestBucket};
use tidewell_index::{
    AttachError, CommitError, DeleteError, Deleter, Edit, Expect, Store, Tombstone, attach,
    delete_tenant, delete_unattached, delete_unreadable, fence_creations, purge, purge_dead,
};
use tidewell_types::{FloorSet, Generation, Incarnation};
use tokio_util::sync::CancellationToken;

use crate::owner::{Owner, assert_tidy, hangs, kinds, start_deleter, tenant, until_caught};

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

#[tokio::test(start_paused = true)]
async fn a_purge_that_comes_late_removes_the_old_tenant_and_spares_the_new_one() {
    let bucket = TestBucket::new(1);
    let mut old = Owner::attach(bucket.store(), 1).await;
    old.flush(300).await;
    let tombstone =
        delete_tenant(&old.store, &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    assert_eq!(
        delete_tenant(&old.store, &tenant(), Incarnation(1), Generation(2)).await.as_ref(),
        Ok(&tombstone)
    );
    let mut new = Owner::attach(bucket.store(), 10).await;
    assert_eq!((new.durable(), new.committer.index().namespace().incarnation.0), (0, 10));
    new.flush(1).await;

    let fenced = CommitError::Fenced { stored: Generation(10), deleted: true };
    assert_eq!(old.commit(Edit::default()).await.unwrap_err(), fenced);
    let repeated = delete_tenant(&old.store, &tenant(), Incarnation(1), Generation(2)).await;
    assert_eq!(
        repeated,
        Err(DeleteError::Spared { incarnation: Incarnation(10), stored: Generation(10) })
    );
    purge(&old.store, &tombstone).await;
    let markers = ["floors/t/0-origin-0", "floors/t/10-0", "floors/t/10-1", "floors/t/2-0"];
    assert_eq!(bucket.plain_keys(), [&markers[..], &["indexes/t", "objects/t/10/10-0"]].concat());
}

async fn force(store: &Store, meant: u64, generation: u64) -> Result<Tombstone, DeleteError> {
    let (meant, permission) = (Some(Incarnation(meant)), async { Ok::<_, ()>(()) });
    delete_unreadable(store, &tenant(), meant, Generation(generation), permission).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn any_later_attach_cancels_a_deletion_for_ever() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    Owner::attach(store.clone(), 1).await;
    Owner::attach(store.clone(), 2).await;
    for generation in [2, 4, 99] {
        let late = delete_tenant(&store, &tenant(), Incarnation(1), Generation(generation)).await;
        assert_eq!(late, Err(DeleteError::Superseded { stored: Generation(2) }));
    }
}

#[tokio::test(start_paused = true)]
async fn force_replaces_only_the_unreadable_version_that_it_read() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    Owner::attach(store.clone(), 1).await;
    let sound = bucket.object("indexes/t").unwrap();
    assert!(matches!(force(&store, 1, 2).await, Err(DeleteError::Spared { .. })));

    bucket.plant("indexes/t", "garbage");
    let repair = async {
        bucket.plant("indexes/t", sound.clone());
        Ok::<_, ()>(())
    };
    delete_unreadable(&store, &name, None, Generation(2), repair).await.unwrap().unwrap_err();
    assert_eq!(bucket.object("indexes/t"), Some(sound));
}

#[tokio::test(start_paused = true)]
async fn a_creation_does_not_replace_a_tombstone_that_its_sender_never_saw() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    Owner::attach(store.clone(), 1).await;
    delete_tenant(&store, &name, Incarnation(1), Generation(2)).await.unwrap();
    let create = async |seen| {
        let expect = Expect::Create { settings: Default::default(), seen: Generation(seen) };
        attach(&store, &name, Generation(9), expect).await.map(drop)
    };
    assert_eq!(create(1).await, Err(AttachError::Deleted { stored: Generation(2) }));
    assert_eq!(create(2).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_forced_tombstone_is_above_the_generations_that_wrote_no_object() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    Owner::attach(store.clone(), 1).await.flush(1).await;
    Owner::attach(store.clone(), 9).await;
    bucket.plant("indexes/t", "garbage");
    // A controller without records learns of generation 1 from the objects, and takes the next.
    assert!(force(&store, 1, 2).await.unwrap().generation() > Generation(9));
}

#[tokio::test(start_paused = true)]
async fn a_fence_against_creations_spares_a_tenant_even_if_its_index_is_unreadable_or_gone() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    Owner::attach(store.clone(), 1).await.flush(1).await;
    for index in [bucket.object("indexes/t"), Some("garbage".into()), None] {
        match index.clone() {
            Some(bytes) => bucket.plant("indexes/t", bytes),
            None => bucket.lose("indexes/t"),
        }
        fence_creations(&store, &name, Generation(9), &FloorSet::default()).await;
        assert_eq!(bucket.object("indexes/t"), index);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stray_key_does_not_let_a_creation_past_its_fence() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    bucket.plant("objects/t/.DS_Store", "stray");
    fence_creations(&store, &name, Generation(1), &FloorSet::default()).await;
    let late = attach(&store, &name, Generation(1), Expect::first(Default::default())).await;
    assert_eq!(late.map(drop), Err(AttachError::Deleted { stored: Generation(1) }));
}

#[tokio::test(start_paused = true)]
async fn force_replaces_an_index_that_has_gone_back_unless_a_later_tenant_has_the_name() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    let mut owner = Owner::attach(store.clone(), 1).await;
    let earlier = bucket.object("indexes/t").unwrap();
    owner.flush(1).await;
    // Only the markers show it to a server that has never had the tenant.
    bucket.plant("indexes/t", earlier.clone());
    let tombstone = force(&bucket.store(), 1, 2).await.unwrap().generation();

    let (next, settings) = (Generation(tombstone.0 + 1), Default::default());
    attach(&store, &name, next, Expect::Create { settings, seen: tombstone }).await.unwrap();
    Owner::attach(store.clone(), next.0 + 1).await.flush(1).await;
    bucket.plant("indexes/t", earlier.clone());
    let spared = force(&bucket.store(), 1, next.0 + 2).await;
    assert!(
        matches!(spared, Err(DeleteError::Spared { incarnation, .. }) if incarnation.0 == next.0)
    );
    assert_eq!(bucket.object("indexes/t"), Some(earlier));
}

#[tokio::test(start_paused = true)]
async fn a_tenant_whose_index_is_unreadable_or_gone_can_be_deleted_above_its_objects() {
    for lost in [false, true] {
        let bucket = TestBucket::new(1);
        let store = bucket.store();
        Owner::attach(store.clone(), 5).await.flush(1).await;
        if lost {
            bucket.lose("indexes/t")
        } else {
            bucket.plant("indexes/t", "garbage")
        }
        let unforced = delete_tenant(&store, &tenant(), Incarnation(5), Generation(6)).await;
        assert!(matches!(unforced, Err(DeleteError::Corrupt(_))), "{unforced:?}");
        let too_low = force(&store, 5, 4).await;
        assert_eq!(too_low, Err(DeleteError::Superseded { stored: Generation(5) }));
        purge(&store, &force(&store, 5, 6).await.unwrap()).await;
        assert_eq!(
            bucket.plain_keys(),
            ["floors/t/0-origin-0", "floors/t/1800000000000-0", "indexes/t"]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn no_generation_lifts_a_tombstone_over_a_later_tenant_even_if_its_index_is_unreadable() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    Owner::attach(store.clone(), 3).await.flush(1).await;
    let spared = DeleteError::Spared { incarnation: Incarnation(3), stored: Generation(3) };
    let sound = bucket.object("indexes/t").unwrap();
    for (index, is_sound) in [(sound, true), ("garbage".into(), false)] {
        bucket.plant("indexes/t", index.clone());
        for generation in [4, 99] {
            let unforced = delete_tenant(&store, &name, Incarnation(1), Generation(generation));
            match unforced.await.unwrap_err() {
                refusal if is_sound => assert_eq!(refusal, spared),
                refusal => assert!(matches!(refusal, DeleteError::Corrupt(_)), "{refusal:?}"),
            }
            assert_eq!(force(&store, 1, generation).await.as_ref(), Err(&spared));
        }
        assert_eq!(bucket.object("indexes/t"), Some(index));
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_names_no_tombstone_removes_only_what_the_index_shows_to_be_dead() {
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    Owner::attach(store.clone(), 1).await.flush(1).await;
    delete_tenant(&store, &name, Incarnation(1), Generation(2)).await.unwrap();
    Owner::attach(store.clone(), 3).await.flush(1).await;
    // The living tenant's object is now of a lower generation than its index.
    Owner::attach(store.clone(), 4).await;

    let index = bucket.object("indexes/t").unwrap();
    bucket.plant("indexes/t", "garbage");
    let before = bucket.keys();
    purge_dead(&store, &name, &FloorSet::default()).await;
    assert!(before.contains(&"objects/t/1/1-0".into()));
    assert_eq!(bucket.keys(), before);

    bucket.plant("indexes/t", index);
    purge_dead(&store, &name, &FloorSet::default()).await;
    let markers =
        ["floors/t/0-origin-0", "floors/t/3-0", "floors/t/3-1", "floors/t/3-2", "floors/t/4-2"];
    assert_eq!(bucket.plain_keys(), [&markers[..], &["indexes/t", "objects/t/3/3-0"]].concat());

    delete_tenant(&store, &name, Incarnation(3), Generation(5)).await.unwrap();
    purge_dead(&store, &name, &FloorSet::default()).await;
    assert_eq!(bucket.plain_keys(), ["floors/t/0-origin-0", "floors/t/5-0", "indexes/t"]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_the_announcements_that_its_tombstone_has_fenced_and_no_later_one() {
    let (bucket, name) = (TestBucket::new(1), tenant());
    let store = bucket.store();
    tidewell_index::announce_creation(&store, &name, Generation(1)).await;
    Owner::attach(bucket.store(), 1).await;
    let tombstone = delete_tenant(&store, &name, Incarnation(1), Generation(2)).await.unwrap();
    tidewell_index::announce_creation(&store, &name, Generation(3)).await;
    purge(&store, &tombstone).await;
    let left = bucket.keys().into_iter().filter(|key| key.starts_with("creations/"));
    assert_eq!(Vec::from_iter(left), ["creations/t/3"]);
}

async fn force_unfit(store: &Store, meant: u64, generation: u64) -> Result<Tombstone, DeleteError> {
    let (meant, permission) = (Incarnation(meant), async { Ok::<_, ()>(()) });
    delete_unattached(store, &tenant(), meant, Generation(generation), permission).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn an_unattached_tenant_is_deleted_without_a_chunk_being_read_and_a_later_one_is_spared() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let mut owner = Owner::attach(bucket.store(), 1).await;
    for _ in 0..4 {
        owner.flush(1000).await;
    }
    assert!(bucket.keys().iter().any(|key| key.ends_with(".chunk")));
    bucket.take_log();
    for generation in [2, 2, 5] {
        assert_eq!(force_unfit(&store, 1, generation).await.unwrap().generation(), Generation(3));
    }
    assert!(bucket.take_log().iter().all(|request| !request.key.ends_with(".chunk")));

    let mut next = Owner::attach(bucket.store(), 10).await;
    let spared = DeleteError::Spared { incarnation: Incarnation(10), stored: Generation(10) };
    for generation in [2, 10, 11] {
        assert_eq!(force_unfit(&store, 1, generation).await.as_ref(), Err(&spared));
    }
    next.flush(1).await;
}

#[tokio::test(start_paused = true)]
async fn the_deletion_of_an_unattached_tenant_fences_its_owner_first_and_yields_to_a_later_attach()
{
    let bucket = TestBucket::new(1);
    let (store, name) = (bucket.store(), tenant());
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(1).await;
    let refusal = async { Err(owner.commit(Edit::default()).await.unwrap_err()) };
    let refused = delete_unattached(&store, &name, Incarnation(1), Generation(2), refusal).await;
    assert_eq!(refused, Err(CommitError::Fenced { stored: Generation(2), deleted: false }));

    let overtaken = async {
        assert_eq!(Owner::attach(bucket.store(), 4).await.durable(), owner.durable());
        Ok::<_, ()>(())
    };
    let late = delete_unattached(&store, &name, Incarnation(1), Generation(3), overtaken).await;
    let superseded = Err(DeleteError::Superseded { stored: Generation(4) });
    assert_eq!(late.unwrap(), superseded);
    assert_eq!(force_unfit(&store, 1, 4).await, superseded);
}
