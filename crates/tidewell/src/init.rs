//! `tidewell init`: makes a bucket a cluster's, and prints the cluster's id.

mod leader_lock;

use anyhow::{Result, ensure};
use serde::Serialize;
use tidewell_controller::Storage;
use tidewell_index::{
    AdoptOptions, Label, LabelError, Recorded, UpgradeReport, Upgraded, adopt_with, check_eras,
    init_label, read_label, upgrade_with_records,
};
use tidewell_store::{Store, StoreOptions};
use tidewell_types::TenantName;

use self::leader_lock::LeaderLock;
use crate::bucket_args::{BucketArgs, store_options};
use crate::output::{Format, bar, doing};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    bucket: BucketArgs,
    /// Name or rename the cluster; a server whose --cluster is another name is then refused
    #[arg(long, value_name = "NAME", env = "TIDEWELL_CLUSTER")]
    cluster: Option<String>,
    /// Convert a bucket of an earlier version, once every role has stopped; it cannot be undone
    #[arg(long, conflicts_with = "adopt")]
    upgrade: bool,
    /// Give a backup, a copy or an abandoned bucket a new cluster id; no cluster may be running on it
    #[arg(long)]
    adopt: bool,
    /// Adopt a backup although its index of this tenant is damaged, which loses the tenant for good
    #[arg(long, value_name = "TENANT", requires = "adopt")]
    give_up: Vec<TenantName>,
    // The server's flag of this name says what it gains, and why it is off.
    /// Upgrade or adopt even on a store that verifies no upload, where one that is garbled loses a tenant
    #[arg(long, env = "TIDEWELL_ACCEPT_UNVERIFIED_UPLOADS")]
    accept_unverified_uploads: bool,
    #[command(flatten)]
    lock: LeaderLock,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Answer {
    #[serde(flatten)]
    label: Label,
    /// Whether this command made the id.
    is_new: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    upgraded: Option<UpgradeReport>,
}

pub async fn run(args: Args) -> Result<()> {
    let url = args.bucket.url()?;
    let name = args.cluster.as_deref();
    let is_fit = |name: &str| {
        (1..=200).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_graphic())
    };
    ensure!(name.is_none_or(is_fit), "a name has 1 to 200 printable characters, and no spaces");
    let accept_unverified_uploads = args.accept_unverified_uploads;
    let store = Store::open(url, StoreOptions { accept_unverified_uploads, ..store_options()? })?;
    // A store that ignores checksums then still refuses a garbled label.
    store.bucket().sign_payloads();

    let found = doing(format!("reading {url}"), read_label(&store, url)).await;
    let answer = match found {
        Err(
            error @ (LabelError::Unavailable(_)
            | LabelError::DamagedEras { .. }
            | LabelError::LaterFormat { .. }),
        ) => return Err(error.into()),
        _ if args.adopt => {
            let holds_leader_lock = args.lock.is_given();
            let adopt = async |storage: Option<&mut dyn Storage>| {
                let recorded = &read_records(storage).await?;
                check_eras(&store, url, recorded, None).await?;
                let (given_up, recorded) = (&args.give_up, Some(recorded));
                let options = AdoptOptions { name, given_up, holds_leader_lock, recorded };
                Ok(adopt_with(&store, url, options).await?)
            };
            Answer { label: args.lock.hold_during(adopt).await?, is_new: true, upgraded: None }
        }
        // A mistyped prefix must not pass for an upgraded bucket that has no tenants.
        Err(error @ LabelError::Empty { .. }) if args.upgrade => return Err(error.into()),
        _ if args.upgrade => upgrade_bucket(&store, url, name, &args.lock).await?,
        found => {
            if found.is_ok() {
                check_eras(&store, url, &Recorded::default(), None).await?;
            }
            let (label, is_new) = init_label(&store, url, name).await?;
            Answer { label, is_new, upgraded: None }
        }
    };
    args.format.print(&answer, answer.label.id)
}

/// What the controllers have saved of each name. It is nothing if the command was given no storage.
async fn read_records(storage: Option<&mut dyn Storage>) -> Result<Recorded> {
    let mut recorded = Recorded::default();
    let Some(storage) = storage else { return Ok(recorded) };
    for (name, record) in storage.load().await?.tenants {
        let receipts = Vec::from_iter(record.receipt.into_iter().chain(record.untested_receipts));
        if let Some(cluster) = record.cluster {
            recorded.receipts.entry(cluster).or_default().insert(name.clone(), receipts);
        }
        recorded.floors.insert(name, record.floor.into_iter().chain(record.other_floors).collect());
    }
    Ok(recorded)
}

async fn upgrade_bucket(
    store: &Store,
    url: &str,
    name: Option<&str>,
    lock: &LeaderLock,
) -> Result<Answer> {
    ensure!(
        lock.is_given(),
        "give the controller's --dir or --etcd, so that none can lead meanwhile"
    );
    // Each root is the only copy, and is overwritten. So the store must honour conditions and checksums.
    doing("testing the store", store.probe()).await?;
    let bar = bar(format!("upgrading {url}"), "names");
    let progress = move |done, total| {
        bar.set_length(total as u64);
        bar.set_position(done as u64);
    };
    let upgrade = async |storage: Option<&mut dyn Storage>| {
        let recorded = read_records(storage).await?;
        check_eras(store, url, &recorded, None).await?;
        Ok(upgrade_with_records(store, url, name, &recorded, progress).await?)
    };
    let Upgraded { label, is_new, report } = lock.hold_during(upgrade).await?;

    let UpgradeReport { tenants, tombstones, damaged } = &report;
    if is_new || tenants + tombstones > 0 {
        eprintln!("upgraded {url}: {tenants} tenants and {tombstones} deleted names");
    }
    for (tenant, why) in damaged {
        eprintln!("{tenant} will not be served: {why}");
    }
    if !damaged.is_empty() {
        eprintln!(
            "put the right roots back under indexes/ and run `tidewell init --upgrade` again, or give up what they \
             lack with `tidewell tenant restore --force` or `tidewell tenant delete --force`"
        );
    }
    Ok(Answer { label, is_new, upgraded: Some(report) })
}
