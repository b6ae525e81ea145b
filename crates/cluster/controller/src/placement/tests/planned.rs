//! No owner that may be alive is replaced without its last flush, except by force or by a failover.

use tidewell_types::SERVING_LEASE;

use super::*;

impl World {
    fn has_failed(&self, hand_over: u64) -> bool {
        self.placement.tenants[&a()].hand_over_failure(hand_over).is_some()
    }
}

#[test]
fn a_hand_over_is_repeated_until_its_owner_confirms_or_refuses_it() {
    let mut world = World::with_a(2);
    let id = world.hand_over(1).unwrap().unwrap();
    let first = world.next_call(&a()).unwrap();
    world.placement.apply(&a(), Event::Failed(Error::unavailable("it timed out")), world.now);
    let refusal = Outcome::Refused { code: ErrorCode::Unavailable, message: String::new() };
    assert_eq!(world.answer(&a(), Some(refusal.clone())), first);
    assert!(world.has_failed(id) && world.converge(&a()).is_empty());
    assert_eq!((world.lease(), world.placement.tenants[&a()].pin), (Some((0, 1)), None));

    let id = world.hand_over(1).unwrap().unwrap();
    world.placement.answered(&a(), &first, &[], &refusal, world.now);
    assert_eq!(world.converge(&a()).len(), 3);
    assert_eq!((world.lease(), world.has_failed(id)), (Some((1, 2)), false));
}

#[test]
fn whatever_becomes_of_the_owner_the_next_generation_is_its_successors() {
    let failures: [fn(&mut World); 3] = [
        |it| {
            it.placement.apply(
                &a(),
                Event::FailedOver { to: ServerId(2), is_in_touch: false },
                it.now,
            )
        },
        |it| drop(it.register(0, 7)),
        |it| it.lose(0, &a()),
    ];
    for fail in failures {
        let mut world = World::with_a(3);
        let id = world.hand_over(1).unwrap().unwrap();
        fail(&mut world);
        world.converge(&a());
        assert_eq!((world.lease(), world.has_failed(id)), (Some((1, 2)), true));
    }
}

#[test]
fn an_unforced_move_never_passes_a_successor_that_may_have_opened_by_itself() {
    let mut world = World::with_a(3);
    world.hand_over(1).unwrap();
    for _ in 0..3 {
        let before = world.placement.tenants[&a()].state().clone();
        assert_eq!([0, 2].map(|server| world.hand_over(server)), [Ok(None), Ok(None)]);
        assert_eq!(*world.placement.tenants[&a()].state(), before);
        world.obey(&a());
    }
    assert!(world.hand_over(2).unwrap().is_some());

    // Nor does a later leader, which the successor has yet to register with.
    world.obey(&a());
    world.restore(world.records());
    world.reconnect(0);
    let mut preparation = world.placement.begin_preparation(&a());
    preparation.stored = Some(Generation(2));
    let to = Migrate { server: ServerId(0), force: false };
    assert_ne!(world.placement.admit_move(&a(), &to, &preparation, world.now), Ok(true));
}

#[test]
fn a_forced_move_does_not_wait_for_a_hand_over() {
    for (server, generation) in [(0, 3), (1, 2), (2, 3)] {
        let mut world = World::with_a(3);
        world.hand_over(1).unwrap();
        let to = Migrate { server: ServerId(server), force: true };
        let preparation = world.placement.begin_preparation(&a());
        assert!(world.placement.admit_move(&a(), &to, &preparation, world.now).unwrap());
        world.placement.migrate(&a(), &to, &preparation, world.now).unwrap();
        let calls = world.converge(&a());
        assert!(!calls.iter().any(|it| matches!(it.action, Action::HandOver { .. })));
        assert_eq!(world.lease(), Some((server, generation)));
    }
}

#[test]
fn a_server_is_not_drained_while_a_tenant_is_being_handed_over_to_it() {
    let mut world = World::with_a(2);
    world.hand_over(1).unwrap();
    world.placement.drain(ServerId(1)).unwrap();
    assert_eq!(world.placement.is_drained(ServerId(1), world.now), Ok(false));
}

#[test]
fn only_a_forced_deletion_outlasts_an_owner_that_fails_before_its_flush() {
    let failures: [fn(&mut World); 3] = [
        |it| it.placement.apply(&a(), Event::Moved { to: ServerId(1), is_planned: false }, it.now),
        |it| drop(it.register(0, 7)),
        |it| it.lose(0, &a()),
    ];
    for (fail, force) in failures.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::with_a(2);
        let job = world.request(Request::Delete { incarnation: None, purge: false, force });
        fail(&mut world);
        world.converge(&a());
        let expected = if force { Ok(()) } else { Err(ErrorCode::Unavailable) };
        assert_eq!((world.result(job), world.lease().is_none()), (Some(expected), force));
    }
}

#[test]
fn a_heartbeat_that_overtakes_the_answer_to_a_stop_confirms_it_too() {
    let mut world = World::with_a(1);
    let job = world.request(DELETE);
    let generation = Generation(1);
    world.model.detach(ServerId(0), &a(), generation);
    let ended = vec![Ended { tenant: a(), generation, had_opened: true, was_stopped: true }];
    world.send(Heartbeat { ended, ..world.plain_heartbeat(0) });
    world.converge(&a());
    assert_eq!(world.result(job), Some(Ok(())));
}

#[test]
fn a_deletion_behind_a_crash_gives_writers_time_to_resend() {
    let mut world = World::with_a(1);
    world.register(0, 7).unwrap();
    world.converge(&a());
    let job = world.request(DELETE);
    assert_eq!(world.converge(&a()), []);
    world.wait(SILENCE);
    world.converge(&a());
    assert_eq!(world.result(job), Some(Ok(())));
}

