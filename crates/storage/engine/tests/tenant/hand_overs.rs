//! A planned move is one commit of the old owner, and needs no leader once that has been ordered.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use tidewell_engine::Tenant;
use tidewell_index::testing::{Kind, Logged};
use tidewell_protocol::control::{
    Attach, Expect, Flush, HandOver, Outcome, Prolong, Purpose, Session,
};
use tidewell_protocol::http::Route;
use tidewell_types::{
    ClusterId, Error, ErrorCode, Generation, Incarnation, SERVING_LEASE, ServerId,
};
use tokio::time::{Instant, sleep, timeout};

use crate::checked::{Checked, WAIT, refusal};
use crate::leader::{ask, attach_order, name};
use crate::server::{MINUTE, SECOND, Server, Setup, simulate};

const TARGET: ServerId = ServerId(1);

/// The session that a leader has given to the present process of a server.
fn session_of(server: ServerId) -> Session {
    Session(100 + u64::from(server.0))
}

impl Server {
    pub async fn flush_for_move(&self, is_being_removed: bool) -> Result<bool, Error> {
        let order = Flush { tenant: name("a"), generation: Generation(1), is_being_removed };
        self.host.flush_for_move(order).await
    }

    /// Orders generation 1 of `a` to hand over.
    pub fn hand_over(
        &self,
        id: u64,
        to: Option<ServerId>,
    ) -> impl Future<Output = Outcome> + use<> {
        let successor = to.map(|server| Route {
            tenant: name("a"),
            cluster: ClusterId(1),
            incarnation: Incarnation(1),
            generation: Generation(2),
            server,
            address: String::new(),
            url: String::new(),
        });
        let (tenant, generation, session) = (name("a"), Generation(1), Session(1));
        let successor_id = to.map(|it| session_of(it).successor_id()).unwrap_or_default();
        self.host.hand_over(HandOver { tenant, generation, session, id, successor, successor_id })
    }

    fn expect(&self) {
        self.host.expect(expected());
    }

    async fn find(&self) -> Result<Tenant, Error> {
        self.host.find(&name("a"), None, None, WAIT).await
    }
}

fn expected() -> Expect {
    Expect { tenant: name("a"), generation: Generation(2), session: session_of(TARGET) }
}

/// The order that a leader gives the successor after this answer.
fn successors_order(answer: Outcome) -> Attach {
    let Outcome::HandedOver { receipt, root } = answer else { panic!("{answer:?}") };
    Attach { receipts: vec![receipt], last_root: root, ..attach_order("a", 2, Purpose::Serve) }
}

#[test]
fn a_move_takes_one_put_from_each_server_and_reads_only_the_last_layer_meanwhile() {
    for has_wal in [true, false] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let target = server.neighbour();
            let mut owner = server.create_leased("a").await;
            owner.fill(0..4).await;
            if !has_wal {
                owner.flush().await;
            }
            server.list("a", Some(1));
            drop((server.bucket.take_log(), target.bucket.take_log()));
            let order = successors_order(server.hand_over(1, Some(TARGET)).await);
            let named = server.bucket.head_of(&name("a")).successor;
            assert_eq!(named, Some(session_of(TARGET).successor_id()));
            let attached = target.host.attach(order).await;
            assert!(matches!(attached, Ok(Outcome::Attached { .. })), "{attached:?}");
            let requests = [server.bucket.take_log(), target.bucket.take_log()].concat();
            let count = |kind| requests.iter().filter(|it| it.kind == kind).count();
            assert_eq!([count(Kind::Put), count(Kind::Get), requests.len()], [2, 1, 3]);

            target.list("a", Some(2));
            owner.tenant = target.find().await.unwrap();
            assert_eq!(owner.tenant.progress().durable, owner.end());
            owner.check_at(owner.tip()).await;
            assert_eq!(target.bucket.take_log(), []);
            owner.check_history().await;
        });
    }
}

#[test]
fn a_move_waits_neither_for_one_slow_put_of_each_server_nor_for_long_for_its_last_layer() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let target = server.neighbour();
        let mut owner = server.create_leased("a").await;
        owner.fill(0..4).await;
        let slow = [&server, &target].map(|it| {
            let puts = AtomicUsize::new(0);
            it.bucket.hold(move |it| {
                it.kind == Kind::Get || it.is_index_put() && puts.fetch_add(1, SeqCst) == 0
            })
        });
        server.list("a", Some(1));
        let began = Instant::now();
        let order = successors_order(server.hand_over(1, Some(TARGET)).await);
        let attached = target.host.attach(order).await;
        assert!(matches!(attached, Ok(Outcome::Attached { .. })), "{attached:?}");
        assert!(began.elapsed() < SERVING_LEASE / 2, "{:?}", began.elapsed());

        drop(slow);
        target.list("a", Some(2));
        owner.tenant = target.find().await.unwrap();
        owner.check_history().await;
        owner.fill(4..8).await;
        owner.flush().await;
    });
}

