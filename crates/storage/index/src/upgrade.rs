//! Converts a bucket in which each name had one mutable root to numbered indexes.
//!
//! This module holds the only reader of those roots and of their floor markers. It copies no layer
//! and no chunk, and deletes nothing. Each name goes through two steps:
//!
//! 1. *Freeze* the root: replace it by a name key that holds its bytes.
//! 2. Test the root for a rollback, and create index 1 from it.
//!
//! Every step can be repeated, so a run may be killed at any point. The label is written last, and
//! no new server starts without it. The old version must have stopped.

mod frozen_root;
mod markers;
mod old_note;
mod old_root;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_store::{Condition, Failure, Operation, Payload, ReadError, Request, Store, Tries};
use tidewell_types::{Generation, IndexState, Malformed, Nonce, TenantName};

use self::frozen_root::{Frozen, freeze, read_old_root};
pub(crate) use self::markers::was_converted;
use self::markers::{
    FLOORS, Marker, are_of_another_bucket, list_markers, mark_as_converted, restore_markers,
};
pub use self::old_note::OldNote;
use self::old_root::OldRoot;
use crate::backup::has_been_served;
use crate::errors::{ALL_INDEXES_MISSING, MISSING};
use crate::index::{Header, Root};
use crate::keys;
use crate::label::{
    Label, LabelError, Relabelling, ensure_label, has_keys, read_label, read_old_label,
};
use crate::name_key::list_names;
use crate::recorded::{Recorded, mark_rollbacks};
use crate::stored::Indexes;

/// Enough to keep all connections to the store busy.
const NAMES_IN_FLIGHT: usize = 1024;

const BEHIND_A_MARKER: Malformed = Malformed("a floor marker shows that it has been rolled back");
const BEHIND_A_RECEIPT: Malformed =
    Malformed("a receipt in the controllers' records shows that its newest index is lost");
const BEHIND_AN_OBJECT: Malformed =
    Malformed("an object of a later generation shows that it has been rolled back");

/// What one run of the upgrade did.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct UpgradeReport {
    /// How many tenants it converted.
    pub tenants: usize,
    /// How many deleted names it converted.
    pub tombstones: usize,
    /// The names that will not be served, each with what is wrong with its root or its head.
    pub damaged: BTreeMap<TenantName, &'static str>,
}

/// The result of an upgrade.
#[derive(Clone, Debug)]
pub struct Upgraded {
    /// The bucket's label.
    pub label: Label,
    /// Whether this run wrote the first label, and so made the cluster's id.
    pub is_new: bool,
    /// What became of the names.
    pub report: UpgradeReport,
}

/// Upgrades every name of the bucket at `url` that needs it, and then labels the bucket.
/// `progress` is told how many names are done, and how many there are.
///
/// On a bucket that has been upgraded, it takes up the old roots that have been put there since.
pub async fn upgrade(
    store: &Store,
    url: &str,
    cluster_name: Option<&str>,
    progress: impl Fn(usize, usize),
) -> Result<Upgraded, LabelError> {
    upgrade_with_records(store, url, cluster_name, &Recorded::default(), progress).await
}

/// As [`upgrade`], but also tests each root against the floors in the old controller's records. They
/// show a rollback that has taken the markers with it. If it replaces a lost label, it tests each head
/// against their receipts.
pub async fn upgrade_with_records(
    store: &Store,
    url: &str,
    cluster_name: Option<&str>,
    recorded: &Recorded,
    progress: impl Fn(usize, usize),
) -> Result<Upgraded, LabelError> {
    let mut report = UpgradeReport::default();
    let is_relabelled = Box::pin(replace_lost_label(store, url, recorded, &mut report)).await?;
    let floors = &recorded.floors;
    let are_foreign = are_of_another_bucket(store, floors).await?;
    let old_cluster_name = match read_label(store, url).await {
        Ok(label) => label.check_url(url).map(|()| None)?,
        Err(LabelError::Unlabelled { url }) if are_foreign => {
            return Err(LabelError::OtherRecords { url });
        }
        Err(LabelError::Empty { .. } | LabelError::Unlabelled { .. }) => {
            Box::pin(keep_rollbacks(store, recorded, &mut report)).await?;
            read_old_label(store, "name").await?
        }
        Err(error) => return Err(error),
    };
    // A cluster that was restored from a backup has no markers, but may have kept its records.
    let floors = if are_foreign { &BTreeMap::new() } else { floors };
    let names = list_all_names(store, floors).await?;
    let total = names.len();
    let upgrade_one = |(tenant, has_index)| async move {
        let indexes = Indexes { store, tenant: &tenant, tries: Tries::Many };
        let floors = floors.get(&tenant).map_or(&[][..], Vec::as_slice);
        Box::pin(upgrade_name(indexes, has_index, floors)).await.map(|outcome| (tenant, outcome))
    };
    let mut outcomes = stream::iter(names).map(upgrade_one).buffer_unordered(NAMES_IN_FLIGHT);

    let mut done = 0;
    while let Some((tenant, outcome)) = outcomes.try_next().await? {
        match outcome {
            Outcome::UpToDate => {}
            Outcome::Tenant => report.tenants += 1,
            Outcome::Tombstone => report.tombstones += 1,
            Outcome::Damaged(Malformed(why)) => _ = report.damaged.insert(tenant, why),
        }
        done += 1;
        progress(done, total);
    }
    let cluster_name = cluster_name.or(old_cluster_name.as_deref());
    let (label, is_new) = ensure_label(store, url, cluster_name).await?;
    Ok(Upgraded { label, is_new: is_new || is_relabelled, report })
}

