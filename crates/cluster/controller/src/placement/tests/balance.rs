use tidewell_protocol::http::Duty;

use super::failover::Seems::{self, Dead, MissedBySome, Reported, Visited, Well};
use super::*;

impl World {
    /// Runs a round of the balancer each second, and says how many moves each made.
    pub(super) fn balance(
        &mut self,
        balancer: &mut Balancer,
        seconds: u32,
        servers: &[Seems],
    ) -> Vec<usize> {
        let round = |_| {
            self.pass(1, servers);
            let mut moves = Balancer::ordered_moves(&mut self.placement, self.now);
            moves.extend(balancer.moves_for_clients(&mut self.placement, self.now));
            moves.extend(balancer.rebalancing_moves(&self.placement, self.now));
            for planned in &moves {
                assert!(self.make(planned));
                self.attach(&planned.tenant);
            }
            moves.len()
        };
        (0..seconds).map(round).collect()
    }

    pub(super) fn moves_in(&mut self, seconds: u32, servers: &[Seems]) -> usize {
        self.balance(&mut Balancer::default(), seconds, servers).into_iter().sum()
    }
}

#[test]
fn a_new_server_takes_its_share_after_a_while_a_little_at_a_time_and_then_all_is_still() {
    let mut world = World::with_tenants(&[150, 150, 0], false);
    let rounds = world.balance(&mut Balancer::default(), 1000, &[Well; 3]);
    assert!(rounds[..59].iter().chain(&rounds[70..]).all(|&moves| moves == 0));
    assert_eq!(rounds.iter().max(), Some(&16));
    assert_eq!(world.counts(), [103, 103, 94]);
}

#[test]
fn a_small_gap_or_a_short_one_or_pinned_tenants_move_nothing() {
    assert_eq!(World::with_tenants(&[110, 90], false).moves_in(300, &[Well; 2]), 0);
    assert_eq!(World::with_tenants(&[100, 0], true).moves_in(300, &[Well; 2]), 0);

    let (mut world, mut balancer) = (World::with_tenants(&[9, 9], false), Balancer::default());
    for reads in [0, 5000, 0, 5000, 0] {
        world.report_reads(0, &[("0-0", reads), ("0-1", reads)]);
        assert_eq!(world.balance(&mut balancer, 25, &[Well; 2]), [0; 25]);
    }
}

#[test]
fn reads_ingest_and_hot_data_each_outweigh_the_count() {
    // An idle tenant takes no cache, so in the last case one moves the other way.
    let [one_move, swap] = [(1, vec![2, 4]), (2, vec![3, 3])];
    for (load, expected) in [
        ([7500, 0, 0, 0], &one_move),
        ([0, 12_500, 0, 0], &one_move),
        ([0, 0, 5_000_000, 50_000], &swap),
    ] {
        let mut world = World::with_tenants(&[3, 3], false);
        let loads = Some(["0-0", "0-1", "0-2"].map(|tenant| (name(tenant), load.into())).into());
        world.report(0, HealthReport { loads, ..HealthReport::default() });
        let moves = world.moves_in(1000, &[Well; 2]);
        assert_eq!((moves, world.counts()), *expected);
        assert_eq!(["0-0", "0-1", "0-2"].map(|tenant| world.owner(tenant)), [1, 0, 0]);
    }
}

#[test]
fn one_tenant_that_outweighs_the_rest_is_not_passed_round() {
    let mut world = World::with_tenants(&[3, 3], false);
    world.report_reads(0, &[("0-0", 100_000)]);
    assert_eq!(world.moves_in(2000, &[Well; 2]), 2);
    assert_eq!((world.owner("0-0"), world.counts()), (0, vec![1, 5]));
}

#[test]
fn a_drain_moves_even_pinned_tenants_and_a_fill_after_a_restart_brings_them_back() {
    let (mut world, server) = (World::with_tenants(&[100, 0, 10], true), ServerId(0));
    world.placement.drain(server).unwrap();
    assert_eq!(world.balance(&mut Balancer::default(), 3, &[Well; 3]), [64, 36, 0]);
    assert_eq!(
        (world.counts(), world.placement.is_drained(server, world.now)),
        (vec![0, 55, 55], Ok(true))
    );

    world.register(0, 7).unwrap();
    world.create(&name("new"), None);
    assert_eq!((world.moves_in(200, &[Well; 3]), world.counts()[0]), (0, 0));
    world.placement.fill(server, world.now).unwrap();
    assert_eq!(world.placement.is_filled(server), Ok(false));
    assert_eq!((world.moves_in(3, &[Well; 3]), world.counts()[0]), (100, 100));
    assert_eq!(world.placement.is_filled(server), Ok(true));
}

#[test]
fn a_drain_is_not_over_until_the_server_has_let_go() {
    let (mut world, server) = (World::with_tenants(&[1, 0], false), ServerId(0));
    world.placement.drain(server).unwrap();
    let planned = Balancer::ordered_moves(&mut world.placement, world.now).remove(0);
    assert!(world.make(&planned));
    assert!(!world.make(&planned));
    world.obey(&planned.tenant);
    assert_eq!(world.placement.is_drained(server, world.now), Ok(false));
    assert_eq!(world.obey(&planned.tenant).action, Action::Detach);
    assert_eq!(world.placement.is_drained(server, world.now), Ok(true));
}

