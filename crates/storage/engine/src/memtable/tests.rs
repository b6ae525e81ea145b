use foldhash::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tidewell_layer::Version;

use super::*;

fn layer() -> Memtable {
    Memtable::new(Lsn(0), CarryOver::default(), &ChunkPool::default(), &Meter::default())
}

/// Most pages have a few versions, and some have thousands.
fn page_at(lsn: u64) -> PageNo {
    let mut random = fastrand::Rng::with_seed(lsn);
    PageNo(random.u64(..) >> random.u32(49..64) << 20)
}

/// Of every length that the log allows, and the long ones noise or nearly all zeros.
fn record_at(lsn: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(!lsn);
    let longest = if lsn.is_multiple_of(97) { u16::MAX.into() } else { 40 };
    let mut record = vec![0; if lsn == 97 { longest } else { random.usize(..=longest) }];
    let noisy = if lsn.is_multiple_of(2) { record.len().min(50) } else { record.len() };
    random.fill(&mut record[..noisy]);
    record
}

fn is_base_at(lsn: u64) -> bool {
    lsn.is_multiple_of(301)
}

fn insert(layer: &Memtable, lsns: std::ops::RangeInclusive<u64>) {
    let mut batch = ParsedBatch::default();
    lsns.for_each(|lsn| batch.push(page_at(lsn), Lsn(lsn), &record_at(lsn), is_base_at(lsn)));
    layer.insert(&batch);
}

fn segments_of(history: VersionList) -> Vec<VersionList> {
    let lists = std::iter::successors(Some(history), |list| Some(list.older()));
    lists.take_while(|list| !list.is_empty()).collect()
}

#[test]
fn a_reader_beside_the_writer_finds_exactly_the_chain_that_was_published() {
    const LAST: u64 = 60_000;
    let mut by_page: HashMap<_, Vec<u64>> = HashMap::default();
    (1..=LAST).for_each(|lsn| by_page.entry(page_at(lsn)).or_default().push(lsn));
    let (layer, published) = (layer(), AtomicU64::new(0));
    let check = |random: &mut fastrand::Rng, tip: u64| {
        let lsn = if random.bool() { tip } else { random.u64(..=tip) };
        let (page, after) = (page_at(random.u64(1..=LAST)), random.u64(..=lsn));
        let all: Vec<_> = by_page[&page].iter().filter(|&&it| after < it && it <= lsn).collect();
        let base = all.iter().rposition(|&&it| is_base_at(it));
        let mut expected = all[base.unwrap_or(0)..].iter();
        if let Some(chain) = layer.chain(page, Lsn(after), Lsn(lsn)) {
            assert_eq!(chain.has_base, base.is_some());
            let is_right = |found: Version| {
                let is_next = expected.next() == Some(&&found.lsn.0);
                if is_next && found.record.with_plain(|it| it == record_at(found.lsn.0)) == Ok(true)
                {
                    Ok(())
                } else {
                    Err(found.lsn)
                }
            };
            layer.visit(page, &chain.versions, is_right).unwrap();
        }
        assert_eq!(expected.next(), None);
    };
    std::thread::scope(|scope| {
        for seed in 0..3 {
            let (mut random, published, check) =
                (fastrand::Rng::with_seed(seed), &published, &check);
            scope.spawn(move || {
                while published.load(SeqCst) < LAST {
                    check(&mut random, published.load(SeqCst));
                }
                (0..500).for_each(|_| check(&mut random, LAST));
            });
        }
        for end in (50..=LAST).step_by(50) {
            insert(&layer, end - 49..=end);
            published.store(end, SeqCst);
        }
    });
    assert_eq!(layer.page_count(), by_page.len() as u64);
    let mut sorted = futures::executor::block_on(layer.pages());
    for (page, history) in std::iter::from_fn(|| sorted.next_batch()).flatten() {
        let mut lsns = Vec::new();
        for list in segments_of(history).into_iter().rev() {
            layer.visit_segment(page, list, |version, _, _| lsns.push(version.lsn.0));
        }
        assert_eq!(lsns, by_page[&page]);
    }
}

#[test]
fn a_cut_stands_for_every_version_up_to_its_position_and_no_other() {
    let (layer, mut batch) = (layer(), ParsedBatch::default());
    (0..230).for_each(|at| batch.push(PageNo(0), Lsn(1 + at / 3), &[at as u8], false));
    assert_eq!(layer.insert(&batch), [(PageNo(0), Lsn(38)), (PageNo(0), Lsn(75))]);
    layer.cut(PageNo(0), Lsn(38), &[255]);
    let records = |after, lsn| {
        let (chain, mut all) = (layer.chain(PageNo(0), Lsn(after), Lsn(lsn)).unwrap(), Vec::new());
        let add = |version: Version| version.record.with_plain(|it| all.extend_from_slice(it));
        layer.visit(PageNo(0), &chain.versions, add).unwrap();
        all
    };
    assert_eq!((records(0, 39), records(36, 37)), (vec![255, 114, 115, 116], vec![108, 109, 110]));
}

