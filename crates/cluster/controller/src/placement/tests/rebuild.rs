use tidewell_protocol::control::Held;

use super::*;

impl World {
    /// Registers a server's present run, which holds `a` in this incarnation and generation.
    pub(super) fn claim(
        &mut self,
        server: u32,
        (incarnation, generation): (u64, u64),
    ) -> Vec<Attach> {
        let (incarnation, generation) = (Incarnation(incarnation), Generation(generation));
        let run = Register {
            server: ServerId(server),
            boot: self.boots[server as usize],
            attempt: 0,
            address: String::new(),
            url: String::new(),
            holding: vec![Held { tenant: name("a"), incarnation, generation }],
        };
        self.placement.register(&run, self.now).unwrap().tenants
    }
}

#[test]
fn a_tenant_stays_with_the_holder_of_its_highest_generation_whoever_speaks_first() {
    for claims in [[(0, 4), (1, 9)], [(1, 9), (0, 4)]] {
        let mut world = World::new(2);
        world.restore(Records::default());
        claims.into_iter().for_each(|(server, held)| _ = world.claim(server, (1, held)));
        let route = world.placement.served_route(&name("a")).unwrap().unwrap();
        assert_eq!((route.server.0, route.generation.0), (1, 9));
        let call = world.next_call(&name("a")).unwrap();
        assert_eq!((call.action, call.run.server.0, call.generation.0), (Action::Detach, 0, 4));
    }
}

#[test]
fn a_server_that_registers_again_with_good_records_changes_nothing() {
    let mut world = World::new(1);
    world.create(&name("a"), None);
    world.attach(&name("a"));
    let saved = world.placement.take_changed();
    world.restore(saved);
    assert!(!world.heartbeat(0, 100, vec![]));
    assert_eq!(world.claim(0, (1, 1))[0].generation, Generation(1));
    assert!(world.heartbeat(0, 100, vec![]));
    assert_eq!(world.placement.take_changed(), Records::default());
}

#[test]
fn an_old_record_vouches_for_nobody_until_its_server_has_seen_the_index() {
    let (mut world, tenant) = (World::new(1), name("a"));
    world.create(&tenant, None);
    world.attach(&tenant);
    assert!(world.placement.is_confirmed(&tenant));
    let saved = world.placement.take_changed();
    world.restore(saved);
    let is_confirmed_after = |world: &mut World, is_sure, lost| {
        world
            .placement
            .heartbeat(&Heartbeat { is_sure, lost, ..world.plain_heartbeat(0) }, world.now);
        world.placement.is_confirmed(&name("a"))
    };
    // What it told an earlier controller does not count.
    assert!(!is_confirmed_after(&mut world, true, vec![]));
    world.claim(0, (1, 1));
    assert!(!is_confirmed_after(&mut world, false, vec![]));
    let lost = Lost { tenant: name("a"), generation: Generation(1), stored: Generation(4) };
    assert!(!is_confirmed_after(&mut world, true, vec![lost]));
    assert_eq!(world.attach(&tenant).generation, Generation(5));
    assert!(is_confirmed_after(&mut world, true, vec![]));
}

#[test]
fn nobody_is_told_that_a_tenant_does_not_exist_before_the_bucket_is_listed() {
    let mut world = World::new(1);
    world.restore(Records::default());
    world.register(0, 100).unwrap();
    assert_eq!(world.placement.served_route(&name("b")), Ok(None));
    assert_eq!(world.delete(&name("b")), Ok(false));
    assert!(!world.create(&name("b"), None));
    world.take_census(&Bucket::default());
    assert_eq!(world.placement.served_route(&name("b")).unwrap_err().code, ErrorCode::NoSuchTenant);
}

#[test]
fn nor_is_anybody_told_that_a_server_does_not_exist() {
    let mut world = World::new(1);
    world.restore(Records::default());
    let refusal = |world: &mut World| world.placement.drain(ServerId(0)).unwrap_err().code;
    assert_eq!(refusal(&mut world), ErrorCode::Unavailable);
    world.take_census(&Bucket::default());
    assert_eq!(refusal(&mut world), ErrorCode::Unavailable);
    world.now += HOUR;
    assert_eq!(refusal(&mut world), ErrorCode::Unavailable);
}

