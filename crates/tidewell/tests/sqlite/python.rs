//! Debian's Python, for the calls that the shell cannot make.

use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use crate::rig::Rig;
use crate::shell::{PATIENCE, extension};

/// `CHECK_PYTHON` names another, such as one with a newer SQLite.
const PYTHON: &str = "/usr/bin/python3";

const PRELUDE: &str = r#"
import sqlite3, sys
def connect(name):
    return sqlite3.connect(name, uri=True, isolation_level=None)
def rig(order):
    print("rig:", order, flush=True)
    sys.stdin.readline()
loader = connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(sys.argv[1])
"#;

const LIBRARY: &str = r#"
import ctypes, sqlite3, sys
library, pointer = ctypes.CDLL("libsqlite3.so.0"), ctypes.c_void_p
"#;

/// Starts the extension with a copy of SQLite's routines, in which `REPLACED` takes the place of some.
const REPLACE_ROUTINES: &str = r#"
@ctypes.CFUNCTYPE(ctypes.c_int, pointer, pointer, ctypes.POINTER(pointer))
def copy_routines(_db, _message, api):
    address = lambda routine: ctypes.cast(routine, pointer).value
    others = {address(library[name]): address(other) for name, other in REPLACED.items()}
    for at in range(len(routines)):
        routines[at] = others.get(api[at], api[at])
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
    converse(rig, &format!("{PRELUDE}{program}"), no_orders).await
}

/// APSW's SQLite is like this.
pub async fn run_without_profile_hooks(rig: &Rig, program: &str) -> String {
    run_with_routines("REPLACED = {'sqlite3_profile': None}", rig, program).await
}

pub async fn run_without_tracing(rig: &Rig, program: &str) -> String {
    let setup = "REPLACED = {'sqlite3_profile': None, 'sqlite3_trace_v2': None}";
    run_with_routines(setup, rig, program).await
}

/// `setup` sets `REPLACED`, which maps names of SQLite's routines to what the extension gets for them.
pub async fn run_with_routines(setup: &str, rig: &Rig, program: &str) -> String {
    converse(rig, &format!("{LIBRARY}{setup}{REPLACE_ROUTINES}{PRELUDE}{program}"), no_orders).await
}

async fn no_orders(order: &str) {
    panic!("nobody is there to {order}");
}

/// As [`run`]. The program can call `rig(order)`, which returns once `obey` has carried that out.
pub async fn run_with_orders(rig: &Rig, program: &str, obey: impl AsyncFnMut(&str)) -> String {
    converse(rig, &format!("{PRELUDE}{program}"), obey).await
}

async fn converse(rig: &Rig, program: &str, mut obey: impl AsyncFnMut(&str)) -> String {
    let mut python = Command::new(std::env::var("CHECK_PYTHON").unwrap_or(PYTHON.into()));
    python.args(["-c", program]).arg(extension());
    python.current_dir(rig.dir.path()).env("TIDEWELL_URL", rig.cluster.url());
    // glibc then overwrites freed memory.
    python.env("MALLOC_PERTURB_", "85").kill_on_drop(true);
    python.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut python = python.spawn().unwrap();
    let mut input = python.stdin.take().unwrap();
    let mut lines = BufReader::new(python.stdout.take().unwrap()).lines();
    let listen = async {
        let mut printed = Vec::new();
        while let Some(line) = lines.next_line().await.unwrap() {
            let Some(order) = line.strip_prefix("rig: ") else {
                printed.push(line);
                continue;
            };
            obey(order).await;
            input.write_all(b"\n").await.unwrap();
        }
        printed.join("\n")
    };
    let both = async { tokio::join!(listen, python.wait_with_output()) };
    let (printed, output) = timeout(PATIENCE, both).await.expect("Python hangs");
    let output = output.unwrap();
    assert!(output.status.success(), "{printed}\n{output:?}");
    printed.trim_end().into()
}
