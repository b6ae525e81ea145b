//! The files on a tenant that is a list of states, one for each LSN.

mod model;

use std::collections::BTreeMap;

use futures::FutureExt;
use tidewell_types::{Change, PAGE_BYTES, PageNo, Redo, SyntheticRedo};

use super::*;
use crate::layout::{HEADER_PAGE, Header, NO_PARENT, ROOT, Record};
use crate::overlay::Overlay;
use crate::tree::DROP_BATCH_BLOCKS;

const BLOCK: usize = PAGE_BYTES;
const TINY_CACHE_PAGES: usize = 8;

/// The pages that are not zeros, at each LSN.
struct Tenant {
    states: Vec<BTreeMap<PageNo, Bytes>>,
    drops: usize,
}

impl Tenant {
    fn new() -> Tenant {
        let mut tenant = Tenant { states: vec![BTreeMap::new()], drops: 0 };
        let changes = Header::format();
        tenant.apply(changes.iter().map(|(page, change)| (*page, change.as_borrowed())).collect());
        tenant
    }

    fn end(&self) -> Lsn {
        Lsn(self.states.len() as u64 - 1)
    }

    fn page(&self, lsn: Lsn, page: PageNo) -> Bytes {
        self.states[lsn.0 as usize].get(&page).cloned().unwrap_or_else(zeros)
    }

    fn apply(&mut self, changes: Vec<(PageNo, Change<&[u8]>)>) {
        assert!(!changes.is_empty());
        let mut state = self.states.last().unwrap().clone();
        for (number, change) in changes {
            if let Change::Drop { last_page } = change {
                state.retain(|page, _| !(number..=last_page).contains(page));
                self.drops += 1;
                continue;
            }
            let mut page = state.remove(&number).unwrap_or_else(zeros)[..].try_into().unwrap();
            let mut record = Vec::new();
            change.encode(&mut record);
            SyntheticRedo.apply(&record, &mut page).unwrap();
            state.extend((page != [0; BLOCK]).then(|| (number, Bytes::copy_from_slice(&page))));
        }
        self.states.push(state);
    }

    fn take(&mut self, files: &mut Files) -> usize {
        let cut = files.cut();
        let entry = cut.entry();
        let bytes = entry.encoded_bytes();
        self.apply(entry.changes);
        assert_eq!(cut.lsn, self.end());
        bytes
    }

    /// Makes the drops that are due, and stores that they have been made.
    fn collect(&mut self, files: &mut Files) {
        while files.tree.is_drop_due() {
            let (drop, garbage) = files.cut_drop(DROP_BATCH_BLOCKS);
            self.apply(drop.entry().changes);
            files.tree.note_dropped(&garbage);
            self.take(files);
        }
    }

    fn open(&self, lsn: Lsn, overlay: Option<Overlay>) -> Files {
        let header = Header::decode(&self.page(lsn, HEADER_PAGE)).unwrap().unwrap();
        let decode = |page| Record::decode_page(&header, page, &self.page(lsn, page)).unwrap();
        let records = header.table_pages().flat_map(decode).collect();
        let tree = Tree::load(header, records).unwrap();
        Files::new(tree, Volume::new(lsn, TINY_CACHE_PAGES, overlay))
    }

    fn answer(&self, files: &mut Files, fetch: &Arc<Fetch>) {
        let pages = fetch.pages.iter().map(|&page| Some(self.page(fetch.lsn, page))).collect();
        files.volume.finish(fetch, pages);
    }

    fn read_whole(&self, files: &mut Files, ino: Ino) -> Vec<u8> {
        let reading = files.read(ino, 0, u64::MAX).unwrap();
        reading.fetches.iter().for_each(|fetch| self.answer(files, fetch));
        bytes_of(reading)
    }
}

fn bytes_of(reading: Reading) -> Vec<u8> {
    reading.finish().now_or_never().expect("every fetch is answered").unwrap().concat()
}

/// A tenant with one empty file in a directory of the root, all of which is durable.
fn with_file(directory: &str, name: &str) -> (Tenant, Files, Ino) {
    let mut tenant = Tenant::new();
    let mut files = tenant.open(Lsn(1), None);
    let parent = files.tree.create(ROOT, directory.as_bytes(), true, 0o700).unwrap();
    let ino = files.tree.create(parent, name.as_bytes(), false, 0o600).unwrap();
    tenant.take(&mut files);
    files.volume.note_durable(tenant.end());
    (tenant, files, ino)
}