/// Labels a cluster that has lost its label, and still has the manifests or even the label of a
/// backup. Returns whether it has written a label.
async fn replace_lost_label(
    store: &Store,
    url: &str,
    recorded: &Recorded,
    report: &mut UpgradeReport,
) -> Result<bool, LabelError> {
    if !has_keys(store, keys::MANIFESTS).await? {
        return Ok(false);
    }
    let relabelling = Relabelling::begin(store, url).await?;
    let refusal = match &relabelling.former {
        Ok(label) if label.is_backup => label.check_url(url),
        Err(LabelError::Unlabelled { .. }) => Err(LabelError::UnlabelledBackup { url: url.into() }),
        _ => return Ok(false),
    };
    if !has_been_served(store, url).await? {
        refusal?;
    }
    keep_rollbacks(store, recorded, report).await?;
    relabelling.finish(None).await.map(|_| true)
}

/// Has the bucket say which heads have gone back, before a new id voids the receipts that show it.
async fn keep_rollbacks(
    store: &Store,
    recorded: &Recorded,
    report: &mut UpgradeReport,
) -> Result<(), LabelError> {
    let marked = mark_rollbacks(store, &recorded.binding_receipts(store, None).await?).await?;
    report.damaged.extend(marked.into_iter().map(|tenant| (tenant, BEHIND_A_RECEIPT.0)));
    Ok(())
}

/// Every name, and whether it has an index, which may be a former cluster's. A name whose root is lost
/// shows by its other keys or floors.
async fn list_all_names(
    store: &Store,
    floors: &BTreeMap<TenantName, Vec<Vec<u64>>>,
) -> Result<Vec<(TenantName, bool)>, ReadError> {
    let names_under = async |prefix: &'static str| {
        let folders = store.list_folders(prefix, Tries::Many).await;
        let folders = folders.map_err(|why| ReadError::unavailable(prefix, why))?;
        Ok(BTreeSet::<TenantName>::from_iter(folders.iter().filter_map(|it| it.parse().ok())))
    };
    let (with_key, mut names, with_markers, with_index) = tokio::try_join!(
        biased;
        list_names(store),
        names_under(keys::OBJECTS),
        names_under(FLOORS),
        names_under(keys::INDEXES),
    )?;
    names.extend(with_key.into_iter().chain(with_markers));
    let recorded =
        floors.iter().filter(|(_, floors)| floors.iter().any(|it| it.first() > Some(&0)));
    names.extend(recorded.map(|(name, _)| name.clone()));
    Ok(names.iter().map(|name| (name.clone(), with_index.contains(name))).collect())
}

enum Outcome {
    UpToDate,
    Tenant,
    Tombstone,
    Damaged(Malformed),
}

async fn upgrade_name(
    indexes: Indexes<'_>,
    has_index: bool,
    floors: &[Vec<u64>],
) -> Result<Outcome, LabelError> {
    let previous = match Box::pin(root_to_follow(indexes, has_index)).await? {
        ControlFlow::Continue(found) => found,
        ControlFlow::Break(outcome) => return Ok(outcome),
    };
    let old = match freeze(indexes).await? {
        Frozen::Root(old) => old,
        Frozen::NeverHadRoot => return Ok(Outcome::UpToDate),
        Frozen::LaterFormat => return Ok(Outcome::Damaged(Malformed::LATER_FORMAT)),
    };
    restore_markers(indexes, floors).await?;
    let (markers, newest_object) =
        tokio::try_join!(biased; list_markers(indexes), indexes.newest_object())?;
    let evidence = Evidence { markers, newest_object };
    let (root, outcome) = convert(&previous.header, old, &evidence, Nonce(indexes.store.nonce()));
    if previous.header.number < indexes.first_number() || improves_on(&root, &previous) {
        // If the key is taken, an earlier attempt or another run has created the index.
        put(indexes, &root.header.key(), root.encode(), Condition::Absent).await?;
    }
    mark_as_converted(indexes).await?;
    Ok(outcome)
}

