//! The files against a model, at every LSN. Fetches are answered late and in any order, the durable
//! LSN lags, and drops are made or abandoned while the files go on changing.

use std::collections::HashMap;

use fastrand::Rng;

use super::*;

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
    /// The drop whose fate is not known yet.
    drop: Option<(Cut, Garbage)>,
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
            drop: None,
        };
        run.cut();
        run.reopen(Lsn(2), None);
        run
    }

    fn reopen(&mut self, lsn: Lsn, overlay: Option<Overlay>) {
        self.finish_reads();
        self.tenant.states.truncate(lsn.0 as usize + 1);
        (self.files, self.model) = (self.tenant.open(lsn, overlay), self.history[&lsn].clone());
        self.files.tree.garbage.batch_blocks = self.random.u64(1..100);
        self.drop = None;
    }

    fn cut(&mut self) {
        if let Some((drop, garbage)) = self.drop.take() {
            let expected = self.history[&self.tenant.end()].clone();
            if self.random.u8(..4) == 0 {
                self.tenant.apply(drop.without_changes().entry().changes);
            } else {
                self.tenant.apply(drop.entry().changes);
                self.files.tree.note_dropped(&garbage);
            }
            self.check_end(expected);
        }
        if !self.files.has_changes() {
            return;
        }
        self.tenant.take(&mut self.files);
        self.check_end(after_crash(&self.model));
        if self.files.tree.is_drop_due() {
            self.drop = Some(self.files.cut_drop(self.random.u64(1..100)));
        }
    }

    fn check_end(&mut self, expected: Model) {
        let lsn = self.tenant.end();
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
        run.files.tree.garbage.batch_blocks = 1;
        run.tenant.take(&mut run.files);
        run.tenant.collect(&mut run.files);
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
