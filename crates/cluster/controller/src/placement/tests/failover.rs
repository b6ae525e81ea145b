use tidewell_protocol::control::StoreReach;

use super::*;
use crate::health::Probed;

const TICK: Duration = Duration::from_millis(250);

/// How a server appears to the controller.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Seems {
    Well,
    Dead,
    Frozen,
    /// Its heartbeats are lost.
    Mute,
    /// The controller's questions are lost.
    Deaf,
    Storeless,
    /// Its heartbeats say that its disk has stalled.
    Stalled,
    /// They say that its disk finishes no change, but serves reads.
    StalledForChanges,
    /// It notices nothing until it is asked to try the store, which fails.
    IdleWithoutStore,
    /// Its link is so full that its heartbeats are lost and its answers are late.
    Crowded,
    /// Clients reach it.
    Visited,
    /// Clients try to reach it, and none does. Nor does the controller, on their port.
    Missed,
    /// Its certificate has expired, and clients that connected earlier still reach it.
    Expired,
    /// No client tries it, and the controller cannot connect to their port.
    Shut,
    /// Some clients reach it. Others cannot, and nor can the controller, on their port.
    MissedBySome,
    /// A client of its first tenant says that it cannot reach it, but the controller can.
    Reported,
    /// Clients reach it, but the controller is kept from their port.
    VisitedBehindFirewall,
    /// Its address leads to another server, so a client keeps looking up its first tenant.
    Misaddressed,
    /// A client keeps looking that up, but no other server answers at its address.
    Sought,
}
use Seems::*;

impl World {
    /// Servers with this many attached tenants each, named `SERVER-NUMBER`.
    pub(super) fn with_tenants(counts: &[u32], pinned: bool) -> World {
        let mut world = World::new(counts.len() as u32);
        for (server, &count) in (0..).zip(counts) {
            for tenant in (0..count).map(|number| name(&format!("{server}-{number}"))) {
                world.create(&tenant, Some(server));
                world.attach(&tenant);
                world.placement.set_pin(&tenant, pinned.then_some(ServerId(server)));
            }
        }
        world
    }

    /// Lets time pass, with each server heard once a second and at another moment than the next.
    pub(super) fn pass(&mut self, seconds: u32, servers: &[Seems]) {
        for tick in 0..4 * seconds {
            self.now += TICK;
            let due = (0..).zip(servers).filter(|(server, _)| server % 4 == tick % 4);
            due.for_each(|(server, &seems)| self.appear(server, seems));
            self.placement.fail_over(self.now);
            for planned in Balancer::moves_off_stalled_disks(&self.placement, self.now) {
                self.make(&planned);
            }
        }
    }

    fn appear(&mut self, server: u32, seems: Seems) {
        let probed = match seems {
            Dead => Probed::Refused,
            Frozen | Deaf => Probed::Unanswered,
            Crowded => Probed::Late,
            _ => Probed::Answered,
        };
        if matches!(seems, Missed | MissedBySome | Reported) {
            let wanted = name(&format!("{server}-0"));
            self.placement.note_misses(&[ServerId(server)].into(), &[wanted], self.now);
        }
        let run = self.placement.roster.run(ServerId(server)).unwrap();
        self.placement.roster.probed(&run, probed, self.now);
        if matches!(seems, Misaddressed | Sought) {
            self.placement.note_misses(&[].into(), &[name(&format!("{server}-0"))], self.now);
        }
        if self.placement.roster.addresses_to_check(self.now).iter().any(|it| it.0 == run) {
            self.placement.roster.checked_address(&run, seems == Misaddressed, self.now);
        }
        if self.placement.roster.client_ports_to_probe(self.now).iter().any(|it| it.0 == run) {
            let is_shut = matches!(
                seems,
                Dead | Frozen | Missed | Shut | MissedBySome | VisitedBehindFirewall
            );
            self.placement.roster.probed_client_port(&run, !is_shut, self.now);
        }
        let store = match (seems, self.placement.roster.wants_store_tried(self.now)) {
            (Dead | Frozen | Mute | Crowded, _) => return,
            (Storeless, _) | (IdleWithoutStore, true) => StoreReach::Lost,
            (_, true) => StoreReach::Proved,
            (_, false) => StoreReach::Untested,
        };
        let has_clients = matches!(seems, Visited | Expired | MissedBySome | VisitedBehindFirewall);
        let mut health = HealthReport { store, has_clients, ..HealthReport::default() };
        health.status.disk_stalled = matches!(seems, Stalled | StalledForChanges);
        health.has_expired_certificate = seems == Expired;
        health.status.disk_reads_stalled = seems == Stalled;
        self.report(server, health);
    }

