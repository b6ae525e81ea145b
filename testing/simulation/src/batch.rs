//! Runs many seeds, each in a process of its own, and adds up what they counted.

#![expect(clippy::disallowed_methods, reason = "a batch of runs is limited by real time")]

use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::tally::Outcome;

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: usize,
    /// Depends on each seed's fingerprint, and not on the order in which they ended.
    fingerprint: u64,
    /// How often each thing happened, and in how many seeds.
    counts: BTreeMap<String, (u64, u64)>,
}

pub fn run(
    seeds: impl Iterator<Item = u64> + Send,
    limit: Duration,
    jobs: NonZero<usize>,
    most_failures: usize,
) -> anyhow::Result<ExitCode> {
    let (program, started) = (std::env::current_exe()?, Instant::now());
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new(Totals::default()));
    let next = || {
        seeds
            .lock()
            .next()
            .filter(|_| started.elapsed() < limit && totals.lock().failed < most_failures)
    };
    let work = || {
        while let Some(seed) = next() {
            let output = Command::new(&program).args(["seed", &seed.to_string()]).output()?;
            let mut totals = totals.lock();
            match serde_json::from_slice(&output.stdout) {
                Ok(outcome) if output.status.success() => totals.add(outcome),
                _ => {
                    totals.failed += 1;
                    let said = [output.stdout, output.stderr].concat();
                    println!(
                        "seed {seed} failed ({}): {}",
                        output.status,
                        String::from_utf8_lossy(&said).trim()
                    );
                    println!("  replay it with: {} seed {seed} --trace", program.display());
                }
            }
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs.get()).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("no panic"))
    })?;

    let Totals { passed, failed, fingerprint, counts } = totals.into_inner();
    println!("{:>12} {:>9}", "times", "in seeds");
    counts.iter().for_each(|(what, (times, seeds))| println!("{times:>12} {seeds:>9}  {what}"));
    let seconds = started.elapsed().as_secs_f64();
    println!(
        "{passed} seeds passed and {failed} failed in {seconds:.1} s; fingerprint {fingerprint:016x}"
    );
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Totals {
    fn add(&mut self, Outcome { fingerprint, counts }: Outcome) {
        self.passed += 1;
        self.fingerprint ^= fingerprint;
        for (what, times) in counts {
            let total = self.counts.entry(what).or_default();
            *total = (total.0 + times, total.1 + 1);
        }
    }
}
