//! The list of the heads that a backup holds in full. `docs/formats.md` describes its text.
//!
//! A name's highest index in a backup may be incomplete, since an index object is also copied for
//! the sake of its inline layer. So only the manifest says which index can be restored.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewell_store::{Eras, Failure, Operation, ReadError, Store, Tries};
use tidewell_types::{ClusterId, Lsn, Malformed, Nonce, Receipt, TenantName};

use super::BackupError;
use super::announcement::check_series;
use super::provenance::{has_been_served, read_manifest};
use crate::errors::{Corruption, IndexError, Required};
use crate::index::Root;
use crate::keys::{self, MANIFESTS};
use crate::label::{
    self, Fields, LabelError, decode_eras, encode_eras, find_label, read_backup_series, read_label,
};
use crate::stored::Indexes;

/// What follows a backup's URL, together with the number of an index, to name one copy of a tenant.
const COPY_SELECTOR: &str = "#index:";
const FORMAT: u64 = 1;
/// The format of a backup that has ids in its keys.
const ERA_FORMAT: u64 = 2;
/// Enough for over a million tenants.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Manifest {
    /// Rises with each manifest in the prefix.
    pub(crate) number: u64,
    pub(crate) started_unix_ms: u64,
    /// The names that this run could not copy, each with the start of the last run that did.
    pub(crate) stale: BTreeMap<TenantName, u64>,
    /// The cluster that was copied. Earlier versions did not record it.
    pub(crate) cluster: Option<ClusterId>,
    /// The series in the label on which the run began. Earlier versions did not record it.
    pub(crate) series: Option<Nonce>,
    /// The newest tenant of each name.
    pub(crate) entries: BTreeMap<TenantName, Entry>,
    /// The deleted tenants whose names have been used again, oldest first for each name.
    pub(crate) replaced: Vec<(TenantName, Entry)>,
    /// Those of the cluster that was copied, which give the keys of its objects.
    pub(crate) eras: Eras,
}

/// The newest complete copy of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub(crate) receipt: Receipt,
    pub(crate) durable: Lsn,
    /// Whether a later run has found the tenant deleted.
    pub(crate) is_deleted: bool,
}

/// The backup's URL in the source of a restore, which is `URL` or `URL#index:NUMBER`.
pub fn backup_url(source: &str) -> &str {
    source.rsplit_once(COPY_SELECTOR).map_or(source, |(url, _)| url)
}

/// The number of the index of `tenant` that `source` names. A plain URL names the newest copy. It is
/// refused if that is empty and an earlier one is not, since merely opening a purged database creates
/// an empty tenant. The second number is the Unix millisecond until which that copy's tenant is known
/// to have had the name, or 0. It gives `store` the eras by which that finds the index and its layers.
pub async fn find_in_backup(
    store: &Store,
    source: &str,
    tenant: &TenantName,
) -> Result<(u64, u64), BackupError> {
    let url = backup_url(source);
    let manifest = Manifest::read_required(store, url).await?;
    check_not_adopted(store, url).await?;
    store.set_eras(manifest.eras.clone());
    let copies = Vec::from_iter(manifest.copies().filter(|it| it.0 == tenant).map(|it| it.1));
    let absent = || BackupError::NoSuchTenant { url: url.to_owned(), tenant: tenant.clone() };
    let newest = copies.last().ok_or_else(absent)?;
    let is_written = |entry: &&Entry| entry.durable > Lsn(0);
    let kept =
        copies.iter().map(|it| format!("{} (LSN {})", it.source_in(url), it.durable)).collect();
    let entry = if source != url {
        let named = copies.iter().find(|entry| entry.source_in(url) == source);
        named.ok_or(BackupError::NoSuchCopy { tenant: tenant.clone(), kept })?
    } else if !is_written(newest) && copies.iter().any(is_written) {
        return Err(BackupError::WhichCopy { tenant: tenant.clone(), kept });
    } else {
        newest
    };
    let root = entry.read_root(Indexes { store, tenant, tries: Tries::Many }).await?;
    let is_newest = entry.source_in(url) == newest.source_in(url);
    Ok((root.header.number, if is_newest { manifest.copied_unix_ms(tenant) } else { 0 }))
}

