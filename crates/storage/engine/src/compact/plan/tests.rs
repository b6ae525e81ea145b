//! The planner on small scripts, on random stacks of strata, and on months of history.

use std::sync::Arc;

use proptest::prelude::*;
use tidewell_index::LayerMap;
use tidewell_layer::{Layer, LayerId, Namespace, ObjectName, PageMask, Tile};
use tidewell_types::{Generation, PageNo};

use super::*;
use crate::compact::page_history::MAX_PAGE_HISTORY_BYTES;

/// Strata that have sizes and no contents. Each flush covers one position.
#[derive(Default)]
struct Stack {
    strata: Vec<Stratum>,
    horizon: Lsn,
}

fn stratum(start: Lsn, end: Lsn, bytes: u64) -> Stratum {
    let namespace = Namespace { tenant: "a".parse().unwrap(), created: Generation(1) };
    let (generation, counter) = (Generation(1), end.0);
    let object = ObjectName { namespace: namespace.into(), generation, counter };
    let (id, mask) = (LayerId([0; 16]), PageMask(0));
    let layer = Arc::new(Layer {
        object,
        place: None.into(),
        id,
        bytes,
        tail_bytes: 0,
        checksum: 0,
        mask,
        page_runs: Default::default(),
    });
    Stratum::new(start, end, vec![Tile { first_page: PageNo(0), layer }]).unwrap()
}

impl Stack {
    fn tip(&self) -> Lsn {
        self.strata.last().map_or(Lsn(1), Stratum::end)
    }

    fn flush(&mut self, bytes: u64) {
        self.strata.push(stratum(self.tip(), Lsn(self.tip().0 + 1), bytes));
    }

    fn cover(&mut self, bytes: u64) {
        self.strata.push(stratum(self.tip(), self.tip(), bytes));
    }

    /// Where the strata of `plan` are, which must be side by side.
    fn find(&self, plan: &Plan) -> Range<usize> {
        let strata = match plan {
            Plan::Collect(strata) | Plan::Merge(strata) => strata.clone(),
            Plan::Image { .. } => plan.inputs().cloned().collect(),
        };
        let place = |stratum: &Stratum| (stratum.end(), stratum.kind());
        let first = self.strata.partition_point(|other| place(other) < place(&strata[0]));
        assert_eq!(self.strata[first..][..strata.len()], strata);
        first..first + strata.len()
    }

    /// Carries out `plan` for a tenant whose pages take at most `database_bytes`, and returns the
    /// bytes that it wrote. No image layer is shared, which is the worst case.
    fn apply(&mut self, plan: &Plan, database_bytes: u64) -> u64 {
        let at = self.find(plan);
        let read: u64 = plan.inputs().map(Stratum::bytes).sum();
        let (start, end) = (self.strata[at.start].start(), self.strata[at.end - 1].end());
        assert!(plan.inputs().filter(|it| is_delta(it)).count() <= MAX_INPUTS);
        match plan {
            Plan::Collect(_) => {
                self.strata.drain(at);
                assert!(!is_delta(&self.strata[0]) && self.strata[0].end() <= self.horizon);
                0
            }
            Plan::Image { base, .. } => {
                assert!(base.is_some() || at.start == 0);
                assert!(self.strata.get(at.end).is_none_or(is_delta), "it has an image there");
                self.strata.insert(at.end, stratum(end, end, read.min(database_bytes)));
                read.min(database_bytes)
            }
            Plan::Merge(strata) => {
                assert!(is_delta(&strata[0]) && is_delta(&strata[strata.len() - 1]));
                self.strata.splice(at, [stratum(start, end, read)]);
                read
            }
        }
    }

    fn top_depth(&self) -> usize {
        self.strata.iter().rev().take_while(|stratum| is_delta(stratum)).count()
    }
}

