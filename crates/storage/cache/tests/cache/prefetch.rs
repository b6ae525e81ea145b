//! Prefetches keep to their share of the link.

use std::time::Duration;

use tidewell_cache::PrefetchFor;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::rig::{Rig, SMALL};

#[tokio::test(start_paused = true)]
async fn a_standby_keeps_its_pace_although_every_pass_is_called_off() {
    const BYTES_PER_SECOND: u64 = 200_000;
    let (rig, purpose) = (Rig::new(), PrefetchFor::Standby(BYTES_PER_SECOND));
    let layers = Vec::from_iter((1..=30).map(|number| rig.remote(number, SMALL)));
    for layer in &layers {
        let called_off = CancellationToken::new();
        let fetch = rig.cache.prefetcher().fetch(layer, 0..layer.bytes, 1, purpose, &called_off);
        tokio::join!(fetch, async {
            sleep(Duration::from_secs(1)).await;
            called_off.cancel();
        });
    }
    let (share, burst) = (30 * BYTES_PER_SECOND, 4 * layers[0].bytes);
    let fetched = rig.counter("standby_bytes");
    assert!((share - burst..=share + burst).contains(&fetched), "{fetched}");
}
