//! Which cluster a run plays on: one that it starts, or one that it is given the address of.

use std::path::PathBuf;
use std::str::FromStr;
use std::time::SystemTime;

use crate::Error;
use crate::reach::Reach;
use crate::workload::{Action, Store, Workload};

/// The cluster of a run.
#[derive(Clone, Debug)]
pub enum Target {
    /// One of its own, on this machine.
    Own(Own),
    /// One that others run, and that other hosts may be driving too.
    Given(Given),
}

/// How a run starts its own cluster.
#[derive(Clone, Debug)]
pub struct Own {
    /// The `tidewell` executable that the cluster is made of.
    pub executable: PathBuf,
    /// Where the servers' directories are made. `None`: a temporary place on a disk.
    pub data_dir: Option<PathBuf>,
    /// Where the store's directory is made. `None`: in memory if it fits, or else with the servers'.
    pub store_dir: Option<PathBuf>,
    /// Whether it demands tokens and speaks TLS, with keys that are thrown away afterwards.
    pub secure: bool,
    /// How many threads make the reads, up to one for each client. `None`: one for each.
    pub read_threads: Option<usize>,
}

/// How a run shares a cluster that it did not start.
#[derive(Clone, Debug)]
pub struct Given {
    /// Where it is, and what lets a client in.
    pub reach: Reach,
    /// Sets this run's tenants, and their data, apart from every other run's.
    pub prefix: Prefix,
    /// When the first phase starts. `None`: as soon as setup ends.
    pub start_at: Option<SystemTime>,
    /// Whether the tenants are left behind by a run that passes. One that fails always leaves them.
    pub keep_tenants: bool,
}

/// What the names of a run's tenants start with. It has no hyphen, so none starts another's names.
#[derive(Clone, Debug)]
pub struct Prefix(pub(crate) String);

impl FromStr for Prefix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Prefix, Self::Err> {
        let allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit();
        let is_valid = (1..=12).contains(&text.len()) && text.bytes().all(allowed);
        is_valid.then(|| Prefix(text.into())).ok_or("it must be 1 to 12 small letters and digits")
    }
}

impl Target {
    /// Refuses a workload that asks for what the tool could not do, or not without harm to others.
    pub(crate) fn admit(&self, workload: &Workload) -> Result<(), Error> {
        let Target::Given(_) = self else { return Ok(()) };
        for event in &workload.events {
            match event.action {
                Action::Migrate | Action::Split | Action::Evict | Action::Burst => {}
                Action::Kill
                | Action::Wipe
                | Action::Pause
                | Action::KillLeader
                | Action::Roll
                | Action::Damage
                | Action::Store
                | Action::BusyCores
                | Action::BusyDisk => {
                    return Err(Error::NeedsOwnCluster(format!("event {}", event.name)));
                }
            }
        }
        if workload.cluster.disk_iops > 0.0 || workload.cluster.disk_mb_s > 0.0 {
            return Err(Error::NeedsOwnCluster("a limit on the disk's speed".into()));
        }
        if workload.cluster.idle_tenants > 0 {
            return Err(Error::NeedsOwnCluster("idle_tenants".into()));
        }
        if workload.groups.iter().any(|group| group.old_pages > 0) {
            return Err(Error::NeedsOwnCluster("old_pages".into()));
        }
        // It takes pausing the compactions of every tenant on the server.
        if workload.groups.iter().any(|group| group.history_files > 0) {
            return Err(Error::NeedsOwnCluster("history_files".into()));
        }
        match workload.store == (Store { max_mb: workload.store.max_mb, ..Store::default() }) {
            true => Ok(()),
            false => Err(Error::NeedsOwnCluster("[store]".into())),
        }
    }
}
