//! Reads a name's head and tests it for a rollback (rules 10 and 14). It writes nothing.

use tidewell_store::{Operation, ReadError, Store, Tries};
use tidewell_types::{Generation, IndexState, Receipt, TenantName};

use crate::errors::{BEHIND_ITS_OBJECTS, Corruption, MARKED_DAMAGED};
use crate::index::Header;
use crate::keys;
use crate::stored::{Head, Indexes};

/// What the bucket says of a name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    /// The head's number and ETag, which a forced change must name. `None` if the name has no index.
    pub etag: Option<String>,
    /// The head, or `None` if the name has never been used. An error means that the head cannot be
    /// read, has gone back, or is marked as damaged.
    pub head: Result<Option<Header>, Corruption>,
}

/// Reads a name's head, with a few attempts. It must descend from all of `receipts`.
pub async fn lookup(
    store: &Store,
    tenant: &TenantName,
    receipts: &[Receipt],
) -> Result<Lookup, ReadError> {
    let indexes = Indexes { store, tenant, tries: Tries::Few };
    let Examined { head, corruption, .. } = Box::pin(indexes.examine(receipts)).await?;
    Ok(Lookup {
        etag: head.as_ref().map(Head::etag),
        head: match corruption {
            Some(corruption) => Err(corruption),
            None => head.map(|head| Ok(head.root?.header)).transpose(),
        },
    })
}

/// A head, and what is wrong with the name, if anything is.
pub(crate) struct Examined {
    pub(crate) head: Option<Head>,
    pub(crate) corruption: Option<Corruption>,
}

fn header_of(head: &Option<Head>) -> Option<&Header> {
    Some(&head.as_ref()?.root.as_ref().ok()?.header)
}

fn generation_of(head: &Option<Head>) -> Option<Generation> {
    header_of(head).map(|header| header.generation)
}

impl Indexes<'_> {
    pub(crate) async fn examine(self, receipts: &[Receipt]) -> Result<Examined, ReadError> {
        let (mut head, newest_object) = match receipts.iter().max() {
            None => tokio::try_join!(biased; self.read_head(None), self.newest_object())?,
            Some(newest) => {
                let head = self.read_head(Some(newest.number)).await?;
                let is_live = header_of(&head).is_some_and(|header| {
                    header.state == IndexState::Live && newest.generation >= header.void_below
                });
                (head, if is_live { None } else { self.newest_object().await? })
            }
        };
        // A new owner may have attached and uploaded since the head was read.
        if newest_object > generation_of(&head) {
            head = self.read_head(None).await?;
        }
        let behind = (newest_object > generation_of(&head))
            .then(|| Corruption { key: keys::indexes_of(self.tenant), why: BEHIND_ITS_OBJECTS });
        let corruption = self.check_head(head.as_ref(), receipts).await?.or(behind);
        Ok(Examined { head, corruption })
    }

    async fn check_head(
        self,
        head: Option<&Head>,
        receipts: &[Receipt],
    ) -> Result<Option<Corruption>, ReadError> {
        match head.map(|head| &head.root) {
            None if receipts.is_empty() => self.check_name_key().await,
            None => self.check_receipts(&Header::unused(self.tenant.clone()), receipts).await,
            Some(Err(corruption)) => Ok(Some(corruption.clone())),
            Some(Ok(root)) if root.header.state == IndexState::Damaged => {
                Ok(Some(Corruption { key: root.header.key(), why: MARKED_DAMAGED }))
            }
            Some(Ok(root)) => self.check_receipts(&root.header, receipts).await,
        }
    }

    /// The highest generation that has a layer or a chunk under this name, unless it is a former
    /// cluster's.
    pub(crate) async fn newest_object(self) -> Result<Option<Generation>, ReadError> {
        let writer_of = |key: &str| {
            let generation = keys::parse_object(key)?.generation;
            Some((generation, key[..=key.rfind('-')?].to_owned()))
        };
        let prefix = keys::objects_of(self.tenant);
        let writers = self.store.list_groups(self.request(Operation::List, &prefix, 0), writer_of);
        let newest = writers.await.map_err(|why| ReadError::unavailable(&prefix, why))?.pop_last();
        Ok(newest.filter(|&newest| newest >= self.store.first_generation()))
    }
}
