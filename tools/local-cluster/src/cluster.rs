//! A running cluster, and the faults that can be done to its processes.
//!
//! Each node keeps its addresses and its directory for the cluster's whole life, and has at most
//! one process at a time. No child outlives the [`Cluster`], nor the process that made it.

mod init;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tidewell_auth::{Credentials, read_token, trusting};
use tidewell_emulator::{DEFAULT_BUCKET, aws_variables};
use tidewell_net::{Http, HttpError, HttpOptions, Network};
use tidewell_types::ClusterId;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::child::{OPEN_FILES_VARIABLE, PARENT_VARIABLE};
use crate::error::LaunchError;
use crate::keys::Keys;
use crate::options::{Launch, Logs, Node, Options, Store};
use crate::port::Port;
use crate::process::Process;

const READY_POLL: Duration = Duration::from_millis(10);

/// A cluster of child processes. Dropping it kills them, and leaves their directories.
///
/// Methods may run concurrently, and panic if given a node that the cluster does not have.
pub struct Cluster {
    options: Options,
    id: ClusterId,
    /// What the commands that prepared the bucket wrote to standard error.
    remarks: Mutex<String>,
    slots: BTreeMap<Node, Slot>,
    keys: Option<Keys>,
    network: Network,
    credentials: Credentials,
    http: Http,
    /// For the emulator, which never has TLS.
    plain_http: Http,
}

struct Slot {
    process: Mutex<Option<Arc<Process>>>,
    launch: Launch,
    http: Port,
    /// A server's port for the binary protocol.
    wire: Option<Port>,
}

impl Cluster {
    /// Labels or upgrades the bucket, starts every process, and returns once all are ready.
    pub async fn launch(options: Options) -> Result<Cluster, LaunchError> {
        // A login's usual 1,024 descriptors do not go far in a test with clusters side by side.
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        fs::create_dir_all(&options.dir).map_err(file_error(&options.dir))?;
        let mut launches = vec![(Node::Controller, &options.controller)];
        launches.extend(
            (1..options.controllers).map(|it| (Node::OtherController(it), &options.controller)),
        );
        if let Store::Emulator { .. } = options.store {
            launches.push((Node::Emulator, &options.emulator));
        }
        launches.extend((0..).map(Node::Server).zip(&options.servers));

        let mut slots = BTreeMap::new();
        for (node, launch) in launches {
            let reserve = |port| {
                reserve(node, port, &options).map_err(|why| LaunchError::Port { node, port, why })
            };
            let http = reserve(if node == Node::Controller { options.port } else { 0 })?;
            let wire = matches!(node, Node::Server(_)).then(|| reserve(0)).transpose()?;
            let process = Mutex::new(None);
            slots.insert(node, Slot { process, launch: launch.clone(), http, wire });
        }
        let keys = options.secure.then(|| Keys::prepare(&options.dir.join("keys"))).transpose()?;
        let (network, credentials) = match &keys {
            Some(Keys { keyring, admin_token }) => {
                let credentials = Credentials::of(read_token(admin_token)?);
                (trusting(&keyring.authority())?, credentials.expect("it has just been made"))
            }
            None => Default::default(),
        };
        let http = network.http(&HttpOptions::default()).map_err(LaunchError::Http)?;
        let for_emulator = HttpOptions { uses_crcs: false, ..HttpOptions::default() };
        let plain_http = Network::default().http(&for_emulator).map_err(LaunchError::Http)?;
        let mut cluster = Cluster {
            options,
            // The real id is known only once the store runs, and the emulator needs none.
            id: ClusterId(0),
            remarks: Mutex::default(),
            slots,
            keys,
            network,
            credentials,
            http,
            plain_http,
        };
        cluster.start_all(|node| node == Node::Emulator).await?;
        cluster.id = cluster.prepare_bucket().await?;
        cluster.start_all(Node::is_controller).await?;
        cluster.start_all(|node| matches!(node, Node::Server(_))).await?;
        // An id that was given is remembered only now that the servers have found it right.
        if let Some(id) = cluster.options.cluster_id {
            cluster.save_id(id)?;
        }
        Ok(cluster)
    }

