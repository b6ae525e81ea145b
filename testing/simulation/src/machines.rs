//! Gives each process a runtime with a clock of its own, and decides whose turn it is.
//!
//! A crash drops a runtime, and a pause gives it no turns. A process gets a turn when an event is
//! due on its machine, and otherwise only once its clock has fallen a stride behind the true time,
//! which keeps idle processes cheap. It always catches up before it sees an event. So what it does
//! on a timer may be up to a stride late, as on a busy machine, and nothing is ever early.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance, sleep_until};

use crate::tally::fail;
use crate::world::{self, Event, Host, Life};
use crate::{dice, network};

pub struct Machines {
    stride: u64,
    processes: BTreeMap<Host, Process>,
}

struct Process {
    life: Life,
    runtime: Runtime,
    /// The true time that it has been run up to, and what its own clock said then.
    reached: (u64, Instant),
    is_paused: bool,
}

impl Machines {
    pub fn new(stride: u64) -> Machines {
        Machines { stride, processes: BTreeMap::new() }
    }

    pub fn start(&mut self, host: Host) -> Life {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .event_interval(dice::scale(61) as u32)
            .on_thread_start(|| fail("Determinism", "a process started a thread"))
            .build()
            .expect("it needs nothing of the operating system");
        let reached = (world::now(), runtime.block_on(async { Instant::now() }));
        let life = Life::begin(host);
        network::power_on(host);
        let process = Process { life: life.clone(), runtime, reached, is_paused: false };
        assert!(self.processes.insert(host, process).is_none(), "{host:?} is in use");
        life
    }

    pub fn spawn(&self, host: Host, task: impl Future<Output = ()> + Send + 'static) {
        self.processes[&host].runtime.spawn(task);
    }

    pub fn life(&self, host: Host) -> Option<&Life> {
        self.processes.get(&host).map(|process| &process.life)
    }

    pub fn kill(&mut self, host: Host) {
        if let Some(Process { life, runtime, .. }) = self.processes.remove(&host) {
            life.end();
            network::close_all(&life);
            world::as_process(&life, || drop(runtime));
        }
    }

    pub fn pause(&mut self, host: Host) {
        self.processes.entry(host).and_modify(|process| process.is_paused = true);
    }

    /// A stopped process finds that time has passed, but that of a suspended machine does not.
    pub fn resume(&mut self, host: Host, clock_ran: bool) {
        let Some(process) = self.processes.get_mut(&host).filter(|it| it.is_paused) else { return };
        let (then, clock) = process.reached;
        let gap =
            Duration::from_millis(if clock_ran { world::now().saturating_sub(then) } else { 0 });
        world::as_process(&process.life, || process.runtime.block_on(advance(gap)));
        (process.reached, process.is_paused) = ((world::now().max(then), clock + gap), false);
    }

    pub fn run_for(&mut self, duration: u64) {
        let end = world::now() + duration;
        while world::now() < end {
            let running = self.processes.values().filter(|process| process.is_running());
            let turn = running.map(|process| process.reached.0 + self.stride).min();
            let mut due = world::advance(turn.unwrap_or(end).clamp(world::now() + 1, end));
            for (host, process) in self.processes.iter_mut().filter(|(_, it)| it.is_running()) {
                let events = due.extract_if(.., |(target, _)| target == host).map(|(_, it)| it);
                let events: Vec<_> = events.collect();
                if !events.is_empty() || process.reached.0 + self.stride <= world::now() {
                    process.take_turn(events);
                }
            }
            due.into_iter().for_each(|(_, event)| event());
        }
    }
}

impl Process {
    fn is_running(&self) -> bool {
        !self.is_paused && !self.life.is_over()
    }

    /// A paused clock moves only when every task waits, so a sleep runs them all until they do.
    fn take_turn(&mut self, events: Vec<Event>) {
        let (then, clock) = self.reached;
        let present = clock + Duration::from_millis(world::now() - then);
        let end = present + Duration::from_millis(1);
        let turn = async {
            if !events.is_empty() && present > clock {
                sleep_until(present).await;
            }
            events.into_iter().for_each(|event| event());
            sleep_until(end).await;
        };
        world::as_process(&self.life, || self.runtime.block_on(turn));
        self.reached = (world::now() + 1, end);
    }
}
