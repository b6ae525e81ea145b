//! `tidewell inspect`: looks inside a layer or an index. It needs no cluster.

mod index;
mod layer;

use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use tidewell_index::{RootSummary, keys, summarize_chunk, summarize_root};
use tidewell_store::{Bucket, S3Bucket};
use tokio::time::timeout;

use crate::output::{Format, doing};

/// How long the store may say nothing.
const SILENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// A file or, with --store, index/TENANT for its newest index, or the key of a layer or an index
    object: String,
    /// The bucket, configured by the AWS_* variables [default: TIDEWELL_STORE, if there is no such file]
    #[arg(long, value_name = "s3://BUCKET[/PREFIX]")]
    store: Option<String>,
    /// List every version in a layer, or in the inline layer of an index
    #[arg(long)]
    versions: bool,
    #[command(flatten)]
    format: Format,
}

pub async fn run(Args { object, store, versions, format }: Args) -> Result<()> {
    let store =
        store.or_else(|| env::var("TIDEWELL_STORE").ok().filter(|_| !Path::new(&object).exists()));
    let bytes = match (&store, whole_index_of(&object)) {
        (Some(store), Some(tenant)) => {
            return index::print_whole(store, &tenant.parse()?, format).await;
        }
        (Some(store), None) => (doing("downloading", download(store, &object)).await)
            .with_context(|| format!("cannot read {object} from {store}"))?,
        (None, _) => fs::read(&object)
            .with_context(|| format!("cannot read the file {object} (for a key, give --store)"))?,
    };
    let as_index = match summarize_root(&bytes) {
        Ok(root) => {
            let inline = inline_layer(&root, &bytes).map(|it| layer::Summary::of(it, versions));
            let damaged = || format!("the inline layer of {object} is damaged");
            return match inline.transpose().with_context(damaged)? {
                Some(summary) if versions => format.print(&summary, summary.describe()),
                _ => format.print(&root, index::describe_root(&root)),
            };
        }
        Err(why) => why,
    };
    match (layer::Summary::of(&bytes, versions), summarize_chunk(&bytes)) {
        (Ok(summary), _) => format.print(&summary, summary.describe()),
        (_, Ok(layers)) => format.print(&layers, index::describe_objects(&layers)),
        (Err(as_layer), _) => {
            bail!("{object} is neither a whole layer ({as_layer}) nor an index ({as_index})")
        }
    }
}

/// The tenant in `index/TENANT`, or in the name key `indexes/TENANT`.
fn whole_index_of(key: &str) -> Option<&str> {
    let rest = key.strip_prefix(keys::INDEXES).or(key.strip_prefix(keys::NAMES))?;
    Some(rest.trim_end_matches('/')).filter(|tenant| !tenant.contains('/'))
}

/// The layer at the start of an index object, if it has one.
fn inline_layer<'a>(root: &RootSummary, object: &'a [u8]) -> Option<&'a [u8]> {
    let own_key = keys::index(&root.tenant, root.number);
    object.get(..root.layers.iter().find(|layer| layer.key == own_key)?.bytes as usize)
}

async fn download(store: &str, key: &str) -> Result<Vec<u8>> {
    let variables = env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let bucket = S3Bucket::open(store, variables, 1)?;
    let mut pieces = timeout(SILENCE, bucket.get(key, None)).await??.pieces;
    let mut bytes = Vec::new();
    while let Some(piece) = timeout(SILENCE, pieces.next()).await? {
        bytes.extend_from_slice(&piece?);
    }
    Ok(bytes)
}