#[test]
fn an_owner_that_has_handed_over_takes_no_append_and_answers_reads_only_within_its_last_lease() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        owner.fill(0..4).await;
        let target = server.neighbour();
        let order = successors_order(server.hand_over(1, Some(TARGET)).await);
        owner.check_history().await;
        ask(&owner.tenant).await.unwrap();
        assert_eq!(server.host.successor_of(&name("a")).unwrap().0.server, TARGET);
        let (head, entries) = (server.bucket.head_key(&name("a")), owner.images(0..1));
        let tenant = owner.tenant.clone();
        let usage = tokio::spawn(async move { tenant.save_usage().await });
        assert!(refusal(owner.try_append(entries, SERVING_LEASE).await).is_retryable());
        assert_eq!(owner.tenant.may_answer(Instant::now()), Ok(false));

        let prolong = |from| {
            server
                .host
                .prolong(Prolong { tenant: name("a"), generation: Generation(1), from })
                .unwrap()
        };
        let from = prolong(Some(u64::MAX));
        sleep(SERVING_LEASE / 2).await;
        for may_answer in [true, false] {
            prolong(Some(from));
            assert_eq!(owner.tenant.may_answer(Instant::now()), Ok(may_answer));
            sleep(SERVING_LEASE / 2).await;
        }
        assert_eq!(server.bucket.head_key(&name("a")), head);
        target.host.attach(order).await.unwrap();
        assert_eq!(
            [refusal(ask(&owner.tenant).await), refusal(usage.await.unwrap())],
            [ErrorCode::Moved; 2]
        );
    });
}

#[test]
fn a_last_commit_that_may_still_land_is_never_given_up() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        owner.fill(0..4).await;
        let link = server.bucket.hold_replies(Logged::is_index_put);
        let answer = server.hand_over(1, Some(TARGET));
        link.caught(1).await;
        sleep(SERVING_LEASE).await;
        // Its lease never ends, but the successor may have opened by now.
        for _ in 0..3 {
            assert_eq!(refusal(ask(&owner.tenant).await), ErrorCode::Unavailable);
            let entries = owner.images(0..1);
            assert!(refusal(owner.try_append(entries, MINUTE).await).is_retryable());
        }
        server.host.leave_session();
        assert!(timeout(MINUTE, server.host.begin_session().next()).await.is_err());
        link.release();
        assert!(matches!(answer.await, Outcome::HandedOver { .. }));
        owner.reattach(&server).await;
        assert_eq!(owner.tenant.progress().durable, owner.end());
        owner.check_history().await;
    });
}

#[test]
fn a_hand_over_that_is_refused_stays_refused_and_lets_writers_go_on() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        owner.fill(0..4).await;
        let link = server.bucket.hold(Logged::is_index_put);
        assert!(owner.tenant.flush(None, SECOND).await.is_err());
        let answer = server.hand_over(1, Some(TARGET));
        server.host.leave_session();
        let mut checks = server.host.begin_session();
        assert!(checks.next().now_or_never().is_none(), "it may yet name a successor");
        assert!(matches!(answer.await, Outcome::Refused { .. }));
        assert!(checks.next().await.is_some());
        owner.touch(0..4).await;
        link.release();
        owner.flush().await;
        assert!(matches!(server.hand_over(1, Some(TARGET)).await, Outcome::Refused { .. }));
        sleep(MINUTE).await;
        assert_eq!(server.bucket.head_of(&name("a")).successor, None);
        ask(&owner.tenant).await.unwrap();
        assert!(matches!(server.hand_over(2, Some(TARGET)).await, Outcome::HandedOver { .. }));
    });
}

#[test]
fn only_the_commit_that_saves_the_last_append_names_the_successor() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut owner = Checked::create(&server, "a").await;
        let link = server.bucket.hold(Logged::is_index_put);
        owner.fill(0..4).await;
        assert!(owner.tenant.flush(None, SECOND).await.is_err());
        owner.check_history().await;
        let waiting = tokio::spawn({
            let tenant = owner.tenant.clone();
            async move { tenant.save_usage().await }
        });
        sleep(SECOND).await;
        owner.touch(0..4).await;
        let answer = server.hand_over(1, Some(TARGET));
        sleep(SECOND).await;
        link.release();
        assert!(matches!(answer.await, Outcome::HandedOver { .. }));
        waiting.await.unwrap().unwrap();
        owner.reattach(&server).await;
        assert_eq!(owner.tenant.progress().durable, owner.end());
    });
}

