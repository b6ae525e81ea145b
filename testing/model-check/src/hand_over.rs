//! A planned move from an *owner* to a *target*, and a second unforced move behind it (rule 20).
//!
//! - Every step may be put off for ever, and the order to hand over may arrive any number of times.
//! - The leader may die at any moment. The next one has no record of the move, or that of its attach.
//! - The target's process may be replaced once it expects the tenant. The *former* process lives on, cut
//!   off from the leader. If the move had not been ordered yet, it is repeated with the new process.
//! - Nothing is forced and no server crashes, so no acknowledged append may be lost.
//! - The owner's last lease is measured on the slowest clock, and the target's wait on the fastest.
//!
//! `revocation` checks how the other leases fit in, so here the owner's lease is always renewed.

use stateright::{Model, Property};

const LEASE_TICKS: u8 = 2;

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Move {
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// A way to break the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The owner is asked before the target expects the tenant.
    TargetIsToldLater,
    /// The owner takes appends again while its last index may still land.
    GivesUpAProposal,
    /// The owner's last lease runs from the confirmation of that index, and not from its sending.
    LeaseRunsFromTheAnswer,
    /// The owner carries out a late copy of an order that it has refused.
    ForgetsARefusal,
    /// The owner takes an order of an earlier session.
    OrderOutlastsItsSession,
    /// A new leader checks an owner that is still handing over.
    ChecksALeavingOwner,
    /// The leader confirms its route to the owner until it hears of the attach.
    ConfirmsForEver,
    /// The leader prolongs the owner's last lease without the target's word that it has not attached.
    ProlongsUnasked,
    /// The leader moves a tenant on without a flush because it has not opened the target.
    MovesOnUnasked,
    /// The last index names the target's server, and so every process that has expected the tenant.
    NamesAServer,
    /// The leader prolongs on the word of the server's present process, whichever the index names.
    AsksThePresentProcess,
    /// A target that opens by itself has taken WAL before that, as other attachments may.
    TakesEarlyWal,
    /// A later leader makes a move that it had planned, although the tenant turns out to be there.
    MovesToThePresentOwner,
}

