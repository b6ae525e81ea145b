//! The transitions of a name's state. Nothing here does I/O, reads a clock or chooses a server.

use std::fmt::Display;
use std::mem;
use std::time::Duration;

use tidewell_protocol::control::{Change, EncodedRoot, Head, Obstacle, Outcome};
use tidewell_types::{Error, Generation, Incarnation, Receipt, ServerId, TenantName, TokenRule};
use tokio::time::Instant;

use super::TenantState::{
    Attaching, Committing, Deleted, Fencing, HandingOver, Purging, Serving, Stopping, Unchecked,
    Unknown,
};
use super::{
    Action, Call, FinishedJob, Goal, HandOver, Job, Owner, Predecessor, Request, Resend,
    Retirement, Takeover, Tenant, Tombstone, obstacle_error,
};
use crate::config::Timing;

/// One sweep follows the tombstone. Another, much later, finds the writes that were still under way.
const SWEEPS: u8 = 2;
const HOUR_MS: u64 = 3_600_000;
/// A tombstone that has borrowers is purged this often (B6).
const BORROWED_PURGE_PERIOD_MS: u64 = 7 * 24 * HOUR_MS;
/// Writers look for a new owner every second. They get this long to resend what the old one has lost.
const RESEND_TIME: Duration = Duration::from_secs(3);

/// Something that has happened to a name.
#[derive(Clone, Debug)]
pub(crate) enum Event<'a> {
    /// A user has asked for a change, and the name is ready for it.
    Requested(Job),
    /// The job is to be dropped with this error, because its attach is blocked.
    CalledOff(Error),
    /// Its owner, which is serving, is to hand it over.
    HandOverBegun(HandOver),
    /// This owner's successor had not attached by this time.
    Prolonged(Owner, Instant),
    /// It is to be attached to this server. Its owner is asked to end if that `is_planned`.
    Moved { to: ServerId, is_planned: bool },
    /// It is to be attached to this server with no flush. An owner that `is_in_touch` is asked to end.
    FailedOver { to: ServerId, is_in_touch: bool },
    /// Its owner is about to be replaced by a move that does without a flush.
    FlushWaived,
    /// This attachment has made its last flush as ordered, and has ended.
    Stopped(Owner),
    /// A server that registers says that it has this attachment.
    Held { owner: Owner, incarnation: Incarnation, token_rule: TokenRule },
    /// A server has checked this attachment (S2).
    Checked(Owner),
    /// A server no longer has this attachment.
    Ended { owner: Owner, had_opened: bool },
    /// A server has reported a receipt.
    Receipt(Receipt),
    /// A server has answered a call, which carried these receipts.
    Answered { call: &'a Call, tested: &'a [Receipt], outcome: &'a Outcome },
    /// The parent of a branch has listed this generation as a borrower, or has failed to.
    Lent { generation: Generation, loan: Result<Receipt, Error> },
    /// A call has settled nothing.
    Failed(Error),
    /// A read on behalf of a user has found this head, or failed for an obstacle.
    Read(Result<&'a Head, &'a Obstacle>),
    /// The scan has found garbage under its tombstone.
    GarbageFound,
    /// The leader has begun to rely on a revocation of every lower generation.
    Revoked,
    /// A revocation has become effective, or the name's alarm has rung.
    Tick,
    /// An operator has removed this server.
    ServerRemoved(ServerId),
}

/// What a transition may depend on, apart from the name's own state.
pub(crate) struct Context<'a> {
    pub(crate) name: &'a TenantName,
    pub(crate) timing: &'a Timing,
    pub(crate) now: Instant,
    pub(crate) unix_ms: u64,
    /// The highest generation of the name that an effective revocation covers (S5).
    pub(crate) revoked: Option<Generation>,
    /// A former cluster may have used the generations up to this one (rule 17).
    pub(crate) generation_floor: Generation,
    /// Gives the server for a name that has none.
    pub(crate) first_server: &'a dyn Fn() -> Option<ServerId>,
}

