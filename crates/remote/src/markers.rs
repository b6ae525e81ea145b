//! Floor markers: the bucket's own proof of how far each index has got.
//!
//! - A marker is written after the write of the index that it names has been confirmed, and before
//!   anybody is told of that write. So a crash leaves no marker that the index does not explain, and
//!   a rollback of anything that was reported leaves one.
//! - A marker says everything in its key, and no key is used twice. Copying a backup over the bucket
//!   would set a second copy of the floor back together with the index, but leaves newer keys alone.
//! - A marker is deleted only once a later one is in the store.
//! - An attach goes above every marker, so an accepted rollback raises no second alarm.

use bytes::Bytes;
use tidewell_types::{Floor, Generation, TenantName};

use crate::index::Head;
use crate::keys;
use crate::store::{Failure, Lane, Operation, Request, Store, Tries};

/// An owner deletes its old markers this many at a time.
const DELETION_BATCH: u64 = 32;

/// The markers of one name, as they were listed.
#[derive(Default)]
pub(crate) struct Markers(Vec<Floor>);

impl Markers {
    pub(crate) async fn try_list(
        store: &Store,
        tenant: &TenantName,
        tries: Tries,
    ) -> Result<Markers, Failure> {
        let (key, tenant) = (&keys::floors_of(tenant), Some(tenant));
        let request =
            Request { operation: Operation::List, lane: Lane::Index, tenant, key, bytes: 0, tries };
        let listed = store.list_as(request).await?;
        Ok(Markers(listed.iter().filter_map(|object| keys::parse_floor(&object.key)).collect()))
    }

    /// Lists them, however long that takes.
    pub(crate) async fn list(store: &Store, tenant: &TenantName) -> Markers {
        loop {
            match Markers::try_list(store, tenant, Tries::ForEver).await {
                Ok(markers) => return markers,
                Err(_) => store.pause(u32::MAX).await,
            }
        }
    }

    /// The highest generation that has been marked, or 0.
    pub(crate) fn generation(&self) -> Generation {
        self.0.iter().map(|marker| marker.generation).max().unwrap_or_default()
    }

    /// The sequence number for the root that replaces `head`.
    pub(crate) fn next_sequence(&self, head: &Head) -> u64 {
        let marked = self.unexplained(head).map(|marker| marker.sequence);
        marked.fold(head.sequence, u64::max).wrapping_add(1)
    }

    /// Those that `head` does not descend from. If it was read after they were listed, each one
    /// proves a rollback.
    pub(crate) fn unexplained(&self, head: &Head) -> impl Iterator<Item = Floor> {
        self.0.iter().copied().filter(move |&it| it != head.floor() && !precedes(it, head))
    }

    /// The keys of those that the marker of `head` makes needless.
    pub(crate) fn keys_before(&self, head: &Head) -> Vec<String> {
        let earlier = self.0.iter().filter(|&&marker| precedes(marker, head));
        earlier.map(|&marker| keys::floor(&head.namespace.tenant, marker)).collect()
    }
}

/// Within an incarnation every write raises the sequence number. So a lower generation is not enough:
/// an attach may have been made on a root that had been put back.
fn precedes(marker: Floor, head: &Head) -> bool {
    marker.generation.0 < head.namespace.incarnation.0
        || marker.generation <= head.generation && marker.sequence < head.sequence
}

/// Records that the index has reached `floor`, however long that takes.
pub(crate) async fn mark(store: &Store, tenant: &TenantName, floor: Floor) {
    let key = keys::floor(tenant, floor);
    store.put(Lane::Index, tenant, &key, Bytes::from_static(b"\n").into()).await;
}

/// The keys of the markers that an owner deletes once it has marked `head`. The sweep finds the rest.
pub(crate) fn due_for_deletion(head: &Head) -> impl Iterator<Item = String> {
    let count = if head.sequence.is_multiple_of(DELETION_BATCH) { DELETION_BATCH } else { 0 };
    (head.sequence.saturating_sub(count)..head.sequence)
        .map(|sequence| keys::floor(&head.namespace.tenant, (head.generation, sequence).into()))
}
