//! Rollbacks of the bucket, which receipts show and only force ends (rules 13 to 15).

use super::*;

const FORCED: Request = Request::Delete { incarnation: None, purge: false, force: true };

impl World {
    fn report_receipt(&mut self, server: u32, receipt: Receipt) {
        self.send(Heartbeat { receipts: vec![(a(), receipt)], ..self.plain_heartbeat(server) });
    }

    /// Has server 0 commit, and then removes that index from the bucket.
    fn lose_a_commit(&mut self) -> Receipt {
        let receipt = self.model.flush(ServerId(0), &a());
        self.model.indexes.get_mut(&a()).unwrap().pop();
        receipt
    }

    fn is_corrupt(&mut self) -> bool {
        for _ in 0..10 {
            if self.next_call(&a()).is_some() {
                self.obey(&a());
            }
        }
        self.placement.check_sound(&a()).is_err() && self.lease().is_none()
    }

    fn force(&mut self, request: Request) -> JobId {
        let Some(Obstacle::Corrupt { etag, .. }) = self.placement.tenants[&a()].obstacle().cloned()
        else {
            panic!("the name is not corrupt");
        };
        self.placement.begin_job(&a(), request, Expected::Corrupt(etag), self.now).unwrap()
    }
}

#[test]
fn receipts_hold_at_once_and_are_all_saved_at_a_bounded_pace() {
    let mut world = World::with_tenants(&[1500], false);
    world.placement.take_changed();
    let names = Vec::from_iter(world.placement.tenants.keys().cloned());
    let flush = |name: &TenantName| (name.clone(), world.model.flush(ServerId(0), name));
    let receipts: Vec<_> = names.iter().map(flush).collect();
    world.send(Heartbeat { receipts: receipts.clone(), ..world.plain_heartbeat(0) });
    assert!(receipts.iter().all(|(name, it)| world.placement.tenants[name].receipts() == [*it]));
    let saved = [0, 1, 60].map(|seconds| {
        world.wait(Duration::from_secs(seconds));
        world.placement.take_changed().tenants.len()
    });
    assert_eq!(saved, [1000, 50, 450]);
}

#[test]
fn a_saved_receipt_shows_a_rollback_to_the_next_leader() {
    let mut world = World::with_a(1);
    let lost = world.lose_a_commit();
    world.report_receipt(0, lost);
    world.restore(world.records());
    assert_eq!(world.register(0, 7).unwrap()[0].receipts, [lost]);
    assert!(world.is_corrupt());
}

#[test]
fn a_late_receipt_shows_a_rollback_after_any_number_of_attaches_commits_and_leaders() {
    for attaches in [1, 9, 50] {
        let mut world = World::with_a(2);
        let lost = world.lose_a_commit();
        for boot in 0..attaches {
            world.restore(world.records());
            world.register(0, 200 + boot).unwrap();
            world.converge(&a());
            let later = world.model.flush(ServerId(0), &a());
            world.report_receipt(0, later);
        }
        assert!(!world.is_corrupt());
        let late = Register { receipts: vec![(a(), lost)], ..world.registration(1, 7) };
        world.admit(&late).unwrap();
        assert!(world.is_corrupt(), "{attaches}");
    }
}

#[test]
fn a_late_receipt_is_saved_at_once_and_tested_by_the_next_leader() {
    let mut world = World::with_a(2);
    let lost = world.lose_a_commit();
    world.register(0, 7).unwrap();
    world.converge(&a());
    world.placement.take_changed();
    world.report_receipt(1, lost);
    let tenants = world.placement.take_changed().tenants;
    world.restore(Records { tenants, ..world.records() });
    world.reconnect(0);
    world.check(0);
    assert!(world.is_corrupt());
}

#[test]
fn the_late_receipt_of_an_ancestor_costs_one_call_and_no_attach() {
    let mut world = World::with_a(2);
    let sound = world.model.flush(ServerId(0), &a());
    world.migrate(1);
    world.converge(&a());
    world.report_receipt(0, sound);
    assert_eq!(world.converge(&a()).len(), 1);
    assert_eq!((world.lease(), world.placement.tenants[&a()].receipts().len()), (Some((1, 2)), 1));
}

#[test]
fn a_receipt_that_arrives_during_an_attach_is_tested_before_the_tenant_opens() {
    let mut world = World::with_a(2);
    let lost = world.lose_a_commit();
    world.lose(0, &a());
    let call = world.next_call(&a()).unwrap();
    let tested = world.placement.tenants[&a()].receipts();
    let outcome = &world.run(&a(), &call, &tested);
    world.report_receipt(1, lost);
    world.placement.apply(
        &a(),
        Event::Answered { call: &call, tested: &tested, outcome },
        world.now,
    );
    assert_eq!(world.lease(), None);
    assert!(world.is_corrupt());
}

#[test]
fn an_earlier_tenant_of_the_name_that_a_restore_brings_back_is_corrupt() {
    let mut world = World::with_a(1);
    let backup = world.model.indexes.clone();
    world.request(DELETE);
    world.converge(&a());
    world.create(&a(), None);
    world.converge(&a());
    world.model.indexes = backup;
    world.register(0, 7).unwrap();
    assert!(world.is_corrupt());
}

#[test]
fn a_tombstone_is_tested_against_a_late_receipt_too() {
    for is_lost in [false, true] {
        let mut world = World::with_a(1);
        let receipt = match is_lost {
            true => world.lose_a_commit(),
            false => world.model.flush(ServerId(0), &a()),
        };
        world.request(DELETE);
        world.converge(&a());
        world.report_receipt(0, receipt);
        assert_eq!(world.is_corrupt(), is_lost);
        assert_eq!(world.placement.seems_vacant(&a()), !is_lost);
    }
}

#[test]
fn a_creation_that_was_refused_as_corrupt_is_dropped() {
    let mut world = World::new(1);
    let creation = world.create(&a(), None).unwrap();
    world.answer(&a(), corrupt());
    assert_eq!(world.result(creation), Some(Err(ErrorCode::Corrupt)));
    world.converge(&a());
    assert!(world.placement.seems_vacant(&a()) && world.model.head(&a()).is_none());
}

#[test]
fn putting_the_lost_index_back_ends_the_corruption() {
    let mut world = World::with_a(1);
    let whole = world.model.indexes.clone();
    world.model.indexes.clear();
    world.register(0, 7).unwrap();
    assert!(world.is_corrupt());
    world.model.indexes = whole;
    world.converge(&a());
    assert_eq!(world.lease(), Some((0, 2)));
}

#[test]
fn a_forced_deletion_goes_above_every_lost_generation_and_voids_the_receipts() {
    let mut world = World::with_a(1);
    let lost = world.lose_a_commit();
    world.report_receipt(0, lost);
    world.register(0, 7).unwrap();
    assert!(world.is_corrupt());
    let deletion = world.force(FORCED);
    assert!(world.attach(&a()).generation.0 >= world.placement.unix_ms());
    assert_eq!(world.result(deletion), Some(Ok(())));
    world.report_receipt(0, lost);
    assert!(!world.is_corrupt() && world.placement.seems_vacant(&a()));
}

#[test]
fn a_forced_change_that_is_interrupted_leaves_the_name_corrupt() {
    let mut world = World::with_a(1);
    world.model.indexes.clear();
    world.register(0, 7).unwrap();
    assert!(world.is_corrupt());
    let deletion = world.force(FORCED);
    world.obey(&a());
    world.register(0, 8).unwrap();
    assert_eq!(world.result(deletion), Some(Err(ErrorCode::Unavailable)));
    assert!(world.is_corrupt());
}
