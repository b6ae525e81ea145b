//! Once the faults have stopped, everything must come right by itself.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tidewell_index::keys;
use tidewell_protocol::http::{Health, LayerInfo, TenantState};
use tidewell_types::{ErrorCode, Generation, Lsn};
use tokio::time::sleep;

use crate::clients::{self, Deletion, User, delete_tenant, judge_state};
use crate::cluster::Cluster;
use crate::dice;
use crate::model::{self, Question};
use crate::network::{self, Quality};
use crate::plan::{Plan, TenantPlan};
use crate::store::{self, Backup, Weather};
use crate::tally::{count, demand, trace};
use crate::world::{self, Host};

/// For each stage, beside the time for which superseded indexes must be kept. The longest of the
/// system's own timeouts is half a minute.
const LIMIT: u64 = 120_000;
const RETRY: Duration = Duration::from_millis(500);
/// With this many deltas a tenant gets its first images, and with this many above them a job is urgent.
const DEPTH: usize = 6;
const MAX_DEPTH: usize = 24;

pub fn demand_recovery(cluster: &mut Cluster) {
    trace!("the faults are over");
    let plan = cluster.plan.clone();
    network::set_quality(Quality { loss: 0.0, ..plan.network });
    store::with(|store| store.climate = Weather { longest_delay: 10, ..Weather::default() });
    (0..plan.servers).for_each(|server| cluster.node(Host::Server(server)).down_until = 0);
    clients::end();
    run_until(
        cluster,
        "every client to finish, and every writer to save its log",
        clients::have_ended,
    );

    let auditor = Host::Client(plan.clients);
    let user = User::new(&cluster.machines.start(auditor), &plan, Duration::from_secs(10));
    let stage = |cluster: &mut Cluster, what, work: fn(User, Plan) -> BoxFuture<'static, ()>| {
        let (work, (done, is_done)) =
            (work(user.clone(), plan.clone()), std::sync::mpsc::channel());
        cluster.machines.spawn(auditor, work.map(move |()| _ = done.send(())));
        run_until(cluster, what, || is_done.try_recv().is_ok());
    };
    stage(cluster, "every page to be read", |user, plan| Box::pin(read_everything(user, plan)));
    stage(cluster, "each tenant to have one well owner", |user, plan| Box::pin(settle(user, plan)));
    stage(cluster, "compaction to catch up", |user, plan| Box::pin(grow_shallow(user, plan)));
    let landed_by = store::with(|store| store.late_writes_land_by);
    // The simulated store has fixed this time, and nothing that the cluster does can bring it forward.
    while world::now() <= landed_by {
        cluster.run_for(100);
    }
    stage(cluster, "sweeps to leave no garbage", |user, plan| Box::pin(sweep(user, plan)));
    let earlier = store::with(|store| store.contents.copy(keys::INDEXES));
    wipe_servers(cluster);
    stage(cluster, "every page to be read from the store alone", |user, plan| {
        Box::pin(read_everything(user, plan))
    });
    let are_removed = || store::with(|store| store.contents.copy(keys::REVOKED).is_empty());
    run_until(cluster, "the revocations to be removed", are_removed);
    if dice::chance(0.2) {
        roll_indexes_back(cluster, earlier);
        stage(cluster, "every page to be read once the indexes are back", |user, plan| {
            Box::pin(read_everything(user, plan))
        });
    }
    if dice::chance(0.2) || plan.tenants.iter().any(|it| !it.relatives.is_empty()) {
        stage(cluster, "deleted tenants to be purged unasked", |user, plan| {
            Box::pin(delete_everything(user, plan))
        });
    }
}

fn wipe_servers(cluster: &mut Cluster) {
    model::planned::set_all_planned(false);
    for host in (0..cluster.plan.servers).map(Host::Server) {
        cluster.crash(host, 0, false);
        cluster.node(host).disk.wipe();
    }
}

/// Restarts everything on indexes from before the last attaches, and then puts the newest back.
/// Only a calm cluster is sure to have saved its receipts, so this is not among the other faults.
/// Simulated servers keep no receipts on their disks, so the records must show the rollback.
fn roll_indexes_back(cluster: &mut Cluster, earlier: Backup) {
    trace!("FAULT the indexes are rolled back");
    count("fault: store: the indexes rolled back");
    let restart_on = |cluster: &mut Cluster, indexes| {
        cluster.plan.nodes().into_iter().for_each(|host| cluster.crash(host, 1000, false));
        cluster.run_for(500);
        store::with(|store| store.contents.exchange(keys::INDEXES, indexes))
    };
    cluster.run_for(3000);
    store::with(|store| store.is_rolled_back = true);
    let newest = restart_on(cluster, earlier.clone());
    cluster.run_for(10_000);
    let left = restart_on(cluster, newest);
    demand!(left == earlier, "Durability", "an old index was attached");
    store::with(|store| store.is_rolled_back = false);
}

