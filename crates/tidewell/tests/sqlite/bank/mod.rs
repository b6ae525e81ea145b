//! Bank transfers by rival writers while everything fails, checked against a plain database.
//!
//! `clients` records what each was told, `faults` does the damage, and `audit` judges the record
//! once every server has been wiped.

mod audit;
mod clients;
mod faults;
mod ledger;

use std::env;
use std::time::Duration;

use futures::future::join_all;
use tidewell_local::Node;

use crate::rig::Rig;
use clients::{Clients, WRITERS};
use ledger::{Outcome, SCHEMA};

const SERVERS: u32 = 3;

pub fn setting(variable: &str, default: u64) -> u64 {
    env::var(variable).map_or(default, |text| text.parse().expect(variable))
}

#[tokio::test(flavor = "multi_thread")]
async fn no_confirmed_transfer_is_lost_and_every_position_equals_a_plain_database() {
    let (seed, seconds) = (setting("CHECK_SEED", 1), setting("CHECK_SECONDS", 0));
    println!("seed {seed}, with every fault at least once, and for at least {seconds} s");
    let rig = Rig::for_sqlite(SERVERS).await;
    rig.open("bank").await.ok(SCHEMA).await;

    let clients = Clients::default();
    let (faults, ..) = tokio::join!(
        faults::inject(&rig, &clients, seed, Duration::from_secs(seconds)),
        join_all((0..WRITERS.len()).map(|writer| clients.write(&rig, writer, seed))),
        clients.read(&rig),
    );
    println!("faults: {faults:?}");
    let mut record = clients.into_record();
    println!("{record}");

    join_all((0..SERVERS).map(|server| rig.cluster.wipe(Node::Server(server)))).await;
    join_all((0..SERVERS).map(|server| rig.restart(Node::Server(server)))).await;
    let order = audit::order_of_transfers(&rig).await;
    assert_eq!(audit::broken_promises(&record, &order), [""; 0], "seed {seed}");
    let positions = audit::compare_with_a_plain_database(&rig, &record, &order).await;
    println!("{} transfers took effect; {positions} positions were compared", order.len());

    // This shows on the very record that the audit was looking.
    record.attempts.values_mut().for_each(|attempt| attempt.outcome = Outcome::Refused);
    assert_eq!(audit::broken_promises(&record, &order).len(), order.len());
}