    /// Reports these reads a second often enough for the weights to settle.
    pub(super) fn report_reads(&mut self, server: u32, reads: &[(&str, u32)]) {
        let loads = reads.iter().map(|&(tenant, reads)| (name(tenant), [reads, 0, 0].into()));
        let health = HealthReport { loads: Some(loads.collect()), ..HealthReport::default() };
        (0..30).for_each(|_| self.report(server, health.clone()));
    }

    pub(super) fn counts(&self) -> Vec<u64> {
        self.placement.servers(self.now).iter().map(|server| server.tenants).collect()
    }

    pub(super) fn owner(&self, tenant: &str) -> u32 {
        self.placement.route(&name(tenant), self.now).unwrap().route.server.0
    }
}

#[test]
fn each_kind_of_failure_spreads_even_pinned_tenants_over_the_survivors() {
    for (seems, seconds) in [(Dead, 5), (Frozen, 5), (Mute, 5), (Storeless, 6), (Deaf, 9)] {
        let mut world = World::with_tenants(&[6, 3, 1], true);
        world.pass(10, &[Well; 3]);
        world.pass(3, &[seems, Well, Well]);
        assert_eq!(world.counts(), [6, 3, 1]);
        world.pass(seconds - 3, &[seems, Well, Well]);
        assert_eq!(world.counts(), [0, 5, 5]);
    }
}

#[test]
fn a_server_is_clientless_for_just_as_long_as_another_answers_at_its_address() {
    let mut world = World::with_tenants(&[2, 2], true);
    world.pass(20, &[Sought, Visited]);
    world.pass(3, &[Misaddressed, Visited]);
    world.pass(20, &[Sought, Visited]);
    assert_eq!(world.counts(), [2, 2]);
    world.pass(7, &[Misaddressed, Visited]);
    assert_eq!(world.counts(), [0, 4]);
    world.pass(600, &[Misaddressed, Visited]);
    assert!(!world.placement.roster.is_well(ServerId(0), world.now));
    world.pass(2, &[Well, Visited]);
    assert!(world.placement.roster.is_well(ServerId(0), world.now));
}

#[test]
fn a_server_with_a_wrong_address_keeps_no_other_from_being_failed_over() {
    for (other, last) in [(Frozen, Visited), (Frozen, Well), (Misaddressed, Well)] {
        let mut world = World::with_tenants(&[1, 1, 1], true);
        world.pass(10, &[Well; 3]);
        world.pass(10, &[Misaddressed, other, last]);
        assert_eq!(world.counts(), [0, 0, 3]);
    }
}

#[test]
fn servers_with_wrong_addresses_count_as_in_sight() {
    for failed in [Frozen, Mute, Deaf, Storeless] {
        let mut world = World::with_tenants(&[1; 5], true);
        world.pass(10, &[Well; 5]);
        world.pass(10, &[Misaddressed, Misaddressed, failed, failed, Well]);
        assert_eq!(world.counts(), [0, 0, 0, 0, 5]);
    }
    let mut world = World::with_tenants(&[1; 5], true);
    world.pass(10, &[Well; 5]);
    world.pass(30, &[Misaddressed, Frozen, Frozen, Frozen, Well]);
    assert_eq!(world.counts(), [0, 1, 1, 1, 2], "most servers are out of sight");
}

#[test]
fn a_server_with_a_wrong_address_is_no_witness_to_a_cut_that_it_shared() {
    let mut world = World::with_tenants(&[1; 4], true);
    world.pass(10, &[Misaddressed, Well, Well, Well]);
    world.pass(30, &[Frozen, Frozen, Frozen, Well]);
    world.pass(3, &[Misaddressed, Frozen, Frozen, Well]);
    assert_eq!([world.owner("1-0"), world.owner("2-0")], [1, 2]);
}

#[test]
fn servers_that_all_have_wrong_addresses_keep_their_tenants() {
    let mut world = World::with_tenants(&[1, 1], true);
    world.pass(30, &[Misaddressed; 2]);
    assert_eq!(world.counts(), [1, 1]);
}

