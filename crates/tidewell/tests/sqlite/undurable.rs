//! What other connections see and do while a commit waits for the store.

use std::time::Duration;

use futures::future::join_all;
use rustix::process::Signal;
use tidewell_client::{Client, ClientOptions, WriteLock};
use tidewell_emulator::{Faults, Hold, HoldId, Method};
use tidewell_local::Node;
use tidewell_types::{ErrorCode, Lsn};
use tokio_util::sync::CancellationToken;

use crate::rig::{Rig, eventually, outage};
use crate::shell::{BUSY, PATIENCE, Shell};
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
    wait_until_lock_is_held(&rig, "inn", false).await;
    (rig, hold, first, second)
}

pub async fn wait_until_lock_is_held(rig: &Rig, tenant: &str, wanted: bool) {
    // Like the extension, the probe must get the lock in an outage, whatever waits for the store.
    let options = ClientOptions { checks_undurable_wal: false, ..ClientOptions::default() };
    let client = Client::new(&rig.cluster.url(), options).unwrap().with_deadline(PATIENCE);
    let mut probe = WriteLock::new(client.tenant(&tenant.parse().unwrap()), 1);
    let is_as_wanted = async || {
        let is_held = probe.acquire(Duration::ZERO).await.unwrap().is_none();
        probe.release().await;
        is_held == wanted
    };
    eventually("the write lock changes hands", is_as_wanted).await;
}

