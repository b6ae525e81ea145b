//! How the commands that work on a bucket, with no cluster running, are told which one.

use anyhow::{Context, Result};
use tidewell_store::{Store, StoreOptions};

#[derive(clap::Args)]
pub struct BucketArgs {
    /// The bucket, configured by the AWS_* variables
    #[arg(long, env = "TIDEWELL_STORE", value_name = "s3://BUCKET[/PREFIX]", global = true)]
    store: Option<String>,
}

impl BucketArgs {
    pub fn url(&self) -> Result<&str> {
        let advice =
            "give --store, or for the store of `tidewell up` run `. tidewell-data/env` first";
        self.store.as_deref().context(advice)
    }

    pub fn open(&self) -> Result<Store> {
        Ok(Store::open(self.url()?, store_options()?)?)
    }
}

/// The seed comes from the system, since cluster ids and nonces are made from it.
pub fn store_options() -> Result<StoreOptions> {
    let seed = getrandom::u64().ok().context("the system gives no random numbers")?;
    Ok(StoreOptions::new(seed))
}
