//! What a job says of one page, and whether the runs of that page in its inputs bear that out.
//!
//! A table has each run's first position and its count of records, but not its last position. So it can
//! leave a claim in doubt that is true. Runs of one version each never do.

use tidewell_layer::{Run, Stratum, StratumKind};
use tidewell_types::{Lsn, PageNo};

use crate::compact::MAX_CHAIN;

/// What has gone into one page of the output.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub page: PageNo,
    pub taken: Taken,
    /// The position of the newest version.
    pub newest: Lsn,
    /// False for an image of zeros, which its layer leaves out.
    pub is_stored: bool,
}

/// Which of a page's versions a job has taken.
#[derive(Clone, Copy, Debug)]
pub enum Taken {
    /// Every version that the inputs have.
    All { versions: u64 },
    /// The page as of `base`, or zeros if that is 0, and then so many records.
    Above { base: Lsn, records: u32 },
}

/// What the inputs show of the page of one claim.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    /// The count that the claim must have.
    least: u64,
    /// It may have this many more, which lie in a run that begins at or below its base.
    spare: u32,
    /// The records since the last base.
    chain: u32,
    /// The first position of the newest run in a delta.
    newest: Lsn,
    is_in_inputs: bool,
    /// Whether a run has begun with a base at the position of the claim's.
    has_own_base: bool,
    has_skipped_base: bool,
}

impl Evidence {
    /// Takes the page's runs, oldest first.
    #[inline]
    pub fn add(&mut self, claim: &Claim, stratum: &Stratum, run: Run) {
        let is_delta = stratum.kind() == StratumKind::Delta;
        let records = u32::from(run.records).saturating_sub(run.is_base.into());
        match claim.taken {
            Taken::All { .. } => self.least += u64::from(run.records),
            Taken::Above { .. } if !is_delta => {}
            Taken::Above { base, .. } if run.first_lsn > base => {
                // Memory need not have the cuts that were made later, which change nothing.
                let may_be_cut = run.first_lsn == self.newest || self.chain >= MAX_CHAIN;
                self.has_skipped_base |= run.is_base && !may_be_cut;
                self.least += u64::from(records);
            }
            Taken::Above { base, .. } if run.first_lsn < base => {
                let may_reach_above = stratum.end() > base;
                self.spare = if may_reach_above { run.records.saturating_sub(1).into() } else { 0 };
            }
            // The job has begun with this base, or with an earlier one at the same position.
            Taken::Above { .. } if run.is_base => {
                let above_earlier = self.spare.saturating_add(self.least as u32);
                self.spare = if self.has_own_base { above_earlier } else { 0 };
                (self.least, self.has_own_base) = (records.into(), true);
            }
            Taken::Above { .. } => self.spare += records,
        }
        self.chain = if run.is_base { records } else { self.chain.saturating_add(records) };
        self.newest = if is_delta { run.first_lsn } else { self.newest };
        self.is_in_inputs = true;
    }

    /// Whether `claim` fits the runs, in an output that ends at `end`.
    pub fn bears_out(&self, claim: &Claim, end: Lsn) -> bool {
        let count = match claim.taken {
            Taken::All { versions } => versions,
            Taken::Above { records, .. } => records.into(),
        };
        (self.least..=self.least + u64::from(self.spare)).contains(&count)
            && (self.newest..=end).contains(&claim.newest)
            && (self.is_in_inputs || !claim.is_stored)
            && !self.has_skipped_base
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewell_layer::{LayerId, LayerWriter, Namespace, ObjectName, Tile};
    use tidewell_types::Generation;

    use super::*;

    const BASE: bool = true;
    const PLAIN: bool = false;

    /// Whether `runs` of a delta from 10 to 1,000 bear out a page that was built in memory.
    fn fits(runs: &[(u64, u16, bool)], (base, records, newest): (u64, u32, u64)) -> bool {
        let (tenant, generation) = ("a".parse().unwrap(), Generation(1));
        let namespace = Arc::new(Namespace { tenant, created: generation });
        let object = ObjectName { namespace, generation, counter: 0 };
        let layer = Arc::new(LayerWriter::new(object, LayerId([0; 16])).finish().layer);
        let page = PageNo(0);
        let delta =
            Stratum::new(Lsn(10), Lsn(1000), vec![Tile { first_page: page, layer }]).unwrap();
        let taken = Taken::Above { base: Lsn(base), records };
        let claim = Claim { page, taken, newest: Lsn(newest), is_stored: true };
        let mut evidence = Evidence::default();
        for &(lsn, records, is_base) in runs {
            let run = Run { page, first_lsn: Lsn(lsn), records, is_base, opens_block: false };
            evidence.add(&claim, &delta, run);
        }
        evidence.bears_out(&claim, delta.end())
    }

    #[test]
    fn every_record_above_the_base_must_be_applied_once() {
        let runs = [(20, 3, PLAIN), (40, 3, BASE), (60, 2, PLAIN)];
        assert_eq!([3, 4, 5].map(|count| fits(&runs, (40, count, 70))), [false, true, false]);
    }

    #[test]
    fn a_base_inside_a_run_may_have_any_of_its_records() {
        let fitting =
            (0..7).filter(|&count| fits(&[(20, 3, PLAIN), (60, 2, PLAIN)], (25, count, 70)));
        assert_eq!(Vec::from_iter(fitting), [2, 3, 4]);
    }

    #[test]
    fn only_a_base_that_may_be_a_cut_can_be_passed_over() {
        assert!(!fits(&[(20, 3, PLAIN), (40, 2, BASE)], (5, 4, 50)));
        assert!(fits(&[(20, 2, PLAIN), (40, 1, PLAIN), (40, 2, BASE)], (5, 4, 50)));
        assert!(fits(&[(20, 130, PLAIN), (400, 2, BASE)], (5, 131, 500)));
    }

    #[test]
    fn a_cut_at_the_lsn_of_a_logged_base_need_not_be_the_jobs_base() {
        let runs = [(20, 131, BASE), (20, 3, BASE)];
        let counts = [1, 2, 132, 133].map(|count| fits(&runs, (20, count, 30)));
        assert_eq!(counts, [false, true, true, false]);
    }

    #[test]
    fn a_page_that_is_stale_too_new_or_in_no_input_is_refused() {
        assert!(fits(&[(20, 1, BASE)], (20, 0, 20)));
        assert!(!fits(&[(20, 1, BASE)], (5, 0, 5)));
        assert!(!fits(&[(20, 1, BASE)], (1001, 0, 1001)));
        assert!(!fits(&[], (5, 0, 5)));
    }
}
