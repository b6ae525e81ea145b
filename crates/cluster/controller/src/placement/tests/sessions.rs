//! Registrations, and the first placement of a tenant.

use super::*;

#[test]
fn tenants_go_to_the_least_loaded_live_server() {
    let mut world = World::new(3);
    world.create(&name("pinned"), Some(0));
    world.now += SILENCE;
    assert!(world.heartbeat(0) && world.heartbeat(2));
    let owners = ["a", "b", "c"].map(|tenant| {
        world.create(&name(tenant), None);
        world.attach(&name(tenant)).run.server.0
    });
    assert_eq!(owners, [2, 0, 2]);
}

#[test]
fn a_create_leaves_a_silent_server_unless_it_is_pinned_there() {
    let mut world = World::new(2);
    world.create(&name("free"), None);
    world.create(&name("pinned"), Some(0));
    world.now += SILENCE;
    world.heartbeat(1);
    let mut whither = |tenant| {
        world.next_call(&name(tenant)).map(|call| (call.run.server.0, call.generation.0)).unwrap()
    };
    assert_eq!([whither("free"), whither("pinned")], [(1, 2), (0, 1)]);
}

#[test]
fn only_a_new_run_raises_generations() {
    let mut world = World::with_a(1);
    let generations = [100, 7, 7, 8].map(|boot| {
        world.register(0, boot).unwrap();
        world.converge(&a());
        world.lease().unwrap().1
    });
    assert_eq!(generations, [1, 2, 2, 3]);
}

#[test]
fn a_repeated_registration_changes_nothing_and_an_earlier_one_is_refused() {
    let mut world = World::with_a(1);
    let earlier = world.registration(0, 7);
    let latest = world.registration(0, 7);
    world.admit(&latest).unwrap();
    world.converge(&a());
    let heartbeat = world.plain_heartbeat(0);
    assert_eq!(world.admit(&latest), Ok(vec![]));
    assert_eq!(world.admit(&earlier).unwrap_err().code, ErrorCode::Unavailable);
    assert!(world.send(heartbeat).is_some());
    assert_eq!(world.lease(), Some((0, 2)));
}

#[test]
fn a_replaced_run_cannot_disturb_its_living_replacement() {
    let mut world = World::with_a(1);
    let of_old_run = world.plain_heartbeat(0);
    world.register(0, 7).unwrap();
    let before = world.placement.census(None, usize::MAX).routes;

    assert_eq!(world.register(0, 100).unwrap_err().code, ErrorCode::Unavailable);
    let ended = vec![Ended {
        tenant: a(),
        generation: Generation(2),
        had_opened: true,
        was_stopped: false,
    }];
    assert_eq!(world.send(Heartbeat { ended, ..of_old_run }), None);
    assert_eq!(world.placement.census(None, usize::MAX).routes, before);
    assert!(world.heartbeat(0));
}

#[test]
fn a_late_register_of_an_unknown_dead_run_does_not_lock_out_the_living_one() {
    let mut world = World::new(1);
    world.create(&a(), None);
    let of_living_run = world.plain_heartbeat(0);
    world.register(0, 99).unwrap();
    assert_eq!(world.send(of_living_run), None);
    world.now += SILENCE;
    assert_eq!(world.register(0, 100).unwrap()[0].generation, Generation(3));
    assert!(world.heartbeat(0));
}

#[test]
fn a_server_of_another_cluster_or_bucket_is_refused() {
    let mut world = World::new(0);
    let run = world.registration(0, 1);
    assert!(world.admit(&Register { cluster: ClusterId(2), ..run.clone() }).is_err());
    world.placement.policy.store = Some("s3://bucket/".into());
    assert!(world.admit(&Register { store: "s3://bucket/typo".into(), ..run.clone() }).is_err());
    assert_eq!(world.placement.take_changed(), Records::default());
    world.admit(&run).unwrap();
}

#[test]
fn a_server_may_spell_the_clusters_bucket_in_another_way() {
    let mut world = World::new(0);
    let run = world.registration(0, 1);
    world.placement.policy.store = Some("s3://bucket//live".into());
    world.admit(&Register { store: "s3://bucket/live/".into(), ..run }).unwrap();
}

#[test]
fn a_lost_attachment_is_made_again_above_the_index_and_only_once() {
    let mut world = World::with_a(1);
    world.lose(0, &a());
    assert!(world.placement.served_route(&a(), world.now).is_none());
    world.answer(&a(), Some(Outcome::Superseded { stored: Generation(40) }));
    assert_eq!(world.attach(&a()).generation, Generation(41));
    let ended = vec![Ended {
        tenant: a(),
        generation: Generation(1),
        had_opened: true,
        was_stopped: false,
    }];
    world.send(Heartbeat { ended, ..world.plain_heartbeat(0) });
    assert_eq!(world.next_call(&a()), None);
}

#[test]
fn an_end_that_overtakes_the_answer_to_its_attach_is_made_good_too() {
    let mut world = World::with_a(1);
    world.lose(0, &a());
    let call = world.next_call(&a()).unwrap();
    let attached = world.run(&a(), &call, &[]);
    world.lose(0, &a());
    world.answer(&a(), Some(attached));
    assert_eq!(world.attach(&a()).generation, Generation(3));
}

#[test]
fn a_former_owner_is_told_when_it_comes_back() {
    let mut world = World::with_a(2);
    world.now += SILENCE;
    world.migrate(1);
    world.attach(&a());
    assert_eq!(world.next_call(&a()), None);
    world.heartbeat(0);
    let call = world.next_call(&a()).unwrap();
    assert_eq!((call.action, call.run.server.0, call.generation.0), (Action::Detach, 0, 1));
}
