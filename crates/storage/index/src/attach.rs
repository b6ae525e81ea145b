//! Takes a name over by creating its next index, the *attach index* (rule 5).
//!
//! That object occupies the only key that the former owner can write next, and is never deleted, so
//! it fences that owner for ever. Only the root is read before it is written, so the race with an
//! owner that is still committing is equally short for every size of tenant. The chunks are read
//! afterwards, when the former owner can no longer drop any of them.

use tidewell_resources::{Charge, Meter};
use tidewell_types::{Generation, IndexState, Nonce, Receipt, TenantName};

use crate::clock::Tenure;
use crate::commit::Committer;
use crate::errors::{Corruption, IndexError, MARKED_DAMAGED};
use crate::index::{Header, Index, IndexBudget, NoRoom, Root};
use crate::lookup::Examined;
use crate::ownership::Ownership;
use crate::store::{Store, Tries, Version};
use crate::stored::{Creation, Head, Indexes};

/// How far a forced attach's generation may be behind this server's clock, which is read some time
/// after the leader chose the generation by its own.
const FORCED_GENERATION_SLACK_SECONDS: u64 = 60;

/// How to attach. The default knows no receipt, has no limit on memory, and forces nothing.
#[derive(Clone, Copy, Default)]
pub struct AttachOptions<'a> {
    /// The head must descend from all of these (rule 14).
    pub receipts: &'a [Receipt],
    /// The index must fit in this, and counts against it until the committer is dropped. An attach
    /// for a deletion needs none, since it reads no chunk.
    pub budget: Option<IndexBudget<'a>>,
    /// Attaches even a corrupt name, with a *damaged* attach index (rule 15). The generation should
    /// then be at least the Unix time in milliseconds. A sound name is attached as usual.
    pub force: Option<Force<'a>>,
}

/// An operator's consent to give up whatever a corrupt name has lost.
#[derive(Clone, Copy, Debug)]
pub struct Force<'a> {
    /// The [`Lookup::etag`](crate::Lookup::etag) that the operator saw.
    pub etag: Option<&'a str>,
}

/// Why an attach was refused. Trying again will not help, unless that was for want of room.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttachError {
    /// The name has reached this generation or a higher one.
    #[error("the index already has generation {stored}")]
    Superseded {
        /// The generation that another attach must be above.
        stored: Generation,
    },
    /// The head is not the one that a forced attach names. Nothing has been written.
    #[error("the index has changed since the forced change was asked for")]
    HeadChanged,
    /// The head or one of its chunks is missing or unreadable, or the head has gone back.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The index does not fit in memory. Nothing has been written, so its owner is not fenced.
    #[error(transparent)]
    NoRoom(#[from] NoRoom),
}

/// A confirmed attach index. No earlier owner can commit any more.
///
/// The holder either serves the tenant as it is, by [`Attached::load`], or makes one
/// [`Attached::change`].
pub struct Attached {
    pub(crate) store: Store,
    pub(crate) root: Box<Root>,
    pub(crate) version: Version,
    pub(crate) memory: Charge,
    replaced_released: bool,
}

/// Becomes the owner of a name in `generation`, however long that takes. The name may have no
/// tenant: see the state in [`Attached::header`]. On an unused name it writes a tombstone.
///
/// If the future is dropped the attach index may still land, and then supersedes another try at
/// the same generation.
pub async fn attach(
    store: &Store,
    tenant: &TenantName,
    generation: Generation,
    options: AttachOptions<'_>,
) -> Result<Attached, AttachError> {
    let indexes = Indexes { store, tenant, tries: Tries::ForEver };
    let mut lost_number = None;
    loop {
        let mut root = Box::new(Box::pin(read_base(indexes, generation, options)).await?);
        let replaced_released = root.header.is_released;
        root.header = root.header.attached(generation, Nonce(store.nonce()));
        let now = Tenure::begin(&root.header.timeline).now(store);
        let durable = root.header.durable().lsn;
        root.header.timeline.inherit(now, durable);

        let number = root.header.number;
        let memory = reserve(options.budget, root.memory_bytes())?;
        if lost_number.replace(number) == Some(number) {
            // The last try lost to nobody, so the store is at fault. Do not spin.
            store.pause(u32::MAX).await;
        }
        if number == 1 {
            indexes.create_name_key().await;
        }
        let Creation::Stored(version) = indexes.create(&root.header, &root.encode().into()).await
        else {
            continue;
        };
        // The number may have been used and deleted long ago, so only a listing shows who won.
        let head = store.retry_forever(|| indexes.list_head()).await;
        if head.is_some_and(|(head, _)| head == number) {
            return Ok(Attached { store: store.clone(), root, version, memory, replaced_released });
        }
    }
}

