//! A runtime whose threads are stopped at arbitrary instructions, as a busy kernel would stop them.
//!
//! A race between two steps that are nanoseconds apart hardly ever shows on an idle machine. Here a
//! signal interrupts a random thread many times a second, and its handler sleeps. That widens every
//! such gap, and needs no hook in the code that is tested.

#![expect(unsafe_code, reason = "the standard library can neither send nor handle a signal")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Builder;

const BETWEEN_SIGNALS: Duration = Duration::from_micros(100);
/// Pauses are the powers of two from 32 µs to 4 ms, in turn.
const SHORTEST_PAUSE: Duration = Duration::from_micros(32);
const PAUSE_LENGTHS: u32 = 8;

/// Runs `test` on a runtime with so many worker threads, and keeps pausing those.
pub fn run_with_preemption<T>(workers: usize, test: impl Future<Output = T>) -> T {
    install_handler();
    let threads = Arc::new(Mutex::new(Vec::new()));
    let (started, stopped) = (threads.clone(), threads.clone());
    let runtime = Builder::new_multi_thread()
        .worker_threads(workers)
        .enable_all()
        .on_thread_start(move || started.lock().push(this_thread()))
        .on_thread_stop(move || stopped.lock().retain(|&thread| thread != this_thread()))
        .build()
        .unwrap();
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _stops_the_signals = SetOnDrop(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                thread::sleep(BETWEEN_SIGNALS);
                // The runtime starts its workers before its threads for blocking calls.
                if let Some(&thread) = threads.lock().get(fastrand::usize(..workers)) {
                    // SAFETY: a thread cannot leave the list, and so cannot end, while it is locked.
                    unsafe { libc::pthread_kill(thread, libc::SIGUSR1) };
                }
            }
        });
        runtime.block_on(test)
    })
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn this_thread() -> libc::pthread_t {
    // SAFETY: it has no precondition.
    unsafe { libc::pthread_self() }
}

fn install_handler() {
    extern "C" fn pause(_signal: libc::c_int) {
        static TURN: AtomicU32 = AtomicU32::new(0);
        thread::sleep(SHORTEST_PAUSE * (1 << (TURN.fetch_add(1, Relaxed) % PAUSE_LENGTHS)));
    }
    // SAFETY: the handler only adds to an atomic and sleeps, and both are safe in a signal handler.
    unsafe { libc::signal(libc::SIGUSR1, pause as *const () as libc::sighandler_t) };
}
