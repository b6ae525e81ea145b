//! Starts a server and stops it.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use prometheus_client::registry::Registry;
use rustix::process::{Resource, getrlimit};
use tidewell_auth::serving::{AccessError, AuthMiddleware, ConnectionLimiter, ServerKeys};
use tidewell_cache::{FileSystem, LayerCache};
use tidewell_engine::Host;
use tidewell_index::keys::{NAMES, WRITTEN_AND_DELETED};
use tidewell_index::{BucketAdopted, LabelError, Membership, check_label};
use tidewell_net::{HttpError, HttpOptions, Listener, Network};
use tidewell_protocol::control::Starting;
use tidewell_protocol::serving::{VERSION, register_version};
use tidewell_store::{OpenError, ProbeError, Store, StoreOptions};
use tidewell_types::Generation;
use tidewell_types::SyntheticRedo;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, SetOnce};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::caller::Admission;
use crate::cache_directory::{self, Lock};
use crate::cluster::controllers::Controllers;
use crate::cluster::directory_note::keep_note;
use crate::cluster::health_report::{StoreWatch, Visits};
use crate::cluster::session::{ClusterLink, NotAdmitted};
use crate::config::Config;
use crate::http::router;
use crate::metrics::{Gauges, register_limits, register_refusals};
use crate::runtime::heap_trimmer::Heap;
use crate::runtime::memory_limit::MEMORY_LIMIT_BYTES;
use crate::runtime::reclaimer::{Reclaimer, StartReclaimer, resident_bytes};
use crate::runtime::threads::Threads;
use crate::server::Server;
use crate::usage_saver::keep_saving_usage;
use crate::wire::connection::accept_connections;

/// Each carries one request at a time, so this also bounds the HTTP requests that wait.
const MOST_HTTP_CONNECTIONS: u64 = 4096;

