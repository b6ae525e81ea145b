//! Checks a whole layer file, for audits and for looking inside one.

use tidewell_types::{Lsn, Malformed, Record, TimeRun};

use crate::times::OUT_OF_ORDER;
use crate::{Block, Footer, LEAST_TIME_WINDOW_BYTES, Layer, Table, TimeWindow, Version};

/// The CRC-32C of `bytes`, as in [`Layer::checksum`].
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Fails unless `file` is intact and is the one that `layer` describes.
pub fn verify(layer: &Layer, file: &[u8]) -> Result<(), Malformed> {
    if file.len() as u64 != layer.bytes || checksum(file) != layer.checksum {
        return Err(Malformed("its size or checksum is not the one in the index"));
    }
    let footer = Footer::decode(file)?;
    if footer.id != layer.id || footer.tail_bytes != layer.tail_bytes {
        return Err(Malformed("its footer is another layer's"));
    }
    let mut masked = true;
    walk(file, |version| masked &= layer.mask.may_hold(version.page))?;
    if masked { Ok(()) } else { Err(Malformed("it holds a page that the index says it lacks")) }
}

/// Shows `visit` every version in `file` with its record unpacked, checking each block, and returns
/// the file's table.
pub fn walk(file: &[u8], mut visit: impl FnMut(Version)) -> Result<Table, Malformed> {
    let Footer { id, tail_bytes, .. } = Footer::decode(file)?;
    let body = file.len().checked_sub(tail_bytes as usize).ok_or(Malformed("it is cut short"))?;
    let table = Table::decode(id, body as u64, &file[body..])?;
    walk_times(file, &table, |_| {})?;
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

/// Shows `visit` every run in the time list of `file`, which has this table.
pub fn walk_times(
    file: &[u8],
    table: &Table,
    mut visit: impl FnMut(TimeRun),
) -> Result<(), Malformed> {
    let id = Footer::decode(file)?.id;
    let list = file.get(..table.span(0..0).start as usize).ok_or(Malformed("it is cut short"))?;
    let mut offset = 0;
    let mut reached = Lsn(0);
    while offset < list.len() {
        let window_end = list.len().min(offset + LEAST_TIME_WINDOW_BYTES as usize);
        let window = TimeWindow::check(id, offset as u64, &list[offset..window_end])?;
        offset = window.end as usize;
        if window.is_last != (offset == list.len()) {
            return Err(Malformed("its time list does not end where its blocks begin"));
        }
        for block in window.blocks {
            for run in block.runs()? {
                if std::mem::replace(&mut reached, run.end) >= run.end {
                    return Err(OUT_OF_ORDER);
                }
                visit(run);
            }
        }
    }
    Ok(())
}
