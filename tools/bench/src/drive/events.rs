//! Carries out one event. Whatever part of it is not due before the phases end is dropped.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tidewell_protocol::http::{Located, Migrate};
use tidewell_types::{Generation, ServerId};
use tokio::time::timeout_at;

use super::ask::ask_aside;
use super::run::{blocking, instant_of, run_all};
use super::servers::node;
use super::split::Rival;
use super::stage::Stage;
use crate::Error;
use crate::observe::{flip_a_byte, layer_copies, local_layers};
use crate::record::{Outcome, Sheet};
use crate::report::Report;
use crate::workload::{Action, Event};

const EVICTION_INTERVAL_S: f64 = 0.1;
const NAMES_A_LOOKUP: usize = 10_000;
const CALLS_AT_ONCE: usize = 256;
/// How long before a fault the tenants of its server are listed, so that listing delays nothing.
const LISTING_LEAD_S: f64 = 0.5;

/// What an event leaves for the report.
#[derive(Default)]
pub(super) struct Played {
    name: String,
    figures: Vec<(&'static str, f64)>,
    probes: Vec<Sheet>,
    /// Durable reports that covered a split's different records.
    false_durable: usize,
    failed: bool,
}

impl Played {
    /// Returns the probes, which have yet to be checked.
    pub fn add_to(self, report: &mut Report) -> Sheet {
        report.set_under(&format!("event.{}.", self.name), self.figures);
        // Where the store is not followed, a zero would claim more than was checked.
        if self.false_durable > 0 {
            report.add("run.false_durable", self.false_durable as f64);
        }
        report.failures.extend(self.failed.then(|| format!("event.{}", self.name)));
        Sheet::join(self.probes)
    }

