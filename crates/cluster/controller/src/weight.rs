//! What a tenant takes of a server's cores, memory and cache.
//!
//! The costs are fixed estimates that leave some slack. By them, 300,000 reads and 500 MB of log a
//! second fill 16 cores, and 80,000 small idle tenants fill 8 GB of memory. History that nobody reads
//! takes only the memory of its index.

use std::array;
use std::iter::Sum;
use std::ops::{Add, Index, Sub};

use tidewell_protocol::control::Load;
use tidewell_protocol::http::Capacity;

const READ_CPU_US: u64 = 27;
const LOG_KB_CPU_US: u64 = 14;
const COMMIT_CPU_US: f64 = 1000.0;
const EXTRA_READ_CPU_US: u64 = 15;
const COMPACTED_KB_CPU_US: u64 = 2;

#[derive(Clone, Copy)]
pub(crate) enum Resource {
    /// In microseconds of one core each second.
    Cpu,
    /// In KB.
    Memory,
    /// In KB.
    Cache,
}

pub(crate) const RESOURCES: [Resource; 3] = [Resource::Cpu, Resource::Memory, Resource::Cache];

/// An amount of each [`Resource`]: what some tenants take, or what some servers have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Weight([u64; 3]);

impl Weight {
    pub(crate) const IDLE: Weight = Weight([20, 100, 0]);
    /// Amounts that matter about equally: 75 reads a second, one tenant, and 500 MB of hot data.
    pub(crate) const UNIT: Weight = Weight([2000, 100, 500_000]);

    pub(crate) fn of_tenant(load: Load, commits_per_second: f64) -> Weight {
        let cpu_us = u64::from(load.reads_per_second) * READ_CPU_US
            + u64::from(load.ingest_kb_per_second) * LOG_KB_CPU_US
            + u64::from(load.extra_reads_per_second) * EXTRA_READ_CPU_US
            + u64::from(load.compacted_kb_per_second) * COMPACTED_KB_CPU_US
            + (commits_per_second * COMMIT_CPU_US) as u64;
        let index_kb = u64::from(load.index_kb).saturating_sub(Weight::IDLE[Resource::Memory]);
        Weight::IDLE + Weight([cpu_us, index_kb, u64::from(load.hot_mb) * 1000])
    }

    /// No amount is 0.
    pub(crate) fn of_server(Capacity { cores, memory_mb, disk_mb }: Capacity) -> Weight {
        let [cores, memory_mb, disk_mb] = [cores.max(1), memory_mb.max(1), disk_mb].map(u64::from);
        Weight([cores * 1_000_000, memory_mb * 1000, (memory_mb + disk_mb) * 1000])
    }

    /// One number by which to sort, in thousandths of a [`Weight::UNIT`].
    pub(crate) fn rank(self) -> u64 {
        RESOURCES.iter().map(|&it| self[it] * 1000 / Weight::UNIT[it]).sum()
    }

    pub(crate) fn share_of(self, capacity: Weight, resource: Resource) -> f64 {
        self[resource] as f64 / capacity[resource] as f64
    }

    /// The largest share that it takes of any resource, unless there is no capacity at all.
    pub(crate) fn percent_of(self, capacity: Weight) -> Option<u64> {
        RESOURCES.iter().filter_map(|&it| (100 * self[it]).checked_div(capacity[it])).max()
    }

    pub(crate) fn midpoint(self, other: Weight) -> Weight {
        Weight(array::from_fn(|at| self.0[at].midpoint(other.0[at])))
    }
}

impl Index<Resource> for Weight {
    type Output = u64;

    fn index(&self, resource: Resource) -> &u64 {
        &self.0[resource as usize]
    }
}

impl Add for Weight {
    type Output = Weight;

    fn add(self, other: Weight) -> Weight {
        Weight(array::from_fn(|at| self.0[at] + other.0[at]))
    }
}

impl Sub for Weight {
    type Output = Weight;

    fn sub(self, other: Weight) -> Weight {
        Weight(array::from_fn(|at| self.0[at] - other.0[at]))
    }
}

impl Sum for Weight {
    fn sum<I: Iterator<Item = Weight>>(weights: I) -> Weight {
        weights.fold(Weight::default(), Weight::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent(tenants: usize, load: Load) -> u64 {
        let server =
            Weight::of_server(Capacity { cores: 16, memory_mb: 64_000, disk_mb: 2_000_000 });
        let weight: Weight = (0..tenants).map(|_| Weight::of_tenant(load, 0.0)).sum();
        weight.percent_of(server).unwrap()
    }

    #[test]
    fn history_weighs_only_by_its_index_and_by_what_is_read_of_it() {
        let idle = Load { stored_mb: 50_000, index_kb: 170, ..Load::default() };
        assert_eq!(percent(4000, idle), 1);
        assert_eq!(percent(4000, Load { hot_mb: 258, ..idle }), 50);
    }

    #[test]
    fn deep_misses_and_compaction_weigh_on_the_cores() {
        assert_eq!(percent(1, Load { extra_reads_per_second: 160_000, ..Load::default() }), 15);
        assert_eq!(percent(1, Load { compacted_kb_per_second: 800_000, ..Load::default() }), 10);
    }
}
