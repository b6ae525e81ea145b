//! A directory that is removed however this process ends.
//!
//! Nothing in a process runs after `SIGKILL`, so the removal is left to a shell, which waits for
//! its input to close. The kernel closes it when this process ends, and so does dropping.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::Error;

/// It tries more than once because a child that is being killed may still be making a file.
/// A cgroup can be removed only by `rmdir`, since its files cannot be deleted.
const JANITOR: &str = r#"trap '' HUP INT TERM; read -r _
for _ in 1 2 3 4 5; do { rmdir -- "$0" || rm -rf -- "$0"; } && break; sleep 1; done"#;

#[derive(Debug)]
pub struct Scratch {
    path: PathBuf,
    janitor: Child,
}

impl Scratch {
    pub fn within(parent: &Path) -> Result<Scratch, Error> {
        let dir = tempfile::Builder::new().prefix("tidewell-bench-").tempdir_in(parent);
        let dir = dir.map_err(Error::file(parent))?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR]).arg(dir.path()).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let janitor = janitor.spawn().map_err(Error::file(Path::new("sh")))?;
        Ok(Scratch { path: dir.keep(), janitor })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // Waiting closes the janitor's input first.
        _ = self.janitor.wait();
    }
}
