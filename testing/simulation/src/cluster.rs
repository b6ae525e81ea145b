//! Starts the real servers and controllers on simulated machines, and starts again those that end.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use clap::{Args, Command, FromArgMatches};
use tidewell_auth::serving::ServerKeys;
use tidewell_controller::{Etcd, Policy, Port, Timing};
use tidewell_server::{Environment, StartError, StartReclaimer, Threads};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::ClusterId;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::dice::{self, chance, one_of, scale};
use crate::disk::{Disk, Health};
use crate::machines::Machines;
use crate::network::{self, network_of};
use crate::overload::Limits;
use crate::plan::{Build, Plan};
use crate::store::WrongBucket;
use crate::tally::{count, fail, trace};
use crate::world::{self, Host, Life};
use crate::{etcd, model, store};

pub const STORE: &str = "s3://simulated";
const CONTROLLER_PORT: u16 = 7400;
/// How often ended processes are looked for.
const TICK: u64 = 100;
const LATEST_FIRST_START: u64 = 300;

pub struct Cluster {
    pub plan: Plan,
    pub machines: Machines,
    id: ClusterId,
    nodes: BTreeMap<Host, Node>,
}

/// What outlasts a machine's processes.
#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    /// How many seconds its wall clock is ahead.
    pub clock_skew: Arc<AtomicI64>,
    pub down_until: u64,
    /// The bucket that its next run is given in place of the cluster's.
    pub wrong_bucket: Option<WrongBucket>,
    /// Whether the runs that it starts have no room for any index.
    pub is_cramped: bool,
    /// Asks its process to stop.
    pub shutdown: CancellationToken,
}

impl Cluster {
    pub fn new(plan: Plan) -> Cluster {
        if plan.ignores_leases {
            model::excuse_replaced_owners();
        }
        network::set_quality(plan.network);
        store::with(|store| {
            store.climate = plan.climate;
            store.contents.index_deletion_delay = plan.index_deletion_delay;
        });
        let node = |host| {
            (host, Node { down_until: dice::number(0..LATEST_FIRST_START), ..Node::default() })
        };
        let nodes = plan.nodes().into_iter().map(node).collect();
        Cluster { machines: Machines::new(plan.stride), plan, id: store::init_bucket(), nodes }
    }

    /// The controller that leads according to etcd, or else any.
    pub fn leader(&self) -> Host {
        let value = etcd::leader_value().unwrap_or_default();
        let mut controllers = (0..self.plan.controllers).map(Host::Controller);
        let leader = controllers.find(|&host| value.contains(&url(host, CONTROLLER_PORT)));
        leader.unwrap_or_else(|| self.plan.any_controller())
    }

    pub fn node(&mut self, host: Host) -> &mut Node {
        self.nodes.get_mut(&host).expect("it is in the plan")
    }

    pub fn run_for(&mut self, duration: u64) {
        let end = world::now() + duration;
        while world::now() < end {
            for host in self.plan.nodes() {
                match self.machines.life(host) {
                    Some(life) if life.is_over() => {
                        let loses_power = self.nodes[&host].disk.dies_at_a_reuse() || chance(0.5);
                        self.crash(host, scale(8000), loses_power);
                    }
                    None if self.nodes[&host].down_until <= world::now() => self.start(host),
                    _ => {}
                }
            }
            self.machines.run_for(TICK.min(end - world::now()));
        }
    }

    pub fn crash(&mut self, host: Host, downtime: u64, loses_power: bool) {
        trace!("{host:?} is down for {downtime} ms; power lost: {loses_power}");
        if loses_power {
            network::power_off(host);
            self.node(host).disk.cut_power(chance(0.3));
        }
        self.machines.kill(host);
        let node = self.node(host);
        node.disk.set_health(Health::default());
        node.down_until = node.down_until.max(world::now() + downtime);
    }

    fn start(&mut self, host: Host) {
        trace!("{host:?} starts");
        let (life, shutdown) = (self.machines.start(host), CancellationToken::new());
        self.node(host).shutdown = shutdown.clone();
        match host {
            Host::Server(id) if let Some(limits) = self.plan.limits => {
                let (config, disk) =
                    (default_config(id, self.id, &self.plan), self.nodes[&host].disk.clone());
                self.machines.spawn(host, limited_server(life, config, limits, disk, shutdown));
            }
            Host::Server(id) => {
                let config = server_config(id, self.id, &self.plan);
                let wrong = self.node(host).wrong_bucket.take();
                let &Node { ref disk, ref clock_skew, is_cramped, .. } = &self.nodes[&host];
                let (disk, skew) = (disk.clone(), clock_skew.clone());
                let server = server(life, config, wrong, disk, is_cramped, skew, shutdown);
                self.machines.spawn(host, server);
            }
            Host::Controller(_) => {
                self.machines.spawn(host, controller(life, policy(self.id, &self.plan), shutdown))
            }
            _ => self.machines.spawn(host, etcd::serve(life)),
        }
    }
}

