//! A second upgrade, after something has happened to names that the first has converted.

use std::sync::Arc;

use tidewell_index::testing::{TestBucket, take_over};
use tidewell_index::{
    AttachOptions, TenantChange, UpgradeReport, attach, lookup, read_head, upgrade,
};
use tidewell_layer::checksum;
use tidewell_types::{Generation, IndexState, TenantName};

use crate::URL;
use crate::fixture::Fixture;

fn tenant() -> TenantName {
    "empty".parse().unwrap()
}

async fn run(bucket: &Arc<TestBucket>) -> UpgradeReport {
    upgrade(&bucket.store(), URL, None, |_, _| {}).await.unwrap().report
}

async fn converted() -> Arc<TestBucket> {
    let bucket = Fixture::load("plain-roots").bucket(0);
    run(&bucket).await;
    take_over(&bucket.store(), &tenant(), Generation(50)).await.unwrap();
    bucket
}

fn delete_as_first_version(bucket: &TestBucket) {
    let mut tombstone = b"TWIX\x01\x01\x05empty\x20".to_vec();
    tombstone.extend(checksum(&tombstone).to_le_bytes());
    bucket.plant("indexes/empty", tombstone);
}

async fn state(bucket: &Arc<TestBucket>) -> IndexState {
    read_head(&bucket.store(), &tenant()).await.unwrap().header().state
}

#[tokio::test(start_paused = true)]
async fn what_the_old_version_has_done_since_a_conversion_is_converted_too() {
    let bucket = converted().await;
    delete_as_first_version(&bucket);
    assert_eq!(run(&bucket).await.tombstones, 1);
    assert_eq!(state(&bucket).await, IndexState::Tombstone);
    assert_eq!(run(&bucket).await.tombstones, 0);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_both_versions_have_changed_is_listed_and_not_served() {
    let bucket = converted().await;
    let attached =
        attach(&bucket.store(), &tenant(), Generation(51), AttachOptions::default()).await;
    attached.unwrap().change(TenantChange::Delete { grace: None }, None).await.unwrap();
    delete_as_first_version(&bucket);
    for _ in 0..2 {
        assert!(run(&bucket).await.damaged.contains_key(&tenant()));
        assert_eq!(state(&bucket).await, IndexState::Damaged);
    }
}

#[tokio::test(start_paused = true)]
async fn a_converted_name_that_loses_its_indexes_is_damaged_and_is_not_converted_again() {
    // Earlier versions of the upgrade recorded no steps.
    for lost in [&["index/empty/"][..], &["index/empty/", "conversions/"]] {
        let bucket = converted().await;
        let is_lost = |key: &String| lost.iter().any(|prefix| key.starts_with(prefix));
        bucket.keys().into_iter().filter(is_lost).for_each(|key| bucket.lose(&key));
        assert!(run(&bucket).await.damaged.contains_key(&tenant()));
        assert!(
            lookup(&bucket.store(), &tenant(), &[]).await.unwrap().head.unwrap_err().is_damage()
        );
    }
}
