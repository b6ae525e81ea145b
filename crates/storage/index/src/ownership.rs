//! Tells whether an attachment still owns its name, by a look at the head (rules S4 and 14).

use std::sync::Arc;

use tidewell_store::{ReadError, Store, Tries, Version};
use tidewell_types::{Generation, Receipt};

use crate::errors::{Corruption, ROLLED_BACK};
use crate::keys;
use crate::ledger::Ledger;
use crate::stored::{Head, Indexes};

/// Whether an attachment still owns its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ownership {
    /// It did at some moment after the check began.
    Current,
    /// It never will again.
    Fenced {
        /// The generation in the head.
        stored: Generation,
    },
    /// The head is unreadable, or an index that was confirmed has been lost.
    Corrupt(Corruption),
}

/// Checks one attachment against the store. It works beside a commit, and holds none up.
#[derive(Clone)]
pub struct HeadChecker {
    pub(crate) store: Store,
    pub(crate) ledger: Arc<Ledger>,
}

impl HeadChecker {
    /// The receipt of the attachment's last confirmed index.
    pub fn receipt(&self) -> Receipt {
        self.ledger.last_confirmed().0
    }

    /// The head check of rule S4, with a few attempts. It takes one listing if the head is the last
    /// confirmed index.
    pub async fn check_head(&self) -> Result<Ownership, ReadError> {
        let (confirmed, version) = self.ledger.last_confirmed();
        self.indexes().check_owner(confirmed, &version).await
    }

    /// Judges receipts that came after the attach (rule 14). It is `Current`, without a look at the
    /// head, if the last confirmed index descends from them all.
    pub async fn judge(&self, receipts: &[Receipt]) -> Result<Ownership, ReadError> {
        let indexes = self.indexes();
        let own = self.ledger.index().header().clone();
        if indexes.check_receipts(&own, receipts).await?.is_none() {
            return Ok(Ownership::Current);
        }
        // The receipt may be a successor's.
        let head = Box::pin(indexes.read_head(None)).await?;
        if let Some(Head { root: Ok(root), .. }) = &head
            && let Some(corruption) = indexes.check_receipts(&root.header, receipts).await?
        {
            return Ok(Ownership::Corrupt(corruption));
        }
        Ok(indexes.ownership(own.receipt(), head))
    }

    fn indexes(&self) -> Indexes<'_> {
        Indexes { store: &self.store, tenant: &self.ledger.namespace().tenant, tries: Tries::Few }
    }
}

impl Indexes<'_> {
    /// Whether the head is the index `confirmed`, whose ETag is `version`, or a later one of the
    /// same attachment.
    pub(crate) async fn check_owner(
        self,
        confirmed: Receipt,
        version: &Version,
    ) -> Result<Ownership, ReadError> {
        let listed = self.list_head().await?;
        let shown = listed.as_ref().map(|(number, listed)| (*number, listed.version.bare()));
        if shown == Some((confirmed.number, version.bare())) {
            return Ok(Ownership::Current);
        }
        let head = Box::pin(self.read_head(shown.map(|(number, _)| number))).await?;
        Ok(self.ownership(confirmed, head))
    }

    /// What a head means for the attachment that had confirmed `own` before the head was read.
    fn ownership(self, own: Receipt, head: Option<Head>) -> Ownership {
        match head.map(|head| head.root) {
            Some(Ok(root)) if root.header.receipt().replaces(&own) => Ownership::Current,
            Some(Ok(root)) if root.header.generation > own.generation => {
                Ownership::Fenced { stored: root.header.generation }
            }
            // Only a later attachment can have written a later format.
            Some(Err(later)) if !later.is_damage() => Ownership::Fenced { stored: own.generation },
            Some(Err(corruption)) => Ownership::Corrupt(corruption),
            Some(Ok(_)) | None => Ownership::Corrupt(Corruption {
                key: keys::index(self.tenant, own.number),
                why: ROLLED_BACK,
            }),
        }
    }
}
