use tidewell_protocol::control::Purpose;
use tidewell_protocol::http::ThrottledTenant;
use tidewell_types::ThrottleCause;

use super::*;

impl World {
    /// Has the next call refused for want of room, and tells which server got it.
    fn refuse(&mut self, name: &TenantName) -> u32 {
        let no_room = Obstacle::NoRoom { why: "it is full".into(), is_stopping: false };
        let call = self.answer(name, Some(Outcome::Blocked(no_room)));
        assert!(matches!(call.action, Action::Attach { .. }));
        self.placement.note_lack_of_room(name, call.run.server, self.now);
        call.run.server.0
    }

    fn wait_until_refusals_are_forgotten(&mut self) {
        (0..30).for_each(|_| self.wait(Duration::from_secs(1)));
    }
}

#[test]
fn a_tenant_that_fits_nowhere_is_offered_to_each_server_and_later_again() {
    let (mut world, shop) = (World::new(3), name("shop"));
    world.create(&shop, None);
    assert_eq!([(); 5].map(|()| world.refuse(&shop)), [0, 1, 2, 2, 2]);
    world.wait_until_refusals_are_forgotten();
    let call = world.attach(&shop);
    assert_eq!((call.run.server, call.generation), (ServerId(0), Generation(4)));
    assert!(world.placement.served_route(&shop, world.now).is_some());
}

#[test]
fn a_creation_stays_on_the_server_that_its_user_chose_although_that_has_no_room() {
    let (mut world, shop) = (World::new(2), name("shop"));
    world.create(&shop, Some(1));
    assert_eq!([(); 2].map(|()| world.refuse(&shop)), [1, 1]);
}

#[test]
fn a_drain_passes_over_servers_without_room_and_leaves_a_tenant_that_fits_nowhere_served() {
    let (mut world, [large, small]) = (World::new(3), ["large", "small"].map(name));
    for tenant in [&large, &small] {
        world.create(tenant, Some(0));
        world.attach(tenant);
    }
    world.placement.drain(ServerId(0)).unwrap();
    world.placement.note_lack_of_room(&large, ServerId(1), world.now);
    let moves = Balancer::ordered_moves(&mut world.placement, world.now);
    assert_eq!((&moves[0].tenant, moves[0].to), (&large, ServerId(2)));

    assert!(world.make(&moves[0]));
    assert_eq!(world.refuse(&large), 2);
    assert_eq!(world.attach(&large).run.server, ServerId(0));
    let moves = Balancer::ordered_moves(&mut world.placement, world.now);
    assert_eq!(Vec::from_iter(moves.iter().map(|it| &it.tenant)), [&small]);
}

#[test]
fn a_tenant_that_fits_nowhere_can_be_deleted() {
    let mut world = World::new(1);
    world.create_and_lose(&a());
    world.refuse(&a());
    let deletion = world.request(DELETE);
    assert!(matches!(world.attach(&a()).action, Action::Attach { purpose: Purpose::Remove, .. }));
    assert_eq!(world.result(deletion), Some(Ok(())));
}

#[test]
fn a_creation_that_finds_no_room_gives_way_to_another_change() {
    let mut world = World::new(1);
    let creation = world.create(&a(), Some(0)).unwrap();
    world.refuse(&a());
    world.placement.call_off_blocked_job(&a(), world.now);
    world.converge(&a());
    assert_eq!(world.result(creation), Some(Err(ErrorCode::Conflict)));
    assert!(world.placement.seems_vacant(&a()) && world.model.head(&a()).is_none());
}

impl World {
    /// Has server 0 attach a tenant and lose it, so that it is to be attached again.
    fn create_and_lose(&mut self, name: &TenantName) {
        self.create(name, Some(0));
        self.attach(name);
        self.lose(0, name);
    }

    /// The tenants that server 0 is given as it registers.
    fn given(&mut self, boot: u64) -> Vec<TenantName> {
        self.register(0, boot).unwrap().into_iter().map(|it| it.tenant).collect()
    }
}

#[test]
fn a_restarted_server_takes_its_own_tenants_back_before_one_that_is_waiting_for_room() {
    let (mut world, [own, waiting]) = (World::new(1), ["own", "waiting"].map(name));
    world.create(&own, None);
    world.attach(&own);
    world.create_and_lose(&waiting);
    world.refuse(&waiting);
    world.wait_until_refusals_are_forgotten();
    // The second registration repeats one whose answer was lost.
    assert_eq!([world.given(7), world.given(7)], [[own.clone()], [own.clone()]]);

    world.now += Duration::from_secs(29);
    world.attach(&own);
    assert!(world.next_call(&waiting).is_none());
    world.now += Duration::from_secs(1);
    world.attach(&waiting);
    assert_eq!(world.given(8), [own, waiting], "it has found room, and is now the server's own");
}

