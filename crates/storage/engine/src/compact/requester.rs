//! Who a job is for, which decides how it queues.

use std::time::Duration;

use super::depth;
use crate::state::attachment::Attachment;

/// Who wants a job done.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Requester {
    Server,
    /// Somebody is waiting for the answer.
    Operator,
    /// The merge of an inline run, which does not queue.
    InlineRun,
    /// A load of tails. It does not queue either, and reads with the priority of the readers that it relieves.
    Readers,
}

impl Requester {
    pub(super) fn handicap(self, attachment: &Attachment) -> Duration {
        match self {
            Requester::Server => depth::handicap(attachment),
            Requester::Operator | Requester::InlineRun | Requester::Readers => Duration::ZERO,
        }
    }
}
