//! One run of one child process.
//!
//! A thread of its own starts the child and lives exactly as long, because the kernel kills the
//! child when the *thread* that started it ends. The child is reaped only when its [`Process`] is
//! dropped, so until then its pid names no other process and any signal is safe to send.

use std::io::{self, BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::mpsc;
use std::thread;

use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::sync::watch;

use crate::small_pages::with_usual_pages;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Stage {
    Starting,
    Listening,
    Ended { how: String },
}

pub(crate) struct Process {
    child: Child,
    stage: watch::Receiver<Stage>,
    keeper: Option<thread::JoinHandle<()>>,
}

impl Process {
    /// Starts `command` on `cpus`, in a process group of its own: an interrupt at the terminal
    /// reaches only the parent, which stops its children in order.
    pub(crate) fn spawn(mut command: Command, cpus: Vec<usize>) -> io::Result<Process> {
        command.stdin(Stdio::null()).stdout(Stdio::piped()).process_group(0);
        let (report_stage, stage) = watch::channel(Stage::Starting);
        let (report_child, child) = mpsc::sync_channel(1);
        let keeper = thread::Builder::new().name("keeper".into()).spawn(move || {
            match confine_thread(&cpus).and_then(|()| with_usual_pages(|| command.spawn())) {
                Ok(mut child) => {
                    let (pid, output) = (Pid::from_child(&child), child.stdout.take());
                    _ = report_child.send(Ok(child));
                    follow(pid, output, &report_stage);
                }
                Err(why) => _ = report_child.send(Err(why)),
            }
        })?;
        let child = child.recv().map_err(io::Error::other)??;
        Ok(Process { child, stage, keeper: Some(keeper) })
    }

    pub(crate) fn pid(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn is_running(&self) -> bool {
        !matches!(*self.stage.borrow(), Stage::Ended { .. })
    }

    /// Waits for the `ready` line. False if the child ended instead.
    pub(crate) async fn listening(&self) -> bool {
        let mut stage = self.stage.clone();
        let stage = stage.wait_for(|stage| *stage != Stage::Starting).await;
        stage.is_ok_and(|stage| *stage == Stage::Listening)
    }

    /// Waits until the child has ended and let go of its files and ports, and says how it ended.
    pub(crate) async fn ended(&self) -> String {
        let mut stage = self.stage.clone();
        while stage.changed().await.is_ok() {}
        match &*stage.borrow() {
            Stage::Ended { how } => how.clone(),
            Stage::Starting | Stage::Listening => "its keeper failed".into(),
        }
    }

    pub(crate) fn signal(&self, signal: Signal) {
        // This cannot fail for a child that is not reaped yet.
        _ = kill_process(Pid::from_child(&self.child), signal);
    }

    /// Freezes the child, and blocks until every one of its threads has stopped.
    pub(crate) fn pause(&self) {
        self.signal(Signal::STOP);
        let either = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        _ = retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.child)), either));
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        if let Some(keeper) = self.keeper.take() {
            _ = keeper.join();
        }
        _ = self.child.wait();
    }
}

/// Confines the calling thread, and so the processes that it starts.
fn confine_thread(cpus: &[usize]) -> io::Result<()> {
    if cpus.is_empty() {
        return Ok(());
    }
    let mut set = CpuSet::new();
    cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
    Ok(sched_setaffinity(None, &set)?)
}

fn follow(pid: Pid, output: Option<ChildStdout>, stage: &watch::Sender<Stage>) {
    let lines = output.into_iter().flat_map(|output| BufReader::new(output).split(b'\n'));
    for line in lines.map_while(Result::ok) {
        if line.starts_with(b"ready ") {
            stage.send_replace(Stage::Listening);
        }
    }
    let ended = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    let status = retry_on_intr(|| waitid(WaitId::Pid(pid), ended)).ok().flatten();
    let how = match status.map(|status| (status.exit_status(), status.terminating_signal())) {
        Some((Some(code), _)) => format!("exit status {code}"),
        Some((_, Some(signal))) => format!("signal {signal}"),
        _ => "unknown status".into(),
    };
    stage.send_replace(Stage::Ended { how });
}