#[test]
fn a_tenant_that_is_waiting_for_room_goes_at_once_to_a_server_that_starts_with_no_other() {
    let (mut world, shop) = (World::new(1), name("shop"));
    world.create_and_lose(&shop);
    world.refuse(&shop);
    assert_eq!(world.given(7), std::slice::from_ref(&shop));
    world.attach(&shop);
}

#[test]
fn a_tenant_that_is_waiting_for_room_on_a_restarted_server_goes_to_one_that_joins() {
    for has_own_tenants in [false, true] {
        let (mut world, [own, waiting]) = (World::new(1), ["own", "waiting"].map(name));
        world.create(&own, None);
        world.attach(&own);
        world.create_and_lose(&waiting);
        world.refuse(&waiting);
        let failed = Event::Failed(Error::unavailable("connection refused"));
        world.placement.apply(&waiting, failed, world.now);
        world.wait_until_refusals_are_forgotten();
        assert_eq!(world.given(7), [own]);
        assert!(world.next_call(&waiting).is_none());

        world.register(1, 100).unwrap();
        if has_own_tenants {
            world.create(&name("other"), Some(1));
            world.register(1, 7).unwrap();
        }
        // It must not go back and forth between two servers that both have a head start.
        for _ in 0..3 {
            let asked = world.next_call(&waiting).map(|call| call.run.server.0);
            assert_eq!((world.owner("waiting"), asked), (1, (!has_own_tenants).then_some(1)));
        }
    }
}

#[test]
fn a_restarted_server_is_offered_its_own_tenant_for_a_while_before_another_is() {
    let mut world = World::with_a(2);
    world.register(0, 7).unwrap();
    assert_eq!([(); 2].map(|()| world.refuse(&a())), [0, 0]);
    world.wait(Duration::from_secs(5));
    assert_eq!([(); 2].map(|()| world.refuse(&a())), [0, 1]);
}

#[test]
fn a_new_leader_knows_which_tenants_were_waiting_for_room() {
    let (mut world, [own, waiting]) = (World::new(1), ["own", "waiting"].map(name));
    world.create(&own, None);
    world.attach(&own);
    world.create_and_lose(&waiting);
    world.refuse(&waiting);
    world.restore(world.records());
    assert_eq!(world.given(7), [own]);
}

impl World {
    /// Has server 0 say that it holds this tenant's appends, and returns the tenants that are to move.
    fn moves_while_holding(
        &mut self,
        balancer: &mut Balancer,
        held: Option<&str>,
    ) -> Vec<TenantName> {
        let mut health = HealthReport::default();
        let cause = ThrottleCause::IndexMemory;
        health.status.throttled.extend(held.map(|it| ThrottledTenant { tenant: name(it), cause }));
        self.report(0, health);
        balancer
            .rebalancing_moves(&self.placement, self.now)
            .into_iter()
            .map(|it| it.tenant)
            .collect()
    }
}

#[test]
fn tenants_leave_a_server_one_by_one_while_indexes_fill_it_unless_they_are_pinned_or_alone() {
    let (mut world, balancer) = (World::with_tenants(&[3, 3], false), &mut Balancer::default());
    assert_eq!(world.moves_while_holding(balancer, Some("0-1")), [name("0-1")]);
    assert_eq!(world.moves_while_holding(balancer, Some("0-1")), [name("0-0")]);
    assert_eq!(world.moves_while_holding(balancer, None), []);
    for (tenants, pinned) in [(3, true), (1, false)] {
        let mut world = World::with_tenants(&[tenants, 0], pinned);
        assert_eq!(world.moves_while_holding(&mut Balancer::default(), Some("0-0")), []);
    }
}

#[test]
fn a_refusal_by_a_server_that_was_stopping_ends_with_its_run() {
    let (mut world, [own, refused]) = (World::new(1), ["own", "refused"].map(name));
    world.create(&own, None);
    world.attach(&own);
    world.create_and_lose(&refused);
    let stopping = Obstacle::NoRoom { why: "it is stopping".into(), is_stopping: true };
    world.answer(&refused, Some(Outcome::Blocked(stopping)));
    assert_eq!(world.given(7), [own, refused.clone()]);
    assert!(world.placement.may_have_room(&refused, ServerId(0)));
}
