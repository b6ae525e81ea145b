//! The client library reports no WAL that an owner took after it had been replaced.

use std::time::Duration;

use tidewell_client::{Position, WriteLock};
use tidewell_local::Node;
use tidewell_types::{ErrorCode, Lsn, PageNo};
use tokio::time::Instant;

use crate::rig::{A_MOMENT, Rig, eventually, outage, refusal};

#[tokio::test]
async fn no_call_tells_a_reader_of_the_wal_that_a_replaced_owner_took() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await);
    let readers = [(); 8].map(|()| rig.new_client().tenant(shop.tenant.name()));
    for reader in &readers {
        reader.read_page(saved.lsn, PageNo(0)).await.unwrap();
    }
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    shop.append_at(&old, 5).await;
    let doomed = shop.append_at(&old, 5).await;

    let named = Position { lsn: saved.lsn, generation: old.route.generation };
    let mut lock = WriteLock::new(readers[7].clone(), 1);
    let reported = [
        readers[0].wait_for_changed_pages(saved.lsn, A_MOMENT).await.unwrap().through,
        readers[1].wait_for_changed_pages(named, A_MOMENT).await.unwrap().through,
        readers[2].marks().await.unwrap().ingested.lsn,
        readers[3].state().await.unwrap().ingested_lsn,
        readers[4].lsn_at_ms(1 << 45).await.unwrap().lsn,
        readers[5].commits(None, 1).await.unwrap()[0].lsn,
        readers[6].mark_before(doomed.lsn).await.unwrap().lsn,
        lock.acquire(A_MOMENT).await.unwrap().unwrap().ingested.lsn,
    ];
    assert_eq!(reported, [saved.lsn; 8]);
}

#[tokio::test]
async fn no_answer_to_an_operators_request_has_the_wal_that_a_replaced_owner_took() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await);
    let operators = [(); 3].map(|()| rig.new_client().tenant(shop.tenant.name()));
    for operator in &operators {
        operator.state().await.unwrap();
    }
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    shop.append_at(&old, 5).await;

    let states = [
        operators[0].unpin(1).await,
        operators[1].evict().await,
        operators[2].raise_horizon(Lsn(0)).await,
    ];
    assert_eq!(states.map(|it| it.unwrap().ingested_lsn), [saved.lsn; 3]);
}

/// Its lease never ends, as if it were renewed, and the controller that knows better is frozen.
#[tokio::test]
async fn a_replaced_owner_that_keeps_its_lease_shows_no_wal_while_the_controller_is_frozen() {
    let rig = Rig::start_with_stale_owner(2).await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, old) = (shop.save(10).await, shop.owner().await);
    let reader = rig.new_client().tenant(shop.tenant.name());
    reader.read_page(saved.lsn, PageNo(0)).await.unwrap();
    rig.store().set_faults_for("server-0", &outage()).await.unwrap();
    rig.migrate(&shop, 1, true).await;
    rig.cluster.pause(Node::Controller).await.unwrap();
    shop.append_at(&old, 5).await;

    let told = reader.with_deadline(Duration::from_secs(5)).marks().await;
    assert_eq!(refusal(told), ErrorCode::Unavailable);
}

#[tokio::test]
async fn undurable_wal_is_reported_while_the_controller_is_frozen() {
    let rig = Rig::start_with(1, |options| {
        crate::rig::ignore_lease(options);
        // The flush timer can otherwise come at any moment, and save the WAL that must stay undurable.
        options.servers[0].args.push("--max-undurable-seconds=1000000".into());
    });
    let rig = rig.await;
    let mut shop = rig.create("shop", 0).await;
    let (saved, owner) = (shop.save(10).await, shop.owner().await);
    let [replica, hasty] = [(); 2].map(|()| rig.new_client().tenant(shop.tenant.name()));
    replica.state().await.unwrap();
    hasty.state().await.unwrap();
    rig.cluster.pause(Node::Controller).await.unwrap();
    let end = shop.append_at(&owner, 5).await.lsn;

    let reported = [
        replica.wait_for_changed_pages(saved.lsn, A_MOMENT).await.unwrap().through,
        replica.changed_pages(saved.lsn, end).await.unwrap().through,
        replica.marks().await.unwrap().ingested.lsn,
        replica.state().await.unwrap().ingested_lsn,
        replica.unpin(1).await.unwrap().ingested_lsn,
        replica.lsn_at_ms(1 << 45).await.unwrap().lsn,
        replica.commits(None, 1).await.unwrap()[0].lsn,
    ];
    assert_eq!(reported, [end; 7]);

    // This deadline ends each check before the check's own timeout does.
    let deadline = Duration::from_millis(500);
    let is_prompt = async || {
        let began = Instant::now();
        hasty.with_deadline(deadline).marks().await.is_ok() && began.elapsed() < deadline
    };
    eventually("calls stopped waiting for the controller", is_prompt).await;
    assert_eq!(replica.marks().await.unwrap().durable, saved);
}
