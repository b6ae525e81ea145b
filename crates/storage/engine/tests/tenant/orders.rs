//! How a host carries out the leader's orders, which may be repeated, late or cut short.

use std::sync::atomic::Ordering::SeqCst;

use tidewell_index::testing::{Kind, Logged};
use tidewell_protocol::control::{Attach, Change, Obstacle, Outcome, Purpose, RestoreSource};
use tidewell_types::{ErrorCode, Generation, Incarnation, Receipt, TenantSettings};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT, refusal};
use crate::leader::{ask, attach_order, name};
use crate::server::{MINUTE, SECOND, Server, Setup, settle, simulate};

const KEEP_FOR_A_DAY: Change = Change::Delete { grace_ms: Some(86_400_000) };
const PURGE: Change = Change::Delete { grace_ms: None };

fn create() -> Change {
    Change::Create(TenantSettings::default())
}

#[test]
fn a_creation_answers_nothing_until_its_commit_and_a_repeat_joins_it() {
    simulate(async {
        let server = Server::new(Setup::manual());
        server.attach("a", 1, Purpose::Replace).await;
        let commit = server.bucket.hold_replies(Logged::is_index_put);
        assert_eq!(server.commit("a", 1, create()).await, Outcome::Running);
        let found = server.host.find(&name("a"), None, None, SECOND).await;
        assert_eq!(refusal(found.map(drop)), ErrorCode::Unavailable);
        assert!(matches!(server.commit("a", 1, PURGE).await, Outcome::Refused { .. }));
        commit.release();
        settle().await;
        assert!(matches!(server.commit("a", 1, create()).await, Outcome::Committed(_)));
        assert_eq!(server.bucket.index_numbers(&name("a")).len(), 2);
    });
}

#[test]
fn a_deletion_of_an_earlier_session_is_cancelled_by_the_next_attach() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let next = server.neighbour();
        server.create_leased("a").await;
        server.attach("a", 2, Purpose::Remove).await;
        let commit = server.bucket.hold(Logged::is_index_put);
        let (outcome, tenant) = tokio::join!(server.commit("a", 2, PURGE), async {
            commit.caught(1).await;
            assert_eq!(server.host.leave_session(), []);
            next.take_over("a", 3).await
        });
        commit.release();
        assert_eq!(outcome, Outcome::Ended { opened: None });
        next.list("a", Some(3));
        settle().await;
        ask(&tenant).await.unwrap();
    });
}

#[test]
fn an_owner_that_cannot_save_its_log_refuses_to_stop_and_takes_log_again() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = server.create_leased("a").await;
        owner.touch(0..4).await;
        server.bucket.set_down(true);
        let stopped = server.host.stop_tenant(name("a"), Generation(1)).await.unwrap();
        assert!(matches!(stopped, Outcome::Refused { code: ErrorCode::Unavailable, .. }));
        owner.touch(0..4).await;
        server.bucket.set_down(false);
        assert_eq!(owner.tenant.flush(None, WAIT).await.unwrap().durable, owner.end());
    });
}

#[test]
fn an_append_waits_no_longer_than_it_asked_for_an_owner_that_is_stopping() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = server.create_leased("a").await;
        owner.touch(0..4).await;
        server.bucket.set_down(true);
        let _stopping = server.host.stop_tenant(name("a"), Generation(1));
        sleep(SECOND).await;
        let began = Instant::now();
        let entries = owner.images(0..1);
        assert_eq!(refusal(owner.try_append(entries, SECOND).await), ErrorCode::Unavailable);
        assert!(began.elapsed() < 2 * SECOND);
    });
}

#[test]
fn an_undelete_brings_back_every_append_that_was_acknowledged_before_the_deletion() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = server.create_leased("a").await;
        owner.touch(0..4).await;
        let flush = server.bucket.hold_replies(Logged::is_index_put);
        let stopping = server.host.stop_tenant(name("a"), Generation(1));
        flush.caught(1).await;
        let entries = owner.images(0..1);
        let (late, ()) = tokio::join!(owner.try_append(entries, WAIT), async {
            sleep(SECOND).await;
            flush.release();
        });
        assert_eq!(refusal(late), ErrorCode::Moved);
        assert_eq!(stopping.await, Ok(Outcome::Ended { opened: Some(Generation(1)) }));

        server.attach("a", 2, Purpose::Remove).await;
        let Outcome::Committed(tombstone) = server.commit("a", 2, KEEP_FOR_A_DAY).await else {
            panic!("the deletion failed")
        };
        sleep(5 * MINUTE).await;
        let purged = server.host.purge(&name("a"), Generation(2)).await;
        assert_eq!(purged, Ok(Outcome::Purged { is_complete: true }));
        assert!(server.local_files().is_empty());

        server.attach("a", 3, Purpose::Replace).await;
        server.commit("a", 3, Change::Undelete { index: tombstone.retired[0].index }).await;
        server.list("a", Some(3));
        sleep(5 * MINUTE).await;
        let find = async |it| server.host.find(&name("a"), Some(Incarnation(it)), None, WAIT).await;
        assert_eq!(refusal(find(1).await.map(drop)), ErrorCode::NoSuchTenant);
        owner.tenant = find(3).await.unwrap();
        assert_eq!(owner.tenant.progress().durable, owner.end());
        owner.check_history().await;
    });
}

