//! Transactions over several databases, of which one fails to commit.

use rustix::process::Signal;
use tidewell_emulator::{Hold, Method};
use tidewell_local::Node;
use tokio::process::Command;

use crate::rig::Rig;
use crate::shell::{BUSY, Shell, extension};
use crate::undurable::wait_until_lock_is_held;

const IO_ERROR: &str = "disk I/O error";
const FILE: &str = "file:file.db?vfs=unix";
const SHOP: &str = "file:shop?vfs=tidewell";
const ORDERS: &str = "CREATE TABLE orders(id INTEGER PRIMARY KEY, item);";
const COUNT: &str = "SELECT count(item) FROM orders;";
/// Too little for the temporary file of a large transaction.
const TEMPORARY_BYTES: u64 = 10 << 20;
/// This shrinks the file of the database that has the orders.
const MOVE: &str = "INSERT INTO archive.orders SELECT * FROM orders WHERE id <= 1000; \
    DELETE FROM orders WHERE id <= 1000;";

/// A tenant with 2,000 orders and `auto_vacuum`, and a shell that has it open.
async fn shop(rig: &Rig, name: &str, page_bytes: u32) -> Shell {
    let mut shell = rig.open(name).await;
    shell.ok(&format!("PRAGMA page_size={page_bytes}; PRAGMA auto_vacuum=FULL; {ORDERS}")).await;
    let rows = "SELECT value, printf('%0200d', value) FROM generate_series(1, 2000)";
    shell.ok(&format!("INSERT INTO orders {rows};")).await;
    shell
}

/// The same, with the tenant `archive` attached.
async fn shop_with_archive(rig: &Rig) -> Shell {
    rig.open("archive").await.ok(ORDERS).await;
    let mut shell = shop(rig, "shop", 8192).await;
    shell.ok("ATTACH 'file:archive' AS archive;").await;
    shell
}

/// Attaches a file as `archive`, and lets that grow no more.
async fn attach_full_file(rig: &Rig, shell: &mut Shell, name: &str) {
    let path = rig.dir.path().join(name);
    let filler = "CREATE TABLE filler AS SELECT zeroblob(3000000);";
    rig.local(name).await.ok(&format!("{ORDERS} {filler}")).await;
    shell.ok(&format!("ATTACH 'file:{}?vfs=unix' AS archive;", path.display())).await;
    shell.process().limit_files(path.metadata().unwrap().len());
}

/// Has another connection write to `tenant`, whose lock `shell` holds.
async fn overtake(rig: &Rig, shell: &Shell, tenant: &str) {
    shell.process().pause();
    rig.open(tenant).await.ok(".timeout 120000\nCREATE TABLE rival(x);").await;
    shell.process().signal(Signal::CONT);
}

async fn sound_orders(rig: &Rig, tenant: &str) -> u64 {
    let mut shell = rig.open(tenant).await;
    shell.checked_contents().await;
    shell.number(COUNT).await
}

#[tokio::test]
async fn a_busy_commit_has_happened_in_no_tenant_whichever_lost_its_lock() {
    for overtaken in ["archive", "shop"] {
        let rig = Rig::for_sqlite(1).await;
        let mut mover = shop_with_archive(&rig).await;
        mover.ok(&format!("BEGIN IMMEDIATE; {MOVE}")).await;
        overtake(&rig, &mover, overtaken).await;
        mover.fails("COMMIT;", BUSY).await;
        let counts =
            async || (sound_orders(&rig, "shop").await, sound_orders(&rig, "archive").await);
        assert_eq!(counts().await, (2000, 0), "{overtaken}");
        mover.ok("ROLLBACK;").await;
        assert_eq!(counts().await, (2000, 0), "{overtaken}");
        mover.ok(&format!("BEGIN IMMEDIATE; {MOVE} COMMIT;")).await;
        assert_eq!(counts().await, (1000, 1000), "{overtaken}");
    }
}

