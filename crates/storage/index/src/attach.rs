//! Takes a tenant over by replacing its root with one of a higher generation. That PUT is the fence.
//!
//! Nothing but the root is read between the GET and the PUT, so the race with an owner that is
//! still committing lasts one round trip however large the tenant is. The chunks are read
//! afterwards, when the old owner can no longer drop any of them. Only an attach that accepts a rollback
//! also reads them first, since its PUT gives up history and an old root may name chunks that are gone.
//!
//! The floor markers are listed beside the first GET, so that an index which has gone back is left as
//! it is. They are listed again after the PUT, whose condition also holds for a root that was
//! replaced and put back while the PUT was on its way. A seal comes before that listing, so that the
//! former owner can add no marker after it.

use tidewell_layer::Namespace;
use tidewell_resources::{Charge, Meter};
use tidewell_types::{
    Floor, FloorSet, Generation, Incarnation, Malformed, TenantName, TenantSettings,
    start_of_era_in,
};

use crate::clock::Tenure;
use crate::commit::Committer;
use crate::index::{Decoded, Head, IndexBudget, NoRoom, Root, Timeline, encode_root};
use crate::keys;
use crate::markers::{Markers, mark, seal_after};
use crate::store::{Store, Tries, Version};
use crate::stored::{Corruption, Found, IndexError, IndexKey};
use crate::tombstone::newest_object;

/// What an attach expects the index to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expect {
    /// Makes the tenant if the name has no index or a tombstone, and adopts it if it exists.
    Create {
        /// The settings of a new tenant.
        settings: TenantSettings,
        /// A generation that the caller knows the index to have reached. A later tombstone is
        /// refused, so a creation that arrives late cannot undo a deletion that came after it.
        seen: Generation,
    },
    /// Attaches this incarnation and nothing else. A missing index is an error.
    Existing(Incarnation),
}

impl Expect {
    /// The creation of a name that has never been deleted.
    pub fn first(settings: TenantSettings) -> Expect {
        Expect::Create { settings, seen: Generation(0) }
    }
}

/// Why an attach was refused. Trying again will not help, unless that was for want of room.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttachError {
    /// The index already has this generation or a higher one.
    #[error("the index already has generation {stored}")]
    Superseded {
        /// The generation in the index.
        stored: Generation,
    },
    /// The index is a tombstone that may not be replaced, or belongs to another incarnation than
    /// the one asked for.
    #[error("the tenant has been deleted; its index has generation {stored}")]
    Deleted {
        /// The generation in the index.
        stored: Generation,
    },
    /// The index or one of its chunks is missing or unreadable.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The index does not fit in memory. Nothing has been written, so its owner is not fenced.
    #[error(transparent)]
    NoRoom(#[from] NoRoom),
    /// An earlier version of the index has been put in its place.
    #[error(
        "{key} has gone back to {stored}, from {floor} or later; put its newest version back, or \
         give up what came after with `tidewell tenant accept-rollback`"
    )]
    RolledBack {
        /// The index.
        key: String,
        /// Where it is.
        stored: Floor,
        /// Where it has been.
        floor: Floor,
    },
}

/// Becomes the tenant's owner in `generation`, however long that takes.
///
/// If the future is dropped the fence may still land, and then supersedes another try at its generation.
pub async fn attach(
    store: &Store,
    tenant: &TenantName,
    generation: Generation,
    expect: Expect,
) -> Result<Committer, AttachError> {
    let budget = IndexBudget { used: &Meter::default(), limit_bytes: u64::MAX };
    attach_within(store, tenant, generation, expect, budget).await
}

