//! The receipts that a name's head must descend from (rules 13 and 14).

use tidewell_types::Receipt;

/// A receipt is dropped only for a later one of the same attachment, or for one of an index that a
/// server has found to descend from it.
#[derive(Clone, Debug, Default)]
pub(super) struct Receipts {
    pub(super) latest: Option<Receipt>,
    /// At most one for each attachment.
    pub(super) untested: Vec<Receipt>,
}

impl Receipts {
    pub(super) fn all(&self) -> Vec<Receipt> {
        self.latest.iter().chain(&self.untested).copied().collect()
    }

    /// Takes in a receipt if it is of the same attachment as `latest`, and says by how many commits
    /// it is later.
    pub(super) fn advance(&mut self, receipt: Receipt) -> Option<u64> {
        let same = self.latest.as_mut().filter(|it| it.is_of_same_attachment(&receipt))?;
        let commits = receipt.number.saturating_sub(same.number);
        same.number += commits;
        Some(commits)
    }

    pub(super) fn add(&mut self, receipt: Receipt) {
        if self.advance(receipt).is_none() && !self.untested.iter().any(|it| it.replaces(&receipt))
        {
            self.untested.retain(|it| !receipt.replaces(it));
            self.untested.push(receipt);
        }
    }

    /// Notes that the index of `head` descends from all of `tested`.
    pub(super) fn pass(&mut self, head: Receipt, tested: &[Receipt]) {
        let known = self.all();
        *self = Receipts { latest: Some(head), untested: Vec::new() };
        for receipt in known {
            if !tested.iter().any(|it| it.replaces(&receipt)) {
                self.add(receipt);
            }
        }
    }
}