#[test]
fn the_busiest_go_first_and_are_spread_by_load() {
    let mut world = World::with_tenants(&[1500, 0, 0], false);
    world.pass(5, &[Well; 3]);
    world.report_reads(0, &[("0-999", 150_000), ("0-998", 1000)]);
    world.pass(4, &[Dead, Well, Well]);
    world.now += Duration::from_millis(500);
    world.placement.note_misses(&[ServerId(0)].into(), &[name("0-997")], world.now);
    assert_eq!(world.placement.fail_over(world.now), 771);
    assert_eq!(["0-999", "0-998", "0-997", "0-996"].map(|it| world.owner(it)), [1, 2, 2, 0]);
    world.placement.fail_over(world.now);
    assert_eq!(world.counts(), [0, 687, 813]);
}

#[test]
fn an_empty_survivor_takes_twice_its_share_and_no_more() {
    let mut world = World::with_tenants(&[50, 50, 50, 50, 50, 0], false);
    world.pass(10, &[Well; 6]);
    world.pass(5, &[Dead, Well, Well, Well, Well, Well]);
    assert_eq!(world.counts(), [0, 58, 58, 57, 57, 20]);
}

#[test]
fn a_quick_restart_keeps_its_tenants() {
    let mut world = World::with_tenants(&[4, 4], false);
    world.pass(10, &[Well; 2]);
    world.pass(3, &[Dead, Well]);
    assert_eq!(world.register(0, 7).unwrap().len(), 4);
    world.pass(20, &[Well; 2]);
    assert_eq!(world.counts(), [4, 4]);
}

#[test]
fn a_fault_that_strikes_everybody_moves_nothing_nor_does_its_uneven_end() {
    for fault in [Dead, Frozen, Mute, Deaf, Storeless, Stalled] {
        let mut world = World::with_tenants(&[2; 4], false);
        world.pass(10, &[Well; 4]);
        world.pass(60, &[fault; 4]);
        world.pass(3, &[Well, Well, Well, fault]);
        world.pass(20, &[Well; 4]);
        assert_eq!(world.counts(), [2; 4]);
    }
}

#[test]
fn a_server_whose_disk_stays_stalled_loses_its_tenants_and_is_given_no_others() {
    let mut world = World::with_tenants(&[6, 3, 1], true);
    world.pass(10, &[Well; 3]);
    for _ in 0..5 {
        world.pass(4, &[Stalled, Well, Well]);
        world.pass(1, &[Well; 3]);
    }
    assert_eq!(world.counts(), [6, 3, 1]);
    world.pass(6, &[Stalled, Well, Well]);
    assert_eq!(world.counts(), [0, 5, 5]);

    world.create(&name("new"), None);
    world.pass(6, &[Stalled, Dead, Well]);
    assert_eq!(world.counts(), [0, 0, 11]);
}

#[test]
fn a_stalled_disks_tenants_leave_only_by_planned_moves_and_only_for_a_server_with_room() {
    let mut world = World::with_tenants(&[2, 1], false);
    world.pass(10, &[Well; 2]);
    for _ in 0..6 {
        world.now += 4 * TICK;
        world.appear(0, Stalled);
        world.appear(1, Well);
    }
    world.placement.note_lack_of_room(&name("0-0"), ServerId(1), world.now);
    assert_eq!(world.placement.fail_over(world.now), 0);
    let moves = Balancer::moves_off_stalled_disks(&world.placement, world.now);
    assert_eq!(Vec::from_iter(moves.into_iter().map(|it| it.tenant)), [name("0-1")]);
}

#[test]
fn a_move_that_the_failover_of_a_stalled_disk_would_undo_is_refused() {
    let mut world = World::with_tenants(&[1, 1], false);
    let prepare = |world: &World| {
        let request = Migrate { server: ServerId(0), force: true };
        world.placement.prepare_move(&name("1-0"), &request, world.now).map_err(|why| why.code)
    };
    world.pass(10, &[Well; 2]);
    world.pass(6, &[Stalled, Well]);
    assert_eq!(prepare(&world).err(), Some(ErrorCode::Unavailable));
    world.pass(1, &[Well; 2]);
    assert!(prepare(&world).is_ok());
}

#[test]
fn a_file_system_that_is_frozen_for_a_snapshot_moves_nothing_but_one_that_stays_so_does() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass(10, &[Well; 2]);
    world.pass(29, &[StalledForChanges, Well]);
    assert_eq!(world.counts(), [2, 2]);
    world.pass(3, &[StalledForChanges, Well]);
    assert_eq!(world.counts(), [0, 4]);
}

