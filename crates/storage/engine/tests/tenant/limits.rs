//! When log is flushed, when ingest is held back, and that no limit or neighbour stops a tenant.

mod cuts;
mod successors;

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake};
use std::time::Duration;

use futures::future::join_all;
use tidewell_cache::EXTENT_BYTES;
use tidewell_engine::{Config, Tenant};
use tidewell_types::{ErrorCode, Generation, Lsn, TenantSettings};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT};
use crate::server::{HOUR, MINUTE, SECOND, Server, Setup, is_layer_write, settle, simulate};

/// Never flushes by age within a test.
fn patient() -> Setup {
    Setup::manual().with(|config| config.max_undurable_age = 1_000_000 * HOUR)
}

/// Appends four pages at a time until that is refused, which must be before `most_bytes`.
async fn fill_until_held(checked: &mut Checked, most_bytes: u64) {
    loop {
        assert!(checked.tenant.undurable_bytes() <= most_bytes, "nothing holds ingest back");
        let entries = checked.images(0..4);
        if let Err(refusal) = checked.try_append(entries, SECOND).await {
            return assert_eq!(refusal.code, ErrorCode::Overloaded);
        }
    }
}

#[test]
fn log_is_durable_within_its_age_limit_and_at_no_more_than_two_flushes_in_that_time() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|config| config.max_undurable_age = MINUTE));
        let write = async |number| {
            let mut checked = Checked::create(&server, &format!("t{number}")).await;
            let mut written = Vec::new();
            for second in 0..600 {
                // Some write without pause, and some leave gaps of over a minute.
                if second % (1 + 13 * number) == 0 {
                    checked.touch([0]).await;
                }
                written.push(checked.tip());
                sleep(SECOND).await;
                let due = written.len().checked_sub(60).map_or(Lsn(0), |second| written[second]);
                assert!(checked.tenant.progress().durable.lsn >= due);
            }
            assert!(checked.tenant.layers().len() <= 20);
        };
        join_all((0..8).map(write)).await;
    });
}

#[test]
fn log_is_flushed_once_it_fills_a_layer() {
    simulate(async {
        let server = Server::new(patient().layers_of(64 << 10));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..7).await;
        assert_eq!(checked.tenant.watch(Lsn(0), MINUTE).await.unwrap().durable.lsn, Lsn(0));
        checked.fill(0..1).await;
        assert_eq!(checked.tenant.watch(Lsn(0), MINUTE).await.unwrap().durable, checked.end());
    });
}

#[test]
fn memory_pressure_flushes_the_largest_tenants_and_ingest_goes_on() {
    simulate(async {
        const LIMIT: u64 = 1 << 20;
        let server = Server::new(patient().with(|config| config.log_memory_bytes = LIMIT));
        let mut small = Checked::create(&server, "small").await;
        small.touch([0]).await;
        // None of these comes near the size at which a layer is flushed for its own sake.
        for number in 0..20 {
            let mut large = Checked::create(&server, &format!("large{number}")).await;
            for _ in 0..4 {
                large.fill(0..4).await;
                assert!(server.host.usage().log_memory_bytes <= LIMIT + (64 << 10));
            }
        }
        settle().await;
        assert_eq!(small.tenant.progress().durable.lsn, Lsn(0));
    });
}

#[test]
fn a_flush_for_want_of_memory_puts_off_the_next_by_age_for_a_whole_period() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|config| {
            (config.max_undurable_age, config.log_memory_bytes) = (MINUTE, (4 << 20) / 3);
        }));
        let mut large = Checked::create(&server, "large").await;
        let mut others = Vec::new();
        for name in ["a", "b", "c"] {
            others.push(Checked::create(&server, name).await);
        }
        // Each round starts at another point in the period.
        for round in 0..5 {
            large.fill(0..40).await;
            for other in &mut others {
                other.fill(0..24).await;
            }
            sleep(SECOND).await;
            let squeezed = large.end();
            assert_eq!(large.tenant.progress().durable, squeezed);
            large.touch([0]).await;
            sleep(40 * SECOND).await;
            assert_eq!(large.tenant.progress().durable, squeezed, "in round {round}");
            sleep(10 * SECOND).await;
            assert_eq!(large.tenant.progress().durable, large.end(), "in round {round}");
            sleep(10 * SECOND).await;
        }
    });
}