#[test]
fn a_fill_waits_for_a_server_however_late_it_registers() {
    let mut world = World::new(1);
    world.restore(Records::default());
    let fill =
        |world: &mut World| world.placement.fill(ServerId(0), world.now).map_err(|why| why.code);
    assert_eq!(fill(&mut world), Err(ErrorCode::Unavailable));
    world.take_census(&Bucket::default());
    assert_eq!(fill(&mut world), Err(ErrorCode::Unavailable));
    world.now += HOUR;
    assert_eq!(fill(&mut world), Err(ErrorCode::Unavailable));
    world.register(0, 100).unwrap();
    assert_eq!(fill(&mut world), Ok(()));
}

#[test]
fn nor_that_a_server_is_the_last() {
    let mut world = World::new(1);
    world.restore(Records::default());
    world.register(0, 100).unwrap();
    assert_eq!(world.placement.drain(ServerId(0)).unwrap_err().code, ErrorCode::Unavailable);
    world.take_census(&Bucket::default());
    assert_eq!(world.placement.drain(ServerId(0)).unwrap_err().code, ErrorCode::Unavailable);
    world.now += HOUR;
    assert_eq!(world.placement.drain(ServerId(0)).unwrap_err().code, ErrorCode::Unavailable);
    world.boots.push(0);
    world.register(1, 100).unwrap();
    assert_eq!(world.placement.drain(ServerId(0)), Ok(()));
}

#[test]
fn a_name_is_created_again_before_its_purges_and_both_are_still_made() {
    let (mut world, mut bucket, tenant) = (World::new(1), Bucket::default(), name("a"));
    world.create(&tenant, None);
    world.converge(&mut bucket);
    world.delete(&tenant).unwrap();
    let tombstone = world.next_call(&tenant).unwrap();
    world.placement.answered(&tombstone, bucket.run(&tombstone), world.now);
    assert!(world.create(&tenant, None));
    world.converge(&mut bucket);
    assert_eq!(bucket.objects, [Incarnation(3)].into());

    bucket.objects.insert(Incarnation(1));
    for objects in [2, 1] {
        world.placement.end_rests(world.now);
        assert_eq!(world.placement.unfinished().len(), 2 - objects);
        world.converge(&mut bucket);
        assert_eq!(bucket.objects.len(), objects);
        world.now += TIMING.second_purge;
        world.heartbeat(0, 100, vec![]);
    }
}

/// A tenant is created, moved, deleted and created again, and a backup is taken at every step.
#[test]
fn a_backup_of_any_age_leads_back_to_the_tenant_that_the_store_has() {
    for (age, is_held) in (0..20).flat_map(|age| [(age, false), (age, true)]) {
        let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
        let servers = world.placement.take_changed().servers;
        let mut backups = vec![None];
        for step in 0..4 {
            let server = ServerId(1);
            match step {
                1 => assert!(
                    world.placement.migrate(&tenant, &Migrate { server, force: false }).unwrap()
                ),
                2 => assert!(!world.delete(&tenant).unwrap()),
                _ => assert!(world.create(&tenant, Some(0))),
            }
            while let Some(call) = world.next_call(&tenant) {
                backups.push(world.placement.record(&tenant).cloned());
                world.placement.answered(&call, bucket.run(&call), world.now);
            }
            backups.push(world.placement.record(&tenant).cloned());
        }
        let Some(backup) = backups.get(age).cloned() else { continue };
        let living = bucket.tenant.unwrap();
        let tenants = backup.into_iter().map(|record| (tenant.clone(), record)).collect();
        world.restore(Records { tenants, servers });
        let is_denied = |world: &World| {
            let placement = &world.placement;
            placement.served_route(&tenant).is_err()
                || placement.knows(&tenant) && placement.answer(&tenant).is_none()
        };
        assert!(!is_denied(&world), "backup {age}");

        // Restarts raise generations, which must not lift a tombstone over the new tenant.
        let mut assigned = Vec::new();
        (200..210).for_each(|boot| assigned = world.register(1, boot).unwrap());
        assigned.extend(match is_held {
            true => world.claim(0, (living.0, bucket.generation.0)),
            false => world.register(0, 200).unwrap(),
        });
        for Attach { tenant, generation, attempt, intent, .. } in assigned {
            let run = world.placement.roster.run(world.placement.record(&tenant).unwrap().server);
            let call = Call {
                tenant,
                generation,
                action: Action::Attach(intent),
                run: run.unwrap(),
                attempt,
            };
            world.placement.answered(&call, bucket.run(&call), world.now);
        }
        world.take_census(&bucket);
        assert!(!is_denied(&world), "backup {age}");
        world.converge(&mut bucket);
        let route = world.placement.served_route(&tenant).unwrap().unwrap();
        assert_eq!((bucket.tenant, route.incarnation), (Some(living), living), "backup {age}");
        assert_eq!(route.generation, bucket.generation, "backup {age}");
    }
}