impl Tenant {
    /// Takes in one event.
    pub(crate) fn step(&mut self, event: Event<'_>, context: &Context<'_>) {
        let was_serving = matches!(self.state, Serving { .. });
        match event {
            Event::Requested(job) => self.begin(job, context),
            Event::CalledOff(why) => self.forget_state(why),
            Event::HandOverBegun(order) => {
                if let Serving { incarnation } = self.state {
                    let (order, former_pin) = (Box::new(order), self.pin);
                    self.state = HandingOver { incarnation, order, former_pin };
                }
            }
            Event::Prolonged(owner, at) if self.handing_over_since(owner).is_some() => {
                match &mut self.state {
                    HandingOver { order, .. } => order.since = order.since.max(at),
                    Attaching(it) => {
                        it.predecessor.iter_mut().for_each(|it| it.handing_over_since = Some(at))
                    }
                    _ => {}
                }
            }
            Event::Prolonged(..) => {}
            Event::Moved { to, is_planned } => {
                // Only a forced move goes past a successor.
                if is_planned && self.successor() != Some(to) {
                    self.give_up_on_owner(context);
                }
                self.attach_again(to, is_planned, context);
            }
            Event::FailedOver { to, is_in_touch } => {
                self.note_unflushed_end();
                self.attach_again(to, is_in_touch, context);
            }
            Event::FlushWaived => self.note_unflushed_end(),
            Event::Stopped(owner) => self.stopped(owner, context),
            Event::Held { owner, incarnation, token_rule } => {
                self.held(owner, incarnation, token_rule, context)
            }
            Event::Checked(owner) => {
                if let Unchecked { incarnation } = self.state
                    && owner == self.newest()
                {
                    self.state = Serving { incarnation };
                }
            }
            Event::Ended { owner, had_opened } => {
                self.note_end(owner, had_opened.then_some(owner.generation), context);
            }
            Event::Receipt(receipt) => self.receipts.add(receipt),
            Event::Answered { call, tested, outcome } => {
                self.answered(call, tested, outcome, context);
            }
            Event::Lent { generation, loan }
                if generation == self.generation && self.awaits_loan() =>
            {
                match (loan, &mut self.state) {
                    (Ok(loan), Fencing { takeover, .. }) => takeover.loan = Some(loan),
                    (Ok(_), _) => {}
                    (Err(why), _) => self.refuse_job(why, context),
                }
            }
            Event::Lent { .. } => {}
            Event::Failed(why) => {
                self.set_obstacle(None);
                self.last_failure = Some(why);
            }
            Event::Read(found) => self.doubt_tombstone(found, context),
            Event::GarbageFound => {
                if let Deleted(tombstone) = &mut self.state {
                    tombstone.next_purge_unix_ms = Some(0);
                }
            }
            Event::Revoked => self.drop_predecessor(|_| true),
            Event::Tick => self.ring_alarm(context),
            Event::ServerRemoved(server) => {
                self.pin.take_if(|pin| *pin == server);
                self.former.retain(|&(former, _)| former != server);
                self.drop_predecessor(|it| it.server == server);
            }
        }
        self.open_if_fenced(context);
        match (self.resend, &self.state) {
            (Resend::Due, Serving { .. }) if !was_serving => {
                self.resend = Resend::Until(context.now + RESEND_TIME)
            }
            (_, Committing { .. }) => self.resend = Resend::None,
            _ => {}
        }
    }

    fn begin(&mut self, job: Job, context: &Context<'_>) {
        let is_forced = job.forced_etag().is_some();
        if let Serving { incarnation } = self.state
            && !is_forced
        {
            self.state = Stopping { incarnation, job: Box::new(job) };
            return;
        }
        if is_forced {
            // This is above any generation that the bucket has lost (rule 15).
            self.generation = self.generation.max(Generation(context.unix_ms));
        }
        let expects_no_owner = self.placed_on().is_none() && !is_forced;
        self.attach_anywhere(Goal::Change(job), expects_no_owner, context);
    }

    fn attach_anywhere(&mut self, goal: Goal, expects_no_owner: bool, context: &Context<'_>) {
        let server = self.placed_on().or_else(context.first_server).unwrap_or(self.server);
        let mut takeover = Takeover::new(goal);
        takeover.expects_no_owner = expects_no_owner;
        self.attach(server, takeover, context);
    }

