//! Work that is large, or partly refused, still comes to its end.

use std::pin::pin;
use std::time::Duration;

use tidewell_index::AttachError;
use tidewell_index::testing::{Faults, Kind, TestBucket};
use tidewell_store::Bucket;
use tidewell_types::Generation;
use tokio::time::{Instant, timeout};

use crate::owner::{Owner, delete, force, head, start_deleter, until_caught};
use crate::transfer::{noise, upload};

const AN_HOUR: Duration = Duration::from_secs(3600);

fn plant_layers(bucket: &TestBucket, generation: u64, count: u64) {
    (0..count).for_each(|it| bucket.plant(&format!("objects/t/1/{generation}-{it}"), "a layer"));
}

#[tokio::test(start_paused = true)]
async fn the_highest_generation_among_the_objects_is_found_without_listing_every_layer() {
    let bucket = TestBucket::new(1);
    // The highest generation is neither the first nor the last in the order of keys.
    let highest = 12_000_000_000_000;
    for (generation, count) in [(1, 5000), (10, 5000), (highest, 1), (2, 5000)] {
        plant_layers(&bucket, generation, count);
    }
    head(&bucket, &[]).await.unwrap_err();
    let pages = bucket.take_log().iter().filter(|request| request.key == "objects/t/").count();
    assert!(pages <= 4, "{pages} pages for 4 generations");
    let too_low = force(&bucket.store(), highest, &[]).await.err();
    assert_eq!(too_low, Some(AttachError::Superseded { stored: Generation(highest) }));
    force(&bucket.store(), highest + 1, &[]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_is_always_cut_short_still_removes_everything() {
    let bucket = TestBucket::new(1);
    let store = Owner::attach(bucket.store(), 1).await.store;
    plant_layers(&bucket, 1, 5000);
    let sweeper = delete(&store, 2, None).await.sweeper();
    // The listing has 50 pages, and each purge has the time for 20 requests.
    bucket.set_faults(Faults { latency: Duration::from_millis(200), ..Faults::default() });
    for _ in 0..20 {
        _ = timeout(Duration::from_secs(4), sweeper.purge()).await;
    }
    assert!(bucket.orphans().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_key_that_cannot_be_deleted_holds_up_no_later_deletion() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    owner.flush(4).await;
    bucket.lock(&["objects/t/1/1-0"]);
    let first = bucket.hold(|request| request.kind == Kind::Delete);
    deleter.enqueue(owner.merge(0, 20).await, |_| {});
    until_caught(&first, &mut pin!(deleter.drained())).await;
    first.release();
    let later = deleter.enqueue(owner.merge(20, 40).await, |_| {});
    timeout(AN_HOUR, later.done()).await.unwrap();
    assert_eq!(bucket.orphans(), ["objects/t/1/1-0"]);

    let sweeper = owner.committer.sweeper();
    assert_eq!(timeout(AN_HOUR, sweeper.sweep()).await.unwrap().unwrap().objects, 0);
    bucket.lock(&[]);
    assert_eq!(sweeper.sweep().await.unwrap().objects, 1);
}

#[tokio::test(start_paused = true)]
async fn a_purge_goes_past_a_key_that_cannot_be_deleted_and_ends_only_once_it_can() {
    let bucket = TestBucket::new(1);
    let store = Owner::attach(bucket.store(), 1).await.store;
    plant_layers(&bucket, 1, 2500);
    bucket.lock(&["objects/t/1/1-0"]);
    let sweeper = delete(&store, 2, None).await.sweeper();
    let mut purging = pin!(sweeper.purge());
    assert!(timeout(AN_HOUR, &mut purging).await.is_err());
    assert_eq!(bucket.orphans().len(), 1);
    bucket.lock(&[]);
    purging.await.unwrap();
    assert!(bucket.orphans().is_empty());
}

#[tokio::test(start_paused = true)]
async fn an_upload_ends_however_slow_the_link_is() {
    let bucket = TestBucket::new(1);
    let (owner, body) = (Owner::attach(bucket.store(), 1).await, noise(8 << 20));
    // As on a link of 1 MB/s that 128 uploads share.
    bucket.set_faults(Faults { latency: Duration::from_secs(1000), ..Faults::default() });
    let uploading = upload(&owner.store, owner.committer.names().next(), &body);
    timeout(24 * AN_HOUR, uploading).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_misses_its_deadline_loses_none_of_its_progress() {
    for (megabytes, kind) in [(8, Kind::Put), (20, Kind::PutPart)] {
        let bucket = TestBucket::new(1);
        let (owner, body) = (Owner::attach(bucket.store(), 1).await, noise(megabytes << 20));
        let began = Instant::now();
        let is_retry = move || began.elapsed() > Duration::from_secs(1);
        let first_attempts = bucket.hold(move |it| it.kind == kind && !is_retry());
        let retries = bucket.hold(move |it| it.kind == kind && is_retry());
        let arrival = async {
            retries.caught(7).await;
            first_attempts.release();
        };
        let uploading = upload(&owner.store, owner.committer.names().next(), &body);
        tokio::join!(timeout(AN_HOUR, uploading), arrival).0.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn overdue_uploads_are_repeated_slowly_until_a_later_one_overtakes_them() {
    let bucket = TestBucket::new(1);
    let (owner, body) = (Owner::attach(bucket.store(), 1).await, noise(8 << 20));
    let end_of_fault = Instant::now() + Duration::from_secs(60);
    let _vanished = bucket.hold(move |it| it.kind == Kind::Put && Instant::now() < end_of_fault);
    bucket.take_log();
    let uploads = (0..24).map(|_| upload(&owner.store, owner.committer.names().next(), &body));
    let mut uploads = pin!(futures::future::try_join_all(uploads));
    assert!(tokio::time::timeout_at(end_of_fault, &mut uploads).await.is_err());
    // At 2 MB/s, there is time for 14 retries.
    let puts = bucket.take_log().len();
    assert!((25..=24 + 14).contains(&puts), "{puts}");
    // A retry that has vanished too keeps its deadline of 12 s.
    timeout(Duration::from_secs(15), uploads).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_cannot_be_aborted_holds_up_neither_a_sweep_nor_a_purge() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await;
    let owner = Owner::attach(bucket.store(), 2).await;
    bucket.begin_upload("objects/t/1/1-9").await.unwrap();
    bucket.set_faults(Faults { deny_aborts: true, ..Faults::default() });
    plant_layers(&bucket, 1, 5);
    let swept = timeout(AN_HOUR, owner.committer.sweeper().sweep()).await.unwrap().unwrap();
    assert_eq!((swept.objects, swept.uploads), (5, 0));

    plant_layers(&bucket, 1, 5);
    let sweeper = delete(&owner.store, 3, None).await.sweeper();
    let mut purging = pin!(sweeper.purge());
    assert!(timeout(AN_HOUR, &mut purging).await.is_err());
    assert_eq!(bucket.orphans(), ["objects/t/1/1-9"]);
    bucket.set_faults(Faults::default());
    purging.await.unwrap();
    assert!(bucket.orphans().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_is_denied_as_a_whole_is_left_to_the_sweep() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    let (deleter, _running) = start_deleter(&owner.store);
    owner.flush(2).await;
    bucket.set_faults(Faults { deny_deletes: true, ..Faults::default() });
    let deletion = deleter.enqueue(owner.merge(0, 20).await, |_| {});
    timeout(AN_HOUR, deletion.done()).await.unwrap();
    bucket.set_faults(Faults::default());
    assert_eq!(owner.committer.sweeper().sweep().await.unwrap().objects, 2);
}

#[tokio::test(start_paused = true)]
async fn a_purge_ends_although_the_store_forbids_listing_uploads() {
    let bucket = TestBucket::new(1);
    Owner::attach(bucket.store(), 1).await.flush(2).await;
    bucket.set_faults(Faults { deny_upload_listings: true, ..Faults::default() });
    let sweeper = delete(&bucket.store(), 2, None).await.sweeper();
    timeout(AN_HOUR, sweeper.purge()).await.unwrap().unwrap();
    assert!(bucket.orphans().is_empty());
}
