//! A lease ends when the boot clock or the wall clock shows that the monotonic clock has stood still.

use std::cell::Cell;
use std::time::Duration;

use tidewell_engine::Tenant;
use tidewell_protocol::control::Revocations;
use tidewell_resources::{Clock, Clocks};
use tidewell_types::ErrorCode;
use tokio::time::{Instant, sleep, timeout};

use crate::checked::WAIT;
use crate::leader::ask;
use crate::leases::is_head_check;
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

/// The old owner's clocks have stopped, so a new leader without records takes its lease for a running one.
#[test]
fn an_owner_whose_lease_a_new_leader_renews_fails_a_clients_check_if_it_has_been_replaced() {
    for is_replaced in [false, true] {
        simulate(async move {
            let server = server();
            let old = server.create_leased("a").await.tenant;
            let head_checks =
                || server.bucket.take_log().iter().filter(|it| is_head_check(it)).count();
            head_checks();
            old.check_owner(true, WAIT).await.unwrap();
            assert_eq!(head_checks(), 0, "its own leader knows of any successor");
            let take_over = || simulate(async { drop(server.neighbour().take_over("a", 2).await) });
            if is_replaced {
                std::thread::scope(|scope| scope.spawn(take_over).join().unwrap());
            }
            assert_eq!(server.register().await, 1);
            server.list("a", Some(1));
            assert!(passes(&old));
            let checked = old.check_owner(true, WAIT).await.map(drop).map_err(|it| it.code);
            assert_eq!(checked, if is_replaced { Err(ErrorCode::Moved) } else { Ok(()) });
            head_checks();
            _ = old.check_owner(true, WAIT).await;
            assert_eq!(head_checks(), 0, "one check lasts for the whole session");
        });
    }
}

#[test]
fn a_change_of_leader_leaves_no_check_for_a_later_outage_of_the_store() {
    simulate(async {
        let server = server();
        let tenant = server.create_leased("a").await.tenant;
        assert_eq!(server.register().await, 1);
        sleep(Duration::from_secs(5)).await;
        let _silent = server.bucket.hold_replies(is_head_check);
        tenant.check_owner(true, WAIT).await.unwrap();
        assert!(tenant.check_owner(false, WAIT).await.is_err(), "the store has answered");
    });
}
