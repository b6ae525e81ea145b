//! A seal loses no confirmed commit, raises no false alarm, and keeps no rightful owner out.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tidewell_index::testing::{Faults, Hold, Kind, Logged, TestBucket};
use tidewell_index::{AttachError, Edit, delete_tenant, delete_unreadable, purge};
use tidewell_types::Generation;
use tokio::time::{sleep, timeout};

use crate::owner::{Owner, tenant};

const INDEX: &str = "indexes/t";

fn is_marker_put(request: &Logged) -> bool {
    request.kind == Kind::Put && request.key.starts_with("floors/")
}

/// Holds one PUT of the index, after so many that no earlier hold has caught.
fn hold_index_put(bucket: &TestBucket, skipped: usize) -> Hold {
    let seen = AtomicUsize::new(0);
    bucket.hold(move |it| it.is_index_put() && seen.fetch_add(1, Ordering::Relaxed) == skipped)
}

#[tokio::test(start_paused = true)]
async fn an_attach_whose_earlier_proposal_lands_late_seals_the_root_which_that_replaced() {
    let bucket = TestBucket::new(1);
    let (old, new) = (bucket.client(), bucket.client());
    let (mut owner, earlier) = (Owner::attach(old.store(), 1).await, bucket.version(INDEX));
    let (edit, marker) = (owner.plan_flush(1).await, old.hold(is_marker_put));
    let (first, second) = (hold_index_put(&new, 0), hold_index_put(&new, 1));
    let is_sent = tokio::sync::Notify::new();
    let commit = async {
        is_sent.notified().await;
        owner.commit(edit).await
    };
    let roll_back = async {
        first.caught(1).await;
        is_sent.notify_one();
        second.caught(1).await;
        bucket.restore(INDEX, earlier);
        first.release();
        second.release();
    };
    let take_over = async {
        let successor = Owner::attach(new.store(), 2).await;
        marker.release();
        successor
    };
    let (committed, (), successor) = tokio::join!(commit, roll_back, take_over);
    assert_eq!(successor.durable(), 0);
    assert!(committed.is_err(), "durable log was lost");
}

#[tokio::test(start_paused = true)]
async fn a_marker_that_lands_after_a_sweep_raises_no_alarm() {
    let bucket = TestBucket::new(1);
    let paused = bucket.client();
    let (mut owner, earlier) = (Owner::attach(paused.store(), 1).await, bucket.version(INDEX));
    let marker = paused.hold(is_marker_put);
    let take_over = async {
        marker.caught(1).await;
        bucket.restore(INDEX, earlier);
        Owner::attach(bucket.store(), 2).await.committer.sweeper().sweep().await.unwrap();
        marker.release();
    };
    _ = tokio::join!(owner.commit(Edit::default()), take_over);
    assert_eq!(Owner::try_attach(bucket.store(), 3).await.err(), None);
}

