//! What the kernel says that a process has used.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use super::files::Footprint;
use super::threads::seconds_of;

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
            cpu_s: seconds_of(ticks),
            read_bytes: field(&io, "read_bytes:").unwrap_or(0),
            write_bytes: field(&io, "write_bytes:").unwrap_or(0),
        })
    }
}

/// The number after `name` in a file of `/proc` that has one a line.
pub fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

/// Follows the resident memory of one server, through all the processes that it has.
///
/// A reading each second would miss short peaks, so this also follows the kernel's high-water mark.
/// If the mark has risen since the last reading, the peak of that interval is the new mark.
#[derive(Debug, Default)]
pub struct ResidentPeak {
    /// The process of the last reading, and its high-water mark then.
    mark: Option<(u32, u64)>,
    bytes: u64,
}

impl ResidentPeak {
    /// Takes a reading. Memory that is swapped out counts too.
    pub fn observe(&mut self, pid: u32) {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let [resident, swapped, mark] =
            ["VmRSS:", "VmSwap:", "VmHWM:"].map(|name| field(&status, name).unwrap_or(0) * 1024);
        let earlier = self.mark.replace((pid, mark)).filter(|&(earlier, _)| earlier == pid);
        let has_risen = earlier.is_none_or(|(_, earlier)| mark > earlier);
        self.bytes = self.bytes.max(resident + swapped).max(if has_risen { mark } else { 0 });
    }

    /// The highest reading since the last call.
    pub fn take(&mut self) -> u64 {
        std::mem::take(&mut self.bytes)
    }

    /// Has the kernel forget the process's peak so far. If it refuses, that peak counts again.
    pub fn reset(&mut self, pid: u32) {
        _ = fs::write(format!("/proc/{pid}/clear_refs"), "5");
        *self = ResidentPeak::default();
    }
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

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_peak_between_two_readings_is_reported_once_and_forgotten_at_a_reset() {
        const SCRIPT: &str =
            "import sys\nfor _ in sys.stdin: b'x' * 200_000_000; print(flush=True)";
        let mut command = Command::new("python3");
        command.args(["-c", SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let (pid, mut peak) = (child.id(), ResidentPeak::default());
        let reading = |peak: &mut ResidentPeak| {
            peak.observe(pid);
            peak.take()
        };
        assert!(reading(&mut peak) < 100_000_000);
        child.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        assert!(reading(&mut peak) >= 200_000_000);
        assert!(reading(&mut peak) < 100_000_000);
        peak.reset(pid);
        assert!(reading(&mut peak) < 100_000_000);
        child.wait().unwrap();
    }
}
