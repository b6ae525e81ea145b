//! A cached page that is wrong does not become a durable image if it is in the sample.

use tidewell_types::{Change, PageNo};

use crate::checked::{Checked, read};
use crate::compaction::depth;
use crate::server::{Server, Setup, is_layer_read, settle, simulate};

const PAGES: u64 = 100;

/// Caches every page anew while redo gives wrong results. The layers stay right.
async fn cache_wrong_pages(server: &Server, checked: &mut Checked) {
    // A read caches a base as it is stored, unless so much follows that it packs the page anew.
    let long_patch = |page| vec![(page, Change::Patch { offset: 0, data: vec![1; 1100] })];
    checked.append(checked.model.pages().into_iter().map(long_patch).collect()).await;
    checked.flush().await;
    settle().await;
    checked.tenant.evict().await;
    server.redo.miscalculate(true);
    let pages = checked.model.pages();
    read(&checked.tenant, &pages, checked.tip()).await.unwrap();
    server.redo.miscalculate(false);
    let found = read(&checked.tenant, &pages[..1], checked.tip()).await.unwrap();
    assert!(found[0] != checked.model.page(pages[0], checked.tip()), "no wrong page was cached");
}

async fn due_for_images() -> (Server, Checked) {
    let server = Server::new(Setup::manual().without_disk().layers_of(256 << 10));
    let mut checked = Checked::create(&server, "a").await;
    checked.fill(0..PAGES).await;
    checked.compact().await;
    for round in 0..6 {
        checked.fill(10 * round..10 * round + 10).await;
        checked.touch(0..PAGES).await;
        checked.flush().await;
    }
    (server, checked)
}

/// Checks what the cache answers now, and then what is durable.
async fn check_cache_and_store(mut server: Server, mut checked: Checked) {
    checked.check_at(checked.tip()).await;
    checked.flush().await;
    server.wipe();
    checked.reattach(&server).await;
    checked.check_history().await;
}

#[test]
fn a_snapshot_of_wrong_pages_is_dropped_with_the_cache_and_the_images_come_from_the_layers() {
    simulate(async {
        let (server, mut checked) = due_for_images().await;
        cache_wrong_pages(&server, &mut checked).await;
        server.host.pause_compaction(false);
        settle().await;
        assert_eq!((depth(&checked), server.metric("images_from_cache_total")), (0, 0));
        assert!(server.metric("wrong_cached_pages_total") > 0);
        check_cache_and_store(server, checked).await;
    });
}

#[test]
fn a_snapshot_of_right_pages_reads_only_its_sample_from_the_layers() {
    simulate(async {
        let (server, checked) = due_for_images().await;
        checked.check_at(checked.tip()).await;
        settle().await;
        server.bucket.take_log();
        server.host.pause_compaction(false);
        settle().await;
        let counts = ["images_from_cache", "wrong_cached_pages", "verified_cached_pages"];
        // The list of 100 pages is cut into parts of 7.
        assert_eq!(counts.map(|name| server.metric(&format!("{name}_total"))), [1, 0, 15]);
        // Each page of the sample needs its base, and the small records of the deltas are cached.
        let reads = server.bucket.take_log().into_iter().filter(is_layer_read).count();
        assert!((1..=15).contains(&reads), "{reads} requests");
        check_cache_and_store(server, checked).await;
    });
}

#[test]
fn a_sampled_cut_of_a_wrong_page_drops_the_cache_and_takes_its_image_from_the_layers() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|config| config.cuts_per_verified_cut = 1));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..4).await;
        cache_wrong_pages(&server, &mut checked).await;
        checked.touch([0; 120]).await;
        settle().await;
        let counts = ["inline_images_total", "wrong_cached_pages_total"];
        assert_eq!(counts.map(|name| server.metric(name)), [1, 1]);
        check_cache_and_store(server, checked).await;
    });
}

#[test]
fn the_default_sample_of_cuts_is_small_and_is_taken_from_pages_that_readers_keep_refreshing() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.fill([0]).await;
        for _ in 0..3000 {
            read(&checked.tenant, &[PageNo(0)], checked.tip()).await.unwrap();
            checked.touch([0; 112]).await;
        }
        assert_eq!(server.metric("inline_images_total"), 3000);
        let verified = server.metric("verified_cached_pages_total");
        assert!((1..40).contains(&verified), "{verified} of 3,000 cuts were verified");
        assert_eq!(server.metric("wrong_cached_pages_total"), 0);
    });
}
