//! Each fault does what its name says.
//!
//! Times are checked only from below, since a busy machine can make anything slower. The unit tests
//! of pacing check both sides, on a paused clock.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, future::join_all};
use object_store::aws::Checksum;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tidewell_emulator::{ControlError, Faults, Hold, Method};

use crate::harness::{Running, builder, files, get, put, put_if, random_bytes};

async fn start_with(faults: Faults) -> Running {
    let emulator = Running::start().await;
    emulator.control.set_faults(&faults).await.unwrap();
    emulator
}

#[tokio::test]
async fn in_an_outage_every_request_fails_and_has_no_effect() {
    let Running { store, control, dir, .. } =
        &start_with(Faults { down: true, ..Faults::default() }).await;
    control.put("key", "old").await.unwrap();
    for error in [
        put(store, "key", random_bytes(10_000_000)).await.unwrap_err(),
        get(store, "key").await.unwrap_err(),
        store.head(&"key".into()).await.unwrap_err(),
        store.delete(&"key".into()).await.unwrap_err(),
        store.list_with_delimiter(None).await.unwrap_err(),
    ] {
        assert!(error.to_string().contains("503"), "{error}");
    }
    control.set_faults(&Faults::default()).await.unwrap();
    assert_eq!(get(store, "key").await.unwrap(), "old");
    assert_eq!(files(dir.path()).len(), 1);
}

#[tokio::test]
async fn a_clients_own_faults_replace_everyones_until_cleared() {
    let down = Faults { down: true, ..Faults::default() };
    let emulator = start_with(down).await;
    let Running { store, control, .. } = &emulator;
    control.set_faults_for("server-0", &Faults::default()).await.unwrap();
    assert_eq!(control.faults().await.unwrap(), down);
    assert_eq!(control.faults_for("server-0").await.unwrap(), Faults::default());
    assert!(put(store, "key", "x").await.is_ok());
    assert!(put(&emulator.client("server-1"), "key", "x").await.is_err());

    control.clear_faults_for("server-0").await.unwrap();
    assert!(put(store, "key", "x").await.is_err());
}

#[tokio::test]
async fn a_setting_out_of_range_is_refused_and_changes_nothing() {
    let Running { control, .. } = &Running::start().await;
    let refusal = control.set_faults(&Faults { put_error: 1.5, ..Faults::default() }).await;
    assert!(
        matches!(refusal, Err(ControlError::Refused { message, .. }) if message.contains("put_error"))
    );
    let negative = Faults { latency_ms: -1.0, ..Faults::default() };
    assert!(control.set_faults_for("server-0", &negative).await.is_err());
    assert_eq!(control.faults_for("server-0").await.unwrap(), Faults::default());
}

#[tokio::test]
async fn half_of_the_writes_and_deletes_that_fail_take_effect_anyway() {
    let Running { store, control, .. } =
        &start_with(Faults { put_error: 1.0, ..Faults::default() }).await;
    control.start_log().await.unwrap();
    for n in 0..200 {
        assert!(put(store, &format!("put/{n}"), "x").await.is_err());
        control.put(&format!("delete/{n}"), "x").await.unwrap();
        assert!(store.delete(&format!("delete/{n}").into()).await.is_err());
    }
    for prefix in ["put/", "delete/"] {
        let present = control.list(prefix).await.unwrap().len();
        assert!((70..130).contains(&present), "{present} under {prefix}");
    }
    let statuses: BTreeSet<_> =
        control.log().await.unwrap().iter().map(|line| line.status).collect();
    assert_eq!(statuses, BTreeSet::from([None, Some(500)]));
}

#[tokio::test]
async fn half_of_the_reads_that_fail_are_cut_after_a_true_beginning() {
    let Running { store, control, .. } =
        &start_with(Faults { get_error: 1.0, ..Faults::default() }).await;
    let body = random_bytes(600_000);
    put(store, "key", body.clone()).await.unwrap();
    let mut cut = 0;
    for _ in 0..200 {
        assert!(store.head(&"key".into()).await.is_err());
        assert!(store.list(None).try_collect::<Vec<_>>().await.is_err());
        let Ok(reply) = store.get(&"key".into()).await else { continue };
        let (mut pieces, mut received) = (reply.into_stream(), Vec::new());
        while let Ok(piece) = pieces.next().await.expect("a cut body ends in an error") {
            received.extend_from_slice(&piece);
        }
        assert!(received.len() < body.len() && body.starts_with(&received));
        cut += 1;
    }
    assert!((70..130).contains(&cut), "{cut} were cut");
    assert!(control.get("key").await.unwrap() == Some(body));
}

