//! Creates, imports and exports a database. A new one is made on this machine and then imported, so
//! it too exists wholly or not at all.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tidewell_client::{Client, Tenant};
use tidewell_postgres::{FileSystem, Label, Options, Source};
use tidewell_types::{ClusterId, Incarnation};

use super::configuration_files::check_self_contained;
use super::installation::{Installation, UNCHECKED, check_version, label_here, output_of};
use super::repair::remove_premature_prepared_files;
use super::signals::Signals;
use super::{newest_label, open_or_create};
use crate::output::bar;

/// The file in which an export says where it is from, so that its import is known to be a copy.
pub const ORIGIN_FILE: &str = "tidewell_origin.json";

#[derive(Serialize, Deserialize)]
struct Origin {
    cluster: ClusterId,
    tenant: String,
    incarnation: Incarnation,
    collation: String,
}

pub async fn create(
    files: &FileSystem,
    installation: &Installation,
    label: Label,
    signals: &Signals,
) -> Result<()> {
    tracing::info!("creating a database of PostgreSQL {} in {}", label.major_version, label.tenant);
    let (_outer, directory) = installation.private_directory("new")?;
    let mut initdb = installation.command("initdb");
    initdb.args(["--no-sync", "--username=postgres", "--encoding=UTF8", "--locale=C.UTF-8"]);
    // The socket is in a directory that nobody else can enter.
    initdb.args(["--auth-local=trust", "--auth-host=scram-sha-256"]);
    // Tidewell has checksums of its own, and PostgreSQL's would put every hint in the WAL.
    initdb.args((installation.major_version >= 18).then_some("--no-data-checksums"));
    // The directory cannot be removed while `initdb` fills it.
    let running = signals.defer_stop().await;
    output_of(initdb.arg(&directory)).await?;
    drop(running);
    Ok(files.import(&Source::scan(&directory)?, label, |_, _| {}).await?)
}

pub async fn import(client: &Client, options: &Options, directory: &Path) -> Result<()> {
    let (name, shown) = (&options.tenant, directory.display());
    let version = fs::read_to_string(directory.join("PG_VERSION")).ok();
    let major_version = version.and_then(|text| text.trim().split('.').next()?.parse().ok());
    let major_version =
        major_version.with_context(|| format!("{shown} is not a data directory"))?;
    check_version(major_version)?;
    let is_in_use = directory.join("postmaster.pid").exists();
    ensure!(!is_in_use, "{shown} has a postmaster.pid; stop its server cleanly first");
    check_self_contained(directory)?;
    let (source, origin) = (Source::scan(directory)?, read_origin(directory)?);
    ensure!(newest_label(client, name).await?.is_none(), "{name} has a database already");
    let here = label_here(&open_or_create(client, name).await?, major_version).await?;
    let label = match origin {
        // Even an export may have run on another machine since.
        Some(Origin { cluster, tenant, incarnation, collation }) => {
            let collation = if collation == here.collation { UNCHECKED.into() } else { collation };
            Label { major_version, collation, tenant, incarnation, cluster: Some(cluster) }
        }
        None => Label { collation: UNCHECKED.into(), ..here },
    };
    let files = FileSystem::primary(options).await?;
    files.import(&source, label, show(bar("importing", "MB"))).await?;
    Ok(files.release().await.map(drop)?)
}

/// What has yet to replay its source's WAL is not set apart from that source.
fn read_origin(directory: &Path) -> Result<Option<Origin>> {
    let has = |name| directory.join(name).exists();
    if !has(ORIGIN_FILE)
        || ["standby.signal", "recovery.signal", "backup_label"].into_iter().any(has)
    {
        return Ok(None);
    }
    let path = directory.join(ORIGIN_FILE);
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
    read().map(Some).with_context(|| format!("cannot read {}", path.display()))
}

/// The `files` must be of the past, since they are changed.
pub async fn export(tenant: &Tenant, files: &FileSystem, directory: &Path) -> Result<()> {
    let label = files.label().context("there is no database")?;
    let cluster = match label.cluster {
        Some(cluster) => cluster,
        None => tenant.route().await?.cluster,
    };
    let Label { major_version, tenant, incarnation, collation, .. } = label;
    let origin = serde_json::to_vec(&Origin { cluster, tenant, incarnation, collation })?;
    files.remove_file(ORIGIN_FILE)?;
    files.append_to_file(ORIGIN_FILE, &origin).await?;
    remove_premature_prepared_files(files, major_version).await?;
    Ok(files.export(&std::path::absolute(directory)?, show(bar("exporting", "MB"))).await?)
}

fn show(bar: ProgressBar) -> impl Fn(u64, u64) {
    move |copied_bytes, total_bytes| {
        bar.set_length(total_bytes / 1_000_000);
        bar.set_position(copied_bytes / 1_000_000);
    }
}
