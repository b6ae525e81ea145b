//! A cluster for one test, and tenants that know what their pages must hold.

use std::fmt::Debug;
use std::fs;
use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tidewell_check::{Author, Direct, Model};
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_emulator::{Control, Faults};
use tidewell_local::{Cluster, Node, Options};
use tidewell_protocol::control::DETACH_PATH;
use tidewell_protocol::http::{CreateTenant, Migrate, TenantState};
use tidewell_protocol::wire::Pages;
use tidewell_types::{Entry, Error, ErrorCode, Lsn, Mark, ServerId, TenantSettings};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

pub const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");
/// For what must happen: only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// For what must not happen.
pub const A_MOMENT: Duration = Duration::from_millis(300);

pub struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    pub dir: TempDir,
}

pub fn scratch() -> TempDir {
    tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Has server 0 answer without a lease.
pub fn ignore_lease(options: &mut Options) {
    options.servers[0].args.push("--unsafe-ignore-lease".into());
}

/// Has every server keep a superseded index for eight seconds, and not for two minutes.
pub fn delete_indexes_soon(options: &mut Options) {
    for server in &mut options.servers {
        server.args.push("--index-deletion-delay-ms=8000".into());
    }
}

/// Waits until the note in a server's directory has a line that begins with `start`.
pub async fn await_note(cluster: &Cluster, node: Node, start: &str) {
    let note = || fs::read_to_string(cluster.dir_of(node).join("note")).unwrap_or_default();
    eventually("the note was written", async || note().lines().any(|it| it.starts_with(start)))
        .await;
}

pub fn outage() -> Faults {
    Faults { down: true, ..Faults::default() }
}

impl Rig {
    pub async fn start(servers: u32) -> Rig {
        Rig::start_with(servers, |_| {}).await
    }

    pub async fn start_with(servers: u32, adjust: impl FnOnce(&mut Options)) -> Rig {
        let dir = scratch();
        let mut options = Options::new(TIDEWELL, dir.path(), servers);
        (options.memory_mb, options.disk_mb) = (Some(256), Some(256));
        adjust(&mut options);
        let cluster = Cluster::launch(options).await.unwrap();
        Rig { client: connect(&cluster), cluster, dir }
    }

    /// Server 0 is never told to let go of a tenant, because a relay drops those calls.
    pub async fn start_with_untold_owner(servers: u32, adjust: impl FnOnce(&mut Options)) -> Rig {
        let door = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let advertised = format!("--advertise-url=http://{}", door.local_addr().unwrap());
        let rig = Rig::start_with(servers, |options| {
            options.servers[0].args.push(advertised);
            adjust(options);
        });
        let rig = rig.await;
        let behind = rig.cluster.url_of(Node::Server(0)).replace("http://", "");
        tokio::spawn(async move {
            while let Ok((caller, _)) = door.accept().await {
                tokio::spawn(relay_all_but_detaches(caller, behind.clone()));
            }
        });
        rig
    }

    /// Server 0 goes on answering for a tenant after it has been replaced, until it reads the index.
    pub async fn start_with_stale_owner(servers: u32) -> Rig {
        let adjust = |options: &mut Options| {
            ignore_lease(options);
            // Server 0 must keep its tenants through a restart, which is slow on a busy machine.
            options.controller.args.push("--failover-ms=4500".into());
        };
        Rig::start_with_untold_owner(servers, adjust).await
    }

    /// A client that has cached no route and seen no generation.
    pub fn new_client(&self) -> Client {
        connect(&self.cluster)
    }

    /// Waits for a server's writes to its disk, which may end after a flush has been answered.
    pub async fn finish_writes(&self, node: Node) {
        let are_written = async || {
            let metrics = self.cluster.get(node, "/metrics").await.unwrap();
            metrics.lines().any(|line| line == "tidewell_unwritten_bytes 0")
        };
        eventually("the layers were written", are_written).await;
    }

    pub fn store(&self) -> Control {
        Control::new(&self.cluster.url_of(Node::Emulator)).unwrap()
    }

    /// The key of a name's newest index.
    pub async fn head_key(&self, name: &str) -> String {
        self.store().list(&format!("index/{name}/")).await.unwrap().remove(0).key
    }

    /// Overwrites a name's newest index with garbage.
    pub async fn damage_head(&self, name: &str) {
        self.store().put(&self.head_key(name).await, vec![7; 500]).await.unwrap();
    }

    /// Creates a tenant with small layers. No two tenants of a test get the same log.
    pub async fn create(&self, name: &str, server: u32) -> Subject {
        let settings = TenantSettings { layer_bytes: Some(64 << 10), ..Default::default() };
        let create = CreateTenant { server: Some(ServerId(server)), settings };
        let tenant = self.client.create_tenant(&name.parse().unwrap(), &create).await.unwrap();
        let incarnation = tenant.state().await.unwrap().incarnation.0;
        let seed = name.bytes().fold(incarnation, |seed, byte| seed.rotate_left(7) ^ byte as u64);
        let author = Author::new(seed, 12);
        Subject { tenant, author, model: Model::default(), tip: Mark::default() }
    }

    pub async fn migrate(&self, subject: &Subject, server: u32, force: bool) {
        let migrate = Migrate { server: ServerId(server), force };
        let route = self.client.migrate(subject.tenant.name(), &migrate).await.unwrap();
        assert_eq!(route.server, ServerId(server));
    }

    /// Kills a node with `SIGKILL`, if it runs, and starts it again.
    pub async fn restart(&self, node: Node) {
        self.cluster.kill(node).await;
        self.cluster.start(node).await.unwrap();
        self.cluster.wait_ready(node).await.unwrap();
    }

    /// Starts a server that the cluster does not manage, with a new directory and the store of
    /// `store`, and waits until it has registered. It is killed when it is dropped.
    pub async fn add_server(&self, id: u32, store: &Rig, flags: &[&str]) -> Child {
        self.add_server_at(id, store, &store.cluster.url_of(Node::Emulator), flags).await
    }

    /// As [`Rig::add_server`], with another endpoint for that store.
    pub async fn add_server_at(
        &self,
        id: u32,
        store: &Rig,
        endpoint: &str,
        flags: &[&str],
    ) -> Child {
        let urls = async || {
            let servers = self.client.servers().await.unwrap().into_iter();
            servers.filter(|it| it.server == ServerId(id)).map(|it| it.url).collect::<Vec<_>>()
        };
        let (before, name) = (urls().await, format!("server-{id}"));
        let mut command = Command::new(TIDEWELL);
        command.args(["server", "--shared-cores", "--memory-mb=256", "--id", &id.to_string()]);
        if !flags.contains(&"--controller") {
            command.args(["--controller", &self.cluster.url()]);
        }
        command.args(["--store", &store.cluster.store_url()]);
        command.args(["--cluster-id", &self.cluster.id().to_string()]);
        command.arg("--dir").arg(tempfile::tempdir_in(&self.dir).unwrap().keep()).args(flags);
        command.env_clear().envs(store.cluster.store_env(&name)).stdout(Stdio::null());
        command.env("AWS_ENDPOINT_URL", endpoint);
        let log = fs::File::create(self.cluster.log_of(Node::Server(id)).with_extension("added"));
        let mut server = command.stderr(log.unwrap()).kill_on_drop(true).spawn().unwrap();
        let is_settled = async || urls().await != before || server.try_wait().unwrap().is_some();
        eventually("the server registered or ended", is_settled).await;
        server
    }

    pub async fn wipe(&self, node: Node) {
        self.cluster.wipe(node).await.unwrap();
        self.restart(node).await;
    }
}

/// Shows the end of each log when a test fails, and fails a test in which a process panicked.
impl Drop for Rig {
    fn drop(&mut self) {
        for node in self.cluster.nodes() {
            let log = fs::read_to_string(self.cluster.log_of(node)).unwrap_or_default();
            if std::thread::panicking() {
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {node}\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
            } else {
                assert!(!log.contains("panicked at"), "{node} panicked:\n{log}");
            }
        }
    }
}

/// The line of a request is sent in one piece, at the start of a write.
async fn relay_all_but_detaches(mut caller: TcpStream, server: String) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    let ((mut calls, mut to_caller), (mut answers, mut to_server)) =
        (caller.split(), server.split());
    let pass_calls = async {
        let (mut bytes, detach) = (Vec::with_capacity(64 << 10), format!("POST {DETACH_PATH}"));
        while calls.read_buf(&mut bytes).await? > 0 && !bytes.starts_with(detach.as_bytes()) {
            to_server.write_all(&bytes).await?;
            bytes.clear();
        }
        Ok(())
    };
    tokio::select! {
        passed = pass_calls => passed,
        passed = io::copy(&mut answers, &mut to_caller) => passed.map(drop),
    }
}