    async fn start_all(&self, is_wanted: fn(Node) -> bool) -> Result<(), LaunchError> {
        let nodes: Vec<_> = self.nodes().filter(|&node| is_wanted(node)).collect();
        try_join_all(nodes.iter().map(|&node| self.start(node))).await?;
        try_join_all(nodes.iter().map(|&node| self.wait_ready(node))).await?;
        Ok(())
    }

    /// The id that every server and controller is given.
    pub fn id(&self) -> ClusterId {
        self.id
    }

    /// The key under which the bucket holds an index, a layer or a chunk that this cluster has written.
    pub fn stored_key(&self, plain: &str) -> String {
        format!("{plain}.{}", self.id)
    }

    /// What an operator should be told of the bucket, such as that it has been upgraded.
    pub fn remarks(&self) -> String {
        self.remarks.lock().clone()
    }

    /// Asks every process to stop, the servers first, while they can still reach the store.
    pub async fn shut_down(&self) {
        let (servers, others) = self.servers_and_others();
        for nodes in [servers, others] {
            join_all(nodes.iter().map(|&node| self.stop(node))).await;
        }
    }

    /// Starts a node that is not running, and returns once it listens. It may not be ready yet.
    pub async fn start(&self, node: Node) -> Result<(), LaunchError> {
        self.start_on(node, &self.store_url()).await
    }

