use tidewell_protocol::control::Held;

use super::*;
use crate::records::Forced;
use crate::tickets::TICKET_LIFE;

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

/// What a deletion must carry now.
fn ticket(world: &mut World, tenant: &TenantName) -> u64 {
    world.placement.ticket_to_delete(tenant, world.now).unwrap()
}

#[test]
fn a_ticket_that_was_given_for_a_free_name_does_not_serve_for_its_next_tenant() {
    let (mut world, mut bucket, tenant) = (World::new(1), Bucket::default(), name("a"));
    for _ in 0..2 {
        let early = ticket(&mut world, &tenant);
        assert!(world.create(&tenant, None));
        world.converge(&mut bucket);
        assert_ne!(ticket(&mut world, &tenant), early);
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

/// Puts back the index and the layers of the name's first tenant.
fn restore_first_tenant(bucket: &mut Bucket) {
    (bucket.generation, bucket.tenant) = (Generation(1), Some(Incarnation(1)));
    bucket.objects.insert(Incarnation(1));
}

/// Has the next call for the tenant fail on its index.
fn find_damage(world: &mut World, tenant: &TenantName) {
    let attach = world.next_call(tenant).unwrap();
    world.placement.failed(&attach, Error::corrupt("the index is damaged or has gone back"));
}

#[test]
#[should_panic(expected = "force denied a tenant that is in the bucket")]
fn force_deletes_a_tenant_that_a_restore_has_brought_back_in_the_term_of_its_deletion() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    restore_first_tenant(&mut bucket);
    let mut request = Deletion::new(Some(Incarnation(0)), true);
    let step = world.placement.delete(&tenant, &mut request).map_err(|why| why.code);
    assert_ne!(step, Err(ErrorCode::NoSuchTenant), "force denied a tenant that is in the bucket");
    let lookup = world.next_call(&tenant).unwrap();
    world.placement.answered(&lookup, bucket.run(&lookup), world.now);
    find_damage(&mut world, &tenant);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    let order = world.next_call(&tenant).unwrap();
    assert_eq!(order.action, Action::ForceDelete(Forced::Unreadable(None)));
}

#[test]
fn a_late_forced_deletion_of_a_deleted_name_spares_a_tenant_that_is_being_restored() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    let early = ticket(&mut world, &tenant);
    restore_first_tenant(&mut bucket);
    if ticket(&mut world, &tenant) == early {
        let late = world.placement.delete(&tenant, &mut Deletion::new(Some(Incarnation(0)), true));
        assert_eq!(late.map_err(|why| why.code), Err(ErrorCode::NoSuchTenant));
    }
    assert_eq!(world.next_call(&tenant), None);
}

#[test]
fn a_ticket_outlives_no_step_of_bringing_a_deleted_tenant_back() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    let mut given = vec![ticket(&mut world, &tenant)];
    let mut assert_new = |world: &mut World, step: &str| {
        let present = ticket(world, &tenant);
        assert!(!given.contains(&present), "a ticket outlived {step}");
        given.push(present);
    };
    restore_first_tenant(&mut bucket);
    world.placement.look_up_again(&tenant);
    assert_new(&mut world, "the start of the acceptance");
    let lookup = world.next_call(&tenant).unwrap();
    world.placement.answered(&lookup, bucket.run(&lookup), world.now);
    assert_new(&mut world, "the lookup");
    find_damage(&mut world, &tenant);
    let _consent = world.placement.accept_rollback(&tenant).unwrap();
    assert_new(&mut world, "the acceptance");
    world.converge(&mut bucket);
    assert_new(&mut world, "the attach");
}

#[test]
fn a_ticket_lasts_while_the_index_is_damaged_but_not_once_it_has_been_mended() {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    world.placement.migrate(&tenant, &Migrate { server: ServerId(1), force: true }).unwrap();
    let (attach, early) = (world.next_call(&tenant).unwrap(), ticket(&mut world, &tenant));
    world.placement.failed(&attach, Error::corrupt("the index is damaged"));
    assert_eq!(ticket(&mut world, &tenant), early);
    world.placement.answered(&attach, bucket.run(&attach), world.now);
    assert_ne!(ticket(&mut world, &tenant), early);
}

#[test]
fn a_ticket_does_not_outlive_the_confirmation_of_a_route() {
    let (mut world, _, tenant) = with_a_tenant();
    world.placement.unconfirmed.insert(tenant.clone());
    let early = ticket(&mut world, &tenant);
    world.placement.confirm_tenants_of(ServerId(0), &[]);
    assert_ne!(ticket(&mut world, &tenant), early);
}

