//! A start that cannot succeed says so, and stops no server that works.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;

use rustix::process::Signal;

use crate::rig::Rig;
use crate::shell::{Site, lines, next_line, signal};

#[tokio::test]
async fn a_start_that_would_fail_spares_the_primary_and_a_stored_mistake_can_be_overridden() {
    let rig = Rig::new(Site::new(1).await);
    let (postgres, taken) = (rig.start("shop").await, TcpListener::bind("127.0.0.1:0").unwrap());
    for (flags, complaint) in [
        ("-c shared_preload_libraries=misspelt", "misspelt"),
        ("-c wal_level=minimal", "max_wal_senders"),
        ("-c ssl=on", "server.crt"),
        (&format!("--listen {}", taken.local_addr().unwrap()), "cannot listen"),
    ] {
        rig.refuses(&format!("shop {flags}"), complaint).await;
    }
    let obsolete = postgres.data.join("recovery.conf");
    File::create(&obsolete).unwrap().sync_all().unwrap();
    rig.refuses("shop", "recovery.conf").await;
    fs::remove_file(obsolete).unwrap();
    let mut overrides = String::new();
    for (name, setting, complaint) in [
        ("pg_hba.conf", "hba_file", "could not load"),
        ("postgresql.conf", "config_file", "syntax"),
    ] {
        let (stored, sound) = (postgres.data.join(name), rig.scratch.path().join(name));
        fs::write(&sound, fs::read(&stored).unwrap()).unwrap();
        let mut file = File::options().append(true).open(stored).unwrap();
        file.write_all(b"work_mem = 64 MB\n").and_then(|()| file.sync_all()).unwrap();
        rig.refuses("shop", complaint).await;
        overrides += &format!(" -c {setting}={}", sound.display());
    }
    postgres.sql("CREATE TABLE orders AS SELECT 'tea' AS item").await;
    postgres.stop().await;

    let postgres = rig.start(&format!("shop{overrides}")).await;
    assert_eq!(postgres.sql("TABLE orders").await, "tea");
    postgres.stop().await;
}

#[tokio::test]
async fn a_standby_whose_replay_keeps_failing_ends_and_one_without_reads_is_announced() {
    let rig = Rig::new(Site::new(1).await);
    let primary = rig.start("shop").await;
    rig.make_standby("standby", &primary).await;
    let mut standby = rig.start("standby").await;
    for restarts in 0.. {
        assert!(restarts < 20, "the standby restarts for ever");
        let replay = standby.sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'");
        signal(replay.await.parse().unwrap(), Signal::TERM);
        if !standby.restarts().await {
            break;
        }
    }
    standby.ends(Some(1), "PostgreSQL has failed").await;

    let mut standby = rig.shell().spawn("postgres standby -c hot_standby=off");
    next_line(&mut lines(standby.stdout.take()), "ready ").await;
    signal(standby.id().unwrap(), Signal::TERM);
    assert!(standby.wait().await.unwrap().success());
    primary.stop().await;
}

#[tokio::test]
async fn a_start_whose_settings_are_too_low_for_the_database_spares_the_running_server() {
    let rig = Rig::new(Site::new(1).await);
    let (logical, prepared) = ("-c wal_level=logical", "-c max_prepared_transactions=1");
    let postgres = rig.start(&format!("shop {logical} {prepared}")).await;
    rig.make_standby("standby", &postgres).await;
    let standby = rig.start(&format!("standby {prepared}")).await;
    let set_up = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')
        BEGIN; CREATE TABLE orders (); PREPARE TRANSACTION 'open'";
    postgres.sql(set_up).await;
    for (arguments, complaint) in [
        (format!("shop {logical}"), "may need max_prepared_transactions=1"),
        (format!("shop {prepared}"), "needs a higher wal_level"),
        (
            format!("shop {logical} {prepared} -c max_replication_slots=0"),
            "max_replication_slots=1",
        ),
        (format!("standby {prepared} -c max_connections=20"), "needs max_connections="),
    ] {
        rig.refuses(&arguments, complaint).await;
    }
    postgres.sql("COMMIT PREPARED 'open'\nCHECKPOINT").await;
    standby.stop().await;
    let successor = rig.start(&format!("shop {logical}")).await;
    postgres.ends(Some(1), "another primary").await;
    successor.stop().await;
}

#[tokio::test]
#[should_panic(expected = "no line starts with \"ready \"")]
async fn a_syntax_error_in_the_file_of_alter_system_can_be_overridden() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    fs::write(postgres.data.join("postgresql.auto.conf"), "work_mem = 64 MB\n").unwrap();
    postgres.stop().await;
    rig.start("shop -c config_file=/dev/null").await.stop().await;
}
