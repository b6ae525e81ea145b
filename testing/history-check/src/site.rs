//! A cluster that a run starts on this machine, with a network that can be cut.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewell_emulator::{Control, ControlError};
use tidewell_local::{Cluster, Etcd, LaunchError, Node, Options};
use tokio::time::{sleep, timeout};

use crate::door::Door;
use crate::network::{Network, Party};
use crate::stage::PATIENCE;

pub(crate) const ETCD_MEMBERS: usize = 3;
/// The emulator's flags for the faults that it always has, after a restart too.
const EVERYDAY_FAULTS: &str = "--latency-ms 2 --latency-p99-ms 30 --conn-mb-s 90 \
    --link-mb-s 500 --get-error 0.02 --put-error 0.02 --corrupt 0.01 \
    --corrupt-upload 0.01 --stall 0.001 --stall-s 3 --conflict 0.02 --non-atomic-listings";
/// The first three are far below the data's size, so that every kind of background work is needed.
/// The fourth lets caches fill before they must evict. The first two can lose their page cache
/// altogether, so the last two have one that is small and lasts.
const BUDGETS: [&str; 6] = [
    "--memory-mb 16 --disk-mb 24 --max-undurable-seconds 60",
    "--memory-mb 32 --disk-mb 16 --max-undurable-seconds 1",
    "--memory-mb 128 --disk-mb 64 --max-undurable-seconds 5 --max-undurable-mb 4",
    "--memory-mb 500 --disk-mb 200 --max-undurable-seconds 20",
    "--memory-mb 64 --disk-mb 24 --max-undurable-seconds 60",
    "--memory-mb 96 --disk-mb 16 --max-undurable-seconds 1",
];
/// Longer than a request can be held up by faults, and short enough to wait for.
const SECOND_PURGE: &str = "--second-purge-ms 30000";
/// Short enough for superseded indexes to be deleted during the faults of even a short run.
const INDEX_DELETION_DELAY: &str = "--index-deletion-delay-ms=20000";

/// Who keeps the records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Layout {
    /// One controller, on its own disk. Its servers ignore their leases, so that replaced owners go
    /// on answering, and fencing and the clients' rules are put to work.
    Lone,
    /// Three controllers and three members of etcd, with tokens and TLS.
    Etcd,
}

impl Layout {
    pub(crate) fn ignores_leases(self) -> bool {
        self == Layout::Lone
    }
}

/// Why a run could not begin.
#[derive(Debug, thiserror::Error)]
pub enum SiteError {
    /// A process of the cluster did not start.
    #[error(transparent)]
    Launch(#[from] LaunchError),
    /// Nor did etcd.
    #[error("cannot start etcd: {0}")]
    Etcd(#[from] io::Error),
}

pub(crate) struct Site {
    pub cluster: Arc<Cluster>,
    pub store: Control,
    pub network: Arc<Network>,
    pub dir: PathBuf,
}

impl Site {
    pub async fn launch(
        executable: &Path,
        dir: &Path,
        layout: Layout,
        seed: u64,
    ) -> Result<(Site, Option<Etcd>), SiteError> {
        let words = |flags: &str| flags.split_whitespace().map(String::from).collect();
        let network = Arc::new(Network::default());
        let mut options = Options::new(executable, dir, BUDGETS.len() as u32);
        options.detour = Some(network.clone());
        options.emulator.args = words(&format!("--seed {seed} {EVERYDAY_FAULTS}"));
        options.controller.args = words(SECOND_PURGE);
        options.servers.iter_mut().zip(BUDGETS).for_each(|(it, flags)| it.args = words(flags));
        let skew_flag = |node| format!("--clock-skew-file={}", skew_file(dir, node).display());
        options.emulator.args.push(skew_flag(Node::Emulator));
        for (id, server) in (0..).zip(&mut options.servers) {
            server.args.extend([skew_flag(Node::Server(id)), INDEX_DELETION_DELAY.into()]);
        }
        if layout.ignores_leases() {
            options.servers.iter_mut().for_each(|it| it.args.push("--unsafe-ignore-lease".into()));
        }
        let mut etcd = None;
        if layout == Layout::Etcd {
            let members = etcd.insert(Etcd::launch(dir, ETCD_MEMBERS).await?).addresses();
            let url = |at| Ok(format!("http://{}", network.relay(Party::Etcd, at)?));
            let urls = members.into_iter().map(url).collect::<io::Result<Vec<_>>>()?;
            (options.etcd, options.controllers) = (Some(urls.join(",")), 3);
            options.secure = true;
        }
        let cluster = Arc::new(Cluster::launch(options).await?);
        network.serve(&cluster);
        let store = Control::new(&cluster.url_of(Node::Emulator));
        let store = store.expect("the launch made a client too");
        Ok((Site { cluster, store, network, dir: dir.to_owned() }, etcd))
    }

    pub fn door(&self) -> Door {
        let cluster = &self.cluster;
        let (url, network, credentials) = (cluster.url(), cluster.network(), cluster.credentials());
        Door { url, network, credentials, keyring: cluster.keys().map(|it| it.keyring.clone()) }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.network.close();
    }
}

/// Says how many seconds ahead a process's clock is. It outlives the process and its disk.
pub(crate) fn skew_file(dir: &Path, node: Node) -> PathBuf {
    dir.join(format!("{node}.clock"))
}

/// Repeats a call to the emulator, which its own lane may have killed, until it is answered.
pub(crate) async fn insist<T, F>(call: impl Fn() -> F) -> Option<T>
where
    F: Future<Output = Result<T, ControlError>>,
{
    let answered = async {
        loop {
            match call().await {
                Err(ControlError::Unreachable(_)) => sleep(Duration::from_millis(50)).await,
                outcome => return outcome.ok(),
            }
        }
    };
    timeout(PATIENCE, answered).await.ok().flatten()
}