#[test]
fn a_move_that_loses_its_leader_is_finished_by_the_target() {
    for has_ordered_attach in [false, true] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let target = server.neighbour();
            let mut owner = Checked::create(&server, "a").await;
            owner.fill(0..4).await;
            target.expect();
            sleep(10 * MINUTE).await;
            assert_eq!(refusal(target.find().await), ErrorCode::Moved, "nothing names it yet");
            let answer = server.hand_over(1, Some(TARGET)).await;
            assert!(target.host.still_expects(&expected()));
            if has_ordered_attach {
                target.host.attach(successors_order(answer)).await.unwrap();
            }
            let began = Instant::now();
            while !target.find().await.is_ok_and(|it| it.has_opened()) {
                assert!(began.elapsed() < 3 * SECOND);
                sleep(Duration::from_millis(1)).await;
            }
            assert_ne!(owner.tenant.may_answer(Instant::now()), Ok(true));
            assert_eq!(refusal(ask(&owner.tenant).await), ErrorCode::Moved);
            target.expect();
            assert!(!target.host.still_expects(&expected()));
            owner.tenant = target.find().await.unwrap();
            ask(&owner.tenant).await.unwrap();
            owner.touch(0..4).await;
            assert_eq!(owner.tenant.progress().durable, owner.end());
            // This leader has failed it over.
            target.list("a", None);
            sleep(SECOND / 10).await;
            owner.touch(0..4).await;
            assert_eq!(owner.tenant.progress().durable, owner.end());
            target.list("a", Some(2));
            sleep(SECOND / 10).await;
            owner.touch(0..4).await;
            assert_ne!(owner.tenant.progress().durable, owner.end());
            owner.check_history().await;
        });
    }
}

#[test]
fn no_other_attachment_opens_by_itself() {
    // Whether it expects the tenant, whom the owner names, and whether it has registered since.
    let cases = [
        (false, Some(1), false),
        (true, Some(2), false),
        (true, None, false),
        (true, Some(1), true),
    ];
    for (expects, named, has_registered) in cases {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let target = server.neighbour();
            Checked::create(&server, "a").await;
            if expects {
                target.expect();
            }
            if has_registered {
                target.register().await;
            }
            let answer = server.hand_over(1, named.map(ServerId)).await;
            sleep(MINUTE).await;
            assert_eq!(refusal(target.find().await), ErrorCode::Moved);
            target.host.attach(successors_order(answer)).await.unwrap();
            sleep(10 * SECOND).await;
            assert!(!target.find().await.unwrap().has_opened());
        });
    }
}

#[test]
fn a_late_order_with_the_last_root_fences_no_later_owner() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let target = server.neighbour();
        let mut owner = Checked::create(&server, "a").await;
        let order = successors_order(server.hand_over(1, Some(TARGET)).await);
        owner.reattach(&server).await;
        for _ in 0..4 {
            owner.fill(0..4).await;
            owner.flush().await;
            sleep(3 * MINUTE).await;
        }
        assert!(matches!(target.host.attach(order).await, Ok(Outcome::Superseded { .. })));
        owner.touch(0..4).await;
        owner.flush().await;
    });
}

#[test]
fn a_process_that_has_been_replaced_does_not_take_the_move_of_its_replacement() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let (former, target) = (server.neighbour(), server.neighbour());
        Checked::create(&server, "a").await;
        let given_up = Expect { session: Session(7), ..expected() };
        former.host.expect(given_up.clone());
        target.expect();
        let attach = target.bucket.hold(Logged::is_index_put);
        server.hand_over(1, Some(TARGET)).await;
        attach.caught(1).await;
        sleep(10 * SECOND).await;
        assert_eq!(refusal(former.find().await), ErrorCode::Moved);
        assert!(target.host.still_expects(&expected()) && !target.host.still_expects(&given_up));
    });
}

#[test]
fn a_late_announcement_of_an_earlier_move_does_not_end_the_expectation_of_a_later_one() {
    simulate(async {
        let target = Server::new(Setup::manual());
        target.expect();
        target.host.expect(Expect { generation: Generation(1), ..expected() });
        assert!(target.host.still_expects(&expected()));
    });
}

#[test]
fn a_successor_takes_no_wal_before_it_has_opened_so_that_it_shows_none_unsaved_without_a_leader() {
    for is_listed in [false, true] {
        simulate(async move {
            let server = Server::new(Setup::manual());
            let target = server.neighbour();
            let mut owner = Checked::create(&server, "a").await;
            target.expect();
            let answer = server.hand_over(1, Some(TARGET)).await;
            target.host.attach(successors_order(answer)).await.unwrap();
            owner.tenant = target.find().await.unwrap();
            let entries = owner.images(0..4);
            let leader = async {
                sleep(SERVING_LEASE / 2).await;
                target.list("a", is_listed.then_some(2));
            };
            tokio::join!(owner.try_append(entries, MINUTE), leader).0.unwrap();
            assert!(owner.tenant.has_opened());
            assert_eq!(owner.tenant.progress().durable == owner.end(), !is_listed);
        });
    }
}
