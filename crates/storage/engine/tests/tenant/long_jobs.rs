//! A compaction that is long, slow or stuck holds back nobody's log, and loses no work to the store.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_index::testing::{Faults, Hold, Logged};
use tidewell_layer::StratumKind;
use tidewell_types::{Change, ErrorCode, PAGE_BYTES, PageNo, TenantSettings};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::checked::{Checked, WAIT, refusal};
use crate::compaction::depth;
use crate::server::{
    HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, is_layer_write, settle, simulate,
};

/// A layer has two pages, and every read goes to the store. Two jobs can run at once.
pub fn cold() -> Setup {
    let setup = Setup::manual().layers_of(16 << 10).without_cache().without_disk();
    setup.with(|config| config.compaction_memory_bytes = 2)
}

pub fn delay_requests(server: &Server, millis: u64) {
    let latency = Duration::from_millis(millis);
    server.bucket.set_faults(Faults { latency, ..Faults::default() });
}

/// Flushes `flushes` deltas of `pages` whole pages each.
pub async fn pile_up(checked: &mut Checked, flushes: u64, pages: u64) {
    for _ in 0..flushes {
        checked.fill(0..pages).await;
        checked.flush().await;
    }
}

/// Flushes a page a second, which compaction can keep up with. No append may be held or delayed.
async fn write_unhindered(checked: &mut Checked, flushes: u64) {
    for flush in 0..flushes {
        assert_eq!(checked.tenant.throttled_by(), None, "at flush {flush}");
        checked.fill([1 << 20]).await;
        checked.flush().await;
        sleep(SECOND).await;
    }
}

/// The keys of the layers that it has now.
pub fn keys(checked: &Checked) -> BTreeSet<String> {
    checked.tenant.layers().iter().map(|report| report.layer.key()).collect()
}

pub fn reads_of(keys: BTreeSet<String>) -> impl Fn(&Logged) -> bool + Send + Sync {
    move |request| is_layer_read(request) && keys.contains(&request.key)
}

pub fn ask_to_compact(checked: &Checked) -> JoinHandle<()> {
    let tenant = checked.tenant.clone();
    tokio::spawn(async move { tenant.compact(WAIT).await.unwrap() })
}

/// Lets the tenant's next job start, and holds it at its first upload.
async fn stall_next_job(server: &Server) -> Hold {
    let upload = server.hold_next_upload();
    server.host.pause_compaction(false);
    upload.caught(1).await;
    upload
}

pub async fn assert_all_is_exact(server: &Server, tenants: &[Checked]) {
    server.assert_bucket_is_tidy().await;
    for checked in tenants {
        checked.tenant.evict().await;
        checked.check_history().await;
    }
}

#[test]
fn a_long_job_waits_out_every_outage_and_writes_each_layer_once() {
    for outage in [SECOND, 10 * MINUTE] {
        simulate(async {
            let server = Server::new(cold());
            let mut checked = Checked::create(&server, "a").await;
            pile_up(&mut checked, 6, 40).await;
            delay_requests(&server, 100);
            server.bucket.take_log();
            server.host.pause_compaction(false);
            for round in 0..100 {
                sleep(3 * SECOND).await;
                server.bucket.set_down(true);
                sleep(if round < 8 { outage } else { SECOND }).await;
                server.bucket.set_down(false);
            }
            assert_eq!(depth(&checked), 0);
            let writes = server.bucket.take_log().into_iter().filter(is_layer_write);
            let written = BTreeSet::from_iter(writes.map(|request| request.key));
            assert!(written.is_subset(&keys(&checked)), "work was thrown away");
            assert_all_is_exact(&server, &[checked]).await;
        });
    }
}

#[test]
fn a_long_job_keeps_its_work_while_one_of_its_inputs_is_refused_for_a_while() {
    for is_asked_for in [false, true] {
        simulate(async {
            let server = Server::new(cold());
            let mut checked = Checked::create(&server, "a").await;
            pile_up(&mut checked, 6, 100).await;
            checked.tenant.evict().await;
            let index = checked.tenant.index();
            let last = index.map().iter().next().unwrap().layer_for(PageNo(99));
            let refused = server.bucket.refuse(reads_of([last.key()].into()));
            delay_requests(&server, 200);
            server.bucket.take_log();
            let asked = is_asked_for.then(|| ask_to_compact(&checked));
            server.host.pause_compaction(is_asked_for);
            refused.caught(1).await;
            sleep(30 * SECOND).await;
            drop(refused);
            sleep(MINUTE).await;
            assert_eq!(depth(&checked), 0);
            assert!(join_all(asked).await.iter().all(Result::is_ok));
            let writes = server.bucket.take_log().into_iter().filter(is_layer_write);
            assert!(writes.count() <= 60, "the job began again");
            assert_all_is_exact(&server, &[checked]).await;
        });
    }
}

