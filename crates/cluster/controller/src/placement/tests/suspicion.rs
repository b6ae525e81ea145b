//! Early verdicts, with heartbeats and probes at their real periods.

use tidewell_protocol::control::Starting;
use tidewell_types::SERVING_LEASE_WAIT;

use self::Is::{Busy, Crashed, Frozen, Shielded, Up};
use super::*;
use crate::health::Probed;
use crate::probe::WATCH_PERIOD;

#[derive(Clone, Copy, PartialEq)]
enum Is {
    Up,
    Crashed,
    Frozen,
    /// It sends no heartbeats, but answers probes.
    Busy,
    /// It sends heartbeats, but something refuses the probes.
    Shielded,
}

/// A leader with the default timing, and the revocations that it has made.
struct Watched {
    world: World,
    ticks: u32,
    is_store_up: bool,
    made: Vec<(Instant, Revocation)>,
}

impl Watched {
    /// Servers with two tenants each, which have run for a while.
    fn new(servers: usize) -> Watched {
        Watched::of(World::with_tenants(&vec![2; servers], false))
    }

    fn in_zones(zones: &str) -> Watched {
        Watched::of(World::with_tenants(&vec![2; zones.len()], false).in_zones(zones))
    }

    fn of(mut world: World) -> Watched {
        let servers = world.boots.len();
        world.placement.policy.timing.failover = None;
        let mut watched = Watched { world, ticks: 0, is_store_up: true, made: Vec::new() };
        watched.change_leader(0..servers as u32);
        watched.pass(5000, &vec![Up; servers]);
        watched
    }

    /// Begins a term, in which these servers register at once.
    fn change_leader(&mut self, servers: std::ops::Range<u32>) {
        let world = &mut self.world;
        world.restore(world.records());
        for server in servers {
            let run = world.registration(server, world.boots[&server]);
            world.admit(&Register { uptime_ms: Some(60_000), ..run.clone() }).unwrap();
            let checked = run.holding.into_iter().map(|it| (it.tenant, it.generation)).collect();
            world.send(Heartbeat { checked, ..world.plain_heartbeat(server) });
        }
    }

    fn pass(&mut self, ms: u32, servers: &[Is]) {
        for _ in 0..ms / WATCH_PERIOD.as_millis() as u32 {
            self.ticks += 1;
            self.world.now += WATCH_PERIOD;
            (0..).zip(servers).for_each(|(server, &is)| self.appear(server, is));
            let World { placement, now, .. } = &mut self.world;
            self.made.extend(placement.revoke_suspects(*now).into_iter().map(|it| (*now, it)));
            for (made, revocation) in self.made.iter().filter(|_| self.is_store_up) {
                placement.note_in_bucket(revocation.id);
                if *now - *made == SERVING_LEASE_WAIT {
                    placement.make_effective(revocation.id, *now);
                }
            }
            placement.fail_over_suspects(*now);
            placement.fail_over(*now);
        }
    }

    fn appear(&mut self, server: u32, is: Is) {
        let world = &mut self.world;
        if matches!(is, Up | Shielded) && self.ticks.is_multiple_of(4) {
            world.heartbeat(server);
        }
        let roster = &mut world.placement.roster;
        let run = roster.run(ServerId(server)).unwrap();
        if self.ticks.is_multiple_of(40) || roster.runs_unaccounted_for(world.now).contains(&run) {
            match is {
                Up | Busy => roster.probed(&run, Probed::Answered, world.now),
                Crashed | Shielded => roster.probed(&run, Probed::Refused, world.now),
                Frozen => {}
            }
        }
    }

    fn relies_on_any(&self) -> bool {
        self.made.iter().any(|(_, it)| self.world.placement.has_revocation(it.id))
    }

    fn tenants_of_first(&self) -> u64 {
        self.world.counts()[0]
    }
}

