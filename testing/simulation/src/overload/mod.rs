//! Overload runs: one server with a finite disk, link and memory must recover from a disturbance
//! *while its load continues*.
//!
//! ```text
//! fill the tenants → fit the disk to the load → baseline → disturbance → time to recover → verdict
//! ```
//!
//! The other runs stop their load before they demand recovery, so they cannot see a metastable
//! failure, in which the load alone keeps a server from catching up.

mod gauges;
mod load;
mod scenario;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use self::load::{Timings, record};
use self::scenario::{Disturbance, Scenario};
pub use self::scenario::{Limits, is_overload_seed};
use crate::clients::{User, observe};
use crate::cluster::Cluster;
use crate::disk::{Device, Health};
use crate::recovery::run_until;
use crate::store;
use crate::tally::{count, demand, trace};
use crate::world::{self, Host};

const SERVER: Host = Host::Server(0);
const CLIENT: Host = Host::Client(0);

/// The cache fills in this time. All times are in milliseconds.
const WARM_UP: u64 = 4000;
/// The length of each period that is measured. It spans about one compaction of each tenant.
const PERIOD: u64 = 5000;
/// The server may take this much longer to recover than its disk needs for the backlog.
const RECOVERY_SLACK: u64 = 5000;
/// A latency is near its baseline if it is no more than twice that, plus this.
const LATENCY_SLACK: u64 = 100;
/// A flush may wait for the disk this long, to cut long chains, and no longer.
const FLUSH_SLACK: u64 = 1000;
/// A server goes round a disk that hangs after this long at the most.
const HANG_NOTICE: u64 = 5000;
/// No read then takes this long, which is less than a wait for the watchdog would.
const READ_WITHOUT_DISK: u64 = 2000;

pub fn run(seed: u64) {
    let scenario = Scenario::draw(seed);
    trace!("{scenario:?}");
    let (mut cluster, device) = (Cluster::new(scenario.plan()), Device::default());
    cluster.node(SERVER).disk.attach(device.clone());
    store::limit_link(scenario.limits.link_mb_s);
    start_load(&mut cluster, &scenario);

    cluster.run_for(WARM_UP);
    let (_, utilization) = measure(&mut cluster, &device);
    device.slow_down(scenario.utilization / utilization);
    let (before, utilization) = measure(&mut cluster, &device);

    disturb(&mut cluster, &device, &scenario);
    let disturbed = before.end..world::now();
    let idle_share = 1.0 - scenario.utilization;
    cluster.run_for(RECOVERY_SLACK + (scenario.backlog() / idle_share) as u64);
    let (after, utilization_after) = measure(&mut cluster, &device);
    trace!("the disk was {utilization:.2} busy before, and {utilization_after:.2} afterwards");
    // Every read of the period gets its whole deadline, so one that hangs is seen to fail.
    cluster.run_for(scenario.read_deadline + 1000);

    demand_isolation(scenario.disturbance, &before, &(disturbed.start..after.start));
    demand_recovery(&before, &after);
}

fn start_load(cluster: &mut Cluster, scenario: &Scenario) {
    let (life, plan) = (cluster.machines.start(CLIENT), cluster.plan.clone());
    let user = || User::new(&life, &plan, Duration::from_secs(60));
    record(|record| (record.read_factor, record.read_lag) = (1, scenario.read_lag));
    let read_deadline = Duration::from_millis(scenario.read_deadline);
    // The modest tenants share a client, and so its connections and its retry budget.
    let shared = user();
    for tenant in &plan.tenants {
        let user = if load::is_bulk(tenant) { user() } else { shared.clone() };
        cluster.machines.spawn(CLIENT, load::drive(user, Arc::new(tenant.clone()), read_deadline));
    }
    let are_filled = || record(|record| record.filled_tenants == plan.tenants.len());
    run_until(cluster, "every tenant's pages to be written", are_filled);
    cluster.machines.spawn(CLIENT, gauges::watch(user(), scenario.limits));
    cluster.machines.spawn(CLIENT, observe(user()));
}

/// Runs for one period, and returns it with the share of it in which the disk was busy.
fn measure(cluster: &mut Cluster, device: &Device) -> (Range<u64>, f64) {
    let (began, busy_before) = (world::now(), device.busy_time());
    cluster.run_for(PERIOD);
    (began..world::now(), (device.busy_time() - busy_before) / PERIOD as f64)
}