    /// The same, but a server is given `store` in place of the cluster's bucket, for this run.
    pub async fn start_on(&self, node: Node, store: &str) -> Result<(), LaunchError> {
        let process = {
            let slot = self.slot(node);
            let mut current = slot.process.lock();
            if current.as_ref().is_some_and(|process| process.is_running()) {
                return Err(LaunchError::Running(node));
            }
            let process = Process::spawn(self.command(node, store)?, slot.launch.cpus.clone())
                .map_err(|why| LaunchError::Spawn { node, why })?;
            current.insert(Arc::new(process)).clone()
        };
        match timeout(self.options.patience, process.listening()).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(self.ended_early(node, process.ended().await)),
            Err(_) => Err(LaunchError::NotReady { node, waited: self.options.patience }),
        }
    }

    /// Waits until a node's `/readyz` says yes.
    pub async fn wait_ready(&self, node: Node) -> Result<(), LaunchError> {
        let process = self.process(node).ok_or(LaunchError::NotRunning(node))?;
        let ready = async {
            while self.get(node, "/readyz").await.is_err() {
                sleep(READY_POLL).await;
            }
        };
        let waited = self.options.patience;
        tokio::select! {
            ready = timeout(waited, ready) => ready.or(Err(LaunchError::NotReady { node, waited })),
            how = process.ended() => Err(self.ended_early(node, how)),
        }
    }

    /// What a node answers an administrator's GET of `path` with. It waits for as long as it takes.
    pub async fn get(&self, node: Node, path: &str) -> Result<String, HttpError> {
        let url = format!("{}{path}", self.url_of(node));
        let answer = match node {
            Node::Emulator => self.plain_http.send(self.plain_http.get(url)).await?,
            _ => self.http.send(self.credentials.authorize(self.http.get(url), None)).await?,
        };
        Ok(answer.error_for_status()?.text().await?)
    }

    /// Sends `SIGKILL`, and returns once the node is gone. Harmless if it is not running.
    pub async fn kill(&self, node: Node) {
        if let Some(process) = self.process(node) {
            process.signal(Signal::KILL);
            process.ended().await;
        }
    }

    /// Sends `SIGTERM`, and returns once the node is gone. Kills one that takes too long.
    pub async fn stop(&self, node: Node) {
        if let Some(process) = self.process(node) {
            process.signal(Signal::TERM);
            process.signal(Signal::CONT);
            _ = timeout(self.options.patience, process.ended()).await;
        }
        self.kill(node).await;
    }

    /// Kills a node, and erases its directory.
    pub async fn wipe(&self, node: Node) -> Result<(), LaunchError> {
        self.kill(node).await;
        let dir = self.dir_of(node);
        match tokio::fs::remove_dir_all(&dir).await {
            Err(why) if why.kind() != io::ErrorKind::NotFound => Err(file_error(&dir)(why)),
            _ => Ok(()),
        }
    }

    /// Sends `SIGSTOP`, and returns once none of the node's threads runs.
    pub async fn pause(&self, node: Node) -> Result<(), LaunchError> {
        let process = self.running(node)?;
        _ = spawn_blocking(move || process.pause()).await;
        Ok(())
    }

    /// Sends `SIGCONT`.
    pub fn resume(&self, node: Node) -> Result<(), LaunchError> {
        self.running(node).map(|process| process.signal(Signal::CONT))
    }

    /// Waits until a node's latest process has ended, and says how: `exit status 0`, `signal 9`.
    pub async fn ended(&self, node: Node) -> String {
        match self.process(node) {
            Some(process) => process.ended().await,
            None => "never started".into(),
        }
    }

    /// Every node, running or not.
    pub fn nodes(&self) -> impl Iterator<Item = Node> + '_ {
        self.slots.keys().copied()
    }

    /// A node's process id, while it is running or paused.
    pub fn pid(&self, node: Node) -> Option<u32> {
        self.running(node).ok().map(|process| process.pid())
    }

    /// The controllers' base URLs with commas between them, as a client takes them.
    pub fn url(&self) -> String {
        let controllers = self.nodes().filter(|node| node.is_controller());
        controllers.map(|node| self.url_of(node)).collect::<Vec<_>>().join(",")
    }

    /// The keys of a cluster that is [secure](Options::secure).
    pub fn keys(&self) -> Option<&Keys> {
        self.keys.as_ref()
    }

    /// How a client reaches it.
    pub fn network(&self) -> Network {
        self.network.clone()
    }

    /// The tokens of a client that may do everything.
    pub fn credentials(&self) -> Credentials {
        self.credentials.clone()
    }

    /// A node's base URL.
    pub fn url_of(&self, node: Node) -> String {
        let scheme = if self.keys.is_some() && node != Node::Emulator { "https" } else { "http" };
        format!("{scheme}://{}", self.slot(node).http.front)
    }

    /// A server's `host:port` for the binary protocol. Other nodes have none.
    pub fn address_of(&self, node: Node) -> Option<String> {
        self.slot(node).wire.as_ref().map(|port| port.front.to_string())
    }

    /// A node's directory.
    pub fn dir_of(&self, node: Node) -> PathBuf {
        match (node, &self.options.store) {
            (Node::Emulator, Store::Emulator { dir: Some(dir) }) => dir.clone(),
            (Node::Emulator, _) => self.options.dir.join("store"),
            _ => self.options.dir.join(node.to_string()),
        }
    }

    /// The file that holds a node's log under [`Logs::Files`]. Restarts and wipes keep it.
    pub fn log_of(&self, node: Node) -> PathBuf {
        self.options.dir.join(format!("{node}.log"))
    }

    /// The store, as `s3://BUCKET[/PREFIX]`.
    pub fn store_url(&self) -> String {
        match &self.options.store {
            Store::Emulator { .. } => format!("s3://{DEFAULT_BUCKET}"),
            Store::Bucket { url, .. } => url.clone(),
        }
    }

    /// The `AWS_*` variables that reach the store. An emulator knows their user as `caller`.
    pub fn store_env(&self, caller: &str) -> Vec<(String, String)> {
        if let Store::Bucket { env, .. } = &self.options.store {
            return env.clone();
        }
        let variables = aws_variables(&self.url_of(Node::Emulator), caller);
        variables.into_iter().map(|(name, value)| (name.into(), value)).collect()
    }

    fn command(&self, node: Node, store: &str) -> Result<Command, LaunchError> {
        let slot = self.slot(node);
        let listen = slot.http.address.to_string();
        let mut command = Command::new(&self.options.executable);
        match node {
            Node::Emulator => _ = command.args(["emulator", "--listen", &listen]),
            Node::Controller | Node::OtherController(_) => {
                command.args(["controller", "--listen", &listen]);
                command.env("TIDEWELL_STORE", self.store_url());
            }
            Node::Server(id) => self.add_server_arguments(id, store, &mut command),
        }
        match &self.options.etcd {
            Some(etcd) if node.is_controller() => command.args(["--etcd", etcd]),
            _ => command.arg("--dir").arg(self.dir_of(node)),
        };
        if self.options.detour.is_some() && node != Node::Emulator {
            command.args(["--advertise-url", &self.url_of(node)]);
            command.args(self.address_of(node).iter().flat_map(|front| ["--advertise", front]));
        }
        for (flag, path) in
            self.keys.iter().filter(|_| node != Node::Emulator).flat_map(Keys::flags)
        {
            command.arg(flag).arg(path);
        }
        // What the user's own commands take from the environment is not meant for these.
        command.env_remove("TIDEWELL_TOKEN_FILE").env_remove("TIDEWELL_TLS_CA");
        command.env("TIDEWELL_CLUSTER_ID", self.id.to_string());
        command.args(&slot.launch.args);
        command.env(PARENT_VARIABLE, std::process::id().to_string());
        command.envs(slot.launch.open_files.map(|limit| (OPEN_FILES_VARIABLE, limit.to_string())));
        command.envs(slot.launch.env.clone());
        if self.options.logs == Logs::Files {
            let path = self.log_of(node);
            let log = File::options().create(true).append(true).open(&path);
            command.stderr(log.map_err(file_error(&path))?);
        }
        Ok(command)
    }

    fn add_server_arguments(&self, id: u32, store: &str, command: &mut Command) {
        let node = Node::Server(id);
        let flags = [
            ("--id", Some(id.to_string())),
            ("--listen", self.slot(node).wire.as_ref().map(|port| port.address.to_string())),
            ("--http-listen", Some(self.slot(node).http.address.to_string())),
            ("--controller", Some(self.url())),
            ("--store", Some(store.into())),
            ("--memory-mb", self.options.memory_mb.map(|mb| mb.to_string())),
            ("--disk-mb", self.options.disk_mb.map(|mb| mb.to_string())),
        ];
        command.arg("server");
        command.env("TIDEWELL_SHARED_CORES", self.slot(node).launch.cpus.is_empty().to_string());
        for (flag, value) in flags {
            command.args(value.iter().flat_map(|value| [flag, value]));
        }
        self.add_store_variables(&node.to_string(), command);
    }

    fn add_store_variables(&self, caller: &str, command: &mut Command) {
        if let Store::Emulator { .. } = self.options.store {
            // The user's own settings must neither reach the emulator nor lead a server past it.
            let inherited = std::env::vars_os().map(|(name, _)| name);
            for name in inherited.filter(|name| name.as_encoded_bytes().starts_with(b"AWS_")) {
                command.env_remove(name);
            }
        }
        command.envs(self.store_env(caller));
    }

    fn ended_early(&self, node: Node, how: String) -> LaunchError {
        let log = match self.options.logs {
            Logs::Files => fs::read_to_string(self.log_of(node)).unwrap_or_default(),
            Logs::Inherit => String::new(),
        };
        // A complaint about the arguments is followed by a few lines of usage.
        let complaint = log.lines().rev().take(10).find(|line| line.starts_with("error: "));
        let last_line = complaint.or(log.lines().rfind(|line| !line.trim().is_empty()));
        let last_words = last_line.map_or(how.clone(), |line| format!("{how}, after \"{line}\""));
        LaunchError::Ended { node, last_words }
    }

    fn servers_and_others(&self) -> (Vec<Node>, Vec<Node>) {
        self.nodes().partition(|node| matches!(node, Node::Server(_)))
    }

    fn slot(&self, node: Node) -> &Slot {
        self.slots.get(&node).unwrap_or_else(|| panic!("this cluster has no {node}"))
    }

    fn process(&self, node: Node) -> Option<Arc<Process>> {
        self.slot(node).process.lock().clone()
    }

    fn running(&self, node: Node) -> Result<Arc<Process>, LaunchError> {
        let process = self.process(node).filter(|process| process.is_running());
        process.ok_or(LaunchError::NotRunning(node))
    }
}

fn reserve(node: Node, port: u16, options: &Options) -> io::Result<Port> {
    let mut port = Port::reserve(port)?;
    if let Some(detour) = options.detour.clone() {
        port.front = detour.front(node, port.address)?;
    }
    Ok(port)
}

fn file_error(path: &Path) -> impl FnOnce(io::Error) -> LaunchError {
    move |why| LaunchError::File { path: path.into(), why }
}
