//! A compaction stays within its memory although its output or its table is far larger than its input.

use std::time::Duration;

use tidewell_engine::Config;
use tidewell_layer::{StratumKind, Table};
use tidewell_types::{Change, Entry, Lsn, PageNo, TenantSettings};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, read};
use crate::footprint::ALLOCATED_BYTES;
use crate::long_jobs::ask_to_compact;
use crate::model::{Changes, image};
use crate::server::{SECOND, Server, Setup, is_layer_write, settle, simulate};
use crate::timed_disk::TimedDisk;

const ADD: Change<Vec<u8>> = Change::Add { offset: 0, value: 1 };
const TENANTS: usize = 10;

/// A server of 500 MB whose allocations are all made by the test's thread.
fn small_server() -> Setup {
    let wrap_files = |files| TimedDisk::wrap(files, Duration::ZERO);
    let compaction_bytes = Config::for_memory(500_000_000, 2, 1).compaction_memory_bytes;
    let setup = Setup { wrap_files, ..Setup::manual() }.without_cache().without_disk();
    setup.with(|config| config.compaction_memory_bytes = compaction_bytes)
}

async fn create(server: &Server) -> Vec<Checked> {
    let mut tenants = Vec::new();
    for number in 0..TENANTS {
        tenants.push(Checked::create(server, &format!("t{number}")).await);
    }
    tenants
}

/// Commits noise to page 0, and then adds to it so many times. The additions compress to almost
/// nothing, and each is an entry, so a merge follows every 120 of them with a whole page.
async fn commit_additions(checked: &mut Checked, additions: usize) {
    let mut entries: Vec<Changes> = vec![vec![(PageNo(0), image(&mut checked.random))]];
    entries.resize(additions, vec![(PageNo(0), ADD)]);
    // An append with a drop is written through, which makes no cuts.
    entries.push(vec![(PageNo(1), Change::Drop { last_page: PageNo(1) })]);
    checked.append(entries).await;
}

#[test]
fn merges_that_multiply_their_small_inputs_stay_within_the_memory_for_compaction() {
    simulate(async {
        let server = Server::new(small_server());
        let mut tenants = create(&server).await;
        for checked in &mut tenants {
            commit_additions(checked, 240_000).await;
        }
        let uploads = server.bucket.hold(is_layer_write);
        let before = ALLOCATED_BYTES.get();
        server.host.pause_compaction(false);
        sleep(5 * SECOND).await;
        let taken = ALLOCATED_BYTES.get() - before;
        let budget = small_server().config.compaction_memory_bytes as i64;
        assert!(taken <= budget, "{taken} bytes are taken");

        uploads.release();
        settle().await;
        for checked in &tenants {
            let bytes: u64 = checked.tenant.layers().iter().map(|it| it.layer.bytes).sum();
            assert!(bytes > 15_000_000, "the chain was not cut: {bytes}");
            checked.check_at(Lsn(checked.tip().0 / 2)).await;
        }
    });
}

#[test]
fn images_that_multiply_their_small_inputs_stay_within_the_memory_for_compaction() {
    const PAGES: u64 = 14_000;
    simulate(async {
        let server = Server::new(small_server());
        let tenants = create(&server).await;
        // A block of deltas stores this once, and an image stores it for each page.
        let mut data = vec![0; 900];
        fastrand::Rng::with_seed(1).fill(&mut data);
        let patch = |page| (PageNo(page), Change::Patch { offset: 0, data: data.clone() });
        let mut encoded = Vec::new();
        Entry { lsn: Lsn(1), changes: (0..PAGES).map(patch).collect() }
            .encode(&mut encoded)
            .unwrap();
        for checked in &tenants {
            checked.tenant.append(Lsn(0), None, &encoded, WAIT).await.unwrap();
            checked.tenant.flush(None, WAIT).await.unwrap();
        }
        sleep(WAIT).await;
        let uploads = server.bucket.hold(is_layer_write);
        let before = ALLOCATED_BYTES.get();
        let jobs = Vec::from_iter(tenants.iter().map(ask_to_compact));
        sleep(5 * SECOND).await;
        let taken = ALLOCATED_BYTES.get() - before;
        let budget = small_server().config.compaction_memory_bytes as i64;
        assert!(taken <= budget, "{taken} bytes are taken");

        uploads.release();
        for (checked, job) in tenants.iter().zip(jobs) {
            job.await.unwrap();
            let pages = Vec::from_iter((0..PAGES).step_by(97).map(PageNo));
            let found = read(&checked.tenant, &pages, Lsn(1)).await.unwrap();
            assert!(found.iter().all(|page| page.starts_with(&data)));
        }
    });
}