/// Reads the head, and returns the root that the attach index is to be made from.
async fn read_base(
    indexes: Indexes<'_>,
    generation: Generation,
    options: AttachOptions<'_>,
) -> Result<Root, AttachError> {
    let Indexes { store, tenant, .. } = indexes;
    let examined = store.retry_forever(|| indexes.examine(options.receipts)).await;
    let gives_up_history = admit(&examined, options.force)?;
    let mut root = match examined.head {
        Some(Head { root: Ok(root), .. }) => root,
        Some(Head { number, .. }) => Root::empty(Header { number, ..Header::unused(tenant.clone()) }),
        None => Root::empty(Header::unused(tenant.clone())),
    };
    let mut stored = root.header.generation;
    if gives_up_history {
        stored = stored.max(highest_lost_generation(indexes, options.receipts, generation).await);
        // An owner of the lost indexes may still be answering, whatever an older index says.
        root.header.is_released &= examined.corruption.is_none();
        root.header.state = IndexState::Damaged;
    }
    if stored >= generation {
        return Err(AttachError::Superseded { stored });
    }
    Ok(root)
}

/// Decides whether the head may be attached, and returns whether that gives up lost history.
fn admit(examined: &Examined, force: Option<Force<'_>>) -> Result<bool, AttachError> {
    let head = examined.head.as_ref();
    let header = head.and_then(|head| head.root.as_ref().ok()).map(|root| &root.header);
    let damaged = header.filter(|header| header.state == IndexState::Damaged);
    match (&examined.corruption, force) {
        (Some(corruption), _) if force.is_none() || !corruption.is_damage() => {
            Err(corruption.clone().into())
        }
        (_, Some(Force { etag })) if etag != head.map(|head| head.version.bare()) => {
            Err(AttachError::HeadChanged)
        }
        (corruption, Some(_)) => Ok(corruption.is_some() || damaged.is_some()),
        // A damaged head that is not released may have a forced change on its way, to be fenced.
        (_, None) => match damaged.filter(|header| header.is_released) {
            Some(header) => Err(Corruption { key: header.key(), why: MARKED_DAMAGED }.into()),
            None => Ok(false),
        },
    }
}

/// A generation that is no lower than any that a corrupt name has lost.
///
/// Receipts and objects show only some of them. No name uses up a generation in each millisecond, so
/// the time is above the rest. It counts here unless `proposed` was evidently taken from a clock.
async fn highest_lost_generation(
    indexes: Indexes<'_>,
    receipts: &[Receipt],
    proposed: Generation,
) -> Generation {
    let newest_object = indexes.store.retry_forever(|| indexes.newest_object()).await;
    let seconds = indexes.store.latest_wall_seconds();
    let is_a_time = proposed.0 / 1000 + FORCED_GENERATION_SLACK_SECONDS >= seconds;
    let time = (!is_a_time).then(|| Generation(seconds.saturating_add(1).saturating_mul(1000)));
    let receipts = receipts.iter().map(|receipt| receipt.generation);
    receipts.chain(newest_object).chain(time).max().unwrap_or_default()
}

pub(crate) fn reserve(budget: Option<IndexBudget<'_>>, bytes: u64) -> Result<Charge, NoRoom> {
    budget.map_or_else(|| Ok(Meter::default().charge(bytes)), |budget| budget.reserve(bytes))
}

impl Attached {
    /// What the attach index says. Apart from the attachment, that is what the former head said.
    pub fn header(&self) -> &Header {
        &self.root.header
    }

    /// Whether the former head was released, or there was none, so that no earlier owner can still
    /// answer (rule S6).
    pub fn replaced_released(&self) -> bool {
        self.replaced_released
    }

    /// Reads the chunks, however long that takes, to go on with the index as it is. It writes nothing.
    /// A damaged index is refused. A tombstone's committer is good only for sweeping.
    pub async fn load(self) -> Result<Committer, AttachError> {
        if self.header().state == IndexState::Damaged {
            return Err(Corruption { key: self.header().key(), why: MARKED_DAMAGED }.into());
        }
        let index = Box::pin(self.load_root(&self.root)).await?;
        Ok(Committer::new(self.store, index, self.version, 0, self.memory))
    }

    pub(crate) fn indexes(&self) -> Indexes<'_> {
        Indexes { store: &self.store, tenant: self.header().tenant(), tries: Tries::ForEver }
    }

    /// Loads the attach index or one of its retired indexes, however long that takes.
    pub(crate) async fn load_root(&self, root: &Root) -> Result<Index, AttachError> {
        loop {
            match self.indexes().load(root.clone()).await {
                Ok(index) => return Ok(index),
                Err(IndexError::Corrupt(corruption)) => return Err(self.explain(corruption).await),
                Err(_) => self.store.pause(u32::MAX).await,
            }
        }
    }

    /// A missing object is no corruption if a still newer owner has dropped it.
    pub(crate) async fn explain(&self, corruption: Corruption) -> AttachError {
        let check = || self.indexes().check_owner(self.header().receipt(), &self.version);
        match self.store.retry_forever(check).await {
            Ownership::Fenced { stored } => AttachError::Superseded { stored },
            Ownership::Current | Ownership::Corrupt(_) => corruption.into(),
        }
    }
}
