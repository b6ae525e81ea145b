//! The policy under patterns of reads, on a extent table whose downloads take no time.

use std::ops::Range;

use bytes::Bytes;
use fastrand::Rng;
use tidewell_layer::LayerId;

use crate::disk::extent_table::{ExtentLocation, ExtentTable, Room};
use crate::extent::{EXTENT_BYTES, Extent, ExtentFile, ExtentKey, footprint};

const BLOCK_BYTES: u64 = 8 << 10;
const SIZES: [u64; 4] = [256 << 10, 1 << 20, 2 << 20, EXTENT_BYTES];
/// How many extents the disk holds.
const ROOM: u64 = 100;

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    reads: u64,
    misses: u64,
    downloads: u64,
}

impl Tally {
    fn missed(&self) -> f64 {
        self.misses as f64 / self.reads as f64
    }
}

/// Blocks are numbered through all extents, which are of one size.
struct Cache {
    extent_table: ExtentTable<()>,
    bytes: u64,
    blocks: u64,
    random: Rng,
}

impl Cache {
    /// A disk that is full of the first extents.
    fn full(bytes: u64) -> Cache {
        let mut extent_table = ExtentTable::new(ROOM * footprint(bytes), 4096, 1);
        for number in 0..ROOM {
            extent_table.found(file(number, bytes)).unwrap();
            extent_table.claim(file(number, bytes).key, false);
        }
        Cache { extent_table, bytes, blocks: bytes / BLOCK_BYTES, random: Rng::with_seed(1) }
    }

    fn read(&mut self, block: u64, tally: &mut Tally) {
        let file = file(block / self.blocks, self.bytes);
        let extent = Extent { key: file.key, range: 0..self.bytes };
        self.extent_table.record_read(&extent, block % self.blocks * BLOCK_BYTES);
        tally.reads += 1;
        if matches!(self.extent_table.location(file.key), ExtentLocation::Disk(_)) {
            return;
        }
        tally.misses += 1;
        if self.extent_table.deserves_download(&extent) {
            tally.downloads += 1;
            assert!(self.extent_table.begin_fetch(&extent, ()));
            self.extent_table.hold(file.key, Bytes::new());
            self.write(file);
        }
    }

    fn write(&mut self, file: ExtentFile) {
        loop {
            match self.extent_table.reserve(&file.tenant, file.key) {
                Room::After(removal) => self.extent_table.removed(removal),
                Room::Reserved(site) => return self.extent_table.written(site.file),
                Room::Soon | Room::None => panic!("there is no room for {file}"),
            }
        }
    }

    fn read_among(&mut self, extents: Range<u64>, tally: &mut Tally) {
        let block = self.random.u64(extents.start * self.blocks..extents.end * self.blocks);
        self.read(block, tally);
    }

    /// The blocks of `extents` as they arrive over `lanes` connections, each of which may be `lag`
    /// blocks behind for a while.
    fn pass(&mut self, extents: Range<u64>, lanes: u64, lag: u64) -> Vec<u64> {
        let mut lags = vec![0; lanes as usize];
        let mut due: Vec<_> = (extents.start * self.blocks..extents.end * self.blocks)
            .map(|block| {
                if block % 100 == 0 {
                    lags.fill_with(|| self.random.u64(..=lag));
                }
                (block + lags[(block % lanes) as usize], block)
            })
            .collect();
        due.sort_unstable();
        due.into_iter().map(|(_, block)| block).collect()
    }

    /// Loops over twice the disk, with a read of `hot` after each read. Tallies all but one loop.
    fn loop_beside(&mut self, hot: Range<u64>, lanes: u64, lag: u64) -> (Tally, Tally) {
        let mut tallies = <(Tally, Tally)>::default();
        for round in 0..3 {
            if round == 1 {
                tallies = Default::default();
            }
            for block in self.pass(0..2 * ROOM, lanes, lag) {
                self.read(block, &mut tallies.0);
                self.read_among(hot.clone(), &mut tallies.1);
            }
        }
        tallies
    }
}

fn file(number: u64, bytes: u64) -> ExtentFile {
    let key = ExtentKey { layer: LayerId(u128::from(number).to_be_bytes()), number: 0 };
    ExtentFile::alone("shop".parse().unwrap(), key, bytes)
}

