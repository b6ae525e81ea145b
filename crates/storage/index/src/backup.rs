//! Copies a live cluster's bucket to a backup.
//!
//! A backup has the layout of a bucket, and each object in it has the key that it had in the source.
//! A run only adds objects, and ends by writing a *manifest*, which lists the heads that are complete.
//! Whoever reads a backup goes by the newest manifest, so a run may be killed at any point.

mod adopt;
mod announcement;
mod carry_over;
mod error;
mod lineage;
pub(crate) mod manifest;
mod needed;
mod provenance;
mod single_flight;
mod tenant_copy;
mod witness;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use async_trait::async_trait;
use futures::{StreamExt, stream};
use tidewell_store::{Store, Tries};
use tidewell_types::{Error, Lsn, Nonce, TenantName};
use tokio::sync::Semaphore;

pub use self::adopt::{AdoptOptions, adopt, adopt_with};
use self::announcement::check_writable;
pub use self::error::BackupError;
use self::manifest::{Entry, Manifest};
pub use self::manifest::{backup_url, find_eras, find_in_backup};
use self::needed::KeptObjects;
pub(crate) use self::provenance::{
    has_been_served, has_used_own_era, is_by_adoption, read_manifest,
};
use self::single_flight::SingleFlight;
use self::tenant_copy::{Copied, Outcome, TenantCopy};
pub use self::witness::{ConfirmedHead, Witness};
use crate::index::Succession;
use crate::keys;
use crate::label::{
    ERAS, LABELS, Label, LabelError, find_label, has_keys, label_as_backup, normal_url, read_label,
};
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
    /// The deleted tenants whose names have been used again. The backup keeps their last copies too.
    pub replaced: Vec<ReplacedTenant>,
    /// The objects that it had to copy.
    pub copied_objects: u64,
    /// Their total size.
    pub copied_bytes: u64,
    /// The tenants that it could not copy, and why. The backup keeps their earlier copies.
    pub failed: BTreeMap<TenantName, String>,
}

/// The last copy of a tenant whose name a later tenant has.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct ReplacedTenant {
    /// The name.
    pub tenant: TenantName,
    /// The end of the copy's log.
    pub durable_lsn: Lsn,
    /// The source that a restore of this copy names.
    pub from: String,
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
    /// It is asked about every tenant. Without one, only the backup's own receipts test a head.
    pub witness: Option<&'a dyn Witness>,
    /// It is updated as the run goes on.
    pub progress: &'a BackupProgress,
}

