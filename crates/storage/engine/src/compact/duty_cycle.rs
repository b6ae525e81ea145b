//! Paces one compaction by making it rest between its steps, as the [policy](super::policy) says.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::debt;
use super::policy::rest_after;
use crate::state::attachment::Attachment;

/// Steps are added up until they have taken this long, since timers are too coarse for less.
const SHORTEST_WORK: Duration = Duration::from_millis(2);

pub struct DutyCycle<'a> {
    attachment: &'a Attachment,
    /// When the last rest ended, or will.
    working_since: Mutex<Instant>,
}

impl<'a> DutyCycle<'a> {
    pub fn begin(attachment: &'a Attachment) -> DutyCycle<'a> {
        DutyCycle { attachment, working_since: Mutex::new(Instant::now()) }
    }

    /// The job's inputs call this before each read, and those that overlap share one rest.
    pub async fn rest(&self) {
        let (context, now) = (&self.attachment.context, Instant::now());
        let until = {
            let mut working_since = self.working_since.lock();
            let worked = now.saturating_duration_since(*working_since);
            if worked >= SHORTEST_WORK {
                let debt = debt(self.attachment).max(context.compactions.waiting_debt());
                let is_pressed = context.disk_pressure.is_burst() || context.flushes_are_behind();
                *working_since = now + rest_after(worked, debt, is_pressed);
            }
            *working_since
        };
        if until > now {
            sleep_until(until).await;
        }
    }
}
