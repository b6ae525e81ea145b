//! Compares the packed table with a plain list of runs.

use proptest::prelude::*;

use super::*;

/// A number of any magnitude, with both extremes.
fn number() -> impl Strategy<Value = u64> {
    prop_oneof![
        8 => (any::<u64>(), 0..64u32).prop_map(|(number, shift)| number >> shift),
        1 => 0..3u64,
        1 => u64::MAX - 2..=u64::MAX,
    ]
}

/// Runs in order. Pages are dense or sparse, and hot pages cover several groups.
fn runs() -> impl Strategy<Value = Vec<Run>> {
    let ranges = (number(), number(), number(), number(), number());
    (ranges, 0..400usize, any::<u64>()).prop_map(|(ranges, count, seed)| {
        let (least_page, pages, least_lsn, lsns, records) = ranges;
        let mut rng = fastrand::Rng::with_seed(seed);
        let [hot, bases, opens] = [(); 3].map(|()| [0.0, 0.01, 0.5, 1.0][rng.usize(..4)]);
        let run = |_| Run {
            page: PageNo(match rng.f64() < hot {
                true => least_page.saturating_add(pages / 2),
                false => least_page.saturating_add(rng.u64(..=pages)),
            }),
            first_lsn: Lsn(least_lsn.saturating_add(rng.u64(..=lsns))),
            records: rng.u16(..=records as u16),
            is_base: rng.f64() < bases,
            opens_block: rng.f64() < opens,
        };
        let mut runs: Vec<_> = (0..count).map(run).collect();
        runs.sort_by_key(|run| (run.page, run.first_lsn));
        runs.iter_mut().take(1).for_each(|run| run.opens_block = true);
        runs
    })
}

/// The block of each run.
fn blocks(runs: &[Run]) -> Vec<u32> {
    (1..=runs.len())
        .map(|end| runs[1..end].iter().filter(|run| run.opens_block).count() as u32)
        .collect()
}

/// Stores `runs` as `docs/formats.md` says, with blocks that end at `ends`, and reads them back.
fn parse(runs: &[Run], ends: &[u64]) -> Table {
    let mut fields = vec![ends.len() as u64, runs.len() as u64];
    fields.extend(ends.iter().zip([0].iter().chain(ends)).map(|(end, start)| end - start));
    let mut page = 0;
    for run in runs {
        let flags = 2 * u64::from(run.opens_block) + u64::from(run.is_base);
        fields.extend([run.page.0 - page, run.first_lsn.0, 4 * u64::from(run.records) + flags]);
        page = run.page.0;
    }
    let mut stored = Vec::new();
    fields.into_iter().for_each(|field| put_varint(&mut stored, field));
    Table::parse(Cursor::new(&stored), 0).unwrap()
}

fn parse_runs(runs: &[Run]) -> Table {
    parse(runs, &vec![0; runs.iter().filter(|run| run.opens_block).count()])
}

fn plain_chain(runs: &[Run], blocks: &[u32], page: PageNo, lsn: Lsn) -> Option<Chain> {
    let mut chain: Vec<_> = runs
        .iter()
        .zip(blocks)
        .filter(|(run, _)| run.page == page && run.first_lsn <= lsn)
        .collect();
    chain.drain(..chain.iter().rposition(|(run, _)| run.is_base).unwrap_or(0));
    let (&(oldest, &first), &(_, &last)) = (chain.first()?, chain.last()?);
    Some(Chain {
        blocks: first..last + 1,
        base: oldest.is_base.then_some(oldest.first_lsn),
        records: chain.iter().map(|(run, _)| u32::from(run.records)).sum(),
    })
}

fn around(number: u64) -> [u64; 3] {
    [number.wrapping_sub(1), number, number.wrapping_add(1)]
}