#[test]
fn a_crash_and_a_freeze_are_revoked_ahead_of_their_verdicts_and_need_no_second_wait() {
    for (fault, revoked_ms, moved_ms) in [(Crashed, 150, 450), (Frozen, 750, 1250)] {
        let mut it = Watched::new(3);
        it.pass(revoked_ms - 25, &[fault, Up, Up]);
        assert!(it.made.is_empty());
        it.pass(25, &[fault, Up, Up]);
        assert!(it.relies_on_any());
        it.pass(moved_ms - revoked_ms - 25, &[fault, Up, Up]);
        assert_eq!(it.world.counts(), [2, 2, 2]);
        it.pass(25, &[fault, Up, Up]);
        assert_eq!(it.world.counts(), [0, 3, 3]);

        let tenant = name("0-0");
        it.world.obey(&tenant);
        assert_eq!(it.world.revoke(&tenant), None);
        it.pass(revoked_ms + 850 - moved_ms - 25, &[fault, Up, Up]);
        assert_eq!(it.world.placement.tenants[&tenant].lease_holder(), None);
        it.pass(25, &[fault, Up, Up]);
        assert!(it.world.placement.tenants[&tenant].lease_holder().is_some());
    }
}

#[test]
fn a_suspect_is_renewed_only_once_its_revocation_is_withdrawn() {
    let mut it = Watched::new(3);
    it.pass(1000, &[Frozen, Up, Up]);
    assert!(it.relies_on_any());
    assert!(it.world.heartbeat(0));
    assert!(!it.relies_on_any());
    it.pass(10_000, &[Up; 3]);
    assert_eq!(it.world.counts(), [2, 2, 2]);
}

#[test]
fn a_server_that_returns_after_its_verdict_costs_its_successors_no_second_wait() {
    let mut it = Watched::new(3);
    it.pass(1250, &[Frozen, Up, Up]);
    let renewal = it.world.send(it.world.plain_heartbeat(0)).unwrap();
    assert_eq!(renewal.changes, [(name("0-0"), None), (name("0-1"), None)]);
    assert!(it.relies_on_any());
}

#[test]
fn an_owner_that_old_records_did_not_know_is_not_renewed_under_anothers_revocation() {
    let mut it = Watched::new(3);
    it.change_leader(1..3);
    it.pass(200, &[Crashed, Up, Up]);
    assert!(it.relies_on_any());
    let (tenant, World { placement, now, .. }) = (name("0-0"), &mut it.world);
    let owner = crate::tenant::Owner { server: ServerId(1), generation: Generation(1) };
    placement.apply(
        &tenant,
        Event::Held { owner, incarnation: Incarnation(1), token_rule: Default::default() },
        *now,
    );
    placement.apply(&tenant, Event::Checked(owner), *now);
    assert_eq!(placement.tenants[&tenant].lease_holder(), Some(owner));
    assert!(!it.relies_on_any());
}

#[test]
fn nothing_moves_early_before_the_store_has_the_revocation() {
    let mut it = Watched::new(3);
    it.is_store_up = false;
    it.pass(4000, &[Crashed, Up, Up]);
    assert_eq!(it.tenants_of_first(), 2);
    it.is_store_up = true;
    it.pass(25, &[Crashed, Up, Up]);
    assert_eq!(it.tenants_of_first(), 0);
}

#[test]
fn a_server_that_answers_probes_or_has_faltered_lately_is_not_suspected() {
    let mut it = Watched::new(3);
    it.pass(4000, &[Busy, Up, Up]);
    for _ in 0..10 {
        it.pass(2000, &[Up; 3]);
        it.pass(2000, &[Frozen, Up, Up]);
    }
    assert_eq!((it.made.len(), it.tenants_of_first()), (0, 2));
}

#[test]
fn a_proxy_that_refuses_only_the_leader_is_no_sign_of_a_crash() {
    let mut it = Watched::new(3);
    it.pass(4000, &[Shielded, Up, Up]);
    it.pass(600, &[Crashed, Up, Up]);
    assert_eq!((it.made.len(), it.tenants_of_first()), (0, 2));
}

#[test]
fn a_leader_that_was_held_up_or_hears_no_majority_suspects_nobody() {
    let mut it = Watched::new(3);
    it.pass(2000, &[Frozen; 3]);
    it.pass(2000, &[Frozen, Up, Up]);
    it.pass(5000, &[Up; 3]);
    it.pass(4000, &[Frozen, Frozen, Up]);
    assert_eq!((it.made.len(), it.world.counts()), (0, vec![2, 2, 2]));
}

