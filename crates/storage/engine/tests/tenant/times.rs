//! `lsn-at` gives the last entry that is dated at or before a time, wherever that entry lies.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewell_index::testing::{Faults, Logged};
use tidewell_layer::StratumKind;
use tidewell_types::{DatedEntry, Entry, ErrorCode, LogEntry, Lsn, PageNo};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::model::{delta, image};
use crate::server::{
    HOUR, MINUTE, SECOND, Server, Setup, is_layer_read, settle, simulate, simulate_for,
};
use crate::upgrade::attach_old_tenant;

const MS: Duration = Duration::from_millis(1);
const DAY_SECONDS: i64 = 24 * 60 * 60;

/// A tenant, and a plain list of its entries' positions and times.
struct Dated {
    checked: Checked,
    entries: Vec<(Lsn, u64)>,
    created_ms: u64,
}

#[derive(Debug, PartialEq)]
enum Expected {
    At(Lsn),
    Either(Lsn, Lsn),
    Expired,
}

impl Dated {
    async fn create(server: &Server) -> Dated {
        let checked = Checked::create(server, "a").await;
        let created_ms = checked.tenant.index().early_times()[0].unix_ms;
        assert!(server.store.unix_ms() - created_ms < 10_000);
        Dated { checked, entries: Vec::new(), created_ms }
    }

    /// Appends one small entry for each time, and adds so many images to the last.
    async fn append(&mut self, server: &Server, times: &[Option<u64>], images: u64) {
        // Dated and undated entries cannot share an append.
        let mut appends = times.chunk_by(|one, next| one.is_some() == next.is_some()).peekable();
        while let Some(times) = appends.next() {
            self.append_once(server, times, if appends.peek().is_none() { images } else { 0 })
                .await;
        }
    }

    async fn append_once(&mut self, server: &Server, times: &[Option<u64>], images: u64) {
        let previous = self.checked.end();
        let random = &mut self.checked.random;
        let mut lsn = previous.lsn;
        let mut entries = Vec::from_iter(times.iter().map(|&unix_ms| {
            lsn.0 += random.u64(1..4);
            let changes = vec![(PageNo(random.u64(..40)), delta(random))];
            DatedEntry { entry: Entry { lsn, changes }, unix_ms }
        }));
        let last = &mut entries.last_mut().unwrap().entry;
        last.changes.extend((0..images).map(|page| (PageNo(page % 40), image(random))));
        let mut log = Vec::new();
        entries.iter().for_each(|entry| entry.encode(&mut log).unwrap());

        let now_ms = server.store.unix_ms();
        self.checked.tenant.append(previous.lsn, Some(previous.digest), &log, WAIT).await.unwrap();
        self.entries.extend(entries.iter().map(|it| (it.lsn(), it.unix_ms.unwrap_or(now_ms))));
        self.checked.note_applied(entries.into_iter().map(|it| it.entry).collect());
    }

    async fn fail_over(&mut self, server: &mut Server) {
        server.wipe();
        self.checked.reattach(server).await;
        self.entries.retain(|&(lsn, _)| lsn <= self.checked.tip());
    }

    fn expected(&self, asked: u64, horizon: Lsn) -> Expected {
        let found = self.entries.iter().rfind(|&&(_, unix_ms)| unix_ms <= asked).map(|it| it.0);
        let found = found.or((self.created_ms <= asked).then_some(Lsn(0)));
        let Some(found) = found.filter(|&found| found >= horizon) else { return Expected::Expired };
        let is_later =
            |&(lsn, unix_ms): &(Lsn, u64)| horizon < lsn && lsn < found && unix_ms > asked;
        match self.entries.iter().position(is_later) {
            None => Expected::At(found),
            Some(0) => Expected::Either(horizon, found),
            Some(at) => Expected::Either(self.entries[at - 1].0.max(horizon), found),
        }
    }

