//! Writers that build on each other's commits before those are durable.

use futures::future::join_all;
use rustix::process::Signal;
use tidewell_emulator::{Faults, Hold, HoldId, Method};
use tidewell_local::Node;
use tidewell_types::Lsn;
use tokio_util::sync::CancellationToken;

use crate::rig::{Rig, eventually};
use crate::shell::{BUSY, Shell};
use crate::writers::{NAMES, WAIT_FOR_THE_LOCK, admit, assert_saved, start};

const SERVER: Node = Node::Server(0);

/// The first shell is committing "bo" under `FULL`, and the store holds that PUT. The second is idle.
async fn start_with_held_commit() -> (Rig, HoldId, Shell, Shell) {
    let (rig, mut first) = start().await;
    let mut second = rig.open("inn").await;
    second.ok(&format!("{WAIT_FOR_THE_LOCK}\n{NAMES}")).await;
    let hold = Hold { limit: Some(1), ..Hold::before(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    first.send(&admit("bo")).await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    (rig, hold, first, second)
}

async fn wait_until_ingested(rig: &Rig, lsn: u64) {
    let has_it = async || rig.tenant("inn").marks().await.unwrap().ingested.lsn >= Lsn(lsn);
    eventually("the commit is ingested", has_it).await;
}

#[tokio::test]
async fn a_commit_that_waits_for_the_store_holds_up_no_writer_and_is_hidden_from_readers() {
    let (rig, hold, mut first, mut second) = start_with_held_commit().await;
    second.send(&admit("cy")).await;
    wait_until_ingested(&rig, 400).await;
    let mut reader = rig.open("inn").await;
    assert_eq!(reader.ok(NAMES).await, "ann");
    let copy = "CREATE TEMP TABLE copy AS SELECT * FROM guests; SELECT * FROM copy;";
    assert_eq!(reader.ok(copy).await, "ann");
    rig.store().release(hold).await.unwrap();
    second.answer().await.unwrap();
    assert_eq!(reader.ok(NAMES).await, "ann bo cy");
    first.answer().await.unwrap();
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn commits_on_top_of_each_other_are_sent_again_after_a_crash() {
    let (rig, _, mut first, mut second) = start_with_held_commit().await;
    second.send(&admit("cy")).await;
    wait_until_ingested(&rig, 400).await;
    rig.restart(SERVER).await;
    first.answer().await.unwrap();
    second.answer().await.unwrap();
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn a_commit_on_top_of_a_lost_one_is_busy_and_neither_can_arrive_later() {
    for level in ["FULL", "NORMAL"] {
        let (rig, _, mut first, mut second) = start_with_held_commit().await;
        second.send(&format!("PRAGMA synchronous={level}; {}", admit("never"))).await;
        wait_until_ingested(&rig, 400).await;
        first.process().pause();
        rig.restart(SERVER).await;
        assert!(second.answer().await.unwrap_err().contains(BUSY));
        first.process().signal(Signal::CONT);
        assert!(first.answer().await.unwrap_err().contains(BUSY));
        second.ok("PRAGMA synchronous=FULL;").await;
        assert_eq!(second.ok(&format!("{} {NAMES}", admit("cy"))).await, "ann cy");
        assert_saved(&rig, "ann cy").await;
    }
}

#[tokio::test]
async fn a_transaction_that_has_read_a_lost_commit_cannot_commit_even_if_it_changed_nothing() {
    for (change, rival) in [("", ""), ("", "di"), (&*admit("never"), "di")] {
        let (rig, _, first, mut second) = start_with_held_commit().await;
        assert_eq!(second.ok(&format!("BEGIN IMMEDIATE; {NAMES} {change}")).await, "ann bo");
        first.kill().await;
        second.process().pause();
        rig.restart(SERVER).await;
        if !rival.is_empty() {
            // This gets the position and the change counter of the commit that was lost.
            rig.open("inn").await.ok(&admit(rival)).await;
        }
        second.process().signal(Signal::CONT);
        second.run("COMMIT;").await.unwrap_err();
        _ = second.run("ROLLBACK;").await;
        let names = format!("ann {rival}");
        assert_eq!(second.ok(NAMES).await, names.trim());
        assert_saved(&rig, names.trim()).await;
    }
}

#[tokio::test]
async fn a_full_commit_that_waits_hides_no_normal_commit_below_it() {
    let (rig, mut writer) = start().await;
    writer.ok(&format!("PRAGMA synchronous=NORMAL; {}", admit("bo"))).await;
    let mut reader = rig.open("inn?timeout=2").await;
    let hold = rig.store().hold(Hold::before(Method::Put, "index/")).await.unwrap();
    writer.send(&format!("PRAGMA synchronous=FULL; {}", admit("cy"))).await;
    wait_until_ingested(&rig, 400).await;
    reader.fails(NAMES, "disk I/O error").await;
    rig.store().release(hold).await.unwrap();
    writer.answer().await.unwrap();
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn a_transaction_that_begins_by_reading_gets_its_turn_among_writers_that_never_rest() {
    let (rig, mut deferred) = start().await;
    rig.store().set_faults(&Faults { latency_ms: 20.0, ..Faults::default() }).await.unwrap();
    let stop = CancellationToken::new();
    let write = |_| async {
        let mut shell = rig.open("inn").await;
        while !stop.is_cancelled() {
            shell.ok(&format!("{WAIT_FOR_THE_LOCK}\n{}", admit("bo").repeat(10))).await;
        }
    };
    let retry = async {
        wait_until_ingested(&rig, 2000).await;
        let transaction = format!("BEGIN; {NAMES} {} COMMIT;", admit("cy"));
        let commits = async || {
            _ = deferred.run("ROLLBACK;").await;
            deferred.run(&transaction).await.is_ok()
        };
        eventually("the transaction commits", commits).await;
        stop.cancel();
    };
    tokio::join!(join_all((0..4).map(write)), retry);
}