fn connect(cluster: &Cluster) -> Client {
    let (network, credentials) = (cluster.network(), cluster.credentials());
    let options = ClientOptions { network, credentials, ..ClientOptions::default() };
    Client::new(&cluster.url(), options).unwrap().with_deadline(PATIENCE)
}

/// A tenant, and the history that it should hold.
pub struct Subject {
    pub tenant: Tenant,
    pub author: Author,
    pub model: Model,
    pub tip: Mark,
}

impl Subject {
    pub async fn state(&self) -> TenantState {
        self.tenant.state().await.unwrap()
    }

    /// A line to the owner, once it serves the tenant.
    pub async fn owner(&self) -> Direct {
        self.state().await;
        Direct::new(self.tenant.route().await.unwrap())
    }

    /// Makes up entries that continue `tip`, and moves `tip` past them. The caller sends them.
    pub fn compose(&mut self, count: usize) -> Vec<Entry> {
        let entries = self.author.entries(self.tip.lsn, count);
        self.tip = entries.iter().fold(self.tip, |tip, entry| self.model.extend(tip, entry));
        entries
    }

    pub async fn append_at(&mut self, owner: &Direct, count: usize) -> Mark {
        let previous = self.tip;
        let marks = owner.append(previous, &self.compose(count)).await.unwrap();
        assert_eq!(marks.ingested, self.tip);
        self.tip
    }

