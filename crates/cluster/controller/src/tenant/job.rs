//! A change that a user has asked for, and what it means for a given head.

use std::time::Duration;

use tidewell_protocol::control::{Change, Head, Purpose, RestoreSource, RetiredIndex};
use tidewell_protocol::http::BranchSource;
use tidewell_types::{Error, Incarnation, Lsn, MOST_RETIRED, Receipt, TenantName, TenantSettings};

/// Tells the jobs of one term apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct JobId(pub(crate) u64);

/// A request that is being carried out. It outlasts the HTTP request, but not the leader's term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Job {
    pub(crate) id: JobId,
    pub(crate) request: Request,
    pub(crate) expected: Expected,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Request {
    Create(TenantSettings),
    Branch { source: BranchSource, is_at_end: bool },
    Reset { parent: TenantName, incarnation: Incarnation, may_change_parent: bool },
    Delete { incarnation: Option<Incarnation>, purge: bool, force: bool },
    Undelete { index: Option<u64> },
    Restore { source: RestoreSource, force: bool },
}

/// The head that a request is meant for (rule 16).
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Expected {
    Version(u64),
    /// A corrupt head with this ETag, which is to be replaced by force (rule 15).
    Corrupt(String),
}

impl Expected {
    /// Fails if this is another version than the name's `present` one.
    pub(crate) fn check(&self, name: &TenantName, present: u64) -> Result<(), Error> {
        match *self {
            Expected::Version(named) if named != present => {
                Err(Error::conflict(format!("{name} has version {present}, not {named}")))
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct FinishedJob {
    pub(crate) job: Job,
    pub(crate) result: Result<Option<Retirement>, Error>,
}

/// What a change has kept of the tenant that it replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Retirement {
    pub(crate) lsn: Lsn,
    pub(crate) expires_unix_ms: u64,
}

impl Retirement {
    /// What the commit from `before` to `after` has retired, if anything.
    pub(super) fn between(before: &Head, after: &Head) -> Option<Retirement> {
        let new = after.retired.iter().find(|it| Some(it.incarnation) == before.incarnation)?;
        Some(Retirement { lsn: before.durable_lsn, expires_unix_ms: new.expires_unix_ms })
    }
}

impl Job {
    pub(super) fn purpose(&self) -> Purpose {
        match self.request {
            Request::Delete { .. } => Purpose::Remove,
            _ => Purpose::Replace,
        }
    }

    /// The ETag for a forced attach.
    pub(super) fn forced_etag(&self) -> Option<&String> {
        match &self.expected {
            Expected::Corrupt(etag) => Some(etag),
            Expected::Version(_) => None,
        }
    }

    /// What it restores after a forced attach.
    pub(super) fn forced_source(&self) -> Option<&RestoreSource> {
        match &self.request {
            Request::Restore { source, .. } => self.forced_etag().and(Some(source)),
            _ => None,
        }
    }

    pub(crate) fn is_creation(&self) -> bool {
        matches!(self.request, Request::Create(_) | Request::Branch { .. })
    }
}

impl Request {
    pub(crate) fn is_forced(&self) -> bool {
        matches!(self, Request::Delete { force: true, .. } | Request::Restore { force: true, .. })
    }

    /// Whether the outcome depends on when it is asked for: on the parent's WAL, on the last restore, or
    /// on the backup's last run. An equal request that begins during its job is then no repeat of it.
    pub(crate) fn depends_on_its_time(&self) -> bool {
        matches!(self, Request::Reset { .. } | Request::Restore { source: RestoreSource::Undo, .. })
            || self.copies_a_backup()
    }

    pub(crate) fn copies_a_backup(&self) -> bool {
        matches!(self, Request::Restore { source: RestoreSource::Backup(_), .. })
    }

    /// The tenant that must lend its layers (rule B2).
    pub(crate) fn lender(&self) -> Option<(&TenantName, Incarnation)> {
        match self {
            Request::Branch { source, .. } => Some((&source.tenant, source.incarnation)),
            Request::Reset { parent, incarnation, .. } => Some((parent, *incarnation)),
            _ => None,
        }
    }

    /// What the leader is doing, for its log and for users who wait in vain.
    pub(crate) fn activity(&self) -> &'static str {
        match self {
            Request::Create(_) => "creating",
            Request::Branch { .. } => "branching",
            Request::Reset { .. } => "resetting",
            Request::Delete { .. } => "deleting",
            Request::Undelete { .. } => "undeleting",
            Request::Restore { .. } => "restoring",
        }
    }

    /// The change that carries the request out, or the reason to refuse it.
    ///
    /// It is asked twice: of a head that was only read, so that a bad request disturbs no owner,
    /// and then of the attach index, which decides. Only a branch and a reset need a `loan`.
    pub(crate) fn plan(
        &self,
        name: &TenantName,
        expected: &Expected,
        head: Option<&Head>,
        loan: Option<Receipt>,
        grace: Duration,
    ) -> Result<Change, Error> {
        let grace_ms = u64::try_from(grace.as_millis()).unwrap_or(u64::MAX);
        let live = head.and_then(|head| head.incarnation);
        let kept = head.map_or(&[][..], |head| &head.retired);
        let version = head.map_or(0, |head| head.version);
        let is_current = expected.check(name, version);
        // A repeated deletion learns below that its tenant is gone.
        if !matches!(self, Request::Delete { .. }) {
            is_current.clone()?;
        }
        let loan = |from| loan.ok_or_else(|| Error::unavailable(format!("{from} has not lent")));
        let change = match (self, live) {
            (Request::Create(_) | Request::Branch { .. } | Request::Undelete { .. }, Some(_)) => {
                return Err(Error::conflict(format!("tenant {name} exists")));
            }
            (&Request::Create(settings), None) => Change::Create(settings),
            (
                &Request::Branch { source: BranchSource { ref tenant, lsn, .. }, is_at_end },
                None,
            ) => Change::Branch { parent: tenant.clone(), loan: loan(tenant)?, lsn, is_at_end },
            (&Request::Reset { ref parent, may_change_parent, .. }, Some(_)) => {
                let loan = loan(parent)?;
                Change::Reset { parent: parent.clone(), loan, may_change_parent, grace_ms }
            }
            (&Request::Undelete { index }, None) => {
                let fitting = kept
                    .iter()
                    .map(|it| it.index)
                    .filter(|&it| index.is_none_or(|index| index == it));
                Change::Undelete { index: fitting.max().ok_or_else(|| not_kept(name, index))? }
            }
            (Request::Delete { .. }, _) if matches!(expected, Expected::Corrupt(_)) => {
                Change::Delete { grace_ms: None }
            }
            (&Request::Delete { purge, .. }, None) if !purge || kept.is_empty() => {
                return Err(Error::no_such_tenant(format!("there is no tenant {name}")));
            }
            (&Request::Delete { incarnation, .. }, None) => {
                // Incarnation 0 says only that the name must have no living tenant.
                let named = incarnation.filter(|it| it.0 > 0);
                // After two changes, the name's last tenant may not be the one that was meant.
                if named.is_none() && expected.check(name, version.saturating_sub(1)).is_err() {
                    is_current.clone()?;
                }
                let last = head.map(|head| head.last_incarnation).unwrap_or_default();
                plan_purge(name, named.unwrap_or(last), kept)?
            }
            (&Request::Delete { incarnation: Some(meant), .. }, Some(live)) if meant != live => {
                return Err(Error::conflict(format!("{name} is incarnation {live}, not {meant}")));
            }
            (&Request::Delete { purge, .. }, Some(_)) => {
                Change::Delete { grace_ms: (!purge && grace_ms > 0).then_some(grace_ms) }
            }
            (
                Request::Restore {
                    source: RestoreSource::Position(_) | RestoreSource::Undo, ..
                }
                | Request::Reset { .. },
                None,
            ) => {
                return Err(Error::no_such_tenant(format!("there is no tenant {name}")));
            }
            (Request::Restore { source, .. }, _) => {
                Change::Restore { source: source.clone(), grace_ms }
            }
        };
        is_current?;
        let retires = live.is_some() && change != Change::Delete { grace_ms: None };
        // An undo takes one state out of the list for the one that it puts in.
        let is_undo = matches!(self, Request::Restore { source: RestoreSource::Undo, .. });
        if retires && !is_undo && kept.len() >= MOST_RETIRED {
            return Err(Error::conflict(format!(
                "{name} already keeps {MOST_RETIRED} earlier states; \
                 wait until one expires, or delete it with purge"
            )));
        }
        Ok(change)
    }
}

/// The purge of a kept state. Its `no_such_tenant` promises that none of that state's data is kept.
fn plan_purge(
    name: &TenantName,
    meant: Incarnation,
    kept: &[RetiredIndex],
) -> Result<Change, Error> {
    if kept.iter().any(|it| it.incarnation == meant) {
        Ok(Change::Purge { incarnation: meant })
    } else if meant.0 > 0 && kept.iter().any(|it| it.incarnation > meant) {
        Err(Error::conflict(format!(
            "{name} does not keep incarnation {meant}, but a later one, which may have its data"
        )))
    } else {
        Err(Error::no_such_tenant(format!(
            "nothing is left of that tenant {name}; an earlier tenant of the name is purged only \
             by a request that names its incarnation"
        )))
    }
}

fn not_kept(name: &TenantName, index: Option<u64>) -> Error {
    Error::no_such_tenant(match index {
        Some(index) => format!("{name} has no retired index {index} within its grace period"),
        None => format!("there is no deleted tenant {name} within its grace period"),
    })
}
