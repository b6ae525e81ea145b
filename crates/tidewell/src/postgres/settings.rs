//! PostgreSQL's settings on a tenant. None is stored in the data directory, so an export is as safe
//! on a local disk as any other database.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

/// The file system depends on these, so they go on the command line, which nothing overrides.
pub const REQUIRED: [&str; 2] = [
    "fsync=on",
    // A backend that is killed may leave half a page in the kernel's cache.
    "restart_after_crash=off",
];

/// These override `postgresql.conf`, and yield to `ALTER SYSTEM` and to `-c`. `docs/postgres.md`
/// gives the reason for each. None may change what PostgreSQL puts in its WAL, or how it replays that.
const DEFAULTS: &str = "\
wal_init_zero = off
wal_buffers = 16MB
commit_delay = 2000
recovery_init_sync_method = syncfs
checkpoint_timeout = 30s
checkpoint_completion_target = 0.1
checkpoint_warning = 0
log_checkpoints = off
max_wal_size = 256MB
effective_io_concurrency = 128
maintenance_io_concurrency = 128
";

/// The file that PostgreSQL is given in place of its own. A `config_file` from the user stands in for
/// the stored `postgresql.conf`, so that a mistake in that can be mended.
pub fn configuration(data: &Path, given: &[Setting]) -> Result<String> {
    let (directive, own) = match given.iter().rfind(|setting| setting.name == "config_file") {
        Some(setting) => ("include", std::path::absolute(&setting.value)?),
        None => ("include_if_exists", data.join("postgresql.conf")),
    };
    let own = own.display().to_string().replace('\\', "\\\\").replace('\'', "''");
    Ok(format!("{directive} '{own}'\n{DEFAULTS}"))
}

/// A `NAME=VALUE` from the user.
#[derive(Clone)]
pub struct Setting {
    pub name: String,
    pub value: String,
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Setting> {
        let (name, value) = text.split_once('=').context("it has no `=`")?;
        let name = name.to_lowercase().replace('-', "_");
        let required = REQUIRED.iter().flat_map(|setting| setting.split('=').next());
        let mut fixed = required.chain(["data_directory"]);
        ensure!(!fixed.any(|it| it == name), "{name} cannot be changed on a tenant");
        let mut placed = ["listen_addresses", "port", "unix_socket_directories"].into_iter();
        ensure!(!placed.any(|it| it == name), "use --listen to say where PostgreSQL listens");
        Ok(Setting { name, value: value.into() })
    }
}