/// Whether `root` repairs a damaged name, or at least gives a forced restore other layers to go by.
fn improves_on(root: &Root, damaged: &Root) -> bool {
    let has_other_layers = (&root.chunks, &root.top) != (&damaged.chunks, &damaged.top);
    root.header.state != IndexState::Damaged || has_other_layers && root.header.durable().lsn.0 > 0
}

/// The index that the converted root is to follow. It breaks if the name is not to be converted.
///
/// A name that an upgrade has marked as damaged, and that nobody has attached since, is judged again.
/// So an operator can still put a root back: the right one, or an older one to restore by force.
async fn root_to_follow(
    indexes: Indexes<'_>,
    has_index: bool,
) -> Result<ControlFlow<Outcome, Root>, LabelError> {
    use ControlFlow::{Break, Continue};
    if !has_index && !was_converted(indexes).await? {
        return Ok(Continue(indexes.unused()));
    }
    let head = match indexes.read_head(None).await?.map(|head| head.root) {
        None if Box::pin(is_unused(indexes)).await? => return Ok(Break(Outcome::UpToDate)),
        None => return Ok(Break(Outcome::Damaged(ALL_INDEXES_MISSING))),
        Some(Err(_)) => return Ok(Break(Outcome::UpToDate)),
        Some(Ok(head)) => head,
    };
    if head.header.is_released && head.header.state == IndexState::Damaged {
        return Ok(Continue(head));
    }
    // An earlier run may have been killed just after it had created the index.
    if read_old_root(indexes).await?.is_some() {
        mark_as_converted(indexes).await?;
    }
    Ok(Break(Outcome::UpToDate))
}

/// Whether a name without a head has lost nothing, as when all its keys are a former cluster's.
async fn is_unused(indexes: Indexes<'_>) -> Result<bool, ReadError> {
    Ok(!was_converted(indexes).await? && indexes.examine(&[]).await?.corruption.is_none())
}

/// What shows how far a name had got. Each marker and object was written after a root that explains it.
struct Evidence {
    markers: Vec<Marker>,
    newest_object: Option<Generation>,
}

impl Evidence {
    fn highest_generation(&self) -> Option<Generation> {
        self.markers.iter().map(|marker| marker.generation).chain(self.newest_object).max()
    }

    /// Why the name must not be served, if there is a reason.
    fn find_damage(&self, old: &Result<Box<OldRoot>, Malformed>) -> Option<Malformed> {
        match old {
            // A creation that never got as far as its root has lost nothing.
            Err(why) if *why == MISSING => self.highest_generation().map(|_| *why),
            Err(why) => Some(*why),
            Ok(old) if !self.markers.iter().all(|it| it.is_explained_by(old)) => {
                Some(BEHIND_A_MARKER)
            }
            Ok(old) if self.newest_object > Some(old.root.header.generation) => {
                Some(BEHIND_AN_OBJECT)
            }
            Ok(_) => None,
        }
    }
}

/// Makes the released attach index that follows `previous`. A damaged one keeps the strata of a root
/// that could be read, so that an operator can accept them by a forced restore.
fn convert(
    previous: &Header,
    old: Result<Box<OldRoot>, Malformed>,
    evidence: &Evidence,
    nonce: Nonce,
) -> (Root, Outcome) {
    let damage = evidence.find_damage(&old);
    let no_tenant = |_| Root::empty(Header::unused(previous.tenant().clone()));
    let Root { header: old, chunks, top } = old.map_or_else(no_tenant, |old| old.root);
    // Like every attach index, it has a higher generation than all that it names.
    let reached = old.generation.max(previous.generation);
    let reached = reached.max(evidence.highest_generation().unwrap_or_default());
    let generation = Generation(reached.0.saturating_add(1));
    let header = Header {
        namespace: old.namespace.clone(),
        incarnation: old.incarnation,
        state: if damage.is_some() { IndexState::Damaged } else { old.state },
        is_released: true,
        version: previous.version + 1,
        ..previous.attached(generation, nonce).with_tenant_of(&old)
    };
    let outcome = match damage {
        Some(why) => Outcome::Damaged(why),
        None if old.state == IndexState::Live => Outcome::Tenant,
        None => Outcome::Tombstone,
    };
    (Root { header, chunks, top }, outcome)
}

/// Writes an object, and returns whether the condition held. Unlike a server's writes it gives up in
/// an outage, since somebody is waiting and can run the upgrade again.
async fn put(
    indexes: Indexes<'_>,
    key: &str,
    body: Bytes,
    condition: Condition,
) -> Result<bool, LabelError> {
    let payload = Payload::from(body);
    let request = indexes.request(Operation::Put, key, payload.bytes());
    let put = || indexes.store.bucket().put(key, payload.clone(), condition.clone());
    match indexes.store.send(Request { tries: Tries::Many, ..request }, put).await {
        Ok(_) => Ok(true),
        Err(Failure::ConditionFailed) => Ok(false),
        Err(why) => Err(LabelError::NotWritten { key: key.to_owned(), why }),
    }
}
