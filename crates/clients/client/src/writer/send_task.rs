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
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesOrdered;
use tidewell_protocol::wire::{Flush, Marks, Operation, Response};
use tidewell_types::{Error, ErrorCode, Generation, Lsn, Mark};
use tokio::time::{Instant, timeout};

use super::resend_buffer::{Appends, NextAction};
use super::sent_appends::{Outcome, has_changed_nothing};
use super::state::{Role, WriterState};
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
pub(crate) async fn ask_for_marks(
    tenant: &Tenant,
    owner: &Owner,
    operation: Operation,
    timing: Timing,
) -> Result<Marks, Setback> {
    marks_in(tenant.send(owner, operation, timing).await?, owner)
}

fn marks_in(response: Response, owner: &Owner) -> Result<Marks, Setback> {
    match response {
        Response::Marks(marks) => Ok(marks),
        _ => Err(misfit(owner)),
    }
}

/// The same for a writer, which must know what has become of each of its appends.
pub(super) async fn ask_as_writer(
    state: &WriterState,
    tenant: &Tenant,
    owner: &Owner,
    operation: Operation,
    timing: Timing,
) -> Result<Marks, Setback> {
    let mut in_flight = match &operation {
        Operation::Append { previous, part, .. } => {
            Some(state.begin_append(previous.lsn, part.is_none_or(|part| part.is_last))?)
        }
        _ => None,
    };
    let response = tenant.request(owner, operation, Generation(0), timing).await?;
    if let Some(in_flight) = &mut in_flight {
        in_flight.outcome = match &response {
            Response::Refused { error, .. } => Outcome::Refused(error.code),
            _ => Outcome::Acknowledged,
        };
    }
    let marks = marks_in(tenant.interpret(owner, response)?, owner)?;
    if in_flight.is_some() {
        tenant.note_checked(marks.generation, marks.ingested.lsn);
    }
    Ok(marks)
}

pub(super) struct SendTask {
    role: Role,
    tenant: Tenant,
    state: Arc<WriterState>,
    /// Whether the next request might reach another attachment than the one last heard from.
    in_doubt: bool,
    /// Whether a request has been `invalid` since the log last moved on.
    was_invalid: bool,
    retries: u32,
    /// The generation of the route on which log was last sent early.
    sent_early_in: Generation,
}

impl Drop for SendTask {
    fn drop(&mut self) {
        self.state.fail(Error::unavailable("the writer was dropped, or its runtime shut down"));
    }
}

impl SendTask {
    pub fn new(role: Role, tenant: Tenant, state: Arc<WriterState>) -> Self {
        SendTask {
            role,
            tenant,
            state,
            in_doubt: false,
            was_invalid: false,
            retries: 0,
            sent_early_in: Generation(0),
        }
    }

    pub async fn run(mut self) {
        let Err(Error { code, message }) = match self.role {
            Role::Appending => self.append_for_ever().await,
            Role::Saving => self.watch_for_ever().await,
        };
        let message = format!("the writer of {} has stopped: {message}", self.tenant.name());
        self.state.fail(Error { code, message });
    }

    /// Keeps an append in flight for as long as there is log that the server lacks.
    async fn append_for_ever(&mut self) -> Result<Infallible, Error> {
        loop {
            self.in_doubt |= self.state.unsent_or_doubt().await;
            self.settle_doubt().await?;
            if let Some(Appends { first, pipelined, .. }) = self.state.next_appends() {
                self.exchange(first, pipelined, APPEND_WAIT).await?;
            }
        }
    }

    /// Keeps a watch or a flush in flight for as long as the server holds log that it could lose.
    async fn watch_for_ever(&mut self) -> Result<Infallible, Error> {
        let (state, whereabouts) = (self.state.clone(), self.tenant.whereabouts.clone());
        loop {
            let (action, known) = state.next_action()?;
            if self.in_doubt && action != NextAction::Rest {
                self.settle_doubt().await?;
                continue;
            }
            if matches!(action, NextAction::Rest | NextAction::Watch) {
                state.set_trouble(self.role, None);
            }
            let operation = match action {
                NextAction::Rest => {
                    state.action_other_than(action).await?;
                    continue;
                }
                NextAction::Confirm => Operation::Flush { through: known.appended },
                NextAction::Watch => Operation::Watch { durable_above: known.durable.lsn },
                NextAction::Flush => Operation::Flush { through: known.ingested },
            };
            // Another request of this client may be the first to hear of a new attachment.
            tokio::select! {
                biased;
                () = whereabouts.superseded(known.generation) => self.in_doubt = true,
                outcome = self.exchange(operation, Vec::new(), DURABILITY_WAIT) => outcome?,
                changed = state.action_other_than(action) => changed?,
            }
        }
    }

