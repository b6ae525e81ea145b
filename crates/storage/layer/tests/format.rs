//! What is written to a layer is what is read from it, and anything else is noticed.

use std::sync::Arc;

use proptest::prelude::*;
use tidewell_layer::*;
use tidewell_types::{
    Generation, Lsn, Malformed, PAGE_BYTES, PageNo, Record, SyntheticRedo, TimeRun,
};

/// A page, a position, the length of a record, and whether it is a base.
type Shape = (u64, u64, usize, bool);

fn record(number: usize, length: usize) -> Vec<u8> {
    let noise = |at: usize| ((at * at + number).wrapping_mul(2_654_435_761) >> 13) as u8;
    let mut record = (number as u32).to_le_bytes().to_vec();
    record.extend((0..length).map(|at| if number.is_multiple_of(2) { noise(at) } else { 0 }));
    record
}

fn write(id: u8, shapes: &[Shape]) -> (Layer, Table, Vec<u8>) {
    write_dated(id, &[], shapes)
}

fn write_dated(id: u8, times: &[TimeRun], shapes: &[Shape]) -> (Layer, Table, Vec<u8>) {
    let namespace = Namespace { tenant: "t".parse().unwrap(), created: Generation(1) };
    let name = ObjectName { namespace: Arc::new(namespace), generation: Generation(1), counter: 0 };
    let (mut writer, mut file) = (LayerWriter::new(name, LayerId([id; 16])), Vec::new());
    times.iter().for_each(|&run| writer.add_time(run));
    for (number, &(page, lsn, length, is_base)) in shapes.iter().enumerate() {
        let record = record(number, length);
        writer.add(
            Version { page: PageNo(page), lsn: Lsn(lsn), record: Record::Plain(&record) },
            is_base,
        );
        file.extend(writer.take(5000).into_iter().flatten());
    }
    let Finished { layer, table, rest, .. } = writer.finish();
    file.extend(rest);
    (layer, table, file)
}

fn shapes() -> impl Strategy<Value = Vec<Shape>> {
    let page = prop_oneof![0..6u64, Just(u64::MAX)];
    let shape = (page, 1..40u64, prop_oneof![0..200usize, Just(8192)], prop::bool::weighted(0.1));
    prop::collection::vec(shape, 0..200).prop_map(|mut shapes| {
        shapes.sort_by_key(|&(page, lsn, ..)| (page, lsn));
        shapes
    })
}

proptest! {
    #[test]
    fn every_version_comes_back_in_order(shapes in shapes()) {
        let (layer, table, file) = write(1, &shapes);
        assert_eq!(verify(&layer, &file), Ok(()));
        let mut found = Vec::new();
        let decoded = walk(&file, |v| found.push((v.page.0, v.lsn.0, v.record.stored().to_vec())));
        assert_eq!(decoded, Ok(table));
        let written = shapes.iter().enumerate().map(|(n, s)| (s.0, s.1, record(n, s.2)));
        assert_eq!(found, written.collect::<Vec<_>>());
    }

    #[test]
    fn a_chain_has_the_blocks_of_exactly_the_records_since_the_last_base(
        shapes in shapes(), page in 0..7u64, lsn in 0..41u64,
    ) {
        let (layer, table, file) = write(1, &shapes);
        let mut needed: Vec<usize> =
            (0..shapes.len()).filter(|&n| shapes[n].0 == page && shapes[n].1 <= lsn).collect();
        let base = needed.iter().rposition(|&n| shapes[n].3);
        needed.drain(..base.unwrap_or(0));

        let Some(chain) = table.chain(PageNo(page), Lsn(lsn)) else {
            assert!(needed.is_empty());
            return Ok(());
        };
        assert_eq!(chain.base, base.map(|_| Lsn(shapes[needed[0]].1)));
        let mut found = Vec::new();
        for span in chain.blocks.map(|block| table.span(block..block + 1)) {
            let frame = &file[span.start as usize..span.end as usize];
            let (block, mut scratch) = (Block::check(layer.id, span.start, frame).unwrap(), vec![]);
            let (mut versions, before) = (block.versions(&mut scratch).unwrap(), found.len());
            while let Some(version) = versions.try_next().unwrap() {
                let number = version.record.with_plain(|it| *it.first_chunk().unwrap()).unwrap();
let number = u32::from_le_bytes(number) as usize;
                found.extend(needed.contains(&number).then_some(number));
            }
            assert!(found.len() > before, "a block was asked for in vain");
        }
        assert_eq!(found, needed);
    }
}

