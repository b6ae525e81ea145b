//! The ways in which exclusive mode on a plain main database could leave a tenant locked for good.

use crate::python;
use crate::rig::Rig;
use crate::shell::{Shell, extension};

const BALANCE: &str = "SELECT balance FROM account;";
const EXCLUSIVE: &str = "PRAGMA locking_mode=EXCLUSIVE;";
const ATTACH: &str = "ATTACH 'file:shop?vfs=tidewell' AS shop;";
/// These take the extension's authorizer away, in the shell and in Python, which leaves its hook.
const NO_AUTHORIZER: &str = ".auth off";
const OWN_AUTHORIZER: &str = "db.set_authorizer(lambda *_: sqlite3.SQLITE_OK)";

async fn start() -> (Rig, Shell) {
    let rig = Rig::for_sqlite(1).await;
    let mut other = rig.open("shop").await;
    other.ok("CREATE TABLE account AS SELECT 0 AS balance;").await;
    (rig, other)
}

async fn assert_sees_new_commits(shell: &mut Shell, other: &mut Shell) {
    for _ in 0..2 {
        let balance = other.ok("UPDATE account SET balance = balance + 1 RETURNING balance;").await;
        assert_eq!(shell.ok(BALANCE).await, balance, "an old snapshot");
    }
}

#[tokio::test]
async fn a_mode_that_is_set_amid_a_transaction_keeps_no_snapshot_and_no_write_lock() {
    let (rig, mut other) = start().await;
    let mains = [rig.dir.path().join("main.db"), ":memory:".into()];
    for (main, setup) in mains.iter().flat_map(|main| [(main, ""), (main, NO_AUTHORIZER)]) {
        for (work, end) in [(BALANCE, "COMMIT;"), ("UPDATE account SET balance = -1;", "ROLLBACK;")]
        {
            let mut shell = Shell::local_with_extension(&rig.cluster.url(), main).await;
            shell
                .ok(&format!("{ATTACH} ATTACH 'file:rates?vfs=tidewell' AS rates;\n{setup}"))
                .await;
            shell.ok(&format!("BEGIN; PRAGMA rates.user_version; {work} {EXCLUSIVE} {end}")).await;
            assert_sees_new_commits(&mut shell, &mut other).await;
            assert_eq!(shell.ok("PRAGMA main.locking_mode;").await, "exclusive");
            shell.ok(&format!("BEGIN; {BALANCE}\n.open :memory:")).await;
        }
    }
}

#[tokio::test]
async fn a_cancelled_query_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    // The progress handler cancels each of the query's first steps in turn.
    for (setup, step) in ["", NO_AUTHORIZER].iter().flat_map(|it| (1..=12).map(move |n| (it, n))) {
        shell.ok(&format!("{setup}\n{BALANCE} {EXCLUSIVE}")).await;
        let query = format!(".progress 1 --quiet --limit {step}\n{BALANCE}\n.progress 0");
        assert!(shell.run(&query).await.is_err() || step > 1);
        assert_sees_new_commits(&mut shell, &mut other).await;
    }
}

#[tokio::test]
async fn a_tenant_that_is_attached_in_exclusive_mode_shows_no_old_header() {
    let (rig, mut other) = start().await;
    let main = rig.dir.path().join("main.db");
    let mut shell = Shell::local_with_extension(&rig.cluster.url(), &main).await;
    shell.ok(&format!("{EXCLUSIVE} {ATTACH}")).await;
    other.ok("PRAGMA user_version=2;").await;
    let answers = shell.ok("PRAGMA shop.user_version; PRAGMA main.locking_mode;").await;
    assert_eq!(answers, "2\nexclusive");
}

#[tokio::test]
async fn a_schema_that_is_read_again_in_exclusive_mode_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    // SQLite forgets every schema when it rolls back a change to one.
    let forget = "BEGIN; CREATE TABLE main.t(x); ROLLBACK;";
    for setup in ["", NO_AUTHORIZER] {
        shell.ok(&format!("{setup}\n{BALANCE} {forget} {EXCLUSIVE} {BALANCE}")).await;
        assert_sees_new_commits(&mut shell, &mut other).await;
    }
}

