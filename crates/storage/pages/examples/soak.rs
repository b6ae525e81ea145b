//! Times the page table alone on one thread, with the pages and the mix of `soak.toml`'s large tenants.
//!
//! ```sh
//! cargo run --release -p tidewell-pages --example soak -- [MEMORY_MB] [SECONDS]
//! ```
//!
//! Each simulated second has 200,000 reads and 450 MB of WAL, and ends with a flush and an eviction. A
//! tenant gets images every 20 seconds. A miss is given a base at once, so the disk costs nothing here.

#![expect(clippy::disallowed_methods, reason = "a benchmark measures real time")]

use std::hint::black_box;
use std::time::{Duration, Instant};

use fastrand::Rng;
use tidewell_layer::Version;
use tidewell_pages::{BaseKind, Batch, PagePool, PageSet, PageTable, Walk, prefetch_pages};
use tidewell_resources::ChunkPool;
use tidewell_types::{Lsn, PAGE_BYTES, PageNo, pack};

const TENANTS: usize = 40;
const PAGES: usize = 32_768;
const RECORDS_PER_SECOND: usize = 1_730_000;
const READS_PER_SECOND: usize = 200_000;
const RECORDS_PER_APPEND: usize = 200;
const RECORDS_PER_IMAGE: usize = 50;
const RECORD_BYTES: usize = 78;
const SECONDS_PER_IMAGES: usize = 20;

/// Draws ranks whose weights fall as `rank ^ -skew`, and scatters them.
struct Zipf(Vec<f64>, Vec<u64>);

impl Zipf {
    fn new(count: usize, skew: f64, random: &mut Rng) -> Zipf {
        let sums = (1..=count).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-skew);
            Some(*sum)
        });
        let mut order = Vec::from_iter(0..count as u64);
        random.shuffle(&mut order);
        Zipf(sums.collect(), order)
    }

    fn draw(&self, random: &mut Rng) -> u64 {
        let point = random.f64() * self.0[self.0.len() - 1];
        self.1[self.0.partition_point(|&sum| sum < point)]
    }
}

struct Tenant {
    table: PageTable,
    tip: Lsn,
    changed: PageSet,
}

/// The time that one kind of work has taken, and how much of it there was.
#[derive(Default)]
struct Cost(Duration, usize);

impl Cost {
    fn add<T>(&mut self, count: usize, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let result = work();
        *self = Cost(self.0 + began.elapsed(), self.1 + count);
        result
    }

    fn each_ns(&self) -> u128 {
        self.0.as_nanos() / self.1.max(1) as u128
    }
}

fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().unwrap());
    let (memory_bytes, seconds) = (argument(1, 5000) * 1_000_000, argument(2, 40) as usize);
    let (pool, mut random) =
        (PagePool::new(ChunkPool::default(), memory_bytes, 1), Rng::with_seed(1));
    let [tenant_of, written, read] = [(TENANTS, 1.0), (PAGES, 0.9), (PAGES, 0.5)]
        .map(|(count, skew)| Zipf::new(count, skew, &mut random));
    let (mut image, mut packed, record) = (vec![0; 1 + PAGE_BYTES], Vec::new(), [1; RECORD_BYTES]);
    random.fill(&mut image[1..PAGE_BYTES / 2]);
    pack(&image, &mut packed);
    let new = |_| Tenant {
        table: PageTable::new(&pool, Lsn(0)),
        tip: Lsn(0),
        changed: PageSet::default(),
    };
    let (mut tenants, mut out) = (Vec::from_iter((0..TENANTS).map(new)), Vec::new());
    let put = |table: &PageTable, page, lsn, kind| {
        table.put_base(page, lsn, kind, pool.copy_base(&packed))
    };
    let as_read = |changed_at| BaseKind::Read { changed_at, records: 1, is_computed: false };
    for (tenant, page) in
        tenants.iter().flat_map(|it| (0..PAGES as u64).map(move |page| (it, page)))
    {
        put(&tenant.table, PageNo(page), Lsn(0), as_read(Lsn(0))).unwrap();
    }

    println!("second  append ns/record  flush ns/record  read ns  evict ms  misses %  memory MB");
    let [mut appends, mut flushes, mut reads, mut evictions] = <[Cost; 4]>::default();
    let mut misses = 0;
    for second in 1..=seconds {
        for _ in 0..RECORDS_PER_SECOND / RECORDS_PER_APPEND {
            let Tenant { table, tip, changed } = &mut tenants[tenant_of.draw(&mut random) as usize];
            let pages = [(); RECORDS_PER_APPEND].map(|()| PageNo(written.draw(&mut random)));
            let long_chains = appends.add(RECORDS_PER_APPEND, || {
                let mut batch = Batch::default();
                for (at, page) in pages.into_iter().enumerate() {
                    tip.0 += 1;
                    match at % RECORDS_PER_IMAGE {
                        0 => batch.push_base(page, *tip, &pool, &image),
                        _ => batch.push_record(page, *tip, &record, &record),
                    }
                }
                table.insert(batch, &record, (changed, table.flushed())).long_chains
            });
            for (page, lsn) in long_chains {
                put(table, page, lsn, BaseKind::Materialized).unwrap();
            }
        }
        for _ in 0..READS_PER_SECOND / 2 {
            let Tenant { table, tip, .. } = &tenants[tenant_of.draw(&mut random) as usize];
            let pages = [(); 2].map(|()| PageNo(read.draw(&mut random)));
            let walks = reads.add(2, || {
                prefetch_pages(pages.iter().map(|&page| (table, page, *tip)));
                out.clear();
                pages.map(|page| {
                    table.read(page, *tip, |it| out.extend_from_slice(it.record.stored()))
                })
            });
            for (page, walk) in pages.into_iter().zip(walks) {
                if let Walk::Lacks(lsn) = walk.unwrap() {
                    misses += 1;
                    put(table, page, lsn, as_read(lsn)).unwrap();
                }
            }
        }
        flushes.add(RECORDS_PER_SECOND, || tenants.iter_mut().for_each(|it| flush(it, &mut out)));
        for Tenant { table, tip, .. } in
            tenants.iter().skip(second % SECONDS_PER_IMAGES).step_by(SECONDS_PER_IMAGES)
        {
            (0..PAGES as u64).for_each(|page| _ = put(table, PageNo(page), *tip, BaseKind::Image));
            table
                .leaves(PageNo(0)..=PageNo(u64::MAX))
                .for_each(|leaf| table.fold(leaf, *tip).unwrap());
        }
        evictions.add(1, || while pool.evict(memory_bytes, (second * READS_PER_SECOND) as u64) {});
        if second % 10 == 0 {
            let percent = 100.0 * std::mem::take(&mut misses) as f64 / reads.1 as f64;
            let [append, flush, read, evict] =
                [&mut appends, &mut flushes, &mut reads, &mut evictions]
                    .map(|cost| std::mem::take(cost).each_ns());
            let (evict, memory) = (evict / 1_000_000, pool.taken_bytes() / 1_000_000);
            println!("{second:6}{append:18}{flush:17}{read:9}{evict:10}{percent:10.1}{memory:11}");
        }
    }
}

/// Copies the new versions as a flush does, and then frees those that they have replaced.
fn flush(Tenant { table, tip, changed }: &mut Tenant, out: &mut Vec<u8>) {
    let (start, mut changed) = (table.flushed(), std::mem::take(changed));
    (0..).take_while(|&chunk| changed.sort_chunk(chunk)).for_each(drop);
    for (_, pages) in changed.clone().into_leaves() {
        table.prefetch_changes(&pages, start);
        for changed in pages {
            out.clear();
            let mut copy = |it: Version| out.extend_from_slice(it.record.stored());
            let mut step = table.walk_new_records(changed, start, *tip, &mut copy);
            while let Walk::More(from) = step {
                step = table.walk(changed.page, from, *tip, &mut copy).unwrap();
            }
            black_box(&out);
        }
    }
    table.note_flushed(*tip);
    table.note_passed(*tip);
    changed
        .into_leaves()
        .for_each(|(leaf, pages)| table.trim(leaf, pages.iter().map(|it| it.page)));
}
