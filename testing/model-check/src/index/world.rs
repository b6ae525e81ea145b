//! The state of the bucket and of the processes that use it.

use std::collections::BTreeSet;

/// What a generation has been ordered to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// To attach, and then to commit and sweep.
    Own,
    /// To attach and make a change, for the first leader.
    Make(Change),
    /// To attach and release the name, for the second leader.
    Settle,
    /// To read the head, for the second leader.
    LookUp,
}

/// A change by rule 11.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Change {
    /// Makes an empty tenant.
    Create,
    /// Writes a tombstone, and retires the index before it.
    Delete,
    /// Writes a tombstone, and retires nothing.
    Purge,
    /// Keeps only one layer, and retires the index before.
    Restore,
    /// Brings the retired index back.
    Undelete,
}

/// Why an index was written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Commit {
    #[default]
    Attach,
    Change,
    Release,
    Flush,
    Compaction,
    Expiry,
    Empty,
}

/// A set of keys, as one bit for each index number and one for each layer under `objects/`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Keys(pub(super) u128);

impl Keys {
    pub(super) const MOST_NUMBERS: u8 = 24;
    pub(super) const ALL_INDEXES: Keys = Keys::indexes_below(Keys::MOST_NUMBERS);

    pub(super) fn index(number: u8) -> Keys {
        assert!(number < Keys::MOST_NUMBERS, "the scenario is too long");
        Keys(1 << number)
    }

    pub(super) const fn indexes_below(number: u8) -> Keys {
        Keys(((1 << number) - 1) & !1)
    }

    pub(super) fn object(generation: u8, counter: u8) -> Keys {
        Keys(Keys::index(counter).0 << (Keys::MOST_NUMBERS * generation))
    }

    pub(super) fn objects_above(generation: u8) -> Keys {
        Keys(u128::MAX << (Keys::MOST_NUMBERS * (generation + 1)))
    }

    pub(super) fn with(self, other: Keys) -> Keys {
        Keys(self.0 | other.0)
    }

    pub(super) fn without(self, other: Keys) -> Keys {
        Keys(self.0 & !other.0)
    }

    pub(super) fn meets(self, other: Keys) -> bool {
        self.0 & other.0 != 0
    }

    pub(super) fn is_empty(self) -> bool {
        self.0 == 0
    }

    fn first(self) -> Keys {
        Keys(self.0 & self.0.wrapping_neg())
    }
}

/// The default is what a name's first index follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Index {
    pub(super) number: u8,
    pub(super) generation: u8,
    pub(super) commit: Commit,
    pub(super) attach_indexes: Keys,
    pub(super) is_live: bool,
    pub(super) is_released: bool,
    /// An inline layer is given by the key of its index.
    pub(super) layers: Keys,
    pub(super) retired: Option<u8>,
    /// The generation and the kind of every commit that led here, in five bits each. No rule reads it.
    pub(super) history: u128,
}

impl Index {
    pub(super) fn next(self, generation: u8, commit: Commit) -> Index {
        let number = self.number + 1;
        let own = if commit == Commit::Attach { Keys::index(number) } else { Keys::default() };
        Index {
            number,
            generation,
            commit,
            attach_indexes: self.attach_indexes.with(own),
            is_released: commit == Commit::Release,
            history: self.history << 5 | u128::from(generation - 1) << 3 | commit as u128,
            ..self
        }
    }

    /// The first commit of `role`. A change that does not fit the name's state only releases it.
    pub(super) fn changed(self, generation: u8, role: Role, world: &World) -> Index {
        let live = Index { is_live: true, ..self.next(generation, Commit::Change) };
        let tombstone =
            Index { is_live: false, is_released: true, layers: Keys::default(), ..live };
        let retired = Some(self.number);
        match (role, self.is_live, self.retired) {
            (Role::Make(Change::Create), false, _) => live,
            (Role::Make(Change::Delete), true, _) => Index { retired, ..tombstone },
            (Role::Make(Change::Purge), true, _) => Index { retired: None, ..tombstone },
            (Role::Make(Change::Restore), true, _) => {
                Index { layers: self.layers.first(), retired, ..live }
            }
            (Role::Make(Change::Undelete), false, Some(number)) => {
                Index { layers: world.index(number).layers, retired: None, ..live }
            }
            _ => self.next(generation, Commit::Release),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    #[default]
    Listing,
    Reading,
    Attaching,
    ListingAgain,
    AwaitingOrder,
    Committing,
    Owning,
    /// It commits no more, but may still sweep.
    Ended,
    Done,
}

/// The process of one generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Actor {
    pub(super) stage: Stage,
    /// The number that it takes for the head's.
    pub(super) number: u8,
    pub(super) confirmed: Index,
    pub(super) proposal: Option<Index>,
    /// The head's number when its present listing began.
    pub(super) listing_from: Option<u8>,
    /// The layer that it has uploaded and not committed, if any.
    pub(super) upload: Keys,
}

impl Actor {
    pub(super) fn at(stage: Stage) -> Actor {
        Actor { stage, ..Actor::default() }
    }

