//! Keeps a tenant's latest slow reads, with what each waited for.
//!
//! Only a read that has waited comes here, so one that is answered at once pays nothing. The log takes no
//! memory until its first entry, and ends with the attachment.

use std::time::Duration;

use tidewell_protocol::http::{SlowRead, WaitedFor};
use tidewell_types::{Error, Lsn, PageNo};
use tokio::time::Instant;

use crate::tenant::Tenant;

/// A sound disk answers far sooner, and the object store seldom does.
const SLOW_READ: Duration = Duration::from_millis(10);
/// They take 1,280 bytes.
const MOST_SLOW_READS: usize = 32;

/// The position of a read, its first page and its number of pages.
pub type Asked = (Lsn, Option<PageNo>, usize);

impl Tenant {
    /// Logs one wait of a read, if it took 10 ms or more.
    pub fn note_wait(
        &self,
        (lsn, first_page, pages): Asked,
        waited_for: WaitedFor,
        waited: Duration,
        error: Option<&Error>,
    ) {
        if waited < SLOW_READ {
            return;
        }
        let read = SlowRead {
            unix_ms: self.0.context.store.unix_ms(),
            waited_us: waited.as_micros().try_into().unwrap_or(u32::MAX),
            waited_for,
            lsn,
            first_page: first_page.unwrap_or(PageNo(0)),
            pages: pages as u32,
            error: error.map(|error| error.code),
        };
        let mut log = self.0.slow_reads.lock();
        log.truncate(MOST_SLOW_READS - 1);
        log.push_front(read);
    }

    /// [`Tenant::wait_for_log`] on behalf of a read.
    pub async fn wait_for_position(&self, asked: Asked, wait: Duration) -> Result<(), Error> {
        let began = Instant::now();
        let outcome = self.wait_for_log(asked.0, wait).await;
        self.note_wait(asked, WaitedFor::Log, began.elapsed(), outcome.as_ref().err());
        outcome
    }

    /// Its latest slow reads, newest first.
    pub fn slow_reads(&self) -> Vec<SlowRead> {
        self.0.slow_reads.lock().iter().copied().collect()
    }
}
