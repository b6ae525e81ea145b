//! No two controllers lead at once, although etcd may drop the leader's key at any moment.
//!
//! Three controllers have leases of different lengths. Time is discrete, and a request takes none.
//! A controller is taken to notice a wipe of etcd, which in the real system lowers the revision or
//! leaves a gap between two reads. Left out are restored snapshots and clocks that stop.

use stateright::{Model, Property};

const LEASE_TICKS: [u8; 3] = [1, 2, 3];
const LONGEST_LEASE_TICKS: u8 = 3;

/// A way to break the election.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A controller that watched the key vanish stands at once.
    TrustsAMissingKey,
    /// A leader renews its lease without answering a challenge.
    IgnoresAChallenge,
    /// A controller that may have missed a renewal waits only for its own lease.
    WaitsForItsOwnLease,
    /// A claim demands only that the key is missing, and not that the note is unchanged.
    ClaimsDespiteANewNote,
    /// A leader goes on acting after it has resigned.
    ActsAfterResigning,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Election {
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// What a controller's next read will tell it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum News {
    None,
    NoteWritten,
    #[default]
    HistoryUnknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Controller {
    lease_ticks: u8,
    wait_ticks: u8,
    news: News,
    saw_key: bool,
    may_claim: bool,
}

/// etcd and the controllers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    holder: Option<usize>,
    /// The note's leader, and the lease that it states.
    note: Option<(usize, u8)>,
    is_challenged: bool,
    controllers: [Controller; 3],
}

/// One step. A number names a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names describe them")]
pub enum Step {
    Tick,
    Challenge,
    DropKey,
    Wipe,
    Look(usize),
    Claim(usize),
    Renew(usize),
    Resign(usize),
    Restart(usize),
}

impl World {
    fn tell_all(&mut self, news: News) {
        self.controllers.iter_mut().for_each(|it| it.news = it.news.max(news));
    }

    fn write_note(&mut self, writer: usize, lease_ticks: u8) {
        self.is_challenged = false;
        self.note = Some((writer, lease_ticks));
        self.tell_all(News::NoteWritten);
    }
}

impl Election {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn look(&self, world: &mut World, id: usize) {
        let it = &mut world.controllers[id];
        it.wait_ticks = match (it.news, world.note) {
            (News::HistoryUnknown, _) if self.has(Flaw::WaitsForItsOwnLease) => LEASE_TICKS[id],
            (News::None, Some(_)) if self.has(Flaw::TrustsAMissingKey) => 0,
            (News::None, Some((_, ticks))) if it.saw_key && !world.is_challenged => {
                it.wait_ticks.max(ticks)
            }
            (News::None, _) => it.wait_ticks,
            (News::NoteWritten, Some((_, 0))) => 0,
            (News::NoteWritten, Some((_, ticks))) => it.wait_ticks.max(ticks),
            _ => LONGEST_LEASE_TICKS,
        };
        it.news = News::None;
        it.saw_key = world.holder.is_some();
        it.may_claim = world.holder.is_none() && it.wait_ticks == 0;
    }
}

impl Model for Election {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::DropKey, Step::Wipe]);
        if world.holder.is_some() && !world.is_challenged {
            steps.push(Step::Challenge);
        }
        for (id, it) in world.controllers.iter().enumerate() {
            steps.extend([Step::Look(id), Step::Restart(id)]);
            let is_unchanged = it.news == News::None || self.has(Flaw::ClaimsDespiteANewNote);
            if it.may_claim && is_unchanged && world.holder.is_none() {
                steps.push(Step::Claim(id));
            }
            if it.lease_ticks > 0 && world.holder == Some(id) {
                steps.push(Step::Renew(id));
            }
            if it.lease_ticks > 0 && world.note == Some((id, LEASE_TICKS[id])) {
                steps.push(Step::Resign(id));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = *world;
        match step {
            Step::Tick => world.controllers.iter_mut().for_each(|it| {
                it.lease_ticks = it.lease_ticks.saturating_sub(1);
                it.wait_ticks = it.wait_ticks.saturating_sub(1);
            }),
            Step::Challenge => {
                world.is_challenged = true;
                world.tell_all(News::NoteWritten);
            }
            Step::DropKey => world.holder = None,
            Step::Wipe => {
                (world.holder, world.note) = (None, None);
                world.tell_all(News::HistoryUnknown);
            }
            Step::Look(id) => self.look(&mut world, id),
            Step::Renew(id) if !world.is_challenged || self.has(Flaw::IgnoresAChallenge) => {
                world.controllers[id].lease_ticks = LEASE_TICKS[id];
            }
            Step::Claim(id) | Step::Renew(id) => {
                world.holder = Some(id);
                world.controllers[id].may_claim = false;
                world.controllers[id].lease_ticks = LEASE_TICKS[id];
                world.write_note(id, LEASE_TICKS[id]);
            }
            Step::Resign(id) => {
                if !self.has(Flaw::ActsAfterResigning) {
                    world.controllers[id].lease_ticks = 0;
                }
                world.holder = None;
                world.write_note(id, 0);
            }
            Step::Restart(id) => world.controllers[id] = Controller::default(),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("one leader", |_, world: &World| {
            world.controllers.iter().filter(|it| it.lease_ticks > 0).count() <= 1
        })]
    }
}
