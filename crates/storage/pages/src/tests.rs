//! Checks the table against a model that keeps every version, and stands in for the layers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use fastrand::Rng;
use tidewell_resources::ChunkPool;
use tidewell_types::{Change, Lsn, PAGE_BYTES, Page, PageNo, Record, Redo, SyntheticRedo};

use crate::*;

const ALL_PAGES: std::ops::RangeInclusive<PageNo> = PageNo(0)..=PageNo(u64::MAX);

/// A table, and all the WAL that it was given.
struct Rig {
    pool: Arc<PagePool>,
    table: PageTable,
    spill: Arc<Spilled>,
    wal: BTreeMap<PageNo, Vec<(Lsn, Vec<u8>)>>,
    tip: Lsn,
    changed: PageSet,
    unflushed_tail_bytes: u64,
    random: Rng,
}

/// Keeps every base that it is offered, but for some that are at odd LSNs.
#[derive(Default)]
struct Spilled(parking_lot::Mutex<Vec<Vec<u8>>>);

impl Spill for Spilled {
    fn keep(&self, lsn: Lsn, packed: &[u8], place: Option<Place>) -> Option<Place> {
        let bases = &mut *self.0.lock();
        let place = place.filter(|&place| place != crate::PLACE_WANTED);
        place.inspect(|place| assert!(bases[place.get() as usize - 1] == packed)).or_else(|| {
            bases.push(packed.to_vec());
            Place::new(bases.len() as u64).filter(|_| lsn.0 % 4 != 1)
        })
    }

    fn keep_tail(&self, _: PageNo, lsn: Lsn, records: &[&[u8]], beneath: Place) -> Option<Place> {
        let (mut contents, mut packed) = ([0; PAGE_BYTES], Vec::new());
        let base = self.0.lock()[beneath.get() as usize - 1].clone();
        tidewell_types::Record::PackedBase(&base).apply(&SyntheticRedo, &mut contents).unwrap();
        records.iter().for_each(|record| SyntheticRedo.apply(record, &mut contents).unwrap());
        tidewell_types::pack(&SyntheticRedo.base_of(&contents), &mut packed);
        self.keep(lsn, &packed, None)
    }
}

impl Rig {
    fn new(seed: u64) -> Rig {
        // A few buckets, so that leaves share them.
        let pool = PagePool::new(ChunkPool::default(), 64 << 10, seed);
        pool.evict(u64::MAX / 2, 0);
        let (wal, tip, changed, unflushed_tail_bytes) = Default::default();
        let (table, random) = (PageTable::new(&pool, tip), Rng::with_seed(seed));
        let spill = Arc::<Spilled>::default();
        table.spill_to(Arc::downgrade(&spill) as _);
        Rig { pool, table, spill, wal, tip, changed, unflushed_tail_bytes, random }
    }

    /// Appends one entry of the WAL.
    fn append(&mut self, step: u64, changes: &[(PageNo, Change<Vec<u8>>)]) -> Vec<(PageNo, Lsn)> {
        self.tip.0 += step;
        let (mut wal, mut ends, mut batch) = (Vec::new(), vec![0], Batch::default());
        for (_, change) in changes {
            change.encode(&mut wal);
            ends.push(wal.len());
        }
        for (&(page, _), ends) in changes.iter().zip(ends.windows(2)) {
            let record = &wal[ends[0]..ends[1]];
            match SyntheticRedo.is_base(record) {
                true => batch.push_base(page, self.tip, &self.pool, record),
                false => batch.push_record(page, self.tip, &wal, record),
            }
            self.wal.entry(page).or_default().push((self.tip, record.to_vec()));
        }
        let inserted = self.table.insert(batch, &wal, (&mut self.changed, self.table.flushed()));
        self.unflushed_tail_bytes += inserted.tail_bytes;
        inserted.long_chains
    }

