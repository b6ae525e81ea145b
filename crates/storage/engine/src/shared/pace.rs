//! The measure of how busy the disk is.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

/// Whether readers need so much of the disk that background work should leave it to them.
///
/// The measure is the mean number of reads that are waiting for the disk, which by Little's law is
/// the time that they have waited in each second. It means the same on a slow disk and a fast one.
pub struct DiskPressure {
    busy_queue: f64,
    /// The total wait of all reads at the last look, and the moving average of the queue's length.
    state: Mutex<(Duration, f64)>,
    is_high: AtomicBool,
}

impl DiskPressure {
    const AVERAGE_OVER: Duration = Duration::from_secs(1);
    /// No device gains from a deeper queue than this.
    const SATURATED_QUEUE: f64 = 256.0;

    pub fn new(busy_queue: f64) -> DiskPressure {
        DiskPressure { busy_queue, state: Mutex::default(), is_high: false.into() }
    }

    /// The last call was `elapsed` ago. Returns whether the disk is saturated.
    pub fn update(&self, total_wait: Duration, elapsed: Duration) -> bool {
        let (wait_before, queue) = &mut *self.state.lock();
        let waited = total_wait.saturating_sub(std::mem::replace(wait_before, total_wait));
        let memory = Self::AVERAGE_OVER.as_secs_f64();
        *queue = (*queue * memory + waited.as_secs_f64()) / (memory + elapsed.as_secs_f64());
        self.is_high.store(*queue >= self.busy_queue, Relaxed);
        *queue >= Self::SATURATED_QUEUE
    }

    pub fn is_high(&self) -> bool {
        self.is_high.load(Relaxed)
    }
}