#[test]
fn stalled_disks_move_nothing_unless_each_has_a_sound_server_to_go_to() {
    for servers in [[Stalled; 3], [Stalled, Stalled, Well], [Stalled, Frozen, Frozen]] {
        let mut world = World::with_tenants(&[2; 3], false);
        world.pass(10, &[Well; 3]);
        world.pass(60, &servers);
        assert_eq!(world.counts(), [2; 3]);
    }
}

#[test]
fn a_server_whose_disk_has_stalled_still_takes_over_from_a_dead_one() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass(10, &[Stalled; 2]);
    world.pass(6, &[Stalled, Dead]);
    assert_eq!(world.counts(), [4, 0]);
}

#[test]
fn an_idle_server_is_no_proof_that_the_store_is_up() {
    let mut world = World::with_tenants(&[2, 0], false);
    world.pass(10, &[Well; 2]);
    world.pass(60, &[Storeless, IdleWithoutStore]);
    assert_eq!(world.counts(), [2, 0]);
}

#[test]
fn a_controller_that_was_frozen_or_restarted_condemns_nobody_for_that_time() {
    let mut world = World::with_tenants(&[2; 3], false);
    world.pass(10, &[Well; 3]);
    world.now += HOUR;
    world.pass(3, &[Well, Well, Mute]);
    world.pass(10, &[Well; 3]);
    world.now += HOUR;
    world.restore(world.records());
    (0..2).for_each(|server| _ = world.reconnect(server));
    world.pass(3, &[Well, Well, Mute]);
    assert_eq!(world.counts(), [2; 3]);
}

#[test]
fn a_controller_that_sees_a_minority_moves_only_what_is_surely_dead() {
    let mut world = World::with_tenants(&[2; 4], false);
    world.pass(10, &[Well; 4]);
    world.pass(60, &[Well, Frozen, Frozen, Frozen]);
    assert_eq!(world.counts(), [2; 4]);
    world.pass(2, &[Well, Dead, Frozen, Frozen]);
    assert_eq!(world.counts(), [4, 0, 2, 2]);
}

#[test]
fn a_server_that_comes_back_is_given_nothing_and_told_what_it_lost() {
    let mut world = World::with_tenants(&[1, 0], false);
    world.pass(10, &[Dead, Well]);
    assert_eq!(world.attach(&name("0-0")).generation, Generation(2));
    assert!(world.register(0, 7).unwrap().is_empty());
    let call = world.next_call(&name("0-0")).unwrap();
    assert_eq!((call.action, call.run.server.0, call.generation.0), (Action::Detach, 0, 1));
}

#[test]
fn a_server_behind_a_full_link_keeps_its_tenants_until_it_stops_answering_altogether() {
    for (end, seconds) in [(Frozen, 10), (Dead, 2)] {
        let mut world = World::with_tenants(&[2, 2], false);
        world.pass(10, &[Well; 2]);
        for _ in 0..10 {
            world.pass(1, &[Crowded, Well]);
            world.pass(7, &[Frozen, Well]);
        }
        world.pass(1, &[Crowded, Well]);
        assert_eq!(world.counts(), [2, 2]);
        world.pass(seconds, &[end, Well]);
        assert_eq!(world.counts(), [0, 4]);
    }
}

#[test]
fn a_server_that_no_client_reaches_is_replaced_and_given_nothing_until_it_is_filled() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass(10, &[Visited; 2]);
    world.pass(4, &[Missed, Visited]);
    assert_eq!(world.counts(), [2, 2]);
    world.pass(2, &[Missed, Visited]);
    assert_eq!(world.counts(), [0, 4]);

    world.pass(600, &[Shut, Visited]);
    world.create(&name("new"), None);
    assert_eq!(world.counts(), [0, 5]);
    world.placement.fill(ServerId(0), world.now).unwrap();
    world.create(&name("newer"), None);
    assert_eq!(world.counts(), [1, 5]);
}

#[test]
fn a_clientless_server_is_well_as_soon_as_its_port_greets_again() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass(10, &[Visited; 2]);
    world.pass(6, &[Missed, Visited]);
    world.pass(10, &[Shut, Visited]);
    assert!(!world.placement.roster.is_well(ServerId(0), world.now));
    world.pass(1, &[Well, Visited]);
    assert!(world.placement.roster.is_well(ServerId(0), world.now));
}

