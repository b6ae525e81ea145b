//! The cluster's processes under events that may overlap, and what they have used in all.
//!
//! A server runs when no kill or wipe holds it down, and moves when no pause holds it still. A
//! process that is gone for any other reason has crashed.

use std::collections::{BTreeMap, BTreeSet};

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
    /// The last reading of each process that each node has had, by its id.
    meters: Mutex<BTreeMap<(Node, u32), Usage>>,
    killed_controllers: Mutex<BTreeSet<Node>>,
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
        let (meters, killed_controllers) = Default::default();
        Servers { cluster, holds, peaks, throttles, meters, killed_controllers }
    }

    /// Kills a server, which stays down until [`Servers::release`].
    pub(super) async fn kill(&self, server: usize) {
        let mut holds = self.holds[server].lock().await;
        holds.down += 1;
        self.usage();
        self.observe_memory(server);
        self.cluster.kill(node(server)).await;
    }

    /// Asks a server to stop, and returns once its next run is ready.
    pub(super) async fn restart(&self, server: usize) -> Result<(), Error> {
        self.holds[server].lock().await.down += 1;
        self.usage();
        self.observe_memory(server);
        self.cluster.stop(node(server)).await;
        self.release(server).await?;
        Ok(self.cluster.wait_ready(node(server)).await?)
    }

    /// The controller that leads now.
    pub(super) async fn leader(&self) -> Option<Node> {
        for node in Vec::from_iter(self.cluster.nodes().filter(|node| node.is_controller())) {
            let metrics = self.cluster.get(node, "/metrics").await.unwrap_or_default();
            if metrics.lines().any(|line| line == "tidewell_controller_leader 1") {
                return Some(node);
            }
        }
        None
    }

    /// It stays down for the rest of the run.
    pub(super) async fn kill_controller(&self, controller: Node) {
        self.killed_controllers.lock().insert(controller);
        self.cluster.kill(controller).await;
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
                && !self.killed_controllers.lock().contains(&node)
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
        self.usage_of(|node| matches!(node, Node::Server(_)))
    }

    pub(super) fn usage_of(&self, is_meant: fn(Node) -> bool) -> Usage {
        let (mut meters, mut total) = (self.meters.lock(), Usage::default());
        for node in self.cluster.nodes().filter(|&node| is_meant(node)) {
            let pid = self.cluster.pid(node);
            meters.extend(pid.and_then(|pid| Some(((node, pid), Usage::of(pid)?))));
        }
        for (_, usage) in meters.iter().filter(|((node, _), _)| is_meant(*node)) {
            total.cpu_s += usage.cpu_s;
            total.read_bytes += usage.read_bytes;
            total.write_bytes += usage.write_bytes;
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