pub fn controller_urls(plan: &Plan) -> Vec<String> {
    (0..plan.controllers).map(|it| url(Host::Controller(it), CONTROLLER_PORT)).collect()
}

fn url(host: Host, port: u16) -> String {
    format!("http://{}", SocketAddr::from((host.ip(), port)))
}

/// Settings as a command line would give them, so that the rest have their real defaults.
fn settings<T: Args + FromArgMatches>(line: &str) -> T {
    let matches = T::augment_args(Command::new("").no_binary_name(true))
        .get_matches_from(line.split_whitespace());
    T::from_arg_matches(&matches).expect("they have just been parsed")
}

fn default_config(id: u8, cluster_id: ClusterId, plan: &Plan) -> tidewell_server::Config {
    let address = SocketAddr::from((Host::Server(id).ip(), 0));
    let controllers = controller_urls(plan).join(",");
    let zone = id.checked_rem(plan.zones).map_or(String::new(), |zone| format!("--zone z{zone}"));
    settings(&format!(
        "--id {id} --cluster-id {cluster_id} --dir /cache --store {STORE} --capacity-cores 1 {zone} \
         --controller {controllers} --listen {address} --http-listen {address}"
    ))
}

/// Each run of a server has other budgets, as if somebody kept changing them.
fn server_config(id: u8, cluster_id: ClusterId, plan: &Plan) -> tidewell_server::Config {
    tidewell_server::Config {
        memory_mb: Some(one_of(if plan.is_herd() { &[64, 1000] } else { &[1, 4, 64, 1000] })),
        disk_mb: match plan.tenants[0].build {
            Build::Churning => one_of(&[6, 8, 12]),
            _ => one_of(&[0, 1, 1, 2, 1000, 1000]),
        },
        max_undurable_seconds: one_of(&[1, 3, 8, 20]),
        download_parts: one_of(&[1, 3, 12]),
        index_deletion_delay_ms: Some(plan.index_deletion_delay),
        unsafe_ignore_lease: plan.ignores_leases,
        ..default_config(id, cluster_id, plan)
    }
}

