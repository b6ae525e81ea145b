//! Only the store's own answers settle anything, and the probe refuses a store that is unfit.

use std::time::Duration;

use tidewell_emulator::{Faults, aws_variables};
use tidewell_index::testing::{self, TestBucket};
use tidewell_index::{IndexError, ScrubOptions, ScrubReport, list_names, read_index, scrub};
use tidewell_store::{
    Bucket, Checksums, Condition, Failure, Payload, ProbeError, S3Bucket, Store, StoreOptions,
    StoredPart, Trial, UnfinishedUpload,
};
use tidewell_types::ServerId;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::owner::{Owner, delete, tenant};
use crate::s3::S3;
use crate::transfer::noise;

const BUCKET: &str = "s3://tidewell";

#[track_caller]
fn assert_unsettled<T>(result: Result<T, Failure>) {
    let result = result.map(drop);
    assert!(matches!(result, Err(Failure::Unsettled(_))), "{result:?}");
}

async fn audit(store: &Store) -> ScrubReport {
    scrub(store, &ScrubOptions::default(), |_, _| {}).await.unwrap()
}

fn variables(url: &str) -> impl Iterator<Item = (String, String)> {
    aws_variables(url, "test").into_iter().map(|(name, value)| (name.into(), value))
}

/// Starts a service that has one reply, and gives its URL.
async fn answer_always(status: &str, body: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reply = format!(
        "HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let mut lines = BufReader::new(&mut socket).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            socket.write_all(reply.as_bytes()).await.unwrap();
            // Closing a socket that has unread bytes would reset the connection.
            _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
        }
    });
    url
}

