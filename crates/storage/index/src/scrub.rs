//! Audits a bucket. It only reads, and servers may be running meanwhile.
//!
//! An object is reported as damaged only if the store said so, and if the index names it both
//! before and after. A request that got no answer is reported as that, never as a missing object.

use std::collections::BTreeSet;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::StreamExt;
use serde::Serialize;
use tidewell_layer::{Layer, Stratum};
use tidewell_types::{Floor, Generation, TenantName};

use crate::index::Index;
use crate::keys;
use crate::markers::Markers;
use crate::store::{Failure, Listed, Priority, ReadError, Store, Tries, UnfinishedUpload};
use crate::stored::{IndexError, read_index};

const TENANTS_IN_FLIGHT: usize = 32;
/// A deep scrub holds each layer in memory while it checks it.
const DEEP_TENANTS_IN_FLIGHT: usize = 4;
const DEEP_LAYERS_IN_FLIGHT: usize = 4;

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
    /// Objects that no index names. They do no harm.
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
    /// Whether its generation is over. If not, its owner may be about to commit it. Nothing is garbage
    /// under an index that may have gone back.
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

    fn note(&mut self, error: ReadError) {
        match error {
            ReadError::Missing { key } => self.damaged.push(finding(key, "it is missing")),
            ReadError::Unavailable { key, why } => self.unchecked.push(finding(key, why)),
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
    mut progress: impl FnMut(usize, usize),
) -> Result<ScrubReport, ReadError> {
    let mut report = ScrubReport::default();
    let (tenants, prefix) = match &options.tenant {
        Some(tenant) => (BTreeSet::from([tenant.clone()]), keys::objects_of(tenant)),
        None => (tenants(store, &mut report).await?, keys::OBJECTS.to_owned()),
    };
    let uploads = store.list_uploads(None, &prefix, Tries::Many).await;
    report.unfinished_uploads = uploads.map_err(|why| ReadError::unavailable(&prefix, why))?;
    let (total, deep) = (tenants.len(), options.deep);
    let mut audits = futures::stream::iter(tenants)
        .map(|tenant| async move { Audit { store, tenant: &tenant, deep }.run().await })
        .buffer_unordered(if deep { DEEP_TENANTS_IN_FLIGHT } else { TENANTS_IN_FLIGHT })
        .enumerate();
    while let Some((done, audit)) = audits.next().await {
        report.add(audit);
        progress(done + 1, total);
    }
    report.damaged.sort();
    report.unchecked.sort();
    report.orphans.sort();
    Ok(report)
}

/// Every name that has an index, an object or a floor marker.
async fn tenants(
    store: &Store,
    report: &mut ScrubReport,
) -> Result<BTreeSet<TenantName>, ReadError> {
    let indexes = store.list(None, keys::INDEXES, Tries::Many).await;
    let indexes = indexes.map_err(|why| ReadError::unavailable(keys::INDEXES, why))?;
    let tenant_of = |key: &str| {
        let tenant = keys::parse_object(key)?.namespace.tenant.clone();
        let common = keys::objects_of(&tenant);
        Some((tenant, common))
    };
    let tenants = store.list_groups(None, keys::OBJECTS, Tries::Many, tenant_of).await;
    let mut tenants = tenants.map_err(|why| ReadError::unavailable(keys::OBJECTS, why))?;
    tenants.extend(indexes.iter().filter_map(|object| keys::parse_index(&object.key)));
    let marked_of = |key: &str| {
        let (tenant, _) = keys::parse_marker(key)?;
        let common = keys::floors_of(&tenant);
        Some((tenant, common))
    };
    match store.list_groups(None, keys::FLOORS, Tries::Many, marked_of).await {
        Ok(marked) => tenants.extend(marked),
        Err(why) => report.unchecked.push(finding(keys::FLOORS, why)),
    }
    Ok(tenants)
}

#[derive(Clone, Copy)]
struct Audit<'a> {
    store: &'a Store,
    tenant: &'a TenantName,
    deep: bool,
}

