//! Counters, the request log and the change feed tell the truth.

use std::collections::BTreeMap;

use futures::future::join_all;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tidewell_emulator::{
    Change, ChangeKind, Control, Counters, Faults, FeedFilter, Hold, Method, monotonic_ns,
};

use crate::harness::{Running, get, put, put_if, random_bytes};

#[tokio::test]
async fn each_clients_attempts_are_counted_and_direct_access_is_not() {
    let emulator = Running::start().await;
    let Running { store, control, url, .. } = &emulator;
    put(store, "a", random_bytes(1_000)).await.unwrap();
    put_if(store, "a", random_bytes(10), PutMode::Create).await.unwrap_err();
    store.get_range(&"a".into(), 0..100).await.unwrap();
    store.head(&"a".into()).await.unwrap();
    get(store, "absent").await.unwrap_err();
    store.list_with_delimiter(None).await.unwrap();
    emulator.client("server-1").delete(&"absent".into()).await.unwrap();

    control.put("b/../c d", "direct").await.unwrap();
    control.put("gone", "x").await.unwrap();
    assert!(control.delete("gone").await.unwrap() && !control.delete("gone").await.unwrap());
    assert_eq!(control.get("b/../c d").await.unwrap().unwrap(), "direct");
    assert_eq!(control.list("b").await.unwrap()[0].key, "b/../c d");

    let stats = control.stats().await.unwrap();
    let expected =
        Counters { gets: 3, puts: 2, lists: 1, deletes: 0, get_bytes: 100, put_bytes: 1_010 };
    assert_eq!(stats.client("server-0"), expected);
    assert_eq!(stats.total(), Counters { deletes: 1, ..expected });
    assert_eq!((stats.objects, stats.bytes), (2, 1_006));

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let fetch = async |path| http.get(format!("{url}/{path}")).send().await?.text().await;
    assert_eq!(fetch("readyz").await.unwrap(), "ok\n");
    let line = r#"tidewell_emulator_requests_total{access_key="server-0",kind="get"} 3"#;
    assert!(fetch("metrics").await.unwrap().contains(line));
}

#[tokio::test]
async fn the_log_shows_each_request_since_it_was_started_open_ones_too() {
    let Running { store, control, .. } = &Running::start().await;
    put(store, "layer", random_bytes(1_000)).await.unwrap();
    assert!(control.log().await.is_err());
    control.start_log().await.unwrap();
    store.get_range(&"layer".into(), 100..300).await.unwrap();
    get(store, "absent").await.unwrap_err();
    let hold = control.hold(Hold::before(Method::Put, "")).await.unwrap();
    tokio::select! {
        outcome = put(store, "index", "four") => panic!("answered: {outcome:?}"),
        held = control.wait_until_held(hold, 1) => held.unwrap(),
    };

    let log = control.log().await.unwrap();
    assert!(log.iter().all(|line| line.access_key == "server-0"));
    let lines =
        log.iter().map(|it| (it.method, &*it.key, it.range.as_deref(), it.status, it.bytes));
    let expected = [
        (Method::Get, "layer", Some("bytes=100-299"), Some(206), 200),
        (Method::Get, "absent", None, Some(404), 0),
        (Method::Put, "index", None, None, 4),
    ];
    assert_eq!(Vec::from_iter(lines), expected);
    control.stop_log().await.unwrap();
    assert!(control.log().await.is_err());
}

#[tokio::test]
async fn the_feed_has_only_what_took_effect_timed_between_arrival_and_visibility() {
    let Running { store, control, .. } = &Running::start().await;
    let filter = FeedFilter {
        body_prefixes: vec!["indexes/".into()],
        body_suffixes: vec![".chunk".into()],
        body_tail_bytes: None,
    };
    control.start_feed(&filter).await.unwrap();
    let hold = control.hold(Hold::before(Method::Put, "indexes/")).await.unwrap();
    let overtake = async {
        control.wait_until_held(hold, 1).await.unwrap();
        put(store, "objects/1", "layer").await.unwrap();
        put(store, "objects/2.chunk", "chunk").await.unwrap();
        let released_ns = monotonic_ns();
        control.release(hold).await.unwrap();
        released_ns..monotonic_ns()
    };
    let (_, window) = tokio::join!(put(store, "indexes/a", "index"), overtake);
    put_if(store, "indexes/a", "loser", PutMode::Create).await.unwrap_err();
    store.delete(&"absent".into()).await.unwrap();
    control.delete("objects/1").await.unwrap();

    let page = control.read_feed(0).await.unwrap();
    let changes = page.changes.iter();
    let changes = changes
        .map(|it| (it.kind, &*it.key, it.size, it.body.as_deref(), it.access_key.as_deref()));
    let expected = [
        (ChangeKind::Put, "objects/1", 5, None, Some("server-0")),
        (ChangeKind::Put, "objects/2.chunk", 5, Some(&b"chunk"[..]), Some("server-0")),
        (ChangeKind::Put, "indexes/a", 5, Some(&b"index"[..]), Some("server-0")),
        (ChangeKind::Delete, "objects/1", 5, None, None),
    ];
    assert_eq!(Vec::from_iter(changes), expected);
    assert!(window.contains(&page.changes[2].at_ns));

    assert_eq!(control.read_feed(0).await.unwrap().changes, page.changes);
    assert_eq!(control.read_feed(3).await.unwrap().changes, page.changes[3..]);
    assert!(control.read_feed(2).await.is_err() && control.read_feed(5).await.is_err());
    control.stop_feed().await.unwrap();
    assert!(control.read_feed(4).await.is_err());
}

