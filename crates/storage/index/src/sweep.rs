//! Removes what crashes, old generations and late requests have left under one tenant's name.
//!
//! The sweep judges by the owner's ledger, never by an object's age. Every later index descends
//! from the ledger's confirmed one or from its open proposal, and adds only objects of higher
//! generations. So what the ledger calls garbage is garbage even if this owner has been fenced.
//! Only a restore breaks that descent, so a sweep stops if the stored index is behind the ledger's,
//! and a deletion that has waited looks at the index again.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use foldhash::{HashSet, HashSetExt};
use serde::Serialize;
use tidewell_layer::{ObjectName, Stratum};
use tidewell_types::{Floor, Generation};
use tokio::task::yield_now;
use tokio::time::Instant;

use crate::grounds::Grounds;
use crate::keys;
use crate::ledger::{Ledger, Needs};
use crate::markers::Markers;
use crate::store::{Failure, Listed, Pins, ReadError, Store, Tries};
use crate::stored::{Corruption, Ownership, check_owner_and_floor};

/// A tenant can have hundreds of thousands of objects. Judging this many takes under a millisecond.
const NAMES_PER_TURN: usize = 1024;

/// Sweeps one attachment's tenant. It never holds up a commit.
#[derive(Clone)]
pub struct Sweeper {
    pub(crate) store: Store,
    pub(crate) ledger: Arc<Ledger>,
}

/// What a sweep removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Swept {
    /// Layers, chunks, and the heat maps of earlier incarnations.
    pub objects: u64,
    /// Their total size.
    pub bytes: u64,
    /// Unfinished multipart uploads.
    pub uploads: u64,
}

/// Why a sweep stopped, having removed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SweepError {
    /// A listing, or the read of the index, failed.
    #[error(transparent)]
    Unavailable(#[from] ReadError),
    /// Another attachment has the tenant.
    #[error("the index has passed to generation {stored}")]
    Fenced {
        /// The generation in the index.
        stored: Generation,
        /// Whether this incarnation of the tenant has been deleted.
        deleted: bool,
    },
    /// An earlier root of this attachment has been put back, and may name what the ledger calls garbage.
    #[error(
        "{key} has gone back to {stored}, from {floor}; put its newest version back, or give up \
         what came after with `tidewell tenant accept-rollback`"
    )]
    RolledBack {
        /// The index.
        key: String,
        /// Where it is.
        stored: Floor,
        /// Where it has been.
        floor: Floor,
    },
    /// The index is missing or unreadable.
    #[error(transparent)]
    Corrupt(Corruption),
}

impl Sweeper {
    /// Lists the tenant's objects and uploads, and removes those that can never be needed.
    ///
    /// It costs four listings and a GET even when there is nothing to remove, and one more listing
    /// if the name may have had an earlier incarnation.
    pub async fn sweep(&self) -> Result<Swept, SweepError> {
        let (store, tenant) = (&self.store, &self.ledger.namespace().tenant);
        let prefix = keys::objects_of(tenant);
        let (mut objects, mut uploads) = tokio::try_join!(
            self.list_unnamed(&prefix),
            store.list_uploads(Some(tenant), &prefix, Tries::Many),
        )
        .map_err(|failure| ReadError::unavailable(&prefix, failure))?;
        if self.ledger.namespace().created.0 > 1 {
            let prefix = keys::heat_of(tenant);
            let maps = store.list(Some(tenant), &prefix, Tries::Many).await;
            objects.extend(maps.map_err(|failure| ReadError::unavailable(&prefix, failure))?);
        }

        let markers = Markers::try_list(store, tenant, Tries::Many).await;
        let markers =
            markers.map_err(|why| ReadError::unavailable(&keys::floors_of(tenant), why))?;

        let (needs, judged) = (self.ledger.needs(), Instant::now());
        let grounds = &Grounds::of(needs.index.head());
        let (ownership, stored) = check_owner_and_floor(store, &needs.index).await?;
        match ownership {
            Ownership::Current => {}
            Ownership::Fenced { stored, deleted } => {
                return Err(SweepError::Fenced { stored, deleted });
            }
            Ownership::Corrupt(corruption) => return Err(SweepError::Corrupt(corruption)),
        }
        let floor = needs.index.head().floor();
        if let Some(stored) = stored.filter(|&stored| stored < floor) {
            return Err(SweepError::RolledBack { key: keys::index(tenant), stored, floor });
        }
        let orphans = orphans(&needs, store.pins(), objects).await;
        uploads.retain(|u| keys::parse_object(&u.key).is_some_and(|n| !needs.may_be_added(&n)));
        let old_markers = markers.keys_before(needs.index.head());
        drop(needs);

        let mut aborted = 0;
        for upload in &uploads {
            aborted += u64::from(store.abort_upload(tenant, upload).await);
        }
        let keys = orphans.iter().map(|orphan| orphan.key.clone());
        let keys: Vec<_> = keys.chain(old_markers).collect();
        let review =
            |keys| async move { if grounds.still_hold(store).await { keys } else { Vec::new() } };
        let refused = store.delete_garbage(Some(tenant), &keys, judged, review).await;
        let refused = HashSet::from_iter(refused);
        let deleted = orphans.iter().filter(|orphan| !refused.contains(&orphan.key));
        Ok(Swept {
            objects: deleted.clone().count() as u64,
            bytes: deleted.map(|orphan| orphan.bytes).sum(),
            uploads: aborted,
        })
    }

