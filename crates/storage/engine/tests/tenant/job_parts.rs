//! A large job runs in parts, and commits one stratum or none.

use tidewell_engine::{Loss, plant};
use tidewell_types::{ErrorCode, PageNo};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::compaction::depth;
use crate::long_jobs::{ask_to_compact, keys, reads_of};
use crate::server::{SECOND, Server, Setup, is_layer_write, simulate};

const PAGES: u64 = 400;

/// A tenant whose images have 200 layers, of which every read goes to the store. Its jobs have four parts.
async fn imaged() -> (Server, Checked) {
    let setup = Setup::manual().layers_of(16 << 10).without_cache().without_disk();
    let setup = setup.with(|it| (it.job_part_bytes, it.concurrent_flushes) = (1, 4));
    let server = Server::new(Setup { may_refuse_outputs: true, ..setup });
    let mut checked = Checked::create(&server, "a").await;
    checked.fill(0..PAGES).await;
    checked.compact().await;
    (server, checked)
}

#[test]
fn the_other_parts_go_on_while_one_waits_and_nothing_is_committed_before_it() {
    simulate(async {
        let (server, mut checked) = imaged().await;
        let images = checked.tenant.index().map().iter().next_back().unwrap().clone();
        checked.touch(0..PAGES).await;
        checked.flush().await;
        let first_layer = server.bucket.hold(reads_of([images.tiles()[0].layer.key()].into()));
        server.bucket.take_log();
        let compaction = ask_to_compact(&checked);
        sleep(SECOND).await;
        let uploads = server.bucket.take_log().into_iter().filter(is_layer_write).count();
        assert!(uploads >= images.tiles().len() / 4 * 3, "{uploads}");
        assert_eq!(depth(&checked), 1);

        first_layer.release();
        compaction.await.unwrap();
        assert_eq!(depth(&checked), 0);
        checked.check_at(checked.tip()).await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn parts_share_the_image_layers_that_have_not_changed() {
    simulate(async {
        let (_server, mut checked) = imaged().await;
        checked.touch([0, PAGES / 2 - 1, PAGES / 2, PAGES + 5]).await;
        checked.flush().await;
        let before = keys(&checked);
        checked.compact().await;
        assert!((3..=6).contains(&keys(&checked).difference(&before).count()));
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_page_that_any_part_loses_stops_the_whole_job() {
    for page in [0, PAGES / 2 - 1, PAGES / 2, PAGES - 1] {
        simulate(async {
            let (server, mut checked) = imaged().await;
            checked.touch(0..PAGES).await;
            checked.flush().await;
            plant(Some(Loss::Page(PageNo(page))));
            assert_eq!(refusal(checked.tenant.compact(WAIT).await), ErrorCode::Corrupt);
            plant(None);
            assert_eq!((depth(&checked), server.metric("refused_outputs_total")), (1, 1));
            checked.check_at(checked.tip()).await;
            server.assert_bucket_is_tidy().await;
        });
    }
}
