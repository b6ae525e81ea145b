//! One trial: a tenant sends an append of some shape to a fresh server, and then asks for
//! everything that such an append can make costly.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tidewell_client::{Client, ClientOptions};
use tidewell_local::{Cluster, Node, Options};
use tidewell_protocol::http::CreateTenant;
use tidewell_protocol::wire::MAX_READ_PAGES;
use tidewell_types::{Change, Entry, Lsn, Mark, PAGE_BYTES, PageNo, TenantSettings};
use tokio::time::{sleep, timeout};

use crate::Args;
use crate::access::Access;
use crate::bystander::{Bystander, Delay, STALL, Target};
use crate::shape::{Bases, Shape, Transport, borrowed};

const SERVER: Node = Node::Server(0);
/// The attacker's own requests may be slow. It does not wait longer than this for one step.
const STEP_LIMIT: Duration = Duration::from_secs(3);
/// A sweep computes only after it has listed all of the tenant's objects.
const LONG_STEP_LIMIT: Duration = Duration::from_secs(20);
const CONTROL_TIME: Duration = Duration::from_secs(5);
/// Long enough for an open layer to be retired and freed.
const AFTERMATH: Duration = Duration::from_millis(500);
/// A flush of this many pages makes the most layers that a stratum can have, if layers are tiny.
const HISTORY_PAGES: u64 = 4096;

pub struct Outcome {
    /// The bystander's worst delay during each step of the attack.
    pub steps: Vec<(&'static str, Delay)>,
    pub peak_memory_mb: u64,
}

/// With no shape, this is the control: the bystander has the server to itself.
pub async fn trial(args: &Args, shape: Option<Shape>) -> Result<Outcome> {
    let dir = tempfile::tempdir()?;
    let mut options = Options::new(&args.executable, dir.path(), 1);
    options.servers[0].cpus.clone_from(&args.cores);
    options.secure = shape.is_some_and(|shape| shape.has_tls);
    let cluster = Cluster::launch(options).await?;
    let access = Access { network: cluster.network(), credentials: cluster.credentials() };
    let Access { network, credentials } = access.clone();
    let client =
        Client::new(&cluster.url(), ClientOptions { network, credentials, ..Default::default() })?;
    let pid = cluster.pid(SERVER).context("the server has ended")?;
    let url_of = |name| format!("{}/v1/tenants/{name}", cluster.url_of(SERVER));

    let create = async |name: &'static str| {
        let tenant = client.create_tenant(&name.parse()?, &CreateTenant::default()).await?;
        anyhow::Ok(Target { route: tenant.route().await?, url: url_of(name) })
    };
    let readers = args.cores.len();
    let (warm, cold) = (create("warm").await?, create("cold").await?);
    let bystander = Bystander::start(access.clone(), warm, cold, pid, readers)?;
    sleep(AFTERMATH).await;
    bystander.take_worst();
    let mut steps = Vec::new();
    let end_step = |name| steps.push((name, bystander.take_worst()));
    let attacked = match shape {
        Some(shape) => {
            attack(&client, &access, &url_of("attacker"), shape, readers, end_step).await
        }
        None => {
            sleep(CONTROL_TIME).await;
            Ok(())
        }
    };
    steps.push(("the end", bystander.stop()?));
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")?.split_whitespace().next());
    let peak_memory_mb = peak.context("the server has ended")?.parse::<u64>()? / 1000;
    join_all(cluster.nodes().map(|node| cluster.kill(node))).await;
    // A server that stalls also fails its attacker's requests, and then the stall is the result.
    if steps.iter().all(|(_, delay)| delay.elapsed < STALL) {
        attacked?;
    }
    Ok(Outcome { steps, peak_memory_mb })
}

