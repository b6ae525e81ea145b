//! Copies a live cluster's bucket to a backup.
//!
//! A backup has the layout of a bucket, and each object in it has the key that it had in the source.
//! A run only adds objects, and ends by writing a *manifest*, which lists the heads that are complete.
//! Whoever reads a backup goes by the newest manifest, so a run may be killed at any point.

mod adopt;
mod error;
pub(crate) mod manifest;
mod tenant_copy;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use tidewell_store::{Store, Tries};
use tidewell_types::{Error, TenantName};
use tokio::sync::Semaphore;

pub use self::adopt::adopt;
pub use self::error::BackupError;
pub use self::manifest::find_in_backup;
use self::manifest::{Entry, Manifest};
use self::tenant_copy::TenantCopy;
use crate::keys;
use crate::label::{LABELS, Label, LabelError, label_as_backup, read_label};
use crate::name_key::list_names_by_any_key;

const TENANTS_IN_FLIGHT: usize = 64;

/// Has a tenant's owner keep an index, and all that it names, while a backup copies it.
#[async_trait]
pub trait Pinner: Sync {
    /// Pins the tenant's head, and returns its number.
    async fn pin(&self, tenant: &TenantName) -> Result<u64, Error>;

    /// Ends a pin before it expires.
    async fn unpin(&self, tenant: &TenantName, number: u64) -> Result<(), Error>;
}

/// How far a backup has got.
#[derive(Debug, Default)]
pub struct BackupProgress {
    /// The names in the source.
    pub names: AtomicU64,
    /// Those of them that are done.
    pub names_done: AtomicU64,
    /// The objects that have been copied.
    pub objects: AtomicU64,
    /// Their total size.
    pub bytes: AtomicU64,
}

/// What one run has done.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct BackupReport {
    /// The tenants that it has brought up to date.
    pub tenants: u64,
    /// The tenants that have been deleted since an earlier run. The backup keeps their last copies.
    pub deleted: u64,
    /// The objects that it had to copy.
    pub copied_objects: u64,
    /// Their total size.
    pub copied_bytes: u64,
    /// The tenants that it could not copy, and why. The backup keeps their earlier copies.
    pub failed: BTreeMap<TenantName, String>,
}

/// One run of a backup.
pub struct Backup<'a> {
    /// The cluster's bucket, which is only read.
    pub from: &'a Store,
    /// Its URL.
    pub from_url: &'a str,
    /// An empty place, or an earlier backup of the same cluster. The objects in flight take at most
    /// its [`copy_memory_bytes`](tidewell_store::StoreOptions::copy_memory_bytes), and so do the indexes.
    pub to: &'a Store,
    /// Its URL.
    pub to_url: &'a str,
    /// It is asked only about a tenant that drops layers faster than they are copied.
    pub pinner: &'a dyn Pinner,
    /// It is updated as the run goes on.
    pub progress: &'a BackupProgress,
}

impl Backup<'_> {
    /// Copies at least what each tenant had made durable when this was called.
    pub async fn run(&self) -> Result<BackupReport, BackupError> {
        let started_unix_ms = self.to.unix_ms();
        self.claim_destination().await?;
        let mut manifest = Manifest::read(self.to, self.to_url).await?.unwrap_or_default();
        let abandoned_uploads = self.to.list_uploads(None, keys::OBJECTS, Tries::Few).await;

        let mut report = self.copy_tenants(&mut manifest.entries).await?;
        report.copied_objects = self.progress.objects.load(Relaxed);
        report.copied_bytes = self.progress.bytes.load(Relaxed);
        let manifest = Manifest { number: manifest.number + 1, started_unix_ms, ..manifest };
        manifest.create(self.to, self.to_url).await?;

        // Any run that began these can no longer write its manifest.
        for upload in abandoned_uploads.unwrap_or_default() {
            if let Some(name) = keys::parse_object(&upload.key) {
                self.to.abort_upload(&name.namespace.tenant, &upload).await;
            }
        }
        Ok(report)
    }

    /// Labels an empty destination. It writes nothing to one that it refuses.
    async fn claim_destination(&self) -> Result<(), BackupError> {
        let source = read_label(self.from, self.from_url).await?;
        source.check_url(self.from_url)?;
        source.check_endpoint(self.from)?;
        let url = self.to_url.to_owned();
        if lies_among_keys_of(self.to_url, self.from_url)
            || lies_among_keys_of(self.from_url, self.to_url)
        {
            return Err(BackupError::Overlap { url });
        }
        match read_label(self.to, self.to_url).await {
            Ok(label) => self.check_destination(&label, &source)?,
            Err(LabelError::Empty { .. }) => {}
            Err(LabelError::Unlabelled { .. }) => return Err(BackupError::InUse { url }),
            Err(error) => return Err(error.into()),
        }
        self.to.probe().await?;
        self.check_destination(&label_as_backup(self.to, self.to_url, &source).await?, &source)
    }

    fn check_destination(&self, label: &Label, source: &Label) -> Result<(), BackupError> {
        let url = self.to_url.to_owned();
        match label.is_backup {
            false => Err(BackupError::InUse { url }),
            true if label.id != source.id => Err(BackupError::OtherCluster { url, of: label.id }),
            true => Ok(()),
        }
    }

    async fn copy_tenants(
        &self,
        entries: &mut BTreeMap<TenantName, Entry>,
    ) -> Result<BackupReport, BackupError> {
        let mut names = list_names_by_any_key(self.from).await?;
        names.extend(entries.keys().cloned());
        self.progress.names.store(names.len() as u64, Relaxed);
        let jobs = Vec::from_iter(names.iter().map(|name| (name, entries.get(name).copied())));
        let index_memory = &Semaphore::new(self.to.options().copy_memory_bytes as usize);
        let copy = |(name, earlier)| async move {
            (name, Box::pin(TenantCopy::new(self, name, earlier, index_memory).run()).await)
        };
        let mut copies = stream::iter(jobs).map(copy).buffer_unordered(TENANTS_IN_FLIGHT);

        let mut report = BackupReport::default();
        while let Some((name, outcome)) = copies.next().await {
            match outcome {
                Ok(Some(entry)) => {
                    entries.insert(name.clone(), entry);
                    report.tenants += 1;
                }
                Ok(None) => {
                    if let Some(entry) = entries.get_mut(name) {
                        entry.is_deleted = true;
                        report.deleted += 1;
                    }
                }
                Err(error @ BackupError::Label(_)) => return Err(error),
                Err(error) if self.from.seems_down() || self.to.seems_down() => return Err(error),
                Err(error) => _ = report.failed.insert(name.clone(), error.to_string()),
            }
            self.progress.names_done.fetch_add(1, Relaxed);
        }
        Ok(report)
    }
}

/// Whether the keys under the URL `inner` could be taken for those of the bucket at `outer`.
fn lies_among_keys_of(inner: &str, outer: &str) -> bool {
    let folders = [
        keys::INDEXES,
        keys::NAMES,
        keys::OBJECTS,
        keys::HEAT,
        keys::REVOKED,
        LABELS,
        manifest::MANIFESTS,
    ];
    let inner = format!("{inner}/");
    let outer = outer.trim_end_matches('/');
    folders.iter().any(|folder| inner.starts_with(&format!("{outer}/{folder}")))
}
