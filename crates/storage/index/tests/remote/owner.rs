//! A tenant's owner that makes the edits a server makes, with layers of a few bytes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::{Hold, Kind, TestBucket};
use tidewell_index::{
    AttachError, AttachOptions, Attached, ChangeError, CommitError, Committer, Corruption,
    DEFAULT_GRACE, Deleter, Dropped, Edit, Force, Header, Index, NewObject, TenantChange, Upload,
    Uploaded, attach, lookup,
};
use tidewell_layer::{Layer, PageMask, Stratum, Tile};
use tidewell_store::{Store, Version};
use tidewell_types::{
    Digest, Generation, IndexState, Lsn, Mark, PageNo, Receipt, TenantName, TenantSettings,
};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Long enough for superseded indexes to be deleted.
pub const PAST_THE_DELAY: Duration = Duration::from_secs(140);

pub fn tenant() -> TenantName {
    "t".parse().unwrap()
}

pub fn mark(lsn: u64) -> Mark {
    Mark { lsn: Lsn(lsn), digest: Digest(!lsn) }
}

pub fn describe(object: &NewObject, body: &[u8]) -> Arc<Layer> {
    Arc::new(Layer {
        object: object.name().clone(),
        place: Default::default(),
        page_runs: Default::default(),
        id: object.id(),
        bytes: body.len() as u64,
        tail_bytes: 4,
        checksum: tidewell_layer::checksum(body),
        mask: PageMask(object.name().counter),
    })
}

pub fn stratum(start: u64, end: u64, layers: impl IntoIterator<Item = Arc<Layer>>) -> Stratum {
    let tiles = (0..).zip(layers).map(|(at, layer)| Tile { first_page: PageNo(at * 100), layer });
    Stratum::new(Lsn(start), Lsn(end), tiles.collect()).unwrap()
}

pub struct Owner {
    pub store: Store,
    pub committer: Committer,
}

impl Owner {
    /// Creates the tenant, or takes it over.
    pub async fn try_attach(store: Store, generation: u64) -> Result<Owner, ChangeError> {
        let attached = attach_with(&store, generation, &[]).await?;
        let committer = match attached.header().state {
            IndexState::Tombstone => {
                attached.change(TenantChange::Create(TenantSettings::default()), None).await?
            }
            _ => attached.load().await?,
        };
        Ok(Owner { store, committer })
    }

    pub async fn attach(store: Store, generation: u64) -> Owner {
        Owner::try_attach(store, generation).await.unwrap()
    }

    pub fn durable(&self) -> u64 {
        self.committer.index().durable().lsn.0
    }

    pub fn strata(&self) -> Vec<Stratum> {
        self.committer.index().map().iter().cloned().collect()
    }

    /// Uploads a layer whose bytes are its key, and adds the proof to `edit`.
    pub async fn upload(&self, edit: &mut Edit) -> Arc<Layer> {
        let object = self.committer.names().next();
        let body = Bytes::from(object.name().to_string());
        let layer = describe(&object, &body);
        let mut upload = Upload::new(&self.store, object);
        upload.push(body).await;
        edit.uploaded.push(upload.finish(layer.clone()).await.unwrap());
        layer
    }

    pub fn receipt(&self) -> Receipt {
        self.committer.index().header().receipt()
    }

    /// Appends ten positions, in an inline layer with these bytes, or with its name if they are empty.
    pub fn plan_inline(&self, body: Bytes) -> Edit {
        let object = self.committer.names().next();
        let body = if body.is_empty() { object.name().to_string().into() } else { body };
        let layer = describe(&object, &body);
        let start = self.durable();
        Edit {
            uploaded: vec![Uploaded::inline(object, layer.clone(), vec![body]).unwrap()],
            add: vec![stratum(start, start + 10, [layer])],
            marks: vec![mark(start + 10)],
            ..Edit::default()
        }
    }

    pub async fn flush_inline(&mut self) -> Dropped {
        self.commit(self.plan_inline(Bytes::new())).await.unwrap()
    }

    /// Appends so many delta strata, ten positions each.
    pub async fn plan_flush(&self, strata: u64) -> Edit {
        let mut edit = Edit::default();
        for start in (self.durable()..).step_by(10).take(strata as usize) {
            let layer = self.upload(&mut edit).await;
            edit.add.push(stratum(start, start + 10, [layer]));
            edit.marks.push(mark(start + 10));
        }
        edit
    }

    /// Replaces everything above `start`, up to the deltas that end at `end`, by one delta stratum.
    pub async fn plan_merge(&self, start: u64, end: u64) -> Edit {
        let inside = |s: &Stratum| s.end().0 > start && s.start().0 < end;
        let remove = self.strata().into_iter().filter(inside).collect();
        let mut edit = Edit { remove, ..Edit::default() };
        let layer = self.upload(&mut edit).await;
        edit.add.push(stratum(start, end, [layer]));
        edit
    }

    /// Inserts an image stratum of two tiles, the first shared with the image stratum below if any.
    pub async fn plan_image(&self, at: u64) -> Edit {
        let mut edit = Edit::default();
        let map = self.committer.index().map();
        let below = map.downward_from(Lsn(at)).find(|s| s.start() == s.end()).cloned();
        let first = match below {
            Some(image) => image.tiles()[0].layer.clone(),
            None => self.upload(&mut edit).await,
        };
        let second = self.upload(&mut edit).await;
        edit.add.push(stratum(at, at, [first, second]));
        edit
    }

