//! Whether a workload fits on this machine, decided before anything is started.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use tidewell_types::PAGE_BYTES;

use crate::Error;
use crate::observe::proc_field;
use crate::plan::Plan;
use crate::workload::{Content, MB};

const SHARED_MEMORY: &str = "/dev/shm";
/// How many copies of its log a store may come to hold, in deltas and in images.
const COPIES: f64 = 2.5;
/// The fraction by which compression shrinks a log of rows, at the least.
const SAVING_OF_ROWS: f64 = 0.25;
/// What the tool keeps of a read and of a query until they are checked, generously.
const RECORD_BYTES: f64 = 120.0;
/// What an empty tenant takes in its server, and again in the store.
const IDLE_TENANT_MB: f64 = 0.03;
const SLACK_MB: f64 = 100.0;
/// Memory is touched through files of this size, so a smaller store gets none.
const FILE_MB: usize = 2000;

/// Where the servers' directories go by default: somewhere temporary, and on a real disk.
pub fn default_data_parent() -> PathBuf {
    let places = [std::env::temp_dir(), "/var/tmp".into()];
    let on_disk = places.iter().find(|place| place.is_dir() && !is_memory(place));
    on_disk.unwrap_or(&places[0]).clone()
}

fn is_memory(dir: &Path) -> bool {
    rustix::fs::statfs(dir).is_ok_and(|system| system.f_type == libc::TMPFS_MAGIC)
}

/// Checks that there is room, and says which directory the store goes in: `chosen`, or else one in
/// memory if it fits there, or else that of the servers.
pub fn find_room(plan: &Plan, data: &Path, chosen: Option<&Path>) -> Result<PathBuf, Error> {
    let needs = Needs::of(plan);
    let store = match chosen {
        Some(chosen) => chosen,
        None if needs.check(data, Path::new(SHARED_MEMORY)).is_ok() => Path::new(SHARED_MEMORY),
        None => data,
    };
    needs.check(data, store).map(|()| store.into())
}

/// Fills and frees the memory that a store in `dir` will take, if that directory is in memory.
///
/// A hypervisor may give its guest each page only at the first touch, at under 1 GB/s. That would slow the
/// store, and is not counted as withheld time.
pub fn touch_memory_of_store(plan: &Plan, dir: &Path) -> Result<(), Error> {
    let count = if is_memory(dir) { (Needs::of(plan).store / FILE_MB as f64) as usize } else { 0 };
    let megabyte = vec![1; MB as usize];
    let fill = |_| {
        let mut file = tempfile::tempfile_in(dir)?;
        (0..FILE_MB).try_for_each(|_| file.write_all(&megabyte)).map(|()| file)
    };
    let files: io::Result<Vec<_>> = (0..count).into_par_iter().map(fill).collect();
    files.map(drop).map_err(Error::file(dir))
}

/// Checks that there is memory for the tool, when the cluster is elsewhere.
pub fn require_memory_for_load(plan: &Plan) -> Result<(), Error> {
    require_memory(Needs::of(plan).tool_memory)
}

/// In MB. Budgets are limits, so each need is the lesser of its budget and what could fill it.
struct Needs {
    servers_disk: f64,
    store: f64,
    servers_memory: f64,
    tool_memory: f64,
}

impl Needs {
    fn of(plan: &Plan) -> Needs {
        let (workload, cluster) = (&plan.workload, &plan.workload.cluster);
        let idle = cluster.idle_tenants as f64 * IDLE_TENANT_MB;
        let (mut log, mut stored) = (idle, SLACK_MB);
        for tenant in 0..plan.tenants.len() {
            let each = &plan.tenants[tenant].log;
            let mb = each.bytes_through(plan.tip(tenant, plan.end_s())) as f64 / MB;
            log += mb;
            // A forged page that is in use comes to the servers as an image would.
            let mb = mb
                + each.forged.as_ref().map_or(0, |_| each.pages() as usize * PAGE_BYTES) as f64
                    / MB;
            let group = plan.data_of(tenant);
            let saving = match group.content {
                Content::Noise => 0.8 * group.compress,
                Content::Rows => SAVING_OF_ROWS,
            };
            stored += mb * COPIES * (1.0 - saving);
        }
        let reads = workload.phases.iter().map(|p| p.seconds * p.reads.values().sum::<f64>());
        let servers = cluster.servers as f64;
        let of_servers = (servers * cluster.memory_mb).min(servers * SLACK_MB + log);
        // The writers keep whatever the servers have not made durable.
        let of_tool = SLACK_MB + reads.sum::<f64>() * RECORD_BYTES / MB + of_servers / 2.0;
        Needs {
            servers_disk: (servers * cluster.disk_mb).min(stored),
            store: workload.store.max_mb.min(stored) + idle,
            servers_memory: of_servers,
            tool_memory: of_tool,
        }
    }

    fn check(&self, data: &Path, store: &Path) -> Result<(), Error> {
        let (mut memory, mut devices) = (self.servers_memory + self.tool_memory, BTreeMap::new());
        for (dir, mb) in [(data, self.servers_disk), (store, self.store)] {
            let device = fs::metadata(dir).map_err(Error::file(dir))?.dev();
            devices.entry(device).or_insert((dir, 0.0)).1 += mb;
            memory += if is_memory(dir) { mb } else { 0.0 };
        }
        devices.into_values().try_for_each(|(dir, mb)| require_disk(dir, mb))?;
        require_memory(memory)
    }
}

fn require_memory(needed_mb: f64) -> Result<(), Error> {
    let info = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    match proc_field(&info, "MemAvailable:").map(|kib| kib as f64 * 1024.0 / MB) {
        Some(free_mb) if free_mb < needed_mb => {
            Err(Error::NoRoom { place: "memory".into(), needed_mb, free_mb })
        }
        _ => Ok(()),
    }
}

pub fn require_disk(dir: &Path, needed_mb: f64) -> Result<(), Error> {
    let system = rustix::fs::statvfs(dir).map_err(|why| Error::file(dir)(why.into()))?;
    let free_mb = system.f_bavail as f64 * system.f_frsize as f64 / MB;
    if free_mb < needed_mb {
        return Err(Error::NoRoom { place: dir.display().to_string(), needed_mb, free_mb });
    }
    Ok(())
}
