//! `tidewell tenant branch`, `reset`, `branches` and `commits`.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use tidewell_client::Client;
use tidewell_protocol::http::{BranchInfo, Point, TenantState};
use tidewell_protocol::listing::Listing;
use tidewell_types::{Lsn, ServerId, TenantName};

use super::expiry::{self, Expiry};
use super::lsn_at::parse_time;
use crate::operator::confirm::Confirm;
use crate::operator::node;
use crate::output::{Format, doing, table};

#[derive(clap::Args)]
pub struct BranchArgs {
    /// The tenant to branch from
    parent: TenantName,
    /// The new tenant
    child: TenantName,
    /// Branch at this position [default: the newest]
    #[arg(long, value_name = "POSITION", conflicts_with = "at")]
    lsn: Option<Lsn>,
    /// Branch at this time: "10m ago", 2030-01-31T12:00:00.250Z, or seconds since 1970
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Place it on this server, and pin it there
    #[arg(long, value_parser = node::number)]
    server: Option<ServerId>,
    /// Delete it after this long, such as 2h, or at a time such as 2030-01-31T12:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = expiry::parse)]
    expires: Option<Expiry>,
}

#[derive(clap::Args)]
pub struct ResetArgs {
    /// The branch
    tenant: TenantName,
    /// Reset it to whichever tenant has this name [default: the one that it was branched from]
    #[arg(long, value_name = "TENANT")]
    parent: Option<TenantName>,
    #[command(flatten)]
    confirm: Confirm,
}

#[derive(clap::Args)]
pub struct CommitsArgs {
    /// The tenant
    tenant: TenantName,
    /// Only those below this position
    #[arg(long, value_name = "POSITION")]
    before: Option<Lsn>,
    /// How many to list
    #[arg(long, value_name = "COUNT", default_value_t = 20)]
    limit: usize,
}

/// The point that `--lsn` or `--at` names.
pub fn point(lsn: Option<Lsn>, at: Option<&str>) -> Result<Point> {
    Ok(Point::of(lsn, at.map(parse_time).transpose()?)?)
}

pub async fn branch(client: &Client, args: BranchArgs) -> Result<TenantState> {
    let BranchArgs { parent, child, lsn, at, server, expires } = args;
    let point = point(lsn, at.as_deref())?;
    let state = doing("branching", client.branch_tenant(&parent, &child, point, server)).await?;
    let Some(expires) = expires else { return Ok(state) };
    let unset =
        || format!("{child} was branched, but may not expire; run `tidewell tenant expiry`");
    expiry::set(&client.tenant(&child), expires).await.with_context(unset)
}

pub async fn reset(client: &Client, args: ResetArgs) -> Result<TenantState> {
    let ResetArgs { tenant, parent, confirm } = args;
    let consequence =
        format!("This stops the clients of {tenant}, and sets its own history aside.");
    confirm.ask(&consequence, tenant.as_str())?;
    Ok(doing("resetting", client.reset_tenant(&tenant, parent)).await?)
}

pub async fn list(client: &Client, format: Format) -> Result<()> {
    let Listing { listed: branches, gaps } = client.partial_branches().await?;
    let rows =
        in_tree_order(&branches).into_iter().map(|(depth, BranchInfo { tenant, source })| {
            [
                format!("{}{tenant}", "  ".repeat(depth)),
                source.tenant.to_string(),
                source.lsn.to_string(),
            ]
        });
    format.print(&branches, table(["BRANCH", "PARENT", "AT"], rows))?;
    Ok(gaps.check_none()?)
}

/// Each branch after its parent, with its depth. Names that were used again can form a cycle.
fn in_tree_order(branches: &[BranchInfo]) -> Vec<(usize, &BranchInfo)> {
    let names = BTreeSet::from_iter(branches.iter().map(|it| &it.tenant));
    let mut tops = Vec::from_iter(branches);
    tops.sort_by_key(|it| (names.contains(&it.source.tenant), &it.source.tenant));
    let mut open = Vec::from_iter(tops.into_iter().rev().map(|it| (0, it)));
    let (mut seen, mut ordered) = (BTreeSet::new(), Vec::new());
    while let Some((depth, branch)) = open.pop() {
        if seen.insert(&branch.tenant) {
            ordered.push((depth, branch));
            let children = branches.iter().filter(|it| it.source.tenant == branch.tenant);
            open.extend(children.rev().map(|child| (depth + 1, child)));
        }
    }
    ordered
}

pub async fn commits(client: &Client, args: CommitsArgs, format: Format) -> Result<()> {
    let commits = client.tenant(&args.tenant).commits(args.before, args.limit).await?;
    let rows = commits.iter().map(|commit| {
        let time = UNIX_EPOCH + Duration::from_millis(commit.unix_ms);
        let note = if commit.branch_point { " (branch point)" } else { "" };
        [commit.lsn.to_string(), format!("{}{note}", humantime::format_rfc3339_millis(time))]
    });
    format.print(&commits, table(["POSITION", "TIME"], rows))
}