impl Backup<'_> {
    /// Copies at least what each tenant had made durable when this was called.
    pub async fn run(&self) -> Result<BackupReport, BackupError> {
        let label = self.claim_destination().await?;
        let started_unix_ms = checked_unix_ms(self.to);
        let (cluster, series) = (Some(label.id), Some(label.series.unwrap_or_default()));
        let (earlier, number) = Manifest::read_with_next_number(self.to, self.to_url).await?;
        let mut eras = self.from.eras().without_plain_keys(label.id);
        if earlier.as_ref().is_some_and(|it| it.eras != eras) {
            // An earlier version has begun this backup, under the keys of the source.
            eras = self.from.eras();
        }
        self.to.set_eras(eras.clone());
        let earlier = Manifest { number, cluster, series, eras, ..earlier.unwrap_or_default() };
        let abandoned_uploads = self.to.list_uploads(None, keys::OBJECTS, Tries::Few).await;

        let mut manifest = Manifest { started_unix_ms, ..earlier.clone() };
        let kept = KeptObjects::new(self.to, &earlier);
        let mut report = self.copy_tenants(&kept, &mut manifest).await?;
        let stale = report.failed.keys().filter(|name| earlier.entries.contains_key(*name));
        manifest.stale = stale.map(|name| (name.clone(), earlier.copied_unix_ms(name))).collect();
        report.replaced.extend(manifest.replaced.iter().map(|(tenant, entry)| ReplacedTenant {
            tenant: tenant.clone(),
            durable_lsn: entry.durable,
            from: entry.source_in(self.to_url),
        }));
        report.copied_objects = self.progress.objects.load(Relaxed);
        report.copied_bytes = self.progress.bytes.load(Relaxed);
        manifest.create(self.to, self.to_url, kept.series()).await?;

        // Any run that began these can no longer write its manifest.
        for upload in abandoned_uploads.unwrap_or_default() {
            if let Some(name) = keys::parse_object(&upload.key) {
                self.to.abort_upload(&name.namespace.tenant, &upload).await;
            }
        }
        Ok(report)
    }

    /// Labels an empty destination, and returns its label. It writes nothing to one that it refuses.
    async fn claim_destination(&self) -> Result<Label, BackupError> {
        let source = read_label(self.from, self.from_url).await?;
        source.check_url(self.from_url)?;
        source.check_endpoint(self.from)?;
        let url = self.to_url.to_owned();
        if lies_among_keys_of(self.to_url, self.from_url)
            || lies_among_keys_of(self.from_url, self.to_url)
        {
            return Err(BackupError::Overlap { url });
        }
        let check_cluster = |of| match of == source.id {
            true => Ok(of),
            false => Err(BackupError::OtherCluster { url: url.clone(), of }),
        };
        // A label that is lost, or is of an earlier version, is written again for the same series.
        let (copied_cluster, series) = match find_label(self.to, self.to_url).await {
            Ok(label) => {
                check_writable(&label, &url)?;
                let series = match label.series {
                    None => Manifest::read(self.to, &url).await?.and_then(|it| it.series),
                    series => series,
                };
                (Some(label.id), series)
            }
            Err(LabelError::Empty { .. }) => (None, None),
            Err(LabelError::UnlabelledBackup { .. }) => {
                let manifest = Manifest::read_required(self.to, &url).await?;
                (manifest.cluster, manifest.series)
            }
            Err(LabelError::Unlabelled { .. }) => return Err(BackupError::InUse { url }),
            Err(error) => return Err(error.into()),
        };
        copied_cluster.map(check_cluster).transpose()?;
        // A cluster that has lost its label may still have that of the backup which it adopted.
        if has_keys(self.to, keys::NAMES).await? || has_keys(self.to, ERAS).await? {
            return Err(BackupError::InUse { url });
        }
        self.to.probe().await?;
        let series = series.unwrap_or_else(|| Nonce(self.to.nonce()));
        let label = label_as_backup(self.to, &url, &source, series).await?;
        check_writable(&label, &url)?;
        check_cluster(label.id).map(|_| label)
    }

    async fn copy_tenants(
        &self,
        kept: &KeptObjects<'_>,
        Manifest { entries, replaced, .. }: &mut Manifest,
    ) -> Result<BackupReport, BackupError> {
        let mut names = list_names_by_any_key(self.from).await?;
        names.extend(entries.keys().cloned());
        if let Some(witness) = self.witness {
            names.extend(witness.tenants().await);
        }
        self.progress.names.store(names.len() as u64, Relaxed);
        let jobs = Vec::from_iter(names.iter().map(|name| (name, entries.get(name).copied())));
        let index_memory = &Semaphore::new(self.to.options().copy_memory_bytes as usize);
        let flights = &SingleFlight::default();
        let copy = |(name, earlier)| async move {
            (
                name,
                Box::pin(TenantCopy::new(self, name, earlier, kept, index_memory, flights).run())
                    .await,
            )
        };
        let mut copies = stream::iter(jobs).map(copy).buffer_unordered(TENANTS_IN_FLIGHT);

        let mut report = BackupReport::default();
        while let Some((name, outcome)) = copies.next().await {
            match outcome {
                Outcome::Copied(Copied { entry, is_another_tenant }) => {
                    let former = entries.insert(name.clone(), entry).filter(|_| is_another_tenant);
                    replaced
                        .extend(former.map(|it| (name.clone(), Entry { is_deleted: true, ..it })));
                    report.tenants += 1;
                }
                Outcome::Vacant => {
                    if let Some(entry) = entries.get_mut(name) {
                        entry.is_deleted = true;
                        report.deleted += 1;
                    }
                }
                Outcome::Failed { error, .. } if self.is_ended_by(&error) => return Err(error),
                Outcome::Failed { error, is_deleted } => {
                    if let Some((entry, is_deleted)) = entries.get_mut(name).zip(is_deleted) {
                        entry.is_deleted = is_deleted;
                    }
                    report.failed.insert(name.clone(), error.to_string());
                }
            }
            self.progress.names_done.fetch_add(1, Relaxed);
        }
        Ok(report)
    }

    /// Whether the failure of one tenant's copy is that of the whole run.
    fn is_ended_by(&self, error: &BackupError) -> bool {
        use BackupError::{Claimed, InUse, Label, Overtaken};
        matches!(error, Label(_) | InUse { .. } | Claimed { .. } | Overtaken { .. })
            || self.from.seems_down()
            || self.to.seems_down()
    }
}

/// The time on this machine, or the store's if they disagree. Tokens are judged by it.
fn checked_unix_ms(store: &Store) -> u64 {
    let seconds = store.bucket().clock_seconds().unwrap_or(0);
    Succession::now_ms(store.unix_ms(), seconds.saturating_mul(1000), seconds)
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
        ERAS,
        keys::MANIFESTS,
        keys::ANNOUNCED,
    ];
    let (inner, outer) = (normal_url(inner), normal_url(outer));
    folders.iter().any(|folder| inner.starts_with(&format!("{outer}{folder}")))
}

#[cfg(test)]
mod tests {
    use super::lies_among_keys_of;

    #[test]
    fn no_spelling_hides_that_a_prefix_lies_among_a_buckets_keys() {
        assert!(lies_among_keys_of("s3://b//objects", "s3://b"));
        assert!(lies_among_keys_of("s3://b/live/index/shop", "s3://b//live/"));
        assert!(!lies_among_keys_of("s3://b//objects2", "s3://b"));
    }
}
