//! One seed, from start to verdict.

use rustix::process::{Resource, Rlimit, setrlimit};

use crate::cluster::Cluster;
use crate::faults::Nemesis;
use crate::plan::{
    Plan, is_branching_seed, is_churning_seed, is_cramped_seed, is_dropping_seed, is_locking_seed,
    is_orderly_seed, is_stranding_seed, is_zoned_seed,
};
use crate::tally::{self, fail, trace};
use crate::{clients, dice, logs, model, overload, recovery, world};

/// A task that never waits stops the simulated clock, so only this can end its run.
const MOST_CPU_SECONDS: u64 = 300;

pub fn run(seed: u64, is_traced: bool) -> ! {
    dice::seed(seed);
    _ = setrlimit(
        Resource::Cpu,
        Rlimit { current: Some(MOST_CPU_SECONDS), maximum: Some(MOST_CPU_SECONDS + 1) },
    );
    std::panic::set_hook(Box::new(|panic| {
        fail("Panics", format!("{panic}\n{}", std::backtrace::Backtrace::capture()))
    }));
    logs::listen();
    if is_traced {
        tally::start_tracing();
    }

    if overload::is_overload_seed(seed) {
        overload::run(seed);
    } else {
        let mut plan = if is_orderly_seed(seed) {
            Plan::draw_orderly()
        } else if is_cramped_seed(seed) {
            Plan::draw_cramped()
        } else if is_branching_seed(seed) {
            Plan::draw_branching()
        } else if is_zoned_seed(seed) {
            Plan::draw_zoned()
        } else if is_stranding_seed(seed) {
            Plan::draw_stranding()
        } else if is_churning_seed(seed) {
            Plan::draw_churning()
        } else {
            Plan::draw()
        };
        for tenant in &mut plan.tenants {
            tenant.has_drops = is_dropping_seed(seed);
            tenant.has_write_lock = is_locking_seed(seed);
        }
        let mut cluster = Cluster::new(plan);
        trace!("{:?}", cluster.plan);
        clients::start(&mut cluster);
        if is_orderly_seed(seed) {
            model::planned::set_all_planned(true);
            Nemesis::restart_in_order(&mut cluster);
        } else {
            Nemesis::torment(&mut cluster);
        }
        recovery::demand_recovery(&mut cluster);
    }

    tally::add("done: seconds simulated", world::now() / 1000);
    println!("{}", serde_json::to_string(&tally::outcome()).expect("it is plain JSON"));
    std::process::exit(0)
}
