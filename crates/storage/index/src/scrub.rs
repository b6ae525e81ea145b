//! Audits a bucket. It only reads, and servers may be running meanwhile.
//!
//! An object is reported as damaged only if the store said so, and if the index names it both
//! before and after. A request that got no answer is reported as that, never as a missing object.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use foldhash::HashMap;
use futures::StreamExt;
use serde::Serialize;
use tidewell_layer::{Layer, Stratum};
use tidewell_store::{Found, Priority, ReadError, Store, Tries, UnfinishedUpload};
use tidewell_types::{Generation, IndexState, TenantName};

use crate::backup::BackupError;
use crate::backup::manifest::{Entry, Manifest};
use crate::errors::{IndexError, MARKED_DAMAGED};
use crate::index::{Header, Index, RetiredFor};
use crate::keys;
use crate::layer_copy::READS_IN_FLIGHT;
use crate::name_key::list_names_by_any_key;
use crate::stored::{Indexes, read_head};

const TENANTS_IN_FLIGHT: usize = 32;
/// How often a tenant that keeps changing is read again, to confirm what was found.
const MOST_LOOKS: usize = 8;

/// What to audit.
#[derive(Clone, Debug, Default)]
pub struct ScrubOptions {
    /// Whether to download every layer and check every checksum.
    pub deep: bool,
    /// One tenant, or `None` for the whole bucket.
    pub tenant: Option<TenantName>,
}

/// What an audit found. Its lists are sorted by key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ScrubReport {
    /// Live tenants whose index could be read.
    pub tenants: u64,
    /// Deleted tenants.
    pub tombstones: u64,
    /// The layers that those indexes name.
    pub layers: u64,
    /// Their total size.
    pub layer_bytes: u64,
    /// Objects that are needed and are missing or damaged. Data has been lost.
    pub damaged: Vec<Finding>,
    /// What could not be checked, because the store gave no answer or its format is a later one.
    pub unchecked: Vec<Finding>,
    /// Layers, chunks and heat maps that neither a head nor a retired index names. They do no harm.
    pub orphans: Vec<Orphan>,
    /// Multipart uploads that are in progress, or were abandoned.
    pub unfinished_uploads: Vec<UnfinishedUpload>,
}

/// An object, and what is the matter with it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Finding {
    /// The object, or the prefix that could not be listed.
    pub key: String,
    /// What is the matter.
    pub why: String,
}

/// An object that its tenant's index does not name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Orphan {
    /// The object.
    pub key: String,
    /// Its size.
    pub bytes: u64,
    /// Whether its generation is over. If not, its owner may be about to commit it.
    pub garbage: bool,
}

impl ScrubReport {
    /// Whether everything was checked, and nothing is damaged.
    pub fn is_sound(&self) -> bool {
        self.damaged.is_empty() && self.unchecked.is_empty()
    }

    fn add(&mut self, other: ScrubReport) {
        self.tenants += other.tenants;
        self.tombstones += other.tombstones;
        self.layers += other.layers;
        self.layer_bytes = self.layer_bytes.saturating_add(other.layer_bytes);
        self.damaged.extend(other.damaged);
        self.unchecked.extend(other.unchecked);
        self.orphans.extend(other.orphans);
    }

    fn note(&mut self, error: impl Into<IndexError>) {
        match error.into() {
            IndexError::Unavailable(ReadError::Missing { key }) => {
                self.damaged.push(finding(key, "it is missing"))
            }
            IndexError::Unavailable(ReadError::Unavailable { key, why, .. }) => {
                self.unchecked.push(finding(key, why))
            }
            IndexError::Corrupt(it) if it.is_damage() => self.damaged.push(finding(it.key, it.why)),
            IndexError::Corrupt(it) => self.unchecked.push(finding(it.key, it.why)),
            IndexError::Missing(tenant) | IndexError::Deleted { tenant, .. } => {
                self.damaged.push(finding(keys::indexes_of(&tenant), "it is missing"));
            }
        }
    }
}