fn disturb(cluster: &mut Cluster, device: &Device, scenario: &Scenario) {
    let Scenario { disturbance, duration, .. } = *scenario;
    trace!("the disturbance begins");
    count(&format!("fault: overload: {}", disturbance.label()));
    match disturbance {
        Disturbance::Pause => {
            cluster.machines.pause(SERVER);
            cluster.run_for(duration);
            cluster.machines.resume(SERVER, true);
        }
        Disturbance::SlowDisk => {
            device.slow_down(Disturbance::SLOWDOWN);
            cluster.run_for(duration);
            device.slow_down(1.0 / Disturbance::SLOWDOWN);
        }
        Disturbance::HungDisk(way) => {
            cluster.node(SERVER).disk.set_health(Health::hung(way));
            demand_progress(cluster, duration);
            cluster.node(SERVER).disk.set_health(Health::default());
        }
        Disturbance::StoreOutage => {
            store::with(|store| store.climate.refusals = 1.0);
            cluster.run_for(duration);
            store::with(|store| store.climate.refusals = 0.0);
        }
        Disturbance::Surge(factor) => {
            record(|record| record.read_factor = factor);
            cluster.run_for(duration);
            record(|record| record.read_factor = 1);
        }
        // The readers stay at one position until they are that far behind, as a stalled replica does.
        Disturbance::LateReaders(lag) => {
            while record(|record| record.read_lag) < lag {
                cluster.run_for(10);
                record(|record| record.read_lag += 10);
            }
        }
    }
    trace!("the disturbance is over");
}

/// Once the server has had time to notice that its disk hangs, reads must be served and compaction
/// must go on. [`demand_isolation`] judges ingest and durability.
fn demand_progress(cluster: &mut Cluster, duration: u64) {
    let without_disk = world::now() + HANG_NOTICE..world::now() + duration;
    cluster.run_for(duration + READ_WITHOUT_DISK);
    record(|record| {
        let failed =
            record.failed_reads.iter().filter(|it| without_disk.contains(&it.start)).count();
        let slowest = record.reads.percentile(&without_disk, 100);
        let is_served = failed == 0 && slowest < READ_WITHOUT_DISK;
        demand!(
            is_served,
            "Progress",
            "as the disk hung, {failed} reads failed and one took {slowest} ms"
        );
    });
    let (host, (done, is_done)) = (Host::Client(1), std::sync::mpsc::channel());
    let user = User::new(&cluster.machines.start(host), &cluster.plan, Duration::from_secs(60));
    let tenant = user.client.tenant(&cluster.plan.tenants[0].name);
    cluster.machines.spawn(host, async move {
        demand!(tenant.compact().await.is_ok(), "Progress", "a compaction failed as the disk hung");
        _ = done.send(());
    });
    run_until(cluster, "a compaction to end while the disk hangs", || is_done.try_recv().is_ok());
}

/// What the disturbance must not touch, from its beginning until the time to recover has passed.
fn demand_isolation(disturbance: Disturbance, before: &Range<u64>, during: &Range<u64>) {
    let demand_unharmed = |what: &str, timings: &Timings, slack| {
        let (usual, worst) = (timings.baseline(before, 100), timings.percentile(during, 100));
        trace!("{what} took up to {usual} ms before the disturbance, and {worst} ms in it");
        let is_unharmed = worst <= usual + slack;
        demand!(is_unharmed, "Isolation", "{what} took {worst} ms, and at most {usual} ms before");
    };
    record(|record| {
        if disturbance != Disturbance::Pause {
            demand_unharmed("a modest writer's append", &record.modest_ingest, LATENCY_SLACK);
        }
        if !matches!(disturbance, Disturbance::Pause | Disturbance::StoreOutage) {
            demand_unharmed("making log durable", &record.durability, FLUSH_SLACK);
        }
    });
}

fn demand_recovery(before: &Range<u64>, after: &Range<u64>) {
    record(|record| {
        // A read that was sent just before the disturbance, and was caught by it, may fail.
        let is_undisturbed = |read: &&Range<u64>| {
            let was_caught = read.end >= before.end && read.start + LATENCY_SLACK >= before.end;
            read.start >= after.start || read.start >= before.start && !was_caught
        };
        let failed = record.failed_reads.iter().filter(is_undisturbed).count();
        demand!(failed == 0, "Metastability", "{failed} reads failed outside the disturbance");
        for (what, timings) in [
            ("read latency", &record.reads),
            ("the modest writers' ingest lag", &record.modest_ingest),
            ("the bulk writer's ingest lag", &record.bulk_ingest),
            ("the lag of durability", &record.durability),
        ] {
            for percent in [50, 90] {
                let usual = timings.baseline(before, percent);
                let now = timings.percentile(after, percent);
                trace!("the p{percent} of {what} was {usual} ms, and is {now} ms");
                demand!(
                    now <= 2 * usual + LATENCY_SLACK,
                    "Metastability",
                    "the p{percent} of {what} is still {now} ms, and was {usual} ms before"
                );
            }
        }
    });
}
