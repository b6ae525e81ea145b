//! Writers that queue for the write lock, and build on each other's log before it is durable.

use std::time::Duration;

use tidewell_client::WriteLock;
use tidewell_protocol::wire::Marks;
use tidewell_types::Error;
use tokio::time::timeout;

use super::author::compose;
use super::user::{Job, rest};
use super::writers::judged_options;
use crate::dice::{number, one_of, scale};
use crate::model;
use crate::tally::count;

pub async fn take_turns(job: Job) {
    let mut lock = WriteLock::new(job.tenant.clone(), number(..));
    while rest(job.plan.pace).await {
        let outcome = match lock.acquire(Duration::from_millis(scale(1000))).await {
            Ok(Some(marks)) => {
                // A writer that gives up leaves log which nobody will send again.
                let limit = Duration::from_millis(one_of(&[20, 3000, 20_000, 20_000]));
                timeout(limit, commit(&job, &mut lock, marks)).await.unwrap_or(Ok(()))
            }
            other => other.map(drop),
        };
        lock.release().await;
        if outcome.is_err_and(|error| !error.code.is_overtaken() && !job.id.refused(&error)) {
            return;
        }
    }
}

async fn commit(
    Job { tenant, plan, id, .. }: &Job,
    lock: &mut WriteLock,
    marks: Marks,
) -> Result<(), Error> {
    id.reported(marks);
    let writer = tenant.open_writer_at(marks, judged_options(id));
    let entries = compose(plan, marks.ingested.lsn);
    let end = model::tenant(id, |tenant| tenant.sending(marks.ingested, &entries));
    writer.append_all(&entries).await?;
    writer.wait_ingested(end.lsn).await?;
    lock.release().await;
    let saved = writer.flush().await;
    match &saved {
        _ if marks.durable == marks.ingested => {}
        Ok(_) => count("reached: a commit on another writer's unsaved log was saved"),
        Err(_) => count("reached: a commit on another writer's unsaved log was lost"),
    }
    saved.map(|_| id.flushed(end))
}
