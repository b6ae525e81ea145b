//! Tells a server whose own path to the store stalls its writes from one that shares a fault of the store.
//!
//! The path is to blame once an attempt has failed that lay between two successes of such writes on
//! other servers. So the uneven end of an outage blames nobody.

use std::time::Duration;

use tidewell_types::{StalledWrite, WriteClass};
use tokio::time::Instant;

/// A server without tenants writes nothing, so nothing shows that it is mended. It gets none for this long.
const REST: Duration = Duration::from_secs(300);
/// Its first rest is shorter, because a fault that passes by itself looks the same as one that lasts.
const FIRST_REST: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(crate) struct Stall {
    write: Option<Write>,
    blamed_at: Option<Instant>,
    /// The beginning of the last rest that ran to its end.
    rested_from: Option<Instant>,
    /// How many tenants the server had at its last report without blame.
    tenants_before: u64,
}

struct Write {
    class: WriteClass,
    last_attempt: Instant,
    first_success_elsewhere: Option<Instant>,
}

impl Stall {
    pub(crate) fn note_report(
        &mut self,
        stalled: Option<StalledWrite>,
        tenants: u64,
        now: Instant,
    ) {
        let earlier = self.write.take();
        self.write = stalled.map(|StalledWrite { class, attempted_ms_ago }| Write {
            class,
            last_attempt: now.checked_sub(Duration::from_millis(attempted_ms_ago)).unwrap_or(now),
            first_success_elsewhere: (earlier.filter(|it| it.class.vouches_for(class)))
                .and_then(|it| it.first_success_elsewhere),
        });
        // The tenants that write leave first, so the end of a stall proves nothing once any have left.
        let has_all = tenants >= self.tenants_before.max(1);
        self.blamed_at.take_if(|_| stalled.is_none() && has_all);
        let rest = if self.rested_from.is_some() { REST } else { FIRST_REST };
        if let Some(at) = self.blamed_at.take_if(|&mut at| stalled.is_none() && now - at >= rest) {
            self.rested_from = Some(at);
        }
        if self.blamed_at.is_none() {
            self.tenants_before = tenants;
        }
    }

    /// Says whether these successes of another server have newly put the blame on this one.
    pub(crate) fn note_successes_elsewhere(
        &mut self,
        succeeded: &[WriteClass],
        now: Instant,
    ) -> bool {
        // One write may vouch for the kind and another for the size, since a small flush goes inside its index.
        let is_vouched_for = |write: &&mut Write| {
            succeeded.iter().any(|it| it.is_index == write.class.is_index)
                && succeeded.iter().any(|it| it.most_bytes >= write.class.most_bytes)
        };
        let Some(write) = self.write.as_mut().filter(is_vouched_for) else { return false };
        *write.first_success_elsewhere.get_or_insert(now) < write.last_attempt
            && self.blamed_at.replace(now).is_none()
    }

    pub(crate) fn is_own_fault(&self) -> bool {
        self.blamed_at.is_some()
    }

    /// Whether its first rest has ended, where a full one would still last.
    pub(crate) fn is_on_probation(&self, now: Instant) -> bool {
        self.rested_from.is_some_and(|at| now - at < REST)
    }
}
