//! Reads of the store in a process that is near its budget. That budget is the whole process's, so this
//! test has a process to itself.

use std::time::Duration;

use tidewell_index::testing::{Faults, TestBucket};
use tidewell_layer::{Layer, LayerId, LayerWriter, Namespace, ObjectName};
use tidewell_resources::PROCESS_MEMORY;
use tidewell_store::{Priority, Store, StoreOptions};
use tidewell_types::Generation;
use tokio::time::sleep;

const MB: u64 = 1 << 20;

fn layer_of(tenant: u8) -> Layer {
    let namespace =
        Namespace { tenant: format!("t{tenant}").parse().unwrap(), created: Generation(1) };
    let object = ObjectName { namespace: namespace.into(), generation: Generation(1), counter: 0 };
    Layer { bytes: MB, ..LayerWriter::new(object, LayerId([tenant; 16])).finish().layer }
}

#[tokio::test(start_paused = true)]
async fn a_burst_of_reads_asks_the_store_for_no_more_than_there_is_memory_for() {
    assert!(PROCESS_MEMORY.enforce(500 * MB, 40 * MB, || 460 * MB));
    let bucket = TestBucket::new(1);
    let latency = Duration::from_millis(20);
    bucket.set_faults(Faults { latency, ..Default::default() });
    let store = Store::new(bucket.clone(), StoreOptions::new(1));
    let reads = Vec::from_iter((0..100).map(layer_of).map(|layer| {
        bucket.plant(&layer.key(), vec![0; MB as usize]);
        let store = store.clone();
        tokio::spawn(
            async move { store.read(&layer, 0..MB, Priority::Reader).await.unwrap().len() },
        )
    }));
    sleep(2 * latency).await;
    let requests = bucket.take_log().len();
    assert!((1..40).contains(&requests), "{requests} MB were asked for, and 40 are free");

    // The others go on as the reclaimer finds room again.
    while !reads.iter().all(|read| read.is_finished()) {
        PROCESS_MEMORY.measure(0);
        sleep(latency).await;
    }
    for read in reads {
        assert_eq!(read.await.unwrap() as u64, MB);
    }
    assert_eq!(PROCESS_MEMORY.expected_bytes(), 0);
}