/// Gives `store` the eras of the cluster or the backup at `url`, even if that has no label.
pub async fn find_eras(store: &Store, url: &str) -> Result<(), BackupError> {
    let may_be_backup = match read_label(store, url).await {
        Err(error @ (LabelError::Unavailable(_) | LabelError::DamagedEras { .. })) => {
            return Err(error.into());
        }
        label => label.map_or(true, |label| label.is_backup),
    };
    if may_be_backup && store.eras().0.is_empty() && !has_been_served(store, url).await? {
        store.set_eras(read_manifest(store, url).await?.eras);
    }
    Ok(())
}

/// A cluster that has adopted a backup deletes what the manifests name.
async fn check_not_adopted(store: &Store, url: &str) -> Result<(), BackupError> {
    match find_label(store, url).await {
        Ok(label) if !label.is_backup => Err(BackupError::Adopted { url: url.to_owned() }),
        Err(error @ (LabelError::Unavailable(_) | LabelError::LaterFormat { .. })) => {
            Err(error.into())
        }
        // The loss of its label must not make a backup useless.
        _ => Ok(()),
    }
}

impl Entry {
    /// What a restore is given to choose this copy in the backup at `url`.
    pub(super) fn source_in(&self, url: &str) -> String {
        format!("{url}{COPY_SELECTOR}{}", self.receipt.number)
    }

    /// Reads the root that the entry names, from the backup.
    pub(crate) async fn read_root(&self, indexes: Indexes<'_>) -> Result<Root, IndexError> {
        let key = || keys::index(indexes.tenant, self.receipt.number);
        let (_, root) = indexes.read(self.receipt.number).await?.required(key)?;
        if root.header.receipt() != self.receipt {
            let why = Malformed("it is not the index that the backup's manifest names");
            return Err(Corruption { key: key(), why }.into());
        }
        Ok(root)
    }
}

impl Manifest {
    /// The last time at which the name is known to have had the tenant of its entry.
    pub(super) fn copied_unix_ms(&self, tenant: &TenantName) -> u64 {
        self.stale.get(tenant).copied().unwrap_or(self.started_unix_ms)
    }

    /// Every copy that can be restored, oldest first for each name.
    pub(crate) fn copies(&self) -> impl Iterator<Item = (&TenantName, &Entry)> {
        self.replaced.iter().map(|(name, entry)| (name, entry)).chain(&self.entries)
    }

    /// Reads the newest manifest, if any run has finished. An unreadable one is never passed over.
    pub(crate) async fn read(store: &Store, url: &str) -> Result<Option<Manifest>, BackupError> {
        Ok(Manifest::read_with_next_number(store, url).await?.0)
    }

    /// The same, with the first free number. It passes over the manifests of other series, since a
    /// paused run can write one after its backup has been deleted, and another has taken the prefix.
    pub(super) async fn read_with_next_number(
        store: &Store,
        url: &str,
    ) -> Result<(Option<Manifest>, u64), BackupError> {
        let listed = match store.list(None, MANIFESTS, Tries::Few).await {
            // A mistyped bucket should be reported at once.
            Err(why @ Failure::Denied(_)) => {
                return Err(BackupError::Denied { url: url.to_owned(), why });
            }
            Err(_) => store.list(None, MANIFESTS, Tries::Many).await,
            listed => listed,
        };
        let listed = listed.map_err(|why| ReadError::unavailable(MANIFESTS, why))?;
        let numbers =
            BTreeSet::from_iter(listed.iter().filter_map(|it| keys::number_in(MANIFESTS, &it.key)));
        let Some(next) = numbers.last().map(|last| last + 1) else { return Ok((None, 1)) };
        let series = read_backup_series(store).await?;
        for number in numbers.into_iter().rev() {
            let manifest = Manifest::read_number(store, number).await?;
            if manifest.series.zip(series).is_none_or(|(own, labelled)| own == labelled) {
                return Ok((Some(manifest), next));
            }
        }
        Ok((None, next))
    }

    /// The same, for a caller to whom a backup without a manifest is of no use.
    pub(crate) async fn read_required(store: &Store, url: &str) -> Result<Manifest, BackupError> {
        let manifest = Manifest::read(store, url).await?;
        manifest.ok_or_else(|| BackupError::NoManifest { url: url.to_owned() })
    }

