//! Random operations under many configurations. Every read must agree with the model.

use std::time::Duration;

use fastrand::Rng;
use proptest::prelude::*;
use proptest::test_runner::{Config, TestRunner};
use tidewell_index::testing::Faults;
use tidewell_types::{
    Change, ErrorCode, LogStretch, Lsn, PageNo, Retention, TenantSettings, Unlisted,
};
use tokio::time::sleep;

use crate::checked::{Checked, READ_TRIES, WAIT};
use crate::model::{Changes, any_change, delta};
use crate::server::{Server, Setup, simulate};

/// Histories for each configuration, unless `PROPTEST_CASES` asks for more.
const CASES: u32 = 12;

/// Pages that share a bit of a layer's mask, and pages at the ends of the range.
const SPARSE: [u64; 10] =
    [0, 1, 64, 128, 1 << 32, (1 << 32) + 64, 1 << 63, u64::MAX - 64, u64::MAX - 1, u64::MAX];

#[derive(Clone, Copy, Debug)]
enum Shape {
    /// A few entries with a few changes of any kind.
    Mixed,
    /// The same, with drops of ranges among them.
    Dropping,
    /// One entry with this many changes to one page.
    Burst(usize),
    /// This many entries for one page, none an image.
    Chain(usize),
}

/// A position is given in 255ths of the way from the horizon to the tip.
#[derive(Clone, Debug)]
enum Step {
    Append {
        shape: Shape,
        seed: u64,
        then_flush: bool,
    },
    Read(u8),
    ListChanged([u8; 2]),
    Compact,
    /// Asks for a compaction and goes on while it runs.
    BeginCompaction,
    /// Lets background work run for this many milliseconds.
    Wait(u64),
    Evict,
    RaiseHorizon(u8),
    Configure(TenantSettings),
    Sweep,
    /// A new generation on the same server, with the old one still at work.
    Reattach,
    Restart,
    Wipe,
}

fn step() -> impl Strategy<Value = Step> {
    let shape = prop_oneof![
        8 => Just(Shape::Mixed),
        1 => Just(Shape::Dropping),
        1 => (2..300usize).prop_map(Shape::Burst),
        2 => (2..150usize).prop_map(Shape::Chain),
    ];
    let append = (shape, any::<u64>(), prop::bool::weighted(0.7));
    let retention = prop_oneof![
        Just(Retention::default()),
        (0..600u64).prop_map(|positions| Retention::Positions { positions, min_seconds: 0 }),
        (0..600u64, 1..100u64)
            .prop_map(|(positions, min_seconds)| Retention::Positions { positions, min_seconds }),
        (0..100u64).prop_map(Retention::Seconds),
    ];
    let settings = (prop::option::of(0..100_000u64), retention);
    prop_oneof![
        60 => append.prop_map(|(shape, seed, then_flush)| Step::Append { shape, seed, then_flush }),
        15 => any::<u8>().prop_map(Step::Read),
        10 => any::<[u8; 2]>().prop_map(Step::ListChanged),
        2 => Just(Step::Compact),
        2 => Just(Step::BeginCompaction),
        6 => prop_oneof![0..30u64, 0..60_000u64].prop_map(Step::Wait),
        4 => Just(Step::Evict),
        2 => any::<u8>().prop_map(Step::RaiseHorizon),
        1 => settings.prop_map(|(layer_bytes, retention)| {
            Step::Configure(TenantSettings { layer_bytes, retention, ..Default::default() })
        }),
        2 => Just(Step::Sweep),
        1 => Just(Step::Reattach),
        2 => Just(Step::Restart),
        1 => Just(Step::Wipe),
    ]
}

