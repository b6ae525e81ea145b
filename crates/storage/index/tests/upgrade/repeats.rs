//! A second upgrade, after something has happened to names that the first has converted.

use std::sync::Arc;

use tidewell_index::testing::{TestBucket, take_over};
use tidewell_index::{UpgradeReport, lookup, upgrade};
use tidewell_types::{Generation, TenantName};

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

#[tokio::test(start_paused = true)]
async fn a_converted_name_that_loses_its_indexes_is_damaged_and_is_not_converted_again() {
    for lost in [&["index/empty/"][..], &["index/empty/", "conversions/"]] {
        let bucket = converted().await;
        if lost.contains(&"conversions/") {
            // Earlier versions of the upgrade recorded no steps, and wrote this marker.
            bucket.plant(&format!("floors/empty/{}-0", u64::MAX), "\n");
        }
        let is_lost = |key: &String| lost.iter().any(|prefix| key.starts_with(prefix));
        bucket.keys().into_iter().filter(is_lost).for_each(|key| bucket.lose(&key));
        assert!(run(&bucket).await.damaged.contains_key(&tenant()));
        assert!(
            lookup(&bucket.store(), &tenant(), &[]).await.unwrap().head.unwrap_err().is_damage()
        );
    }
}