#[tokio::test]
async fn corruption_changes_one_byte_of_the_reply_and_none_of_the_object() {
    let Running { store, control, .. } =
        &start_with(Faults { corrupt: 1.0, ..Faults::default() }).await;
    let body = random_bytes(600_000);
    put(store, "key", body.clone()).await.unwrap();
    for range in [0..600_000, 5..6, 300_000..308_192] {
        let reply = store.get_range(&"key".into(), range.clone()).await.unwrap();
        let expected = &body[range.start as usize..range.end as usize];
        assert_eq!(reply.len(), expected.len());
        assert_eq!(reply.iter().zip(expected).filter(|(got, expected)| got != expected).count(), 1);
    }
    assert!(control.get("key").await.unwrap() == Some(body));
}

#[tokio::test]
async fn a_store_that_ignores_conditions_lets_every_writer_win() {
    let Running { store, .. } =
        &start_with(Faults { ignore_conditions: true, ..Faults::default() }).await;
    put_if(store, "key", "one", PutMode::Create).await.unwrap();
    put_if(store, "key", "two", PutMode::Create).await.unwrap();
    let stale = UpdateVersion { e_tag: Some("\"stale\"".into()), version: None };
    put_if(store, "key", "three", PutMode::Update(stale)).await.unwrap();
    assert_eq!(get(store, "key").await.unwrap(), "three");
}

#[tokio::test]
async fn the_request_limit_applies_to_each_client_apart() {
    let emulator = start_with(Faults { max_rps: 0.001, ..Faults::default() }).await;
    for store in [emulator.client("server-0"), emulator.client("server-1")] {
        put(&store, "key", "allowed").await.unwrap();
        let excess = put(&store, "key", "excess").await.unwrap_err();
        assert!(excess.to_string().contains("SlowDown"), "{excess}");
    }
    assert_eq!(emulator.control.get("key").await.unwrap().unwrap(), "allowed");
}

#[tokio::test]
async fn a_write_that_would_outgrow_the_store_fails_and_is_remembered() {
    let Running { store, control, .. } =
        &start_with(Faults { max_mb: 1.0, ..Faults::default() }).await;
    put(store, "a", random_bytes(900_000)).await.unwrap();
    put(store, "a", random_bytes(1_000_000)).await.unwrap();
    assert!(!control.stats().await.unwrap().outgrew_limit);
    let refusal = put(store, "b", "x").await.unwrap_err();
    assert!(refusal.to_string().contains("507"), "{refusal}");
    store.delete(&"a".into()).await.unwrap();
    put(store, "b", "x").await.unwrap();
    assert!(control.stats().await.unwrap().outgrew_limit);
}

async fn time<T>(work: impl Future<Output = object_store::Result<T>>) -> Duration {
    let start = Instant::now();
    work.await.unwrap();
    start.elapsed()
}

#[tokio::test]
async fn latency_and_bandwidth_slow_requests_both_ways() {
    let slow = Faults { latency_ms: 100.0, conn_mb_s: 10.0, ..Faults::default() };
    let Running { store, control, .. } = &start_with(slow).await;
    let (body, least) = (random_bytes(2_000_000), Duration::from_millis(295));
    assert!(time(put(store, "key", body.clone())).await > least);
    assert!(time(get(store, "key")).await > least);

    control.set_faults(&Faults { link_mb_s: 25.0, ..Faults::default() }).await.unwrap();
    let puts = futures::future::try_join_all((0..4).map(|_| put(store, "key", body.clone())));
    assert!(time(puts).await > least);
    let gets = join_all((0..4).map(|_| time(get(store, "key")))).await;
    assert!(gets.into_iter().any(|time| time > least));
}

