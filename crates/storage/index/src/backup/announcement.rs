//! Records what a run may have copied, even if it never writes its manifest.
//!
//! A run *announces* a name and a generation, then checks the label, and only then writes keys of that
//! generation. So a head that is above all announcements was written by a server.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_store::{Lane, ReadError, Store, Tries};
use tidewell_types::{Generation, Nonce, TenantName};

use super::BackupError;
use crate::keys::ANNOUNCED;
use crate::label::{Label, find_label};

/// Returns once the run may write the keys of these names, up to these generations.
pub(super) async fn announce(
    store: &Store,
    url: &str,
    series: Nonce,
    names: BTreeMap<&TenantName, Generation>,
) -> Result<(), BackupError> {
    for (tenant, generation) in names {
        let key = format!("{ANNOUNCED}{tenant}/{generation}");
        store.put(Lane::Index, tenant, &key, Bytes::from_static(b"\n").into()).await;
    }
    check_series(store, url, series).await
}

/// Fails unless the destination is still the backup on which the run began, and may be written.
pub(super) async fn check_series(
    store: &Store,
    url: &str,
    series: Nonce,
) -> Result<(), BackupError> {
    let label = find_label(store, url).await?;
    check_writable(&label, url)?;
    match label.series.unwrap_or_default() == series {
        true => Ok(()),
        false => Err(BackupError::Overtaken { url: url.to_owned() }),
    }
}

/// Fails unless `label` is that of a backup whose adoption has not begun.
pub(super) fn check_writable(label: &Label, url: &str) -> Result<(), BackupError> {
    match label {
        Label { is_backup: false, .. } => Err(BackupError::InUse { url: url.to_owned() }),
        Label { claim: Some(_), .. } => Err(BackupError::Claimed { url: url.to_owned() }),
        _ => Ok(()),
    }
}

/// The highest generation that has been announced for each name.
pub(super) async fn read_announced(
    store: &Store,
) -> Result<BTreeMap<TenantName, Generation>, ReadError> {
    let listed = store.list(None, ANNOUNCED, Tries::Many).await;
    let listed = listed.map_err(|why| ReadError::unavailable(ANNOUNCED, why))?;
    Ok(highest_of_each(listed.iter().filter_map(|object| {
        let (tenant, generation) = object.key.strip_prefix(ANNOUNCED)?.split_once('/')?;
        Some((tenant.parse().ok()?, generation.parse().ok()?))
    })))
}

pub(super) fn highest_of_each<Name: Ord>(
    generations: impl Iterator<Item = (Name, Generation)>,
) -> BTreeMap<Name, Generation> {
    let mut highest = BTreeMap::new();
    for (name, generation) in generations {
        let known = highest.entry(name).or_insert(generation);
        *known = generation.max(*known);
    }
    highest
}