#[test]
fn a_drained_server_is_given_no_new_tenant_even_if_no_other_is_well() {
    let mut world = World::with_tenants(&[0, 0], false);
    world.placement.drain(ServerId(1)).unwrap();
    world.pass(10, &[Dead, Well]);
    world.create(&name("a"), None);
    assert_eq!(world.next_call(&name("a")).unwrap().run.server, ServerId(0));
    world.placement.fill(ServerId(1), world.now).unwrap();
    assert_eq!(world.next_call(&name("a")).unwrap().run.server, ServerId(1));
}

#[test]
fn the_last_open_server_cannot_be_drained_and_its_removal_opens_no_other() {
    let mut world = World::with_tenants(&[0, 0], false);
    world.placement.drain(ServerId(0)).unwrap();
    assert_eq!(world.placement.drain(ServerId(1)).unwrap_err().code, ErrorCode::Unavailable);
    world.placement.dismiss(ServerId(1)).unwrap();
    assert_eq!(world.placement.remove_if_drained(ServerId(1), world.now), Ok(true));
    let refusal = world.placement.create(&name("a"), &creation(), None, 0, world.now);
    assert_eq!(refusal.unwrap_err().code, ErrorCode::Unavailable);
}

#[test]
fn a_move_that_was_being_prepared_does_not_end_on_a_server_that_was_drained_meanwhile() {
    let mut world = World::with_tenants(&[1, 0], false);
    let (tenant, request) = (name("0-0"), Migrate { server: ServerId(1), force: false });
    world.placement.prepare_move(&tenant, &request, world.now).unwrap();
    let preparation = world.placement.begin_preparation(&tenant);
    world.placement.drain(request.server).unwrap();
    assert_eq!(
        world.placement.migrate(&tenant, &request, &preparation, world.now).unwrap_err().code,
        ErrorCode::Conflict
    );
}

#[test]
fn a_drained_server_takes_over_only_once_filled_and_a_removed_one_leaves_nothing_to_do() {
    let (mut world, dead) = (World::with_tenants(&[2, 0], true), ServerId(0));
    world.placement.drain(ServerId(1)).unwrap();
    world.pass(10, &[Dead, Well]);
    assert_eq!(world.counts(), [2, 0]);
    world.placement.fill(ServerId(1), world.now).unwrap();
    world.pass(1, &[Dead, Well]);
    assert_eq!(world.counts(), [0, 2]);

    _ = ["0-0", "0-1"].map(|tenant| world.attach(&name(tenant)));
    world.placement.drain(dead).unwrap();
    assert_eq!(world.placement.remove_if_drained(dead, world.now), Ok(true));
    assert_eq!((world.counts(), world.placement.unfinished().len()), (vec![2], 0));
    world.register(0, 7).unwrap();
    assert_eq!(world.placement.roster.duty(dead), Some(Duty::Serving));
}

#[test]
fn a_tenant_whose_clients_cannot_reach_its_owner_moves_alone_and_is_not_balanced_back() {
    let (mut world, mut balancer) = (World::with_tenants(&[2, 30], false), Balancer::default());
    world.pass(10, &[Visited; 2]);
    assert_eq!(world.balance(&mut balancer, 7, &[Reported, Visited]), [0, 0, 0, 0, 1, 0, 0]);
    assert_eq!([world.owner("0-0"), world.owner("0-1")], [1, 0]);
    world.balance(&mut balancer, 120, &[Well, Visited]);
    assert_eq!(world.counts(), [1, 31]);
}

#[test]
fn no_tenant_moves_for_a_client_that_may_itself_be_cut_off() {
    for seems in [[MissedBySome, Visited], [Reported, Reported], [Reported, Well]] {
        let mut world = World::with_tenants(&[2, 2], false);
        world.pass(10, &[Visited; 2]);
        assert_eq!(world.moves_in(60, &seems), 0);
    }
}

#[test]
fn clients_can_have_their_tenant_moved_only_once_a_minute() {
    let (mut world, mut balancer) = (World::with_tenants(&[2, 2], false), Balancer::default());
    let mut moves = 0;
    for _ in 0..100 {
        let owner = world.owner("0-0");
        world.placement.note_misses(&[ServerId(owner)].into(), &[name("0-0")], world.now);
        let seems = if owner == 0 { [Well, Visited] } else { [Visited, Well] };
        moves += world.balance(&mut balancer, 1, &seems)[0];
    }
    assert_eq!(moves, 2);
}

#[test]
fn a_drain_ends_although_a_tenant_cannot_be_attached_for_its_damaged_index() {
    let (mut world, server) = (World::with_tenants(&[1, 0], false), ServerId(0));
    world.placement.drain(server).unwrap();
    let planned = Balancer::ordered_moves(&mut world.placement, world.now).remove(0);
    assert!(world.make(&planned));
    let attach = world.next_call(&planned.tenant).unwrap();
    let failed = Event::Failed(Error::unavailable("the store is down"));
    world.placement.apply(&planned.tenant, failed, world.now);
    assert_eq!(world.next_call(&planned.tenant).as_ref(), Some(&attach));

    world.answer(&planned.tenant, corrupt());
    let detach = world.obey(&planned.tenant);
    assert_eq!((detach.action, detach.run.server), (Action::Detach, server));
    assert_eq!(world.placement.is_drained(server, world.now), Ok(true));
    assert_eq!(world.next_call(&planned.tenant), Some(attach));
}
