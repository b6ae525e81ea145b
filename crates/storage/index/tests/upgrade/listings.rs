//! The probe refuses a store whose listings could not be trusted to show a head.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use tidewell_index::testing::TestBucket;
use tidewell_store::{
    Body, Bucket, Condition, Failure, Listed, ObjectInfo, Payload, ProbeError, Store, StoredPart,
    UnfinishedUpload, Version,
};

async fn probe_with(spoil: fn(&mut Vec<Listed>)) -> Result<(), ProbeError> {
    let inner = TestBucket::new(0);
    let options = inner.options();
    Store::new(Arc::new(SpoiltListings { inner, spoil }), options).probe().await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_store_whose_listings_are_unsorted_or_lag_is_refused() {
    assert_eq!(probe_with(|_| {}).await, Ok(()));
    assert_eq!(probe_with(|page| page.reverse()).await, Err(ProbeError::UnsortedListing));
    assert_eq!(probe_with(|page| _ = page.pop()).await, Err(ProbeError::StaleListing));
    let without_etags = probe_with(|page| page.iter_mut().for_each(|it| it.version.0.clear()));
    assert_eq!(without_etags.await, Err(ProbeError::ListsWithout("ETags")));
}

#[tokio::test(start_paused = true)]
async fn the_keys_that_a_probe_has_listed_are_deleted_later() {
    let bucket = TestBucket::new(0);
    bucket.store().probe().await.unwrap();
    bucket.store().abort_abandoned_probes().await;
    assert!(!bucket.keys().iter().any(|key| key.starts_with("probes/listing/")));
}

/// Lists all keys in one page, and spoils that.
struct SpoiltListings {
    inner: Arc<TestBucket>,
    spoil: fn(&mut Vec<Listed>),
}

type Reply<T> = Result<T, Failure>;

#[async_trait]
impl Bucket for SpoiltListings {
    async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
        _: Option<&str>,
        _: Option<usize>,
    ) -> Reply<(Vec<Listed>, Option<String>)> {
        let (mut all, mut token) = self.inner.list(prefix, after, None, None).await?;
        while token.is_some() {
            let (page, next) = self.inner.list(prefix, after, token.as_deref(), None).await?;
            all.extend(page);
            token = next;
        }
        (self.spoil)(&mut all);
        Ok((all, None))
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Body> {
        self.inner.get(key, range).await
    }

    async fn head(&self, key: &str) -> Reply<ObjectInfo> {
        self.inner.head(key).await
    }

    async fn put(&self, key: &str, payload: Payload, condition: Condition) -> Reply<Version> {
        self.inner.put(key, payload, condition).await
    }

    async fn delete(&self, keys: &[String]) -> Reply<()> {
        self.inner.delete(keys).await
    }

    async fn begin_upload(&self, key: &str) -> Reply<UnfinishedUpload> {
        self.inner.begin_upload(key).await
    }

    async fn put_part(
        &self,
        to: &UnfinishedUpload,
        part: usize,
        body: Payload,
    ) -> Reply<StoredPart> {
        self.inner.put_part(to, part, body).await
    }

    async fn complete_upload(
        &self,
        upload: &UnfinishedUpload,
        parts: &[StoredPart],
        checksum: u32,
        condition: Condition,
    ) -> Reply<()> {
        self.inner.complete_upload(upload, parts, checksum, condition).await
    }

    async fn abort_upload(&self, upload: &UnfinishedUpload) -> Reply<()> {
        self.inner.abort_upload(upload).await
    }

    async fn list_uploads(
        &self,
        prefix: &str,
        after: Option<&UnfinishedUpload>,
    ) -> Reply<(Vec<UnfinishedUpload>, Option<UnfinishedUpload>)> {
        self.inner.list_uploads(prefix, after).await
    }

    fn clock_seconds(&self) -> Option<u64> {
        self.inner.clock_seconds()
    }
}