    fn any_change(&mut self) -> Change<Vec<u8>> {
        let random = &mut self.random;
        let length = if random.u8(..8) == 0 { random.usize(..8000) } else { random.usize(..40) };
        let (offset, mut data) = (random.u16(..100), vec![0; length]);
        random.fill(&mut data);
        match random.u8(..40) {
            0 => Change::Image { data: [data, vec![0; PAGE_BYTES - length]].concat() },
            1..20 => Change::Shift { offset, data },
            _ => Change::Add { offset, value: random.u64(..) },
        }
    }

    fn versions(&self, page: PageNo, lsn: Lsn) -> impl Iterator<Item = &(Lsn, Vec<u8>)> {
        self.wal.get(&page).into_iter().flatten().filter(move |(at, _)| *at <= lsn)
    }

    /// The page as of `lsn`, and the LSN of its last change.
    fn expected(&self, page: PageNo, lsn: Lsn) -> (Page, Lsn) {
        let (mut contents, mut changed_at) = ([0; PAGE_BYTES], Lsn(0));
        for (at, record) in self.versions(page, lsn) {
            SyntheticRedo.apply(record, &mut contents).unwrap();
            changed_at = *at;
        }
        (contents, changed_at)
    }

    fn put(&self, page: PageNo, lsn: Lsn, kind: impl Fn(Lsn) -> BaseKind) -> bool {
        let (contents, changed_at) = self.expected(page, lsn);
        let base = self.pool.pack_base(&SyntheticRedo.base_of(&contents));
        self.table.put_base(page, lsn, kind(changed_at), base).unwrap()
    }

    /// Reads a page as the engine does, and lets `meanwhile` act between the steps. Returns how often
    /// it needed the layers.
    fn check_read(&mut self, page: PageNo, lsn: Lsn, meanwhile: fn(&mut Rig)) -> usize {
        let (mut contents, mut misses) = ([7; PAGE_BYTES], 0);
        let mut cursor = if lsn.0 % 3 == 1 { Cursor::ProvenBase } else { Cursor::Base };
        if let Some(place) = self.table.spilled(page, cursor, lsn) {
            let base = self.pool.copy_base(&self.spill.0.lock()[place.get() as usize - 1]);
            meanwhile(self);
            self.table.restore(page, place, base);
        }
        loop {
            let apply = |it: tidewell_layer::Version| {
                it.record.apply(&SyntheticRedo, &mut contents).unwrap()
            };
            cursor = match self.table.walk(page, cursor, lsn, apply).unwrap() {
                Walk::Done => break,
                Walk::More(next) => next,
                Walk::Lacks(at) => {
                    assert!(at <= lsn.min(self.table.flushed()), "the layers cannot have {at}");
                    let at = Lsn(self.random.u64(at.0..=lsn.min(self.table.flushed()).0));
                    (contents, misses) = (self.expected(page, at).0, misses + 1);
                    meanwhile(self);
                    self.put(page, at, |changed_at| read(changed_at, at.0.is_multiple_of(2)));
                    Cursor::After(at)
                }
            };
            meanwhile(self);
        }
        assert!(contents == self.expected(page, lsn).0, "page {page} at {lsn}");
        misses
    }

    fn take_changed(&mut self) -> Vec<ChangedPage> {
        let mut changed = std::mem::take(&mut self.changed);
        assert!(!changed.sort_chunk(0));
        changed.into_leaves().flat_map(|(_, pages)| pages).collect()
    }

