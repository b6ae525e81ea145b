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
        assert_eq!(second.ok(&format!("{} {NAMES}", admit("cy"))).await, "ann cy");
        // A reader sees even a commit under `NORMAL`, and has it saved first.
        assert_eq!(first.ok(NAMES).await, "ann cy");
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

#[tokio::test]
async fn the_unsaved_commit_of_a_dead_writer_does_not_keep_deferred_transactions_busy() {
    let (rig, _first) = start().await;
    // This is a commit under `FULL`, so readers neither see it nor have it saved.
    rig.append_stamp("inn", 300, &[300]).await;
    let transaction = format!("BEGIN; {NAMES} {} COMMIT;", admit("bo"));
    let commits = async || rig.open("inn").await.run(&transaction).await.is_ok();
    eventually("the transaction commits", commits).await;
    assert_saved(&rig, "ann bo").await;
}

#[tokio::test]
async fn a_write_transaction_finds_the_commit_in_doubt_that_a_reader_does_not_see_yet() {
    let (rig, hold, first, mut second) = start_with_held_commit().await;
    first.kill().await;
    assert_eq!(second.ok(NAMES).await, "ann");
    assert_eq!(second.ok(&format!("BEGIN IMMEDIATE; {NAMES}")).await, "ann bo");
    rig.store().release(hold).await.unwrap();
    second.ok("COMMIT;").await;
    assert_saved(&rig, "ann bo").await;
}

#[tokio::test]
async fn a_chain_of_commits_survives_a_crash_up_to_its_dead_writer_and_no_cache_keeps_the_rest() {
    let (rig, _, mut first, mut second) = start_with_held_commit().await;
    let mut third = rig.open("inn").await;
    second.send("CREATE TABLE lost AS SELECT zeroblob(50000);").await;
    wait_until_ingested(&rig, 400).await;
    third.send(&format!("{WAIT_FOR_THE_LOCK}\nBEGIN IMMEDIATE; PRAGMA integrity_check;")).await;
    third.answer().await.unwrap();
    third.send("INSERT INTO guests SELECT count(*) FROM lost; COMMIT;").await;
    wait_until_ingested(&rig, 500).await;
    second.kill().await;
    rig.restart(SERVER).await;
    first.answer().await.unwrap();
    assert!(third.answer().await.unwrap_err().contains(BUSY));
    _ = third.run("ROLLBACK;").await;
    // This has the pages, the change counter and the schema cookie of the commit that was lost.
    first.ok("CREATE TABLE kept AS SELECT randomblob(50000);").await;
    third.fails("SELECT count(*) FROM lost;", "no such table").await;
    assert_eq!(third.checked_contents().await, first.checked_contents().await);
    assert_saved(&rig, "ann bo").await;
}

#[tokio::test]
async fn a_writer_that_is_refused_at_every_try_gives_up_after_its_busy_timeout() {
    let (rig, mut holder) = start().await;
    holder.ok("BEGIN IMMEDIATE;").await;
    // Beside another database, a connection begins as a reader and is refused at a later lock.
    for setup in ["", "ATTACH ':memory:' AS other;", "CREATE TEMP TABLE t(x);"] {
        let mut shell = rig.open("inn").await;
        shell.fails(&format!(".timeout 1000\n{setup} {}", admit("never")), BUSY).await;
    }
}
