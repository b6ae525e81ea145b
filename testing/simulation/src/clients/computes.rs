//! Computes: long-lived users of the library that write a tenant's log and read it back.
//!
//! One client serves a compute for the whole run, and one handle for a whole incarnation. So whatever
//! the library remembers of a generation or an incarnation is still there in the next one.

use std::time::Duration;

use tidewell_types::{Error, Generation, Lsn};
use tokio::time::timeout;

use super::author::compose;
use super::readers::{any_pages, any_position, read};
use super::user::{Job, rest};
use super::writers::{judged_options, open_writer};
use crate::dice::{chance, number, scale};
use crate::model::{self, Id, Question};
use crate::tally::count;

/// A writer retries for ever, and a compute that restarts does not wait for that.
const WRITING_LIMIT: Duration = Duration::from_secs(3);

/// Writes beside the tenant's rivals for a while, as a compute does until it restarts, and then reads
/// for a while. Its log is often lost, and replaced by a rival's.
pub async fn write_then_read(job: Job) {
    // Reads beyond its own log are often refused, and each refusal corrects the client's route. So
    // most computes keep within their own log, and stay with a replaced owner for longer.
    let (keeps_within_its_log, mut written) = (chance(0.75), Lsn(0));
    while rest(job.plan.pace).await {
        match timeout(WRITING_LIMIT, write(&job)).await {
            Ok(Ok(end)) => written = end,
            Ok(Err(error)) if !error.code.is_overtaken() && !job.id.refused(&error) => {
                return;
            }
            _ => {}
        }
        for _ in 0..number(1..64) {
            let is_there = rest(job.plan.pace.min(500)).await
                && if keeps_within_its_log {
                    let durable = model::tenant(&job.id, |tenant| tenant.durable().lsn);
                    read(&job, written.min(durable).into(), &any_pages(&job)).await
                } else {
                    read_once(&job).await
                };
            if !is_there {
                return;
            }
        }
    }
}

/// Returns where the log then ends.
async fn write(job @ Job { plan, tenant, id, .. }: &Job) -> Result<Lsn, Error> {
    let writer = match plan.continues_unsaved_log {
        true => tenant.open_writer_at(tenant.marks().await?, judged_options(id)),
        false => open_writer(job).await?,
    };
    let mut end = writer.progress().appended;
    for _ in 0..scale(8) {
        let entries = compose(plan, end.lsn);
        end = model::tenant(id, |tenant| tenant.sending(end, &entries));
        writer.append_all(&entries).await?;
    }
    let position = writer.wait_ingested(end.lsn).await?;
    count("done: a compute read its own log back");
    read(job, position, &any_pages(job)).await;
    Ok(end.lsn)
}

/// Reads beside the handle's own writer, until the load ends or the tenant is gone.
pub async fn keep_reading(job: &Job) {
    while rest(2 * job.plan.pace).await && read_once(job).await {}
}

/// Reads at a position without a generation, for which the client has only its own memory and the
/// controller. Returns whether the tenant may still be there.
async fn read_once(job: &Job) -> bool {
    if chance(0.2) {
        read_with_a_new_handle(job).await;
    }
    let durable = model::tenant(&job.id, |tenant| tenant.durable().lsn);
    let lsn = if chance(0.5) { durable } else { any_position(job).lsn };
    read(job, lsn.into(), &any_pages(job)).await
}

/// A new handle means the tenant that has the name now, whichever one its client has a route to.
async fn read_with_a_new_handle(job @ Job { user, plan, .. }: &Job) {
    let living = || model::name(&plan.name, |name| name.confirmed());
    let Some(incarnation) = living() else { return };
    let (id, pages) = (Id(plan.name.clone(), incarnation), any_pages(job));
    let durable: Lsn = model::tenant(&id, |tenant| tenant.durable().lsn);
    let question = Question::new(&id, Generation(0), durable, &pages);
    let outcome = user.client.tenant(&plan.name).read(durable, &pages).await;
    if living() != Some(incarnation) {
        return;
    }
    if id != job.id {
        count("reached: a new handle read beside one to an earlier incarnation");
    }
    match outcome {
        Ok(batch) => question.answered(&Vec::from_iter(batch.pages.into_iter().map(|it| it.bytes))),
        Err(failed) => _ = question.refused(&failed.error),
    }
}