#[tokio::test]
async fn a_commit_that_can_never_succeed_keeps_no_other_tenant_locked() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = shop_with_archive(&rig).await;
    mover.ok(&format!("BEGIN IMMEDIATE; {MOVE}")).await;
    overtake(&rig, &mover, "archive").await;
    wait_until_lock_is_held(&rig, "shop", true).await;
    mover.fails("COMMIT;", BUSY).await;
    rig.open("shop").await.ok(".timeout 20000\nDELETE FROM orders WHERE id = 1;").await;
    mover.fails("COMMIT;", BUSY).await;
    assert_eq!(mover.number(&format!("ROLLBACK; {COUNT}")).await, 1999);
    assert_eq!(sound_orders(&rig, "archive").await, 0);
}

/// An open bug: see `journal/bugs/sqlite-gave-io-errors-for-busy-and-full.md`.
#[tokio::test]
#[should_panic(expected = "disk I/O error")]
async fn a_later_tenant_that_has_spilled_and_is_overtaken_is_busy() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = shop_with_archive(&rig).await;
    mover.ok(&format!("PRAGMA archive.cache_size=1; BEGIN; {MOVE}")).await;
    overtake(&rig, &mover, "archive").await;
    mover.fails("COMMIT;", BUSY).await;
}

#[tokio::test]
async fn a_busy_commit_that_is_repeated_does_not_succeed_with_nothing() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = shop_with_archive(&rig).await;
    mover.ok(&format!(".timeout 200\nSAVEPOINT move; {MOVE}")).await;
    overtake(&rig, &mover, "archive").await;
    for end in ["RELEASE move;", "RELEASE move;", "COMMIT;"] {
        mover.fails(end, BUSY).await;
    }
    mover.ok(&format!("ROLLBACK; BEGIN; {MOVE} COMMIT;")).await;
    assert_eq!(sound_orders(&rig, "archive").await, 1000);
}

#[tokio::test]
async fn a_program_that_goes_on_after_a_busy_commit_corrupts_no_earlier_database() {
    let rig = Rig::for_sqlite(1).await;
    // A tenant that has been written before the commit is not asked for its lock again.
    let caches = [(2000, BUSY), (1, "disk I/O error")];
    for (kind, (cache, error)) in
        ["file", "tenant"].into_iter().flat_map(|it| [it; 2].into_iter().zip(caches))
    {
        let (name, archive) = (format!("{kind}_{cache}"), format!("archive_of_{kind}_{cache}"));
        let path = rig.dir.path().join(&name);
        let open = async || match kind {
            "file" => Shell::local_with_extension(&rig.cluster.url(), &path).await,
            _ => rig.open(&name).await,
        };
        rig.open(&archive).await.ok(ORDERS).await;
        let mut mover = open().await;
        let rows = "SELECT value, printf('%0200d', value) FROM generate_series(1, 2000)";
        mover.ok(&format!("PRAGMA auto_vacuum=FULL; {ORDERS} INSERT INTO orders {rows};")).await;
        mover.ok("CREATE TABLE notes AS SELECT item FROM orders;").await;
        mover.ok(&format!("ATTACH 'file:{archive}?vfs=tidewell' AS archive;")).await;
        mover.ok(&format!("PRAGMA archive.cache_size={cache};")).await;
        mover.ok(&format!("PRAGMA main.locking_mode=EXCLUSIVE; BEGIN; {MOVE}")).await;
        overtake(&rig, &mover, &archive).await;
        mover.fails("COMMIT;", error).await;

        // This begins a transaction unless SQLite has left the first one open.
        let is_open = mover.run("BEGIN;").await.is_err();
        mover.ok("INSERT INTO notes SELECT upper(hex(item)) FROM notes;").await;
        assert_eq!(mover.run("COMMIT;").await.is_err(), is_open);
        _ = mover.run("ROLLBACK;").await;
        mover.ok("DELETE FROM orders WHERE id = 1;").await;
        mover.quit().await;
        let mut fresh = open().await;
        fresh.checked_contents().await;
        assert_eq!(fresh.number(COUNT).await, 1999);
        let notes = fresh.number("SELECT count(*) FROM notes;").await;
        assert_eq!(notes, if is_open { 2000 } else { 4000 });
        assert_eq!(sound_orders(&rig, &archive).await, 0);
    }
}

