//! Measures the block indexes of layers alone: their memory, and the time to build, decode and
//! search them. `journal/compact-block-index.md` has the results.
//!
//! ```sh
//! cargo run --release -p tidewell-layer --example block_index
//! ```
//!
//! Each shape is written once, and its table is decoded into so many copies that they do not fit in
//! the processor's caches. A lookup that finds a chain also finds its blocks' offsets, and the next
//! lookup waits for them. Times are the best of several rounds, because other work on the machine
//! only ever adds to them.

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use fastrand::Rng;
use tidewell_layer::{Finished, LayerId, LayerWriter, Namespace, ObjectName, Table, Version};
use tidewell_types::{Generation, Lsn, PAGE_BYTES, PageNo, Record};

/// The runs in all copies of a table together.
const TOTAL_RUNS: usize = 30_000_000;
/// The pages of a tenant of 8 GiB.
const TENANT_PAGES: u64 = 1 << 20;
/// The pages in an image layer of 64 MiB.
const IMAGE_PAGES: u64 = 14_900;
const FIRST_LSN: u64 = 1 << 40;
const ROUNDS: usize = 20;
const LOOKUPS_PER_ROUND: usize = 10_000;

/// A record's page and position, and whether it is a whole page image.
type Write = (u64, u64, bool);

fn main() {
    let rng = &mut Rng::with_seed(1);
    println!(
        "| Shape | Runs | Bytes a run | Build, ns a record | Decode, ns a run | Lookup, ns | Found |"
    );
    println!("|---|---|---|---|---|---|---|");
    for (name, lsn_range) in [
        ("Images at one LSN", 1),
        ("Images, LSNs within 1 GiB", 1 << 30),
        ("Images, LSNs within 1 TiB", 1 << 40),
    ] {
        let image = |page| (page, FIRST_LSN + rng.u64(..lsn_range), true);
        measure(name, (0..IMAGE_PAGES).map(image).collect(), |rng| rng.u64(..IMAGE_PAGES));
    }
    measure("Delta, Zipf 0.9, 2% images", log(rng, 200_000, 0.02, zipf), zipf);
    measure("Delta, Zipf 0.9, small records", log(rng, 200_000, 0.0, zipf), zipf);
    let uniform = |rng: &mut Rng| rng.u64(..TENANT_PAGES);
    measure("The same, read uniformly", log(rng, 200_000, 0.0, zipf), uniform);
    measure("Delta, uniform, small records", log(rng, 130_000, 0.0, uniform), uniform);
    let hot = |rng: &mut Rng| rng.u64(..4);
    measure("Delta, 4 hot pages, 2% images", log(rng, 200_000, 0.02, hot), hot);
    measure("Delta, 4 hot pages, small records", log(rng, 500_000, 0.0, hot), hot);
}

/// Draws a page from a continuous approximation of Zipf 0.9, with the hot pages scattered.
fn zipf(rng: &mut Rng) -> u64 {
    let rank = (1.0 + rng.f64() * ((TENANT_PAGES as f64).powf(0.1) - 1.0)).powi(10) as u64;
    rank.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - TENANT_PAGES.ilog2())
}

/// A log of 100-byte records and a share of page images, in the order of a layer.
fn log(rng: &mut Rng, records: usize, images: f64, page: fn(&mut Rng) -> u64) -> Vec<Write> {
    let mut lsn = FIRST_LSN;
    let write = |_| {
        let is_image = rng.f64() < images;
        lsn += 24 + if is_image { PAGE_BYTES as u64 } else { 100 };
        (page(rng), lsn, is_image)
    };
    let mut writes: Vec<_> = (0..records).map(write).collect();
    writes.sort_unstable();
    writes
}

/// Writes a layer whose page images compress to between 3,500 and 5,500 bytes.
fn write_layer(writes: &[Write]) -> Finished {
    let namespace = Namespace { tenant: "t".parse().unwrap(), created: Generation(1) };
    let name = ObjectName { namespace: Arc::new(namespace), generation: Generation(1), counter: 0 };
    let (mut writer, mut rng) = (LayerWriter::new(name, LayerId([1; 16])), Rng::with_seed(2));
    let mut bytes = [0; 2 * PAGE_BYTES];
    rng.fill(&mut bytes[..PAGE_BYTES]);
    writer.reserve(80 << 20);
    for &(page, lsn, is_image) in writes {
        let record = match is_image {
            true => &bytes[PAGE_BYTES - rng.usize(3500..5500)..][..PAGE_BYTES],
            false => &bytes[rng.usize(..PAGE_BYTES - 100)..][..100],
        };
        writer.add(
            Version { page: PageNo(page), lsn: Lsn(lsn), record: Record::Plain(record) },
            is_image,
        );
    }
    writer.finish()
}

fn least_nanoseconds(rounds: usize, mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_nanos()
    };
    (0..rounds).map(time).min().unwrap() as f64
}

fn measure(name: &str, writes: Vec<Write>, page_to_read: fn(&mut Rng) -> u64) {
    let build_ns = least_nanoseconds(3, || drop(black_box(write_layer(&writes))));
    let Finished { layer, table, rest: file, .. } = write_layer(&writes);
    let tail = file.len() - layer.tail_bytes as usize;
    let mut tables = Vec::new();
    let decode_ns = least_nanoseconds(TOTAL_RUNS / table.runs(), || {
        tables.push(Table::decode(layer.id, tail as u64, &file[tail..]).unwrap());
    });

    let (mut rng, mut found) = (Rng::with_seed(3), 0);
    let tip = Lsn(writes.iter().map(|&(_, lsn, _)| lsn).max().unwrap());
    let lookup = |_| (rng.usize(..tables.len()), PageNo(page_to_read(&mut rng)));
    let lookups: Vec<_> = (0..ROUNDS * LOOKUPS_PER_ROUND).map(lookup).collect();
    let mut rounds = lookups.chunks(LOOKUPS_PER_ROUND);
    let (zero, mut previous) = (black_box(0), 0);
    let lookup_ns = least_nanoseconds(ROUNDS, || {
        for &(number, page) in rounds.next().unwrap() {
            let table = &tables[number + (previous & zero)];
            if let Some(chain) = table.chain(page, tip) {
                previous =
                    black_box(table.span(chain.blocks).end as usize + chain.records as usize);
                found += 1;
            }
        }
    });
    println!(
        "| {name} | {} | {:.2} | {:.0} | {:.1} | {:.0} | {}% |",
        table.runs(),
        table.memory_bytes() as f64 / table.runs() as f64,
        build_ns / writes.len() as f64,
        decode_ns / table.runs() as f64,
        lookup_ns / LOOKUPS_PER_ROUND as f64,
        100 * found / lookups.len(),
    );
}
