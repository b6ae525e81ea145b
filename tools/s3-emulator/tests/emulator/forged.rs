//! Tenants whose layers are computed on demand.

use object_store::ObjectStoreExt;
use tidewell_emulator::{ForgedTenant, HistoryShape, forged_counter};
use tidewell_layer::{Block, Footer, Table};

use crate::harness::{Running, get};

fn tenant(pages: u32) -> ForgedTenant {
    let shape = HistoryShape { pages, intervals: 1, deltas: 11 };
    ForgedTenant { name: "shop".into(), era: "era".into(), shape }
}

#[tokio::test]
async fn a_forged_layer_is_well_formed_and_each_range_of_it_agrees_with_the_whole() {
    let emulator = Running::start().await;
    emulator.control.forge(&tenant(1001)).await.unwrap();
    let layers = emulator.control.list("objects/").await.unwrap();
    assert_eq!(layers.len(), 14);
    let mut rng = fastrand::Rng::with_seed(1);
    for layer in layers {
        let whole = get(&emulator.store, &layer.key).await.unwrap();
        assert_eq!(whole.len() as u64, layer.size);
        let Footer { id, tail_bytes, .. } = Footer::decode(&whole).unwrap();
        let tail = whole.len() - tail_bytes as usize;
        let table = Table::decode(id, tail as u64, &whole[tail..]).unwrap();
        for span in (0..table.blocks()).map(|block| table.span(block..block + 1)) {
            Block::check(id, span.start, &whole[span.start as usize..span.end as usize]).unwrap();
        }
        for start in [0, rng.usize(..tail), tail - 1, tail, whole.len() - 1] {
            let end = rng.usize(start + 1..=whole.len());
            let key = layer.key.as_str().into();
            let part = emulator.store.get_range(&key, start as u64..end as u64).await.unwrap();
            assert!(part == whole[start..end], "{key} at {start}..{end}");
        }
    }
}

#[tokio::test]
async fn forged_layers_take_no_room_and_can_be_deleted() {
    let emulator = Running::start().await;
    emulator.control.forge(&tenant(2_200_000)).await.unwrap();
    let mut layers = emulator.control.list("objects/").await.unwrap();
    layers.retain(|it| forged_counter(it.key.trim_end_matches(".era")).is_some());
    assert!(layers.iter().map(|it| it.size).sum::<u64>() > 30_000_000_000);
    let before = emulator.control.stats().await.unwrap();
    assert!(before.bytes < 1_000_000);

    emulator.store.delete(&layers[0].key.as_str().into()).await.unwrap();
    assert!(get(&emulator.store, &layers[0].key).await.is_err());
    let after = emulator.control.stats().await.unwrap();
    assert_eq!((after.objects, after.bytes), (before.objects - 1, before.bytes));
}

#[tokio::test]
async fn a_used_name_and_an_impossible_shape_are_refused() {
    let emulator = Running::start().await;
    let refusal =
        async |pages| emulator.control.forge(&tenant(pages)).await.unwrap_err().to_string();
    assert!(refusal(0).await.contains("1 to 2,000,000,000 pages"));
    emulator.control.forge(&tenant(1)).await.unwrap();
    assert!(refusal(1).await.contains("the name shop is in use"));
}
