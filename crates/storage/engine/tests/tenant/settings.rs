//! Settings change only at the version that is expected, and retired indexes expire by a commit.

use std::num::NonZeroU64;

use tidewell_index::testing::TestBucket;
use tidewell_index::{AttachOptions, MOST_RETIRED, Rewind, TenantChange, attach};
use tidewell_types::{ErrorCode, Generation, Lsn, Retention, TenantSettings};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{HOUR, MINUTE, Server, Setup, simulate, simulate_for};

#[test]
fn of_two_changes_that_expect_one_version_the_second_conflicts_even_after_a_move() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let version = checked.tenant.index().version();
        checked.touch(0..4).await;
        checked.flush().await;
        let settings = |bytes| TenantSettings { layer_bytes: Some(bytes), ..Default::default() };
        let (first, second) = tokio::join!(
            checked.tenant.configure(settings(1), Some(version)),
            checked.tenant.configure(settings(2), Some(version)),
        );
        assert_eq!((first, refusal(second)), (Ok(()), ErrorCode::Conflict));

        checked.reattach(&server).await;
        let late = checked.tenant.configure(settings(2), Some(version)).await;
        assert_eq!(refusal(late), ErrorCode::Conflict);
        assert_eq!(checked.tenant.index().settings(), settings(1));
        checked.tenant.configure(settings(2), Some(version + 1)).await.unwrap();
    });
}

#[test]
fn a_branch_takes_no_expiry_while_its_deletion_would_be_refused() {
    simulate(async {
        // An audit of all kept states after each of these writes would take long.
        let setup = Setup::manual();
        let server = Server::start(&TestBucket::new(1), setup.clone(), setup.directory());
        let (parent, name) = (Checked::create(&server, "a").await.tenant, "b".parse().unwrap());
        let attach_in = async |generation| {
            attach(&server.store, &name, Generation(generation), AttachOptions::default())
                .await
                .unwrap()
        };
        let (pending, last) = (attach_in(1).await, MOST_RETIRED as u64 + 1);
        let loan = parent.lend(name.clone(), Generation(1)).await.unwrap();
        let parent = parent.namespace().tenant.clone();
        pending
            .change(TenantChange::Branch { parent, loan, lsn: Lsn(0), is_at_end: true }, None)
            .await
            .unwrap();
        for generation in 2..=last {
            let rewind = TenantChange::Rewind { to: Rewind::To(Lsn(0)), grace: Some(10 * HOUR) };
            attach_in(generation).await.change(rewind, None).await.unwrap();
        }
        let branch =
            server.host.attach_alone(name.clone(), Generation(last + 1), None).await.unwrap();
        let settings =
            TenantSettings { expires_unix_ms: Some(NonZeroU64::MAX), ..Default::default() };
        assert_eq!(refusal(branch.configure(settings, None).await), ErrorCode::Conflict);
    });
}

/// A new tenant of a name whose former tenant is kept for ten hours, and the keys of that one's layers.
async fn after_a_deletion(server: &Server) -> (Checked, Vec<String>) {
    let mut old = Checked::create(server, "a").await;
    old.fill(0..4).await;
    old.compact().await;
    let keys = old.tenant.layers().iter().map(|report| report.layer.key()).collect();
    let name = &old.tenant.namespace().tenant;
    server.host.detach(name, Generation(1)).await;
    let attached = attach(&server.store, name, Generation(2), AttachOptions::default()).await;
    attached.unwrap().change(TenantChange::Delete { grace: Some(10 * HOUR) }, None).await.unwrap();
    (Checked::create_in(server, "a", Generation(3)).await, keys)
}

async fn pass_hours(server: &Server, hours: u32, leader_skew_hours: i64) {
    for _ in 0..hours {
        let leader_seconds = server.bucket.seconds().strict_add_signed(leader_skew_hours * 3600);
        server.host.note_leader_clock(leader_seconds * 1000);
        sleep(HOUR).await;
    }
}

#[test]
fn a_retired_index_keeps_its_layers_until_the_servers_clock_and_the_leaders_have_both_passed() {
    for (leader_skew_hours, kept_hours) in [(0, 9), (100, 9), (-100, 30)] {
        simulate_for(100 * HOUR, async {
            let server = Server::new(Setup::manual());
            let (checked, keys) = after_a_deletion(&server).await;
            let stored = || keys.iter().filter_map(|key| server.bucket.object(key)).count();
            pass_hours(&server, kept_hours, leader_skew_hours).await;
            checked.tenant.sweep().await.unwrap();
            assert_eq!((stored(), checked.tenant.index().header().retired.len()), (2, 1));

            pass_hours(&server, 4, 0).await;
            assert_eq!((stored(), checked.tenant.index().header().retired.len()), (0, 0));
            server.assert_bucket_is_tidy().await;
        });
    }
}

#[test]
fn a_tenant_with_a_retired_index_leaks_nothing_and_makes_no_request_while_it_is_idle() {
    simulate_for(100 * HOUR, async {
        let server = Server::new(Setup::roomy());
        let (mut checked, _) = after_a_deletion(&server).await;
        for _ in 0..2 {
            checked.fill(0..4).await;
            checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            checked.compact().await;
        }
        pass_hours(&server, 3, 0).await;
        assert_eq!(server.bucket.orphans(), [""; 0]);
        server.bucket.take_log();
        pass_hours(&server, 6, 0).await;
        assert_eq!(server.bucket.take_log().len(), 0);
    });
}

#[test]
fn a_failed_sweep_delays_neither_the_next_expiry_nor_its_sweep() {
    simulate_for(100 * HOUR, async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4).await;
        checked.flush().await;
        let key = checked.tenant.layers()[0].layer.key();
        checked.tenant.pin(None).await.unwrap();
        sleep(5 * MINUTE).await;
        checked.tenant.pin(None).await.unwrap();
        checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
        checked.compact().await;
        let pass_minutes = async |minutes| {
            for _ in 0..6 * minutes {
                server.host.note_leader_clock(server.bucket.seconds() * 1000);
                sleep(MINUTE / 6).await;
            }
        };
        let retired = || checked.tenant.index().header().retired.len();
        pass_minutes(24 * 60 - 6).await;
        // The sweep after the first expiry cannot tell what the second pin names.
        let damaged = Vec::from_iter(server.bucket.keys().into_iter().filter_map(|key| {
            Some((server.bucket.object(&key).filter(|_| key.starts_with("index"))?, key))
        }));
        damaged.iter().for_each(|(_, key)| server.bucket.plant(key, vec![0; 9]));
        pass_minutes(3).await;
        assert_eq!(retired(), 1);
        damaged.into_iter().for_each(|(bytes, key)| server.bucket.plant(&key, bytes));
        pass_minutes(5).await;
        assert_eq!((retired(), server.bucket.object(&key).is_some()), (0, false));
    });
}

#[test]
fn a_requested_compaction_collects_what_a_shortened_retention_has_let_expire() {
    simulate_for(100 * HOUR, async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let retain = |hours: u64| TenantSettings {
            retention: Retention::Seconds(hours * 3600),
            ..Default::default()
        };
        checked.tenant.configure(retain(50), None).await.unwrap();
        for _ in 0..5 {
            checked.fill(0..20).await;
            checked.flush().await;
        }
        let bytes = checked.tenant.index().map().bytes();
        sleep(20 * HOUR).await;
        checked.tenant.configure(retain(10), None).await.unwrap();
        checked.compact().await;
        assert!(checked.tenant.index().map().bytes() < bytes / 2);
        checked.check_at(checked.tip()).await;
    });
}
