//! A planned end of an attachment loses nothing that was acknowledged, and no usage.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Wake};

use tidewell_engine::Tenant;
use tidewell_index::testing::Logged;
use tidewell_protocol::control::{Obstacle, Outcome, Purpose};
use tidewell_types::{ErrorCode, Generation, PAGE_BYTES, PageNo};
use tokio::time::{Instant, sleep};

use crate::checked::{Checked, WAIT, refusal};
use crate::leader::{ask, attach_order, name};
use crate::server::{MINUTE, SECOND, Server, Setup, simulate};

const FIRST: Generation = Generation(1);

/// A tenant `a` whose log is durable, and the count of its reads, which is not.
async fn with_unsaved_reads(server: &Server) -> (Checked, u64) {
    let mut owner = Checked::create(server, "a").await;
    owner.fill(0..4).await;
    owner.flush().await;
    owner.check_history().await;
    let reads = owner.tenant.usage().await.unwrap().unsaved.reads;
    assert!(reads > 0);
    (owner, reads)
}

#[test]
fn a_stop_ends_the_attachment_before_a_waiting_append_gets_its_turn() {
    /// Looks at the tenant at the moment of the wake-up, as an append on another thread might.
    struct Witness(Tenant, OnceLock<bool>);
    impl Wake for Witness {
        fn wake(self: Arc<Self>) {
            self.1.get_or_init(|| self.0.may_answer(Instant::now()).is_err());
        }
    }
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        owner.fill(0..4).await;
        let flush = server.bucket.hold_replies(Logged::is_index_put);
        let stopping = server.host.stop_tenant(name("a"), FIRST);
        flush.caught(1).await;
        let witness = Arc::new(Witness(owner.tenant.clone(), OnceLock::new()));
        let entries = owner.deltas(0..1);
        let append = pin!(owner.try_append(entries, WAIT));
        assert!(append.poll(&mut Context::from_waker(&witness.clone().into())).is_pending());
        flush.release();
        stopping.await.unwrap();
        assert_eq!(witness.1.get(), Some(&true));
    });
}

#[test]
fn a_stop_is_confirmed_again_but_never_for_an_attachment_that_ended_otherwise() {
    simulate(async {
        let server = Server::new(Setup::manual());
        for tenant in ["a", "b"] {
            server.create_leased(tenant).await.fill(0..4).await;
        }
        server.host.detach(&name("b"), FIRST).await;
        for (tenant, is_confirmed) in [("a", true), ("a", true), ("b", false)] {
            let outcome = server.host.stop_tenant(name(tenant), FIRST).await.unwrap();
            assert_eq!(matches!(outcome, Outcome::Ended { .. }), is_confirmed, "{outcome:?}");
        }
    });
}

#[test]
fn a_server_that_shuts_down_acknowledges_nothing_after_its_last_flush() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut early = Checked::create(&server, "early").await;
        Checked::create(&server, "slow").await.fill(0..4).await;
        Checked::create(&server, "new").await;
        let new = server.take_over("new", 2).await;
        let flush = server.bucket.hold_replies(Logged::is_index_put);
        let meanwhile = async {
            flush.caught(1).await;
            let entries = early.images(0..1);
            assert_eq!(refusal(early.try_append(entries, SECOND).await), ErrorCode::Unavailable);
            server.list("new", Some(2));
            assert!(!new.has_opened());
            flush.release();
        };
        assert_eq!(tokio::join!(server.host.shut_down(), meanwhile).0, 0);
    });
}

#[test]
fn a_shutdown_saves_usage_through_a_short_outage_and_reports_a_long_one() {
    for (outage, unsaved) in [(3 * SECOND, 0), (MINUTE, 1)] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let (owner, reads) = with_unsaved_reads(&server).await;
            server.bucket.set_down(true);
            let mend = async {
                sleep(outage).await;
                server.bucket.set_down(false);
            };
            assert_eq!(tokio::join!(server.host.shut_down(), mend).0, unsaved);
            assert_eq!(owner.tenant.index().header().usage.reads == reads, unsaved == 0);
        });
    }
}

#[test]
fn an_owner_that_cannot_save_its_usage_neither_hands_over_nor_stops() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (mut owner, reads) = with_unsaved_reads(&server).await;
        server.bucket.set_down(true);
        assert_eq!(server.flush_for_move(false).await, Ok(false));
        let stopped = server.host.stop_tenant(name("a"), FIRST).await.unwrap();
        assert!(matches!(stopped, Outcome::Refused { code: ErrorCode::Unavailable, .. }));
        owner.touch(0..4).await;
        server.bucket.set_down(false);
        sleep(MINUTE).await;
        server.host.stop_tenant(name("a"), FIRST).await.unwrap();
        owner.reattach(&server).await;
        assert_eq!(owner.tenant.index().header().usage.reads, reads);
        owner.check_history().await;
    });
}

