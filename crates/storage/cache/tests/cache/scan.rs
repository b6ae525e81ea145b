//! A scan costs about the bytes that it reads, however many of its reads are waiting.

use std::sync::Arc;

use tidewell_cache::EXTENT_BYTES;
use tidewell_layer::Layer;

use crate::rig::{LARGE, Rig, Stampede, settle};

async fn read_at_once(rig: &Rig, layer: &Arc<Layer>, pages: impl Iterator<Item = u64>) {
    Stampede(pages.map(|page| tokio::spawn(rig.read(layer, page))).collect()).all_served().await;
}

#[tokio::test(start_paused = true)]
async fn a_scan_of_a_layer_that_cannot_stay_fetches_each_window_once() {
    let rig = Rig::with(|config| config.disk_bytes = 1 << 20);
    let layer = rig.remote(1, LARGE);
    rig.cache.table(&layer).await.unwrap();
    for first in (0..LARGE).step_by(250) {
        read_at_once(&rig, &layer, first..first + 250).await;
    }

    let requests = rig.body_requests(&layer);
    let bytes: u64 = requests.iter().map(|range| range.end - range.start).sum();
    assert!(bytes < layer.bytes * 21 / 20, "{bytes} bytes for a layer of {}", layer.bytes);
    assert!(requests.len() < 70, "{requests:?}");
}

#[tokio::test(start_paused = true)]
async fn readers_who_pile_up_in_one_extent_do_not_bring_the_rest_of_the_layer() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    rig.cache.table(&layer).await.unwrap();
    read_at_once(&rig, &layer, (0..500).rev()).await;
    settle().await;

    let requests = rig.body_requests(&layer);
    assert!(requests.iter().all(|range| range.end <= EXTENT_BYTES), "{requests:?}");
}
