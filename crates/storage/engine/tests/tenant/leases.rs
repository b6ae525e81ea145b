//! Once an attachment has opened, no earlier one passes a request that arrives afterwards.

use std::collections::HashMap;
use std::time::Duration;

use futures::FutureExt;
use tidewell_engine::Tenant;
use tidewell_index::Expect;
use tidewell_index::testing::{Faults, Kind, Logged};
use tidewell_types::{Error, ErrorCode, Generation, Incarnation, SERVING_LEASE, TenantName};
use tokio::time::{Instant, sleep, timeout};

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{MINUTE, SECOND, Server, Setup, settle, simulate};

/// How a request fares that arrives now.
async fn ask(tenant: &Tenant) -> Result<(), Error> {
    tenant.wait_for_lease(Instant::now(), WAIT).await
}

fn name(tenant: &Tenant) -> &TenantName {
    &tenant.namespace().tenant
}

fn is_index_read(request: &Logged) -> bool {
    request.kind == Kind::Get && request.key.starts_with("indexes/")
}

/// What the leader of the present registration would have the server do, if it had this record.
fn list(server: &Server, tenant: &Tenant, generation: u64) {
    let listed = HashMap::from([(name(tenant).clone(), Generation(generation))]);
    server.host.renew_leases(server.host.registration(), Instant::now(), &listed);
}

#[test]
fn an_owner_that_is_cut_off_passes_nothing_once_its_successor_has_opened() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (next, old) = (server.neighbour(), Checked::create(&server, "a").await);
        settle().await;
        // The answer that finds the old root is on its way all through the takeover.
        let late = server.bucket.hold_replies(is_index_read);
        assert!(!old.tenant.may_answer(Instant::now()).unwrap());
        late.caught(1).await;
        let new = old.successor(&next).await;
        sleep(SECOND).await;
        server.bucket.set_down(true);
        late.release();

        ask(&new.tenant).await.unwrap();
        assert_eq!(refusal(ask(&old.tenant).await), ErrorCode::Unavailable);
        server.bucket.set_down(false);
        assert_eq!(refusal(ask(&old.tenant).await), ErrorCode::Moved);
    });
}

#[test]
fn a_store_that_is_slower_than_the_lease_starves_no_request() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let checked = Checked::create(&server, "a").await;
        settle().await;
        server.bucket.set_faults(Faults { latency: 4 * SERVING_LEASE, ..Faults::default() });
        for _ in 0..10 {
            ask(&checked.tenant).await.unwrap();
        }
    });
}

#[test]
fn a_tenant_in_use_renews_its_lease_before_any_request_has_to_wait() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let checked = Checked::create(&server, "a").await;
        server.bucket.take_log();
        for _ in 0..600 {
            assert!(checked.tenant.may_answer(Instant::now()).unwrap());
            sleep(Duration::from_millis(100)).await;
        }
        let reads = server.bucket.take_log().into_iter().filter(is_index_read).count();
        assert!(reads <= 50, "{reads} reads of the index in a minute");
    });
}

#[test]
fn the_leaders_list_renews_only_the_listed_generation_and_only_after_a_check_of_the_index() {
    simulate(async {
        let server = Server::new(Setup::manual());
        server.host.record_registration(1);
        let Checked { tenant, .. } = Checked::create(&server, "a").await;
        let is_renewed_by = async |generation| {
            server.bucket.set_down(true);
            sleep(MINUTE).await;
            list(&server, &tenant, generation);
            tenant.may_answer(Instant::now()).unwrap()
        };
        assert!(is_renewed_by(1).await, "it began in this registration");
        assert!(!is_renewed_by(2).await);

        // A read that was sent before the registration does not count for it.
        sleep(MINUTE).await;
        server.bucket.set_down(false);
        let early = server.bucket.hold_replies(is_index_read);
        let register = async {
            early.caught(1).await;
            server.host.record_registration(2);
            early.release();
        };
        tokio::join!(ask(&tenant), register).0.unwrap();
        assert!(!is_renewed_by(1).await);

        server.bucket.set_down(false);
        server.host.confirm_every_owner().await;
        assert!(is_renewed_by(1).await);
    });
}

