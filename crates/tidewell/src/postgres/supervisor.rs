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

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tempfile::TempDir;
use tidewell_net::acquire_when_released;
use tidewell_postgres::{DATA_DIRECTORY, FileSystem, Mount};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::installation::{Installation, command_without_keys};
use super::lineage::{Lineage, is_standby};
use super::repair::repair;
use super::settings::{REQUIRED, configuration};
use super::signals::Signals;
use super::subscriptions::{QUARANTINE_ENVIRONMENT, QUARANTINE_SETTING, is_quarantined};
use super::{Args, watchdog};

/// How often the start's progress is looked up, which needs only this process's memory.
const START_POLL: Duration = Duration::from_millis(2);
/// Without `--listen`, this only names the socket.
const DEFAULT_PORT: u16 = 5432;
/// What PostgreSQL calls a fast and an immediate shutdown.
const STOP_CLEANLY: Signal = Signal::INT;
const STOP_AT_ONCE: Signal = Signal::QUIT;
/// A postmaster exits alike after a backend's crash, which a restart mends, and after WAL that a
/// standby cannot replay, which none does. So a standby may fail only so often, soon after a start.
const MOST_FAILED_REPLAYS: u32 = 3;
const BRIEF_RUN: Duration = Duration::from_secs(10);
/// The directory of the socket, beside the mount.
pub const SOCKETS: &str = "socket";

pub struct Supervisor<'a> {
    pub args: &'a Args,
    pub installation: &'a Installation,
    /// Holds the paths below. A `Mount` that has been dropped refuses to have files removed.
    _directory: TempDir,
    mount_point: PathBuf,
    pub data: PathBuf,
    sockets: PathBuf,
    configuration: PathBuf,
    _janitor: Child,
}

