//! Replays what the soak asks of the arena, with 4 GB of pages, and then frees half of them at random.
//!
//!     cargo run --release -p tidewell-resources --example arena -- [PAGES [BASE_BYTES [THREADS]]]
//!
//! Times are the threads' processor time. They include finding and locking the page.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tidewell_resources::{Arena, Buffer, ChunkPool, PrefetchBatch, prefetch_memory};

/// A round has this many appends, and the soak's share of everything else.
const APPENDS: usize = 1024;
/// These begin a new tail, as do sweeps.
const IMAGES: usize = 20;
const SWEPT: usize = 20;
const MISSES: usize = 14;
const LONGEST_TAIL_BYTES: usize = 112 * 85;

struct Page {
    base: Option<Buffer>,
    tail: Option<Buffer>,
}

#[repr(align(64))]
struct Line<T>(Mutex<T>);

struct Table {
    arena: Arena,
    pool: ChunkPool,
    pages: Vec<Line<Page>>,
    base_bytes: Range<usize>,
    threads: usize,
    sweep: AtomicUsize,
}

fn clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().unwrap()
}

fn resident_bytes() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<f64>().unwrap() * rustix::param::page_size() as f64
}

impl Table {
    /// Half of the writes go to an eighth of the pages.
    fn written(&self, rng: &mut Rng) -> &Line<Page> {
        &self.pages[(rng.f64().powi(3) * self.pages.len() as f64) as usize]
    }

    fn base(&self, rng: &mut Rng) -> Option<Buffer> {
        Some(self.arena.copy_of(&[&[1; 1 << 14][..rng.usize(self.base_bytes.clone())]]))
    }

    /// Prefetches first the pages, and then the ends of their tails.
    fn append(&self, rng: &mut Rng) {
        let batch: [_; 32] = std::array::from_fn(|_| (self.written(rng), rng.usize(60..=110)));
        batch.iter().for_each(|&(page, _)| prefetch_memory(page));
        let locked = || batch.iter().filter_map(|&(page, bytes)| Some((page.0.try_lock()?, bytes)));
        let mut hints = PrefetchBatch::default();
        for (page, bytes) in locked() {
            page.tail.iter().for_each(|tail| hints.add_at(tail.as_ptr_range().end.addr(), bytes));
        }
        hints.issue();
        for (mut page, bytes) in locked() {
            page.tail.take_if(|tail| tail.len() >= LONGEST_TAIL_BYTES);
            self.arena.append(&mut page.tail, &[&[2; 128][..bytes]]);
        }
    }

    /// Frees bases and makes as many, so the same pages always have one.
    fn replace_bases(&self, rng: &mut Rng) -> usize {
        let swept = self.sweep.fetch_add(SWEPT, Relaxed);
        let batch: [_; IMAGES + SWEPT + MISSES] = std::array::from_fn(|index| match index {
            ..IMAGES => self.written(rng),
            _ if index < IMAGES + SWEPT => &self.pages[(swept + index) % self.pages.len()],
            _ => &self.pages[rng.usize(..self.pages.len())],
        });
        batch.into_iter().for_each(prefetch_memory);
        let mut made = 0;
        for (index, page) in batch.iter().enumerate() {
            let Some(mut page) = page.0.try_lock() else { continue };
            page.tail.take_if(|_| index < IMAGES + SWEPT);
            if page.base.is_some() {
                page.base = self.base(rng);
                made += 1;
            }
        }
        made
    }

    /// Sweeps the table once, and returns the nanoseconds for each append and each base.
    fn cycle(&self, rng: &mut Rng) -> [f64; 2] {
        let rounds = self.pages.len() / SWEPT / self.threads;
        let totals = Mutex::new((Duration::ZERO, Duration::ZERO, 0));
        std::thread::scope(|scope| {
            for mut rng in (0..self.threads).map(|_| rng.fork()) {
                let totals = &totals;
                scope.spawn(move || {
                    let (mut for_bases, mut bases) = (Duration::ZERO, 0);
                    for _ in 0..rounds {
                        (0..APPENDS / 32).for_each(|_| self.append(&mut rng));
                        let start = clock(ClockId::ThreadCPUTime);
                        bases += self.replace_bases(&mut rng);
                        for_bases += clock(ClockId::ThreadCPUTime) - start;
                    }
                    let (for_all, mut sum) = (clock(ClockId::ThreadCPUTime), totals.lock());
                    *sum = (sum.0 + for_all - for_bases, sum.1 + for_bases, sum.2 + bases);
                });
            }
        });
        let (for_appends, for_bases, bases) = totals.into_inner();
        [(for_appends, rounds * self.threads * APPENDS), (for_bases, bases)]
            .map(|(time, count)| time.as_nanos() as f64 / count as f64)
    }

