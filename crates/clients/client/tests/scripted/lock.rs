//! The write lock: what it renews, and how long it waits.

use std::time::Duration;

use tidewell_client::WriteLock;
use tidewell_protocol::wire::{Operation, Response};
use tidewell_types::{Error, Mark};

use crate::peers::{Scene, marks, soon, stop_the_clock_during_stalls};

#[tokio::test]
async fn a_holder_that_is_refused_the_lock_gives_it_up() {
    let (mut scene, _clock) = (Scene::new().await, stop_the_clock_during_stalls());
    let mut lock = WriteLock::new(scene.tenant.clone(), 1);
    let empty = marks(1, Mark::default(), Mark::default());
    let grant = async { scene.server.next().await.answer(Response::Marks(empty)) };
    assert_eq!(tokio::join!(lock.acquire(Duration::ZERO), grant).0, Ok(Some(empty)));

    let mut last = None;
    let refuse = async {
        loop {
            last.insert(scene.server.next().await).conflict(empty);
        }
    };
    tokio::select! {
        again = lock.acquire(Duration::ZERO) => assert_eq!(again, Ok(None)),
        () = refuse => {}
    }
    assert!(!lock.is_held());
    assert!(matches!(last.unwrap().operation, Operation::Lock { hold_ms: 0, .. }));
}

#[tokio::test]
async fn a_patience_above_the_deadline_is_waited_out() {
    let (mut scene, _clock) = (Scene::new().await, stop_the_clock_during_stalls());
    let deadline = Duration::from_millis(500);
    scene.tenant.route().await.unwrap();
    let mut lock = WriteLock::new(scene.tenant.with_deadline(deadline), 1);
    let began = tokio::time::Instant::now();
    let queue = async {
        loop {
            match scene.server.next().await {
                asked if began.elapsed() < 2 * deadline => asked.refuse(Error::overloaded("wait")),
                asked => asked.conflict(marks(1, Mark::default(), Mark::default())),
            }
        }
    };
    tokio::select! {
        outcome = soon(lock.acquire(4 * deadline)) => assert_eq!(outcome, Ok(None)),
        () = queue => {}
    }
}
