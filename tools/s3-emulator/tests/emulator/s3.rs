//! Without faults, it behaves as S3 does.

use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody};
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion,
};
use tidewell_emulator::SECRET_ACCESS_KEY;

use crate::harness::{Running, builder, files, get, put, put_if, random_bytes};

#[tokio::test]
async fn an_object_reads_back_whole_and_by_range() {
    let Running { store, dir: _dir, .. } = &Running::start().await;
    let (key, body) = (Path::from("a/b c+d&é"), random_bytes(1_000_000));
    let written = store.put(&key, body.clone().into()).await.unwrap();

    let head = store.head(&key).await.unwrap();
    assert_eq!((head.size, head.e_tag), (1_000_000, written.e_tag));
    let age = SystemTime::from(head.last_modified).elapsed().unwrap_or_default();
    assert!(age < Duration::from_secs(3600));
    for (range, expected) in [
        (None, 0..1_000_000),
        (Some(GetRange::Bounded(7..600_000)), 7..600_000),
        (Some(GetRange::Bounded(999_990..2_000_000)), 999_990..1_000_000),
        (Some(GetRange::Offset(500_000)), 500_000..1_000_000),
        (Some(GetRange::Suffix(10)), 999_990..1_000_000),
        (Some(GetRange::Suffix(2_000_000)), 0..1_000_000),
    ] {
        let reply = store.get_opts(&key, GetOptions::new().with_range(range)).await.unwrap();
        assert!(reply.bytes().await.unwrap() == body.slice(expected));
    }
    let past_the_end = store.get_range(&key, 1_000_000..1_000_001).await.unwrap_err();
    assert!(past_the_end.to_string().contains("416"), "{past_the_end}");

    put(store, "a", "").await.unwrap();
    assert_eq!(get(store, "a").await.unwrap(), "");
    assert!(matches!(get(store, "absent").await, Err(Error::NotFound { .. })));
    assert!(matches!(store.head(&"absent".into()).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn an_etag_depends_on_the_content_alone_and_conditions_compare_it() {
    let Running { store, .. } = &Running::start().await;
    let first = put_if(store, "key", "one", PutMode::Create).await.unwrap();
    let again = put_if(store, "key", "two", PutMode::Create).await;
    assert!(matches!(again, Err(Error::AlreadyExists { .. })));

    let replace_first = PutMode::Update(first.clone().into());
    let second = put_if(store, "key", "two", replace_first.clone()).await.unwrap();
    for key in ["key", "absent"] {
        let stale = put_if(store, key, "three", replace_first.clone()).await;
        assert!(matches!(stale, Err(Error::Precondition { .. })));
    }
    assert_eq!(get(store, "key").await.unwrap(), "two");

    let key = Path::from("key");
    let changed = store.get_opts(&key, GetOptions::new().with_if_match(first.e_tag.clone())).await;
    assert!(matches!(changed, Err(Error::Precondition { .. })));
    let same = store.get_opts(&key, GetOptions::new().with_if_none_match(second.e_tag)).await;
    assert!(matches!(same, Err(Error::NotModified { .. })));
    let modified = Some(store.head(&key).await.unwrap().last_modified);
    let same = store.get_opts(&key, GetOptions::new().with_if_modified_since(modified)).await;
    assert!(matches!(same, Err(Error::NotModified { .. })));

    assert_eq!(put(store, "key", "one").await.unwrap().e_tag, first.e_tag);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn exactly_one_of_many_racing_conditional_writers_wins() {
    let emulator = Running::start().await;
    let mut mode = PutMode::Create;
    for round in 0..200 {
        let writers = (0..16).map(|writer| {
            let (store, mode) = (emulator.store.clone(), mode.clone());
            let body = format!("{round} {writer}");
            tokio::spawn(async move { (put_if(&store, "index", body.clone(), mode).await, body) })
        });
        let mut winners = Vec::new();
        for outcome in join_all(writers).await {
            match outcome.unwrap() {
                (Ok(written), body) => winners.push((UpdateVersion::from(written), body)),
                (Err(Error::Precondition { .. } | Error::AlreadyExists { .. }), _) => {}
                (Err(error), _) => panic!("{error}"),
            }
        }
        let [(version, body)] = &winners[..] else { panic!("{} writers won", winners.len()) };
        assert_eq!(get(&emulator.store, "index").await.unwrap(), body);
        mode = PutMode::Update(version.clone());
    }
    assert_eq!(files(emulator.dir.path()).len(), 1);
}

#[tokio::test]
async fn a_reader_keeps_its_version_while_the_object_is_replaced_and_deleted() {
    let Running { store, .. } = &Running::start().await;
    let body = random_bytes(40_000_000);
    put(store, "key", body.clone()).await.unwrap();
    let reader = store.get(&"key".into()).await.unwrap();
    put(store, "key", "other").await.unwrap();
    store.delete(&"key".into()).await.unwrap();
    assert!(reader.bytes().await.unwrap() == body);
}

#[tokio::test]
async fn listings_are_paged_and_batches_delete() {
    let Running { store, control, .. } = &Running::start().await;
    let keys: Vec<Path> = (0..1_100).map(|n| format!("objects/{n:04}/layer").into()).collect();
    for key in keys.iter().map(Path::as_ref).chain(["objects/top", "objects2", "indexes/a"]) {
        put(store, key, "x").await.unwrap();
    }
    let prefix = Path::from("objects");
    let listed: Vec<_> =
        store.list(Some(&prefix)).map_ok(|meta| meta.location).try_collect().await.unwrap();
    assert_eq!(listed, [&keys[..], &["objects/top".into()]].concat());
    assert_eq!(control.stats().await.unwrap().total().lists, 2);
    assert_eq!(store.list_with_offset(Some(&prefix), &keys[1_089]).count().await, 11);
    let level = store.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!((level.common_prefixes.len(), level.objects.len()), (1_100, 1));

    let doomed = stream::iter(keys.into_iter().chain(["absent".into()]).map(Ok)).boxed();
    let deleted: Vec<_> = store.delete_stream(doomed).try_collect().await.unwrap();
    assert_eq!(deleted.len(), 1_101);
    let stats = control.stats().await.unwrap();
    assert_eq!((stats.objects, stats.bytes, stats.total().deletes), (3, 3, 2));
}

#[tokio::test]
async fn a_multipart_upload_appears_only_when_complete_and_survives_a_restart() {
    let emulator = Running::start().await;
    let (key, body) = (Path::from("layer"), random_bytes(11 << 20));
    let id = emulator.store.create_multipart(&key).await.unwrap();
    let mut parts = Vec::new();
    for (index, part) in body.chunks(5 << 20).enumerate().rev() {
        let part = body.slice_ref(part).into();
        parts.insert(0, emulator.store.put_part(&key, &id, index, part).await.unwrap());
    }
    let Running { store, dir, .. } = &Running::start_in(emulator.stop().await).await;
    assert!(matches!(store.head(&key).await, Err(Error::NotFound { .. })));

    let swapped = vec![parts[1].clone(), parts[0].clone()];
    let refusal = store.complete_multipart(&key, &id, swapped).await.unwrap_err();
    assert!(refusal.to_string().contains("InvalidPart"), "{refusal}");
    let written = store.complete_multipart(&key, &id, parts).await.unwrap();
    assert!(written.e_tag.unwrap().ends_with("-3\""));
    assert!(get(store, "layer").await.unwrap() == body);
    assert_eq!(files(dir.path()).len(), 1);
}

#[tokio::test]
async fn an_upload_with_a_small_part_is_refused_and_an_aborted_one_leaves_nothing() {
    let Running { store, control, dir, .. } = &Running::start().await;
    let key = Path::from("layer");
    let id = store.create_multipart(&key).await.unwrap();
    let parts = join_all((0..2).map(|index| store.put_part(&key, &id, index, "x".into()))).await;
    let parts: Vec<_> = parts.into_iter().map(Result::unwrap).collect();
    let refusal = store.complete_multipart(&key, &id, parts.clone()).await.unwrap_err();
    assert!(refusal.to_string().contains("EntityTooSmall"), "{refusal}");
    assert_eq!(control.stats().await.unwrap().open_uploads, 1);

    store.abort_multipart(&key, &id).await.unwrap();
    assert!(store.put_part(&key, &id, 2, "x".into()).await.is_err());
    assert!(store.complete_multipart(&key, &id, parts[..1].to_vec()).await.is_err());
    assert!(files(dir.path()).is_empty());
}

/// A signed GET, for what `object_store` has no call for.
async fn signed_get(url: &str) -> reqwest::Response {
    let credential =
        AwsCredential { key_id: "tool".into(), secret_key: SECRET_ACCESS_KEY.into(), token: None };
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = url.parse().unwrap();
    AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None).unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.get(url).headers(request.headers().clone()).send().await.unwrap()
}

fn elements<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let tails = xml.split(&format!("<{name}>")).skip(1).collect::<Vec<_>>();
    tails.into_iter().map(|tail| tail.split('<').next().unwrap()).collect()
}

#[tokio::test]
async fn open_uploads_are_listed_in_pages_and_replies_are_dated() {
    let Running { store, url, .. } = &Running::start().await;
    let mut ids = Vec::new();
    for key in ["objects/a", "objects/a", "objects/b", "other"] {
        ids.push(store.create_multipart(&key.into()).await.unwrap());
    }
    let listing = format!("{url}/tidewell?uploads=&prefix=objects");
    let reply = signed_get(&format!("{listing}&max-uploads=1")).await;
    assert!(reply.headers().contains_key("date"));
    let page = reply.text().await.unwrap();
    assert_eq!(elements(&page, "UploadId"), ids[..1]);
    assert_eq!(elements(&page, "IsTruncated"), ["true"]);

    let (key, id) = (elements(&page, "NextKeyMarker")[0], elements(&page, "NextUploadIdMarker")[0]);
    let page = signed_get(&format!("{listing}&key-marker={key}&upload-id-marker={id}")).await;
    let page = page.text().await.unwrap();
    assert_eq!(elements(&page, "UploadId"), ids[1..3]);
    assert_eq!(elements(&page, "IsTruncated"), ["false"]);
}

#[tokio::test]
async fn signatures_and_the_bucket_are_checked() {
    let emulator = Running::start().await;
    let client = || builder(&emulator.url, "server-0");
    let forger = client().with_secret_access_key("wrong").build().unwrap();
    assert!(matches!(put(&forger, "key", "x").await, Err(Error::PermissionDenied { .. })));
    let lost = client().with_bucket_name("another").build().unwrap();
    assert!(matches!(put(&lost, "key", "x").await, Err(Error::NotFound { .. })));
    assert!(emulator.control.list("").await.unwrap().is_empty());

    let careful =
        client().with_unsigned_payload(false).with_disable_bulk_delete(true).build().unwrap();
    put(&careful, "key", "signed").await.unwrap();
    assert_eq!(get(&emulator.client("anyone"), "key").await.unwrap(), "signed");
    careful.delete(&"key".into()).await.unwrap();
    assert!(emulator.control.list("").await.unwrap().is_empty());
}
