//! What SQLite does to a file, done to a tenant and to a plain file alike.

use tidewell_client::WriterOptions;
use tidewell_emulator::{Hold, Method};
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{Change, Entry, Lsn, PageNo};
use tokio::process::Command;

use crate::rig::{Rig, eventually};
use crate::shell::{Shell, extension};

const FILL: &str = "CREATE TABLE t(k INTEGER PRIMARY KEY, v); \
    INSERT INTO t SELECT value, printf('%.*c', value % 900, 'x') FROM generate_series(1, 6000);";

/// With a cache this small, SQLite writes pages long before it commits or rolls back.
const SCRIPT: &[&str] = &[
    "PRAGMA cache_size=5; PRAGMA journal_mode=WAL;",
    FILL,
    "CREATE INDEX by_v ON t(v, k);",
    "BEGIN; UPDATE t SET v = v || k; DELETE FROM t WHERE k % 3 = 0; ROLLBACK;",
    "BEGIN; DELETE FROM t WHERE k % 7 = 0; SAVEPOINT s; UPDATE t SET v = k; ROLLBACK TO s; COMMIT;",
    "PRAGMA synchronous=OFF; INSERT INTO t VALUES (0, zeroblob(1500000));",
    "CREATE TEMP TABLE u AS SELECT * FROM t; DELETE FROM t WHERE k > 500;",
    "VACUUM;",
    "BEGIN; INSERT INTO t SELECT * FROM u WHERE k > 500; ROLLBACK;",
    "INSERT INTO t SELECT * FROM u WHERE k > 3000; DROP TABLE u;",
    "PRAGMA synchronous=FULL; DROP INDEX by_v;",
];

#[tokio::test]
async fn every_statement_leaves_what_it_would_in_a_plain_file() {
    let rig = Rig::for_sqlite(1).await;
    let setups = ["", "PRAGMA page_size=1024;", "PRAGMA page_size=65536;", "PRAGMA auto_vacuum=1;"];
    for (number, setup) in setups.into_iter().enumerate() {
        let name = format!("db-{number}");
        let mut local = rig.local(&name).await;
        let mut writer = rig.open(&format!("{name}?cache_mb=1")).await;
        let mut reader = rig.open(&name).await;
        for statements in [setup].iter().chain(SCRIPT) {
            local.ok(statements).await;
            writer.ok(statements).await;
            let expected = local.checked_contents().await;
            assert_eq!(writer.checked_contents().await, expected, "{setup} {statements}");
            assert_eq!(reader.checked_contents().await, expected, "{setup} {statements}");
        }
    }
}

#[tokio::test]
async fn a_plain_file_can_be_copied_in_and_out() {
    let rig = Rig::for_sqlite(1).await;
    let mut local = rig.local("in").await;
    local.ok(&format!("PRAGMA journal_mode=WAL; {FILL}")).await;
    let mut shell = rig.open("shop").await;
    let dir = rig.dir.path().display();
    shell.ok(&format!(".restore {dir}/in\n.backup {dir}/out")).await;
    let expected = local.checked_contents().await;
    assert_eq!(shell.checked_contents().await, expected);
    assert_eq!(rig.open("shop").await.checked_contents().await, expected);
    assert_eq!(rig.local("out").await.checked_contents().await, expected);
}

#[tokio::test]
#[should_panic(expected = "attempt to write a readonly database")]
async fn a_file_with_another_page_size_can_be_restored_over_a_database() {
    let rig = Rig::for_sqlite(1).await;
    let mut local = rig.local("in").await;
    local.ok(&format!("PRAGMA page_size=4096; {FILL}")).await;
    let mut shell = rig.open("shop").await;
    shell.ok(&format!("CREATE TABLE old(x);\n.restore {}/in", rig.dir.path().display())).await;
    assert_eq!(shell.checked_contents().await, local.checked_contents().await);
}

