//! Databases on a cluster with tokens and TLS.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tidewell_auth::{Claims, Scope};
use tidewell_emulator::{Hold, Method};
use tidewell_protocol::http::CreateTenant;
use tidewell_types::TenantName;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::rig::{Rig, eventually};
use crate::shell::{Shell, extension};

const AN_HOUR: Duration = Duration::from_secs(3600);
const VERSION: &str = "PRAGMA user_version;";
const REFUSED: &str = "authorization denied";

/// Writes a token to `file`, and returns the name that opens `shop` with it.
fn issue(rig: &Rig, file: &str, scope: Scope, lifetime: Duration) -> String {
    let (keyring, path) = (&rig.cluster.keys().unwrap().keyring, rig.dir.path().join(file));
    fs::write(&path, keyring.issue(&Claims::lasting(scope, lifetime)).unwrap().expose()).unwrap();
    format!("shop?token_file={}&tls_ca={}", path.display(), keyring.authority().display())
}

/// Opens a database in a process whose statements may choose their tokens.
async fn trusting(rig: &Rig, name: &str) -> Shell {
    let url = rig.cluster.url();
    let mut shell = Shell::start_with(&[("TIDEWELL_URL", &url), ("TIDEWELL_TRUSTED_SQL", "true")]);
    shell.ok(&format!(".load {}\n.open '{name}'", extension().display())).await;
    shell
}

async fn start() -> (Rig, TenantName) {
    let (rig, shop) = (Rig::secure().await, "shop".parse().unwrap());
    rig.client.create_tenant(&shop, &CreateTenant::default()).await.unwrap();
    (rig, shop)
}

#[tokio::test]
async fn a_read_token_sees_what_is_saved_and_neither_writes_nor_locks() {
    let (rig, shop) = start().await;
    let stranger = issue(&rig, "other", Scope::Write("other".parse().unwrap()), AN_HOUR);
    let refusal = Shell::open(&rig.cluster.url(), &stranger).await.err().unwrap();
    assert!(refusal.contains(REFUSED), "{refusal}");

    let mut writer = rig.open(&issue(&rig, "write", Scope::Write(shop.clone()), AN_HOUR)).await;
    let mut reader = rig.open(&issue(&rig, "read", Scope::Read(shop), AN_HOUR)).await;
    writer.ok("CREATE TABLE t AS SELECT 1 AS n; PRAGMA user_version=1;").await;
    reader.fails("UPDATE t SET n = 0;", REFUSED).await;
    rig.commit_unsaved("shop").await;
    assert_eq!(reader.ok(VERSION).await, "1");
    rig.tenant("shop").flush().await.unwrap();
    assert_eq!(reader.ok(VERSION).await, "2");
}

#[tokio::test]
async fn a_read_token_waits_for_the_commit_of_its_time_to_be_saved() {
    let (rig, shop) = start().await;
    let mut writer = rig.open(&issue(&rig, "write", Scope::Write(shop.clone()), AN_HOUR)).await;
    let past = issue(&rig, "read", Scope::Read(shop), AN_HOUR) + "&at=now";
    writer.ok("CREATE TABLE t AS SELECT 1 AS n; PRAGMA user_version=1;").await;
    rig.commit_unsaved("shop").await;
    let save = async {
        sleep(Duration::from_secs(1)).await;
        rig.tenant("shop").flush().await.unwrap();
    };
    let (mut reader, ()) = tokio::join!(rig.open(&past), save);
    assert_eq!(reader.ok(VERSION).await, "2");
}

#[tokio::test]
async fn a_write_with_a_read_token_is_refused_and_not_retried_although_its_snapshot_is_behind() {
    let (rig, shop) = start().await;
    let mut writer = rig.open(&issue(&rig, "write", Scope::Write(shop.clone()), AN_HOUR)).await;
    writer.ok("CREATE TABLE t AS SELECT 1 AS n;").await;
    rig.commit_unsaved("shop").await;
    // It may not have that commit saved, so each of its snapshots is behind.
    let mut behind = rig.open(&issue(&rig, "read", Scope::Read(shop), AN_HOUR)).await;
    behind.fails(".timeout 1000\nUPDATE t SET n = 0;", REFUSED).await;
}

