//! The images of a tenant whose pages are kept are exact, whatever happens while they are made.

use tidewell_types::PageNo;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::server::{SECOND, Server, Setup, is_layer_write, settle, simulate};

const PAGES: u64 = 100;

/// A tenant that is due for images, and whose first `kept` pages are in the page cache.
async fn due_for_images(kept: u64) -> (Server, Checked) {
    let server = Server::new(Setup::manual().without_disk().layers_of(256 << 10));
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
    (server, checked)
}

async fn check_from_the_store(checked: &Checked) {
    settle().await;
    assert!(depth(checked) < 6, "no images were made");
    checked.flush().await;
    settle().await;
    checked.tenant.evict().await;
    checked.check_history().await;
}

#[test]
fn images_hold_nothing_of_the_log_that_came_meanwhile() {
    simulate(async {
        let (server, mut checked) = due_for_images(PAGES).await;
        let (durable, upload) = (checked.tip(), server.hold_next_upload());
        checked.touch(0..PAGES).await;
        server.host.pause_compaction(false);
        upload.caught(1).await;

        // Reads and a retiring layer each move the kept pages on.
        checked.fill(0..20).await;
        checked.touch((20..PAGES).flat_map(|page| [page; 20])).await;
        checked.check_at(checked.tip()).await;
        sleep(SECOND).await;
        drop(upload);
        settle().await;
        let index = checked.tenant.index();
        assert_eq!(index.map().iter().rev().nth(depth(&checked)).unwrap().end(), durable);
        check_from_the_store(&checked).await;
    });
}

#[test]
fn images_are_exact_beside_pages_that_are_kept_as_of_a_later_position() {
    simulate(async {
        let (server, mut checked) = due_for_images(PAGES - 2).await;
        checked.fill(PAGES..PAGES + 20).await;
        let upload = server.hold_next_upload();
        server.host.pause_compaction(false);
        upload.caught(1).await;

        checked.tenant.evict().await;
        checked.touch(PAGES - 1..PAGES + 10).await;
        checked.check_at(checked.tip()).await;
        drop(upload);
        check_from_the_store(&checked).await;
    });
}

#[test]
fn images_are_exact_while_appends_and_reads_go_on_between_the_turns_of_their_job() {
    simulate(async {
        let (server, mut checked) = due_for_images(PAGES).await;
        server.host.pause_compaction(false);
        for _ in 0..40 {
            checked.fill([0, 40, 70, PAGES - 1]).await;
            checked.check_at(checked.tip()).await;
            yield_now().await;
        }
        check_from_the_store(&checked).await;
    });
}

#[test]
fn an_eviction_at_any_moment_leaves_the_images_exact() {
    for turns in 0..8 {
        simulate(async {
            let (server, mut checked) = due_for_images(PAGES).await;
            checked.touch(0..PAGES).await;
            server.host.pause_compaction(false);
            for _ in 0..2 * turns {
                yield_now().await;
            }
            checked.tenant.evict().await;
            check_from_the_store(&checked).await;
        });
    }
}

#[test]
fn images_that_wait_for_the_store_take_no_memory_from_the_log_and_are_made_later() {
    simulate(async {
        let (server, mut checked) = due_for_images(PAGES).await;
        checked.touch(0..PAGES).await;
        let log_bytes = server.host.usage().log_memory_bytes;
        let uploads = server.bucket.hold(is_layer_write);
        server.host.pause_compaction(false);
        uploads.caught(1).await;
        sleep(12 * SECOND).await;
        assert!(server.host.usage().log_memory_bytes <= log_bytes);

        drop(uploads);
        check_from_the_store(&checked).await;
    });
}
