//! Which of the tokens for a name are for its present tenant.

use serde::{Deserialize, Serialize};

use crate::TenantId;

/// What a token must say to reach a tenant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRule {
    /// A token that names an id must name this one.
    pub id: TenantId,
    /// A token without an id must have been issued at this Unix millisecond or later.
    pub from_unix_ms: u64,
    /// It must not have been issued within one of these.
    #[serde(default, skip_serializing_if = "HistoryGaps::is_empty")]
    pub gaps: HistoryGaps,
}

/// The times for which a cluster cannot know which tenant had a name: each runs from a backup to its
/// adoption. A gap is its first Unix millisecond and the one after its last.
///
/// The size is fixed, so that a request's check follows no pointer. The oldest gaps are joined to make
/// room, which can only refuse more tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryGaps([[u64; 2]; 4]);

impl HistoryGaps {
    /// The gaps, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = [u64; 2]> {
        self.0.iter().copied().take_while(|[from, until]| from < until)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// Whether that time lies in a gap.
    #[inline]
    pub fn contains(&self, unix_ms: u64) -> bool {
        self.iter().any(|[from, until]| (from..until).contains(&unix_ms))
    }

    /// These gaps and `more`.
    #[must_use]
    pub fn with(mut self, more: impl IntoIterator<Item = [u64; 2]>) -> HistoryGaps {
        let mut all = Vec::from_iter(self.iter().chain(more).filter(|[from, until]| from < until));
        all.sort_unstable();
        all.dedup();
        while all.len() > self.0.len() {
            let [from, until] = all.remove(0);
            all[0] = [from, until.max(all[0][1])];
        }
        self.0[..all.len()].copy_from_slice(&all);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_gaps_are_joined_and_no_time_in_a_gap_is_forgotten() {
        let gaps = HistoryGaps::default().with([[30, 35], [10, 15], [7, 7], [20, 25], [10, 15]]);
        assert_eq!(Vec::from_iter(gaps.iter()), [[10, 15], [20, 25], [30, 35]]);
        assert_eq!([9, 10, 14, 15].map(|it| gaps.contains(it)), [false, true, true, false]);
        let gaps = gaps.with([[40, 45], [50, 55]]);
        assert_eq!(Vec::from_iter(gaps.iter()), [[10, 25], [30, 35], [40, 45], [50, 55]]);
    }
}