/// Each line is a stack, oldest first, with the plan that is expected written around its strata.
/// `5` is a delta of that size, `[5]` an image, `5*3` three deltas and `|` the horizon.
#[track_caller]
fn check(planner: impl Fn(&Stack) -> Option<Plan>, script: &str) {
    for line in script.trim().lines().map(str::trim) {
        let (mut stack, mut verb, mut at) = (Stack::default(), None, 0..0);
        for word in line.replace('(', "( ").replace(')', " )").split_whitespace() {
            match word.split_once('*').unwrap_or((word, "1")) {
                ("|", _) => stack.horizon = stack.tip(),
                (")", _) => at.end = stack.strata.len(),
                (word, _) if word.ends_with('(') => {
                    (verb, at.start) = (Some(word.to_owned()), stack.strata.len());
                }
                (word, _) if word.starts_with('[') => {
                    stack.cover(word.trim_matches(['[', ']']).parse().unwrap());
                }
                (bytes, times) => {
                    (0..times.parse().unwrap()).for_each(|_| stack.flush(bytes.parse().unwrap()));
                }
            }
        }
        let planned = planner(&stack).map(|plan| {
            let verb = match plan {
                Plan::Collect(_) => "collect(",
                Plan::Image { .. } => "image(",
                Plan::Merge(_) => "merge(",
            };
            (verb.to_owned(), stack.find(&plan))
        });
        assert_eq!(planned, verb.map(|verb| (verb, at)), "{line}");
    }
}

const fn at_depth(depth: usize) -> Demand {
    Demand { depth, wants_images: false, excess_reads: 0, shared_bytes: 0, tails_start: None }
}

const SHALLOW: Demand = at_depth(LEAST_INPUTS);
/// The middle of the default range.
const USUAL: Demand = at_depth(16);

/// With layers of 800 bytes, a file is small below 100, and an interval below 400 or its images.
fn routine(stack: &Stack) -> Option<Plan> {
    plan(stack.strata.iter(), stack.horizon, 800, SHALLOW)
}

#[test]
fn one_collection_of_wide_strata_ends_at_the_first_image_after_some_thousand_layers() {
    let mut stack = Stack::default();
    for _ in 0..20 {
        stack.flush(500);
        stack.cover(900);
    }
    for stratum in &mut stack.strata {
        let tile = |page| Tile { first_page: PageNo(page), ..stratum.tiles()[0].clone() };
        let tiles = (0..1000).map(tile).collect();
        *stratum = Stratum::new(stratum.start(), stratum.end(), tiles).unwrap();
    }
    stack.horizon = stack.tip();
    assert_eq!(stack.find(&routine(&stack).unwrap()), 0..5);
}

#[test]
fn only_what_lies_under_an_image_at_or_below_the_horizon_is_collected() {
    check(
        routine,
        "collect(500) [900] | 500
         collect([900] 500 [900] 500) [900] 500 | 500 [900]
         [900] 500 | 500 [900]
         | 500 [900]
         collect(500) [9] | 500*6",
    );
}

#[test]
fn a_deep_top_gets_images_if_they_are_cheap_and_a_merge_if_not() {
    check(
        routine,
        "[60] 5*5
         image(5*6)
         image([60] 5*6)
         [61] merge(5*6)
         [9000] 900 merge(5*6)
         [9000] 900 5*5
         [9000] merge(30 30 5*6)
         image([60] 5*128) 5*2
         [9000] 5*2 merge(5*128)",
    );
}

#[test]
fn a_top_that_is_not_deep_gets_images_only_once_they_pay() {
    let check = |demand, script: &str| {
        let planner = |stack: &Stack| plan(stack.strata.iter(), stack.horizon, 800, demand);
        check(planner, &script.replace('M', "000000"));
    };
    check(
        USUAL,
        "[9M] 2M*15 \n image([9M] 3M*11) \n [9M] 90M*5 \n [900] 5*15 \n [900] merge(5*16)",
    );
    check(Demand { wants_images: true, ..USUAL }, "image([900M] 5) \n [900M]");
    // These reads have cost as much as 33 MB of compaction.
    let read = Demand { excess_reads: 2000, ..USUAL };
    check(read, "image([15M] 1M) \n [16M] 1M \n [900M] merge(2M*7) \n [900M] 2M*8");
    check(Demand { shared_bytes: 885_000_000, ..read }, "image([900M] 1M) \n [901M] 1M");
}