#[test]
fn only_the_end_of_an_open_predecessor_cuts_the_wait_short() {
    simulate(async {
        let first = Server::new(Setup::manual());
        let (second, third) = (first.neighbour(), first.neighbour());
        let one = Checked::create(&first, "a").await;
        let two = one.successor(&second).await;
        let three = two.successor(&third).await;
        let name = name(&one.tenant);
        assert!(one.tenant.has_opened() && !two.tenant.has_opened());

        drop(second.host.detach(name, Generation(2)));
        assert_eq!(second.host.take_ended(name), None, "it never opened");
        drop(first.host.detach(name, Generation(1)));
        assert_eq!(refusal(one.tenant.may_answer(Instant::now())), ErrorCode::Moved);
        three.tenant.open_after(first.host.take_ended(name).unwrap());
        three.tenant.open_after((Incarnation(2), Generation(2)));
        assert!(!three.tenant.has_opened());

        // An owner that has found out for itself, and is gone, still answers for its end.
        ask(&three.tenant).await.unwrap();
        sleep(MINUTE).await;
        let four = three.successor(&first).await;
        assert_eq!(refusal(ask(&three.tenant).await), ErrorCode::Moved);
        sleep(Duration::from_millis(10)).await;
        third.host.detach(name, Generation(3)).await;
        assert!(!four.tenant.has_opened());
        four.tenant.open_after(third.host.take_ended(name).unwrap());
        assert_eq!(ask(&four.tenant).now_or_never(), Some(Ok(())));
        assert!(four.successor(&first).await.tenant.has_opened(), "the same host knows");
    });
}

#[test]
fn a_restart_and_a_name_that_is_used_again_wait_like_any_other_attach() {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        server.restart().await;
        checked.reattach(&server).await;
        let reused = Checked::create_in(&server, "b", Generation(3)).await;
        for tenant in [&checked.tenant, &reused.tenant] {
            let impatient = tenant.wait_for_lease(Instant::now(), Duration::ZERO).await;
            assert_eq!(refusal(impatient), ErrorCode::Unavailable);
        }
        ask(&checked.tenant).await.unwrap();
    });
}

#[test]
fn an_unreadable_index_confirms_no_owner_and_gives_no_lease() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let Checked { tenant, .. } = Checked::create(&server, "a").await;
        server.bucket.plant("indexes/a", vec![7; 500]);
        server.host.record_registration(1);
        server.host.confirm_every_owner().await;
        assert_eq!(server.host.take_losses().len(), 1, "the leader would vouch for this owner");
        list(&server, &tenant, 1);
        assert_eq!(refusal(ask(&tenant).await), ErrorCode::Moved);
    });
}

#[test]
fn indexes_that_the_store_does_not_answer_for_leave_no_other_tenant_unchecked() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let names = (0..100).flat_map(|it| [format!("bad-{it}"), format!("good-{it}")]);
        for name in names {
            let create = Expect::first(Default::default());
            server.host.attach(name.parse().unwrap(), Generation(1), create).await.unwrap();
        }
        let _hung = server.bucket.hold(|it| it.key.starts_with("indexes/bad"));
        server.host.record_registration(1);
        timeout(10 * MINUTE, server.host.confirm_every_owner()).await.unwrap_err();
        let unchecked = server.host.unchecked();
        assert!(
            unchecked.len() == 100 && unchecked.iter().all(|it| it.as_str().starts_with("bad"))
        );
    });
}

