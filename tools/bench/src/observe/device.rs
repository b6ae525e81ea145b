//! The block device that holds a directory.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::record::DeviceCounters;

/// The kernel's directory about the device that holds `dir`. A file system in memory has no such
/// device, and neither has one that is layered on others.
fn sysfs_dir(dir: &Path) -> Option<PathBuf> {
    let device = fs::metadata(dir).ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    fs::canonicalize(format!("/sys/dev/block/{major}:{minor}")).ok()
}

/// What the device that holds `dir` has completed, for any process.
pub fn device_counters(dir: &Path) -> Option<DeviceCounters> {
    let stat = fs::read_to_string(sysfs_dir(dir)?.join("stat")).ok()?;
    let field = |index| stat.split_whitespace().nth(index)?.parse().ok();
    Some(DeviceCounters {
        reads: field(0)?,
        read_ms: field(3)?,
        writes: field(4)?,
        write_ms: field(7)?,
        discards: field(11)?,
    })
}

/// The `major:minor` of the disk that holds `dir`. For a partition that is the disk around it.
pub fn whole_device(dir: &Path) -> Option<String> {
    let mut device = sysfs_dir(dir)?;
    if device.join("partition").exists() {
        device.pop();
    }
    Some(fs::read_to_string(device.join("dev")).ok()?.trim().into())
}
