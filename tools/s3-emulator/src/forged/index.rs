//! Encodes the index of a forged tenant, which generation 1 has created and written.

use super::encoding::{envelope, put_varints};
use super::history::{History, Run};

/// As in a server's index, a chunk has about this many tiles, and a root a quarter as many.
const CHUNK_TILES: u64 = 1024;

/// The keys and bodies of the chunks, the indexes and the name key, in the order in which to write them.
pub fn objects(
    name: &str,
    era: &str,
    history: &History,
) -> impl Iterator<Item = (String, Vec<u8>)> {
    let (mut objects, mut lists, mut rest) = (Vec::new(), Vec::new(), &history.runs[..]);
    let tiles = |runs: &[Run]| runs[runs.len() - 1].counters().end - runs[0].counter;
    while !rest.is_empty() && tiles(rest) > CHUNK_TILES / 4 {
        let count = (2..=rest.len()).take_while(|&n| tiles(&rest[..n]) <= CHUNK_TILES).count() + 1;
        let chunk = envelope(4, 2, &run_list(name, history, &rest[..count]));
        let counter = objects.len() as u64;
        put_varints(&mut lists, [1, counter, chunk.len() as u64]);
        lists.extend(&chunk[chunk.len() - 4..]);
        objects.push((format!("objects/{name}/1/1-{counter}.chunk.{era}"), chunk));
        rest = &rest[count..];
    }
    let chunks = objects.len() as u64;
    lists.extend(run_list(name, history, rest));

    // The first is the attach index, and the second a commit.
    for number in [1, 2] {
        let mut root = Vec::new();
        put_varints(&mut root, [0, number, 0]);
        put_namespace(&mut root, name);
        // The incarnation, generation, version and `void_below`, and then one ancestor.
        put_varints(&mut root, [1, 1, 1, 0, 1, 1]);
        root.extend(history.layer_id(0));
        // Nothing is retired or borrowed, and history is kept for 30 days. Then comes one mark.
        put_varints(&mut root, [0, 0, history.horizon(), 0, 0, 30 * 86_400, 1, history.end()]);
        root.extend([0; 8]);
        put_varints(&mut root, [0, 0, 0, 0, chunks]);
        let mut index = envelope(4, 0, &[&root[..], &lists].concat());
        index.extend((index.len() as u32).to_le_bytes());
        objects.push((format!("index/{name}/{:016x}.{era}", u64::MAX - number), index));
    }
    objects.into_iter().chain([(format!("indexes/{name}"), envelope(3, 2, &[]))])
}

fn put_namespace(out: &mut Vec<u8>, name: &str) {
    put_varints(out, [name.len() as u64]);
    out.extend(name.as_bytes());
    out.push(1);
}

fn run_list(name: &str, history: &History, runs: &[Run]) -> Vec<u8> {
    let Some(first) = runs.first() else { return vec![0; 3] };
    let mut out = vec![1];
    put_namespace(&mut out, name);
    put_varints(&mut out, [first.start, runs.len() as u64]);
    for run in runs {
        put_varints(&mut out, [run.end - run.start, 0, run.counters().end - run.counter]);
        let mut previous = 0;
        for counter in run.counters() {
            let entries = run.entries_of(counter);
            let first_page = if entries.start == 0 { 0 } else { run.page_of(entries.start) };
            let (block_bytes, tail_bytes) = run.layer_bytes(entries.end - entries.start);
            put_varints(&mut out, [first_page - previous, 0, 1, counter]);
            out.extend(history.layer_id(counter));
            put_varints(&mut out, [block_bytes + tail_bytes, tail_bytes]);
            // The checksum of the whole layer would cost computing all of it. Only copies and scrubs use it.
            out.extend([0; 4]);
            out.extend(u64::MAX.to_le_bytes());
            previous = first_page;
        }
    }
    out
}
