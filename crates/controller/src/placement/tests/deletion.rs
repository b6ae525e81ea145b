use super::*;

/// A world in which `a` is attached to server 0 in generation 1.
fn with_a_tenant() -> (World, Bucket, TenantName) {
    let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
    world.create(&tenant, Some(0));
    world.converge(&mut bucket);
    (world, bucket, tenant)
}

#[test]
fn the_requests_that_earlier_versions_saved_are_not_carried_out() {
    for life in [r#"{"deleting":0}"#, r#"{"deleting":7}"#, r#"{"creating":{"layer_bytes":null}}"#] {
        let saved = format!(
            r#"{{"life":{life},"server":0,"generation":9,"pin":null,"former":[],"purges":0}}"#
        );
        assert_eq!(serde_json::from_str::<TenantRecord>(&saved).unwrap().life, Life::Unknown);
    }
}

#[test]
fn the_loss_that_a_deleting_owner_reports_does_not_cancel_the_deletion() {
    let (mut world, _, tenant) = with_a_tenant();
    world.delete(&tenant).unwrap();
    let order = world.next_call(&tenant);
    let lost = Lost { tenant: name("a"), generation: Generation(1), stored: Generation(1) };
    world.heartbeat(0, 100, vec![lost]);
    assert_eq!(world.next_call(&tenant), order);
}

#[test]
fn after_an_order_that_was_never_answered_no_route_is_confirmed_before_an_attach() {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    world.delete(&tenant).unwrap();
    let order = world.next_call(&tenant).unwrap();
    assert!(!world.placement.knows(&tenant));

    world.register(0, 101).unwrap();
    assert!(world.placement.answer(&tenant).unwrap().unconfirmed);
    world.converge(&mut bucket);
    assert!(!world.placement.answer(&tenant).unwrap().unconfirmed);
    bucket.run(&order);
    assert_eq!(bucket.tenant, Some(Incarnation(1)));
}

#[test]
fn a_tenant_that_was_found_in_the_store_has_no_confirmed_route_before_an_attach() {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    world.restore(Records::default());
    world.register(1, 100).unwrap();
    world.take_census(&bucket);
    let inspection = world.next_call(&tenant).unwrap();
    world.placement.answered(&inspection, bucket.run(&inspection), world.now);
    assert!(world.placement.answer(&tenant).unwrap().unconfirmed);
    world.converge(&mut bucket);
    assert!(!world.placement.answer(&tenant).unwrap().unconfirmed);
}

#[test]
fn a_request_whose_tenant_is_gone_leaves_the_next_one_of_the_name_alone() {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    let mut request = Deletion::new(None, false);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    world.converge(&mut bucket);
    world.create(&tenant, None);
    world.converge(&mut bucket);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(true));
    world.converge(&mut bucket);
    assert_eq!(bucket.tenant, Some(Incarnation(3)));
}

#[test]
fn a_creation_that_is_stuck_on_its_chosen_server_can_be_deleted_through_another() {
    let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
    world.create(&tenant, Some(0));
    world.now += SILENCE;
    world.heartbeat(1, 100, vec![]);
    let mut request = Deletion::new(None, false);
    for _ in 0..2 {
        assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
        assert_eq!(world.next_call(&tenant).unwrap().run.server, ServerId(1));
        world.converge(&mut bucket);
    }
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(true));
}

#[test]
fn a_creation_that_a_restart_interrupted_keeps_its_server_if_it_had_landed() {
    let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
    world.create(&tenant, Some(1));
    bucket.run(&world.next_call(&tenant).unwrap());
    let saved = world.placement.take_changed();
    world.restore(saved);
    world.converge(&mut bucket);
    assert_eq!(world.placement.route(&tenant).unwrap().server, ServerId(1));
}