    /// Checks that a flush would write all the new WAL and only true images, and then notes it.
    fn flush(&mut self) {
        let (start, changed) = (self.table.flushed(), self.take_changed());
        let is_changed = |page: &PageNo| self.expected(*page, self.tip).1 > start;
        let pages = Vec::from_iter(changed.iter().map(|it| it.page));
        assert_eq!(pages, Vec::from_iter(self.wal.keys().copied().filter(is_changed)));
        for changed @ ChangedPage { page, .. } in changed {
            let mut written = Vec::new();
            let mut copy = |it: tidewell_layer::Version| {
                written.push((it.lsn, it.record.with_plain(<[u8]>::to_vec).unwrap()))
            };
            let mut step = self.table.walk_new_records(changed, start, self.tip, &mut copy);
            while let Walk::More(cursor) = step {
                step = self.table.walk(page, cursor, self.tip, &mut copy).unwrap();
            }
            assert_eq!(step, Walk::Done);
            let mut logged = self.versions(page, self.tip).filter(|it| it.0 > start).peekable();
            for version in &written {
                if logged.next_if_eq(&version).is_none() {
                    assert!(logged.peek().is_none_or(|next| next.0 > version.0));
                    assert!(version.1 == SyntheticRedo.base_of(&self.expected(page, version.0).0));
                }
            }
            assert!(logged.next().is_none(), "page {page} lacks a version");
        }
        self.table.count_tails(std::mem::take(&mut self.unflushed_tail_bytes));
        self.table.note_flushed(self.tip);
        self.table.note_commit(Lsn(0), self.tip);
    }

    fn for_each_leaf(&self, act: impl Fn(LeafNo)) {
        self.table.leaves(ALL_PAGES).for_each(act);
    }

    /// Loads the tails above `images`, and lets `meanwhile` act between the pages.
    fn load(&mut self, images: Lsn, meanwhile: fn(&mut Rig)) {
        let floor = self.table.begin_load();
        for page in Vec::from_iter(self.wal.keys().copied()) {
            let mut loaded = LoadedTail::above(images);
            for (lsn, record) in self.versions(page, floor).filter(|it| it.0 > images) {
                match SyntheticRedo.is_base(record) {
                    true => loaded = LoadedTail::above(*lsn),
                    false => loaded.push(&self.pool, *lsn, record),
                }
            }
            if self.expected(page, floor).1 > images {
                self.table.load(page, floor, loaded).unwrap();
            }
            meanwhile(self);
        }
        self.table.finish_load(images);
    }

    fn evict_to(&self, limit_bytes: u64) {
        while self.pool.evict(limit_bytes, 0) {}
    }

    fn any_page(&mut self) -> PageNo {
        PageNo([0, 1, 2, 63, 64, 1 << 40, u64::MAX][self.random.usize(..7)])
    }

    /// An LSN up to `highest`, and mostly near it.
    fn any_lsn(&mut self, highest: Lsn) -> Lsn {
        let farthest = [0, 3, 30, u64::MAX][self.random.usize(..4)].min(highest.0);
        Lsn(highest.0 - self.random.u64(..=farthest))
    }

    fn maybe_reload(&mut self) {
        if self.random.u8(..8) == 0 {
            let (page, flushed) = (self.any_page(), self.any_lsn(self.table.flushed()));
            self.table.forget(LeafNo::of(page), flushed).unwrap();
            let images = self.any_lsn(self.table.floor());
            self.load(images, |_| ());
        }
    }

    fn do_any_upkeep(&mut self) {
        let (page, flushed) = (self.any_page(), self.any_lsn(self.table.flushed()));
        let ingested = self.any_lsn(self.tip);
        match self.random.u8(..24) {
            0 | 1 => self.flush(),
            2 | 3 => {
                self.table.note_passed(flushed);
                self.table.trim(LeafNo::of(page), [page].into_iter());
            }
            4 => self.for_each_leaf(|leaf| self.table.fold(leaf, flushed).unwrap()),
            5 => self.table.shed(LeafNo::of(page), flushed).unwrap(),
            6 => self.table.forget(LeafNo::of(page), flushed).unwrap(),
            7 => self.evict_to(self.pool.used_bytes() / 4 * 3),
            8 => _ = self.put(page, flushed, |_| BaseKind::Image),
            9 => _ = self.put(page, ingested, |_| BaseKind::Materialized),
            10 => _ = self.put(page, ingested, |changed_at| read(changed_at, true)),
            11 => self.table.want_spilled(page, ingested),
            _ => {}
        }
    }
}

