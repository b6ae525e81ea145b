//! Zones, sizes and standbys.

use tidewell_protocol::http::{Capacity, Loss};

use super::failover::Seems::{Dead, Frozen, Well};
use super::*;
use crate::records::ServerRecord;

impl World {
    /// Gives each server the zone that is named by its letter.
    pub(super) fn in_zones(self, zones: &str) -> World {
        let profile = |zone: char| ServerProfile { zone: Some(zone.into()), ..Default::default() };
        self.with_profiles(zones.chars().map(profile).collect())
    }

    /// Gives each server so many cores, with memory and disk in proportion.
    fn of_sizes(self, sizes: &[u32]) -> World {
        let capacity = |cores| Capacity { cores, memory_mb: 500 * cores, disk_mb: 5000 * cores };
        let profile = |&cores| ServerProfile { capacity: capacity(cores), ..Default::default() };
        self.with_profiles(sizes.iter().map(profile).collect())
    }

    fn with_profiles(mut self, profiles: Vec<ServerProfile>) -> World {
        self.profiles = profiles;
        (0..self.profiles.len() as u32).for_each(|server| _ = self.reconnect(server));
        self
    }

    /// Every server reports these reads for each tenant whose number is below `busy`.
    fn report_busy(&mut self, busy: u32, reads: u32) {
        for server in Vec::from_iter(self.boots.keys().copied()) {
            self.standbys_told(server, busy, reads);
        }
    }

    fn standbys_told(&mut self, server: u32, busy: u32, reads: u32) -> Vec<TenantName> {
        let load = |name| (name, [reads, 0, 0].into());
        let loads = Some(self.busy_on(server, busy).into_iter().map(load).collect());
        let health = Some(Box::new(HealthReport { loads, ..HealthReport::default() }));
        let renewal = self.send(Heartbeat { health, ..self.plain_heartbeat(server) }).unwrap();
        renewal.standbys.unwrap().into_iter().map(|it| it.tenant).collect()
    }

    fn busy_on(&self, server: u32, busy: u32) -> Vec<TenantName> {
        let number = |name: &TenantName| name.as_str()[2..].parse::<u32>().unwrap();
        let names = self.placement.owned_by(ServerId(server)).map(|(name, _)| name.clone());
        names.filter(|name| number(name) < busy).collect()
    }

    fn busy_counts(&self, busy: u32) -> Vec<usize> {
        self.boots.keys().map(|&server| self.busy_on(server, busy).len()).collect()
    }

    fn standbys(&self) -> BTreeMap<TenantName, u32> {
        let standby = |name: &TenantName| Some((name.clone(), self.placement.standbys.of(name)?.0));
        self.placement.tenants.keys().filter_map(standby).collect()
    }
}

#[test]
fn creation_failover_drains_and_rebalancing_all_follow_the_servers_sizes() {
    let mut world = World::new(3).of_sizes(&[2, 4, 6]);
    (0..60).for_each(|number| _ = world.create(&name(&format!("t{number}")), None));
    assert_eq!(world.counts(), [10, 20, 30]);

    let crowded = || World::with_tenants(&[60, 0, 0], false).of_sizes(&[2, 4, 6]);
    let mut world = crowded();
    world.pass(10, &[Dead, Well, Well]);
    assert_eq!(world.counts(), [0, 24, 36]);

    let mut world = crowded();
    world.placement.drain(ServerId(0)).unwrap();
    world.moves_in(2, &[Well; 3]);
    assert_eq!(world.counts(), [0, 24, 36]);

    let mut world = crowded();
    world.moves_in(100, &[Well; 3]);
    assert_eq!(world.counts(), [10, 20, 30]);
}

#[test]
fn a_rolling_restart_keeps_the_busy_tenants_spread() {
    for (tenants, reads) in [(20, 700), (20, 50_000), (200, 700), (3, 700)] {
        let mut world = World::with_tenants(&[tenants; 3], false);
        for server in (0..3).map(ServerId) {
            world.report_busy(3, reads);
            world.placement.drain(server).unwrap();
            world.moves_in(5, &[Well; 3]);
            world.report_busy(3, reads);
            world.placement.fill(server, world.now).unwrap();
            world.moves_in(5, &[Well; 3]);
            assert_eq!(world.busy_counts(3), [3, 3, 3]);
            let is_even = |count: &u64| count.abs_diff(tenants.into()) <= u64::from(tenants) / 10;
            assert!(world.counts().iter().all(is_even), "{:?}", world.counts());
        }
    }
}

#[test]
fn commits_are_counted_from_their_receipts() {
    let mut world = World::with_a(1);
    let last = world.placement.tenants[&a()].receipts()[0];
    for number in [30, 60, 60].map(|commits| last.number + commits) {
        let receipts = vec![(a(), Receipt { number, ..last })];
        world.send(Heartbeat { receipts, ..world.plain_heartbeat(0) });
    }
    world.report(0, HealthReport { loads: Some(Vec::new()), ..HealthReport::default() });
    assert_eq!(world.placement.weight(&a()), Weight::of_tenant(Load::default(), 20.0));
}

#[test]
fn a_lost_server_or_zone_goes_to_standbys_in_the_other_zones_and_evenly() {
    let server_lost = ([Dead, Well, Well, Well, Well, Well], 4, [0, 4, 5, 5, 5, 5]);
    let zone_lost = ([Dead, Dead, Well, Well, Well, Well], 2, [0, 0, 3, 3, 3, 3]);
    for (seems, busy, spread) in [server_lost, zone_lost] {
        let mut world = World::with_tenants(&[20; 6], false).in_zones("aabbcc");
        (0..3).for_each(|_| world.report_busy(busy, 5000));
        let standbys = world.standbys();
        assert_eq!(standbys.len(), 6 * busy as usize);
        assert!(standbys.iter().all(|(name, at)| world.owner(name.as_str()) / 2 != at / 2));

        let lost = world.busy_on(0, busy);
        world.pass(10, &seems);
        assert!(lost.iter().all(|name| world.owner(name.as_str()) == standbys[name]));
        assert_eq!(world.busy_counts(busy), spread);
    }
}