#[test]
fn a_clientless_server_takes_over_only_if_no_other_is_left() {
    for gone in [Dead, Frozen] {
        let mut world = World::with_tenants(&[2, 2, 2], false);
        world.pass(10, &[Visited; 3]);
        world.pass(6, &[Missed, Visited, Visited]);
        world.pass(6, &[Shut, gone, Visited]);
        assert_eq!(world.counts(), [0, 0, 6]);
        world.pass(6, &[Shut, gone, gone]);
        assert_eq!(world.counts(), [6, 0, 0]);
    }
}

#[test]
fn a_server_is_out_while_its_certificate_has_expired_unless_most_have() {
    let mut world = World::with_tenants(&[2; 3], false);
    world.pass(10, &[Well; 3]);
    world.pass(60, &[Expired; 3]);
    world.pass(60, &[Expired, Expired, Well]);
    assert_eq!((world.counts(), world.placement.roster.takers(world.now).count()), (vec![2; 3], 3));
    world.pass(10, &[Well; 3]);
    world.pass(6, &[Expired, Well, Well]);
    assert_eq!(world.counts(), [0, 3, 3]);
    world.pass(1, &[Well; 3]);
    assert!(world.placement.roster.is_well(ServerId(0), world.now));
}

#[test]
fn lost_servers_are_removed_although_a_deletion_waits_on_each() {
    let (mut world, lost) = (World::with_tenants(&[1; 3], false), [1, 2].map(ServerId));
    world.pass(10, &[Well, Frozen, Frozen]);
    let tenants = ["1-0", "2-0"].map(name);
    for tenant in &tenants {
        let version = Expected::Version(world.model.head(tenant).unwrap().version);
        world.placement.begin_job(tenant, DELETE, version, world.now).unwrap();
    }
    world.pass(10, &[Well, Frozen, Frozen]);
    assert_eq!(world.counts(), [1; 3]);
    lost.into_iter().for_each(|id| world.placement.dismiss(id).unwrap());
    world.moves_in(1, &[Well, Frozen, Frozen]);
    assert_eq!(world.counts(), [3, 0, 0]);
    tenants.iter().for_each(|tenant| _ = world.attach(tenant));
    assert_eq!(
        lost.map(|id| world.placement.remove_if_drained(id, world.now)),
        [Ok(true), Ok(true)]
    );
}

#[test]
fn a_dead_server_that_this_leader_never_heard_is_drained_once_every_tenant_is_found_elsewhere() {
    let (mut world, dead) = (World::with_a(2), ServerId(1));
    world.restore(world.records());
    world.reconnect(0);
    world.placement.drain(dead).unwrap();
    world.pass(10, &[Well, Dead]);
    assert_eq!(world.placement.is_drained(dead, world.now), Ok(false));
    world.placement.discover(&[a()]);
    assert_eq!(world.placement.is_drained(dead, world.now), Ok(false));
    world.check(0);
    assert_eq!(world.placement.is_drained(dead, world.now), Ok(true));
}

#[test]
fn a_client_that_may_itself_be_cut_off_moves_nothing() {
    for seems in [[MissedBySome, Visited], [Missed, Missed], [Missed, Well]] {
        let mut world = World::with_tenants(&[2, 2], false);
        world.pass(10, &[Visited; 2]);
        world.pass(60, &seems);
        // It goes away, and its old complaints count for nothing once there is a witness.
        world.pass(5, &[Well; 2]);
        world.pass(20, &[Well, Visited]);
        assert_eq!(world.counts(), [2, 2]);
    }
}

#[test]
fn a_report_that_the_controller_cannot_confirm_fails_no_server_over() {
    for seems in [[Reported, Visited], [Missed, VisitedBehindFirewall]] {
        let mut world = World::with_tenants(&[2, 2], false);
        world.pass(10, &[Visited; 2]);
        world.pass(60, &seems);
        assert_eq!(world.counts(), [2, 2]);
        assert!(world.placement.roster.is_well(ServerId(0), world.now));
    }
}

#[test]
fn one_failed_probe_does_not_confirm_the_reports_that_follow_it() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass(10, &[Visited; 2]);
    for _ in 0..10 {
        world.pass(5, &[Reported, Visited]);
        world.pass(1, &[Missed, Visited]);
    }
    world.pass(2, &[Reported, Visited]);
    assert_eq!(world.counts(), [2, 2]);
    assert!(world.placement.roster.is_well(ServerId(0), world.now));
}

