//! Walks back through the attachments from which an index descends (rule 14).
//!
//! An index lists its last 32 attachments. The attach index of the oldest lists the ones before, and
//! attach indexes are never deleted, so the walk can reach the name's first. The lists overlap, so it
//! can pass an attach index that is damaged.

use tidewell_store::{Found, ReadError};
use tidewell_types::Receipt;

use crate::errors::{Corruption, ROLLED_BACK};
use crate::index::{Ancestor, Header};
use crate::keys;
use crate::stored::Indexes;

impl Indexes<'_> {
    /// The ancestors of `header`, oldest first, back to the one that wrote index `number` at least.
    /// The list stops short of that at a break, where attach indexes are lost or have been replaced.
    pub(crate) async fn ancestry_back_to(
        self,
        header: &Header,
        number: u64,
    ) -> Result<Vec<Ancestor>, ReadError> {
        let mut ancestry = header.ancestry.clone();
        while ancestry.first().is_some_and(|it| it.attach_number > number) {
            let older = self.ancestors_before(&ancestry).await?;
            if older.is_empty() {
                break;
            }
            ancestry.splice(..0, older);
        }
        Ok(ancestry)
    }

    /// What the oldest attach index of `known` that can be read lists before them.
    async fn ancestors_before(self, known: &[Ancestor]) -> Result<Vec<Ancestor>, ReadError> {
        for (at, ancestor) in known.iter().enumerate() {
            if let Found::Whole(_, root) = self.read(ancestor.attach_number).await? {
                return Ok(root
                    .header
                    .ancestry
                    .strip_suffix(&known[..=at])
                    .unwrap_or_default()
                    .into());
            }
        }
        Ok(Vec::new())
    }

    /// Reports the newest of `receipts` from which `header` does not descend, if there is one.
    pub(crate) async fn check_receipts(
        self,
        header: &Header,
        receipts: &[Receipt],
    ) -> Result<Option<Corruption>, ReadError> {
        let binding =
            Vec::from_iter(receipts.iter().filter(|it| it.generation >= header.void_below));
        let Some(oldest) = binding.iter().map(|receipt| receipt.attach_number).min() else {
            return Ok(None);
        };
        let ancestry = self.ancestry_back_to(header, oldest).await?;
        let lost = binding.into_iter().filter(|it| !descends(&ancestry, header.number, it)).max();
        Ok(lost.map(|it| Corruption { key: keys::index(self.tenant, it.number), why: ROLLED_BACK }))
    }
}

/// Whether the index `number`, which has this ancestry, is the receipt's index or descends from it.
fn descends(ancestry: &[Ancestor], number: u64, receipt: &Receipt) -> bool {
    let writer = Ancestor { attach_number: receipt.attach_number, nonce: receipt.nonce };
    ancestry.iter().position(|&ancestor| ancestor == writer).is_some_and(|at| {
        receipt.number <= ancestry.get(at + 1).map_or(number, |next| next.attach_number - 1)
    })
}
