//! Appends and cuts are admitted at what they take, and even the largest append gets its turn.

use std::pin::pin;
use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use futures::poll;
use tidewell_engine::Config;
use tidewell_index::testing::Faults;
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PageNo};
use tokio::time::{advance, sleep};

use crate::checked::{Checked, WAIT, refusal};
use crate::model::Changes;
use crate::server::{HOUR, SECOND, Server, Setup, is_layer_read, is_layer_write, simulate};

const MB: u64 = 1 << 20;
/// An append of this many records, each of a page far from the others, takes 4 MB as a memtable.
const RECORDS: u64 = 10_000;

/// Never flushes by age within a test.
fn patient() -> Setup {
    Setup::manual().without_disk().with(|config| config.max_undurable_age = 1_000_000 * HOUR)
}

fn server_with_log_memory(bytes: u64) -> Server {
    Server::new(patient().with(|config| config.log_memory_bytes = bytes))
}

/// One entry of one-byte patches, which are dealt to so many scattered `pages` in turn, from page 0 on.
fn tiny_patches(records: u64, pages: u64) -> Vec<Changes> {
    let page =
        |at: u64| PageNo(Rng::with_seed(at % pages).u64(..) * u64::from(!at.is_multiple_of(pages)));
    let patch =
        |at: u64| Change::Patch { offset: (at / pages % 8000) as u16, data: vec![at as u8 | 1] };
    vec![(0..records).map(|at| (page(at), patch(at))).collect()]
}

async fn create_many(server: &Server, count: usize) -> Vec<Checked> {
    let create = async |number| Checked::create(server, &format!("t{number}")).await;
    join_all((0..count).map(create)).await
}

/// Runs `work`, and returns the most memory that the log took between any two of its turns.
async fn peak_log_memory(server: &Server, work: impl Future) -> u64 {
    let (mut work, mut peak) = (pin!(work), 0);
    loop {
        let polled = poll!(&mut work);
        peak = peak.max(server.host.usage().log_memory_bytes);
        if polled.is_ready() {
            return peak;
        }
        // This yields, and keeps the clock going although a task is always ready.
        advance(Duration::from_millis(1)).await;
    }
}

#[test]
fn tiny_records_take_about_fifty_bytes_each_unless_their_pages_have_very_few() {
    const RECORDS: u64 = 77_000;
    let most_bytes = [(1, 450), (2, 225), (4, 115), (8, 60), (16, 55), (256, 55), (RECORDS, 55)];
    for (records_a_page, most_bytes) in most_bytes {
        simulate(async {
            let server = Server::new(patient());
            let mut checked = Checked::create(&server, "a").await;
            checked.append(tiny_patches(RECORDS, RECORDS / records_a_page)).await;
            let cut_bytes = server.metric("inline_images_total") * 8192;
            let bytes = server.host.usage().log_memory_bytes.saturating_sub(cut_bytes) / RECORDS;
            assert!(bytes <= most_bytes, "{bytes} bytes with {records_a_page} records a page");
            checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        });
    }
}

#[test]
fn a_small_server_takes_a_large_append_to_random_pages_of_a_dense_tenant_into_memory() {
    simulate(async {
        let config = Config::for_memory(500_000_000, 2, 1);
        let server = Server::new(Setup { config, ..patient() });
        let mut checked = Checked::create(&server, "a").await;
        let _outage = server.bucket.hold(is_layer_write);
        let pages = Vec::from_iter((0..250_000).map(|_| checked.random.u64(..20_000)));
        let entries = checked.deltas(pages);
        checked.try_append(entries, Duration::ZERO).await.unwrap();
    });
}

#[test]
fn large_appends_that_arrive_together_pass_the_memory_for_log_only_one_at_a_time() {
    simulate(async {
        let server = server_with_log_memory(2 * MB);
        let mut tenants = create_many(&server, 6).await;
        let life = async |checked: &mut Checked| {
            checked.append(tiny_patches(RECORDS, RECORDS)).await;
            checked.flush().await;
            checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        };
        let peak = peak_log_memory(&server, join_all(tenants.iter_mut().map(life))).await;
        // One memtable takes 4 MB. Its layers would take 2 MB more if they were kept.
        assert!(peak <= 5 * MB, "{peak} bytes");
    });
}

#[test]
fn large_flushes_that_begin_together_pass_the_memory_for_log_by_only_one_copy() {
    const LIMIT: u64 = 320 * MB;
    simulate(async {
        let server = Server::new(patient().with(|config| {
            (config.log_memory_bytes, config.concurrent_flushes) = (LIMIT, 8);
        }));
        let mut tenants = create_many(&server, 8).await;
        let outage = server.bucket.hold(is_layer_write);
        // The pages do not compress. The second round's copies take 17 MB each, and only three fit.
        for pages in [1800, 2100] {
            for checked in &mut tenants {
                for first in (0..pages).step_by(100) {
                    checked.fill(first..first + 100).await;
                }
            }
            let flushes = join_all(tenants.iter().map(|it| it.tenant.flush(None, 10 * SECOND)));
            let peak = peak_log_memory(&server, flushes).await;
            assert!(peak <= LIMIT + 32 * MB, "{} MB", peak / MB);
        }
        assert_eq!(server.metric("flushes_total"), 16);
        outage.release();
        for checked in &tenants {
            checked.flush().await;
            checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        }
    });
}