#[test]
fn silence_gets_one_early_verdict_a_minute_and_two_suspicions_in_ten_seconds() {
    let mut it = Watched::new(5);
    for silent in 0..3 {
        let mut servers = [Up; 5];
        servers[silent] = Frozen;
        it.pass(900, &servers);
        it.pass(100, &[Up; 5]);
    }
    assert_eq!(it.made.len(), 2);

    it.pass(10_000, &[Up; 5]);
    it.pass(10_000, &[Frozen, Up, Up, Up, Up]);
    it.pass(4400, &[Frozen, Frozen, Up, Up, Up]);
    assert_eq!((it.made.len(), it.world.counts()[1] > 0), (3, true));
    it.pass(100, &[Frozen, Frozen, Up, Up, Up]);
    assert_eq!(it.world.counts()[..2], [0, 0]);
}

#[test]
fn a_run_that_says_that_it_is_starting_keeps_its_tenants_and_has_its_wait_begun() {
    let mut it = Watched::new(3);
    it.pass(300, &[Crashed, Up, Up]);
    let cluster = it.world.placement.policy.cluster_id;
    it.world.placement.note_starting(&Starting { cluster, server: ServerId(0), boot: 7 });
    it.pass(3000, &[Frozen, Up, Up]);
    assert_eq!(it.world.register(0, 7).unwrap().len(), 2);
    it.pass(100, &[Up; 3]);
    it.world.obey(&name("0-0"));
    let holder = it.world.placement.tenants[&name("0-0")].lease_holder().unwrap();
    assert_eq!((holder.server, holder.generation, it.made.len()), (ServerId(0), Generation(2), 1));
}

#[test]
fn a_leader_that_lags_takes_no_silence_for_a_failure_until_it_has_caught_up() {
    for (fault, kept) in [(Frozen, 2), (Crashed, 0)] {
        let mut it = Watched::new(3);
        for _ in 0..20 {
            it.world.placement.roster.note_own_lag(it.world.now);
            it.pass(1000, &[fault, Up, Up]);
        }
        assert_eq!(it.tenants_of_first(), kept);
        it.pass(3500, &[fault, Up, Up]);
        assert_eq!(it.tenants_of_first(), 0);
    }
}

#[test]
fn a_server_that_is_slow_to_start_gets_more_time_only_if_the_others_have_restarted_too() {
    for (restarted, kept) in [(1..3, 2), (1..1, 0)] {
        let mut it = Watched::new(3);
        it.pass(200, &[Crashed; 3]);
        let cluster = it.world.placement.policy.cluster_id;
        it.world.placement.note_starting(&Starting { cluster, server: ServerId(0), boot: 7 });
        restarted.for_each(|server| _ = it.world.register(server, 7).unwrap());
        let roster = &mut it.world.placement.roster;
        roster.probed(&roster.run(ServerId(0)).unwrap(), Probed::Unanswered, it.world.now);
        it.pass(20_000, &[Frozen, Up, Up]);
        assert_eq!(it.tenants_of_first(), kept);
        it.pass(10_000, &[Frozen, Up, Up]);
        assert_eq!(it.tenants_of_first(), 0);
    }
}

#[test]
fn a_server_that_died_with_the_last_leader_is_failed_over_as_soon_as_any_other() {
    for (fault, moved_ms) in [(Crashed, 450), (Frozen, 1250)] {
        let mut it = Watched::new(3);
        it.change_leader(1..3);
        it.pass(moved_ms, &[fault, Up, Up]);
        assert_eq!(it.world.counts(), [0, 3, 3]);
    }
}

#[test]
fn a_cluster_that_starts_unevenly_keeps_its_tenants() {
    let mut it = Watched::new(3);
    it.change_leader(0..0);
    (1..3).for_each(|server| _ = it.world.register(server, 7).unwrap());
    it.pass(4000, &[Crashed, Up, Up]);
    assert_eq!(it.world.counts(), [2, 2, 2]);
}

#[test]
fn a_failover_time_that_is_given_replaces_the_early_verdicts() {
    let mut it = Watched::new(3);
    it.world.placement.policy.timing = TIMING;
    it.change_leader(0..3);
    it.pass(4400, &[Crashed, Up, Up]);
    assert_eq!((it.made.len(), it.tenants_of_first()), (0, 2));
}

#[test]
fn a_whole_zone_is_failed_over_as_soon_as_one_server() {
    for (fault, moved_ms) in [(Crashed, 450), (Frozen, 1250)] {
        let mut it = Watched::in_zones("aaaabc");
        it.pass(moved_ms, &[fault, fault, fault, fault, Up, Up]);
        assert_eq!(it.world.counts(), [0, 0, 0, 0, 6, 6]);
    }
}