#[test]
fn a_top_that_has_fallen_behind_gets_images_rather_than_a_merge_of_a_third_of_their_size() {
    check(
        routine,
        "image([180] 5*12)
         [181] merge(5*12)
         [150] merge(5*11)",
    );
}

#[test]
fn a_very_deep_top_is_merged_where_that_is_cheapest_even_if_no_sizes_are_similar() {
    check(
        routine,
        "[9000] 1*5 30 1*5 20 1*5 400 1*5
         [9000] 1*5 30 merge(1*5 20) 1*5 400 1*5 30",
    );
}

#[test]
fn expired_deltas_are_folded_once_that_frees_more_than_it_writes() {
    check(
        routine,
        "[500] 999 | 500
         image([500] 500 500) | 500
         image(500) | 500
         [500] 249 |
         image([500] 250) |",
    );
}

#[test]
fn small_files_under_the_newest_image_are_merged_but_not_where_the_horizon_has_reached() {
    check(
        routine,
        "[900] merge(5 5) [900]
         [900] 5 5 500 merge(5 99) 100 5 [900]
         [900] 5 | 5 [900]
         [900] merge(5 [900] 5 [900] 5 [900] 5 [900] 5 [900] 5) [900]
         [900] 5 [900] 5 [900] 5 [900] 5 [900] 5 [900]
         [300] 5 [300] 5 [300] 5 [300] 400 [300] 5 [300] 5 [300] 5 [300]",
    );
}

#[test]
fn files_that_cost_more_than_a_job_are_merged_only_if_they_will_last() {
    check(
        |stack| plan(stack.strata.iter(), stack.horizon, LAYER_BYTES, USUAL),
        &"[90M] | 50M*29 [90M] 2M 2M [90M]
          [90M] | 50M*30 [90M] merge(2M 2M) [90M]
          [90M] | 50M*29 [90M] merge(1M 1M) [90M]"
            .replace('M', "000000"),
    );
}

#[test]
fn files_that_cost_more_than_a_job_wait_for_the_merge_of_their_small_intervals() {
    let expand = |script: &str| script.replace('I', "2M 2M [1M]").replace('M', "000000");
    check(
        |stack| plan(stack.strata.iter(), stack.horizon, LAYER_BYTES, USUAL),
        &expand(
            "I I I I I
             merge(I I I I I 2M 2M) [1M]
             I I merge(1M 1M) [1M]
             I merge(2M 2M) [1M] 50M [1M]
             merge(2M 2M) [1M] I I 30M [1M] I I I",
        ),
    );
    check(
        |stack| plan_thorough(stack.strata.iter(), stack.horizon, stack.tip(), LAYER_BYTES),
        &expand("I merge(2M 2M) [1M]"),
    );
}

#[test]
fn old_images_that_outweigh_their_deltas_are_merged_away() {
    check(
        routine,
        "[900] merge(899 [900] 500 [900] 500 [900] 500 [900] 500 [900] 500) [900] 500 [900]
         [900] 900 [900] 500 [900] 500 [900] 500 [900] 500 [900] 500 [900] 500 [900]",
    );
}

#[test]
fn a_merge_across_intervals_reads_no_more_strata_than_any_other_job() {
    let mut stack = Stack::default();
    for _ in 0..80 {
        (0..3).for_each(|_| stack.flush(100));
        stack.cover(900);
    }
    assert!(routine(&stack).unwrap().inputs().count() <= MAX_INPUTS);
}

#[test]
fn a_thorough_compaction_collects_then_folds_then_covers_its_tip_and_nothing_above() {
    check(
        |stack| plan_thorough(stack.strata.iter(), stack.horizon, Lsn(4), 0),
        "collect(5) [900] | 5 5
         image([900] 5) | 5 5
         [900] 5 image([900] 5 5) 5 5
         [900] 5 5 5 [900] 5*9",
    );
}

