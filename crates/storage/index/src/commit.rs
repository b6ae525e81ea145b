//! Commits an edit by creating the name's next index (rules 3 and 4).
//!
//! At most one proposal is open. It is resent unchanged until the store settles it, because a request
//! that timed out may still land. If the key is taken, the committer reads it: its own proposal means
//! committed, and anything else means fenced, for good. A fenced committer cannot know whether its
//! last proposal was inherited, so it gives up none of that proposal's uploads.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_layer::Stratum;
use tidewell_resources::Charge;
use tidewell_store::{Found, MOST_INDEX_BYTES, Payload, Store, Tries, Version};
use tidewell_types::{
    Generation, Lsn, Malformed, Mark, SuccessorId, TenantSettings, TimeRun, UsageCounts,
};

use crate::borrowers::write_borrower_key;
use crate::clock::Tenure;
use crate::dropped::{Dropped, SpentIndexes};
use crate::errors::Corruption;
use crate::index::{
    Borrower, Change, Header, ImageUses, Index, Plan, Rejection, decode_root, encode_root, plan,
};
use crate::ledger::{Ledger, Names, NewObject};
use crate::ownership::HeadChecker;
use crate::stored::{Creation, Indexes, TAIL_BYTES};
use crate::sweep::Sweeper;
use crate::upload::{MOST_INLINE_BYTES, Uploaded};

/// A change to an index, which happens wholly or not at all.
#[derive(Debug, Default)]
pub struct Edit {
    /// The proofs for the layers in `add` that the index does not name yet. At most one may be
    /// [`Uploaded::inline`]. The tiles must hold the very `Arc`s that the proofs or the index hold,
    /// because those are what pins a layer.
    pub uploaded: Vec<Uploaded>,
    /// Strata of the index to take out.
    pub remove: Vec<Stratum>,
    /// Strata to put in.
    pub add: Vec<Stratum>,
    /// The ends of the appends that are now saved, rising. The last is the new durable position.
    pub marks: Vec<Mark>,
    /// A new horizon. One below the current horizon changes nothing.
    pub horizon: Option<Lsn>,
    /// New settings. Even the same settings raise the version.
    pub settings: Option<TenantSettings>,
    /// What to add to the tenant's usage. Its log is that which `marks` make durable.
    pub used: UsageCounts,
    /// The new [`Header::promised_log_bytes`].
    pub promised_log_bytes: u64,
    /// Retires the index that this commit follows for so long, so that a backup can copy it. Such a
    /// *pin* replaces the oldest if there are eight already.
    pub retire_for: Option<Duration>,
    /// Ends the pin of the index with this number.
    pub unpin: Option<u64>,
    /// The leader's time, in Unix seconds. Retired indexes expire if their time is over by this, by
    /// the server's clock and by the store's. The next sweep deletes what only they named.
    pub expire_by_seconds: Option<u64>,
    /// Lists a branch as a borrower (rule B2).
    pub lend: Option<Box<Borrower>>,
    /// The time of the entry at the horizon, if the edit collects the stratum that ends with it.
    /// Without it that entry counts as being as late as any in the stratum.
    pub horizon_entry: Option<TimeRun>,
    /// Makes this the attachment's last commit, and names the process that is to follow (rule 20).
    pub successor: Option<SuccessorId>,
}

