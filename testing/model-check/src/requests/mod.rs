//! A model of rules D1 to D8: how requests to create and to delete one name reach its index, while
//! the controller restarts on its records, on none, or on a backup.
//!
//! It has no layers and no commits, which the model of the index covers. An order may be carried
//! out at any time after it was given, and a PUT may land at any time after it was sent. A server
//! that takes no more steps has crashed or is cut off.

mod leader;
mod orders;

use stateright::{Model, Property};

use self::leader::{Leader, Life, Record};
use self::orders::{Index, Order, Progress, Task};

/// One size of the model. Each number bounds how often something happens in one run.
#[derive(Clone, Copy, Debug)]
pub struct Requests {
    /// Requests to create.
    pub creations: u8,
    /// Orders to delete, with or without force.
    pub deletions: u8,
    /// Orders to attach, which include those to create.
    pub attaches: u8,
    /// Attaches that the leader gives up on, as in a failover, and orders anew.
    pub failovers: u8,
    /// Restarts of the controller.
    pub restarts: u8,
    /// Backups of its records. Each can be restored at any later restart.
    pub backups: u8,
    /// Times that the index becomes unreadable. It may also be repaired.
    pub damages: u8,
    /// The rule to break, if any.
    pub flaw: Option<RequestFlaw>,
}

/// A mistake that every process of a run makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestFlaw {
    /// The records hold a request to delete.
    SavesADeletion,
    /// The records hold a request to create.
    SavesACreation,
    /// D1: an owner takes an order although it has registered with a later leader.
    IgnoresTheRegistration,
    /// D2: a tombstone replaces any generation of its incarnation.
    DeletesALaterAttachment,
    /// D3: an attachment still passes the check of its index after its deletion has begun.
    ServesWhileDeleting,
    /// D4: after a deletion whose outcome is unknown, the route is confirmed before the attach.
    ConfirmsAfterAnUnansweredOrder,
    /// D4: the route of a tenant that was found in the bucket is confirmed before the attach.
    ConfirmsWhatItHasOnlyFound,
    /// D5: a forced tombstone replaces whatever version the index has by then.
    ForcesAnyVersion,
    /// D5: a forced tombstone is sent whoever leads after the index has been read.
    ForcesWithoutItsLeader,
    /// D6: a creation replaces any tombstone of a lower generation.
    CreatesOverAnyTombstone,
    /// D7: a name whose creation was interrupted is denied without a fence.
    DeniesAnInterruptedCreation,
    /// D8: a creation is sent without an announcement.
    CreatesUnannounced,
    /// D8: a creation is sent whoever leads after it has been announced.
    CreatesWithoutItsLeader,
}

/// Something that holds in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RequestPromise {
    /// An owner's tombstone lands only if a user has asked for it since the last confirmed route.
    ConfirmedRoutesEndDeletions,
    /// A tenant is made only if a user has asked for one since the last deletion, and since the
    /// name was last denied.
    DeletedNamesStayDeleted,
    /// A forced tombstone replaces only an unreadable index, of a tenant that it was asked for.
    ForceSparesOthers,
}

impl RequestPromise {
    /// The name of its property.
    pub fn name(self) -> &'static str {
        match self {
            Self::ConfirmedRoutesEndDeletions => "confirmed routes end deletions",
            Self::DeletedNamesStayDeleted => "deleted names stay deleted",
            Self::ForceSparesOthers => "force spares others",
        }
    }
}

/// The index, the leader, every order that it or an earlier leader has given, and the backups.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    index: Index,
    /// The highest generation of a creation that is announced and could still land, or 0.
    announced: u8,
    leader: Leader,
    orders: Vec<Order>,
    backups: Vec<Record>,
    /// How many requests to create, failovers, restarts and damages there have been.
    used: [u8; 4],
    /// What users have asked for. No process reads these: they are only for the promises.
    may_create: bool,
    may_delete: bool,
    may_force: Option<u8>,
    broken: Option<RequestPromise>,
}

const CREATIONS: usize = 0;
const FAILOVERS: usize = 1;
const RESTARTS: usize = 2;
const DAMAGES: usize = 3;