#[test]
fn an_attach_that_found_damage_calls_the_tenant_corrupt_only_while_it_has_no_successor() {
    simulate(async {
        let first = Server::new(Setup::manual());
        let (second, third) = (first.neighbour(), first.neighbour());
        let Checked { tenant, .. } = Checked::create(&first, "a").await;
        let (name, existing) = (name(&tenant), Expect::Existing(Incarnation(1)));
        let find = async || refusal(second.host.find(name, None, None, SECOND).await.map(drop));
        let sound = first.bucket.object("indexes/a").unwrap();
        first.bucket.plant("indexes/a", vec![7; 500]);
        assert!(second.host.attach(name.clone(), Generation(2), existing).await.is_err());
        sleep(2 * SERVING_LEASE).await;
        assert_eq!(find().await, ErrorCode::Corrupt);
        second.bucket.take_log();
        assert_eq!(find().await, ErrorCode::Corrupt);
        assert_eq!(second.bucket.take_log(), [], "one check serves for a lease's time");

        // The index is repaired and the tenant is moved, and nobody tells the second server.
        first.bucket.plant("indexes/a", sound);
        let successor = third.host.attach(name.clone(), Generation(3), existing).await.unwrap();
        ask(&successor).await.unwrap();
        second.bucket.set_down(true);
        assert_eq!(find().await, ErrorCode::Unavailable);
        second.bucket.set_down(false);
        assert_eq!(find().await, ErrorCode::Moved);
    });
}

#[test]
fn an_index_that_is_set_back_gives_a_replaced_owner_no_lease() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (next, old) = (server.neighbour(), Checked::create(&server, "a").await);
        let earlier = server.bucket.object("indexes/a").unwrap();
        let new = old.successor(&next).await;
        ask(&new.tenant).await.unwrap();
        server.bucket.plant("indexes/a", earlier);
        assert!(ask(&old.tenant).await.is_err(), "the replaced owner answers beside its successor");
    });
}

#[test]
fn a_replaced_owner_reports_no_commit_that_it_makes_on_an_index_that_is_set_back() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (next, mut old) = (server.neighbour(), Checked::create(&server, "a").await);
        let (earlier, new) = (server.bucket.version("indexes/a"), old.successor(&next).await);
        old.touch(0..4).await;
        ask(&new.tenant).await.unwrap();
        server.bucket.restore("indexes/a", earlier);
        assert_eq!(refusal(old.tenant.flush(None, WAIT).await), ErrorCode::Moved);
    });
}

/// Given up: the former owner sees exactly what it would if it had never been replaced.
#[test]
#[should_panic(expected = "the replaced owner answers beside its successor")]
fn a_whole_bucket_that_is_set_back_gives_a_replaced_owner_no_lease() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (next, old) = (server.neighbour(), Checked::create(&server, "a").await);
        let earlier = server.bucket.version("indexes/a");
        let new = old.successor(&next).await;
        ask(&new.tenant).await.unwrap();
        server.bucket.restore("indexes/a", earlier);
        server.bucket.lose("floors/a/2-1");
        assert!(ask(&old.tenant).await.is_err(), "the replaced owner answers beside its successor");
    });
}

#[test]
fn a_rollback_in_the_midst_of_a_commit_and_a_takeover_loses_no_durable_log() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (next, mut old) = (server.neighbour(), Checked::create(&server, "a").await);
        let earlier = server.bucket.version("indexes/a");
        old.touch(0..4).await;
        let marker = server.bucket.hold(|it| it.key == "floors/a/1-1");
        let take_over = async {
            marker.caught(1).await;
            server.bucket.restore("indexes/a", earlier);
            let existing = Expect::Existing(Incarnation(1));
            let new = next.host.attach(name(&old.tenant).clone(), Generation(2), existing).await;
            marker.release();
            new
        };
        if let (Ok(_), Ok(new)) = tokio::join!(old.tenant.flush(None, WAIT), take_over) {
            assert_eq!(new.index().durable(), old.end(), "the successor lacks durable log");
        }
    });
}
