//! The request for changed pages and its answer, in frames and in JSON.

use bytes::{BufMut, BytesMut};
use serde::{Deserialize, Serialize};
use tidewell_types::{
    ChangedPages, Cursor, Generation, LogStretch, Lsn, Malformed, PageNo, Unlisted,
};
use utoipa::ToSchema;

/// The answer to `GET /v1/tenants/T/changed-pages`. It has either `pages` or `unlisted`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JsonChangedPages {
    /// The generation whose log this describes.
    pub generation: Generation,
    /// The last position that it covers.
    pub through: Lsn,
    /// The end of the log that is saved.
    pub durable_lsn: Lsn,
    /// Every changed page in ascending order, and perhaps some others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pages: Option<Vec<PageNo>>,
    /// Why they cannot be listed. Any page may then have changed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlisted: Option<Unlisted>,
}

impl From<ChangedPages> for JsonChangedPages {
    fn from(ChangedPages { generation, through, durable, pages }: ChangedPages) -> Self {
        let unlisted = pages.as_ref().err().copied();
        JsonChangedPages { generation, through, durable_lsn: durable, pages: pages.ok(), unlisted }
    }
}

pub(crate) fn put_stretch(out: &mut BytesMut, stretch: &LogStretch) {
    out.put_u64_le(stretch.after.0);
    out.put_u64_le(stretch.after_generation.unwrap_or_default().0);
    stretch.through.inspect(|through| out.put_u64_le(through.0));
}

pub(crate) fn take_stretch(fields: &mut Cursor) -> Result<LogStretch, Malformed> {
    Ok(LogStretch {
        after: Lsn(fields.u64()?),
        after_generation: Some(Generation(fields.u64()?)).filter(|generation| generation.0 > 0),
        through: (!fields.is_empty()).then(|| fields.u64().map(Lsn)).transpose()?,
    })
}

pub(crate) fn put_answer(out: &mut BytesMut, answer: &ChangedPages) {
    out.put_u64_le(answer.generation.0);
    out.put_u64_le(answer.through.0);
    out.put_u64_le(answer.durable.0);
    out.put_u8(answer.pages.as_ref().err().map_or(0, |&unlisted| unlisted as u8));
    answer.pages.iter().flatten().for_each(|page| out.put_u64_le(page.0));
}

pub(crate) fn take_answer(mut fields: Cursor) -> Result<ChangedPages, Malformed> {
    let generation = Generation(fields.u64()?);
    let (through, durable) = (Lsn(fields.u64()?), Lsn(fields.u64()?));
    let pages = match fields.u8()? {
        0 => {
            let count = fields.rest().len() / size_of::<u64>();
            Ok((0..count).map(|_| fields.u64().map(PageNo)).collect::<Result<_, _>>()?)
        }
        number => Err(Unlisted::from_wire(number).ok_or(Malformed("its reason is unknown"))?),
    };
    fields.finish().map(|()| ChangedPages { generation, through, durable, pages })
}
