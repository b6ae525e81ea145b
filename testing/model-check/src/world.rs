//! The whole state, and every step that can follow it.
//!
//! Each step is one request to the store, or one decision in one process. A PUT of the index takes
//! three: it is sent, it lands, and its sender hears of it, by the reply or by a 412 and a read.

use stateright::{Model, Property};

use crate::bucket::{Bucket, Index, MOST_EDITS, Names, Put, Root, Who};
use crate::claim::{Order, Verdict};
use crate::flaw::{Flaw, Rules};
use crate::owner::Owner;
use crate::promises;

/// One size of the model.
#[derive(Clone, Debug)]
pub struct Protocol {
    /// One for each process. They are carried out in any order, or never.
    pub orders: Vec<Order>,
    /// How many flushes, compactions and horizon moves the owners may begin between them; 6 at most.
    pub edits: u8,
    /// The rule to break, if any.
    pub flaw: Option<Flaw>,
}

/// The bucket and every process.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(crate) bucket: Bucket,
    pub(crate) processes: Vec<Process>,
    edits_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Process {
    Ordered,
    /// It has sent a fence or a tombstone.
    Claiming(Put),
    Refused,
    Owning(Owner),
    /// It has reported the tenant deleted.
    HasDeleted,
}

/// What one process, or its request, does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It reads the index, and sends its fence or tombstone if it may.
    ReadsTheIndex,
    /// A copy of its PUT reaches the store while the condition holds.
    PutLands,
    /// It gets the reply to the copy that landed.
    HearsTheReply,
    /// It gets no reply in time.
    TimesOut,
    /// It gets a 412, and reads the index.
    IsRefusedAndReads,
    /// It uploads a layer of new log.
    Flushes,
    /// It uploads a layer to replace all others.
    Compacts,
    /// It gives up the layer that it has uploaded.
    Cancels,
    /// It sends the commit of the layer that it has uploaded.
    ProposesTheLayer,
    /// It sends the commit of this horizon.
    ProposesHorizon(u8),
    /// A read pins its snapshot.
    BeginsARead,
    /// That read lets go.
    EndsTheRead,
    /// It deletes what its commits dropped.
    Deletes,
    /// It deletes orphans.
    Sweeps,
    /// It reads the index, and deletes the objects of dead incarnations.
    Purges,
}

impl Process {
    /// The PUT of the index that it has sent and not settled.
    pub(crate) fn put(mut self) -> Option<Put> {
        self.put_mut().copied()
    }

    fn put_mut(&mut self) -> Option<&mut Put> {
        match self {
            Process::Claiming(put) => Some(put),
            Process::Owning(owner) => owner.open.as_mut(),
            _ => None,
        }
    }
}

impl World {
    pub(crate) fn owners(&self) -> impl Iterator<Item = &Owner> {
        self.processes
            .iter()
            .filter_map(|it| if let Process::Owning(it) = it { Some(it) } else { None })
    }

    /// What a purge would delete now.
    pub(crate) fn dead(&self, rules: Rules) -> Names {
        let first_living = match self.bucket.index {
            _ if rules.has(Flaw::PurgesEveryIncarnation) => u8::MAX,
            Index::Live(root) => root.incarnation,
            index => index.generation(),
        };
        self.bucket.list(|_, layer| layer.incarnation < first_living)
    }

    fn steps_of(&self, process: Process, rules: Rules, mut offer: impl FnMut(Step, bool)) {
        if let Some(put) = process.put() {
            let is_listening = !matches!(process, Process::Owning(Owner { is_fenced: true, .. }));
            offer(Step::PutLands, put.condition == self.bucket.index);
            offer(Step::HearsTheReply, is_listening && put.has_landed);
            offer(Step::IsRefusedAndReads, is_listening && put.condition != self.bucket.index);
        }
        offer(Step::ReadsTheIndex, process == Process::Ordered);
        offer(Step::Purges, process == Process::HasDeleted && !self.dead(rules).is_empty());

        let Process::Owning(owner) = process else { return };
        let Root { layers, horizon, durable, .. } = owner.confirmed;
        let may_edit = !owner.is_fenced && self.edits_left > 0;
        let may_upload = may_edit && owner.uploaded.is_none();
        offer(Step::Flushes, may_upload);
        offer(Step::Compacts, may_upload && !layers.is_empty() && self.bucket.holds(layers));
        offer(Step::Cancels, owner.uploaded.is_some());
        offer(Step::ProposesTheLayer, owner.uploaded.is_some() && owner.open.is_none());
        offer(Step::TimesOut, !owner.is_fenced && owner.open.is_some());
        for to in 0..=durable.end() {
            let moves = to > horizon || to < horizon && rules.has(Flaw::LetsTheHorizonFall);
            offer(Step::ProposesHorizon(to), moves && may_edit && owner.open.is_none());
        }
        // A pin matters only once its layers are dropped, so reads begin at the last moment for that.
        let is_dropping = !layers.without(owner.proposed().layers).is_empty();
        offer(Step::BeginsARead, is_dropping && !owner.is_fenced && owner.pinned.is_empty());
        offer(Step::EndsTheRead, !owner.pinned.is_empty());
        offer(Step::Deletes, !owner.dropped.is_empty());
        offer(Step::Sweeps, !owner.orphans(&self.bucket, rules).is_empty());
    }