/// As [`attach`], if the index fits in `budget`. It counts against that until the committer is dropped.
pub async fn attach_within(
    store: &Store,
    tenant: &TenantName,
    generation: Generation,
    expect: Expect,
    budget: IndexBudget<'_>,
) -> Result<Committer, AttachError> {
    let (key, mut memory) = (IndexKey { store, tenant }, budget.used.charge(0));
    let attach = Attach { key, generation, nonce: store.nonce(), expect };
    let Won { version, root, replaced, markers: first } = attach.fence(budget, &mut memory).await?;
    let markers = attach.check_inheritance(&root.head, &replaced).await?;
    let is_creation = root.head.namespace.created.0 == generation.0;
    let listed = if is_creation { &first } else { &markers };
    let (origins, marking) = (listed.origins(), mark(store, tenant, root.head.floor()));
    let (marked, ()) = tokio::join!(biased; marking, listed.mark_sole_origin(store, tenant));
    marked.map_err(|stored| AttachError::Superseded { stored })?;
    store.floors().raise(tenant, root.head.floor(), &origins);
    store.floors().drop_those_of_other_tenants(
        tenant,
        tidewell_types::Incarnation(root.head.namespace.created.0),
        &origins,
    );
    let tenure = Tenure::begin(store, &root.head.timeline).after_unsaved(markers.bare_attaches());
    loop {
        match key.load(root.clone(), Tries::ForEver).await {
            Ok(index) => {
                return Ok(Committer::new(store.clone(), index, version, tenure, origins, memory));
            }
            // A still newer owner may have dropped the chunk, which is no corruption.
            Err(IndexError::Corrupt(corruption)) => {
                attach.decide(key.read().await, None, &Markers::default())?;
                return Err(corruption.into());
            }
            Err(_) => store.pause(u32::MAX).await,
        }
    }
}

/// Takes the tenant from its owner as an attach does, but reads no chunk. Nobody then owns it.
pub(crate) async fn disown(
    key: IndexKey<'_>,
    meant: Incarnation,
    generation: Generation,
) -> Result<(), AttachError> {
    let budget = IndexBudget { used: &Meter::default(), limit_bytes: u64::MAX };
    let (nonce, expect) = (key.store.nonce(), Expect::Existing(meant));
    let attach = Attach { key, generation, nonce, expect };
    attach.fence(budget, &mut budget.used.charge(0)).await.map(drop)
}

struct Attach<'a> {
    key: IndexKey<'a>,
    generation: Generation,
    nonce: u128,
    expect: Expect,
}

enum Step {
    /// The stored root is ours.
    Won(Version, Root),
    /// This should replace what is stored.
    Propose(Root),
}

/// An attach's own root, which the store has.
struct Won {
    version: Version,
    root: Root,
    /// Where the index was before. If the root is of a PUT which landed late, there may be several
    /// candidates.
    replaced: Vec<Floor>,
    markers: Markers,
}

