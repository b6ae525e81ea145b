//! What a cluster is made of.

use std::fmt;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidewell_types::{ClusterId, ServerId};

/// One process of a cluster. As text it is `emulator`, `controller`, `controller-N` or `server-N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    /// The object-store emulator.
    Emulator,
    /// The controller.
    Controller,
    /// A further controller, numbered from 1. Which of them all leads is up to etcd.
    OtherController(u32),
    /// The page server with this number.
    Server(u32),
}

impl Node {
    /// Whether it is one of the controllers.
    pub fn is_controller(self) -> bool {
        matches!(self, Node::Controller | Node::OtherController(_))
    }
}

impl From<ServerId> for Node {
    fn from(ServerId(number): ServerId) -> Node {
        Node::Server(number)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Node::Emulator => f.write_str("emulator"),
            Node::Controller => f.write_str("controller"),
            Node::OtherController(number) => write!(f, "controller-{number}"),
            Node::Server(number) => write!(f, "server-{number}"),
        }
    }
}

/// How to run one process, beyond what the cluster itself tells it.
#[derive(Clone, Debug, Default)]
pub struct Launch {
    /// More arguments.
    pub args: Vec<String>,
    /// More environment. It wins over what the cluster sets.
    pub env: Vec<(String, String)>,
    /// The CPUs that it may use from its first instruction on. Empty: those of the caller.
    pub cpus: Vec<usize>,
    /// Its limit on open files, soft and hard.
    pub open_files: Option<u64>,
}

/// Where a cluster keeps its objects.
#[derive(Clone, Debug)]
pub enum Store {
    /// In an emulator of its own, which knows each server by the access key id `server-N`.
    Emulator {
        /// The emulator's directory. `None`: `store/` in the cluster's.
        dir: Option<PathBuf>,
    },
    /// In a bucket that exists.
    Bucket {
        /// `s3://BUCKET[/PREFIX]`.
        url: String,
        /// `AWS_*` variables, on top of those that the servers inherit.
        env: Vec<(String, String)>,
    },
}

/// Where the processes' standard error goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Logs {
    /// To the end of `NODE.log` in the cluster's directory.
    Files,
    /// To the caller's.
    Inherit,
}

/// Stands between processes, so that their network can be made to fail.
pub trait Detour: fmt::Debug + Send + Sync {
    /// Gives the address at which everyone is to call what `node` serves at `listen`.
    fn front(self: Arc<Self>, node: Node, listen: SocketAddr) -> io::Result<SocketAddr>;
}

/// Everything that [`Cluster::launch`](crate::Cluster::launch) needs.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `tidewell` executable.
    pub executable: PathBuf,
    /// Holds `store/`, `controller/`, `server-0/` and so on. What is there is resumed.
    pub dir: PathBuf,
    /// The controller's port; 0 for any that is free.
    pub port: u16,
    /// Where objects go.
    pub store: Store,
    /// The id of a cluster to continue. `None`: the one that `dir` remembers, or else a new one.
    pub cluster_id: Option<ClusterId>,
    /// Whether a [`Store::Bucket`] is known to be this cluster's, so that it may be upgraded, and
    /// its id taken from its label. An emulator's bucket always is.
    pub owns_bucket: bool,
    /// The URLs of the etcd that keeps the controllers' records. `None`: a database in `dir`.
    pub etcd: Option<String>,
    /// How many controllers there are. More than one need `etcd`.
    pub controllers: u32,
    /// What all connections pass through. `None`: they are direct.
    pub detour: Option<Arc<dyn Detour>>,
    /// Whether servers and controllers demand tokens and speak TLS, with keys in `keys/`.
    pub secure: bool,
    /// Where logs go.
    pub logs: Logs,
    /// Each server's memory budget. `None` leaves it to the server.
    pub memory_mb: Option<u64>,
    /// Each server's disk budget. `None` leaves it to the server.
    pub disk_mb: Option<u64>,
    /// How long a process may take to listen, to become ready, or to stop when asked.
    pub patience: Duration,
    /// The emulator, if there is one.
    pub emulator: Launch,
    /// Each controller.
    pub controller: Launch,
    /// One element for each server, numbered from 0.
    pub servers: Vec<Launch>,
}

impl Options {
    /// An emulator, a controller on a free port and `servers` servers, all logging to files.
    pub fn new(executable: impl Into<PathBuf>, dir: impl Into<PathBuf>, servers: u32) -> Options {
        Options {
            executable: executable.into(),
            dir: dir.into(),
            port: 0,
            store: Store::Emulator { dir: None },
            cluster_id: None,
            owns_bucket: false,
            etcd: None,
            controllers: 1,
            detour: None,
            secure: false,
            logs: Logs::Files,
            memory_mb: None,
            disk_mb: None,
            patience: Duration::from_secs(120),
            emulator: Launch::default(),
            controller: Launch::default(),
            servers: vec![Launch::default(); servers as usize],
        }
    }
}
