//! Objects whose bytes decay in the store, which goes on reporting their old checksum.

use tidewell_index::testing::TestBucket;
use tidewell_layer::{Layer, checksum};
use tidewell_store::ReadError;

use crate::integrity::read_start;
use crate::transfer::{noise, plant};

/// Given up: no reply tells this from a sound object behind a cache that garbles it. See
/// journal/bugs/rot-under-an-old-checksum-stays-unavailable.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the rotten layer is only unavailable")]
async fn a_layer_that_rots_under_its_old_checksum_is_corrupt() {
    let (bucket, body) = (TestBucket::new(1), noise(100));
    let layer = Layer { checksum: checksum(&body), ..plant(&bucket, "t", &body) };
    let store = bucket.store();
    assert!(matches!(read_start(&store, &layer, &body).await, Ok(Ok(()))));

    bucket.rot(&layer.key());
    for _ in 0..10 {
        match read_start(&store, &layer, &body).await {
            Ok(Err(_damage)) => return,
            Err(ReadError::Unavailable { .. }) => {}
            other => panic!("neither corrupt nor unavailable: {other:?}"),
        }
    }
    panic!("the rotten layer is only unavailable");
}
