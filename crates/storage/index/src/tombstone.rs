//! Deletes a tenant: first its index becomes a tombstone, and then its objects are purged.
//!
//! A tombstone replaces only a root of the one attachment that the deletion names. Any later attach
//! therefore cancels the deletion for ever, however late the deletion arrives.
//!
//! An incarnation is the generation that created it, so every incarnation below a tombstone's
//! generation is dead, and every later one is above it. A purge can therefore run at any time, any
//! number of times, on any server. Only a restore can bring a dead incarnation back, so a purge first
//! checks that the index has not gone back.

use std::time::Duration;

use tidewell_types::{FloorSet, Generation, Incarnation, Malformed, TenantName};
use tokio::time::Instant;

use crate::attach::{AttachError, disown};
use crate::index::{Decoded, encode_tombstone};
use crate::keys;
use crate::markers::{Markers, mark};
use crate::store::{Condition, Failure, Store, Tries};
use crate::stored::{Corruption, Found, IndexError, IndexKey};
use crate::traces::Traces;

/// How long a purge waits before it returns to objects that the store has refused to delete.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(60);

/// The proof that a tenant's index has been a tombstone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tombstone {
    tenant: TenantName,
    generation: Generation,
}

impl Tombstone {
    /// The tenant.
    pub fn tenant(&self) -> &TenantName {
        &self.tenant
    }

    /// The tombstone's generation, which may differ from the one asked for if it was there already.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Whether the index still shows that what this covers is dead. A restore may have revived it, and
    /// another may have put this very tombstone back.
    async fn still_stands(&self, store: &Store, floors: &FloorSet) -> bool {
        let key = IndexKey { store, tenant: &self.tenant };
        let (traces, found) = Traces::read_without_objects(key, floors).await;
        match found {
            Found::Whole(_, index) if traces.refute(&index) => false,
            Found::Whole(_, Decoded::Tombstone { generation, .. }) => generation >= self.generation,
            Found::Whole(_, Decoded::Live(root)) => {
                root.head.namespace.created.0 >= self.generation.0
            }
            Found::Missing | Found::Unreadable(..) => false,
        }
    }

    fn covers(&self, key: &str) -> bool {
        keys::parse_object(key).is_some_and(|name| name.generation < self.generation)
            || keys::parse_heat(key).is_some_and(|its| its.0 < self.generation.0)
            || keys::parse_floor(key).is_some_and(|its| its.generation < self.generation)
            || keys::parse_creation(key).is_some_and(|(_, its)| its < self.generation)
    }
}

/// Why a tenant was not deleted. Asking the same again will not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeleteError {
    /// The tenant lives in another generation than the deletion was meant for.
    #[error("the index has generation {stored}")]
    Superseded {
        /// The generation in the index.
        stored: Generation,
    },
    /// The name belongs to another tenant than was meant, or a forced deletion found a sound index.
    #[error("the name belongs to incarnation {incarnation}, in generation {stored}")]
    Spared {
        /// That tenant.
        incarnation: Incarnation,
        /// The generation in the index.
        stored: Generation,
    },
    /// The root is missing or unreadable, so nothing shows whose it is.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

/// Replaces the index of incarnation `meant` with a tombstone of `generation`, provided that the
/// index has the generation just before that. It waits for the store however long that takes, and
/// repeating it is harmless.
///
/// The caller is the owner of that attachment, and has ended it. A commit that the owner sent
/// earlier may still land, and so the tombstone is proposed again over any root of the attachment.
///
/// A tombstone that has gone back confirms nothing. It is refused as an old root is, and the attach that
/// follows reports the rollback.
pub async fn delete_tenant(
    store: &Store,
    tenant: &TenantName,
    meant: Incarnation,
    generation: Generation,
) -> Result<Tombstone, DeleteError> {
    let found = match replace_root(store, tenant, meant, generation).await? {
        Deletion::Written(tombstone) => return Ok(tombstone),
        Deletion::Found(tombstone) => tombstone,
    };
    // Any tombstone that follows the attachment is above it.
    if found.generation >= generation && found.still_stands(store, &FloorSet::default()).await {
        return Ok(found);
    }
    Err(DeleteError::Superseded { stored: found.generation })
}

/// How a deletion came by its tombstone.
enum Deletion {
    Written(Tombstone),
    Found(Tombstone),
}

