//! Which leases the leader renews, and when an attachment opens (S2, S5 and S6).

use super::failover::Seems::{Dead, Well};
use super::*;

const MOMENT: Duration = Duration::from_millis(250);

impl World {
    /// Fails `a` over from a dead server, and has its attach confirmed.
    fn failing_over() -> (World, Revocation) {
        let mut world = World::with_a(2);
        world.pass(10, &[Dead, Well]);
        let revocation = world.revoke(&a()).expect("the wait runs beside the attach");
        assert!(revocation.covers(&a(), Generation(1)) && !revocation.covers(&a(), Generation(2)));
        world.obey(&a());
        (world, revocation)
    }
}

#[test]
fn a_renewal_lists_only_what_its_server_has_not_acknowledged() {
    let mut world = World::with_tenants(&[4000], false);
    let unanswered = world.plain_heartbeat(0);
    assert_eq!(world.send(unanswered.clone()).unwrap().changes.len(), 4000);
    assert_eq!(world.send(unanswered).unwrap().changes.len(), 4000);
    assert_eq!(world.send(world.plain_heartbeat(0)).unwrap().changes, []);

    world.placement.take_changed();
    world.placement.take_touched();
    world.heartbeat(0);
    assert_eq!(world.placement.take_changed(), Records::default());
    assert!(world.placement.take_touched().is_empty());

    let ended = vec![Ended {
        tenant: name("0-7"),
        generation: Generation(1),
        had_opened: true,
        was_stopped: false,
    }];
    let renewal = world.send(Heartbeat { ended, ..world.plain_heartbeat(0) }).unwrap();
    assert_eq!(renewal.changes, [(name("0-7"), None)]);
}

#[test]
fn a_new_session_is_sent_the_whole_list() {
    let mut world = World::with_a(1);
    (0..2).for_each(|_| _ = world.heartbeat(0));
    world.reconnect(0);
    assert_eq!(world.send(world.plain_heartbeat(0)).unwrap().changes, [(a(), Some(Generation(1)))]);
}

#[test]
fn a_successor_opens_only_once_its_revocation_is_effective() {
    let (mut world, revocation) = World::failing_over();
    assert_eq!((world.lease(), world.revoke(&a())), (None, None));
    assert_eq!(world.placement.take_changed().revocations, std::slice::from_ref(&revocation));
    world.placement.make_effective(revocation.id, world.now);
    assert_eq!(world.lease(), Some((1, 2)));
    assert!(!world.placement.needs_revocation(&mut revocation.clone()));
}

#[test]
fn an_effective_revocation_opens_nothing_before_the_attach_is_confirmed() {
    let mut world = World::with_a(2);
    world.pass(10, &[Dead, Well]);
    let revocation = world.revoke(&a()).unwrap();
    world.placement.make_effective(revocation.id, world.now);
    assert_eq!(world.lease(), None);
    world.obey(&a());
    assert_eq!(world.lease(), Some((1, 2)));
}

#[test]
fn a_revocation_that_is_old_or_withdrawn_opens_nothing_and_is_made_again() {
    for is_withdrawn in [false, true] {
        let (mut world, first) = World::failing_over();
        match is_withdrawn {
            true => world.placement.withdraw_revocation(first.id),
            false => world.now += RELIANCE,
        }
        world.placement.make_effective(first.id, world.now);
        assert_eq!(world.lease(), None);
        assert_ne!(world.revoke(&a()).unwrap().id, first.id);
    }
}

#[test]
fn a_leader_removes_the_revocations_of_earlier_terms_and_does_not_rely_on_them() {
    let (mut world, inherited) = World::failing_over();
    world.restore(Records { revocations: vec![inherited.clone()], ..world.records() });
    assert_eq!(world.placement.take_changed().removed_revocations, [inherited.id]);
    world.reconnect(1);
    world.obey(&a());
    world.placement.make_effective(inherited.id, world.now);
    assert_eq!(world.lease(), None);
}

#[test]
fn a_new_leader_renews_nothing_that_has_not_been_checked() {
    let mut world = World::with_a(1);
    world.restore(world.records());
    world.reconnect(0);
    world.heartbeat(0);
    assert_eq!(world.lease(), None);
    world.check(0);
    assert_eq!(world.lease(), Some((0, 1)));
}

#[test]
fn an_owner_that_hands_over_is_renewed_and_routed_to_however_long_the_attach_takes() {
    let mut world = World::with_a(2);
    world.migrate(1);
    world.placement.apply(&a(), Event::Failed(Error::unavailable("the store is down")), world.now);
    world.wait(HOUR);
    assert_eq!((world.revoke(&a()), world.lease()), (None, Some((0, 1))));
    assert_eq!(world.placement.served_route(&a(), world.now).unwrap().route.server, ServerId(0));

    world.obey(&a());
    assert_eq!((world.revoke(&a()), world.lease()), (None, Some((0, 1))));
    assert_eq!(world.obey(&a()).action, Action::Detach);
    assert_eq!((world.revoke(&a()), world.lease()), (None, Some((1, 2))));
}

#[test]
fn an_owner_that_does_not_end_or_keeps_committing_is_revoked_and_no_longer_renewed() {
    for outcome in [None, Some(Outcome::Contended)] {
        let mut world = World::with_a(2);
        world.migrate(1);
        world.answer(&a(), outcome);
        world.wait(MOMENT);
        assert!(world.revoke(&a()).is_some());
        assert_eq!(world.lease(), None);
    }
}

#[test]
fn only_the_end_of_the_generation_just_before_spares_the_wait_and_only_if_that_had_opened() {
    let mut world = World::with_a(3);
    world.migrate(1);
    world.obey(&a());
    world.migrate(2);
    while world.next_call(&a()).is_some() {
        world.obey(&a());
    }
    assert_eq!(world.lease(), None);
    assert!(world.revoke(&a()).unwrap().covers(&a(), Generation(2)));
}

#[test]
fn a_forced_deletion_waits_for_the_lease_of_an_owner_that_did_not_stop() {
    let mut world = World::with_a(2);
    let deletion = world.request(Request::Delete { incarnation: None, purge: false, force: true });
    world.pass(10, &[Dead, Well]);
    world.obey(&a());
    assert_eq!((world.next_call(&a()), world.result(deletion)), (None, None));
    world.converge(&a());
    assert_eq!(world.result(deletion), Some(Ok(())));
}

#[test]
fn the_reported_end_of_an_attachment_that_never_opened_spares_no_wait() {
    let (mut world, _) = World::failing_over();
    world.lose(1, &a());
    world.obey(&a());
    assert_eq!(world.lease(), None);
}
