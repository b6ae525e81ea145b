//! Images are made when memory, the disk or readers need them, and not before.

use tidewell_types::{Change, PageNo};
use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::long_jobs::pile_up;
use crate::server::{MINUTE, SECOND, Server, Setup, settle, simulate};

pub const PAGES: u64 = 256;

/// No depth that these tests reach asks for a job.
fn deep() -> Setup {
    Setup::roomy().without_inline_layers().with(|config| config.compaction_depth = 100..=100)
}

/// A tenant that has 2 MB of images, and is being read.
pub async fn imaged(server: &Server, name: &str) -> Checked {
    let mut checked = Checked::create(server, name).await;
    checked.fill(0..PAGES).await;
    checked.compact().await;
    checked.check_at(checked.tip()).await;
    checked
}

/// Adds about 50 KB to its tails.
pub async fn patch_every_page(checked: &mut Checked) {
    let patch = |page| (PageNo(page), Change::Patch { offset: 0, data: vec![7; 200] });
    checked.append(vec![(0..PAGES).map(patch).collect()]).await;
    checked.flush().await;
}

#[test]
fn tails_are_held_below_their_limit_by_images_of_the_tenant_that_has_most() {
    for (memory_bytes, is_short) in [(1 << 30, false), (7 << 20, true)] {
        simulate(async {
            let server = Server::new(deep());
            let [mut busy, mut calm] = [imaged(&server, "a").await, imaged(&server, "b").await];
            server.host.fit_process(0, memory_bytes);
            patch_every_page(&mut calm).await;
            for _ in 0..60 {
                patch_every_page(&mut busy).await;
                busy.try_check(PageNo(0), busy.tip()).await.unwrap();
                sleep(2 * SECOND).await;
                assert!(server.host.usage().tail_bytes < memory_bytes / 3);
            }
            assert_eq!(depth(&busy) < 60, is_short);
            assert_eq!(depth(&calm), 1);
            assert_eq!(server.metric("images_from_tails_total") > 0, is_short);
            assert_eq!(server.metric("shed_tails_total"), 0);
            busy.check_at(busy.tip()).await;
        });
    }
}

#[test]
fn images_keep_what_reads_at_the_tip_need_within_the_disk() {
    for (disk_bytes, is_short) in [(64 << 20, false), (6 << 20, true)] {
        simulate(async {
            let server = Server::new(Setup { disk_bytes, ..deep() });
            let mut checked = imaged(&server, "a").await;
            for _ in 0..5 {
                pile_up(&mut checked, 1, PAGES / 2).await;
                settle().await;
            }
            assert_eq!(depth(&checked) < 3, is_short, "{}", depth(&checked));
        });
    }
}

#[test]
fn a_tenant_whose_tails_are_too_large_to_load_gets_images_once_it_is_read() {
    simulate(async {
        let server = Server::new(deep().without_disk());
        let mut checked = imaged(&server, "a").await;
        for _ in 0..4 {
            patch_every_page(&mut checked).await;
        }
        checked.reattach(&server).await;
        sleep(10 * MINUTE).await;
        assert_eq!(depth(&checked), 4, "nobody has read it");
        server.host.fit_process(0, 200_000);
        for _ in 0..3 {
            checked.tenant.evict().await;
            checked.check_at(checked.tip()).await;
        }
        settle().await;
        assert_eq!((depth(&checked), server.metric("loaded_tails_total")), (0, 0));

        server.host.fit_process(0, 1 << 30);
        checked.tenant.evict().await;
        checked.try_check(PageNo(PAGES - 1), checked.tip()).await.unwrap();
        for _ in 0..4 {
            patch_every_page(&mut checked).await;
        }
        settle().await;
        let tail_reads = server.metric("tail_reads_total");
        checked.try_check(PageNo(100), checked.tip()).await.unwrap();
        assert_eq!(server.metric("tail_reads_total"), tail_reads + 1);
    });
}

#[test]
fn a_cached_page_whose_tail_grows_over_many_flushes_stays_cheap_to_read_without_images() {
    simulate(async {
        let server = Server::new(deep());
        let mut checked = imaged(&server, "a").await;
        for flush in 1..=10 {
            checked.touch([1; 60]).await;
            checked.flush().await;
            settle().await;
            assert!(checked.tenant.has_cached(checked.tip(), &[PageNo(1)]));
            let calls = server.redo.calls();
            checked.try_check(PageNo(1), checked.tip()).await.unwrap();
            assert!(server.redo.calls() - calls <= 1 + 60 * flush % 112);
        }
        assert_eq!((depth(&checked), server.metric("cold_cuts_total")), (10, 0));
    });
}
