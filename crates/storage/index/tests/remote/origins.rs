//! A floor from a note refuses every rollback of its own name, and no tenant that a restore made room for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::TestBucket;
use tidewell_index::{
    AttachError, DeleteError, Expect, Store, StoreOptions, attach, delete_tenant,
    delete_unreadable, identify_with_objects, keys, purge,
};
use tidewell_types::{Floor, Generation, Incarnation};

use crate::owner::{Owner, tenant};

/// What the owner leaves in its note after a commit.
async fn noted_by(bucket: &Arc<TestBucket>, generation: u64) -> Vec<Floor> {
    let mut owner = Owner::attach(bucket.store(), generation).await;
    owner.flush(1).await;
    note_of(&owner.store)
}

fn note_of(store: &Store) -> Vec<Floor> {
    store.floors().to_hand_on().into_iter().map(|(_, floor)| floor).collect()
}

fn told(bucket: &Arc<TestBucket>, generation: u64, floors: &[Floor]) -> Store {
    let store = bucket.store();
    floors
        .iter()
        .for_each(|&it| store.floors().expect(&tenant(), Generation(generation), Some(it)));
    store
}

async fn refusal(
    bucket: &Arc<TestBucket>,
    generation: u64,
    floors: &[Floor],
) -> Option<AttachError> {
    Owner::try_attach(told(bucket, generation, floors), generation).await.err()
}

fn is_alarm(refusal: Option<AttachError>) -> bool {
    matches!(refusal, Some(AttachError::RolledBack { .. }))
}

