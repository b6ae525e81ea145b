//! One reading of [the clocks](crate::clock) by which history expires.

/// When something happens to a tenant, by every clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Moment {
    /// How long the tenant's owners have measured since its creation.
    pub(crate) measured_ms: u64,
    /// The local wall clock, in Unix milliseconds.
    pub(crate) local_ms: u64,
    /// The earlier of the two wall clocks, in Unix seconds.
    pub(crate) earliest_seconds: u64,
    /// The later one.
    pub(crate) latest_seconds: u64,
}
