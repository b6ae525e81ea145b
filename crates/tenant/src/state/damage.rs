//! Remembers how high in a tenant's history compaction has met a layer that is damaged or missing.
//!
//! Jobs then keep above that stratum, so the damage costs only the reads that need it. It is tried
//! again now and then, since somebody may have put the object back.

use parking_lot::Mutex;
use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::Lsn;
use tokio::time::Instant;

/// Where a stratum lies among the others. A higher place is a newer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(Lsn, StratumKind);

impl Place {
    pub fn of(stratum: &Stratum) -> Place {
        Place(stratum.end(), stratum.kind())
    }
}

#[derive(Default)]
pub struct Damage(Mutex<Option<(Place, Instant)>>);

impl Damage {
    /// Keeps jobs off `stratum` and all below it, until `retry_at`.
    pub fn note(&self, stratum: &Stratum, retry_at: Instant) {
        let (mut known, place) = (self.0.lock(), Place::of(stratum));
        *known = Some((known.map_or(place, |(known, _)| known.max(place)), retry_at));
    }

    /// The place that jobs must stay above, and until when.
    pub fn to_avoid(&self) -> Option<(Place, Instant)> {
        self.0.lock().filter(|&(_, retry_at)| Instant::now() < retry_at)
    }

    /// Whether `stratum` lies above all the damage that was ever met.
    pub fn is_below(&self, stratum: &Stratum) -> bool {
        self.0.lock().is_none_or(|(place, _)| place < Place::of(stratum))
    }
}
