//! A cluster for one test.

use std::fs;

use tempfile::TempDir;
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_emulator::Control;
use tidewell_local::{Cluster, Node, Options};

use crate::shell::{PATIENCE, Shell};

pub struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    pub dir: TempDir,
}

impl Rig {
    /// Its servers save log only when asked, so that a test decides what is durable.
    pub async fn start(servers: u32) -> Rig {
        Rig::launch(servers, false).await
    }

    /// One server, with tokens and TLS.
    pub async fn secure() -> Rig {
        Rig::launch(1, true).await
    }

    async fn launch(servers: u32, secure: bool) -> Rig {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut options = Options::new(env!("CARGO_BIN_EXE_tidewell"), dir.path(), servers);
        (options.memory_mb, options.disk_mb) = (Some(1024), Some(512));
        options.secure = secure;
        for server in &mut options.servers {
            server.args.push("--max-undurable-seconds=1000000".into());
        }
        let cluster = Cluster::launch(options).await.unwrap();
        let (network, credentials) = (cluster.network(), cluster.credentials());
        let options = ClientOptions { network, credentials, ..ClientOptions::default() };
        let client = Client::new(&cluster.url(), options).unwrap();
        Rig { client: client.with_deadline(PATIENCE), cluster, dir }
    }

    pub async fn open(&self, name: &str) -> Shell {
        Shell::open(&self.cluster.url(), name).await.unwrap()
    }

    pub async fn local(&self, name: &str) -> Shell {
        Shell::local(&self.dir.path().join(name)).await
    }

    pub fn tenant(&self, name: &str) -> Tenant {
        self.client.tenant(&name.parse().unwrap())
    }

    pub fn store(&self) -> Control {
        Control::new(&self.cluster.url_of(Node::Emulator)).unwrap()
    }

    /// Kills a node, if it runs, and starts it again.
    pub async fn restart(&self, node: Node) {
        self.cluster.kill(node).await;
        self.cluster.start(node).await.unwrap();
        self.cluster.wait_ready(node).await.unwrap();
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
                eprintln!("--- {node}\n{}", lines[lines.len().saturating_sub(10)..].join("\n"));
            } else {
                assert!(!log.contains("panicked at"), "{node} panicked:\n{log}");
            }
        }
    }
}
