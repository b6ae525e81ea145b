//! Mounts the file system and runs PostgreSQL on it, so that the two end together.
//!
//! A file system that has failed stops PostgreSQL, which could otherwise go on answering from its
//! caches. If this process is killed, the kernel stops PostgreSQL. After a backend's crash,
//! PostgreSQL starts again on a new mount, because the old one's cache may hold half a page.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tempfile::TempDir;
use tidewell_net::acquire_when_released;
use tidewell_postgres::{FileSystem, Label, Mount};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::installation::{Installation, output_of};
use super::lineage::{Lineage, NEW_TIMELINE};
use super::settings::{REQUIRED, configuration};
use super::{Args, watchdog};
use crate::signals::shutdown_token;

/// How often the start's progress is looked up, which needs only this process's memory.
const START_POLL: Duration = Duration::from_millis(2);
/// Without `--listen`, this only names the socket.
const DEFAULT_PORT: u16 = 5432;
/// What PostgreSQL calls a fast and an immediate shutdown.
const STOP_CLEANLY: Signal = Signal::INT;
const STOP_AT_ONCE: Signal = Signal::QUIT;

pub struct Supervisor<'a> {
    args: &'a Args,
    installation: &'a Installation,
    /// Holds the three paths below. A `Mount` that has been dropped refuses to have files removed.
    _directory: TempDir,
    data: PathBuf,
    sockets: PathBuf,
    configuration: PathBuf,
    _janitor: Child,
}

impl<'a> Supervisor<'a> {
    /// Fails if PostgreSQL refuses a setting.
    pub async fn new(args: &'a Args, installation: &'a Installation) -> Result<Supervisor<'a>> {
        let (_directory, sockets) = installation.private_directory("socket")?;
        let (data, file) =
            (_directory.path().join("data"), _directory.path().join("tidewell.conf"));
        fs::create_dir(&data)?;
        fs::write(&file, configuration(&data))?;
        fs::set_permissions(&file, fs::Permissions::from_mode(0o644))?;
        let _janitor = start_janitor(_directory.path()).context("cannot run sh")?;
        let supervisor = Supervisor {
            args,
            installation,
            _directory,
            data,
            sockets,
            configuration: file,
            _janitor,
        };
        output_of(supervisor.postgres(&[]).args(["-C", "port"])).await?;
        Ok(supervisor)
    }

    /// Runs until PostgreSQL has stopped and everything is durable. The `label` is stored once
    /// PostgreSQL has started.
    pub async fn run(
        &self,
        files: &FileSystem,
        lineage: Lineage,
        label: Option<Label>,
    ) -> Result<()> {
        self.wait_for_address().await?;
        let shutdown = shutdown_token()?;
        lineage.isolate(files).await?;
        let mut settings = Vec::new();
        if lineage == Lineage::Past {
            settings.push("default_transaction_read_only=on");
        }
        if lineage.needs_timeline(files).await? && self.has_timelines(files).await? {
            files.append_to_file("recovery.signal", b"").await?;
            settings.extend(NEW_TIMELINE);
        }
        loop {
            let mount = self.mount(files)?;
            let mut postmaster = self.spawn(&settings)?;
            let mut was_ready = false;
            let announce = async |pid| {
                self.announce(files, pid, label.as_ref()).await?;
                was_ready = true;
                Ok(())
            };
            let status = watch(&mut postmaster, files, &shutdown, announce).await;
            kill_orphans(&self.data);
            drop(mount);
            let status = status?;
            if status.success() {
                let lsn = files.release().await?;
                tracing::info!("{} has stopped at position {lsn}", self.args.tenant);
                return Ok(());
            }
            files.save().await?;
            // Only a postmaster that ended by itself has waited for its children.
            let may_restart = was_ready && status.code().is_some() && !shutdown.is_cancelled();
            ensure!(may_restart, "PostgreSQL has failed ({status}), and its log says why");
            tracing::warn!("PostgreSQL has crashed, and starts again on a new mount");
        }
    }

    fn mount(&self, files: &FileSystem) -> Result<Mount> {
        Ok(files.mount(&self.data, self.installation.owner)?)
    }

    /// With `wal_level=minimal`, nobody can follow the WAL, and PostgreSQL begins no timeline.
    async fn has_timelines(&self, files: &FileSystem) -> Result<bool> {
        let _mount = self.mount(files)?;
        let mut command = self.installation.command("pg_controldata");
        let control = output_of(command.env("LC_ALL", "C").arg(&self.data)).await?;
        Ok(!control.lines().any(|line| line.starts_with("wal_level") && line.ends_with("minimal")))
    }

    fn port(&self) -> u16 {
        self.args.listen.map_or(DEFAULT_PORT, |address| address.port())
    }

    /// The primary that has just been fenced may still be listening there.
    async fn wait_for_address(&self) -> Result<()> {
        let Some(address) = self.args.listen else { return Ok(()) };
        let is_in_use = |why: &io::Error| why.kind() == io::ErrorKind::AddrInUse;
        let bound = acquire_when_released(|| TcpListener::bind(address), is_in_use).await;
        bound.map(drop).with_context(|| format!("cannot listen at {address}"))
    }

    fn postgres(&self, settings: &[&str]) -> Command {
        let host = self.args.listen.map(|address| address.ip().to_string()).unwrap_or_default();
        let places = [
            format!("config_file={}", self.configuration.display()),
            format!("data_directory={}", self.data.display()),
            format!("unix_socket_directories=\"{}\"", self.sockets.display()),
            format!("listen_addresses={host}"),
            format!("port={}", self.port()),
        ];
        let given = self.args.settings.iter().map(|setting| &setting.0);
        let all = settings.iter().copied().chain(given.chain(&places).map(String::as_str));
        let mut command = self.installation.command("postgres");
        command.arg("-D").arg(&self.data).args(all.chain(REQUIRED).flat_map(|it| ["-c", it]));
        command
    }

    /// This must be called on the main thread, whose end is what the kernel signals.
    fn spawn(&self, settings: &[&str]) -> Result<Child> {
        let mut command = self.postgres(settings);
        #[allow(unsafe_code, reason = "only the child can ask to end with its parent")]
        // SAFETY: Between the fork and the exec, this makes one system call and allocates nothing.
        unsafe {
            command.pre_exec(|| Ok(set_parent_process_death_signal(Some(STOP_AT_ONCE))?));
        }
        command.stdout(io::stderr()).spawn().context("cannot start PostgreSQL")
    }

    /// Waits until the postmaster takes connections, and prints how to reach it.
    async fn announce(&self, files: &FileSystem, pid: Pid, label: Option<&Label>) -> Result<()> {
        let is_ready = |file: Vec<u8>| {
            file.starts_with(format!("{pid}\n").as_bytes()) && file.ends_with(b"\nready   \n")
        };
        while !files.read_file("postmaster.pid").await?.is_some_and(is_ready) {
            sleep(START_POLL).await;
        }
        if let Some(label) = label.filter(|&label| files.label().as_ref() != Some(label)) {
            files.set_label(label.clone()).await?;
        }
        let escape = |byte: &u8| match byte {
            b'/' | b'-' | b'.' | b'_' => char::from(*byte).to_string(),
            _ if byte.is_ascii_alphanumeric() => char::from(*byte).to_string(),
            _ => format!("%{byte:02X}"),
        };
        let host =
            String::from_iter(self.sockets.as_os_str().as_encoded_bytes().iter().map(escape));
        let url = format!("postgresql://postgres@:{}/postgres?host={host}", self.port());
        tracing::info!("the data directory of {} is {}", self.args.tenant, self.data.display());
        let answer =
            serde_json::json!({"url": url, "data_directory": self.data, "pid": pid.as_raw_pid()});
        // A service goes on even if nobody listens.
        _ = self.args.connect.format.print(&answer, format_args!("ready {url}"));
        Ok(())
    }
}

