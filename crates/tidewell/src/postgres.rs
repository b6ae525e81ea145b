//! `tidewell postgres`: an unmodified PostgreSQL on a tenant. See `docs/postgres.md`.
//!
//! Whatever can be checked is checked before the fence, so that a start which cannot succeed leaves
//! the running primary alone.

mod capacity;
mod collation;
mod configuration_files;
mod control;
mod installation;
mod lineage;
mod preflight;
mod recovery;
mod repair;
mod settings;
mod signals;
mod subscriptions;
mod supervisor;
mod timeline;
mod transfer;
pub mod watchdog;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::unistd::geteuid;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use tidewell_auth::Credentials;
use tidewell_client::{Client, ClientOptions, Tenant};
use tidewell_postgres::{
    Error, FileSystem, Label, Options, check_fuse, durable_position, read_label,
};
use tidewell_protocol::http::{CreateTenant, Point};
use tidewell_types::{ErrorCode, Lsn, TenantName};

use self::control::Control;
use self::installation::{Installation, UNCHECKED};
use self::lineage::Lineage;
use self::settings::Setting;
use self::signals::{Interrupted, Signals};
use self::supervisor::Supervisor;
use crate::credentials::Access;
use crate::operator::connect::Connect;
use crate::operator::tenant::point;

const TOKEN_RELOAD_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The tenant; it and its database are created if they are new
    tenant: TenantName,
    /// Open the past at this position, and write nothing to the tenant
    #[arg(long, value_name = "POSITION", conflicts_with = "at")]
    lsn: Option<Lsn>,
    /// The same at this time: "10m ago", 2030-01-31T12:00:00.250Z, or seconds since 1970
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Only copy this stopped data directory into a tenant that has no database
    #[arg(long, value_name = "DIR", conflicts_with_all = ["lsn", "at", "export"])]
    import: Option<PathBuf>,
    /// Only copy the database into this new directory; its primary may go on running
    #[arg(long, value_name = "DIR")]
    export: Option<PathBuf>,
    /// Also take connections by TCP, for which a new database demands passwords
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// A setting of PostgreSQL, for this run
    #[arg(short = 'c', long = "set", value_name = "NAME=VALUE")]
    settings: Vec<Setting>,
    /// Where `postgres` and `initdb` are [default: /usr/lib/postgresql/VERSION/bin, or the PATH]
    #[arg(long, value_name = "DIR", env = "TIDEWELL_POSTGRES_BIN")]
    bin_dir: Option<PathBuf>,
    /// Who runs PostgreSQL if root runs this command
    #[arg(long, value_name = "NAME", default_value = "postgres")]
    user: String,
    /// Memory for cached pages, beside PostgreSQL's own and the kernel's
    #[arg(long, value_name = "MB", default_value_t = 512)]
    cache_mb: u32,
    /// Stop PostgreSQL once the tenant has refused or ignored requests for this long
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_patience)]
    patience: Duration,
    /// Start although this machine may sort text differently; then rebuild the indexes
    #[arg(long)]
    accept_collation: bool,
    #[command(flatten)]
    connect: Connect,
}

fn parse_patience(text: &str) -> Result<Duration> {
    let (patience, year) = (humantime::parse_duration(text)?, Duration::from_secs(365 * 24 * 3600));
    ensure!((Duration::from_secs(1)..=year).contains(&patience), "give a second to a year");
    Ok(patience)
}