/// The name of a step.
#[expect(missing_docs, reason = "each name says what happens")]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    TimePasses,
    TargetExpects,
    LeaderOrdersHandOver,
    LeaderHearsRefusal,
    LeaderOrdersAttach,
    LeaderProlongs,
    LeaderOpensTarget,
    LeaderMovesOn,
    LeaderPlansMove,
    LeaderMakesPlannedMove,
    LeaderDies,
    TermBegins,
    OwnerRegisters,
    TargetRegisters,
    OwnerAcknowledges,
    OwnerHoldsAppends,
    OwnerRefuses,
    OwnerProposes,
    LastIndexLands,
    OwnerLearnsOutcome,
    OwnerEnds,
    TargetAttaches,
    TargetOpensAlone,
    TargetAcknowledges,
    TargetTakesEarlyWal,
    TargetIsReplaced,
    FormerAttaches,
    FormerOpensAlone,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Owner {
    #[default]
    Serving,
    Holding,
    Proposed,
    Confirmed,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Target {
    #[default]
    Unaware,
    Expecting,
    /// With what is left of its wait.
    Attached(u8),
    Open,
    /// A later leader has had its registration, and sees to the tenant from there.
    Dismissed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Leader {
    #[default]
    Serving,
    HandingOver,
    Attaching,
    ServingTarget,
    Dead,
    /// A later leader, whose record names the owner or the target.
    Unchecked,
    AttachingOnRecord,
}

/// The state of the tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    owner: Owner,
    target: Target,
    /// The process that the target has replaced.
    former: Option<Target>,
    /// Whether the order to hand over has that process's session.
    names_former: bool,
    leader: Leader,
    is_later_term: bool,
    is_ordered: bool,
    is_refused: bool,
    has_owner_left_session: bool,
    is_last_index_sent: bool,
    is_last_index_stored: bool,
    /// What is left of the owner's last lease, once that has begun.
    last_lease_ticks: Option<u8>,
    /// For how long the leader goes on confirming its route to the owner.
    route_ticks: u8,
    /// Whether each has acknowledged WAL that no index holds, even one that is on its way.
    owner_has_wal: bool,
    target_has_wal: bool,
    /// Whether an attach has replaced the target with no flush.
    has_moved_on: bool,
    has_attach_index: bool,
    has_planned_move: bool,
    /// Whether a leader has renewed the target's lease.
    is_listed: bool,
    /// Whether the target holds unsaved WAL from before it opened, and whether it has shown that unlisted.
    has_early_wal: bool,
    has_shown_early_wal: bool,
}

impl World {
    fn has_open_successor(&self) -> bool {
        self.target == Target::Open || self.former == Some(Target::Open)
    }
}

impl Move {
    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_possible(self, step: Step, world: &World) -> bool {
        let &World { owner, target, leader, is_later_term, .. } = world;
        let is_attaching = matches!(leader, Leader::Attaching | Leader::AttachingOnRecord);
        let has_later_leader = is_later_term && leader != Leader::Dead;
        let may_attach =
            world.is_last_index_stored && !world.has_attach_index && !world.has_moved_on;
        match step {
            Step::TimePasses => true,
            Step::TargetExpects => target == Target::Unaware && !is_later_term,
            Step::LeaderOrdersHandOver => {
                let is_expected = target == Target::Expecting || self.has(Flaw::TargetIsToldLater);
                leader == Leader::Serving && !is_later_term && !world.is_ordered && is_expected
            }
            Step::LeaderHearsRefusal => leader == Leader::HandingOver && world.is_refused,
            Step::LeaderOrdersAttach => {
                leader == Leader::HandingOver && matches!(owner, Owner::Confirmed | Owner::Ended)
            }
            Step::LeaderProlongs => {
                let is_named = !world.names_former || self.has(Flaw::AsksThePresentProcess);
                matches!(leader, Leader::HandingOver | Leader::Attaching)
                    && (target == Target::Expecting && is_named || self.has(Flaw::ProlongsUnasked))
            }
            Step::LeaderOpensTarget => {
                leader == Leader::Attaching
                    && owner == Owner::Ended
                    && matches!(target, Target::Attached(_) | Target::Open)
            }
            Step::LeaderMovesOn => {
                is_attaching && (target == Target::Dismissed || self.has(Flaw::MovesOnUnasked))
            }
            Step::LeaderPlansMove => leader == Leader::Unchecked,
            Step::LeaderMakesPlannedMove => {
                world.has_planned_move && leader == Leader::ServingTarget
            }
            Step::LeaderDies => leader != Leader::Dead,
            Step::TermBegins => leader == Leader::Dead,
            Step::OwnerRegisters => has_later_leader && leader == Leader::Unchecked,
            Step::TargetRegisters => has_later_leader,
            Step::OwnerAcknowledges => owner == Owner::Serving,
            Step::OwnerHoldsAppends => {
                let is_new = !world.is_refused || self.has(Flaw::ForgetsARefusal);
                let is_of_session =
                    !world.has_owner_left_session || self.has(Flaw::OrderOutlastsItsSession);
                owner == Owner::Serving && world.is_ordered && is_new && is_of_session
            }
            Step::OwnerRefuses => {
                owner == Owner::Holding
                    || owner == Owner::Proposed && self.has(Flaw::GivesUpAProposal)
            }
            Step::OwnerProposes => owner == Owner::Holding,
            Step::LastIndexLands => world.is_last_index_sent,
            Step::OwnerLearnsOutcome => owner == Owner::Proposed && world.is_last_index_stored,
            Step::OwnerEnds => owner == Owner::Confirmed,
            Step::TargetAttaches => target == Target::Expecting && may_attach,
            Step::TargetOpensAlone => target == Target::Attached(0) && !world.names_former,
            Step::TargetAcknowledges => target == Target::Open && !world.has_moved_on,
            Step::TargetTakesEarlyWal => {
                matches!(target, Target::Attached(_)) && self.has(Flaw::TakesEarlyWal)
            }
            Step::TargetIsReplaced => target == Target::Expecting && world.former.is_none(),
            Step::FormerAttaches => {
                let is_named = world.names_former || self.has(Flaw::NamesAServer);
                world.former == Some(Target::Expecting) && is_named && may_attach
            }
            Step::FormerOpensAlone => world.former == Some(Target::Attached(0)),
        }
    }

    fn take(self, step: Step, world: &mut World) {
        match step {
            Step::TimePasses => {
                let waits = [Some(&mut world.target), world.former.as_mut()].map(|it| match it {
                    Some(Target::Attached(ticks)) => Some(ticks),
                    _ => None,
                });
                let route = (!self.has(Flaw::ConfirmsForEver)).then_some(&mut world.route_ticks);
                for ticks in
                    waits.into_iter().chain([route, world.last_lease_ticks.as_mut()]).flatten()
                {
                    *ticks = ticks.saturating_sub(1);
                }
            }
            Step::TargetExpects => world.target = Target::Expecting,
            Step::LeaderOrdersHandOver => {
                (world.leader, world.is_ordered) = (Leader::HandingOver, true);
                world.route_ticks = LEASE_TICKS;
            }
            Step::LeaderHearsRefusal => (world.leader, world.route_ticks) = (Leader::Serving, 0),
            Step::LeaderOrdersAttach => world.leader = Leader::Attaching,
            Step::LeaderOpensTarget => {
                (world.leader, world.target) = (Leader::ServingTarget, Target::Open);
                (world.route_ticks, world.is_listed) = (0, true);
            }
            // Both run from before the target's word, so they are longest if nothing is delayed.
            Step::LeaderProlongs => {
                world.route_ticks = LEASE_TICKS;
                world.last_lease_ticks = world.last_lease_ticks.and(Some(LEASE_TICKS));
            }
            Step::LeaderMovesOn => world.has_moved_on = true,
            Step::LeaderPlansMove => world.has_planned_move = true,
            Step::LeaderMakesPlannedMove => {
                world.has_planned_move = false;
                world.has_moved_on |= self.has(Flaw::MovesToThePresentOwner);
            }
            Step::LeaderDies => {
                (world.leader, world.route_ticks, world.has_planned_move) =
                    (Leader::Dead, 0, false);
            }
            Step::TermBegins => (world.leader, world.is_later_term) = (Leader::Unchecked, true),
            Step::OwnerRegisters => {
                world.has_owner_left_session = true;
                let stays = world.owner == Owner::Serving;
                if stays || world.owner != Owner::Ended && self.has(Flaw::ChecksALeavingOwner) {
                    world.leader = Leader::Serving;
                }
            }
            Step::TargetRegisters if world.target == Target::Open => {
                (world.leader, world.is_listed) = (Leader::ServingTarget, true);
            }
            Step::TargetRegisters => world.target = Target::Dismissed,
            Step::OwnerAcknowledges => world.owner_has_wal = true,
            Step::OwnerHoldsAppends => world.owner = Owner::Holding,
            Step::OwnerRefuses => (world.owner, world.is_refused) = (Owner::Serving, true),
            Step::OwnerProposes => {
                (world.owner, world.is_last_index_sent) = (Owner::Proposed, true);
                world.owner_has_wal = false;
                if !self.has(Flaw::LeaseRunsFromTheAnswer) {
                    world.last_lease_ticks.get_or_insert(LEASE_TICKS);
                }
            }
            Step::LastIndexLands => world.is_last_index_stored = true,
            Step::OwnerLearnsOutcome => {
                world.owner = Owner::Confirmed;
                world.last_lease_ticks.get_or_insert(LEASE_TICKS);
            }
            Step::OwnerEnds => world.owner = Owner::Ended,
            Step::TargetAttaches => {
                (world.target, world.has_attach_index) = (Target::Attached(LEASE_TICKS), true);
            }
            Step::TargetOpensAlone => world.target = Target::Open,
            Step::TargetAcknowledges => {
                world.target_has_wal = true;
                world.has_shown_early_wal |= world.has_early_wal && !world.is_listed;
            }
            Step::TargetTakesEarlyWal => world.has_early_wal = true,
            Step::TargetIsReplaced => {
                (world.former, world.target) = (Some(world.target), Target::Unaware);
                world.names_former = world.is_ordered;
            }
            Step::FormerAttaches => {
                (world.former, world.has_attach_index) =
                    (Some(Target::Attached(LEASE_TICKS)), true);
            }
            Step::FormerOpensAlone => world.former = Some(Target::Open),
        }
    }
}

impl Model for Move {
    type State = World;
    type Action = (Step, World);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, next: &mut Vec<(Step, World)>) {
        use Step::*;
        let of_leaders =
            [LeaderOrdersHandOver, LeaderHearsRefusal, LeaderOrdersAttach, LeaderOpensTarget];
        let of_terms = [LeaderMovesOn, LeaderDies, TermBegins, OwnerRegisters, TargetRegisters];
        let of_owner = [OwnerAcknowledges, OwnerHoldsAppends, OwnerRefuses, OwnerProposes];
        let of_its_end =
            [TimePasses, LeaderProlongs, LastIndexLands, OwnerLearnsOutcome, OwnerEnds];
        let of_target = [TargetExpects, TargetAttaches, TargetOpensAlone, TargetAcknowledges];
        let of_plans = [LeaderPlansMove, LeaderMakesPlannedMove];
        let of_former = [TargetIsReplaced, FormerAttaches, FormerOpensAlone];
        let all = [
            &of_leaders[..],
            &of_terms,
            &of_plans,
            &of_owner,
            &of_its_end,
            &of_target,
            &[TargetTakesEarlyWal],
            &of_former,
        ]
        .concat();
        for step in all.into_iter().filter(|&step| self.is_possible(step, world)) {
            let mut after = world.clone();
            self.take(step, &mut after);
            // The attach is on record only once the owner has handed over.
            if step == TermBegins && matches!(world.owner, Owner::Confirmed | Owner::Ended) {
                next.push((step, World { leader: Leader::AttachingOnRecord, ..after.clone() }));
            }
            next.push((step, after));
        }
    }

    fn next_state(&self, _: &World, (_, next): (Step, World)) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no acknowledged append is lost", |_, it: &World| {
                !(it.owner_has_wal && it.is_last_index_stored
                    || it.target_has_wal && it.has_moved_on)
            }),
            Property::always("no replaced owner can answer", |_, it: &World| {
                !it.has_open_successor()
                    || it.owner == Owner::Ended
                    || it.last_lease_ticks == Some(0)
            }),
            Property::always("no confirmed route names a former owner", |_, it: &World| {
                !it.has_open_successor() || it.leader != Leader::Serving && it.route_ticks == 0
            }),
            Property::always("only a leader lets unsaved WAL be shown", |_, it: &World| {
                !it.has_shown_early_wal
            }),
            // A target that expects the tenant needs no leader for any further step.
            Property::always("the move needs no leader to end", |_, it: &World| {
                !it.is_last_index_sent || it.target != Target::Unaware || it.names_former
            }),
        ]
    }
}
