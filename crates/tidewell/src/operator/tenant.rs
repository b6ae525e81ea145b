//! `tidewell tenant`: one tenant's life. What is a single call is made here.

mod branches;
mod changed_pages;
mod changes;
mod expiry;
mod layers;
mod limits;
mod list;
mod lsn_at;
mod moves;
mod retention;
mod show;
mod slow_reads;
mod top;
mod usage;

use anyhow::Result;
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_protocol::http::{CreateTenant, Migrate, TenantState};
use tidewell_types::{Error, Lsn, ServerId, TenantName, TenantSettings};

pub use self::branches::point;
use super::confirm::Confirm;
use super::connect::Connect;
use super::node;
use crate::output::doing;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connect: Connect,
}

#[derive(clap::Args)]
struct Name {
    /// The tenant
    tenant: TenantName,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Creates a tenant, unless it exists
    Create {
        /// The tenant: [a-z0-9][a-z0-9_-]{0,62}
        tenant: TenantName,
        /// Place it on this server, and pin it there
        #[arg(long, value_parser = node::number)]
        server: Option<ServerId>,
        #[command(flatten)]
        keep: retention::Keep,
        #[command(flatten)]
        limits: limits::Limits,
    },
    /// Lists the tenants and their owners
    List(list::Args),
    /// Lists the busiest tenants, with their reads, log and commits
    Top(top::Args),
    /// Lists the latest moves and failovers, with their reasons
    Moves(moves::Args),
    /// Shows a tenant's owner, positions and size
    Show(Name),
    /// Deletes a tenant, and keeps its data for a grace period
    Delete(changes::DeleteArgs),
    /// Brings a deleted tenant back, within its grace period
    Undelete(changes::UndeleteArgs),
    /// Makes a new tenant from another's history, and copies no data
    Branch(branches::BranchArgs),
    /// Gives a branch its parent's newest state, and keeps its tokens and settings
    Reset(branches::ResetArgs),
    /// Sets when a branch is deleted by itself
    Expiry(expiry::Args),
    /// Lists the branches, each below its parent
    Branches,
    /// Lists a tenant's newest commits with their times
    Commits(branches::CommitsArgs),
    /// Lists the pages that have changed since a position
    ChangedPages(changed_pages::Args),
    /// Takes a tenant back to a position or a time, or replaces it with its copy in a backup
    Restore(changes::RestoreArgs),
    /// Makes everything that its server holds durable
    Flush(Name),
    /// Flushes, makes images at the newest position, and collects what is below the horizon
    Compact(Name),
    /// Drops its durable layers from its server's disk and memory
    Evict(Name),
    /// Deletes those of its objects that nothing can reach
    Sweep(Name),
    /// Moves a tenant to another server, and pins it there
    Migrate {
        /// The tenant
        tenant: TenantName,
        /// The new owner
        #[arg(long, value_parser = node::number)]
        server: ServerId,
        // This spares the waits for the warming of the target and for the old owner's flush. The
        // gain was not measured. It is off because the target then starts cold, and log that is not
        // durable survives only in its writer. Turn it on when the old owner cannot serve the
        // tenant. journal/failover.md describes the steps that it leaves out.
        /// Do not have the old owner flush first; the writer resends what was not durable
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Gives up the history below a position, for good
    Horizon {
        /// The tenant
        tenant: TenantName,
        /// The oldest position to keep
        lsn: Lsn,
        #[command(flatten)]
        confirm: Confirm,
    },
    /// Shows or sets how much history a tenant keeps
    Retention(retention::Args),
    /// Shows or sets a tenant's limits on reads, log, commits and size
    Limits(limits::Args),
    /// Shows what one tenant or every tenant has used, for billing
    Usage(usage::Args),
    /// Finds the position that was durable at a time
    LsnAt(lsn_at::Args),
    /// Lists a tenant's latest slow reads, with what each waited for
    SlowReads(Name),
    /// Lists a tenant's layers
    Layers(Name),
}

pub async fn run(Args { action, connect }: Args) -> Result<()> {
    // The others must work in an outage of the store too, so their answer is checked before it is shown.
    let shows_wal =
        matches!(action, Action::LsnAt(_) | Action::ChangedPages(_) | Action::Commits(_));
    let options = ClientOptions { checks_undurable_wal: shows_wal, ..connect.options()? };
    let (client, format) = (connect.client_with(options).await?, connect.format);
    let state = match action {
        Action::List(args) => return list::run(&client, args, format).await,
        Action::Top(args) => return top::run(&client, args, format).await,
        Action::Moves(args) => return moves::run(&client, args, format).await,
        Action::SlowReads(name) => return slow_reads::run(&name.at(&client), format).await,
        Action::Layers(name) => return layers::run(&name.at(&client), format).await,
        Action::LsnAt(args) => return lsn_at::run(&client, args, format).await,
        Action::Delete(args) => return changes::delete(&client, args, format).await,
        Action::Usage(args) => return usage::run(&client, args, format).await,
        Action::Branches => return branches::list(&client, format).await,
        Action::ChangedPages(args) => return changed_pages::run(&client, args, format).await,
        Action::Commits(args) => return branches::commits(&client, args, format).await,
        Action::Branch(args) => branches::branch(&client, args).await?,
        Action::Reset(args) => branches::reset(&client, args).await?,
        Action::Expiry(args) => expiry::run(&client, args).await?,
        Action::Undelete(args) => changes::undelete(&client, args).await?,
        Action::Restore(args) => changes::restore(&client, args).await?,
        Action::Create { tenant, server, keep, limits } => {
            let retention = keep.retention().unwrap_or_default();
            let limits = limits.applied_to(Default::default());
            let settings = TenantSettings { retention, limits, ..TenantSettings::default() };
            let create = CreateTenant { server, settings };
            let is_placeable = |all: &[_]| server.is_none_or(|it| node::is_listed(all, it));
            let client = connect.for_work_on(&client, is_placeable).await;
            state_after_change(doing("creating", client.create_tenant(&tenant, &create)).await?)
                .await?
        }
        Action::Show(name) => name.at(&client).state().await?,
        Action::Flush(name) => doing("flushing", name.at(&client).flush()).await?,
        Action::Compact(name) => doing("compacting", name.at(&client).compact()).await?,
        Action::Evict(name) => doing("evicting", name.at(&client).evict()).await?,
        Action::Sweep(name) => doing("sweeping", name.at(&client).sweep()).await?,
        Action::Horizon { tenant, lsn, confirm } => {
            confirm.ask(&format!("{tenant} will never again be readable below {lsn}."), "yes")?;
            doing("raising the horizon", client.tenant(&tenant).raise_horizon(lsn)).await?
        }
        Action::Limits(args) => limits::run(&client, args).await?,
        Action::Retention(args) => retention::run(&client, args).await?,
        Action::Migrate { tenant, server, force, confirm } => {
            if force {
                confirm
                    .ask("Log that is not durable is lost, unless a writer resends it.", "yes")?;
            }
            let what = format!("moving {tenant} and its hot data to server {server}");
            let client = connect.for_work_on(&client, |all| node::is_listed(all, server)).await;
            doing(what, client.migrate(&tenant, &Migrate { server, force })).await?;
            state_after_change(client.tenant(&tenant)).await?
        }
    };
    show::print(&state, &connect).await
}

/// A refusal of this read must not pass for a refusal of the change before it.
async fn state_after_change(tenant: Tenant) -> Result<TenantState, Error> {
    let lost = |why| Error::unavailable(format!("the change was made, but then: {why}"));
    tenant.state().await.map_err(lost)
}

impl Name {
    fn at(&self, client: &Client) -> Tenant {
        client.tenant(&self.tenant)
    }
}
