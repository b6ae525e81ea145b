//! The two kinds of writer: the library's, which keeps one history, and rivals, who fork it.

use std::sync::Arc;
use std::time::Duration;

use tidewell_client::{Connection, LargeEntry, LogWriter, Progress, WriterOptions};
use tidewell_protocol::http::Route;
use tidewell_protocol::wire::{Flush, Marks, Operation, Request, Response, Target};
use tidewell_types::{Error, ErrorCode, Generation, LogEntry, Lsn, Mark};
use tokio::time::{Instant, sleep, timeout};

use super::author::{compose, compose_in_parts};
use super::computes;
use super::user::{Job, rest};
use crate::dice::{chance, one_of, scale};
use crate::model::{self, Id};
use crate::tally::{count, demand};

/// Writes one history, and reads with the same handle meanwhile.
pub async fn library(job: Job) {
    let reads = async {
        computes::keep_reading(&job).await;
        std::future::pending().await
    };
    let outcome = tokio::select! { biased; outcome = write_and_save(&job) => outcome, never = reads => never };
    if let Err(error) = outcome {
        job.id.refused(&error);
    }
}

/// Opens the library's writer, and has the model judge all its progress.
pub async fn open_writer(Job { tenant, id, .. }: &Job) -> Result<LogWriter, Error> {
    tenant.open_writer(judged_options(id)).await
}

pub fn judged_options(id: &Id) -> WriterOptions {
    let judged = id.clone();
    let judge = move |now: Progress| judged.acknowledged(now.generation, now.ingested, now.durable);
    let capacity_bytes = one_of(&[30_000, 1 << 20, 256 << 20]);
    WriterOptions { capacity_bytes, on_progress: Some(Arc::new(judge)), ..Default::default() }
}

async fn write_and_save(job @ Job { plan, id, .. }: &Job) -> Result<(), Error> {
    let writer = open_writer(job).await?;
    let mut end = writer.progress().appended;
    let saved = async {
        while rest(plan.pace).await {
            if chance(0.02) {
                end = write_in_parts(job, &writer, end).await?;
                continue;
            }
            let entries = compose(plan, end.lsn);
            end = model::tenant(id, |tenant| tenant.sending(end, &entries));
            writer.append_all(&entries).await?;
            if chance(0.03) {
                writer.flush().await?;
                id.flushed(end);
            }
        }
        // Log must also become durable unasked.
        if chance(0.2) { writer.wait_durable(end.lsn).await } else { writer.flush().await }
    };
    match saved.await {
        Ok(_) => id.flushed(end),
        Err(error) => {
            demand!(!id.refused(&error), "Recovery", "the writer of {id} gave up: {error}")
        }
    }
    Ok(())
}

/// Appends one entry in parts, and returns its mark. It repeats a call that has failed or is cut short.
async fn write_in_parts(
    Job { plan, id, .. }: &Job,
    writer: &LogWriter,
    previous: Mark,
) -> Result<Mark, Error> {
    let part_bytes = one_of(&[1, 100, 10_000]);
    let (whole, parts) = compose_in_parts(plan, previous.lsn, part_bytes);
    let end = model::tenant(id, |tenant| tenant.sending_in_parts(previous, &whole, &parts));
    let entry = LargeEntry { lsn: end.lsn, unix_ms: whole.unix_ms, part_bytes };
    loop {
        let mut attempts = 0;
        let changes = || {
            attempts += 1;
            if attempts == 2 {
                count("reached: an entry in parts was begun again");
            }
            whole.entry.changes.iter().cloned().map(Ok)
        };
        let patience = Duration::from_millis(if chance(0.2) { scale(300) } else { 3_600_000 });
        match timeout(patience, writer.append_in_parts(entry, changes)).await {
            Ok(Ok(_)) => break,
            Ok(Err(error)) if !error.code.is_retryable() => return Err(error),
            _ => sleep(Duration::from_millis(scale(1000))).await,
        }
    }
    if parts.len() > 1 {
        count("reached: an entry was saved in several parts");
    }
    id.flushed(end);
    Ok(end)
}

/// One server, spoken to directly.
pub struct Line {
    route: Route,
    connection: Connection,
}

impl Line {
    pub fn open(job: &Job, route: Route) -> Line {
        let connection = Connection::open_on(&job.user.network, &route.address);
        if job.user.packed_pages {
            connection.accept_packed_pages();
        }
        Line { connection, route }
    }

    /// `None` if the connection has failed, or the server is silent.
    pub async fn call(&self, generation: Generation, operation: Operation) -> Option<Response> {
        let Route { tenant, incarnation, .. } = self.route.clone();
        let (target, wait) = (Target { tenant, incarnation, generation }, scale(2000) - 1);
        let request = Request::Tenant { target, wait_ms: wait as u32, operation };
        self.connection
            .call(&request, Instant::now() + Duration::from_millis(wait + 2000))
            .await
            .ok()
    }
}

/// Continues whatever log it finds, and never sends an entry twice. One that `is_stubborn` stays
/// with an owner for as long as that will have it.
pub async fn rival(job: Job, is_stubborn: bool) {
    let Some(route) = model::tenant(&job.id, |tenant| tenant.routes.last().cloned()) else {
        return;
    };
    let (Job { plan, id, .. }, line) = (&job, Line::open(&job, route));
    let ask = async |operation| -> Option<(Marks, bool)> {
        let lowest = id.lowest_to_answer(line.route.generation);
        let (marks, is_done) = match line.call(line.route.generation, operation).await? {
            Response::Marks(marks) => (marks, true),
            Response::Refused { error, marks: Some(marks) }
                if error.code == ErrorCode::Conflict =>
            {
                (marks, false)
            }
            Response::Refused { error, .. } => {
                id.refused(&error);
                return None;
            }
            other => panic!("{other:?} is no answer for a writer"),
        };
        id.was_answered_by(marks.generation, lowest);
        id.reported(marks);
        Some((marks, is_done))
    };
    let write = async {
        let mut known = ask(Operation::Watch { durable_above: Lsn(0) }).await?.0;
        while rest(2 * plan.pace).await
            && (is_stubborn || model::tenant(id, |it| it.reach(0).0) == known.generation)
        {
            let (previous, mut encoded) = (known.ingested, Vec::new());
            let entries = compose(plan, previous.lsn);
            entries.iter().for_each(|entry| entry.encode(&mut encoded).expect("it is valid"));
            let end = model::tenant(id, |tenant| tenant.sending(previous, &entries));
            let is_done;
            (known, is_done) = ask(Operation::Append {
                previous,
                end_digest: end.digest,
                part: None,
                flush: Flush::Later,
                entries: encoded.into(),
            })
            .await?;
            demand!(
                !is_done || known.ingested == end,
                "HonestMarks",
                "{id} took {end}, and reported {known:?}"
            );
            if !is_done {
                count("reached: an append to another history was refused");
            }
            // That includes asking for a history which the server refused.
            if chance(0.1) && ask(Operation::Flush { through: end }).await?.1 {
                id.flushed(end);
            }
        }
        Some(())
    };
    write.await;
}
