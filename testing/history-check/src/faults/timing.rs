//! How long faults and the rests between them last.

use std::time::Duration;

pub(super) const LONGEST_FAULT_MS: u64 = 3000;
/// Long enough for a server to be failed over, or a leader replaced, with no operator.
pub(super) const NEGLECT: Duration = Duration::from_secs(8);
pub(super) const REST_MS: u64 = 6000;
/// Shorter, so that the controllers' long faults cost none of their number.
pub(super) const CONTROLLER_REST_MS: u64 = 3600;
/// For the faults that stop everyone, which in a long run are the rarest.
pub(super) const LONG_REST_MS: u64 = 20_000;
