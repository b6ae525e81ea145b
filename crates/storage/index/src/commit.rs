//! Commits changes to one tenant's index.
//!
//! At most one proposal is open. It is resent unchanged, with the same condition, until the store
//! settles it, because a request that timed out may still land. A refused condition is followed by
//! a read: our own proposal means committed, and anything else means fenced, for good. A fenced
//! committer cannot know whether its last proposal was inherited, so it gives up nothing.
//!
//! A commit is confirmed only once its floor marker is in the store too. A successor that has sealed
//! the marker's key has fenced the committer.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tidewell_layer::{Layer, Stratum};
use tidewell_resources::Charge;
use tidewell_types::{Generation, Lsn, Mark, TenantSettings};
use tokio::time::Instant;

use crate::clock::Tenure;
use crate::grounds::Grounds;
use crate::index::{Change, Decoded, ImageUses, Index, Plan, Rejection, encode_root, plan};
use crate::keys;
use crate::ledger::{Ledger, Names, NewObject};
use crate::markers;
use crate::store::{Condition, Lane, Store, Version};
use crate::stored::{Corruption, IndexKey, Ownership, check_root_is_readable};
use crate::sweep::Sweeper;
use crate::upload::Uploaded;

const CHUNKS_IN_FLIGHT: usize = 16;

/// A change to an index, which happens wholly or not at all.
#[derive(Debug, Default)]
pub struct Edit {
    /// The proofs for the layers in `add` that the index does not name yet. The tiles must hold
    /// the very `Arc`s that the proofs or the index hold, because those are what pins a layer.
    pub uploaded: Vec<Uploaded>,
    /// Strata of the index to take out.
    pub remove: Vec<Stratum>,
    /// Strata to put in.
    pub add: Vec<Stratum>,
    /// The ends of the appends that are now saved, rising. The last is the new durable position.
    pub marks: Vec<Mark>,
    /// A new horizon. One below the current horizon changes nothing.
    pub horizon: Option<Lsn>,
    /// New settings.
    pub settings: Option<TenantSettings>,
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
        /// Whether this incarnation of the tenant has been deleted.
        deleted: bool,
    },
    /// The edit breaks a rule. Nothing was sent, and the committer can go on.
    #[error("an edit of the index was refused: {0}")]
    Rejected(#[from] Rejection),
    /// The index is missing or unreadable. Every later commit fails in the same way.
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
        Dropped { grounds: Some(Grounds::of(self.index.head())), ..self.dropped }
    }
}

/// Objects that a confirmed commit left unnamed. Nothing else can make one.
#[derive(Debug)]
pub struct Dropped {
    pub(crate) layers: Vec<Arc<Layer>>,
    /// The keys of chunks and floor markers, which no reader holds.
    pub(crate) unpinned: Vec<String>,
    /// `None` until it leaves its [`Committed`].
    pub(crate) grounds: Option<Grounds>,
    /// When the latest root that does not name them was sent. The store had that root at some time
    /// since. A commit can be reported much later, with a restore in between.
    pub(crate) judged: Option<Instant>,
}

impl Dropped {
    const NOTHING: Dropped =
        Dropped { layers: Vec::new(), unpinned: Vec::new(), grounds: None, judged: None };

    /// The layers among them.
    pub fn layers(&self) -> &[Arc<Layer>] {
        &self.layers
    }

    /// Whether there is nothing to delete.
    pub fn is_empty(&self) -> bool {
        self.layers.is_empty() && self.unpinned.is_empty()
    }
}

/// The right to change one tenant's index, which [`attach`](crate::attach) wins.
pub struct Committer {
    store: Store,
    index: Arc<Index>,
    version: Version,
    image_uses: ImageUses,
    ledger: Arc<Ledger>,
    open: Option<Box<Proposal>>,
    /// Dropped by commits whose callers did not stay for the answer.
    unreported: Dropped,
    ended: Option<CommitError>,
    streak: Streak,
    tenure: Tenure,
    origins: Vec<u64>,
    has_warned_of_clocks: bool,
    settings_proposed: u64,
    /// For the index.
    memory: Charge,
}