#[test]
fn a_zone_that_falls_silent_unevenly_makes_one_silence_and_the_next_zone_another() {
    let mut it = Watched::in_zones("aabbcc");
    it.pass(400, &[Frozen, Up, Up, Up, Up, Up]);
    it.pass(1250, &[Frozen, Frozen, Up, Up, Up, Up]);
    assert_eq!(it.world.counts(), [0, 0, 3, 3, 3, 3]);
    it.pass(4000, &[Frozen, Frozen, Frozen, Up, Up, Up]);
    assert_eq!(it.world.counts(), [0, 0, 3, 3, 3, 3]);
}

#[test]
fn no_zone_moves_early_without_the_store_or_for_a_leader_that_is_cut_off() {
    let mut it = Watched::in_zones("aabbcc");
    it.is_store_up = false;
    it.pass(4000, &[Frozen, Frozen, Up, Up, Up, Up]);
    assert_eq!(it.world.counts(), [2; 6]);

    let mut it = Watched::in_zones("aaaabc");
    it.pass(60_000, &[Up, Up, Up, Up, Frozen, Frozen]);
    assert_eq!((it.made.len(), it.world.counts()), (0, vec![2; 6]));
}

#[test]
fn a_huge_failover_goes_in_steps_under_its_first_revocations_and_is_reviewed_in_turns() {
    let mut it = Watched::of(World::with_tenants(&[NAMES_AT_ONCE as u32 + 10, 0, 0], false));
    it.pass(425, &[Crashed, Up, Up]);
    let World { placement, now, .. } = &mut it.world;
    *now += WATCH_PERIOD;
    assert_eq!(placement.fail_over_suspects(*now), NAMES_AT_ONCE);
    it.pass(50, &[Crashed, Up, Up]);
    assert_eq!(it.tenants_of_first(), 0);

    let placement = &mut it.world.placement;
    assert!(it.made.iter().all(|(_, made)| placement.has_revocation(made.id)));
    let [first, second, third] = [(); 3].map(|()| placement.next_to_review());
    assert!(first.iter().chain(&second).eq(placement.unfinished()) && third == first);
}

#[test]
fn a_leader_that_sees_one_of_three_zones_moves_nothing_whatever_their_sizes() {
    for size in [1, 2, 16, 17, 33, 34] {
        let mut it = Watched::in_zones(&format!("ab{}", "c".repeat(size)));
        it.pass(6000, &[vec![Up], vec![Frozen; size + 1]].concat());
        assert_eq!((it.made.len(), it.world.counts()), (0, vec![2; size + 2]));
    }
}

#[test]
fn a_server_that_returns_halfway_through_its_failover_is_renewed_for_just_what_it_kept() {
    for registers_again in [false, true] {
        let mut it = Watched::of(World::with_tenants(&[2000, 0, 0], false));
        it.world.report_reads(0, &[]);
        it.pass(1250, &[Frozen, Up, Up]);
        let kept = it.tenants_of_first();
        assert!((1..2000).contains(&kept) && it.relies_on_any());
        if registers_again {
            it.world.reconnect(0);
        }
        assert!(it.world.heartbeat(0));
        it.pass(1000, &[Up; 3]);
        assert_eq!(it.tenants_of_first(), kept);

        let world = &mut it.world;
        for name in Vec::from_iter(world.placement.tenants.keys().cloned()) {
            let lease = |world: &World| world.placement.tenants[&name].lease_holder();
            let revoked = world.placement.revocations.effective_for(&name, world.now);
            if world.owner(name.as_str()) == 0 {
                assert_eq!(revoked, None);
            } else {
                assert_eq!(lease(world), None);
                world.obey(&name);
                assert_eq!(lease(world).is_some(), revoked.is_some());
                world.converge(&name);
            }
            assert_eq!(lease(world), Some(world.placement.tenants[&name].newest()));
        }
    }
}

#[test]
fn a_leader_that_never_catches_up_fails_a_frozen_server_over_in_the_end() {
    for (others, kept) in [(Up, 0), (Frozen, 2)] {
        let mut it = Watched::new(3);
        for _ in 0..35 {
            it.world.placement.roster.note_own_lag(it.world.now);
            it.pass(1000, &[Frozen, others, others]);
        }
        assert_eq!(it.tenants_of_first(), kept);
    }
}
