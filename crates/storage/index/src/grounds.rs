//! Tells whether the commit that made some objects garbage still holds, for a deletion that has waited.

use std::sync::Arc;

use tidewell_layer::Namespace;
use tidewell_types::Floor;

use crate::index::{Decoded, Head};
use crate::markers::Markers;
use crate::store::{Found, Store, Tries};
use crate::stored::IndexKey;

/// A confirmed root that does not name the objects.
#[derive(Clone, Debug)]
pub(crate) struct Grounds {
    namespace: Arc<Namespace>,
    floor: Floor,
    nonce: u128,
}

impl Grounds {
    pub(crate) fn of(head: &Head) -> Grounds {
        Grounds { namespace: head.namespace.clone(), floor: head.floor(), nonce: head.nonce }
    }

    /// Whether both are of one attachment.
    pub(crate) fn same_owner(&self, other: &Grounds) -> bool {
        (self.nonce, self.floor.generation) == (other.nonce, other.floor.generation)
            && self.namespace == other.namespace
    }

    /// Becomes the later of two roots of one attachment.
    pub(crate) fn raise_to(&mut self, other: &Grounds) {
        self.floor = self.floor.max(other.floor);
    }

    /// Whether the stored root is this one or a later one of the same attachment, which has no successor.
    /// A successor may have begun from a restored index, so only its own sweep can tell what is garbage.
    /// It waits through an outage, but not for a store that denies the reads.
    pub(crate) async fn still_hold(&self, store: &Store) -> bool {
        let tenant = &self.namespace.tenant;
        let (found, markers) = tokio::join!(
            biased;
            IndexKey { store, tenant }.try_read(Tries::UntilDenied),
            Markers::try_list(store, tenant, Tries::UntilDenied),
        );
        let (Ok(Found::Whole(_, Decoded::Live(root))), Ok(markers)) = (found, markers) else {
            return false;
        };
        (root.head.generation, root.head.nonce) == (self.floor.generation, self.nonce)
            && root.head.sequence >= self.floor.sequence
            && markers.generation() <= self.floor.generation
    }
}
