//! The real controller and one real server, with keys, which last for one input.

use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use clap::{Args, Command, FromArgMatches};
use http::header::{AUTHORIZATION, LOCATION};
use tidewell_auth::serving::{AccessConfig, ServerKeys};
use tidewell_auth::{Scope, Token};
use tidewell_controller::{Lease, Policy, Records, Standing, Storage, StorageError, Timing};
use tidewell_index::testing::TestBucket;
use tidewell_net::Network;
use tidewell_server::{Config, Environment, Threads};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::disk::Disk;
use crate::loopback::Loopback;
use crate::{bucket, parts, paused, token};

pub const CONTROLLER: &str = "127.0.0.1:1";
pub const SERVER: &str = "127.0.0.1:2";
pub const BINARY: &str = "127.0.0.1:3";
pub const BOOT: u64 = 7;
/// A request may ask to wait for weeks, so no answer is waited for longer than this. It allows
/// for a new owner's wait for earlier leases.
pub const PATIENCE: Duration = Duration::from_secs(3);

static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    parse(&format!(
        "--id 0 --dir . --store s3://b --memory-mb 64 --disk-mb 8 \
         --controller http://{CONTROLLER} --http-listen {SERVER} --listen {BINARY}"
    ))
});
static TIMING: LazyLock<Timing> = LazyLock::new(|| parse(""));
pub static ADMINISTRATOR: LazyLock<Token> = LazyLock::new(|| token::issue(Scope::Admin));

fn keys(directory: &Path) -> ServerKeys {
    let (keys, token) = (token::write_public_key(directory), directory.join("token"));
    std::fs::write(&token, ADMINISTRATOR.expose()).unwrap();
    let config =
        AccessConfig { token_keys: Some(keys), token_file: Some(token), ..CONFIG.access.clone() };
    ServerKeys::open(&config, &[], None).unwrap().0
}

fn parse<T: Args + FromArgMatches>(flags: &str) -> T {
    let command = T::augment_args(Command::new("fuzz").no_binary_name(true));
    T::from_arg_matches(&command.get_matches_from(flags.split_whitespace())).unwrap()
}

pub struct Cluster {
    pub network: Loopback,
    bucket: Arc<TestBucket>,
    disk: Arc<Disk>,
}

/// Runs `work` on a cluster that has just started on the bucket and the disk that `state` holds.
pub fn with_cluster<T>(state: &[u8], work: impl AsyncFnOnce(&Cluster) -> T) -> T {
    paused::run(async { work(&Cluster::start(state).await).await })
}

impl Cluster {
    async fn start(state: &[u8]) -> Cluster {
        let (bucket, disk) = (bucket::plant(state), Disk::plant(state));
        let cluster = Cluster { network: Loopback::default(), bucket, disk };
        let network = Network::simulated(Arc::new(cluster.network.clone()));
        let keys = keys(cluster.disk.path());
        let listener = network.listen(CONTROLLER.parse().unwrap()).unwrap();
        let (url, never) = (format!("http://{CONTROLLER}"), CancellationToken::new());
        let (storage, its_network) = (Box::new(NeverRestarts), network.clone());
        let controller = tidewell_controller::serve(
            storage,
            its_network,
            keys.clone(),
            listener,
            url,
            Policy { timing: *TIMING, store: Some(CONFIG.store.clone()), one_endpoint: true },
            never.clone(),
        );
        tokio::spawn(async { panic!("the controller stopped: {:?}", controller.await) });

        let config = Config { dir: cluster.disk.path().into(), ..CONFIG.clone() };
        let environment = Environment {
            keys,
            boot: BOOT,
            waiting_bytes: config.waiting_bytes(),
            threads: Threads::only(Handle::current()),
            network,
            files: cluster.disk.clone(),
            store: cluster.bucket.store(),
            tenants: config.tenants(1, BOOT),
            open_files: 1024,
            note_path: None,
            resident_bytes: || None,
            start_reclaimer: Box::new(|_, _| Ok(())),
        };
        let server = tidewell_server::serve(config, environment, |_| {}, never);
        tokio::spawn(async { panic!("the server stopped: {:?}", server.await) });
        sleep(Duration::from_millis(500)).await;
        cluster
    }

    /// The state that another cluster can start on.
    pub fn dump(&self, with_disk: bool) -> Vec<u8> {
        parts::join(
            [bucket::dump(&self.bucket)].into_iter().chain(with_disk.then(|| self.disk.dump())),
        )
    }

    /// The body of the answer to an administrator's `METHOD PATH`, if that succeeds in time.
    pub async fn ask(&self, address: &str, line: &str, body: impl AsRef<[u8]>) -> Option<Bytes> {
        self.ask_with(&ADMINISTRATOR, address, line, body.as_ref()).await
    }

    pub async fn ask_with(
        &self,
        token: &Token,
        address: &str,
        line: &str,
        body: &[u8],
    ) -> Option<Bytes> {
        let (method, path) = line.split_once(' ')?;
        let send = async |path: &str| {
            let request = http::Request::builder().method(method).uri(path);
            let request = request.header(AUTHORIZATION, format!("Bearer {}", token.expose()));
            let request = request.body(body.to_vec().into()).ok()?;
            timeout(PATIENCE, self.network.call(address, request)).await.ok()?.ok()
        };
        let mut response = send(path).await?;
        // A deletion is carried out only with the ticket that a redirect adds.
        if let ("DELETE", Some(next)) = (method, response.headers().get(LOCATION)) {
            let next: http::Uri = next.to_str().ok()?.parse().ok()?;
            response = send(next.path_and_query()?.as_str()).await?;
        }
        response.status().is_success().then(|| response.into_body())
    }

    /// # Panics
    /// If either no longer answers.
    pub async fn assert_alive(&self) {
        sleep(PATIENCE).await;
        for (address, line) in [(SERVER, "GET /metrics"), (CONTROLLER, "GET /v1/servers")] {
            assert!(self.ask(address, line, "").await.is_some(), "{address} fails {line}");
        }
    }
}

/// The storage of a controller that starts with no records, and so need keep none.
struct NeverRestarts;

#[async_trait]
impl Storage for NeverRestarts {
    async fn campaign(&mut self, _: &str) -> Result<Standing, StorageError> {
        Ok(Standing::Leader(Lease::ENDLESS))
    }

    async fn resign(&mut self) {}

    async fn load(&mut self) -> Result<Records, StorageError> {
        Ok(Records::default())
    }

    async fn save(&mut self, _: Records) -> Result<(), StorageError> {
        Ok(())
    }
}
