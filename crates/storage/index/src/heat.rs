//! A tenant's heat map in the store: which of its pages are being read, and how much.
//!
//! It names pages and not layers, so it stays true however often compaction replaces those. It is
//! only a hint: one that is missing or damaged reads as an empty one. It is replaced only by
//! conditional PUT, so nobody overwrites a map without having seen it.

use std::ops::RangeInclusive;

use bytes::Bytes;
use tidewell_layer::Namespace;
use tidewell_store::{
    Condition, Failure, Found, Lane, Operation, Payload, ReadError, Request, Store, Tries,
};
use tidewell_types::{Cursor, Generation, Lsn, Malformed, PageNo, put_varint};

use crate::keys;

/// The most zones in a map.
pub const MOST_ZONES: usize = 1 << 14;
/// Uncompressed, that is one extent of images.
const ZONE_PAGES: u64 = 1024;
/// Three varints for each zone, and the envelope.
const MOST_BYTES: u64 = 30 * MOST_ZONES as u64 + 64;
const MAGIC: &[u8; 5] = b"TWHM\x01";

/// Some neighbouring pages, at the newest position or in the past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Zone {
    /// The position that is read, or 0 for whichever is the newest.
    past: u64,
    number: u64,
}

impl Zone {
    /// The zone of `page`, as of a position in the past or else the newest.
    pub fn of(page: PageNo, past: Option<Lsn>) -> Zone {
        Zone { past: past.map_or(0, |lsn| lsn.0), number: page.0 / ZONE_PAGES }
    }

    /// Its pages.
    pub fn pages(self) -> RangeInclusive<PageNo> {
        let first = self.number * ZONE_PAGES;
        PageNo(first)..=PageNo(first + (ZONE_PAGES - 1))
    }

    /// Its position, unless that is the newest.
    pub fn past(self) -> Option<Lsn> {
        (self.past > 0).then_some(Lsn(self.past))
    }
}

/// Which state of the stored map a write means to replace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeatVersion(Condition);

impl HeatVersion {
    /// That of a tenant which has never had a map.
    pub const ABSENT: HeatVersion = HeatVersion(Condition::Absent);
}

/// See the module's description.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeatMap {
    /// The attachment that wrote it.
    pub generation: Generation,
    /// How long ago that was.
    pub age_seconds: u64,
    /// Each zone with its recent reads at that time.
    pub zones: Vec<(Zone, u64)>,
}

/// Why a map may not have been stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} was not replaced: {why}")]
pub struct HeatNotWritten {
    key: String,
    why: Failure,
}

impl HeatNotWritten {
    /// Whether the store holds another version, as opposed to having given no answer.
    pub fn is_conflict(&self) -> bool {
        self.why.is_answer()
    }
}

/// Reads a tenant's map. It fails only if the store gives no answer, or only garbled ones.
pub async fn read_heat(
    store: &Store,
    namespace: &Namespace,
) -> Result<(HeatVersion, HeatMap), ReadError> {
    let key = keys::heat(namespace);
    let request = request(Operation::Get, namespace, &key);
    let decode = |body: &[u8]| decode(body, store.latest_wall_seconds());
    let found = store.get_decoded(request, MOST_BYTES, decode).await?;
    let version = HeatVersion(found.condition());
    match found {
        Found::Whole(_, map) => return Ok((version, map)),
        Found::Unreadable(_, why) => tracing::debug!(key, %why, "a heat map is damaged"),
        Found::Missing => {}
    }
    Ok((version, HeatMap::default()))
}

/// Replaces the version `over` of a tenant's map by the hottest [`MOST_ZONES`] of `zones`.
pub async fn write_heat(
    store: &Store,
    namespace: &Namespace,
    generation: Generation,
    zones: Vec<(Zone, u64)>,
    over: &HeatVersion,
) -> Result<HeatVersion, HeatNotWritten> {
    let (key, body) =
        (keys::heat(namespace), encode(generation, store.latest_wall_seconds(), zones));
    let payload = Payload::from(body);
    let put = || store.bucket().put(&key, payload.clone(), over.0.clone());
    let request = Request { bytes: payload.bytes(), ..request(Operation::Put, namespace, &key) };
    match store.send(request, put).await {
        Ok(version) => Ok(HeatVersion(Condition::Matches(version))),
        Err(why) => Err(HeatNotWritten { key, why }),
    }
}

fn request<'a>(operation: Operation, namespace: &'a Namespace, key: &'a str) -> Request<'a> {
    let tenant = Some(&namespace.tenant);
    Request { operation, lane: Lane::Background, tenant, key, bytes: 0, tries: Tries::Few }
}

fn encode(generation: Generation, seconds: u64, mut zones: Vec<(Zone, u64)>) -> Bytes {
    zones.sort_unstable_by_key(|&(zone, reads)| (std::cmp::Reverse(reads), zone));
    zones.truncate(MOST_ZONES);
    let head = [generation.0, seconds, zones.len() as u64];
    let zones = zones.into_iter().flat_map(|(zone, reads)| [zone.past, zone.number, reads]);
    let mut out = MAGIC.to_vec();
    head.into_iter().chain(zones).for_each(|number| put_varint(&mut out, number));
    out.extend_from_slice(&crc_fast::crc32_iscsi(&out).to_le_bytes());
    out.into()
}

fn decode(body: &[u8], now_seconds: u64) -> Result<HeatMap, Malformed> {
    let (content, checksum) = body.split_last_chunk().ok_or(Malformed("it is too short"))?;
    let mut fields = Cursor::new(content);
    if crc_fast::crc32_iscsi(content) != u32::from_le_bytes(*checksum) {
        return Err(Malformed("its checksum is wrong"));
    }
    if fields.take(MAGIC.len())? != MAGIC {
        return Err(Malformed("it is not a heat map of this version"));
    }
    let (generation, seconds) = (Generation(fields.varint()?), fields.varint()?);
    let mut zones = Vec::new();
    for _ in 0..fields.varint()? {
        let zone = Zone { past: fields.varint()?, number: fields.varint()? };
        if zone.number > u64::MAX / ZONE_PAGES || zones.len() == MOST_ZONES {
            return Err(Malformed("it has a zone too many, or one past the last page"));
        }
        zones.push((zone, fields.varint()?));
    }
    fields.finish()?;
    Ok(HeatMap { generation, age_seconds: now_seconds.saturating_sub(seconds), zones })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_map_has_the_documented_bytes_and_comes_back_hottest_first() {
        let (cool, hot) = (Zone::of(PageNo(5), None), Zone::of(PageNo(2048), Some(Lsn(9))));
        let body = encode(Generation(3), 100, vec![(cool, 17), (hot, 34)]);
        assert_eq!(body[..body.len() - 4], *b"TWHM\x01\x03\x64\x02\x09\x02\x22\x00\x00\x11");
        let zones = vec![(hot, 34), (cool, 17)];
        let map = HeatMap { generation: Generation(3), age_seconds: 60, zones };
        assert_eq!(decode(&body, 160), Ok(map));
    }

    proptest! {
        #[test]
        fn no_fields_under_a_good_checksum_can_cause_a_panic(count in 0..4u64, fields: [u64; 9]) {
            let mut body = MAGIC.to_vec();
            let numbers = [1, fields[0], count].into_iter().chain(fields).take(3 + 3 * count as usize);
            numbers.for_each(|number| put_varint(&mut body, number));
            body.extend_from_slice(&crc_fast::crc32_iscsi(&body).to_le_bytes());
            for (zone, _) in decode(&body, 0).unwrap_or_default().zones {
                prop_assert!(!zone.pages().is_empty());
            }
        }
    }
}