    fn take(&mut self, who: Who, step: Step, order: Order, rules: Rules) {
        let mut process = self.processes[usize::from(who)];
        match (step, &mut process) {
            (Step::PutLands, process) => {
                let put = process.put_mut().expect("only a PUT that was sent can land");
                (self.bucket.index, put.has_landed) = (put.body, true);
            }
            (Step::Purges, _) => self.bucket.delete(self.dead(rules)),
            (_, Process::Owning(owner)) => self.work(who, step, owner, rules),
            (Step::HearsTheReply, Process::Claiming(put)) => process = won(put.body),
            _ => process = self.claim(who, process.put(), order, rules),
        }
        self.processes[usize::from(who)] = process;
    }

    /// Reads the index, at first or because `refused` has drawn a 412.
    fn claim(&mut self, who: Who, refused: Option<Put>, order: Order, rules: Rules) -> Process {
        let found = self.bucket.index;
        let body = match order.judge(who, found, rules) {
            Verdict::Won => return won(found),
            Verdict::Refused => return Process::Refused,
            Verdict::Propose(body) => body,
        };
        match (rules.0, body, refused) {
            (Some(Flaw::ServesBeforeTheFence), Index::Live(root), _) if found != Index::Missing => {
                return Process::Owning(Owner::new(root));
            }
            (Some(Flaw::AttachesFromAStaleRead), _, Some(refused)) => {
                return Process::Claiming(Put::new(found, refused.body));
            }
            (Some(Flaw::PurgesBeforeTheTombstone), Index::Tombstone { generation }, _) => {
                self.bucket.delete(self.bucket.list(|_, layer| layer.incarnation < generation));
            }
            _ => {}
        }
        Process::Claiming(Put::new(found, body))
    }

    fn work(&mut self, who: Who, step: Step, owner: &mut Owner, rules: Rules) {
        if matches!(step, Step::Flushes | Step::Compacts | Step::ProposesHorizon(_)) {
            self.edits_left -= 1;
        }
        let bucket = &mut self.bucket;
        match step {
            Step::HearsTheReply => owner.confirm(),
            Step::TimesOut => owner.timed_out(bucket, rules),
            Step::IsRefusedAndReads => owner.refused(bucket, rules),
            Step::Flushes => owner.flush(who, bucket, rules),
            Step::Compacts => owner.compact(bucket, rules),
            Step::Cancels => owner.uploaded = None,
            Step::ProposesTheLayer => owner.propose_layer(bucket, rules),
            Step::ProposesHorizon(horizon) => owner.propose_horizon(horizon),
            Step::BeginsARead => owner.pinned = owner.confirmed.layers,
            Step::EndsTheRead => owner.pinned = Names::default(),
            Step::Deletes => owner.delete_dropped(bucket, rules),
            Step::Sweeps => bucket.delete(owner.orphans(bucket, rules)),
            Step::ReadsTheIndex | Step::PutLands | Step::Purges => unreachable!("not an owner's"),
        }
    }
}

fn won(index: Index) -> Process {
    index.live().map_or(Process::HasDeleted, |root| Process::Owning(Owner::new(root)))
}

impl Protocol {
    pub(crate) fn rules(&self) -> Rules {
        Rules(self.flaw)
    }
}

impl Model for Protocol {
    type State = World;
    /// The place of a process among the orders, and its step.
    type Action = (u8, Step);

    fn init_states(&self) -> Vec<World> {
        assert!(usize::from(self.edits) <= MOST_EDITS, "the model holds {MOST_EDITS} edits");
        let processes = vec![Process::Ordered; self.orders.len()];
        vec![World { bucket: Bucket::default(), processes, edits_left: self.edits }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<(Who, Step)>) {
        for (who, &process) in (0..).zip(&world.processes) {
            let offer =
                |step, is_possible: bool| actions.extend(is_possible.then_some((who, step)));
            world.steps_of(process, self.rules(), offer);
        }
    }

    fn next_state(&self, world: &World, (who, step): (Who, Step)) -> Option<World> {
        let mut next = world.clone();
        next.take(who, step, self.orders[usize::from(who)], self.rules());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::properties(self)
    }
}