    /// Notes each tenant's probe, and when the last of them was answered.
    fn served(&mut self, probes: impl IntoIterator<Item = (Sheet, f64)>) {
        let (sheets, times): (Vec<_>, Vec<_>) = probes.into_iter().unzip();
        self.figures.push(("served_s", times.into_iter().fold(0.0, f64::max)));
        self.probes = sheets;
    }
}

pub(super) async fn play(stage: Arc<Stage>, index: usize) -> Result<Played, Error> {
    let (run, event) = (&stage.run, &stage.run.plan.workload.events[index]);
    let mut played = Played { name: event.name.clone(), ..Played::default() };
    if event.at_s >= run.plan.end_s() {
        return Ok(played);
    }
    let action = async {
        match event.action {
            Action::Kill | Action::Wipe | Action::Pause => strike(&stage, event, &mut played).await,
            Action::KillLeader => kill_leader(&stage, event).await,
            Action::Roll => roll(&stage, event, &mut played).await,
            Action::Damage => damage(&stage, event, &mut played).await,
            Action::Migrate | Action::Split => relocate(&stage, event, &mut played).await,
            Action::Evict => evict(&stage, event).await,
            Action::Store => override_store(&stage, event).await,
            Action::BusyCores | Action::BusyDisk => contend(&stage, event, &mut played).await,
            // A burst is among the arrivals.
            Action::Burst => Ok(()),
        }
    };
    // Probes end by themselves at the cutoff, and are given a moment to say so.
    let outcome = timeout_at(instant_of(run.time_of(run.cutoff_s() + 1.0)), action).await;
    if let Ok(Err(error)) = outcome {
        run.progress.note(&format!("event {} failed", event.name), error);
        played.failed = true;
    }
    let has_probes = matches!(
        event.action,
        Action::Kill | Action::Wipe | Action::Pause | Action::Migrate | Action::Split
    );
    if has_probes && !played.figures.iter().any(|&(key, _)| key == "served_s") {
        played.figures.push(("served_s", f64::INFINITY));
    }
    Ok(played)
}

/// Reads a tenant at its tip as of `at_s`, and says how long after that it answered.
async fn probe(stage: &Stage, tenant: usize, at_s: f64) -> (Sheet, f64) {
    let (run, log) = (&stage.run, &stage.run.plan.tenants[tenant].log);
    let entries = run.plan.entries_due(tenant, at_s);
    // No older state of the tenant can answer for the page that its newest record changed.
    let read = (tenant, log.end_of(entries), vec![log.record(log.records_in(entries) - 1).page]);
    let sheet =
        ask_aside(run, &stage.handles[tenant], read, at_s, run.time_of(run.cutoff_s())).await;
    let is_served = sheet.count(Outcome::Failed) == 0;
    (sheet, if is_served { run.elapsed_s() - at_s } else { f64::INFINITY })
}

async fn tenants_on(stage: &Stage, server: usize) -> Result<BTreeSet<usize>, Error> {
    let numbers: HashMap<_, _> = stage.run.plan.tenants.iter().map(|t| &t.name).zip(0..).collect();
    let mut found = BTreeSet::new();
    for names in Vec::from_iter(numbers.keys().copied()).chunks(NAMES_A_LOOKUP) {
        found.extend(stage.client.locate(names).await?.iter().filter_map(
            |located| match located {
                Located::At(it) if it.route.server.0 as usize == server => {
                    numbers.get(&it.route.tenant)
                }
                _ => None,
            },
        ));
    }
    Ok(found)
}

async fn strike(stage: &Arc<Stage>, event: &Event, played: &mut Played) -> Result<(), Error> {
    let (run, servers) = (&stage.run, &stage.own_for(event)?.servers);
    let &Event { at_s, for_s, server, action, .. } = event;
    run.sleep_until(at_s - LISTING_LEAD_S).await;
    let tenants = tenants_on(stage, server).await?;
    run.sleep_until(at_s).await;
    match action {
        Action::Pause => servers.pause(server).await?,
        _ => servers.kill(server).await,
    }
    let probe_all = |tenants: BTreeSet<usize>| {
        let probes = tenants.into_iter().map(|tenant| {
            let stage = stage.clone();
            async move { Ok(probe(&stage, tenant, at_s).await) }
        });
        run_all(usize::MAX, probes.collect::<Vec<_>>())
    };
    // Some may have arrived since. This lookup waits for a leader, which the other probes must not.
    let latecomers = async { probe_all(&tenants_on(stage, server).await? - &tenants).await };
    let recovery = async {
        if action != Action::Pause {
            let dir = servers.cluster.dir_of(node(server));
            played
                .figures
                .push(("local_files", blocking(move || local_layers(&dir)).await? as f64));
        }
        if action == Action::Wipe {
            servers.cluster.wipe(node(server)).await?;
        }
        match (run.reach(at_s + for_s).await, action) {
            (false, _) => Ok(()),
            (true, Action::Pause) => Ok(servers.resume(server).await?),
            (true, _) => Ok::<_, Error>(servers.release(server).await?),
        }
    };
    let (probes, late, ()) = tokio::try_join!(probe_all(tenants.clone()), latecomers, recovery)?;
    played.served(probes.into_iter().chain(late));
    Ok(())
}

async fn kill_leader(stage: &Stage, event: &Event) -> Result<(), Error> {
    let (run, servers) = (&stage.run, &stage.own_for(event)?.servers);
    run.sleep_until(event.at_s - LISTING_LEAD_S).await;
    let vacant = || tidewell_types::Error::unavailable("no controller leads");
    let leader = servers.leader().await.ok_or_else(vacant)?;
    run.sleep_until(event.at_s).await;
    servers.kill_controller(leader).await;
    Ok(())
}

async fn roll(stage: &Stage, event: &Event, played: &mut Played) -> Result<(), Error> {
    let (run, servers) = (&stage.run, &stage.own_for(event)?.servers);
    run.sleep_until(event.at_s).await;
    for server in 0..run.plan.workload.cluster.servers {
        stage.client.drain(ServerId(server as u32)).await?;
        servers.restart(server).await?;
        stage.client.fill(ServerId(server as u32)).await?;
    }
    played.figures.push(("seconds", run.elapsed_s() - event.at_s));
    Ok(())
}

async fn damage(stage: &Stage, event: &Event, played: &mut Played) -> Result<(), Error> {
    stage.run.sleep_until(event.at_s).await;
    let own = stage.own_for(event)?;
    let uploaded = own.indexes.named_layers().await?;
    let (dir, count) = (own.servers.cluster.dir_of(node(event.server)), event.count);
    let mut rng = stage.run.plan.seed.named("damage").named(&event.name).rng();
    let flip = move || {
        let mut copies = layer_copies(&dir);
        copies.retain(|(layer, _)| uploaded.contains(layer));
        copies.sort();
        rng.shuffle(&mut copies);
        // A copy may be evicted before its turn comes.
        copies.iter().filter(|(_, path)| flip_a_byte(path, &mut rng).is_ok()).take(count).count()
    };
    let damaged = blocking(flip).await?;
    if damaged < count {
        let shortfall = format!("only {damaged} of {count} local copies were there to damage");
        stage.run.progress.note(&format!("event {}", event.name), shortfall);
    }
    played.figures.push(("damaged", damaged as f64));
    Ok(())
}

async fn relocate(stage: &Arc<Stage>, event: &Event, played: &mut Played) -> Result<(), Error> {
    let (run, plan) = (&stage.run, &stage.run.plan);
    run.sleep_until(event.at_s).await;
    let (at_s, for_s) = (event.at_s, event.for_s);
    let migrate =
        Migrate { server: ServerId(event.to as u32), force: event.action == Action::Split };
    let turns = Arc::new(tokio::sync::Semaphore::new(CALLS_AT_ONCE));
    let moves = plan.members[plan.group(&event.group)].clone().map(|tenant| {
        let (stage, migrate, turns) = (stage.clone(), migrate.clone(), turns.clone());
        async move {
            let turn = turns.acquire().await;
            let old = stage.handles[tenant].route().await?;
            let rival = (migrate.force && old.server != migrate.server)
                .then(|| Rival::new(&stage.run, tenant, old.clone()));
            let client = &stage.shard_of(tenant).client;
            let Generation(new) = client.migrate(&old.tenant, &migrate).await?.generation;
            drop(turn);
            let Some(mut rival) = rival else {
                stage.run.known[tenant].generation.raise(new);
                return Ok((probe(&stage, tenant, at_s).await, None));
            };
            rival.fence(Generation(new));
            let (probe, ()) = tokio::join!(probe(&stage, tenant, at_s), rival.write_for(for_s));
            Ok((probe, Some((rival.accepted_entries, rival.false_durable))))
        }
    });
    let (probes, rivals): (Vec<_>, Vec<_>) =
        run_all(usize::MAX, moves.collect::<Vec<_>>()).await?.into_iter().unzip();
    played.served(probes);
    if migrate.force {
        let (accepted, false_durable): (Vec<_>, Vec<_>) = rivals.into_iter().flatten().unzip();
        played.figures.push(("different_entries", accepted.into_iter().sum::<u64>() as f64));
        played.false_durable = false_durable.into_iter().sum();
    }
    Ok(())
}

async fn evict(stage: &Arc<Stage>, event: &Event) -> Result<(), Error> {
    let (run, plan) = (&stage.run, &stage.run.plan);
    let mut at_s = event.at_s;
    while run.reach(at_s).await {
        let evictions = plan.members[plan.group(&event.group)].clone().map(|tenant| {
            let stage = stage.clone();
            async move {
                stage.run.known[tenant].note_state(&stage.handles[tenant].evict().await?);
                Ok(())
            }
        });
        run_all(CALLS_AT_ONCE, evictions.collect::<Vec<_>>()).await?;
        at_s = (at_s + EVICTION_INTERVAL_S).max(run.elapsed_s());
        if at_s > event.at_s + event.for_s {
            break;
        }
    }
    Ok(())
}

async fn override_store(stage: &Stage, event: &Event) -> Result<(), Error> {
    stage.run.sleep_until(event.at_s).await;
    let store = &stage.own_for(event)?.store;
    store.apply(|in_force| in_force.push(event.clone())).await?;
    if stage.run.reach(event.at_s + event.for_s).await {
        store.apply(|in_force| in_force.retain(|other| other.name != event.name)).await?;
    }
    Ok(())
}

/// Takes cores or the disk from the servers, and reports how much of them it got.
async fn contend(stage: &Stage, event: &Event, played: &mut Played) -> Result<(), Error> {
    let (run, contention) = (&stage.run, stage.own_for(event)?.contention.clone());
    run.sleep_until(event.at_s).await;
    let (end, event) = (run.time_of(run.plan.end_s().min(event.at_s + event.for_s)), event.clone());
    let occupy = move || match event.action {
        Action::BusyCores => Ok(vec![("cpu_cores", contention.occupy_cores(&event, end)?)]),
        _ => {
            let (reads_s, write_mb_s) = contention.occupy_disk(&event, end)?;
            Ok(vec![("disk_reads_s", reads_s), ("disk_write_mb_s", write_mb_s)])
        }
    };
    played.figures = blocking(occupy).await?.map_err(Error::System)?;
    Ok(())
}
