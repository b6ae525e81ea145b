//! What the leader keeps and decides. It mirrors `records.rs` and `placement` of the controller.

use super::orders::{Index, Order, Progress, Task};
use super::{CREATIONS, Cluster, FAILOVERS, RESTARTS, RequestFlaw, Requests};

/// The stages of the name. A number is an incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Life {
    #[default]
    Unknown,
    Deleted,
    Creating,
    Attaching(u8),
    Attached(u8),
    Deleting(u8),
    ForceDeleting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Record {
    pub(super) life: Life,
    generation: u8,
    /// The generation of a tombstone that has been seen.
    seen: u8,
    /// The order that attaches this generation, once it has been given.
    pub(super) owner: Option<usize>,
}

impl Record {
    /// What a later leader makes of it. That leader lists the bucket before it believes `Deleted`.
    pub(super) fn as_saved(self, rules: &Requests) -> Record {
        let life = match self.life {
            Life::Deleting(_) if rules.has(RequestFlaw::SavesADeletion) => self.life,
            Life::Creating if rules.has(RequestFlaw::SavesACreation) => self.life,
            Life::Deleting(incarnation) => Life::Attached(incarnation),
            Life::Attaching(_) | Life::Attached(_) => self.life,
            Life::Unknown | Life::Deleted | Life::Creating | Life::ForceDeleting => Life::Unknown,
        };
        let has_owner = matches!(life, Life::Attached(_) | Life::Deleting(_));
        Record { life, owner: self.owner.filter(|_| has_owner), ..self }
    }

    /// Takes a generation above `stored`, which has yet to be attached.
    pub(super) fn reissue(&mut self, stored: u8) {
        (self.generation, self.owner) = (self.generation.max(stored) + 1, None);
        if let Life::Attached(incarnation) | Life::Deleting(incarnation) = self.life {
            self.life = Life::Attaching(incarnation);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Leader {
    pub(super) record: Record,
    pub(super) is_confirmed: bool,
    /// The order to delete whose answer it is waiting for.
    pub(super) awaited: Option<usize>,
}

impl Leader {
    pub(super) fn starting_on(record: Record) -> Leader {
        Leader { record, is_confirmed: false, awaited: None }
    }

    pub(super) fn has_a_confirmed_route(&self) -> bool {
        self.is_confirmed && matches!(self.record.life, Life::Attaching(_) | Life::Attached(_))
    }
}

impl Cluster {
    fn give(&mut self, task: Task, progress: Progress) -> Option<usize> {
        let generation = self.leader.record.generation;
        self.orders.push(Order { task, generation, is_of_this_term: true, progress });
        Some(self.orders.len() - 1)
    }

    pub(super) fn create(&mut self) {
        self.used[CREATIONS] += 1;
        self.may_create = true;
        self.leader.record.life = Life::Creating;
        self.leader.record.reissue(0);
    }

    pub(super) fn delete(&mut self) {
        if let Life::Attached(incarnation) = self.leader.record.life {
            (self.leader.record.life, self.leader.is_confirmed) =
                (Life::Deleting(incarnation), false);
            self.may_delete = true;
            self.order_deletion();
        }
    }

    fn order_deletion(&mut self) {
        if let Record { life: Life::Deleting(incarnation), owner: Some(owner), .. } =
            self.leader.record
        {
            self.leader.awaited = self.give(Task::Delete { incarnation, owner }, Progress::Given);
        }
    }

    /// The tombstone's generation passes the index's, as the names of the objects show it.
    pub(super) fn force(&mut self) {
        self.may_force = self.index.incarnation();
        (self.leader.record.life, self.leader.is_confirmed) = (Life::ForceDeleting, false);
        self.leader.record.reissue(self.index.generation());
        self.leader.awaited = self.give(Task::Force, Progress::Taken);
    }

    /// Whether the name is free, and an interrupted creation has yet to be kept out.
    pub(super) fn awaits_fence(&self) -> bool {
        let is_open =
            |it: &Order| it.task == Task::Fence && self.index.is_free_below(it.generation);
        self.orders.iter().filter(|it| it.is_of_this_term).any(is_open)
    }

    pub(super) fn inspect(&mut self, rules: &Requests) {
        match self.index {
            Index::Tombstone { generation } => self.note_tombstone(generation),
            Index::Live { incarnation, generation, .. } => {
                self.leader.record.life = Life::Attaching(incarnation);
                self.leader.record.reissue(generation);
                self.leader.is_confirmed = rules.has(RequestFlaw::ConfirmsWhatItHasOnlyFound);
            }
        }
    }

    pub(super) fn note_tombstone(&mut self, stored: u8) {
        self.may_create = false;
        let Record { generation, seen, .. } = self.leader.record;
        let (generation, seen) = (generation.max(stored), seen.max(stored));
        self.leader =
            Leader::starting_on(Record { life: Life::Deleted, generation, seen, owner: None });
    }

    pub(super) fn order_attach(&mut self) {
        let Record { life, seen, .. } = self.leader.record;
        let incarnation = if let Life::Attaching(it) = life { Some(it) } else { None };
        let progress = if incarnation.is_some() { Progress::Taken } else { Progress::Given };
        self.leader.record.owner = self.give(Task::Attach { incarnation, seen }, progress);
    }

    pub(super) fn fail_over(&mut self, rules: &Requests) {
        self.used[FAILOVERS] += 1;
        let was_deleting = self.leader.awaited.take().is_some();
        self.leader.is_confirmed |=
            was_deleting && rules.has(RequestFlaw::ConfirmsAfterAnUnansweredOrder);
        self.leader.record.reissue(0);
    }

    /// Takes in that the index has refused an attach, if the leader is waiting for that one.
    pub(super) fn attach_refused(&mut self, at: usize, is_gone: bool) {
        let (record, stored) = (&mut self.leader.record, self.index.generation());
        if record.owner != Some(at) || !self.orders[at].is_of_this_term {
            return;
        }
        match (record.life, is_gone) {
            (Life::Creating, true) => record.seen = stored,
            (_, true) => (record.life, self.leader.is_confirmed) = (Life::Unknown, false),
            (_, false) => {}
        }
        record.reissue(stored);
    }

    pub(super) fn restart_on(&mut self, record: Record, rules: &Requests) {
        self.used[RESTARTS] += 1;
        self.orders.iter_mut().for_each(|order| order.is_of_this_term = false);
        self.leader = Leader::starting_on(record);
        let is_interrupted = record.life == Life::Unknown && record.generation > record.seen;
        let generation = self.announced.max(if is_interrupted { record.generation } else { 0 });
        if generation > 0 && !rules.has(RequestFlaw::DeniesAnInterruptedCreation) {
            let (task, progress) = (Task::Fence, Progress::Taken);
            self.orders.push(Order { task, generation, is_of_this_term: true, progress });
        }
        // Only a flaw saves a deletion, and the new leader then orders it again.
        self.order_deletion();
    }

    /// The leader takes a server's word for a generation that is above its record's.
    pub(super) fn register(&mut self, at: usize, rules: &Requests) {
        if !rules.has(RequestFlaw::IgnoresTheRegistration) {
            self.refuse_earlier_orders(at);
        }
        let order = &mut self.orders[at];
        order.is_of_this_term = true;
        if let Task::Attach { incarnation: Some(incarnation), .. } = order.task
            && order.generation > self.leader.record.generation
        {
            let (life, generation) = (Life::Attached(incarnation), order.generation);
            let record = Record { life, generation, owner: Some(at), ..self.leader.record };
            self.leader = Leader::starting_on(record);
        }
    }
}