#[test]
fn a_tenant_whose_servers_record_was_not_saved_is_not_denied_and_finds_an_owner() {
    let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
    world.create(&tenant, Some(1));
    world.converge(&mut bucket);
    let saved = world.placement.take_changed();
    world.restore(Records { servers: Vec::new(), ..saved });
    assert!(!world.placement.knows(&tenant));

    world.register(0, 100).unwrap();
    world.converge(&mut bucket);
    let route = world.placement.served_route(&tenant).unwrap().unwrap();
    assert_eq!((route.server.0, route.incarnation.0, route.generation.0), (0, 1, 2));
}

#[test]
fn a_heartbeat_from_before_a_registration_vouches_for_nobody() {
    let (mut world, tenant) = (World::new(1), name("a"));
    world.create(&tenant, None);
    world.attach(&tenant);
    let late = Heartbeat { is_sure: true, ..world.plain_heartbeat(0) };
    let saved = world.placement.take_changed();
    world.restore(saved);
    let (Heartbeat { server, boot, .. }, (address, url, holding)) = (late.clone(), <_>::default());
    let again = Register { server, boot, attempt: 1, address, url, holding };
    world.placement.register(&again, world.now).unwrap();

    world.placement.heartbeat(&late, world.now);
    assert!(!world.placement.is_confirmed(&tenant));
    world.placement.heartbeat(&Heartbeat { attempt: 1, ..late }, world.now);
    assert!(world.placement.is_confirmed(&tenant));
}

#[test]
fn an_attach_names_the_latest_registration_of_this_term() {
    let (mut world, tenant) = (World::new(1), name("a"));
    world.create(&tenant, None);
    world.attach(&tenant);
    let lost = Lost { tenant: name("a"), generation: Generation(1), stored: Generation(1) };
    world.heartbeat(0, 100, vec![lost]);
    let Heartbeat { server, boot, .. } = world.plain_heartbeat(0);
    let saved = world.placement.take_changed();
    world.restore(saved);
    assert_eq!(world.next_call(&tenant).unwrap().attempt, Some(0));
    for attempt in [1, 2] {
        let (address, url, holding) = <_>::default();
        let again = Register { server, boot, attempt, address, url, holding };
        world.placement.register(&again, world.now).unwrap();
        assert_eq!(world.next_call(&tenant).unwrap().attempt, Some(attempt));
    }
}

/// The records were lost, and the term that began to rebuild them ended in the middle of a save.
#[test]
fn a_claimed_tenant_whose_server_was_not_saved_is_not_denied_even_after_the_census() {
    let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
    world.create(&tenant, Some(1));
    world.converge(&mut bucket);
    world.restore(Records::default());
    world.register(0, 100).unwrap();
    let servers = world.placement.take_changed().servers;
    world.claim(1, (1, 1));
    let tenants = world.placement.take_changed().tenants;
    world.restore(Records { tenants, servers });

    world.take_census(&bucket);
    assert!(!world.placement.knows(&tenant));
    assert_eq!(world.placement.served_route(&tenant), Ok(None));
    world.claim(1, (1, 1));
    world.converge(&mut bucket);
    assert_eq!(world.placement.answer(&tenant).unwrap().route.generation, bucket.generation);
}

