//! `tidewell up`: a cluster on this machine, kept running until a signal comes.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use rustix::process::geteuid;
use tidewell_client::{Client, ClientOptions};
use tidewell_local::{Cluster, Keys, Node, Options, Store};
use tidewell_types::ClusterId;
use tokio::time::sleep;

use crate::output::announce_ready;
use crate::signals::shutdown_token;

/// Keeps a child that cannot start from spinning.
const RESTART_PAUSE: Duration = Duration::from_millis(50);

/// As `eprintln!`, which would panic and take the cluster down once standard error has been closed.
macro_rules! report {
    ($($line:tt)*) => {
        _ = writeln!(io::stderr(), $($line)*)
    };
}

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
    /// Continue the stopped cluster that has this id [default: that in DIR, or a new cluster]
    #[arg(long)]
    cluster_id: Option<ClusterId>,
    /// Keep the controller's records in this etcd, and not in DIR
    #[arg(long, value_name = "URL")]
    etcd: Option<String>,
    // This keeps the machine's other users away from the tenants and the emulator. It is off so
    // that a first command needs no token or certificate. It costs roughly 2 µs for each page. Turn
    // it on where others use the machine. See journal/access-control.md.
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
    let Args { dir, servers, port, store, cluster_id, etcd, secure, memory_mb, disk_mb } = args;
    let shutdown = shutdown_token()?;
    let defaults = Options::new(std::env::current_exe()?, &dir, servers);
    let mut options = Options { port, cluster_id, etcd, secure, memory_mb, disk_mb, ..defaults };
    // People keep real data here, unlike in the clusters of tests and benchmarks.
    options.emulator.args.push("--sync".into());
    if let Some(url) = store {
        options.owns_bucket = has_run_on(&url, &dir.join("env"));
        options.store = Store::Bucket { url, env: Vec::new() };
    } else if secure {
        options.emulator.args.push(format!("--only-user={}", geteuid().as_raw()));
    }
    report!("starting a cluster; its data and logs are in {}", dir.display());
    let Some(cluster) = shutdown.run_until_cancelled(Cluster::launch(options)).await else {
        return Ok(());
    };
    let cluster = cluster?;
    cluster.remarks().lines().for_each(|line| report!("{line}"));
    for node in cluster.nodes() {
        let pid = note_pid(&cluster, node);
        report!("{:<10}  {:<22}  pid {pid}", node.to_string(), cluster.url_of(node));
    }
    write_variables(&cluster, &dir.join("env"))?;
    warn_of_stranded_tenants(&cluster, servers).await?;
    report!("the console is at {}, and Ctrl-C stops it all", cluster.url());
    announce_ready(&cluster.url());

    let keeping = join_all(cluster.nodes().map(|node| keep_running(&cluster, node)));
    shutdown.run_until_cancelled(keeping).await;
    report!("stopping");
    cluster.shut_down().await;
    cluster.nodes().for_each(|node| _ = fs::remove_file(pid_file(&cluster, node)));
    Ok(())
}

/// Whether the variables that an earlier run has left in `file` name the real bucket `url`. Only a run
/// on its own emulator leaves an endpoint there, and every emulator's bucket has the same name.
fn has_run_on(url: &str, file: &Path) -> bool {
    let words = fs::read_to_string(file).ok().and_then(|text| shlex::split(&text));
    let mut stores = words.iter().flatten().filter_map(|word| word.strip_prefix("TIDEWELL_STORE="));
    !words.iter().flatten().any(|word| word.starts_with("AWS_ENDPOINT"))
        && stores.any(|store| store.trim_end_matches('/') == url.trim_end_matches('/'))
}

/// Leaves a file that points a shell at this cluster and its store.
fn write_variables(cluster: &Cluster, file: &Path) -> Result<()> {
    let mut variables = vec![
        ("TIDEWELL_URL".to_owned(), cluster.url()),
        ("TIDEWELL_STORE".to_owned(), cluster.store_url()),
        ("TIDEWELL_CLUSTER_ID".to_owned(), cluster.id().to_string()),
    ];
    variables.extend(cluster.store_env("operator"));
    if let Some(Keys { keyring, admin_token }) = cluster.keys() {
        let authority = keyring.authority();
        for (name, path) in [
            ("TIDEWELL_KEYS", &authority.with_file_name("")),
            ("TIDEWELL_TLS_CA", &authority),
            ("TIDEWELL_TOKEN_FILE", admin_token),
        ] {
            variables.push((name.into(), std::path::absolute(path)?.display().to_string()));
        }
    }
    let mut text = String::new();
    for (name, value) in variables {
        text += &format!("export {name}={}\n", shlex::try_quote(&value)?);
    }
    fs::write(file, text).with_context(|| format!("cannot write {}", file.display()))?;
    report!("to point a shell at this cluster and its store: . {}", file.display());
    Ok(())
}

/// The file is only a convenience for those who try faults, so it need not succeed.
fn note_pid(cluster: &Cluster, node: Node) -> u32 {
    let pid = cluster.pid(node);
    _ = pid.map(|pid| fs::write(pid_file(cluster, node), format!("{pid}\n")));
    pid.unwrap_or_default()
}

fn pid_file(cluster: &Cluster, node: Node) -> PathBuf {
    cluster.log_of(node).with_extension("pid")
}

async fn keep_running(cluster: &Cluster, node: Node) {
    loop {
        let (how, log) = (cluster.ended(node).await, cluster.log_of(node));
        report!("{node} ended with {how}; starting it again (see {})", log.display());
        sleep(RESTART_PAUSE).await;
        match cluster.start(node).await {
            Ok(()) => report!("{node} is back, pid {}", note_pid(cluster, node)),
            Err(why) => report!("{why}"),
        }
    }
}

async fn warn_of_stranded_tenants(cluster: &Cluster, running: u32) -> Result<()> {
    let (network, credentials) = (cluster.network(), cluster.credentials());
    let options = ClientOptions { network, credentials, ..ClientOptions::default() };
    let known = Client::new(&cluster.url(), options)?.servers().await?;
    for absent in known.iter().filter(|info| info.server.0 >= running && info.tenants > 0) {
        let (server, tenants) = (absent.server, absent.tenants);
        report!(
            "server {server} is not started but owns {tenants} of the tenants; \
             they will fail over to the others in a few seconds"
        );
    }
    Ok(())
}