    async fn check(&self, asked: u64) -> Expected {
        let horizon = self.checked.tenant.progress().horizon;
        let expected = self.expected(asked, horizon);
        let answer = self.checked.tenant.lsn_at(asked).await;
        let is_right = match (&expected, &answer) {
            (Expected::At(lsn), Ok(found)) => found.lsn == *lsn && found.is_exact,
            (Expected::Either(before, found), Err(error)) => {
                let both = format!("position {before} or position {found}:");
                error.code == ErrorCode::Conflict && error.message.contains(&both)
            }
            (Expected::Expired, Err(error)) => error.code == ErrorCode::BelowHorizon,
            _ => false,
        };
        assert!(is_right, "at {asked}, above {horizon}: {answer:?} is not {expected:?}");
        expected
    }

    /// Checks the time of every entry, and the milliseconds beside it. None may be refused.
    async fn check_every_entry(&self) {
        for &(_, unix_ms) in &self.entries {
            for asked in unix_ms - 1..=unix_ms + 1 {
                assert!(matches!(self.check(asked).await, Expected::At(_)), "{asked} is refused");
            }
        }
    }
}

/// How often a random history has met each case.
#[derive(Debug, Default)]
struct Reached {
    answers: u64,
    conflicts: u64,
    expired: u64,
    written_through: u64,
    compactions: u64,
    collections: u64,
}

async fn check_random_history(seed: u64, reached: &mut Reached) {
    let setup = Setup::roomy().with(|config| config.max_undurable_bytes = 512 << 10);
    let mut server = Server::new(if seed % 4 < 2 { setup } else { setup.layers_of(64 << 10) });
    let mut dated = Dated::create(&server).await;
    let mut random = fastrand::Rng::with_seed(seed);
    for _ in 0..120 {
        sleep(random.u32(..3000) * MS).await;
        let now_ms = server.store.unix_ms();
        let step = random.u8(..40);
        let count = if step == 0 { 3000 } else { random.u64(1..8) };
        let is_writers = step == 0 || random.bool();
        let times = Vec::from_iter((0..count).map(|at| match random.u64(..20 * count) {
            0 if seed % 2 == 1 => Some(now_ms - 9000 + random.u64(..18_000)),
            _ => is_writers.then_some(now_ms + at * 2 / 3),
        }));
        match step {
            0..20 => dated.append(&server, &times, 0).await,
            20 => {
                dated.append(&server, &times, 70).await;
                assert_eq!(dated.checked.tenant.progress().durable, dated.checked.end());
                reached.written_through += 1;
            }
            21 => dated.checked.compact().await,
            22 => {
                let durable = dated.checked.tenant.progress().durable.lsn;
                let horizon = if random.bool() { durable } else { Lsn(random.u64(..=durable.0)) };
                dated.checked.tenant.raise_horizon(horizon, WAIT).await.unwrap();
            }
            23 => {
                reached.compactions += server.metric("compactions_total");
                dated.fail_over(&mut server).await;
            }
            24 => dated.checked.tenant.evict().await,
            _ => dated.checked.flush().await,
        }
        let newest = dated.entries.iter().rev().take(2);
        let some = Vec::from_iter((0..4).filter_map(|_| random.choice(&dated.entries)));
        let beside = newest.chain(some).flat_map(|&(_, unix_ms)| unix_ms - 1..=unix_ms);
        for asked in beside.chain([0, dated.created_ms, u64::MAX]) {
            match dated.check(asked).await {
                Expected::At(_) => reached.answers += 1,
                Expected::Either(..) => reached.conflicts += 1,
                Expected::Expired => reached.expired += 1,
            }
        }
    }
    let first = dated.checked.tenant.index().map().iter().next().map(|it| it.kind());
    reached.collections += u64::from(first == Some(StratumKind::Image));
    dated.checked.check_at(dated.checked.tip()).await;
}

#[test]
fn every_answer_is_the_models_across_flushes_merges_images_collections_and_takeovers() {
    let seeds = std::env::var("TIDEWELL_CLOCK_SEEDS").map_or(24, |it| it.parse().unwrap());
    let mut reached = Reached::default();
    for seed in 0..seeds {
        println!("seed {seed}");
        simulate(check_random_history(seed, &mut reached));
    }
    println!("{reached:?}");
    let Reached { answers, conflicts, expired, written_through, compactions, collections } =
        reached;
    assert!(![answers, conflicts, expired, written_through, compactions, collections].contains(&0));
}

