//! What a leader knows of one name, and the state machine that brings the name to what is wanted.
//!
//! ```text
//! Unknown ──► Attaching ──► Fencing ──► Serving ◄── Unchecked
//!    │          ▲   ▲          │         ▲   │
//!    │          │   │          ▼         │   ▼
//!    │          │   │       Committing ──┘  Stopping
//!    │          │   └──────────│─────────────┘
//!    ▼          │              ▼
//! Deleted ──────┘◄───────── Purging
//! ```
//!
//! A failover, a restart or a lost attachment leads back to `Attaching`. So does a planned move, by way
//! of `HandingOver`. These always hold:
//!
//! - The generation never falls, and rises with every new attach. So an answer to a call of any
//!   other generation is late, and changes nothing.
//! - A leader starts a name in `Unknown`, `Unchecked`, `Attaching` or `Deleted`. None of them
//!   renews a lease or vouches for the name, so old records do no harm (rule 12).
//! - `Fencing` is the only way from an attach to a lease or a change, and it waits for S6.

mod calls;
mod job;
mod receipts;
mod step;

use tidewell_protocol::control::{Change, EncodedRoot, Head, Obstacle, RetiredIndex, Session};
use tidewell_protocol::http::Route;
use tidewell_types::{ClusterId, Error, Generation, Incarnation, Receipt, ServerId, TokenRule};
use tokio::time::Instant;

pub(crate) use self::calls::{Action, Call};
pub(crate) use self::job::{Expected, FinishedJob, Job, JobId, Request, Retirement};
use self::receipts::Receipts;
pub(crate) use self::step::{Context, Event, unflushed_move};
use crate::records::{Life, TenantRecord};

/// One name. Only [`Tenant::step`] changes its state.
#[derive(Clone, Debug)]
pub(crate) struct Tenant {
    state: TenantState,
    /// It comes with each incarnation that the leader learns of, but a record may lack it.
    pub(crate) token_rule: Option<TokenRule>,
    /// The server that is to own the tenant, or that last did.
    server: ServerId,
    /// The highest generation handed out.
    generation: Generation,
    /// The highest generation that has opened and reported its end (S6).
    ended: Option<Generation>,
    /// Former owners that have yet to be told to let go, each with the generation that it had.
    former: Vec<(ServerId, Generation)>,
    receipts: Receipts,
    resend: Resend,
    finished_job: Option<Box<FinishedJob>>,
    /// The id of the last hand-over that its owner did not confirm, and why.
    failed_hand_over: Option<Box<(u64, Error)>>,
    /// Why the last call settled nothing, for those who wait in vain.
    last_failure: Option<Error>,
    /// The server that a user chose.
    pub(crate) pin: Option<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum TenantState {
    /// Its head has to be read.
    Unknown { obstacle: Option<Obstacle> },
    /// A record or a server says that it is attached, which has not been checked in this term (S2).
    Unchecked { incarnation: Incarnation },
    /// Its server is being told to attach it.
    Attaching(Box<Takeover>),
    /// The attach is confirmed, and earlier owners may still have leases (S6).
    Fencing { takeover: Box<Takeover>, head: Box<Head>, since: Instant },
    /// The leader renews its owner's lease.
    Serving { incarnation: Incarnation },
    /// Its owner is making its last commit (rule 20). A refusal restores the `former_pin`.
    HandingOver { incarnation: Incarnation, order: Box<HandOver>, former_pin: Option<ServerId> },
    /// Its owner is flushing and ending, before a deletion or a restore (rule 11).
    Stopping { incarnation: Incarnation, job: Box<Job> },
    /// The attachment has been ordered to replace `head`. Only a release has no job.
    Committing { change: Change, head: Box<Head>, job: Option<Box<Job>> },
    /// The attachment that committed its tombstone is sweeping, or resting between sweeps (B6).
    Purging { tombstone: Tombstone, sweeps_left: u8, rests_until_unix_ms: Option<u64> },
    /// It had a released tombstone or no index when it was last read.
    Deleted(Tombstone),
}

/// The order with which a planned move begins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HandOver {
    pub(crate) id: u64,
    pub(crate) to: ServerId,
    /// `None` if the owner cannot commit, and is only to stop.
    pub(crate) successor: Option<Route>,
    /// The session in which `to` expects the tenant. The owner's last index names it.
    pub(crate) expected_in: Session,
    pub(crate) since: Instant,
}