#[test]
fn small_appends_go_on_beside_one_that_does_not_fit_in_the_memory_for_log() {
    simulate(async {
        let server = server_with_log_memory(MB / 2);
        let [large, small] = &mut create_many(&server, 2).await[..] else { unreachable!() };
        let outage = server.bucket.hold(is_layer_write);
        let meanwhile = async {
            for _ in 0..1000 {
                let entries = small.deltas([0]);
                small.try_append(entries, Duration::ZERO).await.unwrap();
                advance(Duration::from_millis(1)).await;
            }
            outage.caught(1).await;
            outage.release();
        };
        tokio::join!(large.append(tiny_patches(RECORDS, RECORDS)), meanwhile);
        large.try_check(PageNo(0), large.tip()).await.unwrap();
        small.check_history().await;
    });
}

/// Writes one large append through at a time, and each for about a quarter of a second.
fn contended_server() -> Server {
    let setup = Setup { faults: Faults { latency: SECOND / 4, ..Faults::default() }, ..patient() };
    Server::new(setup.with(|it| (it.log_memory_bytes, it.write_through_memory_bytes) = (MB / 8, 1)))
}

#[test]
fn a_large_append_that_never_waits_is_not_passed_for_ever_by_those_that_do() {
    simulate(async {
        let server = contended_server();
        let mut tenants = create_many(&server, 4).await;
        let (hasty, patient) = tenants.split_first_mut().unwrap();
        let flood = async |checked: &mut Checked| loop {
            checked.append(tiny_patches(5000, 5000)).await;
        };
        let retry = async {
            for _ in 0..20 {
                sleep(SECOND).await;
                let entries =
                    vec![Entry { lsn: Lsn(1), changes: tiny_patches(5000, 5000).remove(0) }];
                let code = refusal(hasty.try_append_at(entries, Duration::ZERO).await);
                if hasty.tenant.progress().durable.lsn == Lsn(1) {
                    return;
                }
                assert!(matches!(code, ErrorCode::Overloaded | ErrorCode::Unavailable));
            }
            panic!("it never gets its turn");
        };
        tokio::select! {
            _ = join_all(patient.iter_mut().map(flood)) => unreachable!(),
            () = retry => {}
        }
    });
}

#[test]
fn a_large_append_that_is_slow_to_be_sent_again_is_not_passed_for_ever() {
    simulate(async {
        let server = contended_server();
        let mut tenants = create_many(&server, 41).await;
        let (slow, fast) = tenants.split_first_mut().unwrap();
        let flood = async |checked: &mut Checked| loop {
            checked.append(tiny_patches(5000, 5000)).await;
        };
        let retry = async {
            for _ in 0..5 {
                sleep(10 * SECOND).await;
                match slow.try_append(tiny_patches(5000, 5000), 2 * SECOND).await {
                    Ok(()) => return,
                    Err(error) => assert_eq!(error.code, ErrorCode::Overloaded),
                }
            }
            panic!("it never gets its turn");
        };
        tokio::select! {
            _ = join_all(fast.iter_mut().map(flood)) => unreachable!(),
            () = retry => {}
        }
    });
}

#[test]
fn a_large_append_that_lacked_room_only_for_a_while_does_not_wait_out_an_outage() {
    simulate(async {
        let server = server_with_log_memory(13 * MB);
        let [checked, other] = &mut create_many(&server, 2).await[..] else { unreachable!() };
        let _outage = server.bucket.hold(is_layer_write);
        let changes = tiny_patches(RECORDS, RECORDS).remove(0);
        let entries = vec![Entry { lsn: Lsn(1), changes }];
        let mut first = 0;
        while let entries = other.images(first..first + 20)
            && other.try_append(entries, SECOND).await.is_ok()
        {
            first += 20;
        }
        let refused = checked.try_append_at(entries.clone(), 20 * SECOND).await;
        assert_eq!(refusal(refused), ErrorCode::Overloaded);
        server.host.detach(&other.tenant.namespace().tenant, other.tenant.generation()).await;
        // The old attachment keeps its memtable for as long as it has a handle.
        *other = checked.reader();
        checked.try_append_at(entries, 2 * SECOND).await.expect("it waits for the store");
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
    });
}

