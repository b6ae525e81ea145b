//! Reads heads on behalf of users. A `no_such_tenant` takes a read that began after the request
//! (rule 12), since the records may be old and keys may have been put back.
//!
//! Anybody with a token can cause such reads, and they cost money. So requests share them, and they
//! are limited to one a second for a name and 100 a second in all.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_protocol::control::{Head, Obstacle};
use tidewell_resources::TokenBucket;
use tidewell_types::{Error, TenantName};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::lifecycle::Lifecycle;
use crate::placement::{Placement, no_such_tenant};
use crate::tenant::{Event, Tenant};

const READ_RETRY: Duration = Duration::from_millis(100);
/// A script that asks a few times in a row is not slowed down.
const NAME_RATE: Rate = Rate { interval: Duration::from_secs(1), burst: 8 };
const TOTAL_RATE: Rate = Rate { interval: Duration::from_millis(10), burst: 100 };
/// A name whose turn is further away than this is refused as `overloaded`.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);

/// A name's head if it has one, or why it cannot be read.
pub(crate) type Reading = Result<Option<Head>, Obstacle>;

#[derive(Default)]
pub(crate) struct Lookups {
    names: Mutex<HashMap<TenantName, Arc<SharedRead>>>,
    total: Mutex<TokenBucket>,
}

#[derive(Default)]
struct SharedRead {
    /// How many reads have begun.
    begun: AtomicU64,
    budget: Mutex<TokenBucket>,
    /// Locked by the request that is reading. It has the number of the last read that ended, and
    /// whether that found the name vacant.
    last: tokio::sync::Mutex<(u64, bool)>,
}

struct Rate {
    interval: Duration,
    burst: u32,
}

impl Rate {
    /// When `bucket` will have its next token.
    fn next_token(&self, bucket: &TokenBucket, now: Instant) -> Instant {
        now + bucket.delay(self.interval * (self.burst - 1), now)
    }
}

impl Lookups {
    /// The result of a `read` that began after this call, and that other calls may share.
    async fn share(
        &self,
        name: &TenantName,
        read: impl Future<Output = Result<bool, Error>>,
    ) -> Result<bool, Error> {
        let shared = self.entry(name);
        let begun_before = shared.begun.load(SeqCst);
        let mut last = shared.last.lock().await;
        if last.0 <= begun_before {
            let due = NAME_RATE.next_token(&shared.budget.lock(), Instant::now());
            wait_until(due).await;
            // Each name has one request here at a time, so the names take turns.
            wait_until(self.book_turn()?).await;
            shared.budget.lock().take(NAME_RATE.interval, Instant::now());
            let number = shared.begun.fetch_add(1, SeqCst) + 1;
            *last = (number, read.await?);
        }
        Ok(last.1)
    }

    fn entry(&self, name: &TenantName) -> Arc<SharedRead> {
        let mut names = self.names.lock();
        if names.len() == names.capacity() {
            let now = Instant::now();
            names.retain(|_, it| Arc::strong_count(it) > 1 || !it.budget.lock().is_full(now));
        }
        names.entry(name.clone()).or_default().clone()
    }

    fn book_turn(&self) -> Result<Instant, Error> {
        let now = Instant::now();
        let mut total = self.total.lock();
        let due = TOTAL_RATE.next_token(&total, now);
        if due > now + LONGEST_QUEUE {
            return Err(Error::overloaded("too many names are being looked for in the store"));
        }
        total.take(TOTAL_RATE.interval, now);
        Ok(due)
    }
}

/// Spares the millisecond that a timer takes even if it is due.
async fn wait_until(due: Instant) {
    if due > Instant::now() {
        sleep_until(due).await;
    }
}

impl Lifecycle {
    /// Runs `check` whenever a tenant changes, until it has an answer. Fails with `no_such_tenant`
    /// once a read has shown that the name has no tenant.
    pub(crate) async fn wait_for_tenant<T>(
        &self,
        name: &TenantName,
        deadline: Instant,
        mut check: impl FnMut(&mut Placement) -> Result<Option<T>, Error>,
    ) -> Result<T, Error> {
        loop {
            let found = self.ledger.wait_for(name, deadline, |placement| {
                if placement.seems_vacant(name) {
                    return Ok(Some(None));
                }
                Ok(check(placement)?.map(Some))
            });
            match found.await? {
                Some(answer) => return Ok(answer),
                None if self.confirm_vacant(name, deadline).await? => {
                    return Err(no_such_tenant(name));
                }
                None => {}
            }
        }
    }

