//! The files against a model, at every LSN. The tenant is a list of states, whose fetches are
//! answered late and in any order, and whose durable LSN lags.

use std::collections::{BTreeMap, HashMap};

use fastrand::Rng;
use futures::FutureExt;
use tidewell_types::{Change, PAGE_BYTES, PageNo, Redo, SyntheticRedo};

use super::*;
use crate::layout::{HEADER_PAGE, Header, NO_PARENT, ROOT, Record};
use crate::overlay::Overlay;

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

    fn open(&self, lsn: Lsn, overlay: Option<Overlay>) -> Files {
        let header = Header::decode(&self.page(lsn, HEADER_PAGE)).unwrap().unwrap();
        let decode = |page| Record::decode_page(&header, page, &self.page(lsn, page)).unwrap();
        let records = header.table_pages().flat_map(decode).collect();
        let tree = Tree::load(header, records).unwrap();
        Files { tree, volume: Volume::new(lsn, TINY_CACHE_PAGES, overlay) }
    }

    fn answer(&self, files: &mut Files, fetch: &Arc<Fetch>) {
        let pages = fetch.pages.iter().map(|&page| self.page(fetch.lsn, page)).collect();
        files.volume.finish(fetch, Some(pages));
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

#[derive(Clone, Default)]
struct ModelFile {
    /// `None` once it is unlinked.
    place: Option<(Ino, Vec<u8>)>,
    /// What its readers see.
    bytes: Arc<Vec<u8>>,
    /// While a write to a relation is split: what it held before, and the rest of that write.
    split: Option<(Arc<Vec<u8>>, usize, Vec<u8>)>,
    is_held: bool,
}

impl ModelFile {
    fn write(&mut self, offset: usize, data: &[u8]) {
        let bytes = Arc::make_mut(&mut self.bytes);
        bytes.resize(bytes.len().max(offset + data.len()), 0);
        bytes[offset..][..data.len()].copy_from_slice(data);
    }
}

type Model = BTreeMap<Ino, ModelFile>;

/// What a crash leaves: no unlinked file, and no half of a page.
fn after_crash(model: &Model) -> Model {
    let linked = model.iter().filter(|(_, file)| file.place.is_some());
    let survivor = |file: &ModelFile| ModelFile {
        place: file.place.clone(),
        bytes: file.split.as_ref().map_or(&file.bytes, |split| &split.0).clone(),
        ..ModelFile::default()
    };
    linked.map(|(&ino, file)| (ino, survivor(file))).collect()
}

struct Run {
    random: Rng,
    tenant: Tenant,
    files: Files,
    model: Model,
    /// The model at each LSN.
    history: HashMap<Lsn, Model>,
    /// `base`, whose files are relations, and two others.
    directories: [Ino; 3],
    fetches: Vec<Arc<Fetch>>,
    /// Reads that may be waiting for those fetches, with what they must return.
    reads: Vec<(Reading, Vec<u8>)>,
}

impl Run {
    fn new(seed: u64) -> Run {
        let tenant = Tenant::new();
        let mut files = tenant.open(Lsn(1), None);
        let names = [&b"base"[..], b"pg_wal", b"other"];
        let directories = names.map(|name| files.tree.create(ROOT, name, true, 0o700).unwrap());
        let mut run = Run {
            random: Rng::with_seed(seed),
            tenant,
            files,
            model: Model::new(),
            history: HashMap::new(),
            directories,
            fetches: Vec::new(),
            reads: Vec::new(),
        };
        run.cut();
        run.reopen(Lsn(2), None);
        run
    }

    fn reopen(&mut self, lsn: Lsn, overlay: Option<Overlay>) {
        self.finish_reads();
        self.tenant.states.truncate(lsn.0 as usize + 1);
        (self.files, self.model) = (self.tenant.open(lsn, overlay), self.history[&lsn].clone());
        self.files.tree.drop_batch_blocks = self.random.u64(1..100);
    }

    fn cut(&mut self) {
        if !self.files.has_changes() {
            return;
        }
        self.tenant.take(&mut self.files);
        let (lsn, expected) = (self.tenant.end(), after_crash(&self.model));
        let mut opened = self.tenant.open(lsn, None);
        let entries = self.directories.iter().flat_map(|&it| opened.tree.list(it, 0).unwrap());
        assert_eq!(entries.count(), expected.len(), "at {lsn}");
        for (&ino, file) in &expected {
            let (parent, name) = file.place.as_ref().unwrap();
            assert_eq!(opened.tree.find(*parent, name), Ok(ino), "at {lsn}");
            assert!(self.tenant.read_whole(&mut opened, ino) == *file.bytes, "{ino} at {lsn}");
        }
        self.history.insert(lsn, expected);
    }

    fn answer_one(&mut self) {
        let fetch = self.fetches.swap_remove(self.random.usize(..self.fetches.len()));
        self.tenant.answer(&mut self.files, &fetch);
    }

    fn finish_reads(&mut self) {
        while !self.fetches.is_empty() {
            self.answer_one();
        }
        for (reading, expected) in self.reads.drain(..) {
            assert!(bytes_of(reading) == expected, "a read has returned other bytes");
        }
    }

    fn change(&mut self, change: impl Fn(&mut Files) -> Result<(), Blocked>) {
        while let Err(blocked) = change(&mut self.files) {
            let Blocked::Missing(reading) = blocked else { panic!("{blocked:?}") };
            self.fetches.extend(reading.fetches);
            self.answer_one();
        }
    }

    fn offset(&mut self) -> usize {
        let blocks = *self.random.choice(&[2, 6, 40]).unwrap();
        let within = if self.random.bool() { 0 } else { self.random.usize(..BLOCK) };
        self.random.usize(..blocks) * BLOCK + within
    }

    /// Zeros, noise, or the old bytes with a few changes.
    fn data(&mut self, ino: Ino, offset: usize, length: usize) -> Vec<u8> {
        let mut data = self.model[&ino].bytes.get(offset..).unwrap_or_default().to_vec();
        data.resize(length, 0);
        match self.random.u8(..4) {
            0 => data.fill(0),
            1 => self.random.fill(&mut data),
            _ => (0..self.random.u8(..12)).for_each(|n| data[self.random.usize(..length)] = n),
        }
        data
    }

    fn write(&mut self, ino: Ino, offset: usize, data: &[u8]) {
        self.change(|files| files.write(ino, offset as u64, data));
        self.model.get_mut(&ino).unwrap().write(offset, data);
    }

    /// Writes whole pages, but only the first part of that write arrives for now.
    fn split_write(&mut self, ino: Ino) {
        let (offset, length) = (self.offset() / BLOCK * BLOCK, self.random.usize(1..4) * BLOCK);
        let (data, arrived) = (self.data(ino, offset, length), self.random.usize(1..length));
        let mut whole_pages = self.model[&ino].clone();
        if arrived >= BLOCK {
            whole_pages.write(offset, &data[..arrived / BLOCK * BLOCK]);
        }
        self.write(ino, offset, &data[..arrived]);
        let split = (whole_pages.bytes, offset + arrived, data[arrived..].to_vec());
        self.model.get_mut(&ino).unwrap().split = Some(split);
    }

    fn unlink(&mut self, place: &(Ino, Vec<u8>)) {
        for file in self.model.values_mut().filter(|file| file.place.as_ref() == Some(place)) {
            file.place = None;
        }
        self.model.retain(|_, file| file.place.is_some() || file.is_held);
    }

    fn step(&mut self) {
        let parent = *self.random.choice(&self.directories).unwrap();
        let place = (parent, self.random.u8(..3).to_string().into_bytes());
        match self.random.u8(..24) {
            0..3 => self.cut(),
            3 if !self.files.volume.is_past() => {
                let lsn = self.random.u64(self.files.volume.durable_lsn().0..=self.tenant.end().0);
                self.files.volume.note_durable(Lsn(lsn));
            }
            4 if !self.fetches.is_empty() => self.answer_one(),
            5 | 6 => {
                let is_taken = self.model.values().any(|file| file.place.as_ref() == Some(&place));
                match self.files.tree.create(parent, &place.1, false, 0o600) {
                    Ok(ino) if !is_taken => {
                        self.model
                            .insert(ino, ModelFile { place: Some(place), ..Default::default() });
                    }
                    refused => assert_eq!((refused, is_taken), (Err(Errno::EXIST), true)),
                }
            }
            _ => match self.random.choice(self.model.keys().copied()) {
                Some(ino) => self.use_file(ino, place),
                None => self.finish_reads(),
            },
        }
    }

    fn use_file(&mut self, ino: Ino, other_place: (Ino, Vec<u8>)) {
        let (offset, length) = (self.offset(), 1 + self.offset() % (20 * BLOCK));
        let file = self.model.get_mut(&ino).unwrap();
        let is_relation = self.files.tree.node(ino).unwrap().role == Role::Relation;
        match (self.random.u8(..24), file.place.clone()) {
            (0..7, _) => {
                let expected = file.bytes.iter().skip(offset).take(length).copied().collect();
                let mut reading = self.files.read(ino, offset as u64, length as u64).unwrap();
                self.fetches.append(&mut reading.fetches);
                self.reads.push((reading, expected));
            }
            // The kernel lets nothing else change a file between the parts of a write.
            _ if file.split.is_some() => {
                let (_, offset, rest) = file.split.take().unwrap();
                self.write(ino, offset, &rest);
            }
            (7..10, _) => {
                Arc::make_mut(&mut file.bytes).resize(offset, 0);
                self.change(|files| files.resize(ino, offset as u64));
            }
            (10, Some(place)) => {
                self.files.tree.remove(place.0, &place.1).unwrap();
                self.unlink(&place);
            }
            (11, Some(place)) if place != other_place => {
                self.files
                    .tree
                    .rename((place.0, &place.1), (other_place.0, &other_place.1))
                    .unwrap();
                self.unlink(&other_place);
                self.model.get_mut(&ino).unwrap().place = Some(other_place);
            }
            (12 | 13, _) if !file.is_held => file.is_held = self.files.tree.hold(ino).is_ok(),
            (12, _) => {
                self.files.tree.forget(ino, 1);
                file.is_held = false;
                self.model.retain(|_, file| file.place.is_some() || file.is_held);
            }
            _ if is_relation => self.split_write(ino),
            _ => {
                let data = self.data(ino, offset, length % (3 * BLOCK) + 1);
                self.write(ino, offset, &data);
            }
        }
    }

    fn check_every_file(&mut self) {
        self.finish_reads();
        for (&ino, file) in &self.model {
            assert!(self.tenant.read_whole(&mut self.files, ino) == *file.bytes, "{ino}");
        }
    }
}

#[test]
fn every_read_and_every_lsn_agree_with_a_model_and_nothing_leaks() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        for _ in 0..4 {
            (0..400).for_each(|_| run.step());
            run.check_every_file();
            let lsn = run.random.u64(run.files.volume.durable_lsn().0..=run.tenant.end().0);
            run.reopen(Lsn(lsn), None);
        }
        assert!(run.tenant.drops > 0);

        for (parent, name) in std::mem::take(&mut run.model).into_values().flat_map(|it| it.place) {
            run.files.tree.remove(parent, &name).unwrap();
        }
        run.files.tree.drop_batch_blocks = 1;
        run.tenant.take(&mut run.files);
        let (end, state) = (run.tenant.end(), run.tenant.states.last().unwrap());
        assert_eq!(state.range(page_of(0, 0)..).count(), 0);
        let header = Header::decode(&state[&HEADER_PAGE]).unwrap().unwrap();
        let decode =
            |page| Record::decode_page(&header, page, &run.tenant.page(end, page)).unwrap();
        assert_eq!(header.table_pages().flat_map(decode).count(), 1 + run.directories.len());
    }
}

#[test]
fn the_past_takes_writes_and_never_has_an_entry_to_cut() {
    for seed in 0..10 {
        let mut run = Run::new(seed);
        (0..400).for_each(|_| run.step());
        let end = run.tenant.end();
        run.reopen(end, Some(Overlay::new().unwrap()));
        (0..800).for_each(|_| run.step());
        run.check_every_file();
        assert_eq!((run.tenant.end(), run.files.lsn_to_sync(ROOT)), (end, Ok(end)));
    }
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
    assert_eq!(files.tree.node(ino).unwrap().record.valid_blocks * BLOCK_BYTES, 256 << 20);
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
        files.tree.drop_batch_blocks = 40;
        tenant.take(&mut files);
        assert_eq!(tenant.drops, if deleted < 4 { 0 } else { 4 });
        files = tenant.open(tenant.end(), None);
    }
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