    pub async fn append(&mut self, count: usize) -> Mark {
        self.append_at(&self.owner().await, count).await
    }

    /// Appends, and has the server report it durable.
    pub async fn save(&mut self, count: usize) -> Mark {
        let tip = self.append(count).await;
        assert_eq!(durable(&self.tenant.flush_through(tip).await.unwrap()), tip);
        tip
    }

    /// Leaves history in images, in deltas below and above them, and nowhere else.
    pub async fn save_layered(&mut self) -> Mark {
        self.save(60).await;
        self.save(60).await;
        self.tenant.compact().await.unwrap();
        self.save(60).await
    }

    /// Reads every page at every position from `lowest` to the tip, entry or not.
    pub async fn assert_exact_from(&self, lowest: Lsn) {
        let pages = self.author.pages();
        for lsn in (lowest.0..=self.tip.lsn.0).map(Lsn) {
            let batch = self.tenant.read(lsn, &pages).await;
            let batch = batch.unwrap_or_else(|why| panic!("the read at {lsn} failed: {why}"));
            self.assert_bytes(lsn, batch.pages.iter().map(|page| page.bytes.to_vec()).collect());
        }
    }

    pub async fn assert_exact(&self) {
        self.assert_exact_from(Lsn(0)).await;
    }

    /// Checks the answer to a read of all the author's pages.
    pub fn assert_answer(&self, lsn: Lsn, answer: &Pages) {
        self.assert_bytes(lsn, answer.iter().map(|(bytes, _)| bytes.to_vec()).collect());
    }

    fn assert_bytes(&self, lsn: Lsn, answer: Vec<Vec<u8>>) {
        let (name, pages) = (self.tenant.name(), self.author.pages());
        assert_eq!(answer.len(), pages.len());
        for (page, bytes) in pages.into_iter().zip(answer) {
            let exact = bytes == self.model.page(self.tip, page, lsn);
            assert!(exact, "page {page} of {name} is wrong at {lsn}");
        }
    }
}

pub fn ingested(state: &TenantState) -> Mark {
    Mark { lsn: state.ingested_lsn, digest: state.digest }
}

pub fn durable(state: &TenantState) -> Mark {
    Mark { lsn: state.durable_lsn, digest: state.durable_digest }
}

/// The code of a refusal, which must say why.
#[track_caller]
pub fn refusal<T>(outcome: Result<T, impl Into<Error>>) -> ErrorCode {
    let Err(error) = outcome.map_err(Into::into) else { panic!("the request was not refused") };
    assert!(!error.message.is_empty());
    error.code
}

/// Waits for what must happen, when nothing announces it.
pub async fn eventually(what: impl Debug, mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("it never happened: {what:?}"));
}
