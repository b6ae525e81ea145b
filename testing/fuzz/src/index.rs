//! Roots, tombstones and chunks.
//!
//! An index that loads is then used as an owner would use it: searched, attached, edited and swept.
//! After each commit the store must give back the index that the owner holds.

use std::sync::Arc;

use tidewell_index::testing::{TestBucket, pretend_uploaded};
use tidewell_index::{
    Committer, Edit, Expect, Index, ScrubOptions, Store, attach, delete_tenant, delete_unreadable,
    keys, read_index, scrub, summarize_chunk, summarize_root,
};
use tidewell_layer::{Layer, PageMask, Stratum, StratumKind, Tile};
use tidewell_types::{Digest, Generation, Incarnation, Lsn, Mark, PageNo, TenantSettings};

use crate::bucket::{self, tenant};
use crate::{Target, paused};

pub const INDEX: Target = Target {
    name: "index",
    run: |input| paused::run(use_index(input)),
    seeds: || paused::run(seeds()),
};

async fn use_index(input: &[u8]) -> bool {
    let bucket = bucket::plant(input);
    let store = bucket.store();
    for body in bucket.keys().iter().filter_map(|key| bucket.object(key)) {
        _ = summarize_chunk(&body);
    }
    _ = scrub(&store, &ScrubOptions::default(), |_, _| {}).await;
    if let Ok(index) = read_index(&store, &tenant()).await {
        search(&index, &store);
        let expect = Expect::Existing(index.namespace().incarnation);
        let generation = Generation(index.generation().0.saturating_add(1));
        if let Ok(mut owner) = attach(&store, &tenant(), generation, expect).await {
            edit(&mut owner, &store).await;
        }
        return true;
    }
    let root = bucket.object(&keys::index(&tenant())).and_then(|it| summarize_root(&it).ok());
    _ = delete_tenant(&store, &tenant(), Incarnation(1), Generation(9)).await;
    let (meant, permission) = (Some(Incarnation(1)), async { Ok::<_, ()>(()) });
    _ = delete_unreadable(&store, &tenant(), meant, Generation(9), permission).await;
    root.is_some_and(|root| root.incarnation.is_none())
}

/// Every retained position must lead down to an image, or to the start of the log.
fn search(index: &Index, store: &Store) {
    let (map, retained) = (index.map(), index.horizon()..=index.durable().lsn);
    assert!(retained.contains(&store.retention_horizon(index)));
    _ = (index.early_times(), map.iter().map(Stratum::bytes).max());
    let ends = map.iter().map(Stratum::end).filter(|end| retained.contains(end));
    for lsn in ends.take(8).chain([index.horizon()]) {
        let mut wanted = lsn;
        for stratum in map.downward_from(lsn) {
            assert!(stratum.start() <= wanted && wanted <= stratum.end());
            assert!(stratum.spans().all(|(pages, it)| stratum.layer_for(*pages.end()) == it));
            wanted = stratum.start();
            if stratum.kind() == StratumKind::Image {
                wanted = Lsn(0);
                break;
            }
        }
        assert_eq!(wanted, Lsn(0), "{lsn} cannot be read");
    }
}

async fn edit(owner: &mut Committer, store: &Store) {
    for plan in [flush, merge_oldest, image, collect] {
        if owner.commit(plan(owner)).await.is_ok() {
            let (stored, held) = (read_index(store, &tenant()).await.unwrap(), owner.index());
            assert!(stored.map().iter().eq(held.map().iter()));
            assert_eq!((stored.durable(), stored.horizon()), (held.durable(), held.horizon()));
            assert_eq!(stored.map().layer_count(), held.map().layer_count());
        }
    }
    owner.sweeper().sweep().await.unwrap();
}

fn flush(owner: &Committer) -> Edit {
    let start = owner.index().durable().lsn;
    let end = Lsn(start.0.saturating_add(10));
    Edit { marks: vec![Mark { lsn: end, digest: Digest(1) }], ..add(owner, start, end) }
}

fn merge_oldest(owner: &Committer) -> Edit {
    let above_image = owner.index().map().iter().skip_while(|it| it.kind() == StratumKind::Image);
    let remove: Vec<_> = above_image.take(2).cloned().collect();
    let (Some(first), Some(last)) = (remove.first(), remove.last()) else { return Edit::default() };
    let edit = add(owner, first.start(), last.end());
    Edit { remove, ..edit }
}

fn image(owner: &Committer) -> Edit {
    add(owner, owner.index().durable().lsn, owner.index().durable().lsn)
}

fn collect(owner: &Committer) -> Edit {
    let end = owner.index().durable().lsn;
    let remove = owner.index().map().iter().filter(|it| it.start() < end).cloned().collect();
    Edit { remove, horizon: Some(end), ..Edit::default() }
}

/// Adds a stratum of two layers, which exist only in the index.
fn add(owner: &Committer, start: Lsn, end: Lsn) -> Edit {
    let mut edit = Edit::default();
    let tiles = [PageNo(0), PageNo(100)].map(|first_page| {
        let new = owner.names().next();
        let (object, id, mask) = (new.name().clone(), new.id(), PageMask(1));
        let layer = Arc::new(Layer { object, id, bytes: 99, tail_bytes: 50, checksum: 0, mask });
        edit.uploaded.push(pretend_uploaded(new, layer.clone()));
        Tile { first_page, layer }
    });
    edit.add.push(Stratum::new(start, end, tiles.into()).unwrap());
    edit
}

/// One tenant at each stage of its life.
async fn seeds() -> Vec<Vec<u8>> {
    let bucket = TestBucket::new(1);
    let (store, expect) = (bucket.store(), Expect::first(TenantSettings::default()));
    let mut owner = attach(&store, &tenant(), Generation(1), expect).await.unwrap();
    let mut seeds = vec![bucket::dump(&bucket)];
    for plan in [flush, image, collect, flush, image, flush] {
        bucket.set_clock(bucket.seconds() + 100);
        owner.commit(plan(&owner)).await.unwrap();
        seeds.push(bucket::dump(&bucket));
    }
    while !bucket.keys().iter().any(|key| key.ends_with(keys::CHUNK_SUFFIX)) {
        owner.commit(flush(&owner)).await.unwrap();
    }
    seeds.push(bucket::dump(&bucket));
    delete_tenant(&store, &tenant(), Incarnation(1), Generation(2)).await.unwrap();
    bucket
        .keys()
        .iter()
        .filter(|key| key.starts_with(keys::OBJECTS))
        .for_each(|it| bucket.lose(it));
    seeds.push(bucket::dump(&bucket));
    seeds
}
