//! The tenants of a workload, and how far each one's log is due at any time.
//!
//! Times are seconds from the start of the first phase. A tenant's supply of log grows evenly with
//! its share of its group's rate, and an entry is due once the supply reaches its end.

use std::ops::Range;
use std::time::Duration;

use tidewell_types::{Lsn, TenantName};

use super::log::{Log, Shape};
use super::random::Seed;
use super::window::Window;
use crate::workload::{Group, MB, Workload};

#[derive(Debug)]
pub struct Plan {
    pub workload: Workload,
    pub seed: Seed,
    /// When each phase runs.
    pub phases: Vec<Range<f64>>,
    /// The tenants of every group, one group after another.
    pub tenants: Vec<Tenant>,
    /// Which of them each group reads.
    pub members: Vec<Range<usize>>,
    pub(super) windows: Vec<Window>,
    /// For each group and phase, bytes of log a second.
    ingest: Vec<Vec<f64>>,
}

#[derive(Debug)]
pub struct Tenant {
    pub name: TenantName,
    /// The group that has its data.
    pub group: usize,
    /// Its number within that group.
    pub member: usize,
    pub first_server: usize,
    pub log: Log,
}

impl Tenant {
    /// Each request clones its tenant's name, and threads that shared one would contend for its count.
    pub fn unshared_name(&self) -> TenantName {
        self.name.as_str().parse().expect("it has been parsed before")
    }
}

impl Plan {
    pub fn new(workload: Workload) -> Plan {
        Plan::seeded(Seed(workload.seed as u64), workload)
    }

    /// A plan whose tenants have names, data and arrivals that no other prefix gives them.
    pub fn with_prefix(workload: Workload, prefix: &str) -> Plan {
        let mut plan = Plan::seeded(Seed(workload.seed as u64).named(prefix), workload);
        for Tenant { name, .. } in &mut plan.tenants {
            *name = format!("{prefix}-{name}").parse().expect("a prefix is short and plain");
        }
        plan
    }

    fn seeded(seed: Seed, workload: Workload) -> Plan {
        let (mut tenants, mut owned) = (Vec::new(), Vec::new());
        for (index, group) in workload.groups.iter().enumerate() {
            let first = tenants.len();
            if group.tenants_of.is_empty() {
                tenants.extend(tenants_of(&workload, index, seed.named(&group.name)));
            }
            owned.push(first..tenants.len());
        }
        let owner = |group| workload.owner_of(group).expect("parsing checked tenants_of");
        let members: Vec<_> = (0..owned.len()).map(|group| owned[owner(group)].clone()).collect();
        let windows = (workload.groups.iter().zip(&members))
            .map(|(group, members)| Window::new(group, members.len() as u32))
            .collect();
        let rates = |group: &Group| {
            let rates = workload.phases.iter().map(|phase| phase.ingest.get(&group.name));
            rates.map(|rate| rate.map_or(0.0, |rate| rate * MB)).collect()
        };
        let ingest = workload.groups.iter().map(rates).collect();
        let mut end = 0.0;
        let phases = workload.phases.iter().map(|phase| {
            let start = end;
            end += phase.seconds;
            start..end
        });
        Plan { seed, phases: phases.collect(), tenants, members, windows, ingest, workload }
    }

    /// When the last phase ends.
    pub fn end_s(&self) -> f64 {
        self.phases[self.phases.len() - 1].end
    }

    /// The start, each second, and the end of each phase.
    pub fn sample_times(&self) -> Vec<f64> {
        let mut times: Vec<_> = (0..=self.end_s() as u32).map(f64::from).collect();
        times.retain(|&second| self.phases.iter().all(|phase| (phase.end - second).abs() > 1e-7));
        times.extend(self.phases.iter().map(|phase| phase.end));
        times.sort_by(f64::total_cmp);
        times
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs_f64(self.workload.cluster.timeout_ms / 1000.0)
    }

    /// The data keys that apply to a tenant.
    pub fn data_of(&self, tenant: usize) -> &Group {
        &self.workload.groups[self.tenants[tenant].group]
    }

    /// The index of a group that the workload names.
    pub fn group(&self, name: &str) -> usize {
        self.workload.group_named(name).expect("parsing checked every group's name")
    }

    /// How many of a tenant's entries, those of setup included, are due by `at_s`.
    #[inline]
    pub fn entries_due(&self, tenant: usize, at_s: f64) -> u64 {
        let Tenant { group, member, log, .. } = &self.tenants[tenant];
        let (window, mut supply) = (&self.windows[*group], 0.0);
        for (phase, rate) in self.phases.iter().zip(&self.ingest[*group]) {
            if phase.start >= at_s {
                break;
            }
            let until = window.exposure(*member, at_s.min(phase.end));
            supply += rate * (until - window.exposure(*member, phase.start));
        }
        log.entries_through(Lsn(log.supply_start + supply as u64))
    }

    /// A tenant's newest position that is due by `at_s`.
    #[inline]
    pub fn tip(&self, tenant: usize, at_s: f64) -> Lsn {
        self.tenants[tenant].log.end_of(self.entries_due(tenant, at_s))
    }

    /// When a tenant's supply of log reaches `lsn`, or the end of the phases if it never does.
    #[inline]
    pub fn due_s(&self, tenant: usize, lsn: Lsn) -> f64 {
        let Tenant { group, member, log, .. } = &self.tenants[tenant];
        let window = &self.windows[*group];
        let mut owed = lsn.0.saturating_sub(log.supply_start) as f64;
        for (phase, rate) in self.phases.iter().zip(&self.ingest[*group]) {
            let before = window.exposure(*member, phase.start);
            let supplied = rate * (window.exposure(*member, phase.end) - before);
            if owed <= supplied {
                return window
                    .time_of(*member, before + owed / rate)
                    .max(phase.start)
                    .min(phase.end);
            }
            owed -= supplied;
        }
        self.end_s()
    }
}

fn tenants_of(workload: &Workload, index: usize, seed: Seed) -> impl Iterator<Item = Tenant> {
    let group = &workload.groups[index];
    let shape = Shape::new(group, seed);
    (0..group.tenants as usize).map(move |member| {
        // A group's name may be too long for a tenant's, or start with an underscore.
        let name = format!("g{index}-{:.32}-{member}", group.name);
        Tenant {
            name: name.parse().expect("a valid name"),
            group: index,
            member,
            first_server: usize::try_from(group.server)
                .unwrap_or(member % workload.cluster.servers),
            log: Log::new(group, &name, shape.clone(), seed.named("tenant").at(member as u64)),
        }
    })
}
