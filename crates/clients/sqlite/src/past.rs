//! Finds the durable position that `?lsn=` or `?at=` means.

use std::time::Duration;

use tidewell_client::Position;
use tidewell_protocol::http::LsnAt;
use tidewell_types::{Error, ErrorCode, Lsn};
use tokio::time::{sleep, timeout};

use crate::address::Past;
use crate::failure::Failure;
use crate::layout::last_commit;
use crate::link::Link;

/// How often a connection that may only read asks whether the commit that it needs has been saved.
const POLL: Duration = Duration::from_millis(100);

/// Also tells whether the position is exact, which it is not for a time from before entries had times.
pub async fn find(
    link: &Link,
    past: Past,
    patience: Duration,
) -> Result<(Position, bool), Failure> {
    match past {
        Past::Position(lsn) => Ok((by_position(link, lsn).await?, true)),
        Past::UnixMs(unix_ms) => {
            let found = timeout(patience, by_time(link, unix_ms)).await;
            let late =
                |_| Error::unavailable("the commit of that time was not found and saved in time");
            Ok(found.map_err(late)??)
        }
    }
}

async fn by_position(link: &Link, lsn: Lsn) -> Result<Position, Failure> {
    let mut marks = link.tenant.marks().await?;
    if lsn > marks.ingested.lsn {
        let end = marks.ingested.lsn;
        return Err(Failure::BadAddress(format!("the log ends at {end}, before {lsn}")));
    }
    if lsn > marks.durable.lsn {
        marks = link.tenant.save_seen(marks).await?;
    }
    Ok(Position { lsn, generation: marks.generation })
}

async fn by_time(link: &Link, unix_ms: u64) -> Result<(Position, bool), Error> {
    loop {
        let LsnAt { lsn, generation, exact } = link.tenant.lsn_at_ms(unix_ms).await?;
        let marks = link.tenant.marks().await?;
        // After a failover, a position that was not durable may belong to another entry.
        if marks.generation != generation {
            continue;
        }
        // Only fences lie between the last commit and `lsn`, and they are not worth a flush.
        if last_commit(lsn) <= marks.durable.lsn {
            return Ok((Position { lsn: lsn.min(marks.durable.lsn), generation }, exact));
        }
        match link.tenant.save_seen(marks).await {
            Err(error) if error.code == ErrorCode::Unauthorized && link.has_read_token() => {
                sleep(POLL).await;
            }
            Err(error) if error.code != ErrorCode::Conflict => return Err(error),
            _ => {}
        }
    }
}