#[test]
fn an_outage_holds_ingest_back_within_each_budget_and_its_end_releases_it() {
    const LIMIT: u64 = 1 << 20;
    let by_undurable_log = patient().with(|config| config.max_undurable_bytes = LIMIT);
    let by_memory = patient().without_disk().with(|config| config.log_memory_bytes = LIMIT);
    for setup in [by_undurable_log, by_memory] {
        simulate(async {
            let mut server = Server::new(setup);
            let creations = ["a", "b", "c"].map(|name| Checked::create(&server, name));
            let mut tenants = join_all(creations).await;
            server.bucket.set_down(true);
            for checked in &mut tenants {
                fill_until_held(checked, 2 * LIMIT).await;
                checked.check_history().await;
                assert_eq!(checked.tenant.progress().durable.lsn, Lsn(0));
            }
            assert!(server.host.usage().undurable_bytes <= LIMIT + (64 << 10));

            let began = Instant::now();
            let appends = join_all(tenants.iter_mut().map(async |checked| {
                checked.fill(0..4).await;
                assert!(began.elapsed() >= MINUTE);
                checked.flush().await;
            }));
            tokio::join!(appends, async {
                sleep(MINUTE).await;
                server.bucket.set_down(false);
            });
            server.wipe();
            for checked in &mut tenants {
                checked.reattach(&server).await;
                checked.check_history().await;
            }
        });
    }
}

#[test]
fn a_tenant_whose_uploads_are_stuck_does_not_stop_a_healthy_one() {
    for layer_bytes in [1, 64 << 10] {
        simulate(async {
            let setup = Setup::roomy().layers_of(layer_bytes).with(|config| {
                config.max_undurable_bytes = 2 << 20;
                config.concurrent_flushes = 1;
            });
            let server = Server::new(setup);
            let mut stuck = Checked::create(&server, "stuck").await;
            let mut healthy = Checked::create(&server, "healthy").await;
            let uploads = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("/stuck/"));
            fill_until_held(&mut stuck, 2 << 20).await;

            for _ in 0..40 {
                healthy.fill(0..8).await;
                healthy.flush().await;
            }
            healthy.compact().await;
            healthy.check_history().await;
            uploads.release();
            stuck.flush().await;
            stuck.check_history().await;
        });
    }
}

#[test]
fn however_many_layers_a_few_tenants_have_stuck_another_saves_its_log_at_once() {
    for (stuck_tenants, layer_bytes, pages) in [(2, 64 << 20, 1500), (8, 1, 100)] {
        simulate(async {
            let config = Config::for_memory(500_000_000, 2, 1);
            let setup = Setup { config, ..Setup::manual() }.layers_of(layer_bytes);
            let server = Server::new(setup.without_disk());
            let _stuck = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("/stuck"));
            let mut tenants = Vec::new();
            for number in 0..stuck_tenants {
                let mut stuck = Checked::create(&server, &format!("stuck{number}")).await;
                stuck.fill(0..pages).await;
                stuck.tenant.flush(None, SECOND / 100).await.unwrap_err();
                tenants.push(stuck);
            }
            let mut healthy = Checked::create(&server, "healthy").await;
            healthy.fill(0..4).await;
            // That is before any of the stuck requests times out.
            healthy.tenant.flush(None, SECOND / 10).await.unwrap();
        });
    }
}

#[test]
fn uploads_that_the_store_keeps_refusing_let_no_other_tenants_log_pass_its_age_limit() {
    // So many failures in a row look like an outage, in which requests go one at a time.
    for (refused_tenants, flushes, pages) in [(1, 50, 64), (1000, 1, 1)] {
        simulate(async {
            let server = Server::new(Setup::manual().without_disk());
            let _refusals =
                server.bucket.refuse(|it| is_layer_write(it) && it.key.contains("/refused"));
            let mut healthy = Checked::create(&server, "healthy").await;
            let settings = TenantSettings { layer_bytes: Some(1), ..TenantSettings::default() };
            let mut tenants = Vec::new();
            for number in 0..refused_tenants {
                let refused = Checked::create(&server, &format!("refused{number}")).await;
                refused.tenant.configure(settings, None).await.unwrap();
                tenants.push(refused);
            }
            for refused in &mut tenants {
                for _ in 0..flushes {
                    refused.fill(0..pages).await;
                    sleep(SECOND / 10).await;
                }
            }
            for _ in 0..5 {
                healthy.touch([0]).await;
                sleep(MINUTE).await;
                assert_eq!(healthy.tenant.progress().durable, healthy.end(), "{refused_tenants}");
            }
        });
    }
}

#[test]
fn a_tenant_that_is_asked_for_does_not_wait_behind_a_stuck_attach() {
    simulate(async {
        let server = Server::new(Setup::roomy().with(|config| config.concurrent_attaches = 1));
        let _stuck = server.bucket.hold(|request| request.key == "indexes/stuck");
        for name in ["stuck", "wanted"] {
            let create = Some(TenantSettings::default());
            drop(server.host.attach_alone(name.parse().unwrap(), Generation(1), create));
        }
        settle().await;
        assert!(server.host.tenants().is_empty());
        server.host.find(&"wanted".parse().unwrap(), None, None, WAIT).await.unwrap();
    });
}

#[test]
fn several_tenants_write_compact_and_read_at_once_with_every_limit_at_one() {
    several_tenants_live_at_once(Setup::every_limit_at_one());
    several_tenants_live_at_once(Setup::every_limit_at_one().through_memtables());
}

