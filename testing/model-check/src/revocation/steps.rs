//! Everything that can happen next to the leases of a name.

use super::RequestKind::{Extension, HalfRestart, Renewal, Restart, UnreadExtension};
use super::{
    Attachment, Flaw, HandOver, LEASE_TICKS, Leases, Phase, Request, RequestKind, Revocation,
    WAIT_TICKS, World,
};

/// The name of a step, for counterexamples and for the test that each path is reached.
#[expect(missing_docs, reason = "each name says what happens")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    TimePasses,
    RecordsLoseRevocation,
    RevocationLeavesStore,
    TermBegins,
    TermEnds,
    LeaderOrdersAttach,
    LeaderRevokes,
    LeaderWithdraws,
    StoreConfirmsRevocation,
    RecordsConfirmRevocation,
    RevocationTakesEffect,
    AttachLands,
    ListedAgain,
    ListedOverReleasedHead,
    ListedAfterReportedEnd,
    ListedAfterRevocation,
    RegistersWithLease,
    RegistersWithoutLease,
    ReadsRevocations,
    FindsNoRevocation,
    PassesFirstRead,
    PassesSecondRead,
    RestartsLease,
    ExtendsLease,
    IsRenewed,
    Opens,
    HandsOver,
    OpensAsSuccessor,
    ReportsEnd,
    CommitsRelease,
}

impl Step {
    pub(super) fn is_answer(self) -> bool {
        use Step::{ExtendsLease, IsRenewed, Opens, PassesSecondRead, RestartsLease};
        matches!(self, PassesSecondRead | RestartsLease | ExtendsLease | IsRenewed | Opens)
    }
}

pub(super) struct Steps<'a> {
    pub model: Leases,
    pub world: &'a World,
    pub next: &'a mut Vec<(Step, World)>,
}