impl<'a> Supervisor<'a> {
    pub fn new(args: &'a Args, installation: &'a Installation) -> Result<Supervisor<'a>> {
        let (_directory, sockets) = installation.private_directory(SOCKETS)?;
        let (mount_point, file) =
            (_directory.path().join("mount"), _directory.path().join("tidewell.conf"));
        let data = mount_point.join(DATA_DIRECTORY);
        fs::create_dir(&mount_point)?;
        fs::write(&file, configuration(&data, &args.settings)?)?;
        fs::set_permissions(&file, fs::Permissions::from_mode(0o644))?;
        let _janitor = start_janitor(_directory.path()).context("cannot run sh")?;
        Ok(Supervisor {
            args,
            installation,
            _directory,
            mount_point,
            data,
            sockets,
            configuration: file,
            _janitor,
        })
    }

    /// Runs until PostgreSQL has stopped and everything is durable.
    pub async fn run(&self, files: &FileSystem, lineage: Lineage, signals: &Signals) -> Result<()> {
        self.wait_for_address().await?;
        let mut failed_replays = 0;
        loop {
            let mut settings = lineage.before_each_start(files).await?;
            let mut environment = Vec::new();
            if is_quarantined(files).await? {
                settings.push(QUARANTINE_SETTING);
                environment.extend(QUARANTINE_ENVIRONMENT);
            }
            repair(self, files).await?;
            let is_replaying = is_standby(files).await?;
            let _stop_is_ours = signals.defer_stop().await;
            let mount = self.mount(files)?;
            let mut postmaster =
                spawn(self.postgres(&[], &settings).envs(environment).stdout(io::stderr()))?;
            let mut ready_at = None;
            let announce = async |pid| {
                self.announce(files, pid, lineage.url_options()).await?;
                ready_at = Some(Instant::now());
                Ok(())
            };
            let status = watch(&mut postmaster, files, signals, announce).await;
            kill_orphans(&self.data);
            drop(mount);
            let status = status?;
            if status.success() {
                let lsn = files.release().await?;
                tracing::info!("{} has stopped at position {lsn}", self.args.tenant);
                return Ok(());
            }
            files.save().await?;
            let was_brief = ready_at.is_some_and(|at| at.elapsed() < BRIEF_RUN);
            let is_replaying = is_replaying && is_standby(files).await?;
            failed_replays = if is_replaying && was_brief { failed_replays + 1 } else { 0 };
            // Only a postmaster that ended by itself has waited for its children.
            let may_restart = ready_at.is_some()
                && status.code().is_some()
                && !signals.shutdown.is_cancelled()
                && failed_replays < MOST_FAILED_REPLAYS;
            ensure!(may_restart, "PostgreSQL has failed ({status}), and its log says why");
            tracing::warn!("PostgreSQL has crashed, and starts again on a new mount");
        }
    }

    pub fn mount(&self, files: &FileSystem) -> Result<Mount> {
        Ok(files.mount(&self.mount_point, self.installation.owner)?)
    }

    fn port(&self) -> u16 {
        self.args.listen.map_or(DEFAULT_PORT, |address| address.port())
    }

    /// The primary that has just been fenced may still be listening there.
    pub async fn wait_for_address(&self) -> Result<()> {
        let Some(address) = self.args.listen else { return Ok(()) };
        let is_in_use = |why: &io::Error| why.kind() == io::ErrorKind::AddrInUse;
        let bound = acquire_when_released(|| TcpListener::bind(address), is_in_use).await;
        bound.map(drop).with_context(|| format!("cannot listen at {address}"))
    }

    /// PostgreSQL with these flags. The `settings` override all others.
    pub fn postgres(&self, flags: &[&str], settings: &[&str]) -> Command {
        let host = self.args.listen.map(|address| address.ip().to_string()).unwrap_or_default();
        let places = [
            format!("config_file={}", self.configuration.display()),
            format!("data_directory={}", self.data.display()),
            format!("unix_socket_directories=\"{}\"", self.sockets.display()),
            format!("listen_addresses={host}"),
            format!("port={}", self.port()),
        ];
        let given = self.args.settings.iter().map(|it| format!("{}={}", it.name, it.value));
        let fixed = REQUIRED.iter().chain(settings).map(|setting| setting.to_string());
        let mut command = self.installation.command("postgres");
        command.args(flags).arg("-D").arg(&self.data);
        command.args(given.chain(places).chain(fixed).flat_map(|it| ["-c".into(), it]));
        command
    }

    /// Waits until the postmaster takes connections, and prints how to reach it.
    async fn announce(&self, files: &FileSystem, pid: Pid, options: &str) -> Result<()> {
        // The second is as far as a standby gets with `hot_standby=off`.
        let is_ready = |file: Vec<u8>| {
            file.starts_with(format!("{pid}\n").as_bytes())
                && (file.ends_with(b"\nready   \n") || file.ends_with(b"\nstandby \n"))
        };
        while !files.read_file("postmaster.pid").await?.is_some_and(is_ready) {
            sleep(START_POLL).await;
        }
        let escape = |byte: &u8| match byte {
            b'/' | b'-' | b'.' | b'_' => char::from(*byte).to_string(),
            _ if byte.is_ascii_alphanumeric() => char::from(*byte).to_string(),
            _ => format!("%{byte:02X}"),
        };
        let host =
            String::from_iter(self.sockets.as_os_str().as_encoded_bytes().iter().map(escape));
        let url = format!("postgresql://postgres@:{}/postgres?{options}host={host}", self.port());
        tracing::info!("the data directory of {} is {}", self.args.tenant, self.data.display());
        let answer =
            serde_json::json!({"url": url, "data_directory": self.data, "pid": pid.as_raw_pid()});
        // A service goes on even if nobody listens.
        _ = self.args.connect.format.print(&answer, format_args!("ready {url}"));
        Ok(())
    }
}

/// This must be called on the main thread, whose end is what the kernel signals.
pub fn spawn(postgres: &mut Command) -> Result<Child> {
    #[allow(unsafe_code, reason = "only the child can ask to end with its parent")]
    // SAFETY: Between the fork and the exec, this makes one system call and allocates nothing.
    unsafe {
        postgres.pre_exec(|| Ok(set_parent_process_death_signal(Some(STOP_AT_ONCE))?));
    }
    postgres.spawn().context("cannot start PostgreSQL")
}

/// Returns only once the postmaster has ended, whatever the reason.
async fn watch(
    postmaster: &mut Child,
    files: &FileSystem,
    signals: &Signals,
    announce: impl AsyncFnOnce(Pid) -> Result<()>,
) -> Result<ExitStatus> {
    let pid = postmaster.id().and_then(|id| Pid::from_raw(id as i32)).context("no process id")?;
    let stop_when_asked = async {
        signals.shutdown.cancelled().await;
        _ = kill_process(pid, STOP_CLEANLY);
        std::future::pending().await
    };
    let fail = async {
        announce(pid).await?;
        // Any earlier, the signal could meet a postmaster that does not handle it yet.
        loop {
            signals.reload().await;
            _ = kill_process(pid, Signal::HUP);
        }
    };
    let failure: Result<ExitStatus> = tokio::select! {
        biased;
        failure = files.failure() => Err(failure.into()),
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
    let script = r#"read -r _; fusermount3 -uz "$1/mount"; rmdir "$1/mount" && rm -rf "$1""#;
    let mut sh = command_without_keys("sh");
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
