//! Once an attachment has opened, no earlier one passes a request that arrives afterwards.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use tidewell_engine::Tenant;
use tidewell_index::testing::{Faults, Kind, Logged};
use tidewell_index::{keys, write_revocation};
use tidewell_protocol::control::{Outcome, Revocations};
use tidewell_types::{ErrorCode, Generation, RevocationId, SERVING_LEASE};
use tokio::time::{Instant, advance, sleep, timeout};

use crate::checked::{WAIT, refusal};
use crate::leader::{ask, name, revocation};
use crate::server::{MINUTE, SECOND, Server, Setup, settle, simulate};

const TICK: Duration = Duration::from_millis(100);

fn passes(tenant: &Tenant) -> bool {
    tenant.may_answer(Instant::now()).unwrap()
}

pub fn is_head_check(request: &Logged) -> bool {
    request.kind == Kind::List && request.key.starts_with("index/")
}

fn is_revocation_read(request: &Logged) -> bool {
    request.key.starts_with("revoked/")
}

#[test]
fn an_owner_that_is_cut_off_passes_nothing_once_its_successor_has_opened() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let next = server.neighbour();
        let old = server.create_leased("a").await.tenant;
        settle().await;
        // The answer that finds the old head is on its way all through the takeover.
        let late = server.bucket.hold_replies(is_head_check);
        timeout(TICK, ask(&old)).await.unwrap_err();
        late.caught(1).await;
        let new = next.take_over("a", 2).await;
        next.revoke("a", 1).await;
        next.list("a", Some(2));
        server.bucket.set_down(true);
        late.release();

        assert!(passes(&new));
        assert_eq!(refusal(ask(&old).await), ErrorCode::Unavailable);
        server.bucket.set_down(false);
        assert_eq!(refusal(ask(&old).await), ErrorCode::Moved);
    });
}

#[test]
fn a_store_that_is_slower_than_the_lease_starves_no_request_and_no_commit() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = server.create_leased("a").await;
        settle().await;
        server.bucket.set_faults(Faults { latency: 8 * SECOND, ..Faults::default() });
        for _ in 0..10 {
            ask(&checked.tenant).await.unwrap();
            checked.touch(0..4).await;
            checked.tenant.flush(None, WAIT).await.unwrap();
        }
    });
}

#[test]
fn a_renewal_runs_from_its_sending_and_covers_only_what_is_listed() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let kept = server.create_leased("kept").await.tenant;
        let dropped = server.create_leased("dropped").await.tenant;
        let replaced = server.create_leased("replaced").await.tenant;
        server.bucket.take_log();
        sleep(4 * TICK).await;
        let changes = [(name("dropped"), None), (name("replaced"), Some(Generation(2)))];
        server.host.renew_leases(Instant::now(), &changes);
        assert_eq!([&kept, &dropped, &replaced].map(passes), [true; 3]);
        sleep(SERVING_LEASE - 4 * TICK).await;
        assert_eq!([&kept, &dropped, &replaced].map(passes), [true, false, false]);

        let sent = Instant::now();
        sleep(SERVING_LEASE).await;
        server.host.renew_leases(sent, &[]);
        assert!(!passes(&kept), "the answer took as long as the lease");
        server.host.renew_leases(Instant::now(), &[]);
        assert_eq!([&kept, &dropped, &replaced].map(passes), [true, false, false]);
        assert_eq!(server.bucket.take_log(), []);
    });
}

#[test]
fn a_request_outwaits_a_stall_of_its_process_and_passes_with_the_next_renewal() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let tenant = server.create_leased("a").await.tenant;
        settle().await;
        server.bucket.set_down(true);
        let stall = async {
            sleep(TICK).await;
            advance(MINUTE).await;
            sleep(TICK).await;
            server.host.renew_leases(Instant::now(), &[]);
            Instant::now()
        };
        let request = tenant.wait_for_lease(Instant::now(), Duration::ZERO);
        let (passed, renewed) = tokio::join!(request, stall);
        assert_eq!((passed, renewed.elapsed()), (Ok(()), Duration::ZERO));
    });
}

#[test]
fn one_read_of_the_revocations_extends_every_running_lease_that_none_covers() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let sound = server.create_leased("sound").await.tenant;
        let revoked = server.create_leased("revoked").await.tenant;
        write_revocation(&server.store, &revocation("revoked", 1)).await.unwrap();
        server.bucket.take_log();
        for _ in 0..200 {
            sleep(TICK).await;
            assert!(passes(&sound));
            server.host.extend_leases_from_store().await;
        }
        assert!(!passes(&revoked), "a lease that had lapsed came back without a head check");
        assert_eq!(server.bucket.take_log().len(), 201, "the revocation is fetched once");
    });
}

