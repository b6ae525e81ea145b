//! The two loops that carry a writer's requests: one sends appends, one sees to durability.
//!
//! Both retry for ever, and end only when the writer fails. After any doubt about which attachment
//! it is talking to, a loop first reads the marks. A new attachment has lost the log above durable
//! but reports no change in durable, so a watch parked there would hear nothing; and an append
//! sent blindly would be a megabyte wasted on every retry.
//!
//! A new owner that has attached gives no marks until its former owner's lease has run out, but it
//! takes log meanwhile. The log that is sent *early* counts as ingested only once the marks say so.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_protocol::wire::{Marks, Operation, Response};
use tidewell_types::{Error, ErrorCode, Generation, Lsn};
use tokio::time::Instant;

use super::resend_buffer::NextAction;
use super::state::WriterState;
use crate::connection::transfer_time;
use crate::routes::Owner;
use crate::tenant::{Setback, Tenant, Timing, late, misfit};

/// How long a server may hold an append for which it has no room.
const APPEND_WAIT: Duration = Duration::from_secs(2);
/// How long a server may hold a watch or a flush.
const DURABILITY_WAIT: Duration = Duration::from_secs(10);
/// How long after its wait a request is given up, on a connection that still answers pings.
const GRACE: Duration = Duration::from_secs(30);
/// How often a request is repeated after a refusal that only a person is likely to end.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);

/// With no wait, this reads the marks.
pub(super) const READ_MARKS: Operation = Operation::Watch { durable_above: Lsn(0) };

/// Sends a request that is answered with marks.
pub(super) async fn ask_for_marks(
    tenant: &Tenant,
    owner: &Owner,
    operation: Operation,
    timing: Timing,
) -> Result<Marks, Setback> {
    let is_append = matches!(operation, Operation::Append { .. });
    match tenant.send(owner, operation, timing).await? {
        Response::Marks(marks) => {
            if is_append {
                tenant.note_checked(marks.generation, marks.ingested.lsn);
            }
            Ok(marks)
        }
        _ => Err(misfit(owner)),
    }
}

pub(super) struct SendTask {
    tenant: Tenant,
    state: Arc<WriterState>,
    /// Whether the next request might reach another attachment than the one last heard from.
    in_doubt: bool,
    /// Whether a request has been `invalid` since the log last moved on.
    was_invalid: bool,
    retries: u32,
    /// The generation of the route on which log was last sent early. `None` if this loop sends no log.
    sent_early_in: Option<Generation>,
}

impl Drop for SendTask {
    fn drop(&mut self) {
        self.state.fail(Error::unavailable("the writer was dropped, or its runtime shut down"));
    }
}

impl SendTask {
    pub fn new(tenant: Tenant, state: Arc<WriterState>) -> Self {
        SendTask {
            tenant,
            state,
            in_doubt: false,
            was_invalid: false,
            retries: 0,
            sent_early_in: None,
        }
    }

    /// Keeps one append in flight for as long as there is log that the server lacks.
    pub async fn send_log(mut self) {
        self.sent_early_in = Some(Generation(0));
        let Err(error) = self.append_for_ever().await;
        self.fail(error);
    }

    /// Keeps a watch or a flush in flight for as long as the server holds log that it could lose.
    pub async fn see_to_durability(mut self) {
        let Err(error) = self.watch_for_ever().await;
        self.fail(error);
    }

    fn fail(&self, Error { code, message }: Error) {
        let message = format!("the writer of {} has stopped: {message}", self.tenant.name());
        self.state.fail(Error { code, message });
    }

    async fn append_for_ever(&mut self) -> Result<Infallible, Error> {
        loop {
            self.state.unsent().await;
            self.settle_doubt().await?;
            if let Some(append) = self.state.next_append() {
                self.exchange(append, APPEND_WAIT).await?;
            }
        }
    }

    async fn watch_for_ever(&mut self) -> Result<Infallible, Error> {
        let (state, whereabouts) = (self.state.clone(), self.tenant.whereabouts.clone());
        loop {
            state.action_other_than(NextAction::Rest).await?;
            self.settle_doubt().await?;
            let (action, known) = state.next_action()?;
            let operation = match action {
                NextAction::Rest => continue,
                NextAction::Watch => Operation::Watch { durable_above: known.durable.lsn },
                NextAction::Flush => Operation::Flush { through: known.ingested },
            };
            // Another request of this client may be the first to hear of a new attachment.
            tokio::select! {
                biased;
                () = whereabouts.superseded(known.generation) => self.in_doubt = true,
                outcome = self.exchange(operation, DURABILITY_WAIT) => outcome?,
                changed = state.action_other_than(action) => changed?,
            }
        }
    }