    /// Whether a read that begins now finds a released tombstone or no index. If it finds anything
    /// else, the name's state machine takes over. After `true`, no abandoned creation can begin.
    pub(crate) async fn confirm_vacant(
        &self,
        name: &TenantName,
        deadline: Instant,
    ) -> Result<bool, Error> {
        // Every request that waits for a tenant would otherwise have room for this future.
        let read = Box::pin(async { Ok(is_vacant(&self.read_head(name, deadline).await?)) });
        let shared = timeout_at(deadline, self.lookups.share(name, read)).await;
        let is_vacant =
            shared.map_err(|_| still_looking(name, "other requests for it come first"))??;
        Ok(is_vacant && self.ledger.without_waiting(|placement| placement.deny(name))?)
    }

    /// Has one server after another read a name's head, and shows the result to its state machine.
    pub(crate) async fn read_head(
        &self,
        name: &TenantName,
        deadline: Instant,
    ) -> Result<Reading, Error> {
        let mut failure = "no answer yet".to_owned();
        let attempts = async {
            let mut turn = 0;
            loop {
                match Box::pin(self.read_head_once(name, turn)).await {
                    Ok(reading) => return reading,
                    Err(why) => failure = why.to_string(),
                }
                turn += 1;
                sleep(READ_RETRY).await;
            }
        };
        let reading = self.ledger.until_closed(timeout_at(deadline, attempts)).await?;
        let reading = reading.map_err(|_| still_looking(name, &failure))?;
        // This also makes sure that the controller still leads.
        let noted = self.ledger.with(|placement| {
            if let Some(found) = reading.as_ref().map(Option::as_ref).transpose() {
                placement.apply(name, Event::Read(found), Instant::now());
            }
            placement.note_read(name);
        });
        noted.await?;
        Ok(reading)
    }

    async fn read_head_once(&self, name: &TenantName, turn: usize) -> Result<Reading, Error> {
        let (run, receipts) = self.ledger.without_waiting(|placement| {
            let receipts = placement.tenant(name).map(Tenant::receipts).unwrap_or_default();
            (placement.roster().errand_run(turn, Instant::now()), receipts)
        })?;
        let run = run?;
        self.while_in_touch(&run, self.servers.inspect(&run, name, receipts)).await
    }
}

/// Any other head may have a change on its way.
pub(crate) fn is_vacant(reading: &Reading) -> bool {
    let is_tombstone = |head: &Head| head.is_released && head.incarnation.is_none();
    reading.as_ref().is_ok_and(|head| head.as_ref().is_none_or(is_tombstone))
}

fn still_looking(name: &TenantName, why: &str) -> Error {
    Error::unavailable(format!("tenant {name} is still being looked for in the store ({why})"))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tidewell_types::ErrorCode;

    use super::*;

    const READ: Duration = Duration::from_millis(40);

    #[tokio::test(start_paused = true)]
    async fn a_request_never_shares_a_read_that_began_before_it() {
        let lookups = Lookups::default();
        let name = "a".parse().unwrap();
        let is_vacant = Cell::new(true);
        let read = async || {
            let found = is_vacant.get();
            sleep(READ).await;
            Ok(found)
        };
        let after_a_creation = async {
            sleep(READ / 2).await;
            is_vacant.set(false);
            lookups.share(&name, read()).await
        };
        let answers = tokio::join!(lookups.share(&name, read()), after_a_creation);
        assert_eq!(answers, (Ok(true), Ok(false)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_requests_for_one_name_makes_one_read_a_second() {
        let lookups = Lookups::default();
        let name = "a".parse().unwrap();
        let reads = Cell::new(0);
        let end = Instant::now() + Duration::from_secs(60);
        let read = async || {
            reads.set(reads.get() + 1);
            sleep(READ).await;
            Ok(true)
        };
        let caller = async |_| {
            while Instant::now() < end {
                assert_eq!(lookups.share(&name, read()).await, Ok(true));
            }
        };
        join_all((0..100).map(&caller)).await;
        assert!((60..=60 + NAME_RATE.burst + 1).contains(&reads.get()), "{reads:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_names_is_read_at_100_a_second_and_the_rest_are_refused() {
        let lookups = Lookups::default();
        let began = Instant::now();
        let ask = async |number| {
            let name = format!("name-{number}").parse().unwrap();
            lookups.share(&name, async { Ok(true) }).await.map_err(|why| why.code)
        };
        let answers = join_all((0..1000).map(&ask)).await;
        let refused = answers.iter().filter(|&&it| it == Err(ErrorCode::Overloaded)).count();
        assert_eq!((refused, began.elapsed()), (800, LONGEST_QUEUE));
    }
}
