//! Servers whose writes to the store stall, although they pass their trials.

use tidewell_protocol::control::StoreReach;
use tidewell_types::{RequestClass, RequestKind, RequestProgress, StalledRequest};

use super::*;

const LAYER: RequestClass =
    RequestClass { kind: RequestKind::Write, is_index: false, most_bytes: 1 << 20 };

impl World {
    fn report_stall(&mut self, server: u32, is_stalled: bool) {
        let stalled = StalledRequest { class: LAYER, attempted_ms_ago: 0, is_unexplained: true };
        let requests = match is_stalled {
            true => RequestProgress { stalled: Some(stalled), succeeded: Vec::new() },
            false => RequestProgress { stalled: None, succeeded: vec![LAYER] },
        };
        self.report(
            server,
            HealthReport { store: StoreReach::Proved, requests, ..HealthReport::default() },
        );
    }

    /// The first of two servers has a layer whose last attempt began at `attempted`, or a moment
    /// ago if that is later. The other's writes succeed.
    fn pass_writing(
        &mut self,
        seconds: u32,
        attempted: Option<Instant>,
        succeeded: &[RequestClass],
    ) {
        for _ in 0..2 * seconds {
            self.now += Duration::from_millis(500);
            let ago = attempted.map(|at| self.now.saturating_duration_since(at).as_millis() as u64);
            let stalled = ago.map(|attempted_ms_ago| StalledRequest {
                class: LAYER,
                attempted_ms_ago,
                is_unexplained: true,
            });
            for (server, stalled, succeeded) in [(0, stalled, &[][..]), (1, None, succeeded)] {
                let requests = RequestProgress { stalled, succeeded: succeeded.to_vec() };
                self.report(
                    server,
                    HealthReport { store: StoreReach::Proved, requests, ..HealthReport::default() },
                );
            }
            self.placement.fail_over(self.now);
        }
    }
}

#[test]
fn a_server_that_cannot_finish_the_writes_that_others_do_is_out_for_just_as_long() {
    let mut world = World::with_tenants(&[2, 2], false);
    for seconds in [1, 600, 1] {
        world.pass_writing(10, Some(world.now + HOUR), &[LAYER]);
        assert_eq!(world.counts(), [0, 4]);
        world.pass_writing(seconds, Some(world.now + HOUR), &[]);
        assert!(!world.placement.roster.is_well(ServerId(0), world.now));
        world.pass_writing(1, None, &[LAYER]);
        assert!(world.placement.roster.is_well(ServerId(0), world.now));
    }
}

#[test]
fn neither_smaller_writes_nor_those_of_another_kind_blame_anybody() {
    let mut world = World::with_tenants(&[2, 2], false);
    let others = [
        RequestClass { kind: RequestKind::Read, ..LAYER },
        RequestClass { is_index: true, ..LAYER },
        RequestClass { most_bytes: 1 << 19, ..LAYER },
    ];
    others.into_iter().for_each(|other| world.pass_writing(60, Some(world.now + HOUR), &[other]));
    assert_eq!(world.counts(), [2, 2]);
}

#[test]
fn a_write_that_has_not_been_tried_since_an_outage_ended_blames_nobody() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass_writing(60, Some(world.now + HOUR), &[]);
    world.pass_writing(60, Some(world.now), &[LAYER]);
    assert_eq!(world.counts(), [2, 2]);
}

#[test]
fn a_server_with_gaps_in_its_heartbeats_is_taken_to_be_overloaded() {
    let mut world = World::with_tenants(&[2, 2], false);
    for _ in 0..20 {
        world.now += Duration::from_secs(1);
        world.pass_writing(3, Some(world.now + HOUR), &[LAYER]);
    }
    assert_eq!(world.counts(), [2, 2]);
}

#[test]
fn a_server_stays_out_while_its_own_trials_fail_so_its_idle_tenants_leave_too() {
    let mut world = World::with_tenants(&[2000, 2], false);
    world.report(0, HealthReport { loads: Some(Vec::new()), ..HealthReport::default() });
    while world.counts()[0] == 2000 {
        world.pass_writing(1, Some(world.now + HOUR), &[LAYER]);
    }
    assert!(world.counts()[0] > 0, "all of its tenants have left at once");
    world.pass_writing(60, Some(world.now + HOUR), &[]);
    assert!(!world.placement.roster.is_well(ServerId(0), world.now));
    assert_eq!(world.counts(), [0, 2002]);
}

#[test]
fn a_server_that_is_blamed_for_a_stall_takes_over_if_no_other_is_left() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass_writing(10, Some(world.now + HOUR), &[LAYER]);
    assert_eq!(world.counts(), [0, 4]);
    for _ in 0..10 {
        world.now += Duration::from_millis(500);
        world.report_stall(0, true);
        world.placement.fail_over(world.now);
    }
    assert_eq!(world.counts(), [4, 0]);
}

#[test]
fn two_servers_whose_own_trials_fail_are_both_failed_over() {
    let mut world = World::with_tenants(&[2; 4], false);
    for _ in 0..20 {
        world.now += Duration::from_millis(500);
        (0..4).for_each(|server| world.report_stall(server, server < 2));
        world.placement.fail_over(world.now);
    }
    assert_eq!(world.counts(), [0, 0, 4, 4]);
}

#[test]
fn deletions_that_fail_everywhere_neither_hide_a_servers_own_fault_nor_prolong_it() {
    let mut world = World::with_tenants(&[2, 2], false);
    let deletion = RequestClass { kind: RequestKind::Delete, ..LAYER };
    for first_stall in [LAYER, deletion] {
        for _ in 0..40 {
            world.now += Duration::from_millis(500);
            for (server, class) in [(0, first_stall), (1, deletion)] {
                let asked = world.placement.roster.class_to_try(ServerId(server), world.now);
                let stalled = StalledRequest { class, attempted_ms_ago: 0, is_unexplained: true };
                let succeeded = Vec::from_iter(asked.filter(|&it| it == LAYER));
                let requests = RequestProgress { stalled: Some(stalled), succeeded };
                let store = StoreReach::Proved;
                world.report(server, HealthReport { store, requests, ..HealthReport::default() });
            }
            world.placement.fail_over(world.now);
        }
        assert_eq!(world.counts(), [0, 4]);
        assert_eq!(world.placement.roster.is_well(ServerId(0), world.now), first_stall == deletion);
    }
}