#[tokio::test]
async fn a_small_transaction_is_one_position_and_far_less_than_a_page_of_log() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    assert_eq!(shell.ok(&format!("{FILL} PRAGMA page_size;")).await, "8192");
    let before = shell.number("PRAGMA tidewell_lsn;").await;
    let hold = rig.store().hold(Hold::before(Method::Put, "index/")).await.unwrap();
    shell.send("UPDATE t SET v = upper(v) WHERE k IN (5, 905, 1805);").await;
    let is_ingested = async || rig.tenant("shop").marks().await.unwrap().ingested.lsn > Lsn(before);
    eventually("the commit is ingested", is_ingested).await;
    let state = rig.tenant("shop").state().await.unwrap();
    assert_eq!((state.durable_lsn, state.ingested_lsn), (Lsn(before), Lsn(before + 100)));
    assert!((1..1000).contains(&state.undurable_bytes), "{}", state.undurable_bytes);
    rig.store().release(hold).await.unwrap();
    shell.answer().await.unwrap();
}

#[tokio::test]
async fn a_transaction_too_large_for_its_temporary_file_is_refused_whole() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok(FILL).await;
    let before = shell.checked_contents().await;
    shell.process().limit_files(1 << 20);
    shell.fails("UPDATE t SET v = zeroblob(12000);", "full").await;
    assert_eq!(shell.checked_contents().await, before);
    shell.ok("INSERT INTO t VALUES (0, zeroblob(65000000));").await;
    assert_eq!(rig.open("shop").await.ok("SELECT length(v) FROM t LIMIT 1;").await, "65000000");
}

#[tokio::test]
async fn a_tenant_that_holds_something_else_is_left_alone() {
    let rig = Rig::for_sqlite(1).await;
    for (name, page) in [("first", 1), ("seventh", 7)] {
        let (tenant, create) = (name.parse().unwrap(), CreateTenant::default());
        let tenant = rig.client.create_tenant(&tenant, &create).await.unwrap();
        let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
        let changes = vec![(PageNo(page), Change::Patch { offset: 0, data: b"hello" })];
        writer.append(&Entry { lsn: Lsn(10), changes }).await.unwrap();
        writer.flush().await.unwrap();
        rig.open(name).await.fails("CREATE TABLE t(x);", "not a database").await;
        assert_eq!(tenant.state().await.unwrap().ingested_lsn, Lsn(10));
    }
}

#[tokio::test]
async fn the_example_in_the_document_runs_in_the_systems_python() {
    let rig = Rig::for_sqlite(1).await;
    let document = include_str!("../../../../docs/sqlite.md");
    let example = document.split("```python\n").nth(1).unwrap().split("```").next().unwrap();
    let example =
        example.replace("target/release/libtidewell_sqlite", extension().to_str().unwrap());
    let mut python = Command::new("/usr/bin/python3");
    let run = python.args(["-c", &example]).env("TIDEWELL_URL", rig.cluster.url()).output();
    let output = run.await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(rig.open("shop").await.ok("SELECT * FROM stock;").await, "tea|3");
}

#[tokio::test]
async fn a_scan_of_more_than_the_cache_reads_ahead_and_fetches_each_page_once() {
    let rig = Rig::for_sqlite(1).await;
    let fill = "CREATE TABLE t AS SELECT zeroblob(7000) AS v FROM generate_series(1, 2000);";
    let pages = rig.open("shop").await.number(&format!("{fill} PRAGMA page_count;")).await;
    let mut shell = rig.open("shop?cache_mb=2").await;
    assert_eq!(shell.ok("SELECT sum(length(hex(v))) FROM t;").await, "28000000");
    let (fetched, requests) = fetched(&mut shell).await;
    assert!((pages..pages + pages / 20).contains(&fetched), "{fetched} pages");
    assert!(requests < pages / 10, "{requests} requests");
}

#[tokio::test]
async fn a_tenant_can_be_attached_to_a_plain_file_whose_journal_mode_it_then_shares() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok(&format!("{FILL}\n.open {}/plain", rig.dir.path().display())).await;
    shell.ok("ATTACH 'file:shop?vfs=tidewell' AS shop; PRAGMA journal_mode=DELETE;").await;
    assert_eq!(shell.ok("PRAGMA shop.cache_size=5; PRAGMA shop.journal_mode;").await, "delete");
    for end in ["ROLLBACK;", "COMMIT;"] {
        let copy = "CREATE TABLE u AS SELECT * FROM t; DELETE FROM t WHERE k % 2;";
        shell.ok(&format!("BEGIN; {copy} {end}")).await;
    }
    assert_eq!(shell.ok("SELECT count(*) FROM u;").await, "6000");
    let mut reader = rig.open("shop").await;
    assert_eq!(reader.ok("PRAGMA integrity_check; SELECT count(*) FROM t;").await, "ok\n3000");
}

