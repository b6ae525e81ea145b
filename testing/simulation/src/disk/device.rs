//! A disk of finite speed, which serves reads and writes from one queue, in order of arrival.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::world::{self, Host};

/// Transferring this many bytes takes as long as one more operation.
const BYTES_PER_OPERATION: f64 = 64_000.0;

#[derive(Clone, Debug, Default)]
pub struct Device {
    /// Tokio's mutex is fair, so those who wait for it are the queue.
    turn: Arc<tokio::sync::Mutex<()>>,
    clock: Arc<Mutex<Clock>>,
}

/// All in milliseconds.
#[derive(Debug)]
struct Clock {
    operation_time: f64,
    /// The service time that has been charged and has not passed yet.
    owed: f64,
    busy_time: f64,
}

impl Default for Clock {
    fn default() -> Clock {
        Clock { operation_time: 1.0, owed: 0.0, busy_time: 0.0 }
    }
}

impl Device {
    pub fn slow_down(&self, factor: f64) {
        self.clock.lock().operation_time *= factor;
    }

    /// For how many milliseconds it has worked in all.
    pub fn busy_time(&self) -> f64 {
        self.clock.lock().busy_time
    }

    /// Counts one read or write against the work that is being served.
    pub(super) fn charge(&self, bytes: usize) {
        let clock = &mut *self.clock.lock();
        let time = clock.operation_time * (1.0 + bytes as f64 / BYTES_PER_OPERATION);
        clock.owed += time;
        clock.busy_time += time;
    }

    /// What `work` costs is known only once it has run, so its service time delays the work behind
    /// it. Work that has been cancelled in the queue touches no file, and costs nothing.
    pub(super) async fn serve(self, host: Host, work: Box<dyn FnOnce() + Send>) {
        world::wait(host, 1).await;
        let _turn = self.turn.lock().await;
        work();
        let whole_milliseconds = self.clock.lock().owed.floor();
        if whole_milliseconds > 0.0 {
            self.clock.lock().owed -= whole_milliseconds;
            world::wait(host, whole_milliseconds as u64).await;
        }
    }
}
