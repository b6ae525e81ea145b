//! The chunked index against a plain list of strata, and its decoders against hostile bytes.

use std::collections::BTreeSet;

use proptest::prelude::*;
use tidewell_index::testing::TestBucket;
use tidewell_index::{Edit, LayerMap, read_index, summarize_chunk, summarize_root};
use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::Lsn;

use crate::owner::{Owner, assert_tidy, keys_of, start_deleter, stratum, tenant};

fn layers(strata: &[Stratum]) -> BTreeSet<(String, u64)> {
    let layers = strata.iter().flat_map(Stratum::tiles).map(|tile| &tile.layer);
    layers.map(|layer| (layer.object.to_string(), layer.bytes)).collect()
}

fn assert_same(map: &LayerMap, model: &[Stratum], random: &mut fastrand::Rng) {
    assert!(map.iter().eq(model));
    assert_eq!(map.layer_count(), layers(model).len());
    assert_eq!(map.bytes(), layers(model).iter().map(|(_, bytes)| bytes).sum::<u64>());
    let top = model.last().map_or(0, |top| top.end().0);
    for lsn in (0..30).map(|_| random.u64(..=top / 5) * 5).chain([0, top, top + 1]).map(Lsn) {
        let image = model.iter().position(|s| s.kind() == StratumKind::Image && s.end() == lsn);
        let delta = model.iter().position(|s| s.start() < lsn && lsn <= s.end());
        let count = image.or(delta).map_or(if lsn.0 > top { model.len() } else { 0 }, |at| at + 1);
        assert!(map.downward_from(lsn).eq(model[..count].iter().rev()), "at {lsn}");
    }
}

async fn random_edit(owner: &Owner, model: &[Stratum], random: &mut fastrand::Rng) -> Edit {
    let of_kind = |kind| model.iter().filter(|s| s.kind() == kind).collect::<Vec<_>>();
    let (deltas, images) = (of_kind(StratumKind::Delta), of_kind(StratumKind::Image));
    let at = random.usize(..deltas.len().max(1));
    let scale = [3, 30, 700][random.usize(..3)];
    let bare = deltas.get(at).map(|d| d.end().0).filter(|&e| images.iter().all(|i| i.end().0 != e));
    match (random.u8(..12), bare) {
        (0..=2, Some(_)) => {
            let last = (at + random.usize(..scale)).min(deltas.len() - 1);
            owner.plan_merge(deltas[at].start().0, deltas[last].end().0).await
        }
        (3..=5, Some(end)) => owner.plan_image(end).await,
        (6, Some(end)) => {
            let (mut edit, mut tiles) = (Edit::default(), Vec::new());
            for _ in 0..2 * scale {
                tiles.push(owner.upload(&mut edit).await);
            }
            Edit { add: vec![stratum(end, end, tiles)], ..edit }
        }
        (7, _) if !images.is_empty() => {
            owner.plan_collect(images[random.usize(..images.len())].end().0)
        }
        _ => owner.plan_flush(random.u64(1..=scale as u64)).await,
    }
}

#[tokio::test(start_paused = true)]
async fn random_edits_and_moves_agree_with_a_plain_list() {
    let mut most_chunks = 0;
    for seed in 0..6 {
        let (bucket, mut random) = (TestBucket::new(seed), fastrand::Rng::with_seed(seed));
        let mut owner = Owner::attach(bucket.store(), 1).await;
        let (deleter, _running) = start_deleter(&owner.store);
        let mut model: Vec<Stratum> = Vec::new();
        for step in 1..=80 {
            let edit = random_edit(&owner, &model, &mut random).await;
            let before = layers(&model);
            model.retain(|s| {
                !edit.remove.iter().any(|r| (r.start(), r.end()) == (s.start(), s.end()))
            });
            model.extend(edit.add.iter().cloned());
            model.sort_by_key(|stratum| (stratum.end(), stratum.kind()));
            let dropped = owner.commit(edit).await.unwrap();

            let mut keys = keys_of(&dropped);
            keys.sort();
            assert!(before.difference(&layers(&model)).map(|(key, _)| key).eq(&keys));
            deleter.enqueue(dropped, |_| {});
            if step % 10 == 0 {
                owner = Owner::attach(owner.store.clone(), step).await;
            }
            assert_same(owner.committer.index().map(), &model, &mut random);
            let root =
                summarize_root(&bucket.object(&bucket.head_key(&tenant())).unwrap()).unwrap();
            most_chunks = most_chunks.max(root.chunks.len());
        }
        deleter.drained().await;
        assert_tidy(&bucket);
    }
    assert!(most_chunks >= 4);
}

#[tokio::test(start_paused = true)]
async fn a_commit_costs_what_changed_and_a_tenant_that_shrinks_moves_back_into_its_root() {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(30_000).await;
    let mut chunks_written = 0;
    for step in 0..500 {
        let edit = match step {
            0 => owner.plan_merge(150_000, 150_050).await,
            _ => owner.plan_flush(1).await,
        };
        bucket.take_log();
        owner.commit(edit).await.unwrap();
        let log = bucket.take_log();
        assert!(log.len() <= 2 && log.iter().map(|request| request.bytes).sum::<u64>() < 64_000);
        // The other request writes the root.
        chunks_written += log.len() - 1;
    }
    assert_eq!(chunks_written, 3);
    owner.image(304_000).await;
    owner.collect(304_000).await;
    assert_eq!(
        summarize_root(&bucket.object(&bucket.head_key(&tenant())).unwrap()).unwrap().chunks,
        []
    );
    assert_eq!(read_index(&owner.store, &tenant()).await.unwrap().map().layer_count(), 101);
}

/// The root of a tenant of one layer, and the root and the chunk of a larger one.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn samples() -> [Vec<u8>; 3] {
    let bucket = TestBucket::new(1);
    let mut owner = Owner::attach(bucket.store(), 1).await;
    owner.flush(1).await;
    let small = bucket.object(&bucket.head_key(&tenant()));
    owner.flush(299).await;
    [small, bucket.object(&bucket.head_key(&tenant())), bucket.object("objects/t/1/1-300.chunk")]
        .map(|b| b.unwrap().to_vec())
}

#[test]
fn every_flipped_bit_and_every_cut_of_a_root_is_noticed() {
    let [root, ..] = samples();
    assert_eq!(summarize_root(&root).unwrap().layers[0].key, "objects/t/1/1-0");
    for bit in 0..root.len() * 8 {
        let mut flipped = root.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(summarize_root(&flipped).is_err() && summarize_root(&root[..bit / 8]).is_err());
    }
}

#[test]
fn hostile_bytes_with_a_right_checksum_never_panic_a_decoder() {
    let samples = samples();
    let patch = prop_oneof![Just(vec![0xff; 9]), prop::collection::vec(any::<u8>(), 0..4)];
    let patches = prop::collection::vec((6..400usize, patch), 1..4);
    proptest!(ProptestConfig::with_cases(5000), |(sample in 0..3usize, patches in patches)| {
        let mut body = samples[sample][..samples[sample].len() - 4].to_vec();
        for (at, patch) in patches {
            let at = at % body.len();
            body.splice(at..=at, patch);
        }
        body.extend(tidewell_layer::checksum(&body).to_le_bytes());
        let _ = (summarize_root(&body), summarize_chunk(&body));
    });
}
