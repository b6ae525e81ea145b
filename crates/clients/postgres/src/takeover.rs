//! Becomes a tenant's only writer, by making an entry with a random name durable. No earlier writer
//! can append after that entry, which is the *fence*.
//!
//! A busy primary would win every race for the end of the WAL against a more distant one. So whoever
//! has lost that race takes the tenant's write lock, and a primary appends nothing new while another
//! holds it.

use std::time::Duration;

use tidewell_client::{LogWriter, Position, Tenant, WriteLock, WriterOptions};
use tidewell_protocol::wire::Marks;
use tidewell_types::{Entry, ErrorCode, Lsn};
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::filesystem::POLL_INTERVAL;
use crate::layout::{Header, Primary};
use crate::lease::{Expiry, SUCCESSION_WAIT, may_be_held, place_of};
use crate::open::read_header;

/// A durable fence.
pub struct Fence {
    pub primary: Primary,
    /// They end with the fence.
    pub marks: Marks,
    /// The end of the new primary's first lease.
    pub expiry: Expiry,
    /// From then on, no earlier primary answers.
    pub sole_from: Instant,
}

pub async fn take_over(tenant: Tenant, patience: Duration) -> Result<Fence, Error> {
    let mut give_up_at = Instant::now() + patience;
    let incarnation = tenant.route().await?.incarnation;
    let random =
        getrandom::u64().map_err(|why| Error::Local(format!("no random number: {why}")))?;
    let primary = Primary { place: place_of(tenant.name(), incarnation), name: random | 1 };
    let mut lock = WriteLock::new(tenant.clone(), primary.name);
    // The header's primary, and the end of the WAL at which it was read.
    let mut seen = None;
    loop {
        let marks = tenant.marks().await?;
        let end = Position { lsn: marks.ingested.lsn, generation: marks.generation };
        if seen.is_none()
            && let Some((_, last)) = read_header(&tenant, end).await?
        {
            // Nothing may come between reading the marks and appending.
            seen = Some((last, marks.ingested));
            continue;
        }
        let mut changes = if end.lsn == Lsn(0) { Header::format() } else { Vec::new() };
        changes.push(primary.change());
        let entry = Entry { lsn: Lsn(end.lsn.0.saturating_add(1)), changes };
        let expiry = Expiry::from_now();
        let writer = tenant.open_writer_at(marks, WriterOptions::default());
        match commit(&writer, &entry, &mut give_up_at, patience).await {
            Ok(Position { generation, .. }) => {
                let must_wait = seen.is_some_and(|(_, at)| at != marks.ingested)
                    || may_be_held(seen.map(|(last, _)| last), tenant.name(), incarnation);
                let sole_from = Instant::now() + SUCCESSION_WAIT * u32::from(must_wait);
                let end = writer.progress().appended;
                let marks = Marks { generation, ingested: end, durable: end, ..marks };
                return Ok(Fence { primary, marks, expiry, sole_from });
            }
            Err(error) if !error.code.is_overtaken() && !error.code.is_retryable() => {
                return Err(error.into());
            }
            Err(error) if Instant::now() >= give_up_at => {
                return Err(Error::GaveUp(tenant.name().clone(), patience, error));
            }
            // The new primary's first renewal frees the lock.
            Err(_) => _ = lock.acquire(POLL_INTERVAL).await?,
        }
    }
}

/// Waits until `give_up_at`, which a wait for the tenant's rate limit puts off.
async fn commit(
    writer: &LogWriter,
    entry: &Entry<Vec<u8>>,
    give_up_at: &mut Instant,
    patience: Duration,
) -> Result<Position, tidewell_types::Error> {
    let mut committed = std::pin::pin!(writer.commit(entry));
    loop {
        if let Ok(outcome) = timeout(POLL_INTERVAL, &mut committed).await {
            return outcome;
        }
        match writer.trouble() {
            Some(error) if error.code == ErrorCode::RateLimited => {
                *give_up_at = Instant::now() + patience;
            }
            _ if Instant::now() < *give_up_at => {}
            trouble => {
                let cause = trouble.map(|error| format!(": {error}")).unwrap_or_default();
                let why = format!("the takeover has not become durable in the bucket{cause}");
                return Err(tidewell_types::Error::unavailable(why));
            }
        }
    }
}
