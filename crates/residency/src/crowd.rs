//! Counts the readers that wait for each large layer, so that a stampede can be seen coming.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_layer::LayerId;
use tokio::time::Instant;

/// After a download fails, readers gather for this long and then share the next one.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(250);
/// After a download that the disk had no room for, ranged reads must do for this long.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_secs(10);

/// A scan keeps many reads waiting too, but they share their requests. So each counts for less.
const READER_SHARES: usize = 8;

#[derive(Default)]
struct Crowd {
    /// In shares, of which a reader has [`READER_SHARES`].
    readers: usize,
    no_requests_until: Option<Instant>,
    no_downloads_until: Option<Instant>,
}

impl Crowd {
    fn is_over(&self) -> bool {
        let pauses = self.no_requests_until.max(self.no_downloads_until);
        self.readers == 0 && pauses.is_none_or(|until| until <= Instant::now())
    }
}

#[derive(Default)]
pub struct Crowds(Mutex<HashMap<LayerId, Crowd>>);

/// One waiting reader, counted until it is dropped.
pub struct Member<'a> {
    crowds: &'a Crowds,
    layer: LayerId,
    shares: usize,
}

impl Crowds {
    pub fn join(&self, layer: LayerId, scanning: bool) -> Member<'_> {
        let shares = if scanning { 1 } else { READER_SHARES };
        self.0.lock().entry(layer).or_default().readers += shares;
        Member { crowds: self, layer, shares }
    }

    pub fn note_failure(&self, layer: LayerId) {
        self.pause(layer, |crowd| &mut crowd.no_requests_until, PAUSE_AFTER_FAILURE);
    }

    pub fn note_refusal(&self, layer: LayerId) {
        self.pause(layer, |crowd| &mut crowd.no_downloads_until, PAUSE_AFTER_REFUSAL);
    }

    /// When requests for `layer` may be made again, if they may not now.
    pub fn paused_until(&self, layer: LayerId) -> Option<Instant> {
        self.0.lock().get(&layer)?.no_requests_until.filter(|&until| until > Instant::now())
    }

    fn pause(&self, layer: LayerId, what: fn(&mut Crowd) -> &mut Option<Instant>, time: Duration) {
        let mut crowds = self.0.lock();
        crowds.retain(|_, crowd| !crowd.is_over());
        *what(crowds.entry(layer).or_default()) = Some(Instant::now() + time);
    }
}

impl Member<'_> {
    /// How many readers wait for the layer, this one included.
    pub fn readers(&self) -> usize {
        self.crowds.0.lock()[&self.layer].readers.div_ceil(READER_SHARES)
    }

    pub fn may_download(&self) -> bool {
        let crowds = self.crowds.0.lock();
        let Crowd { no_requests_until, no_downloads_until, .. } = crowds[&self.layer];
        no_requests_until.max(no_downloads_until).is_none_or(|until| until <= Instant::now())
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        let mut crowds = self.crowds.0.lock();
        let crowd = crowds.get_mut(&self.layer).expect("a crowd outlives its members");
        crowd.readers -= self.shares;
        if crowd.is_over() {
            crowds.remove(&self.layer);
        }
    }
}