fn finding(key: impl ToString, why: impl ToString) -> Finding {
    Finding { key: key.to_string(), why: why.to_string() }
}

/// Audits the bucket, telling `progress` how many tenants are done and how many there are.
///
/// It fails only if the bucket cannot be listed at all.
pub async fn scrub(
    store: &Store,
    options: &ScrubOptions,
    progress: impl FnMut(usize, usize),
) -> Result<ScrubReport, ReadError> {
    let (tenants, prefix) = match &options.tenant {
        Some(tenant) => (BTreeSet::from([tenant.clone()]), keys::objects_of(tenant)),
        None => (list_names_by_any_key(store).await?, keys::OBJECTS.to_owned()),
    };
    let uploads = store.list_uploads(None, &prefix, Tries::Many).await;
    let unfinished_uploads = uploads.map_err(|why| ReadError::unavailable(&prefix, why))?;
    let names = tenants.into_iter().map(|tenant| (tenant, None)).collect();
    Ok(ScrubReport { unfinished_uploads, ..audit_all(store, options, names, progress).await })
}

/// Audits the backup at `url` by its newest manifest. It reports no orphans, since a backup keeps
/// all that earlier runs have copied.
pub async fn scrub_backup(
    store: &Store,
    url: &str,
    options: &ScrubOptions,
    progress: impl FnMut(usize, usize),
) -> Result<ScrubReport, BackupError> {
    let manifest = Manifest::read_required(store, url).await?;
    let store = &store.with_eras(manifest.eras.clone());
    let mut names = Vec::from_iter(manifest.copies().map(|(name, it)| (name.clone(), Some(*it))));
    if let Some(tenant) = &options.tenant {
        names.retain(|(name, _)| name == tenant);
        if names.is_empty() {
            return Err(BackupError::NoSuchTenant { url: url.to_owned(), tenant: tenant.clone() });
        }
    }
    Ok(audit_all(store, options, names, progress).await)
}

/// Audits each name by its entry in a manifest, or else by its head.
async fn audit_all(
    store: &Store,
    options: &ScrubOptions,
    names: Vec<(TenantName, Option<Entry>)>,
    mut progress: impl FnMut(usize, usize),
) -> ScrubReport {
    let mut report = ScrubReport::default();
    let total = names.len();
    let audit =
        |(tenant, entry)| async move { Audit { store, tenant: &tenant, options }.run(entry).await };
    let mut audits =
        futures::stream::iter(names).map(audit).buffer_unordered(TENANTS_IN_FLIGHT).enumerate();
    while let Some((done, audit)) = audits.next().await {
        report.add(audit);
        progress(done + 1, total);
    }
    report.damaged.sort();
    report.damaged.dedup();
    report.unchecked.sort();
    report.orphans.sort();
    report
}

#[derive(Clone, Copy)]
struct Audit<'a> {
    store: &'a Store,
    tenant: &'a TenantName,
    options: &'a ScrubOptions,
}

