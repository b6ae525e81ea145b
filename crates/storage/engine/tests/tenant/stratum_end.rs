//! A stratum may end inside its layers. What they hold above its end belongs to another history, and
//! neither a read nor a compaction may see it.

use std::sync::Arc;

use tidewell_index::testing::take_over;
use tidewell_index::{Edit, Upload};
use tidewell_layer::{LayerWriter, Stratum, Tile, Version};
use tidewell_types::{Change, Entry, Generation, Lsn, PAGE_BYTES, PageNo, Record};

use crate::checked::{Checked, WAIT};
use crate::server::{Server, Setup, settle, simulate};

const PAGES: u64 = 4;
const STRATUM_END: u64 = 10;
const LAYER_END: u64 = 20;

/// Page 0 gets a base above the end of the stratum, and page 1 gets one below it.
fn change(page: u64, lsn: u64) -> Change<Vec<u8>> {
    match (page, lsn) {
        (0, 15) | (1, 5) => Change::Image { data: vec![lsn as u8; PAGE_BYTES] },
        _ => Change::Shift { offset: 0, data: vec![lsn as u8] },
    }
}

/// A tenant whose log ends at [`STRATUM_END`], in a layer that goes on to [`LAYER_END`].
async fn tenant_that_ends_inside_a_layer(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "a").await;
    let entry = |lsn| {
        let changes = (0..PAGES).map(|page| (PageNo(page), change(page, lsn)));
        Entry { lsn: Lsn(lsn), changes: changes.collect() }
    };
    checked.try_append_at((1..=STRATUM_END).map(entry).collect(), WAIT).await.unwrap();

    let namespace = checked.tenant.namespace();
    let mut committer = take_over(&server.store, &namespace.tenant, Generation(2)).await.unwrap();
    let object = committer.names().next();
    let mut writer = LayerWriter::new(object.name().clone(), object.id());
    for page in 0..PAGES {
        for lsn in 1..=LAYER_END {
            let change = change(page, lsn);
            let mut record = Vec::new();
            change.encode(&mut record);
            let record = Record::Plain(&record);
            let is_base = matches!(change, Change::Image { .. });
            writer.add(Version { page: PageNo(page), lsn: Lsn(lsn), record }, is_base);
        }
    }
    let finished = writer.finish();
    let layer = Arc::new(finished.layer);
    let mut upload = Upload::new(&server.store, object);
    upload.push(finished.rest).await;
    let uploaded = vec![upload.finish(layer.clone()).await.unwrap()];
    let tiles = vec![Tile { first_page: PageNo(0), layer }];
    let add = vec![Stratum::new(Lsn(0), Lsn(STRATUM_END), tiles).unwrap()];
    let edit = Edit { add, uploaded, marks: vec![checked.end()], ..Edit::default() };
    drop(committer.commit(edit).await.unwrap());
    checked.successor_in(server, Generation(3)).await
}

#[test]
fn reads_merges_and_images_stop_at_the_end_of_a_stratum() {
    for compacts in [false, true] {
        simulate(async {
            let mut server = Server::new(Setup { compacts, ..Setup::roomy() });
            let mut checked = tenant_that_ends_inside_a_layer(&server).await;
            for _ in 0..8 {
                checked.touch((0..PAGES).cycle().take(100)).await;
                checked.check_at(checked.tip()).await;
                checked.flush().await;
                settle().await;
            }
            checked.check_history().await;
            checked.compact().await;
            assert!(server.metric("audit_reads_total") > 0, "no table shows where a run ends");
            server.wipe();
            checked.reattach(&server).await;
            checked.check_history().await;
        });
    }
}