/// What happens next. A number is the place of an order among the orders, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStep {
    /// A user asks for the tenant.
    UserCreates,
    /// A user asks for its deletion, and the leader orders that.
    UserDeletes,
    /// A user asks for its deletion by force, and the leader orders that.
    UserForces,
    /// The leader has the index read, since it does not know whether the tenant exists.
    Inspects,
    /// The leader gives a server the order to attach that its record asks for.
    OrdersAnAttach,
    /// The leader gives up on the owner, and takes the next generation.
    FailsOver,
    /// The leader hears that its tombstone is in.
    HearsOfTheTombstone(usize),
    /// The records are backed up.
    BacksUp,
    /// The controller restarts on its records.
    Restarts,
    /// It restarts without records.
    RestartsEmpty,
    /// It restarts on the backup of this number.
    Restores(usize),
    /// The server that took this order to attach registers with the present leader.
    Registers(usize),
    /// That server finds its own attachment in the index, and the leader confirms the route.
    ChecksTheIndex(usize),
    /// An owner takes this order to delete, and ends its attachment.
    BeginsDeleting(usize),
    /// A server announces this order to create, and checks that its leader still leads.
    Announces(usize),
    /// A server reads the index, and sends its PUT if it may.
    ReadsTheIndex(usize),
    /// The PUT reaches the store while its condition holds.
    PutLands(usize),
    /// The index becomes unreadable.
    IndexIsDamaged,
    /// It is repaired.
    IndexIsRepaired,
}

impl Requests {
    fn has(&self, flaw: RequestFlaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Requests {
    type State = Cluster;
    type Action = RequestStep;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster {
            index: Index::Tombstone { generation: 0 },
            announced: 0,
            leader: Leader::starting_on(Record::default()),
            orders: Vec::new(),
            backups: Vec::new(),
            used: [0; 4],
            may_create: false,
            may_delete: false,
            may_force: None,
            broken: None,
        }]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<RequestStep>) {
        use RequestStep::*;
        let Cluster { index, leader, orders, backups, used, .. } = cluster;
        let mut offer = |step, is_possible: bool| steps.extend(is_possible.then_some(step));
        let life = leader.record.life;
        let attaches = orders.iter().filter(|it| matches!(it.task, Task::Attach { .. })).count();
        let deletions = orders.iter().filter(|it| it.task.is_deletion()).count();
        let may_order_deletion = deletions < self.deletions.into();
        let needs_attach = matches!(life, Life::Creating | Life::Attaching(_));
        let has_owner = !matches!(life, Life::Unknown | Life::Deleted | Life::ForceDeleting);
        let may_restart = used[RESTARTS] < self.restarts;

        offer(UserCreates, life == Life::Deleted && used[CREATIONS] < self.creations);
        let is_served = matches!(life, Life::Attached(_)) && leader.is_confirmed;
        offer(UserDeletes, is_served && may_order_deletion);
        let is_stuck = needs_attach || life == Life::Unknown;
        offer(UserForces, is_stuck && index.is_unreadable() && may_order_deletion);
        offer(Inspects, life == Life::Unknown && !index.is_unreadable() && !cluster.awaits_fence());
        let is_unordered = leader.record.owner.is_none();
        offer(OrdersAnAttach, needs_attach && is_unordered && attaches < self.attaches.into());
        offer(FailsOver, has_owner && used[FAILOVERS] < self.failovers);
        offer(BacksUp, may_restart && backups.len() < self.backups.into());
        offer(Restarts, may_restart);
        offer(RestartsEmpty, may_restart);
        (0..backups.len()).for_each(|backup| offer(Restores(backup), may_restart));
        let is_sound = matches!(index, Index::Live { is_readable: true, .. });
        offer(IndexIsDamaged, is_sound && used[DAMAGES] < self.damages);
        offer(IndexIsRepaired, index.is_unreadable());

        for (at, order) in orders.iter().enumerate() {
            let is_attach = matches!(order.task, Task::Attach { .. });
            let is_serving = is_attach && order.progress == Progress::Done;
            let is_on_record = matches!(life, Life::Attached(_)) && leader.record.owner == Some(at);
            offer(Registers(at), is_serving && !order.is_of_this_term);
            offer(
                ChecksTheIndex(at),
                is_serving && order.is_of_this_term && is_on_record && index.is_owned_by(at),
            );
            offer(BeginsDeleting(at), cluster.may_begin_deleting(order));
            offer(Announces(at), is_attach && order.progress == Progress::Given);
            offer(ReadsTheIndex(at), order.progress == Progress::Taken);
            offer(PutLands(at), order.may_land(*index, self));
            let is_buried = order.task.is_deletion() && order.progress == Progress::Done;
            offer(HearsOfTheTombstone(at), is_buried && leader.awaited == Some(at));
        }
    }

