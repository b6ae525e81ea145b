//! Finds how much memory the process can have before the kernel kills it.

use std::sync::LazyLock;

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The default does not grow beyond this, because other programs may share the limit.
const MOST_DEFAULT_MB: u32 = 2000;

/// The least of the machine's memory and the limits of the process's control group and its parents.
pub static MEMORY_LIMIT_BYTES: LazyLock<Option<u64>> = LazyLock::new(read_limit_bytes);

fn read_limit_bytes() -> Option<u64> {
    let mut system = System::new().ok()?;
    let pid = sysinfo::get_current_pid().ok()?;
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, nothing);
    system.refresh_memory();
    let of_group = system.process(pid).and_then(|process| process.cgroup_limits());
    let limit_bytes = of_group.map_or(system.total_memory(), |limits| limits.total_memory);
    (limit_bytes > 0).then_some(limit_bytes)
}

/// The default budget. It leaves a tenth of the limit for sockets and the kernel's other needs.
pub fn default_memory_mb(limit_bytes: Option<u64>) -> u32 {
    let fitting_mb = limit_bytes.map_or(u64::MAX, |bytes| bytes / 1_000_000 * 9 / 10);
    fitting_mb.min(MOST_DEFAULT_MB.into()) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_budget_fits_in_a_small_container() {
        assert!(MEMORY_LIMIT_BYTES.is_some());
        let limits = [Some(600_000_000), Some(1 << 30), Some(64 << 30), None];
        assert_eq!(limits.map(default_memory_mb), [540, 965, 2000, 2000]);
    }
}
