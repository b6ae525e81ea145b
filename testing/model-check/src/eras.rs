//! Rule 17: a backup that is copied over a cluster's bucket changes nothing, whoever made it.
//!
//! One cluster is made by `init`. Two more are made so too, or adopt a backup or a copy of a bucket. Each
//! commits, and may be backed up. Any backup may be copied over any bucket, and any label may be lost and replaced.
//! Each adoption begins at a number of any height above what it has found, so no clock is assumed.
//!
//! There is one name, and each index holds an inline layer that all its descendants need.

use std::collections::BTreeMap;

use stateright::{Model, Property};

const CLUSTERS: usize = 3;
const COMMITS_PER_CLUSTER: usize = 1;
/// How far above the head an adoption may begin.
const LEAPS: [u8; 2] = [1, 4];

/// A way to break the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A cluster ignores the numbers below its first, but its keys do not have its id.
    KeysHaveNoId,
    /// Only the adoption of a backup begins an era, and that of a copied bucket does not.
    CopyKeepsTheEra,
    /// Only an adoption begins an era, and `init` does not.
    InitBeginsNoEra,
    /// Only the label lists the eras.
    ErasAreLostWithTheLabel,
}

/// The model.
#[derive(Clone, Copy, Debug)]
pub struct Eras {
    /// The rule to break.
    pub flaw: Option<Flaw>,
}

/// One step. Clusters and backups go by the order in which the clusters were made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Step {
    Init,
    Commit(usize),
    BackUp(usize),
    AdoptBackup { of: usize, leap: u8 },
    AdoptCopy { of: usize, leap: u8 },
    CopyBackup { of: usize, over: usize },
    ReplaceLabel(usize),
}

/// An index's number, and the id that ends its key.
type Key = (u8, Option<usize>);
/// The number and the writer of an index, and of each one that it needs, oldest first.
type Index = Vec<(u8, usize)>;

/// A cluster's bucket, or a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Bucket {
    objects: BTreeMap<Key, Index>,
    /// The first number and the id of each era. No backup has this under a cluster's key for it.
    eras: Vec<(u8, Option<usize>)>,
    /// The index that was last reported durable, or that the manifest names.
    confirmed: Index,
}

impl Bucket {
    fn key(&self, number: u8) -> Key {
        (number, self.eras.iter().rfind(|(first, _)| *first <= number).and_then(|(_, id)| *id))
    }

    fn head(&self) -> Option<&Index> {
        let first = self.eras.last().map_or(0, |(first, _)| *first);
        let is_own = |key: &Key| key.0 >= first && *key == self.key(key.0);
        self.objects.iter().rfind(|(key, _)| is_own(key)).map(|(_, index)| index)
    }

    fn head_number(&self) -> u8 {
        self.confirmed.last().map_or(0, |(number, _)| *number)
    }

    fn commit(&mut self, number: u8, writer: usize) {
        self.confirmed.push((number, writer));
        self.objects.entry(self.key(number)).or_insert_with(|| self.confirmed.clone());
    }

    fn needed(&self) -> impl Iterator<Item = (Key, Index)> {
        let indexes = self.confirmed.iter().enumerate();
        indexes.map(|(at, (number, _))| (self.key(*number), self.confirmed[..=at].to_vec()))
    }

    fn serves_what_was_confirmed(&self) -> bool {
        self.head() == Some(&self.confirmed)
            && self.needed().all(|(key, index)| self.objects.get(&key) == Some(&index))
    }
}

/// The buckets of all clusters, and the last backup of each.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    clusters: Vec<Bucket>,
    backups: BTreeMap<usize, Bucket>,
}

impl Eras {
    fn init(&self, id: usize) -> Bucket {
        if self.flaw != Some(Flaw::InitBeginsNoEra) {
            return self.adopt(Bucket::default(), id, 1);
        }
        let mut bucket = Bucket::default();
        bucket.commit(1, id);
        bucket
    }

    fn adopt(&self, mut bucket: Bucket, id: usize, leap: u8) -> Bucket {
        let first = bucket.head_number() + leap;
        bucket.eras.push((first, (self.flaw != Some(Flaw::KeysHaveNoId)).then_some(id)));
        bucket.commit(first, id);
        bucket
    }
}

impl Model for Eras {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { clusters: vec![self.init(0)], backups: BTreeMap::new() }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let may_adopt = world.clusters.len() < CLUSTERS;
        steps.extend(may_adopt.then_some(Step::Init));
        for (of, bucket) in world.clusters.iter().enumerate() {
            if bucket.confirmed.iter().filter(|it| it.1 == of).count() <= COMMITS_PER_CLUSTER {
                steps.push(Step::Commit(of));
            }
            steps.extend([Step::BackUp(of), Step::ReplaceLabel(of)]);
            steps.extend(
                LEAPS.map(|leap| Step::AdoptCopy { of, leap }).iter().filter(|_| may_adopt),
            );
        }
        for &of in world.backups.keys() {
            steps.extend(
                LEAPS.map(|leap| Step::AdoptBackup { of, leap }).iter().filter(|_| may_adopt),
            );
            steps.extend((0..world.clusters.len()).map(|over| Step::CopyBackup { of, over }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        let World { clusters, backups } = &mut next;
        let new_id = clusters.len();
        match step {
            Step::Init => clusters.push(self.init(new_id)),
            Step::Commit(id) => {
                let number = clusters[id].head_number() + 1;
                clusters[id].commit(number, id);
            }
            Step::BackUp(id) => {
                let objects = clusters[id].needed().collect();
                backups.insert(id, Bucket { objects, ..clusters[id].clone() });
            }
            Step::AdoptBackup { of, leap } => {
                clusters.push(self.adopt(backups[&of].clone(), new_id, leap));
            }
            Step::AdoptCopy { of, .. } if self.flaw == Some(Flaw::CopyKeepsTheEra) => {
                clusters.push(clusters[of].clone());
            }
            Step::AdoptCopy { of, leap } => {
                clusters.push(self.adopt(clusters[of].clone(), new_id, leap));
            }
            Step::CopyBackup { of, over } => {
                clusters[over].objects.extend(backups[&of].objects.clone());
            }
            Step::ReplaceLabel(id) if self.flaw == Some(Flaw::ErasAreLostWithTheLabel) => {
                clusters[id].eras.clear();
            }
            Step::ReplaceLabel(_) => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, world: &World| {
                world.clusters.iter().all(Bucket::serves_what_was_confirmed)
            }),
            Property::sometimes("a higher index of another cluster arrives", |_, world: &World| {
                let has_higher =
                    |it: &Bucket| it.objects.keys().any(|key| key.0 > it.head_number());
                world.clusters.iter().skip(1).any(has_higher)
            }),
        ]
    }
}