/// A connection runs `statements` while another's `commit` waits for the store. It must get no answer
/// but a timeout. The commit is then lost, and this returns what the statements give after that.
async fn run_beside_a_commit_that_is_lost(commit: &str, statements: &str) -> String {
    let (rig, mut first) = start().await;
    first.ok("CREATE UNIQUE INDEX names ON guests(name); PRAGMA user_version=1;").await;
    let mut second = rig.open_hasty("inn", 3).await;
    eventually("the schema is read", async || second.run(NAMES).await.is_ok()).await;
    let hold = Hold { limit: Some(1), ..Hold::before(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    first.send(commit).await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    // This keeps a second attempt at the PUT from saving the commit.
    rig.store().set_faults(&outage()).await.unwrap();
    let answer = second.run(statements).await.unwrap_err();
    assert!(answer.lines().all(|line| line.contains("disk I/O error")), "{answer}");
    first.kill().await;
    second.kill().await;
    rig.cluster.kill(SERVER).await;
    rig.store().set_faults(&Faults::default()).await.unwrap();
    rig.restart(SERVER).await;
    rig.open("inn").await.ok(statements).await
}

#[tokio::test]
async fn an_insert_is_not_refused_as_a_duplicate_of_a_row_that_can_be_lost() {
    let insert = format!("{} {NAMES}", admit("bo"));
    assert_eq!(run_beside_a_commit_that_is_lost(&admit("bo"), &insert).await, "ann bo");
}

#[tokio::test]
async fn a_write_transaction_reads_no_row_and_no_header_that_can_be_lost() {
    let commit = format!("BEGIN; {} PRAGMA user_version=2; COMMIT;", admit("bo"));
    let look = format!("BEGIN IMMEDIATE; PRAGMA user_version; {NAMES} COMMIT;");
    assert_eq!(run_beside_a_commit_that_is_lost(&commit, &look).await, "1\nann");
}

#[tokio::test]
async fn a_connection_that_waited_for_a_lost_commit_keeps_none_of_its_schema() {
    let (rig, mut first) = start().await;
    let mut survivor = rig.open("inn").await;
    survivor.ok(&format!("{WAIT_FOR_THE_LOCK}\n{NAMES}")).await;
    let hold = Hold { limit: Some(1), ..Hold::before(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    first.send("CREATE TABLE lost AS SELECT zeroblob(50000);").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    // This keeps a second attempt at the PUT from saving the commit.
    rig.store().set_faults(&outage()).await.unwrap();
    wait_until_lock_is_held(&rig, "inn", false).await;
    survivor.send("BEGIN IMMEDIATE; PRAGMA integrity_check; ROLLBACK;").await;
    wait_until_lock_is_held(&rig, "inn", true).await;
    first.kill().await;
    rig.cluster.kill(SERVER).await;
    rig.store().set_faults(&Faults::default()).await.unwrap();
    rig.restart(SERVER).await;
    assert_eq!(survivor.answer().await.unwrap(), "ok");
    // This has the pages, the change counter and the schema cookie of the commit that was lost.
    let mut third = rig.open("inn").await;
    third.ok(&format!("{WAIT_FOR_THE_LOCK}\nCREATE TABLE kept AS SELECT randomblob(50000);")).await;
    survivor.fails("SELECT count(*) FROM lost;", "no such table").await;
    assert_eq!(survivor.checked_contents().await, third.checked_contents().await);
}

async fn wait_until_ingested(rig: &Rig, lsn: u64) {
    let has_it = async || rig.tenant("inn").marks().await.unwrap().ingested.lsn >= Lsn(lsn);
    eventually("the commit is ingested", has_it).await;
}

#[tokio::test]
async fn a_commit_that_waits_for_the_store_holds_up_the_next_writer_and_is_hidden_from_readers() {
    let (rig, hold, mut first, mut second) = start_with_held_commit().await;
    second.send(&admit("cy")).await;
    wait_until_lock_is_held(&rig, "inn", true).await;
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
async fn a_commit_is_sent_again_after_a_crash_and_the_writer_that_waited_follows_it() {
    let (rig, _, mut first, mut second) = start_with_held_commit().await;
    second.send(&admit("cy")).await;
    wait_until_lock_is_held(&rig, "inn", true).await;
    second.process().pause();
    rig.restart(SERVER).await;
    first.answer().await.unwrap();
    second.process().signal(Signal::CONT);
    second.answer().await.unwrap();
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn a_writer_that_waited_for_a_lost_commit_goes_on_without_it_and_it_cannot_arrive_later() {
    for level in ["FULL", "NORMAL"] {
        let (rig, _, mut first, mut second) = start_with_held_commit().await;
        second.send(&format!("PRAGMA synchronous={level}; {} {NAMES}", admit("cy"))).await;
        wait_until_lock_is_held(&rig, "inn", true).await;
        first.process().pause();
        rig.restart(SERVER).await;
        assert_eq!(second.answer().await.unwrap(), "ann cy");
        first.process().signal(Signal::CONT);
        assert!(first.answer().await.unwrap_err().contains(BUSY));
        assert_eq!(first.ok(NAMES).await, "ann cy");
        assert_saved(&rig, "ann cy").await;
    }
}

#[tokio::test]
async fn a_full_commit_that_waits_hides_no_normal_commit_below_it() {
    let (rig, mut writer) = start().await;
    writer.ok(&format!("PRAGMA synchronous=NORMAL; {}", admit("bo"))).await;
    let mut reader = rig.open("inn").await;
    let hold = rig.store().hold(Hold::before(Method::Put, "index/")).await.unwrap();
    writer.send(&format!("PRAGMA synchronous=FULL; {}", admit("cy"))).await;
    wait_until_ingested(&rig, 400).await;
    assert_eq!(reader.ok(NAMES).await, "ann bo");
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
    // Readers neither see this commit nor have it saved.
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
    second.send(&format!("BEGIN IMMEDIATE; {NAMES}")).await;
    wait_until_lock_is_held(&rig, "inn", true).await;
    rig.store().release(hold).await.unwrap();
    assert_eq!(second.answer().await.unwrap(), "ann bo");
    second.ok("COMMIT;").await;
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

#[tokio::test]
async fn a_query_after_a_busy_write_does_not_need_another_writers_put() {
    let (rig, mut first) = start().await;
    let mut second = rig.open("inn").await;
    second.ok(NAMES).await;
    let hold = rig.store().hold(Hold::before(Method::Put, "index/")).await.unwrap();
    first.send(&admit("bo")).await;
    let is_ingested = async || {
        let marks = rig.tenant("inn").marks().await.unwrap();
        marks.ingested != marks.durable
    };
    eventually("the commit is ingested", is_ingested).await;
    for query in [NAMES, &format!("BEGIN; {NAMES} COMMIT;")] {
        let refused = format!("BEGIN; {NAMES} {}", admit("never"));
        let answers = second.run(&format!("{refused}\nROLLBACK; {query}")).await.unwrap_err();
        assert!(answers.contains(BUSY) && answers.ends_with("\nann"), "{answers}");
    }
    rig.store().release(hold).await.unwrap();
    first.answer().await.unwrap();
}

/// These are the calls of a reader that is held up between its two requests.
#[tokio::test]
async fn saving_a_log_whose_mark_the_server_has_forgotten_needs_no_controller() {
    let (rig, mut writer) = start().await;
    rig.commit_unsaved("inn").await;
    let tenant = rig.tenant("inn");
    let seen = tenant.marks().await.unwrap();
    writer.ok(&format!("PRAGMA synchronous=FULL; {}", admit("cy").repeat(40))).await;
    assert_eq!(tenant.save(seen.ingested).await.unwrap_err().code, ErrorCode::Conflict);
    rig.cluster.kill(Node::Controller).await;
    assert!(tenant.save_seen(seen).await.unwrap().durable.lsn > seen.ingested.lsn);
}