    /// Makes one pass if it is needed, and returns its time.
    fn defragment(&mut self) -> Duration {
        let start = clock(ClockId::ThreadCPUTime);
        for pages in self.pages.chunks_mut(128).take_while(|_| self.arena.is_fragmented()) {
            for Page { base, tail } in pages.iter_mut().map(|page| page.0.get_mut()) {
                base.iter_mut().chain(tail).for_each(|it| self.arena.defragment(it));
            }
        }
        clock(ClockId::ThreadCPUTime) - start
    }

    /// Gives free memory back to the system.
    fn trim(&self) {
        while self.pool.spare_bytes() > 0 {
            self.pool.keep_spare(0, 0);
        }
    }

    fn describe(&self) -> String {
        let [used, taken] =
            [self.arena.used_bytes(), self.arena.taken_bytes()].map(|it| it / 1_000_000);
        format!(", {used} MB used, {taken} MB taken")
    }

    /// The lengths of all bases, and of all tails.
    fn live_bytes(&mut self) -> [f64; 2] {
        let bytes = |buffer: &Option<Buffer>| buffer.as_deref().map_or(0, <[u8]>::len) as f64;
        let pages = self.pages.iter_mut().map(|page| page.0.get_mut());
        pages.fold([0.0; 2], |sum, page| [sum[0] + bytes(&page.base), sum[1] + bytes(&page.tail)])
    }

    fn run(pages: usize, base_bytes: Range<usize>, threads: usize) {
        let pages = (0..pages).map(|_| Line(Mutex::new(Page { base: None, tail: None }))).collect();
        let pool = ChunkPool::default();
        let mut table = Table {
            arena: Arena::new(pool.clone()),
            pool,
            pages,
            base_bytes,
            threads,
            sweep: 0.into(),
        };
        let (mut rng, overhead_bytes) = (Rng::new(), resident_bytes());
        for page in &table.pages {
            page.0.lock().base = if rng.u8(..10) < 6 { table.base(&mut rng) } else { None };
        }
        for cycle in 1..=3 {
            let [append_ns, base_ns] = table.cycle(&mut rng);
            let ([bases, tails], pass) = (table.live_bytes(), table.defragment());
            table.trim();
            println!(
                "sweep {cycle}: {append_ns:.0} ns/append, {base_ns:.0} ns/base, {pass:.0?} to move, \
                 {:.0} + {:.0} MB live, {:.3} resident/live{}",
                bases / 1e6,
                tails / 1e6,
                (resident_bytes() - overhead_bytes) / (bases + tails),
                table.describe(),
            );
        }

        for page in table.pages.iter_mut().filter(|_| rng.bool()) {
            *page.0.get_mut() = Page { base: None, tail: None };
        }
        let (pass, passed) = (table.defragment(), clock(ClockId::ThreadCPUTime));
        table.trim();
        println!(
            "half freed: {pass:.0?} to move, {:.0?} to trim, {:.3} resident/live{}",
            clock(ClockId::ThreadCPUTime) - passed,
            (resident_bytes() - overhead_bytes) / table.live_bytes().iter().sum::<f64>(),
            table.describe(),
        );
    }
}

fn main() {
    let argument = |index| std::env::args().nth(index);
    let number = |index, default| argument(index).map_or(default, |text| text.parse().unwrap());
    let (pages, threads) = (number(1, 1_200_000), number(3, 12));
    let base_bytes = argument(2).unwrap_or("4100..4300".into());
    let (least, most) = base_bytes.split_once("..").expect("a range such as 4000..6000");
    let base_bytes = least.parse().unwrap()..most.parse().unwrap();
    Table::run(pages, base_bytes, threads);
}
