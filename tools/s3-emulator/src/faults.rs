//! What can go wrong, and the draw that decides what does for one request.

use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

const DEFAULT_STALL_S: f64 = 30.0;
/// No delay is longer, however far out a draw falls.
const LONGEST_DELAY_S: f64 = 86_400.0;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;

// Each of these faults lets a test or a workload show what Tidewell does on a store that has it.
// None gains anything that could be measured. They are off because the emulator is also the store of
// `tidewell up`. Turn one on only to test with it. See journal/emulator.md.
/// How the store misbehaves. The default is not at all. An MB is 10^6 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// The median time to the first byte of a reply, which is lognormal (0: no delay).
    #[arg(long, default_value_t = 0.0)]
    pub latency_ms: f64,
    /// The 99th percentile of that time. At or below the median, the time is constant.
    #[arg(long, default_value_t = 0.0)]
    pub latency_p99_ms: f64,
    /// The bandwidth of one request (0: no limit).
    #[arg(long, default_value_t = 0.0)]
    pub conn_mb_s: f64,
    /// The bandwidth of one access key id, each way (0: no limit).
    #[arg(long, default_value_t = 0.0)]
    pub link_mb_s: f64,
    /// Requests a second for one access key id; the excess fails (0: no limit).
    #[arg(long, default_value_t = 0.0)]
    pub max_rps: f64,
    /// The chance that a GET, HEAD or LIST fails; half of those are cut mid-body.
    #[arg(long, default_value_t = 0.0)]
    pub get_error: f64,
    /// The chance that a write or a delete fails; half of those take effect anyway.
    #[arg(long, default_value_t = 0.0)]
    pub put_error: f64,
    /// The chance that a request hangs, and then runs even if its sender is gone.
    #[arg(long, default_value_t = 0.0)]
    pub stall: f64,
    /// How long a stalled request hangs.
    #[arg(long, default_value_t = DEFAULT_STALL_S)]
    pub stall_s: f64,
    /// The chance that one byte of a GET's body is changed on its way.
    #[arg(long, default_value_t = 0.0)]
    pub corrupt: f64,
    /// The chance that one byte of the body of a PUT or of a part is changed on its way.
    #[arg(long, default_value_t = 0.0)]
    pub corrupt_upload: f64,
    /// The chance that a gateway answers in the store's place, with its own 404 page.
    #[arg(long, default_value_t = 0.0)]
    pub foreign_404: f64,
    /// The chance that a gateway answers in the store's place, with 200 and a maintenance page.
    #[arg(long, default_value_t = 0.0)]
    pub foreign_200: f64,
    /// The chance that a gateway redirects the request to a maintenance page, by 303.
    #[arg(long, default_value_t = 0.0)]
    pub redirect: f64,
    /// The chance that a page of a listing ends early; half of such pages of objects are empty.
    #[arg(long, default_value_t = 0.0)]
    pub short_page: f64,
    /// The chance that a conditional write gets 409 and has no effect, as if it had raced another.
    #[arg(long, default_value_t = 0.0)]
    pub conflict: f64,
    /// A page of a listing leaves out the keys that were created or deleted while it ran.
    #[arg(long)]
    pub non_atomic_listings: bool,
    /// Every request fails and has no effect.
    #[arg(long)]
    pub down: bool,
    /// Writes succeed whatever their If-Match or If-None-Match says.
    #[arg(long)]
    pub ignore_conditions: bool,
    /// Checksums are neither verified nor reported.
    #[arg(long)]
    pub ignore_checksums: bool,
    /// Checksums are neither verified nor reported for the parts of multipart uploads.
    #[arg(long)]
    pub ignore_part_checksums: bool,
    /// A multipart upload with a checksum of the type FULL_OBJECT is refused.
    #[arg(long)]
    pub refuse_full_object: bool,
    /// Unfinished uploads are listed for a whole key or the whole bucket only, as on MinIO.
    #[arg(long)]
    pub no_uploads_by_folder: bool,
    /// A batch delete reports each object that exists as one that may not be deleted.
    #[arg(long)]
    pub locked_objects: bool,
    /// No reply has a request id.
    #[arg(long)]
    pub no_request_ids: bool,
    /// A write that would take the store past this size fails (0: no limit).
    #[arg(long, default_value_t = 0.0)]
    pub max_mb: f64,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            latency_ms: 0.0,
            latency_p99_ms: 0.0,
            conn_mb_s: 0.0,
            link_mb_s: 0.0,
            max_rps: 0.0,
            get_error: 0.0,
            put_error: 0.0,
            stall: 0.0,
            stall_s: DEFAULT_STALL_S,
            corrupt: 0.0,
            corrupt_upload: 0.0,
            foreign_404: 0.0,
            foreign_200: 0.0,
            redirect: 0.0,
            short_page: 0.0,
            conflict: 0.0,
            non_atomic_listings: false,
            down: false,
            ignore_conditions: false,
            ignore_checksums: false,
            ignore_part_checksums: false,
            refuse_full_object: false,
            no_uploads_by_folder: false,
            locked_objects: false,
            no_request_ids: false,
            max_mb: 0.0,
        }
    }
}