#[test]
fn a_grace_counts_from_the_latest_of_the_three_clocks() {
    simulate(async {
        let mut excess_seconds = Vec::new();
        // How many seconds the leader and the server are ahead of the store.
        for (leader, own) in [(0, 0), (5000, 0), (0, -5000), (0, 5000), (-5000, -5000)] {
            let server = Server::new(Setup::manual());
            server.create_leased("a").await;
            server.attach("a", 2, Purpose::Remove).await;
            server.clock_skew.store(own, SeqCst);
            // The order then arrives in the middle of the second at whose start it was made.
            let earlier = server.bucket.seconds();
            while server.bucket.seconds() == earlier {
                sleep(SECOND / 10).await;
            }
            sleep(SECOND / 4).await;
            let now = server.bucket.seconds();
            let outcome = server.commit_at("a", 2, KEEP_FOR_A_DAY, now.strict_add_signed(leader));
            let Outcome::Committed(tombstone) = outcome.await else {
                panic!("the deletion failed")
            };
            let due = now as i64 + leader.max(own).max(0) + 86_400;
            excess_seconds.push(tombstone.retired[0].expires_unix_ms as i64 / 1000 - due);
        }
        assert_eq!(excess_seconds, [0; 5]);
    });
}

#[test]
fn a_purge_that_a_creation_cuts_short_is_finished_by_the_new_tenant() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut old = server.create_leased("a").await;
        old.touch(0..4).await;
        old.tenant.compact(WAIT).await.unwrap();
        server.attach("a", 2, Purpose::Remove).await;
        server.commit("a", 2, PURGE).await;
        Checked::create_in(&server, "a", Generation(3)).await;
        assert!(!server.bucket.orphans().is_empty());
        sleep(5 * MINUTE).await;
        assert_eq!(server.bucket.orphans(), [""; 0]);
    });
}

#[test]
fn a_purge_that_the_new_tenants_next_attach_cuts_short_is_finished_too() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut old = server.create_leased("a").await;
        old.touch(0..4).await;
        old.flush().await;
        let inline = server.bucket.head_key(&"a".parse().unwrap());
        server.attach("a", 2, Purpose::Remove).await;
        server.commit("a", 2, PURGE).await;
        Checked::create_in(&server, "a", Generation(3)).await;
        let _moved =
            server.host.attach_alone("a".parse().unwrap(), Generation(4), None).await.unwrap();
        assert!(server.bucket.object(&inline).is_some());
        sleep(5 * MINUTE).await;
        assert!(server.bucket.object(&inline).is_none());
    });
}

#[test]
fn a_busy_tenant_stops_purging_once_its_predecessor_is_gone() {
    simulate(async {
        let server = Server::new(Setup::manual());
        server.create_leased("a").await;
        server.attach("a", 2, Purpose::Remove).await;
        server.commit("a", 2, PURGE).await;
        let new = Checked::create_in(&server, "a", Generation(3)).await;
        let listings_in_five_busy_minutes = async || {
            for _ in 0..30 {
                new.tenant.configure(TenantSettings::default(), None).await.unwrap();
                sleep(10 * SECOND).await;
            }
            server.bucket.take_log().iter().filter(|request| request.kind == Kind::List).count()
        };
        assert!(listings_in_five_busy_minutes().await > 0);
        assert_eq!(listings_in_five_busy_minutes().await, 0);
    });
}