fn several_tenants_live_at_once(setup: Setup) {
    simulate(async {
        let server = Server::new(Setup { part_bytes: 4 << 10, ..setup });
        let live = async |name| {
            let mut checked = Checked::create(&server, name).await;
            for round in 0..30 {
                checked.fill([round % 5]).await;
                checked.touch([1; 20]).await;
                checked.check_at(checked.tip()).await;
            }
            checked.tenant.raise_horizon(Lsn(checked.tip().0 / 2), WAIT).await.unwrap();
            checked.compact().await;
            checked.check_history().await;
        };
        join_all(["a", "b", "c", "d"].map(live)).await;
        server.assert_bucket_is_tidy().await;
    });
}

/// One entry of 20 MB, and small ones after it, through a flush, a compaction and a wipe.
async fn survives_an_enormous_entry(setup: Setup, assert_layers: impl Fn(&Checked)) {
    // To be written through, it must wait for its commit.
    let wait = if setup.config.log_memory_bytes == 1 { SECOND } else { Duration::ZERO };
    let mut server = Server::new(setup);
    let mut checked = Checked::create(&server, "a").await;
    let changes = checked.images(0..2500).concat();
    checked.try_append(vec![changes], wait).await.unwrap();
    let after_entry = checked.tip();
    checked.touch((0..2500).step_by(97)).await;
    checked.flush().await;
    assert_layers(&checked);
    checked.check_at(Lsn(after_entry.0 - 1)).await;
    checked.check_at(after_entry).await;
    checked.tenant.evict().await;
    checked.compact().await;
    server.wipe();
    checked.reattach(&server).await;
    checked.check_at(after_entry).await;
    checked.check_at(checked.tip()).await;
    server.assert_bucket_is_tidy().await;
}

#[test]
fn one_enormous_entry_gets_through_with_every_limit_at_one() {
    for setup in [Setup::every_limit_at_one(), Setup::every_limit_at_one().through_memtables()] {
        simulate(survives_an_enormous_entry(setup, |checked| {
            assert!(checked.tenant.layers().len() > 1000);
        }));
    }
}

#[test]
fn layers_of_several_extents_are_exact_from_the_disk_and_from_the_store() {
    let on_disk = Setup { disk_bytes: 256 << 20, buffer_bytes: 0, ..Setup::manual() };
    for setup in [on_disk.without_cache(), Setup::manual().without_disk()] {
        simulate(survives_an_enormous_entry(setup, |checked| {
            assert!(checked.tenant.layers()[0].layer.bytes > 2 * EXTENT_BYTES);
        }));
    }
}

#[test]
fn a_tenant_that_asks_for_tiny_layers_gets_a_bounded_number_of_them_in_a_stratum() {
    simulate(async {
        let server = Server::new(patient().layers_of(64 << 20).without_disk());
        let mut checked = Checked::create(&server, "a").await;
        let settings = TenantSettings { layer_bytes: Some(1), ..TenantSettings::default() };
        checked.tenant.configure(settings, None).await.unwrap();
        checked.fill(0..9000).await;
        checked.flush().await;
        let widest = checked.tenant.index().map().iter().map(|it| it.tiles().len()).max();
        assert_eq!(widest, Some(4097));
    });
}

#[test]
fn log_no_longer_counts_as_undurable_at_the_moment_when_it_is_reported_durable() {
    /// Looks at the count from within the report, as a watcher on another thread might.
    struct Watcher(Tenant, OnceLock<u64>);
    impl Wake for Watcher {
        fn wake(self: Arc<Self>) {
            self.1.get_or_init(|| self.0.undurable_bytes());
        }
    }
    simulate(async {
        let server = Server::new(patient());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4).await;
        let watcher = Arc::new(Watcher(checked.tenant.clone(), OnceLock::new()));
        let watch = pin!(checked.tenant.watch(Lsn(0), WAIT));
        assert!(watch.poll(&mut Context::from_waker(&watcher.clone().into())).is_pending());
        checked.flush().await;
        assert_eq!(watcher.1.get(), Some(&0));
    });
}

#[test]
fn large_appends_in_an_outage_keep_undurable_log_within_its_limit() {
    const LIMIT_BYTES: u64 = 1_000_000;
    simulate(async {
        let server = Server::new(patient().with(|config| config.max_undurable_bytes = LIMIT_BYTES));
        let _outage = server.bucket.hold(is_layer_write);
        for name in ["a", "b"] {
            let mut checked = Checked::create(&server, name).await;
            let entries = checked.images(0..70);
            drop(checked.try_append(entries, SECOND).await);
        }
        let bytes = server.host.usage().undurable_bytes;
        assert!(bytes <= LIMIT_BYTES, "undurable log passed its limit: {bytes} bytes");
    });
}
