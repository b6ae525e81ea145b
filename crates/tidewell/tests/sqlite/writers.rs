//! Several connections to one database, and each way that a commit can end.

use std::time::Duration;

use rustix::process::Signal;
use tidewell_emulator::{Faults, Hold, Method};
use tidewell_local::Node;
use tidewell_protocol::http::Migrate;
use tidewell_types::ServerId;
use tokio::time::sleep;

use crate::rig::Rig;
use crate::shell::{BUSY, Shell};

const SERVER: Node = Node::Server(0);
pub const NAMES: &str = "SELECT group_concat(name, ' ') FROM guests;";
/// Outlasts the lock of a writer that has stopped.
pub const WAIT_FOR_THE_LOCK: &str = ".timeout 120000";

/// A database with one saved row, and the shell that made it.
pub async fn start() -> (Rig, Shell) {
    let rig = Rig::for_sqlite(1).await;
    let mut first = rig.open("inn").await;
    first.ok("CREATE TABLE guests(name); INSERT INTO guests VALUES ('ann');").await;
    (rig, first)
}

pub fn admit(name: &str) -> String {
    format!("INSERT INTO guests VALUES ('{name}');")
}

/// What the store alone holds.
pub async fn assert_saved(rig: &Rig, names: &str) {
    rig.wipe(SERVER).await;
    let mut shell = rig.open("inn").await;
    shell.checked_contents().await;
    assert_eq!(shell.ok(NAMES).await, names);
}

#[tokio::test]
async fn a_second_writer_is_busy_until_the_first_commits_or_rolls_back() {
    let (rig, mut first) = start().await;
    let mut second = rig.open("inn").await;
    for end in ["COMMIT;", "ROLLBACK;"] {
        first.ok(&format!("BEGIN IMMEDIATE; {}", admit("bo"))).await;
        second.fails(&admit("never"), BUSY).await;
        first.ok(end).await;
        second.ok(&admit("cy")).await;
    }
    assert_saved(&rig, "ann bo cy cy").await;
}

#[tokio::test]
async fn a_writer_that_lives_keeps_its_lock_for_longer_than_the_lease() {
    let (rig, mut first) = start().await;
    let mut second = rig.open("inn").await;
    first.ok(&format!("BEGIN; {}", admit("bo"))).await;
    second.ok(".timeout 8000").await;
    second.fails(&admit("never"), BUSY).await;
    first.ok("COMMIT;").await;
    assert_saved(&rig, "ann bo").await;
}

#[tokio::test]
async fn a_reader_keeps_its_snapshot_and_cannot_write_on_it_once_it_is_old() {
    let (rig, mut writer) = start().await;
    writer
        .ok("CREATE TABLE rooms AS SELECT value, zeroblob(4000) FROM generate_series(1, 99);")
        .await;
    let mut reader = rig.open("inn").await;
    assert_eq!(reader.ok(&format!("BEGIN; {NAMES}")).await, "ann");
    writer.ok(&format!("{} DROP TABLE rooms; VACUUM;", admit("bo"))).await;
    rig.wipe(SERVER).await;
    assert_eq!(reader.ok("SELECT sum(value) FROM rooms;").await, "4950");
    reader.fails(&admit("never"), BUSY).await;
    assert_eq!(reader.ok(&format!("ROLLBACK; {NAMES}")).await, "ann bo");
}