    async fn settle_doubt(&mut self) -> Result<(), Error> {
        while self.in_doubt {
            self.exchange(READ_MARKS, Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Sends the log above durable to an owner that has yet to open, and then waits for it to open.
    /// Whatever goes wrong here is made good once the marks have been read.
    async fn send_early(&mut self, owner: &Owner) {
        self.sent_early_in = Some(owner.route.generation);
        let send = async |append: Operation, wait| {
            let started = Instant::now();
            let deadline = started + transfer_time(&append) + APPEND_WAIT + wait;
            self.tenant
                .send(owner, append, Timing { began: started, started, wait, deadline })
                .await
        };
        let mut previous = self.state.progress().durable;
        while let Some((append, end)) = self.state.append_after(previous) {
            match send(append, Duration::ZERO).await {
                Err(Setback::Refused(error, _)) if error.code == ErrorCode::NotYetIngested => {}
                _ => return,
            }
            previous = end;
        }
        let nothing = Operation::Append {
            previous,
            end_digest: previous.digest,
            part: None,
            entries: Bytes::new(),
        };
        _ = send(nothing, APPEND_WAIT).await;
    }

    /// Sends one request and learns from the answer. If that taught nothing, it has the route
    /// checked and pauses, though for no time after a wait that ran its course.
    async fn exchange(&mut self, operation: Operation, wait: Duration) -> Result<(), Error> {
        let started = Instant::now();
        let deadline = started + transfer_time(&operation) + wait + GRACE;
        let owner = match self.tenant.owner(deadline).await {
            Ok(owner) => owner,
            Err(error) => return self.note(error).await,
        };
        let timing = Timing { began: started, started, wait, deadline };
        let continued = match &operation {
            Operation::Append { previous, .. } => Some(previous.lsn),
            _ => None,
        };
        match ask_for_marks(&self.tenant, &owner, operation, timing).await {
            Ok(marks)
            | Err(Setback::Refused(Error { code: ErrorCode::Conflict, .. }, Some(marks))) => {
                self.state.set_trouble(None);
                let is_news = match self.state.observe(marks) {
                    Err(error) if error.code == ErrorCode::Corrupt => {
                        return self.note(error).await;
                    }
                    is_news => is_news?,
                };
                if std::mem::take(&mut self.in_doubt) {
                    return Ok(());
                }
                if is_news {
                    (self.retries, self.was_invalid) = (0, false);
                    return Ok(());
                }
            }
            Err(Setback::Refused(error, _))
                if error.code == ErrorCode::NotYetIngested
                    && self.sent_early_in.is_some_and(|it| it != owner.route.generation) =>
            {
                self.note(error).await?;
                Box::pin(self.send_early(&owner)).await;
                return Ok(());
            }
            Err(Setback::Refused(error, _)) if has_changed_nothing(&error) => {
                continued.inspect(|&previous| self.state.note_refused(previous));
                // All earlier log has been saved, which the user should know on hearing of this.
                if error.code == ErrorCode::Full
                    && let timing = (Timing { wait: Duration::ZERO, ..timing })
                    && let Ok(marks) =
                        Box::pin(ask_for_marks(&self.tenant, &owner, READ_MARKS, timing)).await
                {
                    self.in_doubt |= self.state.observe(marks).is_err();
                }
                self.note(error).await?;
            }
            // A corrupt tenant has no owner to say so, and only the controller can tell.
            Err(Setback::Astray(error)) if self.tenant.whereabouts.was_corrupt() => {
                let verdict = Box::pin(self.tenant.look_up(deadline)).await.err();
                self.note(verdict.unwrap_or(error)).await?;
            }
            Err(Setback::Refused(error, _) | Setback::Astray(error)) => self.note(error).await?,
            Err(Setback::TimedOut) => self.note(late(&owner)).await?,
        }
        // A writer takes no turns: the reads ahead of it might be waiting for its log.
        self.tenant.pause(&owner, self.retries, started, false).await;
        self.retries = self.retries.saturating_add(1);
        Ok(())
    }

    /// Fails only if no later request could save the log, since the writer then lets go of it.
    async fn note(&mut self, error: Error) -> Result<(), Error> {
        let may_pass =
            matches!(error.code, ErrorCode::Unauthorized | ErrorCode::Corrupt | ErrorCode::Full);
        // A request that was damaged before its CRC was computed is `invalid`, so that may pass too.
        let may_be_garbled = error.code == ErrorCode::Invalid;
        if !(error.code.is_retryable() || may_pass || may_be_garbled) {
            return Err(error);
        }
        self.in_doubt |= !has_changed_nothing(&error);
        self.state.set_trouble(Some(error.clone()));
        // The user hears of it only the second time.
        if may_pass || may_be_garbled && std::mem::replace(&mut self.was_invalid, true) {
            self.state.refuse(error, REFUSAL_PAUSE).await;
        }
        Ok(())
    }
}

/// Whether the owner has turned a request away, so that the log is as it was.
pub(super) fn has_changed_nothing(refusal: &Error) -> bool {
    matches!(refusal.code, ErrorCode::Overloaded | ErrorCode::RateLimited | ErrorCode::Full)
}