#[tokio::test]
async fn a_connection_whose_token_ran_out_carries_on_once_the_file_is_renewed() {
    let (rig, shop) = start().await;
    let name = issue(&rig, "token", Scope::Write(shop.clone()), AN_HOUR);
    let mut shell = rig.open(&name).await;
    shell.ok("CREATE TABLE t AS SELECT 0 AS n;").await;

    // A server keeps the rights that a connection has shown, so it is restarted.
    issue(&rig, "token", Scope::Write(shop.clone()), Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    shell.ok("PRAGMA synchronous=NORMAL; BEGIN; UPDATE t SET n = n + 100;").await;
    rig.restart(tidewell_local::Node::Server(0)).await;
    assert!(shell.run("COMMIT;").await.is_err());
    assert!(shell.ok("PRAGMA tidewell_error;").await.contains("may or may not have happened"));
    shell.fails("SELECT n FROM t;", REFUSED).await;

    issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    sleep(Duration::from_secs(2)).await;
    // The writer has kept its log, so the commit that was in doubt takes effect, and only once.
    assert_eq!(shell.ok("UPDATE t SET n = n + 1; SELECT n FROM t;").await, "101");
}

#[tokio::test]
async fn a_token_that_can_only_read_does_not_look_past_a_commit_in_doubt() {
    let (rig, shop) = start().await;
    let mut shell = rig.open(&issue(&rig, "token", Scope::Write(shop.clone()), AN_HOUR)).await;
    shell.ok("CREATE TABLE t AS SELECT 0 AS n; BEGIN; UPDATE t SET n = 1;").await;
    let hold = Hold { limit: Some(1), ..Hold::before(Method::Put, "index/") };
    let hold = rig.store().hold(hold).await.unwrap();
    shell.send("COMMIT;").await;
    rig.store().wait_until_held(hold, 1).await.unwrap();
    // The server dies with the commit, and its successor refuses the copy that is sent again.
    rig.cluster.kill(tidewell_local::Node::Server(0)).await;
    issue(&rig, "token", Scope::Read(shop.clone()), AN_HOUR);
    sleep(Duration::from_secs(2)).await;
    rig.restart(tidewell_local::Node::Server(0)).await;
    assert!(shell.answer().await.unwrap_err().contains("disk I/O error"));
    shell.fails("SELECT n FROM t;", REFUSED).await;

    let name = issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    // The renewal may come in time for the commit, or only for the fence that keeps it out.
    let mut seen = None;
    let looks = async || shell.run("SELECT n FROM t;").await.map(|n| seen = Some(n)).is_ok();
    eventually("the commit was settled", looks).await;
    let mut other = rig.open(&name).await;
    let last = other.ok("CREATE TABLE later (n); SELECT n FROM t;").await;
    assert_eq!(seen, Some(last), "the look was not final");
}

#[tokio::test]
async fn a_renewed_token_of_any_scope_is_taken_up_while_no_transaction_begins() {
    let (rig, shop) = start().await;
    let mut owner = rig.open(&issue(&rig, "owner", Scope::Write(shop.clone()), AN_HOUR)).await;
    owner.ok("CREATE TABLE t AS SELECT 0 AS n;").await;
    for scope in [Scope::Write(shop.clone()), Scope::Admin] {
        let mut shell = rig.open(&issue(&rig, "token", Scope::Read(shop.clone()), AN_HOUR)).await;
        shell.ok("BEGIN; SELECT n FROM t;").await;
        issue(&rig, "token", scope.clone(), AN_HOUR);
        eventually(scope, async || shell.run("UPDATE t SET n = n + 1;").await.is_ok()).await;
        shell.ok("COMMIT;").await;
    }
    assert_eq!(owner.ok("SELECT n FROM t;").await, "2");
}

#[tokio::test]
async fn a_statement_whose_read_is_denied_leaves_nothing_for_a_commit_to_save() {
    let (rig, shop) = start().await;
    let fill = "CREATE TABLE t AS SELECT zeroblob(200) AS v FROM generate_series(1, 20000);";
    rig.open(&issue(&rig, "owner", Scope::Write(shop.clone()), AN_HOUR)).await.ok(fill).await;
    let name = issue(&rig, "token", Scope::Read(shop.clone()), AN_HOUR);
    let path = rig.dir.path().join("copy.db");
    let mut shell = trusting(&rig, &path.display().to_string()).await;
    let first_rows = "SELECT count(v) FROM t WHERE rowid < 1000;";
    shell.ok(&format!("CREATE TABLE copy(v); ATTACH 'file:{name}&vfs=tidewell' AS shop;")).await;
    shell.ok(first_rows).await;

    // A transaction that begins two seconds later has the expired token. A server keeps the rights
    // that a connection has shown, so it is restarted.
    issue(&rig, "token", Scope::Read(shop), Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    shell.ok(&format!("BEGIN; {first_rows}")).await;
    rig.restart(tidewell_local::Node::Server(0)).await;
    assert!(shell.run("INSERT INTO copy SELECT v || '' FROM t;").await.is_err());
    assert!(shell.ok("PRAGMA shop.tidewell_error;").await.contains("unauthorized"));
    _ = shell.run("COMMIT;").await;
    assert_eq!(rig.local("copy.db").await.ok("SELECT count(*) FROM copy;").await, "0");
}

#[tokio::test]
async fn the_environments_token_goes_only_to_the_environments_controllers() {
    let (rig, shop) = start().await;
    issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    let path = rig.dir.path().join("token");
    let token = fs::read_to_string(&path).unwrap();
    for source in [("TIDEWELL_TOKEN", &*token), ("TIDEWELL_TOKEN_FILE", path.to_str().unwrap())] {
        for (own, is_sent) in [("http://a", false), ("URL", true), ("http://a,URL/", true)] {
            let host = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let url = format!("http://{}", host.local_addr().unwrap());
            let own = own.replace("URL", &url);
            let mut shell = Shell::start_with(&[("TIDEWELL_URL", &own), source]);
            shell.ok(&format!(".load {}", extension().display())).await;
            shell.send(&format!("ATTACH 'file:shop?vfs=tidewell&url={url}' AS shop;")).await;
            let mut caller = BufReader::new(host.accept().await.unwrap().0);
            let mut head = String::new();
            while caller.read_line(&mut head).await.unwrap() > 2 {}
            assert_eq!(head.contains(&token), is_sent, "{own} {}", source.0);
            shell.kill().await;
        }
    }
}

/// Whether an `ATTACH` that names `file` and a host of its own gets `token` sent there.
async fn is_sent_to_a_stranger(mut shell: Shell, file: &Path, token: &str) -> bool {
    let host = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let place = format!("url=http://{}&token_file={}", host.local_addr().unwrap(), file.display());
    shell.ok(&format!(".load {}", extension().display())).await;
    shell.send(&format!("ATTACH 'file:shop?vfs=tidewell&{place}' AS shop;")).await;
    let mut caller = BufReader::new(host.accept().await.unwrap().0);
    let mut head = String::new();
    while caller.read_line(&mut head).await.unwrap() > 2 {}
    head.contains(token)
}

#[tokio::test]
async fn naming_the_environments_token_file_takes_its_token_to_no_other_host() {
    let (rig, shop) = start().await;
    issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    let (path, link) = (rig.dir.path().join("token"), rig.dir.path().join("link"));
    std::os::unix::fs::symlink(&path, &link).unwrap();
    let token = fs::read_to_string(&path).unwrap();
    for name in [&path, &rig.dir.path().join("./token"), &link] {
        let file = ("TIDEWELL_TOKEN_FILE", path.to_str().unwrap());
        let shell = Shell::start_with(&[("TIDEWELL_URL", &rig.cluster.url()), file]);
        assert!(!is_sent_to_a_stranger(shell, name, &token).await, "{name:?}");
    }
}

#[tokio::test]
async fn a_statement_can_send_no_token_file_to_a_host_of_its_own() {
    let (rig, shop) = start().await;
    issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    let path = rig.dir.path().join("token");
    let (shell, token) = (Shell::start(&rig.cluster.url()), fs::read_to_string(&path).unwrap());
    assert!(!is_sent_to_a_stranger(shell, &path, &token).await, "the token went to the host");
}

#[tokio::test]
async fn a_token_file_opens_a_second_cluster_if_the_list_beside_it_says_so() {
    let (rig, shop) = start().await;
    let name = issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    let (path, list) = (rig.dir.path().join("token"), rig.dir.path().join("token.url"));
    let (url, token) = (rig.cluster.url(), fs::read_to_string(&path).unwrap());
    let name = format!("{name}&url={url}");
    let refusal = Shell::open("http://first", &name).await.err().unwrap();
    assert!(refusal.contains(REFUSED), "{refusal}");

    fs::write(&list, format!("https://elsewhere,{url}\n")).unwrap();
    Shell::open("http://first", &name).await.unwrap().ok("CREATE TABLE t(x);").await;
    assert!(!is_sent_to_a_stranger(Shell::start(&url), &path, &token).await);

    // It is not sent to the environment's cluster either, once it is known to be another's.
    fs::write(&list, "https://elsewhere").unwrap();
    assert!(Shell::open(&url, &name).await.is_err_and(|refusal| refusal.contains(REFUSED)));
}

#[tokio::test]
async fn a_statement_cannot_write_the_list_beside_a_token_file() {
    let (rig, shop) = start().await;
    let name = issue(&rig, "token", Scope::Write(shop), AN_HOUR);
    let url = rig.cluster.url();
    rig.local("token.url").await.ok(&format!("CREATE TABLE t AS SELECT ',{url},';")).await;
    assert!(Shell::open("http://first", &format!("{name}&url={url}")).await.is_err());
}

#[tokio::test]
async fn a_normal_commit_needs_no_write_token_to_be_seen_or_to_survive_a_crash() {
    let (rig, shop) = start().await;
    let name = issue(&rig, "token", Scope::Write(shop.clone()), AN_HOUR);
    let mut shell = rig.open(&name).await;
    shell
        .ok("CREATE TABLE t AS SELECT 0 AS n; PRAGMA synchronous=NORMAL; UPDATE t SET n = 1;")
        .await;
    issue(&rig, "token", Scope::Read(shop), AN_HOUR);
    assert_eq!(rig.open(&name).await.ok("SELECT n FROM t;").await, "1");
    sleep(Duration::from_secs(2)).await;
    shell.ok("SELECT n FROM t;").await;
    rig.restart(tidewell_local::Node::Server(0)).await;
    assert_eq!(shell.ok("SELECT n FROM t;").await, "1");
    shell.quit().await;
    assert_eq!(rig.open(&name).await.ok("SELECT n FROM t;").await, "1");
}

#[tokio::test]
async fn no_database_gains_the_rights_of_a_token_that_another_in_its_process_has() {
    let (rig, shop) = start().await;
    let attach = |name: String, alias| format!("ATTACH 'file:{name}' AS {alias};");
    for scope in [Scope::Admin, Scope::Write(shop.clone())] {
        let strong = issue(&rig, "strong", scope.clone(), AN_HOUR);
        let mut shell = trusting(&rig, &format!("file:{strong}&vfs=tidewell")).await;
        shell.ok("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 1 AS n;").await;
        let reader = issue(&rig, "read", Scope::Read(shop.clone()), AN_HOUR);
        shell.ok(&attach(reader.clone(), "reader")).await;
        shell.fails("UPDATE reader.t SET n = 0;", REFUSED).await;

        // These two have the same token, and so the same sockets, until one gets a stronger token.
        fs::copy(rig.dir.path().join("read"), rig.dir.path().join("twin")).unwrap();
        shell.ok(&attach(reader.replace("/read&", "/twin&"), "twin")).await;
        issue(&rig, "twin", scope, AN_HOUR);
        let writes = async || shell.run("UPDATE twin.t SET n = 2;").await.is_ok();
        eventually("the stronger token was taken up", writes).await;
        shell.fails("UPDATE reader.t SET n = 0;", REFUSED).await;

        // Without a controller, only the server stands between a stranger and the pages.
        rig.cluster.kill(tidewell_local::Node::Controller).await;
        let stranger = issue(&rig, "other", Scope::Write("other".parse().unwrap()), AN_HOUR);
        let expired = issue(&rig, "expired", Scope::Write(shop.clone()), Duration::ZERO);
        // A token lasts up to a second longer than its lifetime.
        sleep(Duration::from_secs(2)).await;
        shell.ok(".log stdout").await;
        for name in [stranger, expired] {
            shell.fails(&attach(name, "stranger"), "unauthorized").await;
        }
        shell.ok(&attach(reader, "late")).await;
        assert_eq!(shell.ok("SELECT n FROM late.t;").await, "2");
        rig.restart(tidewell_local::Node::Controller).await;
    }
}

#[tokio::test]
async fn a_statement_gets_no_token_but_that_of_its_connection() {
    let (rig, shop) = start().await;
    let (own, admin) = (Scope::Write(shop), issue(&rig, "admin", Scope::Admin, AN_HOUR));
    let (own, inn) = (issue(&rig, "own", own, AN_HOUR), admin.replace("shop?", "inn?"));
    rig.open(&inn).await.ok("CREATE TABLE guests AS SELECT 'ann';").await;
    let (url, admin_file) = (rig.cluster.url(), rig.dir.path().join("admin"));
    let environment =
        [("TIDEWELL_URL", &*url), ("TIDEWELL_TOKEN_FILE", admin_file.to_str().unwrap())];
    let mut shell = Shell::start_with(&environment);
    shell.ok(&format!(".load {}\n.log stdout", extension().display())).await;
    let without_file = format!("inn?{}", inn.split_once('&').unwrap().1);

    // A plain database has the environment's token.
    shell.ok(&format!("ATTACH 'file:{without_file}&vfs=tidewell' AS a;")).await;
    shell.ok(&format!("ATTACH 'file:{inn}&vfs=tidewell' AS b;")).await;
    shell.fails(&format!("ATTACH 'file:{own}&vfs=tidewell' AS c;"), "TIDEWELL_TRUSTED_SQL").await;

    shell.ok(&format!(".open 'file:{own}&vfs=tidewell'\nCREATE TABLE t AS SELECT 1;")).await;
    for name in
        [&inn, &without_file].into_iter().flat_map(|it| [it.clone(), it.replace("inn?", "new?")])
    {
        shell.fails(&format!("ATTACH 'file:{name}' AS other;"), REFUSED).await;
        shell.fails(&format!("VACUUM INTO 'file:{name}';"), REFUSED).await;
    }
    assert_eq!(rig.client.list_tenants().await.unwrap().len(), 2);
    let past = format!("ATTACH 'file:{own}&lsn=100' AS past; SELECT * FROM past.t;");
    assert_eq!(shell.ok(&past).await, "1");
}

#[tokio::test]
async fn an_open_fails_if_its_token_may_not_create_the_missing_tenant() {
    let rig = Rig::secure().await;
    let name = issue(&rig, "token", Scope::Write("shop".parse().unwrap()), AN_HOUR);
    let refusal = Shell::open(&rig.cluster.url(), &name).await.err().unwrap();
    assert!(refusal.contains(REFUSED), "{refusal}");
}

#[tokio::test]
async fn a_connection_to_the_past_answers_nothing_from_its_cache_once_its_token_has_run_out() {
    let (rig, shop) = start().await;
    let name = issue(&rig, "token", Scope::Write(shop.clone()), AN_HOUR);
    rig.open(&name).await.ok("CREATE TABLE t AS SELECT 1;").await;
    let mut past = rig.open(&format!("{name}&lsn=100")).await;
    past.ok("SELECT * FROM t;").await;
    // A server keeps the rights that a connection has shown, so it is restarted. A token lasts up to a
    // second longer than its lifetime, and its file is read again at the first query two seconds later.
    issue(&rig, "token", Scope::Read(shop), Duration::ZERO);
    sleep(Duration::from_secs(2)).await;
    _ = past.run("SELECT * FROM t;").await;
    rig.restart(tidewell_local::Node::Server(0)).await;
    past.fails("SELECT * FROM t;", REFUSED).await;
}
