//! One number for what a tenant costs its server.
//!
//! A server is sized for 4,000 tenants, 300,000 reads a second, 500 MB of log a second and 200 TB of
//! layers. A tenant's weight is the sum of its shares of those four, so whichever of them a cluster
//! is short of is the one that gets evened out.

use tidewell_protocol::control::Load;

/// Thousandths of an idle tenant.
pub(crate) type Weight = u64;

pub(crate) const IDLE: Weight = 1000;
const FULL_SERVER: Weight = 4000 * IDLE;

pub(crate) fn weigh(load: Load) -> Weight {
    let share = |used: u32, of: u64| u64::from(used) * FULL_SERVER / of;
    IDLE + share(load.reads_per_second, 300_000)
        + share(load.ingest_kb_per_second, 500_000)
        + share(load.stored_mb, 200_000_000)
}
