//! Leaders that start from records which are old, lost, or of an earlier version.

use serde_json::{from_value, json};
use tidewell_protocol::control::Held;
use tidewell_protocol::http::{BranchSource, Duty};
use tidewell_types::Lsn;

use super::failover::Seems::{Dead, Well};
use super::*;

const FIRST: ServerId = ServerId(0);

impl World {
    /// Registers a server's present run, which says that it holds `a`.
    fn claim(&mut self, server: u32, incarnation: u64, generation: u64) {
        let incarnation = Incarnation(incarnation);
        let holding = vec![Held {
            tenant: a(),
            incarnation,
            token_rule: Default::default(),
            generation: Generation(generation),
        }];
        let run = Register { holding, ..self.registration(server, self.boots[&server]) };
        self.admit(&run).unwrap();
    }

    /// Lets time pass on both clocks, in which no server is heard.
    fn pass_in_silence(&mut self, time: Duration) {
        self.now += time;
        self.unix_ms.fetch_add(time.as_millis() as u64, Relaxed);
    }

    /// Registers a run of the first server that has been admitted before, and returns its duty.
    fn come_back(&mut self, boot: u64, started: Instant) -> Option<Duty> {
        let uptime_ms = Some((self.now - started).as_millis() as u64);
        let run = Register { uptime_ms, ..self.registration(0, boot) };
        self.admit(&run).unwrap();
        self.placement.roster.duty(FIRST)
    }

    /// The first server starts run 101, freezes, and is removed by a leader whose restored records
    /// know only run 100. Also returns when run 101 started.
    fn with_an_unknown_run_removed() -> (World, Instant) {
        let mut world = World::new(2);
        let backup = world.records();
        let started = world.now;
        world.register(0, 101).unwrap();
        world.restore(backup);
        world.pass_in_silence(SILENCE);
        world.placement.dismiss(FIRST).unwrap();
        assert_eq!(world.placement.remove_if_drained(FIRST, world.now), Ok(true));
        (world, started)
    }
}

#[test]
fn the_records_of_earlier_versions_keep_their_placement_pins_and_servers() {
    let tenant = |life, rest: serde_json::Value| {
        let mut record = json!({"life": life, "server": 1, "generation": 5, "pin": 1, "former": [], "purges": 0});
        record.as_object_mut().unwrap().extend(rest.as_object().cloned().unwrap());
        record
    };
    let floors =
        json!({"seen": 2, "floor": [5, 9], "other_floors": [[4, 1, 77]], "unjudged": [[3, 1]]});
    let tenants = json!([
        ["a", tenant(json!({"attached": 3}), floors)],
        ["b", tenant(json!({"attaching": 3}), json!({}))],
        ["c", tenant(json!({"deleting": 3}), json!({}))],
        ["d", tenant(json!({"creating": {}}), json!({}))],
        ["e", tenant(json!("deleted"), json!({"purges": 2}))],
    ]);
    let servers = json!([
        [0, {"boot": 100, "replaced_boots": [], "address": "x:1", "url": "http://x", "duty": "draining"}],
        [1, {"boot": 100, "replaced_boots": [9], "address": "y:1", "url": "http://y", "duty": "serving",
             "bucket": {"url": "s3://bucket", "id": "old"}, "endpoint": 7, "was_removed_unseen": true}],
    ]);
    let mut world = World::new(2);
    let tenants = from_value(tenants).unwrap();
    world.restore(Records { tenants, servers: from_value(servers).unwrap(), ..Records::default() });
    assert_eq!(world.placement.roster.duty(FIRST), Some(Duty::Draining));
    let given = world.register(1, 7).unwrap();
    let given = Vec::from_iter(given.iter().map(|it| (it.tenant.as_str(), it.generation.0)));
    assert_eq!(given, [("a", 6), ("b", 6)]);
    assert_eq!(world.placement.tenants[&a()].pin, Some(ServerId(1)));

    // The requests that they saved are not carried out, but a purge is.
    world.wait(SILENCE);
    let mut action = |tenant| world.next_call(&name(tenant)).unwrap().action;
    assert_eq!([action("c"), action("d")], [Action::Inspect, Action::Inspect]);
    assert!(matches!(action("e"), Action::Attach { .. }));
}