fn read(changed_at: Lsn, is_computed: bool) -> BaseKind {
    BaseKind::Read { changed_at, records: 1, is_computed }
}

fn add(page: u64) -> (PageNo, Change<Vec<u8>>) {
    (PageNo(page), Change::Add { offset: 0, value: 1 })
}

fn noise(page: u64) -> (PageNo, Change<Vec<u8>>) {
    let mut data = vec![0; PAGE_BYTES];
    Rng::with_seed(page).fill(&mut data);
    (PageNo(page), Change::Image { data })
}

/// So many records of 3,000 bytes, each of which leaves a trace.
fn shifts(page: u64, count: u8) -> Vec<(PageNo, Change<Vec<u8>>)> {
    let shift = |at| Change::Shift { offset: 0, data: vec![at; 3000] };
    Vec::from_iter((1..=count).map(|at| (PageNo(page), shift(at))))
}

/// How many versions a walk above `after` shows when `meanwhile` acts after its first step, or what it lacks.
fn walk_around(rig: &mut Rig, after: Lsn, meanwhile: fn(&mut Rig)) -> Result<usize, Lsn> {
    let (mut shown, mut from, mut meanwhile) = (0, Cursor::After(after), Some(meanwhile));
    loop {
        match rig.table.walk(PageNo(1), from, rig.tip, |_| shown += 1).unwrap() {
            Walk::More(next) => from = next,
            Walk::Lacks(lsn) => return Err(lsn),
            Walk::Done => return Ok(shown),
        }
        meanwhile.take().inspect(|act| act(rig));
    }
}

#[test]
fn a_flush_writes_each_record_of_a_large_entry_once_although_tails_are_loaded_beneath_it() {
    let mut rig = Rig::new(1);
    rig.append(10, &shifts(1, 3));
    rig.flush();
    rig.table.forget(LeafNo::of(PageNo(1)), rig.tip).unwrap();
    rig.append(10, &shifts(1, 20));
    assert_eq!(walk_around(&mut rig, Lsn(10), |rig| rig.load(Lsn(0), |_| ())), Ok(20));
}

#[test]
fn a_walk_does_not_go_on_within_an_entry_whose_records_were_evicted_and_loaded_meanwhile() {
    let mut rig = Rig::new(1);
    rig.append(10, &shifts(1, 8));
    rig.append(10, &shifts(1, 4));
    rig.flush();
    let reload = |rig: &mut Rig| {
        rig.table.forget(LeafNo::of(PageNo(1)), rig.tip).unwrap();
        let mut loaded = LoadedTail::above(Lsn(10));
        for (lsn, record) in rig.versions(PageNo(1), rig.tip) {
            loaded.push(&rig.pool, *lsn, record);
        }
        rig.table.load(PageNo(1), rig.table.begin_load(), loaded).unwrap();
    };
    let shown = walk_around(&mut rig, Lsn(0), reload);
    assert!(matches!(shown, Ok(12) | Err(Lsn(20))), "{shown:?}");
}

#[test]
fn a_flush_takes_only_the_new_records_of_a_tail_and_only_if_those_are_intact() {
    // The damage is in the tail's first record.
    for (flushed_records, is_damaged) in [(0, false), (5, false), (0, true)] {
        let (mut rig, page) = (Rig::new(1), PageNo(1));
        let change = [(page, Change::Add { offset: 0, value: 1 })];
        (0..flushed_records).for_each(|_| _ = rig.append(1, &change));
        rig.flush();
        (0..3).for_each(|_| _ = rig.append(1, &change));
        if is_damaged {
            rig.table.damage(page, false);
        }
        let (after, changed, mut shown) = (rig.table.flushed(), rig.take_changed()[0], Vec::new());
        let note = |it: tidewell_layer::Version| shown.push(it.lsn.0 - after.0);
        let step = rig.table.walk_new_records(changed, after, Lsn(after.0 + 2), note);
        let expected = match is_damaged {
            false => (Walk::Done, vec![1, 2]),
            true => (Walk::More(Cursor::After(after)), vec![]),
        };
        assert_eq!((step, shown), expected);
    }
}