#[tokio::test(start_paused = true)]
async fn a_new_tenant_goes_above_the_noted_floor_of_a_name_that_was_taken_out_of_the_bucket() {
    for is_of_an_earlier_version in [false, true] {
        let bucket = TestBucket::new(1);
        noted_by(&bucket, 1).await;
        if is_of_an_earlier_version {
            let markers = bucket.keys().into_iter().filter(|key| key.starts_with(keys::FLOORS));
            markers.for_each(|key| bucket.lose(&key));
        }
        let noted = noted_by(&bucket, 7).await;
        bucket.keys().iter().for_each(|key| bucket.lose(key));
        noted_by(&bucket, 1).await;
        let stored = Generation(7);
        assert_eq!(refusal(&bucket, 2, &noted).await, Some(AttachError::Superseded { stored }));
        assert_eq!(refusal(&bucket, 8, &noted).await, None);
        assert_eq!(Owner::attach(bucket.store(), 9).await.durable(), 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_floor_that_a_running_server_has_reported_holds_whatever_the_origin() {
    let bucket = TestBucket::new(1);
    let owner = Owner::attach(bucket.store(), 7).await;
    bucket.keys().iter().for_each(|key| bucket.lose(key));
    noted_by(&bucket, 1).await;
    let reported = Vec::from_iter(owner.store.floors().unreported(1).into_iter().map(|it| it.1));
    assert!(is_alarm(refusal(&bucket, 8, &reported).await));
}

#[tokio::test(start_paused = true)]
async fn a_later_tenants_note_refuses_a_whole_backup_of_an_earlier_one() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    let backup = Vec::from_iter(bucket.keys().into_iter().map(|key| (bucket.object(&key), key)));
    let (store, name) = (bucket.store(), tenant());
    let tombstone = delete_tenant(&store, &name, Incarnation(1), Generation(2)).await.unwrap();
    purge(&store, &tombstone).await;
    let noted = noted_by(&bucket, 3).await;
    assert!(noted.iter().all(|floor| floor.origin.is_some()));

    bucket.keys().iter().for_each(|key| bucket.lose(key));
    backup.into_iter().for_each(|(body, key)| bucket.plant(&key, body.unwrap()));
    assert!(is_alarm(refusal(&bucket, 4, &noted).await));
}

#[tokio::test(start_paused = true)]
async fn an_origin_that_a_beaten_creation_writes_late_weakens_no_note() {
    for late in [1, u64::MAX] {
        let bucket = TestBucket::new(1);
        let before = noted_by(&bucket, 1).await;
        let (backup, earlier) = (bucket.keys(), bucket.object("indexes/t").unwrap());
        bucket.plant(&keys::origin(&tenant(), late), "\n");
        assert_eq!(refusal(&bucket, 2, &before).await, None);
        let after = noted_by(&bucket, 3).await;

        bucket.keys().iter().filter(|key| !backup.contains(key)).for_each(|key| bucket.lose(key));
        bucket.plant("indexes/t", earlier);
        assert!(is_alarm(refusal(&bucket, 4, &after).await));
    }
}

#[tokio::test(start_paused = true)]
async fn force_spares_a_sound_tenant_whether_a_noted_floor_is_its_own_or_not() {
    let bucket = TestBucket::new(1);
    let foreign = noted_by(&bucket, 7).await;
    bucket.keys().iter().for_each(|key| bucket.lose(key));
    for noted in [noted_by(&bucket, 1).await, foreign] {
        let (store, name, permission) =
            (told(&bucket, 8, &noted), tenant(), async { Ok::<_, ()>(()) });
        let deleted = delete_unreadable(&store, &name, None, Generation(8), permission).await;
        assert!(matches!(deleted, Ok(Err(DeleteError::Spared { .. }))), "{deleted:?}");
    }
}

/// The new tenant's floor comes from a report or from a note, before or after the higher one of the old.
#[tokio::test(start_paused = true)]
async fn a_floor_of_another_origin_hides_no_rollback_from_an_attach_or_a_forced_deletion() {
    for case in 0..4 {
        let bucket = TestBucket::new(1);
        let mut floors = noted_by(&bucket, 7).await;
        bucket.keys().iter().for_each(|key| bucket.lose(key));
        noted_by(&bucket, 1).await;
        let (backup, earlier) = (bucket.keys(), bucket.object("indexes/t").unwrap());
        let own = noted_by(&bucket, 2).await[0];
        floors.insert(case % 2, if case < 2 { own } else { own.without_origin() });
        bucket.keys().iter().filter(|key| !backup.contains(key)).for_each(|key| bucket.lose(key));
        bucket.plant("indexes/t", earlier);

        // A server that has been told both hands both on.
        let store = told(&bucket, 8, &floors);
        store.floors().report_again();
        let reported = store.floors().unreported(1).into_iter().map(|it| it.1).collect();
        for floors in [floors, note_of(&store), reported] {
            assert!(is_alarm(refusal(&bucket, 8, &floors).await), "{floors:?}");
        }
        let permission = async { Ok::<_, ()>(()) };
        let deleted = delete_unreadable(&store, &tenant(), None, Generation(8), permission).await;
        assert!(matches!(deleted, Ok(Ok(_))), "{deleted:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_note_of_a_name_whose_first_creations_raced_does_not_refuse_a_new_tenant() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    bucket.plant(&keys::origin(&tenant(), 1), "\n");
    let noted = noted_by(&bucket, 7).await;
    bucket.keys().iter().for_each(|key| bucket.lose(key));
    noted_by(&bucket, 1).await;
    assert!(!is_alarm(refusal(&bucket, 8, &noted).await), "the new tenant is refused");
}

/// Given up: the tenants are created in the same second, so the bucket and the note are just as they are
/// when a late note meets a new tenant.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the earlier tenant is served")]
async fn a_note_shows_a_second_restore_that_brings_an_earlier_tenant_back() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    let backup = Vec::from_iter(bucket.keys().into_iter().map(|key| (bucket.object(&key), key)));
    bucket.keys().iter().for_each(|key| bucket.lose(key));
    noted_by(&bucket, 1).await;
    let noted = noted_by(&bucket, 2).await;
    bucket.keys().iter().for_each(|key| bucket.lose(key));
    backup.into_iter().for_each(|(body, key)| bucket.plant(&key, body.unwrap()));
    assert!(is_alarm(refusal(&bucket, 3, &noted).await), "the earlier tenant is served");
}

const HOUR_SECONDS: i64 = 3600;

/// Takes every key out of the bucket, moves both clocks by `seconds`, and returns what was there.
fn remove_all(bucket: &TestBucket, seconds: i64) -> Vec<(Bytes, String)> {
    let all = Vec::from_iter(bucket.keys().into_iter().map(|it| (bucket.object(&it).unwrap(), it)));
    all.iter().for_each(|(_, key)| bucket.lose(key));
    bucket.set_clock(bucket.seconds().saturating_add_signed(seconds));
    all
}

fn put_back(bucket: &TestBucket, backup: Vec<(Bytes, String)>) {
    backup.into_iter().for_each(|(body, key)| bucket.plant(&key, body));
}

/// The first tenant is back, and had got to `generation`. Returns the second's note and its report.
async fn restore_twice(bucket: &Arc<TestBucket>, generation: u64) -> [Vec<Floor>; 2] {
    noted_by(bucket, 1).await;
    noted_by(bucket, generation).await;
    let backup = remove_all(bucket, HOUR_SECONDS);
    noted_by(bucket, 1).await;
    let Owner { store, .. } = Owner::attach(bucket.store(), 3).await;
    remove_all(bucket, HOUR_SECONDS);
    put_back(bucket, backup);
    [note_of(&store), store.floors().unreported(1).into_iter().map(|it| it.1).collect()]
}

#[tokio::test(start_paused = true)]
async fn an_earlier_tenant_that_is_brought_back_is_refused_until_that_is_accepted() {
    for (generation, source) in [(2, 0), (2, 1), (7, 0), (7, 1)] {
        let bucket = TestBucket::new(1);
        let floors = &restore_twice(&bucket, generation).await[source];
        assert!(is_alarm(refusal(&bucket, 8, floors).await), "the earlier tenant is served");

        let accept = async |generation| {
            let store = told(&bucket, generation, floors);
            store.floors().expect(&tenant(), Generation(generation), None);
            Owner::try_attach(store, generation).await.err()
        };
        let Some(AttachError::Superseded { stored }) = accept(9).await else { panic!() };
        assert_eq!(accept(stored.0 + 1).await, None);
        assert_eq!(refusal(&bucket, stored.0 + 2, floors).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn the_note_of_an_earlier_tenant_that_was_accepted_refuses_a_restore_of_the_later_one() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    let earlier = remove_all(&bucket, HOUR_SECONDS);
    let floors = noted_by(&bucket, 1).await;
    let later = remove_all(&bucket, HOUR_SECONDS);
    put_back(&bucket, earlier);
    let store = told(&bucket, 2, &floors);
    let Some(AttachError::RolledBack { floor, .. }) = refusal(&bucket, 2, &floors).await else {
        panic!()
    };
    let accepted = floor.generation.0 + 1;
    store.floors().expect(&tenant(), Generation(accepted), None);
    let noted = note_of(&Owner::attach(store, accepted).await.store);

    remove_all(&bucket, HOUR_SECONDS);
    put_back(&bucket, later);
    assert!(is_alarm(refusal(&bucket, accepted + 1, &noted).await), "the later tenant is served");
}

/// Given up: the note is just like that of an earlier tenant which has been accepted.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the new tenant is refused")]
async fn a_late_note_refuses_no_tenant_although_a_clock_was_ahead_at_a_forced_deletion() {
    let bucket = TestBucket::new(1);
    let ahead = bucket.seconds().saturating_add_signed(2 * HOUR_SECONDS);
    let noted = noted_by(&bucket, ahead * 1000 + 1).await;
    remove_all(&bucket, HOUR_SECONDS);
    noted_by(&bucket, 1).await;
    let refusal = refusal(&bucket, ahead * 1000 + 2, &noted).await;
    assert!(!is_alarm(refusal), "the new tenant is refused");
}

#[tokio::test(start_paused = true)]
async fn force_frees_the_name_of_an_earlier_tenant_that_is_brought_back() {
    for clock_error_seconds in [0, -24 * HOUR_SECONDS] {
        let bucket = TestBucket::new(1);
        let [_, floors] = restore_twice(&bucket, 7).await;
        bucket.set_clock(bucket.seconds().saturating_add_signed(clock_error_seconds));
        let (store, permission) = (told(&bucket, 8, &floors), async { Ok::<_, ()>(()) });
        let deleted = delete_unreadable(&store, &tenant(), None, Generation(8), permission).await;
        let generation = deleted.unwrap().unwrap().generation().0;
        assert_eq!(refusal(&bucket, generation + 1, &floors).await, None);
    }
}

/// One clock is wrong at each creation, so as to make the first tenant seem the later.
#[tokio::test(start_paused = true)]
async fn no_single_wrong_clock_lets_a_late_note_refuse_a_new_tenant() {
    for (is_the_stores, error_seconds) in [(false, 60), (true, 60), (false, 9000), (true, 9000)] {
        let (bucket, mut notes) = (TestBucket::new(1), Vec::new());
        let now = bucket.seconds();
        for (generation, wrong) in [(7, now + error_seconds), (1, now - error_seconds)] {
            let (local, remote) = if is_the_stores { (now, wrong) } else { (wrong, now) };
            remove_all(&bucket, 0);
            bucket.set_clock(remote);
            let options = StoreOptions {
                wall_clock: Arc::new(move || std::time::Duration::from_secs(local)),
                ..bucket.options()
            };
            let owner = Owner::attach(Store::new(bucket.clone(), options), generation).await;
            notes.extend(note_of(&owner.store));
        }
        assert_eq!(refusal(&bucket, 8, &notes).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_creation_that_knows_of_an_earlier_origin_is_not_dated_before_it() {
    let bucket = TestBucket::new(1);
    let noted = noted_by(&bucket, 1).await;
    remove_all(&bucket, -HOUR_SECONDS);
    assert_eq!(refusal(&bucket, 2, &noted).await, None);
    assert_eq!(refusal(&bucket, 3, &noted).await, None);
}

async fn judge_a_late_note(seconds_between_creations: i64) {
    let bucket = TestBucket::new(1);
    let noted = noted_by(&bucket, 7).await;
    remove_all(&bucket, seconds_between_creations);
    noted_by(&bucket, 1).await;
    assert_eq!(refusal(&bucket, 8, &noted).await, None, "the new tenant is refused");
}

#[tokio::test(start_paused = true)]
async fn a_note_of_an_earlier_origin_refuses_no_tenant() {
    judge_a_late_note(HOUR_SECONDS).await;
}

/// Given up: the bucket and the note are just as they are after a second restore with right clocks.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the new tenant is refused")]
async fn a_late_note_refuses_no_tenant_although_both_clocks_were_wrong() {
    judge_a_late_note(-HOUR_SECONDS).await;
}

#[tokio::test(start_paused = true)]
async fn an_earlier_tenant_that_is_copied_over_a_new_one_is_refused() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    noted_by(&bucket, 7).await;
    let backup = remove_all(&bucket, HOUR_SECONDS);
    let noted = noted_by(&bucket, 1).await;
    put_back(&bucket, backup);
    assert!(is_alarm(refusal(&bucket, 8, &noted).await), "the earlier tenant is served");
}

/// No floor is left outside the bucket, and the second tenant is created `seconds` after the first.
async fn copy_over(seconds: i64, are_dated: bool) -> Arc<TestBucket> {
    let bucket = TestBucket::new(1);
    let create = async || {
        let local = bucket.seconds() + if are_dated { 0 } else { 9000 };
        let options = StoreOptions {
            wall_clock: Arc::new(move || std::time::Duration::from_secs(local)),
            ..bucket.options()
        };
        Owner::attach(Store::new(bucket.clone(), options), 1).await.flush(1).await;
    };
    create().await;
    noted_by(&bucket, 7).await;
    let backup = remove_all(&bucket, seconds);
    create().await;
    put_back(&bucket, backup);
    bucket
}

#[tokio::test(start_paused = true)]
async fn a_copy_over_a_new_tenant_is_refused_whatever_the_clocks_until_it_is_accepted() {
    for (seconds, are_dated) in [(HOUR_SECONDS, true), (0, true), (-HOUR_SECONDS, true), (0, false)]
    {
        let bucket = copy_over(seconds, are_dated).await;
        assert!(is_alarm(refusal(&bucket, 8, &[]).await), "the earlier tenant is served");

        let accept = async |generation| {
            let store = bucket.store();
            store.floors().expect(&tenant(), Generation(generation), None);
            Owner::try_attach(store, generation).await.err()
        };
        let Some(AttachError::Superseded { stored }) = accept(9).await else { panic!() };
        assert_eq!(accept(stored.0 + 1).await, None);
        assert_eq!(refusal(&bucket, stored.0 + 2, &[]).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn force_frees_a_name_whose_tenants_are_mixed() {
    let bucket = copy_over(HOUR_SECONDS, true).await;
    bucket.set_clock(bucket.seconds() - 24 * 3600);
    let (store, permission) = (bucket.store(), async { Ok::<_, ()>(()) });
    let deleted = delete_unreadable(&store, &tenant(), None, Generation(8), permission).await;
    let generation = deleted.unwrap().unwrap().generation().0;
    assert_eq!(
        identify_with_objects(&store, &tenant(), &<_>::default()).await.unwrap().incarnation,
        None
    );
    assert_eq!(refusal(&bucket, generation + 1, &[]).await, None);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_tenants_tombstone_that_is_copied_over_a_new_one_does_not_deny_it() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    let (store, name) = (bucket.store(), tenant());
    let tombstone = delete_tenant(&store, &name, Incarnation(1), Generation(2)).await.unwrap();
    purge(&store, &tombstone).await;
    let backup = remove_all(&bucket, HOUR_SECONDS);
    noted_by(&bucket, 1).await;
    put_back(&bucket, backup);
    let found = identify_with_objects(&bucket.store(), &name, &<_>::default()).await.unwrap();
    assert_eq!(found.incarnation, Some(Incarnation(1)));
    let expect = Expect::Existing(Incarnation(1));
    assert!(is_alarm(attach(&bucket.store(), &name, Generation(3), expect).await.err()));
}

#[tokio::test(start_paused = true)]
async fn creations_that_race_raise_no_alarm() {
    let mut has_raced = false;
    for seed in 0..50 {
        let bucket = TestBucket::new(seed);
        let create = async |generation, delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Owner::try_attach(bucket.store(), generation).await.err()
        };
        let (first, second) = tokio::join!(create(1, 0), create(2, seed / 2));
        assert!(!is_alarm(first) && !is_alarm(second));
        assert_eq!(refusal(&bucket, 3, &[]).await, None);
        has_raced |= bucket.keys().iter().filter_map(|key| keys::parse_origin(key)).count() > 1;
    }
    assert!(has_raced);
}

/// Given up: an origin that is not marked as sole is also what a creation that lost a race leaves.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the earlier tenant is served")]
async fn a_copy_of_a_backup_that_an_earlier_version_wrote_is_refused_too() {
    let bucket = TestBucket::new(1);
    noted_by(&bucket, 1).await;
    noted_by(&bucket, 7).await;
    let origin = bucket.keys().into_iter().find(|key| keys::parse_origin(key).is_some());
    bucket.plant(&origin.unwrap(), "\n");
    let backup = remove_all(&bucket, HOUR_SECONDS);
    let noted = noted_by(&bucket, 1).await;
    put_back(&bucket, backup);
    assert!(is_alarm(refusal(&bucket, 8, &noted).await), "the earlier tenant is served");
}

/// Given up: a floor in an order has no origin, and the note may be all that is left of it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the new tenant is refused")]
async fn a_note_of_an_attach_that_never_succeeded_does_not_refuse_a_new_tenant() {
    let bucket = TestBucket::new(1);
    let ordered = noted_by(&bucket, 7).await[0].without_origin();
    let noted = note_of(&told(&bucket, 8, &[ordered]));
    remove_all(&bucket, HOUR_SECONDS);
    noted_by(&bucket, 1).await;
    assert!(!is_alarm(refusal(&bucket, 9, &noted).await), "the new tenant is refused");
}

#[tokio::test(start_paused = true)]
async fn an_earlier_tenants_tombstone_that_is_copied_over_a_new_one_confirms_no_deletion() {
    let (bucket, name) = (TestBucket::new(1), tenant());
    let delete =
        async || delete_tenant(&bucket.store(), &name, Incarnation(1), Generation(2)).await;
    noted_by(&bucket, 1).await;
    delete().await.unwrap();
    let backup = remove_all(&bucket, HOUR_SECONDS);
    noted_by(&bucket, 1).await;
    put_back(&bucket, backup);
    assert_eq!(delete().await, Err(DeleteError::Superseded { stored: Generation(2) }));
}

#[tokio::test(start_paused = true)]
async fn a_late_put_of_an_origin_leaves_its_mark_alone() {
    let (bucket, is_first) = (TestBucket::new(1), AtomicBool::new(true));
    let held = bucket.hold(move |request| {
        keys::parse_origin(&request.key).is_some() && is_first.swap(false, Ordering::Relaxed)
    });
    noted_by(&bucket, 1).await;
    assert_eq!(held.count(), 1);
    held.release();
    let origin = bucket.keys().into_iter().find(|key| keys::parse_origin(key).is_some());
    assert_eq!(bucket.object(&origin.unwrap()).unwrap(), "sole\n");
}
