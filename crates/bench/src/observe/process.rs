//! What the kernel says that a process has used.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::files::Footprint;

/// Running totals of one process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub read_bytes: u64,
    pub write_bytes: u64,
}

impl Usage {
    /// `None` once the process is gone.
    pub fn of(pid: u32) -> Option<Usage> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // User and system time, then the same for its children, follow a name that may hold spaces.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(4);
        let ticks: u64 = times.flat_map(str::parse::<u64>).sum();
        let io = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        Some(Usage {
            cpu_s: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
            read_bytes: field(&io, "read_bytes:").unwrap_or(0),
            write_bytes: field(&io, "write_bytes:").unwrap_or(0),
        })
    }
}

/// The number after `name` in a file of `/proc` that has one a line.
pub fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

/// Its memory, swapped out or not.
pub fn resident_bytes(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    ["VmRSS:", "VmSwap:"].iter().flat_map(|name| field(&status, name)).sum::<u64>() * 1024
}

/// The files that it holds open and that no directory shows any more.
pub fn unlinked_files(pid: u32) -> Footprint {
    let mut total = Footprint::default();
    let mut seen = std::collections::HashSet::new();
    for entry in fs::read_dir(Path::new("/proc").join(format!("{pid}/fd"))).into_iter().flatten() {
        let Ok(path) = entry.map(|entry| entry.path()) else { continue };
        let Ok(file) = fs::metadata(&path) else { continue };
        if file.is_file() && file.nlink() == 0 && seen.insert((file.dev(), file.ino())) {
            total.add(Footprint::of(&path).unwrap_or_default());
        }
    }
    total
}