#[test]
fn an_append_takes_no_more_than_its_footprint_and_not_much_less() {
    const RECORDS: u64 = 4000;
    for (pages, stride) in [(1, 1), (30, 1), (600, 1), (600, 7), (600, 1 << 20), (1 << 40, 1)] {
        for length in [1, 60, 300, 3000, 8000, PAGE_BYTES] {
            let (mut rig, mut record) = (Rig::new(1), Vec::new());
            match length {
                PAGE_BYTES => noise(0).1.encode(&mut record),
                _ => Change::Patch { offset: 0, data: vec![1; length] }.encode(&mut record),
            }
            let (mut batch, wal_bytes) = (Batch::default(), RECORDS as usize * (8 + record.len()));
            let mut footprint = Footprint::for_wal(wal_bytes, 1);
            for lsn in (1..=RECORDS).map(Lsn) {
                let page = PageNo(rig.random.u64(..pages) * stride);
                footprint.add(page, record.len());
                match length {
                    PAGE_BYTES => batch.push_base(page, lsn, &rig.pool, &record),
                    _ => batch.push_record(page, lsn, &record, &record),
                }
            }
            let taken = rig.table.insert(batch, &record, (&mut rig.changed, Lsn(0))).memory_bytes;
            let (reserved, case) = (footprint.bytes(), (pages, stride, length));
            assert!(taken >= rig.pool.used_bytes(), "{case:?}");
            let fair = taken..=2 * taken + 200_000;
            assert!(fair.contains(&reserved), "{reserved} for {taken} with {case:?}");
        }
    }
}

#[test]
fn a_reader_beside_the_writer_and_the_clock_hand_finds_every_published_record_once() {
    const END: u64 = 50_000;
    let mut rig = Rig::new(1);
    let (table, published) = (PageTable::new(&rig.pool, Lsn(0)), AtomicU64::new(0));
    let is_running = || published.load(Acquire) < END;
    let read = || {
        while is_running() {
            let through = published.load(Acquire);
            let (mut reached, mut step) = (0, Walk::More(Cursor::After(Lsn(0))));
            while let Walk::More(from) = step {
                let check = |it: tidewell_layer::Version| {
                    reached += 1;
                    assert_eq!(it.lsn.0, reached);
                    assert_eq!(it.record.stored(), reached.to_le_bytes());
                };
                step = table.walk(PageNo(1), from, Lsn(through), check).unwrap();
                if let Walk::Lacks(lsn) = step {
                    assert!(lsn <= table.flushed());
                    (reached, step) = (lsn.0, Walk::More(Cursor::After(lsn)));
                }
            }
            assert_eq!(reached, through);
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(read);
        scope.spawn(|| {
            while is_running() {
                rig.pool.evict(0, 0);
            }
        });
        for lsn in (1..=END).map(Lsn) {
            let (mut batch, record) = (Batch::default(), lsn.0.to_le_bytes());
            batch.push_record(PageNo(1), lsn, &record, &record);
            let inserted = table.insert(batch, &record, (&mut rig.changed, table.flushed()));
            table.count_tails(inserted.tail_bytes);
            published.store(lsn.0, Release);
            if lsn.0 % 5000 < 100 {
                table.note_flushed(lsn);
            }
        }
    });
}

