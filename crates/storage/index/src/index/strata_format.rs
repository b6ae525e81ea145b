//! The bytes of a run of strata, which ends a root and fills a chunk.

use std::sync::Arc;

use tidewell_layer::{Layer, LayerId, Namespace, ObjectName, PageMask, Stratum, Tile, TimeRange};
use tidewell_types::{Cursor, Lsn, Malformed, PageNo, put_varint};

use super::fields::{
    TOO_LARGE, list, namespace, object_name, put_namespace, put_numbers, put_step, step,
};

const MOST_NAMESPACES: usize = 1024;

const HAS_TIMES: u8 = 1;
const HAS_DROPPED_PAGES: u8 = 2;
/// Each of the stratum's layers is followed by the number of the index that holds it, or by 0.
const HAS_PLACES: u8 = 8;

/// Which fields a stored stratum has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StrataLayout {
    /// Format versions 1 and 2 have no flags, and none of the fields that the flags announce.
    WithoutFlags,
    WithFlags,
}

/// Writes a run in which each stratum starts where the one before it ends.
pub(super) fn put_strata(out: &mut Vec<u8>, strata: &[Stratum]) {
    let mut namespaces = Vec::new();
    let mut body = Vec::new();
    let mut end = strata.first().map_or(0, |first| first.start().0);
    put_numbers(&mut body, [end, strata.len() as u64]);
    for stratum in strata {
        put_step(&mut body, &mut end, stratum.end().0);
        put_stratum(&mut body, stratum, &mut namespaces);
    }
    put_varint(out, namespaces.len() as u64);
    namespaces.into_iter().for_each(|namespace| put_namespace(out, namespace));
    out.append(&mut body);
}

fn put_stratum<'a>(out: &mut Vec<u8>, stratum: &'a Stratum, namespaces: &mut Vec<&'a Namespace>) {
    let has_places = stratum.tiles().iter().any(|tile| tile.layer.is_inline());
    let flags = [
        (HAS_TIMES, stratum.times().is_some()),
        (HAS_DROPPED_PAGES, stratum.dropped_pages() > 0),
        (HAS_PLACES, has_places),
    ];
    out.push(flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag)).sum());
    if let Some(TimeRange { lowest_ms, highest_ms }) = stratum.times() {
        put_numbers(out, [lowest_ms, highest_ms.wrapping_sub(lowest_ms)]);
    }
    if let pages @ 1.. = stratum.dropped_pages() {
        put_varint(out, pages);
    }
    put_varint(out, stratum.tiles().len() as u64);
    let mut page = 0;
    for Tile { first_page, layer } in stratum.tiles() {
        put_step(out, &mut page, first_page.0);
        put_layer(out, layer, namespaces);
        if has_places {
            put_varint(out, layer.place.index_number().unwrap_or(0));
        }
    }
}

fn put_layer<'a>(out: &mut Vec<u8>, layer: &'a Layer, namespaces: &mut Vec<&'a Namespace>) {
    let ObjectName { namespace, generation, counter } = &layer.object;
    let owner = namespaces.iter().position(|&known| known == &**namespace).unwrap_or_else(|| {
        namespaces.push(namespace);
        namespaces.len() - 1
    });
    put_numbers(out, [owner as u64, generation.0, *counter]);
    out.extend_from_slice(&layer.id.0);
    put_numbers(out, [layer.bytes, layer.tail_bytes.into()]);
    out.extend_from_slice(&layer.checksum.to_le_bytes());
    out.extend_from_slice(&layer.mask.0.to_le_bytes());
}

pub(crate) fn strata(
    fields: &mut Cursor<'_>,
    layout: StrataLayout,
) -> Result<Vec<Stratum>, Malformed> {
    let namespaces = list(fields, MOST_NAMESPACES, namespace)?;
    let mut end = fields.varint()?;
    list(fields, usize::MAX, |fields| {
        let start = Lsn(end);
        let end = Lsn(step(fields, &mut end)?);
        let flags = if layout == StrataLayout::WithFlags { fields.u8()? } else { 0 };
        if flags & !(HAS_TIMES | HAS_DROPPED_PAGES | HAS_PLACES) != 0 {
            return Err(Malformed::LATER_FORMAT);
        }
        let times = (flags & HAS_TIMES != 0).then(|| time_range(fields)).transpose()?;
        let pages = (flags & HAS_DROPPED_PAGES != 0).then(|| fields.varint()).transpose()?;
        let mut page = 0;
        let tiles = list(fields, usize::MAX, |fields| {
            let first_page = PageNo(step(fields, &mut page)?);
            let layer = layer(fields, &namespaces, flags & HAS_PLACES != 0)?;
            Ok(Tile { first_page, layer: Arc::new(layer) })
        })?;
        Ok(Stratum::new(start, end, tiles)?
            .with_times(times)
            .with_dropped_pages(pages.unwrap_or(0)))
    })
}

fn time_range(fields: &mut Cursor<'_>) -> Result<TimeRange, Malformed> {
    let mut ms = 0;
    Ok(TimeRange { lowest_ms: step(fields, &mut ms)?, highest_ms: step(fields, &mut ms)? })
}

fn layer(
    fields: &mut Cursor<'_>,
    namespaces: &[Arc<Namespace>],
    has_place: bool,
) -> Result<Layer, Malformed> {
    let owner = usize::try_from(fields.varint()?).ok().and_then(|at| namespaces.get(at));
    Ok(Layer {
        object: object_name(fields, owner.ok_or(Malformed("a layer has no namespace"))?)?,
        id: LayerId(fields.u128()?.to_le_bytes()),
        bytes: fields.varint()?,
        tail_bytes: fields.varint()?.try_into().map_err(|_| TOO_LARGE)?,
        checksum: fields.u32()?,
        mask: PageMask(fields.u64()?),
        place: has_place.then(|| fields.varint()).transpose()?.into(),
        page_runs: Default::default(),
    })
}
