//! Has the bucket listed once, by any server, so that no tenant there is without a record.

use std::time::Duration;

use tidewell_protocol::control::Census;
use tidewell_types::Error;
use tokio::time::{Instant, sleep, sleep_until};

use crate::config::Timing;
use crate::ledger::Ledger;
use crate::roster::{Roster, Run};
use crate::servers::Servers;

const RETRY: Duration = Duration::from_millis(50);

/// Tries one server after another until it works. Servers are given `timing.silence` to claim their
/// tenants.
pub(crate) async fn take_census(
    ledger: &Ledger,
    servers: &Servers,
    timing: Timing,
) -> Result<(), Error> {
    let claims_end = Instant::now() + timing.silence;
    for attempt in 0.. {
        let lister = ledger.with(|placement| {
            let well: Vec<_> = placement.roster().helpers(Instant::now()).collect();
            placement.roster().run(*well.get(attempt % well.len().max(1))?)
        });
        if let Some(lister) = lister.await?
            && let Some(census) = list(ledger, servers, &lister).await?
        {
            let unknown = ledger.with(|placement| placement.unaccounted(&census).len()).await?;
            if unknown > 0 {
                tracing::warn!(names = unknown, "the bucket has indexes that the records lack");
                sleep_until(claims_end).await;
            }
            ledger.with(|placement| placement.accept_census(&census, lister.server)).await?;
            ledger.wake_everybody();
            break;
        }
        sleep(RETRY).await;
    }
    Ok(())
}

/// A large bucket takes long to list, so it is the lister's health that ends the wait, or its
/// restart: a machine that loses power closes no connection, and may be back before it seems ill.
async fn list(ledger: &Ledger, servers: &Servers, lister: &Run) -> Result<Option<Census>, Error> {
    let unwell = async {
        let is_listing = |roster: &Roster| {
            roster.is_well(lister.server, Instant::now())
                && roster.run(lister.server).as_ref() == Some(lister)
        };
        while ledger.with(|placement| is_listing(placement.roster())).await? {
            sleep(RETRY).await;
        }
        Ok(None)
    };
    tokio::select! {
        biased;
        census = servers.census(lister) => Ok(census.ok()),
        unwell = unwell => unwell,
    }
}
