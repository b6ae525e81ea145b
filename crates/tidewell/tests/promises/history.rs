//! The recorded-history check. `scripts/check-promises` runs it for longer, with a fresh seed.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;
use std::{env, fs};

use tempfile::TempDir;
use tidewell_check::{Door, Fact, Layout, Outcome, Promise, Record, judge, run, visit};
use tidewell_local::Node;
use tokio::process::Command;

use crate::rig::{Rig, TIDEWELL, eventually, scratch};

const SEED: u64 = 1;
const LENGTH: Duration = Duration::from_secs(15);

/// On a busy machine, a check's clients and relays can keep 9,000 sockets open. Several of them in one
/// process would use up its descriptors, and fail other tests. So the test `name` runs itself again
/// in a process of its own, and only there does this run `check`.
async fn in_own_process(name: &str, check: impl Future<Output = ()>) {
    const IS_CHILD: &str = "TIDEWELL_TEST_IS_CHILD";
    if env::var_os(IS_CHILD).is_some() {
        return check.await;
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", &format!("history::{name}"), "--nocapture"]).env(IS_CHILD, "1");
    let output = command.output().await.unwrap();
    let [out, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    println!("{out}{errors}");
    assert!(output.status.success() && out.contains("ok. 1 passed"), "the check failed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_clients_see_under_faults_keeps_every_promise() {
    in_own_process("what_clients_see_under_faults_keeps_every_promise", check(Layout::Lone)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn so_it_does_with_several_controllers_etcd_tokens_and_tls() {
    let name = "so_it_does_with_several_controllers_etcd_tokens_and_tls";
    in_own_process(name, check(Layout::Etcd)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_cluster_is_checked_by_its_address_alone() {
    let rig = Rig::start(2).await;
    let door = Door { url: rig.cluster.url(), ..Door::default() };
    let trouble = async {
        let has_tenants = async || !rig.client.list_tenants().await.unwrap().is_empty();
        eventually("the check has begun", has_tenants).await;
        rig.wipe(Node::Server(0)).await;
    };
    let (outcome, ()) = tokio::join!(visit(door, SEED, LENGTH / 3), trouble);
    assert_kept(outcome.unwrap(), scratch());
    assert_eq!(rig.client.list_tenants().await.unwrap(), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_process_that_cannot_be_started_again_ends_the_check() {
    let dir = scratch();
    let once = dir.path().join("once");
    let script = format!(
        "#!/bin/sh\nmkdir \"$0-$(echo \"$@\" | cksum)\" || exit 1\nexec '{TIDEWELL}' \"$@\"\n"
    );
    fs::write(&once, script).unwrap();
    fs::set_permissions(&once, fs::Permissions::from_mode(0o755)).unwrap();
    let outcome = run(&once, dir.path(), Layout::Lone, SEED, Duration::from_secs(3600)).await;
    let verdict = outcome.unwrap().verdict;
    assert!(verdict.violations.iter().any(|it| it.evidence.contains("abandoned")), "{verdict}");
}

async fn check(layout: Layout) {
    let dir = scratch();
    let outcome = run(TIDEWELL.as_ref(), dir.path(), layout, SEED, LENGTH).await.unwrap();
    assert_kept(outcome, dir);
}

/// A run that tried too little has violations too.
fn assert_kept(outcome: Outcome, dir: TempDir) {
    println!("{}", outcome.verdict);
    if !outcome.verdict.violations.is_empty() {
        outcome.write_evidence(dir.path()).unwrap();
        panic!("a promise was broken; the evidence is in {}", dir.keep().display());
    }
    assert_one_wrong_page_is_found(outcome.record);
}

/// Shows on this very record that the judge was looking.
fn assert_one_wrong_page_is_found(mut record: Record) {
    let (name, mut tenant) = record.tenants.pop_first().unwrap();
    let page = tenant.events.iter_mut().rev().find_map(|event| match &mut event.fact {
        Fact::Pages { pages, .. } => pages.first_mut(),
        _ => None,
    });
    page.unwrap().1 ^= 1;
    let verdict = judge(&Record { tenants: [(name, tenant)].into(), ..record });
    let broken: Vec<_> = verdict.violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(broken, [Promise::ExactReads]);
}
