//! Turns one request of the binary protocol into its response.

use std::time::Duration;

use smallvec::{SmallVec, smallvec};
use tidewell_auth::Subject;
use tidewell_engine::{Progress, Tenant, UnfinishedRead};
use tidewell_protocol::http::WaitedFor;
use tidewell_protocol::wire::{Flush, Marks, Operation, Pages, Response, Target};
use tidewell_types::{Error, ErrorCode, Lsn, Page, PageNo};
use tokio::time::Instant;

use crate::admission::budget::Reservation;
use crate::server::{Server, ServerRef};
use crate::wire::before_opening::{preload_before_opening, take_before_opening};
use crate::wire::buffer::{Answer, Buffer, pack_slot};

/// A request for pages that has not begun.
pub struct Read {
    pub target: Target,
    /// Which tenant of the name its token is for.
    pub subject: Subject,
    pub lsn: Lsn,
    pub pages: Vec<PageNo>,
    /// A moment after it was received, by which its tenant's serving lease judges it.
    pub arrived: Instant,
    /// Until when it may wait for its tenant to be attached and its position to be ingested.
    pub wait_until: Instant,
    /// The memory for its answer, if that was reserved when it was admitted.
    pub reserved: Option<Reservation>,
    /// Whether its answer may hold packed pages.
    pub may_pack: bool,
    /// Whether it has waited for its tenant or its position, and not only in the queue.
    pub was_early: bool,
}

/// The pages of a read that has begun.
pub struct Begun {
    buffer: Buffer,
    /// Which pages the tenant has left packed. It is empty unless the read may pack.
    is_packed: SmallVec<[bool; 16]>,
}

impl Read {
    /// Its tenant, if that is attached and has ingested the position, so that the read can begin.
    pub fn tenant_if_ready(&self, server: &Server) -> Result<Option<Tenant>, Error> {
        let Target { tenant, incarnation, generation } = &self.target;
        let tenant = server.find_attached(
            tenant,
            Some(*incarnation),
            Some(*generation),
            self.subject,
            self.arrived,
        )?;
        Ok(tenant.filter(|tenant| tenant.has_ingested(self.lsn)))
    }

    /// Waits until the read can begin. It holds no page buffers meanwhile.
    pub async fn wait_until_ready(mut self, server: ServerRef) -> Result<Read, Error> {
        let Target { tenant, incarnation, generation } = &self.target;
        let left = || self.wait_until.saturating_duration_since(Instant::now());
        let (incarnation, generation) = (Some(*incarnation), Some(*generation));
        let tenant = match server.find_attached(
            tenant,
            incarnation,
            generation,
            self.subject,
            self.arrived,
        )? {
            Some(tenant) => tenant,
            None => {
                Box::pin(preload_before_opening(&server, &self)).await;
                let tenant = server
                    .find(tenant, incarnation, generation, self.subject, self.arrived, left())
                    .await?;
                tenant.note_wait(self.asked(), WaitedFor::Owner, self.arrived.elapsed(), None);
                tenant
            }
        };
        tenant.wait_for_position(self.asked(), left()).await?;
        self.was_early = true;
        Ok(self)
    }

    /// Tells its `tenant`'s log of slow reads that it has left the queue, perhaps with an `error`.
    pub fn note_queueing(&self, tenant: &Tenant, now: Instant, error: Option<&Error>) {
        if !self.was_early {
            tenant.note_wait(self.asked(), WaitedFor::Processor, now - self.arrived, error);
        }
    }

    fn asked(&self) -> (Lsn, Option<PageNo>, usize) {
        (self.lsn, self.pages.first().copied(), self.pages.len())
    }

    /// Builds the pages that need no waiting, in the very buffer that is sent.
    pub fn begin(&self, tenant: &Tenant) -> Result<(Begun, Option<UnfinishedRead>), Error> {
        let mut buffer = Buffer::of_slots(self.pages.len());
        let mut is_packed = smallvec![false; if self.may_pack { self.pages.len() } else { 0 }];
        let unfinished =
            tenant.begin_read(self.lsn, &mut self.pages_in(&mut buffer), &mut is_packed)?;
        Ok((Begun { buffer, is_packed }, unfinished))
    }

    /// Builds the other pages.
    pub async fn finish(
        &self,
        id: u64,
        tenant: &Tenant,
        mut begun: Begun,
        unfinished: UnfinishedRead,
    ) -> Result<Answer, Error> {
        let mut pages = self.pages_in(&mut begun.buffer);
        let wait = self.wait_until.saturating_duration_since(Instant::now());
        tenant.finish_read(unfinished, &mut pages, &mut begun.is_packed, wait).await?;
        let waited_on_store = SmallVec::<[_; 16]>::from_iter(pages.into_iter().map(|page| page.2));
        Ok(self.answer(id, tenant, begun, &waited_on_store))
    }