#[test]
fn compaction_goes_on_above_a_layer_that_the_store_refuses_and_returns_to_it_later() {
    for deltas in [1, 60] {
        simulate(async {
            let server = Server::new(cold());
            let mut checked = Checked::create(&server, "a").await;
            pile_up(&mut checked, deltas, 1).await;
            let refused = server.bucket.refuse(reads_of(keys(&checked)));
            let began = Instant::now();
            assert_eq!(refusal(checked.tenant.compact(WAIT).await), ErrorCode::Unavailable);
            assert!(began.elapsed() < 5 * SECOND, "an operator was kept waiting");

            server.host.pause_compaction(false);
            sleep(20 * SECOND).await;
            write_unhindered(&mut checked, 100).await;
            drop(refused);
            sleep(HOUR).await;
            assert!(depth(&checked) < 6);
            assert_all_is_exact(&server, &[checked]).await;
        });
    }
}

#[test]
fn a_merge_above_many_layers_that_are_only_in_the_store_holds_no_log_back() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 2000).await;
        checked.compact().await;
        delay_requests(&server, 100);
        server.host.pause_compaction(false);
        for flush in 0..90 {
            assert_eq!(checked.tenant.throttled_by(), None, "at flush {flush}");
            checked.touch((flush % 8..2000).step_by(8)).await;
            checked.flush().await;
            sleep(SECOND / 2).await;
        }
        delay_requests(&server, 0);
        checked.tenant.evict().await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn flushes_are_merged_beside_a_compaction_that_was_asked_for() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 40).await;
        server.host.pause_compaction(false);
        let (upload, tip) = (server.hold_next_upload(), checked.tip());
        let asked = ask_to_compact(&checked);
        upload.caught(1).await;
        write_unhindered(&mut checked, 100).await;
        drop(upload);
        asked.await.unwrap();
        assert!(checked.tenant.index().map().iter().any(|it| (it.start(), it.end()) == (tip, tip)));
        assert_all_is_exact(&server, &[checked]).await;
    });
}

/// The third tenant's jobs need one of the two places, and the others' jobs outlast the test.
async fn assert_a_third_tenant_is_unhindered(are_stuck: bool, long_jobs: usize) {
    let server = Server::new(cold());
    let mut tenants = Vec::new();
    for number in 0..long_jobs {
        tenants.push(Checked::create(&server, &format!("large{number}")).await);
        pile_up(&mut tenants[number], 1, if are_stuck { 8 } else { 2000 }).await;
    }
    let uploads =
        server.bucket.hold(move |it| are_stuck && is_layer_write(it) && it.key.contains("/large"));
    delay_requests(&server, 100);
    server.host.pause_compaction(false);
    let asked = Vec::from_iter(tenants.iter().map(ask_to_compact));
    let mut third = Checked::create(&server, "third").await;
    write_unhindered(&mut third, if are_stuck { 400 } else { 80 }).await;
    assert!(!asked.iter().any(JoinHandle::is_finished));

    drop(uploads);
    delay_requests(&server, 0);
    let ended = timeout(MINUTE, join_all(asked)).await.expect("a job stayed stuck");
    assert!(ended.iter().all(Result::is_ok) && tenants.iter().all(|it| depth(it) == 0));
    tenants.push(third);
    assert_all_is_exact(&server, &tenants).await;
}

#[test]
fn other_tenants_long_jobs_do_not_stop_a_tenants_compaction() {
    simulate(assert_a_third_tenant_is_unhindered(false, 2));
}

/// All the images of such a tenant fit one layer, so its job never comes to the end of one.
#[test]
fn other_tenants_jobs_that_read_much_and_write_little_do_not_stop_a_tenants_compaction() {
    simulate(async {
        let server = Server::new(cold().layers_of(64 << 20));
        let mut tenants = Vec::new();
        for name in ["a", "b", "third"] {
            tenants.push(Checked::create(&server, name).await);
        }
        for checked in &mut tenants[..2] {
            let settings = |layer_bytes| TenantSettings { layer_bytes, ..Default::default() };
            checked.tenant.configure(settings(Some(1)), None).await.unwrap();
            pile_up(checked, 1, 600).await;
            checked.tenant.configure(settings(None), None).await.unwrap();
        }
        delay_requests(&server, 200);
        let asked = Vec::from_iter(tenants[..2].iter().map(ask_to_compact));
        sleep(SECOND).await;
        tenants[2].fill([0]).await;
        timeout(20 * SECOND, tenants[2].compact()).await.expect("it got no turn");
        assert!(!asked.iter().any(JoinHandle::is_finished));
        assert!(join_all(asked).await.iter().all(Result::is_ok));
        assert_all_is_exact(&server, &tenants).await;
    });
}

#[test]
fn other_tenants_stuck_jobs_do_not_stop_a_tenants_compaction() {
    for stuck_jobs in [2, 5] {
        simulate(assert_a_third_tenant_is_unhindered(true, stuck_jobs));
    }
}

