//! Saves the usage of the tenants that are used and make no commits, so that a crash loses little of it.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use tidewell_engine::Host;
use tokio::time::sleep;

/// Each tenant has its turn once in this many seconds, and is saved at the second that finds no commit.
const ROUND_SECONDS: u64 = 60;

/// The tenants' turns are spread over the round by their names.
pub async fn keep_saving_usage(host: Arc<Host>) {
    for second in (0..ROUND_SECONDS).cycle() {
        sleep(Duration::from_secs(1)).await;
        for tenant in host.tenants() {
            let name = tenant.namespace().tenant.as_str();
            if BuildHasherDefault::<DefaultHasher>::new().hash_one(name) % ROUND_SECONDS == second {
                tenant.save_usage_if_stale();
            }
        }
    }
}
