//! Removes what crashes, old generations, late requests and expired indexes have left under one name
//! (rules 7 to 9). A *purge* is the sweep of a tombstone.
//!
//! The sweep judges by the owner's ledger, never by an object's age. Every later index descends from
//! the ledger's confirmed one or from its open proposal, and adds only objects of higher generations
//! and objects of retired indexes. So what the ledger calls garbage is garbage for ever, even if this
//! owner has been fenced, and a deletion is safe however late it lands. Only branches can still name
//! it, so the sweep reads their indexes *after* it has chosen its candidates (rule B4).

mod dry_run;

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::pin::pin;
use std::sync::Arc;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use futures::TryStreamExt;
use parking_lot::Mutex;
use serde::Serialize;
use tidewell_layer::{Layer, Stratum};
use tidewell_store::{Failure, Found, Listed, ReadError, Store, Tries, UnfinishedUpload};
use tidewell_types::{Generation, IndexState};
use tokio::task::coop::consume_budget;

pub use self::dry_run::needs_purge;
use crate::borrowers::{Doubt, Suspects, walk};
use crate::dropped::is_among_newest_two;
use crate::errors::{Corruption, IndexError, MISSING, Required};
use crate::index::{Borrower, Header, Index, Root};
use crate::keys;
use crate::ledger::{Ledger, Needs};
use crate::ownership::Ownership;
use crate::stored::Indexes;

/// Sweeps one attachment's name. It never holds up a commit.
#[derive(Clone)]
pub struct Sweeper {
    pub(crate) store: Store,
    pub(crate) ledger: Arc<Ledger>,
}

/// What a sweep removed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Swept {
    /// Layers, chunks, and the heat maps of earlier tenants.
    pub objects: u64,
    /// Their total size.
    pub bytes: u64,
    /// Unfinished multipart uploads.
    pub uploads: u64,
    /// Superseded indexes.
    pub indexes: u64,
    /// The garbage that is still there: indexes that rule 9 keeps for now, layers that local readers
    /// hold, what a tombstone has lent, and whatever the store refused to remove or failed to list.
    pub left: u64,
    /// Why some of that garbage is left although its time has come, if any is.
    pub hindrance: Option<String>,
}

impl Swept {
    /// Counts garbage that should have gone. The first reason is kept.
    fn leave(&mut self, count: u64, why: impl ToString) {
        self.left += count;
        self.hindrance.get_or_insert_with(|| why.to_string());
    }
}

