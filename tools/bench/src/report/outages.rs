//! How long tenants went unanswered, which dates the recovery from a fault that the tool never saw.
//!
//! A tenant is unanswered from when one of its queries is due until it answers that query or a later
//! one of the same group. So one slow read among quick ones is no outage, and an outage is measured
//! to its end even if the reads that met its beginning ran out of time.

use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;

use crate::plan::Plan;
use crate::record::{Outcome, Query, Sheet};

/// A tenant counts in `unanswered_tenants` if it went unanswered for this long.
const OUTAGE_S: f64 = 1.0;

/// From when a query was due until its tenant next answered, which may be never.
#[derive(Clone, Debug)]
struct Silence {
    time: Range<f64>,
    tenant: u32,
    group: u32,
}

/// The silences of a run, in the order of their beginnings.
pub struct Outages(Vec<Silence>);

impl Outages {
    pub fn new(sheets: &[Sheet]) -> Outages {
        let own_silence = |sheet: &Sheet, query: &Query| {
            let (&Query { at_s, tenant, group, .. }, read) =
                (query, sheet.reads_of(query).first()?);
            let end_s = match read.outcome {
                Outcome::Answered | Outcome::Wrong => at_s + f64::from(read.wait_us) / 1e6,
                Outcome::Failed => f64::INFINITY,
                // A read of the future is meant to wait.
                Outcome::Refused => return None,
            };
            Some(Silence { time: at_s..end_s, tenant, group })
        };
        let each = sheets.iter().flat_map(|sheet| sheet.queries.iter().map(move |q| (sheet, q)));
        let mut silences: Vec<_> = each.filter_map(|(sheet, q)| own_silence(sheet, q)).collect();
        silences.par_sort_unstable_by(|a, b| a.time.start.total_cmp(&b.time.start));
        let mut next_answer = HashMap::default();
        for Silence { time, tenant, group } in silences.iter_mut().rev() {
            let next = next_answer.entry((*tenant, *group)).or_insert(time.end);
            *next = time.end.min(*next);
            time.end = *next;
        }
        Outages(silences)
    }

    /// The figures of the queries that were due in `time`, of one group or of all.
    pub fn figures(
        &self,
        plan: &Plan,
        time: &Range<f64>,
        group: Option<usize>,
    ) -> [(&'static str, f64); 2] {
        let before = |at_s| self.0.partition_point(|silence| silence.time.start < at_s);
        let mut longest = vec![0.0; plan.tenants.len()];
        for silence in &self.0[before(time.start)..before(time.end)] {
            if group.is_none_or(|group| silence.group as usize == group) {
                let longest = &mut longest[silence.tenant as usize];
                *longest = f64::max(*longest, silence.time.end - silence.time.start);
            }
        }
        [
            ("unanswered_max_s", longest.iter().copied().fold(0.0, f64::max)),
            ("unanswered_tenants", longest.iter().filter(|&&s| s >= OUTAGE_S).count() as f64),
        ]
    }
}
