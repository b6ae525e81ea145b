//! Ends a role's process at its first panic, on whichever thread or task that happens.
//!
//! Tokio catches a task's panic and runs the other tasks on, and our locks are not poisoned. So
//! unwinding would leave an append half inserted, or a tenant without its flush, in a server that
//! still looks healthy. A crash, on the other hand, is a fault that every promise already covers.
//!
//! This is a hook, and not `panic = "abort"` in the profile, because the same profile builds the
//! SQLite extension. That must unwind, so as not to kill the program that has loaded it.

use std::time::Duration;
use std::{panic, process, thread};

/// How long the report of a panic may take. Standard error can be a pipe that nobody reads.
const REPORT_LIMIT: Duration = Duration::from_secs(5);

/// Makes every later panic print its message and abort the process. No stack is unwound, so the
/// locks that the panicking thread holds are never released.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        _ = thread::Builder::new().spawn(|| {
            thread::sleep(REPORT_LIMIT);
            process::abort()
        });
        report(panic);
        process::abort()
    }));
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, read_to_string, stdin};
    use std::os::unix::process::ExitStatusExt;
    use std::process::Stdio;
    use std::{env, process, thread};

    use clap::Parser;
    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use crate::{Command, execute};

    const COMMAND_LINE: &str = "TIDEWELL_TEST_COMMAND_LINE";

    /// The test runs itself again as a child process, which takes this path.
    fn run_a_role_and_panic_when_input_ends(line: &str) {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
        let command = Command::parse_from(shlex::split(line).unwrap());
        thread::spawn(|| {
            eprintln!("the role has ended: {:?}", execute(command));
            process::exit(1)
        });
        read_to_string(stdin()).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        _ = runtime.block_on(runtime.spawn(async { panic!("a bug in a task") }));
    }

    #[test]
    fn a_panic_in_a_task_aborts_every_role() {
        if let Ok(line) = env::var(COMMAND_LINE) {
            return run_a_role_and_panic_when_input_ends(&line);
        }
        let nowhere = "http://127.0.0.1:1";
        let id = format!("--cluster-id {}", tidewell_types::ClusterId(1));
        let server =
            format!("server {id} --id 0 --store s3://b --controller {nowhere} --shared-cores");
        for role in [&server, &format!("controller {id}"), "emulator"] {
            let dir = tempfile::tempdir().unwrap();
            let line = format!("tidewell {role} --listen 127.0.0.1:0 --dir {:?}", dir.path());
            let mut child = process::Command::new(env::current_exe().unwrap())
                .args(["a_panic_in_a_task_aborts_every_role", "--nocapture"])
                .envs([(COMMAND_LINE, &*line), ("AWS_ENDPOINT_URL", nowhere)])
                .envs([("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")])
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap();
            let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
            let was_ready = lines.any(|line| line.unwrap().contains("ready http"));
            let output = child.wait_with_output().unwrap();
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(was_ready && said.contains("a bug in a task"), "{role}: {said}");
            assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()), "{role}");
        }
    }
}