/// Runs a program that has `other`, a connection to the tenant, and the statements above.
async fn run_python(program: &str) -> String {
    let (rig, _) = start().await;
    let names = format!("ATTACH, BALANCE, EXCLUSIVE = {ATTACH:?}, {BALANCE:?}, {EXCLUSIVE:?}");
    python::run(&rig, &format!("{names}\nother = connect('file:shop?vfs=tidewell'){program}")).await
}

#[tokio::test]
async fn connections_that_share_a_main_file_do_not_use_each_others_memory() {
    const PROGRAM: &str = r#"
first, second = (connect("file:main.db?cache=shared") for _ in range(2))
for db in first, second:
    db.executescript(f"{ATTACH} BEGIN; {BALANCE}")
first.close()
second.execute(EXCLUSIVE).fetchall()
print(*second.execute("PRAGMA main.locking_mode").fetchone())
"#;
    assert_eq!(run_python(PROGRAM).await, "exclusive");
}

#[tokio::test]
async fn a_mode_that_is_set_amid_a_transaction_is_reported() {
    let (rig, _) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    assert_eq!(shell.ok(&format!("BEGIN; {BALANCE} {EXCLUSIVE}")).await, "0\nexclusive");
}

#[tokio::test]
async fn a_tenant_keeps_no_snapshot_after_the_main_tenant_is_replaced() {
    const PROGRAM: &str = r#"
db = connect("file:rates?vfs=tidewell")
db.executescript(f"CREATE TABLE rates(x); {ATTACH} {BALANCE}")
db.deserialize(db.serialize())
db.executescript(f"{BALANCE} {EXCLUSIVE} {BALANCE}")
other.execute("UPDATE account SET balance = 1")
print(*db.execute(BALANCE).fetchone())
"#;
    assert_eq!(run_python(PROGRAM).await, "1");
}

/// Runs `request` while a cursor is open, closes that early, and reads another's commit.
async fn assert_closed_cursor_keeps_no_snapshot(request: &str) {
    let program = format!(
        r#"
other.execute("INSERT INTO account VALUES (0), (0)")
db = connect(":memory:")
db.execute(ATTACH)
cursor = db.execute(BALANCE)
{request}
cursor.close()
other.execute("UPDATE account SET balance = 1")
print(*db.execute(BALANCE).fetchone())
"#
    );
    assert_eq!(run_python(&program).await, "1", "an old snapshot");
}

#[tokio::test]
async fn a_cursor_that_is_closed_early_keeps_no_snapshot() {
    for setup in ["", OWN_AUTHORIZER] {
        for end in ["fetchall", "close"] {
            let request = format!("{setup}\ndb.execute(EXCLUSIVE).{end}()");
            assert_closed_cursor_keeps_no_snapshot(&request).await;
        }
    }
}

/// Runs `setup` and the pragma, and then looks for a table before and after another makes it.
async fn assert_failed_prepare_keeps_no_snapshot(setup: &str) {
    let (rig, mut other) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok(&format!("VACUUM;\n{setup}\n{EXCLUSIVE}")).await;
    shell.fails("SELECT * FROM shop.jobs;", "no such table").await;
    other.ok("CREATE TABLE jobs(name);").await;
    shell.run("SELECT * FROM shop.jobs;").await.expect("an old snapshot");
}

#[tokio::test]
async fn a_statement_that_fails_to_prepare_keeps_no_snapshot() {
    assert_failed_prepare_keeps_no_snapshot("").await;
    assert_failed_prepare_keeps_no_snapshot(NO_AUTHORIZER).await;
}

#[tokio::test]
async fn nor_does_it_if_a_trace_hook_was_set_just_before_the_pragma() {
    assert_failed_prepare_keeps_no_snapshot(".trace off").await;
}

#[tokio::test]
async fn a_pragma_that_is_left_unfinished_keeps_no_snapshot() {
    assert_closed_cursor_keeps_no_snapshot("unfinished = db.execute(EXCLUSIVE)").await;
}