    /// Orders an attach in a new generation.
    fn attach(&mut self, server: ServerId, takeover: Box<Takeover>, context: &Context<'_>) {
        if server != self.server {
            self.dismiss_owner();
        }
        self.generation = self.next_generation(context.generation_floor);
        self.server = server;
        self.state = Attaching(takeover);
        self.last_failure = None;
    }

    /// Replaces the newest attachment with one on `to` that has the same goal.
    fn attach_again(&mut self, to: ServerId, is_planned: bool, context: &Context<'_>) {
        if !is_planned {
            self.note_unflushed_end();
        }
        if self.give_up_on_owner(context) {
            return self.drop_predecessor(|_| !is_planned);
        }
        if let Stopping { incarnation, ref job } = self.state
            && !job.request.is_forced()
        {
            self.finish_job(Err(unflushed(context.name)));
            self.state = Serving { incarnation };
        }
        let is_forced = self.job().and_then(Job::forced_etag).is_some();
        let mut takeover = match &self.state {
            &Unchecked { incarnation } | &Serving { incarnation } => {
                let is_checked = !self.is_unconfirmed();
                let mut takeover = Takeover::new(Goal::Serve { incarnation, is_checked });
                takeover.predecessor = Some(Predecessor {
                    owner: self.newest(),
                    is_checked,
                    handing_over_since: None,
                });
                takeover
            }
            Attaching(takeover) | Fencing { takeover, .. } if !is_forced => {
                let expects_no_owner =
                    takeover.expects_no_owner && matches!(self.state, Attaching(_));
                let earlier = Takeover::clone(takeover);
                Box::new(Takeover {
                    expects_no_owner,
                    obstacle: None,
                    has_ended: false,
                    loan: None,
                    may_open_alone: false,
                    last_root: None,
                    ..earlier
                })
            }
            Stopping { job, .. } => Takeover::new(Goal::Change(Job::clone(job))),
            // The next attach either finds the change or takes its number (rule 11). A forced
            // attach cannot be repeated, since it may have replaced the head that it named.
            Attaching(_) | Fencing { .. } | Committing { .. } => {
                self.finish_job(Err(interrupted(context.name)));
                Takeover::new(Goal::Settle)
            }
            Purging { .. } => {
                Box::new(Takeover { expects_no_owner: true, ..*Takeover::new(Goal::Settle) })
            }
            Unknown { .. } | HandingOver { .. } | Deleted(_) => return,
        };
        // An owner that was already handing over goes on, whatever has happened to its successor.
        let has_failed = |it: &Predecessor| !is_planned && it.owner == self.newest();
        takeover.predecessor.take_if(|it| it.owner.server == to || has_failed(it));
        self.attach(to, takeover, context);
    }

    /// Orders the attach of the successor, if the owner has been ordered to hand over. That server may
    /// attach by itself, so its generation is given to no other.
    fn attach_successor(&mut self, last_root: Option<EncodedRoot>, context: &Context<'_>) {
        let HandingOver { incarnation, ref order, .. } = self.state else { return };
        let (owner, handing_over_since) = (self.newest(), Some(order.since));
        let takeover = Takeover {
            predecessor: Some(Predecessor { owner, is_checked: true, handing_over_since }),
            may_open_alone: order.successor.is_some(),
            expected_in: Some(order.expected_in),
            last_root,
            ..*Takeover::new(Goal::Serve { incarnation, is_checked: true })
        };
        self.attach(order.to, Box::new(takeover), context);
    }

    /// The same for an owner that has not confirmed its last commit. False if none is handing over.
    fn give_up_on_owner(&mut self, context: &Context<'_>) -> bool {
        let HandingOver { order, .. } = &self.state else { return false };
        let (server, name) = (self.server, context.name);
        let why = format!("server {server} failed or was passed over while it handed {name} over");
        self.failed_hand_over = Some(Box::new((order.id, Error::unavailable(why))));
        self.resend = Resend::Due;
        self.attach_successor(None, context);
        true
    }