/// As [`delete_tenant`], but it does not judge a tombstone that it finds.
async fn replace_root(
    store: &Store,
    tenant: &TenantName,
    meant: Incarnation,
    generation: Generation,
) -> Result<Deletion, DeleteError> {
    let (key, body) = (IndexKey { store, tenant }, encode_tombstone(tenant, generation));
    let mut refused = None;
    loop {
        let (version, decoded) = key.read().await.required(|| keys::index(tenant))?;
        let stored = decoded.generation();
        let Decoded::Live(root) = decoded else {
            return Ok(Deletion::Found(Tombstone { tenant: tenant.clone(), generation: stored }));
        };
        let incarnation = tidewell_types::Incarnation(root.head.namespace.created.0);
        if incarnation != meant {
            return Err(DeleteError::Spared { incarnation, stored });
        }
        if stored.0.checked_add(1) != Some(generation.0) {
            return Err(DeleteError::Superseded { stored });
        }
        let condition = Condition::Matches(version);
        if refused.as_ref() == Some(&condition) {
            store.pause(u32::MAX).await;
        }
        if key.replace(&body, &condition).await.is_some() {
            return Ok(Deletion::Written(Tombstone { tenant: tenant.clone(), generation }));
        }
        refused = Some(condition);
    }
}

/// Replaces an index that is missing, unreadable or has gone back with a tombstone of at least
/// `generation`. It refuses an index that is sound or of a later format, and one that belonged to a later
/// incarnation than `meant`. An old tombstone over a later tenant's objects counts as a missing index.
///
/// `permission` is awaited after the index has been read. The tombstone is then proposed over the
/// version that was read, and over no other.
pub async fn delete_unreadable<E>(
    store: &Store,
    tenant: &TenantName,
    meant: Option<Incarnation>,
    generation: Generation,
    permission: impl Future<Output = Result<(), E>>,
) -> Result<Result<Tombstone, DeleteError>, E> {
    let key = IndexKey { store, tenant };
    // Both come first, so that an owner which is committing makes no sound index look old.
    let (floors, must_reach) = store.floors().of(tenant, generation);
    let markers = Markers::list(store, tenant).await;
    let floor = markers.demand_of(&floors);
    let found = key.read().await;
    let condition = found.condition();
    let has_gone_back = match &found {
        Found::Whole(_, decoded) if must_reach && decoded.floor() < floor => true,
        Found::Whole(_, decoded) => markers.refuting(decoded).is_some(),
        _ => false,
    };
    let above_all = match found {
        Found::Whole(_, Decoded::Live(_)) if !has_gone_back => generation,
        _ => {
            let mixed = markers.floor_of_mixed_tenants().unwrap_or_default().generation;
            generation.max(mixed).max(generation_of_the_time(store, &floors))
        }
    };
    let living = match found {
        Found::Whole(_, Decoded::Tombstone { generation, .. }) => {
            let later = newest_object(key).await.filter(|&(_, written)| written >= generation);
            if later.is_none() && !has_gone_back {
                return Ok(Ok(Tombstone { tenant: tenant.clone(), generation }));
            }
            later
        }
        Found::Whole(_, Decoded::Live(root)) if has_gone_back => {
            let indexed =
                (tidewell_types::Incarnation(root.head.namespace.created.0), root.head.generation);
            // An accepted rollback to an earlier tenant leaves a later one's objects, of lower generations.
            let newer = newest_object(key).await.filter(|&(_, newest)| newest > indexed.1);
            newer.max(Some(indexed))
        }
        Found::Whole(_, Decoded::Live(root)) => {
            let (incarnation, stored) =
                (tidewell_types::Incarnation(root.head.namespace.created.0), root.head.generation);
            // If a chunk is missing because a commit dropped it, the condition no longer holds.
            let loaded = key.load(root, Tries::ForEver).await;
            if !matches!(loaded, Err(IndexError::Corrupt(why)) if why.is_damage()) {
                return Ok(Err(DeleteError::Spared { incarnation, stored }));
            }
            Some((incarnation, stored))
        }
        Found::Unreadable(_, why) if why == Malformed::LATER_FORMAT => {
            return Ok(Err(Corruption { key: keys::index(tenant), why }.into()));
        }
        // The objects still show whose index it was, and which generations must not come again.
        Found::Missing | Found::Unreadable(..) => newest_object(key).await,
    };
    if let Some((incarnation, stored)) = living {
        if meant.is_some_and(|meant| incarnation > meant) {
            return Ok(Err(DeleteError::Spared { incarnation, stored }));
        }
        if stored >= generation {
            return Ok(Err(DeleteError::Superseded { stored }));
        }
    }
    if markers.generation() >= above_all {
        return Ok(Err(DeleteError::Superseded { stored: markers.generation() }));
    }
    permission.await?;
    Ok(match key.replace(&encode_tombstone(tenant, above_all), &condition).await {
        Some(_) => Ok(Tombstone { tenant: tenant.clone(), generation: above_all }),
        // This very tombstone may be what changed the index. Another order will find that out.
        None => Err(DeleteError::Superseded { stored: generation }),
    })
}