#[tokio::test]
async fn a_trace_hook_that_is_set_amid_such_a_transaction_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let mut shell = Shell::local_with_extension(&rig.cluster.url(), ":memory:".as_ref()).await;
    shell.ok(&format!("{ATTACH} BEGIN; {BALANCE}\n.trace off\n{EXCLUSIVE} COMMIT;")).await;
    assert_sees_new_commits(&mut shell, &mut other).await;
}

#[tokio::test]
async fn a_pragma_that_is_prepared_but_never_run_keeps_no_snapshot() {
    // Python prepares the first statement, and finalizes it on finding a second.
    let request = "try: db.execute(EXCLUSIVE + BALANCE)\nexcept sqlite3.ProgrammingError: pass";
    assert_closed_cursor_keeps_no_snapshot(request).await;
}

#[tokio::test]
async fn a_vacuum_that_restores_a_trace_hook_keeps_no_snapshot() {
    assert_failed_prepare_keeps_no_snapshot(".trace off\nVACUUM shop;").await;
}

/// Returns the version that a connection reads after `statements`, once another has set it to 2.
/// If the statements fail, it returns the reason.
async fn version_without_profile_hooks(setup: &str, statements: &str) -> String {
    let (rig, _) = start().await;
    let program = format!(
        r#"
db = connect("main.db")
db.executescript("CREATE TABLE notes(x); {ATTACH}")
{setup}
try:
    db.executescript("{statements}")
except sqlite3.OperationalError:
    print(*db.execute("PRAGMA shop.tidewell_error").fetchone())
    sys.exit()
connect("file:shop?vfs=tidewell").execute("PRAGMA user_version=2")
print(*db.execute("PRAGMA shop.user_version").fetchone())
"#
    );
    python::run_without_profile_hooks(&rig, &program).await
}

#[tokio::test]
async fn a_sqlite_without_profile_hooks_shows_no_old_header() {
    let statements = format!("VACUUM; {EXCLUSIVE} SELECT * FROM notes;");
    assert_eq!(version_without_profile_hooks("", &statements).await, "2");
    let refusal = version_without_profile_hooks(OWN_AUTHORIZER, &statements).await;
    assert!(refusal.contains("may be in exclusive mode"), "{refusal}");
}

#[tokio::test]
async fn a_sqlite_without_profile_hooks_keeps_no_snapshot_of_a_transaction() {
    let statements = format!("BEGIN; {BALANCE} {EXCLUSIVE} COMMIT;");
    for setup in ["", OWN_AUTHORIZER] {
        assert_eq!(version_without_profile_hooks(setup, &statements).await, "2", "an old snapshot");
    }
}

#[tokio::test]
async fn a_connection_that_is_older_than_the_extension_keeps_no_snapshot() {
    let (rig, mut other) = start().await;
    let load = format!(".load {}", extension().display());
    for load in [format!(".connection 1\n{load}\n.connection 0"), load] {
        let mut shell = Shell::start(&rig.cluster.url());
        shell.ok(&format!("SELECT 1;\n{load}\n{ATTACH} BEGIN; {BALANCE}")).await;
        shell.ok(&format!(".trace off\n{EXCLUSIVE} COMMIT;")).await;
        assert_sees_new_commits(&mut shell, &mut other).await;
    }
}

#[tokio::test]
async fn a_programs_own_authorizer_stays_in_force() {
    const PROGRAM: &str = r#"
db = connect(":memory:")
db.set_authorizer(lambda _action, _table, column, *_: sqlite3.SQLITE_IGNORE * (column == "balance"))
db.enable_load_extension(True)
db.load_extension(sys.argv[1])
db.execute(ATTACH)
print(*db.execute(BALANCE).fetchone())
"#;
    assert_eq!(run_python(PROGRAM).await, "None");
}

#[tokio::test]
async fn a_program_with_its_own_authorizer_keeps_no_snapshot() {
    let request = format!("{OWN_AUTHORIZER}\nunfinished = db.execute(EXCLUSIVE)");
    assert_closed_cursor_keeps_no_snapshot(&request).await;
}

