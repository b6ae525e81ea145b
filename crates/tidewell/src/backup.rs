//! `tidewell backup`: copies a cluster's bucket. It needs the cluster only for very busy tenants,
//! and to notice that the bucket has lost a tenant's newest index.

mod witness;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use tidewell_client::{Client, Tenant};
use tidewell_index::{Backup, BackupProgress, BackupReport, Pinner};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::{Error, TenantName};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use self::witness::ClusterWitness;
use crate::advice::one_line;
use crate::bucket_args::{BucketArgs, store_options};
use crate::operator::connect::Connect;
use crate::output::{bar, fields, size, table};

const PROGRESS_PERIOD: Duration = Duration::from_millis(100);
/// Long enough for a failover. One tenant without an owner must not stall the whole backup.
const PIN_DEADLINE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// An empty bucket or prefix, or an earlier backup of this cluster
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]")]
    to: String,
    #[command(flatten)]
    bucket: BucketArgs,
    /// The memory that it may use, in MB; more copies more layers at once
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(200..=10_000))]
    memory_mb: u32,
    /// The most that it may copy, in MB a second
    #[arg(long, default_value_t = 1250, value_parser = clap::value_parser!(u32).range(1..))]
    link_mb_s: u32,
    // The server's flag of this name says what it gains, and why it is off.
    /// Copy even to a store that verifies no upload, where only `scrub --deep` finds a garbled one
    #[arg(long, env = "TIDEWELL_ACCEPT_UNVERIFIED_UPLOADS")]
    accept_unverified_uploads: bool,
    #[command(flatten)]
    connect: Connect,
}

pub async fn run(args: Args) -> Result<()> {
    let options = || {
        anyhow::Ok(StoreOptions {
            // A quarter is for layers, and one for indexes. The allocator keeps about as much again.
            copy_memory_bytes: args.memory_mb / 4 * 1_000_000,
            link_bytes_per_second: u64::from(args.link_mb_s) * 1_000_000,
            // No reader competes for the connections.
            background: 128,
            uploads: 128,
            accept_unverified_uploads: args.accept_unverified_uploads,
            ..store_options()?
        })
    };
    let from_url = args.bucket.url()?;
    let from = &Store::open(from_url, options()?)?;
    let witness = ClusterWitness::new(&args.connect, from, from_url);
    let backup = Backup {
        from,
        from_url,
        to: &Store::open_backup(&args.to, options()?)?,
        to_url: &args.to,
        pinner: &ClusterPinner { connect: &args.connect, client: OnceCell::new() },
        witness: args.connect.names_a_cluster().then_some(&witness),
        progress: &BackupProgress::default(),
    };
    let patience = args.connect.patience();
    let report = tokio::select! {
        report = Box::pin(backup.run()) => report?,
        () = show_until_stalled(backup.progress, [backup.from, backup.to], patience) => bail!(
            "nothing has been copied for {}; check both stores, and run the backup again",
            humantime::format_duration(patience)
        ),
    };

    // Whether anyone reads the report to its end must not change the verdict.
    let printed = args.connect.format.print(&report, describe(&report));
    let failed = report.failed.len();
    ensure!(failed == 0, "tenants not backed up: {failed}; all the others can be restored");
    printed
}

/// Shows the progress, and returns once there has been none for `patience`. On a slow link many objects
/// are under way long before one is whole, so it goes by the traffic of the stores.
async fn show_until_stalled(progress: &BackupProgress, stores: [&Store; 2], patience: Duration) {
    let bar = bar("backing up", "names");
    let mut last = (0, [0; 2]);
    let mut last_change = Instant::now();
    while last_change.elapsed() < patience {
        sleep(PROGRESS_PERIOD).await;
        let done = progress.names_done.load(Relaxed);
        let bytes = progress.bytes.load(Relaxed);
        bar.set_length(progress.names.load(Relaxed));
        bar.set_position(done);
        bar.set_message(format!("backing up, {} so far", size(bytes)));
        let now = (done, stores.map(Store::progress));
        if std::mem::replace(&mut last, now) != now {
            last_change = Instant::now();
        }
    }
}

fn describe(report: &BackupReport) -> String {
    let totals = fields([
        ("tenants", format!("{} (and {} deleted)", report.tenants, report.deleted)),
        ("copied", format!("{} objects ({})", report.copied_objects, size(report.copied_bytes))),
        ("failed", report.failed.len().to_string()),
    ]);
    let mut parts = Vec::new();
    if !report.replaced.is_empty() {
        let rows = (report.replaced.iter())
            .map(|it| [it.tenant.to_string(), it.durable_lsn.to_string(), it.from.clone()]);
        parts.push(table(["EARLIER TENANT", "DURABLE", "RESTORE FROM"], rows));
    }
    if !report.failed.is_empty() {
        let rows = report.failed.iter().map(|(tenant, why)| [tenant.to_string(), why.clone()]);
        parts.push(table(["TENANT", "WHY IT WAS NOT BACKED UP"], rows));
    }
    parts.push(totals);
    parts.join("\n\n")
}

/// Connects to the cluster when the first pin is needed.
struct ClusterPinner<'a> {
    connect: &'a Connect,
    client: OnceCell<Client>,
}

impl ClusterPinner<'_> {
    async fn tenant(&self, name: &TenantName) -> Result<Tenant, Error> {
        let client = self.client.get_or_try_init(|| self.connect.client()).await;
        let client = client.map_err(|error| Error::unavailable(one_line(&error)))?;
        Ok(client.with_deadline(PIN_DEADLINE).tenant(name))
    }
}

#[async_trait]
impl Pinner for ClusterPinner<'_> {
    async fn pin(&self, tenant: &TenantName) -> Result<u64, Error> {
        self.tenant(tenant).await?.pin().await
    }

    async fn unpin(&self, tenant: &TenantName, number: u64) -> Result<(), Error> {
        self.tenant(tenant).await?.unpin(number).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use tidewell_index::testing::TestBucket;
    use tidewell_store::Lane;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_backup_has_stalled_only_once_its_stores_have_no_traffic() {
        let [from, to] = [1, 2].map(|seed| TestBucket::new(seed).store());
        let (progress, patience) = (BackupProgress::default(), Duration::from_secs(6));
        let began = Instant::now();
        let send_parts = async {
            for _ in 0..20 {
                sleep(patience / 2).await;
                let part = bytes::Bytes::from_static(b"part").into();
                to.put(Lane::Upload, &"shop".parse().unwrap(), "key", part).await;
            }
        };
        let watch = async {
            show_until_stalled(&progress, [&from, &to], patience).await;
            began.elapsed()
        };
        let ((), waited) = tokio::join!(biased; send_parts, watch);
        assert!((11 * patience..12 * patience).contains(&waited), "{waited:?}");
    }
}
