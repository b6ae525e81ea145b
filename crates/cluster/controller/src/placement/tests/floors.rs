//! The floors that orders to attach carry.

use tidewell_protocol::control::FloorReport;
use tidewell_types::{Floor, dated_origin};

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
    let (old, new) = ((Generation(9), 5).into(), (Generation(11), 2).into());
    assert!(world.placement.note_floors(&report(&names, old), world.now));
    assert_eq!(world.next_call(&names[0]).unwrap().generation, Generation(10));
    world.placement.accept_rollback(&names[0]).unwrap();
    assert_eq!(world.attach(&names[0]).generation, Generation(11));
    for (reported, ordered) in [(old, None), (new, Some(new)), (old, Some(new))] {
        assert!(world.placement.note_floors(&report(&names, reported), world.now));
        assert_eq!(world.placement.floors_to_order(&names[0]).0, ordered);
    }
}

#[test]
fn an_acceptance_outlasts_the_lookup_of_another_incarnation_that_had_got_further() {
    let (mut world, stored) = (holding(1), Generation(9));
    let _consent = world.placement.accept_rollback(&name("a")).unwrap();
    for outcome in
        [Outcome::Deleted { stored }, Outcome::Found { incarnation: Incarnation(5), stored }]
    {
        let call = world.next_call(&name("a")).unwrap();
        world.placement.answered(&call, Some(outcome), world.now);
    }
    assert_eq!(world.placement.floors_to_order(&name("a")).0, None);
}

#[test]
fn an_acceptance_ends_with_the_last_request_that_waits_for_it() {
    for has_succeeded in [false, true] {
        let (mut world, names, floor) = (World::new(1), [name("a")], witnessed(1, 5));
        world.create(&names[0], None);
        world.attach(&names[0]);
        world.placement.note_floors(&report(&names, floor), world.now);
        let [first, second] = [(); 2].map(|()| world.placement.accept_rollback(&names[0]).unwrap());
        drop(second);
        world.placement.end_acceptances();
        assert_eq!(world.placement.floors_to_order(&names[0]).0, None);
        let waived = world.next_call(&names[0]).unwrap();
        match has_succeeded {
            true => _ = world.attach(&names[0]),
            false => world.placement.failed(&waived, Error::corrupt("the index is damaged")),
        }
        let accepting = |world: &mut World| {
            world.placement.heartbeat(&world.plain_heartbeat(0), world.now).accepting.unwrap()
        };
        assert_eq!(accepting(&mut world), names);
        drop(first);
        assert_eq!(accepting(&mut world), []);
        world.placement.end_acceptances();
        assert_eq!(world.placement.floors_to_order(&names[0]).0, Some(floor));
        let next = world.next_call(&names[0]).map(|call| call.generation);
        assert_eq!(next, (!has_succeeded).then(|| after(waived.generation)));
    }
}

