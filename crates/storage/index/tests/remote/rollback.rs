//! An attach takes no index that has gone back, and creates no tenant over another's objects.

use std::pin::pin;
use std::sync::Arc;

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket};
use tidewell_index::{
    AttachError, CommitError, Edit, Store, delete_tenant, fence_creations, purge, read_index,
};
use tidewell_types::{Floor, FloorSet, Generation, Incarnation};

use crate::owner::{Owner, start_deleter, tenant, until_caught};

const INDEX: &str = "indexes/t";

fn markers(bucket: &TestBucket) -> Vec<String> {
    bucket.keys().into_iter().filter(|key| key.starts_with("floors/")).collect()
}

#[track_caller]
fn assert_rolled_back(attached: Result<Owner, AttachError>) {
    let refusal = attached.err();
    assert!(matches!(refusal, Some(AttachError::RolledBack { .. })), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_process_attaches_no_earlier_version_of_an_index_than_it_has_written() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let earlier = bucket.object(INDEX).unwrap();
    owner.flush(1).await;
    bucket.plant(INDEX, earlier.clone());
    markers(&bucket).iter().for_each(|key| bucket.lose(key));
    let refusal = Owner::try_attach(owner.store.clone(), 2).await.err();
    assert!(matches!(refusal, Some(AttachError::RolledBack { .. })), "{refusal:?}");
    assert_eq!(bucket.object(INDEX), Some(earlier));

    owner.store.floors().expect(&tenant(), Generation(3), None);
    assert_eq!(Owner::attach(owner.store.clone(), 3).await.durable(), 0);
    Owner::attach(owner.store, 4).await;
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_that_is_put_back_over_a_later_tenant_does_not_free_the_name() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    delete_tenant(&bucket.store(), &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    let tombstone = bucket.object(INDEX).unwrap();
    Owner::attach(bucket.store(), 3).await.flush(1).await;
    bucket.plant(INDEX, tombstone);
    let store = bucket.store();
    fence_creations(&store, &tenant(), Generation(9), &FloorSet::default()).await;
    let refusal = Owner::try_attach(store.clone(), 3).await.err();
    assert!(matches!(refusal, Some(AttachError::RolledBack { .. })), "{refusal:?}");

    // Even an operator's leave lets no name of an object be used twice.
    store.floors().expect(&tenant(), Generation(3), None);
    let refusal = Owner::try_attach(store.clone(), 3).await.err();
    assert_eq!(refusal, Some(AttachError::Superseded { stored: Generation(3) }));
    store.floors().expect(&tenant(), Generation(4), None);
    Owner::attach(store, 4).await;
}

#[tokio::test(start_paused = true)]
async fn the_objects_of_a_rival_creation_are_not_taken_for_a_lost_tenants() {
    let bucket = TestBucket::new(1);
    let slow = bucket.client();
    let listing = slow.hold(|request| request.kind == Kind::List);
    let rival = async {
        listing.caught(1).await;
        Owner::attach(bucket.store(), 1).await.flush(1).await;
        listing.release();
    };
    assert_eq!(tokio::join!(Owner::attach(slow.store(), 2), rival).0.durable(), 10);
}

#[tokio::test(start_paused = true)]
async fn the_bucket_alone_shows_every_rollback_until_one_is_accepted() {
    let bucket = TestBucket::new(1);
    let mut versions = Vec::new();
    for generation in [1, 5] {
        let mut owner = Owner::attach(bucket.store(), generation).await;
        for _ in 0..2 {
            versions.push(bucket.object(INDEX).unwrap());
            owner.flush(1).await;
        }
        versions.push(bucket.object(INDEX).unwrap());
    }
    Owner::attach(bucket.store(), 6).await;
    for version in versions.iter().rev() {
        bucket.plant(INDEX, version.clone());
        assert_rolled_back(Owner::try_attach(bucket.store(), 7).await);
        assert_eq!(bucket.object(INDEX).as_ref(), Some(version));
    }

    let accept = async |generation| {
        let store = bucket.store();
        store.floors().expect(&tenant(), Generation(generation), None);
        Owner::try_attach(store, generation).await
    };
    assert_eq!(accept(2).await.err(), Some(AttachError::Superseded { stored: Generation(6) }));
    assert_eq!(accept(7).await.unwrap().durable(), 0);
    Owner::attach(bucket.store(), 8).await;
}

#[tokio::test(start_paused = true)]
async fn each_accepted_rollback_begins_an_era_and_a_needless_acceptance_begins_none() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (earlier, store) = (bucket.object(INDEX).unwrap(), owner.store.clone());
    owner.flush(1).await;
    for (generation, goes_back, era) in [
        (2, false, 0),
        (3, true, 3),
        (4, true, 4),
        (5, false, 4),
        (1_800_003_000_001, true, 7_000_001),
        (1_800_004_000_001, true, 7_000_002),
    ] {
        if goes_back {
            bucket.plant(INDEX, earlier.clone());
            markers(&bucket).iter().for_each(|key| bucket.lose(key));
        }
        store.floors().expect(&tenant(), Generation(generation), None);
        Owner::attach(store.clone(), generation).await;
        assert_eq!(store.floors().to_hand_on().last().unwrap().1.era(), era);
    }
}

/// Deletes a tenant that has had rollbacks accepted in those generations, brings its first index back, and then
/// restores the markers that its purge had removed. The newest index is in place throughout.
async fn attach_beside_purged_markers(rollbacks: &[u64], back: u64) {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let first = bucket.object(INDEX).unwrap();
    let go_back = async |generation| {
        bucket.plant(INDEX, first.clone());
        let store = bucket.store();
        store.floors().expect(&tenant(), Generation(generation), None);
        Owner::attach(store, generation).await
    };
    for &generation in rollbacks {
        owner.flush(1).await;
        owner = go_back(generation).await;
    }
    for _ in 0..5 {
        owner.flush(1).await;
    }
    let backup: Vec<_> = markers(&bucket).into_iter().map(|it| (bucket.object(&it), it)).collect();
    let deletion = Generation(rollbacks.last().unwrap_or(&1) + 1);
    let tombstone = delete_tenant(&owner.store, &tenant(), Incarnation(1), deletion).await;
    purge(&owner.store, &tombstone.unwrap()).await;
    go_back(back).await.flush(1).await;
    backup.into_iter().for_each(|(body, key)| bucket.plant(&key, body.unwrap()));
    let refusal = Owner::try_attach(bucket.store(), back + 1).await.err();
    assert!(
        !matches!(refusal, Some(AttachError::RolledBack { .. })),
        "the newest index was refused"
    );
    assert_eq!(refusal, None);
}

#[tokio::test(start_paused = true)]
async fn purged_markers_from_a_backup_do_not_refuse_a_tenant_that_was_brought_back() {
    attach_beside_purged_markers(&[], 10).await;
}

#[tokio::test(start_paused = true)]
async fn purged_markers_of_a_later_era_do_not_refuse_a_tenant_that_was_brought_back() {
    attach_beside_purged_markers(&[2], 10).await;
    attach_beside_purged_markers(&[2, 3], 1_800_000_000_001).await;
    attach_beside_purged_markers(&[2, 1_800_003_000_001], 1_800_003_000_003).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the newest index was refused")]
async fn eras_rise_through_a_deletion_although_the_generation_jumps_to_a_time_twice() {
    attach_beside_purged_markers(&[1_800_003_000_001], 1_800_004_000_001).await;
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_that_fails_for_a_missing_chunk_has_accepted_nothing() {
    const CHUNK: &str = "objects/t/1/1-300.chunk";
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(300).await;
    let (earlier, chunk) = (bucket.object(INDEX).unwrap(), bucket.object(CHUNK).unwrap());
    owner.flush(1).await;
    let (newest, store) = (bucket.object(INDEX).unwrap(), owner.store);
    bucket.plant(INDEX, earlier);
    bucket.lose(CHUNK);
    store.floors().expect(&tenant(), Generation(2), None);
    let refusal = Owner::try_attach(store.clone(), 2).await.err();
    assert!(matches!(&refusal, Some(AttachError::Corrupt(it)) if it.key == CHUNK), "{refusal:?}");

    bucket.plant(CHUNK, chunk);
    assert_rolled_back(Owner::try_attach(store.clone(), 3).await);
    let earlier = bucket.object(INDEX).unwrap();
    bucket.plant(INDEX, newest);
    assert_eq!(Owner::attach(store.clone(), 4).await.durable(), 3010);

    bucket.plant(INDEX, earlier);
    store.floors().expect(&tenant(), Generation(5), None);
    assert_eq!(Owner::attach(store, 5).await.durable(), 3000);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the failed acceptance took effect")]
async fn an_acceptance_whose_chunk_is_removed_between_its_reads_has_accepted_nothing() {
    const CHUNK: &str = "objects/t/1/1-300.chunk";
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(300).await;
    let (earlier, chunk) = (bucket.object(INDEX).unwrap(), bucket.object(CHUNK).unwrap());
    owner.flush(1).await;
    bucket.plant(INDEX, earlier);
    let store = owner.store;
    store.floors().expect(&tenant(), Generation(2), None);
    let put = bucket.hold(|it| it.kind == Kind::Put && it.key == INDEX);
    let mut accepting = pin!(Owner::try_attach(store.clone(), 2));
    until_caught(&put, &mut accepting).await;
    bucket.lose(CHUNK);
    put.release();
    let refusal = accepting.await.err();
    assert!(matches!(&refusal, Some(AttachError::Corrupt(it)) if it.key == CHUNK), "{refusal:?}");

    bucket.plant(CHUNK, chunk);
    let attached = Owner::try_attach(store, 3).await;
    assert!(attached.is_err(), "the failed acceptance took effect");
    assert_rolled_back(attached);
}

#[tokio::test(start_paused = true)]
async fn an_attach_accepts_a_rollback_only_if_the_request_outlasts_its_read_of_the_index() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let earlier = bucket.object(INDEX).unwrap();
    owner.flush(1).await;
    bucket.plant(INDEX, earlier.clone());
    let accept = async |stands| {
        let store = bucket.store();
        store.floors().check_acceptances_with(Arc::new(move |_| Box::pin(async move { stands })));
        store.floors().expect(&tenant(), Generation(2), None);
        Owner::try_attach(store, 2).await
    };
    assert_rolled_back(accept(false).await);
    assert_eq!(bucket.object(INDEX), Some(earlier));
    assert_eq!(accept(true).await.unwrap().durable(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_note_is_still_reported_after_an_attach_that_does_not_descend_from_it() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    Owner::attach(bucket.store(), 2).await;
    let (store, note) = (bucket.store(), (Generation(1), 9).into());
    store.floors().recall(&tenant(), note);
    store.floors().report_again();
    let mut owner = Owner::attach(store.clone(), 3).await;
    owner.flush(1).await;
    let report = store.floors().unreported(1);
    assert!(report.contains(&(tenant(), note)), "{report:?}");
    store.floors().reported(&report);
    owner.flush(1).await;
    assert!(!store.floors().unreported(1).contains(&(tenant(), note)));
}

/// Takes a report as a leader would.
fn acknowledge(store: &Store) -> Vec<Floor> {
    let report = store.floors().unreported(1);
    store.floors().reported(&report);
    report.into_iter().map(|(_, floor)| floor).collect()
}

fn told_to_a_new_leader(store: &Store) -> Vec<Floor> {
    store.floors().report_again();
    acknowledge(store)
}

/// A server whose note a leader has acknowledged, and which has then been ordered to attach an index
/// that does not descend from the note.
async fn ordered_past(note: Floor) -> Store {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    Owner::attach(bucket.store(), 2).await;
    let store = bucket.store();
    store.floors().recall(&tenant(), note);
    assert_eq!(told_to_a_new_leader(&store), [note]);
    store.floors().expect(&tenant(), Generation(3), Some((Generation(2), 1).into()));
    store
}

/// A leader judges such a note only once the attach is done, and its successor may have no records.
#[tokio::test(start_paused = true)]
async fn so_is_a_note_that_a_leader_had_acknowledged_before_it_ended() {
    let note = (Generation(1), 9).into();
    let store = ordered_past(note).await;
    assert!(told_to_a_new_leader(&store).contains(&note), "the order has replaced the note");
    Owner::attach(store.clone(), 3).await;
    assert!(!acknowledge(&store).contains(&note), "one leader is told twice");
    assert!(told_to_a_new_leader(&store).contains(&note), "the attach has replaced the note");
    store.floors().forget(&tenant(), Generation(3));
    assert!(told_to_a_new_leader(&store).contains(&note), "the note has left with the tenant");
}

#[tokio::test(start_paused = true)]
async fn so_is_a_write_of_the_same_run() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let earlier = bucket.object(INDEX).unwrap();
    for _ in 0..5 {
        owner.flush(1).await;
    }
    let store = owner.store.clone();
    let written = *acknowledge(&store).last().unwrap();
    bucket.plant(INDEX, earlier);
    markers(&bucket).iter().for_each(|key| bucket.lose(key));
    Owner::attach(bucket.store(), 2).await;
    Owner::attach(store.clone(), 3).await;
    acknowledge(&store);
    assert!(told_to_a_new_leader(&store).iter().any(|it| it.without_origin() == written));
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_note_is_handed_on_to_the_next_run() {
    let note = (Generation(1), 9).into();
    let (store, next) = (ordered_past(note).await, TestBucket::new(1).store());
    Owner::attach(store.clone(), 3).await;
    for (name, floor) in store.floors().to_hand_on() {
        next.floors().recall(&name, floor);
    }
    assert!(told_to_a_new_leader(&next).contains(&note));
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_note_is_reported_although_an_earlier_report_is_answered_meanwhile() {
    let note = (Generation(1), 9).into();
    let store = ordered_past(note).await;
    Owner::attach(store.clone(), 3).await;
    let on_its_way = store.floors().unreported(1);
    store.floors().report_again();
    store.floors().reported(&on_its_way);
    assert_eq!(acknowledge(&store), [note]);
    assert_eq!(store.floors().unreported(1), []);
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_note_ends_with_an_accepted_rollback() {
    let note = (Generation(1), 9).into();
    let store = ordered_past(note).await;
    Owner::attach(store.clone(), 3).await;
    store.floors().expect(&tenant(), Generation(5), Some((Generation(4), 9).into()));
    store.floors().expect(&tenant(), Generation(5), None);
    Owner::attach(store.clone(), 5).await;
    acknowledge(&store);
    assert!(!told_to_a_new_leader(&store).contains(&note));
    assert!(!store.floors().to_hand_on().contains(&(tenant(), note)));
}

/// The leader answers each overtaken floor with one that it makes up, and with an attach that judges that.
/// If the made-up floor came back, the tenant would be attached without end.
#[tokio::test(start_paused = true)]
async fn a_floor_that_a_leader_has_made_up_for_a_void_note_is_not_reported_back() {
    let void = Floor { generation: Generation(1), sequence: 150, origin: Some(7) };
    for (is_noted_here, commits_meanwhile) in [(false, false), (true, false), (true, true)] {
        let bucket = TestBucket::new(1);
        Owner::attach(bucket.store(), 1).await;
        let store = bucket.store();
        if is_noted_here {
            store.floors().recall(&tenant(), void);
        }
        told_to_a_new_leader(&store);
        let mut owner = Owner::attach(store.clone(), 2).await;
        acknowledge(&store);
        let made_up = Floor { generation: Generation(3), ..void };
        store.floors().expect(&tenant(), Generation(4), Some(made_up));
        if commits_meanwhile {
            owner.flush(1).await;
        }
        Owner::attach(store.clone(), 4).await;
        let handed_on = store.floors().to_hand_on().into_iter().map(|(_, floor)| floor).collect();
        for floors in [acknowledge(&store), told_to_a_new_leader(&store), handed_on] {
            assert!(floors.iter().all(|it| it.origin != void.origin), "{floors:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_floors_of_a_deleted_tenant_are_not_kept_beside_its_successors() {
    let store = TestBucket::new(1).store();
    Owner::attach(store.clone(), 1).await.flush(1).await;
    delete_tenant(&store, &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    Owner::attach(store.clone(), 3).await;
    acknowledge(&store);
    assert!(told_to_a_new_leader(&store).iter().all(|it| it.generation != Generation(1)));
}

#[tokio::test(start_paused = true)]
async fn no_crash_is_taken_for_a_rollback() {
    for (seed, requests) in (0..10).flat_map(|seed| (0..30).map(move |count| (seed, count))) {
        let bucket = TestBucket::new(seed);
        Owner::attach(bucket.store(), 1).await.flush(1).await;
        let doomed = bucket.client();
        doomed.set_faults(Faults::each(0.2));
        doomed.crash_after(requests);
        let work = async {
            let mut owner = Owner::attach(doomed.store(), 2).await;
            loop {
                owner.flush(1).await;
            }
        };
        tokio::select! { biased; () = doomed.crashed() => {}, () = work => {} }
        Owner::attach(bucket.store(), 3).await;
        doomed.land_late_writes();
        Owner::attach(bucket.store(), 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_between_the_read_and_the_listing_of_an_attach_is_no_rollback() {
    let bucket = TestBucket::new(1);
    let (mut owner, slow) = (Owner::attach(bucket.store(), 1).await, bucket.client());
    let listing = slow.hold(|request| request.kind == Kind::List);
    let commit = async {
        listing.caught(1).await;
        owner.flush(1).await;
        listing.release();
    };
    assert_eq!(tokio::join!(Owner::attach(slow.store(), 2), commit).0.durable(), 10);
}

#[tokio::test(start_paused = true)]
async fn an_attach_under_way_refuses_a_root_that_is_replaced_and_put_back_meanwhile() {
    let bucket = TestBucket::new(1);
    let (mut owner, slow) = (Owner::attach(bucket.store(), 1).await, bucket.client());
    let (earlier, fence) = (bucket.object(INDEX).unwrap(), slow.hold(Logged::is_index_put));
    let roll_back = async {
        fence.caught(1).await;
        owner.flush(1).await;
        let newest = bucket.object(INDEX).unwrap();
        bucket.plant(INDEX, earlier);
        fence.release();
        newest
    };
    let (attached, newest) = tokio::join!(Owner::try_attach(slow.store(), 2), roll_back);
    assert_rolled_back(attached);
    bucket.plant(INDEX, newest);
    assert_eq!(Owner::attach(bucket.store(), 3).await.durable(), 10);
}

#[tokio::test(start_paused = true)]
async fn an_attach_that_landed_on_a_root_that_had_been_put_back_hides_no_rollback() {
    let bucket = TestBucket::new(1);
    let (mut owner, slow) = (Owner::attach(bucket.store(), 1).await, bucket.client());
    let (earlier, fence) = (bucket.version(INDEX), slow.hold(Logged::is_index_put));
    let roll_back = async {
        fence.caught(1).await;
        owner.flush(1).await;
        bucket.restore(INDEX, earlier);
        fence.release();
    };
    assert_rolled_back(tokio::join!(Owner::try_attach(slow.store(), 2), roll_back).0);
    assert_eq!(read_index(&owner.store, &tenant()).await.unwrap().generation(), Generation(2));
    assert_rolled_back(Owner::try_attach(bucket.store(), 3).await);
}

#[tokio::test(start_paused = true)]
async fn an_attach_under_way_learns_a_newer_floor() {
    let bucket = TestBucket::new(1);
    let (mut owner, slow) = (Owner::attach(bucket.store(), 1).await, bucket.client());
    let (earlier, fence) = (bucket.object(INDEX).unwrap(), slow.hold(Logged::is_index_put));
    let store = slow.store();
    let roll_back = async {
        fence.caught(1).await;
        owner.flush(1).await;
        store.floors().expect(&tenant(), Generation(2), Some((Generation(1), 1).into()));
        bucket.plant(INDEX, earlier);
        markers(&bucket).iter().for_each(|key| bucket.lose(key));
        fence.release();
    };
    assert_rolled_back(tokio::join!(Owner::try_attach(store.clone(), 2), roll_back).0);
}

#[tokio::test(start_paused = true)]
async fn an_old_root_does_not_revive_a_deleted_tenant() {
    let bucket = TestBucket::new(1);
    let store = Owner::attach(bucket.store(), 1).await.store;
    let last = bucket.object(INDEX).unwrap();
    let tombstone = delete_tenant(&store, &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    purge(&store, &tombstone).await;
    bucket.plant(INDEX, last);
    assert_rolled_back(Owner::try_attach(bucket.store(), 3).await);
}

#[tokio::test(start_paused = true)]
async fn a_tenant_is_created_above_what_is_left_of_a_name_whose_index_was_removed() {
    for has_markers in [true, false] {
        let bucket = TestBucket::new(1);
        let first = Owner::attach(bucket.store(), 5).await.store;
        bucket.lose(INDEX);
        markers(&bucket).iter().filter(|_| !has_markers).for_each(|key| bucket.lose(key));
        let store = if has_markers { bucket.store() } else { first };
        let refusal = Owner::try_attach(store.clone(), 1).await.err();
        assert_eq!(refusal, Some(AttachError::Superseded { stored: Generation(5) }));
        Owner::attach(store.clone(), 6).await;
        Owner::attach(store, 7).await;
    }
}

#[tokio::test(start_paused = true)]
async fn old_markers_go_and_the_newest_stays() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    let mut owner = Owner::attach(bucket.store(), 2).await;
    let (deleter, _running) = start_deleter(&owner.store);
    for sequence in 3..=100 {
        deleter.enqueue(owner.commit(Edit::default()).await.unwrap(), |_| ()).done().await;
        let mut markers = markers(&bucket);
        markers.retain(|key| key != "floors/t/1-2"); // That is the seal.
        assert!(markers.remove(0).contains("origin"));
        assert!(markers.len() <= 34 && markers.contains(&format!("floors/t/2-{sequence}")));
    }
    owner.committer.sweeper().sweep().await.unwrap();
    assert_eq!(bucket.plain_keys()[..3], ["floors/t/0-origin-0", "floors/t/2-100", INDEX]);
}

fn is_marker_put(request: &Logged) -> bool {
    request.kind == Kind::Put && request.key.starts_with("floors/")
}

#[tokio::test(start_paused = true)]
async fn a_commit_on_a_root_that_is_put_back_after_a_takeover_is_not_confirmed() {
    let bucket = TestBucket::new(1);
    let (mut owner, earlier) = (Owner::attach(bucket.store(), 1).await, bucket.version(INDEX));
    Owner::attach(bucket.store(), 2).await;
    bucket.restore(INDEX, earlier);
    let fenced = CommitError::Fenced { stored: Generation(2), deleted: false };
    assert_eq!(owner.commit(Edit::default()).await.err(), Some(fenced));
}

/// Two attaches in a row die after the given numbers of requests, and the owner's marker lands last.
#[tokio::test(start_paused = true)]
async fn a_commit_whose_marker_is_late_is_confirmed_only_if_its_successors_have_it() {
    let crashes = (0..8).flat_map(|first| (0..10).map(move |second| [first, second]));
    for (crashes, is_put_back) in crashes.flat_map(|it| [(it, true), (it, false)]) {
        let bucket = TestBucket::new(1);
        let slow = bucket.client();
        let (mut owner, earlier) = (Owner::attach(slow.store(), 1).await, bucket.version(INDEX));
        let (edit, marker) = (owner.plan_flush(1).await, slow.hold(is_marker_put));
        let take_over = async {
            marker.caught(1).await;
            if is_put_back {
                bucket.restore(INDEX, earlier);
            }
            for (generation, requests) in (2..).zip(crashes) {
                let doomed = bucket.client();
                doomed.crash_after(requests);
                let attach = Owner::attach(doomed.store(), generation);
                tokio::select! { biased; () = doomed.crashed() => {}, _ = attach => {} }
            }
            let successor = Owner::attach(bucket.store(), 4).await;
            marker.release();
            successor
        };
        let (committed, successor) = tokio::join!(owner.commit(edit), take_over);
        assert_eq!(successor.durable() == 0, is_put_back);
        assert!(!is_put_back || committed.is_err(), "durable log was lost: {crashes:?}");
        Owner::attach(bucket.store(), 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_attaches_that_replace_the_same_root_only_one_succeeds() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    let (earlier, slow) = (bucket.version(INDEX), bucket.client());
    let marker = slow.hold(|it| it.key == "floors/t/2-1");
    let take_over = async {
        marker.caught(1).await;
        bucket.restore(INDEX, earlier);
        Owner::attach(bucket.store(), 3).await;
        marker.release();
    };
    let (first, ()) = tokio::join!(Owner::try_attach(slow.store(), 2), take_over);
    assert_eq!(first.err(), Some(AttachError::Superseded { stored: Generation(3) }));
}

#[tokio::test(start_paused = true)]
async fn a_marker_that_lands_after_an_accepted_rollback_raises_no_second_alarm() {
    let bucket = TestBucket::new(1);
    let slow = bucket.client();
    let (mut owner, earlier) = (Owner::attach(slow.store(), 1).await, bucket.version(INDEX));
    owner.flush(1).await;
    let marker = slow.hold(is_marker_put);
    let accept = async {
        marker.caught(1).await;
        bucket.restore(INDEX, earlier);
        let store = bucket.store();
        store.floors().expect(&tenant(), Generation(2), None);
        Owner::attach(store, 2).await;
        marker.release();
    };
    _ = tokio::join!(owner.commit(Edit::default()), accept);
    Owner::attach(bucket.store(), 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_floor_of_an_earlier_run_is_handed_on_only_until_it_has_been_reported() {
    let (store, floor) = (TestBucket::new(1).store(), (Generation(3), 7).into());
    let (floors, all) = (store.floors(), [(tenant(), floor)]);
    floors.recall(&tenant(), floor);
    floors.report_again();
    assert_eq!(floors.to_hand_on(), all);
    floors.reported(&all);
    assert_eq!(floors.to_hand_on(), []);
    floors.expect(&tenant(), Generation(4), Some(floor));
    assert_eq!(floors.to_hand_on(), all);
}