#[test]
fn a_thorough_compaction_merges_small_deltas_last_and_only_under_an_image() {
    check(
        |stack| plan_thorough(stack.strata.iter(), stack.horizon, Lsn(4), 1000),
        "collect(5) [900] | 5 5 [900]
         [900] 5 5 image([900] 5) 5 5
         [900] merge(5 5 5) [900] 5*9
         [900] 500 500 500 [900] 5*9",
    );
}

#[test]
fn a_merge_beside_a_long_job_leaves_that_jobs_inputs_alone() {
    check(
        |stack| plan_above(stack.strata.iter(), Lsn(13), u64::MAX, SHALLOW),
        "[9] 5*12 5*11
         [9] 5*12 merge(5*12)
         [9] 5*12 [9] merge(5*24)",
    );
}

#[test]
fn a_merge_beside_a_job_keeps_to_its_size_and_is_less_choosy_when_very_many_deltas_lie_above_it() {
    check(
        |stack| plan_above(stack.strata.iter(), Lsn(13), 100, SHALLOW),
        "[9] 5*12 20*12
         [9] 5*12 merge(5*20)
         [9] 5*12 merge(10*6) 10*18",
    );
}

#[test]
fn no_merge_gives_one_page_more_history_than_an_upload_can_carry() {
    let script = "[9000G] merge(5G*6)
                  [9000G] 14G*23
                  image([9000G] 14G*24)
                  [9000G] 14G [9000G] 14G [9000G] 14G [9000G] 14G [9000G] 14G [9000G] 14G [9000G]";
    let of_one_page = |stratum: &Stratum| {
        let mask = PageMask(1 << 7);
        let layer = Arc::new(Layer { mask, ..Layer::clone(&stratum.tiles()[0].layer) });
        let tiles = vec![Tile { first_page: PageNo(0), layer }];
        Stratum::new(stratum.start(), stratum.end(), tiles).unwrap()
    };
    let unmasked = |it: &Stratum| stratum(it.start(), it.end(), it.bytes());
    let planner = |stack: &Stack| {
        let strata = Vec::from_iter(stack.strata.iter().map(of_one_page));
        Some(match plan(strata.iter(), stack.horizon, 800, SHALLOW)? {
            Plan::Merge(strata) => Plan::Merge(strata.iter().map(unmasked).collect()),
            Plan::Image { base, deltas } => Plan::Image {
                base: base.as_ref().map(unmasked),
                deltas: deltas.iter().map(unmasked).collect(),
            },
            collect => collect,
        })
    };
    check(planner, &script.replace('G', "000000000"));
}

/// Images would need the damaged stratum, and a merge of six would be too large for one upload.
#[test]
fn a_huge_history_of_one_page_above_damage_is_compacted() {
    let (mut stack, mask) = (Stack::default(), PageMask(1 << 7));
    (0..61).for_each(|_| stack.flush(14_000_000_000));
    let of_one_page = |stratum: &Stratum| {
        let layer = Arc::new(Layer { mask, ..Layer::clone(&stratum.tiles()[0].layer) });
        let tiles = vec![Tile { first_page: PageNo(0), layer }];
        Stratum::new(stratum.start(), stratum.end(), tiles).unwrap()
    };
    let strata = Vec::from_iter(stack.strata.iter().map(of_one_page));
    let plan = plan_around(strata.iter(), Lsn(0), 800, USUAL, Place::of(&strata[0]));
    assert!(plan.is_some(), "the tenant stays held");
}

