//! The times of serving leases. They are part of the protocol, so every role must agree on them.
//!
//! `docs/index-protocol.md` has the rules, S1 to S9.

use std::time::Duration;

/// For how long an owner may answer after it has sent a request that proves it to be the owner.
pub const SERVING_LEASE: Duration = Duration::from_millis(800);

/// By when every lease that began earlier has run out, even on a clock that is a little slow.
pub const SERVING_LEASE_WAIT: Duration = SERVING_LEASE.saturating_add(Duration::from_millis(50));
