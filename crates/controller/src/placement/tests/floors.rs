//! The floors that orders to attach carry.

use tidewell_protocol::control::FloorReport;
use tidewell_types::Floor;

use super::*;

fn report(names: &[TenantName], floor: Floor) -> FloorReport {
    let floors = names.iter().map(|name| (name.clone(), floor)).collect();
    FloorReport { server: ServerId(0), boot: 100, floors }
}

#[test]
fn floors_hold_at_once_and_are_all_saved_at_a_bounded_pace() {
    let (mut world, floor) = (World::new(1), (Generation(1), 5).into());
    let names = Vec::from_iter((0..1100).map(|number| name(&format!("t{number}"))));
    names.iter().for_each(|name| _ = world.create(name, None));
    world.placement.take_changed();
    assert!(world.placement.note_floors(&report(&names, floor), world.now));
    assert!(names.iter().all(|name| world.placement.floors_to_order(name).0 == Some(floor)));
    let saved = [0, 1, 2, 3].map(|seconds| {
        world.placement.save_floors(world.now + Duration::from_secs(seconds));
        world.placement.take_changed().tenants.len()
    });
    assert_eq!(saved, [1000, 50, 50, 0]);
}

#[test]
fn an_accepted_rollback_waives_the_floor_for_one_attach_above_it() {
    let (mut world, names) = (World::new(1), [name("a")]);
    world.create(&names[0], None);
    world.attach(&names[0]);
    let (old, new) = ((Generation(9), 5).into(), (Generation(10), 2).into());
    assert!(world.placement.note_floors(&report(&names, old), world.now));
    world.placement.accept_rollback(&names[0]).unwrap();
    assert_eq!(world.attach(&names[0]).generation, Generation(10));
    for (reported, ordered) in [(old, None), (new, Some(new)), (old, Some(new))] {
        assert!(world.placement.note_floors(&report(&names, reported), world.now));
        assert_eq!(world.placement.floors_to_order(&names[0]).0, ordered);
    }
}

#[test]
fn a_floor_that_is_reported_before_its_name_is_found_holds_for_the_first_attach() {
    let (mut world, floor) = (World::new(0), (Generation(1), 5).into());
    world.placement = Placement::new(Records::default(), TIMING, world.now);
    world.boots.push(0);
    world.register(0, 100).unwrap();
    world.placement.note_floors(&report(&[name("a")], floor), world.now);
    let census = Census { living: vec![name("a")], deleted: Vec::new() };
    world.placement.accept_census(&census, ServerId(0));
    assert_eq!(world.placement.floors_to_order(&name("a")).0, Some(floor));
}

#[test]
fn a_forced_deletion_attaches_an_index_that_has_gone_back_only_above_its_floor() {
    let (mut world, names) = (World::new(1), [name("a")]);
    world.create(&names[0], None);
    world.attach(&names[0]);
    assert!(world.placement.note_floors(&report(&names, (Generation(9), 5).into()), world.now));
    let lost = Lost { tenant: name("a"), generation: Generation(1), stored: Generation(1) };
    world.heartbeat(0, 100, vec![lost]);
    let refused = world.next_call(&names[0]).unwrap();
    world.placement.failed(&refused, Error::corrupt("the index has gone back"));
    assert_eq!(world.placement.delete(&names[0], &mut Deletion::new(None, true)), Ok(false));
    let (generation, tenant) = (Generation(1), Some(Incarnation(1)));
    world.converge(&mut Bucket { generation, tenant, ..Bucket::default() });
    let route = world.placement.served_route(&names[0]).unwrap().unwrap();
    assert!(route.generation > Generation(9), "{route:?}");
}

#[test]
fn a_tenant_is_attached_above_a_noted_floor_that_would_hide_its_own() {
    for (noted_in, expected) in [(1, 2), (2, 3), (7, 8)] {
        let (mut world, names) = (World::new(1), [name("a")]);
        world.create(&names[0], None);
        world.attach(&names[0]);
        world.placement.accept_rollback(&names[0]).unwrap();
        world.attach(&names[0]);
        let noted = Floor { generation: Generation(noted_in), sequence: 5, origin: Some(9) };
        for _ in 0..2 {
            world.placement.note_floors(&report(&names, noted), world.now);
            assert_eq!(world.placement.route(&names[0]).unwrap().generation, Generation(expected));
        }
    }
}

