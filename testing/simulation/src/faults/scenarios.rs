//! Faults of several steps, which faults that are drawn one by one would hardly ever add up to.

use std::time::Duration;

use tidewell_protocol::http::Migrate;
use tidewell_types::ServerId;

use super::{Nemesis, RESTORATION, a_while, controllers, everyone, restore_etcd};
use crate::clients::{User, move_tenant};
use crate::cluster::Cluster;
use crate::dice::{self, chance, number, one_of, scale};
use crate::store::{self, Kind, Spring, Trap};
use crate::tally::count;
use crate::world::{self, Host};
use crate::{etcd, model, network};

/// A leader that is well has revoked a silent server within this time.
const REVOCATION_LIMIT: u64 = 6000;

impl Nemesis {
    /// A server goes on serving without the controllers, which revoke its leases. While they wait
    /// for those to run out, the records go back to before the revocation.
    pub(super) fn forget_a_revocation(&mut self, cluster: &mut Cluster) {
        let backup = etcd::backup();
        let server = [cluster.plan.any_server()];
        self.part_for(REVOCATION_LIMIT + a_while(), &server, &[cluster.leader()], true);
        if chance(0.5) {
            self.part_for(REVOCATION_LIMIT + a_while(), &server, &[Host::Store], true);
        }
        if !self.run_until_revocation(cluster) {
            return;
        }
        count("reached: records were restored during the wait for a revocation");
        self.run_for(cluster, number(1..900));
        match chance(0.5) {
            true => restore_etcd(cluster, backup),
            false => etcd::restore_under_the_leader(backup),
        }
    }

    /// A server is cut off from everything, and so never learns that it is failed over. The records
    /// are then set back, and for a while it is the only server that the next leader hears.
    pub(super) fn forget_a_failover(&mut self, cluster: &mut Cluster) {
        let backup = if chance(0.5) { etcd::backup() } else { etcd::Data::default() };
        let replaced = cluster.plan.any_server();
        let isolation = REVOCATION_LIMIT + 2000;
        self.part_for(isolation + RESTORATION, &[replaced], &everyone(cluster), true);
        self.run_for(cluster, isolation);

        restore_etcd(cluster, backup);
        let apart = RESTORATION + number(5000..8000);
        let others = (0..cluster.plan.servers).map(Host::Server).filter(|&it| it != replaced);
        self.part_for(apart, &Vec::from_iter(others), &controllers(cluster), true);
        self.part_for(apart, &[replaced], &[Host::Store], true);
    }

    /// Both sides take appends, and the new owner has time to save its own.
    pub(super) fn strand_an_owner(&mut self, cluster: &mut Cluster) {
        let tenant = one_of(&cluster.plan.tenants).name;
        let Some(owner) = model::name(&tenant, |name| name.announced_server()) else { return };
        let island = [Host::Server(owner.0 as u8), cluster.plan.any_client()];
        let mut rest = everyone(cluster);
        rest.retain(|host| !island.contains(host));
        let isolation = REVOCATION_LIMIT + number(2000..10_000);
        self.part_for(isolation, &island, &rest, true);
        self.run_for(cluster, isolation + 2000);
    }

    /// Returns whether a revocation has just been written to the bucket.
    fn run_until_revocation(&mut self, cluster: &mut Cluster) -> bool {
        let written = || store::with(|store| store.contents.revocations_written);
        let before = written();
        let deadline = world::now() + REVOCATION_LIMIT;
        while written() == before && world::now() < deadline {
            self.run_for(cluster, 50);
        }
        written() > before
    }

    /// A move's attach index is held until the owner has used its number and deleted it again.
    pub(super) fn outrun_an_attach(&mut self, cluster: &mut Cluster) {
        if let Some(id) = begin_a_move(cluster) {
            let trap = Trap { kind: Kind::WriteIndex, spring: Spring::HoldRequests };
            self.trap_for(number(8000..20_000), Host::Server(id), trap);
        }
    }