#[test]
fn an_old_record_does_not_take_a_tenant_from_an_owner_that_registers_late() {
    let mut world = World::with_a(2);
    let old = world.records();
    world.migrate(1);
    world.converge(&a());
    world.restore(old);
    world.reconnect(0);
    world.converge(&a());
    world.wait(Duration::from_secs(2));
    world.converge(&a());
    world.reconnect(1);
    world.check(1);
    assert_eq!(world.lease(), Some((1, 2)));
}

#[test]
fn writers_also_get_time_to_resend_after_a_forced_move_and_under_a_new_leader() {
    for has_new_leader in [false, true] {
        let mut world = World::with_a(2);
        let to = Migrate { server: ServerId(1), force: true };
        let preparation = world.placement.begin_preparation(&a());
        assert!(world.placement.admit_move(&a(), &to, &preparation, world.now).unwrap());
        world.migrate(1);
        world.converge(&a());
        if has_new_leader {
            world.restore(world.records());
            world.reconnect(1);
            world.check(1);
        }
        let job = world.request(DELETE);
        assert_eq!(world.converge(&a()), []);
        world.wait(SILENCE);
        world.converge(&a());
        assert_eq!(world.result(job), Some(Ok(())));
    }
}

#[test]
fn an_attach_that_rests_on_an_old_record_is_not_moved_past_the_real_owner() {
    let mut world = World::with_a(3);
    let backup = world.records();
    world.migrate(1);
    world.converge(&a());
    world.restore(backup);
    assert_eq!(world.reconnect(0).len(), 1);
    world.reconnect(2);
    let preparation = world.placement.begin_preparation(&a());
    let to = Migrate { server: ServerId(2), force: false };
    assert_eq!(world.placement.admit_move(&a(), &to, &preparation, world.now), Ok(false));
}

#[test]
fn a_move_on_record_is_taken_back_only_if_the_bucket_shows_no_later_owner() {
    for has_moved_on in [true, false] {
        let mut world = World::with_a(2);
        world.migrate(1);
        let backup = world.records();
        world.converge(&a());
        if has_moved_on {
            world.register(2, 100).unwrap();
            world.migrate(2);
            world.converge(&a());
        }
        world.restore(backup);
        world.reconnect(0);
        world.register(1, 7).unwrap();
        let mut preparation = world.placement.begin_preparation(&a());
        let to = Migrate { server: ServerId(0), force: false };
        assert_eq!(world.placement.admit_move(&a(), &to, &preparation, world.now), Ok(false));
        preparation.stored = world.model.head(&a()).map(|it| it.receipt.generation);
        let admitted = world.placement.admit_move(&a(), &to, &preparation, world.now);
        assert_eq!(admitted, Ok(!has_moved_on));
    }
}

#[test]
fn the_route_to_an_owner_that_hands_over_is_confirmed_only_until_its_successor_could_open() {
    for has_answered in [false, true] {
        let mut world = World::with_a(2);
        world.hand_over(1).unwrap();
        world.wait(SERVING_LEASE / 2);
        if has_answered {
            world.obey(&a());
        }
        assert_eq!((world.lease(), world.is_confirmed()), (Some((0, 1)), true));
        world.wait(SERVING_LEASE / 2);
        assert_eq!((world.lease(), world.is_confirmed()), (Some((0, 1)), false));
        let owner = world.placement.tenants[&a()].lease_holder().unwrap();
        world.placement.apply(&a(), Event::Prolonged(owner, world.now), world.now);
        assert!(world.is_confirmed());
        world.converge(&a());
        assert_eq!((world.lease(), world.is_confirmed()), (Some((1, 2)), true));
    }
}

#[test]
fn a_last_lease_is_prolonged_only_on_the_word_of_the_session_that_the_index_names() {
    for has_answered in [false, true] {
        let mut world = World::with_a(2);
        let (owner, named) = (world.placement.tenants[&a()].newest(), world.sessions[&1].0);
        world.hand_over(1).unwrap();
        let call = if has_answered { world.obey(&a()) } else { world.next_call(&a()).unwrap() };
        let Action::HandOver { successor_id, .. } = call.action else { panic!("{call:?}") };
        assert_eq!(successor_id, named.successor_id());
        let asked =
            |world: &World| Some(world.placement.parties_to_hand_over(&a(), owner)?.2.session);
        assert_eq!(asked(&world), Some(named));
        world.register(1, 7).unwrap();
        assert_eq!(asked(&world), None);
    }
}

#[test]
fn a_move_is_prepared_again_if_another_process_has_replaced_the_one_that_expects_it() {
    let mut world = World::with_a(2);
    let (owner, expected_in) = (world.placement.tenants[&a()].newest(), world.sessions[&1].0);
    let mut preparation = world.placement.begin_preparation(&a());
    preparation.flushed = Some(Flushed { owner, expected_in, can_commit: true });
    let to = Migrate { server: ServerId(1), force: false };
    assert_eq!(world.placement.admit_move(&a(), &to, &preparation, world.now), Ok(true));
    world.register(1, 7).unwrap();
    assert_eq!(world.placement.admit_move(&a(), &to, &preparation, world.now), Ok(false));
}

#[test]
fn a_repeated_migration_learns_the_outcome_of_the_hand_over_that_it_joins() {
    let mut world = World::with_a(2);
    let id = world.hand_over(1).unwrap().unwrap();
    assert_eq!(world.hand_over(1), Ok(Some(id)));
}
