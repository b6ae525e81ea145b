//! The PostgreSQL on this machine: where it is, who runs it, and whether it suits a database.

use std::ffi::{CString, OsStr};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use nix::unistd::{Gid, User, getegid, geteuid, getgrouplist, setgid, setgroups, setuid};
use tempfile::TempDir;
use tidewell_auth::{Claims, Scope};
use tidewell_client::Tenant;
use tidewell_postgres::{Label, Owner};
use tokio::process::Command;

use super::Args;
use crate::credentials::Access;

/// Debian keeps each major version in a directory of its own below this one.
const DEBIAN_VERSIONS: &str = "/usr/lib/postgresql";
/// The first version that prefetches during recovery, without which that waits for each page.
const OLDEST_VERSION: u32 = 15;
/// The only variables that PostgreSQL inherits, beside `LC_*`. Its superuser can read them all.
const INHERITED: [&str; 9] = [
    "LANG",
    "LANGUAGE",
    "LD_LIBRARY_PATH",
    "LOCPATH",
    "PATH",
    "PGDATESTYLE",
    "PGTZ",
    "TMPDIR",
    "TZ",
];
/// These are inherited too, but are replaced if PostgreSQL has another user than the command.
const OF_THE_USER: [&str; 3] = ["HOME", "LOGNAME", "USER"];
/// The collation in the label of an import, until a start has compared its catalog with a machine.
pub const UNCHECKED: &str = "another machine";

pub struct Installation {
    /// Empty for the `PATH`.
    directory: PathBuf,
    pub major_version: u32,
    pub owner: Owner,
    /// The owner's account and all its groups, if root runs the command.
    account: Option<(User, Vec<Gid>)>,
    collation: String,
}

impl Installation {
    /// Finds the version that a database needs, or else the newest.
    pub async fn find(args: &Args, label: Option<&Label>) -> Result<Installation> {
        let directory = match &args.bin_dir {
            Some(directory) => std::path::absolute(directory)?,
            None => debian_directory(label.map(|label| label.major_version)).unwrap_or_default(),
        };
        let mut command = command_without_keys(directory.join("postgres"));
        let version = output_of(command.arg("--version")).await;
        let version = version.context("install PostgreSQL, or say where it is with --bin-dir")?;
        let major_version = major_version(&version)
            .with_context(|| format!("{version:?} is not a version of PostgreSQL"))?;
        let (account, collation) = (account(&args.user)?, collation()?);
        let (uid, gid) =
            account.as_ref().map_or((geteuid(), getegid()), |(it, _)| (it.uid, it.gid));
        let owner = Owner { uid: uid.into(), gid: gid.into() };
        let installation = Installation { directory, major_version, owner, account, collation };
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
            [&self.collation, UNCHECKED].contains(&label.collation.as_str())
                || args.accept_collation,
            "the indexes of {} are in the order of {}, and this machine has {}; use a machine like \
             the earlier one, or give --accept-collation and then run `reindexdb --all`",
            args.tenant,
            label.collation,
            self.collation
        );
        Ok(())
    }

    /// Fails if PostgreSQL's superuser could read a token that opens every tenant.
    pub async fn check_token(&self, access: &Access) -> Result<()> {
        let claims = access.read_token()?.map(|token| Claims::unverified(&token)).transpose()?;
        if claims.is_none_or(|claims| claims.scope != Scope::Admin) {
            return Ok(());
        }
        let is_readable = match access.token_path() {
            _ if self.account.is_none() => true,
            Some(path) => {
                let mut test = self.as_owner("sh");
                test.args(["-c", r#"test -r "$0""#]).arg(std::path::absolute(path)?);
                test.status().await.context("cannot run sh")?.success()
            }
            None => false,
        };
        ensure!(
            !is_readable,
            "PostgreSQL's superuser could read this admin token, which opens every tenant; create the \
             tenant with `tidewell tenant create`, and give this command a token for that tenant alone"
        );
        Ok(())
    }

    /// One of PostgreSQL's programs.
    pub fn command(&self, program: &str) -> Command {
        self.as_owner(self.directory.join(program))
    }

    /// A program that runs as PostgreSQL's user, and hears no signal from the terminal.
    fn as_owner(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = command_without_keys(program);
        command.process_group(0).current_dir("/").stdin(Stdio::null());
        if let Some((user, groups)) = self.account.clone() {
            command.env("HOME", &user.dir).env("LOGNAME", &user.name).env("USER", &user.name);
            let change_user = move || {
                setgroups(&groups)?;
                setgid(user.gid)?;
                Ok(setuid(user.uid)?)
            };
            #[allow(unsafe_code, reason = "`Command::uid` drops the user's further groups")]
            // SAFETY: Between the fork and the exec, this makes three system calls and allocates nothing.
            unsafe {
                command.pre_exec(change_user);
            }
        }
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

/// A program that gets none of the tokens and keys in this command's environment.
pub fn command_without_keys(program: impl AsRef<OsStr>) -> Command {
    let is_inherited = |name: &OsStr| {
        name.as_bytes().starts_with(b"LC_")
            || INHERITED.iter().chain(&OF_THE_USER).any(|listed| name == *listed)
    };
    let mut command = Command::new(program);
    command.env_clear().envs(std::env::vars_os().filter(|(name, _)| is_inherited(name)));
    command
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
    let route = tenant.route().await?;
    Ok(Label {
        major_version,
        collation: collation()?,
        tenant: tenant.name().to_string(),
        incarnation: route.incarnation,
        cluster: Some(route.cluster),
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

fn account(user: &str) -> Result<Option<(User, Vec<Gid>)>> {
    if !geteuid().is_root() {
        return Ok(None);
    }
    let found = User::from_name(user)?.filter(|user| !user.uid.is_root()).with_context(|| {
        format!("PostgreSQL cannot run as {user}; name an unprivileged user with --user")
    })?;
    let groups = getgrouplist(&CString::new(user)?, found.gid)?;
    Ok(Some((found, groups)))
}

/// Such as `glibc 2.36`.
fn collation() -> Result<String> {
    let output = std::process::Command::new("getconf").arg("GNU_LIBC_VERSION").output();
    let output = output.context("cannot run getconf to learn the version of the C library")?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}
