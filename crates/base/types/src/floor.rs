//! How far an index has got.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Generation;

/// More commits than a tenant makes, and round, so that a sequence number is easy to read.
const ERA_SEQUENCES: u64 = 1_000_000_000_000;
/// More generations than a tenant is given one by one. Twice as many eras fit in 63 bits.
const COUNTED_GENERATIONS: u64 = 4_000_000;

/// A point that a name's index is known to have reached. Every later version of the index is at or
/// above it, through deletions and creations too, so one that is below it has been rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Numbers", into = "Numbers")]
pub struct Floor {
    /// The generation in the index.
    pub generation: Generation,
    /// Its sequence number, or 0 for a tombstone.
    pub sequence: u64,
    /// The name's origin, if this floor comes from a server's note. A restore may have taken the name
    /// out of the bucket since, and the floor says nothing of an index that has another origin.
    /// So the name's markers must judge such a floor before it is compared with an index.
    pub origin: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Numbers {
    Plain(Generation, u64),
    Noted(Generation, u64, u64),
}

impl From<(Generation, u64)> for Floor {
    fn from((generation, sequence): (Generation, u64)) -> Floor {
        Floor { generation, sequence, origin: None }
    }
}

impl From<Numbers> for Floor {
    fn from(numbers: Numbers) -> Floor {
        match numbers {
            Numbers::Plain(generation, sequence) => (generation, sequence).into(),
            Numbers::Noted(generation, sequence, origin) => {
                Floor { generation, sequence, origin: Some(origin) }
            }
        }
    }
}

impl From<Floor> for Numbers {
    fn from(Floor { generation, sequence, origin }: Floor) -> Numbers {
        match origin {
            None => Numbers::Plain(generation, sequence),
            Some(origin) => Numbers::Noted(generation, sequence, origin),
        }
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "generation {} and sequence {}", self.generation, self.sequence)
    }
}

impl Floor {
    /// The same point, to hold whatever the origin.
    pub fn without_origin(self) -> Floor {
        Floor { origin: None, ..self }
    }

    /// Each accepted rollback begins an *era* of sequence numbers. So it goes above the floors of all
    /// that it gives up, even those that nobody has heard of yet.
    pub fn era(self) -> u64 {
        self.sequence / ERA_SEQUENCES
    }

    /// The first sequence number of the era after this floor's.
    pub fn start_of_next_era(self) -> u64 {
        (self.era() + 1).saturating_mul(ERA_SEQUENCES)
    }
}

/// The least sequence number for a rollback that `generation` accepts. A deletion leaves no trace of
/// the earlier eras, but generations go on rising through it, so the era is the generation.
/// A generation that has jumped to a time (rule F7) is too large for that, and only its last digits count.
pub fn start_of_era_in(Generation(generation): Generation) -> u64 {
    generation.min(COUNTED_GENERATIONS + generation % COUNTED_GENERATIONS) * ERA_SEQUENCES
}

/// An origin that says when it was made. `random` tells apart those of one second.
pub fn dated_origin(unix_seconds: u64, random: u16) -> u64 {
    unix_seconds << u16::BITS | u64::from(random)
}

/// When an origin was made, if it says so. One that is wholly random is all but sure to be out of range.
pub fn origin_seconds(origin: u64) -> Option<u64> {
    Some(origin >> u16::BITS).filter(|seconds| (1 << 30..1 << 33).contains(seconds))
}

/// All that is known of how far a name's index has got: the highest floor of each origin, and the
/// highest that has none.
///
/// Only an attach can tell which origins count, so a floor that has one replaces no floor of another,
/// however high it is. A floor without an origin always counts, and replaces all that it has reached.
/// An attach goes above every floor, so the report of one leaves a single floor again.
///
/// The latest dated origin is remembered even then, since a bucket that has only earlier ones has gone
/// back. It travels as a floor of generation 0, which every index has reached.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SavedFloors", into = "SavedFloors")]
pub struct FloorSet {
    /// In ascending order.
    floors: Vec<Floor>,
    latest_origin: Option<u64>,
}

