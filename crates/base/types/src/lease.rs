//! The length of a serving lease, on which every server and controller must agree.
//!
//! It is no setting, because a new owner could not tell how long its predecessors' leases had been.

use std::time::Duration;

/// For how long an owner may answer after it has sent a request that proves it to be the owner.
pub const SERVING_LEASE: Duration = Duration::from_secs(2);

/// By when every lease that began earlier has run out, even on a clock that is a little slow.
pub const SERVING_LEASE_WAIT: Duration = SERVING_LEASE.saturating_add(Duration::from_millis(100));