    /// Raises the horizon to the image stratum at `at`, and removes everything below it.
    pub fn plan_collect(&self, at: u64) -> Edit {
        let remove = self.strata().into_iter().filter(|s| s.start().0 < at).collect();
        Edit { remove, horizon: Some(Lsn(at)), ..Edit::default() }
    }

    pub async fn commit(&mut self, edit: Edit) -> Result<Dropped, CommitError> {
        Ok(self.committer.commit(edit).await?.into_dropped())
    }

    pub async fn flush(&mut self, strata: u64) -> Dropped {
        self.commit(self.plan_flush(strata).await).await.unwrap()
    }

    pub async fn merge(&mut self, start: u64, end: u64) -> Dropped {
        self.commit(self.plan_merge(start, end).await).await.unwrap()
    }

    pub async fn image(&mut self, at: u64) -> Dropped {
        self.commit(self.plan_image(at).await).await.unwrap()
    }

    pub async fn collect(&mut self, at: u64) -> Dropped {
        self.commit(self.plan_collect(at)).await.unwrap()
    }
}

pub async fn attach_with(
    store: &Store,
    generation: u64,
    receipts: &[Receipt],
) -> Result<Attached, AttachError> {
    attach(
        store,
        &tenant(),
        Generation(generation),
        AttachOptions { receipts, ..AttachOptions::default() },
    )
    .await
}

/// Attaches by force over the present head.
pub async fn force(
    store: &Store,
    generation: u64,
    receipts: &[Receipt],
) -> Result<Attached, AttachError> {
    let etag = lookup(store, &tenant(), receipts).await.unwrap().etag;
    let force = Some(Force { etag: etag.as_deref() });
    attach(
        store,
        &tenant(),
        Generation(generation),
        AttachOptions { receipts, force, ..AttachOptions::default() },
    )
    .await
}

pub async fn change(
    store: &Store,
    generation: u64,
    change: TenantChange,
) -> Result<Committer, ChangeError> {
    attach_with(store, generation, &[]).await?.change(change, None).await
}

pub async fn delete(store: &Store, generation: u64, grace: Option<Duration>) -> Committer {
    change(store, generation, TenantChange::Delete { grace }).await.unwrap()
}

pub fn restore_of(source: &Arc<TestBucket>, index: Index) -> TenantChange {
    TenantChange::Restore {
        named_until_unix_ms: None,
        store: source.store(),
        index: Arc::new(index),
        grace: Some(DEFAULT_GRACE),
    }
}

/// Looks up a name that has been used.
pub async fn head(bucket: &Arc<TestBucket>, receipts: &[Receipt]) -> Result<Header, Corruption> {
    lookup(&bucket.store(), &tenant(), receipts).await.unwrap().head.map(Option::unwrap)
}

/// Alters the root of a head that has no inline layer, and gives it the right checksum again.
pub fn alter_head(bucket: &TestBucket, alter: impl FnOnce(&mut [u8])) {
    let key = bucket.head_key(&tenant());
    let mut object = bucket.object(&key).unwrap().to_vec();
    let (root, _length) = object.split_last_chunk_mut::<4>().unwrap();
    let (content, checksum) = root.split_last_chunk_mut().unwrap();
    alter(content);
    *checksum = tidewell_layer::checksum(content).to_le_bytes();
    bucket.plant(&key, object);
}

/// A copy of a bucket, as an operator would make it with the store's own tools.
pub struct Backup(Vec<(String, (Version, Bytes))>);

impl Backup {
    pub fn of(bucket: &TestBucket) -> Backup {
        Backup(bucket.keys().iter().map(|key| (key.clone(), bucket.version(key))).collect())
    }

    pub fn copy_over(&self, bucket: &TestBucket) {
        self.0.iter().for_each(|(key, object)| bucket.restore(key, object.clone()));
    }

    /// Also deletes the keys that the backup lacks.
    pub fn set_back(&self, bucket: &TestBucket) {
        bucket.keys().iter().for_each(|key| bucket.lose(key));
        self.copy_over(bucket);
    }
}

/// A deleter that runs until the guard is dropped.
pub fn start_deleter(store: &Store) -> (Deleter, DropGuard) {
    let (deleter, stop) = (Deleter::new(store.clone()), CancellationToken::new());
    let (running, guard) = (deleter.clone(), stop.clone().drop_guard());
    tokio::spawn(async move { running.run(stop).await });
    (deleter, guard)
}

/// Whether `work` is still unfinished after ten minutes of paused time. It is then dropped.
pub async fn hangs(work: impl Future) -> bool {
    tokio::time::timeout(Duration::from_secs(600), work).await.is_err()
}

/// Runs `work` until `hold` has caught one of its requests.
pub async fn until_caught(hold: &Hold, work: impl Future) {
    tokio::select! {
        () = hold.caught(1) => {}
        _ = work => panic!("it finished without making the request"),
    }
}

pub fn keys_of(dropped: &Dropped) -> Vec<String> {
    dropped.layers().iter().map(|layer| layer.object.to_string()).collect()
}

pub fn kinds(bucket: &TestBucket) -> Vec<Kind> {
    bucket.take_log().iter().map(|request| request.kind).collect()
}

pub fn assert_tidy(bucket: &TestBucket) {
    assert_eq!((bucket.dangling(), bucket.orphans()), (vec![], vec![]), "dangling, orphans");
}