#[test]
fn store_requests_are_saved_without_any_read_but_a_save_does_not_call_for_another() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let tenant = Checked::create(&server, "a").await.tenant;
        for _ in 0..5 {
            tenant.sweep().await.unwrap();
        }
        let unsaved = tenant.usage().await.unwrap().unsaved;
        assert!(unsaved.reads == 0 && unsaved.store_requests >= 5, "{unsaved:?}");
        tenant.save_usage().await.unwrap();
        let saved = tenant.index().header().usage;
        assert!(saved.store_requests >= unsaved.store_requests);
        tenant.save_usage().await.unwrap();
        assert_eq!(tenant.index().header().usage, saved);
    });
}

#[test]
fn a_stop_and_a_shutdown_count_every_read_that_they_answer() {
    for is_shutdown in [false, true] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let (owner, mut reads) = with_unsaved_reads(&server).await;
            let first = server.bucket.hold(Logged::is_index_put);
            let stop = async {
                match is_shutdown {
                    true => assert_eq!(server.host.shut_down().await, 0),
                    false => drop(server.host.stop_tenant(name("a"), FIRST).await.unwrap()),
                }
            };
            let read = async || {
                let pages = &mut [(PageNo(0), &mut [0; PAGE_BYTES], false)];
                u64::from(owner.tenant.read(owner.tip(), pages, SECOND).await.is_ok())
            };
            let read_in_each_commit = async {
                first.caught(1).await;
                assert_eq!(read().await, 1);
                let second = server.bucket.hold(Logged::is_index_put);
                first.release();
                sleep(SECOND).await;
                reads += 1 + read().await;
                second.release();
            };
            tokio::join!(stop, read_in_each_commit);
            assert_eq!(owner.tenant.index().header().usage.reads, reads);
        });
    }
}

#[test]
fn usage_that_cannot_be_saved_holds_up_neither_a_removal_nor_the_writers() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (mut owner, _) = with_unsaved_reads(&server).await;
        let outage = server.bucket.hold(Logged::is_index_put);
        let write = async {
            sleep(SECOND).await;
            let entries = owner.images(0..1);
            owner.try_append(entries, SECOND).await.unwrap();
        };
        // That append is not durable, so even a removal is refused.
        assert_eq!(tokio::join!(server.flush_for_move(true), write).0, Ok(false));
        assert!(matches!(server.hand_over(1, None).await, Outcome::Refused { .. }));
        outage.release();
        owner.flush().await;
        owner.check_history().await;
        let _outage = server.bucket.hold(Logged::is_index_put);
        assert_eq!(server.flush_for_move(true).await, Ok(false));
        assert!(matches!(server.hand_over(2, None).await, Outcome::HandedOver { .. }));
        assert_eq!(refusal(ask(&owner.tenant).await), ErrorCode::Moved);
    });
}

#[test]
fn a_shutdown_goes_on_while_a_slow_store_confirms_commits() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        let first = server.bucket.hold_replies(Logged::is_index_put);
        owner.fill(0..4).await;
        assert!(owner.tenant.flush(None, SECOND).await.is_err());
        owner.fill(0..4).await;
        let confirm = async {
            sleep(7 * SECOND).await;
            let second = server.bucket.hold(Logged::is_index_put);
            first.release();
            sleep(7 * SECOND).await;
            let progress = owner.tenant.progress();
            assert_ne!(progress.durable, progress.ingested);
            second.release();
        };
        assert_eq!(tokio::join!(server.host.shut_down(), confirm).0, 0);
    });
}

#[test]
fn a_shutdown_gives_much_log_the_time_that_a_slow_link_needs() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|it| it.max_undurable_bytes = 1 << 30));
        let mut owner = Checked::create(&server, "a").await;
        let link = server.bucket.hold(Logged::is_index_put);
        owner.fill(0..400).await;
        let send = async {
            sleep(13 * SECOND).await;
            link.release();
        };
        assert_eq!(tokio::join!(server.host.shut_down(), send).0, 0);
    });
}

#[test]
fn an_owner_with_nothing_to_save_does_not_hand_over_in_an_outage() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        owner.tenant.save_usage().await.unwrap();
        server.bucket.set_down(true);
        assert_eq!(server.flush_for_move(false).await, Ok(false));
        let entries = owner.images(0..1);
        owner.try_append(entries, SECOND).await.unwrap();
    });
}

