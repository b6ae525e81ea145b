//! What PostgreSQL gets from the command: its user, its variables and its signals.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Signal, geteuid};
use tidewell_auth::Scope;
use tokio::process::Command;

use crate::rig::{Rig, outcome};
use crate::shell::{Site, signal};

#[tokio::test]
async fn postgres_has_its_users_groups_and_none_of_the_commands_keys() {
    let mut rig = Rig::new(Site::new(1).await);
    rig.site.shell.0.push(("ANOTHER_SECRET".into(), "1".into()));
    let postgres = rig.start("shop").await;
    let run = async |program| {
        let copy = format!("COPY lines FROM PROGRAM '{program}'");
        postgres.sql(&format!("CREATE TEMP TABLE lines (line text)\n{copy}\nTABLE lines")).await
    };
    let variables = run("env | cut -d= -f1").await;
    assert!(variables.contains("TMPDIR"), "{variables}");
    for secret in ["AWS_", "TIDEWELL_", "ANOTHER_SECRET"] {
        assert!(!variables.contains(secret), "{variables}");
    }
    let user = geteuid().is_root().then_some("postgres");
    let groups = outcome(Command::new("id").arg("-G").args(user)).await.unwrap();
    assert_eq!(run("id -G").await, groups);
    postgres.stop().await;
}

#[tokio::test]
async fn an_admin_token_that_postgres_could_read_is_refused() {
    let rig = Rig::new(Site::secure(1).await);
    let (token, file) = (rig.site.token(Scope::Admin), rig.scratch.path().join("token"));
    fs::write(&file, &token).unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o644)).unwrap();
    let server = format!("shop --token-file {}", file.display());
    for arguments in [&server, &format!("shop --token {token}")] {
        rig.refuses(arguments, "could read this admin token").await;
    }
    fs::set_permissions(&file, Permissions::from_mode(0o600)).unwrap();
    if !geteuid().is_root() {
        return rig.refuses(&server, "could read this admin token").await;
    }
    let postgres = rig.start(&server).await;
    postgres.try_sql(&format!("SELECT pg_read_file('{}')", file.display())).await.unwrap_err();
    postgres.stop().await;
}

#[tokio::test]
async fn a_hangup_reloads_the_settings() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let settings = fs::File::options().append(true).open(postgres.data.join("postgresql.conf"));
    settings.unwrap().write_all(b"work_mem = 77MB\n").unwrap();
    signal(postgres.process.id().unwrap(), Signal::HUP);
    postgres.comes_to("SHOW work_mem", "77MB").await;
    postgres.stop().await;
}
