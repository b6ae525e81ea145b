//! Loads whose readers have gone.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use tidewell_layer::{Layer, LayerId, LayerWriter, Namespace, ObjectName, Version};
use tidewell_types::{Generation, Lsn, PageNo, Record};

use crate::rig::{Rig, settle};

/// A layer in the store whose block index has about 150 KB.
fn with_large_table(rig: &Rig, number: u8) -> Arc<Layer> {
    let namespace = Namespace { tenant: "t".parse().unwrap(), created: Generation(1) }.into();
    let object = ObjectName { namespace, generation: Generation(1), counter: number.into() };
    let mut writer = LayerWriter::new(object, LayerId([number; 16]));
    for page in 0..1 << 14 {
        let record = Record::Plain(&[1, 0, 0, 7]);
        writer.add(Version { page: PageNo(page), lsn: Lsn((1 << 42) + page), record }, false);
    }
    let finished = writer.finish();
    rig.bucket.plant(&finished.layer.key(), finished.rest.to_vec());
    Arc::new(finished.layer)
}

/// No loan covers them, so a queue of them would grow for as long as readers gave up and tried again.
#[tokio::test(start_paused = true)]
async fn block_indexes_that_nobody_waits_for_do_not_queue_to_be_decoded() {
    let rig = Rig::new();
    let layers = Vec::from_iter((0..30).map(|number| with_large_table(&rig, number)));
    let (awaited, abandoned) = layers.split_at(10);
    abandoned.iter().for_each(|layer| assert!(rig.cache.table(layer).now_or_never().is_none()));
    let load = async |layers: &[Arc<Layer>]| {
        let tables = join_all(layers.iter().map(|layer| rig.cache.table(layer))).await;
        assert!(tables.iter().all(Result::is_ok));
    };
    load(awaited).await;
    settle().await;
    let decoded = abandoned.iter().filter(|layer| rig.cache.table_cached(layer).is_some()).count();
    assert!(decoded <= abandoned.len() / 2, "{decoded}");
    load(abandoned).await;
}