pub fn run_until(cluster: &mut Cluster, what: &str, is_done: impl Fn() -> bool) {
    trace!("waiting for {what}");
    let deadline = world::now() + LIMIT + 2 * cluster.plan.index_deletion_delay;
    while !is_done() {
        demand!(world::now() < deadline, "Recovery", "waited in vain for {what}");
        cluster.run_for(100);
    }
}

async fn read_everything(user: User, plan: Plan) {
    let read = async |tenant| {
        while read_tenant(&user, tenant).await.is_none() {
            sleep(RETRY).await;
        }
    };
    join_all(plan.tenants.iter().map(read)).await;
}

/// Every page at the durable position, at the horizon, and somewhere between.
async fn read_tenant(user: &User, plan: &TenantPlan) -> Option<()> {
    let (tenant, id) = user.find(&plan.name).await?;
    judge_state(&id, &tenant.flush().await.map_err(|error| id.refused(&error)).ok()?);
    let (horizon, durable) = model::tenant(&id, |it| (it.horizon(), it.durable().lsn));
    for lsn in [durable, horizon, Lsn(dice::number(horizon.0..=durable.0))] {
        let question = Question::new(&id, Generation(0), lsn, &plan.pages);
        match tenant.read(lsn, &plan.pages).await {
            Ok(batch) => {
                question.answered(&batch.pages.into_iter().map(|it| it.bytes).collect::<Vec<_>>())
            }
            // Retention goes on.
            Err(failed)
                if question.refused(&failed.error)
                    && failed.error.code == ErrorCode::BelowHorizon => {}
            Err(_) => return None,
        }
    }
    (model::name(&plan.name, |name| name.confirmed()) == Some(id.1)).then_some(())
}

async fn settle(user: User, plan: Plan) {
    loop {
        let servers = user.client.servers().await.unwrap_or_default();
        trace!("{servers:?}");
        let well = servers.iter().filter(|server| server.health == Health::Well).count();
        let attached: u64 = servers.iter().map(|server| server.status.attached_tenants).sum();
        if (well, attached) == (plan.servers.into(), plan.tenants.len() as u64) {
            return;
        }
        sleep(RETRY).await;
    }
}

/// Whether one delta is over a megabyte larger than twice all the others. It then counts as the first images.
fn has_import(deltas: &[LayerInfo]) -> bool {
    let bytes_at = |end| deltas.iter().filter(|it| it.end_lsn == end).map(|it| it.bytes).sum();
    let largest: u64 = deltas.iter().map(|it| bytes_at(it.end_lsn)).max().unwrap_or(0);
    largest > (1 << 20) + 2 * (deltas.iter().map(|it| it.bytes).sum::<u64>() - largest)
}

/// Nobody asks for a compaction here, so one that was stuck or had given up must go on by itself.
async fn grow_shallow(user: User, plan: Plan) {
    let is_shallow = |layers: Vec<LayerInfo>| {
        let imaged = layers.iter().filter(|it| it.kind == "image").map(|it| it.end_lsn).max();
        let above = layers.iter().filter(|it| it.first_page.0 == 0 && Some(it.end_lsn) > imaged);
        above.count() < if imaged.is_some() || has_import(&layers) { MAX_DEPTH } else { DEPTH }
    };
    for tenant in &plan.tenants {
        let tenant = user.client.tenant(&tenant.name);
        // A branch is left alone until it has log of its own.
        let is_unwritten =
            |it: TenantState| it.source.is_some_and(|from| from.lsn == it.ingested_lsn);
        while !tenant.layers().await.is_ok_and(is_shallow)
            && !tenant.state().await.is_ok_and(is_unwritten)
        {
            sleep(RETRY).await;
        }
    }
}

async fn sweep(user: User, plan: Plan) {
    let tenants: Vec<_> = plan.tenants.iter().map(|it| user.client.tenant(&it.name)).collect();
    loop {
        join_all(tenants.iter().map(|tenant| tenant.sweep())).await;
        if !has_garbage() {
            return;
        }
        sleep(Duration::from_millis(plan.index_deletion_delay / 4)).await;
    }
}

/// Nobody asks for a sweep here. A short grace must also end by itself, and the purge must follow.
async fn delete_everything(user: User, plan: Plan) {
    let deletions = plan.tenants.iter().map(|tenant| {
        let how = dice::one_of(&[Deletion::WithGrace, Deletion::Purge]);
        delete_tenant(&user.client, &tenant.name, how, plan.grace_seconds)
    });
    join_all(deletions).await;
    if 1000 * plan.grace_seconds < LIMIT {
        sleep(Duration::from_secs(plan.grace_seconds + 1)).await;
    }
    while has_garbage() {
        sleep(RETRY).await;
    }
}

fn has_garbage() -> bool {
    let garbage = store::with(|store| store.contents.garbage());
    trace!("garbage: {garbage:?}");
    !garbage.is_empty()
}
