//! Nothing lets a tenant's deltas pile up without bound: not their size, the cache or a busy disk.

use std::time::Duration;

use tidewell_types::ErrorCode;
use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::long_jobs::{cold, keys, pile_up};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_read, settle, simulate};

async fn trickle(checked: &mut Checked, flushes: usize) {
    for _ in 0..flushes {
        checked.touch([0]).await;
        checked.flush().await;
    }
}

#[test]
fn a_merge_loads_each_table_beneath_it_once_although_the_cache_keeps_none() {
    simulate(async {
        let server = Server::new(Setup::manual().without_cache().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 200).await;
        checked.compact().await;
        let beneath = keys(&checked);
        for _ in 0..6 {
            checked.touch(0..200).await;
            checked.flush().await;
        }
        server.bucket.take_log();
        server.host.pause_compaction(false);
        settle().await;
        assert_eq!(depth(&checked), 1);
        let log = server.bucket.take_log();
        assert_eq!(
            log.iter().filter(|it| is_layer_read(it) && beneath.contains(&it.key)).count(),
            1
        );
        checked.check_history().await;
    });
}

#[test]
fn a_tenant_that_outruns_compaction_with_tiny_deltas_is_held_until_that_catches_up() {
    simulate(async {
        let server = Server::new(Setup::roomy().without_cache().without_disk());
        let mut checked = Checked::create(&server, "a").await;
        let reads = server.bucket.hold(is_layer_read);
        let refused = loop {
            assert!(depth(&checked) <= 240, "nothing pushes back");
            let entries = checked.deltas([depth(&checked) as u64]);
            match checked.try_append(entries, SECOND).await {
                Ok(()) => checked.flush().await,
                Err(refused) => break refused,
            }
        };
        assert_eq!((refused.code, depth(&checked)), (ErrorCode::Overloaded, 240));
        reads.release();
        trickle(&mut checked, 1).await;
        checked.check_history().await;
    });
}

#[test]
fn tiny_deltas_from_a_pause_an_outage_or_an_earlier_owner_hold_no_log_back() {
    for cause in ["pause", "outage", "earlier owner"] {
        simulate(async {
            let mut server =
                Server::new(Setup::manual().without_inline_layers().without_cache().without_disk());
            let mut checked = Checked::create(&server, "a").await;
            let mut _reads = server.bucket.hold(is_layer_read);
            server.host.pause_compaction(cause != "outage");
            for page in 0..300 {
                checked.touch([page]).await;
                if cause == "outage" {
                    server.bucket.set_down(true);
                    sleep(20 * SECOND + MINUTE * u32::from(page % 16 == 0)).await;
                    drop(checked.tenant.flush(None, Duration::ZERO).await);
                }
                if cause != "outage" || page % 4 == 3 {
                    server.bucket.set_down(false);
                    checked.flush().await;
                }
            }
            if cause == "earlier owner" {
                server.wipe();
                _reads = server.bucket.hold(is_layer_read);
                checked.reattach(&server).await;
            }
            server.host.pause_compaction(false);
            assert!(depth(&checked) >= 240, "{cause}: {}", depth(&checked));
            assert_eq!(checked.tenant.throttled_by(), None, "{cause}");
        });
    }
}

#[test]
fn a_tenant_with_many_tiny_deltas_is_compacted_before_those_that_have_few() {
    simulate(async {
        let server = Server::new(cold().without_inline_layers().layers_of(64 << 20));
        let mut tenants = Vec::new();
        for number in 0..21 {
            tenants.push(Checked::create(&server, &format!("t{number}")).await);
            trickle(&mut tenants[number], if number < 20 { 6 } else { 5 }).await;
        }
        let reads = server.bucket.hold(is_layer_read);
        server.host.pause_compaction(false);
        sleep(SECOND / 2).await;
        trickle(&mut tenants[20], 25).await;
        sleep(SECOND).await;
        server.bucket.take_log();
        reads.release();
        settle().await;
        let commits = server.bucket.take_log().into_iter().filter(|it| it.is_index_put());
        assert!(commits.take(5).any(|it| it.key.contains("/t20/")));
    });
}

#[test]
fn a_disk_that_is_always_busy_does_not_put_compaction_off() {
    simulate(async {
        let server = Server::new(Setup::roomy().without_inline_layers());
        let mut checked = Checked::create(&server, "a").await;
        sleep(SECOND).await;
        pile_up(&mut checked, 6, 2).await;
        settle().await;
        assert_eq!(depth(&checked), 0);
        for _ in 0..60 {
            pile_up(&mut checked, 1, 2).await;
            sleep(SECOND).await;
            assert!(depth(&checked) < 6);
        }
    });
}