/// Versions that keep one floor read and write only the highest.
#[derive(Serialize, Deserialize)]
struct SavedFloors {
    #[serde(default)]
    floor: Floor,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    other_floors: Vec<Floor>,
}

impl FloorSet {
    /// Adds `floor`. False if it says nothing new.
    pub fn raise(&mut self, floor: Floor) -> bool {
        let replaces = |high: Floor, low: Floor| {
            (high.origin.is_none() || high.origin == low.origin)
                && high.without_origin() >= low.without_origin()
        };
        let is_later =
            floor.origin.and_then(origin_seconds).is_some() && floor.origin > self.latest_origin;
        if is_later {
            self.latest_origin = floor.origin;
        }
        if floor.generation.0 == 0 || self.floors.iter().any(|&known| replaces(known, floor)) {
            return is_later;
        }
        self.floors.retain(|&known| !replaces(floor, known));
        self.floors.insert(self.floors.partition_point(|&known| known < floor), floor);
        true
    }

    /// Takes out that very floor.
    pub fn remove(&mut self, floor: Floor) {
        self.floors.retain(|&known| known != floor);
        self.latest_origin.take_if(|&mut latest| floor.origin == Some(latest));
    }

    /// Whether nothing is known.
    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    /// The highest, whether or not it counts.
    pub fn highest(&self) -> Floor {
        self.floors.last().copied().unwrap_or_default()
    }

    /// When the latest origin was made, of those that say so.
    pub fn latest_origin_seconds(&self) -> Option<u64> {
        self.latest_origin.and_then(origin_seconds)
    }

    /// All of them, the lowest first.
    pub fn iter(&self) -> impl Iterator<Item = Floor> {
        let is_unnamed = |origin: &u64| self.floors.iter().all(|it| it.origin != Some(*origin));
        let origin = self.latest_origin.filter(is_unnamed);
        origin
            .map(|_| Floor { origin, ..Floor::default() })
            .into_iter()
            .chain(self.floors.iter().copied())
    }

    /// All but `floor`.
    pub fn other_than(&self, floor: Option<Floor>) -> Vec<Floor> {
        self.iter().filter(|&other| Some(other) != floor).collect()
    }
}

impl FromIterator<Floor> for FloorSet {
    fn from_iter<I: IntoIterator<Item = Floor>>(floors: I) -> FloorSet {
        let mut set = FloorSet::default();
        floors.into_iter().for_each(|floor| _ = set.raise(floor));
        set
    }
}

impl From<SavedFloors> for FloorSet {
    fn from(saved: SavedFloors) -> FloorSet {
        saved.other_floors.into_iter().chain([saved.floor]).collect()
    }
}

impl From<FloorSet> for SavedFloors {
    fn from(floors: FloorSet) -> SavedFloors {
        let floor = floors.highest();
        SavedFloors { floor, other_floors: floors.other_than(Some(floor)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The floors come in every order, with repeats, and are saved and loaded after each.
    #[test]
    fn a_set_demands_of_any_origin_what_all_its_floors_would_have() {
        let origins = [None, Some(7), Some(dated_origin(1_800_000_000, 8))];
        let all = Vec::from_iter((0..9).map(|number| Floor {
            generation: Generation(number / 3 + 1),
            sequence: 5,
            origin: origins[number as usize % 3],
        }));
        for order in 0..9usize.pow(4) {
            let (mut set, mut told) = (FloorSet::default(), Vec::new());
            for floor in (0..4).map(|place| all[order / 9usize.pow(place) % 9]) {
                let before = set.clone();
                assert_eq!(set.raise(floor), set != before);
                set = serde_json::from_str(&serde_json::to_string(&set).unwrap()).unwrap();
                told.push(floor);
                for origin in origins {
                    let demand = |floors: &[Floor]| {
                        let held = floors.iter().filter(|it| [None, origin].contains(&it.origin));
                        held.map(|it| it.without_origin()).max()
                    };
                    assert_eq!(demand(&set.floors), demand(&told), "{told:?}");
                }
                let dates = told.iter().filter_map(|it| origin_seconds(it.origin?));
                assert_eq!(set.latest_origin_seconds(), dates.max());
                assert!(set.floors.len() <= origins.len());
            }
        }
    }
}
