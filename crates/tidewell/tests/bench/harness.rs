//! Runs the tool in a directory of its own, and checks that it leaves nothing there.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;

pub const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");

pub struct Bench {
    dir: TempDir,
    pub command: Command,
}

pub struct Finished {
    pub succeeded: bool,
    /// Standard output, then standard error.
    pub said: String,
    /// `Null` if none was written.
    pub report: Value,
}

impl Bench {
    pub fn new(workload: &str) -> Bench {
        let mut bench = Bench::with_no_cluster(workload);
        let scratch = bench.path("scratch");
        bench.command.arg("--data-dir").arg(&scratch).arg("--store-dir").arg(&scratch);
        bench
    }

    /// Drives the cluster at `url`.
    pub fn guest(workload: &str, url: &str, prefix: &str) -> Bench {
        let mut bench = Bench::with_no_cluster(workload);
        bench.command.args(["--url", url, "--prefix", prefix]);
        bench
    }

    fn with_no_cluster(workload: &str) -> Bench {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut bench = Bench { dir, command: Command::new(TIDEWELL) };
        fs::write(bench.path("workload.toml"), workload).unwrap();
        fs::create_dir(bench.path("scratch")).unwrap();
        bench.command.current_dir(bench.dir.path());
        bench.command.args(["bench", "workload.toml", "--json", "report.json"]);
        bench
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn run(&mut self) -> Finished {
        let output = self.command.output().unwrap();
        self.conclude(output)
    }

    /// Starts the tool, and returns once it has announced `stage`.
    pub fn start_until(&mut self, stage: &str) -> Child {
        let progress = fs::File::create(self.path("progress")).unwrap();
        let mut tool = self.command.stdout(Stdio::piped()).stderr(progress).spawn().unwrap();
        loop {
            let has_ended = tool.try_wait().unwrap().is_some();
            let progress = fs::read_to_string(self.path("progress")).unwrap();
            if progress.contains(stage) {
                return tool;
            }
            assert!(!has_ended, "{progress}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn wait_for(&self, tool: Child) -> Finished {
        let output = tool.wait_with_output().unwrap();
        self.conclude(Output { stderr: fs::read(self.path("progress")).unwrap(), ..output })
    }

    fn conclude(&self, output: Output) -> Finished {
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        println!("{said}");
        assert_eq!(self.leftovers(), [] as [PathBuf; 0]);
        let report = fs::read(self.path("report.json")).unwrap_or("null".into());
        let report = serde_json::from_slice(&report).unwrap();
        Finished { succeeded: output.status.success(), said, report }
    }

    /// The files in its scratch directory, and the processes that were told of it.
    pub fn leftovers(&self) -> Vec<PathBuf> {
        let scratch = self.path("scratch");
        let listing = |dir: &Path| fs::read_dir(dir).unwrap().flatten().map(|entry| entry.path());
        let processes = listing(Path::new("/proc")).filter(|process| {
            let command = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
            command.contains(scratch.to_str().unwrap())
        });
        listing(&scratch).chain(processes).collect()
    }
}

impl Finished {
    #[track_caller]
    pub fn figure(&self, key: &str) -> f64 {
        self.report[key].as_f64().unwrap_or_else(|| panic!("the report has no {key}"))
    }

    /// The keys that failed, after checking that the exit status and `passed` agree with them.
    pub fn failures(&self) -> Vec<String> {
        let failures: Vec<_> = serde_json::from_value(self.report["failures"].clone()).unwrap();
        assert_eq!(self.succeeded, failures.is_empty());
        assert_eq!(self.report["passed"], failures.is_empty());
        failures
    }
}
