//! The real controller and one real server, with keys, which last for one input.

use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use clap::{Args, Command, FromArgMatches};
use http::header::{AUTHORIZATION, LOCATION};
use parking_lot::Mutex;
use tidewell_auth::serving::{AccessConfig, ServerKeys};
use tidewell_auth::{Scope, Token};
use tidewell_controller::{
    LeaderLease, Policy, Port, Records, RevocationReader, Standing, Storage, StorageError, Timing,
};
use tidewell_index::testing::TestBucket;
use tidewell_index::{init_label, upgrade};
use tidewell_net::Network;
use tidewell_protocol::control::{REGISTER_PATH, Revocations};
use tidewell_server::{Config, Environment, Threads};
use tidewell_types::{ClusterId, Revocation, RevocationId};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::bucket::URL;
use crate::disk::Disk;
use crate::loopback::Loopback;
use crate::{bucket, parts, paused, token};

pub const CONTROLLER: &str = "127.0.0.1:1";
pub const SERVER: &str = "127.0.0.1:2";
pub const BINARY: &str = "127.0.0.1:3";
/// A part of an input, which says that version 0.2.0 or an earlier one made its cluster.
pub const UPGRADED: &[u8] = b"upgraded";
const BOOT: u64 = 7;
/// In a request, these stand for the cluster's id and the server's session, which are random.
const PLACEHOLDER_ID: ClusterId = ClusterId(7);
const PLACEHOLDER_SESSION: &str = r#""session":7"#;
/// A request may ask to wait for weeks, so no answer is waited for longer than this. It allows
/// for a new owner's wait for earlier leases.
pub const PATIENCE: Duration = Duration::from_secs(3);

static CONFIG: LazyLock<Config> = LazyLock::new(|| {
    parse(&format!(
        "--id 0 --dir . --store {URL} --cluster-id {PLACEHOLDER_ID} --memory-mb 64 --disk-mb 8 \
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
    ServerKeys::open(&config, &[]).unwrap().0
}

fn parse<T: Args + FromArgMatches>(flags: &str) -> T {
    let command = T::augment_args(Command::new("fuzz").no_binary_name(true));
    T::from_arg_matches(&command.get_matches_from(flags.split_whitespace())).unwrap()
}

pub struct Cluster {
    pub network: Loopback,
    id: ClusterId,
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
        let id = label(&bucket, parts::split(state).any(|part| part == UPGRADED)).await;
        let clock = bucket.options().wall_clock;
        let cluster = Cluster { network: Loopback::default(), id, bucket, disk };
        let network = Network::simulated(Arc::new(cluster.network.clone()));
        let keys = keys(cluster.disk.path());
        let listener = network.listen(CONTROLLER.parse().unwrap()).unwrap();
        let (url, never) = (format!("http://{CONTROLLER}"), CancellationToken::new());
        let (storage, its_network) = (Box::new(NeverRestarts::default()), network.clone());
        let controller = tidewell_controller::serve(
            storage,
            its_network,
            keys.clone(),
            Port { listener, url, clients: Handle::current() },
            Policy {
                timing: *TIMING,
                store: Some(CONFIG.store.clone()),
                cluster_id: id,
                seed: 1,
                clock: Arc::new(move || clock().as_millis() as u64),
                machine_clocks: tidewell_resources::Clocks::NEVER_SUSPENDED,
            },
            never.clone(),
        );
        tokio::spawn(async { panic!("the controller stopped: {:?}", controller.await) });

        let config = Config { cluster_id: id, dir: cluster.disk.path().into(), ..CONFIG.clone() };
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
        if names_a_backup(path, body) {
            return None;
        }
        let body = str::from_utf8(body).map_or(body.to_vec(), |text| self.fill_in(text).into());
        let send = async |path: &str| {
            let request = http::Request::builder().method(method).uri(path);
            let request = request.header(AUTHORIZATION, format!("Bearer {}", token.expose()));
            let request = request.body(body.clone().into()).ok()?;
            timeout(PATIENCE, self.network.call(address, request)).await.ok()?.ok()
        };
        let mut response = send(path).await?;
        // A change is carried out only with the version that a redirect adds.
        if let Some(next) = response.headers().get(LOCATION).filter(|_| method != "GET") {
            let next: http::Uri = next.to_str().ok()?.parse().ok()?;
            response = send(next.path_and_query()?.as_str()).await?;
        }
        response.status().is_success().then(|| response.into_body())
    }

    /// Puts the cluster's id and the server's session in the place of their placeholders.
    fn fill_in(&self, body: &str) -> String {
        let session = format!(r#""session":{}"#, self.network.session.lock());
        body.replace(&PLACEHOLDER_ID.to_string(), &self.id.to_string())
            .replace(PLACEHOLDER_SESSION, &session)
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

/// The server would look for a backup on the real network, so no request that may name one is sent.
/// An escape could hide the name.
fn names_a_backup(path: &str, body: &[u8]) -> bool {
    let text = String::from_utf8_lossy(body);
    let has = |word| text.contains(word);
    has("\\u") || has("backup") || has("s3:") && path != REGISTER_PATH
}

/// Gives the bucket a new label in the place of any that the input had.
///
/// The input's plain keys become those of the new cluster's era, and keys with any id are a stranger's.
/// An input with the part [`UPGRADED`] gets an upgrade's label, which begins no era.
async fn label(bucket: &TestBucket, is_upgraded: bool) -> ClusterId {
    let empty = TestBucket::new(1);
    let label = match is_upgraded {
        true => upgrade(&empty.store(), URL, None, |_, _| {}).await.unwrap().label,
        false => init_label(&empty.store(), URL, None).await.unwrap().0,
    };
    let is_labels = |key: &str| key.starts_with("label/") || key.starts_with("eras/");
    let planted = bucket.take_all();
    empty.keys().iter().for_each(|key| bucket.plant(key, empty.object(key).unwrap()));
    for (key, body) in planted.into_iter().filter(|(key, _)| !is_labels(key)) {
        bucket.plant(&key, body);
    }
    label.id
}

/// The storage of a controller that starts with no records, and so need keep only its revocations.
#[derive(Clone, Default)]
struct NeverRestarts(Arc<Mutex<Vec<Revocation>>>);

#[async_trait]
impl Storage for NeverRestarts {
    async fn campaign(&mut self, _: &str) -> Result<Standing, StorageError> {
        Ok(Standing::Leader(LeaderLease::ENDLESS))
    }

    async fn resign(&mut self) {}

    fn revocation_reader(&self) -> Arc<dyn RevocationReader> {
        Arc::new(self.clone())
    }

    async fn load(&mut self) -> Result<Records, StorageError> {
        Ok(Records::default())
    }

    async fn save(&mut self, records: Records) -> Result<(), StorageError> {
        let mut revocations = self.0.lock();
        revocations.extend(records.revocations);
        revocations.retain(|it| !records.removed_revocations.contains(&it.id));
        Ok(())
    }
}

#[async_trait]
impl RevocationReader for NeverRestarts {
    async fn read(&self, known: &[RevocationId]) -> Result<Revocations, StorageError> {
        let (old, new): (Vec<_>, _) =
            self.0.lock().iter().cloned().partition(|it| known.contains(&it.id));
        Ok(Revocations { known: old.iter().map(|it| it.id).collect(), new })
    }
}