/// Reads the feed until the object `end` appears, checking that it has no gap and is in time order.
async fn follow(control: &Control) -> Vec<Change> {
    let (mut changes, mut earliest_ns) = (Vec::<Change>::new(), 0);
    while changes.last().is_none_or(|change| change.key != "end") {
        let page = control.read_feed(changes.len() as u64).await.unwrap();
        for change in page.changes {
            assert!(change.sequence == changes.len() as u64 && change.at_ns >= earliest_ns);
            earliest_ns = change.at_ns;
            changes.push(change);
        }
        assert_eq!(page.next, changes.len() as u64);
        earliest_ns = earliest_ns.max(page.complete_before_ns);
    }
    changes
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn the_feed_replays_to_the_store_while_writers_race_and_fail() {
    let Running { store, control, .. } = &Running::start().await;
    let faults =
        Faults { put_error: 0.2, latency_ms: 0.5, latency_p99_ms: 5.0, ..Faults::default() };
    control.set_faults(&faults).await.unwrap();
    control
        .start_feed(&FeedFilter { body_prefixes: vec!["".into()], ..FeedFilter::default() })
        .await
        .unwrap();
    let writers = (0..32).map(|writer| {
        let store = store.clone();
        tokio::spawn(async move {
            let mut confirmed = Vec::new();
            for round in 0..100 {
                let (key, start_ns) = (format!("{}", (writer + round) % 4), monotonic_ns());
                let body = format!("{writer} {round} ").repeat(500);
                if round % 5 == 2 {
                    drop(store.delete(&key.into()).await);
                } else if put(&store, &key, body.clone()).await.is_ok() {
                    confirmed.push((body, start_ns..monotonic_ns()));
                }
            }
            confirmed
        })
    });
    let write = async {
        let confirmed = join_all(writers).await.into_iter().flat_map(Result::unwrap);
        control.put("end", "").await.unwrap();
        confirmed
    };
    let (confirmed, changes) = tokio::join!(write, follow(control));

    let (mut replayed, mut landed_ns) = (BTreeMap::new(), BTreeMap::new());
    for Change { kind, key, body, at_ns, size, .. } in changes {
        if kind == ChangeKind::Put {
            assert_eq!(landed_ns.insert(body.clone().unwrap(), at_ns), None);
            replayed.insert(key, body.unwrap());
        } else {
            assert_eq!(replayed.remove(&key).unwrap().len() as u64, size);
        }
    }
    for (body, window) in confirmed {
        assert!(window.contains(&landed_ns[body.as_bytes()]));
    }
    assert_eq!(control.list("").await.unwrap().len(), replayed.len());
    for (key, body) in replayed {
        assert!(control.get(&key).await.unwrap() == Some(body));
    }
}

#[tokio::test]
async fn the_feed_can_keep_only_the_end_of_each_body() {
    let Running { store, control, .. } = &Running::start().await;
    let whole = FeedFilter { body_prefixes: vec!["index/".into()], ..FeedFilter::default() };
    control.start_feed(&FeedFilter { body_tail_bytes: Some(1000), ..whole }).await.unwrap();
    let large = random_bytes((1 << 20) + 1000);
    put(store, "index/a/large", large.clone()).await.unwrap();
    put(store, "index/a/small", "root").await.unwrap();

    let changes = control.read_feed(0).await.unwrap().changes;
    let bodies = Vec::from_iter(changes.into_iter().map(|change| (change.size, change.body)));
    let expected = [(large.len() as u64, Some(large.slice(1 << 20..))), (4, Some("root".into()))];
    assert_eq!(bodies, expected);
    assert_eq!(control.stats().await.unwrap().total().put_bytes, large.len() as u64 + 4);
}
