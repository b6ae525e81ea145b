//! `tidewell tenant delete`, `undelete` and `restore`.

use anyhow::Result;
use tidewell_client::{Client, DeleteOptions};
use tidewell_protocol::http::{TenantState, Undelete};
use tidewell_types::{Incarnation, Lsn, TenantName};

use super::branches::point;
use crate::operator::confirm::Confirm;
use crate::output::{Format, doing, utc_time};

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// The tenant
    tenant: TenantName,
    /// Remove its data now, for good; this also ends the grace period of the name's last tenant
    #[arg(long)]
    purge: bool,
    /// Purge this incarnation in `tidewell tenant list --deleted`, and its tenant's earlier ones
    #[arg(long, value_name = "NUMBER", requires = "purge", conflicts_with = "force")]
    incarnation: Option<Incarnation>,
    // This frees a name that no ordinary deletion can, which is not a gain that can be measured. It
    // is off because it destroys a tenant that a repair might still save. Turn it on once that has
    // been ruled out. See journal/controller-state-machine.md.
    /// Delete it even if its index is corrupt, which cannot be undone
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    confirm: Confirm,
}

#[derive(clap::Args)]
pub struct UndeleteArgs {
    /// The tenant
    tenant: TenantName,
    /// Which of its states in `tidewell tenant list --deleted` [default: the newest]
    #[arg(long, value_name = "NUMBER")]
    index: Option<u64>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("target").required(true))]
pub struct RestoreArgs {
    /// The tenant
    tenant: TenantName,
    /// Take it back to this position
    #[arg(long, value_name = "POSITION", group = "target")]
    lsn: Option<Lsn>,
    /// Take it back to this time: "10m ago", 2030-01-31T12:00:00.250Z, or seconds since 1970
    #[arg(long, value_name = "TIME", group = "target")]
    at: Option<String>,
    /// Bring back what its last restore replaced
    #[arg(long, group = "target")]
    undo: bool,
    /// A backup's s3://BUCKET[/PREFIX]; with --force also index:NUMBER or index:newest in the live bucket
    #[arg(long, value_name = "SOURCE", group = "target")]
    from: Option<String>,
    // This ends `corrupt` without the lost objects. It is off because it gives up whatever they
    // held. Turn it on once they are known to be gone. See journal/controller-state-machine.md.
    /// Restore it even if its index is corrupt, and give up for good what the source lacks
    #[arg(long, conflicts_with_all = ["lsn", "at", "undo"])]
    force: bool,
    #[command(flatten)]
    confirm: Confirm,
}

pub async fn delete(client: &Client, args: DeleteArgs, format: Format) -> Result<()> {
    let DeleteArgs { tenant, purge, incarnation, force, confirm } = args;
    let what = incarnation.map_or(tenant.to_string(), |it| format!("incarnation {it} of {tenant}"));
    let consequence = match purge || force {
        true => format!("This deletes {what} and all of its history, for good."),
        false => format!("This deletes {what}. It can be undeleted until its grace period ends."),
    };
    confirm.ask(&consequence, tenant.as_str())?;
    let options = DeleteOptions { purge, force };
    let deleted = match incarnation {
        Some(meant) => doing("purging", client.purge_incarnation(&tenant, meant)).await?,
        None => doing("deleting", client.delete_tenant_with(&tenant, options)).await?,
    };
    let mut text = format!("deleted {what}");
    if let Some((lsn, expiry)) = deleted.retired_lsn.zip(deleted.expires_unix_ms.map(utc_time)) {
        text += &format!(
            "\n`tidewell tenant undelete {tenant}` brings it back at {lsn} until {expiry}"
        );
    }
    format.print(&deleted, text)
}

pub async fn undelete(client: &Client, args: UndeleteArgs) -> Result<TenantState> {
    let UndeleteArgs { tenant, index } = args;
    Ok(doing("undeleting", client.undelete_tenant_with(&tenant, Undelete { index })).await?)
}

pub async fn restore(client: &Client, args: RestoreArgs) -> Result<TenantState> {
    let RestoreArgs { tenant, lsn, at, undo, from, force, confirm } = args;
    let ask = |what: &str| {
        confirm.ask(&format!("This stops the clients of {tenant}, and {what}."), tenant.as_str())
    };
    if let Some(from) = from {
        ask(&format!("replaces it from {from}"))?;
        return Ok(doing("restoring", client.restore_tenant(&tenant, &from, force)).await?);
    }
    if undo {
        ask("brings back what its last restore replaced")?;
        return Ok(doing("restoring", client.undo_restore(&tenant)).await?);
    }
    let point = point(lsn, at.as_deref())?;
    ask("sets its later history aside. Within the grace period, --undo brings that back")?;
    Ok(doing("restoring", client.restore_tenant_to(&tenant, point)).await?)
}
