//! Roots, tombstones and chunks.
//!
//! An index that loads is then used as an owner would use it: searched, attached, edited and swept.
//! After each commit the store must give back the index that the owner holds.

use std::sync::Arc;

use tidewell_index::testing::{TestBucket, create_tenant, pretend_uploaded, take_over};
use tidewell_index::{
    AttachOptions, Committer, DEFAULT_GRACE, Edit, Force, Index, Lookup, ScrubOptions, SweepError,
    TenantChange, attach, keys, lookup, read_head, scrub, summarize_chunk,
};
use tidewell_layer::{Layer, LayerPlace, PageMask, Stratum, StratumKind, Tile};
use tidewell_store::Store;
use tidewell_types::{
    Digest, Generation, IndexState, Lsn, Mark, PageNo, SuccessorId, TenantSettings,
};

use crate::bucket::{self, tenant};
use crate::{Target, paused};

pub const INDEX: Target = Target {
    name: "index",
    run: |input| paused::run(async { use_bucket(&bucket::plant(input)).await }),
    seeds: || paused::run(seeds()),
};

/// Says whether the name's head could be read.
pub async fn use_bucket(bucket: &Arc<TestBucket>) -> bool {
    let store = bucket.store();
    for body in bucket.keys().iter().filter_map(|key| bucket.object(key)) {
        _ = summarize_chunk(&body);
    }
    _ = scrub(&store, &ScrubOptions::default(), |_, _| {}).await;
    let head = read_head(&store, &tenant()).await;
    let stored = head.as_ref().map_or(Generation(9), Index::generation);
    let later = |steps| Generation(stored.0.saturating_add(steps));
    if let Some(index) = head.as_ref().ok().filter(|it| it.header().state == IndexState::Live) {
        search(index, &store);
        if let Ok(mut owner) = take_over(&store, &tenant(), later(1)).await {
            edit(&mut owner, &store).await;
        }
    }
    force(&store, later(2), TenantChange::Undelete(None)).await;
    force(&store, later(3), TenantChange::Delete { grace: None }).await;
    head.is_ok_and(|head| head.header().state != IndexState::Damaged)
}

/// Makes a change even to a corrupt name, and sweeps after it. A forced attach needs a generation
/// above the Unix time in milliseconds.
async fn force(store: &Store, generation: Generation, change: TenantChange) -> Option<()> {
    let Lookup { etag, head } = lookup(store, &tenant(), &[]).await.ok()?;
    let force = head.is_err().then_some(Force { etag: etag.as_deref() });
    let generation = if force.is_some() { Generation(generation.0 | 1 << 42) } else { generation };
    let options = AttachOptions { force, ..AttachOptions::default() };
    let attached = attach(store, &tenant(), generation, options).await.ok()?;
    let owner = attached.change(change, None).await.ok()?;
    assert_eq!(read_head(store, &tenant()).await.unwrap().summary(), owner.index().summary());
    sweep(&owner).await;
    Some(())
}

/// Every retained position must lead down to an image, or to the start of the log.
fn search(index: &Index, store: &Store) {
    let (map, retained) = (index.map(), index.horizon()..=index.durable().lsn);
    assert!(retained.contains(&index.retention_horizon_now(store)));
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
    for plan in [flush, merge_oldest, image, collect, hand_over] {
        if owner.commit(plan(owner)).await.is_ok() {
            let (stored, held) = (read_head(store, &tenant()).await.unwrap(), owner.index());
            assert!(stored.map().iter().eq(held.map().iter()));
            assert_eq!((stored.durable(), stored.horizon()), (held.durable(), held.horizon()));
            assert_eq!(stored.header().successor, held.header().successor);
            assert_eq!(stored.map().layer_count(), held.map().layer_count());
        }
    }
    sweep(owner).await;
}

/// The layers exist only in the index, so a sweep may find the tenant corrupt. Nothing else may stop it.
async fn sweep(owner: &Committer) {
    let swept = owner.sweeper().sweep().await;
    assert!(matches!(swept, Ok(_) | Err(SweepError::Corrupt(_))), "{swept:?}");
}

fn flush(owner: &Committer) -> Edit {
    let start = owner.index().durable().lsn;
    let end = Lsn(start.0.saturating_add(10));
    Edit { marks: vec![Mark { lsn: end, digest: Digest(1) }], ..add(owner, start, end) }
}

fn hand_over(owner: &Committer) -> Edit {
    Edit { successor: Some(SuccessorId(7)), ..flush(owner) }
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
        let layer = Arc::new(Layer {
            object,
            place: LayerPlace::default(),
            page_runs: Default::default(),
            id,
            bytes: 99,
            tail_bytes: 50,
            checksum: 0,
            mask,
        });
        edit.uploaded.push(pretend_uploaded(new, layer.clone()));
        Tile { first_page, layer }
    });
    edit.add.push(Stratum::new(start, end, tiles.into()).unwrap());
    edit
}

/// One tenant at each stage of its life.
async fn seeds() -> Vec<Vec<u8>> {
    let bucket = TestBucket::new(1);
    let store = bucket.store();
    let mut owner =
        create_tenant(&store, &tenant(), Generation(1), TenantSettings::default()).await.unwrap();
    let mut seeds = vec![bucket::dump(&bucket)];
    // Nothing reads a superseded index, so the seeds have none.
    let mut commit = async |plan: fn(&Committer) -> Edit| {
        let superseded = bucket.head_key(&tenant());
        owner.commit(plan(&owner)).await.unwrap();
        bucket.lose(&superseded);
    };
    for plan in [flush, image, collect, flush, image, flush] {
        bucket.set_clock(bucket.seconds() + 100);
        commit(plan).await;
        seeds.push(bucket::dump(&bucket));
    }
    while !bucket.keys().iter().any(|key| key.ends_with(keys::CHUNK_SUFFIX)) {
        commit(flush).await;
    }
    seeds.push(bucket::dump(&bucket));
    commit(hand_over).await;
    seeds.push(bucket::dump(&bucket));
    force(&store, Generation(2), TenantChange::Delete { grace: None }).await.unwrap();
    seeds.push(bucket::dump(&bucket));
    force(&store, Generation(3), TenantChange::Create(TenantSettings::default())).await.unwrap();
    force(&store, Generation(4), TenantChange::Delete { grace: Some(DEFAULT_GRACE) })
        .await
        .unwrap();
    seeds.push(bucket::dump(&bucket));
    force(&store, Generation(5), TenantChange::Undelete(None)).await.unwrap();
    seeds.push(bucket::dump(&bucket));
    seeds
}
