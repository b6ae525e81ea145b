//! Slows a server's disk, as `disk_iops` and `disk_mb_s` ask, without telling the server.
//!
//! The kernel does the throttling, through the `blkio` controller of cgroup version 1. The server's
//! cgroup is a child of the tool's own, so whatever limits the tool still limits the server.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::scratch::Scratch;
use crate::Error;
use crate::observe::whole_device;
use crate::workload::{Cluster, MB};

const BLKIO_ROOT: &str = "/sys/fs/cgroup/blkio";

/// A cgroup whose processes share one slow disk. It is removed however this process ends.
#[derive(Debug)]
pub struct DiskThrottle(Scratch);

impl DiskThrottle {
    /// One throttle for each server, on the device that holds `data`. There are none if the
    /// workload sets no limit.
    pub fn for_servers(cluster: &Cluster, data: &Path) -> Result<Vec<DiskThrottle>, Error> {
        let mut limits = vec![("iops", cluster.disk_iops), ("bps", cluster.disk_mb_s * MB)];
        limits.retain(|&(_, limit)| limit > 0.0);
        if limits.is_empty() {
            return Ok(Vec::new());
        }
        let refused = Error::NoThrottle;
        let device = whole_device(data)
            .ok_or_else(|| refused(format!("{} is not on a block device", data.display())))?;
        let parent = own_cgroup().ok_or_else(|| refused("there is no such controller".into()))?;
        let create = |_| {
            let cgroup = Scratch::within(&parent)?;
            for (unit, limit) in &limits {
                for direction in ["read", "write"] {
                    let path =
                        cgroup.path().join(format!("blkio.throttle.{direction}_{unit}_device"));
                    let rule = format!("{device} {}", limit.ceil());
                    fs::write(&path, rule).map_err(Error::file(&path))?;
                }
            }
            Ok(DiskThrottle(cgroup))
        };
        let throttles: Result<_, Error> = (0..cluster.servers).map(create).collect();
        throttles.map_err(|why| refused(why.to_string()))
    }

    /// Moves a process, with all its threads, under the throttle.
    pub fn apply_to(&self, pid: u32) -> io::Result<()> {
        fs::write(self.0.path().join("cgroup.procs"), pid.to_string())
    }
}

fn own_cgroup() -> Option<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup").ok()?;
    let (_, path) = memberships.lines().find_map(|line| line.split_once(":blkio:/"))?;
    Some(Path::new(BLKIO_ROOT).join(path))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn a_limit_that_cannot_be_enforced_is_refused_and_not_ignored() {
        let throttles = |workload| {
            let cluster = Workload::parse(workload).unwrap().cluster;
            DiskThrottle::for_servers(&cluster, Path::new("/proc"))
        };
        let limited = throttles(include_str!("../../../../bench/workloads/slow-disk.toml"));
        assert!(matches!(limited, Err(Error::NoThrottle(_))), "{limited:?}");
        let unlimited = throttles(include_str!("../../../../bench/workloads/disk.toml"));
        assert!(unlimited.unwrap().is_empty());
    }
}