    /// The attach's commit is held until about when the next leader has had the old owner checked.
    pub(super) fn forget_a_move(&mut self, cluster: &mut Cluster) {
        let backup = etcd::backup();
        let Some(id) = begin_a_move(cluster) else { return };
        let (target, held) = (Host::Server(id), RESTORATION + number(3000..9000));
        let trap = Trap { kind: Kind::WriteIndex, spring: Spring::HoldRequests };
        self.trap_for(held, target, trap);
        self.run_for(cluster, number(300..1500));

        restore_etcd(cluster, if chance(0.5) { backup } else { etcd::Data::default() });
        if chance(0.5) {
            self.part_for(held + scale(4000), &[target], &controllers(cluster), true);
        }
    }

    /// The new owner has time to answer. The next leader then has only the record of the old one,
    /// and for a while no server can correct it.
    pub(super) fn forget_a_finished_move(&mut self, cluster: &mut Cluster) {
        let backup = etcd::backup();
        if begin_a_move(cluster).is_none() {
            return;
        }
        self.run_for(cluster, number(3000..5000));
        restore_etcd(cluster, backup);
        let servers: Vec<_> = (0..cluster.plan.servers).map(Host::Server).collect();
        let apart = RESTORATION + number(5000..8000);
        self.part_for(apart, &servers, &controllers(cluster), true);
        self.run_for(cluster, apart);
    }

    /// A deletion is asked for while no server can hear of it. The records are then set back, and
    /// once the next leader may have confirmed the tenant, a backup from during the deletion is
    /// restored.
    pub(super) fn forget_and_recall_a_deletion(&mut self, cluster: &mut Cluster) {
        let plan = cluster.plan.clone();
        let mortal = plan.tenants.iter().filter(|tenant| tenant.is_mortal);
        let Some(tenant) = dice::any(Vec::from_iter(mortal)) else { return };
        let before = if chance(0.5) { etcd::backup() } else { etcd::Data::default() };
        let servers: Vec<_> = (0..plan.servers).map(Host::Server).collect();
        self.part_for(RESTORATION + 500, &controllers(cluster), &servers, true);
        model::name(&tenant.name, |name| name.requests.is_deletion_wanted = true);
        self.run_for(cluster, number(300..1000));

        let during = etcd::backup();
        restore_etcd(cluster, before);
        // The order is lost with its connection, or else arrives when the network is mended.
        self.run_for(cluster, RESTORATION - 1000);
        if chance(0.8) {
            servers.into_iter().for_each(network::reset_all);
        }
        self.run_for(cluster, number(4000..10_000));
        restore_etcd(cluster, during);
    }

    /// One server may be spared, and be failed over instead. Its tenants then have a living owner,
    /// and fit nowhere else.
    pub(super) fn cramp(&mut self, cluster: &mut Cluster) {
        let (plan, duration) = (cluster.plan.clone(), number(6000..20_000));
        let spared = chance(0.6).then(|| plan.any_server());
        self.part_for(duration, spared.as_slice(), &controllers(cluster), true);
        for host in (0..plan.servers).map(Host::Server).filter(|&host| Some(host) != spared) {
            let restart = move |cluster: &mut Cluster, is_cramped| {
                if std::mem::replace(&mut cluster.node(host).is_cramped, is_cramped) != is_cramped {
                    cluster.crash(host, 0, false);
                }
            };
            restart(cluster, true);
            self.undo_after(duration, move |cluster| restart(cluster, false));
        }
    }
}

/// Asks that some tenant be moved, and tells to which server. Nothing is sent until the cluster runs.
fn begin_a_move(cluster: &mut Cluster) -> Option<u8> {
    let plan = cluster.plan.clone();
    let name = one_of(&plan.tenants).name;
    let owner = model::name(&name, |name| name.announced_server());
    let others = (0..plan.servers).filter(|&id| Some(ServerId(id.into())) != owner);
    let id = dice::any(Vec::from_iter(others))?;

    let life = cluster.machines.life(plan.any_client()).expect("clients never die");
    let user = User::new(life, &plan, Duration::from_secs(1));
    let to = Migrate { server: ServerId(id.into()), force: chance(0.8) };
    let moving = async move { _ = move_tenant(&user.client, &name, to).await };
    cluster.machines.spawn(life.host, moving);
    Some(id)
}
