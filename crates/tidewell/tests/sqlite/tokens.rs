//! Databases on a cluster with tokens and TLS.

use std::fs;
use std::time::Duration;

use tidewell_access::{Claims, Scope};
use tidewell_protocol::http::CreateTenant;
use tidewell_types::TenantName;
use tokio::time::sleep;

use crate::rig::Rig;
use crate::shell::Shell;

const AN_HOUR: Duration = Duration::from_secs(3600);
const REFUSED: &str = "authorization denied";

/// Writes a token to `file`, and returns the name that opens `shop` with it.
fn issue(rig: &Rig, file: &str, scope: Scope, lifetime: Duration) -> String {
    let (keyring, path) = (&rig.cluster.keys().unwrap().keyring, rig.dir.path().join(file));
    fs::write(&path, keyring.issue(&Claims::lasting(scope, lifetime)).unwrap().expose()).unwrap();
    format!("shop?token_file={}&tls_ca={}", path.display(), keyring.authority().display())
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
    writer.ok("CREATE TABLE t AS SELECT 1 AS n;").await;
    reader.fails("UPDATE t SET n = 0;", REFUSED).await;
    writer.ok("PRAGMA synchronous=NORMAL; UPDATE t SET n = 2;").await;
    assert_eq!(reader.ok("SELECT n FROM t;").await, "1");
    writer.quit().await;
    assert_eq!(reader.ok("SELECT n FROM t;").await, "2");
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