proptest! {
    #[test]
    fn every_chain_is_the_one_in_a_plain_list(runs in runs()) {
        let (table, blocks) = (parse_runs(&runs), blocks(&runs));
        let keys = runs.iter().map(|run| (run.page.0, run.first_lsn.0));
        for (page, lsn) in keys.chain([(0, 0), (u64::MAX, u64::MAX)]) {
            let at_the_tip = around(page).map(|page| (page, u64::MAX));
            for (page, lsn) in around(lsn).map(|lsn| (page, lsn)).into_iter().chain(at_the_tip) {
                let (page, lsn) = (PageNo(page), Lsn(lsn));
                prop_assert_eq!(table.chain(page, lsn), plain_chain(&runs, &blocks, page, lsn));
            }
        }
    }

    #[test]
    fn pages_and_their_blocks_are_those_of_a_plain_list(runs in runs(), seed: u64) {
        let (table, blocks) = (parse_runs(&runs), blocks(&runs));
        let mut pages: Vec<_> = runs.iter().map(|run| run.page).collect();
        pages.dedup();
        prop_assert_eq!(&table.pages().collect::<Vec<_>>(), &pages);
        prop_assert_eq!(table.runs(), runs.len());

        let bounds: Vec<_> =
            pages.iter().flat_map(|it| around(it.0)).chain([0, u64::MAX]).collect();
        let mut rng = fastrand::Rng::with_seed(seed);
        for _ in 0..100 {
            let [first, last] = [(); 2].map(|()| PageNo(bounds[rng.usize(..bounds.len())]));
            let within = |run: &Run| (first..=last).contains(&run.page);
            let found = runs.iter().position(within).zip(runs.iter().rposition(within));
            let expected = found.map_or(0..0, |(first, last)| blocks[first]..blocks[last] + 1);
            prop_assert_eq!(table.blocks_of(first..=last), expected);
        }
    }

    #[test]
    fn every_block_ends_where_it_was_said_to(
        mut ends in prop::collection::vec(number(), 0..200),
        shift in prop_oneof![Just(0), 0..64u32],
    ) {
        ends.sort_unstable();
        ends.iter_mut().for_each(|end| *end >>= shift);
        let (page, first_lsn) = (PageNo(0), Lsn(0));
        let run = Run { page, first_lsn, records: 1, is_base: true, opens_block: true };
        let table = parse(&vec![run; ends.len()], &ends);
        prop_assert_eq!(table.blocks() as usize, ends.len());
        for (block, (&start, &end)) in (0..).zip([0].iter().chain(&ends).zip(&ends)) {
            prop_assert_eq!(table.span(block..block + 1), start..end);
        }
    }

    /// The stored form cannot put pages out of order, but a forged one can do so with positions.
    #[test]
    fn positions_out_of_order_give_only_blocks_that_exist(mut runs in runs(), seed: u64) {
        let mut lsns: Vec<_> = runs.iter().map(|run| run.first_lsn).collect();
        fastrand::Rng::with_seed(seed).shuffle(&mut lsns);
        runs.iter_mut().zip(lsns).for_each(|(run, lsn)| run.first_lsn = lsn);
        let table = parse_runs(&runs);
        for chain in runs.iter().filter_map(|run| table.chain(run.page, run.first_lsn)) {
            prop_assert!(!chain.blocks.is_empty() && chain.blocks.end <= table.blocks());
        }
    }
}

#[test]
fn the_index_of_an_image_layer_stays_within_its_budget() {
    // 9 bytes a page is 4 GB for 2 TB of images at 4,500 bytes each.
    for (lsn_range, most_bytes_per_page) in [(1, 4), (1 << 40, 9)] {
        let (mut builder, mut end) = (TableBuilder::default(), 0);
        let mut rng = fastrand::Rng::with_seed(1);
        for page in 0..15_000 {
            builder.note_version(PageNo(page), Lsn((1 << 50) + rng.u64(..lsn_range)), true);
            end += rng.u64(3500..5500);
            builder.note_block_end(end);
        }
        let (table, _) = builder.finish(LayerId([1; 16]));
        assert!(table.memory_bytes() <= 15_000 * most_bytes_per_page, "{}", table.memory_bytes());
    }
}
