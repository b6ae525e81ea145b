//! No durable byte comes from the page cache, so even a single wrong cached page is never saved.

use tidewell_types::{Change, PageNo};

use crate::checked::{Checked, WAIT, read};
use crate::compaction::depth;
use crate::server::{Server, Setup, settle, simulate};

const PAGES: u64 = 100;

/// Caches every page anew, and `wrong` while redo gives wrong results. The layers stay right.
async fn cache_one_wrong_page(server: &Server, checked: &mut Checked, wrong: PageNo) {
    // A read caches a base as it is stored, unless records follow it in the layers.
    let long_patch = |page| vec![(page, Change::Patch { offset: 0, data: vec![1; 1100] })];
    checked.append(checked.model.pages().into_iter().map(long_patch).collect()).await;
    checked.flush().await;
    settle().await;
    checked.tenant.evict().await;
    server.redo.miscalculate(true);
    read(&checked.tenant, &[wrong], checked.tip()).await.unwrap();
    server.redo.miscalculate(false);
    read(&checked.tenant, &checked.model.pages(), checked.tip()).await.unwrap();
    let found = read(&checked.tenant, &[wrong], checked.tip()).await.unwrap();
    assert!(found[0] != checked.model.page(wrong, checked.tip()), "no wrong page was cached");
}

/// Checks every version on a server that has nothing but the bucket.
async fn check_what_is_durable(mut server: Server, mut checked: Checked) {
    checked.flush().await;
    server.wipe();
    checked.reattach(&server).await;
    checked.check_history().await;
}

#[test]
fn one_wrong_cached_page_does_not_reach_the_images_of_a_compaction() {
    for wrong in [0, 41, 42, PAGES - 1] {
        simulate(async {
            let server = Server::new(Setup::manual().without_disk().layers_of(256 << 10));
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..PAGES).await;
            checked.compact().await;
            for round in 0..6 {
                checked.fill(10 * round..10 * round + 10).await;
                checked.touch(0..PAGES).await;
                checked.flush().await;
            }
            cache_one_wrong_page(&server, &mut checked, PageNo(wrong)).await;
            server.host.pause_compaction(false);
            settle().await;
            assert_eq!(depth(&checked), 0);
            check_what_is_durable(server, checked).await;
        });
    }
}

#[test]
fn one_wrong_cached_page_does_not_reach_the_cut_of_its_chain() {
    for wrong in 0..4 {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..4).await;
            cache_one_wrong_page(&server, &mut checked, PageNo(wrong)).await;
            checked.touch([wrong; 120]).await;
            settle().await;
            let counts = ["inline_images_total", "wrong_cached_pages_total"];
            assert_eq!(counts.map(|name| server.metric(name)), [1, 1]);
            checked.check_at(checked.tip()).await;
            check_what_is_durable(server, checked).await;
        });
    }
}

#[test]
fn a_server_that_verifies_its_reads_refuses_a_wrong_cached_page_whether_packed_or_not() {
    for (is_wrong, packs) in [(false, false), (false, true), (true, false), (true, true)] {
        simulate(async {
            let server = Server::new(Setup::manual().with(|config| config.verifies_reads = true));
            let mut checked = Checked::create(&server, "a").await;
            checked.touch([0]).await;
            checked.flush().await;
            checked.tenant.evict().await;
            let (tenant, tip) = (&checked.tenant, checked.tip());
            server.redo.miscalculate(is_wrong);
            tenant.trace(tip, PageNo(0), &mut [0; _], WAIT).await.unwrap();
            server.redo.miscalculate(false);
            assert!(tenant.has_cached(tip, &[PageNo(0)]));

            let (pages, mut flags) =
                (&mut [(PageNo(0), &mut [0; _], false)], vec![false; packs.into()]);
            let rest = tenant.begin_read(tip, pages, &mut flags).unwrap().unwrap();
            let outcome = tenant.finish_read(rest, pages, &mut flags, WAIT).await;
            assert_eq!((outcome.is_err(), flags.contains(&true)), (is_wrong, packs));
            assert_eq!(server.metric("verified_cached_pages_total"), 1);
        });
    }
}

#[test]
fn a_page_that_is_damaged_in_memory_reaches_no_answer_flush_or_cut() {
    for (is_base, user) in itertools::iproduct!([false, true], ["read", "flush", "cut"]) {
        simulate(async {
            let mut server = Server::new(Setup::manual());
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..4).await;
            checked.flush().await;
            checked.fill([1]).await;
            checked.touch([1]).await;
            checked.tenant.damage_in_memory(PageNo(1), is_base);
            match user {
                "read" => {
                    assert!(read(&checked.tenant, &[PageNo(1)], checked.tip()).await.is_err())
                }
                "flush" => assert!(checked.tenant.flush(Some(checked.end()), WAIT).await.is_err()),
                _ => {
                    let entries = checked.deltas([1; 120]);
                    _ = checked.try_append(entries, WAIT).await;
                    settle().await;
                }
            }
            assert!(server.metric("wrong_cached_pages_total") > 0, "no {user} noticed");
            assert_eq!(server.metric("inline_images_total"), 0);
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
        });
    }
}

#[test]
fn a_page_that_is_damaged_in_memory_reaches_no_image() {
    for is_base in [false, true] {
        simulate(async {
            let mut server = Server::new(Setup::manual().layers_of(256 << 10));
            let mut checked = Checked::create(&server, "a").await;
            checked.fill(0..PAGES).await;
            checked.compact().await;
            for round in 0..6 {
                checked.check_at(checked.tip()).await;
                checked.fill(10 * round..10 * round + 10).await;
                checked.touch(0..PAGES).await;
                checked.flush().await;
            }
            checked.tenant.damage_in_memory(PageNo(PAGES - 1), is_base);
            server.host.pause_compaction(false);
            settle().await;
            assert!(server.metric("image_base_reads_total") > 0, "the job trusted its memory");
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
        });
    }
}
