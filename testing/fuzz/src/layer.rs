//! A layer file: its footer, its table, its blocks, plain or compressed, and the records in them.

use std::ops::Range;
use std::sync::Arc;

use tidewell_layer::{Block, Footer, LayerId, LayerWriter, ObjectName, Table, Version, walk};
use tidewell_types::{
    Change, Generation, Lsn, PAGE_BYTES, PageNo, Record, Redo, SyntheticRedo, TimeRun,
};

use crate::Target;
use crate::bucket::namespace;

const FOOTER_BYTES: usize = 32;

pub const LAYER: Target = Target {
    name: "layer",
    run: |input| {
        let mut file = input.to_vec();
        reseal(&mut file);
        read(&file)
    },
    seeds: || vec![seed(0, 0), seed(1, 0), seed(3, 0), seed(3, 2), seed(12, 1)],
};

/// Makes the checksums of the table and of every block right, as far as they can be found.
pub fn reseal(file: &mut [u8]) {
    let Some((id, tail)) = find_tail(file) else { return };
    seal(file, id, tail.start..tail.end.saturating_sub(FOOTER_BYTES));
    let Ok(table) = Table::decode(id, tail.start as u64, &file[tail]) else { return };
    for block in 0..table.blocks() {
        seal(file, id, span(&table, block));
    }
    // The seeds have a time list of one block, which follows its length.
    seal(file, id, 2..table.span(0..0).start as usize);
}

fn seal(file: &mut [u8], id: LayerId, frame: Range<usize>) {
    let place = [&id.0[..], &(frame.start as u64).to_le_bytes()].concat();
    if let Some((covered, checksum)) = file.get_mut(frame).and_then(<[u8]>::split_last_chunk_mut) {
        *checksum = (crc_fast::crc32_iscsi(covered) ^ crc_fast::crc32_iscsi(&place)).to_le_bytes();
    }
}

fn find_tail(file: &[u8]) -> Option<(LayerId, Range<usize>)> {
    let Footer { id, tail_bytes, .. } = Footer::decode(file).ok()?;
    Some((id, file.len().checked_sub(tail_bytes as usize)?..file.len()))
}

fn span(table: &Table, block: u32) -> Range<usize> {
    let span = table.span(block..block + 1);
    span.start as usize..span.end as usize
}

/// Reads it front to back as an audit does, and by the table as a reader does.
fn read(file: &[u8]) -> bool {
    let (mut page, mut places) = ([0; PAGE_BYTES], vec![(PageNo(0), Lsn(u64::MAX))]);
    let walked = walk(file, |version| {
        _ = version.record.apply(&SyntheticRedo, &mut page);
        places.push((version.page, version.lsn));
    });
    let Some((id, tail)) = find_tail(file) else { return false };
    let Ok(table) = Table::decode(id, tail.start as u64, &file[tail]) else { return false };
    let mut scratch = Vec::new();
    for &(page, lsn) in places.iter().take(16) {
        table.span(table.blocks_of(page..=PageNo(u64::MAX)));
        for block in table.chain(page, lsn).into_iter().flat_map(|chain| chain.blocks) {
            let span = span(&table, block);
            let Ok(block) = Block::check(id, span.start as u64, &file[span]) else { continue };
            let Ok(mut versions) = block.versions(&mut scratch) else { continue };
            while let Ok(Some(_)) = versions.try_next() {}
        }
    }
    walked.is_ok()
}

/// A layer of so many pages, the first few of which begin with an image.
fn seed(pages: u64, images: u64) -> Vec<u8> {
    let namespace = Arc::new(namespace());
    let object = ObjectName { namespace, generation: Generation(1), counter: 0 };
    let mut writer = LayerWriter::new(object, LayerId([1; 16]));
    for (end, unix_ms) in [(2, 1_800_000_000_000), (3, 5)].into_iter().take(pages as usize) {
        writer.add_time(TimeRun { end: Lsn(end), unix_ms });
    }
    for page in 0..pages {
        let changes = [
            Change::Image { data: &[7; PAGE_BYTES][..] },
            Change::Add { offset: 8184, value: page },
            Change::Shift { offset: 3, data: b"shift" },
        ];
        for (lsn, change) in (1..).zip(changes).skip(usize::from(page >= images)) {
            let mut record = Vec::new();
            change.encode(&mut record);
            let version =
                Version { page: PageNo(page), lsn: Lsn(lsn), record: Record::Plain(&record) };
            writer.add(version, SyntheticRedo.is_base(&record));
        }
    }
    writer.finish().rest.into()
}
