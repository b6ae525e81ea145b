//! Finds what would make a start fail, before that start fences a primary that works.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, bail, ensure};
use tidewell_postgres::FileSystem;

use super::Args;
use super::installation::output_of;
use super::supervisor::{SOCKETS, Supervisor, spawn};

/// No version that a tenant can hold will recover beside this file. The postmaster has by then read
/// its settings and access rules, loaded its libraries and keys, and made its memory and its socket.
const STOP_FILE: &str = "recovery.conf";
/// A rehearsal leaves no trace, and has its complaints on standard error.
const UNSEEN: [&str; 5] = [
    "external_pid_file=/dev/null/none",
    "logging_collector=off",
    "log_destination=stderr",
    "log_min_messages=warning",
    "fsync=off",
];

/// Checks what needs no database.
pub async fn check_flags(supervisor: &Supervisor<'_>) -> Result<()> {
    output_of(supervisor.postgres(&[], &[]).args(["-D", "/", "-C", "port"])).await?;
    let Some(address) = supervisor.args.listen else { return Ok(()) };
    match TcpListener::bind(address) {
        Ok(_) => Ok(()),
        Err(why) if why.kind() != ErrorKind::AddrInUse => {
            Err(why).with_context(|| format!("cannot listen at {address}"))
        }
        Err(_) if has_rival_at_port(supervisor.args)? => Ok(()),
        Err(_) => supervisor.wait_for_address().await,
    }
}

/// Whether another command on this machine serves the tenant at the port, which the fence will free.
fn has_rival_at_port(args: &Args) -> Result<bool> {
    let Some(port) = args.listen.map(|address| address.port()) else { return Ok(false) };
    let has_socket = |mount_point: &str| {
        let mount_point = mount_point.replace("\\040", " ");
        Path::new(&mount_point).with_file_name(SOCKETS).join(format!(".s.PGSQL.{port}")).exists()
    };
    let mounts = fs::read("/proc/self/mounts")?;
    Ok(String::from_utf8_lossy(&mounts).lines().any(|line| {
        matches!(Vec::from_iter(line.split(' '))[..], [name, mount_point, "fuse.tidewell", ..]
            if name == args.tenant.as_str() && has_socket(mount_point))
    }))
}

/// Starts PostgreSQL as far as its recovery. The `files` must be of the past, since they are changed.
pub async fn rehearse(supervisor: &Supervisor<'_>, files: &FileSystem) -> Result<()> {
    let has_file = files.read_file(STOP_FILE).await?.is_some();
    ensure!(!has_file, "PostgreSQL does not start while its data directory has a {STOP_FILE}");
    files.append_to_file(STOP_FILE, b"").await?;
    let mount = supervisor.mount(files)?;
    let mut settings = Vec::from(UNSEEN);
    settings.extend(has_rival_at_port(supervisor.args)?.then_some("listen_addresses="));
    let mut command = supervisor.postgres(&[], &settings);
    let postmaster = spawn(command.stdout(Stdio::null()).stderr(Stdio::piped()))?;
    let log = tokio::select! {
        biased;
        failure = files.failure() => bail!(failure),
        output = postmaster.wait_with_output() => output?.stderr,
    };
    drop(mount);
    let log = String::from_utf8_lossy(&log);
    if !log.contains(STOP_FILE) {
        let tenant = &supervisor.args.tenant;
        bail!("PostgreSQL cannot start like this, so {tenant} is left as it is:\n{}", log.trim());
    }
    Ok(files.remove_file(STOP_FILE)?)
}