    async fn read_number(store: &Store, number: u64) -> Result<Manifest, IndexError> {
        let key = keys::numbered(MANIFESTS, number);
        let request = label::request(Operation::Get, &key);
        let found = store.get_decoded(request, MOST_BYTES, |body| decode(body, number)).await?;
        Ok(found.required(|| key)?.1)
    }

    /// Stores the manifest, unless another run has taken its number or the label's `series` has changed.
    pub(super) async fn create(
        &self,
        store: &Store,
        url: &str,
        series: Nonce,
    ) -> Result<(), BackupError> {
        check_series(store, url, series).await?;
        let is_stored =
            label::create(store, &keys::numbered(MANIFESTS, self.number), self.encode().into())
                .await?
                || Manifest::read_number(store, self.number).await? == *self;
        if !is_stored {
            return Err(BackupError::Overtaken { url: url.to_owned() });
        }
        // An adoption that has begun meanwhile may have gone by the manifest before this one.
        check_series(store, url, series).await
    }

    fn encode(&self) -> Bytes {
        let Manifest { number, started_unix_ms, stale, cluster, series, entries, replaced, eras } =
            self;
        let format = if eras.last_cluster().is_some() { ERA_FORMAT } else { FORMAT };
        let mut text = format!("format {format}\nnumber {number}\nstarted {started_unix_ms}\n");
        text.extend(cluster.map(|cluster| format!("cluster {cluster}\n")));
        text.extend(series.map(|series| format!("series {series}\n")));
        text += &encode_eras(eras);
        let field_of = |entry: &Entry| if entry.is_deleted { "deleted" } else { "tenant" };
        let newest = entries.iter().map(|(name, entry)| (field_of(entry), name, entry));
        let replaced = replaced.iter().map(|(name, entry)| ("replaced", name, entry));
        for (field, name, Entry { receipt, durable, .. }) in newest.chain(replaced) {
            let Receipt { generation, nonce, attach_number, number } = receipt;
            text += &format!(
                "{field} {name} {durable} {generation} {nonce} {attach_number} {number}\n"
            );
        }
        text.extend(stale.iter().map(|(name, unix_ms)| format!("stale {name} {unix_ms}\n")));
        Fields::seal(&text)
    }
}

fn decode(body: &[u8], number: u64) -> Result<Manifest, Malformed> {
    let fields = Fields::verify(body)?;
    let figure = |name| fields.values(name).next().and_then(|value| value.parse::<u64>().ok());
    let invalid = Malformed("one of its lines is missing or not valid");
    if figure("format").ok_or(invalid)? > ERA_FORMAT {
        return Err(Malformed::LATER_FORMAT);
    }
    if figure("number") != Some(number) {
        return Err(Malformed("its number is not that of its key"));
    }
    let live = fields.values("tenant").map(|line| decode_entry(line, false));
    let deleted = fields.values("deleted").map(|line| decode_entry(line, true));
    let replaced = fields.values("replaced").map(|line| decode_entry(line, true));
    let cluster = fields.values("cluster").next().map(str::parse).transpose();
    let series = fields.values("series").next().map(str::parse).transpose();
    let stale = fields.values("stale").map(|line| {
        let (name, unix_ms) = line.split_once(' ')?;
        Some((name.parse().ok()?, unix_ms.parse().ok()?))
    });
    Ok(Manifest {
        number,
        stale: stale.collect::<Option<_>>().ok_or(invalid)?,
        series: series.map_err(|_| invalid)?,
        eras: decode_eras(&fields)?,
        cluster: cluster.map_err(|_| invalid)?,
        replaced: replaced.collect::<Option<_>>().ok_or(invalid)?,
        started_unix_ms: figure("started").ok_or(invalid)?,
        entries: live.chain(deleted).collect::<Option<_>>().ok_or(invalid)?,
    })
}

fn decode_entry(line: &str, is_deleted: bool) -> Option<(TenantName, Entry)> {
    let [name, durable, generation, nonce, attach_number, number] =
        Vec::from_iter(line.split(' ')).try_into().ok()?;
    let receipt = Receipt {
        generation: generation.parse().ok()?,
        nonce: nonce.parse().ok()?,
        attach_number: attach_number.parse().ok()?,
        number: number.parse().ok()?,
    };
    Some((name.parse().ok()?, Entry { receipt, durable: durable.parse().ok()?, is_deleted }))
}