/// A simulated process has no resident size, so the host is told one that jumps about.
fn random_reclaimer(budget_bytes: u64) -> StartReclaimer {
    Box::new(move |host, _| {
        tokio::spawn(async move {
            loop {
                host.fit_process(scale(1 << 24), budget_bytes / 100 * 97);
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
        });
        Ok(())
    })
}

async fn server(
    life: Life,
    mut config: tidewell_server::Config,
    wrong_bucket: Option<WrongBucket>,
    disk: Disk,
    is_cramped: bool,
    clock_skew: Arc<AtomicI64>,
    shutdown: CancellationToken,
) {
    let bucket = match wrong_bucket {
        Some(wrong) => wrong.make(&mut config.store).await,
        None => store::bucket_of(&life),
    };
    let boot = dice::number(..);
    let options = StoreOptions {
        wall_clock: Arc::new(move || world::wall_time(clock_skew.load(Relaxed))),
        index_deletion_delay: Duration::from_millis(
            config.index_deletion_delay_ms.expect("every plan has one"),
        ),
        part_bytes: one_of(&[16 << 10, 8 << 20, 8 << 20]),
        ..StoreOptions::new(boot)
    };
    let options = if chance(0.1) { options.one_at_a_time() } else { options };
    let usual = config.tenants(1, boot);
    let tenants = tidewell_engine::Config {
        max_undurable_bytes: one_of(&[
            100_000,
            usual.max_undurable_bytes,
            usual.max_undurable_bytes,
        ]),
        concurrent_flushes: one_of(&[1, usual.concurrent_flushes]),
        concurrent_attaches: one_of(&[1, usual.concurrent_attaches]),
        compaction_delay: Duration::from_millis(scale(5000)),
        compaction_depth: 6..=6,
        compaction_memory_bytes: one_of(&[1, usual.compaction_memory_bytes]),
        index_memory_bytes: if is_cramped { 0 } else { usual.index_memory_bytes },
        ..usual
    };
    trace!("{config:?} {tenants:?}; {} connections to the store", options.connections);
    let environment = Environment {
        boot,
        keys: ServerKeys::default(),
        threads: Threads::only(Handle::current()),
        network: network_of(&life),
        files: disk.mount(&life, u64::from(config.disk_mb) * 1_000_000),
        store: Store::new(bucket, options),
        tenants,
        waiting_bytes: config.waiting_bytes(),
        open_files: one_of(&[128, 1024]),
        note_path: None,
        resident_bytes: || None,
        start_reclaimer: random_reclaimer(u64::from(config.memory_mb()) * 1_000_000),
    };
    match tidewell_server::serve(config, environment, |_| {}, shutdown.clone()).await {
        _ if life.is_over() => {}
        Ok(()) if shutdown.is_cancelled() => {}
        Err(StartError::Unsaved { .. }) if !model::planned::is_all_planned() => {
            count("reached: a server that was told to stop could not flush");
        }
        Err(StartError::Unfit(_)) if store::with(|store| store.ever_ignored_conditions) => {
            count("reached: a server refused a store that ignores conditions");
        }
        Err(StartError::WrongBucket(_)) if wrong_bucket.is_some() => {
            count("reached: a server with a wrong bucket was refused");
        }
        ended => fail("Recovery", format!("a server ended by itself: {ended:?}")),
    }
    life.end();
}

/// The server of an overload run, which has the default settings apart from its `limits`.
async fn limited_server(
    life: Life,
    config: tidewell_server::Config,
    limits: Limits,
    disk: Disk,
    shutdown: CancellationToken,
) {
    let Limits { memory_mb, max_undurable_bytes, waiting_bytes, link_mb_s } = limits;
    let (config, boot) = (
        tidewell_server::Config { memory_mb: Some(memory_mb), link_mb_s, ..config },
        dice::number(..),
    );
    let options = StoreOptions {
        wall_clock: Arc::new(|| world::wall_time(0)),
        link_bytes_per_second: u64::from(link_mb_s) * 1_000_000,
        ..StoreOptions::new(boot)
    };
    let environment = Environment {
        boot,
        keys: ServerKeys::default(),
        threads: Threads::only(Handle::current()),
        network: network_of(&life),
        files: disk.mount(&life, u64::from(config.disk_mb) * 1_000_000),
        store: Store::new(store::bucket_of(&life), options),
        tenants: tidewell_engine::Config {
            max_undurable_bytes,
            compaction_delay: Duration::ZERO,
            ..config.tenants(1, boot)
        },
        waiting_bytes,
        open_files: 4096,
        note_path: None,
        resident_bytes: || None,
        start_reclaimer: Box::new(|_, _| Ok(())),
    };
    let ended = tidewell_server::serve(config, environment, |_| {}, shutdown).await;
    fail("Recovery", format!("a server ended by itself: {ended:?}"));
}

fn policy(cluster_id: ClusterId, plan: &Plan) -> Policy {
    let flags = format!("--rebalance-ms {} --second-purge-ms 5000", one_of(&[0, 2000]));
    Policy {
        timing: Timing { grace: Duration::from_secs(plan.grace_seconds), ..settings(&flags) },
        cluster_id,
        store: plan.names_bucket().then(|| STORE.into()),
        seed: dice::number(..),
        clock: Arc::new(world::unix_ms),
        machine_clocks: tidewell_resources::Clocks::NEVER_SUSPENDED,
    }
}

async fn controller(life: Life, policy: Policy, shutdown: CancellationToken) {
    let (network, members) = (network_of(&life), url(Host::Etcd, etcd::PORT));
    let storage = Etcd::new(&network, members.parse().expect("it is a URL"), "/tidewell", 3);
    let storage = storage.expect("it needs no certificates");
    // A run is short, and its first election need not wait for a leader from before it began.
    let is_first = world::now() <= LATEST_FIRST_START + TICK;
    let storage = Box::new(if is_first { storage.without_earlier_leader() } else { storage });
    let listener =
        network.listen((life.host.ip(), CONTROLLER_PORT).into()).expect("the port is free");
    let url = url(life.host, CONTROLLER_PORT);
    match tidewell_controller::serve(
        storage,
        network,
        ServerKeys::default(),
        Port { listener, url, clients: Handle::current() },
        policy,
        shutdown.clone(),
    )
    .await
    {
        Ok(()) if shutdown.is_cancelled() => life.end(),
        ended => fail("Recovery", format!("a controller ended by itself: {ended:?}")),
    }
}
