//! Jobs that take turns all come to an end, and are exact whatever happens between their turns.

use std::time::Duration;

use fastrand::Rng;
use tidewell_index::testing::Kind;
use tidewell_types::{Lsn, TenantSettings};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::checked::{Checked, WAIT};
use crate::compaction::depth;
use crate::long_jobs::{
    ask_to_compact, assert_all_is_exact, cold, delay_requests, flush_at_random, keys, pile_up,
    reads_of,
};
use crate::server::{HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, simulate, simulate_for};

async fn create_all(server: &Server, names: &[&str]) -> Vec<Checked> {
    let mut tenants = Vec::new();
    for name in names {
        tenants.push(Checked::create(server, name).await);
    }
    tenants
}

#[test]
fn jobs_whose_inputs_take_a_whole_turn_to_open_do_more_than_a_page_in_each_turn() {
    for layer_bytes in [64 << 20, 1] {
        simulate(async {
            let server = Server::new(cold().layers_of(64 << 20));
            let mut tenants = create_all(&server, &["a", "b", "c"]).await;
            for checked in &mut tenants {
                for _ in 0..128 {
                    checked.touch(0..40).await;
                    checked.flush().await;
                }
                let settings =
                    TenantSettings { layer_bytes: Some(layer_bytes), ..Default::default() };
                checked.tenant.configure(settings, None).await.unwrap();
            }
            delay_requests(&server, 700);
            server.host.pause_compaction(false);
            sleep(3 * MINUTE).await;
            let depths = Vec::from_iter(tenants.iter().map(depth));
            assert!(depths.iter().all(|&depth| depth < 24), "the depths are still {depths:?}");
            delay_requests(&server, 0);
            for checked in &tenants {
                checked.check_at(checked.tip()).await;
            }
        });
    }
}

/// The merge is too small to have merges beside it, so its tenant's log depends on it.
#[test]
fn one_stall_of_a_merge_beside_a_long_job_does_not_hold_the_log_back() {
    simulate(async {
        let server = Server::new(cold());
        let mut tenants = create_all(&server, &["a", "b"]).await;
        for checked in &mut tenants {
            pile_up(checked, 1, 1500).await;
        }
        delay_requests(&server, 500);
        let asked = Vec::from_iter(tenants.iter().map(ask_to_compact));
        sleep(MINUTE).await;
        let (old, checked) = (keys(&tenants[0]), &mut tenants[0]);
        pile_up(checked, 1, 1).await;
        let hiccup = server.bucket.hold(reads_of(&keys(checked) - &old));
        server.host.pause_compaction(false);
        let end_hiccup = async {
            hiccup.caught(1).await;
            sleep(14 * SECOND).await;
            drop(hiccup);
        };
        let write = async {
            for flush in 0..60 {
                assert_eq!(checked.tenant.throttled_by(), None, "at flush {flush}");
                pile_up(checked, 1, 1).await;
                sleep(5 * SECOND).await;
            }
        };
        tokio::join!(end_hiccup, write);
        assert!(!asked.iter().any(JoinHandle::is_finished));
    });
}

