//! The lease that lets only one primary answer. `journal/postgres-lease.md` has the design.
//!
//! A primary may answer for [`LEASE`] after it *asked* for marks that show only its own WAL. Its
//! successor's fence ends those renewals, so the successor may answer [`SUCCESSION_WAIT`] after that
//! fence has become durable.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidewell_types::{Incarnation, TenantName};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::layout::Primary;

/// This outlasts an ordinary failover. Every version must agree on it, as on a stored format.
pub const LEASE: Duration = Duration::from_secs(2);
/// The extra second is for stopping PostgreSQL's processes, and for clocks whose rates differ.
pub const SUCCESSION_WAIT: Duration = LEASE.saturating_add(Duration::from_secs(1));

/// When a lease ends, by two clocks. The earlier counts, since a machine that is suspended may stop
/// either one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// On `CLOCK_BOOTTIME`.
    pub boot: Duration,
    /// On `CLOCK_REALTIME`.
    pub wall: Duration,
}

impl Expiry {
    /// The end of a lease that is asked for now.
    pub(crate) fn from_now() -> Expiry {
        Expiry { boot: now(ClockId::Boottime) + LEASE, wall: now(ClockId::Realtime) + LEASE }
    }

    /// Whether the lease has lapsed.
    pub fn has_passed(self) -> bool {
        now(ClockId::Boottime) >= self.boot || now(ClockId::Realtime) >= self.wall
    }
}

fn now(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Tells a tenant from those whose pages it has inherited, by a branch or a restore.
pub fn place_of(tenant: &TenantName, incarnation: Incarnation) -> u64 {
    xxh3_64_with_seed(tenant.to_string().as_bytes(), incarnation.0)
}

/// Whether an earlier primary of this name may still have a lease, given the header's `last` one.
pub fn may_be_held(last: Option<Primary>, tenant: &TenantName, incarnation: Incarnation) -> bool {
    match last.filter(|last| last.place == place_of(tenant, incarnation)) {
        Some(last) => last.name != Primary::RELEASED,
        // Nothing here tells whether the primary of the name's previous tenant has stopped.
        None => incarnation != Incarnation(1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_release_in_this_incarnation_or_a_new_name_spares_the_wait() {
        let primary = |tenant: &str, incarnation, name| {
            Some(Primary {
                place: place_of(&tenant.parse().unwrap(), Incarnation(incarnation)),
                name,
            })
        };
        for (last, incarnation, waits) in [
            (None, 1, false),
            (primary("parent", 1, 7), 1, false),
            (primary("shop", 1, Primary::RELEASED), 1, false),
            (primary("shop", 4, Primary::RELEASED), 4, false),
            (primary("shop", 1, 7), 1, true),
            (primary("shop", 1, Primary::RELEASED), 4, true),
            (primary("parent", 4, Primary::RELEASED), 4, true),
            (None, 4, true),
        ] {
            let shop = "shop".parse().unwrap();
            assert_eq!(may_be_held(last, &shop, Incarnation(incarnation)), waits, "{last:?}");
        }
    }
}