/// Why a commit was not confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// Another attachment has the tenant, and may or may not have inherited this edit. Every later
    /// commit fails in the same way.
    #[error("the index has passed to generation {stored}")]
    Fenced {
        /// The generation in the index.
        stored: Generation,
    },
    /// The edit breaks a rule. Nothing was sent, and the committer can go on.
    #[error("an edit of the index was refused: {0}")]
    Rejected(#[from] Rejection),
    /// The key of the next index holds something unreadable. Every later commit fails in the same way.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

/// A commit that the store has confirmed.
#[derive(Debug)]
pub struct Committed {
    index: Arc<Index>,
    dropped: Dropped,
}

impl Committed {
    /// The index that it made.
    pub fn index(&self) -> &Arc<Index> {
        &self.index
    }

    /// What may now be deleted.
    pub fn into_dropped(self) -> Dropped {
        self.dropped
    }
}

/// The right to create a name's next index, which [`attach`](crate::attach) wins.
pub struct Committer {
    store: Store,
    index: Arc<Index>,
    image_uses: ImageUses,
    ledger: Arc<Ledger>,
    open: Option<Box<Proposal>>,
    spent: SpentIndexes,
    /// Dropped by commits whose callers did not stay for the answer.
    unreported: Dropped,
    ended: Option<CommitError>,
    /// Shows the deleter that the attachment has not ended.
    alive: Arc<()>,
    tenure: Tenure,
    /// For the index.
    memory: Charge,
}

struct Proposal {
    plan: Plan,
    object: Payload,
    /// The counters of the layers and chunks that it adds.
    claims: Vec<u64>,
}

impl Committer {
    /// `index` is confirmed with the ETag `version`, and its attachment has used `names_used` names.
    pub(crate) fn new(
        store: Store,
        index: Index,
        version: Version,
        names_used: u64,
        mut memory: Charge,
    ) -> Committer {
        memory.set(index.memory_bytes());
        let header = index.header();
        let tenure =
            Tenure::begin(&header.timeline).after_unsaved(header.attachments_without_commit());
        let spent = SpentIndexes::starting_at(header);
        let index = Arc::new(index.held(tenure));
        Committer {
            image_uses: ImageUses::of(index.map()),
            ledger: Ledger::new(
                index.clone(),
                version,
                names_used,
                store.options().index_deletion_delay,
            ),
            store,
            index,
            open: None,
            spent,
            unreported: Dropped::nothing(),
            ended: None,
            alive: Arc::default(),
            tenure,
            memory,
        }
    }

    /// The last index that the store confirmed.
    pub fn index(&self) -> &Arc<Index> {
        &self.index
    }

    /// The root of that index for [`AttachOptions::last_root`](crate::AttachOptions::last_root), unless
    /// it is so large that the successor had better read it.
    pub fn encode_root(&self) -> Option<Bytes> {
        let map = self.index.map();
        Some(encode_root(self.index.header(), map.chunks(), map.top()))
            .filter(|root| root.len() as u64 <= TAIL_BYTES)
    }

    /// The source of names for new layers.
    pub fn names(&self) -> Names {
        Names(self.ledger.clone())
    }

    /// Sweeps this name, beside its commits.
    pub fn sweeper(&self) -> Sweeper {
        Sweeper { store: self.store.clone(), ledger: self.ledger.clone() }
    }

    /// Checks that this attachment still owns the name, beside its commits.
    pub fn head_checker(&self) -> HeadChecker {
        HeadChecker { store: self.store.clone(), ledger: self.ledger.clone() }
    }

    /// Applies `edit` to the index in the store, however long that takes.
    ///
    /// If the future is dropped, the edit may or may not have been proposed. The next call settles
    /// that first, and its answer includes what the earlier edit dropped.
    pub async fn commit(&mut self, edit: Edit) -> Result<Committed, CommitError> {
        self.settle_open().await?;
        // A borrower is listed before its key is known to be stored, so the key may be missing.
        if let Some(displaced) =
            edit.lend.as_ref().and_then(|it| self.index.header().displaced_by(it))
        {
            Box::pin(write_borrower_key(&self.store, displaced)).await;
        }
        self.open = Some(Box::new(self.propose(edit)?));
        self.settle().await
    }

    /// Finishes a commit whose future was dropped, if there is one, and proposes nothing new.
    pub async fn settle(&mut self) -> Result<Committed, CommitError> {
        self.settle_open().await?;
        let mut dropped = std::mem::replace(&mut self.unreported, Dropped::nothing());
        dropped.committer = Arc::downgrade(&self.alive);
        Ok(Committed { index: self.index.clone(), dropped })
    }

    fn propose(&self, mut edit: Edit) -> Result<Proposal, Rejection> {
        if let Some(foreign) = edit.uploaded.iter().find(|u| !u.object.is_from(&self.ledger)) {
            return Err(Rejection::NotUploaded(foreign.object.name().clone()));
        }
        self.place_inline_layer(&edit.uploaded)?;
        let returned = self.ledger.returned();
        let change = Change {
            uploaded: edit.uploaded.iter().map(Uploaded::layer).collect(),
            remove: &edit.remove,
            add: &edit.add,
            marks: &edit.marks,
            horizon: edit.horizon,
            settings: edit.settings,
            used: edit.used,
            promised_log_bytes: edit.promised_log_bytes,
            retire_for: edit.retire_for,
            unpin: edit.unpin,
            expire_by_seconds: edit.expire_by_seconds,
            lend: edit.lend.as_deref(),
            returned: &returned,
            horizon_entry: edit.horizon_entry,
            successor: edit.successor,
            now: self.tenure.now(&self.store),
        };
        let names = self.names();
        let mut claims = Vec::new();
        let plan = plan(&self.index, &self.image_uses, &change, || {
            let chunk = names.next();
            let name = chunk.name().clone();
            claims.push(chunk);
            name
        })?;
        let root = encode_checked(&plan.index)?;
        edit.uploaded.retain(|uploaded| plan.adds(uploaded.layer()));
        let inline = edit.uploaded.iter_mut().find_map(|uploaded| uploaded.inline.take());
        let object = Payload::new(inline.into_iter().flatten().chain([root]).collect());
        claims.extend(edit.uploaded.into_iter().map(|uploaded| uploaded.object));
        Ok(Proposal { plan, object, claims: claims.into_iter().map(NewObject::propose).collect() })
    }

    fn place_inline_layer(&self, uploaded: &[Uploaded]) -> Result<(), Rejection> {
        let mut inline = uploaded.iter().filter(|uploaded| uploaded.inline.is_some());
        match (inline.next(), inline.next()) {
            (_, Some(_)) => return Err(Rejection::TwoInlineLayers),
            (Some(only), None) => {
                only.layer.place.set_index_number(self.index.number().saturating_add(1))
            }
            (None, None) => {}
        }
        Ok(())
    }

    async fn settle_open(&mut self) -> Result<(), CommitError> {
        if let Some(error) = &self.ended {
            return Err(error.clone());
        }
        let Some(proposal) = &mut self.open else { return Ok(()) };
        let tenant = &self.index.namespace().tenant;
        let indexes = Indexes { store: &self.store, tenant, tries: Tries::ForEver };
        indexes.write_chunks(proposal.plan.new_chunks.clone()).await;
        proposal.plan.new_chunks.clear();
        let outcome = settle(indexes, proposal.plan.index.header(), &proposal.object).await;

        let Some(proposal) = self.open.take() else { return Ok(()) };
        let version = outcome.inspect_err(|error| self.ended = Some(error.clone()))?;
        self.confirm(*proposal, version);
        Ok(())
    }

    fn confirm(&mut self, Proposal { plan, claims, .. }: Proposal, version: Version) {
        let now = self.tenure.now(&self.store);
        self.index = Arc::new(plan.index.held(self.tenure).confirmed(now));
        self.memory.set(self.index.memory_bytes());
        self.image_uses.update(plan.image_uses);
        self.store.pins().watch(&plan.dropped_layers);
        self.ledger.confirm(self.index.clone(), version, &claims);
        self.store.pins().forget(&plan.new_layers);

        let header = self.index.header();
        if !plan.new_layers.iter().any(|layer| layer.is_inline()) {
            self.spent.add_without_layer(header.number);
        }
        self.unreported.add(header, plan.dropped_layers, plan.dropped_chunks, &mut self.spent);
    }
}

/// The end of the index's object. It fails if the next attach could not read that back.
pub(crate) fn encode_checked(index: &Index) -> Result<Bytes, Rejection> {
    let root = encode_root(index.header(), index.map().chunks(), index.map().top());
    if root.len() as u64 + MOST_INLINE_BYTES > MOST_INDEX_BYTES {
        return Err(Rejection::Unreadable(Malformed("its root is too large")));
    }
    decode_root(&root).map_err(Rejection::Unreadable)?;
    Ok(root)
}

/// Sends a proposal until it is committed or fenced, and returns its ETag if it is committed.
pub(crate) async fn settle(
    indexes: Indexes<'_>,
    header: &Header,
    object: &Payload,
) -> Result<Version, CommitError> {
    let creation = match header.successor {
        Some(_) => indexes.create_for_move(header, object).await,
        None => indexes.create(header, object).await,
    };
    let found = match creation {
        Creation::Stored(version) => return Ok(version),
        Creation::Taken(found) => *found,
    };
    let successor = match found {
        Found::Whole(_, root) => Some(root.header.generation),
        Found::Unreadable(_, Malformed::LATER_FORMAT) => None,
        Found::Unreadable(_, why) => return Err(Corruption { key: header.key(), why }.into()),
        // The proposal landed long ago, and a successor has deleted it since.
        Found::Missing => {
            let head = indexes.store.retry_forever(|| Box::pin(indexes.read_head(None))).await;
            head.and_then(|head| Some(head.root.ok()?.header.generation))
        }
    };
    Err(CommitError::Fenced { stored: successor.unwrap_or(header.generation) })
}