#[tokio::test]
async fn nor_does_it_if_it_has_taken_the_hook_away_too() {
    const PROGRAM: &str = r#"
for balance, authorizer in enumerate([lambda *_: sqlite3.SQLITE_OK, None], 1):
    db = connect(":memory:")
    db.execute(ATTACH)
    db.set_authorizer(authorizer)
    db.executescript(f"BEGIN; {BALANCE}")
    db.set_trace_callback(len)
    db.execute(EXCLUSIVE).fetchall()
    db.execute("COMMIT")
    other.execute(f"UPDATE account SET balance = {balance}")
    print(*db.execute(BALANCE).fetchone())
"#;
    assert_eq!(run_python(PROGRAM).await, "1\n2", "an old snapshot");
}

#[tokio::test]
async fn a_tenant_whose_mode_was_set_unseen_refuses_a_lock_that_sqlite_could_keep() {
    let (rig, mut other) = start().await;
    let mut shell = rig.attach_to_file("shop").await;
    shell.ok(&format!("VACUUM;\n{NO_AUTHORIZER}\n.trace off\n{EXCLUSIVE}")).await;
    for _ in 0..2 {
        shell.fails("SELECT * FROM shop.jobs;", "disk I/O error").await;
    }
    let why = shell.ok("PRAGMA shop.tidewell_error;").await;
    assert!(why.contains("exclusive mode"), "{why}");
    shell.ok("PRAGMA locking_mode=NORMAL; PRAGMA main.locking_mode=EXCLUSIVE;").await;
    assert_sees_new_commits(&mut shell, &mut other).await;
}

#[tokio::test]
async fn a_programs_own_authorizer_outlasts_the_tenants_that_were_attached() {
    const PROGRAM: &str = r#"
db = connect(":memory:")
db.executescript("CREATE TABLE t AS SELECT 1 AS a, 2 AS b; ATTACH 'file:rates?vfs=tidewell' AS rates")
for hidden in "ab":
    db.set_authorizer(lambda _action, _table, column, *_: sqlite3.SQLITE_IGNORE * (column == hidden))
    for number, sql in enumerate([ATTACH, BALANCE, "DETACH shop"]):
        db.executescript(sql)
        print(*db.execute(f"SELECT a, b -- {number}\nFROM t").fetchone(), end=", ")
db.execute("DETACH rates")
print(*db.execute("SELECT a, b FROM t").fetchone())
"#;
    assert_eq!(run_python(PROGRAM).await, "None 2, ".repeat(3) + &"1 None, ".repeat(3) + "1 None");
}

/// Within a transaction, a program takes both hooks and asks for exclusive mode. Another then commits,
/// and this returns what `query` gives twice.
async fn ask_after_both_hooks_were_replaced(query: &str) -> String {
    let program = format!(
        r#"
db = connect(":memory:")
db.executescript(f"{{ATTACH}} BEGIN; {{BALANCE}}")
{OWN_AUTHORIZER}
db.set_trace_callback(len)
db.execute(EXCLUSIVE).fetchall()
db.execute("COMMIT")
other.executescript("UPDATE account SET balance = 1; PRAGMA user_version = 1")
for _ in range(2):
    try:
        print(*db.execute("{query}").fetchone())
    except sqlite3.OperationalError:
        print(db.execute("PRAGMA shop.tidewell_error").fetchone()[0].split(",")[0])
"#
    );
    run_python(&program).await
}

#[tokio::test]
async fn a_lock_that_was_kept_unseen_gives_an_error_and_no_old_row() {
    let answers = ask_after_both_hooks_were_replaced(BALANCE).await;
    assert_eq!(answers, "this database may be in exclusive mode\n1");
}

/// An open bug: see `journal/bugs/sqlite-replaced-hooks-kept-a-snapshot.md`.
#[tokio::test]
#[should_panic(expected = "an old header")]
async fn nor_does_it_give_an_old_first_page() {
    let answers = ask_after_both_hooks_were_replaced("PRAGMA shop.user_version").await;
    assert!(!answers.contains('0'), "an old header");
}
