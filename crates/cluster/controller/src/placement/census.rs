//! Decides what every list of the cluster may say of a name.
//!
//! - A name that is being changed is listed as it was, until the change is committed.
//! - Records may be old or lost. So a list names each name that is known only from a record, or not at
//!   all, and says whether the bucket has been scanned for others (rule 12).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use tidewell_protocol::control::RetiredIndex;
use tidewell_protocol::http::{DeletedTenant, Route};
use tidewell_protocol::listing::Gaps;
use tidewell_types::{Incarnation, TenantName};

use super::Placement;
use crate::tenant::{Job, Tenant, TenantState};

/// Heartbeats wait while a page is listed, which takes about a millisecond.
const NAMES_A_PAGE: usize = 2000;

/// What the lists need beyond the names' present states. It lasts for one term.
#[derive(Default)]
pub(super) struct Census {
    pub(super) is_scanned: bool,
    /// The names that a record calls deleted, and whose heads have not been read.
    pub(super) unread_tombstones: BTreeSet<TenantName>,
    /// What each name held before the change that is under way.
    before_change: BTreeMap<TenantName, Content>,
}

#[derive(Clone)]
enum Content {
    Live(Incarnation),
    Vacant(Vec<RetiredIndex>),
}

/// What is known of some consecutive names.
#[derive(Default)]
pub(crate) struct CensusPage {
    pub(crate) routes: Vec<Route>,
    /// Only a commit ends a grace period, since the leader's clock alone may be wrong.
    pub(crate) deleted: Vec<DeletedTenant>,
    pub(crate) gaps: Gaps,
    /// The last of the names, if more follow.
    pub(crate) next: Option<TenantName>,
}

impl Content {
    fn of(tenant: &Tenant) -> Option<Content> {
        let vacant = || Some(Content::Vacant(tenant.tombstone()?.retired.clone()));
        tenant.incarnation().map(Content::Live).or_else(vacant)
    }
}

impl Census {
    pub(super) fn note_change(&mut self, name: &TenantName, old: &Tenant, new: &Tenant) {
        if Content::of(new).is_some() || matches!(new.state(), TenantState::Unknown { .. }) {
            self.before_change.remove(name);
        } else if let Some(before) = Content::of(old).filter(|_| !old.is_unconfirmed()) {
            self.before_change.insert(name.clone(), before);
        } else if new.job().is_some_and(Job::is_creation) {
            self.before_change.entry(name.clone()).or_insert(Content::Vacant(Vec::new()));
        }
    }

    fn content(&self, name: &TenantName, tenant: &Tenant) -> Option<Content> {
        Content::of(tenant).or_else(|| self.before_change.get(name).cloned())
    }

    /// Whether the name is attached and has no tenant, as when its tombstone is purged.
    pub(super) fn is_attached_vacant(&self, name: &TenantName) -> bool {
        matches!(self.before_change.get(name), Some(Content::Vacant(_)))
    }

    /// Whether a list may lack the name, or be out of date about it.
    pub(super) fn is_undecided(&self, name: &TenantName, tenant: &Tenant) -> bool {
        match self.content(name, tenant) {
            // A head that needs room has been read, but an unreadable one may be a tombstone.
            Some(Content::Live(_)) => {
                tenant.is_unconfirmed() && (tenant.obstacle().is_none() || tenant.is_unattachable())
            }
            Some(Content::Vacant(_)) => self.unread_tombstones.contains(name),
            None => true,
        }
    }
}

impl Placement {
    /// The next few names after `after`, of which at most `most_routes` have a tenant.
    pub(crate) fn census(&self, after: Option<&TenantName>, most_routes: usize) -> CensusPage {
        let range = (after.map_or(Unbounded, Excluded), Unbounded);
        let mut page = CensusPage::default();
        page.gaps.unscanned = !self.census.is_scanned;
        let mut last: Option<&TenantName> = None;
        for (count, (name, tenant)) in self.tenants.range::<TenantName, _>(range).enumerate() {
            if count == NAMES_A_PAGE || page.routes.len() == most_routes {
                page.next = last.cloned();
                break;
            }
            last = Some(name);
            let mut is_undecided = self.census.is_undecided(name, tenant);
            match self.census.content(name, tenant) {
                Some(Content::Live(incarnation)) => {
                    let owner = tenant.serving_owner().unwrap_or(tenant.newest());
                    let route = self.route_of(name, incarnation, owner);
                    is_undecided |= route.is_none();
                    page.routes.extend(route);
                }
                Some(Content::Vacant(mut retired)) if !retired.is_empty() => {
                    retired.sort_by_key(|it| it.index);
                    page.deleted.push(DeletedTenant { tenant: name.clone(), retired });
                }
                _ => {}
            }
            page.gaps.unavailable.extend(is_undecided.then(|| name.clone()));
        }
        page
    }

    /// Whether this leader has confirmed where every tenant in the bucket is, so that no server has
    /// one that is not on record. A name that no server can attach does not count.
    pub(super) fn knows_every_owner(&self) -> bool {
        let is_known =
            |(name, it): (_, &Tenant)| !self.census.is_undecided(name, it) || it.is_unattachable();
        self.census.is_scanned && self.tenants.iter().all(is_known)
    }

    pub(crate) fn unread_tombstones(&self) -> Vec<TenantName> {
        self.census.unread_tombstones.iter().cloned().collect()
    }

    /// Notes that the name's state machine has been shown its head.
    pub(crate) fn note_read(&mut self, name: &TenantName) {
        self.census.unread_tombstones.remove(name);
    }
}
