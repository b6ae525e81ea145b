//! Measures the control plane of a large cluster on this machine: three controllers on three members
//! of etcd, many server processes, and a store that takes 20 ms. It prints one row of a table.
//!
//! ```sh
//! cargo build --release
//! for n in 10 30 100; do cargo run --release --example growth -- target/release/tidewell $n 40000; done
//! ```

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_emulator::{Control, Faults};
use tidewell_local::{Cluster, Etcd, Node, Options};
use tidewell_protocol::http::CreateTenant;
use tidewell_types::{Error, Lsn, PageNo, ServerId};
use tokio::time::{Instant, sleep};

const CREATES_AT_ONCE: usize = 512;
const IDLE_TIME: Duration = Duration::from_secs(10);
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

#[derive(Parser)]
struct Args {
    executable: PathBuf,
    servers: u32,
    tenants: u32,
}

struct Site {
    cluster: Cluster,
    client: Client,
    http: reqwest::Client,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Args { executable, servers, tenants } = Args::parse();
    let dir = tempfile::tempdir()?;
    let etcd = Etcd::launch(dir.path(), 3).await?;
    let mut options = Options::new(executable, dir.path(), servers);
    (options.etcd, options.controllers) = (Some(etcd.urls()), 3);
    (options.memory_mb, options.disk_mb) = (Some(256), Some(100));
    // A server makes threads for each core that it sees.
    let cores = std::thread::available_parallelism()?.get();
    for (number, server) in options.servers.iter_mut().enumerate() {
        server.cpus = (0..4).map(|core| (number + core * cores / 4) % cores).collect();
    }
    let cluster = Cluster::launch(options).await?;
    let faults = Faults { latency_ms: 20.0, latency_p99_ms: 100.0, ..Faults::default() };
    Control::new(&cluster.url_of(Node::Emulator))?.set_faults(&faults).await?;
    let client = Client::new(&cluster.url(), ClientOptions::default())?;
    let client = client.with_deadline(Duration::from_secs(120));
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
    let site = Site { cluster, client, http };

    let began = Instant::now();
    let creates = stream::iter(0..tenants).map(|number| site.create(format!("t{number}")));
    let handles: Vec<_> = creates.buffer_unordered(CREATES_AT_ONCE).try_collect().await?;
    let create_s = began.elapsed().as_secs_f64();

    let leader = site.leader().await?;
    let pid = site.cluster.pid(leader).context("the leader has ended")?;
    let before = cpu_seconds(pid)?;
    sleep(IDLE_TIME).await;
    let idle_cores = (cpu_seconds(pid)? - before) / IDLE_TIME.as_secs_f64();
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak_kb =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    let memory_mb = peak_kb.context("no VmHWM")?.parse::<f64>()? / 1000.0;

    let failover_s = site.time_failover(&handles).await?;
    let routes = site.client.list_tenants().await?;
    let (create_again_s, confirmed_s) = site.time_change_of(leader).await?;
    let after = site.client.list_tenants().await?;
    let moved = routes.iter().zip(after).filter(|(old, new)| *old != new).count();
    println!(
        "servers {servers}, tenants {tenants}: create all {create_s:.1} s; idle leader {idle_cores:.3} \
         cores, peak {memory_mb:.0} MB; failover {failover_s:.1} s; new leader creates after \
         {create_again_s:.1} s, has confirmed all after {confirmed_s:.1} s, moved {moved}"
    );
    Ok(())
}

impl Site {
    async fn create(&self, name: String) -> Result<Tenant, Error> {
        self.client.create_tenant(&name.parse()?, &CreateTenant::default()).await
    }

    /// From `SIGKILL` until every tenant of that server has answered a client that had its old route.
    async fn time_failover(&self, handles: &[Tenant]) -> Result<f64> {
        let mut routes = self.client.list_tenants().await?;
        routes.retain(|route| route.server == ServerId(0));
        let is_doomed =
            |it: &&Tenant| routes.binary_search_by_key(&it.name(), |it| &it.tenant).is_ok();
        let doomed: Vec<_> = handles.iter().filter(is_doomed).collect();
        let began = Instant::now();
        self.cluster.kill(Node::Server(0)).await;
        let reads = stream::iter(doomed).map(|tenant| tenant.read_page(Lsn(0), PageNo(0)));
        reads.buffer_unordered(usize::MAX).try_for_each(async |_| Ok(())).await?;
        Ok(began.elapsed().as_secs_f64())
    }

    /// From `SIGKILL` until a create works, and until every record has been checked against its index.
    async fn time_change_of(&self, leader: Node) -> Result<(f64, f64)> {
        let began = Instant::now();
        self.cluster.kill(leader).await;
        self.create("zz".into()).await?;
        let created_s = began.elapsed().as_secs_f64();
        let metrics = format!("{}/metrics", self.cluster.url_of(self.leader().await?));
        while !self
            .http
            .get(&metrics)
            .send()
            .await?
            .text()
            .await?
            .contains("unconfirmed_tenants 0\n")
        {
            sleep(Duration::from_millis(50)).await;
        }
        Ok((created_s, began.elapsed().as_secs_f64()))
    }

    async fn leader(&self) -> Result<Node> {
        let mut running =
            self.cluster.nodes().filter(|&it| it.is_controller() && self.cluster.pid(it).is_some());
        let any = self.cluster.url_of(running.next().context("no controller runs")?);
        let answer: Value = self.http.get(format!("{any}/v1/leader")).send().await?.json().await?;
        let leader = self.cluster.nodes().find(|&node| answer["url"] == self.cluster.url_of(node));
        leader.with_context(|| format!("no leader: {answer}"))
    }
}

fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_SECOND)
}
