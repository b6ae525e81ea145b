//! What a tenant uploads follows its WAL, and not its size.

use std::ops::Range;

use tidewell_types::{Change, PageNo};
use tokio::time::sleep;

use crate::checked::Checked;
use crate::compaction::depth;
use crate::server::{SECOND, Server, Setup, settle, simulate};

/// It leaves the tails about 1 MB, which four flushes fill.
const MEMORY_BYTES: u64 = 4 << 20;
const RECORDS_PER_FLUSH: usize = 256;
const RECORD_BYTES: usize = 1000;

/// A tenant of so many pages that do not compress, in layers of 1 MiB, on a server with the usual depth.
async fn imaged(pages: u64) -> (Server, Checked) {
    let setup = Setup::roomy().without_inline_layers().without_disk().layers_of(1 << 20);
    let server = Server::new(setup.with(|config| config.compaction_depth = 16..=16));
    let mut checked = Checked::create(&server, "a").await;
    for first in (0..pages).step_by(256) {
        checked.fill(first..first + 256).await;
    }
    checked.compact().await;
    settle().await;
    server.host.fit_process(0, MEMORY_BYTES);
    (server, checked)
}

/// Flushes small records for random `pages` and reads a few. Returns the bytes of layers for each byte of WAL.
async fn churn(server: &Server, checked: &mut Checked, pages: Range<u64>, flushes: usize) -> f64 {
    let written = || server.metric("flushed_bytes_total") + server.metric("compacted_bytes_total");
    let before = written();
    for _ in 0..flushes {
        let entries = Vec::from_iter((0..RECORDS_PER_FLUSH).map(|_| {
            let mut data = vec![0; RECORD_BYTES];
            checked.random.fill(&mut data);
            vec![(PageNo(checked.random.u64(pages.clone())), Change::Patch { offset: 0, data })]
        }));
        checked.append(entries).await;
        checked.flush().await;
        let page = PageNo(checked.random.u64(pages.clone()));
        checked.try_check(page, checked.tip()).await.unwrap();
        sleep(30 * SECOND).await;
    }
    (written() - before) as f64 / (flushes * RECORDS_PER_FLUSH * RECORD_BYTES) as f64
}

#[test]
fn uploads_stay_a_small_multiple_of_the_wal_however_far_the_pages_outgrow_the_memory() {
    let multiples = [512, 2048, 8192].map(|pages| {
        simulate(async {
            let (server, mut checked) = imaged(pages).await;
            let multiple = churn(&server, &mut checked, 0..pages, 48).await;
            assert!(depth(&checked) <= 16);
            checked.check_at(checked.tip()).await;
            multiple
        })
    });
    println!("{multiples:.1?}");
    assert!(multiples.iter().all(|&multiple| multiple <= 4.0), "{multiples:.1?}");
}

#[test]
fn a_large_tenant_gets_images_for_memory_while_only_a_small_range_changes() {
    simulate(async {
        let (server, mut checked) = imaged(4096).await;
        let images = || server.metric("images_from_tails_total");
        let before = images();
        let multiple = churn(&server, &mut checked, 2000..2064, 24).await;
        let for_range = images() - before;
        assert!(for_range >= 3 && multiple <= 4.0, "{for_range} images, {multiple:.1}");
        assert_eq!(server.metric("shed_tails_total"), 0);

        let multiple = churn(&server, &mut checked, 0..4096, 12).await;
        assert!(multiple <= 4.0, "{multiple:.1} once every range changes");

        // The next owner cannot know which ranges those deltas have changed.
        checked.reattach(&server).await;
        let multiple = churn(&server, &mut checked, 2000..2064, 12).await;
        assert!(multiple <= 4.0, "{multiple:.1} after an attach");
        checked.check_at(checked.tip()).await;
    });
}