/// Why a sweep stopped, having removed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SweepError {
    /// A listing, or the read of an index, failed.
    #[error(transparent)]
    Unavailable(#[from] ReadError),
    /// Another attachment has the name.
    #[error("the index has passed to generation {stored}")]
    Fenced {
        /// The generation in the index.
        stored: Generation,
    },
    /// The index, a retired index, or an object that the index names is missing or unreadable.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

/// Keys that may be garbage, with the sizes of their objects.
type Candidates = BTreeMap<String, u64>;

impl Suspects for Mutex<&mut Candidates> {
    fn spare(&self, layer: &Layer) {
        self.lock().remove(&layer.key());
    }

    fn are_all_spared(&self) -> bool {
        self.lock().is_empty()
    }
}

impl Sweeper {
    /// Lists the name's objects, indexes, heat maps and uploads, and removes those that can never be
    /// needed. It costs five listings even when there is nothing to remove.
    pub async fn sweep(&self) -> Result<Swept, SweepError> {
        let header = self.ledger.index().header().clone();
        // What a lost index names cannot be known here.
        if header.state == IndexState::Damaged {
            return Ok(Swept::default());
        }
        let mut swept = Swept::default();
        let is_purge = header.state == IndexState::Tombstone;
        if is_purge && header.retired.is_empty() && !header.may_have_borrowers() {
            Box::pin(self.remove_objects_as_listed(&mut swept)).await?;
        }
        let (candidates, uploads) = tokio::join!(biased; self.list_unnamed(), self.list_uploads());
        let (mut candidates, missing) = candidates?;
        let needs = self.ledger.needs();
        let borrowers = borrowers_to_walk(needs.index.header(), &candidates);
        let spared = Box::pin(self.spare_needed(&needs, &mut candidates)).await;
        let lent = Box::pin(self.spare_borrowed(borrowers, &mut candidates)).await;
        // Objects are also missing when a successor has deleted them.
        self.check_owner().await?;
        spared?;
        if let Some(key) = missing {
            return Err(Corruption { key, why: MISSING }.into());
        }

        if uploads.is_none() {
            swept.leave(1, "the unfinished uploads cannot be listed");
        }
        match lent {
            // The purge is repeated until the branches have given these back.
            Ok(lent) if is_purge => swept.left += lent,
            Ok(_) => {}
            Err(doubt) => {
                tracing::warn!(tenant = %header.tenant(), %doubt, "a sweep cannot tell what is lent");
                let why = format!("it cannot tell what its branches need: {doubt}");
                swept.leave(1 + candidates.len() as u64, why);
                return Ok(swept);
            }
        }
        let must_wait = |key: &String, _: &mut u64| {
            keys::parse_index(key).is_some_and(|(_, number)| number >= needs.deletable_below)
                || self.store.pins().is_held(key)
        };
        swept.left += candidates.extract_if(.., must_wait).count() as u64;
        let mut uploads = uploads.unwrap_or_default();
        uploads.retain(|it| is_abandoned(&needs, it));
        drop(needs);
        self.remove(&uploads, candidates, &mut swept).await;
        Ok(swept)
    }

    /// Sweeps until nothing is left, however long that takes. By rule 9 that is at least two
    /// minutes from the attach, if there are old indexes, which may hold pages.
    ///
    /// A live tenant that keeps committing always has indexes that rule 9 keeps. So its purge ends
    /// with the second sweep, which is late enough for all that earlier attachments have left.
    ///
    /// Retired indexes keep their objects, so the name must be purged again when one has expired.
    pub async fn purge(&self) -> Result<(), SweepError> {
        let pause = self.store.options().index_deletion_delay + Ledger::TIME_GRAIN;
        let mut is_last = false;
        loop {
            match self.sweep().await {
                Ok(swept) if swept.left == 0 || is_last => return Ok(()),
                Ok(_) => {
                    tokio::time::sleep(pause).await;
                    is_last = self.ledger.index().header().state == IndexState::Live;
                }
                Err(SweepError::Unavailable(_)) => self.store.pause(u32::MAX).await,
                Err(error) => return Err(error),
            }
        }
    }

    /// Writes the name's key again if the bucket has lost it.
    ///
    /// Only an operator may ask for this. A backup that is being copied back has no name keys either,
    /// and an adoption takes one for a sign that the manifest is out of date.
    pub async fn repair_name_key(&self) -> Result<(), SweepError> {
        let key = match self.indexes().require_name_key().await {
            Err(ReadError::Missing { key }) => key,
            found => return Ok(found?),
        };
        self.check_owner().await?;
        let failed =
            |why| ReadError::unavailable(&key, format!("it is lost, and writing it failed: {why}"));
        Ok(self.indexes().replace_lost_name_key().await.map_err(failed)?)
    }

    /// Whether the last sweep has found borrowers that the next commit will drop (rule B5).
    pub fn has_borrowers_to_drop(&self) -> bool {
        !self.ledger.returned().is_empty()
    }

    fn indexes(&self) -> Indexes<'_> {
        Indexes { store: &self.store, tenant: &self.ledger.namespace().tenant, tries: Tries::Many }
    }

    async fn check_owner(&self) -> Result<(), SweepError> {
        let (confirmed, version) = self.ledger.last_confirmed();
        match self.indexes().check_owner(confirmed, &version).await? {
            Ownership::Current => Ok(()),
            Ownership::Fenced { stored } => Err(SweepError::Fenced { stored }),
            Ownership::Corrupt(corruption) => Err(corruption.into()),
        }
    }

    /// For an index that keeps no object. A large purge that is cut short has then still made progress.
    async fn remove_objects_as_listed(&self, swept: &mut Swept) -> Result<(), SweepError> {
        self.check_owner().await?;
        let needs = self.ledger.needs();
        let tenant = self.indexes().tenant;
        let prefix = keys::objects_of(tenant);
        let mut pages = pin!(self.store.list_pages(tenant, &prefix));
        while let Some(mut page) = pages.try_next().await? {
            page.retain(|it| {
                may_be_garbage(&needs, &it.key) && !self.store.pins().is_held(&it.key)
            });
            self.remove(&[], sizes(page), swept).await;
        }
        Ok(())
    }

    /// `None` if they cannot be listed. Some policies forbid that, which must not keep objects alive.
    async fn list_uploads(&self) -> Option<Vec<UnfinishedUpload>> {
        let tenant = self.indexes().tenant;
        let prefix = keys::objects_of(tenant);
        let uploads = self.store.list_uploads(Some(tenant), &prefix, Tries::Few).await;
        match uploads
            .inspect_err(|why| tracing::warn!(%tenant, %why, "cannot list unfinished uploads"))
        {
            // Repeating the purge would not help.
            Err(Failure::Denied(_)) => Some(Vec::new()),
            uploads => uploads.ok(),
        }
    }

    /// The name's keys without those that the index names now, and one key that the index named
    /// throughout the listing and that the listing lacks, if there is any.
    ///
    /// A whole listing would take nearly as much memory as the index. Holding the index would pin its
    /// layers. So only hashes of the named keys are kept. A collision leaves an orphan to a later sweep,
    /// which has another seed.
    async fn list_unnamed(&self) -> Result<(Candidates, Option<String>), ReadError> {
        let tenant = self.indexes().tenant;
        let hasher = FixedState::with_seed(self.store.nonce() as u64);
        let mut unseen = HashSet::default();
        visit_keys(&self.ledger.index(), |key| _ = unseen.insert(hasher.hash_one(key))).await;

        let mut candidates = Candidates::new();
        for prefix in [keys::objects_of(tenant), keys::indexes_of(tenant), keys::heat_of(tenant)] {
            let mut pages = pin!(self.store.list_pages(tenant, &prefix));
            while let Some(mut page) = pages.try_next().await? {
                page.retain(|object| !unseen.remove(&hasher.hash_one(&object.key)));
                candidates.extend(sizes(page));
            }
        }
        let mut missing = None;
        if !unseen.is_empty() {
            visit_keys(&self.ledger.index(), |key| {
                if unseen.contains(&hasher.hash_one(&key)) {
                    missing = Some(key);
                }
            })
            .await;
        }
        Ok((candidates, missing))
    }

    /// Takes out of `candidates` all that rules 7 and 8 spare.
    async fn spare_needed(
        &self,
        needs: &Needs,
        candidates: &mut Candidates,
    ) -> Result<(), SweepError> {
        let header = needs.index.header();
        visit_keys(&needs.index, |key| _ = candidates.remove(&key)).await;
        for (key, bytes) in std::mem::take(candidates) {
            if may_be_garbage(needs, &key) {
                candidates.insert(key, bytes);
            }
            consume_budget().await;
        }
        for retired in &header.retired {
            match self
                .indexes()
                .visit_stored_keys(retired.number, |key| _ = candidates.remove(&key))
                .await
            {
                Ok(()) => {}
                Err(IndexError::Corrupt(corruption)) => return Err(corruption.into()),
                Err(other) => return Err(ReadError::unavailable(&header.key(), other).into()),
            }
        }
        Ok(self.spare_attach_indexes(header, candidates).await?)
    }

    /// Takes out of `candidates` what the borrowers name, and returns how many objects that is.
    /// It adds the keys of the borrowers that name nothing.
    async fn spare_borrowed(
        &self,
        borrowers: Vec<Borrower>,
        candidates: &mut Candidates,
    ) -> Result<u64, Doubt> {
        let count = candidates.len();
        let shared = Mutex::new(&mut *candidates);
        let returned = walk(&self.store, borrowers, &shared, &self.ledger.holders).await?;
        let lent = count - candidates.len();
        candidates.extend(returned.iter().map(|borrower| (keys::borrower(borrower), 0)));
        self.ledger.note_returned(returned);
        Ok(lent as u64)
    }

    async fn spare_attach_indexes(
        &self,
        header: &Header,
        candidates: &mut Candidates,
    ) -> Result<(), ReadError> {
        let index = |(key, &bytes): (&String, &u64)| Some((keys::parse_index(key)?.1, bytes));
        let listed = BTreeMap::from_iter(candidates.iter().filter_map(index));
        let Some(&lowest) = listed.keys().next() else { return Ok(()) };
        let ancestry = self.indexes().ancestry_back_to(header, lowest).await?;
        for (number, bytes) in listed {
            let may_be_attach_index =
                match ancestry.binary_search_by_key(&number, |it| it.attach_number) {
                    Ok(_) => true,
                    // Below a break in the ancestry, only the index itself can tell.
                    Err(0) => match self.indexes().read_listed(number, bytes).await? {
                        Found::Whole(_, root) => root.header.is_attach_index(),
                        Found::Missing | Found::Unreadable(..) => true,
                    },
                    Err(_) => false,
                };
            if may_be_attach_index {
                candidates.remove(&keys::index(header.tenant(), number));
            }
        }
        Ok(())
    }

    async fn remove(
        &self,
        uploads: &[UnfinishedUpload],
        mut garbage: Candidates,
        swept: &mut Swept,
    ) {
        let tenant = self.indexes().tenant;
        for upload in uploads {
            if self.store.abort_upload(tenant, upload).await {
                swept.uploads += 1;
            } else {
                swept.leave(
                    1,
                    format_args!("the store refuses to abort the upload of {}", upload.key),
                );
            }
        }
        let keys = Vec::from_iter(garbage.keys().cloned());
        for refused in self.store.delete(Some(tenant), &keys).await {
            garbage.remove(&refused);
            swept.leave(1, format_args!("the store refuses to delete {refused}"));
        }
        for (key, bytes) in garbage {
            if key.starts_with(keys::INDEXES) {
                swept.indexes += 1;
            } else {
                swept.objects += 1;
                swept.bytes += bytes;
            }
        }
    }
}

