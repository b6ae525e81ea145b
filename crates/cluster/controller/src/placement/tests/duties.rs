//! Drains, fills and removals outlast records that are old or lost.

use tidewell_protocol::http::Duty::{self, Draining, Serving};

use super::*;

impl World {
    /// Starts a term on these records, and returns the duties once both servers have found its leader.
    fn duties_after(&mut self, records: Records) -> [Option<Duty>; 2] {
        self.wait(SILENCE);
        self.restore(records);
        (0..2).for_each(|server| _ = self.reconnect(server));
        self.wait(SILENCE);
        self.placement.finish_removals(self.now);
        [0, 1].map(|id| self.placement.roster.duty(ServerId(id)))
    }
}

#[test]
fn a_drain_outlasts_the_records_and_an_old_one_does_not_come_back_with_them() {
    let mut world = World::new(2);
    world.placement.drain(ServerId(0)).unwrap();
    let old = world.records();
    world.placement.fill(ServerId(0), world.now).unwrap();
    world.placement.drain(ServerId(1)).unwrap();
    world.register(1, 7).unwrap();
    for records in [old, Records::default()] {
        assert_eq!(world.duties_after(records), [Some(Serving), Some(Draining)]);
    }
}

#[test]
fn a_removal_outlasts_the_records_until_its_server_starts_again() {
    let mut world = World::new(2);
    world.placement.dismiss(ServerId(1)).unwrap();
    assert_eq!(world.duties_after(Records::default()), [Some(Serving), None]);
    let old = world.records();
    world.register(1, 7).unwrap();
    assert_eq!(world.duties_after(old), [Some(Serving); 2]);
}

#[test]
fn an_old_drain_whose_end_nobody_remembers_does_not_leave_every_server_drained() {
    let mut world = World::new(2);
    world.placement.drain(ServerId(0)).unwrap();
    let old = world.records();
    world.placement.fill(ServerId(0), world.now).unwrap();
    world.wait(SILENCE);
    world.placement.drain(ServerId(1)).unwrap();
    world.wait(SILENCE);
    world.restore(old);
    world.register(0, 7).unwrap();
    assert_eq!(world.duties_after(world.records()), [Some(Serving), Some(Draining)]);
}

#[test]
fn a_drain_does_not_attach_a_tenant_again_that_turns_out_to_be_on_its_target() {
    let mut world = World::with_a(2);
    world.placement.drain(ServerId(0)).unwrap();
    let before_the_move = world.records();
    let planned = Balancer::ordered_moves(&mut world.placement, world.now).remove(0);
    assert!(world.make(&planned));
    world.converge(&a());
    let owner = world.placement.tenant(&a()).unwrap().newest();

    // The next leader gives the same generation to the server that has just lost the tenant.
    world.restore(before_the_move);
    world.reconnect(0);
    assert_eq!(world.placement.tenant(&a()).unwrap().generation(), owner.generation);
    let again = Balancer::ordered_moves(&mut world.placement, world.now).remove(0);
    world.reconnect(1);
    assert!(!world.make(&again));
    assert_eq!(world.placement.tenant(&a()).unwrap().newest(), owner);
}