#[test]
fn every_flipped_bit_and_every_truncation_is_noticed() {
    let times = [1, 2].map(|at| TimeRun { end: Lsn(at), unix_ms: 1000 * at });
    let (_, _, file) =
        write_dated(1, &times, &[(1, 1, 300, false), (1, 2, 8192, true), (2, 2, 20, false)]);
    for at in 0..file.len() {
        assert!(walk(&file[..at], |_| {}).is_err(), "cut at {at}");
        for bit in 0..8 {
            let mut damaged = file.clone();
            damaged[at] ^= 1 << bit;
            assert!(walk(&damaged, |_| {}).is_err(), "bit {bit} of byte {at}");
        }
    }
}

#[test]
fn an_intact_block_is_refused_in_another_layer_or_another_place() {
    let (layer, table, file) = write(1, &[(1, 1, 100, false)]);
    let frame = &file[..table.span(0..1).end as usize];
    assert!(Block::check(layer.id, 0, frame).is_ok());
    assert!(Block::check(layer.id, 4096, frame).is_err());
    assert!(Block::check(LayerId([2; 16]), 0, frame).is_err());
    assert!(verify(&layer, &write(2, &[(1, 1, 100, false)]).2).is_err());
}

/// Each file was written by the last code that made its version. The bases of version 1 are not packed.
#[test]
fn layers_of_versions_1_and_2_are_still_read() {
    let files = [&include_bytes!("version-1.layer")[..], include_bytes!("version-2.layer")];
    for (version, file) in (1..).zip(files) {
        assert_eq!(Footer::decode(file).unwrap().version, version);
        let mut pages = [[0; PAGE_BYTES]; 3];
        let apply = |Version { page, record, .. }: Version| {
            record.apply(&SyntheticRedo, &mut pages[page.0 as usize]).unwrap();
        };
        let table = walk(file, apply).unwrap();
        let mut expected = [[0; PAGE_BYTES], [7; PAGE_BYTES], [0; PAGE_BYTES]];
        expected[1..].iter_mut().for_each(|page| page[3..6].copy_from_slice(b"old"));
        assert!(pages == expected);
        assert_eq!(table.chain(PageNo(1), Lsn(2)).unwrap().base, Some(Lsn(1)));
        walk_times(file, &table, |run| panic!("it lists {run:?}")).unwrap();
    }
}

#[test]
fn a_time_list_comes_back_whole_and_takes_no_room_in_the_table() {
    let time = |at: u64| [at, u64::MAX - at, 0, 1_800_000_000_000][at as usize % 4];
    for shapes in [&[][..], &[(1, 1, 300, false), (2, 2, 8192, true)]] {
        let (plain, plain_table, _) = write(1, shapes);
        for count in [1, 511, 512, 513, 1024, 50_000] {
            let times = (1..=count).map(|at| TimeRun { end: Lsn(at << 40), unix_ms: time(at) });
            let times = Vec::from_iter(times);
            let (layer, table, file) = write_dated(1, &times, shapes);
            assert_eq!(verify(&layer, &file), Ok(()));
            assert_eq!(walk(&file, |_| {}).as_ref(), Ok(&table));
            let mut found = Vec::new();
            walk_times(&file, &table, |run| found.push(run)).unwrap();
            assert!(found == times);
            assert!(layer.tail_bytes <= plain.tail_bytes + 3);
            assert_eq!(table.memory_bytes(), plain_table.memory_bytes());
        }
    }
}

#[test]
fn a_layer_with_range_tombstones_or_logical_sizes_is_refused_as_a_later_format() {
    let (layer, _, file) = write(1, &[(1, 1, 100, false)]);
    let table = layer.tail().start as usize..file.len() - 32;
    for section in [1, 2] {
        let mut file = file.clone();
        let (covered, stored) = file[table.clone()].split_last_chunk_mut().unwrap();
        covered[section] = 1;
        let place = [&layer.id.0[..], &layer.tail().start.to_le_bytes()].concat();
        *stored = (checksum(covered) ^ checksum(&place)).to_le_bytes();
        assert_eq!(walk(&file, |_| {}), Err(Malformed::LATER_FORMAT));
    }
}

#[test]
fn a_base_shares_its_block_with_the_records_that_follow_it_and_with_no_other_page() {
    let shapes = [(1, 1, 50, false), (2, 2, 8192, true), (2, 3, 900, false), (3, 4, 50, false)];
    let (_, table, _) = write(1, &shapes);
    let blocks = [1, 2, 3].map(|page| table.chain(PageNo(page), Lsn(9)).unwrap().blocks);
    assert_eq!(blocks, [0..1, 1..2, 2..3]);
}