#[test]
fn no_history_of_one_page_above_damage_leaves_a_debt_that_no_job_can_pay() {
    for seed in 0..50 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (least_gb, spread_gb) = (random.u64(..17), random.u64(1..16));
        let of_one_page = |start, end, bytes| {
            let layer = Layer::clone(&stratum(start, end, bytes).tiles()[0].layer);
            let layer = Arc::new(Layer { mask: PageMask(1 << 7), bytes, ..layer });
            Stratum::new(start, end, vec![Tile { first_page: PageNo(0), layer }]).unwrap()
        };
        let mut strata = vec![of_one_page(Lsn(0), Lsn(1), 1)];
        let damaged = Place::of(&strata[0]);
        for end in 2..400 {
            let large = (least_gb + random.u64(..spread_gb)) << 30;
            let bytes = 1000 + if random.u8(..4) == 0 { 0 } else { large };
            strata.push(of_one_page(Lsn(end - 1), Lsn(end), bytes));
            while let Some(plan) = plan_around(strata.iter(), Lsn(0), 800, USUAL, damaged) {
                let Plan::Merge(inputs) = &plan else { panic!("{plan:?} needs the damage") };
                assert!(inputs.len() > 1 && plan.input_bytes() <= MAX_PAGE_HISTORY_BYTES);
                let first = strata.iter().position(|it| *it == inputs[0]).unwrap();
                let (start, end) = (inputs[0].start(), inputs[inputs.len() - 1].end());
                let merged = of_one_page(start, end, plan.input_bytes());
                strata.splice(first..first + inputs.len(), [merged]);
            }
            assert!(above_damage(strata.iter(), Some(damaged)).count() < MAX_DEPTH, "seed {seed}");
        }
    }
}

/// Some stacks have many short intervals and some a few long ones, of like sizes or of wild ones.
fn random_stack(seed: u64) -> Stack {
    let (mut stack, mut random) = (Stack::default(), fastrand::Rng::with_seed(seed));
    let (longest, widest_shift) = (1 << random.u32(..9), random.u32(..24));
    for _ in 0..random.usize(1..=600 / longest) {
        stack.cover(random.u64(1..16) << random.u32(..32));
        for _ in 0..random.usize(1..=longest) {
            stack.flush(random.u64(1..16) << random.u32(..=widest_shift));
        }
    }
    let highest_horizon = random.u64(1..=stack.tip().0);
    stack.horizon = Lsn(random.u64(1..=highest_horizon));
    stack
}

/// Carries out plans until there is none, which must take no more jobs than about one a stratum.
fn exhaust(stack: &mut Stack, planner: impl Fn(&Stack) -> Option<Plan>) {
    let (tip, most_jobs) = (stack.tip(), stack.strata.len() + 2);
    for _ in 0..=most_jobs {
        let Some(plan) = planner(stack) else { return };
        stack.apply(&plan, 1 << 24);
        assert_eq!(stack.tip(), tip);
        LayerMap::from_strata(stack.strata.clone()).unwrap();
    }
    panic!("planning does not end");
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn planning_always_ends_with_a_shallow_top(seed: u64, layer_shift in 0..32u32) {
        let mut stack = random_stack(seed);
        exhaust(&mut stack, |stack| plan(stack.strata.iter(), stack.horizon, 1 << layer_shift, USUAL));
        prop_assert!(stack.top_depth() < MAX_DEPTH);
    }

    #[test]
    fn thorough_planning_always_ends_with_images_at_the_tip_and_nothing_expired(
        seed: u64,
        layer_shift in 0..32u32,
    ) {
        let mut stack = random_stack(seed);
        exhaust(&mut stack, |stack| {
            plan_thorough(stack.strata.iter(), stack.horizon, stack.tip(), 1 << layer_shift)
        });
        prop_assert_eq!(stack.top_depth(), 0);
        prop_assert!(stack.strata[1..].iter().all(|stratum| stratum.end() > stack.horizon));
    }
}

const LAYER_BYTES: u64 = 64 << 20;
const DAY: u64 = 24 * 60 * 60;

/// The worst that was seen in a history.
#[derive(Debug, Default)]
struct Costs {
    /// Deltas that a read at the tip may have to look at.
    tip_depth: usize,
    /// The same at any retained position.
    depth: usize,
    files: u64,
    /// Bytes written for each byte flushed, the flush included.
    writes: f64,
    /// Bytes kept for each byte of the pages and of the retained log.
    space: f64,
}