#[tokio::test]
async fn a_commit_that_is_too_large_for_one_tenant_leaves_no_trace_in_the_other() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = shop_with_archive(&rig).await;
    let before = mover.number("PRAGMA tidewell_lsn;").await;
    // SQLite's cache holds it all, so that the limit is first met in the commit.
    let large = "INSERT INTO archive.orders VALUES (0, zeroblob(70000000));";
    mover.ok(&format!("PRAGMA archive.cache_size=20000; BEGIN; {MOVE} {large}")).await;
    mover.process().limit_files(TEMPORARY_BYTES);
    mover.fails("COMMIT;", "full").await;
    assert_eq!(sound_orders(&rig, "shop").await, 2000);
    assert_eq!(mover.number("PRAGMA tidewell_lsn;").await / 100, before / 100);
}

#[tokio::test]
async fn a_commit_that_fails_in_an_attached_file_leaves_no_trace_in_the_tenant() {
    let rig = Rig::for_sqlite(1).await;
    for (name, mode) in [("shared", "NORMAL"), ("alone", "EXCLUSIVE")] {
        let mut mover = shop(&rig, name, 8192).await;
        let before = mover.number("PRAGMA tidewell_lsn;").await;
        mover.ok(&format!("PRAGMA main.locking_mode={mode};")).await;
        attach_full_file(&rig, &mut mover, name).await;
        mover.ok(&format!("BEGIN; {MOVE}")).await;
        mover.fails("COMMIT;", "disk").await;
        assert_eq!(sound_orders(&rig, name).await, 2000);
        assert_eq!(rig.open(name).await.number("PRAGMA tidewell_lsn;").await / 100, before / 100);
        assert_eq!(mover.number(&format!("DELETE FROM orders WHERE id = 1; {COUNT}")).await, 1999);
        assert_eq!(sound_orders(&rig, name).await, 1999);
    }
}

#[tokio::test]
async fn a_commit_that_sqlite_undoes_under_a_super_journal_leaves_the_tenant_sound() {
    let rig = Rig::for_sqlite(1).await;
    for page_bytes in [8192, 1024, 512] {
        let name = format!("shop{page_bytes}");
        shop(&rig, &name, page_bytes).await;
        let mut mover = rig.attach_to_file(&name).await;
        attach_full_file(&rig, &mut mover, &name).await;
        mover.ok(&format!("BEGIN; CREATE TABLE main.{name}(x); {MOVE}")).await;
        mover.fails("COMMIT;", "disk").await;
        assert_eq!(sound_orders(&rig, &name).await, 2000);
    }
}

#[tokio::test]
async fn a_commit_that_fails_in_a_later_file_under_a_super_journal_never_reaches_the_tenant() {
    let rig = Rig::for_sqlite(1).await;
    for (name, mode) in [("shared", "NORMAL"), ("alone", "EXCLUSIVE")] {
        let before = shop(&rig, name, 8192).await.number("PRAGMA tidewell_lsn;").await;
        let mut mover = rig.attach_to_file(name).await;
        mover.ok(&format!("PRAGMA {name}.locking_mode={mode};")).await;
        attach_full_file(&rig, &mut mover, name).await;
        mover.ok("PRAGMA archive.secure_delete=OFF;").await;
        let tables = format!("CREATE TABLE main.{name}(x); CREATE TABLE {name}.undone(x);");
        mover.ok(&format!("BEGIN; {tables} {MOVE}")).await;
        mover.fails("COMMIT;", "disk").await;
        assert_eq!(rig.open(name).await.number("PRAGMA tidewell_lsn;").await / 100, before / 100);
        // Nor does the next super-journal's deletion commit what was prepared for this one.
        mover.ok(&format!("BEGIN; CREATE TABLE main.{name}(x); DROP TABLE filler; COMMIT;")).await;
        assert_eq!(sound_orders(&rig, name).await, 2000);
        mover.ok(&format!("BEGIN; DROP TABLE main.{name}; {MOVE} COMMIT;")).await;
        assert_eq!(sound_orders(&rig, name).await, 1000);
        assert_eq!(rig.local(name).await.number(COUNT).await, 1000);
    }
}