#[test]
fn a_loop_keeps_what_room_a_hot_set_leaves_it_and_takes_no_more() {
    for bytes in SIZES {
        let (scan, hot) = Cache::full(bytes).loop_beside(1000..1040, 1, 0);
        // The room that is left holds 60 of 200.
        assert!(scan.missed() < 0.72 && scan.downloads <= 4, "{bytes}: {scan:?}");
        assert!(hot.missed() < 0.001, "{bytes}: {hot:?}");
    }
}

#[test]
fn a_loop_whose_reads_arrive_out_of_order_is_still_a_loop() {
    for (lanes, lag) in [(1, 200), (2, 100), (4, 30), (4, 200)] {
        let (scan, hot) = Cache::full(EXTENT_BYTES).loop_beside(1000..1040, lanes, lag);
        assert!(scan.missed() < 0.75 && scan.downloads <= 20, "{lanes}, {lag}: {scan:?}");
        assert!(hot.missed() < 0.001, "{lanes}, {lag}: {hot:?}");
    }
}

#[test]
fn a_loop_that_fits_replaces_what_is_no_longer_read() {
    for bytes in SIZES {
        let (mut cache, mut tally) = (Cache::full(bytes), Tally::default());
        for _ in 0..6 {
            tally = Tally::default();
            for block in cache.pass(1000..1080, 1, 0) {
                cache.read(block, &mut tally);
            }
        }
        assert!(tally.missed() < 0.02, "{bytes}: {tally:?}");
    }
}

#[test]
fn a_moving_hot_set_is_downloaded_once_and_stray_reads_hardly_ever() {
    for bytes in SIZES {
        let mut cache = Cache::full(bytes);
        let (mut hot, mut stray) = <(Tally, Tally)>::default();
        for first in (0..300).step_by(5) {
            for _ in 0..200 {
                (0..50).for_each(|_| cache.read_among(first..first + 60, &mut hot));
                cache.read_among(0..400, &mut stray);
            }
        }
        assert!(hot.missed() < 0.02, "{bytes}: {hot:?}");
        // 295 extents become hot.
        assert!(hot.downloads + stray.downloads <= 325, "{bytes}: {hot:?}, {stray:?}");
    }
}

#[test]
fn even_reads_of_a_little_more_than_the_disk_swap_nothing() {
    for bytes in SIZES {
        let (mut cache, mut tally) = (Cache::full(bytes), Tally::default());
        (0..300_000).for_each(|_| cache.read_among(0..ROOM * 6 / 5, &mut tally));
        assert!(tally.missed() < 0.17 && tally.downloads <= 2, "{bytes}: {tally:?}");
    }
}

#[test]
fn a_little_that_is_dead_does_not_let_in_much_that_is_no_better_than_the_rest() {
    let (mut cache, mut tally) = (Cache::full(EXTENT_BYTES), Tally::default());
    for number in 0..50 {
        let dead = file(1000 + number, 20_000);
        cache.extent_table.hold_new(dead.key, Bytes::from(vec![0; 20_000]), false);
        cache.write(dead);
        (0..10_000).for_each(|_| cache.read_among(0..ROOM * 6 / 5, &mut tally));
    }
    assert!(tally.missed() < 0.18 && tally.downloads <= 2, "{tally:?}");
}

#[test]
fn what_a_download_was_judged_against_is_what_makes_room_for_it() {
    let (mut cache, mut tally) = (Cache::full(EXTENT_BYTES), Tally::default());
    (0..300_000).for_each(|_| cache.read_among(5..ROOM * 6 / 5, &mut tally));
    assert_eq!(tally.downloads, 5, "only five extents are dead");
}

#[test]
fn a_set_that_is_read_slowly_still_replaces_one_that_is_not_read_at_all() {
    for bytes in SIZES {
        let mut cache = Cache::full(bytes);
        let (mut hot, mut slow) = <(Tally, Tally)>::default();
        for round in 0..4000 {
            if round == 3000 {
                slow = Tally::default();
            }
            (0..100).for_each(|_| cache.read_among(0..20, &mut hot));
            cache.read_among(1000..1060, &mut slow);
        }
        assert!(slow.missed() < 0.05 && hot.misses == 0, "{bytes}: {slow:?}, {hot:?}");
    }
}
