//! The floor markers with which old versions detected a rollback.
//!
//! After each write of a root, its owner wrote the key `floors/TENANT/GENERATION-SEQUENCE`. A marker
//! from which the root does not descend therefore proves that an older root has been put back.
//! Further keys say whether a name has been converted.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Condition, Failure, Operation, ReadError, Store, Tries};
use tidewell_types::{Generation, IndexState, TenantName};

use super::frozen_root::read_old_root;
use super::old_root::OldRoot;
use super::put;
use crate::label::{LABELS, LabelError, has_keys};
use crate::name_key::list_names;
use crate::stored::Indexes;

pub(super) const FLOORS: &str = "floors/";
pub(super) const READS_IN_FLIGHT: usize = 128;
/// A longer object under such a key is a *seal*, which only kept a marker from being written.
const BODY: Bytes = Bytes::from_static(b"\n");
/// Earlier upgrades wrote this marker for each name. It says nothing of the root.
const STOP: Marker = Marker { generation: Generation(u64::MAX), sequence: 0 };

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Marker {
    pub(super) generation: Generation,
    sequence: u64,
}

impl Marker {
    /// Whether `old` is the root that this marker was written for, or a later one.
    pub(super) fn is_explained_by(self, old: &OldRoot) -> bool {
        let header = &old.root.header;
        let own = Marker { generation: header.generation, sequence: old.sequence };
        if header.state == IndexState::Tombstone {
            return self <= own;
        }
        // A lower generation alone is not enough: the root may come from an attach of a rolled-back root.
        self == own
            || self.generation < header.namespace.created
            || self.generation <= own.generation && self.sequence < own.sequence
    }

    pub(super) fn key(self, tenant: &TenantName) -> String {
        format!("{FLOORS}{tenant}/{}-{}", self.generation, self.sequence)
    }

    pub(super) fn parse(key: &str, tenant: &TenantName) -> Option<Marker> {
        let (generation, sequence) = key.rsplit_once('/')?.1.split_once('-')?;
        let marker =
            Marker { generation: generation.parse().ok()?, sequence: sequence.parse().ok()? };
        (marker.key(tenant) == key).then_some(marker)
    }
}

/// Writes the markers of recorded floors, so that they outlive the old records.
pub(super) async fn restore_markers(
    indexes: Indexes<'_>,
    floors: &[Vec<u64>],
) -> Result<(), LabelError> {
    for floor in floors {
        let (generation, sequence) = match floor[..] {
            [generation @ (1..), sequence] => (generation, sequence),
            // Such a floor says nothing of a name that has been begun again under another origin.
            [generation @ (1..), sequence, origin] if has_origin(indexes, origin).await? => {
                (generation, sequence)
            }
            _ => continue,
        };
        let marker = Marker { generation: Generation(generation), sequence };
        put(indexes, &marker.key(indexes.tenant), BODY, Condition::Absent).await?;
    }
    Ok(())
}

/// Whether the records are evidently another bucket's. If their floors have origins, the bucket has none
/// of those. An *origin* is a random number that a name got with its first root, and that no rollback of
/// that name changes.
pub(super) async fn are_of_another_bucket(
    store: &Store,
    floors: &BTreeMap<TenantName, Vec<Vec<u64>>>,
) -> Result<bool, ReadError> {
    let origins = Vec::from_iter(floors.iter().flat_map(|(tenant, floors)| {
        floors.iter().filter_map(move |floor| Some((tenant, *floor.get(2)?)))
    }));
    if origins.is_empty() {
        return condemn_strangers(store, floors).await;
    }
    let checks = stream::iter(&origins)
        .map(|&(tenant, origin)| has_origin(Indexes { store, tenant, tries: Tries::Many }, origin));
    Ok(!checks.buffered(READS_IN_FLIGHT).try_any(std::future::ready).await?)
}

/// Whether floors without origins would make a name corrupt, although the records do not know every
/// name of the bucket. No record is ever removed, so the bucket's own records know them all.
async fn condemn_strangers(
    store: &Store,
    floors: &BTreeMap<TenantName, Vec<Vec<u64>>>,
) -> Result<bool, ReadError> {
    let markers = floors.iter().flat_map(|(tenant, floors)| {
        floors.iter().filter_map(move |floor| match floor[..] {
            [generation @ (1..), sequence] => {
                Some((tenant, Marker { generation: Generation(generation), sequence }))
            }
            _ => None,
        })
    });
    let checks = Vec::from_iter(markers.map(|(tenant, marker)| async move {
        let old = read_old_root(Indexes { store, tenant, tries: Tries::Many }).await?;
        Ok(old.is_none_or(|old| !marker.is_explained_by(&old)))
    }));
    if checks.is_empty() || list_names(store).await?.iter().all(|it| floors.contains_key(it)) {
        return Ok(false);
    }
    stream::iter(checks).buffered(READS_IN_FLIGHT).try_any(std::future::ready).await
}

fn conversion_key(tenant: &TenantName, step: &str) -> String {
    format!("conversions/{tenant}/{step}")
}

/// Records that the name has had an index.
pub(super) async fn mark_as_converted(indexes: Indexes<'_>) -> Result<(), LabelError> {
    put(indexes, &conversion_key(indexes.tenant, "done"), BODY, Condition::Absent).await.map(drop)
}

/// Whether an upgrade has given the name an index, so that its old root is out of date.
pub(crate) async fn was_converted(indexes: Indexes<'_>) -> Result<bool, ReadError> {
    let Indexes { store, tenant, .. } = indexes;
    // The first upgrades recorded no steps, and labelled the bucket once every name had its index.
    Ok(exists(indexes, &conversion_key(tenant, "done")).await?
        || exists(indexes, &STOP.key(tenant)).await?
            && !exists(indexes, &conversion_key(tenant, "begun")).await?
            && has_keys(store, LABELS).await?)
}

pub(super) async fn exists(indexes: Indexes<'_>, key: &str) -> Result<bool, ReadError> {
    match indexes.store.get(indexes.request(Operation::Get, key, 0), 0).await {
        Ok(_) => Ok(true),
        Err(Failure::Missing) => Ok(false),
        Err(why) => Err(ReadError::unavailable(key, why)),
    }
}

pub(super) async fn has_origin(indexes: Indexes<'_>, origin: u64) -> Result<bool, ReadError> {
    exists(indexes, &format!("{FLOORS}{}/0-origin-{origin}", indexes.tenant)).await
}

/// The markers that old versions have written for the name.
pub(super) async fn list_markers(indexes: Indexes<'_>) -> Result<Vec<Marker>, ReadError> {
    let prefix = format!("{FLOORS}{}/", indexes.tenant);
    let listed = indexes.store.list_as(indexes.request(Operation::List, &prefix, 0)).await;
    let listed = listed.map_err(|why| ReadError::unavailable(&prefix, why))?;
    let markers = listed.iter().filter(|object| object.bytes <= BODY.len() as u64);
    let markers = markers.filter_map(|object| Marker::parse(&object.key, indexes.tenant));
    Ok(markers.filter(|&marker| marker != STOP).collect())
}