/// The borrowers in the index, and those that only have a key among `listed`.
fn borrowers_to_walk(header: &Header, listed: &Candidates) -> Vec<Borrower> {
    let by_key = listed.keys().filter_map(|key| keys::parse_borrower(key));
    let unlisted = by_key.filter(|borrower| !header.borrowers.contains(borrower));
    header.borrowers.iter().cloned().chain(unlisted).collect()
}

fn sizes(page: Vec<Listed>) -> Candidates {
    page.into_iter().map(|object| (object.key, object.bytes)).collect()
}

fn is_abandoned(needs: &Needs, upload: &UnfinishedUpload) -> bool {
    keys::parse_object(&upload.key).is_some_and(|name| !needs.may_be_added(&name))
}

/// Whether a key that the confirmed index does not name is one that this attachment may judge.
fn may_be_garbage(needs: &Needs, key: &str) -> bool {
    let header = needs.index.header();
    if let Some((_, number)) = keys::parse_index(key) {
        return !is_among_newest_two(header, number);
    }
    if let Some(created) = keys::parse_heat(key) {
        let is_in_use =
            created == header.namespace.created && header.state != IndexState::Tombstone;
        return created <= header.generation && !is_in_use;
    }
    keys::parse_object(key).is_some_and(|name| !needs.may_be_added(&name))
}

