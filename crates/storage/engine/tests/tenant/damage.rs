//! A layer that is damaged in the store costs the reads that need it, and nothing else.

use tidewell_index::keys;
use tidewell_index::testing::Logged;
use tidewell_types::{ErrorCode, PageNo};
use tokio::time::sleep;

use crate::checked::{Checked, refusal};
use crate::compaction::depth;
use crate::server::{HOUR, MINUTE, SECOND, Server, Setup, settle, simulate};

/// Spoils the one layer that has page 0's base, which lies under `deltas` flushes, and writes on.
async fn assert_life_goes_on(is_image: bool, is_lost: bool, deltas: usize) {
    let server = Server::new(Setup::manual().layers_of(64 << 10).without_cache().without_disk());
    let mut checked = Checked::create(&server, "a").await;
    checked.fill([0]).await;
    if is_image {
        checked.compact().await
    } else {
        checked.flush().await
    }
    let index = checked.tenant.index();
    let key = index.map().iter().next_back().unwrap().tiles()[0].layer.key();
    for _ in 0..deltas {
        checked.fill(1..3).await;
        checked.flush().await;
    }
    let whole = server.bucket.object(&key).unwrap();
    let mut damaged = whole.to_vec();
    damaged[100] ^= 1;
    if is_lost {
        server.bucket.lose(&key)
    } else {
        server.bucket.plant(&key, damaged)
    }
    checked.tenant.evict().await;

    server.host.pause_compaction(false);
    for _ in 0..100 {
        // Page 0 grows a chain that every merge would like to cut.
        let entries = [checked.images(1..3), checked.deltas([0; 8])].concat();
        checked.try_append(entries, MINUTE).await.unwrap();
        checked.flush().await;
    }
    settle().await;
    assert!(depth(&checked) <= 24, "{} deltas have piled up", depth(&checked));
    assert_eq!(refusal(checked.try_check(PageNo(0), checked.tip()).await), ErrorCode::Corrupt);
    for lsn in checked.model.positions(PageNo(1)) {
        checked.try_check(PageNo(1), lsn).await.unwrap();
    }

    server.bucket.plant(&key, whole);
    sleep(HOUR).await;
    checked.compact().await;
    checked.check_history().await;
}

#[test]
fn ingest_and_merges_go_on_above_a_damaged_or_missing_layer() {
    for (is_image, is_lost) in [(false, false), (false, true), (true, false), (true, true)] {
        simulate(assert_life_goes_on(is_image, is_lost, 0));
    }
}

#[test]
fn damage_that_is_found_under_a_deep_top_holds_ingest_back_only_until_that_is_merged() {
    simulate(assert_life_goes_on(false, true, 60));
}

#[test]
fn deltas_under_a_damaged_one_hold_no_ingest_back_and_are_compacted_once_it_is_put_back() {
    for is_inline in [false, true] {
        simulate(async {
            let setup = Setup::manual().layers_of(64 << 10).without_cache().without_disk();
            let server = Server::new(if is_inline { setup } else { setup.without_inline_layers() });
            let mut checked = Checked::create(&server, "a").await;
            for _ in 0..60 {
                checked.fill(0..2).await;
                checked.flush().await;
            }
            let index = checked.tenant.index();
            let key = index.map().iter().next_back().unwrap().tiles()[0].layer.key();
            // An inline layer's index must not be the head, whose loss ends the attachment.
            if is_inline {
                checked.fill(0..1).await;
                checked.flush().await;
            }
            let whole = server.bucket.object(&key).unwrap();
            server.bucket.lose(&key);
            checked.tenant.evict().await;
            server.host.pause_compaction(false);
            let entries = checked.images(0..2);
            checked.try_append(entries, MINUTE).await.unwrap();
            checked.flush().await;

            server.bucket.plant(&key, whole);
            sleep(HOUR).await;
            assert_eq!(depth(&checked), 0);
            checked.check_history().await;
        });
    }
}

#[test]
fn a_fetch_from_before_a_layers_upload_is_never_made_even_if_its_local_copy_is_lost() {
    simulate(async {
        let server = Server::new(
            Setup { buffer_bytes: 0, ..Setup::manual().without_inline_layers() }.without_cache(),
        );
        let mut checked = Checked::create(&server, "a").await;
        let is_layer = |request: &Logged| request.key.starts_with(keys::OBJECTS);
        let uploads = server.bucket.hold(move |request| is_layer(request) && request.is_write());
        checked.fill(0..4).await;
        assert_eq!(refusal(checked.tenant.flush(None, SECOND).await), ErrorCode::Unavailable);
        server.local_files().into_iter().for_each(|file| std::fs::write(file, []).unwrap());

        assert!(!checked.tenant.has_cached(checked.tip(), &[PageNo(0)]));
        let read = || checked.try_check(PageNo(0), checked.tip());
        server.bucket.take_log();
        read().await.unwrap();
        assert!(server.bucket.take_log().iter().all(|it| it.is_write() || !is_layer(it)));
        uploads.release();
        let (flushed, meanwhile) = tokio::join!(checked.tenant.flush(None, MINUTE), read());
        flushed.and(meanwhile).unwrap();
        read().await.unwrap();
    });
}