    /// The objects under `prefix`, without those that the index names now. A whole listing would take
    /// nearly as much memory as that index. What is dropped meanwhile is the deleter's, or the next sweep's.
    async fn list_unnamed(&self, prefix: &str) -> Result<Vec<Listed>, Failure> {
        // A collision only leaves an orphan to a later sweep, which has another seed.
        let hasher = FixedState::with_seed(self.store.nonce() as u64);
        let (index, mut named) = (self.ledger.needs().index, HashSet::new());
        named.reserve(index.map().layer_count());
        for (count, tile) in (1usize..).zip(index.map().iter().flat_map(Stratum::tiles)) {
            named.insert(hasher.hash_one(&tile.layer.object));
            if count.is_multiple_of(NAMES_PER_TURN) {
                yield_now().await;
            }
        }
        drop(index);
        let is_named = |name: ObjectName| named.contains(&hasher.hash_one(&name));
        let (tenant, mut unnamed) = (Some(&self.ledger.namespace().tenant), Vec::new());
        let mut after = None::<String>;
        loop {
            let (page, more) =
                self.store.list_page(tenant, prefix, after.as_deref(), Tries::Many).await?;
            after = page.last().map(|object| object.key.clone());
            unnamed.extend(
                page.into_iter().filter(|it| !keys::parse_object(&it.key).is_some_and(is_named)),
            );
            if !more {
                return Ok(unnamed);
            }
        }
    }
}

/// Those of `objects` that are garbage and that no local reader holds.
async fn orphans(needs: &Needs, pins: &Pins, objects: Vec<Listed>) -> Vec<Listed> {
    let map = needs.index.map();
    let mut named = HashSet::<&ObjectName>::with_capacity(map.layer_count() + map.chunks().len());
    named.extend(map.chunks().map(|chunk| &chunk.name));
    let mut names = 0usize;
    let mut is_turn_over = || {
        names += 1;
        names.is_multiple_of(NAMES_PER_TURN)
    };
    for stratum in map.iter() {
        for tile in stratum.tiles() {
            named.insert(&tile.layer.object);
            if is_turn_over() {
                yield_now().await;
            }
        }
    }
    let is_orphan = |key: &str| match keys::parse_heat(key) {
        Some(incarnation) => {
            incarnation < tidewell_types::Incarnation(needs.index.namespace().created.0)
        }
        None => keys::parse_object(key).is_some_and(|name| {
            !named.contains(&name) && !needs.may_be_added(&name) && !pins.is_held(&name)
        }),
    };
    let mut orphans = Vec::new();
    for object in objects {
        orphans.extend(is_orphan(&object.key).then_some(object));
        if is_turn_over() {
            yield_now().await;
        }
    }
    orphans
}
