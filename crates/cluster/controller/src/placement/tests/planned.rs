//! No owner that may be alive is replaced without its last flush, except by force or by a failover.

use tidewell_protocol::control::NOTICE_DELAY;

use super::*;

impl World {
    /// Whether the leader calls off the hand-over of `a` that server 0 reports.
    fn calls_off(&mut self) -> bool {
        let handing_over = vec![(a(), Generation(1))];
        let renewal = self.send(Heartbeat { handing_over, ..self.plain_heartbeat(0) }).unwrap();
        !renewal.called_off.is_empty()
    }
}

#[test]
fn a_hand_over_is_called_off_only_when_no_move_rests_on_it() {
    let mut world = World::with_a(2);
    let preparation = world.placement.begin_preparation(&a());
    assert!(!world.calls_off());
    drop(preparation);
    assert!(world.calls_off());

    let _of_dead_leader = world.placement.begin_preparation(&a());
    for has_moved in [false, true] {
        if has_moved {
            world.migrate(1);
            assert!(!world.calls_off());
        }
        world.restore(world.records());
        world.reconnect(0);
        world.check(0);
        assert_eq!(world.calls_off(), !has_moved);
    }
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
fn the_route_to_an_owner_that_hands_over_is_confirmed_only_while_it_can_have_given_no_notice() {
    let mut world = World::with_a(2);
    let old = world.send(world.plain_heartbeat(0)).unwrap().stamp;
    world.send(Heartbeat { stamp: Some(old), ..world.plain_heartbeat(0) });
    world.migrate(1);
    assert_eq!((world.lease(), world.is_confirmed()), (Some((0, 1)), true));
    world.now += NOTICE_DELAY;
    assert!(!world.is_confirmed());

    let handing_over = vec![(a(), Generation(1))];
    let delayed = Heartbeat { stamp: Some(old), handing_over, ..world.plain_heartbeat(0) };
    let new = world.send(delayed.clone()).unwrap().stamp;
    assert!(!world.is_confirmed(), "a heartbeat that was long on its way proves nothing");
    world.placement.take_touched();
    world.send(Heartbeat { stamp: Some(new), ..delayed });
    assert!(world.is_confirmed() && world.placement.take_touched().contains(&a()));

    world.converge(&a());
    world.now += NOTICE_DELAY;
    assert_eq!((world.lease(), world.is_confirmed()), (Some((1, 2)), true));
}

#[test]
fn nor_is_it_confirmed_for_longer_by_a_leader_whose_records_lack_the_move() {
    let mut world = World::with_a(2);
    world.restore(world.records());
    world.reconnect(0);
    world.check(0);
    assert!(world.is_confirmed() && world.calls_off());
    world.now += NOTICE_DELAY;
    assert!(!world.is_confirmed(), "the call-off may have been lost");

    let stamp = world.send(world.plain_heartbeat(0)).map(|it| it.stamp);
    world.send(Heartbeat { stamp, ..world.plain_heartbeat(0) });
    world.now += NOTICE_DELAY;
    assert!(world.is_confirmed(), "an owner that stays needs no heartbeats");
}
