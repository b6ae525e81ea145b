//! Tells an acceptance of a rollback whose sender is waiting from one that was delayed.
//!
//! A ticket is handed out by a redirect, and is good for one request about one name, for a short time.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_types::TenantName;
use tokio::time::Instant;

/// Long enough to follow a redirect on a bad network, and too short for an operator to make another restore.
pub(crate) const TICKET_LIFE: Duration = Duration::from_secs(10);

/// Those of one leader's term.
#[derive(Default)]
pub(crate) struct Tickets(Mutex<State>);

#[derive(Default)]
struct State {
    issued: u64,
    /// Each with its end. Only those of the last [`TICKET_LIFE`] are kept.
    unused: BTreeMap<TenantName, (u64, Instant)>,
}

impl Tickets {
    /// Uses up `shown` if it is the name's ticket. Otherwise it returns the ticket to ask with.
    /// `term` is a random number that no other leader has.
    pub(crate) fn redeem(
        &self,
        name: &TenantName,
        shown: Option<u64>,
        term: u64,
    ) -> Result<(), u64> {
        let (State { issued, unused }, now) = (&mut *self.0.lock(), Instant::now());
        unused.retain(|_, &mut (_, end)| now < end);
        let &mut (ticket, _) = unused.entry(name.clone()).or_insert_with(|| {
            *issued += 1;
            (term.wrapping_add(*issued), now + TICKET_LIFE)
        });
        if shown != Some(ticket) {
            return Err(ticket);
        }
        unused.remove(name);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_ticket_is_good_once_for_one_name_and_not_for_long() {
        let tickets = Tickets::default();
        let redeem = |name: &str, shown| tickets.redeem(&name.parse().unwrap(), shown, 7);
        let first = redeem("a", None).err();
        assert!(redeem("b", first).is_err());
        assert_eq!(redeem("a", first), Ok(()));
        let second = redeem("a", first).unwrap_err();
        tokio::time::advance(TICKET_LIFE).await;
        assert!(redeem("a", Some(second)).is_err());
    }
}