struct Proposal {
    plan: Plan,
    root: Bytes,
    /// The counters of the layers and chunks that it adds.
    claims: Vec<u64>,
}

impl Committer {
    pub(crate) fn new(
        store: Store,
        index: Index,
        version: Version,
        tenure: Tenure,
        origins: Vec<u64>,
        mut memory: Charge,
    ) -> Committer {
        memory.set(index.memory_bytes());
        let index = Arc::new(index.held(tenure));
        Committer {
            store,
            version,
            image_uses: ImageUses::of(index.map()),
            ledger: Ledger::new(index.clone()),
            index,
            open: None,
            unreported: Dropped::NOTHING,
            ended: None,
            streak: Streak { commits: 0, gap_ends: Instant::now() },
            tenure,
            origins,
            has_warned_of_clocks: false,
            settings_proposed: 0,
            memory,
        }
    }

    /// The last index that the store confirmed.
    pub fn index(&self) -> &Arc<Index> {
        &self.index
    }

    /// A number that changes with each attach, and with each edit that has settings, even the same
    /// ones. It is never 0.
    pub fn settings_ticket(&self) -> u64 {
        (self.index.head().nonce as u64 >> 1) + self.settings_proposed + 1
    }

    /// The source of names for new layers.
    pub fn names(&self) -> Names {
        Names(self.ledger.clone())
    }

    /// Sweeps this tenant, beside its commits.
    pub fn sweeper(&self) -> Sweeper {
        Sweeper { store: self.store.clone(), ledger: self.ledger.clone() }
    }

    /// Applies `edit` to the index in the store, however long that takes.
    ///
    /// If the future is dropped, the edit may or may not have been proposed. The next call settles
    /// that first, and its answer includes what the earlier edit dropped.
    pub async fn commit(&mut self, edit: Edit) -> Result<Committed, CommitError> {
        self.settle_open().await?;
        self.settings_proposed += u64::from(edit.settings.is_some());
        self.open = Some(Box::new(self.propose(edit)?));
        self.settle().await
    }

    /// Finishes a commit whose future was dropped, if there is one, and proposes nothing new.
    pub async fn settle(&mut self) -> Result<Committed, CommitError> {
        self.settle_open().await?;
        let dropped = std::mem::replace(&mut self.unreported, Dropped::NOTHING);
        Ok(Committed { index: self.index.clone(), dropped })
    }

    fn propose(&self, edit: Edit) -> Result<Proposal, Rejection> {
        if let Some(foreign) = edit.uploaded.iter().find(|u| !u.object.is_from(&self.ledger)) {
            return Err(Rejection::NotUploaded(foreign.object.name().clone()));
        }
        let change = Change {
            uploaded: edit.uploaded.iter().map(Uploaded::layer).collect(),
            remove: &edit.remove,
            add: &edit.add,
            marks: &edit.marks,
            horizon: edit.horizon,
            settings: edit.settings,
            now: self.tenure.now(&self.store),
        };
        let (names, mut claims) = (self.names(), Vec::new());
        let plan = plan(&self.index, &self.image_uses, &change, || {
            let chunk = names.next();
            let name = chunk.name().clone();
            claims.push(chunk);
            name
        })?;
        let added = edit.uploaded.into_iter().filter(|uploaded| plan.adds(uploaded.layer()));
        claims.extend(added.map(|uploaded| uploaded.object));
        let (head, map) = (plan.index.head(), plan.index.map());
        let root = encode_root(head, map.chunks(), map.top());
        check_root_is_readable(&root).map_err(Rejection::Unreadable)?;
        Ok(Proposal { plan, root, claims: claims.into_iter().map(NewObject::propose).collect() })
    }