/// Whether writers may hold acknowledged log that an owner has lost. A deletion or a restore would
/// end their incarnation, so it gives them time to send that log again.
#[derive(Clone, Copy, Debug)]
enum Resend {
    None,
    /// They can begin once the next owner serves.
    Due,
    Until(Instant),
}

/// An attach that has been ordered and has not opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Takeover {
    goal: Goal,
    /// The owner that is to be asked to end, which spares the wait for a revocation.
    predecessor: Option<Predecessor>,
    /// Whether the attach replaces a released head or none, so that no revocation is needed. That
    /// is a guess while attaching, and the server's word once the attach is confirmed.
    expects_no_owner: bool,
    obstacle: Option<Obstacle>,
    /// The server that last had no room for it. This outlasts the offers to other servers.
    refused_by: Option<ServerId>,
    /// Whether the report of the attachment's end has overtaken the answer to its attach.
    has_ended: bool,
    /// The parent's index that lists this attachment as a borrower, if it is to make a branch.
    loan: Option<Receipt>,
    /// Whether the head may name its server, which then needs no leader to open it (S6).
    may_open_alone: bool,
    /// The [`HandOver::expected_in`] that led to it, if this leader has ordered that.
    expected_in: Option<Session>,
    last_root: Option<EncodedRoot>,
}

/// What an attach is for.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Goal {
    /// To serve this tenant. Unless it `is_checked`, it is known only from a record.
    Serve { incarnation: Incarnation, is_checked: bool },
    /// To serve the tenant if the head has one, and to release and purge the tombstone otherwise.
    Settle,
    /// To make a change that a user has asked for.
    Change(Job),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Predecessor {
    owner: Owner,
    /// Whether this leader has checked it, and so goes on renewing it (S2).
    is_checked: bool,
    /// As [`Tenant::handing_over_since`].
    handing_over_since: Option<Instant>,
}

/// One attachment of a tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Owner {
    pub(crate) server: ServerId,
    pub(crate) generation: Generation,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tombstone {
    pub(crate) retired: Vec<RetiredIndex>,
    next_purge_unix_ms: Option<u64>,
}

impl Takeover {
    fn new(goal: Goal) -> Box<Takeover> {
        Box::new(Takeover {
            goal,
            predecessor: None,
            expects_no_owner: false,
            obstacle: None,
            refused_by: None,
            has_ended: false,
            loan: None,
            may_open_alone: false,
            expected_in: None,
            last_root: None,
        })
    }

    fn renewed_predecessor(&self) -> Option<Owner> {
        self.predecessor.filter(|it| it.is_checked).map(|it| it.owner)
    }
}

impl Tenant {
    /// A name that nothing is known of.
    pub(crate) fn unknown() -> Tenant {
        Tenant::from_record(TenantRecord::default())
    }

