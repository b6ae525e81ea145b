//! `tidewell init`: makes a bucket a cluster's, and prints the cluster's id.

mod leader_lock;

use anyhow::{Result, ensure};
use serde::Serialize;
use tidewell_index::{Label, adopt_label, init_label};

use self::leader_lock::LeaderLock;
use crate::bucket_args::BucketArgs;
use crate::output::{Format, doing};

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
    /// Give a copied or abandoned bucket a new cluster id; no cluster may be running on it
    #[arg(long)]
    adopt: bool,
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
}

pub async fn run(args: Args) -> Result<()> {
    let url = args.bucket.url()?;
    let name = args.cluster.as_deref();
    let is_fit = |name: &str| {
        (1..=200).contains(&name.len()) && name.bytes().all(|byte| byte.is_ascii_graphic())
    };
    ensure!(name.is_none_or(is_fit), "a name has 1 to 200 printable characters, and no spaces");
    let store = args.bucket.open()?;

    let answer = if args.adopt {
        let adopt = async { Ok(adopt_label(&store, url, name).await?) };
        Answer { label: args.lock.hold_during(adopt).await?, is_new: true }
    } else {
        let (label, is_new) =
            doing(format!("reading {url}"), init_label(&store, url, name)).await?;
        Answer { label, is_new }
    };
    if let Err(refusal) = answer.label.check_endpoint(&store) {
        eprintln!("a server with these AWS_* variables would be refused: {refusal}");
    }
    args.format.print(&answer, answer.label.id)
}