#[test]
fn every_read_and_flush_is_exact_whatever_upkeep_comes_between_its_steps() {
    for seed in 0..150 {
        let mut rig = Rig::new(seed);
        for _ in 0..120 {
            let records = if rig.random.u8(..30) == 0 { 150 } else { rig.random.usize(1..6) };
            let hot = Some(rig.any_page()).filter(|_| rig.random.bool());
            let change = |_| (hot.unwrap_or_else(|| rig.any_page()), rig.any_change());
            let changes = Vec::from_iter((0..records).map(change));
            let step = if rig.random.u8(..100) == 0 { 1 << 49 } else { rig.random.u64(1..4) };
            for (page, lsn) in rig.append(step, &changes) {
                rig.put(page, lsn, |_| BaseKind::Materialized);
            }
            rig.do_any_upkeep();
            if rig.random.u8(..16) == 0 {
                let images = rig.any_lsn(rig.table.floor());
                rig.load(images, Rig::do_any_upkeep);
            }
            let (page, lsn) = (rig.any_page(), rig.any_lsn(rig.tip));
            rig.check_read(page, lsn, Rig::do_any_upkeep);
            rig.check_read(page, lsn, Rig::maybe_reload);
        }
        rig.flush();
        rig.for_each_leaf(|leaf| rig.table.forget(leaf, rig.tip).unwrap());
        assert_eq!((rig.pool.used_bytes(), rig.pool.tail_bytes()), (0, 0), "seed {seed}");
    }
}

#[test]
fn appends_that_want_the_same_buckets_in_any_order_lose_no_record_and_do_not_deadlock() {
    let pool = PagePool::new(ChunkPool::default(), 256 << 10, 1);
    let append_and_check = |seed| {
        let (table, mut random) = (PageTable::new(&pool, Lsn(0)), Rng::with_seed(seed));
        let (mut expected, wal) = (BTreeMap::<_, Vec<_>>::new(), vec![1; 20]);
        for append in 0..500 {
            let mut batch = Batch::default();
            for lsn in (1..=100).map(|record| Lsn(100 * append + record)) {
                let page = PageNo(random.u64(..4000));
                batch.push_record(page, lsn, &wal, &wal);
                expected.entry(page).or_default().push(lsn);
            }
            table.insert(batch, &wal, (&mut PageSet::default(), Lsn(0)));
        }
        for (page, lsns) in expected {
            let mut found = Vec::new();
            let walk =
                table.walk(page, Cursor::After(Lsn(0)), Lsn(50_000), |it| found.push(it.lsn));
            assert_eq!((walk, found), (Ok(Walk::Done), lsns));
        }
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|seed| _ = scope.spawn(move || append_and_check(seed)))
    });
}

#[test]
fn a_chain_is_reported_each_time_that_it_grows_long() {
    let mut rig = Rig::new(1);
    let long = Vec::from_iter((0..250).flat_map(|_| rig.append(1, &[add(5)])));
    assert_eq!(long, [(PageNo(5), Lsn(112)), (PageNo(5), Lsn(224))]);
    rig.append(1, &[noise(5)]);
    assert_eq!((0..111).flat_map(|_| rig.append(1, &[add(5)])).count(), 0);
}

#[test]
fn the_end_of_a_long_chain_is_compressed_unless_that_has_gained_little_for_the_base_beneath() {
    for (noise_bytes, is_compressed) in [(5500, true), (6500, false)] {
        let (mut rig, mut data) = (Rig::new(1), vec![7; PAGE_BYTES]);
        // Too few different bytes to be taken for noise, and no repeats.
        data[..noise_bytes].fill_with(|| rig.random.u8(1..100));
        rig.append(1, &[(PageNo(5), Change::Image { data }), add(5)]);
        let record = SyntheticRedo.base_of(&rig.expected(PageNo(5), rig.tip).0);
        let base = rig.table.pack_materialized(PageNo(5), rig.tip, &record);
        assert_eq!(base.memory_bytes() < PAGE_BYTES, is_compressed);
        assert!(rig.pool.pack_base(&record).memory_bytes() < PAGE_BYTES);
        rig.table.put_base(PageNo(5), rig.tip, BaseKind::Materialized, base).unwrap();
        assert_eq!(rig.check_read(PageNo(5), rig.tip, |_| ()), 0);
    }
}