#[test]
fn so_is_one_whose_owner_registers_only_after_the_note_has_been_reported() {
    for (held_in, expected) in [(1, 4), (3, 4), (4, 4), (5, 5)] {
        let (mut world, names) = (World::new(2), [name("a")]);
        let census = Census { living: names.to_vec(), deleted: Vec::new() };
        world.placement.accept_census(&census, ServerId(0));
        let noted = Floor { generation: Generation(3), sequence: 5, origin: Some(9) };
        world.placement.note_floors(&report(&names, noted), world.now);
        world.claim(1, (1, held_in));
        let route = world.placement.route(&names[0]).unwrap();
        assert_eq!((route.server, route.generation), (ServerId(1), Generation(expected)));
        assert_eq!(world.next_call(&names[0]).is_some(), held_in < expected);
    }
}

const WITNESSED: Floor = Floor { generation: Generation(1), sequence: 9, origin: None };
const OWN_NOTE: Floor = Floor { generation: Generation(2), sequence: 12, origin: Some(8) };
const LATE_NOTE: Floor = Floor { generation: Generation(7), sequence: 3, origin: Some(9) };

#[test]
fn no_noted_floor_hides_another_in_any_order_of_reports_census_and_restart() {
    let (all, names) = ([WITNESSED, OWN_NOTE, LATE_NOTE], [name("a")]);
    let census = Census { living: names.to_vec(), deleted: Vec::new() };
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (order, times) in orders.into_iter().flat_map(|it| (0..9).map(move |times| (it, times))) {
        let (found_after, restart_after) = (times / 3, times % 3);
        let mut world = World::new(1);
        for (step, which) in order.into_iter().enumerate() {
            world.placement.note_floors(&report(&names, all[which]), world.now);
            if step == found_after {
                world.placement.accept_census(&census, ServerId(0));
            }
            if step == restart_after && step >= found_after {
                let saved = serde_json::to_string(world.placement.record(&names[0]).unwrap());
                world.placement.put(&names[0], serde_json::from_str(&saved.unwrap()).unwrap());
            }
        }
        world.placement.note_early_floors();
        let ordered = world.placement.floors_to_order(&names[0]);
        assert_eq!(ordered, (Some(LATE_NOTE), vec![WITNESSED, OWN_NOTE]), "{order:?}, {times}");
    }
}

#[test]
fn a_server_that_registers_is_told_every_floor_until_an_attach_has_gone_above_them() {
    let (mut world, names) = (World::new(1), [name("a")]);
    world.create(&names[0], None);
    world.attach(&names[0]);
    for floor in [WITNESSED, LATE_NOTE] {
        world.placement.note_floors(&report(&names, floor), world.now);
    }
    let Attach { floor, other_floors, generation, .. } = world.register(0, 100).unwrap().remove(0);
    assert_eq!((floor, other_floors, generation.0), (Some(LATE_NOTE), vec![WITNESSED], 8));

    world.placement.accept_rollback(&names[0]).unwrap();
    assert_eq!(world.placement.floors_to_order(&names[0]).0, None);
    let attached = (world.attach(&names[0]).generation, 2).into();
    for floor in [attached, LATE_NOTE] {
        world.placement.note_floors(&report(&names, floor), world.now);
        assert_eq!(world.placement.floors_to_order(&names[0]), (Some(attached), Vec::new()));
    }
}

#[test]
fn records_are_shared_with_versions_that_keep_one_floor_or_none() {
    let text = |floors: &str| {
        let start = r#"{"life":{"attached":1},"server":0,"generation":8,"seen":0,"#;
        format!(r#"{start}{floors}"pin":null,"former":[],"purges":0}}"#)
    };
    let read = |floors| serde_json::from_str::<TenantRecord>(&text(floors)).unwrap();
    assert!(read("").floors.is_empty());
    assert_eq!(Vec::from_iter(read(r#""floor":[1,9],"#).floors.iter()), [WITNESSED]);
    let mut record = read(r#""floor":[7,3,9],"#);
    record.floors.raise(WITNESSED);
    let written = text(r#""floor":[7,3,9],"other_floors":[[1,9]],"#);
    assert_eq!(serde_json::to_string(&record).unwrap(), written);
}
