//! Answers registrations, however long their generations take to save.
//!
//! A server repeats a registration that has had no answer for 3 s. When a whole cluster restarts, some
//! save is always under way, and may take longer than that. So a repeat is told only of the generations
//! that were in the first answer, and waits only for those. The reconciler orders any others.

use std::collections::{HashMap, HashSet};

use tidewell_protocol::control::{Admission, Attach, Register, Session, check_peer_version};
use tidewell_types::{Error, Generation, ServerId, TenantName};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::ledger::Ledger;

/// Registrations queue for this lock and not for the ledger's, so that heartbeats can pass them.
#[derive(Default)]
pub(crate) struct Registrations(Mutex<HashMap<ServerId, FirstAnswer>>);

/// The answer that began a server's latest session, whether or not it arrived.
struct FirstAnswer {
    session: Session,
    generations: HashSet<(TenantName, Generation)>,
    /// The batch of the ledger that saves them.
    batch: u64,
    servers: usize,
}

impl Registrations {
    pub(super) async fn answer(&self, ledger: &Ledger, run: &Register) -> Result<Admission, Error> {
        if let Err(why) = check_peer_version("the server", &run.profile.version) {
            return Ok(Admission::Refused { why });
        }
        let mut answers = self.0.lock().await;
        let (admission, batch) = ledger.apply(|it| it.register(run, Instant::now()));
        let Ok(Admission::Admitted { session, mut attach, servers, version }) = admission else {
            return ledger.without_waiting(|_| admission)?;
        };
        let generation = |order: &Attach| (order.tenant.clone(), order.generation);
        answers.retain(|&server, first| server != run.server || first.session == session);
        let first = answers.entry(run.server).or_insert_with(|| FirstAnswer {
            session,
            generations: attach.iter().map(generation).collect(),
            batch,
            servers,
        });
        attach.retain(|order| first.generations.contains(&generation(order)));
        let (saved, servers) = (ledger.wait_until_saved(first.batch), first.servers);
        drop(answers);
        saved.await.map(|()| Admission::Admitted { session, attach, servers, version })
    }
}