    /// The frame that answers `id`, once all pages are built. `waited_on_store` is empty if none did.
    pub fn answer(
        &self,
        id: u64,
        tenant: &Tenant,
        mut begun: Begun,
        waited_on_store: &[bool],
    ) -> Answer {
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        let durability = flag(!tenant.is_durable(self.lsn), Pages::NOT_DURABLE);
        for (at, slot) in begun.buffer.slots().iter_mut().enumerate() {
            let is_packed = self.may_pack && (begun.is_packed[at] || pack_slot(slot));
            slot[0] = durability
                | flag(waited_on_store.get(at) == Some(&true), Pages::WAITED_ON_STORE)
                | flag(is_packed, Pages::PACKED);
        }
        begun.buffer.into_frame(id, tenant.generation())
    }

    fn pages_in<'a>(&self, buffer: &'a mut Buffer) -> SmallVec<[(PageNo, &'a mut Page, bool); 8]> {
        let slots = self.pages.iter().zip(buffer.slots());
        slots.map(|(&page, [_flag, contents @ ..])| (page, contents, false)).collect()
    }
}

/// Answers an append, a flush or a watch.
pub async fn answer_log_request(
    server: ServerRef,
    target: Target,
    subject: Subject,
    wait: Duration,
    highest_lsn: Lsn,
    operation: Operation,
) -> Response {
    let began = Instant::now();
    let deadline = began + wait;
    if wait.is_zero()
        && let Some(error) =
            Box::pin(take_before_opening(&server, &target, subject, highest_lsn, &operation)).await
    {
        return refusal(error);
    }
    let Target { tenant, incarnation, generation } = target;
    let tenant =
        match server.find(&tenant, Some(incarnation), Some(generation), subject, began, wait).await
        {
            Ok(tenant) => tenant,
            Err(error) => return refusal(error),
        };
    tenant.count_request();
    let wait = wait.saturating_sub(began.elapsed());
    let progress = match operation {
        Operation::Read { .. } => unreachable!("the connection queues reads by themselves"),
        Operation::ChangedPages(stretch) => {
            let changed = Box::pin(tenant.changed_pages(stretch, wait)).await;
            return changed.map_or_else(refusal, Response::ChangedPages);
        }
        Operation::Append { previous, end_digest, part: Some(part), entries, .. } => {
            let taken =
                tenant.append_part(highest_lsn, previous, part, Some(end_digest), entries, wait);
            Box::pin(taken).await.map(|(progress, _)| progress)
        }
        Operation::Append { previous, end_digest, part: None, flush, entries } => {
            let digest = Some(previous.digest);
            let end_digest = Some(end_digest);
            let append =
                tenant.append_up_to(highest_lsn, previous.lsn, digest, end_digest, entries, wait);
            match (append.await, flush) {
                (Ok(appended), Flush::Begin) => {
                    tenant.begin_flush(appended.ingested.lsn);
                    Ok(appended)
                }
                (Ok(appended), Flush::Await) => {
                    let wait = deadline.saturating_duration_since(Instant::now());
                    Ok(Box::pin(flush_append(&tenant, appended, wait)).await)
                }
                (outcome, _) => outcome,
            }
        }
        Operation::Lock { writer, hold_ms, patience_ms } => {
            let [hold, patience] =
                [hold_ms, patience_ms].map(|ms| Duration::from_millis(ms.into()));
            Box::pin(tenant.lock(writer, hold, patience, wait)).await
        }
        Operation::Flush { through } => Box::pin(tenant.flush(Some(through), wait)).await,
        Operation::CheckOwner { is_route_confirmed } => {
            Box::pin(tenant.check_owner(is_route_confirmed, wait)).await
        }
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

/// Waits for an append to become durable. It has been applied, so it is acknowledged even if it does not.
async fn flush_append(tenant: &Tenant, appended: Progress, wait: Duration) -> Progress {
    let end = appended.ingested;
    match tenant.flush(Some(end), wait).await {
        Ok(saved) => Progress { ingested: end, durable: end, horizon: saved.horizon.min(end.lsn) },
        Err(_) => appended,
    }
}

pub fn refusal(error: Error) -> Response {
    Response::Refused { error, marks: None }
}

fn marks(tenant: &Tenant, Progress { ingested, durable, horizon }: Progress) -> Marks {
    Marks { generation: tenant.generation(), ingested, durable, horizon }
}
