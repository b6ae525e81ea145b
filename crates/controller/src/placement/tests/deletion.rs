use super::*;
use crate::records::Forced;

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

/// A leader whose records lack a creation that an earlier one ordered, and that order. With a
/// `backup`, the name has that many tombstones on record and one more in the bucket.
fn with_a_forgotten_creation(backup: Option<u32>) -> (World, Bucket, Call) {
    let (mut world, mut bucket, tenant) = (World::new(1), Bucket::default(), name("a"));
    let mut records = Records::default();
    if let Some(deletions) = backup {
        for _ in 0..deletions {
            world.create(&tenant, None);
            world.converge(&mut bucket);
            world.delete(&tenant).unwrap();
            world.converge(&mut bucket);
        }
        records = world.placement.take_changed();
        // As the fence against an interrupted creation would.
        bucket.generation = after(bucket.generation);
        let record = world.placement.tenants.entry(name("a"));
        let record = record.or_insert(TenantRecord::blank(ServerId(0)));
        (record.generation, record.seen) = (bucket.generation, bucket.generation);
    }
    world.create(&tenant, None);
    let late = world.next_call(&tenant).unwrap();
    world.restore(records);
    world.register(0, 100).unwrap();
    let deleted = backup.map(|_| name("a")).into_iter().collect();
    world.placement.accept_census(&Census { deleted, ..<_>::default() }, ServerId(0));
    world.converge(&mut bucket);
    (world, bucket, late)
}

#[test]
fn a_creation_that_the_records_lack_cannot_land_once_a_deletion_has_found_no_tenant() {
    for backup in [None, Some(0), Some(1)] {
        for names_incarnation in [false, true] {
            let ((mut world, mut bucket, late), a) = (with_a_forgotten_creation(backup), name("a"));
            let mut request = Deletion::new(Some(Incarnation(0)), false);
            let mut ask = |world: &mut World| match names_incarnation {
                true => world.placement.delete(&a, &mut request).err(),
                false => world.placement.incarnation_to_delete(&a).err(),
            };
            ask(&mut world);
            world.converge(&mut bucket);
            assert_eq!(ask(&mut world).unwrap().code, ErrorCode::NoSuchTenant);
            bucket.run(&late);
            assert_eq!(bucket.tenant, None, "{backup:?}");

            // One tombstone is enough for a term, and the name can still be used.
            assert_eq!(world.next_call(&a), None);
            assert!(world.create(&a, None));
            world.converge(&mut bucket);
            assert!(world.placement.served_route(&a).unwrap().is_some());
        }
    }
}

#[test]
fn a_deletion_that_names_no_incarnation_waits_for_a_creation_and_frees_it_from_its_server() {
    let (mut world, mut bucket, tenant) = (World::new(2), Bucket::default(), name("a"));
    world.create(&tenant, Some(0));
    world.now += SILENCE;
    world.heartbeat(1, 100, vec![]);
    assert_eq!(world.placement.incarnation_to_delete(&tenant), Ok(None));
    assert_eq!(world.next_call(&tenant).unwrap().run.server, ServerId(1));
    world.converge(&mut bucket);
    assert_eq!(world.placement.incarnation_to_delete(&tenant), Ok(bucket.tenant));
}

#[test]
fn a_ticket_that_was_given_for_a_free_name_does_not_serve_for_its_next_tenant() {
    let (mut world, mut bucket, tenant) = (World::new(1), Bucket::default(), name("a"));
    let ticket = |world: &World| world.placement.ticket_to_force(&tenant, Incarnation(0)).unwrap();
    for _ in 0..2 {
        let early = ticket(&world);
        assert!(world.create(&tenant, None));
        world.converge(&mut bucket);
        assert_ne!(ticket(&world), early);
        world.delete(&tenant).unwrap();
        world.converge(&mut bucket);
    }
}

/// Starts a leader on `records`, and gives it the census of a tombstone that has objects.
fn restart_before_a_purge(world: &mut World, bucket: &mut Bucket, records: Records) {
    world.restore(records);
    world.register(0, 100).unwrap();
    let (deleted, unpurged) = (vec![name("a")], vec![(name("a"), bucket.generation)]);
    world.placement.accept_census(&Census { living: Vec::new(), deleted, unpurged }, ServerId(0));
    world.converge(bucket);
}

