//! Finding the head, and checking that it is one's own.

use std::pin::pin;
use std::time::Duration;

use tidewell_index::testing::{Faults, Kind, Logged, TestBucket};
use tidewell_index::{Edit, Ownership, keys, list_names, lookup};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::Generation;
use tokio::time::sleep;

use crate::owner::{
    Backup, Owner, PAST_THE_DELAY, attach_with, head, kinds, start_deleter, tenant, until_caught,
};

#[tokio::test(start_paused = true)]
async fn rule_1_a_stale_backup_that_is_copied_over_the_bucket_does_not_move_the_head() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush_inline().await;
    let backup = Backup::of(&bucket);
    owner.flush_inline().await;
    backup.copy_over(&bucket);
    owner.flush_inline().await;
    assert_eq!(head(&bucket, &[owner.receipt()]).await.unwrap().durable().lsn.0, 30);
}

#[tokio::test(start_paused = true)]
async fn rule_2_a_listing_that_took_too_long_is_not_believed() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    let reader = bucket.client();
    reader.set_faults(Faults { non_atomic_listings: true, ..Faults::default() });
    let patient = StoreOptions { timeout: Duration::from_secs(3600), ..reader.options() };
    let store = Store::new(reader.clone(), patient);
    let name = tenant();
    let listing = reader.hold(|request| request.key == "index/t/");
    let mut looking = pin!(lookup(&store, &name, &[]));
    until_caught(&listing, &mut looking).await;
    for _ in 0..3 {
        deleter.enqueue(owner.commit(Edit::default()).await.unwrap(), |_| {});
    }
    sleep(PAST_THE_DELAY).await;
    // The listing can now show only index 1, which is a tombstone.
    assert_eq!(bucket.index_numbers(&name), [1, 4, 5]);
    listing.release();
    assert!(looking.await.unwrap_err().to_string().contains("too long"));
}

#[tokio::test(start_paused = true)]
async fn rule_2_the_head_is_read_without_its_inline_layer_and_past_stray_keys() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.commit(owner.plan_inline(vec![7; 1 << 20].into())).await.unwrap();
    for stray in ["index/t/", "index/t/0", "index/t/FFFFFFFFFFFFFF00", "index/t2/0000000000000000"]
    {
        bucket.plant(stray, "stray");
    }
    bucket.take_log();
    assert_eq!(head(&bucket, &[]).await.unwrap().number, 3);
    let gets = bucket.take_log().into_iter().filter(|request| request.kind == Kind::Get);
    assert_eq!(Vec::from_iter(gets.map(|get| get.range.unwrap().count())), [64 << 10]);
}

#[tokio::test(start_paused = true)]
async fn rule_12_a_lookup_writes_nothing_and_the_scan_finds_every_name() {
    let bucket = TestBucket::new(1);
    let unused = lookup(&bucket.store(), &tenant(), &[]).await.unwrap();
    assert_eq!((unused.etag, unused.head), (None, Ok(None)));
    assert!(!bucket.take_log().iter().any(Logged::is_write));

    let attached = attach_with(&bucket.store(), 1, &[]).await.unwrap();
    assert!(attached.replaced_released());
    assert!(!head(&bucket, &[]).await.unwrap().is_released, "a creation may be on its way");
    assert_eq!(list_names(&bucket.store()).await.unwrap(), [tenant()]);
}

#[tokio::test(start_paused = true)]
async fn rule_s4_a_head_check_passes_for_the_confirmed_index_or_a_later_one_of_its_own() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let checker = owner.committer.head_checker();
    bucket.take_log();
    assert_eq!(checker.check_head().await, Ok(Ownership::Current));
    assert_eq!(kinds(&bucket), [Kind::List]);

    until_caught(&bucket.hold_replies(Logged::is_index_put), owner.flush_inline()).await;
    assert_eq!(checker.receipt().number + 1, bucket.head_of(&tenant()).number);
    assert_eq!(checker.check_head().await, Ok(Ownership::Current));

    Owner::attach(bucket.store(), 2).await;
    assert_eq!(checker.check_head().await, Ok(Ownership::Fenced { stored: Generation(2) }));
}

#[tokio::test(start_paused = true)]
async fn rule_s4_a_head_check_fails_if_the_head_is_lost_or_is_another_of_the_same_number() {
    let bucket = TestBucket::new(1);
    let checker = Owner::attach(bucket.store(), 1).await.committer.head_checker();
    bucket.lose(&keys::index(&tenant(), 2));
    assert!(matches!(checker.check_head().await, Ok(Ownership::Corrupt(_))));
    bucket.lose(&keys::index(&tenant(), 1));
    assert!(matches!(checker.check_head().await, Ok(Ownership::Corrupt(_))));
    Owner::attach(bucket.store(), 1).await;
    assert!(matches!(checker.check_head().await, Ok(Ownership::Corrupt(_))));
}