/// A fault setting that is out of range.
#[derive(Debug, thiserror::Error)]
#[error("`{name}` is {value}, but must be {expected}")]
pub struct InvalidFault {
    name: &'static str,
    value: f64,
    expected: &'static str,
}

/// What happens to one request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fate {
    /// The wait before the request takes effect: any stall, and a share of the latency.
    pub until_effect: Duration,
    /// The wait before its reply starts, from the same moment.
    pub until_reply: Duration,
    pub mishap: Option<Mishap>,
    /// Where the request's own body is changed, as a fraction of its length. Any mishap may follow.
    pub corrupt_upload_at: Option<f64>,
    /// If the request is a listing whose page ends early, any number that is new each time.
    pub short_page: Option<u32>,
    /// Whether the request gets 409, if it is a conditional write.
    pub conflicts: bool,
}

/// The ways in which a request goes wrong. A fraction is a place in the reply's body.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Mishap {
    Down,
    Throttled,
    FailsBeforeEffect,
    FailsAfterEffect,
    ReplyLost,
    CutAt(f64),
    CorruptAt(f64),
    /// It never reaches the store.
    Intercepted(Gateway),
}

/// How a gateway in front of the store answers a request by itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Gateway {
    NotFound,
    MaintenancePage,
    Redirect,
}

impl Faults {
    /// A healthy cloud store: the defaults of a workload's `[store]` table.
    pub fn cloud() -> Self {
        Self {
            latency_ms: 20.0,
            latency_p99_ms: 100.0,
            conn_mb_s: 90.0,
            link_mb_s: 1250.0,
            max_mb: 30_000.0,
            ..Self::default()
        }
    }