    pub(super) fn holding(confirmed: Index, number: u8, stage: Stage) -> Actor {
        Actor { confirmed, number, ..Actor::at(stage) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Term {
    #[default]
    Old,
    New,
    /// The second leader has told a client whether the name has a tenant.
    Answered,
}

/// What must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// An index was reported as confirmed, and the head does not descend from it.
    LostCommit,
    /// The head was not made from the index before it, or has a lower generation.
    BrokenChain,
    /// The head or its retired index names an object that is missing.
    MissingLayer,
    /// A lookup returned an index that was superseded before it began, or that never counted.
    StaleLookup,
    /// A change of the first leader landed after the second leader had answered.
    LateChange,
}

/// See the module's description.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    /// The first object that each number had, from number 1 up.
    pub(super) indexes: Vec<Index>,
    /// Other objects that were sent to a number, with that number.
    pub(super) strays: BTreeSet<(u8, Index)>,
    /// The keys for which a DELETE has been sent.
    pub(super) deleted: Keys,
    pub(super) uploaded: Keys,
    /// The indexes below this have been superseded for two minutes.
    pub(super) deletable_below: u8,
    pub(super) actors: Vec<Actor>,
    pub(super) commits_left: u8,
    pub(super) term: Term,
    pub(super) observed: Option<Violation>,
}

impl World {
    pub(super) fn head_number(&self) -> u8 {
        self.indexes.len() as u8
    }

    /// The default index if that number has had none.
    pub(super) fn index(&self, number: u8) -> Index {
        self.indexes.get(usize::from(number).wrapping_sub(1)).copied().unwrap_or_default()
    }

    /// Everything that a request might find under this number now.
    pub(super) fn contents(&self, number: u8) -> Vec<Option<Index>> {
        let mut contents = vec![(number <= self.head_number()).then(|| self.index(number))];
        if self.deleted.meets(Keys::index(number)) {
            let strays = self.strays.iter().filter(|(at, _)| *at == number);
            contents.extend(strays.map(|&(_, stray)| Some(stray)).chain([None]));
        }
        contents
    }

    /// The numbers that a listing might show as the head's. The number 0 stands for an empty listing.
    pub(super) fn listings(&self, head_at_start: u8) -> impl Iterator<Item = u8> + use<> {
        let certain = (1..=head_at_start).rfind(|&number| !self.deleted.meets(Keys::index(number)));
        certain.unwrap_or(0)..=self.head_number()
    }

    /// What `index` keeps alive.
    pub(super) fn named_by(&self, index: Index) -> Keys {
        let retired =
            index.retired.map(|number| self.index(number).layers.with(Keys::index(number)));
        index.layers.with(retired.unwrap_or_default())
    }

    /// The world after a PUT of `index` under `number` has found the key free.
    pub(super) fn after_put(&self, number: u8, index: Index) -> World {
        let mut world = self.clone();
        if number > self.head_number() {
            world.indexes.push(index);
            if index.commit == Commit::Change && self.term == Term::Answered {
                world.observed = Some(Violation::LateChange);
            }
        } else if index != self.index(number) {
            world.strays.insert((number, index));
        }
        world
    }

    /// What has gone wrong, if anything has.
    pub fn violation(&self) -> Option<Violation> {
        let head = self.index(self.head_number());
        let previous = self.index(self.head_number().saturating_sub(1));
        let follows = head.number == self.head_number()
            && head.history >> 5 == previous.history
            && head.generation >= previous.generation;
        let stored = self.uploaded.with(Keys::ALL_INDEXES).without(self.deleted);
        let is_whole = self.named_by(head).without(stored).is_empty();
        self.observed
            .or((!follows).then_some(Violation::BrokenChain))
            .or((!is_whole).then_some(Violation::MissingLayer))
    }
}