    pub(crate) fn from_record(record: TenantRecord) -> Tenant {
        let state = match record.life {
            Life::Attached(incarnation) => TenantState::Unchecked { incarnation },
            Life::Attaching(incarnation) => {
                let mut takeover = Takeover::new(Goal::Serve { incarnation, is_checked: false });
                takeover.refused_by = record.refused_by;
                takeover.may_open_alone = record.refused_by.is_none();
                TenantState::Attaching(takeover)
            }
            Life::Deleted => TenantState::Deleted(Tombstone {
                retired: record.retired,
                // The attachment that was sweeping has ended with its leader's term.
                next_purge_unix_ms: (record.purges > 0).then_some(0).or(record.next_purge_unix_ms),
            }),
            Life::Unknown => TenantState::Unknown { obstacle: None },
        };
        Tenant {
            state,
            token_rule: record.token_rule,
            server: record.server,
            generation: record.generation,
            ended: None,
            former: record.former,
            receipts: Receipts { latest: record.receipt, untested: record.untested_receipts },
            // An earlier leader may just have failed it over.
            resend: Resend::Due,
            finished_job: None,
            failed_hand_over: None,
            last_failure: None,
            pin: record.pin,
        }
    }

    pub(crate) fn record(&self, cluster: ClusterId) -> TenantRecord {
        let life = match (self.incarnation(), self.takeover()) {
            (Some(incarnation), Some(_)) => Life::Attaching(incarnation),
            (Some(incarnation), None) => Life::Attached(incarnation),
            (None, _) if self.tombstone().is_some() => Life::Deleted,
            (None, _) => Life::Unknown,
        };
        let tombstone = self.tombstone().cloned().unwrap_or_default();
        TenantRecord {
            cluster: Some(cluster),
            life,
            token_rule: self.incarnation().and(self.token_rule),
            server: self.server,
            generation: self.generation,
            pin: self.pin,
            former: self.former.clone(),
            refused_by: self.refused_by(),
            receipt: self.receipts.latest,
            untested_receipts: self.receipts.untested.clone(),
            retired: tombstone.retired,
            purges: match self.state {
                TenantState::Purging { sweeps_left, .. } => sweeps_left,
                _ => 0,
            },
            next_purge_unix_ms: tombstone.next_purge_unix_ms,
            ..TenantRecord::default()
        }
    }

    pub(crate) fn state(&self) -> &TenantState {
        &self.state
    }

    pub(crate) fn server(&self) -> ServerId {
        self.server
    }

    pub(crate) fn generation(&self) -> Generation {
        self.generation
    }

    /// The newest attachment, which may only have been ordered.
    pub(crate) fn newest(&self) -> Owner {
        Owner { server: self.server, generation: self.generation }
    }

    /// The server that the name counts against, and whose failure would move it.
    pub(crate) fn placed_on(&self) -> Option<ServerId> {
        let is_idle =
            matches!(self.state, TenantState::Unknown { .. }) || self.tombstone().is_some();
        (!is_idle).then_some(self.server)
    }

    /// The tenant that a route to the name leads to, if it has a route.
    pub(crate) fn incarnation(&self) -> Option<Incarnation> {
        match (&self.state, self.takeover().map(|it| &it.goal)) {
            (TenantState::Unchecked { incarnation }, _)
            | (TenantState::Serving { incarnation }, _)
            | (TenantState::HandingOver { incarnation, .. }, _)
            | (TenantState::Stopping { incarnation, .. }, _)
            | (_, Some(Goal::Serve { incarnation, .. })) => Some(*incarnation),
            _ => None,
        }
    }

    /// Whether its route rests on nothing but a record or a server's word (rule 12).
    pub(crate) fn is_unconfirmed(&self) -> bool {
        let goal = self.takeover().map(|it| &it.goal);
        matches!(self.state, TenantState::Unchecked { .. })
            || matches!(goal, Some(Goal::Serve { is_checked: false, .. }))
    }

    /// The attachment whose lease the leader renews (S2).
    pub(crate) fn lease_holder(&self) -> Option<Owner> {
        match self.state {
            TenantState::Serving { .. }
            | TenantState::HandingOver { .. }
            | TenantState::Stopping { .. } => Some(self.newest()),
            _ => self.takeover()?.renewed_predecessor(),
        }
    }

    /// The attachment that answers clients now, as far as the leader knows.
    pub(crate) fn serving_owner(&self) -> Option<Owner> {
        match self.state {
            TenantState::Unchecked { .. } => Some(self.newest()),
            TenantState::Fencing { .. } => None,
            _ => self.lease_holder(),
        }
    }

