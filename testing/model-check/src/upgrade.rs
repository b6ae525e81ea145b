//! The upgrade of one name, although the old version has not been stopped.
//!
//! An old owner commits, and deletes what it drops. Another old server attaches or creates the name.
//! Two runs of the upgrade race, and either may stall for ever, which covers a crash and a second try.
//! Once the old servers have stopped for good, a stale backup may put any earlier root back. If the name
//! is then marked as damaged, an operator may put any root back once more, and a later run repairs the
//! name with index 2.
//!
//! Left out are origins, floors, chunks, the label and leases. An old attach reads
//! the root and the floor markers in one step.

use std::collections::BTreeSet;

use stateright::{Model, Property};

const MOST_COMMITS: usize = 3;

/// A way to break the upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The old root is not replaced by a name key.
    NoFreeze,
    /// That write has no condition.
    UnconditionalFreeze,
    /// The old root is deleted instead.
    DeletesTheRoot,
    /// A new name gets no name key.
    NoNameKey,
    /// Old servers take the name key for damage, and so may delete the tenant by force.
    NameKeyLooksDamaged,
    /// The floor markers are not checked.
    NoCheck,
    /// They are checked before the freeze, and not afterwards.
    EarlyCheck,
    /// They are not checked for a repair.
    UncheckedRepair,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Upgrade {
    /// Whether the name has a tenant. If not, the new version creates it.
    pub has_tenant: bool,
    /// The step to break.
    pub flaw: Option<Flaw>,
}

/// A generation and a sequence number. It names a root, its floor marker, and its commit's layer.
type Place = (u8, u8);

/// An old root. It names only the layer of its last commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Root {
    place: Place,
    commits: Vec<Place>,
}

/// The object at `indexes/TENANT`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Key {
    #[default]
    Absent,
    Root(Root),
    Frozen(Root),
}

/// An old server's next step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum OldStep {
    #[default]
    Read,
    Attach(Key),
    /// It blocks the marker of the next commit of this former generation.
    Seal(u8),
    ListAgain,
    Mark,
    Report,
    Commit,
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct OldServer {
    step: OldStep,
    root: Root,
}

/// A run's next step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum RunStep {
    #[default]
    Read,
    Freeze(Key),
    Check(Root),
    Create(Index),
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Run {
    step: RunStep,
    /// Whether it found index 1 damaged, and so may write index 2.
    is_repair: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Index {
    Sound(Root),
    Damaged,
}

/// The bucket, and all who use it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    key: Key,
    earlier_roots: BTreeSet<Root>,
    roots_put_back: u8,
    markers: BTreeSet<Place>,
    seals: BTreeSet<Place>,
    head: Option<Index>,
    old_servers: [OldServer; 2],
    runs: [Run; 2],
    reported_commits: BTreeSet<Place>,
    deleted_layers: BTreeSet<Place>,
}

impl Key {
    fn root(&self) -> Root {
        match self {
            Key::Absent => Root::default(),
            Key::Root(root) | Key::Frozen(root) => root.clone(),
        }
    }
}

impl World {
    /// Whether no marker shows that `root` has been rolled back.
    fn explains_markers(&self, root: &Root) -> bool {
        let (generation, sequence) = root.place;
        self.markers.iter().all(|&it| it == root.place || it.0 <= generation && it.1 < sequence)
    }

    fn write_key(&mut self, key: Key) {
        if let Key::Root(replaced) = std::mem::replace(&mut self.key, key) {
            self.earlier_roots.insert(replaced);
        }
    }
}

/// Who takes the next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The old servers stop, and this one of the earlier roots is put back.
    PutBack(usize),
    /// This old server takes its next step.
    OldServer(usize),
    /// This run of the upgrade takes its next step.
    Run(usize),
}

impl Upgrade {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Takes an old server's step and returns the one after it, or `None` if it cannot go on now.
    fn step_old_server(&self, world: &mut World, at: usize) -> Option<OldStep> {
        let OldServer { step, mut root } = world.old_servers[at].clone();
        let generation = at as u8 + 1;
        let is_frozen = matches!(world.key, Key::Frozen(_));
        let next = match step {
            OldStep::Read if is_frozen && self.has(Flaw::NameKeyLooksDamaged) => {
                world.deleted_layers.extend(world.key.root().commits);
                world.write_key(Key::Root(Root { place: (generation, 0), commits: Vec::new() }));
                OldStep::Done
            }
            OldStep::Read if !is_frozen => {
                let found = world.key.root();
                let may_attach = found.place.0 < generation && world.explains_markers(&found);
                may_attach.then(|| OldStep::Attach(world.key.clone()))?
            }
            OldStep::Attach(found) if found == world.key => {
                let (former_generation, sequence) = found.root().place;
                root = Root { place: (generation, sequence + 1), ..found.root() };
                world.write_key(Key::Root(root.clone()));
                OldStep::Seal(former_generation)
            }
            OldStep::Seal(former_generation) => {
                let seal = (former_generation, root.place.1);
                world.seals.extend((!world.markers.contains(&seal)).then_some(seal));
                OldStep::ListAgain
            }
            OldStep::ListAgain if world.explains_markers(&root) => OldStep::Mark,
            OldStep::Mark if !world.seals.contains(&root.place) => {
                world.markers.insert(root.place);
                OldStep::Report
            }
            OldStep::Report => {
                world.reported_commits.extend(&root.commits);
                world.deleted_layers.extend(root.commits.iter().rev().skip(1));
                OldStep::Commit
            }
            OldStep::Commit
                if world.key == Key::Root(root.clone()) && root.commits.len() < MOST_COMMITS =>
            {
                root.place.1 += 1;
                root.commits.push(root.place);
                world.write_key(Key::Root(root.clone()));
                OldStep::Mark
            }
            _ => return None,
        };
        world.old_servers[at].root = root;
        Some(next)
    }