#[tokio::test]
async fn a_writer_that_was_paused_and_overtaken_is_busy_at_its_commit() {
    let (rig, mut first) = start().await;
    first.ok(&format!("BEGIN IMMEDIATE; {}", admit("never"))).await;
    first.process().pause();
    rig.open("inn").await.ok(&format!("{WAIT_FOR_THE_LOCK}\n{}", admit("bo"))).await;
    first.process().signal(Signal::CONT);
    first.fails("COMMIT;", BUSY).await;
    first.fails("COMMIT;", "disk I/O error").await;
    assert_eq!(first.ok(&format!("{} {NAMES}", admit("cy"))).await, "ann bo cy");
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn the_commits_of_a_killed_writer_are_kept_if_its_server_lives() {
    let (rig, mut first) = start().await;
    first
        .ok(&format!("PRAGMA synchronous=NORMAL; {} BEGIN; {}", admit("bo"), admit("never")))
        .await;
    first.kill().await;
    rig.open("inn").await.ok(&format!("{WAIT_FOR_THE_LOCK}\n{}", admit("cy"))).await;
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn when_writer_and_server_both_die_no_confirmed_commit_is_lost() {
    for level in ["FULL", "NORMAL", "OFF"] {
        let (rig, mut first) = start().await;
        first.ok(&format!("PRAGMA synchronous={level}; {}", admit("bo"))).await;
        first.kill().await;
        rig.restart(SERVER).await;
        rig.open("inn").await.ok(&admit("cy")).await;
        assert_saved(&rig, "ann bo cy").await;
    }
}

#[tokio::test]
async fn a_normal_commit_survives_its_server() {
    let (rig, mut first) = start().await;
    first.ok(&format!("PRAGMA synchronous=NORMAL; {}", admit("bo"))).await;
    rig.wipe(SERVER).await;
    first.ok(&admit("cy")).await;
    first.quit().await;
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn a_normal_commit_that_a_reader_has_seen_is_never_lost() {
    let (rig, mut first) = start().await;
    first.ok(&format!("PRAGMA synchronous=NORMAL; {}", admit("bo"))).await;
    assert_eq!(rig.open("inn").await.ok(NAMES).await, "ann bo");
    first.kill().await;
    assert_saved(&rig, "ann bo").await;
}

#[tokio::test]
async fn after_a_crash_others_neither_miss_nor_displace_the_commit_of_a_paused_writer() {
    for level in ["NORMAL", "OFF"] {
        let (rig, mut first) = start().await;
        first.ok(&format!("PRAGMA synchronous={level}; {}", admit("bo"))).await;
        first.process().pause();
        rig.restart(SERVER).await;
        assert_eq!(rig.open("inn").await.ok(&format!("{NAMES} {}", admit("cy"))).await, "ann bo");
        first.process().signal(Signal::CONT);
        first.ok(&admit("di")).await;
        assert_saved(&rig, "ann bo cy di").await;
    }
}

#[tokio::test]
async fn a_full_commit_is_not_confirmed_while_the_store_is_down_and_happens_at_most_once() {
    let (rig, _first) = start().await;
    let mut hasty = rig.open_hasty("inn", 3).await;
    while hasty.run("BEGIN IMMEDIATE;").await.is_err() {}
    rig.store().set_faults(&Faults { down: true, ..Faults::default() }).await.unwrap();
    hasty.fails(&format!("{} COMMIT;", admit("bo")), "disk I/O error").await;
    assert!(hasty.ok("PRAGMA tidewell_error;").await.contains("may or may not have happened"));
    rig.store().set_faults(&Faults::default()).await.unwrap();
    while hasty.run(NAMES).await.inspect(|names| assert_eq!(names, "ann bo")).is_err() {}
    assert_saved(&rig, "ann bo").await;
}

/// The server dies as it commits the index. While the writer is paused, another takes over.
async fn commit_amid_a_crash(hold: Hold) -> (Rig, Result<String, String>) {
    let (rig, mut first) = start().await;
    let hold = rig.store().hold(Hold { limit: Some(1), ..hold }).await.unwrap();
    first.send(&admit("bo")).await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    first.process().pause();
    rig.restart(SERVER).await;
    rig.open("inn").await.ok(&admit("cy")).await;
    first.process().signal(Signal::CONT);
    (rig, first.answer().await)
}

#[tokio::test]
async fn a_commit_that_was_saved_unheard_is_confirmed_and_never_called_busy() {
    let (rig, outcome) = commit_amid_a_crash(Hold::after(Method::Put, "index/")).await;
    assert_eq!(outcome, Ok(String::new()));
    assert_saved(&rig, "ann bo cy").await;
}

#[tokio::test]
async fn a_commit_that_was_displaced_unsaved_is_busy() {
    let (rig, outcome) = commit_amid_a_crash(Hold::before(Method::Put, "index/")).await;
    assert!(outcome.unwrap_err().contains(BUSY));
    assert_saved(&rig, "ann cy").await;
}

#[tokio::test]
async fn a_reader_notices_each_commit_of_a_writer_that_asked_for_exclusive_mode() {
    let (rig, mut first) = start().await;
    let mut reader = rig.open("inn").await;
    first.ok("PRAGMA locking_mode=EXCLUSIVE;").await;
    for name in ["bo", "cy", "di"] {
        first.ok(&format!("UPDATE guests SET name = '{name}';")).await;
        assert_eq!(reader.ok(NAMES).await, name);
    }
}

#[tokio::test]
async fn a_reader_leaves_a_server_that_does_not_know_it_was_replaced() {
    let rig = Rig::start_with_stale_owner(2).await;
    rig.create("inn", 0).await;
    let mut first = rig.open("inn").await;
    first.ok(&format!("CREATE TABLE guests(name); {}", admit("ann"))).await;
    let route = rig.tenant("inn").route().await.unwrap();
    let migrate = Migrate { server: ServerId(1), force: true };
    rig.client.migrate(&route.tenant, &migrate).await.unwrap();
    rig.open("inn").await.ok(&admit("bo")).await;
    // The bound that the document gives.
    sleep(Duration::from_secs(2)).await;
    assert_eq!(first.ok(NAMES).await, "ann bo");
}

#[tokio::test]
async fn reads_and_commits_go_on_while_the_controller_is_frozen() {
    let (rig, mut first) = start().await;
    rig.cluster.pause(Node::Controller).await.unwrap();
    // Now the route is due to be checked.
    sleep(Duration::from_secs(2)).await;
    assert_eq!(first.ok(&format!("{} {NAMES}", admit("bo"))).await, "ann bo");
}

#[tokio::test]
async fn a_change_of_the_schema_that_has_nothing_to_do_is_a_read() {
    let (rig, mut writer) = start().await;
    let idle = "CREATE TABLE IF NOT EXISTS guests(name); DROP TABLE IF EXISTS ghosts;";
    for (name, begin) in [("inn", ""), ("inn?mode=ro", ""), ("inn?mode=ro", "BEGIN;")] {
        let mut reader = rig.open(name).await;
        writer.ok("BEGIN IMMEDIATE;").await;
        reader.ok(&format!("{NAMES} {begin} {idle} {NAMES}")).await;
        writer.ok(&format!("COMMIT; {}", admit("bo"))).await;
    }
}

/// An open bug: see `journal/bugs/sqlite-idle-ddl-defeated-the-busy-timeout.md`.
#[tokio::test]
#[should_panic(expected = "database is locked")]
async fn so_it_is_after_a_begin_on_a_connection_that_may_write() {
    let (rig, mut writer) = start().await;
    writer.ok("BEGIN IMMEDIATE;").await;
    rig.open("inn").await.ok("BEGIN; CREATE TABLE IF NOT EXISTS guests(name); COMMIT;").await;
}

#[tokio::test]
async fn a_transaction_that_begins_with_such_a_change_is_not_overtaken() {
    let (rig, mut first) = start().await;
    first.ok("BEGIN; CREATE TABLE IF NOT EXISTS guests(name);").await;
    rig.open("inn").await.fails(&admit("never"), BUSY).await;
    assert_eq!(first.ok(&format!("{} COMMIT; {NAMES}", admit("bo"))).await, "ann bo");
}

#[tokio::test]
async fn a_rollback_that_has_written_free_pages_makes_no_commit() {
    let (rig, mut shell) = start().await;
    shell.ok("CREATE TABLE gone AS SELECT zeroblob(800000); DROP TABLE gone;").await;
    let before = shell.number("PRAGMA cache_size=5; PRAGMA tidewell_lsn;").await;
    let large = "CREATE TABLE large AS SELECT randomblob(700000);";
    assert_eq!(
        shell.number(&format!("BEGIN; {large} ROLLBACK; PRAGMA tidewell_lsn;")).await,
        before
    );
    shell.ok(large).await;
    assert_eq!(rig.open("inn").await.checked_contents().await, shell.checked_contents().await);
}
