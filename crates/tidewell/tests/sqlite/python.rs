//! Debian's Python, for the calls that the shell cannot make.

use tokio::process::Command;
use tokio::time::timeout;

use crate::rig::Rig;
use crate::shell::{PATIENCE, extension};

const PRELUDE: &str = r#"
import sqlite3, sys
def connect(name):
    return sqlite3.connect(name, uri=True, isolation_level=None)
loader = connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
"#;

/// Runs `program` in the rig's directory, with the extension loaded, and returns what it printed.
pub async fn run(rig: &Rig, program: &str) -> String {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", &format!("{PRELUDE}{program}")]).arg(extension());
    python.current_dir(rig.dir.path()).env("TIDEWELL_URL", rig.cluster.url());
    // glibc then overwrites freed memory.
    python.env("MALLOC_PERTURB_", "85").kill_on_drop(true);
    let output = timeout(PATIENCE, python.output()).await.expect("Python hangs").unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}
