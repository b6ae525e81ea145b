//! Counts the readers that wait for each large layer, so that a stampede can be seen coming.
//!
//! A stampede that is spread over its layer gets all of it. Readers who pile up in one place, as
//! those of a scan do after a stall, say nothing about the rest of it. A stampede that arrives in
//! page order looks like a scan, but for this: it is waiting for every extent at once.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_layer::LayerId;
use tokio::time::Instant;

use crate::extent::{EXTENT_BYTES, Extent};

/// After a download fails, readers gather for this long and then share the next one.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// After a download that the disk did not take, ranged reads must do for this long.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(10);

/// The readers of one extent speak for no more than this many of the layer's extents.
const REACH_EXTENTS: u64 = 2;
/// A download is worth it if it has a reader for every so many bytes.
const BYTES_PER_READER: u64 = 1 << 20;
/// The waiting reads of a real scan may lie on both sides of one boundary, but hardly of two.
const BEYOND_A_SCAN_EXTENTS: usize = 3;

/// What a reader waits for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Place {
    Table,
    Extent(u32),
    /// An extent, for one who seems to be scanning it.
    Scanned(u32),
}

/// How much of what a layer is missing a download brings.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    Whole,
    Part,
}

#[derive(Default)]
struct Stampede {
    readers: usize,
    places: HashMap<Place, u64>,
    gathers_until: Option<Instant>,
    no_requests_until: Option<Instant>,
    no_downloads_until: Option<Instant>,
    no_partial_downloads_until: Option<Instant>,
    /// Until then, damage is blamed on the last download.
    is_fresh_until: Option<Instant>,
    /// Until then, not even the disk is warmed with the layer.
    is_spoilt_until: Option<Instant>,
}

impl Stampede {
    fn is_over(&self) -> bool {
        let pauses = (self.no_requests_until.max(self.no_downloads_until))
            .max(self.no_partial_downloads_until.max(self.is_fresh_until));
        self.readers == 0 && pauses.is_none_or(|until| until <= Instant::now())
    }
}

#[derive(Default)]
pub struct StampedeDetector(Mutex<HashMap<LayerId, Stampede>>);

/// One waiting reader, counted until it is dropped.
pub struct Member<'a> {
    stampedes: &'a StampedeDetector,
    layer: LayerId,
    place: Place,
}

impl StampedeDetector {
    pub fn join(&self, layer: LayerId, place: Place) -> Member<'_> {
        let mut stampedes = self.0.lock();
        let stampede = stampedes.entry(layer).or_default();
        stampede.readers += 1;
        *stampede.places.entry(place).or_default() += 1;
        Member { stampedes: self, layer, place }
    }

    /// Whether readers of `layer` are holding back their requests to see if they make a stampede.
    pub fn is_gathering(&self, layer: LayerId) -> bool {
        self.0
            .lock()
            .get(&layer)
            .is_some_and(|stampede| stampede.gathers_until > Some(Instant::now()))
    }

    pub fn record_failure(&self, layer: LayerId) {
        self.pause(layer, |stampede| &mut stampede.no_requests_until, PAUSE_AFTER_FAILURE);
    }

    /// A small crowd must not cost a large one its download, so a refused part pauses only parts.
    pub fn record_refusal(&self, layer: LayerId, scope: Scope) {
        let what: fn(&mut Stampede) -> &mut Option<Instant> = match scope {
            Scope::Whole => |stampede| &mut stampede.no_downloads_until,
            Scope::Part => |stampede| &mut stampede.no_partial_downloads_until,
        };
        self.pause(layer, what, PAUSE_AFTER_REFUSAL);
    }

    pub fn record_download(&self, layer: LayerId) {
        self.pause(layer, |stampede| &mut stampede.is_fresh_until, PAUSE_AFTER_REFUSAL);
    }

    /// An old copy that has gone bad is worth replacing. If a new one is bad, the next will be too.
    pub fn record_damage(&self, layer: LayerId) {
        let until = self.0.lock().get(&layer).and_then(|stampede| stampede.is_fresh_until);
        if until > Some(Instant::now()) {
            self.record_refusal(layer, Scope::Whole);
            self.pause(layer, |stampede| &mut stampede.is_spoilt_until, PAUSE_AFTER_REFUSAL);
        }
    }

    pub fn is_spoilt(&self, layer: LayerId) -> bool {
        self.0.lock().get(&layer).is_some_and(|it| it.is_spoilt_until > Some(Instant::now()))
    }

    /// When requests for `layer` may be made again, if they may not now.
    pub fn paused_until(&self, layer: LayerId) -> Option<Instant> {
        self.0.lock().get(&layer)?.no_requests_until.filter(|&until| until > Instant::now())
    }

    fn pause(
        &self,
        layer: LayerId,
        what: fn(&mut Stampede) -> &mut Option<Instant>,
        time: Duration,
    ) {
        let mut stampedes = self.0.lock();
        stampedes.retain(|_, stampede| !stampede.is_over());
        *what(stampedes.entry(layer).or_default()) = Some(Instant::now() + time);
    }
}

impl Member<'_> {
    /// How many readers wait for the layer, this one included.
    pub fn readers(&self) -> usize {
        self.stampedes.0.lock()[&self.layer].readers
    }

    /// Whether the stampede is worth a download of all these extents.
    pub fn is_worth(&self, missing: &[Extent]) -> bool {
        let stampedes = self.stampedes.0.lock();
        let worth =
            |place| stampedes[&self.layer].places.get(&place).unwrap_or(&0) * BYTES_PER_READER;
        let of_extent =
            |it: &Extent| worth(Place::Extent(it.key.number)).min(REACH_EXTENTS * EXTENT_BYTES);
        let is_scanned = |it: &Extent| worth(Place::Scanned(it.key.number)) >= it.bytes();
        worth(Place::Table) + missing.iter().map(of_extent).sum::<u64>()
            >= missing.iter().map(Extent::bytes).sum()
            || (missing.len() >= BEYOND_A_SCAN_EXTENTS && missing.iter().all(is_scanned))
    }

    /// Whether an extent has a crowd of its own, whatever the rest of the layer has.
    pub fn is_crowded(&self, extent: &Extent) -> bool {
        let stampedes = self.stampedes.0.lock();
        let readers = stampedes[&self.layer].places.get(&Place::Extent(extent.key.number));
        readers.unwrap_or(&0) * BYTES_PER_READER >= REACH_EXTENTS * EXTENT_BYTES
    }

    /// Notes that it holds back its request for `time`. A scan alone keeps no gathering going.
    pub fn gather_for(&self, time: Duration) {
        if !matches!(self.place, Place::Scanned(_))
            && let Some(stampede) = self.stampedes.0.lock().get_mut(&self.layer)
        {
            stampede.gathers_until = Some(Instant::now() + time);
        }
    }

    pub fn may_download(&self, scope: Scope) -> bool {
        let stampedes = self.stampedes.0.lock();
        let stampede = &stampedes[&self.layer];
        let of_parts = stampede.no_partial_downloads_until.filter(|_| scope == Scope::Part);
        let pauses = stampede.no_requests_until.max(stampede.no_downloads_until).max(of_parts);
        pauses.is_none_or(|until| until <= Instant::now())
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        let mut stampedes = self.stampedes.0.lock();
        let stampede = stampedes.get_mut(&self.layer).expect("a stampede outlives its members");
        stampede.readers -= 1;
        stampede.places.entry(self.place).and_modify(|readers| *readers -= 1);
        if stampede.is_over() {
            stampedes.remove(&self.layer);
        }
    }
}