/// The record's generation never reached the index, and a later tenant of the name was given it too.
#[test]
fn a_holder_is_believed_about_which_tenant_has_the_generation_on_record() {
    let (mut world, tenant) = (World::new(1), name("a"));
    world.create(&tenant, None);
    world.attach(&tenant);
    (101..104).for_each(|boot| _ = world.register(0, boot).unwrap());
    let backup = world.placement.take_changed();
    world.restore(backup);

    world.boots[0] = 200;
    let assigned = world.claim(0, (4, 4));
    assert_eq!(assigned[0].intent, Intent::Existing(Incarnation(4)));
    world.placement.heartbeat(&Heartbeat { is_sure: true, ..world.plain_heartbeat(0) }, world.now);
    let route = world.placement.served_route(&tenant).unwrap().unwrap();
    assert_eq!((route.incarnation.0, route.generation.0), (4, 4));
}

#[test]
fn a_server_is_not_called_drained_before_it_has_told_this_leader_what_it_holds() {
    let (mut world, server) = (World::new(2), ServerId(0));
    let backup = world.placement.take_changed();
    world.restore(backup);
    world.placement.drain(server).unwrap();
    assert!(!world.heartbeat(0, 100, vec![]));
    assert_eq!(world.placement.is_drained(server, world.now), Ok(false));
    // One that is dead is not waited for.
    assert_eq!(world.placement.is_drained(server, world.now + SILENCE), Ok(true));
    world.claim(0, (1, 1));
    assert_eq!(world.placement.is_drained(server, world.now), Ok(false));
}

/// Still open: a server that is only cut off passes for a dead one.
#[test]
#[should_panic(expected = "it was called drained")]
fn a_server_that_is_cut_off_is_not_called_drained_from_old_records() {
    let (mut world, server) = (World::new(2), ServerId(0));
    let backup = world.placement.take_changed();
    world.restore(backup);
    world.placement.drain(server).unwrap();
    let is_drained = world.placement.is_drained(server, world.now + SILENCE).unwrap();
    assert_eq!(world.claim(0, (1, 1)).len(), 1);
    assert!(!is_drained, "it was called drained while it served a tenant");
}

#[test]
fn a_tenant_on_a_server_that_old_records_call_removed_is_failed_over() {
    use super::failover::Seems::{Dead, Well};
    let (mut world, server) = (World::new(2), ServerId(0));
    world.placement.dismiss(server).unwrap();
    assert_eq!(world.placement.remove_if_drained(server, world.now), Ok(true));
    let backup = world.placement.take_changed();
    world.restore(backup);
    world.register(1, 100).unwrap();
    world.claim(0, (1, 1));
    world.pass(10, &[Dead, Well]);
    assert_eq!(world.owner("a"), 1);
}

#[test]
fn a_run_that_old_records_never_knew_stays_removed_until_it_is_started_again() {
    let (mut world, server) = (World::new(2), ServerId(0));
    let backup = world.placement.take_changed();
    world.register(0, 101).unwrap();
    world.restore(backup);
    world.now += SILENCE;
    world.placement.dismiss(server).unwrap();
    assert_eq!(world.placement.remove_if_drained(server, world.now), Ok(true));

    // It thaws under a later leader, and meets yet another.
    for _ in 0..2 {
        let saved = world.placement.roster.record(server).cloned().unwrap();
        world.restore(Records { tenants: Vec::new(), servers: vec![(server, saved)] });
        world.now += SILENCE;
        assert!(!world.heartbeat(0, 101, vec![]));
        world.register(0, 101).unwrap();
        assert_eq!(world.placement.roster.duty(server), None);
    }
    world.register(0, 102).unwrap();
    assert!(world.placement.roster.duty(server).is_some());
}