#[test]
fn the_records_of_another_cluster_are_void() {
    let mut world = World::with_a(1);
    let records = world.records();
    world.placement.policy.cluster_id = ClusterId(2);
    world.restore(records);
    assert!(world.placement.tenant(&a()).is_none() && world.placement.roster.runs().is_empty());
    assert_eq!(world.placement.take_changed(), Records::default(), "a mistyped id erases nothing");
}

#[test]
fn a_tenant_stays_with_the_holder_of_its_highest_generation_whoever_speaks_first() {
    for claims in [[(0, 4), (1, 9)], [(1, 9), (0, 4)]] {
        let mut world = World::new(2);
        world.restore(Records::default());
        claims.into_iter().for_each(|(server, generation)| world.claim(server, 1, generation));
        let route = world.placement.served_route(&a(), world.now).unwrap().route;
        assert_eq!((route.server.0, route.generation.0), (1, 9));
        let call = world.next_call(&a()).unwrap();
        assert_eq!((call.action, call.run.server.0, call.generation.0), (Action::Detach, 0, 4));
    }
}

#[test]
fn a_server_that_registers_again_with_good_records_changes_nothing() {
    let mut world = World::with_a(1);
    world.restore(world.records());
    assert!(!world.heartbeat(0));
    assert_eq!(world.reconnect(0), []);
    world.check(0);
    assert_eq!(world.lease(), Some((0, 1)));
    assert_eq!(world.placement.take_changed(), Records::default());
}

#[test]
fn an_old_record_vouches_for_nobody_until_its_server_has_seen_the_index() {
    let mut world = World::with_a(2);
    let backup = world.records();
    let late = Heartbeat { checked: vec![(a(), Generation(1))], ..world.plain_heartbeat(0) };
    world.pass(10, &[Dead, Well]);
    world.converge(&a());
    world.restore(backup);
    world.reconnect(0);
    // What it told an earlier leader does not count.
    world.send(late);
    assert!(!world.is_confirmed());
    world.check(0);
    assert!(!world.is_confirmed());
    // The later owner is first given time to claim it.
    world.converge(&a());
    assert!(!world.is_confirmed());
    world.wait(SILENCE);
    assert_eq!(world.attach(&a()).generation, Generation(3));
    assert!(world.is_confirmed());
}

#[test]
fn neither_a_scan_nor_a_creation_displaces_an_owner_that_has_yet_to_register() {
    let mut world = World::with_a(2);
    world.restore(Records::default());
    world.reconnect(1);
    world.create(&a(), None);
    world.placement.discover(&[a()]);
    world.converge(&a());
    world.reconnect(0);
    world.check(0);
    assert_eq!(world.lease(), Some((0, 1)));
}