#[test]
fn a_page_whose_writer_was_killed_halfway_keeps_its_old_content_and_fails_every_sync() {
    for (name, is_written_again) in [("1262", false), ("1262", true), ("pg_control", false)] {
        let (mut tenant, mut files, ino) = with_file("global", name);
        files.write(ino, 0, &[1; 2 * BLOCK]).unwrap();
        files.write(ino, 0, &[2; 4096]).unwrap();
        if is_written_again {
            files.write(ino, BLOCK_BYTES, &[1; BLOCK]).unwrap();
        }
        assert_eq!([files.lsn_to_sync(ino), files.lsn_to_sync(ino)], [Err(Errno::IO); 2]);
        tenant.take(&mut files);
        assert_eq!(tenant.read_whole(&mut tenant.open(tenant.end(), None), ino), [1; 2 * BLOCK]);
        files.tree.forget_all();
        assert_eq!(tenant.read_whole(&mut files, ino), [1; 2 * BLOCK]);
        assert!(files.lsn_to_sync(ino).is_ok());
    }
}

#[test]
fn a_sync_waits_for_the_writes_of_which_an_outsider_may_hear() {
    let (mut tenant, mut files, wal) = with_file("pg_wal", "000000010000000000000001");
    let base = files.tree.create(ROOT, b"base", true, 0o700).unwrap();
    let relation = files.tree.create(base, b"16384", false, 0o600).unwrap();
    let unknown = files.tree.create(ROOT, b"unknown", false, 0o600).unwrap();
    files.write(wal, 0, b"commit").unwrap();
    assert_eq!(files.lsn_to_sync(wal), Ok(Lsn(3)));
    tenant.take(&mut files);
    assert_eq!([wal, unknown].map(|ino| files.lsn_to_sync(ino)), [Ok(Lsn(3)); 2]);
    files.write(relation, 0, &[1; BLOCK]).unwrap();
    let lsns = [wal, relation, unknown, ROOT].map(|ino| files.lsn_to_sync(ino).unwrap().0);
    assert_eq!(lsns, [3, 0, 4, 4]);
}

#[test]
fn a_small_change_and_an_extension_by_zeros_take_little_wal() {
    let (mut tenant, mut files, ino) = with_file("base", "16384");
    let mut page = Vec::from_iter((0..BLOCK).map(|at| at as u8));
    files.write(ino, 0, &page).unwrap();
    tenant.take(&mut files);
    (page[10], page[5000]) = (0, 0);
    files.write(ino, 0, &page).unwrap();
    files.write(ino, BLOCK_BYTES, &[0; 64 * BLOCK]).unwrap();
    assert!(tenant.take(&mut files) < 150);
}

#[test]
fn a_hole_over_garbage_is_filled_in_entries_of_bounded_size() {
    let (mut tenant, mut files, ino) = with_file("other", "sparse");
    let mut write = |files: &mut Files, block: u64| {
        while let Err(blocked) = files.write(ino, block * BLOCK_BYTES, &[7; BLOCK]) {
            assert!(matches!(blocked, Blocked::NoRoom));
            assert!(tenant.take(files) < 20 << 20);
            files.volume.note_durable(tenant.end());
        }
    };
    (0..5000).for_each(|block| write(&mut files, block));
    files.resize(ino, 0).unwrap();
    write(&mut files, 4999);
    tenant.take(&mut files);
    let bytes = tenant.read_whole(&mut tenant.open(tenant.end(), None), ino);
    assert_eq!(bytes.iter().position(|&byte| byte != 0), Some(4999 * BLOCK));
}

#[test]
fn writes_wait_while_too_much_is_not_durable() {
    let (_, mut files, ino) = with_file("other", "sparse");
    let (offset, mut cuts) = (1 << 30, 0);
    while files.volume.has_room() {
        assert!(matches!(files.write(ino, offset, b"x"), Err(Blocked::NoRoom)));
        cuts = files.cut().lsn.0;
    }
    assert_eq!(files.tree.node(ino).unwrap().record.valid_blocks * BLOCK_BYTES, 128 << 20);
    files.volume.note_durable(Lsn(cuts));
    assert!(files.volume.has_room());
}

#[test]
fn deleted_files_are_dropped_together_once_there_is_enough_garbage() {
    let (mut tenant, mut files, _) = with_file("other", "kept");
    for deleted in 1..=4 {
        let ino = files.tree.create(ROOT, b"gone", false, 0o600).unwrap();
        files.write(ino, 0, &[1; 2 * BLOCK]).unwrap();
        files.tree.remove(ROOT, b"gone").unwrap();
        files.tree.garbage.batch_blocks = 40;
        tenant.take(&mut files);
        tenant.collect(&mut files);
        assert_eq!(tenant.drops, if deleted < 4 { 0 } else { 4 });
        files = tenant.open(tenant.end(), None);
    }
}

#[test]
fn a_dropped_page_that_is_still_in_memory_is_not_the_base_of_a_patch() {
    let (mut tenant, mut files, ino) = with_file("base", "16384");
    files.tree.garbage.batch_blocks = 1;
    files.write(ino, 0, &[1; BLOCK]).unwrap();
    files.resize(ino, 0).unwrap();
    tenant.take(&mut files);
    tenant.collect(&mut files);
    assert_eq!(tenant.drops, 1);
    files.write(ino, 0, &[1; BLOCK]).unwrap();
    tenant.take(&mut files);
    assert_eq!(tenant.read_whole(&mut tenant.open(tenant.end(), None), ino), [1; BLOCK]);
}

