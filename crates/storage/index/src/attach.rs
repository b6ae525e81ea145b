//! Takes a name over by creating its next index, the *attach index* (rule 5).
//!
//! That object occupies the only key that the former owner can write next, and is never deleted, so
//! it fences that owner for ever. Only the root is read before it is written, so the race with an
//! owner that is still committing is equally short for every size of tenant. The chunks are read
//! afterwards, when the former owner can no longer drop any of them.

use std::sync::Arc;

use futures::future::{BoxFuture, OptionFuture};
use tidewell_layer::{Layer, Stratum, StratumKind};
use tidewell_resources::{Charge, Meter};
use tidewell_store::{Store, Tries, Version};
use tidewell_types::{Generation, IndexState, Nonce, Receipt, SuccessorId, TenantName};

use crate::clock::Tenure;
use crate::commit::Committer;
use crate::errors::{Corruption, IndexError, MARKED_DAMAGED};
use crate::index::{
    Header, Index, IndexBudget, LayerMap, NoRoom, Root, decode_root, first_number_after_loss,
};
use crate::kept_chunks::KeptChunks;
use crate::label::{BucketAdopted, LabelWatch};
use crate::lookup::Examined;
use crate::ownership::Ownership;
use crate::stored::{Head, Indexes};

/// How far a forced attach's generation may be behind this server's clock, which is read some time
/// after the leader chose the generation by its own.
const FORCED_GENERATION_SLACK_SECONDS: u64 = 60;
/// The room that a forced attach leaves above a name that is ahead of the clock. It covers ten million
/// lost indexes, and is far less than the room that an adoption leaves for it.
pub(crate) const FORCED_GENERATION_ROOM: u64 = 10_000;

/// How to attach. The default knows no receipt, has no limit on memory, and forces nothing.
#[derive(Clone, Copy, Default)]
pub struct AttachOptions<'a> {
    /// The head must descend from all of these (rule 14).
    pub receipts: &'a [Receipt],
    /// The index must fit in this, and counts against it until the committer is dropped. An attach
    /// for a deletion needs none, since it reads no chunk.
    pub budget: Option<IndexBudget<'a>>,
    /// Attaches even a corrupt name, with a *damaged* attach index (rule 15). The generation should
    /// then be at least the Unix time in milliseconds.
    pub force: Option<Force<'a>>,
    /// Gives up after losing the race for the next number this often.
    pub most_lost_races: Option<u32>,
    /// Awaited after each read of the head, before that head is replaced.
    pub consent: Option<&'a Consent<'a>>,
    /// The root of the confirmed index with which the former owner has handed over. Only an attach can
    /// follow that, so the first try does without reading the head (rule 20).
    pub last_root: Option<&'a [u8]>,
    /// Checked once the attach index is stored, so that the attach cannot undo an adoption's fence.
    pub label: Option<&'a LabelWatch>,
}

/// Resolves once the head with this receipt may be replaced.
type Consent<'a> = dyn Fn(Receipt) -> BoxFuture<'a, ()> + Sync + 'a;

/// An operator's consent to give up whatever a corrupt name has lost.
#[derive(Clone, Copy, Debug)]
pub struct Force<'a> {
    /// The [`Lookup::etag`](crate::Lookup::etag) that the operator saw.
    pub etag: Option<&'a str>,
}

