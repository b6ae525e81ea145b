//! One database through large commits, drops, restores and branches whose parents are purged, while its
//! server crashes and the store fails. A plain database gets the same statements.

use std::time::Duration;

use tidewell_emulator::Faults;
use tidewell_local::Node;
use tidewell_protocol::http::Point;
use tidewell_types::{Lsn, TenantName};
use tokio::time::{Instant, sleep};

use crate::bank::setting;
use crate::rig::{Rig, eventually};
use crate::shell::Shell;

#[derive(Clone, Copy, Debug)]
enum Step {
    Update,
    /// Over 64 MiB, so in parts.
    Import,
    /// Makes the file shorter by an import.
    Drop,
    Restore,
    BranchAndPurge,
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_equals_a_plain_one_through_branches_restores_and_drops_under_faults() {
    use Step::*;
    let (seed, least) =
        (setting("CHECK_SEED", 1), Duration::from_secs(setting("CHECK_SECONDS", 0)));
    let (mut random, start) = (fastrand::Rng::with_seed(seed), Instant::now());
    let rig = Rig::for_sqlite(1).await;
    let mut name: TenantName = "db0".parse().unwrap();
    let (mut shell, mut plain) = (rig.open("db0").await, Shell::start(""));
    let schema = "PRAGMA auto_vacuum=FULL; \
        CREATE TABLE t AS SELECT value AS n, printf('%99d', value) FROM generate_series(1, 9999);";
    tokio::join!(shell.ok(schema), plain.ok(schema));
    let mut history = vec![(schema.to_string(), Lsn(200))];
    rig.store()
        .set_faults(&Faults { put_error: 0.05, get_error: 0.05, ..Faults::default() })
        .await
        .unwrap();

    let mut steps = Vec::new();
    for number in 1.. {
        if steps.is_empty() && (number == 1 || start.elapsed() < least) {
            steps = vec![Drop, Import, Drop, Import];
            for step in [Update, Restore, BranchAndPurge].repeat(2) {
                steps.insert(random.usize(..=steps.len()), step);
            }
        }
        let Some(step) = steps.pop() else { break };
        let statement = match step {
            Update => Some(format!("UPDATE t SET n = n + {number} WHERE n % 7 = 0;")),
            Import => Some(format!(
                "BEGIN; DROP TABLE IF EXISTS large; CREATE TABLE large AS \
                 SELECT printf('%7000d', value * {number}) FROM generate_series(1, 8500); COMMIT;"
            )),
            Drop => Some("DROP TABLE IF EXISTS large;".into()),
            Restore | BranchAndPurge => None,
        };
        let delay = Duration::from_millis(random.u64(..1000) >> random.u8(..6));
        let crash = async {
            sleep(delay).await;
            rig.wipe(Node::Server(0)).await;
        };
        if let Some(statement) = statement {
            tokio::join!(shell.ok(&statement), plain.ok(&statement), crash);
            history.push((statement, Lsn(shell.number("PRAGMA tidewell_lsn;").await)));
        } else {
            history.truncate(history.len().saturating_sub(random.usize(..3)).max(1));
            let point = Point::Lsn(history[history.len() - 1].1);
            let incarnation = async |name: &TenantName| {
                rig.new_client().tenant(name).state().await.unwrap().incarnation
            };
            let before = incarnation(&name).await;
            let go_back = async {
                if let Restore = step {
                    // The crash may take the answer, but the restore must have been made.
                    if let Err(error) = rig.client.restore_tenant_to(&name, point).await {
                        assert!(error.message.contains("has probably been made"), "{error}");
                        assert_ne!(incarnation(&name).await, before);
                    }
                    return;
                }
                let parent = std::mem::replace(&mut name, format!("db{number}").parse().unwrap());
                rig.client.branch_tenant(&parent, &name, point, None).await.unwrap();
                rig.client.purge_tenant(&parent).await.unwrap();
            };
            tokio::join!(go_back, crash);
            (shell, plain) = (rig.open(name.as_str()).await, Shell::start(""));
            for (statement, _) in &history {
                plain.ok(statement).await;
            }
        }
        let mut fresh = rig.open(name.as_str()).await;
        let (own, others, expected) = tokio::join!(
            shell.checked_contents(),
            fresh.checked_contents(),
            plain.checked_contents()
        );
        assert_eq!([&own, &others], [&expected; 2], "seed {seed}, step {number}: {step:?}");
    }

    rig.client.purge_tenant(&name).await.unwrap();
    let has_no_layer = async || rig.store().list("objects/").await.unwrap().is_empty();
    eventually("no layer is left", has_no_layer).await;
}
