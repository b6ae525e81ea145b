//! A bucket that has gone back is noticed, and only force gives up what it has lost.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tidewell_index::testing::{Kind, Logged, TestBucket};
use tidewell_index::{
    AttachError, AttachOptions, Force, Index, Ownership, TenantChange, attach,
    find_newest_undamaged, keys, lookup, read_index_at,
};
use tidewell_types::{Generation, IndexState, Receipt};

use crate::owner::{
    Backup, Owner, PAST_THE_DELAY, assert_tidy, attach_with, delete, force, head, restore_of,
    start_deleter, tenant, until_caught,
};

/// Neither a lookup nor an attach accepts the name, and neither writes anything.
async fn assert_corrupt(bucket: &Arc<TestBucket>, receipts: &[Receipt]) {
    bucket.take_log();
    assert!(head(bucket, receipts).await.unwrap_err().is_damage());
    let refusal = attach_with(&bucket.store(), u64::MAX, receipts).await.err();
    assert!(matches!(refusal, Some(AttachError::Corrupt(_))), "{refusal:?}");
    assert!(!bucket.take_log().iter().any(Logged::is_write));
}

async fn newest_undamaged(bucket: &Arc<TestBucket>) -> Index {
    let number = find_newest_undamaged(&bucket.store(), &tenant()).await.unwrap();
    read_index_at(&bucket.store(), &tenant(), number).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_search_for_an_undamaged_index_reads_many_at_once_and_finds_the_newest() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    for _ in 0..40 {
        owner.flush_inline().await;
    }
    let numbers = bucket.index_numbers(&tenant());
    numbers[10..].iter().for_each(|&it| bucket.plant(&keys::index(&tenant(), it), "damaged"));
    let slow = bucket.hold(|it| it.kind == Kind::Get);
    bucket.take_log();
    let mut search = pin!(newest_undamaged(&bucket));
    assert!(tokio::time::timeout(Duration::from_millis(1), &mut search).await.is_err());
    assert!(bucket.take_log().iter().filter(|it| it.kind == Kind::Get).count() >= 16);
    slow.release();
    assert_eq!(search.await.header().number, numbers[9]);
}

/// A tenant at position 10, and the receipt of a lost commit of position 20.
async fn rolled_back(bucket: &Arc<TestBucket>) -> Receipt {
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush_inline().await;
    owner.flush_inline().await;
    bucket.lose(&bucket.head_key(&tenant()));
    owner.receipt()
}