/// Gives `visit` the key of each chunk and layer that `index` names under its own name. There may be
/// hundreds of thousands, so it yields now and then.
async fn visit_keys(index: &Index, mut visit: impl FnMut(String)) {
    index.map().chunks().for_each(|chunk| visit(chunk.key()));
    for stratum in index.map().iter() {
        for tile in stratum.tiles() {
            if tile.layer.object.namespace.tenant == index.namespace().tenant {
                visit(tile.layer.key());
            }
            consume_budget().await;
        }
    }
}

impl Indexes<'_> {
    /// Gives `visit` the key of a stored index and of all that it names. It holds only a few chunks at
    /// a time, so it also works for an index that does not fit in memory.
    pub(crate) async fn visit_stored_keys(
        self,
        number: u64,
        mut visit: impl FnMut(String),
    ) -> Result<(), IndexError> {
        let key = keys::index(self.tenant, number);
        let (_, root) = self.read(number).await?.required(|| key.clone())?;
        visit(key);
        root.chunks.iter().for_each(|chunk| visit(chunk.key()));
        self.visit_layers(root, |layer| visit(layer.key())).await
    }

    /// Gives `visit` every layer that `root` names, likewise.
    pub(crate) async fn visit_layers(
        self,
        root: Root,
        mut visit: impl FnMut(&Layer),
    ) -> Result<(), IndexError> {
        let mut visit_strata = |strata: &[Stratum]| {
            strata.iter().flat_map(Stratum::tiles).for_each(|tile| visit(&tile.layer));
        };
        visit_strata(&root.top);
        let mut chunks = pin!(self.read_chunks(root.chunks, None));
        while let Some(chunk) = chunks.try_next().await? {
            visit_strata(&chunk.strata);
        }
        Ok(())
    }
}
