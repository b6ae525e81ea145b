//! The steps that the process of one generation can take.

use super::world::{Actor, Commit, Index, Keys, Role, Stage, Term, Violation, World};
use super::{Flaw, Protocol, Step};

/// Collects the possible steps of one actor in one world.
struct Steps<'a> {
    protocol: &'a Protocol,
    world: &'a World,
    generation: u8,
    role: Role,
    actor: Actor,
    steps: &'a mut Vec<Step>,
}

pub(super) fn add_steps(protocol: &Protocol, world: &World, generation: u8, steps: &mut Vec<Step>) {
    let actor = world.actors[usize::from(generation) - 1];
    let role = protocol.roles[usize::from(generation) - 1];
    if matches!(role, Role::Settle | Role::LookUp) && world.term == Term::Old {
        return;
    }
    let mut steps = Steps { protocol, world, generation, role, actor, steps };
    match (actor.stage, actor.listing_from, actor.proposal) {
        (Stage::Listing | Stage::ListingAgain, None, _) => {
            steps.add("begins to list", Actor { listing_from: Some(world.head_number()), ..actor });
        }
        (Stage::Listing, Some(from), _) => steps.list(from),
        (Stage::Reading, ..) => steps.read(),
        (Stage::Attaching, _, Some(proposal)) => steps.attach(proposal),
        (Stage::ListingAgain, Some(from), Some(proposal)) => steps.list_again(from, proposal),
        (Stage::AwaitingOrder, ..) => steps.take_order(),
        (Stage::Committing, _, Some(proposal)) => steps.commit(proposal),
        (Stage::Owning, ..) if world.commits_left > 0 => steps.work(),
        _ => {}
    }
    steps.check_head();
    if matches!(actor.stage, Stage::Owning | Stage::Committing | Stage::Ended) {
        steps.sweep();
    }
}