#[test]
fn a_large_file_is_dropped_in_bounded_entries_that_hold_nothing_else() {
    let (mut tenant, mut files, ino) = with_file("base", "16384");
    files.tree.edit(ino).unwrap().stored_blocks = 10 * DROP_BATCH_BLOCKS + 5;
    tenant.take(&mut files);
    assert_eq!(tenant.drops, 0);
    let mut sizes = Vec::new();
    while files.tree.is_drop_due() {
        let (drop, garbage) = files.cut_drop(DROP_BATCH_BLOCKS);
        let pages = drop.entry().changes.into_iter().map(|(first, change)| match change {
            Change::Drop { last_page } => last_page.0 - first.0 + 1,
            _ => panic!("a full tenant would refuse this"),
        });
        sizes.push(pages.sum::<u64>());
        files.tree.note_dropped(&garbage);
        files.cut();
    }
    assert_eq!(sizes, [&[DROP_BATCH_BLOCKS; 10][..], &[5]].concat());
}

#[test]
fn the_scans_of_all_files_together_fetch_a_bounded_amount_ahead() {
    let (_, mut files, _) = with_file("other", "first");
    let mut ahead = Vec::new();
    for name in 0..100_u8 {
        let ino = files.tree.create(ROOT, name.to_string().as_bytes(), false, 0o600).unwrap();
        let record = files.tree.edit(ino).unwrap();
        (record.size, record.valid_blocks, record.stored_blocks) = (1 << 30, 1 << 17, 1 << 17);
        ahead.extend(files.read(ino, 0, 16 * BLOCK_BYTES).unwrap().fetches.split_off(1));
    }
    let pages = ahead.iter().map(|fetch| fetch.pages.len()).sum::<usize>();
    assert!((2048..=4096 + 128).contains(&pages), "{pages}");
}

#[test]
fn a_fetch_can_be_abandoned_only_until_a_read_needs_it() {
    let (_, mut files, ino) = with_file("base", "16384");
    let record = files.tree.edit(ino).unwrap();
    (record.size, record.valid_blocks, record.stored_blocks) = (1 << 30, 1 << 17, 1 << 17);
    let fetches = files.read(ino, 0, 128 * BLOCK_BYTES).unwrap().fetches;
    assert!(files.read(ino, 130 * BLOCK_BYTES, 1).unwrap().fetches.is_empty());
    let abandoned = fetches.iter().map(|fetch| files.volume.abandon_unless_awaited(fetch));
    assert_eq!(Vec::from_iter(abandoned), [false, false, true]);
    assert_eq!(files.read(ino, 260 * BLOCK_BYTES, 1).unwrap().fetches.len(), 1);
}

#[test]
fn local_files_change_nothing_in_the_tenant_and_cannot_be_moved_into_it() {
    let (_, mut files, ino) = with_file("base", "16384");
    let base = files.tree.node(ino).unwrap().record.parent;
    let sorts = files.tree.create(base, b"pgsql_tmp", true, 0o700).unwrap();
    let sort = files.tree.create(sorts, b"1", false, 0o600).unwrap();
    assert!(files.tree.node(sort).unwrap().local.is_some());
    files.tree.rename((sorts, b"1"), (sorts, b"2")).unwrap();
    assert_eq!(files.tree.rename((sorts, b"2"), (base, b"2")), Err(Errno::XDEV));
    assert_eq!(files.tree.rename((base, b"16384"), (sorts, b"3")), Err(Errno::XDEV));
    files.tree.remove(sorts, b"2").unwrap();
    assert!(!files.has_changes());
}

#[test]
fn a_change_that_would_damage_the_tree_is_refused() {
    let (_, Files { mut tree, .. }, file) = with_file("outer", "file");
    let outer = tree.node(file).unwrap().record.parent;
    let inner = tree.create(outer, b"inner", true, 0o700).unwrap();
    assert_eq!(tree.rename((ROOT, b"outer"), (inner, b"loop")), Err(Errno::INVAL));
    assert_eq!(tree.rename((ROOT, b"outer"), (ROOT, b"pg_wal")), Err(Errno::XDEV));
    assert_eq!(tree.rename((outer, b"file"), (outer, b"inner")), Err(Errno::ISDIR));
    assert_eq!(tree.remove(ROOT, b"outer"), Err(Errno::NOTEMPTY));
    assert_eq!(tree.create(file, b"x", false, 0o600), Err(Errno::NOTDIR));
    assert_eq!(tree.create(outer, &[b'x'; 201], false, 0o600), Err(Errno::NAMETOOLONG));
    tree.hold(inner).unwrap();
    tree.remove(outer, b"inner").unwrap();
    assert_eq!(tree.node(inner).unwrap().record.parent, NO_PARENT);
    assert_eq!(tree.create(inner, b"x", false, 0o600), Err(Errno::NOENT));
}
