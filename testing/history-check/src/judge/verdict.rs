//! What the judge found.

use std::collections::BTreeMap;
use std::fmt;

use crate::record::Record;

/// What a record is held against. This crate's `README.md` has the rules of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// What was reported durable is never lost or changed.
    Durability,
    /// A read has every change up to its position and nothing after, wherever its files are.
    ExactReads,
    /// A replaced owner's writes are never seen.
    Fencing,
    /// No owner answers a request that is sent after its successor has answered, or after its tenant's
    /// deletion was confirmed.
    Leases,
    /// Reads below the horizon are refused, and only those.
    Horizon,
    /// A time gives no position from after that time.
    Times,
    /// Marks are in order, are of log that was sent, and answer their request.
    HonestMarks,
    /// A deleted tenant stays deleted, and has nothing to do with the next of its name.
    Deletion,
    /// No controller vouches for an owner that has been replaced.
    Routes,
    /// A drained server has no tenant until it is filled.
    Drains,
    /// Another tenant's token gets nothing, and learns nothing.
    Access,
    /// Faults cause only refusals that can be retried.
    RetryableRefusals,
    /// Nothing crashes, and when the faults end everything works again.
    Recovery,
    /// The run tried each promise often enough for its silence to mean something.
    Coverage,
}

/// One broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// The tenant, the time and the answer that broke it.
    pub evidence: String,
}

/// What was checked, and what was wrong. Its text is a report for people.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// How often each kind of thing was checked or injected.
    pub counts: BTreeMap<String, u64>,
    /// Empty if every promise was kept.
    pub violations: Vec<Violation>,
}

impl Verdict {
    pub(crate) fn count(&mut self, what: &str, more: usize) {
        match self.counts.get_mut(what) {
            Some(count) => *count += more as u64,
            None => _ = self.counts.insert(what.into(), more as u64),
        }
    }

    pub(crate) fn count_injected(&mut self, record: &Record) {
        record.injected.iter().for_each(|(_, what, _)| self.count(&format!("done, {what}"), 1));
    }

    pub(crate) fn absorb(&mut self, other: Verdict) {
        other.counts.iter().for_each(|(what, &count)| self.count(what, count as usize));
        self.violations.extend(other.violations);
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>10}  {what}"))?;
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        for Violation { promise, evidence } in &self.violations {
            by_promise.entry(promise).or_default().push(evidence);
        }
        for (promise, evidence) in by_promise {
            writeln!(f, "BROKEN {} times: {promise:?}", evidence.len())?;
            evidence.iter().take(10).try_for_each(|evidence| writeln!(f, "    {evidence}"))?;
        }
        write!(f, "{} violations", self.violations.len())
    }
}