    fn hand_over_answered(&mut self, id: u64, outcome: &Outcome, context: &Context<'_>) {
        let HandingOver { incarnation, ref order, former_pin } = self.state else { return };
        match outcome {
            Outcome::HandedOver { receipt, root } => {
                self.receipts.add(*receipt);
                self.attach_successor(root.clone(), context);
            }
            Outcome::Refused { message, .. } if id == order.id => {
                let why = unflushed_move(self.server, context.name, message);
                self.failed_hand_over = Some(Box::new((id, why)));
                (self.state, self.pin) = (Serving { incarnation }, former_pin);
            }
            _ => {}
        }
    }

    /// Notes that the owner, if there is one, may take acknowledged log with it.
    fn note_unflushed_end(&mut self) {
        if matches!(self.state, Unchecked { .. } | Serving { .. } | Stopping { .. })
            || self.may_open_alone()
        {
            self.resend = Resend::Due;
        }
    }

    /// Unless it is forced, a job gets past `Stopping` only here.
    fn stopped(&mut self, owner: Owner, context: &Context<'_>) {
        if owner == self.newest() {
            self.attach_successor(None, context);
        }
        if let Stopping { job, .. } = &self.state
            && owner == self.newest()
        {
            self.attach(self.server, Takeover::new(Goal::Change(Job::clone(job))), context);
        }
    }

    /// Notes that the newest attachment, if there is one, must be told to let go.
    fn dismiss_owner(&mut self) {
        if !matches!(self.state, Unknown { .. } | Deleted(_)) {
            self.add_former(self.newest());
        }
    }

    fn add_former(&mut self, Owner { server, generation }: Owner) {
        match self.former.iter_mut().find(|(former, _)| *former == server) {
            Some((_, known)) => *known = generation.max(*known),
            None => self.former.push((server, generation)),
        }
    }

    /// Drops the job, and has the head read.
    fn forget_state(&mut self, why: Error) {
        self.finish_job(Err(why));
        self.dismiss_owner();
        self.state = Unknown { obstacle: None };
    }

    fn finish_job(&mut self, result: Result<Option<Retirement>, Error>) {
        if let Some(job) = self.job().cloned() {
            self.finished_job = Some(Box::new(FinishedJob { job, result }));
        }
    }

    /// Takes a server's word for a tenant, unless the leader knows of a later attachment.
    ///
    /// A generation on record may never have reached the bucket, and a leader with older records
    /// may since have given it to another server or tenant. The server's has opened, so it counts.
    fn held(
        &mut self,
        owner: Owner,
        incarnation: Incarnation,
        token_rule: TokenRule,
        context: &Context<'_>,
    ) {
        let is_hearsay = self.is_unconfirmed() || matches!(self.state, Unknown { .. });
        if owner.generation > self.generation || owner.generation == self.generation && is_hearsay {
            self.forget_state(interrupted(context.name));
            self.former.retain(|&(former, _)| former != owner.server);
            self.server = owner.server;
            self.generation = owner.generation;
            self.token_rule = Some(token_rule);
            self.state = Unchecked { incarnation };
        } else if self.placed_on() != Some(owner.server) {
            self.add_former(owner);
        }
    }

    /// Notes that a server has no attachment up to `owner`'s generation.
    fn note_end(&mut self, owner: Owner, opened: Option<Generation>, context: &Context<'_>) {
        let has_ended = |it: Owner| it.server == owner.server && it.generation <= owner.generation;
        self.ended = self.ended.max(opened);
        self.drop_predecessor(has_ended);
        if !has_ended(self.newest()) {
            return;
        }
        if let Attaching(takeover) = &mut self.state {
            takeover.has_ended = true;
        } else {
            self.generation = owner.generation;
            self.attach_again(self.server, false, context);
        }
    }

    fn drop_predecessor(&mut self, is_meant: impl Fn(Owner) -> bool) {
        if let Attaching(takeover) | Fencing { takeover, .. } = &mut self.state {
            takeover.predecessor.take_if(|it| is_meant(it.owner));
        }
    }