    /// The server to which its owner has been ordered to hand it over, until that is settled.
    pub(crate) fn successor(&self) -> Option<ServerId> {
        let TenantState::HandingOver { order, .. } = &self.state else { return None };
        Some(order.to)
    }

    /// The server on which it ends up, unless something fails.
    pub(crate) fn destination(&self) -> ServerId {
        self.successor().unwrap_or(self.server)
    }

    /// If this owner is handing over, a time by which its successor had not attached.
    pub(crate) fn handing_over_since(&self, owner: Owner) -> Option<Instant> {
        match &self.state {
            TenantState::HandingOver { order, .. } => {
                (owner == self.newest()).then_some(order.since)
            }
            _ => self.takeover()?.predecessor.filter(|it| it.owner == owner)?.handing_over_since,
        }
    }

    /// Why the hand-over with this id has failed, if it has.
    pub(crate) fn hand_over_failure(&self, id: u64) -> Option<&Error> {
        self.failed_hand_over.as_deref().filter(|it| it.0 == id).map(|it| &it.1)
    }

    /// Whether the newest attachment may be serving, although the leader has not opened it.
    pub(crate) fn may_open_alone(&self) -> bool {
        self.takeover().is_some_and(|it| it.may_open_alone)
    }

    /// The attachment to which the owner hands over, and the only session that can open it unasked, for as
    /// long as the leader waits for its attach.
    pub(crate) fn awaited_successor(&self) -> Option<(Owner, Session)> {
        match &self.state {
            TenantState::HandingOver { order, .. } => {
                let generation = order.successor.as_ref()?.generation;
                Some((Owner { server: order.to, generation }, order.expected_in))
            }
            TenantState::Attaching(it) if it.may_open_alone => {
                Some((self.newest(), it.expected_in?))
            }
            _ => None,
        }
    }

    /// The id of the hand-over that its owner has been ordered to make, until that is settled.
    pub(crate) fn hand_over_id(&self) -> Option<u64> {
        let TenantState::HandingOver { order, .. } = &self.state else { return None };
        Some(order.id)
    }

    /// The generation of its next attach.
    pub(crate) fn next_generation(&self, floor: Generation) -> Generation {
        let proven = self.receipts.all().iter().map(|it| it.generation).max();
        let highest = self.generation.max(proven.unwrap_or_default()).max(floor);
        Generation(highest.0.saturating_add(1))
    }

    /// The owner that is being replaced, and is to be asked to end.
    pub(crate) fn predecessor(&self) -> Option<Owner> {
        Some(self.takeover()?.predecessor?.owner)
    }

    /// Whether an attach has been ordered and has not opened.
    pub(crate) fn is_between_owners(&self) -> bool {
        self.takeover().is_some()
    }

    /// Whether a planned move may take it. A change that has begun is left to finish.
    pub(crate) fn is_movable(&self) -> bool {
        self.is_between_owners() || self.is_at_rest() || self.successor().is_some()
    }

    /// Whether it has an owner, and is not being moved or changed.
    pub(crate) fn is_at_rest(&self) -> bool {
        matches!(self.state, TenantState::Unchecked { .. } | TenantState::Serving { .. })
    }

    /// Whether a change may begin: its state is known, and nothing else is under way.
    pub(crate) fn is_ready_for_job(&self) -> bool {
        matches!(self.state, TenantState::Serving { .. })
            || self.tombstone().is_some()
            || self.obstacle().is_some() && self.job().is_none()
    }

    pub(crate) fn job(&self) -> Option<&Job> {
        match (&self.state, self.takeover().map(|it| &it.goal)) {
            (TenantState::Stopping { job, .. }, _) => Some(job),
            (TenantState::Committing { job, .. }, _) => job.as_deref(),
            (_, Some(Goal::Change(job))) => Some(job),
            _ => None,
        }
    }

