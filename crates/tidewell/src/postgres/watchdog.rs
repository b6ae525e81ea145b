//! Keeps PostgreSQL from answering while its primary has no lease.
//!
//! PostgreSQL answers from its own memory, so only a signal can stop it. A process of its own sends
//! that, since the command may itself be suspended. The command passes it each renewal through a pipe.
//! When the lease lapses, the watchdog suspends PostgreSQL's processes, which keeps their connections,
//! and the next renewal resumes them. When the pipe is closed, it ends them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::SigSet;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tidewell_postgres::{Expiry, FileSystem, LEASE};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

/// The name under which this program is the watchdog. Its one argument is the postmaster's id.
pub const NAME: &str = "tidewell-watchdog";

const AT_ONCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 0 };

/// Starts the watchdog, and passes it the renewals. This ends only if the watchdog fails. Dropping it
/// stops PostgreSQL at once.
pub async fn guard<T>(postmaster: Pid, files: &FileSystem) -> Result<T> {
    let Some(mut lease) = files.lease() else { return std::future::pending().await };
    let mut command = Command::new("/proc/self/exe");
    command.arg0(NAME).arg(postmaster.to_string()).env_clear().current_dir("/").process_group(0);
    let started = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
    let mut watchdog = started.context("cannot start the watchdog")?;
    let mut pipe = watchdog.stdin.take().context("the watchdog has no input")?;
    let feed = async {
        loop {
            let Expiry { boot, wall } = *lease.borrow_and_update();
            // A watchdog that has gone is reported below, with its status.
            _ = pipe
                .write_all(&[boot, wall].map(|end| end.as_nanos().to_ne_bytes()).concat())
                .await;
            // The renewals end only when the file system fails, which the supervisor reports.
            let mut renewal = async || {
                if lease.changed().await.is_err() {
                    std::future::pending().await
                }
            };
            if timeout(LEASE, renewal()).await.is_err() {
                tracing::warn!("the lease has lapsed, and PostgreSQL is suspended");
                renewal().await;
                tracing::info!("the lease has been renewed, and PostgreSQL goes on");
            }
        }
    };
    tokio::select! {
        status = watchdog.wait() => bail!("the watchdog of the lease has ended ({})", status?),
        never = feed => never,
    }
}

/// The watchdog's process.
pub fn run() -> Result<()> {
    // A service manager may signal every process, and only the command should act on that.
    SigSet::all().thread_block()?;
    let id = std::env::args().nth(1).and_then(|id| Pid::from_raw(id.parse().ok()?));
    let postmaster = id.context("give the postmaster's process id")?;
    let pidfd = match pidfd_open(postmaster, PidfdFlags::empty()) {
        Err(Errno::SRCH) => None,
        opened => Some(opened?),
    };
    let mut postgres = Postgres { postmaster, pidfd, suspended: Vec::new() };
    let outcome = follow_lease(&mut postgres);
    postgres.end();
    outcome
}

/// Returns when the command has closed the pipe.
fn follow_lease(postgres: &mut Postgres) -> Result<()> {
    let mut pipe = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let timer = |clock| timerfd_create(clock, TimerfdFlags::CLOEXEC);
    let timers = [timer(TimerfdClockId::Boottime)?, timer(TimerfdClockId::Realtime)?];
    // There is no lease until the first renewal has been read.
    let mut ends = [Duration::ZERO; 2];
    loop {
        if is_ready(&[&pipe], Some(&AT_ONCE))? {
            for end in &mut ends {
                let mut nanos = [0; size_of::<u128>()];
                if pipe.read_exact(&mut nanos).is_err() {
                    return Ok(());
                }
                *end = Duration::from_nanos(u128::from_ne_bytes(nanos).try_into()?);
            }
            continue;
        }
        if (Expiry { boot: ends[0], wall: ends[1] }).has_passed() {
            postgres.suspend();
            is_ready(&[&pipe], None)?;
        } else {
            postgres.resume();
            for (timer, end) in timers.iter().zip(ends) {
                let setting = Itimerspec { it_interval: AT_ONCE, it_value: end.try_into()? };
                timerfd_settime(timer, TimerfdTimerFlags::ABSTIME, &setting)?;
            }
            is_ready(&[&pipe, &timers[0], &timers[1]], None)?;
        }
    }
}

/// Whether any of them can be read within the timeout.
fn is_ready(files: &[&dyn AsFd], timeout: Option<&Timespec>) -> io::Result<bool> {
    let polled = files.iter().map(|file| PollFd::from_borrowed_fd(file.as_fd(), PollFlags::IN));
    let mut polled = Vec::from_iter(polled);
    Ok(retry_on_intr(|| poll(&mut polled, timeout))? > 0)
}

/// The postmaster and its descendants, each of which has a process group of its own.
struct Postgres {
    postmaster: Pid,
    /// It is readable once the postmaster has ended, after which its id may be another process's.
    pidfd: Option<OwnedFd>,
    /// Parents come before their children.
    suspended: Vec<Pid>,
}

impl Postgres {
    fn suspend(&mut self) {
        let has_ended = |pidfd: &OwnedFd| is_ready(&[pidfd], Some(&AT_ONCE)).unwrap_or(false);
        if !self.suspended.is_empty() || self.pidfd.as_ref().is_none_or(has_ended) {
            return;
        }
        // A process that has been signalled forks no more, so the search ends.
        let mut found = vec![self.postmaster];
        while !found.is_empty() {
            found.iter().for_each(|&pid| _ = kill_process(pid, Signal::STOP));
            self.suspended.append(&mut found);
            let is_new = |&(pid, parent): &(Pid, Pid)| {
                self.suspended.contains(&parent) && !self.suspended.contains(&pid)
            };
            found.extend(processes().filter(is_new).map(|(pid, _)| pid));
        }
    }

    /// Children come first, since their ids stay theirs only while their parent is suspended.
    fn resume(&mut self) {
        self.suspended.drain(..).rev().for_each(|pid| _ = kill_process(pid, Signal::CONT));
    }

    /// Makes an immediate shutdown. Each process has that signal before it runs again.
    fn end(&mut self) {
        self.suspend();
        self.suspended.iter().for_each(|&pid| _ = kill_process(pid, Signal::QUIT));
        self.resume();
    }
}

/// Each process, with its parent.
fn processes() -> impl Iterator<Item = (Pid, Pid)> {
    let pid = |text: &str| Pid::from_raw(text.trim().parse().ok()?);
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(move |process| {
        let id = pid(process.file_name().to_str()?)?;
        let status = fs::read(process.path().join("status")).ok()?;
        let status = String::from_utf8_lossy(&status);
        Some((id, pid(status.lines().find_map(|line| line.strip_prefix("PPid:"))?)?))
    })
}
