//! Turns one request of the binary protocol into its response.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::poll;
use smallvec::SmallVec;
use tidewell_protocol::wire::{Marks, Operation, Pages, Response, Target};
use tidewell_tenant::{Progress, Tenant};
use tidewell_types::{Error, ErrorCode, Lsn, PageNo};

use crate::server::ServerRef;
use crate::wire::buffer::Buffer;

/// Unless it `may_wait`, a read that would have to is refused before it has started any fetch.
pub async fn answer(
    server: ServerRef,
    Target { tenant, incarnation, generation }: Target,
    wait: Duration,
    may_wait: bool,
    highest_lsn: Lsn,
    operation: Operation,
) -> Response {
    server.visits.note();
    let tenant = match server.find(&tenant, Some(incarnation), Some(generation), wait).await {
        Ok(tenant) => tenant,
        Err(error) => return refusal(error),
    };
    let progress = match operation {
        Operation::Read { lsn, pages } => {
            if !may_wait && !tenant.has_cached(lsn, &pages) {
                return too_many_waiting();
            }
            let mut read = pin!(read(&tenant, lsn, &pages, wait));
            let read = match poll!(&mut read) {
                Poll::Ready(read) => read,
                Poll::Pending => {
                    let _held = tenant.waiting().charge((pages.len() * Pages::SLOT_BYTES) as u64);
                    read.await
                }
            };
            return read.map_or_else(refusal, Response::Pages);
        }
        Operation::Append { previous, end_digest, entries } => {
            let digest = Some(previous.digest);
            tenant.append_up_to(highest_lsn, previous.lsn, digest, end_digest, &entries, wait).await
        }
        Operation::Flush { through } => Box::pin(tenant.flush(Some(through), wait)).await,
        Operation::Watch { durable_above } => {
            // A writer that has not heard of this attachment may have log to send again.
            let wait = if generation < tenant.generation() { Duration::ZERO } else { wait };
            Box::pin(tenant.watch(durable_above, wait)).await
        }
    };
    match progress {
        Ok(progress) => Response::Marks(marks(&tenant, progress)),
        Err(error) if error.code == ErrorCode::Conflict => {
            Response::Refused { error, marks: Some(marks(&tenant, tenant.progress())) }
        }
        Err(error) => refusal(error),
    }
}

pub fn too_many_waiting() -> Response {
    refusal(Error::overloaded("too many requests are waiting"))
}

pub fn refusal(error: Error) -> Response {
    Response::Refused { error, marks: None }
}

/// Builds the pages in the very buffer that is sent.
async fn read(tenant: &Tenant, lsn: Lsn, pages: &[PageNo], wait: Duration) -> Result<Pages, Error> {
    let mut buffer = Buffer::of_slots(pages.len());
    let (mut flags, mut reads) = (SmallVec::<[_; 8]>::new(), SmallVec::<[_; 8]>::new());
    for (&page, [flag, out @ ..]) in pages.iter().zip(buffer.slots()) {
        flags.push(flag);
        reads.push((page, out, false));
    }
    tenant.read(lsn, &mut reads, wait).await?;
    let durability = if tenant.is_durable(lsn) { 0 } else { Pages::NOT_DURABLE };
    for (flag, (_, _, waited_on_store)) in flags.into_iter().zip(reads) {
        *flag = durability | if waited_on_store { Pages::WAITED_ON_STORE } else { 0 };
    }
    Ok(Pages::new(tenant.generation(), Bytes::from_owner(buffer)).expect("they are whole slots"))
}

fn marks(tenant: &Tenant, Progress { ingested, durable, horizon }: Progress) -> Marks {
    Marks { generation: tenant.generation(), ingested, durable, horizon }
}
