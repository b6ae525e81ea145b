//! A lease ends when the boot clock or the wall clock shows that the monotonic clock has stood still.

use std::cell::Cell;
use std::time::Duration;

use tidewell_engine::Tenant;
use tidewell_protocol::control::Revocations;
use tidewell_resources::{Clock, Clocks};
use tokio::time::{Instant, sleep, timeout};

use crate::leader::ask;
use crate::server::{Server, Setup, simulate};

const MOMENT: Duration = Duration::from_millis(10);
const HOUR_MS: i64 = 3_600_000;

thread_local!(static AHEAD_NANOS: [Cell<i64>; 3] = Default::default());

fn jump(clock: Clock, ms: i64) {
    AHEAD_NANOS.with(|ahead| ahead[clock as usize].update(|nanos| nanos + ms * 1_000_000));
}

fn server() -> Server {
    let clocks = |clock: Clock| AHEAD_NANOS.with(|ahead| ahead[clock as usize].get());
    Server::new(Setup::manual().with(|config| config.clocks = Clocks(clocks)))
}

fn passes(tenant: &Tenant) -> bool {
    tenant.may_answer(Instant::now()).unwrap()
}

#[test]
fn nothing_that_was_asked_for_before_a_suspension_gives_a_lease_after_it() {
    for clock in [Clock::Boot, Clock::Wall] {
        simulate(async {
            let server = server();
            let tenant = server.create_leased("a").await.tenant;
            let sent = Instant::now();
            sleep(MOMENT).await;
            assert!(passes(&tenant));
            jump(clock, 5000);
            assert!(!passes(&tenant), "{clock:?}");
            server.host.renew_leases(sent, &[]);
            assert!(!passes(&tenant), "the answer had waited in the socket");
            sleep(MOMENT).await;
            server.host.extend_leases_from_records(Instant::now(), Revocations::default());
            assert!(!passes(&tenant), "a revocation may have come and gone");
            server.host.renew_leases(Instant::now(), &[]);
            assert!(passes(&tenant));
        });
    }
}

#[test]
fn a_stepped_wall_clock_costs_at_most_one_check_and_hides_no_later_suspension() {
    simulate(async {
        let server = server();
        let tenant = server.create_leased("a").await.tenant;
        jump(Clock::Wall, -9 * HOUR_MS);
        assert!(passes(&tenant));
        for _ in 0..3 {
            jump(Clock::Wall, HOUR_MS);
            assert!(!passes(&tenant));
            sleep(MOMENT).await;
            timeout(MOMENT, ask(&tenant)).await.unwrap().unwrap();
        }
    });
}

/// Assumption G excludes this. The successor has a runtime of its own, so no time passes for the old owner.
#[test]
#[should_panic(expected = "a replaced owner answers")]
fn an_owner_whose_clocks_all_stopped_passes_nothing_once_its_successor_has_opened() {
    simulate(async {
        let server = server();
        let old = server.create_leased("a").await.tenant;
        let take_over = || {
            simulate(async {
                let next = server.neighbour();
                let new = next.take_over("a", 2).await;
                next.revoke("a", 1).await;
                next.list("a", Some(2));
                assert!(passes(&new));
            });
        };
        std::thread::scope(|scope| scope.spawn(take_over).join().unwrap());
        assert!(!passes(&old), "a replaced owner answers");
    });
}