    /// The same for a run of the upgrade.
    fn step_run(&self, world: &mut World, at: usize) -> Option<RunStep> {
        let Run { step, is_repair } = world.runs[at].clone();
        Some(match step {
            RunStep::Read => {
                world.runs[at].is_repair = world.head == Some(Index::Damaged);
                match &world.key {
                    Key::Frozen(root) => RunStep::Check(root.clone()),
                    key if self.has(Flaw::EarlyCheck) && !world.explains_markers(&key.root()) => {
                        return None;
                    }
                    key => RunStep::Freeze(key.clone()),
                }
            }
            RunStep::Freeze(found) => self.freeze(world, &found),
            RunStep::Check(root) => {
                let is_sound = world.explains_markers(&root)
                    || matches!(self.flaw, Some(Flaw::NoCheck | Flaw::EarlyCheck))
                    || is_repair && self.has(Flaw::UncheckedRepair);
                RunStep::Create(if is_sound { Index::Sound(root) } else { Index::Damaged })
            }
            RunStep::Create(index) => {
                if world.head == is_repair.then_some(Index::Damaged) {
                    world.head = Some(index);
                }
                RunStep::Done
            }
            RunStep::Done => return None,
        })
    }

    /// A name that the old version never had is being created: it gets its name key, and then index 1.
    fn freeze(&self, world: &mut World, found: &Key) -> RunStep {
        let is_creation = *found == Key::Absent;
        if !self.has(if is_creation { Flaw::NoNameKey } else { Flaw::NoFreeze }) {
            if world.key != *found && !self.has(Flaw::UnconditionalFreeze) {
                return RunStep::Read;
            }
            let deletes = !is_creation && self.has(Flaw::DeletesTheRoot);
            world.write_key(if deletes { Key::Absent } else { Key::Frozen(found.root()) });
        }
        match is_creation {
            true => RunStep::Create(Index::Sound(Root::default())),
            false => RunStep::Check(found.root()),
        }
    }
}

impl Model for Upgrade {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        if self.has_tenant {
            let root = Root { place: (1, 1), commits: vec![(1, 1)] };
            world.key = Key::Root(root.clone());
            world.markers.insert(root.place);
            world.reported_commits.insert(root.place);
            world.old_servers[0] = OldServer { step: OldStep::Commit, root };
        }
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        let most_put_back = if world.head == Some(Index::Damaged) { 2 } else { 1 };
        if world.roots_put_back < most_put_back {
            actions.extend((0..world.earlier_roots.len()).map(Action::PutBack));
        }
        for at in 0..2 {
            actions.extend([Action::OldServer(at), Action::Run(at)]);
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut world = world.clone();
        match action {
            Action::PutBack(at) => {
                let root = world.earlier_roots.iter().nth(at)?.clone();
                world.write_key(Key::Root(root));
                world.roots_put_back += 1;
                world.old_servers.iter_mut().for_each(|server| server.step = OldStep::Done);
            }
            Action::OldServer(at) => {
                world.old_servers[at].step = self.step_old_server(&mut world, at)?;
            }
            Action::Run(at) => world.runs[at].step = self.step_run(&mut world, at)?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("nothing is lost", |model: &Upgrade, world: &World| {
            match &world.head {
                None => true,
                // A flaw must be caught for being unsafe, and not for a false alarm.
                Some(Index::Damaged) => world.roots_put_back > 0 || model.flaw.is_some(),
                Some(Index::Sound(Root { commits, .. })) => {
                    world.reported_commits.iter().all(|commit| commits.contains(commit))
                        && commits.last().is_none_or(|layer| !world.deleted_layers.contains(layer))
                }
            }
        })]
    }
}

impl World {
    /// Whether a name that was marked as damaged has been repaired by a root that was put back.
    pub fn is_repaired(&self) -> bool {
        self.roots_put_back == 2 && matches!(self.head, Some(Index::Sound(_)))
    }
}
