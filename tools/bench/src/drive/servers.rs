//! The cluster's processes under events that may overlap, and what they have used in all.
//!
//! A server runs when no kill or wipe holds it down, and moves when no pause holds it still. A
//! process that is gone for any other reason has crashed.

use parking_lot::Mutex;
use tidewell_local::{Cluster, LaunchError, Node};

use crate::Error;
use crate::machine::DiskThrottle;
use crate::observe::{ResidentPeak, Usage};

/// How much of a crashed process's log is reported.
const LAST_LINES: usize = 20;

pub struct Servers {
    pub cluster: Cluster,
    /// Locked while a server is signalled, erased or started.
    holds: Vec<tokio::sync::Mutex<Holds>>,
    /// For each server, the last reading of each process that it has had.
    meters: Mutex<Vec<Vec<(u32, Usage)>>>,
    peaks: Vec<Mutex<ResidentPeak>>,
    /// One for each server, or none. They are dropped after `cluster`, whose processes are in them.
    throttles: Vec<DiskThrottle>,
}

#[derive(Default)]
struct Holds {
    down: usize,
    still: usize,
}

pub(super) fn node(server: usize) -> Node {
    Node::Server(server as u32)
}

impl Servers {
    pub(super) fn new(cluster: Cluster, count: usize, throttles: Vec<DiskThrottle>) -> Servers {
        let holds = (0..count).map(|_| Default::default()).collect();
        let peaks = (0..count).map(|_| Default::default()).collect();
        Servers { cluster, holds, peaks, throttles, meters: Mutex::new(vec![Vec::new(); count]) }
    }

    /// Kills a server, which stays down until [`Servers::release`].
    pub(super) async fn kill(&self, server: usize) {
        let mut holds = self.holds[server].lock().await;
        holds.down += 1;
        self.usage();
        self.observe_memory(server);
        self.cluster.kill(node(server)).await;
    }

    pub(super) async fn release(&self, server: usize) -> Result<(), Error> {
        let mut holds = self.holds[server].lock().await;
        holds.down -= 1;
        if holds.down == 0 {
            self.cluster.start(node(server)).await?;
            self.throttle_disk(server)?;
        }
        if holds.down == 0 && holds.still > 0 {
            self.cluster.pause(node(server)).await?;
        }
        Ok(())
    }

    /// Limits the speed of the disk for a server's present process, if the workload asks for that.
    pub(super) fn throttle_disk(&self, server: usize) -> Result<(), Error> {
        let Some((throttle, pid)) = self.throttles.get(server).zip(self.cluster.pid(node(server)))
        else {
            return Ok(());
        };
        throttle.apply_to(pid).map_err(|why| Error::NoThrottle(why.to_string()))
    }

    /// Freezes a server until [`Servers::resume`].
    pub(super) async fn pause(&self, server: usize) -> Result<(), LaunchError> {
        let mut holds = self.holds[server].lock().await;
        holds.still += 1;
        if holds.down == 0 { self.cluster.pause(node(server)).await } else { Ok(()) }
    }

    pub(super) async fn resume(&self, server: usize) -> Result<(), LaunchError> {
        let mut holds = self.holds[server].lock().await;
        holds.still -= 1;
        if holds.down + holds.still == 0 { self.cluster.resume(node(server)) } else { Ok(()) }
    }

    /// For each process that has ended by itself, how it ended and the end of its log.
    pub async fn crashes(&self) -> Vec<(String, String)> {
        let mut crashes = Vec::new();
        for node in self.cluster.nodes().collect::<Vec<_>>() {
            let holds = match node {
                Node::Server(server) => Some(self.holds[server as usize].lock().await),
                Node::Emulator | Node::Controller | Node::OtherController(_) => None,
            };
            if holds.as_ref().is_none_or(|holds| holds.down == 0)
                && self.cluster.pid(node).is_none()
            {
                let log = std::fs::read_to_string(self.cluster.log_of(node)).unwrap_or_default();
                let how = self.cluster.ended(node).await;
                crashes.push((format!("{node} ended by itself ({how})"), last_words(&log)));
            }
        }
        crashes
    }

    fn observe_memory(&self, server: usize) {
        if let Some(pid) = self.cluster.pid(node(server)) {
            self.peaks[server].lock().observe(pid);
        }
    }

    /// The most memory that a process of the server is known to have had since the last call.
    pub(super) fn take_resident_peak(&self, server: usize) -> u64 {
        self.observe_memory(server);
        self.peaks[server].lock().take()
    }

    /// The most memory that any server has had so far. Later peaks will leave this time out.
    pub(super) fn reset_resident_peaks(&self) -> u64 {
        let peaks = (0..self.peaks.len()).map(|server| {
            let peak = self.take_resident_peak(server);
            if let Some(pid) = self.cluster.pid(node(server)) {
                self.peaks[server].lock().reset(pid);
            }
            peak
        });
        peaks.max().unwrap_or(0)
    }

    /// What every process of every server has used so far.
    pub(super) fn usage(&self) -> Usage {
        let mut total = Usage::default();
        for (server, processes) in self.meters.lock().iter_mut().enumerate() {
            let pid = self.cluster.pid(node(server));
            if let Some((pid, usage)) = pid.zip(pid.and_then(Usage::of)) {
                processes.pop_if(|(last, _)| *last == pid);
                processes.push((pid, usage));
            }
            for (_, usage) in processes {
                total.cpu_s += usage.cpu_s;
                total.read_bytes += usage.read_bytes;
                total.write_bytes += usage.write_bytes;
            }
        }
        total
    }
}

/// The first panic in `log`, which a backtrace or other threads' lines may follow, or else its end.
fn last_words(log: &str) -> String {
    let lines = Vec::from_iter(log.lines());
    let panic = lines.iter().position(|line| line.contains("panicked at"));
    let first = panic.unwrap_or(lines.len().saturating_sub(LAST_LINES));
    lines[first..].iter().take(LAST_LINES).flat_map(|line| ["\n    ", line]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_reported_with_its_message_however_much_follows_it() {
        let rest = "a frame\n".repeat(100);
        let words = last_words(&format!("ready\nthread 'a' panicked at b.rs:1:\noverflow\n{rest}"));
        assert!(words.starts_with("\n    thread 'a' panicked at b.rs:1:\n    overflow\n"));
        assert!(last_words(&format!("{rest}the end\n")).ends_with("a frame\n    the end"));
    }
}
