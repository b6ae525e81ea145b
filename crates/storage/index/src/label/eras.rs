//! The record of a bucket's eras, which outlasts its label.
//!
//! `init` writes it after the label. Creating the record is what makes an adoption's era the bucket's.
//! Its number is that of its eras, so of two adoptions that follow the same era, one at most succeeds.
//! No backup has such a key.

use tidewell_store::{Era, Eras, Failure, Found, Operation, Payload, ReadError, Store};
use tidewell_types::Malformed;

use super::{Fields, LabelError, MOST_BYTES, create, newest_number, request};
use crate::errors::{Corruption, Required};
use crate::keys;

/// What the key of every record starts with.
pub(crate) const ERAS: &str = "eras/";

/// The lines that list `eras` in a label, a manifest or a record.
pub(crate) fn encode_eras(eras: &Eras) -> String {
    let line = |era: &Era| match era.cluster {
        Some(cluster) => format!("first {} {cluster} {}\n", era.first, era.restored_unix_ms),
        None => format!("first {}\n", era.first),
    };
    eras.0.iter().map(line).collect()
}

pub(crate) fn decode_eras(fields: &Fields<'_>) -> Result<Eras, Malformed> {
    let era = |line: &str| {
        let (first, cluster, restored) = match Vec::from_iter(line.split(' '))[..] {
            [first, cluster, restored] => (first, Some(cluster.parse().ok()?), restored),
            // Version 0.2.0 took this generation from the clock.
            [first] => (first, None, first),
            _ => return None,
        };
        Some(Era { first: first.parse().ok()?, cluster, restored_unix_ms: restored.parse().ok()? })
    };
    let eras = fields.values("first").map(era).collect::<Option<Vec<_>>>();
    let eras = eras.filter(|eras| eras.is_sorted_by(|one, next| one.first < next.first));
    eras.map(Eras).ok_or(Malformed("its eras are not valid"))
}

/// The bucket's eras: those of the newest record, or `labelled` if a cluster's label lists as many.
pub(super) async fn read_eras(store: &Store, labelled: Eras) -> Result<Eras, LabelError> {
    match newest_number(store, ERAS).await? {
        Some(number) if number > labelled.0.len() as u64 => read_record(store, number).await,
        _ => Ok(labelled),
    }
}

/// Returns false if another adoption has recorded its era first.
pub(super) async fn record_eras(store: &Store, eras: &Eras) -> Result<bool, LabelError> {
    let number = eras.0.len() as u64;
    let body = Fields::seal(&encode_eras(eras));
    // An earlier attempt of this request may have taken the key.
    Ok(create(store, &keys::numbered(ERAS, number), body.into()).await?
        || read_record(store, number).await? == *eras)
}

/// Why the record of a cluster's `eras` cannot be read, if it should have one.
pub(crate) async fn check_record(
    store: &Store,
    eras: &Eras,
) -> Result<Option<Corruption>, ReadError> {
    let number = eras.0.len() as u64;
    if eras.last_cluster().is_none() {
        return Ok(None);
    }
    Ok(find_record(store, number).await?.required(|| keys::numbered(ERAS, number)).err())
}

/// Writes the record of the `eras` in a cluster's label again, if it is missing or damaged.
pub(super) async fn repair_record(store: &Store, eras: &Eras) -> Result<(), LabelError> {
    let number = eras.0.len() as u64;
    if eras.last_cluster().is_none() {
        return Ok(());
    }
    let condition = match find_record(store, number).await? {
        Found::Whole(..) => return Ok(()),
        found => found.condition(),
    };
    let (key, body) =
        (keys::numbered(ERAS, number), Payload::from(Fields::seal(&encode_eras(eras))));
    let put = || store.bucket().put(&key, body.clone(), condition.clone());
    match store.send(request(Operation::Put, &key), put).await {
        Ok(_) | Err(Failure::ConditionFailed) => Ok(()),
        Err(why) => Err(LabelError::NotWritten { key, why }),
    }
}

async fn read_record(store: &Store, number: u64) -> Result<Eras, LabelError> {
    let key = keys::numbered(ERAS, number);
    match find_record(store, number).await? {
        Found::Whole(_, eras) => Ok(eras),
        Found::Unreadable(_, why) => Err(LabelError::DamagedEras { key, why }),
        Found::Missing => Err(super::vanished(&key).into()),
    }
}

async fn find_record(store: &Store, number: u64) -> Result<Found<Eras>, ReadError> {
    let key = keys::numbered(ERAS, number);
    let decode = |body: &[u8]| match decode_eras(&Fields::verify(body)?)? {
        eras if eras.0.len() as u64 == number => Ok(eras),
        _ => Err(Malformed("its number is not that of its key")),
    };
    store.get_decoded(request(Operation::Get, &key), MOST_BYTES, decode).await
}