/// Returns only once the postmaster has ended, whatever the reason.
async fn watch(
    postmaster: &mut Child,
    files: &FileSystem,
    shutdown: &CancellationToken,
    announce: impl AsyncFnOnce(Pid) -> Result<()>,
) -> Result<ExitStatus> {
    let pid = postmaster.id().and_then(|id| Pid::from_raw(id as i32)).context("no process id")?;
    let stop_when_asked = async {
        shutdown.cancelled().await;
        _ = kill_process(pid, STOP_CLEANLY);
        std::future::pending().await
    };
    let fail = async {
        announce(pid).await?;
        bail!(files.failure().await)
    };
    let failure: Result<ExitStatus> = tokio::select! {
        biased;
        failure = fail => failure,
        status = postmaster.wait() => return Ok(status?),
        failure = watchdog::guard(pid, files) => failure,
        never = stop_when_asked => never,
    };
    _ = kill_process(pid, STOP_AT_ONCE);
    // A watchdog that has been killed may have left it suspended.
    _ = kill_process(pid, Signal::CONT);
    postmaster.wait().await?;
    failure
}

/// Starts a process that removes the mount and the directory when its input ends, even if this process
/// is killed. FUSE's own `auto_unmount` leaves the mount if it looks while the connection is closing.
fn start_janitor(directory: &Path) -> io::Result<Child> {
    // PostgreSQL removes its socket meanwhile, which would stop an `rm` without `-f`.
    let script = r#"read -r _; fusermount3 -uz "$1/data"; rmdir "$1/data" && rm -rf "$1""#;
    let mut sh = Command::new("sh");
    sh.args(["-c", script, "tidewell-janitor"]).arg(directory).process_group(0);
    sh.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
}

/// The children of a postmaster that was killed can wait for each other's locks for ever. Each has a
/// process group of its own, but all of them work in the data directory.
fn kill_orphans(data: &Path) {
    for process in fs::read_dir("/proc").into_iter().flatten().flatten() {
        let pid = process.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        if let Some(pid) = pid
            && fs::read_link(process.path().join("cwd")).is_ok_and(|cwd| cwd == data)
            && fs::read(process.path().join("comm")).is_ok_and(|name| name == b"postgres\n")
        {
            _ = kill_process(pid, Signal::KILL);
        }
    }
}