#[test]
fn a_merge_of_inline_layers_that_outgrows_its_memory_loses_no_page() {
    simulate(async {
        let mut server = Server::new(Setup::roomy());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..400).await;
        checked.compact().await;
        // No memtable sees a long chain, so the merge cuts that of every page.
        for _ in 0..100 {
            checked.append(vec![(0..400).map(|page| (PageNo(page), ADD)).collect()]).await;
        }
        checked.flush().await;
        checked.reattach(&server).await;
        for _ in 0..32 {
            checked.append(vec![(0..400).map(|page| (PageNo(page), ADD)).collect()]).await;
            checked.flush().await;
        }
        settle().await;
        assert_eq!(server.metric("inline_merges_total"), 1);
        server.wipe();
        checked.reattach(&server).await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_slow_merge_of_inline_layers_loses_no_page_while_another_job_waits_for_its_turn() {
    simulate(async {
        let mut server = Server::new(Setup { compacts: true, ..small_server() });
        let mut others = Vec::new();
        for number in 0..40 {
            let mut other = Checked::create(&server, &format!("other{number}")).await;
            other.fill([0]).await;
            other.flush().await;
            others.push(other);
        }
        let _stuck = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("other"));
        let jobs = Vec::from_iter(others.iter().map(ask_to_compact));

        // The merge's output is hundreds of layers, and the first few are slow to upload.
        let mut checked = Checked::create(&server, "a").await;
        let settings = TenantSettings { layer_bytes: Some(8 << 10), ..TenantSettings::default() };
        for commit in 0..31 {
            checked.fill(commit * 15..commit * 15 + 15).await;
            checked.flush().await;
        }
        checked.tenant.configure(settings, None).await.unwrap();
        checked.touch([0]).await;
        let uploads = server.bucket.hold(|it| is_layer_write(it) && !it.key.contains("other"));
        checked.flush().await;
        sleep(6 * SECOND).await;
        uploads.release();
        settle().await;

        jobs.iter().for_each(|job| job.abort());
        server.wipe();
        checked.reattach(&server).await;
        checked.check_at(checked.tip()).await;
    });
}

/// The runs of each of its delta layers, as the store has them.
fn runs_of_deltas(server: &Server, checked: &Checked) -> Vec<usize> {
    let layers = checked.tenant.layers().into_iter().filter(|it| it.kind == StratumKind::Delta);
    let runs = layers.map(|report| {
        let (object, tail) =
            (server.bucket.object(&report.layer.key()).unwrap(), report.layer.tail());
        let bytes = &object[tail.start as usize..tail.end as usize];
        Table::decode(report.layer.id, tail.start, bytes).unwrap().runs()
    });
    runs.collect()
}

/// After a restart, the planner does not know how many runs the layers have.
#[test]
fn no_merge_brings_more_runs_of_one_page_together_than_a_table_may_have() {
    for restarts in [false, true] {
        simulate(async {
            let mut server = Server::new(Setup::manual());
            let mut checked = Checked::create(&server, "a").await;
            // Each drop of a page that has been changed is a base, and so opens a run.
            let pair = [ADD, Change::Drop { last_page: PageNo(0) }].map(|it| (PageNo(0), it));
            for _ in 0..6 {
                checked.append(vec![pair.iter().cycle().take(100_001).cloned().collect()]).await;
                if restarts {
                    server.restart().await;
                    checked.reattach(&server).await;
                }
                checked.compact().await;
            }
            let runs = runs_of_deltas(&server, &checked);
            assert!(runs.iter().all(|&runs| runs <= 1 << 18), "{runs:?}");

            // The history above those layers is still merged.
            for _ in 0..12 {
                checked.fill([1]).await;
                checked.compact().await;
            }
            assert!(runs_of_deltas(&server, &checked).len() <= runs.len() + 6);
            checked.check_history().await;
        });
    }
}
