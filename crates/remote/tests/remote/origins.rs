//! A floor from a note refuses every rollback of its own name, and no tenant that a restore made room for.

use std::sync::Arc;

use tidewell_remote::testing::TestBucket;
use tidewell_remote::{
    AttachError, DeleteError, Store, delete_tenant, delete_unreadable, keys, purge,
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

/// Given up: the bucket and the note are just as they are when a late note meets a new tenant.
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