pub async fn run(args: Args) -> Result<()> {
    crate::panics::abort_on_panic();
    if !geteuid().is_root() {
        // PostgreSQL has the same user, and could otherwise read this process's variables and memory.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    }
    let is_server = args.import.is_none() && args.export.is_none();
    let signals = Signals::listen(is_server)?;
    match signals.unless_stopped(carry_out(&args, &signals)).await {
        Err(why) if is_server && why.is::<Interrupted>() => Ok(()),
        outcome => outcome,
    }
}

async fn carry_out(args: &Args, signals: &Signals) -> Result<()> {
    let point = point(args.lsn, args.at.as_deref())?;
    let options = Options {
        url: args.connect.url().into(),
        // A file system shows only durable WAL and its own.
        client: ClientOptions { checks_undurable_wal: false, ..args.connect.options()? },
        tenant: args.tenant.clone(),
        cache_bytes: (args.cache_mb as usize) << 20,
        patience: args.patience,
    };
    follow_token(args.connect.access.clone(), options.client.credentials.clone());
    let client = args.connect.client_with(options.client.clone()).await?;
    let client = client.with_deadline(args.patience);
    match (&args.import, &args.export) {
        (Some(source), _) => transfer::import(&client, &options, source).await,
        (_, Some(target)) => {
            let files = open_past(&client, &options, point).await?;
            transfer::export(&client.tenant(&args.tenant), &files, target).await
        }
        _ if point == Point::Newest => run_primary(args, &client, &options, signals).await,
        _ => run_past(args, open_past(&client, &options, point).await?, signals).await,
    }
}

async fn run_primary(
    args: &Args,
    client: &Client,
    options: &Options,
    signals: &Signals,
) -> Result<()> {
    check_fuse()?;
    let label = newest_label(client, &args.tenant).await?;
    let installation = Installation::find(args, label.as_ref()).await?;
    installation.check_token(&args.connect.access).await?;
    let supervisor = Supervisor::new(args, &installation)?;
    preflight::check_flags(&supervisor).await?;
    let is_collation_known = label.is_some() && check_stored(&supervisor, client, options).await?;
    let tenant = open_or_create(client, &args.tenant).await?;
    let mut here = installation::label_here(&tenant, installation.major_version).await?;
    let files = FileSystem::primary(options).await?;
    // Another command may have created or relabelled the database since it was first looked at.
    let lineage = match files.label() {
        Some(found) => {
            installation.check(args, &found)?;
            if found.collation == UNCHECKED && !is_collation_known {
                here.collation = UNCHECKED.into();
            }
            Lineage::between(&found, &here)
        }
        None => {
            transfer::create(&files, &installation, here.clone(), signals).await?;
            Lineage::Same
        }
    };
    lineage.prepare(&supervisor, &files).await?;
    if files.label().as_ref() != Some(&here) {
        files.set_label(here).await?;
    }
    supervisor.run(&files, lineage, signals).await
}

/// Tries the newest state without changing it, and returns whether its collations are known to suit.
async fn check_stored(
    supervisor: &Supervisor<'_>,
    client: &Client,
    options: &Options,
) -> Result<bool> {
    let check = async {
        let files = open_past(client, options, Point::Newest).await?;
        let major_version = supervisor.installation.major_version;
        let here = installation::label_here(&client.tenant(&options.tenant), major_version).await?;
        // No server runs on a copy before it has been prepared, which also changes its settings.
        let is_same = |found| Lineage::between(&found, &here) == Lineage::Same;
        if files.label().is_some_and(is_same) && Control::read(&files).await?.may_be_running() {
            preflight::rehearse(supervisor, &files).await?;
            capacity::check(supervisor, &files).await?;
        }
        collation::check(supervisor, &files).await
    };
    match check.await {
        // A busy primary would overtake every further try too.
        Err(why) if is_below_horizon(&why) => {
            tracing::warn!("{} keeps too little history to try this start first", options.tenant);
            Ok(false)
        }
        outcome => outcome,
    }
}

/// Whether the horizon has passed the newest state during a look at it, as it may in a tenant that keeps
/// no history.
fn is_below_horizon(why: &anyhow::Error) -> bool {
    matches!(why.downcast_ref(), Some(Error::Refused(why)) if why.code == ErrorCode::BelowHorizon)
}

async fn run_past(args: &Args, files: FileSystem, signals: &Signals) -> Result<()> {
    check_fuse()?;
    let installation = Installation::find(args, files.label().as_ref()).await?;
    installation.check_token(&args.connect.access).await?;
    tracing::info!("opening {} at position {}", args.tenant, files.save().await?);
    let supervisor = Supervisor::new(args, &installation)?;
    collation::check(&supervisor, &files).await?;
    Lineage::Past.prepare(&supervisor, &files).await?;
    supervisor.run(&files, Lineage::Past, signals).await
}

async fn open_past(client: &Client, options: &Options, point: Point) -> Result<FileSystem> {
    let tenant = client.tenant(&options.tenant);
    let at = durable_position(&tenant, point).await?;
    let nothing = || format!("{} has no database at position {}", options.tenant, at.lsn);
    read_label(&tenant, at).await?.with_context(nothing)?;
    Ok(FileSystem::past(options, at).await?)
}

/// Returns `None` if there is no such tenant, or it has no database yet.
async fn newest_label(client: &Client, name: &TenantName) -> Result<Option<Label>> {
    let tenant = client.tenant(name);
    loop {
        let label = match durable_position(&tenant, Point::Newest).await {
            Err(Error::Refused(why)) if why.code == ErrorCode::NoSuchTenant => Ok(None),
            at => read_label(&tenant, at?).await.map_err(anyhow::Error::from),
        };
        if !label.as_ref().is_err_and(is_below_horizon) {
            return label;
        }
    }
}

/// A tenant's token cannot create one, even if it exists.
async fn open_or_create(client: &Client, name: &TenantName) -> Result<Tenant> {
    let tenant = client.tenant(name);
    match tenant.route().await {
        Err(why) if why.code == ErrorCode::NoSuchTenant => {
            Ok(client.create_tenant(name, &CreateTenant::default()).await?)
        }
        route => Ok(route.map(|_| tenant)?),
    }
}

/// Reads the token's file again and again. While it is being replaced, the old token may still do.
fn follow_token(access: Access, credentials: Credentials) {
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(TOKEN_RELOAD_INTERVAL);
            if let Ok(Some(token)) = access.read_token() {
                _ = credentials.replace(token);
            }
        }
    });
}
