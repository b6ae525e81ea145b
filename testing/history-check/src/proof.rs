//! What a tenant must show before it may be deleted, so that no deletion hides a failure to recover.
//!
//! Its clients and the faults go on meanwhile, and nothing is promised to finish under faults. So
//! each step is tried until it succeeds. A tenant that is stuck is thus alive when the faults end,
//! and must then recover within a bound like every other.

use std::time::Duration;

use fastrand::Rng;
use tidewell_protocol::http::Migrate;
use tidewell_types::Error;

use crate::bucket::Inventory;
use crate::clients::bind;
use crate::record::{Asked, Fact};
use crate::recovery::read_back;
use crate::stage::{Stage, dawdle};
use crate::subject::Subject;

/// For one request. Longer than a fault, so that a long read is seldom begun again.
const DEADLINE: Duration = Duration::from_secs(15);
const PAUSE_MS: u64 = 300;

/// Returns once the tenant has saved new log, compacted, swept clean, and been read back from the
/// store by a later generation.
pub(crate) async fn prove_recovery(stage: &Stage, subject: &Subject, rng: &mut Rng) {
    let (asked, (sent, _)) = (subject.now(), subject.last_sent());
    let tenant = &bind(stage, subject, rng).await.with_deadline(DEADLINE);

    let flush = || subject.ask_state(Asked::Other, tenant.flush());
    while persist(rng, flush).await.durable.lsn <= sent {
        dawdle(rng, PAUSE_MS).await;
    }
    let compacted = persist(rng, || subject.ask_state(Asked::Other, tenant.compact())).await;

    if let Some(store) = &stage.store {
        let prefix = format!("objects/{}/", subject.title());
        let sweep = || Inventory::after_sweep(store, &prefix, subject, tenant);
        let first = persist(rng, sweep).await;
        let mut last = first.clone();
        while last.of_those_in(&first).audit().is_err() {
            dawdle(rng, PAUSE_MS).await;
            last = persist(rng, sweep).await;
        }
    }

    let client = stage.client(rng.u64(..), Duration::from_secs(2));
    loop {
        let owner = persist(rng, || tenant.route()).await.server;
        let evicted = persist(rng, || subject.ask_state(Asked::Other, tenant.evict())).await;
        if evicted.generation > compacted.generation {
            break;
        }
        let migrate = Migrate { server: stage.server_but(owner, rng), force: true };
        if client.migrate(&subject.name, &migrate).await.is_err() {
            dawdle(rng, PAUSE_MS).await;
        }
    }
    let seed = rng.u64(..);
    persist(rng, || read_back(subject, tenant, seed)).await;
    subject.note(asked, Fact::Recovered);
}

async fn persist<T, F: Future<Output = Result<T, Error>>>(
    rng: &mut Rng,
    step: impl Fn() -> F,
) -> T {
    loop {
        match step().await {
            Ok(outcome) => return outcome,
            Err(_) => dawdle(rng, PAUSE_MS).await,
        }
    }
}