#[test]
fn a_large_append_gets_in_although_other_tenants_keep_the_process_nearly_full() {
    simulate(async {
        let server = server_with_log_memory(MB);
        let mut checked = Checked::create(&server, "a").await;
        server.host.fit_process(463_500_000, 437_000_000);
        let outcome = checked.try_append(tiny_patches(RECORDS, RECORDS), WAIT).await;
        outcome.expect("a valid append is never taken");
        assert_eq!(server.host.usage().log_memory_bytes, 0);
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
    });
}

#[test]
fn copies_of_a_large_append_take_the_memory_of_one_and_end_as_conflicts() {
    simulate(async {
        let server = server_with_log_memory(2 * MB);
        let tenant = Checked::create(&server, "a").await.tenant;
        let (changes, mut encoded) = (tiny_patches(RECORDS, RECORDS).remove(0), Vec::new());
        Entry { lsn: Lsn(1), changes }.encode(&mut encoded).unwrap();
        let copies = async {
            let answers =
                join_all((0..5).map(|_| tenant.append(Lsn(0), None, &encoded, WAIT))).await;
            let codes = answers.into_iter().filter_map(|it| Some(it.err()?.code));
            assert_eq!(Vec::from_iter(codes), [ErrorCode::Conflict; 4]);
        };
        assert!(peak_log_memory(&server, copies).await <= 9 * MB);
        assert_eq!(server.host.usage().undurable_bytes, 0);
        assert_eq!(tenant.progress().durable.lsn, Lsn(1));
    });
}

#[test]
fn appends_that_arrive_together_keep_undurable_log_within_its_limit() {
    for pages in [20, 40] {
        simulate(async {
            let server = Server::new(patient().with(|config| config.max_undurable_bytes = MB));
            let mut tenants = create_many(&server, 12).await;
            let outage = server.bucket.hold(is_layer_write);
            let append = async |checked: &mut Checked, wait| {
                let entries = checked.images(0..pages);
                checked.try_append(entries, wait).await.is_ok()
            };
            let taken = join_all(tenants.iter_mut().map(|it| append(it, SECOND))).await;
            assert!(taken.contains(&true) && server.host.usage().undurable_bytes <= MB);
            outage.release();
            assert_eq!(join_all(tenants.iter_mut().map(|it| append(it, WAIT))).await, [true; 12]);
        });
    }
}

#[test]
fn an_append_of_nearly_all_the_undurable_log_has_room_made_for_it() {
    simulate(async {
        let server = Server::new(patient().with(|config| config.max_undurable_bytes = MB));
        let mut tenants = create_many(&server, 5).await;
        let (large, small) = tenants.split_first_mut().unwrap();
        // Together they have less than the half at which log is flushed.
        for checked in small {
            checked.fill(0..12).await;
        }
        let outage = server.bucket.hold(|request| request.is_write());
        let entries = large.images(0..110);
        assert_eq!(refusal(large.try_append(entries, SECOND).await), ErrorCode::Overloaded);
        outage.release();
        large.fill(0..110).await;
        assert!(server.host.usage().undurable_bytes <= MB);
    });
}

#[test]
fn an_append_that_is_larger_than_the_limit_keeps_undurable_log_within_it() {
    simulate(async {
        let server = Server::new(patient().with(|config| config.max_undurable_bytes = MB));
        Checked::create(&server, "a").await.fill(0..150).await;
        let bytes = server.host.usage().undurable_bytes;
        assert!(bytes <= MB, "undurable log passed its limit: {bytes} bytes");
    });
}

/// Gives each tenant so many saved `pages` whose next record causes a cut.
async fn bring_to_the_brink_of_cuts(tenants: &mut [Checked], pages: u64) {
    let add = |at| vec![(PageNo(at % pages), Change::Add { offset: 0, value: 1 })];
    for checked in tenants {
        checked.fill(0..pages).await;
        checked.flush().await;
        checked.append((0..111 * pages).map(add).collect()).await;
        checked.flush().await;
        checked.tenant.evict().await;
    }
}

#[test]
fn the_cuts_of_many_tenants_at_once_stay_within_the_memory_for_log() {
    simulate(async {
        const LIMIT: u64 = 20 * MB;
        let server = server_with_log_memory(LIMIT);
        let mut tenants = create_many(&server, 16).await;
        bring_to_the_brink_of_cuts(&mut tenants, 300).await;
        // The cuts wait for their bases, so all the appends are in before the first cut is made.
        let (bases, outage) =
            (server.bucket.hold(is_layer_read), server.bucket.hold(is_layer_write));
        join_all(tenants.iter_mut().map(|checked| checked.touch(0..300))).await;
        bases.release();
        sleep(10 * SECOND).await;
        let bytes = server.host.usage().log_memory_bytes;
        assert!((LIMIT / 2..=LIMIT).contains(&bytes), "{bytes} bytes");
        outage.release();
        for checked in &tenants {
            checked.check_at(checked.tip()).await;
        }
    });
}
