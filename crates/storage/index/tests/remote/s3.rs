//! The same code over real S3 requests, against the emulator.

#![expect(clippy::disallowed_methods, reason = "the emulator runs on real time")]

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidewell_emulator::{Config, Control, Emulator, Faults, aws_variables};
use tidewell_index::{Upload, read_index};
use tidewell_store::{
    Bucket, Checksums, Condition, Failure, Payload, Priority, ProbeError, ReadError, S3Bucket,
    Store, StoreOptions, StoredPart,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::integrity::read_start;
use crate::life::live;
use crate::owner::{Owner, tenant};
use crate::transfer::{noise, upload};

pub struct S3 {
    pub url: String,
    pub control: Control,
    _running: DropGuard,
    _dir: tempfile::TempDir,
}

impl S3 {
    pub async fn start(faults: Faults) -> S3 {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let emulator = Emulator::bind(Config { faults, ..Config::new(dir.path()) }).await.unwrap();
        let url = emulator.url().to_owned();
        tokio::spawn(emulator.serve(stop.clone()));
        S3 { control: Control::new(&url).unwrap(), url, _running: stop.drop_guard(), _dir: dir }
    }

    pub fn bucket(&self, url: &str) -> Arc<S3Bucket> {
        let variables = aws_variables(&self.url, "test").into_iter();
        let needed =
            variables.filter(|(name, _)| name.contains("KEY") || name.contains("ENDPOINT"));
        Arc::new(S3Bucket::open(url, needed.map(|(name, value)| (name.into(), value)), 8).unwrap())
    }

    pub fn store(&self, url: &str) -> Store {
        Store::new(self.bucket(url), StoreOptions::new(1))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_lives_and_dies_under_a_prefix_of_a_faulty_store() {
    let s3 = S3::start(Faults { get_error: 0.1, put_error: 0.1, ..Faults::default() }).await;
    s3.control.put("objects/t/1/1-0", "outside the prefix").await.unwrap();
    let options =
        StoreOptions { index_deletion_delay: Duration::from_secs(8), ..StoreOptions::new(1) };
    live(Store::new(s3.bucket("s3://tidewell/a/b/"), options), || {}, || true).await;
    let keys: Vec<_> = s3.control.list("").await.unwrap().into_iter().map(|o| o.key).collect();
    let indexes = [10, 9, 7, 1]
        .map(|number| format!("a/b/{}", tidewell_index::keys::index(&tenant(), number)));
    assert_eq!(keys[..4], indexes);
    assert_eq!(keys[4..], ["a/b/indexes/t", "a/b/probe", "objects/t/1/1-0"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_layer_goes_up_in_parts_and_an_abandoned_one_is_swept() {
    let s3 = S3::start(Faults { put_error: 0.3, ..Faults::default() }).await;
    let (owner, body) = (Owner::attach(s3.store("s3://tidewell/p"), 1).await, noise(20 << 20));
    let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
    let (object, end) = (uploaded.layer(), body.len() as u64);
    let mut download = owner.store.download(object, 0..end, Priority::Reader);
    assert!(download.next(body.len()).await.unwrap() == body);
    for range in [end - 1..end + 1, end..end + 1] {
        let read = owner.store.read(object, range, Priority::Reader).await;
        assert!(matches!(read, Err(ReadError::Missing { .. })), "{read:?}");
    }

    Upload::new(&owner.store, owner.committer.names().next()).push(body).await;
    drop(uploaded);
    assert!(owner.committer.sweeper().sweep().await.unwrap().uploads >= 1);
    assert_eq!(s3.control.stats().await.unwrap().open_uploads, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_go_past_their_first_page() {
    let s3 = S3::start(Faults::default()).await;
    let owner = Owner::attach(s3.store("s3://tidewell/p"), 2).await;
    let bucket = s3.bucket("s3://tidewell/p");
    for key in (0..1100).map(|counter| format!("objects/t/1/1-{counter}")) {
        bucket.put(&key, noise(1).into(), Condition::None).await.unwrap();
        bucket.begin_upload(&key).await.unwrap();
    }
    let swept = owner.committer.sweeper().sweep().await.unwrap();
    assert_eq!((swept.objects, swept.uploads), (1100, 1100));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_sends_each_request_once_and_only_a_success_tells_the_time() {
    let s3 = S3::start(Faults { put_error: 1.0, get_error: 1.0, ..Faults::default() }).await;
    let bucket = s3.bucket("s3://tidewell");
    assert_eq!(bucket.clock_seconds(), None);
    let before = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for _ in 0..20 {
        let put = bucket.put("key", noise(1).into(), Condition::None).await;
        assert!(matches!(put, Err(Failure::Unsettled(_))), "{put:?}");
    }
    assert_eq!(s3.control.stats().await.unwrap().clients["test"].puts, 20);
    assert_eq!(bucket.clock_seconds(), None, "anything on the way may have sent an error");
    s3.control.set_faults(&Faults::default()).await.unwrap();
    bucket.put("key", noise(1).into(), Condition::None).await.unwrap();
    assert!(bucket.clock_seconds().unwrap() + 2 >= before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_ignores_conditions_or_lacks_the_bucket_is_refused() {
    let s3 = S3::start(Faults { ignore_conditions: true, ..Faults::default() }).await;
    let ignoring = s3.store("s3://tidewell").prove_conditions().await;
    assert!(matches!(ignoring, Err(ProbeError::IgnoresCondition(_))), "{ignoring:?}");
    let lacking = s3.store("s3://another").prove_conditions().await;
    assert!(matches!(lacking, Err(ProbeError::Unusable(_))), "{lacking:?}");
    let get = s3.bucket("s3://another").get("indexes/t", None).await;
    assert!(matches!(get, Err(Failure::Denied(_))), "no bucket does not mean no index");
    assert!(
        ["tidewell", "s3://", "s3://a//b//c"].iter().all(|u| S3Bucket::open(u, [], 1).is_err())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_garbled_put_or_part_is_refused_by_the_store_and_sent_again() {
    let s3 = S3::start(Faults { corrupt_upload: 0.5, ..Faults::default() }).await;
    let mut owner = Owner::attach(s3.store("s3://tidewell"), 1).await;
    for body in [noise(100), noise(300), noise(1 << 20), noise(20 << 20)] {
        let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
        assert!(
            s3.control.get(&uploaded.layer().object.to_string()).await.unwrap().unwrap() == body
        );
        owner.flush(1).await;
        assert_eq!(
            read_index(&owner.store, &tenant()).await.unwrap().durable().lsn.0,
            owner.durable()
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_holds_each_part_and_the_completion_to_their_checksums() {
    let s3 = S3::start(Faults::default()).await;
    let (bucket, part) = (s3.bucket("s3://tidewell"), Payload::from(noise(100)));
    let (upload, right) = (bucket.begin_upload("key").await.unwrap(), part.checksum);
    let wrong_part = Payload { checksum: !right, ..part.clone() };
    assert_eq!(bucket.put_part(&upload, 0, wrong_part).await, Err(Failure::ChecksumMismatch));

    let parts = [bucket.put_part(&upload, 0, part).await.unwrap()];
    let wrong_receipts = [StoredPart { checksum: !right, ..parts[0].clone() }];
    let complete =
        |parts, checksum| bucket.complete_upload(&upload, parts, checksum, Condition::None);
    assert_eq!(complete(&wrong_receipts, right).await, Err(Failure::Missing));
    assert_eq!(complete(&parts, !right).await, Err(Failure::ChecksumMismatch));
    assert_eq!(bucket.head("key").await, Err(Failure::Missing));
    complete(&parts, right).await.unwrap();
    assert_eq!(bucket.head("key").await.unwrap().checksum, Some(right));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_is_completed_only_if_its_condition_holds() {
    let s3 = S3::start(Faults::default()).await;
    let store = s3.store("s3://tidewell");
    let write = async |body: &'static str, condition| {
        let (bucket, part) = (store.bucket(), Payload::new(vec![body.into()]));
        let upload = bucket.begin_upload("key").await.unwrap();
        let parts = [bucket.put_part(&upload, 0, part).await.unwrap()];
        bucket.complete_upload(&upload, &parts, parts[0].checksum, condition).await
    };
    write("first", Condition::Absent).await.unwrap();
    assert_eq!(write("second", Condition::Absent).await, Err(Failure::ConditionFailed));
    let listed = store.list(None, "", tidewell_store::Tries::Many).await.unwrap();
    let first = Condition::Matches(listed[0].version.clone());
    write("third", first.clone()).await.unwrap();
    assert_eq!(write("fourth", first).await, Err(Failure::ConditionFailed));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_probe_notices_a_store_that_ignores_checksums() {
    for (ignore_checksums, expected) in [(false, Checksums::Verified), (true, Checksums::Ignored)] {
        let s3 = S3::start(Faults { ignore_checksums, ..Faults::default() }).await;
        assert_eq!(s3.store("s3://tidewell").probe().await, Ok(expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_stores_checksum_tells_a_garbled_range_from_a_damaged_one() {
    let s3 = S3::start(Faults::default()).await;
    let (owner, body) = (Owner::attach(s3.store("s3://tidewell"), 1).await, noise(100));
    let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
    // A range of ten bytes can be garbled in only ten ways, so equal bad replies are common.
    s3.control.set_faults(&Faults { corrupt: 1.0, ..Faults::default() }).await.unwrap();
    for _ in 0..100 {
        let read = read_start(&owner.store, uploaded.layer(), &body).await;
        assert!(matches!(read, Err(ReadError::Unavailable { .. })), "{read:?}");
    }
    s3.control.set_faults(&Faults::default()).await.unwrap();
    s3.control.put(&uploaded.layer().object.to_string(), vec![0; 100]).await.unwrap();
    assert!(matches!(read_start(&owner.store, uploaded.layer(), &body).await, Ok(Err(_))));
}