/// How many pages the connection has fetched, and in how many requests.
pub async fn fetched(shell: &mut Shell) -> (u64, u64) {
    let fetched = shell.ok("PRAGMA tidewell_fetched;").await;
    let mut counts = fetched.split(' ').filter_map(|word| word.parse().ok());
    (counts.next().unwrap(), counts.next().unwrap())
}

#[tokio::test]
async fn scattered_rows_of_a_cold_tenant_are_fetched_in_batches_along_their_index() {
    let rig = Rig::for_sqlite(1).await;
    for (name, page_bytes, order) in [("usual", 8192, "ASC"), ("small", 4096, "DESC")] {
        let fill = "CREATE TABLE t AS SELECT value % 97 AS n, randomblob(1000) AS v \
            FROM generate_series(1, 58200); CREATE INDEX i ON t(n);";
        rig.open(name).await.ok(&format!("PRAGMA page_size={page_bytes}; {fill}")).await;
        rig.tenant(name).evict().await.unwrap();
        let slow = tidewell_emulator::Faults { latency_ms: 20.0, ..Default::default() };
        rig.store().set_faults(&slow).await.unwrap();
        let mut shell = rig.open(name).await;
        // The server downloads the first 8 MiB along with the header, so those rows would not be cold.
        let rows = "t INDEXED BY i WHERE n = 5 AND rowid > 9700";
        let query = format!("SELECT length(v) FROM {rows} ORDER BY rowid {order};");
        assert_eq!(shell.ok(&query).await, ["1000"; 500].join("\n"));
        let (pages, requests) = fetched(&mut shell).await;
        assert!(pages < 1000 && requests < 50, "{pages} pages in {requests} requests");
    }
}

#[tokio::test]
async fn a_tenants_name_that_is_taken_for_a_local_file_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file:shop?vfs=tidewell");
    let open = format!(".load {}\n.open {}", extension().display(), path.display());
    Shell::start("").fails(&open, "SQLITE_USE_URI=1").await;
    assert!(!path.exists());
}

#[tokio::test]
async fn after_anothers_commit_only_the_pages_that_it_changed_are_fetched_again() {
    let rig = Rig::for_sqlite(1).await;
    let (mut writer, mut reader) = (rig.open("shop").await, rig.open("shop").await);
    writer
        .ok("CREATE TABLE t AS SELECT 2 AS n, zeroblob(7000) FROM generate_series(1, 500);")
        .await;
    assert_eq!(reader.number("SELECT sum(n) FROM t;").await, 1000);
    let (before, _) = fetched(&mut reader).await;
    writer.ok("UPDATE t SET n = 3 WHERE rowid = 77;").await;
    assert_eq!(reader.number("SELECT sum(n) FROM t;").await, 1001);
    assert_eq!(fetched(&mut reader).await.0, before + 2);
}

#[tokio::test]
async fn the_tail_that_a_commit_cuts_off_is_zeros_at_once_and_can_be_used_again() {
    let rig = Rig::for_sqlite(1).await;
    for (name, page_bytes, rows) in [("short", 8192, 50), ("long", 8192, 900), ("small", 1024, 900)]
    {
        let (mut first, mut second) = (rig.open(name).await, rig.open(name).await);
        let fill = format!(
            "CREATE TABLE t AS SELECT printf('%.3000c', 's') FROM generate_series(1, {rows});"
        );
        first.ok(&format!("PRAGMA page_size={page_bytes}; PRAGMA secure_delete=OFF; {fill}")).await;
        let contents = first.checked_contents().await;
        for is_refilled_by_first in [true, false] {
            assert_eq!(second.checked_contents().await, contents);
            let lsn = first.number("DROP TABLE t; VACUUM; PRAGMA tidewell_lsn;").await;
            let pages = Vec::from_iter((1..500).map(tidewell_types::PageNo));
            let read = rig.tenant(name).read(tidewell_types::Lsn(lsn), &pages).await.unwrap();
            let mut tail = read.pages.iter().flat_map(|page| &page.bytes[..]).skip(page_bytes);
            assert!(tail.all(|&byte| byte == 0), "{name}");
            if is_refilled_by_first { &mut first } else { &mut second }.ok(&fill).await;
            assert_eq!(rig.open(name).await.checked_contents().await, contents);
        }
    }
}
