//! Servers whose writes to the store stall, although they pass their trials.

use tidewell_protocol::control::StoreReach;
use tidewell_types::{StalledWrite, WriteClass, WriteProgress};

use super::*;

const LAYER: WriteClass = WriteClass { is_index: false, most_bytes: 1 << 20 };

impl World {
    /// The first of two servers has a layer whose last attempt began at `attempted`, or a moment
    /// ago if that is later. The other's writes succeed.
    fn pass_writing(&mut self, seconds: u32, attempted: Option<Instant>, succeeded: &[WriteClass]) {
        for _ in 0..2 * seconds {
            self.now += Duration::from_millis(500);
            let ago = attempted.map(|at| self.now.saturating_duration_since(at).as_millis() as u64);
            let stalled =
                ago.map(|attempted_ms_ago| StalledWrite { class: LAYER, attempted_ms_ago });
            for (server, stalled, succeeded) in [(0, stalled, &[][..]), (1, None, succeeded)] {
                let writes = WriteProgress { stalled, succeeded: succeeded.to_vec() };
                self.report(
                    server,
                    HealthReport { store: StoreReach::Proved, writes, ..HealthReport::default() },
                );
            }
            self.placement.fail_over(self.now);
        }
    }
}

#[test]
fn a_server_is_failed_over_if_others_finish_the_writes_that_it_cannot_and_then_rests() {
    let mut world = World::with_tenants(&[2, 2], false);
    for rest_seconds in [90, 300, 300] {
        world.pass_writing(10, Some(world.now + HOUR), &[LAYER]);
        assert_eq!(world.counts(), [0, 4]);
        world.pass_writing(rest_seconds - 10, None, &[LAYER]);
        assert!(!world.placement.roster.is_well(ServerId(0), world.now));
        world.pass_writing(10, None, &[LAYER]);
        assert!(world.placement.roster.is_well(ServerId(0), world.now));
    }
}

#[test]
fn neither_smaller_writes_nor_those_of_another_kind_blame_anybody() {
    let mut world = World::with_tenants(&[2, 2], false);
    let others =
        [WriteClass { is_index: true, ..LAYER }, WriteClass { most_bytes: 1 << 19, ..LAYER }];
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
fn a_write_that_stalls_on_every_owner_of_its_tenant_takes_only_one_server_out() {
    let mut world = World::with_tenants(&[2; 4], false);
    for step in 1..=580 {
        world.now += Duration::from_millis(500);
        for server in 0..4 {
            let stalled = StalledWrite { class: LAYER, attempted_ms_ago: 0 };
            let writes = match world.placement.tenants[&name("0-0")].server() == ServerId(server) {
                true => WriteProgress { stalled: Some(stalled), succeeded: Vec::new() },
                false => WriteProgress { stalled: None, succeeded: vec![LAYER] },
            };
            world.report(
                server,
                HealthReport { store: StoreReach::Proved, writes, ..HealthReport::default() },
            );
        }
        world.placement.fail_over(world.now);
        let takers = world.placement.roster.takers(world.now).count();
        match step / 2 {
            10..90 => assert_eq!(takers, 3),
            100.. => assert_eq!(takers, 4, "the end of a first rest has let another be blamed"),
            _ => {}
        }
    }
}

#[test]
fn a_server_rests_although_its_stall_ends_before_its_idle_tenants_have_left() {
    let mut world = World::with_tenants(&[2000, 2], false);
    world.report(0, HealthReport { loads: Some(Vec::new()), ..HealthReport::default() });
    while world.counts()[0] == 2000 {
        world.pass_writing(1, Some(world.now + HOUR), &[LAYER]);
    }
    assert!(world.counts()[0] > 0, "all of its tenants have left at once");
    world.pass_writing(60, None, &[LAYER]);
    assert!(!world.placement.roster.is_well(ServerId(0), world.now));
    assert_eq!(world.counts(), [0, 2002]);
}
