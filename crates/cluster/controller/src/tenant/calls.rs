//! What a name needs next: a call to a server, or a revocation. Both follow from its state.

use std::time::Duration;

use tidewell_protocol::control::{Change, EncodedRoot, Purpose, RestoreSource, Session};
use tidewell_protocol::http::Route;
use tidewell_types::{Generation, Receipt, SuccessorId};
use tokio::time::Instant;

use super::{Goal, Job, Resend, Tenant, TenantState};
use crate::roster::{Roster, Run};

/// How long a replaced owner has to report its end before it is revoked as well.
const DETACH_PATIENCE: Duration = Duration::from_millis(200);

/// Something to ask of a server, to bring one name nearer to what is wanted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub(crate) run: Run,
    pub(crate) generation: Generation,
    pub(crate) action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Inspect,
    Attach {
        session: Session,
        purpose: Purpose,
        force: Option<String>,
        restores: Option<Box<RestoreSource>>,
        last_root: Option<EncodedRoot>,
    },
    HandOver {
        session: Session,
        id: u64,
        successor: Option<Box<Route>>,
        successor_id: SuccessorId,
    },
    Detach,
    Stop {
        session: Session,
    },
    Commit {
        session: Session,
        change: Change,
    },
    Purge,
}

impl Tenant {
    /// The receipts that a call must carry, if it is sent now.
    pub(crate) fn receipts(&self) -> Vec<Receipt> {
        self.receipts.all()
    }

    pub(crate) fn next_call(&self, roster: &Roster, now: Instant) -> Option<Call> {
        let call = |run, action| Call { run, generation: self.generation, action };
        let of_owner = |action| Some(call(roster.run(self.server)?, action));
        let session = roster.session(self.server);
        let inspect = || Some(call(roster.errand_run(0, now).ok()?, Action::Inspect));
        let detach = || self.next_detach(roster, now);
        let attach = || {
            let purpose = self.job().map_or(Purpose::Serve, Job::purpose);
            let force = self.job().and_then(Job::forced_etag).cloned();
            let restores = self.job().and_then(Job::forced_source).cloned().map(Box::new);
            let last_root = self.takeover().and_then(|it| it.last_root.clone());
            of_owner(Action::Attach { session: session?, purpose, force, restores, last_root })
        };
        let awaits_resend = matches!(self.resend, Resend::Until(end) if now < end);
        let has_untested = self.has_receipts_to_test();
        match &self.state {
            // No attach of such a name may ever succeed, and a drain waits for the detach.
            TenantState::Unknown { .. } if self.is_unattachable() => detach().or_else(inspect),
            TenantState::Attaching(_) if self.is_unattachable() => detach().or_else(attach),
            TenantState::Unknown { .. } => inspect(),
            TenantState::Attaching(_) => attach(),
            TenantState::Fencing { .. } | TenantState::Serving { .. } if has_untested => attach(),
            TenantState::Stopping { job, .. } if awaits_resend && !job.request.is_forced() => {
                detach()
            }
            TenantState::HandingOver { order, .. } => {
                let successor = order.successor.clone().map(Box::new);
                let (id, successor_id) = (order.id, order.expected_in.successor_id());
                of_owner(Action::HandOver { session: session?, id, successor, successor_id })
            }
            TenantState::Stopping { .. } => of_owner(Action::Stop { session: session? }),
            TenantState::Committing { change, .. } => {
                of_owner(Action::Commit { session: session?, change: change.clone() })
            }
            TenantState::Purging { .. } | TenantState::Deleted(_) if has_untested => inspect(),
            TenantState::Purging { rests_until_unix_ms: None, .. } => {
                detach().or_else(|| of_owner(Action::Purge))
            }
            TenantState::Unchecked { .. }
            | TenantState::Fencing { .. }
            | TenantState::Serving { .. }
            | TenantState::Purging { .. }
            | TenantState::Deleted(_) => detach(),
        }
    }

    /// The latest former owner comes first, since its end may open its successor.
    fn next_detach(&self, roster: &Roster, now: Instant) -> Option<Call> {
        let reachable = self.former.iter().filter(|(id, _)| roster.may_take_calls(*id, now));
        let &(server, generation) = reachable.max_by_key(|(_, generation)| generation)?;
        Some(Call { run: roster.run(server)?, generation, action: Action::Detach })
    }

    /// A forced change voids the receipts, and so tests none.
    pub(super) fn has_receipts_to_test(&self) -> bool {
        !self.receipts.untested.is_empty() && self.job().and_then(Job::forced_etag).is_none()
    }

    /// The generation up to which the name must be revoked, unless S6 can be met more cheaply.
    ///
    /// Without a predecessor the revocation runs beside the attach. A predecessor is left to serve
    /// until the attach is confirmed, so that an outage of the store in between stops no reads.
    pub(crate) fn wanted_revocation(&self, roster: &Roster, now: Instant) -> Option<Generation> {
        let takeover = self.takeover()?;
        let predecessor = self.predecessor().filter(|it| roster.is_in_touch(it.server, now));
        let is_wanted = match self.state {
            TenantState::Fencing { since, .. } => {
                let may_report = predecessor.is_some_and(|it| it.generation == self.previous());
                !may_report || now >= since + DETACH_PATIENCE
            }
            _ => {
                let is_under_way = takeover.obstacle.is_none()
                    && takeover.refused_by.is_none()
                    && roster.session(self.server).is_some()
                    && roster.may_take_calls(self.server, now);
                is_under_way && predecessor.is_none()
            }
        };
        let is_needless = takeover.expects_no_owner || self.ended == Some(self.previous());
        (is_wanted && !is_needless).then(|| self.previous())
    }

    /// Whether it has no tenant yet, so that any server will do as well as its own.
    pub(crate) fn can_start_elsewhere(&self) -> bool {
        match &self.state {
            TenantState::Attaching(takeover) => match &takeover.goal {
                Goal::Serve { .. } => false,
                Goal::Change(job) if job.is_creation() => self.pin.is_none(),
                Goal::Change(_) | Goal::Settle => takeover.expects_no_owner,
            },
            TenantState::Purging { rests_until_unix_ms, .. } => rests_until_unix_ms.is_none(),
            _ => false,
        }
    }

    pub(super) fn previous(&self) -> Generation {
        Generation(self.generation.0.saturating_sub(1))
    }
}
