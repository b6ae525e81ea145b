//! Checks a whole layer file, for audits and for looking inside one.

use tidewell_types::{Malformed, Record};

use crate::{Block, Footer, Layer, Table, Version};

/// The CRC-32C of `bytes`, as in [`Layer::checksum`].
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Fails unless `file` is intact and is the one that `layer` describes.
pub fn verify(layer: &Layer, file: &[u8]) -> Result<(), Malformed> {
    if file.len() as u64 != layer.bytes || checksum(file) != layer.checksum {
        return Err(Malformed("its size or checksum is not the one in the index"));
    }
    if Footer::decode(file)? != (Footer { id: layer.id, tail_bytes: layer.tail_bytes }) {
        return Err(Malformed("its footer is another layer's"));
    }
    let mut masked = true;
    walk(file, |version| masked &= layer.mask.may_hold(version.page))?;
    if masked { Ok(()) } else { Err(Malformed("it holds a page that the index says it lacks")) }
}

/// Shows `visit` every version in `file` with its record unpacked, checking each block, and returns
/// the file's table.
pub fn walk(file: &[u8], mut visit: impl FnMut(Version)) -> Result<Table, Malformed> {
    let Footer { id, tail_bytes } = Footer::decode(file)?;
    let body = file.len().checked_sub(tail_bytes as usize).ok_or(Malformed("it is cut short"))?;
    let table = Table::decode(id, body as u64, &file[body..])?;
    let (mut scratch, mut last) = (Vec::new(), None);
    for number in 0..table.blocks() {
        let span = table.span(number..number + 1);
        let block = Block::check(id, span.start, &file[span.start as usize..span.end as usize])?;
        let mut versions = block.versions(&mut scratch)?;
        while let Some(version) = versions.try_next()? {
            if last.replace((version.page, version.lsn)) > Some((version.page, version.lsn)) {
                return Err(Malformed("its versions are out of order"));
            }
            let unpacked =
                |plain: &[u8]| visit(Version { record: Record::Plain(plain), ..version });
            version.record.with_plain(unpacked)?;
        }
    }
    Ok(table)
}