#[tokio::test(start_paused = true)]
async fn rule_10_an_object_of_a_later_generation_than_the_head_means_corrupt() {
    for was_deleted in [false, true] {
        let bucket = TestBucket::new(1);
        let first = Owner::attach(bucket.store(), 1).await.receipt();
        if was_deleted {
            delete(&bucket.store(), 2, None).await;
        }
        let earlier = bucket.index_numbers(&tenant()).len();
        Owner::attach(bucket.store(), 3).await.flush(1).await;
        for kept in [earlier, 0] {
            for &number in &bucket.index_numbers(&tenant())[kept..] {
                bucket.lose(&keys::index(&tenant(), number));
            }
            assert_corrupt(&bucket, &[]).await;
            if was_deleted {
                assert_corrupt(&bucket, &[first]).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_name_that_has_lost_all_but_its_name_key_is_corrupt_until_it_is_forced() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush_inline().await;
    for number in bucket.index_numbers(&tenant()) {
        bucket.lose(&keys::index(&tenant(), number));
    }
    assert_corrupt(&bucket, &[]).await;

    let attached = force(&bucket.store(), 1000 * bucket.seconds(), &[]).await.unwrap();
    attached.change(TenantChange::Delete { grace: None }, None).await.unwrap();
    assert_eq!(head(&bucket, &[]).await.unwrap().state, IndexState::Tombstone);
}

#[tokio::test(start_paused = true)]
async fn rule_10_a_creation_between_a_lookups_listing_and_its_name_key_raises_no_alarm() {
    let bucket = TestBucket::new(1);
    let reader = bucket.client();
    let name_key = reader.hold(|it| it.kind == Kind::Get && it.key == "indexes/t");
    let mut looking = pin!(async { lookup(&reader.store(), &tenant(), &[]).await });
    until_caught(&name_key, &mut looking).await;
    Owner::attach(bucket.store(), 1).await;
    name_key.release();
    assert_eq!(looking.await.unwrap().head, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn rule_10_the_objects_of_a_new_owner_raise_no_alarm() {
    let bucket = TestBucket::new(1);
    let reader = bucket.client();
    let listing = reader.hold(|request| request.key == "objects/t/");
    let mut looking = pin!(head(&reader, &[]));
    until_caught(&listing, &mut looking).await;
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    listing.release();
    assert_eq!(looking.await.unwrap().state, IndexState::Live);
}

#[tokio::test(start_paused = true)]
async fn rule_13_a_receipt_is_replaced_only_by_a_later_one_of_its_attachment() {
    let mut owner = Owner::attach(TestBucket::new(1).store(), 1).await;
    let mut namesake = Owner::attach(TestBucket::new(2).store(), 1).await;
    let earlier = owner.receipt();
    owner.flush(1).await;
    namesake.flush(1).await;
    assert!(owner.receipt().replaces(&earlier));
    assert!(!earlier.replaces(&owner.receipt()) && !namesake.receipt().replaces(&earlier));
}

#[tokio::test(start_paused = true)]
async fn rule_14_a_restore_that_deletes_keys_is_noticed_by_any_receipt_of_what_it_lost() {
    let bucket = TestBucket::new(1);
    let mut backups = vec![Backup::of(&bucket)];
    let mut receipts = Vec::new();
    let mut note = || {
        receipts.push(bucket.head_of(&tenant()).receipt());
        backups.push(Backup::of(&bucket));
    };
    // The name goes through three tenants, so some of the restores bring an earlier tenant back.
    for generation in 1..=8 {
        if generation % 3 == 0 {
            delete(&bucket.store(), generation, None).await.sweeper().purge().await.unwrap();
        } else {
            let mut owner = Owner::attach(bucket.store(), generation).await;
            note();
            owner.flush_inline().await;
        }
        note();
    }
    for (kept, backup) in backups.iter().enumerate() {
        backup.set_back(&bucket);
        assert!(lookup(&bucket.store(), &tenant(), &receipts[..kept]).await.unwrap().head.is_ok());
        for &lost in &receipts[kept..] {
            assert_corrupt(&bucket, &[lost]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rule_14_a_receipt_is_judged_rightly_however_late_it_comes() {
    let bucket = TestBucket::new(1);
    let lost = rolled_back(&bucket).await;
    let mut sound = vec![Receipt { number: lost.number - 1, ..lost }];
    for generation in 2..100 {
        let mut owner = Owner::attach(bucket.store(), generation).await;
        owner.flush_inline().await;
        let checker = owner.committer.head_checker();
        assert_eq!(checker.judge(&sound).await, Ok(Ownership::Current));
        assert!(matches!(checker.judge(&[lost]).await, Ok(Ownership::Corrupt(_))));
        sound.push(owner.receipt());
    }
    assert!(head(&bucket, &sound).await.is_ok());
    sound.push(lost);
    assert_corrupt(&bucket, &sound).await;
}

#[tokio::test(start_paused = true)]
async fn rule_14_another_history_with_the_same_generations_and_numbers_does_not_pass() {
    let bucket = TestBucket::new(1);
    let empty = Backup::of(&bucket);
    let first = Owner::attach(bucket.store(), 1).await.receipt();
    empty.set_back(&bucket);
    Owner::attach(bucket.store(), 1).await.flush(1).await;
    assert_corrupt(&bucket, &[first]).await;
}

#[tokio::test(start_paused = true)]
async fn rule_14_a_successors_receipt_means_fenced_and_not_corrupt() {
    let bucket = TestBucket::new(1);
    let checker = Owner::attach(bucket.store(), 1).await.committer.head_checker();
    let later = Owner::attach(bucket.store(), 2).await.receipt();
    assert_eq!(checker.judge(&[later]).await, Ok(Ownership::Fenced { stored: Generation(2) }));
}

#[tokio::test(start_paused = true)]
async fn rule_15_a_forced_deletion_ends_corrupt_and_voids_only_earlier_receipts() {
    for damage in ["gone back", "unreadable", "all indexes lost"] {
        let bucket = TestBucket::new(1);
        let lost = [rolled_back(&bucket).await];
        bucket.plant("objects/t/1/5-0", "a layer of a lost generation");
        match damage {
            "unreadable" => bucket.plant(&bucket.head_key(&tenant()), "garbage"),
            "all indexes lost" => {
                (1..9).for_each(|number| bucket.lose(&keys::index(&tenant(), number)))
            }
            _ => {}
        }
        let now_ms = 1000 * bucket.seconds();
        let Err(AttachError::Superseded { stored }) = force(&bucket.store(), 6, &lost).await else {
            panic!("{damage}: a generation that may have been used was accepted");
        };
        assert!(stored.0 >= now_ms);
        // A forced attach that makes no commit voids nothing.
        drop(force(&bucket.store(), now_ms, &lost).await.unwrap());
        assert_corrupt(&bucket, &[]).await;

        let attached = force(&bucket.store(), now_ms + 1, &lost).await.unwrap();
        assert!(!attached.replaced_released(), "{damage}");
        let tombstone = attached.change(TenantChange::Delete { grace: None }, None).await.unwrap();
        assert!(tombstone.index().version() > now_ms);
        tombstone.sweeper().purge().await.unwrap();
        assert_tidy(&bucket);
        assert_eq!(head(&bucket, &lost).await.unwrap().state, IndexState::Tombstone);

        let mut owner = Owner::attach(bucket.store(), now_ms + 2).await;
        owner.flush_inline().await;
        assert!(head(&bucket, &lost).await.is_ok());
        bucket.lose(&bucket.head_key(&tenant()));
        assert_corrupt(&bucket, &[owner.receipt()]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rule_15_a_forced_restore_goes_on_from_what_is_left_as_a_new_incarnation() {
    let bucket = TestBucket::new(1);
    let lost = [rolled_back(&bucket).await];
    let now_ms = 1000 * bucket.seconds();
    let attached = force(&bucket.store(), now_ms, &lost).await.unwrap();
    let newest = newest_undamaged(&bucket).await;
    let restored = attached.change(restore_of(&bucket, newest), None).await.unwrap();
    restored.sweeper().purge().await.unwrap();
    let header = head(&bucket, &lost).await.unwrap();
    assert_eq!((header.durable().lsn.0, header.incarnation.0), (10, now_ms));
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn rule_16_a_forced_change_is_refused_once_the_lost_objects_are_back() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let receipts = [Owner::attach(bucket.store(), 1).await.receipt()];
    let backup = Backup::of(&bucket);
    bucket.plant(&bucket.head_key(&tenant()), "garbage");
    let etag = lookup(&store, &tenant(), &receipts).await.unwrap().etag;
    backup.copy_over(&bucket);
    let options =
        AttachOptions { force: Some(Force { etag: etag.as_deref() }), ..AttachOptions::default() };
    let late = attach(&store, &tenant(), Generation(1000 * bucket.seconds()), options).await;
    assert_eq!(late.err(), Some(AttachError::HeadChanged));
    assert_eq!(head(&bucket, &receipts).await.unwrap().receipt(), receipts[0]);
}

#[tokio::test(start_paused = true)]
async fn rule_15_late_deletions_and_commits_of_a_lost_history_spare_the_restored_tenant() {
    let bucket = TestBucket::new(1);
    let process = bucket.client();
    let mut former = Owner::attach(process.store(), 1).await;
    let (deleter, _running) = start_deleter(&former.store);
    former.flush(1).await;
    let backup = Backup::of(&bucket);
    let deletions = process.hold(|request| request.kind == Kind::Delete);
    for _ in 0..10 {
        deleter.enqueue(former.flush(1).await, |_| {});
    }
    deletions.caught(1).await;
    backup.set_back(&bucket);

    let store = bucket.store();
    let attached = force(&store, 1000 * bucket.seconds(), &[former.receipt()]).await.unwrap();
    let restore = restore_of(&bucket, newest_undamaged(&bucket).await);
    let mut owner = Owner { store, committer: attached.change(restore, None).await.unwrap() };
    owner.flush_inline().await;
    deletions.release();
    former.flush_inline().await;
    tokio::time::sleep(PAST_THE_DELAY).await;
    assert_eq!(head(&bucket, &[owner.receipt()]).await.unwrap().receipt(), owner.receipt());
    owner.committer.sweeper().purge().await.unwrap();
    assert_tidy(&bucket);
}

#[tokio::test(start_paused = true)]
async fn rule_15_a_forced_restore_that_crashes_at_any_point_can_be_repeated() {
    for requests in 0.. {
        let bucket = TestBucket::new(1);
        let lost = [rolled_back(&bucket).await];
        let restore = async |process: &Arc<TestBucket>, generation| {
            let etag = lookup(&bucket.store(), &tenant(), &lost).await.unwrap().etag;
            let force = Some(Force { etag: etag.as_deref() });
            let options = AttachOptions { receipts: &lost, force, ..AttachOptions::default() };
            let attached =
                attach(&process.store(), &tenant(), Generation(generation), options).await;
            let newest = newest_undamaged(&bucket).await;
            attached.unwrap().change(restore_of(process, newest), None).await.unwrap();
        };
        let process = bucket.client();
        process.crash_after(requests);
        let now_ms = 1000 * bucket.seconds();
        tokio::select! {
            () = process.crashed() => {}
            () = restore(&process, now_ms) => break,
        }
        restore(&bucket, now_ms + 1).await;
        assert_eq!(head(&bucket, &lost).await.unwrap().durable().lsn.0, 10);
        assert_eq!(bucket.dangling(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_lost_attach_index_is_no_rollback_for_an_old_receipt() {
    let bucket = TestBucket::new(1);
    let mut receipts = Vec::new();
    for generation in 1..=40 {
        receipts.push(Owner::attach(bucket.store(), generation).await.receipt());
    }
    let key = |at: usize| tidewell_index::keys::index(&tenant(), receipts[at].attach_number);
    bucket.lose(&key(8));
    bucket.plant(&key(9), "rotten");
    let head = async |receipt| {
        tidewell_index::lookup(&bucket.store(), &tenant(), &[receipt]).await.unwrap().head
    };
    head(receipts[0]).await.unwrap();
    head(tidewell_types::Receipt { nonce: receipts[1].nonce, ..receipts[0] }).await.unwrap_err();
}
