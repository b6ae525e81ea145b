//! A server that has fallen behind does nothing that would keep it there.

use tidewell_types::PageNo;
use tokio::time::sleep;

use crate::compaction::depth;
use crate::image_demand::{PAGES, imaged};
use crate::long_jobs::{keys, pile_up, reads_of};
use crate::server::{SECOND, Server, Setup, settle, simulate};

#[test]
fn images_scan_only_the_deltas_that_the_tails_lack() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk().without_inline_layers());
        let mut checked = imaged(&server, "a").await;
        pile_up(&mut checked, 2, PAGES).await;
        checked.reattach(&server).await;
        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
        let earlier = keys(&checked);
        pile_up(&mut checked, 20, PAGES).await;
        settle().await;
        checked.check_at(checked.tip()).await;

        let backlog = server.bucket.hold(reads_of(&keys(&checked) - &earlier));
        server.host.pause_compaction(false);
        sleep(5 * SECOND).await;
        assert_eq!(depth(&checked), 0, "its images need the whole backlog");
        drop(backlog);
        checked.tenant.evict().await;
        checked.check_at(checked.tip()).await;
    });
}

/// A server whose disk is too small for four deltas of all pages.
fn cramped() -> Server {
    Server::new(Setup { disk_bytes: 6 << 20, ..Setup::manual().without_inline_layers() })
}

#[test]
fn no_merge_begins_beside_images_that_are_late() {
    simulate(async {
        let server = cramped();
        let mut checked = imaged(&server, "a").await;
        pile_up(&mut checked, 8, PAGES).await;
        let images = server.hold_next_upload();
        server.host.pause_compaction(false);
        images.caught(1).await;
        sleep(3 * SECOND).await;
        let compactions = server.metric("compactions_total");
        pile_up(&mut checked, 30, 8).await;
        sleep(3 * SECOND).await;
        assert!(server.cache.is_compaction_late());
        assert_eq!(server.metric("compactions_total"), compactions);

        drop(images);
        sleep(60 * SECOND).await;
        assert!(depth(&checked) < 6 && !server.cache.is_compaction_late());
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn readers_do_not_give_way_to_compaction_that_cannot_work() {
    simulate(async {
        let server = cramped();
        let mut checked = imaged(&server, "a").await;
        pile_up(&mut checked, 8, PAGES).await;
        sleep(3 * SECOND).await;
        assert!(!server.cache.is_compaction_late());
    });
}

/// The memory for log after 10 s in which reads of one page trail the tip by 3 s.
async fn log_bytes_beside(prompt_reads: usize) -> u64 {
    let setup = Setup::manual().with(|config| config.memtable_memory_bytes = 64 << 20);
    let server = Server::new(setup);
    let mut checked = imaged(&server, "a").await;
    let mut tips = vec![checked.tip(); 30];
    for step in 0..100 {
        if step % 3 == 0 {
            pile_up(&mut checked, 1, PAGES / 2).await;
        }
        tips.push(checked.tip());
        for lsn in std::iter::repeat_n(checked.tip(), prompt_reads).chain([tips[step]]) {
            checked.try_check(PageNo(0), lsn).await.unwrap();
        }
        sleep(SECOND / 10).await;
    }
    server.host.usage().log_memory_bytes
}

#[test]
fn memtables_are_kept_for_a_lagging_reader_but_not_for_stragglers() {
    let [lagging, straggling] = [0, 20].map(|reads| simulate(log_bytes_beside(reads)));
    assert!(2 * straggling < lagging, "{straggling} against {lagging}");
}