#[test]
fn jobs_on_a_store_so_slow_that_they_seem_stuck_all_come_to_an_end() {
    simulate(async {
        let server = Server::new(cold());
        let mut tenants = Vec::new();
        for number in 0..4 {
            tenants.push(Checked::create(&server, &format!("t{number}")).await);
            pile_up(&mut tenants[number], 6, 4).await;
        }
        delay_requests(&server, 14_000);
        server.host.pause_compaction(false);
        sleep(2 * HOUR).await;
        assert!(tenants.iter().all(|it| depth(it) == 0));
        assert_all_is_exact(&server, &tenants).await;
    });
}

#[test]
fn merges_beside_a_long_job_go_on_after_one_of_them_has_failed() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 6, 20).await;
        let (upload, old) = (stall_next_job(&server).await, keys(&checked));
        pile_up(&mut checked, 1, 1).await;
        let key = keys(&checked).difference(&old).next().unwrap().clone();
        let whole = server.bucket.object(&key).unwrap();
        server.bucket.lose(&key);
        write_unhindered(&mut checked, 100).await;
        assert!(depth(&checked) < 36);
        server.bucket.plant(&key, whole);
        drop(upload);
        sleep(HOUR).await;
        checked.check_history().await;
    });
}

#[test]
fn flushes_are_merged_beside_a_long_merge_that_runs_beside_a_long_job() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 6, 20).await;
        let images = stall_next_job(&server).await;
        pile_up(&mut checked, 17, 40).await;
        server.host.pause_compaction(true);
        pile_up(&mut checked, 1, 40).await;
        // Its first input is read as soon as it is planned.
        let old = keys(&checked);
        let merge = server.bucket.hold(reads_of(old));
        server.host.pause_compaction(false);
        merge.caught(1).await;
        write_unhindered(&mut checked, 100).await;
        drop((images, merge));
        sleep(HOUR).await;
        assert!(depth(&checked) < 24);
        assert_all_is_exact(&server, &[checked]).await;
    });
}

#[test]
fn the_deltas_that_have_piled_up_before_a_long_job_do_not_hold_the_log_back_for_its_length() {
    simulate(async {
        let server = Server::new(cold());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 1000).await;
        pile_up(&mut checked, 59, 1).await;
        delay_requests(&server, 100);
        server.host.pause_compaction(false);
        sleep(20 * SECOND).await;
        write_unhindered(&mut checked, 20).await;
        let layers = checked.tenant.layers();
        assert!(layers.iter().all(|it| it.kind == StratumKind::Delta), "the job was not long");
    });
}

/// Several tenants' merges and images take turns, while uploads stall and parts are lost.
#[test]
fn jobs_are_exact_wherever_their_turns_end() {
    for seed in 0..24 {
        simulate(async {
            let mut random = Rng::with_seed(seed);
            let setup = cold().layers_of(random.choice([1, 4 << 10, 30 << 10]).unwrap());
            let server = Server::new(Setup { part_bytes: 8 << 10, ..setup });
            let mut tenants = Vec::new();
            for number in 0..4 {
                let mut checked = Checked::create(&server, &format!("t{number}")).await;
                let layer_bytes = random.choice([None, Some(1), Some(60 << 10)]).unwrap();
                let settings = TenantSettings { layer_bytes, ..TenantSettings::default() };
                checked.tenant.configure(settings, None).await.unwrap();
                checked.fill((0..40).chain([u64::MAX])).await;
                checked.compact().await;
                tenants.push(checked);
            }
            for _ in 0..3 {
                server.host.pause_compaction(true);
                delay_requests(&server, 0);
                for checked in &mut tenants {
                    flush_at_random(checked, &mut random).await;
                }
                delay_requests(&server, random.u64(100..1500));
                server.host.pause_compaction(false);
                for _ in 0..10 {
                    sleep(Duration::from_millis(random.u64(..6000))).await;
                    let _upload = random.bool().then(|| server.hold_next_upload());
                    sleep(random.u32(..20) * SECOND).await;
                    server.bucket.lose_uploads();
                }
                delay_requests(&server, 0);
                settle().await;
            }
            sleep(5 * MINUTE).await;
            assert!(tenants.iter().all(|it| depth(it) < 18));
            assert_all_is_exact(&server, &tenants).await;
        });
    }
}

/// Changes some stretches of pages and leaves others alone, so that images share some layers.
pub async fn flush_at_random(checked: &mut Checked, random: &mut Rng) {
    let pages = Vec::from_iter((0..3).flat_map(|_| {
        let first = random.u64(..44);
        first..first + random.u64(1..8)
    }));
    let is_due_for_images = random.bool();
    for _ in 0..6 {
        let mut some = || Vec::from_iter(pages.iter().copied().filter(|_| random.u8(..3) == 0));
        let zeros = |page| vec![(PageNo(page), Change::Image { data: vec![0; PAGE_BYTES] })];
        let mut entries = checked.deltas(some().into_iter().chain([pages[0]; 25]));
        if is_due_for_images {
            entries.extend(checked.images(some()));
            entries.extend(some().into_iter().map(zeros));
        }
        checked.append(entries).await;
        checked.flush().await;
    }
}