    fn set_obstacle(&mut self, found: Option<Obstacle>) {
        match &mut self.state {
            Unknown { obstacle } => *obstacle = found,
            Attaching(takeover) => {
                if matches!(found, Some(Obstacle::NoRoom { is_stopping: false, .. })) {
                    takeover.refused_by = Some(self.server);
                }
                // Only the first try of an attach can open by itself.
                takeover.may_open_alone &= found.is_none();
                takeover.obstacle = found;
            }
            _ => {}
        }
    }

    fn answered(
        &mut self,
        call: &Call,
        tested: &[Receipt],
        outcome: &Outcome,
        context: &Context<'_>,
    ) {
        let asked = Owner { server: call.run.server, generation: call.generation };
        let is_attached = matches!(self.state, Attaching(_) | Fencing { .. } | Serving { .. });
        self.last_failure = None;
        match (&call.action, outcome) {
            (action, &Outcome::Ended { opened }) => {
                if *action == Action::Detach {
                    self.former.retain(|&former| former != (asked.server, asked.generation));
                }
                if matches!(action, Action::Stop { .. }) {
                    self.stopped(asked, context);
                }
                self.note_end(asked, opened, context);
            }
            _ if call.generation != self.generation => {}
            (Action::Inspect, _) if self.placed_on().is_none() => {
                self.inspected(tested, outcome, context);
            }
            _ if asked != self.newest() => {}
            (Action::Attach { .. }, _) if is_attached => {
                self.attach_answered(tested, outcome, context);
            }
            (&Action::HandOver { id, .. }, _) => self.hand_over_answered(id, outcome, context),
            (Action::Stop { .. }, Outcome::Refused { code, message }) => {
                self.stop_refused(Error { code: *code, message: message.clone() }, context);
            }
            (Action::Commit { .. }, Outcome::Committed(head)) => self.committed(head, context),
            (Action::Commit { .. }, Outcome::Refused { code, message })
                if matches!(self.state, Committing { job: Some(_), .. }) =>
            {
                self.refuse_job(Error { code: *code, message: message.clone() }, context);
            }
            (Action::Purge, &Outcome::Purged { is_complete }) => self.swept(is_complete, context),
            _ => {}
        }
    }

    fn inspected(&mut self, tested: &[Receipt], outcome: &Outcome, context: &Context<'_>) {
        match outcome {
            Outcome::Blocked(obstacle) => {
                self.dismiss_owner();
                self.state = Unknown { obstacle: Some(obstacle.clone()) };
            }
            Outcome::Read(None) => self.state = Deleted(Tombstone::default()),
            Outcome::Read(Some(head)) => {
                let is_known = self.tombstone().is_some() && !self.is_news(head);
                self.receipts.pass(head.receipt, tested);
                if is_known {
                    return;
                }
                self.forget_state(interrupted(context.name));
                self.generation = self.generation.max(head.receipt.generation);
                self.token_rule = Some(head.token_rule);
                if head.is_released && head.incarnation.is_none() {
                    // Nothing shows that this tombstone has been purged (B6).
                    let retired = head.retired.clone();
                    self.state = Deleted(Tombstone { retired, next_purge_unix_ms: Some(0) });
                    self.pin = None;
                } else if (context.first_server)().is_some() {
                    let serve = |incarnation| Goal::Serve { incarnation, is_checked: false };
                    let goal = head.incarnation.map_or(Goal::Settle, serve);
                    self.attach_anywhere(goal, head.is_released, context);
                }
            }
            _ => {}
        }
    }

    /// A user's read may be older than the leader's knowledge, so it only has the head read again.
    fn doubt_tombstone(&mut self, found: Result<&Head, &Obstacle>, context: &Context<'_>) {
        if self.tombstone().is_some() && found.ok().is_none_or(|head| self.is_news(head)) {
            self.forget_state(interrupted(context.name));
        }
        if let (Unknown { obstacle }, Err(found)) = (&mut self.state, found) {
            *obstacle = Some(found.clone());
        }
    }

    fn is_news(&self, head: &Head) -> bool {
        let order = |receipt: Receipt| (receipt.generation, receipt.number);
        self.receipts.latest.is_none_or(|latest| order(head.receipt) > order(latest))
    }

