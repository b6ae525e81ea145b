//! Rules 5 and 17: an adoption carries over every commit that the former cluster reports, even if that
//! cluster is still running.
//!
//! There is one name, which starts unused. The former cluster attaches it, also by force, commits and
//! hands it over, at any moment of the adoption. Its leader always finds a generation that is high enough.
//! The claim is this adoption's. An attach passes over that of an earlier one, so the model has none.

use stateright::{Model, Property};

const ATTACHMENTS: usize = 3;
const COMMITS: usize = 3;

/// A way to break the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Servers read the label only as they start.
    AttachIgnoresTheLabel,
    /// An attach reads the label before it writes its index.
    LabelIsReadFirst,
    /// The adoption lists the names before it claims the label.
    NamesAreListedFirst,
    /// The adoption does not fence a forced attach.
    DamagedHeadIsNotFenced,
    /// The adoption does not fence a head that it cannot read.
    UnreadableHeadIsNotFenced,
    /// The fence copies the name of a successor, so that the next attach passes for a planned move.
    FenceKeepsTheSuccessor,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Adoption {
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// One request to the store, by the adoption or by the attachment with this place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Step {
    ReadHead { is_forced: bool },
    CreateAttachIndex(usize),
    ReadLabel(usize),
    Commit { by: usize, hands_over: bool },
    Claim,
    ListNames,
    ReadHeadToFence { is_readable: bool },
    CreateFence,
    ListAfterFence,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Index {
    /// How many commits it holds.
    commits: usize,
    is_damaged: bool,
    has_successor: bool,
}

/// `next` is the number that it will try to create.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Attachment {
    Writing { next: usize, is_forced: bool },
    ReadingLabel { next: usize },
    Owning { next: usize },
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Adopter {
    #[default]
    Listing,
    Reading,
    Fencing {
        next: usize,
    },
    Confirming {
        next: usize,
    },
    /// The new cluster has so many commits.
    Done(usize),
}

/// The bucket as the former cluster sees it, and all who write to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    is_claimed: bool,
    indexes: Vec<Index>,
    attachments: Vec<Attachment>,
    adopter: Adopter,
}

impl World {
    fn head(&self) -> Index {
        self.indexes.last().copied().unwrap_or_default()
    }

    /// Returns the number that follows, unless this one is taken.
    fn create(&mut self, number: usize, index: Index) -> Option<usize> {
        (number == self.indexes.len()).then(|| self.indexes.push(index)).map(|()| number + 1)
    }
}

impl Adoption {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn advance(&self, world: &mut World, by: usize, hands_over: bool) -> Option<Attachment> {
        let head = world.head();
        match world.attachments[by] {
            Attachment::Writing { next, is_forced } => {
                let is_move = head.has_successor && !is_forced;
                let index = Index { is_damaged: is_forced, has_successor: false, ..head };
                let next = world.create(next, index)?;
                let skips_label = is_move
                    || self.has(Flaw::AttachIgnoresTheLabel)
                    || self.has(Flaw::LabelIsReadFirst);
                Some(match skips_label {
                    true => Attachment::Owning { next },
                    false => Attachment::ReadingLabel { next },
                })
            }
            Attachment::ReadingLabel { next } => {
                (!world.is_claimed).then_some(Attachment::Owning { next })
            }
            Attachment::Owning { next } => {
                let commits = head.commits + 1;
                let index = Index { commits, is_damaged: false, has_successor: hands_over };
                let next = world.create(next, index)?;
                (!hands_over).then_some(Attachment::Owning { next })
            }
            Attachment::Ended => None,
        }
    }

    fn adopt(&self, world: &mut World, is_readable: bool) -> Adopter {
        let head = world.head();
        match world.adopter {
            Adopter::Listing if world.indexes.is_empty() => Adopter::Done(0),
            Adopter::Listing => Adopter::Reading,
            Adopter::Reading if head.is_damaged && self.has(Flaw::DamagedHeadIsNotFenced) => {
                Adopter::Done(head.commits)
            }
            Adopter::Reading if !is_readable && self.has(Flaw::UnreadableHeadIsNotFenced) => {
                Adopter::Done(head.commits)
            }
            Adopter::Reading => Adopter::Fencing { next: world.indexes.len() },
            Adopter::Fencing { next } => {
                let has_successor = head.has_successor && self.has(Flaw::FenceKeepsTheSuccessor);
                let next = world.create(next, Index { has_successor, ..head });
                next.map_or(Adopter::Reading, |next| Adopter::Confirming { next })
            }
            Adopter::Confirming { next } if next < world.indexes.len() => Adopter::Reading,
            Adopter::Confirming { .. } => Adopter::Done(head.commits),
            done @ Adopter::Done(_) => done,
        }
    }
}

impl Model for Adoption {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let is_refused = world.is_claimed && self.has(Flaw::LabelIsReadFirst);
        if world.attachments.len() < ATTACHMENTS && !is_refused {
            steps.extend([false, true].map(|is_forced| Step::ReadHead { is_forced }));
        }
        for (by, attachment) in world.attachments.iter().enumerate() {
            match attachment {
                Attachment::Writing { .. } => steps.push(Step::CreateAttachIndex(by)),
                Attachment::ReadingLabel { .. } => steps.push(Step::ReadLabel(by)),
                Attachment::Owning { .. } if world.head().commits < COMMITS => {
                    steps.extend([false, true].map(|hands_over| Step::Commit { by, hands_over }));
                }
                Attachment::Owning { .. } | Attachment::Ended => {}
            }
        }
        steps.extend(match world.adopter {
            Adopter::Listing if self.has(Flaw::NamesAreListedFirst) => Some(Step::ListNames),
            _ if !world.is_claimed => Some(Step::Claim),
            Adopter::Listing => Some(Step::ListNames),
            Adopter::Reading => Some(Step::ReadHeadToFence { is_readable: true }),
            Adopter::Fencing { .. } => Some(Step::CreateFence),
            Adopter::Confirming { .. } => Some(Step::ListAfterFence),
            Adopter::Done(_) => None,
        });
        if world.adopter == Adopter::Reading {
            steps.push(Step::ReadHeadToFence { is_readable: false });
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut world = world.clone();
        match step {
            Step::ReadHead { is_forced } => {
                let next = world.indexes.len();
                world.attachments.push(Attachment::Writing { next, is_forced });
            }
            Step::CreateAttachIndex(by) | Step::ReadLabel(by) | Step::Commit { by, .. } => {
                let hands_over = matches!(step, Step::Commit { hands_over: true, .. });
                let advanced = self.advance(&mut world, by, hands_over);
                world.attachments[by] = advanced.unwrap_or(Attachment::Ended);
            }
            Step::Claim => world.is_claimed = true,
            Step::ReadHeadToFence { is_readable } => {
                world.adopter = self.adopt(&mut world, is_readable)
            }
            Step::ListNames | Step::CreateFence | Step::ListAfterFence => {
                world.adopter = self.adopt(&mut world, true);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, world: &World| match world.adopter {
                Adopter::Done(carried) => carried == world.head().commits,
                _ => true,
            }),
            Property::sometimes("every commit is made and carried over", |_, world: &World| {
                world.adopter == Adopter::Done(COMMITS)
            }),
        ]
    }
}
