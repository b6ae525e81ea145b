//! Which of a writer's appends the tenant may have taken, or may still take. Nothing here does I/O.
//!
//! An append is known by the LSN that it continues. Once the durable LSN is above that, the append
//! has been saved or can never be taken. Until then, an unanswered one may arrive at any time, even
//! in a later generation. An answered one is settled by a later `full`, which an owner gives only if
//! all that it has taken is durable.

use tidewell_types::{ErrorCode, Lsn};

/// What a server has made of an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Unanswered,
    Acknowledged,
    Refused(ErrorCode),
}

#[derive(Debug, Default)]
pub(super) struct SentAppends {
    in_flight: Vec<Lsn>,
    /// The durable LSN that settles every append which has gone unanswered.
    unanswered_until: Lsn,
    /// The same for those that were answered, and may have been taken.
    answered_until: Lsn,
}

impl SentAppends {
    pub fn begin(&mut self, previous: Lsn) {
        self.in_flight.push(previous);
    }

    /// `can_extend_log` is false for all but the last part of an entry.
    pub fn end(&mut self, previous: Lsn, can_extend_log: bool, outcome: Outcome) {
        if let Some(at) = self.in_flight.iter().position(|&it| it == previous) {
            self.in_flight.swap_remove(at);
        }
        let until = match outcome {
            Outcome::Refused(ErrorCode::Full) => {
                self.answered_until = previous;
                return;
            }
            Outcome::Refused(ErrorCode::Conflict | ErrorCode::Unauthorized) => return,
            Outcome::Refused(code) if has_changed_nothing(code) => return,
            _ if !can_extend_log => return,
            Outcome::Unanswered => &mut self.unanswered_until,
            Outcome::Acknowledged | Outcome::Refused(_) => &mut self.answered_until,
        };
        *until = Lsn(previous.0.saturating_add(1)).max(*until);
    }

    /// Whether nothing above `durable` can reach the tenant.
    pub fn are_settled_by(&self, durable: Lsn) -> bool {
        self.answered_until <= durable && self.have_arrived_by(durable)
    }

    /// Whether none can still be taken by a tenant whose log is saved up to `durable`.
    pub fn have_arrived_by(&self, durable: Lsn) -> bool {
        self.unanswered_until <= durable
            && self.in_flight.iter().all(|&previous| previous < durable)
    }
}

/// Whether the owner has turned a request away, so that the log is as it was.
pub(super) fn has_changed_nothing(refusal: ErrorCode) -> bool {
    matches!(refusal, ErrorCode::Overloaded | ErrorCode::RateLimited | ErrorCode::Full)
}