#[test]
fn the_controllers_records_extend_leases_while_the_store_is_down() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let sound = server.create_leased("sound").await.tenant;
        let revoked = server.create_leased("revoked").await.tenant;
        server.bucket.set_down(true);
        let mut new = vec![revocation("revoked", 1)];
        for _ in 0..20 {
            sleep(TICK).await;
            let known = server.host.known_revocations();
            let answer = Revocations { known, new: std::mem::take(&mut new) };
            server.host.extend_leases_from_records(Instant::now(), answer);
        }
        assert_eq!([&sound, &revoked].map(passes), [true, false]);
    });
}

#[test]
fn a_read_of_the_revocations_whose_answer_comes_after_the_lapse_extends_nothing() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let tenant = server.create_leased("a").await.tenant;
        sleep(SERVING_LEASE - TICK).await;
        let late = server.bucket.hold_replies(is_revocation_read);
        tokio::join!(server.host.extend_leases_from_store(), async {
            sleep(2 * TICK).await;
            late.release();
        });
        assert!(!passes(&tenant));
    });
}

#[test]
fn a_revoked_owner_neither_answers_nor_commits_until_the_revocation_is_ten_seconds_old() {
    for is_readable in [true, false] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let mut owner = server.create_leased("a").await;
            owner.touch(0..4).await;
            server.revoke("a", 1).await;
            if !is_readable {
                server.bucket.plant(&keys::revocation(RevocationId(1)), vec![7; 50]);
            }
            server.bucket.take_log();
            let flush = owner.tenant.flush(None, 9 * SECOND);
            let request = owner.tenant.wait_for_lease(Instant::now(), 9 * SECOND);
            let (flushed, passed) = tokio::join!(flush, request);
            assert_eq!([refusal(flushed), refusal(passed)], [ErrorCode::Unavailable; 2]);
            assert!(!server.bucket.take_log().iter().any(Logged::is_write));

            owner.tenant.flush(None, 3 * SECOND).await.unwrap();
            assert!(passes(&owner.tenant));
        });
    }
}

#[test]
fn only_the_leader_opens_an_attachment_and_a_registration_ends_one_that_has_not_opened() {
    simulate(async {
        let first = Server::new(Setup::manual());
        let second = first.neighbour();
        first.create_leased("a").await;
        let waiting = second.take_over("a", 2).await;
        second.host.renew_leases(Instant::now(), &[]);
        second.host.extend_leases_from_store().await;
        let passed = waiting.wait_for_lease(Instant::now(), 20 * SECOND).await;
        assert_eq!(refusal(passed), ErrorCode::Unavailable);

        assert_eq!(second.host.leave_session(), []);
        second.list("a", Some(2));
        assert_eq!(refusal(ask(&waiting).await), ErrorCode::Moved);
    });
}

#[test]
fn an_attachment_that_the_leader_has_forgotten_ends_by_itself() {
    simulate(async {
        let server = Server::new(Setup::manual());
        server.neighbour().create_leased("a").await;
        let host = server.host.clone();
        tokio::spawn(async move {
            loop {
                host.renew_leases(Instant::now(), &[]);
                sleep(SECOND / 10).await;
            }
        });
        assert_eq!(refusal(ask(&server.take_over("a", 2).await).await), ErrorCode::Moved);
    });
}

#[test]
fn an_end_is_reported_as_that_of_an_open_attachment_only_if_it_had_opened() {
    simulate(async {
        let first = Server::new(Setup::manual());
        let second = first.neighbour();
        let one = first.create_leased("a").await.tenant;
        second.take_over("a", 2).await;
        drop(second.host.detach(&name("a"), Generation(2)));
        assert_eq!(second.host.take_ended(&name("a")), Outcome::Ended { opened: None });
        assert!(!second.host.unreported_ends(9)[0].had_opened);

        // An owner that has found out for itself, and is gone, still answers for its end.
        settle().await;
        assert_eq!(refusal(ask(&one).await), ErrorCode::Moved);
        settle().await;
        first.host.detach(&name("a"), Generation(1)).await;
        let opened = Some(Generation(1));
        assert_eq!(first.host.take_ended(&name("a")), Outcome::Ended { opened });
        let ends = first.host.unreported_ends(9);
        assert!(ends.len() == 1 && ends[0].had_opened);
        first.host.mark_ends_reported(&ends);
        assert_eq!(first.host.unreported_ends(9), []);
    });
}

