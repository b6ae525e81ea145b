//! Tells when the server is short of cores, and how many may then stay [reserved](super::reservation).
//!
//! The measure is *pressure*: the mean number of its threads that wait in a run queue, for each core.
//! A healthy server has 0.05 to 0.3, and one that is falling behind 0.55 to 1. Idle time says less,
//! because the kernel leaves some cores idle while threads queue for others.
//!
//! A burst of background work fills any number of cores, so only pressure that lasts for seconds counts.

use std::ops::Range;
use std::time::Duration;
use std::{fs, io};

use foldhash::HashMap;
use rustix::thread::Pid;
use tokio::time::Instant;

/// A measurement reads a file for each thread, and changes the limit by at most one core.
const PERIOD: Duration = Duration::from_millis(400);
/// Pressure is averaged over about this many periods.
const PERIODS_AVERAGED: f32 = 5.0;
/// The limit falls while pressure is above this range, and rises while it is below. Sharing the
/// read threads' cores adds pressure, so a lower range could keep a shortage going by itself.
const TOLERABLE: Range<f32> = 0.55..0.65;
/// The same while flushes or compaction are behind.
const TOLERABLE_IF_BEHIND: Range<f32> = 0.3..0.4;

pub struct CoreShortage {
    cores: usize,
    measured_at: Instant,
    /// How long each thread had waited for a core by then.
    waits: HashMap<Pid, Duration>,
    mean_pressure: f32,
    most_reserved: Option<usize>,
}

impl CoreShortage {
    pub fn new(cores: usize, now: Instant) -> CoreShortage {
        let waits = run_queue_waits();
        CoreShortage { cores, measured_at: now, waits, mean_pressure: 0.0, most_reserved: None }
    }

    /// How many cores may be reserved, given that so many are. `None` if there is no shortage.
    pub fn most_reserved(
        &mut self,
        now: Instant,
        reserved: usize,
        is_behind: bool,
    ) -> Option<usize> {
        let elapsed = now - self.measured_at;
        if elapsed >= PERIOD {
            let earlier = std::mem::replace(&mut self.waits, run_queue_waits());
            let added = |(thread, wait): (_, &Duration)| {
                wait.saturating_sub(earlier.get(thread).copied().unwrap_or_default())
            };
            let waited: Duration = self.waits.iter().map(added).sum();
            let tolerable = if is_behind { TOLERABLE_IF_BEHIND } else { TOLERABLE };
            self.adjust(waited.div_duration_f32(elapsed) / self.cores as f32, reserved, tolerable);
            self.measured_at = now;
        }
        self.most_reserved
    }

    /// The mean lags, so the limit moves only while the last period's `pressure` agrees with it.
    fn adjust(&mut self, pressure: f32, reserved: usize, tolerable: Range<f32>) {
        let pressure = pressure.min(2.0 * tolerable.end);
        self.mean_pressure += (pressure - self.mean_pressure) / PERIODS_AVERAGED;
        if pressure.min(self.mean_pressure) > tolerable.end {
            self.most_reserved = Some(reserved.saturating_sub(1));
        } else if pressure.max(self.mean_pressure) < tolerable.start {
            // The shortage is over once the limit keeps no core from being reserved.
            self.most_reserved = self.most_reserved.filter(|&it| it <= reserved).map(|it| it + 1);
        }
    }
}

/// The threads of this process. The kernel may skip some while another exits.
pub fn thread_ids() -> io::Result<impl Iterator<Item = Pid>> {
    let entries = fs::read_dir("/proc/self/task")?.flatten();
    Ok(entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)))
}

/// How long each thread has waited for a core since it started.
fn run_queue_waits() -> HashMap<Pid, Duration> {
    let wait_of = |thread: Pid| {
        let path = format!("/proc/self/task/{}/schedstat", thread.as_raw_nonzero());
        let nanos = fs::read_to_string(path).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((thread, Duration::from_nanos(nanos)))
    };
    thread_ids().into_iter().flatten().filter_map(wait_of).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after so many periods at each pressure, on a server that would reserve eight cores.
    fn limit_after(stretches: &[(usize, f32)]) -> Option<usize> {
        let mut shortage = CoreShortage::new(16, Instant::now());
        for &(periods, pressure) in stretches {
            for _ in 0..periods {
                shortage.adjust(
                    pressure,
                    shortage.most_reserved.unwrap_or(8).min(8),
                    TOLERABLE_IF_BEHIND,
                );
            }
        }
        shortage.most_reserved
    }

    #[test]
    fn a_burst_costs_no_core_and_lasting_pressure_costs_them_one_by_one() {
        assert_eq!(limit_after(&[(20, 0.1), (2, 5.0)]), None);
        assert_eq!(limit_after(&[(20, 0.1), (4, 1.0)]), Some(6));
        assert_eq!(limit_after(&[(20, 1.0)]), Some(0));
    }

    #[test]
    fn cores_come_back_only_once_the_pressure_is_low() {
        assert_eq!(limit_after(&[(20, 0.1), (4, 1.0), (50, 0.35)]), Some(6));
        assert_eq!(limit_after(&[(20, 1.0), (20, 0.1)]), None);
    }

    #[test]
    fn the_kernel_reports_the_wait_of_this_thread() {
        // A listing is spoilt only by a thread that exits, and there are fewer tests than this.
        assert!((0..1000).any(|_| run_queue_waits().contains_key(&rustix::thread::gettid())));
    }
}
