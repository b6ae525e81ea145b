//! The second writer of a split, which sends different records to an owner that has been replaced.

use std::time::Duration;

use tidewell_client::Connection;
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Operation, Request, Response, Target};
use tidewell_types::{Generation, LogEntry, Lsn, Mark};
use tokio::time::{Instant, sleep};

use super::run::Run;
use crate::plan::Log;

/// Enough to run ahead of the true log, where reads at the tip would find them.
const BYTES_AN_APPEND: u64 = 256 << 10;
const PAUSE: Duration = Duration::from_millis(50);
const FLUSH_WAIT_MS: u32 = 200;
const CALL_DEADLINE: Duration = Duration::from_secs(1);

pub(super) struct Rival<'a> {
    run: &'a Run,
    tenant: usize,
    old: Route,
    connection: Connection,
    log: Log,
    /// What the old owner last said that it holds.
    held: Mark,
    /// Where the first different records that it may have taken begin.
    fork: Option<Lsn>,
    pub accepted_entries: u64,
    /// Its durable reports above the fork.
    pub false_durable: usize,
}

impl<'a> Rival<'a> {
    /// Connects to the owner that is about to be replaced.
    pub fn new(run: &'a Run, tenant: usize, old: Route) -> Self {
        let log = run.plan.tenants[tenant].log.rival();
        let (connection, held) = (Connection::open(&old.address), Mark::default());
        Rival {
            run,
            tenant,
            old,
            connection,
            log,
            held,
            fork: None,
            accepted_entries: 0,
            false_durable: 0,
        }
    }

    /// Tells the readers of the new generation, as the true writer would with its next position.
    pub fn fence(&self, new: Generation) {
        self.run.known[self.tenant].generation.raise(new.0);
        self.run.known[self.tenant].split_generation.raise(new.0);
    }

    /// Appends and asks for flushes, at least once, whatever the old owner answers.
    pub async fn write_for(&mut self, seconds: f64) {
        let until_s = (self.run.elapsed_s() + seconds).min(self.run.plan.end_s());
        self.call(Operation::Watch { durable_above: Lsn(0) }, 0).await;
        loop {
            let previous = self.held;
            let first = self.log.entries_through(previous.lsn);
            let end = self.log.entries_through(Lsn(previous.lsn.0 + BYTES_AN_APPEND));
            let mut encoded = Vec::new();
            for entry in self.log.entries(first..end, &mut Vec::new()) {
                entry.encode(&mut encoded).expect("every generated entry is valid");
            }
            // Nothing was heard from it if `held` is still empty, and it can only refuse.
            self.fork = self.fork.or((previous.lsn > Lsn(0)).then_some(previous.lsn));
            let append = Operation::append(previous, encoded).expect("generated positions rise");
            if self.call(append, 0).await {
                self.accepted_entries += end - first;
            }
            self.call(Operation::Flush { through: self.held }, FLUSH_WAIT_MS).await;
            if self.run.elapsed_s() >= until_s {
                return;
            }
            sleep(PAUSE).await;
        }
    }

    /// Sends a request in the old generation, learns from the answer, and says whether it was done.
    async fn call(&mut self, operation: Operation, wait_ms: u32) -> bool {
        let Route { tenant, incarnation, generation, .. } = self.old.clone();
        let target = Target { tenant, incarnation, generation };
        let request = Request::Tenant { target, wait_ms, operation };
        let response = self.connection.call(&request, Instant::now() + CALL_DEADLINE).await;
        if !self.connection.is_open() {
            self.connection = Connection::open(&self.old.address);
        }
        if let Ok(Response::Marks(marks) | Response::Refused { marks: Some(marks), .. }) = response
            && marks.generation == generation
        {
            self.held = marks.ingested;
            self.false_durable += usize::from(self.fork.is_some_and(|at| marks.durable.lsn > at));
        }
        matches!(response, Ok(Response::Marks(_)))
    }
}
