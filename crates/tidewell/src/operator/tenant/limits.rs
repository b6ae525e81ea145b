//! `tidewell tenant limits`.

use std::num::NonZeroU64;

use anyhow::Result;
use tidewell_client::Client;
use tidewell_protocol::http::TenantState;
use tidewell_types::{TenantLimits, TenantName, TenantSettings};

use crate::output::size;

#[derive(clap::Args)]
pub struct Args {
    /// The tenant
    tenant: TenantName,
    #[command(flatten)]
    limits: Limits,
}

#[derive(clap::Args)]
pub struct Limits {
    /// The most pages that it may read in a second, or none
    #[arg(long, value_name = "PAGES", value_parser = parse_count)]
    reads_per_second: Option<Limit>,
    /// The most log that it may append in a second, such as 5MB, or none
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    log_bytes_per_second: Option<Limit>,
    /// The most commits that may save its log in a second, or none
    #[arg(long, value_name = "COUNT", value_parser = parse_count)]
    commits_per_second: Option<Limit>,
    /// The most that it may store, history included, such as 20GB, or none
    #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
    stored_bytes: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit(Option<NonZeroU64>);

fn parse_count(text: &str) -> Result<Limit, &'static str> {
    limit(text, text.parse().ok()).ok_or("give a whole number above 0, or `none` for no limit")
}

fn parse_bytes(text: &str) -> Result<Limit, &'static str> {
    limit(text, parse_size::parse_size(text).ok())
        .ok_or("give a size above 0, such as 5MB or 2GiB, or `none` for no limit")
}

fn limit(text: &str, number: Option<u64>) -> Option<Limit> {
    let number = number.and_then(NonZeroU64::new);
    (number.is_some() || text == "none").then_some(Limit(number))
}

impl Limits {
    fn is_any_given(&self) -> bool {
        let rates = self.reads_per_second.or(self.log_bytes_per_second).or(self.commits_per_second);
        rates.or(self.stored_bytes).is_some()
    }

    /// Replaces those of the `present` limits that were given.
    pub fn applied_to(&self, present: TenantLimits) -> TenantLimits {
        let choose = |given: Option<Limit>, present| given.map_or(present, |limit| limit.0);
        TenantLimits {
            reads_per_second: choose(self.reads_per_second, present.reads_per_second),
            log_bytes_per_second: choose(self.log_bytes_per_second, present.log_bytes_per_second),
            stored_bytes: choose(self.stored_bytes, present.stored_bytes),
            commits_per_second: choose(self.commits_per_second, present.commits_per_second),
        }
    }
}

pub async fn run(client: &Client, Args { tenant, limits }: Args) -> Result<TenantState> {
    let tenant = client.tenant(&tenant);
    if !limits.is_any_given() {
        return Ok(tenant.state().await?);
    }
    // Even limits that are in force take a new version, so that no delayed request can undo them.
    let update =
        |it: TenantSettings| Ok(TenantSettings { limits: limits.applied_to(it.limits), ..it });
    Ok(tenant.update_settings(update).await?)
}

pub fn describe(limits: TenantLimits) -> String {
    let each = [
        limits.reads_per_second.map(|pages| format!("{pages} reads/s")),
        limits.log_bytes_per_second.map(|bytes| format!("{}/s of log", size(bytes.get()))),
        limits.commits_per_second.map(|commits| format!("{commits} commits/s")),
        limits.stored_bytes.map(|bytes| format!("{} stored", size(bytes.get()))),
    ];
    let set = Vec::from_iter(each.into_iter().flatten());
    if set.is_empty() { "none".into() } else { set.join(", ") }
}
