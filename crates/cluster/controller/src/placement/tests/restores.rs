//! Open bugs in what an operator asks of a leader around a restore. Each test plays the servers' part.

use std::pin::pin;
use std::sync::Arc;

use async_trait::async_trait;
use tidewell_net::Network;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::*;
use crate::ledger::Ledger;
use crate::lifecycle::Lifecycle;
use crate::mover::Mover;
use crate::servers::Servers;
use crate::{Lease, Standing, Storage, StorageError};

/// The default of `--operation-ms`.
const OPERATION: Duration = Duration::from_secs(20);
const MOMENT: Duration = Duration::from_secs(1);

/// Takes every record at once, and keeps none.
struct Forgetful;

#[async_trait]
impl Storage for Forgetful {
    async fn campaign(&mut self, _: &str) -> Result<Standing, StorageError> {
        Ok(Standing::Leader(Lease::ENDLESS))
    }

    async fn resign(&mut self) {}

    async fn load(&mut self) -> Result<Records, StorageError> {
        Ok(Records::default())
    }

    async fn save(&mut self, _: Records) -> Result<(), StorageError> {
        Ok(())
    }
}

/// A leader that takes requests, and makes no call by itself.
fn lead(world: World) -> Lifecycle {
    let ledger = Arc::new(Ledger::new(world.placement, Lease::ENDLESS, CancellationToken::new()));
    let saver = ledger.clone();
    tokio::spawn(async move { saver.keep_saving(&mut Forgetful).await });
    let servers = Servers::new(&Network::default(), Default::default()).unwrap();
    let (timing, metrics) = (Timing { operation: OPERATION, ..TIMING }, Arc::default());
    let mover = Mover { ledger: ledger.clone(), servers: servers.clone(), metrics, timing };
    Lifecycle { ledger, servers, mover, timing }
}

async fn next_call(leader: &Lifecycle, name: &TenantName) -> Option<Call> {
    leader.ledger.with(|it| it.next_call(name, Instant::now())).await.unwrap()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the creation is still in force")]
async fn a_creation_that_was_refused_as_corrupt_is_dropped() {
    let (leader, a, request) = (lead(World::new(1)), name("a"), CreateTenant::default());
    let mut created = pin!(leader.create(&a, &request));
    assert!(timeout(MOMENT, &mut created).await.is_err());
    let call = next_call(&leader, &a).await.unwrap();
    let damage = Error::corrupt("the tombstone has gone back");
    leader.ledger.with(|it| it.failed(&call, damage)).await.unwrap();
    leader.ledger.wake(&a);
    assert_eq!(created.await.unwrap_err().code, ErrorCode::Corrupt);

    let action = next_call(&leader, &a).await.map(|call| call.action);
    let creates = matches!(action, Some(Action::Attach(Intent::Create { .. })));
    assert!(!creates, "the creation is still in force");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the bucket was not asked")]
async fn an_acceptance_looks_for_a_name_that_the_census_lacked() {
    let (leader, a) = (lead(World::new(1)), name("a"));
    let mut accepted = pin!(leader.accept_rollback(&a));
    _ = timeout(MOMENT, &mut accepted).await;
    let action = next_call(&leader, &a).await.map(|call| call.action);
    assert!(matches!(action, Some(Action::Inspect { .. })), "the bucket was not asked");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the attach was begun anew")]
async fn an_acceptance_that_is_repeated_lets_a_slow_attach_finish() {
    let (mut world, a) = (World::new(1), name("a"));
    world.create(&a, None);
    world.attach(&a);
    let leader = lead(world);
    let command = async { while leader.accept_rollback(&a).await.is_err() {} };
    let attach = async {
        sleep(MOMENT).await;
        let call = next_call(&leader, &a).await.unwrap();
        sleep(OPERATION + MOMENT).await;
        assert_eq!(next_call(&leader, &a).await, Some(call), "the attach was begun anew");
    };
    tokio::select! {
        biased;
        () = command => panic!("it was answered before the attach"),
        () = attach => {}
    }
}
