//! Reads, downloads, uploads and the start-up probe, under faults.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::{Faults, Kind, TestBucket};
use tidewell_index::{NewObject, Upload, UploadError, Uploaded, keys};
use tidewell_layer::{Layer, LayerId};
use tidewell_store::{Priority, ProbeError, ReadError, Store, StoreOptions};

use crate::owner::{Owner, describe, kinds};

pub fn noise(bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    noise.into()
}

pub fn plant(bucket: &TestBucket, tenant: &str, body: &Bytes) -> Layer {
    let key = format!("objects/{tenant}/1/1-999999");
    bucket.plant(&key, body.clone());
    Layer {
        object: keys::parse_object(&key).unwrap(),
        place: Default::default(),
        page_runs: Default::default(),
        id: LayerId([0; 16]),
        bytes: body.len() as u64,
        tail_bytes: 0,
        checksum: 0,
        mask: Default::default(),
    }
}

pub async fn upload(
    store: &Store,
    object: NewObject,
    body: &Bytes,
) -> Result<Uploaded, UploadError> {
    let (layer, mut upload) = (describe(&object, body), Upload::new(store, object));
    for piece in body.chunks(body.len() / 7 + 1) {
        upload.push(body.slice_ref(piece)).await;
    }
    upload.finish(layer).await
}

#[tokio::test(start_paused = true)]
async fn no_fault_makes_a_good_store_look_bad_or_a_bad_one_good() {
    for seed in 0..300 {
        let bucket = TestBucket::new(seed);
        let (ignore_absent, ignore_matches) = (seed % 3 == 1, seed % 3 == 2);
        bucket.set_faults(Faults {
            ignore_absent,
            ignore_matches,
            stall: 0.1,
            ..Faults::each(0.3)
        });
        let (one, another) = (bucket.store(), bucket.store());
        let expected = match seed % 3 {
            0 => Ok(()),
            1 => Err(ProbeError::IgnoresCondition("If-None-Match")),
            _ => Err(ProbeError::IgnoresCondition("If-Match")),
        };
        let results = tokio::join!(one.prove_conditions(), another.prove_conditions());
        assert_eq!(results, (expected.clone(), expected), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_gives_exactly_its_range_and_only_the_store_can_call_an_object_missing() {
    let (bucket, body) = (TestBucket::new(1), noise(100));
    let (store, object) = (bucket.store(), plant(&bucket, "t", &body));
    let read = |range| store.read(&object, range, Priority::Reader);
    assert_eq!(read(10..100).await.unwrap(), body.slice(10..));
    for range in [90..101, 100..101] {
        assert!(matches!(read(range).await, Err(ReadError::Missing { .. })));
    }
    let none = Faults::default();
    for faults in [Faults { stall: 1.0, ..none }, Faults { cut: 1.0, ..none }, Faults::each(1.0)] {
        bucket.set_faults(faults);
        assert!(matches!(read(0..50).await, Err(ReadError::Unavailable { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_is_hedged_but_never_beyond_the_budget() {
    let bucket = TestBucket::new(1);
    let (store, object) = (bucket.store(), plant(&bucket, "t", &noise(100)));
    let read = || store.read(&object, 0..100, Priority::Reader);
    let requests = AtomicU32::new(0);
    let stalled = bucket.hold(move |_| requests.fetch_add(1, Ordering::SeqCst) == 50);
    for _ in 0..100 {
        let before_any_timeout = store.options().timeout / 2;
        tokio::time::timeout(before_any_timeout, read()).await.unwrap().unwrap();
    }
    assert_eq!((stalled.count(), kinds(&bucket).len()), (1, 101));

    bucket.set_faults(Faults { latency: Duration::from_secs(1), ..Faults::default() });
    futures::future::try_join_all((0..100).map(|_| read())).await.unwrap();
    assert!((101..=119).contains(&kinds(&bucket).len()), "201 reads pay for 20 hedges");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slower_than_the_timeout_still_works() {
    let bucket = TestBucket::new(1);
    bucket.set_faults(Faults { latency: Duration::from_secs(10), ..Faults::default() });
    Owner::attach(bucket.store(), 1).await.flush(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_download_is_one_request_and_resumes_where_it_was_cut() {
    let body = noise(8 << 20);
    let mut resumed = 0;
    for (seed, cut) in (0..20).map(|seed| (seed, if seed == 0 { 0.0 } else { 0.3 })) {
        let bucket = TestBucket::new(seed);
        bucket.set_faults(Faults { cut, ..Faults::default() });
        let object = plant(&bucket, "t", &body);
        let mut download = bucket.store().download(&object, 5..body.len() as u64, Priority::Reader);
        for piece in body[5..].chunks(1_000_003) {
            assert!(download.next(piece.len()).await.unwrap() == piece);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!(download.next(1).await.is_err());
        let starts: Vec<_> =
            bucket.take_log().into_iter().map(|r| r.range.unwrap().start).collect();
        assert!(starts.is_sorted_by(|a, b| a < b) && (cut > 0.0 || starts == [5]));
        resumed += starts.len() - 1;
    }
    assert!(resumed > 0);
}

#[tokio::test(start_paused = true)]
async fn a_download_that_cannot_go_on_fails_and_stays_failed() {
    let bucket = TestBucket::new(1);
    let object = plant(&bucket, "t", &noise(100));
    let mut too_long = bucket.store().download(&object, 0..101, Priority::Background);
    assert!(matches!(too_long.next(1).await, Err(ReadError::Missing { .. })));
    bucket.set_down(true);
    let mut download = bucket.store().download(&object, 0..100, Priority::Reader);
    assert!(matches!(download.next(10).await, Err(ReadError::Unavailable { .. })));
    bucket.set_down(false);
    assert!(download.next(10).await.is_err());
}

async fn small_parts(bucket: &Arc<TestBucket>) -> Owner {
    let options = StoreOptions { part_bytes: 100, ..bucket.options() };
    Owner::attach(Store::new(bucket.clone(), options), 1).await
}

#[tokio::test(start_paused = true)]
async fn an_upload_of_any_size_survives_lost_replies_late_writes_and_stalls() {
    for seed in 0..200 {
        let bucket = TestBucket::new(seed);
        let owner = small_parts(&bucket).await;
        bucket.set_faults(Faults { stall: 0.1, ..Faults::each(0.2) });
        let body = noise(10 * seed as usize);
        let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
        assert_eq!(bucket.object(&uploaded.layer().object.to_string()), Some(body.clone()));
        assert_eq!(kinds(&bucket).contains(&Kind::PutPart), body.len() > 200);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_holds_few_parts_and_is_not_proven_if_the_store_loses_them() {
    let bucket = TestBucket::new(1);
    let (owner, body) = (small_parts(&bucket).await, noise(5000));
    let held = bucket.hold(|request| request.kind == Kind::PutPart);
    let lose = async {
        tokio::time::sleep(owner.store.options().timeout / 2).await;
        assert_eq!(held.count(), owner.store.options().parts_in_flight);
        bucket.lose_uploads();
        held.release();
    };
    let (lost, ()) =
        tokio::join!(upload(&owner.store, owner.committer.names().next(), &body), lose);
    let Err(UploadError::PartsLost(object)) = lost else { panic!("{lost:?}") };
    upload(&owner.store, object, &body).await.unwrap();

    let object = owner.committer.names().next();
    let (layer, nothing_pushed) = (describe(&object, &body), Upload::new(&owner.store, object));
    assert!(matches!(nothing_pushed.finish(layer).await, Err(UploadError::WrongLayer(..))));
}
