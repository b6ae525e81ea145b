//! Why a run could not be made. A run that was made and went badly is a report, not an error.

use std::io;
use std::path::{Path, PathBuf};

use tidewell_emulator::ControlError;
use tidewell_local::LaunchError;

/// Why a run could not be made.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum Error {
    #[error("the workload is invalid: {0}")]
    Workload(String),
    #[error(
        "{0} needs a cluster that the tool started itself; with --url, take it out of the workload \
         and make any faults from outside"
    )]
    NeedsOwnCluster(String),
    #[error("this needs {needed_mb:.0} MB of room in {place}, which has {free_mb:.0} MB")]
    NoRoom { place: String, needed_mb: f64, free_mb: f64 },
    #[error(
        "disk_iops and disk_mb_s need permission to create a cgroup under the blkio controller of \
         cgroup version 1: {0}"
    )]
    NoThrottle(String),
    #[error("{}: {why}", path.display())]
    File { path: PathBuf, why: io::Error },
    #[error("the system refused a thread, a socket or a timer: {0}")]
    System(io::Error),
    #[error(transparent)]
    Launch(#[from] LaunchError),
    #[error(transparent)]
    Emulator(#[from] ControlError),
    #[error("the cluster refused: {0}")]
    Cluster(#[from] tidewell_types::Error),
    #[error("setup failed: {0}")]
    Setup(String),
    #[error("{key} in the store cannot be read: {why}")]
    Unreadable { key: String, why: String },
    #[error("interrupted")]
    Interrupted,
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Error {
        move |why| Error::File { path: path.into(), why }
    }
}