impl Steps<'_> {
    fn has(&self, flaw: Flaw) -> bool {
        self.protocol.has(flaw)
    }

    /// Adds a step that changes the actor. The caller may change more of the returned world.
    fn add(&mut self, what: &'static str, actor: Actor) -> &mut World {
        self.add_in(self.world.clone(), what, actor)
    }

    fn add_in(&mut self, mut result: World, what: &'static str, actor: Actor) -> &mut World {
        result.actors[usize::from(self.generation) - 1] = actor;
        let at = self.steps.len();
        self.steps.push(Step { generation: self.generation, what, result });
        &mut self.steps[at].result
    }

    /// Adds a step after which the actor takes its proposal as confirmed.
    fn confirm(&mut self, mut world: World, what: &'static str, proposal: Index, stage: Stage) {
        let number = self.actor.number + 1;
        if world.index(number) != proposal {
            world.observed = Some(Violation::LostCommit);
        }
        if self.role == Role::Settle {
            world.term = Term::Answered;
        }
        self.add_in(world, what, Actor::holding(proposal, number, stage));
    }

    fn list(&mut self, from: u8) {
        // An attach is safe even if its GET is late, so only a lookup keeps its time limit.
        let listing_from = (self.role == Role::LookUp).then_some(from);
        for number in self.world.listings(from) {
            self.add("lists", Actor { number, listing_from, ..Actor::at(Stage::Reading) });
        }
    }

    fn read(&mut self) {
        for found in self.world.contents(self.actor.number) {
            match found {
                None => _ = self.add("finds the index gone", Actor::at(Stage::Listing)),
                Some(head) if self.role == Role::LookUp => self.answer_lookup(head),
                Some(head) => _ = self.add("reads", self.after_reading(head)),
            }
        }
    }

    fn after_reading(&self, head: Index) -> Actor {
        let is_superseded =
            head.generation >= self.generation && !self.has(Flaw::IgnoresTheGeneration);
        let is_direct =
            self.has(Flaw::ChangesWithoutAnAttach) && matches!(self.role, Role::Make(_));
        if is_superseded || is_direct && self.world.term != Term::Old {
            return Actor::at(Stage::Done);
        }
        let proposal = match is_direct {
            true => head.changed(self.generation, self.role, self.world),
            false => head.next(self.generation, Commit::Attach),
        };
        Actor { stage: Stage::Attaching, proposal: Some(proposal), ..self.actor }
    }

    fn answer_lookup(&mut self, head: Index) {
        let Actor { number, listing_from, .. } = self.actor;
        let is_stale = Some(number) < listing_from || head != self.world.index(number);
        let settles =
            number == 0 || head.is_released || self.has(Flaw::AnswersFromAnUnreleasedHead);
        let world = self.add("looks up", Actor::at(Stage::Done));
        world.observed = is_stale.then_some(Violation::StaleLookup);
        if settles {
            world.term = Term::Answered;
        }
    }

    fn attach(&mut self, proposal: Index) {
        let number = self.actor.number + 1;
        for found in self.world.contents(number) {
            let landed = self.world.after_put(number, proposal);
            if found.is_none_or(|found| found == proposal) {
                self.add_in(landed, "attaches", Actor { stage: Stage::ListingAgain, ..self.actor });
            } else {
                // An earlier attempt may still be on its way. One role is enough to show that.
                let world = if self.role == Role::Settle { landed } else { self.world.clone() };
                self.add_in(world, "loses the race", Actor::at(Stage::Listing));
            }
        }
    }

    fn list_again(&mut self, from: u8, proposal: Index) {
        let is_blind = self.has(Flaw::DoesNotListAgain)
            || self.has(Flaw::ChecksItsPredecessor)
                && self.world.contents(self.actor.number).iter().any(Option::is_some);
        let stage = if self.role == Role::Own { Stage::Owning } else { Stage::AwaitingOrder };
        for number in self.world.listings(from) {
            if is_blind || number == self.actor.number + 1 {
                self.confirm(self.world.clone(), "is attached", proposal, stage);
            } else {
                self.add("lists another head", Actor::at(Stage::Listing));
            }
        }
    }

    fn take_order(&mut self) {
        if self.role == Role::Settle
            || self.world.term == Term::Old
            || self.has(Flaw::DeposedLeaderOrders)
        {
            let proposal =
                Some(self.actor.confirmed.changed(self.generation, self.role, self.world));
            self.add("takes its order", Actor { stage: Stage::Committing, proposal, ..self.actor });
        }
    }

    fn commit(&mut self, proposal: Index) {
        let number = self.actor.number + 1;
        let stage = if proposal.is_released { Stage::Ended } else { Stage::Owning };
        for found in self.world.contents(number) {
            match found {
                None => {
                    let landed = self.world.after_put(number, proposal);
                    self.confirm(landed.clone(), "commits", proposal, stage);
                    self.add_in(landed, "commits and hears nothing", self.actor);
                    if self.has(Flaw::Takes409ForSuccess) {
                        self.confirm(self.world.clone(), "gets a 409", proposal, stage);
                    }
                }
                Some(found) if self.takes_for_own(found, proposal) => {
                    self.confirm(self.world.clone(), "finds its proposal", proposal, stage);
                }
                Some(_) => self.be_fenced(),
            }
        }
        if self.has(Flaw::ProposesOtherBytes) {
            self.add("gives up", Actor { stage: Stage::Owning, proposal: None, ..self.actor });
        }
    }

    fn takes_for_own(&self, found: Index, proposal: Index) -> bool {
        found == proposal
            || self.has(Flaw::Takes412ForSuccess)
            || self.has(Flaw::ProposesOtherBytes) && found.generation == self.generation
    }

    fn be_fenced(&mut self) {
        let actor = self.actor;
        if self.has(Flaw::SkipsATakenNumber) {
            self.add("skips a number", Actor { number: actor.number + 1, ..actor });
            return;
        }
        let discards = self.has(Flaw::DiscardsUploadsWhenFenced);
        let world = self.add("is fenced", Actor { stage: Stage::Ended, proposal: None, ..actor });
        if discards {
            world.deleted = world.deleted.with(actor.upload);
        }
    }

    fn work(&mut self) {
        let Actor { confirmed, number, upload, .. } = self.actor;
        let generation = self.generation;
        let next = |commit| confirmed.next(generation, commit);
        let layer = Keys::object(generation, number);
        if !upload.is_empty() || self.has(Flaw::CommitsBeforeUploading) {
            self.propose("compacts", Index { layers: layer, ..next(Commit::Compaction) });
        }
        if self.world.term != Term::Old {
            // To keep the search small, commits under a second leader only supersede an index.
            self.propose("proposes a commit", next(Commit::Empty));
        } else if upload.is_empty() {
            let world = self.add("uploads", Actor { upload: layer, ..self.actor });
            world.uploaded = world.uploaded.with(layer);
            let layers = confirmed.layers.with(Keys::index(number + 1));
            self.propose("flushes", Index { layers, ..next(Commit::Flush) });
            if confirmed.retired.is_some() {
                self.propose("expires", Index { retired: None, ..next(Commit::Expiry) });
            }
        }
    }

    fn propose(&mut self, what: &'static str, index: Index) {
        let actor = Actor { stage: Stage::Committing, proposal: Some(index), ..self.actor };
        self.add(what, actor).commits_left -= 1;
    }

    /// The second leader answers for an attachment that has passed a head check.
    fn check_head(&mut self) {
        let Actor { stage, proposal, number, .. } = self.actor;
        let is_changing = proposal.is_some_and(|proposal| proposal.commit == Commit::Change);
        let is_open = matches!(stage, Stage::Owning | Stage::Committing)
            && (!is_changing || self.has(Flaw::PassesACheckDuringAChange));
        if is_open && self.world.term == Term::New && number == self.world.head_number() {
            self.add("passes a head check", self.actor).term = Term::Answered;
        }
    }

    fn sweep(&mut self) {
        let unless = |flaw, keys: Keys| if self.has(flaw) { Keys::default() } else { keys };
        let proposal = self.actor.proposal.filter(|_| self.has(Flaw::SweepsByAProposal));
        let index = proposal.unwrap_or(self.actor.confirmed);
        let old = Keys::indexes_below(match self.protocol.flaw {
            Some(Flaw::DeletesIndexesAtOnce) => index.number - 1,
            Some(Flaw::SweepsLaterIndexes) => self.world.deletable_below.saturating_sub(1),
            _ => self.world.deletable_below.min(index.number - 1),
        });
        let retired = index.retired.map(Keys::index).unwrap_or_default();
        let named = match self.protocol.flaw {
            Some(Flaw::ForgetsRetiredLayers) => index.layers.with(retired),
            Some(Flaw::ForgetsInlineLayers) => {
                self.world.named_by(index).without(Keys::ALL_INDEXES).with(retired)
            }
            _ => self.world.named_by(index),
        };
        let fences = unless(Flaw::DeletesAttachIndexes, index.attach_indexes);
        let spared = named
            .with(if index.is_live { fences } else { unless(Flaw::PurgesAttachIndexes, fences) })
            .with(unless(Flaw::SweepsHigherGenerations, Keys::objects_above(self.generation)))
            .with(unless(Flaw::SweepsItsOwnUpload, self.actor.upload));
        let world = self.add("sweeps", self.actor);
        world.deleted = world.deleted.with(old.with(world.uploaded).without(spared));
    }
}
