//! Uses the time in which an attachment waits for its former owner's lease to run out.
//!
//! Such an attachment may answer nothing (S1) and commit nothing (rule 6), and neither happens here.
//! It only holds a writer's log in memory, and caches the pages that reads are waiting for, so that
//! those can be answered as soon as it opens. Every reply to a writer is a retryable refusal without
//! marks, which promises nothing. The target of a planned move holds such an append until it has opened.

use std::time::Duration;

use tidewell_auth::Subject;
use tidewell_engine::Tenant;
use tidewell_protocol::wire::{Operation, Target};
use tidewell_types::{Error, Lsn};
use tokio::time::{Instant, timeout_at};

use crate::server::{Server, open_to};
use crate::wire::handler::Read;

/// A request that may not wait still waits this long for an attach, so that writers need not poll.
/// An append waits as long for the one before it, so that they need not send one at a time.
const ATTACH_WAIT: Duration = Duration::from_millis(500);

/// Carries out an append or a watch that has a wait of 0, if its tenant has not opened, and gives
/// the refusal for it. That is `not_yet_ingested` if the writer may go on with its next append.
pub async fn take_before_opening(
    server: &Server,
    target: &Target,
    subject: Subject,
    highest_lsn: Lsn,
    operation: &Operation,
) -> Option<Error> {
    let Target { tenant: name, incarnation, generation } = target;
    let found = server.host.find(name, None, None, ATTACH_WAIT).await;
    // A writer that names an earlier generation may itself have been replaced.
    let is_meant = |tenant: &Tenant| !tenant.has_opened() && tenant.generation() == *generation;
    let tenant = found.ok().filter(is_meant)?;
    let tenant = tenant.named_as(Some(*incarnation), Some(*generation)).ok()?;
    let tenant = open_to(tenant, name, subject).ok()?;
    let taken = match operation {
        Operation::Watch { .. } => Ok(()),
        Operation::Append { previous, end_digest, part: None, entries, .. } => {
            let (digest, end_digest) = (Some(previous.digest), Some(*end_digest));
            let (entries, wait) = (entries.clone(), ATTACH_WAIT);
            // Appends that are sent together may be carried out by several tasks.
            _ = tenant.wait_for_log(previous.lsn, wait).await;
            let append =
                tenant.append_up_to(highest_lsn, previous.lsn, digest, end_digest, entries, wait);
            append.await.map(drop)
        }
        _ => return None,
    };
    let waiting = format!("{name} waits for its former owner's lease to run out");
    Some(match taken {
        Ok(()) => Error::not_yet_ingested(waiting),
        // Only an attachment that has opened may refuse anything for good.
        Err(_) => Error::unavailable(waiting),
    })
}

/// Caches a read's pages, if its tenant is still being attached or has not opened.
pub async fn preload_before_opening(server: &Server, read: &Read) -> Option<()> {
    let left = || read.wait_until.saturating_duration_since(Instant::now());
    server.wait_until_registered(left()).await.ok()?;
    let found = server.host.find(&read.target.tenant, None, None, left()).await.ok();
    let tenant = found.filter(|tenant| tenant.incarnation() == read.target.incarnation)?;
    let tenant = open_to(tenant, &read.target.tenant, read.subject).ok()?;
    timeout_at(read.wait_until, tenant.preload_until_opened(read.lsn, &read.pages)).await.ok()
}
