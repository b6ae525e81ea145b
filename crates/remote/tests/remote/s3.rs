//! The same code over real S3 requests, against the emulator.

use std::sync::Arc;
use std::time::SystemTime;

use tidewell_emulator::{Config, Control, Emulator, Faults, aws_variables};
use tidewell_remote::{
    Bucket, Condition, Failure, Priority, ProbeError, ReadError, S3Bucket, Store, StoreOptions,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::life::live;
use crate::owner::Owner;
use crate::transfer::{noise, upload};

struct S3 {
    url: String,
    control: Control,
    _running: DropGuard,
    _dir: tempfile::TempDir,
}

impl S3 {
    async fn start(faults: Faults) -> S3 {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let emulator = Emulator::bind(Config { faults, ..Config::new(dir.path()) }).await.unwrap();
        let url = emulator.url().to_owned();
        tokio::spawn(emulator.serve(stop.clone()));
        S3 { control: Control::new(&url).unwrap(), url, _running: stop.drop_guard(), _dir: dir }
    }

    fn bucket(&self, url: &str) -> Arc<S3Bucket> {
        let variables = aws_variables(&self.url, "test").into_iter();
        let needed =
            variables.filter(|(name, _)| name.contains("KEY") || name.contains("ENDPOINT"));
        Arc::new(S3Bucket::open(url, needed.map(|(name, value)| (name.into(), value)), 8).unwrap())
    }

    fn store(&self, url: &str) -> Store {
        Store::new(self.bucket(url), StoreOptions::new(1))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_lives_and_dies_under_a_prefix_of_a_faulty_store() {
    let s3 = S3::start(Faults { get_error: 0.1, put_error: 0.1, ..Faults::default() }).await;
    s3.control.put("objects/t/1/1-0", "outside the prefix").await.unwrap();
    live(s3.store("s3://tidewell/a/b/"), || {}, || true).await;
    let keys: Vec<_> = s3.control.list("").await.unwrap().into_iter().map(|o| o.key).collect();
    assert_eq!(keys, ["a/b/indexes/t", "a/b/probe", "objects/t/1/1-0"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_layer_goes_up_in_parts_and_an_abandoned_one_is_swept() {
    let s3 = S3::start(Faults { put_error: 0.3, ..Faults::default() }).await;
    let (owner, body) = (Owner::attach(s3.store("s3://tidewell/p"), 1).await, noise(20 << 20));
    let uploaded = upload(&owner.store, owner.committer.names().next(), &body).await.unwrap();
    let (object, end) = (&uploaded.layer().object, body.len() as u64);
    let mut download = owner.store.download(object, 0..end, Priority::Reader);
    assert!(download.next(body.len()).await.unwrap() == body);
    for range in [end - 1..end + 1, end..end + 1] {
        let read = owner.store.read(object, range, Priority::Reader).await;
        assert!(matches!(read, Err(ReadError::Missing { .. })), "{read:?}");
    }

    owner.store.upload(owner.committer.names().next()).push(body).await;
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
        bucket.put(&key, vec![noise(1)], Condition::None).await.unwrap();
        bucket.begin_upload(&key).await.unwrap();
    }
    let swept = owner.committer.sweeper().sweep().await.unwrap();
    assert_eq!((swept.objects, swept.uploads), (1100, 1100));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_library_sends_each_request_once_and_its_replies_tell_the_time() {
    let s3 = S3::start(Faults { put_error: 1.0, get_error: 1.0, ..Faults::default() }).await;
    let bucket = s3.bucket("s3://tidewell");
    assert_eq!(bucket.clock_seconds(), None);
    let before = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    for _ in 0..20 {
        let put = bucket.put("key", vec![noise(1)], Condition::None).await;
        assert!(matches!(put, Err(Failure::Unsettled(_))), "{put:?}");
    }
    assert_eq!(s3.control.stats().await.unwrap().clients["test"].puts, 20);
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
