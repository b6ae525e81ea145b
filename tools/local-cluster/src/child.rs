//! The child's half of a launch.
//!
//! The child does this itself because doing it between `fork` and `exec` needs a real `fork`, which
//! copies the parent's page tables: a load tool that restarts a server would stall its own reads.

use std::{env, io};

use rustix::process::{self, Pid, Resource, Rlimit, Signal};

pub(crate) const PARENT_VARIABLE: &str = "TIDEWELL_LAUNCHED_BY";
pub(crate) const OPEN_FILES_VARIABLE: &str = "TIDEWELL_OPEN_FILE_LIMIT";

/// The exit status with which `tidewell init` says that a bucket needs `--upgrade`.
pub const NEEDS_UPGRADE_STATUS: u8 = 3;

/// To be called first in `main`. Raises the limit on open files as far as is allowed and, in a
/// process that a [`Cluster`](crate::Cluster) started, arranges to be killed when the parent ends.
pub fn prepare_process() -> io::Result<()> {
    let number = |variable| env::var(variable).ok()?.parse::<u64>().ok();
    if let Some(parent) = number(PARENT_VARIABLE) {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if u64::try_from(Pid::as_raw(process::getppid())) != Ok(parent) {
            return Err(io::Error::other("the process that started this one has ended"));
        }
    }
    let allowed = process::getrlimit(Resource::Nofile).maximum;
    let limit = [allowed, number(OPEN_FILES_VARIABLE)].into_iter().flatten().min();
    Ok(process::setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?)
}