#[test]
fn a_slow_commit_of_the_usage_prevents_neither_a_hand_over_nor_a_stop() {
    for is_stop in [false, true] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let (owner, reads) = with_unsaved_reads(&server).await;
            let commit = server.bucket.hold(Logged::is_index_put);
            let depart = async {
                if is_stop {
                    let outcome = server.host.stop_tenant(name("a"), FIRST).await.unwrap();
                    assert!(matches!(outcome, Outcome::Ended { .. }), "{outcome:?}");
                } else {
                    assert_eq!(server.flush_for_move(false).await, Ok(true));
                }
            };
            let answer = async {
                sleep(13 * SECOND).await;
                commit.release();
            };
            tokio::join!(depart, answer);
            assert_eq!(owner.tenant.index().header().usage.reads, reads);
        });
    }
}

#[test]
fn a_writer_that_waits_for_the_lock_hears_at_once_that_the_tenant_has_left() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let tenant = Checked::create(&server, "a").await.tenant;
        tenant.lock(1, MINUTE, MINUTE, MINUTE).await.unwrap();
        let leave = async {
            sleep(SECOND).await;
            server.host.detach(&name("a"), FIRST).await;
            Instant::now()
        };
        let (waited, left_at) = tokio::join!(tenant.lock(2, MINUTE, MINUTE, MINUTE), leave);
        assert_eq!(refusal(waited), ErrorCode::Moved);
        assert!(left_at.elapsed() < SECOND);
    });
}

#[test]
fn a_late_attach_fences_no_owner_that_has_committed_since_its_leader_was_last_heard() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let target = server.neighbour();
        let mut owner = Checked::create(&server, "a").await;
        let mut late_order = attach_order("a", 2, Purpose::Serve);
        late_order.receipts.push(owner.tenant.index().header().receipt());
        sleep(SECOND).await;
        target.host.renew_leases(Instant::now(), &[]);
        assert_eq!(server.flush_for_move(false).await, Ok(true));
        sleep(SECOND / 2).await;
        owner.fill(0..4).await;
        let attached = target.host.attach(late_order);
        sleep(SECOND).await;
        owner.flush().await;

        // A leader that is still heard merely lacks the last receipt.
        let renew = async {
            loop {
                target.host.renew_leases(Instant::now(), &[]);
                sleep(SECOND / 10).await;
            }
        };
        let outcome = tokio::select! { outcome = attached => outcome, never = renew => never };
        assert!(matches!(outcome, Ok(Outcome::Attached { .. })), "{outcome:?}");
    });
}

#[test]
fn a_server_that_is_stopping_keeps_no_tenant_that_it_will_not_open() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let other = server.neighbour();
        let incarnation = Checked::create(&other, "b").await.tenant.incarnation();
        Checked::create(&server, "a").await.fill(0..4).await;
        let attached = server.take_over("b", 2).await;
        let link = server.bucket.hold(|it| it.is_index_put() && it.key.starts_with("index/a/"));
        let offer = async {
            link.caught(1).await;
            server.list("b", Some(2));
            assert_eq!(refusal(attached.may_answer(Instant::now())), ErrorCode::Moved);
            let outcome = server.attach("b", 3, Purpose::Serve).await;
            assert!(
                matches!(outcome, Outcome::Blocked(Obstacle::NoRoom { is_stopping: true, .. })),
                "{outcome:?}"
            );
            assert!(server.host.warm(name("b"), incarnation, WAIT).await.unwrap().is_some());
            link.release();
        };
        assert_eq!(tokio::join!(server.host.shut_down(), offer).0, 0);
    });
}

#[test]
fn a_writer_cannot_refill_the_backlog_for_which_a_hand_over_or_a_stop_was_refused() {
    for is_stop in [false, true] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let mut owner = Checked::create(&server, "a").await;
            owner.fill(0..4).await;
            let link = server.bucket.hold(Logged::is_index_put);
            match is_stop {
                true => _ = server.host.stop_tenant(name("a"), FIRST).await,
                false => _ = server.flush_for_move(false).await.unwrap_err(),
            }
            owner.touch(0..4).await;
            link.release();
            sleep(SECOND).await;
            owner.touch(0..4).await;
            assert_eq!(owner.tenant.progress().durable, owner.end());
            sleep(MINUTE).await;
            owner.touch(0..4).await;
            assert_ne!(owner.tenant.progress().durable, owner.end());
        });
    }
}