    fn next_state(&self, cluster: &Cluster, step: RequestStep) -> Option<Cluster> {
        use RequestStep::*;
        let mut next = cluster.clone();
        let saved = cluster.leader.record.as_saved(self);
        match step {
            UserCreates => next.create(),
            UserDeletes => next.delete(),
            UserForces => next.force(),
            Inspects => next.inspect(self),
            OrdersAnAttach => next.order_attach(),
            FailsOver => next.fail_over(self),
            HearsOfTheTombstone(at) => next.note_tombstone(cluster.orders[at].tombstone()),
            BacksUp => next.backups.push(saved),
            Restarts => next.restart_on(saved, self),
            RestartsEmpty => next.restart_on(Record::default(), self),
            Restores(backup) => next.restart_on(cluster.backups[backup], self),
            Registers(at) => next.register(at, self),
            ChecksTheIndex(_) => next.leader.is_confirmed = true,
            BeginsDeleting(at) => next.begin_deleting(at, self),
            Announces(at) => next.announce(at, self),
            ReadsTheIndex(at) => next.read_the_index(at, self),
            PutLands(at) => next.land(at),
            IndexIsDamaged | IndexIsRepaired => {
                next.used[DAMAGES] += u8::from(step == IndexIsDamaged);
                if let Index::Live { is_readable, .. } = &mut next.index {
                    *is_readable = step == IndexIsRepaired;
                }
            }
        }
        if !next.index.is_free_below(next.announced) {
            next.announced = 0;
        }
        next.may_delete &= !next.leader.has_a_confirmed_route();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use RequestPromise::*;
        let mut properties = vec![
            Property::always(ConfirmedRoutesEndDeletions.name(), |_, it: &Cluster| {
                it.broken != Some(ConfirmedRoutesEndDeletions)
            }),
            Property::always(DeletedNamesStayDeleted.name(), |_, it: &Cluster| {
                it.broken != Some(DeletedNamesStayDeleted)
            }),
            Property::always(ForceSparesOthers.name(), |_, it: &Cluster| {
                it.broken != Some(ForceSparesOthers)
            }),
            Property::sometimes("a deleted name is created again", |_, it: &Cluster| {
                it.leader.has_a_confirmed_route() && it.tombstones().count() > 0
            }),
            Property::sometimes(
                "a route is confirmed while a tombstone is on its way",
                |_, it: &Cluster| {
                    let is_on_its_way = |order: &Order| {
                        order.task.is_deletion()
                            && matches!(
                                order.progress,
                                Progress::Sent { body: Index::Tombstone { .. }, .. }
                            )
                    };
                    it.orders.iter().any(is_on_its_way) && it.leader.has_a_confirmed_route()
                },
            ),
        ];
        if self.damages > 0 {
            properties.push(Property::sometimes("force deletes a tenant", |_, it: &Cluster| {
                it.tombstones().any(|order| order.task == Task::Force)
            }));
        }
        properties
    }
}

impl Cluster {
    /// The orders whose tombstones have landed.
    fn tombstones(&self) -> impl Iterator<Item = &Order> {
        let done = self.orders.iter().filter(|order| order.progress == Progress::Done);
        done.filter(|order| order.task.is_deletion())
    }
}
