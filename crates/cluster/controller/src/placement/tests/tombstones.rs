//! A record that says "deleted" is not believed against a floor that may be a later tenant's.

use tidewell_protocol::control::FloorReport;
use tidewell_types::{Floor, dated_origin};

use super::*;

const LATER: Floor = Floor { generation: Generation(3), sequence: 1, origin: Some(9) };

fn of_a_later_origin() -> Floor {
    Floor { generation: Generation(1), sequence: 1, origin: Some(dated_origin(1_800_000_000, 0)) }
}

/// A leader that has created and deleted a tenant, whose tombstone has generation 2.
fn deleted() -> (World, Bucket) {
    let (mut world, mut bucket) = (World::new(1), Bucket::default());
    world.create(&name("a"), None);
    world.converge(&mut bucket);
    world.delete(&name("a")).unwrap();
    world.converge(&mut bucket);
    (world, bucket)
}

impl World {
    fn report_floor(&mut self, floor: Floor) {
        let report =
            FloorReport { server: ServerId(0), boot: 100, floors: vec![(name("a"), floor)] };
        self.placement.note_floors(&report, self.now);
    }

    fn is_looking_up(&mut self) -> bool {
        let action = self.next_call(&name("a")).map(|call| call.action);
        action == Some(Action::Inspect { fence: false }) && !self.placement.knows(&name("a"))
    }
}

#[test]
fn a_floor_above_a_tombstone_has_the_name_looked_up_once_whenever_it_comes() {
    for (floor, is_early) in
        [LATER, of_a_later_origin()].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let (mut world, mut bucket) = deleted();
        let records = world.placement.take_changed();
        world.restore(records);
        world.register(0, 100).unwrap();
        if is_early {
            world.report_floor(floor);
            assert!(!world.is_looking_up(), "an owner may yet claim the name");
        }
        world.take_census(&bucket);
        world.report_floor(floor);
        assert!(world.is_looking_up());
        let call = world.next_call(&name("a")).unwrap();
        world.placement.answered(&call, bucket.run(&call), world.now);
        world.report_floor(floor);
        assert!(world.placement.knows(&name("a")));
    }
}

#[test]
fn so_has_one_that_an_earlier_leader_saved() {
    let (mut world, bucket) = deleted();
    let mut records = world.placement.take_changed();
    records.tenants[0].1.floors.raise(LATER);
    world.restore(records);
    world.take_census(&bucket);
    assert!(world.is_looking_up());
}

#[test]
fn a_lookup_that_was_sent_without_such_a_floor_is_made_again() {
    let (mut world, mut bucket) = deleted();
    world.placement.look_up_again(&name("a"));
    let call = world.next_call(&name("a")).unwrap();
    world.report_floor(LATER);
    for is_made_again in [true, false] {
        world.placement.answered(&call, bucket.run(&call), world.now);
        assert_eq!(world.is_looking_up(), is_made_again);
    }
}

#[test]
fn the_last_report_of_a_deleted_tenant_raises_no_doubt() {
    let (mut world, _) = deleted();
    world.report_floor((Generation(1), 7).into());
    world.report_floor(of_a_later_origin());
    assert!(world.placement.knows(&name("a")));
}