/// Puts the server's clock and the store's so many seconds further ahead.
fn step_clocks(server: &Server, (local, store): (i64, i64)) {
    let before_ms = server.store.unix_ms();
    server.bucket.set_clock(server.bucket.seconds().strict_add_signed(store));
    server.clock_skew.fetch_add(local - store, Ordering::SeqCst);
    assert_eq!(server.store.unix_ms() / 1000, (before_ms / 1000).strict_add_signed(local));
}

#[test]
fn no_clock_of_a_server_or_the_store_moves_an_entry_that_its_writer_has_dated() {
    let far = 10 * DAY_SECONDS;
    for steps in [
        [(-far, -far), (far, far)],
        [(far, far), (0, 0)],
        [(-300, 0), (0, -200)],
        [(-300, -300), (0, 0)],
        [(300, 300), (0, 0)],
        [(300, 300), (-300, -300)],
        [(3600, 3600), (-3600, -3600)],
        [(0, -300), (-300, 0)],
        [(4, 0), (0, 0)],
    ] {
        for changes_owner in [false, true] {
            simulate_for(24 * HOUR, async {
                let mut server = Server::new(Setup::roomy());
                let mut dated = Dated::create(&server).await;
                let mut true_ms = dated.created_ms;
                for step in [(0, 0)].into_iter().chain(steps) {
                    step_clocks(&server, step);
                    if changes_owner {
                        let skew = server.clock_skew.load(Ordering::SeqCst);
                        server.wipe();
                        server.clock_skew.store(skew, Ordering::SeqCst);
                        dated.checked.reattach(&server).await;
                    }
                    for pause in [SECOND, 2 * HOUR] {
                        sleep(pause).await;
                        true_ms += pause.as_millis() as u64;
                        dated.append(&server, &[Some(true_ms)], 0).await;
                        dated.checked.flush().await;
                        dated.check_every_entry().await;
                    }
                }
            });
        }
    }
}

#[test]
fn no_time_is_wrong_or_refused_if_the_owner_ends_just_as_a_slow_commit_lands() {
    for store_step in [0, -8, -300, 300] {
        simulate(async {
            let mut server = Server::new(Setup::roomy());
            let mut dated = Dated::create(&server).await;
            sleep(MINUTE).await;
            let hold = server.bucket.hold(Logged::is_index_put);
            dated.append(&server, &[None], 0).await;
            _ = dated.checked.tenant.flush(None, SECOND).await;
            step_clocks(&server, (0, store_step));
            sleep(5 * MINUTE).await;
            let meanwhile = server.store.unix_ms() - 100_000;
            hold.release();
            dated.checked.flush().await;
            step_clocks(&server, (0, -store_step));
            dated.fail_over(&mut server).await;
            assert_eq!(dated.check(meanwhile).await, Expected::At(dated.checked.tip()));
            dated.check_every_entry().await;
        });
    }
}

#[test]
fn an_index_that_is_copied_back_makes_no_position_too_old() {
    for delay in [50 * SECOND, HOUR] {
        simulate(async {
            let mut server = Server::new(Setup::roomy());
            let mut dated = Dated::create(&server).await;
            sleep(SECOND).await;
            dated.append(&server, &[None], 0).await;
            dated.checked.flush().await;
            server.wipe();
            sleep(delay).await;
            server.bucket.keys().iter().for_each(|key| server.bucket.touch(key));
            dated.fail_over(&mut server).await;
            dated.check_every_entry().await;
        });
    }
}

/// The index has room for 256 stamps, by which most of these times once gave an older position.
#[test]
fn each_of_a_thousand_commits_is_found_long_afterwards() {
    simulate(async {
        let mut server = Server::new(Setup::roomy());
        let mut dated = Dated::create(&server).await;
        for _ in 0..1000 {
            sleep(1250 * MS).await;
            dated.append(&server, &[None], 0).await;
            dated.checked.flush().await;
        }
        sleep(17 * MINUTE).await;
        dated.check_every_entry().await;
        dated.fail_over(&mut server).await;
        dated.check_every_entry().await;
    });
}

