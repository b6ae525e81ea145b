//! Who gets the connections and the bytes. Time is paused, so every duration here is exact.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tidewell_index::testing::{Faults, Kind, TestBucket, create_tenant};
use tidewell_index::{Edit, Upload};
use tidewell_store::{Priority, Store, StoreOptions};
use tidewell_types::{Generation, TenantSettings};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::owner::{Owner, describe, hangs, kinds};
use crate::transfer::{noise, plant, upload};

/// Shorter than any timeout, so work that fits in it did not wait for a hung request to give up.
const AT_ONCE: Duration = Duration::from_millis(100);

async fn create(store: &Store, tenant: usize) -> Owner {
    let tenant = format!("t{tenant}").parse().unwrap();
    let committer =
        create_tenant(store, &tenant, Generation(1), TenantSettings::default()).await.unwrap();
    Owner { store: store.clone(), committer }
}

#[tokio::test(start_paused = true)]
async fn commits_and_readers_pass_any_number_of_hung_uploads_and_background_reads() {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let mut owners = join_all((0..500).map(|tenant| create(&store, tenant))).await;
    let object = plant(&bucket, "t0", &noise(100));
    let hung = bucket.hold(|r| r.key.starts_with("objects/") && r.range != Some(0..100));
    let mut bulk = JoinSet::new();
    for owner in &owners {
        let (store, new) = (store.clone(), owner.committer.names().next());
        bulk.spawn(async move {
            let layer = describe(&new, b"");
            let mut download = store.download(&layer, 0..1, Priority::Reader);
            let (read, body) = (store.read(&layer, 0..1, Priority::Background), noise(10));
            drop(tokio::join!(upload(&store, new, &body), read, download.next(1)));
        });
    }
    sleep(AT_ONCE).await;
    assert_eq!(hung.count(), store.options().connections / 2);
    timeout(AT_ONCE, owners[0].commit(Edit::default())).await.unwrap().unwrap();
    timeout(AT_ONCE, store.read(&object, 0..100, Priority::Reader)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_slow_tenant_cannot_take_every_permit() {
    for priority in [Priority::Reader, Priority::Background] {
        let (bucket, body) = (TestBucket::new(1), noise(100));
        let (slow, other) = (plant(&bucket, "slow", &body), plant(&bucket, "other", &body));
        let (store, _hung) = (bucket.store(), bucket.hold(|request| request.key.contains("slow")));
        let flood = join_all((0..1000).map(|_| store.read(&slow, 0..100, priority)));
        let read = async {
            sleep(AT_ONCE).await;
            timeout(AT_ONCE, store.read(&other, 0..100, priority)).await
        };
        tokio::select! { _ = flood => panic!("it hangs"), read = read => read.unwrap().unwrap() };
    }
}

#[tokio::test(start_paused = true)]
async fn background_reads_get_only_what_readers_leave_of_the_link() {
    let (bucket, body) = (TestBucket::new(1), noise(10_000_000));
    let options = StoreOptions { link_bytes_per_second: 1_000_000, ..bucket.options() };
    let (store, object) = (Store::new(bucket.clone(), options), plant(&bucket, "t", &body));
    let started = Instant::now();
    let seconds_to_download = async |priority| {
        let mut download = store.download(&object, 0..9_000_000, priority);
        for _ in 0..900 {
            download.next(10_000).await.unwrap();
        }
        started.elapsed().as_secs_f64().round()
    };
    let both = (seconds_to_download(Priority::Background), seconds_to_download(Priority::Reader));
    assert_eq!(tokio::join!(both.0, both.1), (20.0, 10.0));
}

#[tokio::test(start_paused = true)]
async fn a_modest_upload_passes_the_backlog_of_bulk_writers_on_a_slow_link() {
    // One part takes half a second, and the backlog over a minute.
    for modest_bytes in [100, 40_000] {
        let (bucket, body) = (TestBucket::new(1), noise(400_000));
        let (link_bytes_per_second, part_bytes) = (200_000, 100_000);
        let options = StoreOptions { link_bytes_per_second, part_bytes, ..bucket.options() };
        let (store, mut bulk) = (Store::new(bucket.clone(), options), JoinSet::new());
        for tenant in 0..40 {
            let Owner { store, committer } = create(&store, tenant).await;
            let (object, body) = (committer.names().next(), body.clone());
            bulk.spawn(async move { upload(&store, object, &body).await.unwrap() });
        }
        sleep(Duration::from_secs(3)).await;
        let (object, body) =
            (create(&store, 99).await.committer.names().next(), noise(modest_bytes));
        timeout(Duration::from_secs(2), upload(&store, object, &body)).await.unwrap().unwrap();
        assert_eq!(bulk.join_all().await.len(), 40);
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_that_keep_timing_out_leave_connections_to_the_others() {
    let bucket = TestBucket::new(1);
    let (store, mut stuck) = (bucket.store(), JoinSet::new());
    let _hung = bucket
        .hold(|it| it.is_write() && it.key.starts_with("objects/") && !it.key.contains("/t999/"));
    for tenant in 0..100 {
        let Owner { store, committer } = create(&store, tenant).await;
        stuck.spawn(async move { upload(&store, committer.names().next(), &noise(10)).await });
    }
    let names = create(&store, 999).await.committer.names();
    // By then each has timed out once.
    sleep(Duration::from_secs(10)).await;
    for _ in 0..300 {
        let body = noise(10);
        let upload = upload(&store, names.next(), &body);
        timeout(Duration::from_secs(5), upload).await.unwrap().unwrap();
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_upload_that_has_timed_out_once_is_not_starved_by_small_ones_that_always_do() {
    let bucket = TestBucket::new(1);
    let (store, mut stuck) = (bucket.store(), JoinSet::new());
    let _hung = bucket
        .hold(|it| it.is_write() && it.key.starts_with("objects/") && !it.key.contains("/t999/"));
    for tenant in 0..60 {
        let Owner { store, committer } = create(&store, tenant).await;
        stuck.spawn(async move { upload(&store, committer.names().next(), &noise(10)).await });
    }
    let (names, body) = (create(&store, 999).await.committer.names(), noise(8 << 20));
    sleep(Duration::from_secs(100)).await;
    let is_first = AtomicBool::new(true);
    let _once = bucket.hold(move |it| it.key.contains("/t999/") && is_first.swap(false, Relaxed));
    timeout(Duration::from_secs(60), upload(&store, names.next(), &body)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn small_uploads_that_fill_the_link_do_not_starve_a_large_one() {
    let bucket = TestBucket::new(1);
    let options = StoreOptions { link_bytes_per_second: 1_000_000, ..bucket.options() };
    let (store, mut flood) = (Store::new(bucket.clone(), options), JoinSet::new());
    for tenant in 0..4 {
        let Owner { store, committer } = create(&store, tenant).await;
        flood.spawn(async move {
            let body = noise(20_000);
            loop {
                upload(&store, committer.names().next(), &body).await.unwrap();
            }
        });
    }
    sleep(Duration::from_secs(3)).await;
    let (object, body) = (create(&store, 99).await.committer.names().next(), noise(1_000_000));
    timeout(Duration::from_secs(10), upload(&store, object, &body)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_merge_of_open_downloads_into_an_upload_finishes_with_every_limit_at_one() {
    let (bucket, body) = (TestBucket::new(1), noise(1000));
    let options = StoreOptions { part_bytes: 100, ..bucket.options().one_at_a_time() };
    let owner = Owner::attach(Store::new(bucket.clone(), options), 1).await;
    let input = plant(&bucket, "t", &body);
    let merge = async {
        let mut inputs =
            [(); 3].map(|()| owner.store.download(&input, 0..1000, Priority::Background));
        let (object, mut merged) = (owner.committer.names().next(), Vec::new());
        let expected: Vec<_> = body.chunks(100).flat_map(|piece| piece.repeat(3)).collect();
        let layer = describe(&object, &expected);
        let mut upload = Upload::new(&owner.store, object);
        for turn in 0..30 {
            let piece = inputs[turn % 3].next(100).await.unwrap();
            assert_eq!(piece, body[turn / 3 * 100..][..100]);
            merged.extend_from_slice(&piece);
            upload.push(piece).await;
        }
        let key = upload.finish(layer).await.unwrap().layer().object.to_string();
        assert_eq!(bucket.object(&key).unwrap(), merged);
    };
    assert!(!hangs(merge).await);
}

#[tokio::test(start_paused = true)]
async fn four_thousand_tenants_do_not_storm_a_store_that_is_down_and_all_resume_at_once() {
    let bucket = TestBucket::new(1);
    let (store, object) = (bucket.store(), plant(&bucket, "t", &noise(100)));
    let mut commits = JoinSet::new();
    let owners = join_all((0..4000).map(|tenant| create(&store, tenant))).await;
    bucket.set_down(true);
    for mut owner in owners {
        commits.spawn(async move { owner.commit(Edit::default()).await.unwrap() });
    }
    sleep(Duration::from_secs(1)).await;
    bucket.take_log();
    let reads = join_all((0..4000).map(|_| store.read(&object, 0..1, Priority::Reader)));
    let (reads, ()) = tokio::join!(reads, sleep(Duration::from_secs(20)));
    assert!(reads.iter().all(Result::is_err) && store.seems_down());
    let log = kinds(&bucket);
    assert!(log.iter().filter(|kind| **kind == Kind::Put).count() <= 20 * 20 + 1);
    assert!(log.len() < 1000, "{}", log.len());

    bucket.set_down(false);
    assert_eq!(timeout(AT_ONCE, commits.join_all()).await.unwrap().len(), 4000);
    store.read(&object, 0..1, Priority::Reader).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_steady_stream_of_readers_notices_that_an_outage_is_over() {
    let bucket = TestBucket::new(1);
    let (store, object) = (bucket.store(), plant(&bucket, "t", &noise(100)));
    let mut reads = JoinSet::new();
    for tick in 0..1000 {
        bucket.set_down(tick < 800);
        let (reader, object) = (store.clone(), object.clone());
        reads.spawn(async move { reader.read(&object, 0..1, Priority::Reader).await });
        sleep(Duration::from_millis(7)).await;
        assert!(tick != 799 || store.seems_down());
    }
    assert!(!store.seems_down(), "every reader gave up just before its turn");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_takes_no_writes_still_serves_readers() {
    let bucket = TestBucket::new(1);
    let (store, object) = (bucket.store(), plant(&bucket, "t", &noise(100)));
    let owners = join_all((0..100).map(|tenant| create(&store, tenant))).await;
    bucket.set_faults(Faults { lost_reply: 1.0, ..Faults::default() });
    assert!(hangs(join_all(owners.iter().map(|owner| owner.plan_flush(1)))).await);
    assert!(store.seems_down());
    let reads = (0..100).map(|_| store.read(&object, 0..1, Priority::Reader));
    timeout(AT_ONCE, futures::future::try_join_all(reads)).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_one_tenants_reads_leaves_the_thread_to_others_after_a_few_requests() {
    assert_reads_per_turn(100, 8).await;
}

#[tokio::test(start_paused = true)]
async fn a_tenant_sends_fewer_requests_in_a_turn_if_their_replies_are_large() {
    assert_reads_per_turn(256 << 10, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_one_tenants_uploads_leaves_the_thread_to_others_after_a_few_requests() {
    for (bytes, most) in [(100, 8), (256 << 10, 2)] {
        let (bucket, body) = (TestBucket::new(1), noise(bytes));
        let (Owner { store, committer }, mut uploads) =
            (create(&bucket.store(), 0).await, JoinSet::new());
        bucket.take_log();
        for _ in 0..100 {
            let (store, object, body) = (store.clone(), committer.names().next(), body.clone());
            uploads.spawn(async move { upload(&store, object, &body).await.unwrap() });
        }
        assert_requests_per_turn(&bucket, most).await;
        uploads.join_all().await;
    }
}

async fn assert_reads_per_turn(bytes: usize, most: usize) {
    let (bucket, body) = (TestBucket::new(1), noise(bytes));
    let (store, object) = (bucket.store(), plant(&bucket, "burst", &body));
    let mut reads = JoinSet::new();
    for _ in 0..100 {
        let (store, object, range) = (store.clone(), object.clone(), 0..bytes as u64);
        reads.spawn(async move { store.read(&object, range, Priority::Reader).await.unwrap() });
    }
    assert_requests_per_turn(&bucket, most).await;
    reads.join_all().await;
}

/// Counts the bucket's log after each turn of the only thread, until it has had 100 requests.
async fn assert_requests_per_turn(bucket: &TestBucket, most: usize) {
    let mut sent = 0;
    while sent < 100 {
        tokio::task::yield_now().await;
        let in_one_turn = bucket.take_log().len();
        assert!(in_one_turn <= most, "{in_one_turn} requests in one turn");
        sent += in_one_turn;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_misses_its_deadline_goes_on_beside_its_retries() {
    let bucket = TestBucket::new(1);
    let mut owner = create(&bucket.store(), 0).await;
    let is_first = AtomicBool::new(true);
    let slow = bucket.hold(move |it| it.is_write() && is_first.swap(false, Relaxed));
    let link = async {
        sleep(AT_ONCE).await;
        let _retries = bucket.hold(|it| it.is_write());
        sleep(Duration::from_secs(30)).await;
        drop(slow);
        sleep(AT_ONCE).await;
    };
    tokio::select! {
        () = link => panic!("the first attempt was given up"),
        committed = owner.commit(Edit::default()) => drop(committed.unwrap()),
    }
}