/// A shell on a plain file, with two tenants and another file, and a transaction that wrote all.
async fn write_two_files_and_two_tenants(rig: &Rig) -> Shell {
    rig.open("archive").await.ok(ORDERS).await;
    shop(rig, "shop", 8192).await;
    let mut mover = rig.attach_to_file("shop").await;
    let other = rig.dir.path().join("other.db");
    mover.ok(&format!("ATTACH '{}' AS other;", other.display())).await;
    mover.ok("ATTACH 'file:archive?vfs=tidewell' AS archive;").await;
    mover.ok("CREATE TABLE main.t(x); CREATE TABLE other.t(x);").await;
    let notes = "INSERT INTO main.t VALUES (1); INSERT INTO other.t VALUES (1);";
    mover.ok(&format!("BEGIN; {notes} {MOVE}")).await;
    mover
}

async fn assert_files_are_rolled_back(rig: &Rig) {
    for file in ["main.db", "other.db"] {
        assert_eq!(rig.local(file).await.number("SELECT count(*) FROM t;").await, 0, "{file}");
    }
}

#[tokio::test]
async fn a_commit_that_is_too_large_for_a_later_tenant_under_a_super_journal_leaves_no_trace() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = write_two_files_and_two_tenants(&rig).await;
    let before = mover.number("PRAGMA shop.tidewell_lsn;").await;
    let large = "INSERT INTO archive.orders VALUES (0, zeroblob(70000000));";
    mover.ok(&format!("PRAGMA archive.cache_size=20000; {large}")).await;
    mover.process().limit_files(TEMPORARY_BYTES);
    mover.fails("COMMIT;", "full").await;
    assert_eq!(rig.open("shop").await.number("PRAGMA tidewell_lsn;").await / 100, before / 100);
    assert_files_are_rolled_back(&rig).await;
}

