//! Keeps a warm copy of each busy tenant on the server that would take it over.

use std::time::Duration;

use futures::{StreamExt, stream};
use tidewell_protocol::control::Warm;
use tidewell_types::Error;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::ledger::Ledger;
use crate::servers::Servers;

/// A copy lacks whatever its tenant has flushed and compacted in this time.
const REFRESH: Duration = Duration::from_secs(10);
const TENANTS_AT_ONCE: usize = 32;

/// Runs until the ledger is closed.
pub(crate) async fn keep_standbys_warm(ledger: &Ledger, servers: &Servers) -> Result<(), Error> {
    let mut rounds = interval(REFRESH);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        rounds.tick().await;
        let requests = ledger.with(|placement| placement.name_standbys(Instant::now())).await?;
        let mut standbys = JoinSet::new();
        for (url, tenants) in requests {
            standbys.spawn(refresh(servers.clone(), url, tenants));
        }
        standbys.join_all().await;
    }
}

async fn refresh(servers: Servers, url: String, tenants: Vec<Warm>) {
    let calls: Vec<_> = tenants.iter().map(|tenant| servers.warm_standby(&url, tenant)).collect();
    stream::iter(calls).buffer_unordered(TENANTS_AT_ONCE).count().await;
}
