//! The record of a bucket's eras, which outlasts its label.
//!
//! `init` writes it after the label. Creating the record is what makes an adoption's era the bucket's.
//! Its number is that of its eras, so of two adoptions that follow the same era, one at most succeeds.
//! No backup has such a key.

use tidewell_store::{Era, Eras, Found, Operation, Store};
use tidewell_types::Malformed;

use super::{Fields, LabelError, MOST_BYTES, create, newest_number, request};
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

async fn read_record(store: &Store, number: u64) -> Result<Eras, LabelError> {
    let key = keys::numbered(ERAS, number);
    let decode = |body: &[u8]| match decode_eras(&Fields::verify(body)?)? {
        eras if eras.0.len() as u64 == number => Ok(eras),
        _ => Err(Malformed("its number is not that of its key")),
    };
    match store.get_decoded(request(Operation::Get, &key), MOST_BYTES, decode).await? {
        Found::Whole(_, eras) => Ok(eras),
        Found::Unreadable(_, why) => Err(LabelError::DamagedEras { key, why }),
        Found::Missing => Err(super::vanished(&key).into()),
    }
}