impl Attach<'_> {
    async fn fence(
        &self,
        budget: IndexBudget<'_>,
        memory: &mut Charge,
    ) -> Result<Won, AttachError> {
        let (mut refused, IndexKey { store, tenant }) = (None, self.key);
        let (mut sealed, mut proposals, mut loaded_chunks) = (None, Vec::new(), Vec::new());
        let (mut markers, mut first) = tokio::join!(biased; Markers::list(store, tenant), async {
            Some(self.read().await)
        });
        // The owner may have committed between the two requests.
        first.take_if(|(_, found)| match found {
            Found::Whole(_, decoded) => markers.refuting(decoded).is_some(),
            _ => false,
        });
        loop {
            let ((floors, must_reach), found) = match first.take() {
                Some(first) => first,
                None => self.read().await,
            };
            let condition = found.condition();
            if refused.as_ref() == Some(&condition) {
                // We lost to nobody, so the store is at fault: do not spin.
                self.key.store.pause(u32::MAX).await;
            }
            let replaced = match &found {
                Found::Whole(_, decoded) => Some(decoded.floor()),
                _ => None,
            };
            let left_open = match &found {
                Found::Whole(_, Decoded::Live(root)) => {
                    markers.left_open_by(&root.head).map(|last| (last, root.head.generation))
                }
                _ => None,
            };
            let demand = markers.demand_of(&floors);
            let floor = must_reach.then_some(demand);
            let era_start = match &found {
                Found::Whole(_, Decoded::Live(root)) if !must_reach => {
                    let least = start_of_era_in(self.generation);
                    markers.sequence_to_accept(&root.head, &floors).map(|next| next.max(least))
                }
                _ => None,
            };
            let root = match self.decide(found, floor, &markers)? {
                Step::Won(version, root) => {
                    proposals.retain(|&(proposed, _)| proposed == root.head.floor());
                    proposals.dedup();
                    let replaced = proposals.into_iter().filter_map(|(_, over)| over).collect();
                    return Ok(Won { version, root, replaced, markers });
                }
                Step::Propose(mut root) => {
                    root.head.sequence = era_start.unwrap_or(root.head.sequence);
                    root
                }
            };
            let is_creation = root.head.namespace.created.0 == self.generation.0;
            if is_creation && let Err(refusal) = self.check_name_is_free(replaced, floor).await {
                // The objects may be those of a rival's tenant, which has only just been created.
                if self.key.read().await.condition() == condition {
                    return Err(refusal);
                }
                continue;
            }
            // After a removed name or index, or an accepted rollback, these are above the stored generation.
            let reached = markers.generation().max(floors.highest().max(demand).generation);
            if reached >= self.generation {
                return Err(AttachError::Superseded { stored: reached });
            }
            if memory.bytes() == 0 {
                *memory = budget.reserve(root.memory_bytes())?;
            }
            // An acceptance that is bound to fail must leave the index and its floors as they are.
            if era_start.is_some() && root.chunks != loaded_chunks {
                match Box::pin(self.key.load(root.clone(), Tries::ForEver)).await.map(drop) {
                    Ok(()) => loaded_chunks.clone_from(&root.chunks),
                    Err(IndexError::Corrupt(corruption)) => {
                        // Whoever has replaced the root may have dropped the chunk.
                        if self.key.read().await.condition() == condition {
                            return Err(corruption.into());
                        }
                    }
                    Err(_) => store.pause(u32::MAX).await,
                }
                continue;
            }
            // The request may have ended before this index was put there. The PUT replaces no other.
            let may_give_up = !must_reach && (era_start.is_some() || is_creation);
            if may_give_up && !store.floors().confirm_acceptance(tenant, self.generation).await {
                continue;
            }
            // Our root would explain that owner's next marker, whether or not it has its commit.
            if let Some((last, _)) = left_open.filter(|_| left_open != sealed) {
                self.seal_after(last).await?;
                (markers, sealed) = (Markers::list(store, tenant).await, left_open);
                continue;
            }
            if is_creation {
                markers.originate(store, tenant, &floors, self.nonce as u64).await;
            }
            let body = encode_root(&root.head, root.chunks.iter(), &root.top);
            proposals.push((root.head.floor(), replaced));
            match self.key.replace(&body, &condition).await {
                Some(version) => {
                    let replaced = Vec::from_iter(replaced);
                    return Ok(Won { version, root, replaced, markers });
                }
                None => refused = Some(condition),
            }
        }
    }

    /// The root, and the floors that it must have reached unless a rollback has been accepted. The floors
    /// are taken first, since the read could be answered with a version from before a later one.
    async fn read(&self) -> ((FloorSet, bool), Found<Decoded>) {
        let floors = self.key.store.floors().of(self.key.tenant, self.generation);
        (floors, self.key.read().await)
    }

    /// Fails if a later attach has sealed first. It may have replaced the same root, and would then
    /// not seal our marker.
    async fn seal_after(&self, last: Floor) -> Result<(), AttachError> {
        let later = seal_after(self.key.store, self.key.tenant, last, self.generation).await;
        later.map_or(Ok(()), |stored| Err(AttachError::Superseded { stored }))
    }

    /// Fails if an earlier owner has marked a commit that `head` lacks. No commit follows `head` then,
    /// so its sequence number shows the same to every later attach. Returns the earlier owners' markers.
    async fn check_inheritance(
        &self,
        head: &Head,
        replaced: &[Floor],
    ) -> Result<Markers, AttachError> {
        if head.namespace.created.0 == self.generation.0 {
            return Ok(Markers::default());
        }
        for &last in replaced {
            self.seal_after(last).await?;
        }
        let markers = Markers::list(self.key.store, self.key.tenant).await;
        match markers.unexplained(head).filter(|it| it.generation < self.generation).max() {
            Some(floor) => {
                let key = keys::index(self.key.tenant);
                Err(AttachError::RolledBack { key, stored: head.floor(), floor })
            }
            None if markers.generation() > self.generation => {
                Err(AttachError::Superseded { stored: markers.generation() })
            }
            None => Ok(markers),
        }
    }

    /// Fails if the name has objects that its tombstone, or its lack of an index, does not explain.
    /// They are a tenant's whose index is lost, and a new tenant would overwrite them or sweep them.
    async fn check_name_is_free(
        &self,
        tombstone: Option<Floor>,
        floor: Option<Floor>,
    ) -> Result<(), AttachError> {
        let key = keys::index(self.key.tenant);
        let Some((_, generation)) = newest_object(self.key).await else { return Ok(()) };
        match tombstone {
            None => {
                let why = Malformed("it is missing from the store, though its tenant has objects");
                Err(Corruption { key, why }.into())
            }
            Some(stored) if generation < stored.generation => Ok(()),
            Some(stored) if floor.is_some() => {
                Err(AttachError::RolledBack { key, stored, floor: (generation, 0).into() })
            }
            Some(_) if generation < self.generation => Ok(()),
            Some(_) => Err(AttachError::Superseded { stored: generation }),
        }
    }

    fn decide(
        &self,
        found: Found<Decoded>,
        floor: Option<Floor>,
        markers: &Markers,
    ) -> Result<Step, AttachError> {
        let Attach { key, generation, nonce, expect } = *self;
        let create = |settings| {
            let (tenant, incarnation) = (key.tenant.clone(), Incarnation(generation.0));
            let now = Tenure::begin(key.store, &Timeline::default()).now(key.store);
            let head = Head::first(
                Namespace { tenant, created: Generation(incarnation.0) },
                nonce,
                settings,
                now,
            );
            Ok(Step::Propose(Root {
                head,
                chunks: Vec::new(),
                top: Vec::new(),
                modified_seconds: None,
            }))
        };
        if let (Found::Missing, Expect::Create { settings, .. }) = (&found, expect) {
            return create(settings);
        }
        let (version, decoded) = found.required(|| keys::index(key.tenant))?;
        if let Some(floor) = floor.filter(|&floor| decoded.floor() < floor) {
            let (key, stored) = (keys::index(key.tenant), decoded.floor());
            return Err(AttachError::RolledBack { key, stored, floor });
        }
        if let Some(floor) = floor.and(markers.refuting(&decoded)) {
            let (key, stored) = (keys::index(key.tenant), decoded.floor());
            return Err(AttachError::RolledBack { key, stored, floor });
        }
        let stored = decoded.generation();
        match (decoded, expect) {
            (Decoded::Live(root), _) if (stored, root.head.nonce) == (generation, nonce) => {
                Ok(Step::Won(version, root))
            }
            (Decoded::Tombstone { .. }, Expect::Existing(_)) => {
                Err(AttachError::Deleted { stored })
            }
            (Decoded::Tombstone { .. }, Expect::Create { seen, .. }) if stored > seen => {
                Err(AttachError::Deleted { stored })
            }
            (Decoded::Live(root), Expect::Existing(wanted))
                if tidewell_types::Incarnation(root.head.namespace.created.0) != wanted =>
            {
                Err(AttachError::Deleted { stored })
            }
            _ if stored >= generation => Err(AttachError::Superseded { stored }),
            (Decoded::Tombstone { .. }, Expect::Create { settings, .. }) => create(settings),
            (Decoded::Live(root), _) => {
                let sequence = markers.next_sequence(&root.head);
                let mut head = Head { generation, nonce, sequence, ..root.head };
                let now = Tenure::begin(key.store, &head.timeline).now(key.store);
                let (lag_seconds, durable) = (key.store.lag_seconds(), head.durable().lsn);
                head.timeline.inherit(now, root.modified_seconds, lag_seconds, durable);
                Ok(Step::Propose(Root { head, ..root }))
            }
        }
    }
}