#[test]
fn a_registration_waits_only_for_the_checks_of_lapsed_leases_and_checks_each_tenant_once() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let names = Vec::from_iter((0..1000).map(|it| format!("t{it}")));
        let tenants = join_all(names.iter().map(|name| server.create_leased(name))).await;
        server.bucket.set_faults(Faults { latency: TICK, ..Faults::default() });
        server.bucket.take_log();
        assert_eq!(server.register().await, 1000);
        assert_eq!(server.bucket.take_log(), []);
        settle().await;
        let log = server.bucket.take_log();
        assert!(log.len() == 1000 && log.iter().all(is_head_check), "{} requests", log.len());

        let began = Instant::now();
        let request = async {
            sleep(TICK).await;
            join_all(tenants.iter().step_by(50).map(|it| ask(&it.tenant))).await;
            began.elapsed()
        };
        let (checked, waited) = tokio::join!(server.register(), request);
        assert!(waited < began.elapsed() / 2, "requests waited {waited:?} behind other checks");
        settle().await;
        let log = server.bucket.take_log();
        let head_checks = log.iter().filter(|it| is_head_check(it)).count();
        assert_eq!((checked, head_checks), (1000, 1000));
        assert!(log.len() < 1010, "{} requests", log.len());
    });
}

#[test]
fn a_check_that_began_before_the_registration_does_not_count_for_it() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let tenant = server.create_leased("a").await.tenant;
        settle().await;
        let early = server.bucket.hold_replies(is_head_check);
        timeout(TICK, ask(&tenant)).await.unwrap_err();
        server.neighbour().take_over("a", 2).await;
        let checked = server.host.begin_session();
        early.release();
        assert_eq!(checked.count().await, 0);
    });
}

#[test]
fn an_unreadable_index_passes_no_check_and_gives_no_lease() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let tenant = server.create_leased("a").await.tenant;
        server.bucket.plant(&server.bucket.head_key(&name("a")), vec![7; 500]);
        settle().await;
        assert_eq!(server.register().await, 0, "the leader would renew this owner");
        server.list("a", Some(1));
        assert_eq!(refusal(ask(&tenant).await), ErrorCode::Moved);
    });
}

#[test]
fn indexes_that_the_store_does_not_answer_for_leave_no_other_tenant_unchecked() {
    simulate(async {
        let server = Server::new(Setup::manual());
        for name in (0..200).flat_map(|it| [format!("bad-{it}"), format!("good-{it}")]) {
            server.create_leased(&name).await;
        }
        settle().await;
        let _hung = server.bucket.hold(|it| it.key.starts_with("index/bad"));
        let checks = server.host.begin_session().take_until(sleep(10 * MINUTE));
        let checked: Vec<_> = checks.collect().await;
        assert_eq!(checked.len(), 200);
        assert!(checked.iter().all(|(name, _)| name.as_str().starts_with("good")));
    });
}

#[test]
fn an_old_index_that_is_copied_back_gives_a_replaced_owner_no_lease_and_no_commit() {
    for asks_first in [true, false] {
        simulate(async {
            let server = Server::new(Setup::manual());
            let next = server.neighbour();
            let mut old = server.create_leased("a").await;
            old.touch(0..4).await;
            let key = server.bucket.head_key(&name("a"));
            let earlier = server.bucket.version(&key);
            next.take_over("a", 2).await;
            server.bucket.restore(&key, earlier);
            if asks_first {
                settle().await;
                assert_eq!(refusal(ask(&old.tenant).await), ErrorCode::Moved);
            }
            assert_eq!(refusal(old.tenant.flush(None, WAIT).await), ErrorCode::Moved);
        });
    }
}

/// This is a limit of the design: if somebody removes the successor's attach index, the former owner
/// sees exactly what it would if it had never been replaced.
#[test]
#[should_panic(expected = "the replaced owner answers beside its successor")]
fn a_whole_bucket_that_is_set_back_gives_a_replaced_owner_no_lease() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let old = server.create_leased("a").await.tenant;
        server.neighbour().take_over("a", 2).await;
        settle().await;
        server.bucket.lose(&server.bucket.head_key(&name("a")));
        assert!(ask(&old).await.is_err(), "the replaced owner answers beside its successor");
    });
}

#[test]
fn a_commit_whose_answer_outlasts_a_takeover_is_inherited_and_not_reported() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let next = server.neighbour();
        let mut old = server.create_leased("a").await;
        old.touch(0..4).await;
        let answer = server.bucket.hold_replies(Logged::is_index_put);
        let take_over = async {
            answer.caught(1).await;
            let new = next.take_over("a", 2).await;
            next.revoke("a", 1).await;
            answer.release();
            new
        };
        let (flushed, new) = tokio::join!(old.tenant.flush(None, WAIT), take_over);
        assert_eq!(refusal(flushed), ErrorCode::Moved);
        assert_eq!(new.index().durable(), old.end());
    });
}