#[test]
fn jobs_are_exact_through_sweeps_rising_horizons_and_changes_of_owner_between_their_turns() {
    for seed in 0..12 {
        simulate_for(30 * 24 * HOUR, async {
            let mut random = Rng::with_seed(seed);
            let setup = cold().layers_of(random.choice([1, 4 << 10, 30 << 10]).unwrap());
            let server = Server::new(Setup { part_bytes: 8 << 10, ..setup });
            let mut tenants = create_all(&server, &["a", "b", "c"]).await;
            for checked in &mut tenants {
                checked.fill((0..40).chain([u64::MAX])).await;
            }
            server.host.pause_compaction(false);
            let mut stuck = Vec::new();
            for _ in 0..60 {
                delay_requests(&server, random.u64(100..800));
                let checked = &mut tenants[random.usize(..3)];
                let tenant = checked.tenant.clone();
                match random.u8(..12) {
                    0..4 => flush_at_random(checked, &mut random).await,
                    4 => drop(tokio::spawn(async move { tenant.compact(WAIT).await })),
                    5 => {
                        let lsn = Lsn(random.u64(..=checked.tip().0));
                        tenant.raise_horizon(lsn, WAIT).await.unwrap();
                    }
                    6 | 7 => drop(tenant.sweep().await.unwrap()),
                    8 if random.bool() => checked.reattach(&server).await,
                    8 => server.bucket.lose_uploads(),
                    9 => {
                        let key = random.choice(keys(checked));
                        stuck.push(server.bucket.hold(reads_of(key.into_iter().collect())));
                    }
                    10 => stuck.clear(),
                    _ => sleep(Duration::from_secs(random.u64(..30))).await,
                }
            }
            stuck.clear();
            delay_requests(&server, 0);
            sleep(HOUR).await;
            assert!(tenants.iter().all(|it| depth(it) < 24));
            assert_all_is_exact(&server, &tenants).await;
        });
    }
}

/// Flushes while no layer can be read, and returns the depth that this leads to.
async fn outlast_a_refusal_of_all_layers() -> usize {
    let server = Server::new(cold());
    let mut checked = Checked::create(&server, "a").await;
    server.host.pause_compaction(false);
    let refused = server.bucket.refuse(is_layer_read);
    for _ in 0..400 {
        let entries = checked.images([0]);
        if checked.try_append(entries, SECOND).await.is_ok() {
            checked.flush().await;
        }
        sleep(5 * SECOND).await;
    }
    let deepest = depth(&checked);
    drop(refused);
    sleep(21 * MINUTE).await;
    assert!(depth(&checked) < 24, "it has not recovered");
    assert_all_is_exact(&server, &[checked]).await;
    deepest
}

#[test]
fn compaction_catches_up_after_the_store_has_refused_every_layer_for_long() {
    simulate(outlast_a_refusal_of_all_layers());
}

#[test]
fn depth_stays_bounded_while_the_store_refuses_every_layer() {
    assert!(simulate(outlast_a_refusal_of_all_layers()) <= 240, "the depth has no bound");
}

/// What was flushed during the refusal may stay refused, as if it had been archived.
#[test]
fn a_tenant_that_is_held_while_every_layer_is_refused_goes_on_once_new_layers_are_given() {
    for do_old_layers_return in [true, false] {
        simulate(async {
            let server = Server::new(cold());
            let mut checked = Checked::create(&server, "a").await;
            server.host.pause_compaction(false);
            let refused = server.bucket.refuse(is_layer_read);
            for flushes in 0.. {
                assert!(flushes <= 240, "the depth has no bound");
                let entries = checked.images([0]);
                if checked.try_append(entries, 10 * MINUTE).await.is_err() {
                    break;
                }
                checked.flush().await;
                sleep(5 * SECOND).await;
            }
            let old = if do_old_layers_return { [].into() } else { keys(&checked) };
            let archived = server.bucket.refuse(reads_of(old));
            drop(refused);
            sleep(MINUTE).await;
            for flush in 0..100 {
                assert_eq!(checked.tenant.throttled_by(), None, "at flush {flush}");
                pile_up(&mut checked, 1, 1).await;
                sleep(SECOND).await;
            }
            drop(archived);
            assert_all_is_exact(&server, &[checked]).await;
        });
    }
}

#[test]
fn merges_go_on_from_the_disk_while_the_store_refuses_every_layer() {
    simulate(async {
        let server = Server::new(Setup { disk_bytes: 64 << 20, ..cold() });
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 2, 1).await;
        sleep(SECOND).await;
        checked.tenant.evict().await;
        let refused = server.bucket.refuse(is_layer_read);
        server.host.pause_compaction(false);
        for flush in 0..300 {
            assert_eq!(checked.tenant.throttled_by(), None, "at flush {flush}");
            pile_up(&mut checked, 1, 1).await;
            sleep(SECOND).await;
        }
        drop(refused);
        assert_all_is_exact(&server, &[checked]).await;
    });
}

