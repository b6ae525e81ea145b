//! One name's sequence of indexes, and the rules of `docs/index-protocol.md` on its shape.
//!
//! This remembers every index that was ever the head, so it needs neither listings nor the ancestry
//! to know which objects must stay. What the indexes say of the tenant is judged by the `model`.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_index::{Ancestor, RootSummary};
use tidewell_store::Version;
use tidewell_types::{Generation, IndexState};

use crate::tally::{count, demand};
use crate::world;

/// How many attachments an index must list (rule 14).
const LISTED_ANCESTORS: usize = 32;

#[derive(Default)]
pub struct IndexSequence {
    /// Index N is at N - 1.
    indexes: Vec<StoredIndex>,
    attachments: Vec<Ancestor>,
    head: Option<RootSummary>,
    /// The keys that the head and each of its retired indexes name, by the index's number.
    named_keys: BTreeMap<u64, BTreeSet<String>>,
}

struct StoredIndex {
    version: Version,
    is_attach_index: bool,
    written_at: u64,
}

/// The name and the number in the key of an index.
pub fn parse_index_key(key: &str) -> Option<(&str, u64)> {
    let (name, digits) = key.strip_prefix("index/")?.split_once('/')?;
    Some((name, u64::MAX - u64::from_str_radix(digits, 16).ok()?))
}

impl IndexSequence {
    pub fn head(&self) -> Option<&RootSummary> {
        self.head.as_ref()
    }

    pub fn head_number(&self) -> u64 {
        self.indexes.len() as u64
    }

    /// Whether these are the bytes that the index had when it was the head.
    pub fn is_original(&self, number: u64, version: &Version) -> bool {
        self.index(number).version == *version
    }

    /// Judges a write to a number that has been used and deleted. Only a delayed duplicate, or an
    /// attach that started from an old head, may make one.
    pub fn check_rewrite(&self, root: &RootSummary, version: &Version) {
        let RootSummary { tenant, number, .. } = root;
        if self.is_original(*number, version) {
            return count("reached: a duplicate brought a deleted index back");
        }
        demand!(root.is_attach_index(), "Fencing", "two commits made index {number} of {tenant}");
        count("reached: an attach took a number that had been used and deleted");
    }

    /// Judges a new head, which names the objects at `keys`.
    pub fn extend(&mut self, root: RootSummary, version: Version, keys: BTreeSet<String>) {
        let is_attach_index = self.head().is_none_or(|head| head.generation != root.generation);
        self.check_ancestry(&root, is_attach_index);
        self.check_succession(&root, is_attach_index);
        for retired in &root.retired {
            demand!(
                self.named_keys.contains_key(&retired.number),
                "Bucket",
                "{} retired index {}, whose objects may be gone",
                root.tenant,
                retired.number
            );
        }
        self.named_keys.retain(|&number, _| root.retired.iter().any(|it| it.number == number));
        self.named_keys.insert(root.number, keys);
        self.indexes.push(StoredIndex { version, is_attach_index, written_at: world::now() });
        self.head = Some(root);
    }

    /// Whether the head or a retired index names `key`, or it is an index that rules 7 to 9 keep
    /// however old it is.
    pub fn needs(&self, key: &str) -> bool {
        let is_kept = |(_, number): (_, u64)| {
            number + 2 > self.head_number()
                || self.index(number).is_attach_index
                || self.named_keys.contains_key(&number)
        };
        parse_index_key(key).is_some_and(is_kept) || self.names(key)
    }

    /// Whether the head or a retired index names `key`, which may be another name's.
    pub fn names(&self, key: &str) -> bool {
        self.named_keys.values().any(|keys| keys.contains(key))
    }

    /// How long ago an index that is not the head was superseded.
    pub fn time_since_superseded(&self, number: u64) -> u64 {
        world::now() - self.index(number + 1).written_at
    }

    fn index(&self, number: u64) -> &StoredIndex {
        &self.indexes[number as usize - 1]
    }

    fn check_ancestry(&mut self, root: &RootSummary, is_attach_index: bool) {
        let RootSummary { tenant, number, ancestry, .. } = root;
        let head = self.head_number();
        demand!(*number == head + 1, "Fencing", "index {number} of {tenant} followed {head}");
        if is_attach_index {
            let nonce = root.receipt().nonce;
            let is_fresh = self.attachments.iter().all(|earlier| earlier.nonce != nonce);
            demand!(is_fresh, "Fencing", "attach index {number} of {tenant} has an old nonce");
            self.attachments.push(Ancestor { attach_number: *number, nonce });
        }
        let expected = &self.attachments[self.attachments.len().saturating_sub(LISTED_ANCESTORS)..];
        demand!(
            ancestry == expected,
            "Fencing",
            "index {number} of {tenant} descends from {ancestry:?}, and not from {expected:?}"
        );
    }

    fn check_succession(&self, root: &RootSummary, is_attach_index: bool) {
        let RootSummary { tenant, number, state, .. } = root;
        // No fault of the simulation makes a name corrupt, so nothing may be given up by force.
        let is_sound = matches!(state, IndexState::Live | IndexState::Tombstone)
            && root.void_below == Generation(0);
        demand!(is_sound, "Durability", "history was given up in {root:?}");
        demand!(
            !root.released || *state == IndexState::Tombstone && !is_attach_index,
            "Leases",
            "index {number} of {tenant} is released"
        );
        match self.head() {
            None => {
                demand!(*state == IndexState::Tombstone, "Names", "{tenant} began as {state:?}")
            }
            Some(head) if is_attach_index => {
                let copy = RootSummary {
                    number: *number,
                    generation: root.generation,
                    ancestry: root.ancestry.clone(),
                    released: false,
                    successor: None,
                    ..head.clone()
                };
                let is_successor = root.generation > head.generation && *root == copy;
                demand!(is_successor, "Fencing", "an attach made {root:?} from {head:?}");
            }
            Some(head) => demand!(
                head.successor.is_none(),
                "Fencing",
                "the owner of {tenant} committed index {number} after it had handed over"
            ),
        }
    }
}