#[test]
fn a_late_receipt_ends_the_owner_only_if_it_shows_a_rollback() {
    simulate(async {
        let first = Server::new(Setup::manual());
        let second = first.neighbour();
        let receipt = first.create_leased("a").await.tenant.index().header().receipt();
        let tenant = second.take_over("a", 2).await;
        second.list("a", Some(2));
        let order = |generation, receipt| Attach {
            receipts: vec![receipt],
            ..attach_order("a", generation, Purpose::Serve)
        };
        assert!(matches!(
            second.host.attach(order(2, receipt)).await,
            Ok(Outcome::Attached { .. })
        ));

        let lost = Receipt { number: receipt.number + 1, ..receipt };
        let outcome = second.host.attach(order(2, lost)).await;
        assert_eq!(outcome, Ok(Outcome::Superseded { stored: Generation(2) }));
        assert_eq!(refusal(ask(&tenant).await), ErrorCode::Moved);
        let outcome = second.host.attach(order(3, lost)).await;
        assert!(matches!(outcome, Ok(Outcome::Blocked(Obstacle::Corrupt { .. }))));
    });
}

#[test]
fn a_servers_own_receipt_shows_a_lost_head_until_a_forced_deletion_voids_it() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = server.create_leased("a").await;
        owner.touch(0..4).await;
        owner.tenant.flush(None, WAIT).await.unwrap();
        server.bucket.lose(&server.bucket.head_key(&name("a")));
        let outcome = server.attach("a", 2, Purpose::Remove).await;
        let Outcome::Blocked(Obstacle::Corrupt { etag, .. }) = outcome else {
            panic!("{outcome:?}")
        };

        let now = server.bucket.seconds() * 1000;
        let forced = Attach { force: Some(etag), ..attach_order("a", now, Purpose::Remove) };
        server.host.attach(forced).await.unwrap();
        assert!(matches!(server.commit("a", now, PURGE).await, Outcome::Committed(_)));
        Checked::create_in(&server, "a", Generation(now + 1)).await;
        assert_eq!(server.host.receipts().all().len(), 1);
    });
}

#[test]
fn a_forced_restore_whose_generation_grew_stale_does_not_verify_its_source_again() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = server.create_leased("a").await;
        for _ in 0..2 {
            owner.touch(0..4).await;
            owner.tenant.flush(None, WAIT).await.unwrap();
        }
        server.bucket.lose(&server.bucket.head_key(&name("a")));
        let outcome = server.attach("a", 2, Purpose::Serve).await;
        let Outcome::Blocked(Obstacle::Corrupt { etag, .. }) = outcome else {
            panic!("{outcome:?}")
        };
        let force_with_slow_layers = async || {
            let layers = server.bucket.hold(|it| it.kind == Kind::Get && it.range.is_some());
            let attaching = server.host.attach(Attach {
                force: Some(etag.clone()),
                restores: Some(RestoreSource::Newest.into()),
                ..attach_order("a", server.bucket.seconds() * 1000, Purpose::Replace)
            });
            if tokio::time::timeout(MINUTE, layers.caught(1)).await.is_ok() {
                server.bucket.set_clock(server.bucket.seconds() + 600);
            }
            layers.release();
            attaching.await
        };
        let outcome = force_with_slow_layers().await.unwrap();
        assert!(matches!(outcome, Outcome::Superseded { .. }), "{outcome:?}");
        let indexes = server.bucket.index_numbers(&name("a")).len();
        drop(force_with_slow_layers().await);
        assert_eq!(server.bucket.index_numbers(&name("a")).len(), indexes + 2);
    });
}

#[test]
fn a_forced_change_that_was_cut_short_stays_corrupt_without_gathering_attach_indexes() {
    simulate(async {
        let server = Server::new(Setup::manual());
        server.create_leased("a").await;
        server.bucket.plant(&server.bucket.head_key(&name("a")), vec![7; 500]);
        let outcome = server.attach("a", 2, Purpose::Serve).await;
        let Outcome::Blocked(Obstacle::Corrupt { etag, .. }) = outcome else {
            panic!("{outcome:?}")
        };
        let now = server.bucket.seconds() * 1000;
        let forced = Attach { force: Some(etag), ..attach_order("a", now, Purpose::Remove) };
        server.host.attach(forced).await.unwrap();

        for generation in now + 1..now + 10 {
            let outcome = server.attach("a", generation, Purpose::Remove).await;
            assert!(matches!(outcome, Outcome::Blocked(Obstacle::Corrupt { .. })), "{outcome:?}");
        }
        // The creation wrote two indexes, and so did the forced attach.
        assert_eq!(server.bucket.index_numbers(&name("a")).len(), 4);
    });
}