/// Why an attach was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttachError {
    /// The name has reached this generation or a higher one.
    #[error("the index already has generation {stored}")]
    Superseded {
        /// The generation that another attach must be above.
        stored: Generation,
    },
    /// An owner keeps committing, and has won the race for the next number too often (rule 6).
    #[error("another owner keeps committing")]
    Contended,
    /// The head is not the one that a forced attach names. Nothing has been written.
    #[error("the index has changed since the forced change was asked for")]
    HeadChanged,
    /// The head or one of its chunks is missing or unreadable, or the head has gone back.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The index does not fit in memory. Nothing has been written, so its owner is not fenced.
    #[error(transparent)]
    NoRoom(#[from] NoRoom),
    /// Another cluster has the bucket, and would see none of this attachment's commits.
    #[error(transparent)]
    Adopted(#[from] BucketAdopted),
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
    /// The leader's clock when it ordered a change, in Unix milliseconds, or else 0.
    pub(crate) leader_unix_ms: u64,
    /// The strata, if the chunks have been read already.
    map: Option<LayerMap>,
    kept_chunks: Option<Arc<KeptChunks>>,
    replaced_released: bool,
    named_successor: Option<SuccessorId>,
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
    mut options: AttachOptions<'_>,
) -> Result<Attached, AttachError> {
    let indexes = Indexes { store, tenant, tries: Tries::ForEver };
    let mut lost_number = None;
    for _ in 0..options.most_lost_races.unwrap_or(u32::MAX) {
        let mut root = Box::new(Box::pin(read_base(indexes, generation, options)).await?);
        options.last_root = None;
        let memory = reserve(options.budget, root.memory_bytes())?;
        let map = Box::pin(load_early(indexes, &root, options)).await?;
        if let Some(consent) = options.consent {
            consent(root.header.receipt()).await;
        }
        // After a loss an owner may still be answering, whatever an older index says.
        let replaced_released = root.header.is_released && options.force.is_none();
        let named_successor = root.header.successor.filter(|_| options.force.is_none());
        root.header = root.header.attached(generation, Nonce(store.nonce()));
        let now = Tenure::begin(&root.header.timeline).now(store);
        let durable = root.header.durable().lsn;
        root.header.timeline.inherit(now, durable);

        let number = root.header.number;
        if lost_number.replace(number) == Some(number) {
            // The last try lost to nobody, so the store is at fault. Do not spin.
            store.pause(u32::MAX).await;
        }
        if number == indexes.first_number() {
            indexes.create_name_key().await;
        }
        let confirmed = match options.force {
            // The former owner has not used the number, and a rival's attach index is never deleted.
            // Nor has an adoption fenced the name yet, since only an owner can name a successor.
            None if named_successor.is_some() => {
                indexes.create_for_move(&root.header, &root.encode().into()).await.stored()
            }
            None => create_attach_index(indexes, &root, options.label).await?,
            Some(_) => Box::pin(create_forced_indexes(indexes, &mut root, options.label)).await?,
        };
        if let Some(version) = confirmed {
            return Ok(Attached {
                store: store.clone(),
                root,
                version,
                memory,
                leader_unix_ms: 0,
                map,
                kept_chunks: None,
                replaced_released,
                named_successor,
            });
        }
    }
    Err(AttachError::Contended)
}

/// The layers of the two commits that the former owner has made since its successor was warmed.
/// `last_root` is as in [`AttachOptions`].
pub fn last_layers(last_root: &[u8]) -> Vec<Arc<Layer>> {
    let top = decode_root(last_root).map(|root| root.top).unwrap_or_default();
    let deltas = top.iter().rev().take(2).take_while(|it| it.kind() == StratumKind::Delta);
    deltas.flat_map(Stratum::tiles).map(|tile| tile.layer.clone()).collect()
}

/// Returns the ETag of the new index, if that has become the head.
async fn create_attach_index(
    indexes: Indexes<'_>,
    root: &Root,
    label: Option<&LabelWatch>,
) -> Result<Option<Version>, BucketAdopted> {
    let created = indexes.create(&root.header, &root.encode().into()).await;
    let Some(version) = created.stored() else { return Ok(None) };
    // The number may have been used and deleted long ago, so only a listing shows who won.
    let head = indexes.store.retry_forever(|| indexes.list_head());
    let checked = OptionFuture::from(label.map(|label| Box::pin(label.check(indexes.store))));
    let (head, checked) = tokio::join!(biased; head, checked);
    checked.transpose()?;
    Ok(head.is_some_and(|(head, _)| head == root.header.number).then_some(version))
}

/// Creates the two damaged attach indexes of rule 15. The first wins the name from every rival, but
/// a late DELETE of the lost history may remove it. The second is beyond that history's numbers.
async fn create_forced_indexes(
    indexes: Indexes<'_>,
    root: &mut Root,
    label: Option<&LabelWatch>,
) -> Result<Option<Version>, BucketAdopted> {
    root.header.state = IndexState::Damaged;
    if create_attach_index(indexes, root, label).await?.is_none() {
        return Ok(None);
    }
    root.header = root.header.attached(root.header.generation, Nonce(indexes.store.nonce()));
    create_attach_index(indexes, root, label).await
}

/// Reads the head, and returns the root that the attach index is to be made from.
async fn read_base(
    indexes: Indexes<'_>,
    generation: Generation,
    options: AttachOptions<'_>,
) -> Result<Root, AttachError> {
    let Indexes { store, tenant, .. } = indexes;
    if let Some(Ok(root)) = options.last_root.map(decode_root)
        && let Root { header, .. } = &root
        && header.successor.is_some()
        && header.tenant() == tenant
        && options.force.is_none()
        && (store.first_generation()..generation).contains(&header.generation)
        && let Ok(None) = indexes.check_receipts(header, options.receipts).await
    {
        return Ok(root);
    }
    let examined = store.retry_forever(|| indexes.examine(options.receipts)).await;
    admit(&examined, options.force)?;
    let root = match examined.head {
        Some(Head { root: Ok(root), .. }) => root,
        Some(Head { number, .. }) => {
            Root::empty(Header { number, ..Header::unused(tenant.clone()) })
        }
        None => indexes.unused(),
    };
    let mut stored = root.header.generation;
    if options.force.is_some() {
        stored = highest_lost_generation(indexes, &root.header, options.receipts, generation).await;
    }
    // An object of a lower generation would get a former cluster's key.
    let stored = stored.max(store.first_generation());
    if stored >= generation {
        return Err(AttachError::Superseded { stored });
    }
    Ok(root)
}

/// Reads the chunks before the attach index is written, if the last attachment made no commit. A lost
/// chunk may be the reason, and then every new try would leave one more index that is never deleted.
async fn load_early(
    indexes: Indexes<'_>,
    head: &Root,
    options: AttachOptions<'_>,
) -> Result<Option<LayerMap>, Corruption> {
    let will_load = options.budget.is_some() && options.force.is_none();
    if !will_load || !head.header.is_attach_index() {
        return Ok(None);
    }
    match indexes.load(head.clone()).await {
        Ok(index) => Ok(Some(index.map().clone())),
        Err(IndexError::Corrupt(corruption)) => {
            // A later commit may have dropped the chunk.
            let listed = indexes.store.retry_forever(|| indexes.list_head()).await;
            let is_still_head = listed.is_some_and(|(number, _)| number == head.header.number);
            if is_still_head { Err(corruption) } else { Ok(None) }
        }
        Err(_) => Ok(None),
    }
}

/// Decides whether the head may be attached. Not even force replaces another version's format.
fn admit(examined: &Examined, force: Option<Force<'_>>) -> Result<(), AttachError> {
    let stored_etag = examined.head.as_ref().map(|head| head.etag());
    match (&examined.corruption, force) {
        (Some(corruption), _) if force.is_none() || !corruption.is_damage() => {
            Err(corruption.clone().into())
        }
        (_, Some(Force { etag })) if etag != stored_etag.as_deref() => {
            Err(AttachError::HeadChanged)
        }
        _ => Ok(()),
    }
}

/// A generation that is no lower than any that a corrupt name has lost.
///
/// Receipts and objects show only some of them. No name uses up a generation in each millisecond, so
/// the time is above the rest. It counts here unless `proposed` was evidently taken from a clock.
/// An adoption can leave a name ahead of the clock, so the known numbers count too, with a margin.
async fn highest_lost_generation(
    indexes: Indexes<'_>,
    head: &Header,
    receipts: &[Receipt],
    proposed: Generation,
) -> Generation {
    let newest_object = indexes.store.retry_forever(|| indexes.newest_object()).await;
    let seconds = indexes.store.latest_wall_seconds();
    let is_a_time = proposed.0 / 1000 + FORCED_GENERATION_SLACK_SECONDS >= seconds;
    let time = (!is_a_time).then(|| Generation(seconds.saturating_add(1).saturating_mul(1000)));
    let number = receipts.iter().map(|receipt| receipt.number).fold(head.number, u64::max);
    let receipts = receipts.iter().map(|receipt| receipt.generation);
    let known = receipts.chain(newest_object).fold(head.generation, Ord::max);
    let by_number = Generation(number / first_number_after_loss(Generation(1)));
    let room = if by_number.0 / 1000 > seconds { FORCED_GENERATION_ROOM } else { 0 };
    known.max(Generation(by_number.0 + room)).max(time.unwrap_or_default())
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

    /// The process that the former head named as its owner's successor (rule 20).
    pub fn named_successor(&self) -> Option<SuccessorId> {
        self.named_successor
    }

    /// Spares it the download of the chunks that are `kept`.
    #[must_use]
    pub fn with_chunks(self, kept: Option<Arc<KeptChunks>>) -> Attached {
        Attached { kept_chunks: kept, ..self }
    }

    /// Reads the chunks, however long that takes, to go on with the index as it is. It writes nothing.
    /// A damaged index is refused. A tombstone's committer is good only for sweeping.
    pub async fn load(mut self) -> Result<Committer, AttachError> {
        if self.header().state == IndexState::Damaged {
            return Err(Corruption { key: self.header().key(), why: MARKED_DAMAGED }.into());
        }
        let loaded = self.map.take().and_then(|map| Index::new(self.header().clone(), map).ok());
        let index = match loaded {
            Some(index) => index,
            None => Box::pin(self.load_root(&self.root)).await?,
        };
        Ok(Committer::new(self.store, index, self.version, 0, self.memory))
    }

    pub(crate) fn indexes(&self) -> Indexes<'_> {
        Indexes { store: &self.store, tenant: self.header().tenant(), tries: Tries::ForEver }
    }

    /// Loads the attach index or one of its retired indexes, however long that takes.
    pub(crate) async fn load_root(&self, root: &Root) -> Result<Index, AttachError> {
        loop {
            match self.indexes().load_keeping(root.clone(), self.kept_chunks.as_deref()).await {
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