#[test]
fn eviction_keeps_what_is_unflushed_or_read_and_takes_bases_before_tails() {
    let mut rig = Rig::new(1);
    for page in 0..640 {
        rig.append(1, &[noise(page)]);
        rig.append(1, &[add(page)]);
    }
    rig.evict_to(0);
    assert!((0..640).all(|page| rig.table.lacks(PageNo(page), Cursor::Base, rig.tip).is_none()));
    rig.flush();
    for page in (0..640).chain((0..64).cycle().take(640)) {
        rig.table.read(PageNo(page), rig.tip, |_| ()).unwrap();
    }
    rig.evict_to(rig.pool.used_bytes() / 4);
    let is_cached = |page: &u64| rig.table.lacks(PageNo(*page), Cursor::Base, rig.tip).is_none();
    assert_eq!((0..64).filter(is_cached).count(), 64);
    assert!((60..100).contains(&(64..640).filter(is_cached).count()));
    assert_eq!(rig.table.floor(), Lsn(0));
    rig.evict_to(0);
    assert_eq!((rig.pool.used_bytes(), rig.table.floor()), (0, rig.tip));
}

#[test]
fn loaded_tails_make_a_miss_need_only_the_base() {
    let mut rig = Rig::new(1);
    rig.append(10, &[noise(1), add(2)]);
    rig.append(10, &[add(1), add(2)]);
    rig.flush();
    rig.for_each_leaf(|leaf| rig.table.forget(leaf, Lsn(20)).unwrap());
    rig.append(10, &[add(2)]);
    let lacks = |rig: &Rig| {
        [1, 2, 3].map(|page| rig.table.lacks(PageNo(page), Cursor::Base, rig.tip).unwrap().0)
    };
    assert_eq!(lacks(&rig), [20, 20, 20]);
    rig.load(Lsn(5), |_| ());
    assert_eq!(lacks(&rig), [10, 5, 5]);
    assert_eq!(
        [1, 1, 2, 2].map(|page| rig.check_read(PageNo(page), Lsn(30), |_| ())),
        [1, 0, 1, 0]
    );
}

#[test]
fn nothing_durable_rests_on_a_page_that_a_reader_has_computed() {
    let mut rig = Rig::new(1);
    rig.put(PageNo(1), Lsn(0), |changed_at| read(changed_at, true));
    rig.put(PageNo(2), Lsn(0), |changed_at| read(changed_at, false));
    rig.append(10, &[add(1), add(2)]);
    for page in [1, 2].map(PageNo) {
        assert!(rig.put(page, Lsn(10), |changed_at| read(changed_at, true)));
    }
    let walk = |page, from| {
        let mut lsns = Vec::new();
        (rig.table.walk(PageNo(page), from, Lsn(10), |it| lsns.push(it.lsn.0)).unwrap(), lsns)
    };
    assert_eq!(walk(1, Cursor::Base), (Walk::Done, vec![10]));
    assert_eq!(walk(1, Cursor::ProvenBase), (Walk::Lacks(Lsn(0)), vec![]));
    assert_eq!(walk(2, Cursor::ProvenBase), (Walk::Done, vec![0, 10]));
}