impl Audit<'_> {
    async fn run(self, entry: Option<Entry>) -> ScrubReport {
        let mut report = ScrubReport::default();
        let checked = match entry {
            Some(entry) => self.check_copy(entry, &mut report).await,
            None => self.check_name(&mut report).await,
        };
        match checked {
            Ok(()) => {}
            // A creation can stop between the name key and the first index.
            Err(IndexError::Missing(_)) if self.options.tenant.is_none() => {}
            Err(error) => report.note(error),
        }
        report
    }

    fn indexes(&self) -> Indexes<'_> {
        Indexes { store: self.store, tenant: self.tenant, tries: Tries::Many }
    }

    /// The sizes of the name's layers, chunks and heat maps.
    async fn list_objects(self) -> Result<BTreeMap<String, u64>, ReadError> {
        let mut listed = BTreeMap::new();
        for prefix in [keys::objects_of(self.tenant), keys::heat_of(self.tenant)] {
            let objects = self.store.list(Some(self.tenant), &prefix, Tries::Many).await;
            let objects = objects.map_err(|why| ReadError::unavailable(&prefix, why))?;
            listed.extend(objects.into_iter().map(|object| (object.key, object.bytes)));
        }
        listed.retain(|key, _| keys::parse_borrower(key).is_none());
        Ok(listed)
    }

    /// A backup has none of the retired indexes that its copy of a head may list.
    async fn check_copy(self, entry: Entry, report: &mut ScrubReport) -> Result<(), IndexError> {
        let index = self.indexes().load(entry.read_root(self.indexes()).await?).await?;
        *(if entry.is_deleted { &mut report.tombstones } else { &mut report.tenants }) = 1;
        report.layers = index.map().layer_count() as u64;
        report.layer_bytes = index.map().bytes();
        let listed = self.list_objects().await?;
        report.add(self.check_index(&index, &listed, &mut BTreeMap::new()).await);
        Ok(())
    }

    /// If it fails it reports no orphans, since an index that is lost or unread may name any object.
    async fn check_name(self, report: &mut ScrubReport) -> Result<(), IndexError> {
        if let Some(corruption) = self.indexes().examine(&[]).await?.corruption {
            return Err(corruption.into());
        }
        let head = read_head(self.store, self.tenant).await?;
        let header = head.header();
        if let Err(error) = self.indexes().require_name_key().await {
            report.note(error);
        }
        let mut listed = self.list_objects().await?;
        match header.state {
            IndexState::Damaged => report.damaged.push(finding(header.key(), MARKED_DAMAGED)),
            IndexState::Tombstone => report.tombstones = 1,
            IndexState::Live | IndexState::Pending | IndexState::Failed => {
                report.tenants = 1;
                report.layers = head.map().layer_count() as u64;
                report.layer_bytes = head.map().bytes();
                // A heat map is only a hint, so neither its absence nor its content can be damage.
                listed.remove(&keys::heat(head.namespace()));
            }
        }
        let mut unnamed = listed.clone();
        let mut found = self.check_index(&head, &listed, &mut unnamed).await;
        for retired in &header.retired {
            match crate::read_index_at(self.store, self.tenant, retired.number).await {
                // Damage to these layers may be why the tenant was restored.
                Ok(index) if retired.reason == RetiredFor::Restore => {
                    remove_named(&index, &mut unnamed);
                }
                Ok(index) => found.add(self.check_index(&index, &listed, &mut unnamed).await),
                Err(error) => {
                    found.note(error);
                    unnamed.clear();
                }
            }
        }
        if !found.damaged.is_empty() {
            self.forgive_dropped(&mut found).await;
        }
        report.add(found);
        if header.state != IndexState::Damaged && !header.may_have_borrowers() {
            report.orphans =
                unnamed.into_iter().map(|(key, bytes)| orphan(key, bytes, header)).collect();
        }
        Ok(())
    }

    /// Checks the layers of one index, and takes all that it names out of `unnamed`.
    async fn check_index(
        self,
        index: &Index,
        listed: &BTreeMap<String, u64>,
        unnamed: &mut BTreeMap<String, u64>,
    ) -> ScrubReport {
        remove_named(index, unnamed);
        let check = |(key, layer)| self.check_layer(layer, listed.get(&key).copied());
        let checks = Vec::from_iter(layers_of(index).into_iter().map(check));
        let mut results = futures::stream::iter(checks).buffer_unordered(READS_IN_FLIGHT);
        let mut report = ScrubReport::default();
        while let Some(result) = results.next().await {
            match result {
                Ok(damage) => report.damaged.extend(damage),
                Err(error) => report.note(error),
            }
        }
        report
    }

    /// What is wrong with a layer that is not missing, if anything.
    async fn check_layer(
        self,
        layer: &Layer,
        listed_bytes: Option<u64>,
    ) -> Result<Option<Finding>, ReadError> {
        let bytes = layer.bytes;
        match listed_bytes {
            Some(listed) if listed != bytes => {
                return Ok(Some(finding(
                    layer.key(),
                    format!("it has {listed} bytes, not {bytes}"),
                )));
            }
            Some(_) => {}
            // An inline or borrowed layer is under another prefix, so ask for its last byte.
            None => {
                _ = self
                    .store
                    .read(layer, bytes.saturating_sub(1)..bytes, Priority::Background)
                    .await?
            }
        }
        if self.options.deep { self.verify(layer).await } else { Ok(None) }
    }

    /// Downloads a layer and checks all of it.
    async fn verify(self, layer: &Layer) -> Result<Option<Finding>, ReadError> {
        let _memory = self.store.reserve_for_copy(layer.bytes).await;
        let download = || async {
            self.store
                .download(layer, 0..layer.bytes, Priority::Background)
                .next(layer.bytes as usize)
                .await
        };
        let verify = |file: &Bytes| tidewell_layer::verify(layer, file);
        let checked =
            self.store.read_checked(layer, Priority::Background, download, verify, |error| error);
        if let Err(why) = checked.await? {
            return Ok(Some(finding(layer.key(), why)));
        }
        // A backup copies an inline layer's whole object, and needs the root behind it to be sound.
        let Some(number) = layer.place.index_number() else { return Ok(None) };
        let holder = Indexes { tenant: &layer.object.namespace.tenant, ..self.indexes() };
        match holder.read(number).await? {
            Found::Whole(..) => Ok(None),
            Found::Unreadable(_, why) => Ok(Some(finding(layer.key(), why))),
            Found::Missing => Err(ReadError::Missing { key: layer.key() }),
        }
    }

    /// Withdraws the findings about objects that a commit has dropped since the head was read.
    async fn forgive_dropped(self, report: &mut ScrubReport) {
        let mut last_damage = None;
        for _ in 0..MOST_LOOKS {
            match self.dropped_among(&report.damaged).await {
                Ok(dropped) => return report.damaged.retain(|it| !dropped.contains(&it.key)),
                // An index may be collected during this look too. Damage counts if the next meets it.
                Err(IndexError::Corrupt(it)) if it.is_damage() => {
                    if last_damage.replace(it.key.clone()) == Some(it.key) {
                        return;
                    }
                }
                Err(_) => break,
            }
        }
        report.unchecked.append(&mut report.damaged);
    }

    /// The keys of `findings` that neither the head nor a retired index names now.
    async fn dropped_among(self, findings: &[Finding]) -> Result<BTreeSet<String>, IndexError> {
        let mut dropped = BTreeSet::from_iter(findings.iter().map(|it| it.key.clone()));
        let head = read_head(self.store, self.tenant).await?;
        layers_of(&head).keys().for_each(|key| _ = dropped.remove(key));
        for retired in &head.header().retired {
            self.indexes()
                .visit_stored_keys(retired.number, |key| _ = dropped.remove(&key))
                .await?;
        }
        Ok(dropped)
    }
}

fn remove_named(index: &Index, objects: &mut BTreeMap<String, u64>) {
    for key in index.map().chunks().map(|chunk| chunk.key()).chain(layers_of(index).into_keys()) {
        objects.remove(&key);
    }
}

fn layers_of(index: &Index) -> HashMap<String, &Layer> {
    let layers = index.map().iter().flat_map(Stratum::tiles).map(|tile| &*tile.layer);
    layers.map(|layer| (layer.key(), layer)).collect()
}

fn orphan(key: String, bytes: u64, head: &Header) -> Orphan {
    let writer = keys::parse_object(&key).map(|name| name.generation).or(keys::parse_heat(&key));
    let garbage = writer.is_some_and(|writer: Generation| writer < head.generation);
    Orphan { key, bytes, garbage }
}
