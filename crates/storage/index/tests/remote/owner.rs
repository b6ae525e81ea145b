//! A tenant's owner that makes the edits a server makes, with layers of a few bytes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_index::testing::{Hold, Kind, TestBucket};
use tidewell_index::{
    AttachError, CommitError, Committer, Deleter, Dropped, Edit, Expect, NewObject, Store, attach,
};
use tidewell_layer::{Layer, PageMask, Stratum, Tile};
use tidewell_types::{Digest, Generation, Lsn, Mark, PageNo, TenantName, TenantSettings};
use tokio_util::sync::{CancellationToken, DropGuard};

pub fn tenant() -> TenantName {
    "t".parse().unwrap()
}

pub fn mark(lsn: u64) -> Mark {
    Mark { lsn: Lsn(lsn), digest: Digest(!lsn) }
}

pub fn describe(object: &NewObject, body: &[u8]) -> Arc<Layer> {
    Arc::new(Layer {
        object: object.name().clone(),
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
    pub async fn try_attach(store: Store, generation: u64) -> Result<Owner, AttachError> {
        let expect =
            Expect::Create { settings: TenantSettings::default(), seen: Generation(generation) };
        let committer = attach(&store, &tenant(), Generation(generation), expect).await?;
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
        let mut upload = self.store.upload(object);
        upload.push(body).await;
        edit.uploaded.push(upload.finish(layer.clone()).await.unwrap());
        layer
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
