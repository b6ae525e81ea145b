//! Tells whether two tenants of a name go back to the same creation.
//!
//! A purged tenant that is restored gets a new namespace, as an unrelated tenant does. Its first
//! indexes say which incarnation it came from. Later restores replace that field, but attach indexes
//! are never deleted, so they still show the whole chain.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Found, ReadError};
use tidewell_types::{Generation, Incarnation, IndexState};

use crate::index::Header;
use crate::layer_copy::READS_IN_FLIGHT;
use crate::stored::Indexes;

/// The tenants that a name has had. Each goes by the generation that created its namespace.
#[derive(Default)]
pub(super) struct Lineage {
    tenant_of: BTreeMap<Incarnation, Generation>,
    /// What each tenant's oldest known index was restored from.
    source_of: BTreeMap<Generation, Option<Incarnation>>,
}

/// How far back a tenant can be traced.
#[derive(Clone, Copy)]
enum Origin {
    Created(Generation),
    /// It may be another cluster's incarnation, or one whose indexes are lost.
    Unknown(Incarnation),
}

impl Lineage {
    /// Reads the attach indexes from which `head` descends. `copy` is a backup's earlier head.
    pub(super) async fn read(
        indexes: Indexes<'_>,
        head: &Header,
        copy: Option<&Header>,
    ) -> Result<Lineage, ReadError> {
        let ancestry = indexes.ancestry_back_to(head, 0).await?;
        let reads = stream::iter(ancestry).map(|ancestor| indexes.read(ancestor.attach_number));
        let mut reads = reads.buffered(READS_IN_FLIGHT);
        let mut lineage = Lineage::default();
        while let Some(found) = reads.try_next().await? {
            if let Found::Whole(_, root) = found {
                lineage.note(&root.header);
            }
        }
        copy.into_iter().chain([head]).for_each(|header| lineage.note(header));
        Ok(lineage)
    }

    fn note(&mut self, header: &Header) {
        let tenant = header.namespace.created;
        self.tenant_of.insert(header.incarnation, tenant);
        if header.state != IndexState::Tombstone {
            self.source_of.entry(tenant).or_insert(header.restored_from.map(|it| it.incarnation));
        }
    }

    /// Whether the tenant of `head` is known to be unrelated to that of `copy`, which was written in
    /// `copied_in` and may be unreadable. An adoption deletes such a copy, so doubt counts as kinship.
    pub(super) fn are_unrelated(
        &self,
        head: &Header,
        copy: Option<&Header>,
        copied_in: Generation,
    ) -> Option<bool> {
        use Origin::{Created, Unknown};
        let origin = self.origin_of(head);
        if matches!(origin, Created(created) if created > copied_in) {
            return Some(true);
        }
        Some(match (origin, self.origin_of(copy?)) {
            (Created(one), Created(other)) => one != other,
            (Created(created), Unknown(source)) | (Unknown(source), Created(created)) => {
                source.0 < created.0
            }
            (Unknown(_), Unknown(_)) => false,
        })
    }

    fn origin_of(&self, header: &Header) -> Origin {
        let mut tenant = header.namespace.created;
        while let Some(&Some(source)) = self.source_of.get(&tenant) {
            match self.tenant_of.get(&source) {
                Some(&earlier) if earlier < tenant => tenant = earlier,
                _ => return Origin::Unknown(source),
            }
        }
        Origin::Created(tenant)
    }
}
