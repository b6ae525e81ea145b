//! `tidewell endpoint`: the addresses by which a cluster's servers may reach its bucket.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidewell_index::{Membership, add_endpoint, read_label, remove_endpoint, reset_endpoints};
use tidewell_store::{ENDPOINT_VARIABLES, S3Bucket, Store};
use tidewell_types::ClusterId;

use crate::bucket_args::{BucketArgs, store_options};
use crate::output::{Format, doing};

const REGION_VARIABLES: [&str; 2] = ["AWS_REGION", "AWS_DEFAULT_REGION"];

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    bucket: BucketArgs,
    /// The cluster's id, which every change needs
    #[arg(long, env = "TIDEWELL_CLUSTER_ID", global = true)]
    cluster_id: Option<ClusterId>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Lists the permitted endpoints
    List,
    /// Permits an endpoint, once it proves to lead to the same store as the AWS_* variables do
    Add(Endpoint),
    /// Withdraws an endpoint, so that no server starts with it
    Remove(Endpoint),
    /// Permits only the endpoint in the AWS_* variables, on your word that it is no replica
    Reset,
}

#[derive(clap::Args)]
struct Endpoint {
    /// The endpoint as AWS_ENDPOINT_URL would give it, or `aws` for that of S3 itself
    url: String,
    /// Its region [default: that in the AWS_* variables]
    #[arg(long)]
    region: Option<String>,
}

pub async fn run(Args { action, bucket, cluster_id, format }: Args) -> Result<()> {
    let url = bucket.url()?;
    let store = bucket.open()?;
    // A store that ignores checksums then still refuses a garbled label.
    store.bucket().sign_payloads();
    let membership = cluster_id
        .map(|cluster_id| Membership { cluster_id, url, name: None })
        .context("give --cluster-id the id that the cluster's servers have");
    let label = match action {
        Action::List => read_label(&store, url).await?,
        Action::Add(new) => {
            let what = "racing conditional writes through both endpoints";
            doing(what, add_endpoint(&store, &new.open(url)?, &membership?)).await?
        }
        Action::Remove(former) => remove_endpoint(&store, &former.open(url)?, &membership?).await?,
        Action::Reset => reset_endpoints(&store, &membership?).await?,
    };
    format.print(&label.endpoints, label.endpoints.join("\n"))
}

impl Endpoint {
    /// Reaches `bucket` through this endpoint, with the rest of the `AWS_*` variables as they are.
    fn open(self, bucket: &str) -> Result<Store> {
        let mut variables: Vec<(String, String)> = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()))
            .filter(|(name, _)| !ENDPOINT_VARIABLES.contains(&name.as_str()))
            .collect();
        if !self.url.eq_ignore_ascii_case("aws") {
            let is_url = self.url.starts_with("http://") || self.url.starts_with("https://");
            ensure!(is_url, "an endpoint starts with http:// or https://, or is `aws`");
            variables.push(("AWS_ENDPOINT_URL".into(), self.url));
        }
        if let Some(region) = self.region {
            variables.retain(|(name, _)| !REGION_VARIABLES.contains(&name.as_str()));
            variables.push(("AWS_REGION".into(), region));
        }
        let options = store_options()?;
        Ok(Store::new(Arc::new(S3Bucket::open(bucket, variables, options.connections)?), options))
    }
}
