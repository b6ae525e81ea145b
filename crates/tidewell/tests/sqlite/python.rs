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

/// Starts the extension with a copy of SQLite's routines that lacks those that `HIDDEN` names.
const HIDE_ROUTINES: &str = r#"
import ctypes, sqlite3, sys
library, pointer = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p
@ctypes.CFUNCTYPE(ctypes.c_int, pointer, pointer, ctypes.POINTER(pointer))
def copy_routines(_db, _message, api):
    address = lambda routine: ctypes.cast(routine, pointer).value
    hidden = [address(library[name]) for name in HIDDEN]
    for at in range(len(routines)):
        routines[at] = None if api[at] in hidden else api[at]
        if api[at] == address(library.sqlite3_db_name):  # the last that the extension uses
            return 0
routines = (pointer * 400)()
library.sqlite3_auto_extension(copy_routines)
sqlite3.connect(":memory:")
library.sqlite3_cancel_auto_extension(copy_routines)
assert ctypes.CDLL(sys.argv[1] + ".so").sqlite3_extension_init(None, None, routines) == 256
"#;

/// Runs `program` in the rig's directory, with the extension loaded, and returns what it printed.
pub async fn run(rig: &Rig, program: &str) -> String {
    run_after("", rig, program).await
}

/// APSW's SQLite is like this.
pub async fn run_without_profile_hooks(rig: &Rig, program: &str) -> String {
    run_after(&format!("HIDDEN = ['sqlite3_profile']{HIDE_ROUTINES}"), rig, program).await
}

pub async fn run_without_tracing(rig: &Rig, program: &str) -> String {
    let setup = format!("HIDDEN = ['sqlite3_profile', 'sqlite3_trace_v2']{HIDE_ROUTINES}");
    run_after(&setup, rig, program).await
}

async fn run_after(setup: &str, rig: &Rig, program: &str) -> String {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", &format!("{setup}{PRELUDE}{program}")]).arg(extension());
    python.current_dir(rig.dir.path()).env("TIDEWELL_URL", rig.cluster.url());
    // glibc then overwrites freed memory.
    python.env("MALLOC_PERTURB_", "85").kill_on_drop(true);
    let output = timeout(PATIENCE, python.output()).await.expect("Python hangs").unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}