#[test]
fn nobody_is_told_that_a_server_does_not_exist_or_is_the_last() {
    let mut world = World::new(0);
    world.now += HOUR;
    assert_eq!(world.placement.drain(FIRST).unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(world.placement.fill(FIRST, world.now).unwrap_err().code, ErrorCode::Unavailable);
    world.register(0, 100).unwrap();
    assert_eq!(world.placement.fill(FIRST, world.now), Ok(()));
    assert_eq!(world.placement.drain(FIRST).unwrap_err().code, ErrorCode::Unavailable);
    world.register(1, 100).unwrap();
    assert_eq!(world.placement.drain(FIRST), Ok(()));
}

/// A tenant is created, moved, deleted and created again, and a backup is taken at every step.
#[test]
fn a_backup_of_any_age_leads_back_to_the_tenant_that_the_store_has() {
    for (age, is_held) in (0..20).flat_map(|age| [(age, false), (age, true)]) {
        let mut world = World::new(2);
        let mut backups = vec![world.records()];
        for step in 0..4 {
            match step {
                1 => world.migrate(1),
                2 => _ = world.request(DELETE),
                _ => _ = world.create(&a(), Some(0)).unwrap(),
            }
            while world.next_call(&a()).is_some() {
                backups.push(world.records());
                world.obey(&a());
            }
            backups.push(world.records());
        }
        let Some(backup) = backups.get(age).cloned() else { continue };
        let head = world.model.head(&a()).cloned().unwrap();
        world.restore(backup);

        // Restarts raise generations, which must not lift a tombstone over the new tenant.
        (200..202).for_each(|boot| _ = world.register(1, boot).unwrap());
        world.register(0, if is_held { 100 } else { 200 }).unwrap();
        world.check(0);
        world.placement.apply(&a(), Event::Read(Ok(&head)), world.now);
        assert!(!world.placement.seems_vacant(&a()), "backup {age}");
        world.wait(SILENCE);
        world.converge(&a());
        let route = world.placement.settled_route(&a()).unwrap();
        let stored = world.model.head(&a()).unwrap();
        assert_eq!(
            [stored.incarnation, Some(route.incarnation)],
            [head.incarnation; 2],
            "backup {age}"
        );
        assert_eq!(route.generation, stored.receipt.generation, "backup {age}");
    }
}

#[test]
fn a_tenant_whose_servers_record_was_not_saved_is_not_denied_and_finds_an_owner() {
    for (server, owner) in [(0, (0, 1)), (1, (1, 2))] {
        let mut world = World::with_a(2);
        world.restore(Records { servers: Vec::new(), ..world.records() });
        assert!(!world.placement.seems_vacant(&a()));
        world.reconnect(server);
        world.check(server);
        world.wait(SILENCE);
        world.converge(&a());
        assert_eq!(world.lease(), Some(owner));
    }
}

/// The record's generation never reached the index, and a later tenant of the name was given it too.
#[test]
fn a_holder_is_believed_about_which_tenant_has_the_generation_on_record() {
    let mut world = World::with_a(1);
    (101..104).for_each(|boot| _ = world.register(0, boot).unwrap());
    world.restore(world.records());
    world.claim(0, 4, 4);
    let route = world.placement.served_route(&a(), world.now).unwrap().route;
    assert_eq!((route.incarnation.0, route.generation.0), (4, 4));
}

#[test]
fn a_server_that_is_cut_off_is_not_called_drained_from_old_records() {
    let mut world = World::new(2);
    world.restore(world.records());
    world.placement.drain(FIRST).unwrap();
    for later in [Duration::ZERO, HOUR] {
        assert_eq!(world.placement.is_drained(FIRST, world.now + later), Ok(false));
    }
    world.claim(0, 1, 1);
    assert_eq!(world.placement.is_drained(FIRST, world.now), Ok(false));
}

#[test]
fn a_dead_server_that_this_leader_never_heard_can_be_removed() {
    let mut world = World::new(2);
    world.restore(world.records());
    world.placement.dismiss(FIRST).unwrap();
    assert_eq!(world.placement.remove_if_drained(FIRST, world.now), Ok(false));
    assert_eq!(world.placement.remove_if_drained(FIRST, world.now + SILENCE), Ok(true));
}

#[test]
fn a_tenant_on_a_server_that_old_records_call_removed_is_failed_over() {
    let mut world = World::new(2);
    world.placement.dismiss(FIRST).unwrap();
    assert_eq!(world.placement.remove_if_drained(FIRST, world.now), Ok(true));
    world.restore(world.records());
    world.reconnect(1);
    world.claim(0, 1, 1);
    world.pass(10, &[Dead, Well]);
    assert_eq!(world.owner("a"), 1);
}

#[test]
fn a_removal_in_restored_records_is_void_for_a_later_run() {
    let mut world = World::new(2);
    world.placement.dismiss(FIRST).unwrap();
    world.restore(world.records());
    world.register(0, 101).unwrap();
    world.placement.finish_removals(world.now);
    assert_eq!(world.placement.roster.duty(FIRST), Some(Duty::Serving));
}

#[test]
fn a_removal_outlasts_its_leader_and_a_fill_readmits_the_server_while_it_runs() {
    let mut world = World::new(2);
    world.placement.dismiss(FIRST).unwrap();
    world.restore(world.records());
    world.reconnect(0);
    world.placement.finish_removals(world.now);
    assert_eq!(world.placement.roster.duty(FIRST), None);
    assert!(world.placement.fill(FIRST, world.now + SILENCE).is_err());
    world.placement.fill(FIRST, world.now).unwrap();
    assert_eq!(world.placement.roster.duty(FIRST), Some(Duty::Filling));
}

#[test]
fn a_run_that_old_records_never_knew_stays_removed_until_it_is_started_again() {
    let (mut world, started) = World::with_an_unknown_run_removed();
    // It thaws under a later leader, and meets yet another.
    for _ in 0..2 {
        world.restore(world.records());
        world.pass_in_silence(SILENCE);
        assert!(!world.heartbeat(0));
        assert_eq!(world.come_back(101, started), None);
    }
    world.register(0, 102).unwrap();
    assert_eq!(world.placement.roster.duty(FIRST), Some(Duty::Serving));
}

#[test]
fn a_removed_run_that_old_records_never_knew_stays_out_though_it_sends_no_heartbeat_first() {
    let (mut world, started) = World::with_an_unknown_run_removed();
    assert_eq!(world.come_back(101, started), None, "it joined without a restart");
    // A new run joins even if the leader's clock has been set back.
    world.unix_ms.fetch_sub(HOUR.as_millis() as u64, Relaxed);
    world.register(0, 102).unwrap();
    assert_eq!(world.placement.roster.duty(FIRST), Some(Duty::Serving));
}

#[test]
fn a_fill_readmits_a_removed_run_that_old_records_never_knew() {
    let (mut world, started) = World::with_an_unknown_run_removed();
    assert_eq!(world.come_back(101, started), None);
    world.placement.fill(FIRST, world.now).unwrap();
    world.restore(world.records());
    assert_eq!(world.come_back(101, started), Some(Duty::Filling));
}

#[test]
fn a_restored_removal_of_a_silent_server_is_void_for_a_run_that_started_after_it() {
    let (mut world, _) = World::with_an_unknown_run_removed();
    let backup = world.records();
    world.pass_in_silence(SILENCE);
    let started = world.now;
    world.register(0, 102).unwrap();
    world.pass_in_silence(HOUR);
    world.restore(backup);
    assert_eq!(world.come_back(102, started), Some(Duty::Serving));
}

#[test]
fn a_branch_whose_name_turns_out_to_have_a_tenant_asks_for_no_loan() {
    let mut world = World::with_a(2);
    world.restore(Records { tenants: Vec::new(), ..world.records() });
    world.reconnect(1);
    let source = BranchSource { tenant: name("parent"), incarnation: Incarnation(1), lsn: Lsn(0) };
    let branch = Request::Branch { source, is_at_end: false };
    world.placement.create(&a(), &branch, Some(ServerId(1)), 0, world.now).unwrap();
    world.answer(&a(), Some(Outcome::Contended));
    while world.next_call(&a()).is_some() {
        world.obey(&a());
    }
    let tenant = &world.placement.tenants[&a()];
    assert!(tenant.is_between_owners() && tenant.job().is_some());
    assert!(!tenant.awaits_loan());
    world.converge(&a());
    assert_eq!(world.placement.tenants[&a()].incarnation(), Some(Incarnation(1)));
}
