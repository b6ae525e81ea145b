//! The PostgreSQL on this machine: where it is, who runs it, and whether it suits a database.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use nix::unistd::{User, getegid, geteuid};
use tempfile::TempDir;
use tidewell_client::Tenant;
use tidewell_postgres::{Label, Owner};
use tokio::process::Command;

use super::Args;

/// Debian keeps each major version in a directory of its own below this one.
const DEBIAN_VERSIONS: &str = "/usr/lib/postgresql";
/// The first version that prefetches during recovery, without which that waits for each page.
const OLDEST_VERSION: u32 = 15;

pub struct Installation {
    /// Empty for the `PATH`.
    directory: PathBuf,
    pub major_version: u32,
    pub owner: Owner,
    collation: String,
}

impl Installation {
    /// Finds the version that a database needs, or else the newest.
    pub async fn find(args: &Args, label: Option<&Label>) -> Result<Installation> {
        let directory = match &args.bin_dir {
            Some(directory) => std::path::absolute(directory)?,
            None => debian_directory(label.map(|label| label.major_version)).unwrap_or_default(),
        };
        let mut command = Command::new(directory.join("postgres"));
        let version = output_of(command.arg("--version")).await;
        let version = version.context("install PostgreSQL, or say where it is with --bin-dir")?;
        let major_version = major_version(&version)
            .with_context(|| format!("{version:?} is not a version of PostgreSQL"))?;
        let (owner, collation) = (owner(&args.user)?, collation()?);
        let installation = Installation { directory, major_version, owner, collation };
        label.map_or(Ok(()), |label| installation.check(args, label))?;
        check_version(major_version)?;
        Ok(installation)
    }

    pub fn check(&self, args: &Args, label: &Label) -> Result<()> {
        ensure!(
            label.major_version == self.major_version,
            "{} needs PostgreSQL {}, and this is {}; install that version, or say where it is with \
             --bin-dir",
            args.tenant,
            label.major_version,
            self.major_version
        );
        ensure!(
            label.collation == self.collation || args.accept_collation,
            "the indexes of {} are in the order of {}, and this machine has {}; use a machine like \
             the earlier one, or give --accept-collation and then run `reindexdb --all`",
            args.tenant,
            label.collation,
            self.collation
        );
        Ok(())
    }

    /// One of PostgreSQL's programs. It is given no token, and hears no signal from the terminal.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(self.directory.join(program));
        command.uid(self.owner.uid).gid(self.owner.gid).process_group(0);
        for (name, _) in std::env::vars_os() {
            if name.as_bytes().starts_with(b"TIDEWELL_") {
                command.env_remove(name);
            }
        }
        command.current_dir("/").stdin(Stdio::null());
        command
    }

    /// A temporary directory, and one inside it that only PostgreSQL's user can enter.
    pub fn private_directory(&self, name: &str) -> Result<(TempDir, PathBuf)> {
        let create = || {
            let outer = tempfile::Builder::new()
                .prefix("tidewell-")
                .tempdir_in(std::env::temp_dir().canonicalize()?)?;
            fs::set_permissions(&outer, fs::Permissions::from_mode(0o711))?;
            let inner = outer.path().join(name);
            fs::DirBuilder::new().mode(0o700).create(&inner)?;
            chown(&inner, Some(self.owner.uid), Some(self.owner.gid))?;
            Ok::<_, std::io::Error>((outer, inner))
        };
        create().context("cannot make a temporary directory")
    }
}

pub fn check_version(major_version: u32) -> Result<()> {
    ensure!(
        major_version >= OLDEST_VERSION,
        "this is PostgreSQL {major_version}, and a tenant needs {OLDEST_VERSION} or later"
    );
    Ok(())
}

/// The label of a database that runs in this tenant, on this machine.
pub async fn label_here(tenant: &Tenant, major_version: u32) -> Result<Label> {
    let incarnation = tenant.route().await?.incarnation;
    Ok(Label {
        major_version,
        collation: collation()?,
        tenant: tenant.name().to_string(),
        incarnation,
    })
}

/// What a program prints, if it succeeds.
pub async fn output_of(command: &mut Command) -> Result<String> {
    let program = Path::new(command.as_std().get_program()).display().to_string();
    let output = command.output().await.with_context(|| format!("cannot run {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program} has failed ({}): {complaint}", output.status);
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

fn debian_directory(wanted: Option<u32>) -> Option<PathBuf> {
    let directory = |version| Path::new(DEBIAN_VERSIONS).join(format!("{version}/bin"));
    let number = |name: &OsStr| name.to_str()?.parse::<u32>().ok();
    let versions = fs::read_dir(DEBIAN_VERSIONS).ok()?.flat_map(|it| number(&it.ok()?.file_name()));
    let servers = versions.filter(|&version| directory(version).join("postgres").exists());
    servers.filter(|&version| wanted.is_none_or(|it| it == version)).max().map(directory)
}

/// The text is like `postgres (PostgreSQL) 15.18 (Debian 15.18-1)`, or has `19beta1`.
fn major_version(text: &str) -> Option<u32> {
    text.split(' ').nth(2)?.split(|letter: char| !letter.is_ascii_digit()).next()?.parse().ok()
}

fn owner(user: &str) -> Result<Owner> {
    if !geteuid().is_root() {
        return Ok(Owner { uid: geteuid().into(), gid: getegid().into() });
    }
    let found = User::from_name(user)?.filter(|user| !user.uid.is_root()).with_context(|| {
        format!("PostgreSQL cannot run as {user}; name an unprivileged user with --user")
    })?;
    Ok(Owner { uid: found.uid.into(), gid: found.gid.into() })
}

/// Such as `glibc 2.36`.
fn collation() -> Result<String> {
    let output = std::process::Command::new("getconf").arg("GNU_LIBC_VERSION").output();
    let output = output.context("cannot run getconf to learn the version of the C library")?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}
