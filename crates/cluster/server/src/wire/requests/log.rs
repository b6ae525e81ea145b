//! Starts the requests that are not reads: appends, flushes, locks, watches and lists of changed pages.
//!
//! One that cannot be answered at once becomes a task on the threads for ingest.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidewell_auth::Subject;
use tidewell_auth::serving::BudgetLease;
use tidewell_protocol::wire::{Operation, Response, Target};
use tidewell_types::{ChangedPages, Error, PageNo};

use super::{FUTURE_BYTES, Requests};
use crate::admission::budget::{Reservation, WaitKind};
use crate::admission::caller::AnswerShare;
use crate::server::ServerRef;
use crate::wire::handler::{answer_log_request, refusal};
use crate::wire::inbox::may_keep;
use crate::wire::outbox::Outbox;

/// A larger append would keep the connection's other tenants waiting for too long.
const INLINE_APPEND_BYTES: usize = 256 << 10;
/// The same on a thread that answers reads.
const INLINE_APPEND_BYTES_AMONG_READS: usize = 8 << 10;

/// A response on its way to the outbox.
pub struct LogAnswer {
    response: Response,
    /// Pays for the response, if that is larger than its request was.
    reserved: Option<Reservation>,
}

impl LogAnswer {
    /// Charges a long list of pages to `payer`, or refuses its request. Replicas wait for lists that
    /// are usually short, so reserving the longest for each request would admit too few of them.
    fn charge(response: Response, payer: Option<(ServerRef, AnswerShare)>) -> LogAnswer {
        let bytes = match &response {
            Response::ChangedPages(ChangedPages { pages: Ok(pages), .. }) => {
                pages.capacity() * size_of::<PageNo>()
            }
            _ => 0,
        };
        let payer = payer.filter(|_| bytes > FUTURE_BYTES / 2);
        match payer.map(|(server, share)| share.reserve(&server.admission, bytes)).transpose() {
            Ok(reserved) => LogAnswer { response, reserved },
            Err(error) => LogAnswer { response: refusal(error), reserved: None },
        }
    }

    pub fn push_to(self, outbox: &mut Outbox, id: u64) {
        match self.reserved {
            Some(_) => outbox.push_long(id, self.response),
            None => outbox.push(id, self.response),
        }
    }
}

impl Requests {
    pub(super) fn start_log_request(
        &mut self,
        id: u64,
        target: Target,
        subject: Subject,
        wait: Duration,
        mut operation: Operation,
        lease: Option<BudgetLease>,
    ) -> Result<(), Error> {
        // This is the only look at the budget. Even a first poll can apply an append, so only a
        // request that may be dropped half way is tried without room.
        let has_room = self.has_room(WaitKind::Log, &target.tenant);
        if !has_room && operation.takes_effect() {
            return Err(self.no_room(WaitKind::Log));
        }
        let (mut bytes, mut unleased_bytes) = (0, 0);
        if let Operation::Append { entries, .. } = &mut operation {
            bytes = entries.len();
            if lease.is_none() && !may_keep(entries) {
                // If it has to wait, it must not keep the whole buffer that it was received in.
                (*entries, unleased_bytes) = (Bytes::copy_from_slice(entries), bytes);
            }
        }
        let inline_bytes =
            if self.is_among_reads { INLINE_APPEND_BYTES_AMONG_READS } else { INLINE_APPEND_BYTES };
        let tenant = target.tenant.clone();
        let (server, highest_lsn) = (self.server.clone(), self.caller.highest_lsn(&operation));
        let payer = matches!(operation, Operation::ChangedPages(_))
            .then(|| (server.clone(), self.caller.answer_share(&server.admission, &tenant)));
        let answer = answer_log_request(server, target, subject, wait, highest_lsn, operation);
        let mut answer = Box::pin(answer.map(|response| LogAnswer::charge(response, payer)));
        if bytes <= inline_bytes
            && let Some(answer) = answer.as_mut().now_or_never()
        {
            answer.push_to(&mut self.outbox, id);
            return Ok(());
        }
        if !has_room {
            return Err(self.no_room(WaitKind::Log));
        }
        let reservation = self.reserve(WaitKind::Log, &tenant, unleased_bytes + FUTURE_BYTES);
        let task = async move {
            let _lease = lease;
            (id, answer.await, reservation)
        };
        self.log_tasks.spawn_on(task, &self.server.threads.ingest);
        Ok(())
    }
}
