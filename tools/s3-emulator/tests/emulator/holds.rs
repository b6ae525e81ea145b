//! Holds put requests in the order that a test wants.

use object_store::{ObjectStoreExt, PutMode};
use tidewell_emulator::{Hold, Method};

use crate::harness::{Running, get, put, put_if, random_bytes};

#[tokio::test]
async fn a_held_write_lands_on_release_though_its_sender_is_gone() {
    let Running { store, control, .. } = &Running::start().await;
    let body = random_bytes(20_000_000);
    let hold = control.hold(Hold::before(Method::Put, "objects/")).await.unwrap();
    assert_eq!(control.held(hold).await.unwrap(), 0);
    tokio::select! {
        outcome = put(store, "objects/a", body.clone()) => panic!("answered: {outcome:?}"),
        held = control.wait_until_held(hold, 1) => assert_eq!(held.unwrap(), 1),
    }
    assert_eq!(control.get("objects/a").await.unwrap(), None);
    assert_eq!(control.release(hold).await.unwrap(), 1);
    assert!(control.get("objects/a").await.unwrap() == Some(body));
    assert!(control.held(hold).await.is_err());
}

#[tokio::test]
async fn a_held_delete_removes_what_was_written_after_it_was_sent() {
    let Running { store, control, .. } = &Running::start().await;
    let hold = control.hold(Hold::before(Method::Delete, "objects/")).await.unwrap();
    let key = "objects/a".into();
    tokio::select! {
        outcome = store.delete(&key) => panic!("answered: {outcome:?}"),
        held = control.wait_until_held(hold, 1) => held.unwrap(),
    };
    put(store, "objects/a", "rebuilt").await.unwrap();
    control.release(hold).await.unwrap();
    assert_eq!(control.get("objects/a").await.unwrap(), None);
}

#[tokio::test]
async fn a_held_write_meets_its_condition_when_it_runs_not_when_it_arrives() {
    let Running { store, control, .. } = &Running::start().await;
    let hold = control.hold(Hold::before(Method::Put, "").first(1)).await.unwrap();
    let overtake = async {
        control.wait_until_held(hold, 1).await.unwrap();
        put_if(store, "key", "second", PutMode::Create).await.unwrap();
        control.release(hold).await.unwrap();
    };
    let (first, ()) = tokio::join!(put_if(store, "key", "first", PutMode::Create), overtake);
    assert!(matches!(first, Err(object_store::Error::AlreadyExists { .. })));
    assert_eq!(get(store, "key").await.unwrap(), "second");
}

#[tokio::test]
async fn a_withheld_reply_tells_of_the_moment_that_the_request_ran() {
    let Running { store, control, .. } = &Running::start().await;
    put(store, "key", "old").await.unwrap();
    let hold = control.hold(Hold::after(Method::Get, "key")).await.unwrap();
    let replace = async {
        control.wait_until_held(hold, 1).await.unwrap();
        put(store, "key", "new").await.unwrap();
        control.release(hold).await.unwrap();
    };
    assert_eq!(tokio::join!(get(store, "key"), replace).0.unwrap(), "old");
}

#[tokio::test]
async fn a_hold_lets_other_clients_methods_and_keys_pass() {
    let emulator = Running::start().await;
    let Running { store, control, .. } = &emulator;
    let hold = Hold::before(Method::Put, "indexes/").sent_by("server-0");
    let hold = control.hold(hold).await.unwrap();
    put(&emulator.client("server-1"), "indexes/a", "x").await.unwrap();
    get(store, "indexes/a").await.unwrap();
    put(store, "objects/a", "x").await.unwrap();
    assert_eq!(control.release(hold).await.unwrap(), 0);
}

#[tokio::test]
async fn one_clients_holds_are_released_without_their_numbers() {
    let emulator = Running::start().await;
    let control = &emulator.control;
    let hold = |client| control.hold(Hold::before(Method::Put, "").sent_by(client));
    let ids = [hold("a").await, hold("b").await, hold("a").await].map(Result::unwrap);
    control.release_all_for("a").await.unwrap();
    for (id, stays) in ids.into_iter().zip([false, true, false]) {
        assert_eq!(control.held(id).await.is_ok(), stays);
    }
    put(&emulator.client("a"), "key", "x").await.unwrap();
}

#[tokio::test]
async fn a_request_passes_every_hold_that_wants_it_and_shutdown_drops_it() {
    let emulator = Running::start().await;
    let control = &emulator.control;
    let first = control.hold(Hold::before(Method::Put, "")).await.unwrap();
    let second = control.hold(Hold::before(Method::Put, "key")).await.unwrap();
    let store = emulator.store.clone();
    let writer = tokio::spawn(async move { put(&store, "key", "x").await });
    control.wait_until_held(first, 1).await.unwrap();
    control.release(first).await.unwrap();
    assert_eq!(control.held(second).await.unwrap(), 1);

    let emulator = Running::start_in(emulator.stop().await).await;
    assert!(writer.await.unwrap().is_err());
    assert_eq!(emulator.control.get("key").await.unwrap(), None);
}