#[test]
fn a_drain_moves_tenants_to_their_standbys() {
    let mut world = World::with_tenants(&[4, 0, 4, 4], false).in_zones("aabc");
    (0..2).for_each(|_| world.report_busy(4, 5000));
    world.placement.drain(ServerId(0)).unwrap();
    let (leaving, standbys) = (world.busy_on(0, 4), world.standbys());
    world.moves_in(1, &[Well; 4]);
    assert!(leaving.iter().all(|name| world.owner(name.as_str()) == standbys[name]));
}

#[test]
fn standbys_outlast_wavering_loads_and_a_change_of_leader_but_not_idleness() {
    let mut world = World::with_tenants(&[9; 3], false);
    (0..2).for_each(|_| world.report_busy(5, 250));
    let before = world.standbys();
    assert_eq!(before.len(), 15);
    [150, 120, 300, 180].into_iter().for_each(|reads| world.report_busy(5, reads));
    assert_eq!(world.standbys(), before);

    let told = [0, 1, 2].map(|server| world.standbys_told(server, 5, 150));
    world.restore(world.records());
    for (server, standing_by) in (0..).zip(told) {
        let run = Register { standing_by, ..world.registration(server, 100) };
        world.admit(&run).unwrap();
    }
    assert_eq!(world.standbys(), before);
    (0..2).for_each(|_| world.report_busy(5, 150));
    assert_eq!(world.standbys(), before);

    (0..2).for_each(|_| world.report_busy(5, 10));
    assert!(world.standbys().is_empty());
}

#[test]
fn the_largest_of_three_zones_can_be_failed_over_and_cannot_take_over_alone() {
    let world = || World::with_tenants(&[2; 5], false).in_zones("aaabc");
    let mut lost = world();
    lost.pass(10, &[Frozen, Frozen, Frozen, Well, Well]);
    assert_eq!(lost.counts(), [0, 0, 0, 5, 5]);

    let mut cut_off = world();
    cut_off.pass(60, &[Well, Well, Well, Frozen, Frozen]);
    assert_eq!(cut_off.counts(), [2; 5]);
}

#[test]
fn the_cluster_says_which_loss_it_could_not_absorb() {
    let loss =
        |of: &str, load_percent, absorbed| Some(Loss { of: of.into(), load_percent, absorbed });
    let mut world = World::with_tenants(&[1; 4], false).in_zones("abbc");
    world.report_busy(1, 360_000);
    let cluster = world.placement.roster.headroom(world.now);
    assert_eq!(cluster.load_percent, Some(60));
    assert_eq!(cluster.server_loss, loss("server 0", Some(81), true));
    assert_eq!(cluster.zone_loss, loss("zone b", Some(121), false));

    world.placement.drain(ServerId(0)).unwrap();
    let cluster = world.placement.roster.headroom(world.now);
    assert_eq!(cluster.server_loss, loss("server 1", Some(121), false));

    let alone = World::with_a(1);
    let cluster = alone.placement.roster.headroom(alone.now);
    assert_eq!((cluster.server_loss, cluster.zone_loss), (loss("server 0", None, false), None));
}

#[test]
fn a_record_that_was_saved_without_a_profile_opens() {
    let saved =
        r#"{"boot":1,"replaced_boots":[],"address":"a:1","url":"http://a","duty":"serving"}"#;
    let record: ServerRecord = serde_json::from_str(saved).unwrap();
    assert_eq!(record.profile, ServerProfile::default());
}

#[test]
fn a_balanced_cluster_of_any_sizes_seldom_moves_a_tenant_because_loads_waver() {
    let mut late_moves = 0;
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let sizes = [(); 4].map(|()| 2 << random.u32(..4));
        let mut world = World::with_tenants(&[30, 10, 0, 0], false).of_sizes(&sizes);
        let mut amounts = || [17, 17, 23].map(|bits| random.u32(..1 << bits) >> random.u32(..12));
        let usual =
            Vec::from_iter(world.placement.tenants.keys().map(|it| (it.clone(), amounts())));
        let (mut balancer, mut moves) = (Balancer::default(), Vec::new());
        for _ in 0..1200 {
            let mut waver = |amount| amount / 100 * random.u32(90..=110);
            let load = |[reads, log, stored]: [u32; 3]| [reads, log, stored, stored / 100].into();
            let loads = usual.iter().map(|(name, it)| (name.clone(), load(it.map(&mut waver))));
            let health = HealthReport { loads: Some(loads.collect()), ..HealthReport::default() };
            (0..4).for_each(|server| world.report(server, health.clone()));
            moves.extend(world.balance(&mut balancer, 3, &[Well; 4]));
        }
        let [early, late] = [&moves[..1800], &moves[1800..]].map(|it| it.iter().sum::<usize>());
        assert!(early >= 5);
        late_moves += late;
    }
    assert!(late_moves <= 40, "20 clusters made {late_moves} moves in their second half hour");
}

#[test]
fn a_server_that_would_keep_nothing_is_no_standby() {
    let profile = |declines_standbys| ServerProfile { declines_standbys, ..Default::default() };
    let profiles = [false, true, false].map(profile).into();
    let mut world = World::with_tenants(&[4, 0, 0], false).with_profiles(profiles);
    (0..2).for_each(|_| world.report_busy(4, 5000));
    assert_eq!(Vec::from_iter(world.standbys().into_values()), [2; 4]);
}
