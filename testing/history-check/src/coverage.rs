//! How much a run must have tried for its verdict to count.
//!
//! A run that falls short goes on until it has enough or its overtime is spent.
//! So a slow machine takes longer, and a run that cannot try some promise fails.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::judge::{Promise, Verdict, Violation, judge_tenant};
use crate::stage::Stage;

const OVERTIME: Duration = Duration::from_secs(600);
const ELDERS: &str = "reached, tenants as old as the run";

/// A count, how often any run must have it, and how often for each minute of its length. The rates
/// are at most an eighth of what 8 busy cores gave.
type Quota = (&'static str, u64, f64);

const OF_DEEDS: &[Quota] = &[
    ("checked, deletions", 1, 2.0),
    ("checked, names that were used again", 1, 1.0),
    ("checked, recoveries before a deletion", 1, 2.0),
    ("done, operator: compaction", 1, 3.0),
    ("done, operator: drain", 1, 0.1),
    ("done, operator: eviction", 1, 10.0),
    ("done, operator: forced move", 1, 1.0),
    ("done, operator: horizon", 1, 10.0),
    ("done, operator: move", 1, 0.5),
    ("done, operator: sweep", 1, 5.0),
    (ELDERS, 24, 0.0),
];
const OF_ANSWERS: &[Quota] = &[
    ("checked, confirmed routes", 1, 100.0),
    ("checked, pages above durable", 1, 5000.0),
    ("checked, pages at bare durable positions", 1, 1000.0),
    ("checked, pages at durable positions", 1, 5000.0),
    ("checked, pages at the horizon", 1, 1000.0),
    ("checked, refusals as below_horizon", 1, 300.0),
    ("checked, refusals as conflict", 1, 20.0),
    ("checked, refusals as moved", 1, 100.0),
    ("checked, refusals as not_yet_ingested", 1, 20.0),
    ("checked, reports of marks", 1, 1000.0),
    ("checked, routes during a drain", 1, 5.0),
    ("reached, reads beside a flush or compaction", 1, 300.0),
    ("reached, reads of long chains", 1, 1000.0),
    ("reached, reads of old positions", 1, 1000.0),
    ("reached, reads of what was just written", 1, 500.0),
    ("reached, reads that waited for the store", 1, 500.0),
    ("sent, entries", 1, 5000.0),
];
const WITHOUT_LEASES: &[Quota] = &[("checked, appends that a replaced owner took", 1, 1.0)];
const WITH_LEASES: &[Quota] = &[("checked, reads that a replaced owner refused", 1, 1.0)];
const WITH_TOKENS: &[Quota] = &[("checked, intruders turned away", 1, 100.0)];
/// One that ends in a space is the sum of the counts that begin so. The rates of faults are at most
/// half of what the lanes deal.
const WITH_OUR_FAULTS: &[Quota] = &[
    ("done, server: ", 1, 30.0),
    ("done, controller: ", 1, 7.0),
    ("done, emulator: ", 1, 2.5),
    ("done, clocks: ", 1, 2.5),
    ("checked, positions found by time", 1, 5.0),
    ("reached, cached pages of server-2", 100, 500.0),
    ("reached, cached pages of server-3", 100, 500.0),
    ("reached, cached pages of server-4", 100, 500.0),
    ("reached, cached pages of server-5", 100, 500.0),
];

/// What one run must reach.
pub(crate) struct Coverage {
    length: Duration,
    quotas: Vec<Quota>,
}

impl Coverage {
    pub fn new(stage: &Stage, length: Duration) -> Coverage {
        let ignores_leases = stage.record.lock().setting.ignores_leases;
        let of_replaced_owners = if ignores_leases { WITHOUT_LEASES } else { WITH_LEASES };
        let mut quotas = [OF_DEEDS, OF_ANSWERS, of_replaced_owners].concat();
        quotas.extend(WITH_TOKENS.iter().filter(|_| stage.door.keyring.is_some()));
        quotas.extend(WITH_OUR_FAULTS.iter().filter(|_| stage.store.is_some()));
        Coverage { length, quotas }
    }

    /// Returns when the run has enough, or has used up its overtime.
    pub async fn await_enough(&self, stage: &Arc<Stage>) {
        let enough = async {
            while !self.is_reached(stage).await {
                sleep(Duration::from_secs(5)).await;
            }
        };
        _ = timeout(OVERTIME, enough).await;
    }

    /// Adds a violation for each count that is too low.
    pub fn demand(&self, stage: &Stage, verdict: &mut Verdict) {
        self.count_elders(stage, verdict);
        verdict.violations.extend(self.shortfalls(&self.quotas, verdict));
    }

    /// Judges copies of living tenants' records, but only once all else is there, and only as many
    /// as it takes.
    async fn is_reached(&self, stage: &Arc<Stage>) -> bool {
        let mut verdict =
            Verdict { counts: stage.verdict.lock().counts.clone(), violations: vec![] };
        verdict.count_injected(&stage.record.lock());
        self.count_elders(stage, &mut verdict);
        let mut subjects = stage.subjects();
        if !self.shortfalls(OF_DEEDS, &verdict).is_empty() {
            return false;
        }
        while !self.shortfalls(&self.quotas, &verdict).is_empty() {
            let (Some(subject), stage) = (subjects.pop(), stage.clone()) else { return false };
            let judge = move || {
                let record = subject.copy_record();
                let setting = stage.record.lock().setting.clone();
                judge_tenant(&subject.title(), &record, &setting)
            };
            verdict.absorb(spawn_blocking(judge).await.unwrap_or_default());
        }
        true
    }

    fn count_elders(&self, stage: &Stage, verdict: &mut Verdict) {
        let ages = stage.subjects().into_iter().map(|it| it.now() - it.born);
        verdict.count(ELDERS, ages.filter(|age| *age >= self.length).count());
    }

    fn shortfalls(&self, quotas: &[Quota], verdict: &Verdict) -> Vec<Violation> {
        let shortfall = |&(what, least, rate): &Quota| {
            let needed = least.max((rate * self.length.as_secs_f64() / 60.0) as u64);
            let is_meant =
                |name: &str| name == what || what.ends_with(' ') && name.starts_with(what);
            let had: u64 = verdict.counts.iter().filter(|it| is_meant(it.0)).map(|it| it.1).sum();
            let evidence = format!("only {had} of {needed}: {what}");
            (had < needed).then_some(Violation { promise: Promise::Coverage, evidence })
        };
        quotas.iter().filter_map(shortfall).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shortfalls(seconds: u64, counts: &[(&str, u64)]) -> Vec<String> {
        let quotas =
            [OF_DEEDS, OF_ANSWERS, WITHOUT_LEASES, WITH_LEASES, WITH_TOKENS, WITH_OUR_FAULTS]
                .concat();
        let ample = quotas.iter().map(|(what, ..)| (*what, 1 << 40));
        let counts = ample.chain(counts.iter().copied()).map(|(what, it)| (what.into(), it));
        let verdict = Verdict { counts: counts.collect(), violations: vec![] };
        let coverage = Coverage { length: Duration::from_secs(seconds), quotas };
        coverage.shortfalls(&coverage.quotas, &verdict).into_iter().map(|it| it.evidence).collect()
    }

    #[test]
    fn even_the_shortest_run_fails_for_anything_that_it_never_tried() {
        assert_eq!(shortfalls(0, &[]), [""; 0]);
        for (what, least, _) in
            [OF_DEEDS, OF_ANSWERS, WITHOUT_LEASES, WITH_LEASES, WITH_TOKENS, WITH_OUR_FAULTS]
                .concat()
        {
            assert_eq!(shortfalls(0, &[(what, 0)]), [format!("only 0 of {least}: {what}")]);
        }
    }

    #[test]
    fn a_long_run_fails_with_counts_that_would_do_for_a_short_one() {
        let counts =
            [("checked, deletions", 59), ("done, server: ", 0), ("done, server: Kill", 60)];
        assert_eq!(shortfalls(120, &counts), [""; 0]);
        let expected = ["only 59 of 60: checked, deletions", "only 60 of 900: done, server: "];
        assert_eq!(shortfalls(1800, &counts), expected);
    }

    #[test]
    fn a_run_fails_if_few_tenants_lived_through_all_of_it() {
        assert_eq!(shortfalls(1800, &[(ELDERS, 23)]), [format!("only 23 of 24: {ELDERS}")]);
    }
}