/// Sixty days of flushes of about `flush_bytes`, with thirty retained.
fn live(database_bytes: u64, flush_bytes: u64, flush_seconds: u64) -> Costs {
    let (mut stack, mut costs) = (Stack::default(), Costs::default());
    let (mut random, mut flushed, mut written) = (fastrand::Rng::with_seed(1), 0, 0);
    let retained = 30 * DAY / flush_seconds;
    stack.cover(database_bytes);
    for flush in 0..2 * retained {
        let bytes = random.u64(flush_bytes / 2..=flush_bytes * 3 / 2);
        stack.flush(bytes);
        flushed += bytes;
        stack.horizon = Lsn(stack.tip().0.saturating_sub(retained).max(1));
        let mut jobs = 0;
        while let Some(plan) = plan(stack.strata.iter(), stack.horizon, LAYER_BYTES, USUAL) {
            written += stack.apply(&plan, database_bytes);
            jobs += 1;
            assert!(jobs <= 64, "planning does not end");
        }
        costs.tip_depth = costs.tip_depth.max(stack.top_depth());
        if flush % 101 == 0 {
            let depths = stack.strata.split(|stratum| !is_delta(stratum)).map(<[_]>::len);
            costs.depth = depths.fold(costs.depth, usize::max);
            let sizes = || stack.strata.iter().map(Stratum::bytes);
            costs.files = costs.files.max(sizes().map(|it| it.div_ceil(LAYER_BYTES)).sum());
            let needed = database_bytes + retained * flush_bytes;
            costs.space = costs.space.max(sizes().sum::<u64>() as f64 / needed as f64);
        }
    }
    costs.writes = (flushed + written) as f64 / flushed as f64;
    costs
}

#[track_caller]
fn assert_within(costs: Costs, bounds: Costs) {
    println!("{costs:.1?}");
    let within = costs.tip_depth <= bounds.tip_depth
        && costs.depth <= bounds.depth
        && costs.files <= bounds.files
        && costs.writes <= bounds.writes
        && costs.space <= bounds.space;
    assert!(within, "{costs:.1?} is not within {bounds:?}");
}

#[test]
fn a_small_tenant_that_trickles_stays_cheap() {
    let bounds = Costs { tip_depth: 18, depth: 18, files: 40, writes: 12.0, space: 2.5 };
    assert_within(live(8 << 20, 2 << 10, 45), bounds);
}

#[test]
fn a_large_tenant_that_trickles_stays_cheap() {
    let bounds = Costs { tip_depth: 23, depth: 23, files: 850, writes: 10.0, space: 1.1 };
    assert_within(live(50 << 30, 2 << 10, 45), bounds);
}

#[test]
fn an_average_tenant_stays_cheap() {
    let bounds = Costs { tip_depth: 18, depth: 18, files: 1300, writes: 8.0, space: 1.6 };
    assert_within(live(1 << 30, 850 << 10, 45), bounds);
}

#[test]
fn a_small_tenant_that_is_rewritten_all_the_time_stays_cheap() {
    let bounds = Costs { tip_depth: 15, depth: 15, files: 2200, writes: 4.0, space: 1.3 };
    assert_within(live(8 << 20, 850 << 10, 45), bounds);
}

#[test]
fn a_small_tenant_that_is_very_busy_stays_cheap() {
    let bounds = Costs { tip_depth: 15, depth: 15, files: 5500, writes: 2.5, space: 1.3 };
    assert_within(live(1 << 20, 2 << 20, 45), bounds);
}

#[test]
fn a_huge_tenant_stays_cheap() {
    let bounds = Costs { tip_depth: 20, depth: 20, files: 330_000, writes: 10.0, space: 2.2 };
    assert_within(live(1 << 40, LAYER_BYTES, 20), bounds);
}