/// A leader that has deleted incarnation 1 of `a`, and has made both purges.
fn with_a_purged_tenant() -> (World, Bucket, TenantName) {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    world.delete(&tenant).unwrap();
    world.converge(&mut bucket);
    world.placement.end_rests(world.now);
    world.placement.end_rests(world.now + HOUR);
    world.converge(&mut bucket);
    assert_eq!(world.placement.record(&tenant).unwrap().purges, 0);
    (world, bucket, tenant)
}

#[test]
fn a_deletion_is_purged_although_the_records_go_back_to_an_earlier_one_of_the_name() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    let backup = world.placement.take_changed();
    world.create(&tenant, None);
    world.converge(&mut bucket);
    world.delete(&tenant).unwrap();
    bucket.run(&world.next_call(&tenant).unwrap());
    assert_eq!((bucket.tenant, bucket.objects.len()), (None, 1));

    restart_before_a_purge(&mut world, &mut bucket, backup);
    assert_eq!(bucket.objects, BTreeSet::new());
}

#[test]
fn a_new_leader_spares_layers_that_are_being_restored_under_a_tombstone_on_record() {
    let (mut world, mut bucket, _) = with_a_purged_tenant();
    let records = world.placement.take_changed();
    bucket.objects.insert(Incarnation(1));
    restart_before_a_purge(&mut world, &mut bucket, records);
    assert_eq!(bucket.objects, BTreeSet::from([Incarnation(1)]));
}

#[test]
fn force_deletes_a_tenant_that_a_restore_has_brought_back_in_the_term_of_its_deletion() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    (bucket.generation, bucket.tenant) = (Generation(1), Some(Incarnation(1)));
    bucket.objects.insert(Incarnation(1));
    assert_eq!(world.delete(&tenant).unwrap_err().code, ErrorCode::NoSuchTenant);
    assert_eq!(world.next_call(&tenant), None);

    let meant = world.placement.incarnation_to_force(&tenant).unwrap();
    let mut request = Deletion::new(meant, true);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    let lookup = world.next_call(&tenant).unwrap();
    world.placement.answered(&lookup, bucket.run(&lookup), world.now);
    let attach = world.next_call(&tenant).unwrap();
    world.placement.failed(&attach, Error::corrupt("the index has gone back"));
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    let order = world.next_call(&tenant).unwrap();
    assert_eq!(order.action, Action::ForceDelete(Forced::Unreadable(None)));
    (bucket.generation, bucket.tenant) = (order.generation, None);
    world.converge(&mut bucket);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(true));
    assert_eq!(bucket.objects, BTreeSet::new());
}

#[test]
fn force_denies_a_deleted_name_after_one_lookup_even_if_its_sender_gave_up_meanwhile() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    let (request, tombstone) = (|| Deletion::new(Some(Incarnation(0)), true), bucket.generation);
    for _ in 0..2 {
        assert_eq!(world.placement.delete(&tenant, &mut request()), Ok(false));
        world.converge(&mut bucket);
        let denial = world.placement.delete(&tenant, &mut request()).unwrap_err();
        assert_eq!((denial.code, bucket.generation), (ErrorCode::NoSuchTenant, tombstone));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was refused on the strength of an old lookup")]
async fn force_finds_a_tenant_that_was_restored_after_an_abandoned_lookup() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    let request = || Deletion::new(Some(Incarnation(0)), true);
    assert_eq!(world.placement.delete(&tenant, &mut request()), Ok(false));
    world.converge(&mut bucket);
    (bucket.generation, bucket.tenant) = (Generation(1), Some(Incarnation(1)));
    bucket.objects.insert(Incarnation(1));
    let first = world.placement.delete(&tenant, &mut request()).map_err(|why| why.code);

    // The way round is to send it again.
    assert_eq!(world.placement.delete(&tenant, &mut request()), Ok(false));
    assert!(matches!(world.next_call(&tenant).unwrap().action, Action::Inspect { .. }));
    assert_ne!(
        first,
        Err(ErrorCode::NoSuchTenant),
        "it was refused on the strength of an old lookup"
    );
}
