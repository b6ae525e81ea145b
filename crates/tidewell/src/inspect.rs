//! `tidewell inspect`: looks inside a layer or an index. It needs no cluster.

mod index;
mod layer;

use std::cell::Cell;
use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result, bail};
use tidewell_index::{NamedObject, RootSummary, find_eras, keys, summarize_chunk, summarize_root};
use tidewell_store::{Failure, Found, Operation, Request, Store, StoreOptions, Tries};
use tidewell_types::Malformed;

use crate::output::{Format, doing};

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
    let print = |bytes: &[u8]| print_object(&object, bytes, versions, &format);
    match (&store, whole_index_of(&object)) {
        (Some(store), Some(tenant)) => index::print_whole(store, &tenant.parse()?, format).await,
        (Some(store), None) => print(
            &(doing("downloading", download(store, &object)).await)
                .with_context(|| format!("cannot read {object} from {store}"))?,
        ),
        (None, _) => {
            print(&fs::read(&object).with_context(|| {
                format!("cannot read the file {object} (for a key, give --store)")
            })?)
        }
    }
}

fn print_object(object: &str, bytes: &[u8], versions: bool, format: &Format) -> Result<()> {
    match decode(object, bytes, versions)? {
        Object::Layer(summary) => format.print(&summary, summary.describe()),
        Object::Root(root) => format.print(&root, index::describe_root(&root)),
        Object::Chunk(layers) => format.print(&layers, index::describe_objects(&layers)),
    }
}

enum Object {
    Layer(layer::Summary),
    Root(Box<RootSummary>),
    Chunk(Vec<NamedObject>),
}

fn decode(object: &str, bytes: &[u8], versions: bool) -> Result<Object> {
    let as_index = match summarize_root(bytes) {
        Ok(root) => {
            let inline = inline_layer(&root, bytes).map(|it| layer::Summary::of(it, versions));
            let damaged = || format!("the inline layer of {object} is damaged");
            return match inline.transpose().with_context(damaged)? {
                Some(summary) if versions => Ok(Object::Layer(summary)),
                _ => Ok(Object::Root(root.into())),
            };
        }
        Err(why) => why,
    };
    match (layer::Summary::of(bytes, versions), summarize_chunk(bytes)) {
        (Ok(summary), _) => Ok(Object::Layer(summary)),
        (_, Ok(layers)) => Ok(Object::Chunk(layers)),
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

/// The object's bytes. If they cannot be decoded, the store holds them like that.
async fn download(url: &str, key: &str) -> Result<Vec<u8>> {
    let store = Store::open(url, StoreOptions::new(fastrand::u64(..)))?;
    find_eras(&store, url).await?;
    let request = Request::chore(Operation::Get, None, key, Tries::Few);
    let bytes = store.head(request).await?.bytes;
    let last_reply = Cell::default();
    let check = |reply: &[u8]| {
        last_reply.set(reply.to_vec());
        decode(key, reply, true).map(drop).map_err(|_| Malformed("it cannot be decoded"))
    };
    match store.get_decoded(Request { bytes, ..request }, bytes, check).await? {
        Found::Missing => Err(Failure::Missing.into()),
        Found::Whole(..) | Found::Unreadable(..) => Ok(last_reply.take()),
    }
}
