//! Creates, imports and exports a database. A new one is made on this machine and then imported, so
//! it too exists wholly or not at all.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use tidewell_client::Client;
use tidewell_postgres::{FileSystem, Label, Options, Source};

use super::installation::{Installation, check_version, label_here, output_of};
use super::{newest_label, open_or_create};
use crate::output::bar;

pub async fn create(files: &FileSystem, installation: &Installation, label: Label) -> Result<()> {
    tracing::info!("creating a database of PostgreSQL {} in {}", label.major_version, label.tenant);
    let (_outer, directory) = installation.private_directory("new")?;
    let mut initdb = installation.command("initdb");
    initdb.args(["--no-sync", "--username=postgres", "--encoding=UTF8", "--locale=C.UTF-8"]);
    // The socket is in a directory that nobody else can enter.
    initdb.args(["--auth-local=trust", "--auth-host=scram-sha-256"]);
    // Tidewell has checksums of its own, and PostgreSQL's would put every hint in the WAL.
    initdb.args((installation.major_version >= 18).then_some("--no-data-checksums"));
    output_of(initdb.arg(&directory)).await?;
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
    let has_rules = directory.join("pg_hba.conf").exists();
    ensure!(has_rules, "{shown} has no pg_hba.conf; copy the server's into it first");
    let source = Source::scan(directory)?;
    ensure!(newest_label(client, name).await?.is_none(), "{name} has a database already");
    let label = label_here(&open_or_create(client, name).await?, major_version).await?;
    let files = FileSystem::primary(options).await?;
    files.import(&source, label, show(bar("importing", "MB"))).await?;
    Ok(files.release().await.map(drop)?)
}

pub async fn export(files: &FileSystem, directory: &Path) -> Result<()> {
    Ok(files.export(&std::path::absolute(directory)?, show(bar("exporting", "MB"))).await?)
}

fn show(bar: ProgressBar) -> impl Fn(u64, u64) {
    move |copied_bytes, total_bytes| {
        bar.set_length(total_bytes / 1_000_000);
        bar.set_position(copied_bytes / 1_000_000);
    }
}
