//! Images that are made from cached pages need no file, and are exact whatever happens meanwhile.

use tidewell_types::PageNo;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::server::{SECOND, Server, Setup, is_layer_read, is_layer_write, settle, simulate};

const PAGES: u64 = 100;
/// How many pages of a snapshot are compared with the layers: none, and as many as by default. With
/// none, any read of a file is for a page that the snapshot lacks.
const SAMPLE_SIZES: [usize; 2] = [0, 16];

/// A tenant that is due for images, on a server whose every use of a file shows in the bucket's log.
async fn due_for_images(sample_size: usize) -> (Server, Checked) {
    due_for_images_keeping(PAGES, sample_size).await
}

async fn due_for_images_keeping(kept: u64, sample_size: usize) -> (Server, Checked) {
    let setup = Setup::manual().with(|config| config.verified_snapshot_pages = sample_size);
    let server = Server::new(setup.without_disk().layers_of(256 << 10));
    let mut checked = Checked::create(&server, "a").await;
    checked.fill(0..PAGES).await;
    checked.compact().await;
    for page in 0..kept {
        checked.try_check(PageNo(page), checked.tip()).await.unwrap();
    }
    for round in 0..6 {
        checked.fill(10 * round..10 * round + 10).await;
        checked.touch(0..PAGES).await;
        checked.flush().await;
    }
    settle().await;
    server.bucket.take_log();
    (server, checked)
}

fn recalled(server: &Server) -> u64 {
    server.metric("images_from_cache_total")
}

async fn check_from_the_store(checked: &Checked) {
    checked.flush().await;
    settle().await;
    checked.tenant.evict().await;
    checked.check_history().await;
}

#[test]
fn images_of_kept_pages_read_no_file_and_hold_nothing_of_the_log_that_came_meanwhile() {
    simulate(async {
        let (server, mut checked) = due_for_images(0).await;
        checked.touch(0..PAGES).await;
        let (held_at, upload) = (checked.tip(), server.hold_next_upload());
        server.host.pause_compaction(false);
        upload.caught(1).await;

        // Reads and a retiring layer would each move these pages on.
        checked.fill(0..20).await;
        checked.touch((20..PAGES).flat_map(|page| [page; 20])).await;
        checked.check_at(checked.tip()).await;
        sleep(SECOND).await;
        drop(upload);
        settle().await;
        let index = checked.tenant.index();
        let newest = index.map().iter().rev().nth(depth(&checked)).unwrap();
        assert_eq!((recalled(&server), newest.end()), (1, held_at));
        assert_eq!(server.bucket.take_log().into_iter().filter(is_layer_read).count(), 0);
        check_from_the_store(&checked).await;
    });
}

#[test]
fn pages_that_the_snapshot_lacks_come_from_their_layers() {
    for sample_size in SAMPLE_SIZES {
        simulate(async {
            // Two pages have their base in the old images, and a record in every delta.
            let (server, mut checked) = due_for_images_keeping(PAGES - 2, sample_size).await;
            checked.fill(PAGES..PAGES + 20).await;
            let upload = server.hold_next_upload();
            server.host.pause_compaction(false);
            upload.caught(1).await;

            // These are kept from now on, but as of a later position than the images'.
            checked.tenant.evict().await;
            checked.touch(PAGES - 1..PAGES + 10).await;
            checked.check_at(checked.tip()).await;
            drop(upload);
            settle().await;
            assert_eq!(recalled(&server), 1);
            check_from_the_store(&checked).await;
        });
    }
}

#[test]
fn a_snapshot_is_exact_while_appends_and_reads_go_on_between_its_turns() {
    for sample_size in SAMPLE_SIZES {
        simulate(async {
            let (server, mut checked) = due_for_images(sample_size).await;
            server.host.pause_compaction(false);
            for _ in 0..40 {
                checked.fill([0, 40, 70, PAGES - 1]).await;
                checked.check_at(checked.tip()).await;
                yield_now().await;
            }
            settle().await;
            if sample_size == 0 {
                // A page that had moved on would have been read from its layers.
                assert_eq!(server.bucket.take_log().into_iter().filter(is_layer_read).count(), 0);
            }
            assert!(recalled(&server) > 0);
            check_from_the_store(&checked).await;
        });
    }
}

#[test]
fn an_eviction_at_any_moment_leaves_the_images_exact() {
    for sample_size in SAMPLE_SIZES {
        let recalls = (0..8).map(|turns| {
            simulate(async {
                let (server, mut checked) = due_for_images(sample_size).await;
                checked.touch(0..PAGES).await;
                server.host.pause_compaction(false);
                for _ in 0..2 * turns {
                    yield_now().await;
                }
                checked.tenant.evict().await;
                settle().await;
                assert!(depth(&checked) < 6);
                check_from_the_store(&checked).await;
                recalled(&server)
            })
        });
        let recalls = Vec::from_iter(recalls);
        assert!(recalls.contains(&0) && recalls.contains(&1), "{recalls:?}");
    }
}

#[test]
fn a_snapshot_is_dropped_when_the_store_takes_nothing_and_the_images_are_made_later() {
    for sample_size in SAMPLE_SIZES {
        simulate(async {
            let (server, mut checked) = due_for_images(sample_size).await;
            checked.touch(0..PAGES).await;
            let uploads = server.bucket.hold(is_layer_write);
            server.host.pause_compaction(false);
            uploads.caught(1).await;
            sleep(SECOND).await;
            let held_bytes = server.host.usage().log_memory_bytes;
            sleep(11 * SECOND).await;
            assert!(server.host.usage().log_memory_bytes < held_bytes);

            drop(uploads);
            settle().await;
            assert!(depth(&checked) < 6);
            check_from_the_store(&checked).await;
        });
    }
}

/// The list of a tenant's pages is in no budget, and small records can name millions in each delta.
#[test]
fn the_pages_of_a_tenant_that_keeps_few_are_listed_only_until_that_shows() {
    simulate(async {
        let server =
            Server::new(Setup::manual().without_disk().without_cache().layers_of(256 << 10));
        let mut checked = Checked::create(&server, "a").await;
        for round in 0..6 {
            checked.fill(10 * round..10 * round + 10).await;
            checked.flush().await;
        }
        settle().await;
        server.bucket.take_log();
        server.host.pause_compaction(false);
        settle().await;
        // The scan reads each delta's table and then its blocks.
        let reads = server.bucket.take_log().into_iter().filter(is_layer_read).count();
        assert_eq!((depth(&checked), reads), (0, 1 + 2 * 6));
    });
}