    fn attach_answered(&mut self, tested: &[Receipt], outcome: &Outcome, context: &Context<'_>) {
        let expects_no_owner = matches!(&self.state, Attaching(it) if it.expects_no_owner);
        match outcome {
            Outcome::Attached { head, replaced_released } => {
                // A forced attach has tested nothing, and only its commit voids the receipts.
                let is_forced = self.job().and_then(Job::forced_etag).is_some();
                self.receipts.pass(head.receipt, if is_forced { &[] } else { tested });
                self.attached(head, *replaced_released, context);
            }
            // The name may have an owner that has yet to register, which must not be displaced.
            Outcome::Superseded { .. } if expects_no_owner => {
                self.finish_job(Err(interrupted(context.name)));
                self.state = Unknown { obstacle: None };
                self.pin = None;
            }
            // The record is old, and the same holds.
            Outcome::Superseded { .. } if self.is_unconfirmed() => {
                self.state = Unknown { obstacle: None };
            }
            &Outcome::Superseded { stored } => {
                self.generation = self.generation.max(stored);
                self.attach_again(self.server, false, context);
            }
            Outcome::Contended => {
                if let Attaching(takeover) = &mut self.state {
                    takeover.predecessor = None;
                    takeover.expects_no_owner = false;
                    takeover.obstacle = None;
                    takeover.refused_by = None;
                }
            }
            Outcome::Blocked(_) if !matches!(self.state, Attaching(_)) => {
                self.attach_again(self.server, false, context);
            }
            Outcome::Blocked(obstacle) => {
                if self.job().is_some() && !matches!(obstacle, Obstacle::NoRoom { .. }) {
                    self.forget_state(obstacle_error(obstacle));
                }
                self.set_obstacle(Some(obstacle.clone()));
            }
            Outcome::Refused { code, message } if self.job().is_some() => {
                self.refuse_job(Error { code: *code, message: message.clone() }, context);
            }
            _ => {}
        }
    }

    fn attached(&mut self, head: &Head, replaced_released: bool, context: &Context<'_>) {
        let Attaching(takeover) = &self.state else { return };
        let mut takeover = takeover.clone();
        takeover.expects_no_owner = replaced_released;
        takeover.obstacle = None;
        takeover.refused_by = None;
        takeover.last_root = None;
        if !matches!(takeover.goal, Goal::Change(_)) {
            let serve = |incarnation| Goal::Serve { incarnation, is_checked: true };
            takeover.goal = head.incarnation.map_or(Goal::Settle, serve);
        }
        let has_ended = takeover.has_ended;
        self.token_rule = Some(head.token_rule);
        self.state = Fencing { takeover, head: Box::new(head.clone()), since: context.now };
        if has_ended {
            self.attach_again(self.server, false, context);
        }
    }

    /// Gives the attachment its lease or its change, once no earlier owner can answer (S6).
    fn open_if_fenced(&mut self, context: &Context<'_>) {
        let Fencing { takeover, head, .. } = &self.state else { return };
        let previous = Some(self.previous());
        let is_fenced =
            takeover.expects_no_owner || self.ended == previous || context.revoked >= previous;
        if !is_fenced || self.has_receipts_to_test() || self.awaits_loan() {
            return;
        }
        let (head, loan) = (head.clone(), takeover.loan);
        if let Some(job) = self.job().cloned() {
            let Context { name, timing, .. } = *context;
            let may_serve = job.is_creation() || matches!(job.request, Request::Undelete { .. });
            match job.request.plan(name, &job.expected, Some(&head), loan, timing.grace) {
                Ok(change) => {
                    self.state = Committing { change, head, job: Some(Box::new(job)) };
                    return;
                }
                Err(_) if job.is_creation() && head.incarnation.is_some() => {
                    self.finish_job(Ok(None))
                }
                Err(why) if head.incarnation.is_some() && !may_serve => {
                    return self.refuse_job(why, context);
                }
                Err(why) => self.finish_job(Err(why)),
            }
        }
        self.state = match head.incarnation {
            Some(incarnation) => Serving { incarnation },
            None => Committing { change: Change::Release, head, job: None },
        };
    }