/// Only the newest root knows the generations that wrote no object, and the caller may have forgotten
/// them. No name goes through one in each millisecond, so the time is above them all.
fn generation_of_the_time(store: &Store, floors: &FloorSet) -> Generation {
    let seconds = store.latest_wall_seconds().max(floors.latest_origin_seconds().unwrap_or(0));
    Generation(seconds.saturating_mul(1000))
}

/// Carries out an operator's acceptance of a rollback, if the index is a tombstone that has gone back.
/// The new tombstone is above all that was given up, so that is purged and raises no second alarm.
///
/// Returns false, with nothing written, if the operator's request had ended before the index was read.
pub async fn accept_tombstone(store: &Store, tenant: &TenantName, floors: &FloorSet) -> bool {
    let stands = || store.floors().confirm_acceptance(tenant, Generation(0));
    replace_with_tombstone(
        IndexKey { store, tenant },
        floors,
        stands,
        |traces, found| match found {
            Found::Whole(_, old @ Decoded::Tombstone { .. }) if traces.refute(old) => {
                Some(traces.next_generation().max(generation_of_the_time(store, floors)))
            }
            _ => None,
        },
    )
    .await
}

/// Deletes incarnation `meant` without reading a chunk, for an index that no server has room for (rule D9).
///
/// The tenant is first fenced in `generation`, and `permission` is awaited after that. So whoever gives
/// it knows that no earlier owner can be confirmed again, and any later attach keeps the tombstone out.
pub async fn delete_unattached<E>(
    store: &Store,
    tenant: &TenantName,
    meant: Incarnation,
    generation: Generation,
    permission: impl Future<Output = Result<(), E>>,
) -> Result<Result<Tombstone, DeleteError>, E> {
    match disown(IndexKey { store, tenant }, meant, generation).await {
        // What follows tells a tombstone from another incarnation, and replaces neither.
        Ok(()) | Err(AttachError::Deleted { .. }) => permission.await?,
        Err(AttachError::Superseded { stored }) => {
            return Ok(Err(DeleteError::Superseded { stored }));
        }
        Err(AttachError::Corrupt(_) | AttachError::RolledBack { .. } | AttachError::NoRoom(_)) => {
            return delete_unreadable(store, tenant, Some(meant), generation, permission).await;
        }
    }
    // An earlier order may have written a tombstone below `generation`.
    let deletion =
        replace_root(store, tenant, meant, Generation(generation.0.saturating_add(1))).await;
    Ok(deletion.map(|(Deletion::Written(tombstone) | Deletion::Found(tombstone))| tombstone))
}

/// Keeps every creation up to `generation` from landing, unless one has landed (rule D7). It waits
/// for the store however long that takes, and repeating it is harmless, however late.
///
/// A creation's PUT is on condition of the free name's index as it was read, so any other tombstone
/// keeps it out. By rule D6 its order is then refused too.
pub async fn fence_creations(
    store: &Store,
    tenant: &TenantName,
    generation: Generation,
    floors: &FloorSet,
) {
    let always = || std::future::ready(true);
    replace_with_tombstone(
        IndexKey { store, tenant },
        floors,
        always,
        |traces, found| match found {
            // A new tombstone would hide that an old one has been put back.
            Found::Whole(_, old @ Decoded::Tombstone { .. }) => {
                (old.generation() < generation && !traces.refute(old)).then_some(generation)
            }
            // Objects without an index are a damaged tenant's, and a tombstone would have them purged.
            Found::Missing => {
                traces.newest_object.is_none().then(|| generation.max(traces.next_generation()))
            }
            Found::Whole(_, Decoded::Live(_)) | Found::Unreadable(..) => None,
        },
    )
    .await;
}

/// Proposes a tombstone of the generation that `decide` gives, until one is stored or it gives none.
/// Returns false if it stopped because a proposal was no longer permitted.
async fn replace_with_tombstone<F: Future<Output = bool>>(
    key: IndexKey<'_>,
    floors: &FloorSet,
    is_permitted: impl Fn() -> F,
    decide: impl Fn(&Traces, &Found<Decoded>) -> Option<Generation>,
) -> bool {
    let mut refused = None;
    loop {
        let (traces, found) = Traces::read(key, floors).await;
        let Some(generation) = decide(&traces, &found) else { return true };
        if !is_permitted().await {
            return false;
        }
        let condition = found.condition();
        if refused.as_ref() == Some(&condition) {
            key.store.pause(u32::MAX).await;
        }
        if key.replace(&encode_tombstone(key.tenant, generation), &condition).await.is_some() {
            return true;
        }
        refused = Some(condition);
    }
}