    /// Checks that every chance is between 0 and 1, and every amount finite and not negative.
    pub fn validate(&self) -> Result<(), InvalidFault> {
        let chances = [
            ("get_error", self.get_error),
            ("put_error", self.put_error),
            ("stall", self.stall),
            ("corrupt", self.corrupt),
            ("corrupt_upload", self.corrupt_upload),
            ("foreign_404", self.foreign_404),
            ("foreign_200", self.foreign_200),
            ("redirect", self.redirect),
            ("short_page", self.short_page),
            ("conflict", self.conflict),
        ];
        let amounts = [
            ("latency_ms", self.latency_ms),
            ("latency_p99_ms", self.latency_p99_ms),
            ("conn_mb_s", self.conn_mb_s),
            ("link_mb_s", self.link_mb_s),
            ("max_rps", self.max_rps),
            ("stall_s", self.stall_s),
            ("max_mb", self.max_mb),
        ];
        let check = |settings: &[(&'static str, f64)], most: f64, expected| {
            let bad = settings.iter().find(|(_, value)| !(0.0..=most).contains(value));
            bad.map_or(Ok(()), |&(name, value)| Err(InvalidFault { name, value, expected }))
        };
        check(&chances, 1.0, "between 0 and 1")?;
        check(&amounts, f64::MAX, "finite and not negative")
    }

    /// Decides the fate of a read or a write. Throttling is not a matter of chance, and not here.
    pub(crate) fn draw(&self, is_write: bool, rng: &mut Rng) -> Fate {
        let latency_s = self.draw_latency_ms(rng) / 1e3;
        let stall_s = if !self.down && rng.f64() < self.stall { self.stall_s } else { 0.0 };
        Fate {
            // Anywhere within the latency, so that replies overtake each other and arrive stale.
            until_effect: delay(stall_s + latency_s * rng.f64()),
            until_reply: delay(stall_s + latency_s),
            mishap: self.draw_mishap(is_write, rng),
            corrupt_upload_at: (is_write && happens(self.corrupt_upload, rng)).then(|| rng.f64()),
            short_page: happens(self.short_page, rng).then(|| rng.u32(..)),
            conflicts: is_write && happens(self.conflict, rng),
        }
    }

    fn draw_latency_ms(&self, rng: &mut Rng) -> f64 {
        if self.latency_ms == 0.0 || self.latency_p99_ms <= self.latency_ms {
            return self.latency_ms;
        }
        let sigma = (self.latency_p99_ms / self.latency_ms).ln() / NORMAL_P99;
        // The Box-Muller transform.
        let radius = (-2.0 * (1.0 - rng.f64()).ln()).sqrt();
        let normal = radius * (std::f64::consts::TAU * rng.f64()).cos();
        self.latency_ms * (sigma * normal).exp()
    }

    fn draw_mishap(&self, is_write: bool, rng: &mut Rng) -> Option<Mishap> {
        if self.down {
            return Some(Mishap::Down);
        }
        for (chance, answer) in [
            (self.foreign_404, Gateway::NotFound),
            (self.foreign_200, Gateway::MaintenancePage),
            (self.redirect, Gateway::Redirect),
        ] {
            if happens(chance, rng) {
                return Some(Mishap::Intercepted(answer));
            }
        }
        if rng.f64() >= if is_write { self.put_error } else { self.get_error } {
            return (!is_write && rng.f64() < self.corrupt).then(|| Mishap::CorruptAt(rng.f64()));
        }
        Some(match (is_write, rng.u8(..4)) {
            (_, 0 | 1) => Mishap::FailsBeforeEffect,
            (true, 2) => Mishap::FailsAfterEffect,
            (true, _) => Mishap::ReplyLost,
            (false, _) => Mishap::CutAt(rng.f64()),
        })
    }
}

/// A fault that is off draws nothing, and so leaves a seed's other draws as they are.
fn happens(chance: f64, rng: &mut Rng) -> bool {
    chance > 0.0 && rng.f64() < chance
}

/// A duration from any number of seconds, however absurd the settings behind it.
pub(crate) fn delay(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.min(LONGEST_DELAY_S)).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_has_the_median_and_p99_asked_for() {
        let mut rng = Rng::with_seed(1);
        let mut waits: Vec<_> =
            (0..100_000).map(|_| Faults::cloud().draw(false, &mut rng).until_reply).collect();
        waits.sort();
        assert!((19_500..20_500).contains(&waits[50_000].as_micros()));
        assert!((96_000..104_000).contains(&waits[99_000].as_micros()));
    }

    #[test]
    fn errors_have_the_chance_asked_for_and_half_come_too_late_to_stop_the_request() {
        let faults = Faults { get_error: 0.1, put_error: 0.4, ..Faults::default() };
        let mut rng = Rng::with_seed(1);
        for (is_write, half) in [(false, 4_700..5_300), (true, 19_500..20_500)] {
            let (early, late): (Vec<_>, Vec<_>) = (0..100_000)
                .filter_map(|_| faults.draw(is_write, &mut rng).mishap)
                .partition(|mishap| *mishap == Mishap::FailsBeforeEffect);
            assert!(half.contains(&early.len()) && half.contains(&late.len()));
        }
    }
}