/// Why a server could not start, or could not stop cleanly.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its keys are wrong, or too few.
    #[error(transparent)]
    Access(#[from] AccessError),
    /// Its directory is taken.
    #[error("another process is using {0}; stop it, or give this server another --dir")]
    DirectoryInUse(PathBuf),
    /// Its directory cannot be used.
    #[error("cannot use {0}: {1}")]
    Directory(PathBuf, io::Error),
    /// One of its addresses cannot be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// Its threads cannot be made.
    #[error("cannot start threads: {0}")]
    Threads(io::Error),
    /// It cannot call the controller.
    #[error("cannot make an HTTP client: {0}")]
    Http(HttpError),
    /// The bucket is named or configured wrongly.
    #[error(transparent)]
    Store(#[from] OpenError),
    /// The store cannot be trusted with an index.
    #[error(transparent)]
    Unfit(#[from] ProbeError),
    /// The bucket is not the cluster's.
    #[error(transparent)]
    WrongBucket(#[from] LabelError),
    /// The bucket has become another cluster's while the server ran.
    #[error(transparent)]
    Adopted(#[from] BucketAdopted),
    /// The controller is of another cluster.
    #[error(transparent)]
    NotAdmitted(#[from] NotAdmitted),
    /// The store did not confirm every last flush.
    #[error("stopped without saving the WAL or the usage of {tenants} of its tenants")]
    Unsaved {
        /// How many. The log names them.
        tenants: usize,
    },
}

/// All that a server takes from the world around it. A simulation supplies its own.
pub struct Environment {
    /// Tells this run from every other, and seeds its random choices.
    pub boot: u64,
    /// Where it runs things.
    pub threads: Threads,
    /// How it is reached, and reaches the controller.
    pub network: Network,
    /// Its keys.
    pub keys: ServerKeys,
    /// What its directory is on.
    pub files: Arc<dyn FileSystem>,
    /// Where it leaves a note for its next run, if anywhere, once it has that lock. That file is not among `files`.
    pub note_path: Option<(PathBuf, Lock)>,
    /// The bucket, and with it the wall clock.
    pub store: Store,
    /// The limits for its tenants, which depend on the threads.
    pub tenants: tidewell_engine::Config,
    /// The size of each budget for requests that wait.
    pub waiting_bytes: u64,
    /// How many descriptors it may have.
    pub open_files: u64,
    /// Tells how much memory it takes.
    pub resident_bytes: fn() -> Option<u64>,
    /// What keeps that within its budget.
    pub start_reclaimer: StartReclaimer,
}

/// Runs a server until `shutdown`. `on_ready` gets its base URL once it listens.
///
/// The global allocator must charge [`tidewell_resources::PROCESS_MEMORY`], and `heap` must be its own.
pub fn run(
    config: Config,
    heap: Heap,
    on_ready: impl FnOnce(&str),
    shutdown: CancellationToken,
) -> Result<(), StartError> {
    // Heartbeats have this thread to themselves, so that a busy server is not taken for a dead one.
    let own = Builder::new_current_thread().enable_all().build().map_err(StartError::Threads)?;
    let open_files = getrlimit(Resource::Nofile).current.unwrap_or(1 << 20);
    let (threads, running) =
        Threads::start(open_files, config.shared_cores).map_err(StartError::Threads)?;
    if let Some(limit_bytes) = MEMORY_LIMIT_BYTES.filter(|&limit| limit < config.memory_bytes()) {
        tracing::warn!(
            limit_bytes,
            "--memory-mb is above the limit at which the kernel kills this process"
        );
    }
    let lock = Lock::default();
    let served = own.block_on(async {
        let files = cache_directory::take(&config, &lock, &threads.disk).await?;
        let environment = this_machine(&config, threads, files, &lock, open_files, heap)?;
        serve(config, environment, on_ready, shutdown).await
    });
    own.shutdown_background();
    running.stop();
    drop(lock);
    served
}

fn this_machine(
    config: &Config,
    threads: Threads,
    files: Arc<dyn FileSystem>,
    lock: &Lock,
    open_files: u64,
    heap: Heap,
) -> Result<Environment, StartError> {
    let (keys, network) = ServerKeys::open(
        &config.access,
        &[
            (config.listen, config.advertise.as_deref()),
            (config.http_listen, config.advertise_url.as_deref()),
        ],
    )?;
    keys.check_urls(config.controller.urls().iter().chain(&config.advertise_url))?;
    let boot = RandomState::new().hash_one(std::process::id());
    // A connection to the store can keep 400 KB of buffer, so little memory means few of them.
    let affordable = open_files.min(u64::from(config.memory_mb()).max(512));
    let mut options = StoreOptions::new(boot).with_open_files(affordable);
    options.link_bytes_per_second = config.link_bytes_per_second();
    if let Some(file) = config.clock_skew_file.clone() {
        let clock = options.wall_clock;
        let skew = move || fs::read_to_string(&file).ok()?.trim().parse().ok();
        options.wall_clock = Arc::new(move || {
            let now = clock();
            let seconds = now.as_secs().saturating_add_signed(skew().unwrap_or(0));
            Duration::new(seconds, now.subsec_nanos())
        });
    }
    options.copy_memory_bytes = (config.memory_bytes() / 8).min(1 << 30) as u32;
    options.timeout = Duration::from_millis(config.store_timeout_ms.into());
    options.accept_unverified_uploads = config.accept_unverified_uploads;
    if let Some(delay_ms) = config.index_deletion_delay_ms {
        options.index_deletion_delay = Duration::from_millis(delay_ms);
    }
    let budget_bytes = config.memory_bytes();
    // The cache may have whatever the reclaimer finds to be free.
    let mut tenants = config.tenants(threads.background.metrics().num_workers(), boot);
    tenants.cache_memory_bytes = budget_bytes;
    tenants.clocks = tidewell_resources::Clocks::SYSTEM;
    Ok(Environment {
        boot,
        network,
        keys,
        files,
        note_path: Some((config.dir.join("note"), lock.clone())),
        store: Store::open(&config.store, options)?,
        tenants,
        waiting_bytes: config.waiting_bytes(),
        threads,
        open_files,
        resident_bytes,
        start_reclaimer: Box::new(move |host, arriving| {
            Reclaimer { host, budget_bytes, arriving, heap }.start()
        }),
    })
}

/// Runs a server in the given environment until `shutdown`.
pub async fn serve(
    config: Config,
    environment: Environment,
    on_ready: impl FnOnce(&str),
    shutdown: CancellationToken,
) -> Result<(), StartError> {
    let Environment { threads, network, keys, store, open_files, start_reclaimer, .. } =
        &environment;
    let Threads { ingest, background, .. } = threads;
    let binary = listen(network, config.listen, ingest).await?;
    let http = listen(network, config.http_listen, &threads.http).await?;
    let address = config.advertise.clone().unwrap_or_else(|| binary.address().to_string());
    let url = match &config.advertise_url {
        Some(url) => url.trim_end_matches('/').to_owned(),
        None => keys.url_of(http.address()),
    };
    let controllers = Controllers {
        peers: config.controller.clone(),
        http: network.http(&HttpOptions::default()).map_err(StartError::Http)?,
        credentials: keys.credentials.clone(),
    };
    let run = Starting { cluster: config.cluster_id, server: config.id, boot: environment.boot };
    let announcer = controllers.clone();
    let announcing =
        AbortOnDropHandle::new(tokio::spawn(async move { announcer.announce(run).await }));
    // The store is tried out while the directory is listed.
    let proof = background.spawn(check_store(store.clone(), config.clone()));
    let cache = config.cache(&environment.tenants, environment.files.clone(), *open_files);
    let cache = cache_directory::open_cache(cache, store, background).await;
    let server = {
        let _inside = background.enter();
        assemble(config, &environment, cache)
    };

    // The cache and the store have a quarter each, which leaves an eighth for HTTP.
    let [affordable, affordable_http] = server.config.affordable_connections();
    let connections = affordable.min(open_files / 8 * 3) as usize;
    let http_connections = affordable_http.min(open_files / 8).min(MOST_HTTP_CONNECTIONS) as usize;
    server.waiting_orders.add_permits(http_connections.div_ceil(4));
    ingest.spawn(accept_connections(server.clone(), binary, connections));
    let middleware = AuthMiddleware {
        router: router(server.clone()),
        keys: keys.clone(),
        limiter: ConnectionLimiter::new(http_connections),
        arriving: server.admission.arriving.clone(),
        keeps_large_bodies_of_tenants: true,
    };
    threads.http.spawn(middleware.serve(http, CancellationToken::new()));
    background.spawn(keys.clone().keep_renewing());
    background.spawn(keep_saving_usage(server.host.clone()));
    start_reclaimer(server.host.clone(), server.admission.arriving.clone())
        .map_err(StartError::Threads)?;
    on_ready(&url);
    tracing::info!(version = VERSION, zone = server.config.zone, "the server has started");

    let link = ClusterLink::new(server.clone(), controllers, address, url);
    let serving = async {
        let note = environment.note_path.clone();
        let note = note.map(|(path, lock)| keep_note(server.clone(), path, lock));
        let _keeping_note = OptionFuture::from(note).await;
        let (generation_floor, permissions) =
            proof.await.map_err(|why| StartError::Threads(why.into()))??;
        let store = store.clone();
        background.spawn(async move { store.abort_abandoned_probes().await });
        // This check is shorter than the label's, so it has ended by now unless requests under some
        // prefix hang. Those must not keep the server from serving what it can.
        let permitted = async {
            Ok::<_, StartError>(permissions.await.map_err(|why| StartError::Threads(why.into()))??)
        };
        let announced = async {
            server.registered.wait().await;
            announcing.abort();
            Ok(())
        };
        let adopted = async { Err::<(), _>(server.host.bucket_adopted().await.into()) };
        let linked = async { Ok(link.run(generation_floor).await?) };
        tokio::try_join!(biased; permitted, announced, adopted, linked).map(drop)
    };
    // The last flushes need their leases, so the heartbeats go on meanwhile.
    let stopping = async {
        shutdown.cancelled().await;
        match server.host.shut_down().await {
            0 => Ok(()),
            tenants => Err(StartError::Unsaved { tenants }),
        }
    };
    let served =
        tokio::select! { biased; stopped = stopping => stopped, served = serving => served };
    server.host.stop();
    link.report_last_receipts().await;
    served
}

/// Tests the store (rule 18), and that the bucket is this cluster's (rule 17). Returns the label's
/// generation floor, and the check of the permissions, which may still be running.
async fn check_store(
    store: Store,
    config: Config,
) -> Result<(Generation, JoinHandle<Result<(), ProbeError>>), StartError> {
    store.probe().await?;
    let probed = store.clone();
    let permissions =
        tokio::spawn(async move { probed.check_permissions(&WRITTEN_AND_DELETED, NAMES).await });
    let name = config.cluster.as_deref();
    let membership = Membership { cluster_id: config.cluster_id, url: &config.store, name };
    let floor = check_label(&store, &membership).await?.generation_floor;
    Ok((floor, permissions))
}

pub(crate) fn assemble(
    config: Config,
    environment: &Environment,
    cache: Arc<LayerCache>,
) -> Arc<Server> {
    let Environment { boot, threads, store, tenants, .. } = environment;
    let background = &threads.background;
    let mut metrics = Registry::with_prefix("tidewell");
    register_limits(&config, &mut metrics);
    register_version(&mut metrics);
    store.register_metrics(&mut metrics);
    cache.register_metrics(&mut metrics);
    let redo = Arc::new(SyntheticRedo);
    let host = Host::start(
        tenants.clone(),
        store.clone(),
        cache,
        redo,
        background.clone(),
        &threads.memory,
    );
    host.keep_publishing_heat();
    host.keep_filling_disk();
    host.register_metrics(&mut metrics);
    let keys = environment.keys.clone();
    let admission = Admission::new(keys, config.arriving_bytes(), environment.waiting_bytes);
    register_refusals(&admission, &mut metrics);
    metrics.register_collector(Box::new(Gauges(
        host.clone(),
        admission.waiting.clone(),
        admission.arriving.clone(),
        admission.keys.clone(),
        environment.resident_bytes,
    )));
    Arc::new(Server {
        started: tokio::time::Instant::now(),
        boot: *boot,
        config,
        host,
        store: store.clone(),
        threads: threads.clone(),
        metrics,
        admission,
        visits: Visits::default(),
        registered: SetOnce::new(),
        session: None.into(),
        session_began: Notify::new(),
        store_watch: StoreWatch::default(),
        waiting_orders: tokio::sync::Semaphore::new(0),
    })
}

async fn listen(
    network: &Network,
    address: SocketAddr,
    runtime: &Handle,
) -> Result<Listener, StartError> {
    network
        .listen_when_released(address, runtime)
        .await
        .map_err(|why| StartError::Listen(address, why))
}