    async fn settle_open(&mut self) -> Result<(), CommitError> {
        if let Some(error) = &self.ended {
            return Err(error.clone());
        }
        let Some(proposal) = &mut self.open else { return Ok(()) };
        let key = IndexKey { store: &self.store, tenant: &self.index.namespace().tenant };
        proposal.upload_chunks(key).await;
        self.streak.leave_gap().await;
        let started = Instant::now();
        let mut outcome = proposal.send(key, &self.version).await;
        self.streak.note_commit(started.elapsed());
        let floor = proposal.plan.index.head().floor();
        if outcome.is_ok()
            && let Err(stored) = markers::mark(key.store, key.tenant, floor).await
        {
            outcome = Err(CommitError::Fenced { stored, deleted: false });
        }

        let Some(proposal) = self.open.take() else { return Ok(()) };
        self.version = outcome.inspect_err(|error| self.ended = Some(error.clone()))?;
        let Proposal { plan, claims, .. } = *proposal;
        self.index = Arc::new(self.dated(plan.index));
        self.memory.set(self.index.memory_bytes());
        self.store.floors().raise(&self.index.namespace().tenant, floor, &self.origins);
        self.image_uses.update(plan.image_uses);
        self.store.pins().watch(&plan.dropped_layers);
        self.ledger.confirm(self.index.clone(), &claims);
        self.store.pins().forget(&plan.new_layers);
        // A layer of another namespace is only borrowed, and is not ours to delete.
        let ours = |layer: &Arc<Layer>| layer.object.namespace == *self.index.namespace();
        self.unreported.layers.extend(plan.dropped_layers.into_iter().filter(ours));
        self.unreported.judged = Some(started);
        self.unreported.unpinned.extend(plan.dropped_chunks);
        self.unreported.unpinned.extend(markers::due_for_deletion(self.index.head()));
        Ok(())
    }

    /// Stamps an index whose commit has just been confirmed, which no proposal can do for itself.
    fn dated(&mut self, index: Index) -> Index {
        let now = self.tenure.now(&self.store);
        if now.wall.is_none() && self.tenure.meets_a_wrong_clock(&self.store) {
            self.store.note_undated_commit();
            if !std::mem::replace(&mut self.has_warned_of_clocks, true) {
                let tenant = &index.namespace().tenant;
                tracing::warn!(%tenant, "a commit got no time stamp: a clock is wrong, or was");
            }
        }
        index.held(self.tenure).confirmed(now)
    }
}

impl Proposal {
    async fn upload_chunks(&mut self, index: IndexKey<'_>) {
        let put = |(key, body): (String, Bytes)| async move {
            index.store.put(Lane::Index, index.tenant, &key, body.into()).await;
        };
        let chunks = futures::stream::iter(self.plan.new_chunks.clone());
        chunks.for_each_concurrent(CHUNKS_IN_FLIGHT, put).await;
        self.plan.new_chunks.clear();
    }

    /// The version of the stored root, if that is this proposal.
    async fn send(&self, key: IndexKey<'_>, base: &Version) -> Result<Version, CommitError> {
        if let Some(version) = key.replace(&self.root, &Condition::Matches(base.clone())).await {
            return Ok(version);
        }
        let (version, stored) = key.read().await.required(|| keys::index(key.tenant))?;
        if matches!(&stored, Decoded::Live(root) if root.head == *self.plan.index.head()) {
            return Ok(version);
        }
        let ownership = Ownership::judge(&self.plan.index, &stored);
        let deleted = matches!(ownership, Ownership::Fenced { deleted: true, .. });
        Err(CommitError::Fenced { stored: stored.generation(), deleted })
    }
}

/// Makes an owner that commits without pause leave a gap now and then.
///
/// An attach needs a read and a write with no commit between them. When latencies vary it soon
/// finds such a gap by luck; when they are steady, it would lose every time.
struct Streak {
    /// How many commits have followed each other with no gap.
    commits: u32,
    /// When the time since the last commit becomes a gap.
    gap_ends: Instant,
}

impl Streak {
    const LONGEST: u32 = 64;

    async fn leave_gap(&mut self) {
        if self.commits >= Streak::LONGEST {
            tokio::time::sleep_until(self.gap_ends).await;
        }
        if Instant::now() >= self.gap_ends {
            self.commits = 0;
        }
    }

    fn note_commit(&mut self, round_trip: Duration) {
        self.commits += 1;
        // A losing attach's write, then its next read and write, and one to spare.
        self.gap_ends = Instant::now() + (4 * round_trip).min(Duration::from_secs(1));
    }
}