    /// Ends a job whose attachment can serve nothing, and attaches the name as it is.
    fn refuse_job(&mut self, why: Error, context: &Context<'_>) {
        self.finish_job(Err(why));
        self.attach(self.server, Takeover::new(Goal::Settle), context);
    }

    fn stop_refused(&mut self, why: Error, context: &Context<'_>) {
        let Stopping { incarnation, ref job } = self.state else { return };
        if job.request.is_forced() {
            self.attach_again(self.server, false, context);
        } else {
            self.finish_job(Err(why));
            self.state = Serving { incarnation };
        }
    }

    fn committed(&mut self, after: &Head, context: &Context<'_>) {
        let Committing { head: before, .. } = &self.state else { return };
        let retirement = Retirement::between(before, after);
        if self.job().and_then(Job::forced_etag).is_some() {
            self.receipts.untested.retain(|it| it.generation > self.generation);
        }
        self.receipts.add(after.receipt);
        self.token_rule = Some(after.token_rule);
        self.finish_job(Ok(retirement));
        if let Some(incarnation) = after.incarnation {
            self.state = Serving { incarnation };
            return;
        }
        let now_ms = context.unix_ms;
        let expiries = after.retired.iter().map(|it| next_expiry_ms(it.expires_unix_ms, now_ms));
        let weekly = after.has_borrowers.then_some(now_ms + BORROWED_PURGE_PERIOD_MS);
        let next_purge_unix_ms = expiries.chain(weekly).min();
        let tombstone = Tombstone { retired: after.retired.clone(), next_purge_unix_ms };
        self.state = Purging { tombstone, sweeps_left: SWEEPS, rests_until_unix_ms: None };
        self.pin = None;
    }

    fn swept(&mut self, is_complete: bool, context: &Context<'_>) {
        let Purging { tombstone, sweeps_left, rests_until_unix_ms: rest @ None } = &mut self.state
        else {
            return;
        };
        if *sweeps_left > 1 || !is_complete {
            *sweeps_left = 1;
            *rest = Some(context.unix_ms + context.timing.second_purge.as_millis() as u64);
        } else {
            let tombstone = mem::take(tombstone);
            self.dismiss_owner();
            self.state = Deleted(tombstone);
        }
    }

    fn ring_alarm(&mut self, context: &Context<'_>) {
        let is_due = |time: Option<u64>| time.is_some_and(|at| at <= context.unix_ms);
        if !is_due(self.alarm_unix_ms()) {
            return;
        }
        // An expiry takes a new attachment. It must not wait for a purge that may never be complete.
        if let Purging { tombstone, rests_until_unix_ms, .. } = &mut self.state
            && !is_due(tombstone.next_purge_unix_ms)
        {
            *rests_until_unix_ms = None;
        } else if (context.first_server)().is_some() {
            self.attach_anywhere(Goal::Settle, true, context);
        }
    }
}

/// When to try to expire a retired index. One that is overdue has been carried over by a deletion,
/// or kept by the server's clock (R4). Each try leaves an attach index, so the pauses grow.
fn next_expiry_ms(expires_ms: u64, now_ms: u64) -> u64 {
    match now_ms.checked_sub(expires_ms) {
        None => expires_ms,
        Some(overdue_ms) => now_ms + overdue_ms.saturating_mul(4).clamp(5000, HOUR_MS),
    }
}

/// The error of a move whose owner could not save its log.
pub(crate) fn unflushed_move(server: ServerId, name: &TenantName, why: impl Display) -> Error {
    Error::unavailable(format!(
        "server {server} could not flush {name} ({why}); only force moves it without that"
    ))
}

fn unflushed(name: &TenantName) -> Error {
    Error::unavailable(format!(
        "the owner of {name} failed before it had flushed, so nothing was changed; repeat the request"
    ))
}

fn interrupted(name: &TenantName) -> Error {
    Error::unavailable(format!(
        "the change to {name} was interrupted, and may or may not have been made; repeat the request"
    ))
}