    /// Whether its attach for a branch or a reset is confirmed, and the parent has yet to lend (rule B2).
    ///
    /// A branch's name that turns out to have a tenant gets no loan. That tenant goes on with the attach index
    /// as its head, so it would look pending and stop the parent's sweeps until its next commit.
    pub(crate) fn awaits_loan(&self) -> bool {
        let TenantState::Fencing { takeover, head, .. } = &self.state else { return false };
        let borrows = |job: &Job| match head.incarnation {
            None => matches!(job.request, Request::Branch { .. }),
            Some(_) => matches!(job.request, Request::Reset { .. }),
        };
        takeover.loan.is_none() && self.job().is_some_and(borrows)
    }

    pub(crate) fn finished_job(&self) -> Option<&FinishedJob> {
        self.finished_job.as_deref()
    }

    pub(crate) fn tombstone(&self) -> Option<&Tombstone> {
        match &self.state {
            TenantState::Purging { tombstone, .. } | TenantState::Deleted(tombstone) => {
                Some(tombstone)
            }
            _ => None,
        }
    }

    /// What stopped the last attach or read of the name.
    pub(crate) fn obstacle(&self) -> Option<&Obstacle> {
        match &self.state {
            TenantState::Unknown { obstacle } => obstacle.as_ref(),
            _ => self.takeover()?.obstacle.as_ref(),
        }
    }

    /// Whether no server can attach it until an operator steps in.
    pub(crate) fn is_unattachable(&self) -> bool {
        matches!(self.obstacle(), Some(Obstacle::Corrupt { .. } | Obstacle::Format { .. }))
    }

    /// The server that last had no room for it, while it is still waiting for room.
    pub(crate) fn refused_by(&self) -> Option<ServerId> {
        self.takeover()?.refused_by
    }

    pub(crate) fn last_failure(&self) -> Option<&Error> {
        self.last_failure.as_ref()
    }

    pub(crate) fn former_servers(&self) -> impl Iterator<Item = ServerId> {
        self.former.iter().map(|&(server, _)| server)
    }

    /// When it next needs an [`Event::Tick`], if nothing else happens.
    pub(crate) fn alarm_unix_ms(&self) -> Option<u64> {
        match &self.state {
            TenantState::Purging { rests_until_unix_ms, .. } => *rests_until_unix_ms,
            TenantState::Deleted(tombstone) => tombstone.next_purge_unix_ms,
            _ => None,
        }
    }

    /// Whether it needs calls to servers or a revocation.
    pub(crate) fn is_unfinished(&self) -> bool {
        let is_settled = match self.state {
            TenantState::Unchecked { .. } => true,
            TenantState::Serving { .. }
            | TenantState::Deleted(_)
            | TenantState::Purging { rests_until_unix_ms: Some(_), .. } => {
                self.receipts.untested.is_empty()
            }
            _ => false,
        };
        !is_settled || !self.former.is_empty()
    }

    /// Takes in a receipt of the attachment whose receipt it already has, which needs no
    /// [`Event`]. Says by how many commits it is later, or `None` if it is of any other attachment.
    pub(crate) fn advance_receipt(&mut self, receipt: Receipt) -> Option<u64> {
        self.receipts.advance(receipt)
    }

    fn takeover(&self) -> Option<&Takeover> {
        match &self.state {
            TenantState::Attaching(takeover) | TenantState::Fencing { takeover, .. } => {
                Some(takeover)
            }
            _ => None,
        }
    }
}

/// The error that a user is given for an obstacle.
pub(crate) fn obstacle_error(obstacle: &Obstacle) -> Error {
    match obstacle {
        Obstacle::NoRoom { why, .. } | Obstacle::Format { why } => Error::unavailable(why),
        Obstacle::Corrupt { why, .. } => Error::corrupt(why),
    }
}
