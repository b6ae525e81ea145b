//! Creates, branches, resets, deletes, undeletes and restores tenants (rule 11).
//!
//! Each is the first commit of a new attachment. So any later attach either finds the change, or
//! takes its number and thereby cancels it for ever.

mod purge;
mod salvage;

use std::sync::Arc;
use std::time::Duration;

use tidewell_layer::Namespace;
use tidewell_store::{Found, ReadError};
use tidewell_types::{
    Error, Generation, Incarnation, IndexState, Lsn, Receipt, TenantName, TenantSettings,
    UsageCounts,
};

use self::salvage::RestoreSource;
use crate::attach::{AttachError, Attached, reserve};
use crate::borrowers::prune;
use crate::clock::Tenure;
use crate::commit::{CommitError, Committer, encode_checked, settle};
use crate::cut::Rewind;
use crate::errors::{Corruption, IndexError, MARKED_DAMAGED};
use crate::index::{
    Header, Index, IndexBudget, LayerMap, MOST_RETIRED, NoRoom, Retired, RetiredFor, Succession,
    Timeline, TooManyRetired,
};

/// How long a deleted or replaced tenant is kept, unless the request says otherwise.
pub const DEFAULT_GRACE: Duration = Duration::from_hours(7 * 24);

/// What the first commit of an attachment does to the name.
#[derive(Clone)]
pub enum TenantChange {
    /// Makes an empty tenant, in a new namespace, where there is a tombstone.
    Create(TenantSettings),
    /// Makes a tenant, in a new namespace, that names another's layers, where there is a tombstone.
    Branch {
        /// The other tenant.
        parent: TenantName,
        /// An index of the parent that lists this attachment as a borrower.
        loan: Receipt,
        /// The branch point.
        lsn: Lsn,
        /// The request named no position, so the loan's end will do if `lsn` has expired.
        is_at_end: bool,
    },
    /// Retires a live tenant as a deletion would, and makes a branch at the end of `loan` in its place.
    /// The branch keeps the tenant's id and settings.
    Reset {
        /// The other tenant.
        parent: TenantName,
        /// As for a branch.
        loan: Receipt,
        /// Whether `parent` may be another tenant than the one that this was branched from.
        may_change_parent: bool,
        /// For how long the present state is kept.
        grace: Option<Duration>,
    },
    /// Makes an earlier state of a live tenant its new incarnation, and copies nothing.
    Rewind {
        /// Which state.
        to: Rewind,
        /// For how long the present state is kept.
        grace: Option<Duration>,
    },
    /// Writes a released tombstone.
    Delete {
        /// For how long the tenant can be undeleted. `None` purges it, together with all its
        /// retired indexes. A damaged tenant is always purged.
        grace: Option<Duration>,
    },
    /// Has a tombstone give up the retired index of this incarnation, and the earlier ones of the
    /// same tenant.
    Purge(Incarnation),
    /// Brings back the retired index of this number, or else the latest deleted tenant, as a new
    /// incarnation. It keeps the namespace and the marks.
    Undelete(Option<u64>),
    /// Copies the layers of an index to new keys, and makes them a new incarnation of the name.
    Restore {
        /// Where the layers are. It may be the live bucket.
        store: tidewell_store::Store,
        /// What to restore. It may be another name's index.
        index: Arc<Index>,
        /// For how long a live tenant that is replaced is kept.
        grace: Option<Duration>,
        /// For an index from a backup, until when its tenant is known to have had the name.
        named_until_unix_ms: Option<u64>,
    },
    /// Sets the flag `released` on a tombstone, which its attach cleared (rule S7).
    /// It leaves the version as it is, and drops the borrowers that borrow nothing any more.
    Release {
        /// As [`Edit::expire_by_seconds`](crate::Edit::expire_by_seconds).
        expire_by_seconds: Option<u64>,
    },
}