impl Steps<'_> {
    pub fn add_all(&mut self) {
        self.pass_time();
        self.of_the_revocation();
        self.of_the_leader();
        for (at, &attachment) in self.world.attachments.iter().enumerate() {
            self.of_attachment(at, attachment);
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.model.flaw == Some(flaw)
    }

    fn add(&mut self, step: Step, change: impl FnOnce(&mut World)) {
        let mut world = self.world.clone();
        change(&mut world);
        world.normalize(self.model.flaw);
        self.next.push((step, world));
    }

    fn set_revocation(&mut self, step: Step, revocation: Revocation) {
        self.add(step, |world| world.revocation = Some(revocation));
    }

    fn set_attachment(&mut self, step: Step, at: usize, attachment: Attachment) {
        self.add(step, |world| world.attachments[at] = attachment);
    }

    fn send(&mut self, step: Step, at: usize, kind: RequestKind) {
        self.add(step, |world| {
            let sender = &mut world.attachments[at];
            let is_of_this_session = sender.is_registered;
            sender.request = Some(Request { kind, lease_ticks: LEASE_TICKS, is_of_this_session });
            if kind == Renewal && sender.phase != Phase::Open {
                world.highest_opened_in_term = world.highest_opened_in_term.max(sender.generation);
            }
        });
    }

    /// The revocation of a generation, or one that is nowhere.
    fn revocation_of(&self, generation: u8) -> Revocation {
        self.world.revocation.filter(|it| generation <= it.highest_covered).unwrap_or_default()
    }

    fn pass_time(&mut self) {
        let is_waiting = self.world.revocation.is_some_and(|it| {
            it.wait_ticks < WAIT_TICKS
                || (it.is_in_store || self.has(Flaw::WaitsWithoutTheStore))
                    && (it.is_in_records || self.has(Flaw::WaitsWithoutTheRecords))
        });
        let count_down = |ticks: &mut u8| *ticks = ticks.saturating_sub(1);
        self.add(Step::TimePasses, |world| {
            for attachment in &mut world.attachments {
                count_down(&mut attachment.lease_ticks);
                attachment.request.iter_mut().for_each(|it| count_down(&mut it.lease_ticks));
            }
            if let Some(hand_over) = &mut world.hand_over {
                count_down(&mut hand_over.lease_ticks);
                hand_over.wait_ticks.iter_mut().for_each(count_down);
            }
            if let Some(revocation) = world.revocation.as_mut().filter(|_| is_waiting) {
                count_down(&mut revocation.wait_ticks);
            }
        });
    }

    fn of_the_revocation(&mut self) {
        let Some(old) = self.world.revocation else { return };
        if old.is_in_records {
            let lost = Revocation { is_in_records: false, ..old };
            self.set_revocation(Step::RecordsLoseRevocation, lost);
        }
        if old.is_in_store && (!old.is_relied_on || self.has(Flaw::RemovedWhileReliedOn)) {
            let removed = Revocation { is_in_store: false, ..old };
            self.set_revocation(Step::RevocationLeavesStore, removed);
        }
        if !old.is_relied_on {
            return;
        }
        self.set_revocation(Step::LeaderWithdraws, Revocation { is_relied_on: false, ..old });
        self.set_revocation(Step::StoreConfirmsRevocation, Revocation { is_in_store: true, ..old });
        if !old.has_been_saved {
            let saved = Revocation { is_in_records: true, has_been_saved: true, ..old };
            self.set_revocation(Step::RecordsConfirmRevocation, saved);
        }
        let has_waited = old.wait_ticks <= u8::from(self.has(Flaw::NoMargin));
        let is_found = old.is_in_records || self.has(Flaw::RecordsNotReadAgain);
        if has_waited && is_found || self.has(Flaw::NoWait) {
            let effective = Revocation { is_effective: true, ..old };
            self.set_revocation(Step::RevocationTakesEffect, effective);
        }
    }

    fn of_the_leader(&mut self) {
        let highest = self.model.attachments;
        let Some(record) = self.world.record else {
            for record in 0..=highest {
                self.add(Step::TermBegins, |world| world.record = Some(record));
            }
            return;
        };
        self.add(Step::TermEnds, end_term);
        if self.world.attachments.len() < highest.into() {
            for generation in record.max(1)..=highest {
                self.add(Step::LeaderOrdersAttach, |world| {
                    world.attachments.push(Attachment::ordered(generation));
                    world.record = Some(generation);
                });
            }
        }
        if self.world.revocation.is_none_or(|it| !it.is_relied_on) {
            let new = Revocation { wait_ticks: WAIT_TICKS, is_relied_on: true, ..<_>::default() };
            for highest_covered in 1..highest {
                self.set_revocation(Step::LeaderRevokes, Revocation { highest_covered, ..new });
            }
        }
    }

    fn of_attachment(&mut self, at: usize, attachment: Attachment) {
        let Attachment { generation, phase, request, .. } = attachment;
        if phase == Phase::Ordered {
            let keeps_release = self.has(Flaw::AttachKeepsRelease);
            self.add(Step::AttachLands, |world| {
                world.attachments[at].phase = Phase::Confirmed;
                let replaced = std::mem::replace(&mut world.head_generation, generation);
                let names_it =
                    |it: &&mut HandOver| [it.generation; 2] == [replaced, generation - 1];
                if let Some(hand_over) = world.hand_over.as_mut().filter(names_it) {
                    hand_over.wait_ticks = Some(WAIT_TICKS);
                }
                if world.is_head_released {
                    world.released_heir = generation;
                }
                world.is_head_released &= keeps_release;
            });
        }
        if phase == Phase::Ended || phase == Phase::Ordered && !self.has(Flaw::OpensUnconfirmed) {
            return;
        }
        if let Some(step) = self.reason_to_list(attachment) {
            self.send(step, at, Renewal);
        }
        self.open_as_successor(at, attachment);
        if generation == self.model.attachments {
            // Nothing follows the highest generation, so its own lease cannot matter.
            if request.is_some() {
                self.add(Step::Opens, |world| {
                    world.attachments[at] = Attachment::default();
                    world.highest_opened = generation;
                });
            }
        } else if phase != Phase::Ordered {
            self.register(at, attachment);
            self.ask_without_the_leader(at, attachment);
            self.take_answer(at, attachment);
            self.end(at, attachment);
        }
    }

    /// Opens the attachment with no leader and no lease, if the index that it replaced names it (S6).
    fn open_as_successor(&mut self, at: usize, Attachment { generation, phase, .. }: Attachment) {
        let named = self.world.hand_over.filter(|it| it.generation + 1 == generation);
        let has_waited = |ticks| ticks == 0 || self.has(Flaw::SuccessorDoesNotWait);
        if phase == Phase::Confirmed && named.and_then(|it| it.wait_ticks).is_some_and(has_waited) {
            let is_last = generation == self.model.attachments;
            self.add(Step::OpensAsSuccessor, |world| {
                world.attachments[at].phase = Phase::Open;
                if is_last {
                    world.attachments[at] = Attachment::default();
                }
                world.highest_opened = world.highest_opened.max(generation);
            });
        }
    }

    /// Why the leader may give the attachment a lease, if it may (S2 and S6).
    fn reason_to_list(&self, attachment: Attachment) -> Option<Step> {
        let Attachment { generation, phase, .. } = attachment;
        let world = self.world;
        let is_wanted = match phase {
            Phase::Open => {
                generation >= world.highest_opened_in_term || self.has(Flaw::RenewsReplaced)
            }
            _ => world.record == Some(generation),
        };
        let is_checked = attachment.is_checked || self.has(Flaw::RenewsUnchecked);
        let is_revoked =
            self.revocation_of(generation).is_relied_on && !self.has(Flaw::RenewsRevoked);
        let ended = world.highest_reported_end;
        if !(attachment.is_registered && is_wanted && is_checked) || is_revoked {
            None
        } else if phase == Phase::Open {
            Some(Step::ListedAgain)
        } else if world.released_heir == generation {
            Some(Step::ListedOverReleasedHead)
        } else if ended == generation - 1 || ended > 0 && self.has(Flaw::AnyLowerEndCounts) {
            Some(Step::ListedAfterReportedEnd)
        } else {
            self.revocation_of(generation - 1).is_effective.then_some(Step::ListedAfterRevocation)
        }
    }

    fn register(&mut self, at: usize, old: Attachment) {
        if self.world.record.is_some() && !old.is_registered && old.phase == Phase::Open {
            let is_checked = old.lease_ticks > 0;
            let step =
                if is_checked { Step::RegistersWithLease } else { Step::RegistersWithoutLease };
            self.add(step, |world| {
                world.attachments[at] = Attachment { is_registered: true, is_checked, ..old };
                world.record = world.record.max(Some(old.generation));
            });
        }
    }

    /// Whether each of the two reads of S4 would pass now, in the order in which they are made.
    fn restart_reads(&self, generation: u8) -> [bool; 2] {
        let is_unrevoked =
            !self.revocation_of(generation).is_in_store || self.has(Flaw::HeadCheckAlone);
        let has_head = self.world.head_generation == generation;
        match self.has(Flaw::HeadCheckFirst) {
            true => [has_head, is_unrevoked],
            false => [is_unrevoked, has_head],
        }
    }

    fn ask_without_the_leader(&mut self, at: usize, attachment: Attachment) {
        let revocation = self.revocation_of(attachment.generation);
        let is_running = attachment.lease_ticks > 0;
        let is_in_both = revocation.is_in_store && revocation.is_in_records;
        if !is_in_both && (is_running || self.has(Flaw::ExtendsLapsed)) {
            self.send(Step::FindsNoRevocation, at, Extension);
        }
        if is_running && self.has(Flaw::ExtendsIfRunningAtSending) {
            self.send(Step::ReadsRevocations, at, UnreadExtension);
        }
        if self.restart_reads(attachment.generation)[0] {
            self.send(Step::PassesFirstRead, at, HalfRestart);
        }
    }

    fn take_answer(&mut self, at: usize, old: Attachment) {
        let Some(request) = old.request else { return };
        let earned_ticks =
            if self.has(Flaw::LeaseRunsFromTheAnswer) { LEASE_TICKS } else { request.lease_ticks };
        let leased =
            Attachment { lease_ticks: old.lease_ticks.max(earned_ticks), request: None, ..old };
        match request.kind {
            UnreadExtension if !self.revocation_of(old.generation).is_in_store => {
                self.set_attachment(Step::FindsNoRevocation, at, leased);
            }
            HalfRestart if self.restart_reads(old.generation)[1] => {
                let request = Some(Request { kind: Restart, ..request });
                self.set_attachment(Step::PassesSecondRead, at, Attachment { request, ..old });
            }
            Restart => {
                let is_checked = old.is_checked || request.is_of_this_session;
                self.set_attachment(Step::RestartsLease, at, Attachment { is_checked, ..leased });
            }
            Extension if old.lease_ticks > 0 || self.has(Flaw::ExtendsLapsed) => {
                self.set_attachment(Step::ExtendsLease, at, leased);
            }
            Renewal => {
                let step = if old.phase == Phase::Open { Step::IsRenewed } else { Step::Opens };
                self.add(step, |world| {
                    world.attachments[at] = Attachment { phase: Phase::Open, ..leased };
                    world.highest_opened = world.highest_opened.max(old.generation);
                });
            }
            UnreadExtension | HalfRestart | Extension => {}
        }
    }

    fn end(&mut self, at: usize, Attachment { generation, phase, .. }: Attachment) {
        if phase == Phase::Open || self.has(Flaw::UnopenedEndCounts) {
            self.add(Step::ReportsEnd, |world| {
                world.attachments[at] = Attachment::default();
                world.highest_reported_end = world.highest_reported_end.max(generation);
            });
        }
        let is_owner = phase == Phase::Open && self.world.head_generation == generation;
        if is_owner && self.world.hand_over.is_none() {
            let hand_over = HandOver { generation, lease_ticks: LEASE_TICKS, wait_ticks: None };
            self.add(Step::HandsOver, |world| world.hand_over = Some(hand_over));
        }
        let may_release = phase == Phase::Open || self.has(Flaw::UnopenedReleases);
        if may_release && self.world.head_generation == generation {
            let serves_on = self.has(Flaw::ServesAfterRelease);
            self.add(Step::CommitsRelease, |world| {
                world.is_head_released = true;
                if !serves_on {
                    world.attachments[at] = Attachment::default();
                }
            });
        }
    }
}

fn end_term(world: &mut World) {
    world.record = None;
    world.highest_opened_in_term = 0;
    world.revocation.iter_mut().for_each(|it| it.is_relied_on = false);
    for attachment in &mut world.attachments {
        attachment.is_registered = false;
        attachment.is_checked = false;
        attachment.request.iter_mut().for_each(|it| it.is_of_this_session = false);
    }
}
