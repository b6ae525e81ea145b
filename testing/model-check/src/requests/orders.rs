//! What a server does with an order. It mirrors `http/control.rs` of the server, and `attach.rs`
//! and `tombstone.rs` of `tidewell-index`.

use super::leader::Life;
use super::{Cluster, RequestFlaw, RequestPromise, Requests};

/// A missing index is a tombstone of generation 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Index {
    /// `owner` is the order that attached it, and stands for its nonce.
    Live {
        incarnation: u8,
        generation: u8,
        owner: usize,
        is_readable: bool,
    },
    Tombstone {
        generation: u8,
    },
}

impl Index {
    pub(super) fn generation(self) -> u8 {
        let (Index::Live { generation, .. } | Index::Tombstone { generation }) = self;
        generation
    }

    pub(super) fn incarnation(self) -> Option<u8> {
        if let Index::Live { incarnation, .. } = self { Some(incarnation) } else { None }
    }

    pub(super) fn is_free_below(self, limit: u8) -> bool {
        matches!(self, Index::Tombstone { generation } if generation < limit)
    }

    pub(super) fn is_unreadable(self) -> bool {
        matches!(self, Index::Live { is_readable: false, .. })
    }

    pub(super) fn is_owned_by(self, at: usize) -> bool {
        matches!(self, Index::Live { owner, .. } if owner == at)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Task {
    /// Without an incarnation it is a creation. The incarnation is filled in when it has attached.
    Attach {
        incarnation: Option<u8>,
        seen: u8,
    },
    /// `owner` is the order that made the attachment.
    Delete {
        incarnation: u8,
        owner: usize,
    },
    Force,
    /// Keeps out the creations up to the order's generation.
    Fence,
}

impl Task {
    pub(super) fn is_deletion(self) -> bool {
        matches!(self, Task::Delete { .. } | Task::Force)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Progress {
    /// An order to delete that is on its way to the owner, or one to create that is not yet announced.
    Given,
    Taken,
    Sent {
        condition: Index,
        body: Index,
    },
    /// The attachment serves, or the tombstone is in.
    Done,
    /// It was refused, or its attachment has ended.
    Over,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Order {
    pub(super) task: Task,
    /// That of the attachment, or of a forced tombstone.
    pub(super) generation: u8,
    /// Whether the present leader gave it, or its server has registered with the present leader.
    pub(super) is_of_this_term: bool,
    pub(super) progress: Progress,
}

impl Order {
    /// The generation of the tombstone that an order to delete writes.
    pub(super) fn tombstone(&self) -> u8 {
        self.generation + u8::from(self.task != Task::Force)
    }

    pub(super) fn may_land(&self, index: Index, rules: &Requests) -> bool {
        let is_unconditional = self.task == Task::Force && rules.has(RequestFlaw::ForcesAnyVersion);
        matches!(self.progress, Progress::Sent { condition, .. } if condition == index || is_unconditional)
    }
}

impl Cluster {
    /// An order of the present leader names the owner's registration with that leader.
    pub(super) fn may_begin_deleting(&self, order: &Order) -> bool {
        let Task::Delete { owner, .. } = order.task else { return false };
        let owner = self.orders[owner];
        (order.progress, owner.progress) == (Progress::Given, Progress::Done)
            && (owner.is_of_this_term || !order.is_of_this_term)
    }

    /// An owner that registers refuses every order of an earlier leader from then on.
    pub(super) fn refuse_earlier_orders(&mut self, at: usize) {
        for order in self.orders.iter_mut().filter(|order| !order.is_of_this_term) {
            let is_for_it = matches!(order.task, Task::Delete { owner, .. } if owner == at);
            if is_for_it && order.progress == Progress::Given {
                order.progress = Progress::Over;
            }
        }
    }

    pub(super) fn begin_deleting(&mut self, at: usize, rules: &Requests) {
        self.orders[at].progress = Progress::Taken;
        if let Task::Delete { owner, .. } = self.orders[at].task
            && !rules.has(RequestFlaw::ServesWhileDeleting)
        {
            self.orders[owner].progress = Progress::Over;
        }
    }

    /// The announcement is in the bucket even if the leader turns out to have changed.
    pub(super) fn announce(&mut self, at: usize, rules: &Requests) {
        let order = &mut self.orders[at];
        order.progress = Progress::Taken;
        let has_tenant = matches!(self.index, Index::Live { is_readable: true, .. });
        if !has_tenant && !rules.has(RequestFlaw::CreatesUnannounced) {
            self.announced = self.announced.max(order.generation);
            if !order.is_of_this_term && !rules.has(RequestFlaw::CreatesWithoutItsLeader) {
                order.progress = Progress::Over;
            }
        }
    }

    pub(super) fn read_the_index(&mut self, at: usize, rules: &Requests) {
        let (order, condition) = (self.orders[at], self.index);
        let tombstone = |generation| Some(Index::Tombstone { generation });
        let body = match (order.task, condition) {
            (Task::Attach { incarnation, seen }, _) => self.fence(at, incarnation, seen, rules),
            (
                Task::Delete { incarnation: meant, .. },
                Index::Live { incarnation, generation, is_readable: true, .. },
            ) if incarnation == meant
                && (generation == order.generation
                    || rules.has(RequestFlaw::DeletesALaterAttachment)) =>
            {
                tombstone(generation + 1)
            }
            (Task::Force, Index::Live { generation, is_readable: false, .. })
                if generation < order.generation
                    && (order.is_of_this_term
                        || rules.has(RequestFlaw::ForcesWithoutItsLeader)) =>
            {
                tombstone(order.generation)
            }
            (Task::Fence, _) if condition.is_free_below(order.generation) => {
                tombstone(order.generation)
            }
            _ => None,
        };
        self.orders[at].progress =
            body.map_or(Progress::Over, |body| Progress::Sent { condition, body });
    }

    /// The root that an attach proposes, if it is not refused.
    fn fence(
        &mut self,
        at: usize,
        wanted: Option<u8>,
        seen: u8,
        rules: &Requests,
    ) -> Option<Index> {
        let (generation, stored) = (self.orders[at].generation, self.index.generation());
        let is_gone = match (wanted, self.index.incarnation()) {
            (None, None) => stored > seen && !rules.has(RequestFlaw::CreatesOverAnyTombstone),
            (None, Some(_)) => false,
            (wanted, living) => wanted != living,
        };
        if self.index.is_unreadable() {
            return None;
        }
        if is_gone || stored >= generation {
            self.attach_refused(at, is_gone);
            return None;
        }
        let incarnation = self.index.incarnation().unwrap_or(generation);
        Some(Index::Live { incarnation, generation, owner: at, is_readable: true })
    }

    pub(super) fn land(&mut self, at: usize) {
        let order = &mut self.orders[at];
        let Progress::Sent { body, .. } = order.progress else { return };
        let replaced = std::mem::replace(&mut self.index, body);
        order.progress = Progress::Done;
        let (is_allowed, promise) = match order.task {
            Task::Attach { .. } => (
                self.may_create || replaced.incarnation().is_some(),
                RequestPromise::DeletedNamesStayDeleted,
            ),
            // Its condition is a tombstone, so it deletes nothing.
            Task::Fence => return,
            Task::Delete { .. } => (self.may_delete, RequestPromise::ConfirmedRoutesEndDeletions),
            Task::Force => (
                replaced.is_unreadable() && replaced.incarnation() == self.may_force,
                RequestPromise::ForceSparesOthers,
            ),
        };
        self.broken = self.broken.or((!is_allowed).then_some(promise));
        let Some(incarnation) = body.incarnation() else {
            (self.may_create, self.may_delete, self.may_force) = (false, false, None);
            return;
        };
        order.task = Task::Attach { incarnation: Some(incarnation), seen: 0 };
        // An attach serves only if its leader has outlasted the commit.
        if !order.is_of_this_term {
            order.progress = Progress::Over;
        } else if self.leader.record.owner == Some(at) {
            (self.leader.record.life, self.leader.is_confirmed) =
                (Life::Attached(incarnation), true);
        }
    }
}
