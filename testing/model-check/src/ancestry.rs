//! Rules 13 to 15: the test for a rollback is compared with the truth, in every history of one name.
//!
//! A step is a commit, an attach, a forced restore, or something that is done to the bucket by hand.
//! The records are always lost, so numbers and generations are used again. After each step, every
//! receipt that was ever issued is judged.
//!
//! Left out are how receipts travel, layers and races. Deletions and creations are plain commits. The
//! clock of a forced restore is taken to be above every earlier generation.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};

/// An index lists this many attachments here, so that the test must often read older indexes.
const LISTED_ANCESTORS: usize = 2;

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Receipts are compared by number alone.
    IgnoresTheNonce,
    /// Any receipt of an ancestor passes, whatever its number.
    IgnoresTheNumber,
    /// A receipt that is older than the listed ancestry passes.
    PassesOldReceipts,
    /// A receipt that is older than the listed ancestry fails.
    FailsOldReceipts,
    /// The walk does not check the nonce of the attach index that it reads.
    FollowsAnyAttachIndex,
    /// A forced restore voids no receipts.
    VoidsNothing,
    /// An attach does not carry `void_below` over.
    ForgetsWhatIsVoid,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Rollbacks {
    /// The length of the histories.
    pub steps: usize,
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// One step of a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The head's attachment commits.
    Commit,
    /// The next generation attaches.
    Attach,
    /// An operator gives up what has been lost.
    Force,
    /// The head is removed.
    LoseTheHead,
    /// The bucket is set back to what it held after this step.
    SetBackTo(usize),
    /// What the bucket held after this step is copied over it.
    CopyOver(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attachment {
    attach_number: usize,
    nonce: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Receipt {
    generation: usize,
    writer: Attachment,
    number: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Index {
    number: usize,
    generation: usize,
    ancestry: Vec<Attachment>,
    void_below: usize,
    /// This and `given_up` are the truth, which no rule reads.
    descends_from: BTreeSet<Receipt>,
    given_up: BTreeSet<Receipt>,
}

impl Index {
    fn accounts_for(&self, receipt: &Receipt) -> bool {
        self.descends_from.contains(receipt) || self.given_up.contains(receipt)
    }
}

type Bucket = BTreeMap<usize, Index>;

fn head_of(bucket: &Bucket) -> Index {
    bucket.values().next_back().cloned().unwrap_or_default()
}

/// All that has happened to the name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    bucket: Bucket,
    earlier: Vec<Bucket>,
    receipts: BTreeSet<Receipt>,
}

impl History {
    /// Stores `index` after the head, and deletes what rules 7 and 9 allow.
    fn write(&mut self, mut index: Index) -> Option<()> {
        let head = index.number;
        index.number += 1;
        let receipt = Receipt {
            generation: index.generation,
            writer: *index.ancestry.last()?,
            number: index.number,
        };
        index.descends_from.insert(receipt);
        self.receipts.insert(receipt);
        self.bucket.retain(|&number, it| {
            number == head || it.ancestry.last().is_some_and(|own| own.attach_number == number)
        });
        self.bucket.insert(index.number, index);
        Some(())
    }

    fn has_attach_index_of(&self, writer: Attachment) -> bool {
        self.bucket.get(&writer.attach_number).is_some_and(|it| it.ancestry.last() == Some(&writer))
    }
}

impl Rollbacks {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The test of rule 14.
    fn passes(&self, history: &History, head: &Index, receipt: &Receipt) -> bool {
        if receipt.generation < head.void_below {
            return true;
        }
        let mut last_number = head.number;
        let mut ancestry = &head.ancestry[..];
        while let Some(&oldest) = ancestry.first() {
            for ancestor in ancestry.iter().rev() {
                if ancestor.attach_number <= receipt.writer.attach_number {
                    return (ancestor.nonce == receipt.writer.nonce
                        || self.has(Flaw::IgnoresTheNonce))
                        && (receipt.number <= last_number || self.has(Flaw::IgnoresTheNumber));
                }
                last_number = ancestor.attach_number - 1;
            }
            if self.has(Flaw::PassesOldReceipts) || self.has(Flaw::FailsOldReceipts) {
                return self.has(Flaw::PassesOldReceipts);
            }
            let is_linked =
                history.has_attach_index_of(oldest) || self.has(Flaw::FollowsAnyAttachIndex);
            let link = history.bucket.get(&oldest.attach_number).filter(|_| is_linked);
            ancestry = link.map_or(&[], |index| &index.ancestry[..index.ancestry.len() - 1]);
        }
        false
    }

    /// One miss is excused: a forced restore is undone by hand, the tenant is written, and the restore
    /// is put back. It then voids the receipts in between.
    fn misses_no_loss(&self, history: &History) -> bool {
        let head = head_of(&history.bucket);
        let mut passed = history.receipts.iter().filter(|it| self.passes(history, &head, it));
        passed.all(|it| head.accounts_for(it) || it.generation < head.void_below)
    }

    /// An alarm is excused if an attach index of the head's own history has been replaced by hand.
    fn raises_no_false_alarm(&self, history: &History) -> bool {
        let head = head_of(&history.bucket);
        let mut sound = history.receipts.iter().filter(|it| head.accounts_for(it));
        sound.all(|it| self.passes(history, &head, it))
            || head.descends_from.iter().any(|it| !history.has_attach_index_of(it.writer))
    }

    /// Rule 1: if nothing was ever lost, no backup has a head above the bucket's, or another in its place.
    fn no_copy_moves_the_head(&self, history: &History) -> bool {
        let head = head_of(&history.bucket);
        history.receipts != head.descends_from
            || history
                .earlier
                .iter()
                .map(head_of)
                .all(|old| old.number < head.number || old == head)
    }
}

impl Model for Rollbacks {
    type State = History;
    type Action = Step;

    fn init_states(&self) -> Vec<History> {
        vec![History::default()]
    }

    fn actions(&self, history: &History, steps: &mut Vec<Step>) {
        if history.earlier.len() < self.steps {
            steps.extend([Step::Commit, Step::Attach, Step::Force, Step::LoseTheHead]);
            steps.extend(
                (0..history.earlier.len()).flat_map(|at| [Step::SetBackTo(at), Step::CopyOver(at)]),
            );
        }
    }

    fn next_state(&self, history: &History, step: Step) -> Option<History> {
        let mut next = history.clone();
        next.earlier.push(history.bucket.clone());
        let head = head_of(&history.bucket);
        let mut attach = Index { generation: head.generation + 1, ..head.clone() };
        attach
            .ancestry
            .push(Attachment { attach_number: head.number + 1, nonce: next.earlier.len() });
        attach.ancestry.drain(..attach.ancestry.len().saturating_sub(LISTED_ANCESTORS));
        match step {
            Step::Commit => next.write(head)?,
            Step::Attach if self.has(Flaw::ForgetsWhatIsVoid) => {
                next.write(Index { void_below: 0, ..attach })?
            }
            Step::Attach => next.write(attach)?,
            Step::Force if history.receipts.iter().all(|it| head.accounts_for(it)) => return None,
            Step::Force => {
                let generation = 100 * next.earlier.len();
                let void_below = if self.has(Flaw::VoidsNothing) { 0 } else { generation };
                next.write(Index {
                    generation,
                    void_below,
                    given_up: history.receipts.clone(),
                    ..attach
                })?;
            }
            Step::LoseTheHead => _ = next.bucket.pop_last(),
            Step::SetBackTo(at) => next.bucket = history.earlier[at].clone(),
            Step::CopyOver(at) => next.bucket.extend(history.earlier[at].clone()),
        }
        (next.bucket != history.bucket).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no missed loss", Rollbacks::misses_no_loss),
            Property::always("no false alarm", Rollbacks::raises_no_false_alarm),
            Property::always("no copy moves the head", Rollbacks::no_copy_moves_the_head),
        ]
    }
}