    async fn settle_doubt(&mut self) -> Result<(), Error> {
        while self.in_doubt {
            self.exchange(READ_MARKS, Vec::new(), Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Sends the log above durable to an owner that has yet to open, and then waits for it to open.
    /// Whatever goes wrong here is made good once the marks have been read.
    async fn send_early(&mut self, owner: &Owner) {
        self.sent_early_in = owner.route.generation;
        let timing = |append: &Operation, wait| {
            let started = Instant::now();
            let deadline = started + transfer_time(append) + APPEND_WAIT + wait;
            Timing { began: started, started, wait, deadline, was_overloaded: false }
        };
        let mut previous = self.state.progress().durable;
        let (mut in_flight, mut are_taken) = (FuturesOrdered::new(), true);
        loop {
            // The server inserts one while the next is on its way.
            if are_taken
                && in_flight.len() < 2
                && let Some(Appends { first, pipelined, end }) = self.state.appends_after(previous)
            {
                let timing = timing(&first, Duration::ZERO);
                in_flight.push_back(self.ask(owner, first, pipelined, timing));
                previous = end;
                continue;
            }
            let Some(answer) = in_flight.next().await else { break };
            are_taken &= matches!(answer, Err(Setback::Refused(error, _)) if error.code == ErrorCode::NotYetIngested);
        }
        if !are_taken {
            return;
        }
        let nothing = Operation::Append {
            previous,
            end_digest: previous.digest,
            part: None,
            flush: Flush::Later,
            entries: Bytes::new(),
        };
        let timing = timing(&nothing, APPEND_WAIT);
        _ = self.tenant.send(owner, nothing, timing).await;
    }

    /// Sends requests together. Returns the last acknowledgement, or else the setback of the `first`.
    async fn ask(
        &self,
        owner: &Owner,
        first: Operation,
        pipelined: Vec<Operation>,
        mut timing: Timing,
    ) -> Result<Marks, Setback> {
        timing.deadline += pipelined.iter().map(transfer_time).sum();
        let ask = |operation| ask_as_writer(&self.state, &self.tenant, owner, operation, timing);
        if pipelined.is_empty() {
            return ask(first).await;
        }
        let mut answers = join_all(std::iter::once(first).chain(pipelined).map(ask)).await;
        answers.swap_remove(answers.iter().rposition(Result::is_ok).unwrap_or(0))
    }

    /// Makes a flush say whether a log that reaches beyond this writer's has all of it. A `conflict` is
    /// final in a generation that the writer was already `overtaken_in` when it asked.
    fn judge_flush(
        &self,
        overtaken_in: Option<Generation>,
        through: Mark,
        answer: &Result<Marks, Setback>,
    ) -> Result<(), Error> {
        let known = self.state.progress();
        match *answer {
            Ok(marks)
                if marks.durable.lsn > known.appended.lsn && through.lsn > known.durable.lsn =>
            {
                self.state.observe(Marks { durable: through, ..marks }).map(drop)
            }
            Err(Setback::Refused(_, Some(marks))) if overtaken_in == Some(marks.generation) => {
                // The server may merely have forgotten the mark.
                self.state.observe(marks)?;
                Err(self.state.overtaken(marks, false))
            }
            _ => Ok(()),
        }
    }

    /// Sends one request and learns from the answer. If that taught nothing, it has the route
    /// checked and pauses, though for no time after a wait that ran its course.
    async fn exchange(
        &mut self,
        operation: Operation,
        pipelined: Vec<Operation>,
        wait: Duration,
    ) -> Result<(), Error> {
        let started = Instant::now();
        let deadline = started + transfer_time(&operation) + wait + GRACE;
        let owner = match self.tenant.owner(deadline).await {
            Ok(owner) => owner,
            Err(error) => return self.note(error).await,
        };
        let timing = Timing { began: started, started, wait, deadline, was_overloaded: false };
        let flush = match operation {
            Operation::Flush { through } => Some((through, self.state.next_action()?)),
            _ => None,
        };
        let answer = self.ask(&owner, operation, pipelined, timing).await;
        if let Some((through, (action, known))) = flush {
            let overtaken_in = (action == NextAction::Confirm && through == known.appended)
                .then_some(known.generation);
            self.judge_flush(overtaken_in, through, &answer)?;
        }
        match answer {
            Ok(marks)
            | Err(Setback::Refused(Error { code: ErrorCode::Conflict, .. }, Some(marks))) => {
                let is_news = match self.state.observe(marks) {
                    Err(error) if error.code == ErrorCode::Corrupt => {
                        return self.note(error).await;
                    }
                    is_news => is_news?,
                };
                // That the marks can be read does not end the trouble of an append or a flush.
                if std::mem::take(&mut self.in_doubt) {
                    return Ok(());
                }
                self.state.set_trouble(self.role, None);
                if is_news {
                    (self.retries, self.was_invalid) = (0, false);
                    return Ok(());
                }
            }
            Err(Setback::Refused(error, _))
                if error.code == ErrorCode::NotYetIngested
                    && self.role == Role::Appending
                    && self.sent_early_in != owner.route.generation =>
            {
                self.note(error).await?;
                Box::pin(self.send_early(&owner)).await;
                return Ok(());
            }
            // The other task may have no new log to send, and so would not find this owner.
            Err(Setback::Refused(error, _))
                if error.code == ErrorCode::NotYetIngested && self.role == Role::Saving =>
            {
                self.note(error).await?;
                self.state.doubt_ingested();
                let opened = self.state.wait(|it| it.generation >= owner.route.generation);
                _ = Box::pin(timeout(APPEND_WAIT, opened)).await;
            }
            Err(Setback::Refused(error, _)) if has_changed_nothing(error.code) => {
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
            Err(Setback::Astray(error)) => {
                let verdict = self.tenant.check_token(deadline).await.err();
                self.note(verdict.unwrap_or(error)).await?;
            }
            Err(Setback::Refused(error, _)) => self.note(error).await?,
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
        self.in_doubt |= !has_changed_nothing(error.code);
        self.state.set_trouble(self.role, Some(error.clone()));
        // The user hears of it only the second time.
        if may_pass || may_be_garbled && std::mem::replace(&mut self.was_invalid, true) {
            self.state.refuse(error, REFUSAL_PAUSE).await;
        }
        Ok(())
    }
}