fn entries(shape: Shape, random: &mut Rng) -> Vec<Changes> {
    let page = |random: &mut Rng| match random.bool() {
        true => PageNo(SPARSE[random.usize(..SPARSE.len())]),
        false => PageNo(random.u64(..12)),
    };
    // Few pages get long runs, so that those meet again in later layers.
    let busy = PageNo([3, 200, u64::MAX][random.usize(..3)]);
    match shape {
        Shape::Mixed => (0..random.usize(1..4))
            .map(|_| (0..random.usize(1..4)).map(|_| (page(random), any_change(random))).collect())
            .collect(),
        Shape::Dropping => {
            let mut entries = entries(Shape::Mixed, random);
            for _ in 0..random.usize(1..4) {
                let (ends, entry) = ([page(random), page(random)], random.usize(..entries.len()));
                let change = Change::Drop { last_page: ends[0].max(ends[1]) };
                let at = random.usize(..=entries[entry].len());
                entries[entry].insert(at, (ends[0].min(ends[1]), change));
            }
            entries
        }
        Shape::Burst(changes) => {
            let mut change = || if random.u8(..) < 4 { any_change(random) } else { delta(random) };
            vec![(0..changes).map(|_| (busy, change())).collect()]
        }
        Shape::Chain(entries) => (0..entries).map(|_| vec![(busy, delta(random))]).collect(),
    }
}

async fn take(step: Step, server: &mut Server, checked: &mut Checked) {
    let (tenant, tip) = (checked.tenant.clone(), checked.tip());
    let horizon = tenant.progress().horizon;
    let position = |share: u8| Lsn(horizon.0 + (tip.0 - horizon.0) * u64::from(share) / 255);
    match step {
        Step::Append { shape, seed, then_flush } => {
            let entries = entries(shape, &mut Rng::with_seed(seed));
            match shape {
                Shape::Dropping if server.setup.faults.stall > 0.0 => {
                    append_drops(checked, entries).await
                }
                _ => checked.append(entries).await,
            }
            if then_flush {
                checked.flush().await;
            }
        }
        Step::Read(share) => {
            checked.check_at(position(share)).await;
            checked.check_at(tip).await;
        }
        Step::ListChanged([a, b]) => {
            let (low, high) = (position(a.min(b)), position(a.max(b)));
            check_changed_pages(checked, low, high).await;
            check_changed_pages(checked, high, tip).await;
        }
        Step::Compact => assert_done_or_unavailable(tenant.compact(WAIT).await),
        Step::BeginCompaction => drop(tokio::spawn(async move { tenant.compact(WAIT).await })),
        Step::Wait(milliseconds) => sleep(Duration::from_millis(milliseconds)).await,
        Step::Evict => tenant.evict().await,
        Step::RaiseHorizon(share) => {
            tenant.raise_horizon(position(share), WAIT).await.unwrap();
            assert!(tenant.progress().horizon >= position(share));
        }
        Step::Configure(settings) => tenant.configure(settings, None).await.unwrap(),
        Step::Sweep => assert_done_or_unavailable(tenant.sweep().await.map(drop)),
        Step::Reattach => checked.reattach(server).await,
        Step::Restart => {
            server.restart().await;
            checked.reattach(server).await;
        }
        Step::Wipe => {
            server.wipe();
            checked.reattach(server).await;
        }
    }
}

/// A drop reads the tables of stored layers, so a run of injected faults can fail it as it can a read.
/// The same append must then still continue the log.
async fn append_drops(checked: &mut Checked, entries: Vec<Changes>) {
    let random = checked.random.clone();
    for _ in 0..READ_TRIES {
        let Err(error) = checked.try_append(entries.clone(), WAIT).await else { return };
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
        assert!(error.message.contains("cannot be read for now"), "{error}");
        assert_eq!(checked.tenant.progress().ingested, checked.end());
        checked.random = random.clone();
    }
    panic!("a drop stays unavailable");
}

async fn check_changed_pages(Checked { tenant, model, .. }: &Checked, after: Lsn, through: Lsn) {
    let stretch = LogStretch { after, after_generation: None, through: Some(through) };
    match tenant.changed_pages(stretch, WAIT).await.map(|changed| changed.pages) {
        Ok(Ok(listed)) => {
            let changed = model.changed(after, through);
            assert!(changed.iter().all(|page| listed.contains(page)), "{listed:?} for {changed:?}");
        }
        Ok(Err(Unlisted::BelowHorizon)) => assert!(after < tenant.index().horizon()),
        Ok(Err(unlisted)) => assert!(tenant.layers().len() > 100, "{unlisted}"),
        Err(error) => assert_eq!(error.code, ErrorCode::Unavailable),
    }
}

