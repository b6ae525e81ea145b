//! When an image job from tails begins and gives way. It goes on from its tails, wherever its turn has ended.

use std::collections::BTreeSet;

use tidewell_index::testing::Logged;
use tidewell_layer::StratumKind;
use tidewell_types::{Lsn, TenantSettings};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::long_jobs::{delay_requests, reads_of};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_write, settle, simulate};

const PAGES: u64 = 512;
/// Only two jobs run at once, so one of these tenants always waits.
const NAMES: [&str; 3] = ["first", "second", "third"];

/// Few pages of each old layer, so that a turn may begin after its last change. Some layers have none.
fn changed() -> impl Iterator<Item = u64> {
    (0..PAGES).filter(|page| page % 8 == 0 && page / 32 % 4 != 2)
}

fn keys_of(checked: &Checked, kind: StratumKind) -> BTreeSet<String> {
    let layers = checked.tenant.layers();
    layers.iter().filter(|it| it.kind == kind).map(|it| it.layer.key()).collect()
}

/// Tenants that are due for images, with all their pages cached, on a slow store. Their new layers will
/// be much smaller than the old ones, so a turn can begin within the stretch of an old layer.
async fn due_for_images() -> (Server, Vec<Checked>) {
    let setup = Setup::manual().without_disk().without_inline_layers().layers_of(64 << 10);
    let server = Server::new(setup.with(|config| config.compaction_memory_bytes = 2));
    let mut tenants = Vec::new();
    for name in NAMES {
        let mut checked = Checked::create(&server, name).await;
        checked.fill(0..PAGES).await;
        checked.compact().await;
        settle().await;
        checked.tenant.evict().await;
        checked.check_at(checked.tip()).await;
        for _ in 0..8 {
            checked.fill(changed()).await;
            checked.touch(changed().flat_map(|page| [page, page + 1])).await;
            checked.flush().await;
            settle().await;
        }
        let settings = TenantSettings { layer_bytes: Some(16 << 10), ..Default::default() };
        checked.tenant.configure(settings, None).await.unwrap();
        tenants.push(checked);
    }
    delay_requests(&server, 500);
    server.bucket.take_log();
    (server, tenants)
}

/// Asserts that all three jobs began to write before any had finished, which takes a change of turns.
fn assert_a_job_gave_way(server: &Server) {
    let log = server.bucket.take_log();
    let writes_of = |name| move |it: &Logged| is_layer_write(it) && it.key.contains(name);
    let firsts = NAMES.map(|name| log.iter().position(writes_of(name)).unwrap());
    let lasts = NAMES.map(|name| log.iter().rposition(writes_of(name)).unwrap());
    assert!(firsts.iter().max() < lasts.iter().min(), "no job gave way");
}

async fn assert_exact_in_the_bucket(mut server: Server, tenants: Vec<Checked>) {
    server.wipe();
    for mut checked in tenants {
        let tip = checked.tip();
        checked.reattach(&server).await;
        assert_eq!(checked.tip(), tip);
        checked.check_history().await;
    }
}

#[test]
fn an_image_job_from_tails_reads_no_delta_after_it_has_given_way() {
    simulate(async {
        let (server, tenants) = due_for_images().await;
        let old_images = Vec::from_iter(tenants.iter().map(|it| keys_of(it, StratumKind::Image)));
        let deltas = tenants.iter().flat_map(|it| keys_of(it, StratumKind::Delta));
        let _deltas = server.bucket.hold(reads_of(deltas.collect()));
        server.host.pause_compaction(false);
        sleep(10 * MINUTE).await;
        assert!(tenants.iter().all(|it| depth(it) == 0), "a job waits for a delta");
        assert_eq!(server.metric("images_from_tails_total"), 3);
        assert_a_job_gave_way(&server);
        for (checked, old) in tenants.iter().zip(old_images) {
            let index = checked.tenant.index();
            let tiles = index.map().iter().next_back().unwrap().tiles();
            assert!(tiles.iter().any(|it| old.contains(&it.layer.key())), "no layer is shared");
        }
        assert_exact_in_the_bucket(server, tenants).await;
    });
}

#[test]
fn images_from_tails_are_exact_although_bases_change_or_are_evicted_between_turns() {
    for evicts in [false, true] {
        simulate(async {
            let (server, mut tenants) = due_for_images().await;
            let ends = Vec::from_iter(tenants.iter().map(Checked::tip));
            server.host.pause_compaction(false);
            for round in 1..=6 {
                sleep(8 * SECOND).await;
                for checked in &mut tenants {
                    checked.fill((round..PAGES).step_by(61)).await;
                    checked.touch(changed()).await;
                    checked.flush().await;
                    if evicts && round % 2 == 0 {
                        checked.tenant.evict().await;
                    }
                }
            }
            assert!(server.metric("images_from_tails_total") >= 2);
            sleep(20 * MINUTE).await;
            // A job that waited for its first turn may have been planned again, at a later position.
            let has_images = |(checked, end): &(&Checked, Lsn)| {
                checked.tenant.index().map().iter().any(|it| (it.start(), it.end()) == (*end, *end))
            };
            assert!(tenants.iter().zip(ends).filter(has_images).count() >= 2);
            assert_exact_in_the_bucket(server, tenants).await;
        });
    }
}

/// A tenant with images, whose pages are all cached, and which is due for the next images.
async fn cached_and_due(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "due").await;
    checked.fill(0..PAGES).await;
    checked.compact().await;
    checked.check_at(checked.tip()).await;
    for _ in 0..6 {
        checked.fill(0..PAGES / 4).await;
        checked.touch(0..PAGES).await;
        checked.flush().await;
    }
    checked
}

#[test]
fn images_come_from_memory_although_the_table_has_moved_on_to_a_flush_that_is_not_committed() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk().without_inline_layers());
        let mut checked = cached_and_due(&server).await;
        let upload = server.hold_next_upload();
        checked.fill(0..PAGES).await;
        let commit_late = async {
            sleep(5 * SECOND).await;
            server.bucket.take_log();
            server.host.pause_compaction(false);
            sleep(SECOND).await;
            upload.release();
        };
        tokio::join!(checked.flush(), commit_late);
        settle().await;
        assert_eq!(server.metric("image_base_reads_total"), 0);
        assert_eq!((depth(&checked), server.metric("images_from_tails_total")), (0, 1));
        assert_exact_in_the_bucket(server, vec![checked]).await;
    });
}

#[test]
fn an_image_job_pauses_while_flushes_have_all_their_turns() {
    simulate(async {
        let setup = Setup::manual().without_disk().with(|config| config.concurrent_flushes = 1);
        let server = Server::new(setup);
        let (due, mut busy) =
            (cached_and_due(&server).await, Checked::create(&server, "busy").await);
        settle().await;
        busy.fill(0..2 * PAGES).await;
        let (flushes, began) = (server.metric("flushes_total"), server.redo.calls());
        let count_during_flush = async {
            server.host.pause_compaction(false);
            while server.metric("flushes_total") == flushes {
                yield_now().await;
            }
            server.redo.calls() - began
        };
        let (_, during_flush) = tokio::join!(busy.flush(), count_during_flush);
        settle().await;
        assert_eq!(depth(&due), 0);
        let in_all = server.redo.calls() - began;
        assert!(during_flush < in_all / 4, "{during_flush} of {in_all}");
    });
}
