//! Remembers how high in a tenant's history compaction has met a layer that is damaged or missing,
//! or that the store keeps refusing while it gives other objects.
//!
//! Jobs then keep above that stratum, so the damage costs only the reads that need it. It is tried
//! again now and then, since somebody may have put the object back.

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_layer::{Stratum, StratumKind};
use tidewell_types::Lsn;
use tokio::time::Instant;

const FIRST_PAUSE: Duration = Duration::from_secs(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// Where a stratum lies among the others. A higher place is a newer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place(Lsn, StratumKind);

impl Place {
    pub fn of(stratum: &Stratum) -> Place {
        Place(stratum.end(), stratum.kind())
    }

    pub fn end(self) -> Lsn {
        self.0
    }
}

struct Known {
    place: Place,
    retry_at: Instant,
    pause: Duration,
}

#[derive(Default)]
pub struct Damage(Mutex<Option<Known>>);

impl Damage {
    /// Keeps jobs off `stratum` and all below it for a while, which `jitter` stretches. The while
    /// doubles for as long as each new attempt fails.
    pub fn note(&self, stratum: &Stratum, jitter: f64) {
        let (mut known, now) = (self.0.lock(), Instant::now());
        let place = known.iter().map(|it| it.place).fold(Place::of(stratum), Place::max);
        let pause = match &*known {
            Some(it) if now < it.retry_at => it.pause,
            Some(it) if now < it.retry_at + LONGEST_PAUSE => LONGEST_PAUSE.min(2 * it.pause),
            _ => FIRST_PAUSE,
        };
        *known = Some(Known { place, retry_at: now + pause.mul_f64(1.0 + jitter), pause });
    }

    /// The place that jobs must stay above, and until when.
    pub fn to_avoid(&self) -> Option<(Place, Instant)> {
        let known = self.0.lock().as_ref().map(|it| (it.place, it.retry_at));
        known.filter(|&(_, retry_at)| Instant::now() < retry_at)
    }

    /// The place of the highest damage that was ever met.
    pub fn highest(&self) -> Option<Place> {
        self.0.lock().as_ref().map(|known| known.place)
    }

    /// Whether `stratum` lies above that.
    pub fn is_below(&self, stratum: &Stratum) -> bool {
        self.highest().is_none_or(|place| place < Place::of(stratum))
    }
}