async fn attack(
    client: &Client,
    access: &Access,
    url: &str,
    shape: Shape,
    reader_threads: usize,
    mut end_step: impl FnMut(&'static str),
) -> Result<()> {
    let tenant = client.create_tenant(&"attacker".parse()?, &CreateTenant::default()).await?;
    let settings = TenantSettings { layer_bytes: Some(shape.layer_bytes), ..Default::default() };
    tenant.set_settings(settings).await?;
    let (route, http) = (tenant.route().await?, access.http()?);
    let writer = access.line(&route).await?;
    let readers = try_join_all((0..reader_threads).map(|_| access.line(&route))).await?;
    let pages = Vec::from_iter((0..MAX_READ_PAGES as u64).map(|number| shape.page(number)));
    let noise = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(PAGE_BYTES));
    let change = shape.change(&noise);

    let first_pages = &pages[..pages.len().min(shape.pages as usize)];
    let change_pages = async |pages: &[PageNo], end: Mark, change: Change<&[u8]>| {
        let changes = pages.iter().map(|&page| (page, change.clone())).collect();
        let mut entries = Vec::new();
        Entry { lsn: Lsn(end.lsn.0 + 1), changes }.encode(&mut entries)?;
        writer.append(end, entries).await
    };
    let mut end = Mark::default();
    let history_pages =
        Vec::from_iter((0..shape.pages.min(HISTORY_PAGES)).map(|at| shape.page(at)));
    for _ in 0..shape.earlier_flushes {
        end = change_pages(&history_pages, end, borrowed(&change)).await?;
        writer.flush(end).await?;
    }
    if shape.bases != Bases::Nowhere {
        end = change_pages(first_pages, end, Change::Image { data: &noise }).await?;
    }
    if shape.bases == Bases::InTheStore {
        writer.flush(end).await?;
        tenant.evict().await?;
    }
    for _ in 0..shape.earlier_records {
        end = change_pages(first_pages, end, borrowed(&change)).await?;
    }
    try_join_all(readers.iter().map(|line| line.read(Lsn(0), vec![pages[0]]))).await?;
    end_step("preparation");

    let before = end;
    let append = async {
        match shape.transport {
            Transport::Binary => writer.append(before, shape.encode(before.lsn, &change)).await,
            Transport::AmongReads => {
                readers[0].append(before, shape.encode(before.lsn, &change)).await
            }
            Transport::Json => {
                let body = shape.encode_json(before.lsn, &change);
                access.send(&http, http.post(format!("{url}/log")).body(body)).await?;
                writer.flush(Mark::default()).await
            }
        }
    };
    // A flush of the empty log saves nothing, but looks at the tenant's log from a reader's thread.
    let meddle = async {
        loop {
            join_all(readers.iter().map(|line| line.flush(Mark::default()))).await;
            join_all(readers.iter().map(|line| line.read(Lsn(0), vec![pages[0]]))).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    end = tokio::select! { appended = append => appended?, never = meddle => never };
    end_step("append");

    // Refusals are the attacker's own loss, so from here on they are ignored.
    let read_everywhere = async || {
        for lsn in [end.lsn.0, before.lsn.0 + 1, before.lsn.0.midpoint(end.lsn.0)] {
            let _ = readers[0].read(Lsn(lsn), pages.clone()).await;
            let _ = tenant.explain(Lsn(lsn), pages[0]).await;
        }
    };
    let _ = timeout(STEP_LIMIT, read_everywhere()).await;
    end_step("reads");
    let _ = readers[0].flush(end).await;
    sleep(AFTERMATH).await;
    end_step("flush");
    let _ = tenant.evict().await;
    let _ = timeout(STEP_LIMIT, read_everywhere()).await;
    end_step("cold reads");
    let _ = (tenant.layers().await, tenant.lsn_at(u64::MAX).await);
    end_step("listings");
    let _ = timeout(STEP_LIMIT, tenant.compact()).await;
    end_step("compaction");
    let _ = timeout(LONG_STEP_LIMIT, tenant.sweep()).await;
    end_step("sweep");
    let _ = timeout(STEP_LIMIT, tenant.raise_horizon(end.lsn)).await;
    sleep(AFTERMATH).await;
    end_step("horizon");
    let _ = timeout(STEP_LIMIT, client.delete_tenant(tenant.name())).await;
    sleep(AFTERMATH).await;
    end_step("deletion");
    Ok(())
}
