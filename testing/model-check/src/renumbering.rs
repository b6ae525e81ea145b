//! Rule 15: a forced change moves the name to numbers that the lost history cannot have used.
//!
//! The bucket has lost its indexes 3 to 5. Their owner may still commit, and a DELETE of any of its
//! indexes may land at any time. An operator forces a restore up to three times, and then an
//! ordinary attach follows. Any step may be put off for ever.
//!
//! The leader gives up a generation when it begins the next. Listings are atomic here, and the
//! clock of a forced change is taken to be above every earlier generation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use stateright::{Model, Property};

const FORCED_GENERATIONS: RangeInclusive<u8> = 2..=4;
const LAST_GENERATION: u8 = 5;
const NUMBERS_PER_GENERATION: u8 = 10;
/// The former owner has confirmed the first of these, and may go on to the last.
const FORMER_OWNERS_NUMBERS: RangeInclusive<u8> = 5..=7;

/// A way to break the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Every index has the number after that of its predecessor.
    ReusesNumbers,
    /// A forced attach writes only the index with the high number.
    JumpsWithoutAFence,
    /// A forced attach writes only the index after the head, and its commit has the high number.
    JumpsWithTheCommit,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Renumbering {
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The leader orders an attach in the next generation.
    Begin,
    /// The process of this generation makes its next request.
    Advance(u8),
    /// The owner of the lost indexes commits.
    FormerOwnerCommits,
    /// That owner's DELETE of this number lands.
    DeleteLands(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Index {
    number: u8,
    generation: u8,
    is_damaged: bool,
    /// The number and generation of each commit since the restore. Each holds an inline layer.
    commits: BTreeSet<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Reading,
    Attaching { is_last: bool },
    ListingAgain { is_last: bool },
    AwaitingLeader,
    Committing,
    Done,
}

/// The bucket, and the processes that use it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    bucket: BTreeMap<u8, Index>,
    /// For each generation, its stage and the index that it has last proposed.
    actors: BTreeMap<u8, (Stage, Index)>,
    newest_generation: u8,
    former_owners_number: u8,
    /// The commits of which a user has been told.
    reported: BTreeSet<(u8, u8)>,
}

impl World {
    fn head(&self) -> &Index {
        self.bucket.values().next_back().expect("index 1 is never deleted")
    }

    /// Returns whether the key was free.
    fn create(&mut self, index: &Index) -> bool {
        self.bucket.entry(index.number).or_insert_with(|| index.clone()) == index
    }

    fn keeps_what_was_reported(&self) -> bool {
        let is_stored = |&(number, generation): &(u8, u8)| {
            self.bucket.get(&number).is_some_and(|index| index.generation == generation)
        };
        self.reported.is_subset(&self.head().commits) && self.reported.iter().all(is_stored)
    }
}

impl Renumbering {
    /// The number depends only on `index`, so all who follow that index compete for one key.
    fn successor(&self, index: &Index, generation: u8) -> Index {
        let jumps = index.is_damaged && self.flaw != Some(Flaw::ReusesNumbers);
        let least = if jumps { index.generation * NUMBERS_PER_GENERATION } else { 0 };
        Index { number: least.max(index.number + 1), generation, ..index.clone() }
    }

    fn after_reading(&self, head: &Index, generation: u8) -> (Stage, Index) {
        let is_forced = FORCED_GENERATIONS.contains(&generation);
        let is_corrupt = head.is_damaged || head.commits.is_empty();
        if head.generation >= generation || is_forced != is_corrupt {
            return (Stage::Done, Index::default());
        }
        let mut index = Index { is_damaged: is_forced, ..self.successor(head, generation) };
        if is_forced && self.flaw == Some(Flaw::JumpsWithoutAFence) {
            index = self.successor(&index, generation);
        }
        (Stage::Attaching { is_last: !is_forced || self.flaw.is_some() }, index)
    }

    fn advance(&self, world: &mut World, generation: u8) -> Option<(Stage, Index)> {
        let (stage, index) = world.actors.get(&generation)?.clone();
        let is_wanted = generation == world.newest_generation;
        Some(match stage {
            Stage::Reading => self.after_reading(world.head(), generation),
            Stage::Attaching { is_last } if world.create(&index) => {
                (Stage::ListingAgain { is_last }, index)
            }
            Stage::ListingAgain { is_last } if *world.head() == index => match is_last {
                true => (Stage::AwaitingLeader, index),
                false => (Stage::Attaching { is_last: true }, self.successor(&index, generation)),
            },
            Stage::AwaitingLeader if is_wanted => {
                let mut next = Index { is_damaged: false, ..self.successor(&index, generation) };
                next.commits.insert((next.number, generation));
                (Stage::Committing, next)
            }
            Stage::Committing if world.create(&index) && is_wanted => {
                world.reported.extend(index.commits);
                (Stage::Done, Index::default())
            }
            _ => (Stage::Done, Index::default()),
        })
    }
}

impl Model for Renumbering {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let kept =
            [1, 2].map(|number| (number, Index { number, generation: 1, ..Index::default() }));
        vec![World {
            bucket: kept.into(),
            actors: BTreeMap::new(),
            newest_generation: 1,
            former_owners_number: *FORMER_OWNERS_NUMBERS.start(),
            reported: BTreeSet::new(),
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if world.newest_generation < LAST_GENERATION {
            steps.push(Step::Begin);
        }
        if world.former_owners_number < *FORMER_OWNERS_NUMBERS.end() {
            steps.push(Step::FormerOwnerCommits);
        }
        steps.extend(world.actors.keys().copied().map(Step::Advance));
        steps.extend((2..world.former_owners_number - 1).map(Step::DeleteLands));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        match step {
            Step::Begin => {
                next.newest_generation += 1;
                next.actors.insert(next.newest_generation, (Stage::Reading, Index::default()));
            }
            Step::Advance(generation) => {
                let actor = self.advance(&mut next, generation)?;
                next.actors.insert(generation, actor);
            }
            Step::FormerOwnerCommits => {
                let number = world.former_owners_number + 1;
                if next.create(&Index { number, generation: 1, ..Index::default() }) {
                    next.former_owners_number = number;
                }
            }
            Step::DeleteLands(number) => _ = next.bucket.remove(&number),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, world: &World| world.keeps_what_was_reported()),
            Property::sometimes("the restored tenant commits", |_, world: &World| {
                world.reported.iter().any(|&(_, generation)| generation == LAST_GENERATION)
            }),
        ]
    }
}
