//! Competes with the servers for their cores and their disk, as another process on a host would.
//!
//! The work runs on threads of the tool, which is a process apart from every server. Each thread
//! ends at a time that is fixed when it starts, so none outlives its event.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use tidewell_types::PAGE_BYTES;

use crate::Error;
use crate::limits::{aligned, together};
use crate::machine::{Cores, pin_thread};
use crate::record::now;
use crate::workload::{Action, Event, MB, Workload};

const WRITE_BYTES: usize = 1 << 20;
/// The size of the file that keeps the disk busy, in writes. It is read and written past the cache.
const FILE_WRITES: usize = 512;

/// What the events `busy_cores` and `busy_disk` need.
pub struct Contention {
    cores: Cores,
    /// On the servers' disk, and outside their directories. `None` if no event needs it.
    file: Option<File>,
}

impl Contention {
    /// Fills the file under `dir` if the workload needs one, which blocks.
    pub fn prepare(workload: &Workload, cores: &Cores, dir: &Path) -> Result<Contention, Error> {
        let needs_file = workload.events.iter().any(|event| event.action == Action::BusyDisk);
        let path = dir.join("busy-disk");
        let file = needs_file.then(|| fill(&path)).transpose().map_err(Error::file(&path))?;
        Ok(Contention { cores: cores.clone(), file })
    }

    /// Spins on the event's cores until `end`. Returns how many cores' time that took, on average.
    pub(super) fn occupy_cores(&self, event: &Event, end: f64) -> io::Result<f64> {
        let (of_server, start) = (&self.cores.servers[event.server], now());
        let cpu_s = together(event.count * event.threads, |thread| {
            // Where nothing is pinned, the list is empty and the thread runs anywhere.
            pin_thread(of_server.get(thread % event.count).copied().as_slice());
            while now() < end {}
            let used = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
            Ok(used.tv_sec as f64 + used.tv_nsec as f64 / 1e9)
        })?;
        Ok(cpu_s / (now() - start))
    }

    /// Reads and writes the disk until `end`. Returns the reads a second and the MB/s written.
    pub(super) fn occupy_disk(&self, event: &Event, end: f64) -> io::Result<(f64, f64)> {
        let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let repeat = |bytes: usize, transfer: fn(&File, &mut [u8], u64) -> io::Result<()>| {
            pin_thread(&self.cores.others);
            let (mut buffer, mut transfers) = (Vec::new(), 0.0);
            let block = aligned(&mut buffer, bytes);
            fastrand::fill(block);
            while transfers == 0.0 || now() < end {
                let offset = fastrand::usize(..FILE_WRITES * WRITE_BYTES / bytes) * bytes;
                transfer(file, block, offset as u64)?;
                transfers += 1.0;
            }
            Ok(transfers)
        };
        let read = |_| repeat(PAGE_BYTES, |file, block, at| file.read_exact_at(block, at));
        let write = |_| repeat(WRITE_BYTES, |file, block, at| file.write_all_at(block, at));
        let start = now();
        let (reads, writes) = std::thread::scope(|scope| {
            let writers = scope.spawn(|| together(event.writers, write));
            (together(event.readers, read), writers.join().expect("the work does not panic"))
        });
        let seconds = now() - start;
        Ok((reads? / seconds, writes? * WRITE_BYTES as f64 / MB / seconds))
    }
}

/// Writes every block, because a read of a hole would not reach the disk.
fn fill(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create_new(true).custom_flags(libc::O_DIRECT);
    let (file, mut buffer) = (options.open(path)?, Vec::new());
    let block = aligned(&mut buffer, WRITE_BYTES);
    fastrand::fill(block);
    (0..FILE_WRITES).try_for_each(|at| file.write_all_at(block, (at * WRITE_BYTES) as u64))?;
    file.sync_all().map(|()| file)
}
