//! What the store holds: one index, and layers by name.
//!
//! The store is as unkind as S3 may be. A condition compares bodies, as an ETag does, so equal bodies
//! cannot be told apart. A DELETE lands at once and, since a copy of it may land at any later time
//! too, its name stays empty for ever.

use std::fmt;

/// The most edits in one run, which also bounds the log and each generation's counter.
pub(crate) const MOST_EDITS: usize = 6;
const MOST_GENERATIONS: usize = 5;

/// A process, by its place among the orders. It serves as the process's nonce too.
pub(crate) type Who = u8;

/// For each position from 1, the process whose writer put a change there. Two owners never ingest
/// the same change, so log that was lost and written differently always shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Log([Option<Who>; MOST_EDITS]);

impl Log {
    pub(crate) fn only(position: u8, author: Who) -> Log {
        let mut log = Log::default();
        log.0[usize::from(position) - 1] = Some(author);
        log
    }

    pub(crate) fn end(self) -> u8 {
        self.0.iter().rposition(Option::is_some).map_or(0, |last| last as u8 + 1)
    }

    pub(crate) fn up_to(mut self, position: u8) -> Log {
        self.0[usize::from(position)..].fill(None);
        self
    }

    pub(crate) fn with(self, later: Log) -> Log {
        Log(std::array::from_fn(|at| later.0[at].or(self.0[at])))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Name {
    pub(crate) generation: u8,
    pub(crate) counter: u8,
}

impl Name {
    const COUNT: usize = MOST_GENERATIONS * MOST_EDITS;

    fn slot(self) -> usize {
        usize::from(self.generation - 1) * MOST_EDITS + usize::from(self.counter)
    }
}

/// A set of names.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Names(u32);

impl Names {
    pub(crate) fn iter(self) -> impl Iterator<Item = Name> {
        let rests = std::iter::successors(Some(self.0), |rest| Some(rest & rest.wrapping_sub(1)));
        rests.take_while(|&rest| rest != 0).map(|rest| {
            let (slot, edits) = (rest.trailing_zeros() as u8, MOST_EDITS as u8);
            Name { generation: slot / edits + 1, counter: slot % edits }
        })
    }

    pub(crate) fn has(self, name: Name) -> bool {
        self.0 & 1 << name.slot() != 0
    }

    pub(crate) fn and(self, other: Names) -> Names {
        Names(self.0 | other.0)
    }

    pub(crate) fn without(self, other: Names) -> Names {
        Names(self.0 & !other.0)
    }

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }
}

impl FromIterator<Name> for Names {
    fn from_iter<I: IntoIterator<Item = Name>>(names: I) -> Names {
        Names(names.into_iter().fold(0, |set, name| set | 1 << name.slot()))
    }
}

impl fmt::Debug for Names {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Layer {
    pub(crate) incarnation: u8,
    pub(crate) changes: Log,
    /// The changes up to here have been made into an image, and can no longer be taken apart.
    pub(crate) image_at: u8,
}

/// A live tenant's index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Root {
    pub(crate) incarnation: u8,
    pub(crate) generation: u8,
    pub(crate) nonce: Who,
    pub(crate) sequence: u8,
    pub(crate) horizon: u8,
    /// Stands for the durable mark and its digest.
    pub(crate) durable: Log,
    pub(crate) layers: Names,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Index {
    #[default]
    Missing,
    Live(Root),
    Tombstone {
        generation: u8,
    },
}

impl Index {
    pub(crate) fn live(self) -> Option<Root> {
        if let Index::Live(root) = self { Some(root) } else { None }
    }

    pub(crate) fn generation(self) -> u8 {
        match self {
            Index::Missing => 0,
            Index::Live(Root { generation, .. }) | Index::Tombstone { generation } => generation,
        }
    }
}

/// A conditional PUT of the index, which is sent again and again until it is settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Put {
    pub(crate) condition: Index,
    pub(crate) body: Index,
    /// Whether a copy has been stored. Its sender knows that only if the reply arrives.
    pub(crate) has_landed: bool,
}

impl Put {
    pub(crate) fn new(condition: Index, body: Index) -> Put {
        Put { condition, body, has_landed: false }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Bucket {
    pub(crate) index: Index,
    layers: Vec<(Name, Layer)>,
    deleted: Names,
}

impl Bucket {
    pub(crate) fn get(&self, name: Name) -> Option<Layer> {
        self.layers.iter().find(|(its, _)| *its == name).map(|(_, layer)| *layer)
    }

    pub(crate) fn list(&self, is_wanted: impl Fn(Name, Layer) -> bool) -> Names {
        self.layers.iter().filter(|it| is_wanted(it.0, it.1)).map(|it| it.0).collect()
    }

    pub(crate) fn holds(&self, names: Names) -> bool {
        names.without(self.list(|_, _| true)).is_empty()
    }

    pub(crate) fn upload(&mut self, name: Name, layer: Layer) {
        const { assert!(Name::COUNT <= u32::BITS as usize) };
        self.layers.retain(|(its, _)| *its != name);
        self.layers.push((name, layer));
        self.layers.sort_by_key(|(its, _)| its.slot());
        self.delete(Names::default());
    }

    pub(crate) fn delete(&mut self, names: Names) {
        self.deleted = self.deleted.and(names);
        self.layers.retain(|(name, _)| !self.deleted.has(*name));
    }

    /// The changes that `layers` show as of `position`, passing over any that is missing.
    pub(crate) fn replay(&self, layers: Names, position: u8) -> Log {
        let layers = layers.iter().filter_map(|name| self.get(name));
        let changes = layers.map(|layer| layer.changes.up_to(position.max(layer.image_at)));
        changes.fold(Log::default(), Log::with)
    }
}
