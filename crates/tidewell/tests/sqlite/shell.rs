//! The system's own `sqlite3`, driven through pipes.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process, prlimit, waitid,
};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::time::{Instant, timeout};

/// For what must happen: only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(180);
pub const BUSY: &str = "database is locked";
const END: &str = "-- end of answer --";

/// Cargo builds it beside this test, as a dependency.
pub fn extension() -> PathBuf {
    // `scripts/check-sqlite` names the library that is shipped.
    let beside_the_tests = std::env::current_exe().unwrap().with_file_name("libtidewell_sqlite");
    std::env::var_os("CHECK_EXTENSION").map_or(beside_the_tests, PathBuf::from)
}

pub struct Shell {
    child: Child,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Shell {
    /// A shell that has loaded nothing, with `TIDEWELL_URL` set.
    pub fn start(url: &str) -> Shell {
        Shell::start_with(&[("TIDEWELL_URL", url)])
    }

    pub fn start_with(environment: &[(&str, &str)]) -> Shell {
        let mut command = Command::new("sh");
        // A file that reaches its size limit gives an error, as on a full disk, and no signal.
        command.args(["-c", "trap '' XFSZ; exec sqlite3 -batch -init /dev/null 2>&1"]);
        command.envs(environment.iter().copied());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        Shell { input: child.stdin.take().unwrap(), output, child }
    }

    /// Opens `TENANT[?PARAMETERS]` through the extension.
    pub async fn open(url: &str, name: &str) -> Result<Shell, String> {
        let mut shell = Shell::start(url);
        shell.ok(&format!(".load {}", extension().display())).await;
        let joint = if name.contains('?') { '&' } else { '?' };
        shell.run(&format!(".open 'file:{name}{joint}vfs=tidewell'")).await.map(|_| shell)
    }

    /// Opens a plain file.
    pub async fn local(path: &Path) -> Shell {
        let mut shell = Shell::start("");
        shell.ok(&format!(".open {}\nPRAGMA synchronous=OFF;", path.display())).await;
        shell
    }

    /// Opens a plain file, in a shell that can attach tenants.
    pub async fn local_with_extension(url: &str, path: &Path) -> Shell {
        let mut shell = Shell::start(url);
        shell.ok(&format!(".load {}\n.open {}", extension().display(), path.display())).await;
        shell
    }

    /// Statements on one line stop at the first that fails.
    pub async fn send(&mut self, lines: &str) {
        // If the shell has died, the answer shows it.
        _ = self.input.write_all(format!("{lines}\n.print '{END}'\n").as_bytes()).await;
    }

    /// What the lines that were sent printed, which is an error if any of them failed.
    pub async fn answer(&mut self) -> Result<String, String> {
        let mut lines = Vec::new();
        loop {
            match timeout(PATIENCE, self.output.next_line()).await.expect("sqlite3 hangs").unwrap()
            {
                Some(line) if line == END => break,
                Some(line) => lines.push(line),
                None => {
                    let signal = self.process().ending_signal();
                    assert_eq!(signal, Some(Signal::KILL.as_raw()), "sqlite3 crashed: {lines:?}");
                    return Err("sqlite3 was killed".into());
                }
            }
        }
        let text = lines.join("\n");
        assert!(!text.contains("panicked"), "{text}");
        let openings = ["Error", "Parse error", "Runtime error"];
        let has_failed = lines.iter().any(|line| openings.iter().any(|it| line.starts_with(it)));
        if has_failed { Err(text) } else { Ok(text) }
    }

    pub async fn run(&mut self, lines: &str) -> Result<String, String> {
        self.send(lines).await;
        self.answer().await
    }

    pub async fn ok(&mut self, lines: &str) -> String {
        match self.run(lines).await {
            Ok(text) => text,
            Err(text) => {
                let why = self.run("PRAGMA tidewell_error;").await;
                panic!("{lines}\nfailed: {text}\n{why:?}")
            }
        }
    }

    /// Repeats `lines` while a short `timeout` makes them fail. They must have no effect.
    pub async fn ok_in_time(&mut self, lines: &str) -> String {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let text = match self.run(lines).await {
                Ok(text) => return text,
                Err(text) => text,
            };
            let why = self.ok("PRAGMA tidewell_error;").await;
            let is_late = text.contains("disk I/O error") && why.starts_with("unavailable");
            assert!(is_late && Instant::now() < deadline, "{lines}\nfailed: {text}\n{why}");
        }
    }

    pub async fn fails(&mut self, lines: &str, with: &str) {
        let outcome = self.run(lines).await;
        assert!(outcome.as_ref().is_err_and(|text| text.contains(with)), "{lines}: {outcome:?}");
    }

    pub async fn number(&mut self, query: &str) -> u64 {
        self.ok(query).await.parse().unwrap()
    }

    /// A hash of the schema and of every row, once the database has passed its integrity check.
    pub async fn checked_contents(&mut self) -> String {
        assert_eq!(self.ok("PRAGMA integrity_check;").await, "ok");
        self.ok(".sha3sum --schema").await
    }

    pub fn process(&self) -> Process {
        Process(Pid::from_raw(self.child.id().unwrap() as i32).unwrap())
    }

    pub async fn kill(mut self) {
        self.child.kill().await.unwrap();
    }

    /// Closes the database, and waits until the shell has ended.
    pub async fn quit(mut self) {
        drop(self.input);
        self.child.wait().await.unwrap();
    }
}

/// A shell's process, for as long as its [`Shell`] lives.
#[derive(Clone, Copy)]
pub struct Process(Pid);

impl Process {
    pub fn id(self) -> i32 {
        self.0.as_raw_nonzero().get()
    }

    /// Returns once none of its threads runs.
    pub fn pause(self) {
        self.signal(Signal::STOP);
        let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(self.0), until).unwrap();
    }

    /// From now on it can write to no file beyond this length.
    pub fn limit_files(self, bytes: u64) {
        let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
        prlimit(Some(self.0), Resource::Fsize, limit).unwrap();
    }

    /// Waits until it has ended.
    fn ending_signal(self) -> Option<i32> {
        let status = waitid(WaitId::Pid(self.0), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        status.unwrap()?.terminating_signal()
    }

    pub fn signal(self, signal: Signal) {
        kill_process(self.0, signal).unwrap();
    }
}