/// A copy that missed the cut would give its place to the next record, under the eyes of its readers.
#[tokio::test]
async fn a_cut_that_is_made_while_the_directory_is_copied_is_not_written_over() {
    const PAGES: u64 = 3 * ENTRIES_PER_SLICE as u64;
    for slices in 1.. {
        let (layer, mut batch) = (layer(), ParsedBatch::default());
        (100..PAGES).for_each(|page| batch.push(PageNo(page), Lsn(1), &[1], false));
        (0..100 * u64::from(LONG_CHAIN))
            .for_each(|at| batch.push(PageNo(at % 100), Lsn(1), &[1], false));
        let cuts = layer.insert(&batch);
        assert_eq!(cuts.len(), 100);
        let mut copy = Box::pin(layer.reserve_pages(PAGES as usize));
        for _ in 0..slices {
            if futures::poll!(&mut copy).is_ready() {
                return assert!(slices > 3);
            }
        }
        cuts.iter().for_each(|&(page, lsn)| layer.cut(page, lsn, &[255]));
        let seen = Vec::from_iter(cuts.iter().map(|&(page, _)| layer.history(page)));
        copy.await;
        batch.clear();
        cuts.iter().for_each(|&(page, _)| batch.push(page, Lsn(2), &[2], false));
        layer.insert(&batch);
        for (&(page, lsn), seen) in cuts.iter().zip(seen) {
            for history in [layer.history(page), seen] {
                let chain = layer.short_chain_in(history, Lsn(0), lsn).ok().flatten().unwrap();
                assert!(chain.has_base && chain.versions.len() == 1, "after {slices} slices");
            }
        }
    }
}

#[tokio::test]
async fn a_memtable_that_is_flushed_while_its_directory_is_copied_leaves_no_charge() {
    let (layer, [open, flushed]) = (layer(), <[Meter; 2]>::default());
    layer.charge_to(&open);
    let mut copy = Box::pin(layer.reserve_pages(2 * ENTRIES_PER_SLICE));
    assert!(futures::poll!(&mut copy).is_pending());
    layer.charge_to(&flushed);
    copy.await;
    assert_eq!([open.bytes(), flushed.bytes()], [0, layer.memory_bytes()]);
    drop(layer);
    assert_eq!(flushed.bytes(), 0);
}

#[test]
fn finding_a_position_among_a_million_versions_of_a_page_takes_under_fifty_steps() {
    const LAST: u64 = 1 << 20;
    let (layer, mut batch) = (layer(), ParsedBatch::default());
    (1..=LAST).for_each(|lsn| batch.push(PageNo(0), Lsn(lsn), &[], false));
    layer.insert(&batch);
    let history = layer.history(PageNo(0));
    for lsn in (0..=LAST).step_by(251).chain(0..1000).map(Lsn) {
        let steps = std::iter::successors(Some(history), |it| it.step_toward(Lsn(0), lsn)).count();
        assert!(steps < 50, "{steps} steps to {lsn}");
        let found = layer.chain(PageNo(0), Lsn(lsn.0.saturating_sub(1)), lsn);
        assert_eq!(found.map_or(Lsn(0), |chain| chain.versions[0].lsn), lsn);
    }
}

#[test]
fn a_hot_pages_cuts_are_compressed_only_while_that_saves_a_quarter() {
    for (text_bytes, expected) in [(4000, [true, true, true]), (1500, [true, false, false])] {
        // The noise has few byte values, so that it is not told from text at a glance.
        let mut random = fastrand::Rng::with_seed(1);
        let mut base = Vec::from_iter((0..8192).map(|_| random.u8(1..100)));
        base[..text_bytes].fill(b'a');
        let (layer, mut batch) = (layer(), ParsedBatch::default());
        (1..=3 * u64::from(LONG_CHAIN))
            .for_each(|lsn| batch.push(PageNo(0), Lsn(lsn), &[1], false));
        let is_compressed = layer.insert(&batch).into_iter().map(|(page, lsn)| {
            layer.cut(page, lsn, &base);
            let slot = layer.chain(page, Lsn(0), lsn).unwrap().versions[0];
            assert_eq!(slot.with(|record| record.with_plain(|plain| plain == base)), Ok(true));
            slot.stored.len() < base.len()
        });
        assert!(is_compressed.eq(expected));
    }
}

#[test]
fn positions_far_above_the_start_come_back() {
    let lsns = [1, u32::MAX.into(), 1 << 32, 1 << 48, u64::MAX - 1, u64::MAX].map(Lsn);
    for length in [0, 30, 3000] {
        let (layer, mut batch) = (layer(), ParsedBatch::default());
        lsns.iter().for_each(|&lsn| batch.push(PageNo(0), lsn, &vec![7; length], false));
        layer.insert(&batch);
        let chain = layer.chain(PageNo(0), Lsn(0), Lsn(u64::MAX)).unwrap();
        assert!(chain.versions.iter().map(|slot| slot.lsn).eq(lsns));
        let is_right = |slot: &Slot| slot.with(|record| record.stored() == vec![7; length]);
        assert!(chain.versions.iter().all(is_right));
    }
}

#[test]
fn records_take_no_more_than_was_reserved_for_them() {
    const RECORDS: u64 = 20_000;
    let mut noise = [0; 9000];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    for length in [0, 3, 11, 62, 130, 700, 1023, 1024, 8193] {
        for per_page in [1, 2, 3, 5, 8, 12, 18, 27, 290, 1000] {
            let (layer, mut batch) = (layer(), ParsedBatch::default());
            let records = RECORDS / (1 + length as u64 / 500);
            futures::executor::block_on(layer.reserve_pages((records / per_page) as usize));
            (1..=records).for_each(|lsn| {
                batch.push(PageNo(lsn % (records / per_page)), Lsn(lsn), &noise[..length], false)
            });
            layer.insert(&batch);
            let (taken, reserved) = (layer.memory_bytes(), records * most_bytes_for_record(length));
            // The newest chunk is not full.
            assert!(taken <= reserved + (64 << 10), "{length}, {per_page}: {taken} > {reserved}");
        }
    }
}