#[test]
fn a_replaced_base_is_evicted_before_those_of_colder_pages_unless_a_job_or_a_read_may_need_it() {
    let expendable = ["passed", "passed beside a job", "late and local", "unflushed and local"];
    for case in expendable.into_iter().chain(["late", "unflushed", "uncommitted", "imaging"]) {
        let mut rig = Rig::new(1);
        if case.ends_with("local") {
            rig.table = PageTable::new(&rig.pool, rig.tip);
        }
        (0..640).for_each(|page| _ = rig.append(1, &[add(page)]));
        let earliest = rig.tip;
        (0..640).for_each(|page| _ = rig.append(1, &[noise(page)]));
        rig.flush();
        let (past, limit_bytes) = (rig.tip, rig.pool.used_bytes());
        for page in (0..640).chain(0..320).chain(0..320) {
            rig.table.read(PageNo(page), rig.tip, |_| ()).unwrap();
        }
        (0..320).for_each(|page| _ = rig.append(1, &[noise(page)]));
        if !case.starts_with("unflushed") {
            rig.flush();
        }
        match case {
            "uncommitted" => rig.table.note_commit(Lsn(0), past),
            "imaging" => rig.table.note_imaging(Some(past)),
            "passed beside a job" => rig.table.note_imaging(Some(earliest)),
            _ => {}
        }
        rig.table.note_read_from(if case.starts_with("late") { past } else { rig.tip });
        rig.evict_to(limit_bytes);
        let lacks = |page, lsn| rig.table.lacks(PageNo(page), Cursor::Base, lsn).is_some();
        let evicted = Vec::from_iter((0..320).filter(|&page| lacks(page, past)));
        if expendable.contains(&case) {
            assert!((0..640).filter(|&page| lacks(page, rig.tip)).count() < 40, "{case}");
            assert!(evicted.len() > 280, "{case}");
        } else {
            assert!(evicted.len() < 160, "{case}");
        }
        (0..320).for_each(|page| _ = rig.check_read(PageNo(page), past, |_| ()));
    }
}

#[test]
fn the_coldest_tenant_loses_its_tails_and_one_with_some_cold_pages_keeps_them_all() {
    let mut rigs = [Rig::new(1), Rig::new(2)];
    (rigs[1].pool, rigs[1].table) = (rigs[0].pool.clone(), PageTable::new(&rigs[0].pool, Lsn(0)));
    // Every second page of the first is hot. All those of the second are warmer than the first's others.
    for (rig, reads) in rigs.iter_mut().zip([[40, 0], [4, 4]]) {
        for page in 0..1280 {
            rig.append(1, &[add(page)]);
            for _ in 0..reads[page as usize % 2] {
                rig.table.read(PageNo(page), rig.tip, |_| ()).unwrap();
            }
        }
        rig.flush();
    }
    let [hot, cold] = &rigs;
    let limit_bytes = hot.pool.used_bytes() / 4 * 3;
    hot.evict_to(limit_bytes);
    assert!(hot.pool.used_bytes() <= limit_bytes);
    assert_eq!([hot.table.floor(), cold.table.floor()], [Lsn(0), cold.tip]);
}

#[test]
fn the_hand_verifies_no_tail_that_it_frees_whole() {
    let mut rig = Rig::new(1);
    (0..3).for_each(|_| _ = rig.append(1, &[add(0)]));
    rig.flush();
    rig.table.damage(PageNo(0), false);
    rig.evict_to(0);
    assert_eq!((rig.pool.tail_bytes(), rig.pool.used_bytes()), (0, 0));
}

#[test]
fn a_dropped_table_is_freed_by_the_next_eviction() {
    let mut rig = Rig::new(1);
    (0..1000).for_each(|page| _ = rig.append(1, &[add(page * 20)]));
    let pool = rig.pool.clone();
    drop(rig);
    while pool.evict(u64::MAX / 2, 0) {}
    assert_eq!(pool.used_bytes(), 0);
}

#[test]
fn a_base_or_a_tail_that_has_changed_in_memory_is_never_shown() {
    for is_base in [false, true] {
        let mut rig = Rig::new(1);
        rig.append(1, &[noise(1), add(1)]);
        rig.table.damage(PageNo(1), is_base);
        let refuse_damage = |it: tidewell_layer::Version| {
            assert!(!is_base && matches!(it.record, Record::PackedBase(_)))
        };
        assert_eq!(rig.table.read(PageNo(1), Lsn(1), refuse_damage), Err(Damaged));
    }
}
