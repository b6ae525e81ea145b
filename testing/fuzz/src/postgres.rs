//! The header and the inode table of PostgreSQL's file system, with one slot after another.

use tidewell_postgres::Label;
use tidewell_postgres::testing::{Header, Record, Tree};
use tidewell_types::{Change, Incarnation, Malformed, PAGE_BYTES, PageNo};

use crate::Target;

pub const POSTGRES: Target =
    Target { name: "postgres", run: |content| load(content).is_ok(), seeds: || vec![seed()] };

/// The input leaves out the rest of each page and slot, where a mutation would change nothing.
const FIELD_BYTES: usize = 112;
const SLOT_BYTES: usize = 256;

fn load(content: &[u8]) -> Result<Tree, Malformed> {
    let (header, slots) = content.split_at(content.len().min(FIELD_BYTES));
    let header = Header::decode(header)?.ok_or(Malformed("it has no header"))?;
    let pad = |fields: &[u8]| [fields, &[0; SLOT_BYTES][fields.len()..]].concat();
    let table = Vec::from_iter(slots.chunks(FIELD_BYTES).flat_map(pad));
    let mut records = Vec::new();
    for (number, page) in header.table_pages().zip(table.chunks(PAGE_BYTES)) {
        records.extend(Record::decode_page(&header, number, page)?);
    }
    Tree::load(header, records)
}

fn seed() -> Vec<u8> {
    let (tenant, collation) = ("shop".into(), "glibc 2.36".into());
    let (incarnation, cluster) = (Incarnation(1), Some(tidewell_types::ClusterId(1)));
    let label = Label { major_version: 15, collation, tenant, incarnation, cluster };
    let directory = Record { ino: 2, parent: 1, is_directory: true, ..Record::default() };
    let file = Record { size: 9000, valid_blocks: 2, stored_blocks: 3, ..Record::default() };
    let mut changes = Header::format();
    changes.extend([
        Header { next_ino: 6, slots: 6, label: Some(label) }.change(),
        Record { name: b"base".into(), ..directory }.change(1),
        Record { ino: 3, parent: 2, name: b"2".into(), ..file.clone() }.change(2),
        Record { ino: 4, parent: 2, name: b"3".into(), ..file.clone() }.change(4),
        Record { ino: 5, ..file }.change(5),
    ]);
    let mut content = vec![0; 7 * FIELD_BYTES];
    for (PageNo(page), change) in changes {
        let Change::Patch { offset, data } = change else { unreachable!() };
        let (slot, within) = (usize::from(offset) / SLOT_BYTES, usize::from(offset) % SLOT_BYTES);
        content[(page as usize + slot) * FIELD_BYTES + within..][..data.len()]
            .copy_from_slice(&data);
    }
    content
}