#[tokio::test]
async fn a_stalled_write_lands_after_its_sender_is_gone() {
    let stall = Faults { stall: 1.0, stall_s: 1.0, ..Faults::default() };
    let Running { store, control, .. } = &start_with(stall).await;
    let landed = control.hold(Hold::after(Method::Put, "")).await.unwrap();
    let start = Instant::now();
    let arrived = async { while control.stats().await.unwrap().total().put_bytes < 4 {} };
    tokio::select! {
        outcome = put(store, "key", "late") => panic!("answered: {outcome:?}"),
        () = arrived => {}
    }
    control.wait_until_held(landed, 1).await.unwrap();
    assert!(start.elapsed() >= Duration::from_secs(1));
    assert_eq!(control.get("key").await.unwrap().unwrap(), "late");
}

#[tokio::test]
async fn a_garbled_upload_is_stored_unless_a_checksum_that_the_store_verifies_exposes_it() {
    let (emulator, body) = (Running::start().await, random_bytes(1 << 20));
    let garbling = Faults { corrupt_upload: 1.0, ..Faults::default() };
    for checksum in [Checksum::CRC64NVME, Checksum::SHA256] {
        let store = builder(&emulator.url, "careful").with_checksum_algorithm(checksum);
        let store = store.build().unwrap();
        emulator.control.set_faults(&Faults::default()).await.unwrap();
        put(&store, "key", body.clone()).await.unwrap();

        emulator.control.set_faults(&garbling).await.unwrap();
        let refusal = put(&store, "key", body.clone()).await.unwrap_err();
        assert!(refusal.to_string().contains("BadDigest"), "{refusal}");
        assert!(get(&store, "key").await.unwrap() == body);

        emulator.control.set_faults(&Faults { ignore_checksums: true, ..garbling }).await.unwrap();
        let signing = builder(&emulator.url, "signing").with_unsigned_payload(false);
        let refusal = put(&signing.build().unwrap(), "key", body.clone()).await.unwrap_err();
        assert!(refusal.to_string().contains("XAmzContentSHA256Mismatch"), "{refusal}");
        put(&store, "key", body.clone()).await.unwrap();
        let stored = get(&store, "key").await.unwrap();
        assert_eq!(stored.iter().zip(&body).filter(|(stored, sent)| stored != sent).count(), 1);
    }
}

#[tokio::test]
async fn a_conflict_refuses_only_conditional_writes_and_they_have_no_effect() {
    let Running { store, control, .. } =
        &start_with(Faults { conflict: 1.0, ..Faults::default() }).await;
    let version = put(store, "taken", "old").await.unwrap();
    control.start_log().await.unwrap();
    put_if(store, "free", "new", PutMode::Create).await.unwrap_err();
    put_if(store, "taken", "new", PutMode::Create).await.unwrap_err();
    put_if(store, "taken", "new", PutMode::Update(version.into())).await.unwrap_err();

    let statuses = Vec::from_iter(control.log().await.unwrap().iter().map(|line| line.status));
    assert_eq!(statuses, [Some(409); 3]);
    assert_eq!(control.get("free").await.unwrap(), None);
    assert_eq!(get(store, "taken").await.unwrap(), "old");
}

/// Lists `index/` while one key is created, one is overwritten and one is deleted.
async fn list_during_changes(faults: Faults) -> Vec<String> {
    let Running { store, control, .. } = &start_with(faults).await;
    for key in ["index/deleted", "index/overwritten", "index/untouched"] {
        control.put(key, "old").await.unwrap();
    }
    let list = async || -> Vec<String> {
        let objects = store.list(Some(&"index".into()));
        objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
    };
    let hold = control.hold(Hold::before(Method::List, "index/")).await.unwrap();
    let change = async {
        control.wait_until_held(hold, 1).await.unwrap();
        control.put("index/created", "new").await.unwrap();
        control.put("index/overwritten", "new").await.unwrap();
        control.delete("index/deleted").await.unwrap();
        control.release(hold).await.unwrap();
    };
    let (during, ()) = tokio::join!(list(), change);
    assert_eq!(list().await, ["index/created", "index/overwritten", "index/untouched"]);
    during
}

#[tokio::test]
async fn a_listing_that_is_not_atomic_misses_keys_created_or_deleted_while_it_runs() {
    let atomic = list_during_changes(Faults::default()).await;
    assert_eq!(atomic, ["index/created", "index/overwritten", "index/untouched"]);
    let faults = Faults { non_atomic_listings: true, ..Faults::default() };
    assert_eq!(list_during_changes(faults).await, ["index/overwritten", "index/untouched"]);
}