#[test]
fn jobs_on_one_pages_long_history_give_way_to_others() {
    simulate(async {
        let server = Server::new(cold().layers_of(64 << 20));
        let mut tenants = create_all(&server, &["a", "b", "third"]).await;
        for checked in &mut tenants[..2] {
            for _ in 0..96 {
                checked.fill([0; 48]).await;
                checked.flush().await;
            }
        }
        pile_up(&mut tenants[2], 1, 1).await;
        delay_requests(&server, 500);
        let mut asked = Vec::from_iter(tenants[..2].iter().map(ask_to_compact));
        sleep(SECOND).await;
        asked.push(ask_to_compact(&tenants[2]));
        sleep(30 * SECOND).await;
        assert!(!asked[..2].iter().any(JoinHandle::is_finished));
        assert!(asked[2].is_finished(), "it got no turn");
    });
}

#[test]
fn jobs_on_one_pages_long_history_end_and_are_exact_although_others_keep_coming() {
    simulate(async {
        let server = Server::new(cold().layers_of(64 << 20));
        let mut tenants = create_all(&server, &["a", "b", "c", "small"]).await;
        let (long, small) = tenants.split_at_mut(3);
        for checked in &mut *long {
            for _ in 0..64 {
                checked.fill([0, 2].into_iter().chain([1; 48])).await;
                checked.flush().await;
            }
        }
        delay_requests(&server, 500);
        let asked = Vec::from_iter(long.iter().map(ask_to_compact));
        let began = Instant::now();
        while !asked.iter().all(JoinHandle::is_finished) {
            assert!(began.elapsed() < HOUR, "a long job never ends");
            small[0].fill([0]).await;
            timeout(MINUTE, small[0].compact()).await.expect("it got no turn");
        }
        delay_requests(&server, 0);
        for checked in &tenants {
            assert_eq!(depth(checked), 0);
            checked.tenant.evict().await;
            checked.check_at(checked.tip()).await;
        }
    });
}

/// The parts that are on their way to the store are only some of what the jobs hold.
#[test]
fn the_jobs_of_a_small_server_stay_within_the_memory_for_compaction() {
    const MEMORY_BYTES: u64 = 30_000_000;
    simulate(async {
        let setup = cold().layers_of(64 << 20);
        let server = Server::new(setup.with(|it| it.compaction_memory_bytes = MEMORY_BYTES));
        let mut tenants = create_all(&server, &["a", "b"]).await;
        for checked in &mut tenants {
            pile_up(checked, 1, 3200).await;
        }
        let _parts = server.bucket.hold(|request| request.kind == Kind::PutPart);
        server.bucket.take_log();
        let _asked = Vec::from_iter(tenants.iter().map(ask_to_compact));
        sleep(SECOND).await;
        let bytes: u64 = server.bucket.take_log().iter().map(|request| request.bytes).sum();
        assert!(bytes <= MEMORY_BYTES, "the jobs hold more than their memory: {bytes} bytes");
    });
}

#[test]
fn a_job_goes_no_further_beside_the_upload_of_its_last_layer_than_its_memory_allows() {
    const MEMORY_BYTES: u64 = 100_000_000;
    simulate(async {
        let setup = cold().layers_of(25 << 20);
        let server = Server::new(setup.with(|it| it.compaction_memory_bytes = MEMORY_BYTES));
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 7000).await;
        let parts = server.bucket.hold(|request| request.kind == Kind::PutPart);
        server.bucket.take_log();
        let asked = ask_to_compact(&checked);
        sleep(SECOND).await;
        let log = server.bucket.take_log();
        let bytes: u64 = log.iter().filter(|it| it.kind == Kind::PutPart).map(|it| it.bytes).sum();
        assert!((16 << 20..=32 << 20).contains(&bytes), "{bytes} bytes are being uploaded");
        drop(parts);
        asked.await.unwrap();
        assert_all_is_exact(&server, &[checked]).await;
    });
}
