//! Deletion, undelete and purge (rules 11 and 16, R1, R3, R4 and A9).

use tidewell_types::MOST_RETIRED;

use super::*;

const PURGE: Request = Request::Delete { incarnation: None, purge: true, force: false };
const UNDELETE: Request = Request::Undelete { index: None };

impl World {
    /// Converges, and names the calls.
    fn steps(&mut self) -> Vec<&'static str> {
        let describe = |call: Call| match call.action {
            Action::Inspect => "inspect",
            Action::Attach { .. } => "attach",
            Action::Detach => "detach",
            Action::Stop { .. } => "stop",
            Action::Commit { change: Change::Release, .. } => "release",
            Action::Commit { .. } => "commit",
            Action::HandOver { .. } => "hand over",
            Action::Purge => "purge",
        };
        self.converge(&a()).into_iter().map(describe).collect()
    }

    fn plan(&self, request: Request, version: u64) -> Result<Change, ErrorCode> {
        let expected = Expected::Version(version);
        request
            .plan(&a(), &expected, self.model.head(&a()), None, TIMING.grace)
            .map_err(|why| why.code)
    }
}

#[test]
fn a_deleted_tenant_is_kept_for_its_grace_and_then_purged_even_by_a_later_leader() {
    let mut world = World::with_a(1);
    world.request(DELETE);
    assert_eq!(world.steps(), ["stop", "attach", "commit", "purge"]);
    assert_eq!(world.placement.take_changed().revocations, []);
    world.wait(TIMING.second_purge);
    assert_eq!(world.steps(), ["purge", "detach"]);

    world.restore(world.records());
    world.reconnect(0);
    world.wait(TIMING.grace - 2 * HOUR);
    assert_eq!(
        (world.steps().len(), world.placement.census(None, usize::MAX).deleted.len()),
        (0, 1)
    );
    world.wait(HOUR);
    assert_eq!(world.steps(), ["attach", "release", "purge"]);
    assert_eq!(world.plan(UNDELETE, 2), Err(ErrorCode::NoSuchTenant));
    assert!(world.placement.census(None, usize::MAX).deleted.is_empty());
    world.wait(TIMING.second_purge);
    assert_eq!(world.steps(), ["purge", "detach"]);
    assert!(world.placement.alarms.is_empty() && world.placement.unfinished.is_empty());
}

#[test]
fn a_purge_is_repeated_until_it_leaves_nothing_and_outlasts_its_server_and_its_leader() {
    let mut world = World::with_a(1);
    world.request(PURGE);
    world.converge(&a());
    assert!(world.placement.census(None, usize::MAX).deleted.is_empty());
    world.wait(TIMING.second_purge);
    world.answer(&a(), Some(Outcome::Purged { is_complete: false }));

    world.register(0, 7).unwrap();
    world.wait(TIMING.second_purge);
    assert_eq!(world.steps(), ["purge", "attach", "release", "purge"]);

    world.restore(world.records());
    world.reconnect(0);
    world.wait(SILENCE);
    assert_eq!(world.steps(), ["attach", "release", "purge"]);
}

#[test]
fn a_tombstone_that_the_records_lack_is_listed_and_purged_again() {
    let mut world = World::with_a(1);
    world.request(DELETE);
    world.converge(&a());
    world.restore(Records::default());
    world.reconnect(0);
    world.placement.discover(&[a()]);
    world.wait(SILENCE);
    assert_eq!(
        (world.steps(), world.placement.census(None, usize::MAX).deleted.len()),
        (vec!["inspect"], 1)
    );
    world.wait(Duration::ZERO);
    assert_eq!(world.steps(), ["attach", "release", "purge"]);
    assert_eq!(world.placement.census(None, usize::MAX).deleted.len(), 1);
}

#[test]
fn an_undelete_makes_a_new_incarnation_and_no_late_deletion_hits_that() {
    let mut world = World::with_a(1);
    assert_eq!(world.plan(UNDELETE, 1), Err(ErrorCode::Conflict));
    world.request(DELETE);
    world.converge(&a());
    assert_eq!(world.plan(DELETE, 2), Err(ErrorCode::NoSuchTenant));
    assert_eq!(world.plan(PURGE, 2), Ok(Change::Purge { incarnation: Incarnation(1) }));
    assert_eq!(world.plan(Request::Undelete { index: Some(1) }, 2), Err(ErrorCode::NoSuchTenant));
    world.request(UNDELETE);
    assert_eq!(world.steps(), ["attach", "commit"]);
    assert_eq!(world.placement.settled_route(&a()).unwrap().incarnation, Incarnation(3));
    assert_eq!(
        [world.plan(DELETE, 1), world.plan(PURGE, 2)],
        [const { Err(ErrorCode::Conflict) }; 2]
    );
}

#[test]
fn a_purge_that_names_an_incarnation_ends_the_grace_of_no_other() {
    let purge =
        |it| Request::Delete { incarnation: Some(Incarnation(it)), purge: true, force: false };
    let mut world = World::with_a(1);
    world.request(DELETE);
    world.converge(&a());
    assert!(world.plan(purge(1), 2).is_ok());
    assert_eq!(world.plan(purge(7), 2), Err(ErrorCode::NoSuchTenant));
    world.create(&a(), None);
    world.converge(&a());
    world.request(DELETE);
    world.converge(&a());
    for (request, meant) in [(purge(1), 1), (purge(3), 3), (purge(0), 3), (PURGE, 3)] {
        assert_eq!(world.plan(request, 4), Ok(Change::Purge { incarnation: Incarnation(meant) }));
    }
    assert_eq!(world.plan(purge(2), 4), Err(ErrorCode::Conflict));
    assert_eq!(world.plan(PURGE, 2), Err(ErrorCode::Conflict));
}