impl Audit<'_> {
    async fn run(self) -> ScrubReport {
        let mut report = ScrubReport::default();
        // Only a root that is read after the listing must explain every marker.
        let markers = Markers::try_list(self.store, self.tenant, Tries::Many).await;
        let index = read_index(self.store, self.tenant).await;
        let mut listed = Vec::new();
        for prefix in [keys::objects_of(self.tenant), keys::heat_of(self.tenant)] {
            match self.store.list(Some(self.tenant), &prefix, Tries::Many).await {
                Ok(more) => listed.extend(more),
                Err(why) => return ScrubReport { unchecked: vec![finding(prefix, why)], ..report },
            }
        }
        match index {
            Ok(index) => {
                report = self.check(&index, listed).await;
                let head = index.head();
                self.note_rollback(&mut report, head.floor(), markers, |it| {
                    it.unexplained(head).max()
                });
            }
            Err(IndexError::Deleted { stored, .. }) => {
                report.tombstones = 1;
                report.orphans = listed.into_iter().map(|object| orphan(object, stored)).collect();
                self.note_rollback(&mut report, (stored, 0).into(), markers, |it| {
                    it.above_tombstone(stored)
                });
            }
            Err(IndexError::Missing(_)) => {
                report.note(ReadError::Missing { key: keys::index(self.tenant) });
            }
            Err(IndexError::Corrupt(later)) if !later.is_damage() => {
                report.unchecked.push(finding(later.key, later.why));
            }
            Err(IndexError::Corrupt(corruption)) => {
                report.damaged.push(finding(corruption.key, corruption.why));
            }
            Err(IndexError::Unavailable(error)) => report.note(error),
        }
        report
    }

    /// Reports an index at `stored` that has gone back. Its newest version may name any orphan.
    fn note_rollback(
        self,
        report: &mut ScrubReport,
        stored: Floor,
        markers: Result<Markers, Failure>,
        unexplained: impl FnOnce(&Markers) -> Option<Floor>,
    ) {
        let unreached = |markers: Markers| {
            unexplained(&markers).max(markers.floor_of_mixed_tenants().filter(|&it| stored < it))
        };
        match markers.map(unreached) {
            Ok(None) => return,
            Ok(Some(floor)) => {
                let why = format!("it has gone back from {floor} or later");
                report.damaged.push(finding(keys::index(self.tenant), why));
            }
            Err(why) => report.unchecked.push(finding(keys::floors_of(self.tenant), why)),
        }
        report.orphans.iter_mut().for_each(|orphan| orphan.garbage = false);
    }

    async fn check(self, index: &Index, listed: Vec<Listed>) -> ScrubReport {
        let (layers, layer_bytes) = (index.map().layer_count() as u64, index.map().bytes());
        let mut report = ScrubReport { tenants: 1, layers, layer_bytes, ..ScrubReport::default() };
        let mut unnamed: HashMap<_, _> = listed.into_iter().map(|o| (o.key, o.bytes)).collect();
        // A heat map is only a hint, so neither its absence nor its content can be damage.
        unnamed.remove(&keys::heat(index.namespace()));
        for chunk in index.map().chunks() {
            unnamed.remove(&chunk.key());
        }
        let checks = layers_of(index).into_iter().map(|(key, layer)| (layer, unnamed.remove(&key)));
        let checks = checks.map(|(layer, listed_bytes)| self.check_layer(layer, listed_bytes));
        let checks = futures::stream::iter(checks.collect::<Vec<_>>());
        let results: Vec<_> = checks.buffer_unordered(DEEP_LAYERS_IN_FLIGHT).collect().await;
        for result in results {
            match result {
                Ok(damage) => report.damaged.extend(damage),
                Err(error) => report.note(error),
            }
        }
        let unnamed = unnamed.into_iter().map(|(key, bytes)| Listed { key, bytes, version: crate::Version(String::new()) });
        report.orphans = unnamed.map(|object| orphan(object, index.generation())).collect();
        if !report.damaged.is_empty() {
            self.forgive_dropped(&mut report).await;
        }
        report
    }

    /// What is wrong with a layer that is not missing, if anything.
    async fn check_layer(
        self,
        layer: &Layer,
        listed_bytes: Option<u64>,
    ) -> Result<Option<Finding>, ReadError> {
        let Layer { object, bytes, .. } = layer;
        match listed_bytes {
            Some(listed) if listed != *bytes => {
                return Ok(Some(finding(object, format!("it has {listed} bytes, not {bytes}"))));
            }
            Some(_) => {}
            // A borrowed layer is under another prefix, so ask for it by name.
            None => {
                let last_byte = bytes.saturating_sub(1)..*bytes;
                self.store.read(layer, last_byte, Priority::Background).await?;
            }
        }
        if self.deep { self.verify(layer).await } else { Ok(None) }
    }

    /// Downloads a layer and checks all of it.
    async fn verify(self, layer: &Layer) -> Result<Option<Finding>, ReadError> {
        let Layer { object, bytes, .. } = layer;
        let download = || async {
            self.store.download(layer, 0..*bytes, Priority::Background).next(*bytes as usize).await
        };
        let verify = |file: &Bytes| tidewell_layer::verify(layer, file);
        let checked = self
            .store
            .read_checked(layer, Priority::Background, download, verify, |error| error)
            .await?;
        Ok(checked.err().map(|why| finding(object, why)))
    }

    /// Withdraws the findings about layers that a commit has dropped since the index was read.
    async fn forgive_dropped(self, report: &mut ScrubReport) {
        match read_index(self.store, self.tenant).await {
            Ok(index) => {
                let named: HashSet<_> = layers_of(&index).into_keys().collect();
                report.damaged.retain(|finding| named.contains(&finding.key));
            }
            Err(IndexError::Deleted { .. }) => report.damaged.clear(),
            Err(IndexError::Unavailable(_)) => report.unchecked.append(&mut report.damaged),
            Err(IndexError::Corrupt(later)) if !later.is_damage() => {
                report.unchecked.append(&mut report.damaged);
            }
            Err(IndexError::Missing(_) | IndexError::Corrupt(_)) => {}
        }
    }
}

fn layers_of(index: &Index) -> HashMap<String, &Layer> {
    let layers = index.map().iter().flat_map(Stratum::tiles).map(|tile| &*tile.layer);
    layers.map(|layer| (layer.object.to_string(), layer)).collect()
}

fn orphan(Listed { key, bytes, .. }: Listed, stored: Generation) -> Orphan {
    let of_heat = keys::parse_heat(&key).map(|incarnation| Generation(incarnation.0));
    let generation = keys::parse_object(&key).map(|name| name.generation).or(of_heat);
    let garbage = generation.is_some_and(|generation| generation < stored);
    Orphan { key, bytes, garbage }
}