#[test]
fn false_reports_about_every_survivor_do_not_hold_up_a_failover() {
    let mut world = World::with_tenants(&[2, 2, 2], false);
    world.pass(10, &[Reported, Reported, Well]);
    world.pass(6, &[Reported, Reported, Frozen]);
    assert_eq!(world.counts(), [3, 3, 0]);
}

#[test]
fn a_client_is_not_heard_about_a_server_that_has_none_of_its_tenants() {
    let mut world = World::with_tenants(&[2, 2], false);
    for _ in 0..30 {
        world.placement.note_misses(&[ServerId(0)].into(), &[name("1-0")], world.now);
        world.pass(1, &[Well, Visited]);
    }
    assert_eq!(world.counts(), [2, 2]);
}

#[test]
fn a_creation_that_names_a_failed_server_is_finished_elsewhere_and_keeps_its_pin() {
    let (mut world, tenant) = (World::new(2), name("a"));
    world.pass(10, &[Dead, Well]);
    world.create(&tenant, Some(0));
    world.pass(1, &[Dead, Well]);
    assert_eq!(world.attach(&tenant).run.server, ServerId(1));
    assert_eq!(world.placement.tenant(&tenant).unwrap().pin, Some(ServerId(0)));
}

#[test]
fn a_server_that_keeps_crashing_as_it_starts_loses_its_tenants_until_a_run_lasts() {
    let mut world = World::with_tenants(&[2, 2], false);
    world.pass(10, &[Well; 2]);
    let crash = |world: &mut World, boots: std::ops::Range<u64>| {
        for boot in boots {
            world.register(0, boot).unwrap();
            world.pass(1, &[Well; 2]);
        }
    };
    crash(&mut world, 1..4);
    assert_eq!(world.counts(), [2, 2]);
    crash(&mut world, 4..10);
    world.create(&name("new"), None);
    assert_eq!(world.counts(), [0, 5]);

    world.pass(5, &[Well; 2]);
    world.create(&name("newer"), None);
    assert_eq!(world.counts(), [1, 5]);
}

#[test]
fn a_server_that_serves_between_its_restarts_keeps_its_tenants() {
    let mut world = World::with_tenants(&[2, 2], false);
    for boot in 1..20 {
        world.pass(6, &[Well; 2]);
        world.register(0, boot).unwrap();
    }
    assert_eq!(world.counts(), [2, 2]);
}

#[test]
fn a_tenant_that_crashes_each_of_its_servers_does_not_go_round_the_cluster_for_ever() {
    let (mut world, culprit) = (World::with_tenants(&[4, 4, 4], false), name("0-0"));
    world.pass(10, &[Well; 3]);
    let mut owners = Vec::new();
    for boot in 200..500 {
        owners.push(world.placement.tenants[&culprit].server());
        world.register(owners[owners.len() - 1].0, boot).unwrap();
        world.pass(1, &[Well; 3]);
    }
    owners.dedup();
    assert_eq!(owners.len(), 3, "{owners:?}");
    // That protects nobody from a server that is dead.
    let mut seems = [Well; 3];
    seems[owners[2].0 as usize] = Dead;
    world.pass(10, &seems);
    assert_ne!(world.placement.tenants[&culprit].server(), owners[2]);
}

#[test]
fn lost_servers_are_removed_although_each_was_handing_a_tenant_over() {
    let (mut world, lost) = (World::with_tenants(&[1; 3], false), [1, 2].map(ServerId));
    let tenants = ["1-0", "2-0"].map(name);
    for tenant in &tenants {
        let mut preparation = world.placement.begin_preparation(tenant);
        let (owner, expected_in) = (world.placement.tenants[tenant].newest(), world.sessions[&0].0);
        preparation.flushed = Some(Flushed { owner, expected_in, can_commit: true });
        let to = Migrate { server: ServerId(0), force: false };
        assert!(world.placement.migrate(tenant, &to, &preparation, world.now).unwrap().is_some());
    }
    world.pass(20, &[Well, Frozen, Frozen]);
    assert_eq!(world.counts(), [1; 3]);
    lost.into_iter().for_each(|id| world.placement.dismiss(id).unwrap());
    world.moves_in(1, &[Well, Frozen, Frozen]);
    assert_eq!(world.counts(), [3, 0, 0]);
    tenants.iter().for_each(|tenant| _ = world.attach(tenant));
    let removed = lost.map(|id| world.placement.remove_if_drained(id, world.now));
    assert_eq!(removed, [Ok(true), Ok(true)]);
}
