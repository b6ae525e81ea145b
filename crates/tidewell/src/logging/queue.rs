//! Writes the log from a thread of its own, so that a log which hangs holds up no other thread.
//!
//! Standard error can be a file on a disk that hangs, or a pipe that nobody reads. Whoever logs a line
//! waits until it is written, so that a crash loses none, but only briefly. After that nobody waits
//! until the log has caught up, and the lines that do not fit the queue are lost. An exit and a panic wait again.

use std::io::{self, Write};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{mem, panic, thread};

const LINE_PATIENCE: Duration = Duration::from_millis(50);
const EXIT_PATIENCE: Duration = Duration::from_secs(1);
/// A role aborts 5 s after a panic at the latest, and its message must still fit in.
const PANIC_PATIENCE: Duration = Duration::from_secs(3);
const QUEUE_BYTES: usize = 1 << 20;
const UNPOISONED: &str = "nothing panics under this lock";

#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    on_queued: Condvar,
    on_written: Condvar,
}

#[derive(Default)]
struct State {
    lines: Vec<u8>,
    /// These two count from the start of the process.
    queued_bytes: usize,
    written_bytes: usize,
    is_behind: bool,
}

/// When it is dropped, it gives the last lines time to be written.
pub struct Drain(Arc<LogQueue>);

impl LogQueue {
    pub fn start(log: impl Write + Send + 'static) -> io::Result<(Arc<LogQueue>, Drain)> {
        let queue = Arc::new(LogQueue::default());
        let writer = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || writer.keep_writing(log))?;
        let (unwritten, report) = (queue.clone(), panic::take_hook());
        panic::set_hook(Box::new(move |panic| {
            unwritten.wait_until_written(unwritten.state(), PANIC_PATIENCE);
            report(panic);
        }));
        Ok((queue.clone(), Drain(queue)))
    }

    fn keep_writing(&self, mut log: impl Write) {
        loop {
            let waited = self.on_queued.wait_while(self.state(), |state| state.lines.is_empty());
            let lines = mem::take(&mut waited.expect(UNPOISONED).lines);
            // One write for each line keeps it whole in a pipe that other processes share.
            for line in lines.split_inclusive(|&byte| byte == b'\n') {
                // A full disk loses the line.
                _ = log.write_all(line);
            }
            let mut state = self.state();
            state.written_bytes += lines.len();
            state.is_behind &= !state.lines.is_empty();
            self.on_written.notify_all();
        }
    }

    /// Waits for the lines that have been queued so far.
    fn wait_until_written(&self, state: MutexGuard<State>, patience: Duration) {
        let end = state.queued_bytes;
        let waited =
            self.on_written.wait_timeout_while(state, patience, |it| it.written_bytes < end);
        let (mut state, _) = waited.expect(UNPOISONED);
        state.is_behind |= state.written_bytes < end;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }
}

impl Write for &LogQueue {
    /// Takes one whole line.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = self.state();
        if state.lines.len() < QUEUE_BYTES {
            state.lines.extend_from_slice(line);
            state.queued_bytes += line.len();
            self.on_queued.notify_one();
            if !state.is_behind {
                self.wait_until_written(state, LINE_PATIENCE);
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Drain {
    fn drop(&mut self) {
        self.0.wait_until_written(self.0.state(), EXIT_PATIENCE);
    }
}

#[cfg(test)]
mod tests {
    use std::{env, process};

    use rustix::process::{Resource, Rlimit, setrlimit};

    use super::*;
    use crate::panics::abort_on_panic;

    const IS_CHILD: &str = "TIDEWELL_TEST_SLOW_LOG";

    struct SlowLog;

    impl Write for SlowLog {
        fn write(&mut self, line: &[u8]) -> io::Result<usize> {
            thread::sleep(3 * LINE_PATIENCE);
            io::stderr().write(line)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    /// The test runs itself again as a child process, which panics.
    #[test]
    fn a_panic_loses_no_line_of_a_log_that_is_behind() {
        if env::var_os(IS_CHILD).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            let (queue, _drain) = LogQueue::start(SlowLog).unwrap();
            abort_on_panic();
            (&*queue).write_all(b"the last line\n").unwrap();
            panic!("a bug");
        }
        let output = process::Command::new(env::current_exe().unwrap())
            .args(["a_panic_loses_no_line_of_a_log_that_is_behind", "--nocapture"])
            .env(IS_CHILD, "yes")
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains("the last line") && said.contains("a bug"), "{said}");
    }
}