/// Six generations overlap on a faulty store, and most die. With `is_put_back`, so does one root.
async fn race(seed: u64, is_put_back: bool) {
    let (bucket, random) = (TestBucket::new(seed), RefCell::new(fastrand::Rng::with_seed(seed)));
    let draw = |below: u64| random.borrow_mut().u64(..below);
    let wait = |below| sleep(Duration::from_millis(draw(below)));
    Owner::attach(bucket.store(), 1).await;
    // Of each confirmed commit and each attach: the generation, and the names of the layers.
    let (confirmed, inherited) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let layers = |owner: &Owner| {
        Vec::from_iter(owner.strata().iter().map(|it| it.tiles()[0].layer.object.to_string()))
    };
    let (is_deleted, span) = (Cell::new(false), [100, 600, 3000][draw(3) as usize]);
    let live = async |generation: u64| {
        let client = bucket.client();
        let work = async {
            wait(span).await;
            let mut owner = match Owner::try_attach(client.store(), 2 * generation).await {
                Ok(owner) => owner,
                Err(AttachError::RolledBack { .. }) if is_put_back => return,
                Err(AttachError::Superseded { .. } | AttachError::Deleted { .. }) => return,
                Err(alarm) => panic!("seed {seed}: {alarm}"),
            };
            inherited.borrow_mut().push((generation, layers(&owner)));
            for _ in 0..draw(6) {
                if owner.commit(owner.plan_flush(1).await).await.is_err() {
                    return;
                }
                confirmed.borrow_mut().push((generation, layers(&owner)));
                if !is_put_back && draw(3) == 0 {
                    _ = owner.committer.sweeper().sweep().await;
                }
            }
            if !is_put_back && seed.is_multiple_of(2) && draw(2) == 0 {
                is_deleted.set(true);
                let meant = owner.committer.index().namespace().incarnation;
                let next = Generation(2 * generation + 1);
                if let Ok(tombstone) = delete_tenant(&owner.store, &tenant(), meant, next).await {
                    purge(&owner.store, &tombstone).await;
                }
            }
        };
        let vary = async {
            let chance = [0.0, 0.05, 0.2][draw(3) as usize];
            loop {
                let latency = Duration::from_millis(1 << draw(8));
                client.set_faults(Faults { latency, ..Faults::each(chance) });
                wait(40).await;
            }
        };
        client.crash_after([draw(10), draw(40), 1000][draw(3) as usize] as usize);
        tokio::select! { biased; () = client.crashed() => {}, _ = vary => {}, () = work => {} }
    };
    let roll_back = async {
        wait(span + 300).await;
        let earlier = bucket.version(INDEX);
        wait(150).await;
        if is_put_back {
            bucket.restore(INDEX, earlier);
        }
    };
    let all = async { tokio::join!(join_all((1..=6).map(&live)), roll_back) };
    timeout(Duration::from_secs(3600), all).await.unwrap_or_else(|_| panic!("seed {seed} hangs"));
    for generation in [7, 8] {
        match Owner::try_attach(bucket.store(), 2 * generation).await {
            Ok(mut owner) => {
                inherited.borrow_mut().push((generation, layers(&owner)));
                bucket.land_late_writes();
                let committed = owner.commit(owner.plan_flush(1).await).await;
                assert_eq!(committed.err(), None, "seed {seed}");
            }
            Err(AttachError::RolledBack { .. }) if is_put_back => {}
            Err(alarm) => panic!("seed {seed}: {alarm}"),
        }
    }
    for (by, saved) in confirmed.borrow().iter().filter(|_| !is_deleted.get()) {
        for (heir, has) in inherited.borrow().iter().filter(|(heir, _)| heir > by) {
            assert!(has.starts_with(saved), "seed {seed}: {heir} has {has:?} of {by}'s {saved:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_race_of_attaches_sweeps_and_deletions_raises_an_alarm_or_fences_the_last_owner() {
    for seed in 0..1000 {
        race(seed, false).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_race_of_attaches_with_a_rollback_loses_a_confirmed_commit_unnoticed() {
    for seed in 0..1000 {
        race(seed, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_lands_on_a_root_which_a_later_one_had_replaced_is_superseded() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    let (earlier, slow, later) = (bucket.version(INDEX), bucket.client(), bucket.client());
    let marker = later.hold(|it| it.key == "floors/t/3-1");
    let overtaken = async {
        marker.caught(1).await;
        bucket.restore(INDEX, earlier);
        let attached = Owner::try_attach(slow.store(), 2).await;
        marker.release();
        attached
    };
    let (first, _) = tokio::join!(overtaken, Owner::attach(later.store(), 3));
    assert_eq!(first.err(), Some(AttachError::Superseded { stored: Generation(3) }));
}

/// Generation 4 is held up after its seal, and its root is replaced by the one before. So 6 finds that
/// seal where it would put its own, and has to follow it to keep 4 from marking.
async fn attach_over_a_seal(seed: u64, faults: Faults) {
    let bucket = TestBucket::new(seed);
    Owner::attach(bucket.store(), 1).await;
    bucket.plant("floors/t/1-1", "4\n");
    bucket.set_faults(faults);
    assert_eq!(Owner::try_attach(bucket.store(), 6).await.err(), None, "seed {seed}");
    assert_eq!(bucket.object("floors/t/4-1").as_deref(), Some(&b"6\n"[..]), "seed {seed}");
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_is_garbled_in_transit_is_not_believed() {
    for seed in 0..200 {
        attach_over_a_seal(seed, Faults { corrupt: 0.5, ..Faults::default() }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_garbled_seal_is_not_believed_from_a_store_without_checksums_either() {
    for seed in 0..200 {
        let faults = Faults { corrupt: 0.1, ignore_checksums: true, ..Faults::default() };
        attach_over_a_seal(seed, faults).await;
    }
}

/// The orders come from a server that knows the floor, as late as they like and for any incarnation.
#[tokio::test(start_paused = true)]
async fn force_spares_a_sound_tenant_through_commits_takeovers_and_sweeps() {
    for seed in 0..200 {
        let (bucket, mut random) = (TestBucket::new(seed), fastrand::Rng::with_seed(seed));
        let (owners, forcer, name) = (bucket.client(), bucket.client(), tenant());
        for client in [&owners, &forcer] {
            let latency = Duration::from_millis(2 << random.u32(..7));
            client.set_faults(Faults { latency, corrupt: 0.1, ..Faults::each(0.1) });
        }
        let (store, forcer) = (owners.store(), forcer.store());
        Owner::attach(store.clone(), 1).await;
        let work = async {
            for generation in 2..6 {
                let mut owner = Owner::attach(store.clone(), generation).await;
                owner.flush(1).await;
                _ = owner.committer.sweeper().sweep().await;
            }
        };
        let force = async {
            loop {
                forcer.floors().expect(
                    &name,
                    Generation(0),
                    Some(store.floors().to_hand_on()[0].1),
                );
                let permission = async { Ok::<_, ()>(()) };
                let done = delete_unreadable(&forcer, &name, None, Generation(9), permission).await;
                assert!(!matches!(done, Ok(Ok(_))), "seed {seed}");
            }
        };
        tokio::select! { biased; () = work => {}, _ = force => {} }
        assert_eq!(Owner::attach(bucket.store(), 6).await.strata().len(), 4, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_is_followed_although_the_store_refuses_every_head() {
    for seed in 0..50 {
        let bucket = TestBucket::new(seed);
        Owner::attach(bucket.store(), 1).await;
        bucket.plant("floors/t/1-1", "4\n");
        bucket.set_faults(Faults { corrupt: 0.1, ..Faults::default() });
        let _refusal = bucket.refuse(|request| request.kind == Kind::Head);
        let attached = timeout(Duration::from_hours(1), Owner::attach(bucket.store(), 6)).await;
        assert!(attached.is_ok(), "seed {seed}: the attach hangs");
        assert_eq!(bucket.object("floors/t/4-1").as_deref(), Some(&b"6\n"[..]), "seed {seed}");
    }
}