#[test]
fn a_wrong_time_erases_no_history_and_causes_refusals_only_until_its_entry_expires() {
    simulate_for(40 * 24 * HOUR, async {
        let server = Server::new(Setup::roomy());
        let mut dated = Dated::create(&server).await;
        let now_ms = server.store.unix_ms();
        dated.append(&server, &[Some(1), Some(2 * now_ms), None], 0).await;
        dated.checked.flush().await;
        let expiring = dated.checked.tip();
        sleep(29 * 24 * HOUR).await;
        dated.append(&server, &[None], 0).await;
        assert_eq!(dated.checked.tenant.progress().horizon, Lsn(0));
        let either = Expected::Either(dated.entries[0].0, dated.checked.tip());
        assert_eq!(dated.check(server.store.unix_ms()).await, either);
        sleep(3 * 24 * HOUR).await;
        assert_eq!(dated.checked.tenant.progress().horizon, expiring);
        assert_eq!(dated.check(server.store.unix_ms()).await, Expected::At(dated.checked.tip()));
    });
}

#[test]
fn old_history_is_found_by_its_stamps_and_says_so_also_once_it_is_merged_with_dated_entries() {
    simulate(async {
        let mut server = Server::new(Setup::roomy());
        let before_upgrade_ms = server.store.unix_ms() + 60_000;
        step_clocks(&server, (DAY_SECONDS, DAY_SECONDS));
        let checked = attach_old_tenant(&server).await;
        let old_tip = checked.tip();
        let mut dated = Dated { checked, entries: Vec::new(), created_ms: 0 };
        let mut was_merged = false;
        for round in 0..30 {
            dated.append(&server, &[None], 0).await;
            dated.checked.flush().await;
            settle().await;
            if round % 10 == 9 {
                dated.fail_over(&mut server).await;
            }
            let index = dated.checked.tenant.index();
            was_merged |= index.map().iter().any(|it| it.start() < old_tip && old_tip < it.end());
            for asked in [before_upgrade_ms, dated.entries[0].1 - 1] {
                let found = dated.checked.tenant.lsn_at(asked).await.unwrap();
                assert_eq!((found.lsn, found.is_exact), (old_tip, false));
            }
            for &(lsn, unix_ms) in &dated.entries {
                assert_eq!(dated.check(unix_ms).await, Expected::At(lsn));
            }
        }
        assert!(was_merged);
        assert_eq!(refusal(dated.checked.tenant.lsn_at(0).await), ErrorCode::BelowHorizon);
    });
}

/// Flushes of 20,000 entries, each with a time of its own. Each list takes several windows.
async fn with_long_lists(server: &Server, flushes: u64) -> Dated {
    let mut dated = Dated::create(server).await;
    for flush in 0..flushes {
        let times = Vec::from_iter((0..20_000).map(|at| Some(20_000 * (flush * 20_000 + at))));
        dated.append(server, &times, 0).await;
        dated.checked.flush().await;
    }
    settle().await;
    dated
}

#[test]
fn long_lists_survive_merges_and_a_store_that_garbles_them_causes_no_wrong_answer() {
    for max_undurable_bytes in [1 << 30, 100 << 10] {
        simulate(async {
            let server =
                Server::new(Setup::roomy().with(|it| it.max_undurable_bytes = max_undurable_bytes));
            let dated = with_long_lists(&server, 14).await;
            let is_merged = |it: &tidewell_layer::Stratum| it.end().0 - it.start().0 > 60_000;
            assert!(dated.checked.tenant.index().map().iter().any(is_merged));
            for &(_, unix_ms) in dated.entries.iter().step_by(9973) {
                dated.check(unix_ms).await;
            }
            dated.checked.tenant.evict().await;
            server.bucket.set_faults(Faults { corrupt: 0.3, cut: 0.1, ..Faults::default() });
            let mut answers = 0;
            for &(lsn, unix_ms) in dated.entries.iter().step_by(4999) {
                match dated.checked.tenant.lsn_at(unix_ms).await {
                    Ok(found) if found.lsn == lsn => answers += 1,
                    other => assert_eq!(refusal(other), ErrorCode::Unavailable),
                }
            }
            assert!(answers > 10, "{answers}");
        });
    }
}