#[test]
fn a_floor_that_is_reported_before_its_name_is_found_holds_for_the_first_attach() {
    let (mut world, floor) = (World::new(0), (Generation(1), 5).into());
    world.placement = Placement::new(Records::default(), TIMING, world.now);
    world.boots.push(0);
    world.register(0, 100).unwrap();
    world.placement.note_floors(&report(&[name("a")], floor), world.now);
    let census = Census { living: vec![name("a")], ..<_>::default() };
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
        let census = Census { living: names.to_vec(), ..<_>::default() };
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
    let census = Census { living: names.to_vec(), ..<_>::default() };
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

fn witnessed(generation: u64, sequence: u64) -> Floor {
    (Generation(generation), sequence).into()
}

fn noted(generation: u64, sequence: u64) -> Floor {
    Floor { origin: Some(9), ..witnessed(generation, sequence) }
}

/// A leader without records, to which server 0 has brought that incarnation in generation 3.
fn holding(incarnation: u64) -> World {
    let mut world = World::new(1);
    world.claim(0, (incarnation, 3));
    world
}

/// The floor that an attach is ordered with once these have been reported, if one is ordered.
fn verdict(world: &mut World, floors: &[Floor]) -> Option<Floor> {
    for &floor in floors {
        world.placement.note_floors(&report(&[name("a")], floor), world.now);
    }
    let heartbeat = Heartbeat { is_sure: true, ..world.plain_heartbeat(0) };
    world.placement.heartbeat(&heartbeat, world.now);
    assert!(world.placement.is_confirmed(&name("a")));
    world.placement.judge_lineages();
    world.next_call(&name("a")).and(world.placement.floors_to_order(&name("a")).0)
}

#[test]
fn a_floor_that_a_later_generation_does_not_descend_from_refuses_it_in_any_order_of_reports() {
    for (lost, place) in [noted(1, 6), witnessed(1, 6), noted(2, 2)].into_iter().zip(0..) {
        for shift in 0..3 {
            let mut floors = vec![witnessed(3, 2), witnessed(3, 50)];
            floors.insert((place + shift) % 3, lost);
            let expected = Floor { generation: Generation(4), ..lost };
            assert_eq!(verdict(&mut holding(1), &floors), Some(expected), "{floors:?}");
        }
    }
}

#[test]
fn floors_that_come_before_their_name_has_a_record_are_compared_too() {
    let lost = noted(1, 6);
    for floors in [[lost, witnessed(3, 2)], [witnessed(3, 2), lost]] {
        let mut world = World::new(1);
        for floor in floors {
            world.placement.note_floors(&report(&[name("a")], floor), world.now);
        }
        world.claim(0, (1, 3));
        world.placement.note_early_floors();
        assert_eq!(verdict(&mut world, &[]), Some(Floor { generation: Generation(4), ..lost }));
    }
}

#[test]
fn the_floors_of_an_ancestor_an_earlier_incarnation_or_an_earlier_era_refuse_nothing() {
    let accepted = witnessed(3, noted(1, 6).start_of_next_era());
    for (incarnation, floors) in [
        (1, vec![witnessed(3, 7), noted(1, 6), witnessed(2, 0)]),
        (3, vec![witnessed(3, 1), noted(1, 6)]),
        (1, vec![noted(1, 6), witnessed(2, 2), accepted]),
    ] {
        assert_eq!(verdict(&mut holding(incarnation), &floors), None, "{floors:?}");
    }
}

#[test]
fn a_record_from_before_a_deletion_does_not_make_two_tenants_one_lineage() {
    let mut world = holding(1);
    let records = world.placement.take_changed();
    world.restore(records);
    for floor in [noted(1, 6), witnessed(3, 1)] {
        world.placement.note_floors(&report(&[name("a")], floor), world.now);
    }
    world.claim(0, (3, 3));
    assert_eq!(verdict(&mut world, &[]), None);
}

#[test]
fn a_second_origin_has_the_tenant_attached_once_more_whichever_comes_last() {
    let of = |seconds| Floor { origin: Some(dated_origin(seconds, 0)), ..Floor::default() };
    let (earlier, later) = (of(1_800_000_000), of(1_800_003_600));
    for [first, last] in [[earlier, later], [later, earlier]] {
        let mut world = holding(1);
        assert_eq!(verdict(&mut world, &[witnessed(3, 9), first]), None);
        assert!(verdict(&mut world, &[last]).is_some(), "no attach judges the origins");
        assert_eq!(world.placement.floors_to_order(&name("a")).1, [later]);
        world.attach(&name("a"));
        assert_eq!(verdict(&mut world, &[first, last]), None);
    }
}

impl World {
    /// Starts another leader on what this one has saved over `saved`.
    fn change_leader(&mut self, saved: &mut Records) {
        let Records { tenants, servers } = self.placement.take_changed();
        if !tenants.is_empty() {
            saved.tenants = tenants;
        }
        if !servers.is_empty() {
            saved.servers = servers;
        }
        self.restore(saved.clone());
    }

    /// Reports a floor that nobody will report again.
    fn tell_once(&mut self, floor: Floor) {
        assert!(self.placement.note_floors(&report(&[name("a")], floor), self.now));
    }

    fn unjudged(&self) -> &[Floor] {
        &self.placement.record(&name("a")).unwrap().unjudged
    }
}

/// Records in which generation 3 has attached an old root, and a leader that has acknowledged `note`
/// while the tenant's owner was away.
fn acknowledged(note: Floor) -> (World, Records) {
    let (mut world, mut saved) = (holding(1), Records::default());
    verdict(&mut world, &[witnessed(3, 2)]);
    world.change_leader(&mut saved);
    world.tell_once(note);
    (world, saved)
}

#[test]
fn an_acknowledged_note_is_judged_by_a_later_leader_although_nobody_repeats_it() {
    for lost in [noted(1, 6), witnessed(1, 6)] {
        let (mut world, mut saved) = acknowledged(lost);
        world.change_leader(&mut saved);
        world.tell_once(witnessed(3, 50));
        world.change_leader(&mut saved);
        world.claim(0, (1, 3));
        let ordered = verdict(&mut world, &[witnessed(3, 50)]);
        assert_eq!(ordered, Some(Floor { generation: Generation(4), ..lost }));
    }
}

#[test]
fn so_is_one_that_a_lookup_has_replaced_whenever_the_leader_changes() {
    for (is_note_first, changes_after) in [(true, 0), (true, 1), (false, 1)] {
        let (mut world, mut saved, lost) = (World::new(1), Records::default(), noted(1, 6));
        let mut bucket =
            Bucket { generation: Generation(2), tenant: Some(Incarnation(1)), ..<_>::default() };
        world.take_census(&bucket);
        for step in 0..2 {
            match is_note_first == (step == 0) {
                true => world.tell_once(lost),
                false => world.converge(&mut bucket),
            }
            if step == changes_after {
                world.change_leader(&mut saved);
                world.register(0, 100).unwrap();
            }
        }
        let ordered = verdict(&mut world, &[witnessed(3, 3)]);
        assert_eq!(ordered, Some(Floor { generation: Generation(4), ..lost }));
    }
}

#[test]
fn the_floors_of_a_note_are_saved_at_once_however_many_they_are() {
    let mut world = World::new(1);
    let names = Vec::from_iter((0..1100).map(|number| name(&format!("t{number}"))));
    names.iter().for_each(|name| _ = world.create(name, None));
    world.register(0, 101).unwrap();
    world.placement.take_changed();
    let report = FloorReport { boot: 101, ..report(&names, noted(1, 6)) };
    assert!(world.placement.note_floors(&report, world.now));
    assert_eq!(world.placement.take_changed().tenants.len(), names.len());
}

#[test]
fn a_saved_note_that_is_void_costs_one_attach_and_leaves_the_record() {
    let (mut world, mut saved) = acknowledged(noted(1, 6));
    world.change_leader(&mut saved);
    world.claim(0, (1, 3));
    assert!(verdict(&mut world, &[witnessed(3, 2)]).is_some());
    let attached = (world.attach(&name("a")).generation, 3).into();
    for _ in 0..2 {
        assert_eq!(verdict(&mut world, &[attached]), None);
        assert_eq!(world.unjudged(), []);
        world.change_leader(&mut saved);
        world.register(0, 100).unwrap();
    }
}

#[test]
fn a_note_in_old_records_refuses_neither_an_accepted_rollback_nor_a_later_tenant() {
    for (incarnation, sequence) in [(1, noted(1, 6).start_of_next_era()), (5, 1)] {
        let (mut world, mut saved) = acknowledged(noted(1, 6));
        world.change_leader(&mut saved);
        world.claim(0, (incarnation, 5));
        assert_eq!(verdict(&mut world, &[witnessed(5, 0)]), None);
        assert_eq!(verdict(&mut world, &[witnessed(5, sequence)]), None);
        assert_eq!(world.unjudged(), []);
    }
}

#[test]
fn the_record_of_a_deleted_tenant_keeps_no_unjudged_floor() {
    let (mut world, _) = acknowledged(noted(1, 6));
    assert_eq!(world.unjudged(), [noted(1, 6), witnessed(3, 2)]);
    world.register(0, 101).unwrap();
    world.heartbeat(
        0,
        101,
        vec![Lost { tenant: name("a"), generation: Generation(4), stored: Generation(5) }],
    );
    world.converge(&mut Bucket { generation: Generation(5), ..<_>::default() });
    assert_eq!(world.placement.record(&name("a")).unwrap().life, Life::Deleted);
    assert_eq!(world.unjudged(), []);
}

/// Server 1 reports a floor, as it does one that it has noted from an order.
fn tell_from_another(world: &mut World, names: &[TenantName], floor: Floor) {
    let report = FloorReport { server: ServerId(1), ..report(names, floor) };
    world.placement.note_floors(&report, world.now);
}

#[test]
fn a_note_without_an_origin_has_the_tenant_attached_above_it_once() {
    for lost in [witnessed(3, 9), witnessed(4, 12)] {
        for is_early in [false, true] {
            let mut world = World::new(2);
            if is_early {
                tell_from_another(&mut world, &[name("a")], lost);
            }
            world.claim(0, (1, 3));
            world.placement.note_early_floors();
            if !is_early {
                assert_eq!(verdict(&mut world, &[witnessed(3, 2)]), None);
                tell_from_another(&mut world, &[name("a")], lost);
            }
            let heartbeat = Heartbeat { is_sure: true, ..world.plain_heartbeat(0) };
            world.placement.heartbeat(&heartbeat, world.now);
            world.placement.judge_lineages();
            assert_eq!(world.placement.floors_to_order(&name("a")).0, Some(lost));
            let generation = world.next_call(&name("a")).expect("nobody judges it").generation;
            assert_eq!(generation, after(lost.generation));

            world.attach(&name("a"));
            tell_from_another(&mut world, &[name("a")], lost);
            assert_eq!(verdict(&mut world, &[(generation, 13).into()]), None);
        }
    }
}

#[test]
fn a_later_leader_has_the_tenant_attached_above_such_a_note() {
    let (mut world, mut saved) = acknowledged(witnessed(4, 12));
    world.change_leader(&mut saved);
    world.claim(0, (1, 3));
    assert_eq!(verdict(&mut world, &[]), Some(witnessed(4, 12)));
}

#[test]
fn so_it_does_if_the_owner_claims_the_notes_own_generation_only_then() {
    let (mut world, lost) = (World::new(2), witnessed(3, 9));
    let census = Census { living: vec![name("a")], ..<_>::default() };
    world.placement.accept_census(&census, ServerId(0));
    tell_from_another(&mut world, &[name("a")], lost);
    world.change_leader(&mut Records::default());
    world.claim(0, (1, 3));
    assert_eq!(world.next_call(&name("a")).map(|call| call.generation), Some(Generation(4)));
    assert_eq!(world.placement.floors_to_order(&name("a")).0, Some(lost));
}

#[test]
fn an_owner_that_old_records_do_not_know_keeps_its_tenant_although_it_reports_first() {
    let mut world = World::new(2);
    world.claim(0, (1, 3));
    world.change_leader(&mut Records::default());
    tell_from_another(&mut world, &[name("a")], witnessed(5, 12));
    world.placement.judge_lineages();
    world.claim(1, (1, 5));
    world.placement.judge_lineages();
    let route = world.placement.route(&name("a")).unwrap();
    assert_eq!((route.server, route.generation), (ServerId(1), Generation(5)));
}

#[test]
fn notes_without_an_origin_are_saved_at_once_however_many_they_are() {
    let mut world = World::new(2);
    let names = Vec::from_iter((0..1100).map(|number| name(&format!("t{number}"))));
    names.iter().for_each(|name| _ = world.create(name, None));
    world.placement.take_changed();
    tell_from_another(&mut world, &names, witnessed(4, 6));
    assert_eq!(world.placement.take_changed().tenants.len(), names.len());
}

/// Given up: the leader that heard of the attach has gone, and what is left is a sound lineage.
#[test]
#[should_panic(expected = "the note is void")]
fn a_late_note_shows_a_rollback_although_the_index_has_caught_up_under_an_earlier_leader() {
    let mut world = holding(1);
    verdict(&mut world, &[witnessed(3, 2), witnessed(3, 50)]);
    let records = world.placement.take_changed();
    world.restore(records);
    world.claim(0, (1, 3));
    assert!(verdict(&mut world, &[noted(1, 6)]).is_some(), "the note is void");
}

/// Given up: these are also the floors of an owner that has restarted. The index has reached the one ordered.
#[test]
#[should_panic(expected = "the note is void")]
fn a_late_note_shows_a_rollback_although_the_index_has_caught_up_in_the_notes_own_generation() {
    let ordered = verdict(&mut holding(1), &[witnessed(3, 2), witnessed(3, 50), noted(3, 6)]);
    assert!(ordered > Some(witnessed(3, 50)), "the note is void");
}