/// Removes the objects, unfinished uploads and heat maps of every incarnation before the tombstone,
/// however long that takes. A write that lands later is left to the next purge or sweep of the name.
///
/// Their floor markers give way to one for the tombstone, which keeps an old root from reviving them.
/// An announcement of their creation is still there only if its server ended too soon to remove it.
pub async fn purge(store: &Store, tombstone: &Tombstone) {
    while !purge_once(store, tombstone, &FloorSet::default()).await {
        tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
    }
}

/// Says whether the store deleted all that it was asked to.
async fn purge_once(store: &Store, tombstone: &Tombstone, floors: &FloorSet) -> bool {
    // No seal has the sequence number 0.
    _ = mark(store, &tombstone.tenant, (tombstone.generation, 0).into()).await;
    let (tenant, prefix) = (&tombstone.tenant, keys::objects_of(&tombstone.tenant));
    // Uploads go first, so that none can complete after the objects have been listed.
    let list = || store.list_uploads(Some(tenant), &prefix, Tries::ForEver);
    let mut is_whole = true;
    for upload in insist(store, list).await {
        if tombstone.covers(&upload.key) {
            is_whole &= store.abort_upload(tenant, &upload).await;
        }
    }
    is_whole &= purge_prefix(store, tombstone, floors, &prefix).await;
    is_whole &= purge_prefix(store, tombstone, floors, &keys::heat_of(tenant)).await;
    is_whole &= purge_prefix(store, tombstone, floors, &keys::floors_of(tenant)).await;
    is_whole & purge_prefix(store, tombstone, floors, &keys::creations_of(tenant)).await
}

/// Deletes each page as it is listed, so that a purge which is cut short has still made progress.
/// Says whether the store deleted all that it was asked to. It stops if the tombstone no longer stands.
async fn purge_prefix(
    store: &Store,
    tombstone: &Tombstone,
    floors: &FloorSet,
    prefix: &str,
) -> bool {
    let (tenant, mut after, mut is_whole) = (Some(&tombstone.tenant), None::<String>, true);
    loop {
        let list = || store.list_page(tenant, prefix, after.as_deref(), Tries::ForEver);
        let (page, more) = insist(store, list).await;
        after = page.last().map(|object| object.key.clone());
        let dead = page.into_iter().map(|object| object.key).filter(|key| tombstone.covers(key));
        let (dead, judged) = (dead.collect::<Vec<_>>(), Instant::now());
        if !dead.is_empty() && !tombstone.still_stands(store, floors).await {
            return true;
        }
        let review = |keys| async move {
            if tombstone.still_stands(store, floors).await { keys } else { Vec::new() }
        };
        is_whole &= store.delete_garbage(tenant, &dead, judged, review).await.is_empty();
        if !more {
            return is_whole;
        }
    }
}

/// Purges whatever the name's index shows to be dead, even if the name has been created again. An index
/// that has gone back shows nothing, and one may be put back while the purge waits for the store.
pub async fn purge_dead(store: &Store, tenant: &TenantName, floors: &FloorSet) {
    loop {
        let (traces, found) = Traces::read(IndexKey { store, tenant }, floors).await;
        let generation = match found {
            Found::Whole(_, index) if traces.refute(&index) => {
                return tracing::warn!(%tenant, "the index has gone back, so nothing is purged");
            }
            Found::Whole(_, Decoded::Tombstone { generation, .. }) => generation,
            Found::Whole(_, Decoded::Live(root)) => Generation(root.head.namespace.created.0),
            Found::Missing | Found::Unreadable(..) => return,
        };
        if purge_once(store, &Tombstone { tenant: tenant.clone(), generation }, floors).await {
            return;
        }
        tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
    }
}

/// The latest incarnation that has an object under this name, and the latest generation that has.
/// After an accepted rollback, that generation may be an earlier incarnation's.
pub(crate) async fn newest_object(key: IndexKey<'_>) -> Option<(Incarnation, Generation)> {
    let (IndexKey { store, tenant }, prefix) = (key, keys::objects_of(key.tenant));
    let writer_of = |key: &str| {
        let name = keys::parse_object(key)?;
        let common = key[..=key.rfind('-')?].to_owned();
        Some(((tidewell_types::Incarnation(name.namespace.created.0), name.generation), common))
    };
    let list = || store.list_groups(Some(tenant), &prefix, Tries::ForEver, writer_of);
    let writers = insist(store, list).await;
    let generation = writers.iter().map(|&(_, generation)| generation).max()?;
    writers.last().map(|&(incarnation, _)| (incarnation, generation))
}

/// Repeats a listing until it is whole.
pub(crate) async fn insist<T, F: Future<Output = Result<T, Failure>>>(
    store: &Store,
    list: impl Fn() -> F,
) -> T {
    loop {
        match list().await {
            Ok(listed) => return listed,
            Err(_) => store.pause(u32::MAX).await,
        }
    }
}