#[test]
fn a_search_reads_one_list_and_brings_nothing_into_the_caches() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let dated = with_long_lists(&server, 3).await;
        dated.checked.tenant.evict().await;
        server.bucket.take_log();
        let cached = || (server.cache.cache_bytes(), server.cache.disk_bytes());
        let before = cached();
        dated.check(dated.entries[30_000].1).await;
        settle().await;
        let reads = Vec::from_iter(server.bucket.take_log().into_iter().filter(is_layer_read));
        assert!((1..=3).contains(&reads.len()), "{reads:?}");
        assert!(reads.iter().all(|read| read.key == reads[0].key), "{reads:?}");
        assert_eq!(cached(), before);
    });
}

#[test]
fn the_entry_at_the_horizon_is_found_although_a_collected_one_was_dated_later() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut dated = Dated::create(&server).await;
        let now = server.store.unix_ms();
        dated.append(&server, &[Some(now + 9000), Some(now + 10)], 0).await;
        dated.checked.compact().await;
        let horizon = dated.checked.tip();
        dated.checked.tenant.raise_horizon(horizon, WAIT).await.unwrap();
        dated.checked.compact().await;
        assert!(dated.checked.tenant.index().map().iter().all(|it| it.times().is_none()));
        assert_eq!(dated.check(now + 10).await, Expected::At(horizon));
        assert_eq!(dated.check(now + 9).await, Expected::Expired);
    });
}

#[test]
fn commits_are_listed_newest_first_from_memory_and_layers_down_to_the_horizon() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut dated = Dated::create(&server).await;
        let now = server.store.unix_ms();
        for flush in 0..4 {
            dated.checked.flush().await;
            let times = Vec::from_iter((0..5).map(|entry| Some(now + 5 * flush + entry)));
            dated.append(&server, &times, 0).await;
        }
        let tenant = &dated.checked.tenant;
        tenant.raise_horizon(dated.entries[2].0, WAIT).await.unwrap();
        for limit in [0, 1, 7, 100] {
            for before in dated.entries.iter().map(|it| Some(it.0)).chain([None]) {
                let kept = dated.entries[2..].iter().rev().copied();
                let wanted = kept.filter(|it| before.is_none_or(|before| it.0 < before));
                let listed = tenant.commits(before, limit).await.unwrap();
                let listed = Vec::from_iter(listed.iter().map(|run| (run.end, run.unix_ms)));
                assert_eq!(listed, Vec::from_iter(wanted.take(limit)));
            }
        }
    });
}

#[test]
fn a_commit_keeps_its_time_while_a_later_append_is_being_inserted() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut dated = Dated::create(&server).await;
        dated.append(&server, &[Some(1000)], 0).await;
        dated.checked.flush().await;
        let (tenant, first) = (dated.checked.tenant.clone(), dated.entries[0]);
        let keep_listing = async {
            loop {
                let oldest = tenant.commits(None, 10).await.unwrap().pop().unwrap();
                assert_eq!((oldest.end, oldest.unix_ms), first);
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            biased;
            () = dated.append(&server, &[Some(2000)], 1000) => {}
            () = keep_listing => {}
        }
    });
}

#[test]
fn only_the_last_commit_of_a_millisecond_is_listed_although_flushes_lie_between_them() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut dated = Dated::create(&server).await;
        for unix_ms in [1000, 2000, 2000, 2000] {
            dated.checked.flush().await;
            dated.append(&server, &[Some(unix_ms)], 0).await;
        }
        let lsns = Vec::from_iter(dated.entries.iter().map(|it| it.0));
        let list = async |before| {
            let listed = dated.checked.tenant.commits(before, 2).await.unwrap();
            Vec::from_iter(listed.iter().map(|run| run.end))
        };
        assert_eq!(list(None).await, [lsns[3], lsns[0]]);
        for &before in &lsns[1..] {
            assert_eq!(list(Some(before)).await, [lsns[0]]);
        }
    });
}