#[test]
fn a_full_list_of_retired_indexes_refuses_all_but_a_purge() {
    let mut world = World::with_a(1);
    for _ in 0..MOST_RETIRED {
        world.request(DELETE);
        world.converge(&a());
        world.create(&a(), None);
        world.converge(&a());
    }
    let version = 2 * MOST_RETIRED as u64 + 1;
    assert_eq!(world.plan(DELETE, version), Err(ErrorCode::Conflict));
    assert!(world.plan(PURGE, version).is_ok());
}

#[test]
fn an_owner_that_cannot_flush_goes_on_serving_unless_the_deletion_is_forced() {
    for force in [false, true] {
        let mut world = World::with_a(1);
        let deletion = world.request(Request::Delete { incarnation: None, purge: false, force });
        let message = "the store is down".into();
        world.answer(&a(), Some(Outcome::Refused { code: ErrorCode::Unavailable, message }));
        world.converge(&a());
        let expected =
            if force { (Ok(()), None) } else { (Err(ErrorCode::Unavailable), Some((0, 1))) };
        assert_eq!((world.result(deletion).unwrap(), world.lease()), expected);
    }
}

#[test]
fn a_deletion_whose_attach_finds_another_version_spares_the_tenant() {
    let mut world = World::with_a(1);
    let deletion = world.request(DELETE);
    world.obey(&a());
    world.model.indexes.get_mut(&a()).unwrap().last_mut().unwrap().version += 1;
    assert_eq!(world.steps(), ["attach", "attach"]);
    assert_eq!(world.result(deletion), Some(Err(ErrorCode::Conflict)));
    assert_eq!(world.placement.settled_route(&a()).unwrap().incarnation, Incarnation(1));
}

#[test]
fn a_change_with_an_unknown_outcome_is_neither_routed_nor_denied_until_an_attach_settles_it() {
    for (has_landed, leader_changes) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut world = World::with_a(1);
        let deletion = world.request(DELETE);
        (0..2).for_each(|_| _ = world.obey(&a()));
        let commit = world.next_call(&a()).unwrap();
        if has_landed {
            world.run(&a(), &commit, &[]);
        }
        if leader_changes {
            world.restore(world.records());
            world.reconnect(0);
            world.wait(SILENCE);
        } else {
            world.register(0, 7).unwrap();
            assert_eq!(world.result(deletion), Some(Err(ErrorCode::Unavailable)));
        }
        assert!(
            world.placement.route(&a(), world.now).is_none() && !world.placement.seems_vacant(&a())
        );
        assert!(!world.steps().contains(&"commit"), "nobody has asked again");
        assert_eq!(world.placement.seems_vacant(&a()), has_landed);
        assert_eq!(world.is_confirmed(), !has_landed);
    }
}

#[test]
fn a_creation_that_the_records_lack_is_fenced_before_the_name_counts_as_vacant() {
    let mut world = World::new(2);
    let backup = world.records();
    world.create(&a(), Some(1));
    world.obey(&a());
    let commit = world.next_call(&a()).unwrap();
    world.restore(backup);
    world.reconnect(0);
    world.wait(SILENCE);

    let head = world.model.head(&a()).cloned().unwrap();
    world.placement.apply(&a(), Event::Read(Ok(&head)), world.now);
    assert!(!world.placement.seems_vacant(&a()));
    assert_eq!(world.steps(), ["inspect", "attach", "release", "purge"]);
    world.run(&a(), &commit, &[]);
    assert!(world.placement.seems_vacant(&a()) && world.model.incarnation(&a()).is_none());
}

#[test]
fn a_creation_that_a_restart_interrupted_keeps_its_server_if_it_had_landed() {
    let mut world = World::new(2);
    world.create(&a(), Some(1));
    world.obey(&a());
    let records = world.records();
    let commit = world.next_call(&a()).unwrap();
    world.run(&a(), &commit, &[]);
    world.restore(records);
    (0..2).for_each(|server| _ = world.reconnect(server));
    world.wait(SILENCE);
    assert_eq!(world.attach(&a()).run.server, ServerId(1));
}

#[test]
fn a_grace_that_ended_just_before_the_next_deletion_is_purged_within_seconds() {
    let mut world = World::with_a(1);
    world.request(DELETE);
    world.converge(&a());
    world.create(&a(), None);
    world.converge(&a());
    world.wait(TIMING.grace);
    world.request(DELETE);
    assert_eq!(world.steps(), ["stop", "attach", "commit", "purge"]);
    let purge_unix_ms = world.records().tenants[0].1.next_purge_unix_ms.unwrap();
    assert!(purge_unix_ms < world.placement.unix_ms() + 60_000);
}

#[test]
fn a_leader_whose_clock_is_ahead_does_not_deny_what_the_head_still_keeps() {
    let mut world = World::with_a(1);
    world.request(DELETE);
    world.converge(&a());
    world.unix_ms.fetch_add(2 * TIMING.grace.as_millis() as u64, Relaxed);
    assert_eq!(world.placement.census(None, usize::MAX).deleted.len(), 1);
    assert!(world.plan(UNDELETE, 2).is_ok() && world.plan(PURGE, 2).is_ok());
}