/// Why a change was not confirmed. Only after `Fenced` may it have happened all the same.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    /// The name is not in a state that allows the change. The error is fit for the client.
    #[error(transparent)]
    Refused(#[from] Error),
    /// Another attachment has the name.
    #[error("the index has passed to generation {stored}")]
    Fenced {
        /// The generation in the index.
        stored: Generation,
    },
    /// The index to bring back, or one of its objects, is missing or damaged.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// The index to bring back does not fit in memory.
    #[error(transparent)]
    NoRoom(#[from] NoRoom),
    /// The source of a restore gave no answer.
    #[error(transparent)]
    Unavailable(ReadError),
}

impl From<AttachError> for ChangeError {
    fn from(error: AttachError) -> ChangeError {
        match error {
            AttachError::Superseded { stored } => ChangeError::Fenced { stored },
            AttachError::Corrupt(corruption) => corruption.into(),
            AttachError::NoRoom(no_room) => no_room.into(),
            AttachError::Adopted(adopted) => Error::unavailable(adopted).into(),
            AttachError::HeadChanged | AttachError::Contended => Error::conflict(error).into(),
        }
    }
}

impl From<IndexError> for ChangeError {
    fn from(error: IndexError) -> ChangeError {
        match error {
            IndexError::Corrupt(corruption) => corruption.into(),
            IndexError::Unavailable(error) => ChangeError::Unavailable(error),
            other => other.refusal().into(),
        }
    }
}

impl From<CommitError> for ChangeError {
    fn from(error: CommitError) -> ChangeError {
        match error {
            CommitError::Fenced { stored } => ChangeError::Fenced { stored },
            CommitError::Corrupt(corruption) => corruption.into(),
            CommitError::Rejected(_) => Error::invalid(error).into(),
        }
    }
}

impl TenantChange {
    /// Fails unless the change can follow `header`, and `header` has the version that is expected
    /// (rule 16). It makes no request.
    pub fn check(&self, header: &Header, expected_version: Option<u64>) -> Result<(), Error> {
        let Header { state, version, .. } = *header;
        let tenant = header.tenant();
        if let Some(expected) = expected_version.filter(|&expected| expected != version) {
            return Err(Error::conflict(format!("{tenant} has version {version}, not {expected}")));
        }
        let kept = header.kept_states().count();
        match (self, state) {
            (
                Self::Restore { grace: Some(_), .. }
                | Self::Reset { grace: Some(_), .. }
                | Self::Rewind { to: Rewind::To(_), grace: Some(_) },
                IndexState::Live,
            ) if header.settings.expires_unix_ms.is_some() && kept + 1 == MOST_RETIRED => {
                Err(Error::conflict(format!(
                    "{tenant} already keeps {kept} earlier states, and needs the last place for its \
                     expiry; wait until one expires, or lift the expiry"
                )))
            }
            (
                Self::Delete { grace } | Self::Restore { grace, .. } | Self::Reset { grace, .. },
                IndexState::Live,
            ) if grace.is_some() && kept >= MOST_RETIRED => Err(Error::conflict(TooManyRetired)),
            (Self::Rewind { to: Rewind::To(_), grace: Some(_) }, IndexState::Live)
                if kept >= MOST_RETIRED =>
            {
                Err(Error::conflict(TooManyRetired))
            }
            (Self::Rewind { to, .. }, IndexState::Live | IndexState::Tombstone) => to.check(header),
            (Self::Reset { .. }, IndexState::Live) => Ok(()),
            (Self::Reset { .. }, IndexState::Tombstone) => {
                Err(Error::no_such_tenant(format!("there is no tenant {tenant}")))
            }
            (Self::Restore { index, .. }, _) => check_has_tenant(index.header()),
            (Self::Undelete(wanted), IndexState::Tombstone)
                if header.undeletable(*wanted).is_none() =>
            {
                Err(nothing_to_undelete(header))
            }
            (Self::Delete { .. }, _) | (_, IndexState::Tombstone) => Ok(()),
            (_, IndexState::Damaged) => {
                Err(Corruption { key: header.key(), why: MARKED_DAMAGED }.refusal())
            }
            _ => Err(Error::conflict(format!("tenant {tenant} exists"))),
        }
    }
}

/// Fails unless the index can be the source of a restore.
pub(crate) fn check_has_tenant(header: &Header) -> Result<(), Error> {
    match header.state {
        IndexState::Live => Ok(()),
        // It keeps the strata of the head that it replaced, if that could be read.
        IndexState::Damaged if header.durable().lsn.0 > 0 => Ok(()),
        _ => Err(Error::invalid(format!(
            "index {} of {} has no tenant to restore; name another source, or undelete or delete it",
            header.number,
            header.tenant()
        ))),
    }
}

/// A restore takes back no limit, and lets neither history expire sooner than it would have.
fn settings_after_restore(replaced: &Header, source: &Header) -> TenantSettings {
    let retention = replaced.settings.retention.covering(source.settings.retention);
    TenantSettings { retention, ..replaced.settings }
}

fn nothing_to_undelete(header: &Header) -> Error {
    Error::no_such_tenant(format!("no such deleted tenant {} is still kept", header.tenant()))
}

impl Attached {
    /// Notes the leader's clock, in Unix milliseconds. A grace counts from the latest of that clock, the
    /// server's and the store's, so a clock that is behind cannot shorten it.
    pub fn ordered_at(mut self, leader_unix_ms: u64) -> Attached {
        self.leader_unix_ms = leader_unix_ms;
        self
    }

    /// Commits `change`, however long that takes. The caller must have met rule S6 first.
    /// An undeleted or restored index must fit in `budget`.
    ///
    /// If the future is dropped the change may still land, until the name is attached again.
    /// To keep the attachment after a refusal, call [`TenantChange::check`] beforehand.
    pub async fn change(
        self,
        change: TenantChange,
        budget: Option<IndexBudget<'_>>,
    ) -> Result<Committer, ChangeError> {
        change.check(self.header(), None)?;
        Box::pin(self.commit_change(change, budget)).await
    }

    async fn commit_change(
        mut self,
        change: TenantChange,
        budget: Option<IndexBudget<'_>>,
    ) -> Result<Committer, ChangeError> {
        let mut names_used = 0;
        let last_known = match self.header().state {
            IndexState::Damaged => Box::pin(self.read_newest_undamaged()).await,
            _ => None,
        };
        let (mut header, map) = match change {
            TenantChange::Create(settings) => (self.created(settings), LayerMap::default()),
            TenantChange::Branch { parent, loan, lsn, is_at_end } => {
                let lent = self.load_loan(&parent, loan, budget).await?;
                let lsn = if is_at_end { lent.header().or_end_if_expired(lsn) } else { lsn };
                self.branched(&lent, lsn, &mut names_used).await?
            }
            TenantChange::Reset { parent, loan, may_change_parent, grace } => {
                let lent = self.load_loan(&parent, loan, budget).await?;
                self.reset(&lent, may_change_parent, grace, &mut names_used).await?
            }
            TenantChange::Rewind { to, grace } => {
                self.rewound(to, grace, budget, &mut names_used).await?
            }
            TenantChange::Delete { grace } => (self.deleted(grace).await?, LayerMap::default()),
            TenantChange::Purge(incarnation) => {
                (self.purged(incarnation).await, LayerMap::default())
            }
            TenantChange::Undelete(number) => self.undeleted(number, budget).await?,
            TenantChange::Restore { store, index, grace, named_until_unix_ms } => {
                self.reserve_instead(budget, index.memory_bytes())?;
                let mut header = self.restored(index.header(), grace, named_until_unix_ms)?;
                if self.header().state == IndexState::Damaged {
                    let source = RestoreSource {
                        store: &store,
                        header: index.header(),
                        named_until_unix_ms,
                    };
                    self.keep_tenant_by_force(&mut header, last_known.as_ref(), source);
                }
                let map = self.copy_layers(&store, &index, &header, &mut names_used).await?;
                (header, map)
            }
            TenantChange::Release { expire_by_seconds } => {
                let mut next = Header { is_released: true, ..self.header().next() };
                next.expire(expire_by_seconds, Tenure::begin(&next.timeline).now(&self.store));
                prune(&self.store, &mut next).await;
                (next, LayerMap::default())
            }
        };
        if self.header().state == IndexState::Damaged {
            header.retired = Box::pin(self.salvage_kept_states(last_known.as_ref())).await;
            // The lost indexes may have listed borrowers (rule B7).
            header
                .add_borrowers(self.store.retry_forever(|| self.indexes().list_borrowers()).await);
        }
        let key = header.key();
        let index = Index::new(header, map).map_err(|why| Corruption { key, why })?;
        let root = encode_checked(&index).map_err(CommitError::Rejected)?;
        // Only a name that has never been changed, upgraded or adopted has version 0.
        if self.header().version == 0
            && self.header().state == IndexState::Tombstone
            && index.header().state == IndexState::Live
        {
            self.indexes().mark_name_as_indexed().await;
        }
        let version = settle(self.indexes(), index.header(), &root.into()).await?;
        let (index, version) = match self.needs_second_copy(index.header()) {
            true => Box::pin(self.commit_second_copy(&index)).await?,
            false => (index, version),
        };
        Ok(Committer::new(self.store, index, version, names_used, self.memory))
    }

    pub(crate) fn reserve_instead(
        &mut self,
        budget: Option<IndexBudget<'_>>,
        bytes: u64,
    ) -> Result<(), NoRoom> {
        self.memory.set(0);
        self.memory = reserve(budget, bytes)?;
        Ok(())
    }

    /// The Unix millisecond of a change that is made now.
    pub(crate) fn now_ms(&self) -> u64 {
        let store_seconds = self.store.bucket().clock_seconds().unwrap_or(0);
        Succession::now_ms(self.store.unix_ms(), self.leader_unix_ms, store_seconds)
    }

    /// The header of an index that ends the present incarnation, and takes its tenant from `tenant`.
    /// Every change but a release is made by this.
    pub(crate) fn changed(&self, state: IndexState, tenant: &Header) -> Header {
        let previous = self.header();
        let mut next = previous.next().with_tenant_of(tenant);
        next.state = state;
        if previous.state == IndexState::Live && state == IndexState::Live {
            next.settings = settings_after_restore(previous, tenant);
        } else {
            // A tenant that comes back must not be deleted again at once, nor a branch with its parent.
            next.settings.expires_unix_ms = None;
        }
        next.succession = Succession::after(previous, state, tenant, self.now_ms());
        next.version = previous.version.saturating_add(1);
        next.is_released = state == IndexState::Tombstone;
        if state != IndexState::Tombstone {
            next.incarnation = Incarnation(previous.generation.0);
            if previous.version == 0 {
                // After an adoption, this is above the versions that the former cluster has used.
                next.version = previous.generation.0;
            }
        }
        // A pin that outlasted the grace would otherwise pass for the deleted tenant.
        next.retired.retain(|retired| retired.reason != RetiredFor::Backup);
        if previous.state == IndexState::Damaged {
            next.void_below = previous.generation;
            // The generation is a time, so this is above any version that was lost.
            next.version = next.version.max(previous.generation.0);
        }
        next
    }

    /// Has `next` keep the attach index for `grace`, if that index describes a live tenant.
    pub(crate) fn retire_in(
        &self,
        next: &mut Header,
        reason: RetiredFor,
        grace: Option<Duration>,
    ) -> Result<(), Error> {
        let Some(grace) = grace.filter(|_| self.header().state == IndexState::Live) else {
            return Ok(());
        };
        let now_seconds = self.store.latest_wall_seconds().max(self.leader_unix_ms / 1000);
        let expires_seconds = now_seconds.saturating_add(grace.as_secs());
        next.retire(self.header(), reason, expires_seconds).map_err(Error::conflict)
    }

    pub(crate) fn new_namespace(&self) -> Arc<Namespace> {
        let header = self.header();
        Arc::new(Namespace { tenant: header.tenant().clone(), created: header.generation })
    }

    fn no_tenant(&self) -> Header {
        Header::unused(self.header().tenant().clone())
    }

    fn created(&self, settings: TenantSettings) -> Header {
        let now = Tenure::begin(&Timeline::default()).now(&self.store);
        Header {
            namespace: self.new_namespace(),
            settings,
            usage: Default::default(),
            timeline: Box::new(Timeline::first(now)),
            ..self.changed(IndexState::Live, &self.no_tenant())
        }
    }

    async fn deleted(&self, grace: Option<Duration>) -> Result<Header, Error> {
        let previous = self.header();
        let mut next = self.changed(IndexState::Tombstone, &self.no_tenant());
        self.retire_in(&mut next, RetiredFor::Deletion, grace)?;
        if grace.is_none() {
            let purged = self.namespaces_of_tenant(previous, previous.namespace.created).await;
            next.retired.retain(|it| !purged.contains(&it.created));
        }
        Ok(next)
    }

    async fn purged(&self, incarnation: Incarnation) -> Header {
        let mut next = self.changed(IndexState::Tombstone, &self.no_tenant());
        if let Some(meant) = self.header().kept_states().find(|it| it.incarnation == incarnation) {
            let purged = self.namespaces_of_tenant(self.header(), meant.created).await;
            next.retired.retain(|it| !purged.contains(&it.created) || it.number > meant.number);
        }
        next
    }

    async fn undeleted(
        &mut self,
        number: Option<u64>,
        budget: Option<IndexBudget<'_>>,
    ) -> Result<(Header, LayerMap), ChangeError> {
        let retired = self.header().undeletable(number);
        let number = retired.ok_or_else(|| nothing_to_undelete(self.header()))?.number;
        let deleted = self.load_retired(number, budget).await?;
        let mut next = self.changed(IndexState::Live, deleted.header());
        next.namespace = deleted.namespace().clone();
        next.usage = self.newest_usage(deleted.header()).await;
        next.restored_from = Some(deleted.header().as_restore_source());
        next.retired.retain(|retired| retired.number != number);
        Ok((next, deleted.map().clone()))
    }

    /// The last usage that was saved for the tenant of `kept`, which may be one of its earlier states.
    async fn newest_usage(&self, kept: &Header) -> UsageCounts {
        if self.header().namespace == kept.namespace {
            return self.header().usage;
        }
        let is_later =
            |it: &&Retired| it.created == kept.namespace.created && it.number > kept.number;
        let later =
            Vec::from_iter(self.header().kept_states().filter(is_later).map(|it| it.number));
        for number in later.into_iter().rev() {
            // A later state that is damaged must not keep this one from coming back.
            if let Found::Whole(_, root) =
                self.store.retry_forever(|| self.indexes().read(number)).await
            {
                return root.header.usage;
            }
        }
        kept.usage
    }
}