#[tokio::test]
async fn a_tenant_that_is_overtaken_after_its_sync_fails_the_commit_under_a_super_journal() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = write_two_files_and_two_tenants(&rig).await;
    let hold = Hold { limit: Some(1), ..Hold::after(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    mover.send("COMMIT;").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    mover.process().pause();
    rig.restart(Node::Server(0)).await;
    rig.open("archive").await.ok(".timeout 120000\nCREATE TABLE rival(x);").await;
    mover.process().signal(Signal::CONT);
    let failure = mover.answer().await.unwrap_err();
    assert!(failure.contains(IO_ERROR), "{failure}");
    assert_eq!((sound_orders(&rig, "shop").await, sound_orders(&rig, "archive").await), (1000, 0));
    assert_eq!(mover.number("SELECT count(*) FROM shop.orders;").await, 1000);
    assert_files_are_rolled_back(&rig).await;
}

#[tokio::test]
async fn a_tenant_whose_journal_names_a_super_journal_is_rolled_back_with_the_files() {
    let rig = Rig::for_sqlite(1).await;
    for (name, mode) in [("shared", "NORMAL"), ("alone", "EXCLUSIVE")] {
        shop(&rig, name, 8192).await;
        let mut mover = rig.attach_to_file(name).await;
        mover.ok(&format!("PRAGMA journal_mode=DELETE; PRAGMA {name}.locking_mode={mode};")).await;
        attach_full_file(&rig, &mut mover, name).await;
        mover.ok(&format!("BEGIN; CREATE TABLE main.{name}(x); {MOVE}")).await;
        mover.fails("COMMIT;", "disk").await;
        rig.open(name).await.ok("BEGIN IMMEDIATE; ROLLBACK;").await;
        let undone = "BEGIN; DELETE FROM orders WHERE id = 2; ROLLBACK;";
        assert_eq!(mover.number(&format!("{undone} {COUNT}")).await, 2000, "{mode}");
        assert_eq!(mover.number(&format!("DELETE FROM orders WHERE id = 1; {COUNT}")).await, 1999);
        assert_eq!(sound_orders(&rig, name).await, 1999);
    }
}

/// Commits to a tenant and a file, in the given order, and cannot clear the file's journal.
/// Returns what `COMMIT` said, and how many rows the tenant has.
async fn commit_without_clearing_the_journal(main: &str, attached: &str) -> (String, u64) {
    commit_in_variant(main, attached, "").await
}

async fn commit_in_variant(main: &str, attached: &str, variant: &str) -> (String, u64) {
    let rig = Rig::for_sqlite(1).await;
    let said = try_to_commit(&rig, main, attached, variant).await;
    (said, rig.open("shop").await.number("SELECT count(*) FROM t;").await)
}

async fn try_to_commit(rig: &Rig, main: &str, attached: &str, variant: &str) -> String {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", include_str!("clears_no_journal.py")]).arg(extension());
    python.args([main, attached, variant]);
    python.current_dir(rig.dir.path()).env("TIDEWELL_URL", rig.cluster.url());
    let output = python.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8_lossy(&output.stdout).trim().to_owned()
}

#[tokio::test]
async fn a_commit_that_cannot_clear_an_earlier_files_journal_leaves_no_trace_in_the_tenant() {
    let outcome = commit_without_clearing_the_journal(FILE, SHOP).await;
    assert_eq!(outcome, ("database or disk is full".to_owned(), 0));
}

#[tokio::test]
async fn a_commit_that_cannot_clear_a_later_files_journal_is_not_called_full() {
    assert_eq!(commit_without_clearing_the_journal(SHOP, FILE).await, (IO_ERROR.to_owned(), 1));
}

#[tokio::test]
async fn a_later_file_of_a_foreign_vfs_does_not_call_a_tenants_commit_full() {
    for variant in ["", "truncate", "sync", "limit"] {
        let outcome = commit_in_variant(SHOP, "file:file.db?vfs=foreign", variant).await;
        assert_eq!(outcome, (IO_ERROR.to_owned(), 1), "{variant}");
    }
}

/// An earlier one does not let the extension find the other file, and would call this commit "full".
#[tokio::test]
async fn the_extension_loads_only_into_a_sqlite_that_names_its_databases() {
    let said = try_to_commit(&Rig::for_sqlite(1).await, SHOP, FILE, "3.38.5").await;
    assert!(said.ends_with("Tidewell needs SQLite 3.39 or later"), "{said}");
    assert_eq!(commit_in_variant(SHOP, FILE, "3.39.0").await, (IO_ERROR.to_owned(), 1));
}

#[tokio::test]
async fn a_later_file_commits_and_rolls_back_beside_a_tenant_in_every_journal_mode() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    shell.ok("CREATE TABLE t(x);").await;
    for mode in ["memory", "delete", "truncate", "persist", "wal"] {
        for locking in ["normal", "exclusive"] {
            let name = format!("{mode}_{locking}");
            let path = rig.dir.path().join(&name);
            shell.ok(&format!("ATTACH 'file:{}?vfs=unix' AS f;", path.display())).await;
            shell.ok(&format!("PRAGMA f.journal_mode={mode}; CREATE TABLE f.u(x);")).await;
            shell.ok(&format!("PRAGMA f.locking_mode={locking};")).await;
            for end in ["COMMIT", "ROLLBACK", "COMMIT", "COMMIT"] {
                let rows = "INSERT INTO t VALUES (1); INSERT INTO u VALUES (1);";
                shell.ok(&format!("BEGIN; {rows} {end};")).await;
            }
            shell.ok("DETACH f;").await;
            assert_eq!(rig.local(&name).await.number("SELECT count(*) FROM u;").await, 3, "{name}");
        }
    }
    assert_eq!(rig.open("shop").await.number("SELECT count(*) FROM t;").await, 30);
}

