//! `tidewell up`: a cluster on this machine, kept running until a signal comes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tidewell_client::{Client, ClientOptions};
use tidewell_local::{Cluster, Keys, Node, Options, Store};
use tokio::time::sleep;

use crate::output::announce_ready;
use crate::signals::shutdown_token;

/// Keeps a child that cannot start from spinning.
const RESTART_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Holds store/, controller/, server-0/ and so on, and their logs; what is there is resumed
    #[arg(long, default_value = "tidewell-data")]
    dir: PathBuf,
    /// How many servers to run
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=1000))]
    servers: u32,
    /// The controller's port; 0 for any that is free
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// Use this bucket, configured by the AWS_* variables, and start no emulator
    #[arg(long, value_name = "s3://BUCKET")]
    store: Option<String>,
    /// Keep the controller's records in this etcd, and not in DIR
    #[arg(long, value_name = "URL")]
    etcd: Option<String>,
    /// Demand tokens and speak TLS, with keys that are made in DIR/keys
    #[arg(long)]
    secure: bool,
    /// Each server's memory budget
    #[arg(long)]
    memory_mb: Option<u64>,
    /// Each server's disk budget
    #[arg(long)]
    disk_mb: Option<u64>,
}

pub async fn run(args: Args) -> Result<()> {
    let Args { dir, servers, port, store, etcd, secure, memory_mb, disk_mb } = args;
    let shutdown = shutdown_token()?;
    let mut options = Options::new(std::env::current_exe()?, &dir, servers);
    (options.port, options.memory_mb, options.disk_mb) = (port, memory_mb, disk_mb);
    (options.etcd, options.secure) = (etcd, secure);
    if let Some(url) = store {
        options.store = Store::Bucket { url, env: Vec::new() };
    }
    eprintln!("starting a cluster; its data and logs are in {}", dir.display());
    let Some(cluster) = shutdown.run_until_cancelled(Cluster::launch(options)).await else {
        return Ok(());
    };
    let cluster = cluster?;
    for node in cluster.nodes() {
        let pid = cluster.pid(node).unwrap_or_default();
        eprintln!("{:<10}  {:<22}  pid {pid}", node.to_string(), cluster.url_of(node));
    }
    let variables = cluster.store_env("operator").into_iter();
    let variables: String = variables.map(|(name, value)| format!(" {name}={value}")).collect();
    if !variables.is_empty() {
        eprintln!("to reach the store, {}: export{variables}", cluster.store_url());
    }
    if let Some(Keys { keyring, admin_token }) = cluster.keys() {
        eprintln!(
            "to administer it: export TIDEWELL_URL={} TIDEWELL_TLS_CA={} TIDEWELL_TOKEN_FILE={}",
            cluster.url(),
            keyring.authority().display(),
            admin_token.display(),
        );
    }
    warn_of_stranded_tenants(&cluster, servers).await?;
    announce_ready(&cluster.url());

    let keeping = join_all(cluster.nodes().map(|node| keep_running(&cluster, node)));
    shutdown.run_until_cancelled(keeping).await;
    eprintln!("stopping");
    cluster.shut_down().await;
    Ok(())
}

async fn keep_running(cluster: &Cluster, node: Node) {
    loop {
        let (how, log) = (cluster.ended(node).await, cluster.log_of(node));
        eprintln!("{node} ended with {how}; starting it again (see {})", log.display());
        sleep(RESTART_PAUSE).await;
        match cluster.start(node).await {
            Ok(()) => eprintln!("{node} is back, pid {}", cluster.pid(node).unwrap_or_default()),
            Err(why) => eprintln!("{why}"),
        }
    }
}

async fn warn_of_stranded_tenants(cluster: &Cluster, running: u32) -> Result<()> {
    let (network, credentials) = (cluster.network(), cluster.credentials());
    let options = ClientOptions { network, credentials, ..ClientOptions::default() };
    let known = Client::new(&cluster.url(), options)?.servers().await?;
    for absent in known.iter().filter(|info| info.server.0 >= running && info.tenants > 0) {
        let (server, tenants) = (absent.server, absent.tenants);
        eprintln!(
            "server {server} is not started but owns {tenants} of the tenants; \
             they will fail over to the others in a few seconds"
        );
    }
    Ok(())
}