#[track_caller]
fn assert_done_or_unavailable(result: Result<(), tidewell_types::Error>) {
    assert!(result.as_ref().err().is_none_or(|it| it.code == ErrorCode::Unavailable), "{result:?}");
}

async fn live(setup: Setup, steps: Vec<Step>) {
    let mut server = Server::new(setup);
    let mut checked = Checked::create(&server, "random").await;
    for step in steps {
        take(step, &mut server, &mut checked).await;
    }
    checked.check_history().await;
    checked.flush().await;
    server.wipe();
    checked.reattach(&server).await;
    checked.check_history().await;
    server.assert_bucket_is_tidy().await;
    let usage = server.host.usage();
    assert_eq!((usage.undurable_bytes, usage.log_memory_bytes), (0, 0));
}

fn every_read_agrees(setup: Setup) {
    let cases = std::env::var("PROPTEST_CASES").map_or(CASES, |cases| cases.parse().unwrap());
    let config =
        Config { cases, failure_persistence: None, max_shrink_time: 30_000, ..Config::default() };
    let history = (any::<u64>(), prop::collection::vec(step(), 1..160));
    let outcome = TestRunner::new(config).run(&history, |(seed, steps)| {
        // Verifying warms the caches, so half of the histories go without it.
        let vary = |config: &mut tidewell_engine::Config| {
            (config.seed, config.verifies_reads) = (seed, seed % 2 == 0)
        };
        simulate(live(setup.clone().with(vary), steps));
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{failure}"));
}

fn faults() -> Faults {
    let latency = Duration::from_millis(10);
    Faults { stall: 0.01, corrupt: 0.02, latency, ..Faults::each(0.04) }
}

#[test]
fn every_read_agrees_with_room_for_everything() {
    every_read_agrees(Setup::roomy());
}

#[test]
fn every_read_agrees_with_tiny_layers() {
    every_read_agrees(Setup::roomy().layers_of(12 << 10));
}

#[test]
fn every_read_agrees_when_jobs_run_in_parts() {
    let setup = Setup::roomy().without_inline_layers().layers_of(12 << 10);
    let setup = setup.with(|config| (config.job_part_bytes, config.concurrent_flushes) = (1, 3));
    every_read_agrees(Setup { faults: faults(), part_bytes: 8 << 10, ..setup.clone() });
    every_read_agrees(setup.with(|config| config.compaction_memory_bytes = 2));
}

#[test]
fn every_read_agrees_without_background_compaction() {
    every_read_agrees(Setup::manual().layers_of(40 << 10));
}

#[test]
fn every_read_agrees_with_a_tiny_cache_and_a_tiny_disk() {
    let setup = Setup { disk_bytes: 128 << 10, buffer_bytes: 0, ..Setup::roomy() };
    every_read_agrees(setup.layers_of(32 << 10).with(|it| it.cache_memory_bytes = 96 << 10));
}

#[test]
fn every_read_agrees_with_no_cache_and_no_disk() {
    every_read_agrees(Setup::roomy().layers_of(256 << 10).without_cache().without_disk());
}

#[test]
fn every_read_agrees_with_every_limit_at_one() {
    every_read_agrees(Setup::every_limit_at_one());
    every_read_agrees(Setup::every_limit_at_one().through_memtables());
}

#[test]
fn every_read_agrees_when_the_larger_appends_are_written_through() {
    let setup = Setup::roomy().with(|config| config.max_undurable_bytes = 4000);
    every_read_agrees(Setup { faults: faults(), ..setup.clone() });
    every_read_agrees(setup);
}

#[test]
fn every_read_agrees_while_the_store_fails() {
    let setup = Setup { faults: faults(), part_bytes: 8 << 10, ..Setup::roomy() };
    every_read_agrees(setup.layers_of(48 << 10));
}

#[test]
fn every_read_agrees_while_the_store_fails_and_there_is_no_disk() {
    every_read_agrees(
        Setup { faults: faults(), ..Setup::roomy() }.layers_of(20 << 10).without_disk(),
    );
}