#[test]
fn a_ticket_to_force_expires_and_the_next_one_is_good() {
    let (mut world, _, tenant) = with_a_purged_tenant();
    let early = ticket(&mut world, &tenant);
    world.now += TICKET_LIFE / 2;
    assert_eq!(ticket(&mut world, &tenant), early);
    world.now += TICKET_LIFE / 2;
    let next = ticket(&mut world, &tenant);
    assert_ne!(next, early);
    assert_eq!(ticket(&mut world, &tenant), next);
}

/// The ticket that a deletion of this incarnation, without force, is sent back for.
fn missing_ticket(world: &mut World, incarnation: u64, shown: Option<u64>) -> Option<u64> {
    let request = Deletion::new(Some(Incarnation(incarnation)), false);
    world.placement.missing_ticket(&name("a"), &request, shown, world.now).unwrap()
}

#[test]
fn a_late_deletion_spares_a_tenant_that_has_been_brought_back() {
    let (mut world, mut bucket, tenant) = with_a_purged_tenant();
    assert_eq!(missing_ticket(&mut world, 1, None), None);
    restore_first_tenant(&mut bucket);
    world.placement.look_up_again(&tenant);
    let lookup = world.next_call(&tenant).unwrap();
    world.placement.answered(&lookup, bucket.run(&lookup), world.now);
    let _consent = world.placement.accept_rollback(&tenant).unwrap();
    let early = Some(ticket(&mut world, &tenant));
    world.converge(&mut bucket);
    assert!(missing_ticket(&mut world, 1, early).is_some());
    let expired = missing_ticket(&mut world, 1, None);
    world.now += TICKET_LIFE;
    let present = missing_ticket(&mut world, 1, expired);
    assert!(present.is_some());
    assert_eq!(missing_ticket(&mut world, 1, present), None);

    // A request that has given its order waits for the outcome, however long that takes.
    let mut request = Deletion::new(Some(Incarnation(1)), false);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    world.now += TICKET_LIFE;
    assert_eq!(world.placement.missing_ticket(&tenant, &request, present, world.now), Ok(None));
    world.converge(&mut bucket);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(true));
}

#[test]
fn a_deletion_that_waits_longer_than_a_ticket_lasts_is_redirected_once() {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    let early = missing_ticket(&mut world, 1, None);
    assert!(early.is_some());
    world.placement.migrate(&tenant, &Migrate { server: ServerId(1), force: true }).unwrap();
    world.now += 3 * TICKET_LIFE;
    assert_eq!(missing_ticket(&mut world, 1, early), None);
    let mut request = Deletion::new(Some(Incarnation(1)), false);
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    world.converge(&mut bucket);
    let present = missing_ticket(&mut world, 1, early);
    assert!(present.is_some());
    assert_eq!(missing_ticket(&mut world, 1, present), None);

    // To share that order takes a ticket too, since whoever shares it repeats it if it fails.
    assert_eq!(world.placement.delete(&tenant, &mut request), Ok(false));
    assert!(missing_ticket(&mut world, 1, early).is_some());
}

#[test]
fn a_late_deletion_spares_a_restored_tenant_whose_records_have_just_been_lost() {
    // The owner claims a tenant that was brought back in generation 4, and has yet to report its floor.
    let (mut world, incarnation) = (World::new(1), Incarnation(1));
    let held = Held { tenant: name("a"), incarnation, generation: Generation(4) };
    world.placement.believe(ServerId(0), &held);
    world.placement.confirm_tenants_of(ServerId(0), &[]);
    assert!(missing_ticket(&mut world, 1, None).is_some(), "a late deletion needed no ticket");
}

#[test]
#[should_panic(expected = "a backup was deleted by a request from before it was put back")]
fn a_late_deletion_within_its_tickets_life_spares_a_backup_that_was_put_back() {
    let (mut world, mut bucket, tenant) = with_a_tenant();
    world.placement.migrate(&tenant, &Migrate { server: ServerId(1), force: true }).unwrap();
    let (attach, early) = (world.next_call(&tenant).unwrap(), ticket(&mut world, &tenant));
    world.placement.failed(&attach, Error::corrupt("the index is damaged"));

    // The sender gives up, and the operator puts an earlier index back.
    restore_first_tenant(&mut bucket);
    world.placement.failed(&attach, Error::corrupt("the index has gone back"));
    world.now += TICKET_LIFE / 2;
    if ticket(&mut world, &tenant) == early {
        world.placement.delete(&tenant, &mut Deletion::new(Some(Incarnation(0)), true)).unwrap();
    }
    assert!(
        !matches!(world.placement.record(&tenant).unwrap().life, Life::ForceDeleting(_)),
        "a backup was deleted by a request from before it was put back"
    );
}