#[tokio::test]
async fn a_commit_that_has_happened_in_a_file_in_wal_mode_is_called_neither_busy_nor_full() {
    let rig = Rig::for_sqlite(1).await;
    let mut payer = rig.attach_to_file("shop").await;
    payer.ok("PRAGMA main.journal_mode=WAL; CREATE TABLE paid(x); CREATE TABLE shop.t(x);").await;
    let mut file = rig.local("main.db").await;
    payer.process().limit_files(TEMPORARY_BYTES);
    // Once SQLite has spilled its cache, it asks for no lock before it commits the file.
    for (cache_pages, bytes, error, payments) in
        [(20_000, 1, BUSY, 0), (1, 900_000, IO_ERROR, 1), (20_000, 70_000_000, IO_ERROR, 2)]
    {
        payer.ok(&format!("PRAGMA shop.cache_size={cache_pages};")).await;
        let row = format!("INSERT INTO t VALUES (zeroblob({bytes}));");
        payer.ok(&format!("BEGIN; INSERT INTO paid VALUES (1); {row}")).await;
        if bytes < 70_000_000 {
            overtake(&rig, &payer, "shop").await;
        }
        payer.fails("COMMIT;", error).await;
        _ = payer.run("ROLLBACK;").await;
        assert_eq!(file.number("SELECT count(*) FROM paid;").await, payments);
        assert_eq!(payer.number("DROP TABLE IF EXISTS rival; SELECT count(*) FROM t;").await, 0);
    }
}

#[tokio::test]
async fn a_commit_beside_a_file_in_wal_mode_does_not_wait_for_ever_for_an_overtaken_tenant() {
    let rig = Rig::for_sqlite(1).await;
    let mut payer = rig.attach_to_file("shop").await;
    payer.ok("PRAGMA main.journal_mode=WAL; CREATE TABLE paid(x); CREATE TABLE shop.t(x);").await;
    let pay = "BEGIN; INSERT INTO paid VALUES (1); INSERT INTO t VALUES (1);";
    payer.ok(&format!(".timeout 1000\n{pay}")).await;
    overtake(&rig, &payer, "shop").await;
    payer.fails("COMMIT;", BUSY).await;
    _ = payer.run("ROLLBACK;").await;
    assert_eq!(payer.number(&format!("{pay} COMMIT; SELECT count(*) FROM paid, t;")).await, 1);
}

#[tokio::test]
#[should_panic(expected = "unable to open database file")]
async fn a_transaction_can_write_two_plain_files_that_are_attached_to_a_tenant() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = rig.open("shop").await;
    for name in ["a", "b"] {
        let path = rig.dir.path().join(name);
        shell.ok(&format!("ATTACH 'file:{}?vfs=unix' AS {name};", path.display())).await;
    }
    shell.ok("BEGIN; CREATE TABLE a.t(x); CREATE TABLE b.t(x); COMMIT;").await;
}

#[tokio::test]
async fn a_commit_that_has_happened_in_one_tenant_is_neither_called_busy_nor_undone() {
    let rig = Rig::for_sqlite(1).await;
    let mut mover = shop_with_archive(&rig).await;
    mover.ok(&format!("BEGIN IMMEDIATE; {MOVE}")).await;
    // The first tenant to commit is saved unheard, and the other is then overtaken.
    let hold = Hold { limit: Some(1), ..Hold::after(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    mover.send("COMMIT;").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    mover.process().pause();
    rig.restart(Node::Server(0)).await;
    for tenant in ["shop", "archive"] {
        rig.open(tenant).await.ok(".timeout 120000\nCREATE TABLE rival(x);").await;
    }
    mover.process().signal(Signal::CONT);
    let failure = mover.answer().await.unwrap_err();
    assert!(failure.contains(IO_ERROR), "{failure}");
    assert_eq!(
        (sound_orders(&rig, "shop").await, sound_orders(&rig, "archive").await),
        (2000, 1000)
    );
    assert_eq!(mover.number("SELECT count(*) FROM archive.orders;").await, 1000);
}

#[tokio::test]
async fn a_tenant_can_be_vacuumed_into_another_and_written_beside_a_temporary_table() {
    let rig = Rig::for_sqlite(1).await;
    let mut shell = shop(&rig, "shop", 8192).await;
    shell.ok("BEGIN; CREATE TEMP TABLE gone AS SELECT id FROM orders WHERE id > 500;").await;
    shell.ok("DELETE FROM orders WHERE id IN gone; COMMIT; VACUUM INTO 'file:copy';").await;
    assert_eq!((sound_orders(&rig, "shop").await, sound_orders(&rig, "copy").await), (500, 500));
}