/// Makes every kind of request while a gateway answers in the store's place.
async fn assert_nothing_is_settled(gateway: Faults) {
    let s3 = S3::start(Faults::default()).await;
    let (bucket, body) = (s3.bucket(BUCKET), || Payload::from(noise(100)));
    let version = bucket.put("key", body(), Condition::None).await.unwrap();
    let upload = bucket.begin_upload("large").await.unwrap();
    let parts = [bucket.put_part(&upload, 0, body()).await.unwrap()];
    let owner = Owner::attach(s3.store(BUCKET), 1).await;

    s3.control.set_faults(&gateway).await.unwrap();
    for condition in [Condition::None, Condition::Absent, Condition::Matches(version)] {
        assert_unsettled(bucket.put("key", body(), condition).await);
    }
    assert_unsettled(bucket.get("key", None).await);
    assert_unsettled(bucket.get("key", Some(0..10)).await);
    assert_unsettled(bucket.head("key").await);
    assert_unsettled(bucket.begin_upload("large").await);
    assert_unsettled(bucket.put_part(&upload, 1, body()).await);
    assert_unsettled(
        bucket.complete_upload(&upload, &parts, body().checksum, Condition::None).await,
    );
    assert_unsettled(bucket.abort_upload(&upload).await);
    assert_unsettled(bucket.delete(&["key".into()]).await);
    let index = read_index(&owner.store, &tenant()).await;
    assert!(matches!(index, Err(IndexError::Unavailable(_))), "{index:?}");
    assert!(!owner.store.answers().await);
    assert_eq!(owner.store.trial(ServerId(0), 0).await, Trial::Failed);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_whose_completion_meets_a_conflict_must_be_begun_again() {
    let url = answer_always("409 Conflict", "<Code>ConditionalRequestConflict</Code>").await;
    let bucket = S3Bucket::open(BUCKET, variables(&url), 1).unwrap();
    let upload = UnfinishedUpload { key: "large".into(), id: "1".into() };
    let parts = [StoredPart { tag: "1".into(), checksum: 0 }];
    let completed = bucket.complete_upload(&upload, &parts, 0, Condition::Absent).await;
    assert_eq!(completed, Err(Failure::Missing));
    assert_unsettled(bucket.put("key", Payload::from(noise(1)), Condition::Absent).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_only_fails_does_not_keep_the_connection_to_the_stores_name() {
    let gateway = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://localhost:{}", gateway.local_addr().unwrap().port());
    let bucket = S3Bucket::open(BUCKET, variables(&url), 1).unwrap();
    let asking = tokio::spawn(async move { while bucket.get("key", None).await.is_err() {} });
    let (input, mut output) = gateway.accept().await.unwrap().0.into_split();
    let (mut lines, mut requests) = (BufReader::new(input).lines(), 0);
    while let Ok(Some(line)) = lines.next_line().await {
        if line.is_empty() {
            requests += 1;
            assert!(requests < 100, "the name is never looked up again");
            output.write_all(b"HTTP/1.1 503 No\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        }
    }
    asking.abort();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trial_tells_a_full_bucket_from_a_broken_path() {
    let s3 = S3::start(Faults { max_mb: 0.04, ..Faults::default() }).await;
    assert_eq!(s3.store(BUCKET).trial(ServerId(0), 0).await, Trial::NoRoom);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_404_says_nothing_about_an_object() {
    assert_nothing_is_settled(Faults { foreign_404: 1.0, ..Faults::default() }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_own_page_is_neither_an_object_nor_a_receipt() {
    assert_nothing_is_settled(Faults { foreign_200: 1.0, ..Faults::default() }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_page_is_not_believed_although_the_stores_replies_have_no_mark() {
    let bare = Faults { no_request_ids: true, ignore_checksums: true, ..Faults::default() };
    let s3 = S3::start(bare).await;
    let (bucket, body) = (s3.bucket(BUCKET), || Payload::from(noise(100)));
    let owner = Owner::attach(s3.store(BUCKET), 1).await;
    assert_eq!(owner.store.probe().await, Ok(Checksums::Ignored));
    let version = bucket.put("key", body(), Condition::None).await.unwrap();
    assert_eq!(bucket.head("key").await.unwrap().version, version);

    s3.control.set_faults(&Faults { foreign_200: 1.0, ..bare }).await.unwrap();
    assert_unsettled(bucket.put("key", body(), Condition::Matches(version)).await);
    let index = read_index(&owner.store, &tenant()).await;
    assert!(matches!(index, Err(IndexError::Unavailable(_))), "{index:?}");

    // The store may be back at once, and has an earlier version under the key.
    s3.control.set_faults(&Faults { foreign_200: 0.5, ..bare }).await.unwrap();
    for bytes in 1..60 {
        if bucket.put("key", noise(bytes).into(), Condition::None).await.is_ok() {
            assert_eq!(s3.control.get("key").await.unwrap(), Some(noise(bytes)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_404_to_a_head_does_not_make_an_empty_object_missing() {
    let s3 = S3::start(Faults { foreign_404: 0.5, ..Faults::default() }).await;
    s3.control.put("empty", "").await.unwrap();
    let bucket = s3.bucket(BUCKET);
    for _ in 0..60 {
        assert_ne!(bucket.head("empty").await, Err(Failure::Missing));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_probe_at_once_all_pass() {
    for ignore_checksums in [false, true] {
        let no_request_ids = ignore_checksums;
        let s3 = S3::start(Faults { ignore_checksums, no_request_ids, ..Faults::default() }).await;
        let stores = [(); 8].map(|()| s3.store(BUCKET));
        futures::future::try_join_all(stores.iter().map(Store::probe)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_is_forbidden_as_a_whole_is_denied() {
    let endpoint = answer_always("403 Forbidden", "").await;
    let variables = aws_variables(&endpoint, "any").into_iter().map(|(name, it)| (name.into(), it));
    let deleted = S3Bucket::open(BUCKET, variables, 1).unwrap().delete(&["key".into()]).await;
    assert!(matches!(deleted, Err(Failure::Denied(_))), "{deleted:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deletion_that_refuses_an_unknown_key_may_have_left_any() {
    let keys = ["a/1", "a/2"].map(String::from);
    for (named, left) in
        [("p/a/2", &keys[1..]), ("p/a/3", &keys), ("p%2Fa%2F2", &keys), ("", &keys)]
    {
        let body = format!(
            "<DeleteResult><Deleted><Key>p/a/1</Key></Deleted><Error><Key>{named}</Key>\
             <Code>InternalError</Code><Message>Try again</Message></Error></DeleteResult>"
        );
        let endpoint = answer_always("200 OK", &body).await;
        let variables =
            aws_variables(&endpoint, "any").into_iter().map(|(name, it)| (name.into(), it));
        let deleted = S3Bucket::open("s3://tidewell/p", variables, 1).unwrap().delete(&keys).await;
        assert!(
            matches!(&deleted, Err(Failure::NotDeleted { keys, .. }) if keys == left),
            "{deleted:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_page_does_not_make_a_good_store_look_bad() {
    let s3 = S3::start(Faults { foreign_200: 0.5, ..Faults::default() }).await;
    for _ in 0..30 {
        let options = StoreOptions { backoff_cap: Duration::ZERO, ..StoreOptions::new(1) };
        assert_eq!(Store::new(s3.bucket(BUCKET), options).probe().await, Ok(Checksums::Verified));
    }
}

#[tokio::test(start_paused = true)]
async fn a_probe_that_has_waited_out_an_outage_ends_soon_after_it() {
    for seed in 0..10 {
        let bucket = TestBucket::new(seed);
        let store = Store::new(bucket.clone(), StoreOptions::new(seed));
        bucket.set_down(true);
        let mut probe = std::pin::pin!(store.probe());
        assert!(tokio::time::timeout(Duration::from_secs(5), &mut probe).await.is_err());
        bucket.set_down(false);
        let probed = tokio::time::timeout(Duration::from_millis(250), probe).await;
        assert_eq!(probed, Ok(Ok(Checksums::Verified)), "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_redirected_request_settles_nothing() {
    assert_nothing_is_settled(Faults { redirect: 1.0, ..Faults::default() }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_404_of_the_credential_service_says_nothing_about_an_object() {
    let metadata = answer_always("404 Not Found", "").await;
    let s3 = S3::start(Faults::default()).await;
    let variables = [("AWS_ENDPOINT_URL", s3.url.clone()), ("AWS_METADATA_ENDPOINT", metadata)];
    let bucket = S3Bucket::open(BUCKET, variables.map(|(name, it)| (name.into(), it)), 1).unwrap();
    for failure in [
        bucket.get("key", None).await.err(),
        bucket.head("key").await.err(),
        bucket.put("key", noise(1).into(), Condition::Absent).await.err(),
    ] {
        assert!(matches!(failure, Some(Failure::Denied(why)) if why.contains("gave no keys")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_is_not_confirmed_by_a_store_that_has_stopped_verifying_it() {
    let s3 = S3::start(Faults::default()).await;
    let (bucket, body) = (s3.bucket(BUCKET), || Payload::from(noise(100)));
    let upload = bucket.begin_upload("large").await.unwrap();
    bucket.put("key", body(), Condition::None).await.unwrap();
    bucket.put_part(&upload, 0, body()).await.unwrap();
    s3.control.set_faults(&Faults { ignore_checksums: true, ..Faults::default() }).await.unwrap();
    assert_unsettled(bucket.put("key", body(), Condition::None).await);
    assert_unsettled(bucket.put_part(&upload, 0, body()).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_is_not_a_listing_is_not_an_empty_one() {
    let s3 = S3::start(Faults { foreign_200: 1.0, ..Faults::default() }).await;
    // These are the first requests, so nothing is known of what the store's replies look like.
    assert_unsettled(s3.bucket(BUCKET).list_uploads("objects/", None).await);
    let options = StoreOptions { backoff_cap: Duration::ZERO, ..StoreOptions::new(1) };
    assert!(list_names(&Store::new(s3.bucket(BUCKET), options)).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_upload_is_kept_garbled_by_a_store_that_ignores_checksums() {
    for ignore_checksums in [true, false] {
        let faults = Faults { ignore_checksums, ignore_part_checksums: true, ..Faults::default() };
        let s3 = S3::start(faults).await;
        let (bucket, body) = (s3.bucket(BUCKET), || Payload::from(noise(100)));
        let store = Store::new(bucket.clone(), StoreOptions::new(1));
        assert_eq!(store.probe().await, Ok(Checksums::Ignored));
        let upload = bucket.begin_upload("large").await.unwrap();
        bucket.put("key", body(), Condition::None).await.unwrap();
        bucket.put_part(&upload, 0, body()).await.unwrap();

        s3.control.set_faults(&Faults { corrupt_upload: 1.0, ..faults }).await.unwrap();
        let refusal = Some(Failure::ChecksumMismatch);
        assert_eq!(bucket.put("key", body(), Condition::None).await.err(), refusal);
        assert_eq!(bucket.put_part(&upload, 0, body()).await.err(), refusal);
        assert_eq!(s3.control.get("key").await.unwrap(), Some(noise(100)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_would_keep_a_garbled_put_or_part_is_refused_whatever_else_fails() {
    for seed in 0..150 {
        let (bucket, usual) = (TestBucket::new(seed), testing::Faults::each(0.3));
        let (ignore_checksums, ignore_part_checksums) = (seed % 3 == 1, seed % 3 == 2);
        let faults = testing::Faults { ignore_checksums, ignore_part_checksums, ..usual };
        bucket.set_faults(testing::Faults { ignore_signed_payloads: true, stall: 0.1, ..faults });
        let expected = match seed % 3 {
            0 => Ok(Checksums::Verified),
            1 => Err(ProbeError::KeepsGarbled("a PUT")),
            _ => Err(ProbeError::KeepsGarbled("a part")),
        };
        let store = bucket.store();
        assert_eq!(store.probe().await, expected, "seed {seed}");

        bucket.set_faults(testing::Faults::default());
        bucket.land_late_writes();
        store.abort_abandoned_probes().await;
        assert_eq!(bucket.orphans(), [""; 0], "seed {seed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_would_take_no_large_layer_is_refused() {
    let s3 = S3::start(Faults { refuse_full_object: true, ..Faults::default() }).await;
    let refusal = s3.store(BUCKET).probe().await.unwrap_err().to_string();
    assert!(refusal.contains("FULL_OBJECT is not offered"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sweep_finds_its_uploads_in_a_store_that_lists_none_by_folder() {
    let s3 = S3::start(Faults { no_uploads_by_folder: true, short_page: 0.9, ..Faults::default() })
        .await;
    let (url, bucket) = ("s3://tidewell/ours", s3.bucket(BUCKET));
    let owner = Owner::attach(s3.store(url), 2).await;
    owner.store.probe().await.unwrap();
    let others = ["another/objects/t/1/1-0", "ours/objects/u/1/1-0"];
    for key in others.into_iter().chain(["ours/objects/t/1/1-0", "ours/objects/t/1/1-1"]) {
        bucket.begin_upload(key).await.unwrap();
    }
    assert_eq!(owner.committer.sweeper().sweep().await.unwrap().uploads, 2);
    s3.control.set_faults(&Faults::default()).await.unwrap();
    let (left, _) = bucket.list_uploads("", None).await.unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|it| &it.key)), others);
}

#[tokio::test(flavor = "multi_thread")]
async fn short_and_empty_pages_neither_end_a_listing_nor_stop_it() {
    let s3 = S3::start(Faults { short_page: 0.9, ..Faults::default() }).await;
    let (owner, bucket) = (Owner::attach(s3.store(BUCKET), 2).await, s3.bucket(BUCKET));
    let plant = async || {
        for key in (0..30).map(|counter| format!("objects/t/1/1-{counter}")) {
            s3.control.put(&key, "garbage").await.unwrap();
            bucket.begin_upload(&key).await.unwrap();
        }
    };
    plant().await;
    let swept = owner.committer.sweeper().sweep().await.unwrap();
    assert_eq!((swept.objects, swept.uploads), (30, 30));

    plant().await;
    delete(&owner.store, 3, None).await.sweeper().sweep().await.unwrap();
    assert!(s3.control.list("objects/").await.unwrap().is_empty());
    for _ in 0..20 {
        assert_eq!(list_names(&owner.store).await.unwrap(), [tenant()]);
        assert!(matches!(
            read_index(&owner.store, &tenant()).await,
            Err(IndexError::Deleted { .. })
        ));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_page_hides_no_lost_index_from_a_scrub() {
    let s3 = S3::start(Faults { short_page: 0.9, ..Faults::default() }).await;
    for number in 0..20 {
        s3.control.put(&format!("objects/t{number}/1/1-0"), "its index is lost").await.unwrap();
    }
    assert_eq!(audit(&s3.store(BUCKET)).await.damaged.len(), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_keys_that_the_store_refuses_to_delete_are_told_from_the_rest() {
    let s3 = S3::start(Faults { locked_objects: true, ..Faults::default() }).await;
    let (bucket, keys) = (s3.bucket(BUCKET), ["absent", "present"].map(String::from));
    s3.control.put("present", "locked").await.unwrap();
    for batch in [&keys[..], &keys[1..]] {
        let deleted = bucket.delete(batch).await;
        assert!(matches!(deleted, Err(Failure::NotDeleted { keys, .. }) if keys == ["present"]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stray_key_that_is_no_path_fails_no_listing() {
    let s3 = S3::start(Faults::default()).await;
    let owner = Owner::attach(s3.store(BUCKET), 1).await;
    for key in
        ["indexes//t", "indexes/../t", "indexes/t/", "indexes/<&>", "objects/t//1", "index/t//1"]
    {
        s3.control.put(key, "not Tidewell's").await.unwrap();
    }
    assert_eq!(list_names(&owner.store).await.unwrap(), [tenant()]);
    assert_eq!(owner.committer.sweeper().sweep().await.unwrap().objects, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_denies_no_name_that_has_objects_and_no_index() {
    let s3 = S3::start(Faults { short_page: 0.9, ..Faults::default() }).await;
    let names = Vec::from_iter((10..30).map(|number| format!("t{number}")));
    for key in names.iter().flat_map(|name| [0, 1].map(|it| format!("objects/{name}/1/1-{it}"))) {
        s3.control.put(&format!("prod/{key}"), "its index is lost").await.unwrap();
    }
    for key in ["prod/objects/notes/todo.txt", "prod/objects/t15.txt", "prod/objects//t"] {
        s3.control.put(key, "stray").await.unwrap();
    }
    let store = s3.store("s3://tidewell/prod");
    let head = async |name: &str| {
        tidewell_index::lookup(&store, &name.parse().unwrap(), &[]).await.unwrap().head
    };
    for name in &names {
        assert!(head(name).await.unwrap_err().is_damage());
    }
    assert_eq!(head("notes").await, Ok(None));
}

/// The `TCP_USER_TIMEOUT` of this process's socket that is connected from `local` to `peer`.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the HTTP client does not hand out its sockets")]
fn kernels_timeout(local: std::net::SocketAddr, peer: std::net::SocketAddr) -> Option<Duration> {
    let names = std::fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().file_name());
    let mut timeouts = names.filter_map(|name| {
        // SAFETY: the descriptor is only asked about itself, which fails if it has been closed since.
        let descriptor =
            unsafe { std::os::fd::BorrowedFd::borrow_raw(name.to_str()?.parse().ok()?) };
        let socket = socket2::SockRef::from(&descriptor);
        let ends = (socket.local_addr().ok()?.as_socket()?, socket.peer_addr().ok()?.as_socket()?);
        (ends == (local, peer)).then(|| socket.tcp_user_timeout().unwrap())
    });
    timeouts.next().expect("the socket is open")
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_upload_that_a_slow_proxy_holds_back_is_ended_only_by_its_deadline() {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", proxy.local_addr().unwrap());
    let variables =
        [("AWS_ENDPOINT_URL", &*url), ("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")];
    let variables = variables.map(|(name, it)| (name.into(), it.into()));
    let bucket = S3Bucket::open(BUCKET, variables, 1).unwrap();
    let put = bucket.put("key", noise(16 << 20).into(), Condition::None);
    let hold_back = async {
        // Nothing is read, so the window shuts once the buffer is full.
        let (connection, client) = proxy.accept().await.unwrap();
        connection.peek(&mut [0]).await.unwrap();
        // The kernel's timer cannot be hurried, so it must be off. The library's timers get a day.
        assert_eq!(kernels_timeout(client, proxy.local_addr().unwrap()), None);
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(24 * 3600)).await;
    };
    tokio::select! {
        outcome = put => panic!("an upload was cut off below the store's deadlines: {outcome:?}"),
        () = hold_back => {}
    }
}
