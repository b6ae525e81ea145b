//! The log writer: what it sends, keeps, resends and reports.

mod early;
mod lookups;
mod parts;
mod refusals;
mod turns;

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewell_client::{
    LargeEntry, LogBudget, LogWriter, Position, Progress, Tenant, WriterOptions,
};
use tidewell_protocol::wire::{Flush, Marks, Operation, Response};
use tidewell_types::{
    Change, Digest, Entry, Error, ErrorCode, Generation, Lsn, Mark, PageNo, scan_log,
};

use crate::peers::{Asked, Scene, Server, marks, name, route, soon};

const EMPTY: Mark = Mark { lsn: Lsn(0), digest: Digest(0) };
const ENTRY_BYTES: usize = 33;

fn entry(lsn: u64) -> Entry {
    Entry { lsn: Lsn(lsn), changes: vec![(PageNo(0), Change::Add { offset: 0, value: 1 })] }
}

/// The mark of the log that has every entry from 1 to `lsn`.
fn mark(lsn: u64) -> Mark {
    let mut log = Vec::new();
    (1..=lsn).for_each(|lsn| entry(lsn).encode(&mut log).unwrap());
    scan_log(EMPTY, &log, |_| Ok(())).unwrap()
}

impl Asked {
    fn tell(&self, marks: Marks) {
        self.answer(Response::Marks(marks));
    }

    #[track_caller]
    fn appends(self, from: u64, to: u64) -> Asked {
        let Operation::Append { previous, end_digest, part: None, entries, .. } = &self.operation
        else {
            panic!("{:?} is not an append", self.operation)
        };
        assert_eq!(
            (*previous, scan_log(*previous, entries, |_| Ok(()))),
            (mark(from), Ok(mark(to)))
        );
        assert_eq!(*end_digest, mark(to).digest);
        self
    }

    #[track_caller]
    fn flushes(self, lsn: u64) -> Asked {
        assert_eq!(self.operation, Operation::Flush { through: mark(lsn) });
        self
    }

    #[track_caller]
    fn watches(self, lsn: u64) -> Asked {
        assert_eq!(self.operation, Operation::Watch { durable_above: Lsn(lsn) });
        assert!(self.wait_ms > 0);
        self
    }

    fn is_watch(&self) -> bool {
        matches!(self.operation, Operation::Watch { .. })
    }
}

impl Server {
    /// Tells `marks` to whoever reads them, leaves watches waiting, and returns the next request.
    async fn next_work(&mut self, marks: Marks) -> Asked {
        loop {
            match self.next().await {
                asked if !asked.is_watch() => return asked,
                asked if asked.wait_ms == 0 => asked.tell(marks),
                _ => {}
            }
        }
    }
}

async fn open_at(tenant: &Tenant, server: &mut Server, options: WriterOptions) -> LogWriter {
    let answer = async { server.next().await.tell(marks(1, EMPTY, EMPTY)) };
    tokio::join!(tenant.open_writer(options), answer).0.unwrap()
}

async fn open(scene: &mut Scene) -> LogWriter {
    open_at(&scene.tenant, &mut scene.server, WriterOptions::default()).await
}

/// Appends the first `count` entries together, has them acknowledged, and returns the watch.
async fn ingest(writer: &LogWriter, server: &mut Server, count: u64) -> Asked {
    writer.append_all(&(1..=count).map(entry).collect::<Vec<_>>()).await.unwrap();
    server.next().await.appends(0, count).tell(marks(1, mark(count), EMPTY));
    server.next().await.watches(0)
}

#[tokio::test]
async fn what_queues_behind_an_append_goes_in_the_next_and_every_step_is_reported() {
    let (mut scene, reports) = (Scene::new().await, Arc::new(Mutex::new(Vec::new())));
    let seen = reports.clone();
    let report = move |now: Progress| seen.lock().push((now.ingested.lsn.0, now.durable.lsn.0));
    let options = WriterOptions { on_progress: Some(Arc::new(report)), ..Default::default() };
    let writer = open_at(&scene.tenant, &mut scene.server, options).await;

    writer.append(&entry(1)).await.unwrap();
    let first = scene.server.next().await.appends(0, 1);
    writer.append(&entry(2)).await.unwrap();
    writer.append(&entry(3)).await.unwrap();
    assert!(writer.wait_ingested(Lsn(1)).now_or_never().is_none());
    first.tell(marks(1, mark(1), EMPTY));
    let mut both = [scene.server.next().await, scene.server.next().await];
    both.sort_by_key(Asked::is_watch);
    let [second, watch] = both;
    second.appends(1, 3).tell(marks(1, mark(3), EMPTY));
    let position = Position { lsn: Lsn(2), generation: Generation(1) };
    assert_eq!(soon(writer.wait_ingested(Lsn(2))).await, Ok(position));

    // This answer was overtaken by the acknowledgement above.
    watch.watches(0).tell(marks(1, mark(1), mark(1)));
    let watch = scene.server.next().await.watches(1);
    assert!(writer.wait_durable(Lsn(2)).now_or_never().is_none());
    watch.tell(marks(1, mark(3), mark(3)));
    assert_eq!(soon(writer.wait_durable(Lsn(2))).await, Ok(position));
    assert_eq!(*reports.lock(), [(1, 0), (3, 0), (3, 1), (3, 3)]);

    // With nothing left to lose it sends nothing, so the next request is the next append.
    assert_eq!(writer.progress().held_bytes, 0);
    tokio::task::yield_now().await;
    writer.append(&entry(4)).await.unwrap();
    scene.server.next().await.appends(3, 4);
}

#[tokio::test]
async fn a_commit_is_one_request_and_is_followed_by_a_flush_only_if_its_wait_ends() {
    let mut scene = Scene::new().await;
    let (writer, server) = (open(&mut scene).await, &mut scene.server);
    let flushing = |asked: Asked, expected| {
        assert!(matches!(asked.operation, Operation::Append { flush, .. } if flush == expected));
        asked
    };
    let (first, second) = (entry(1), entry(2));
    let answer = async {
        flushing(server.next().await, Flush::Await).appends(0, 1).tell(marks(1, mark(1), mark(1)));
    };
    assert_eq!(tokio::join!(writer.commit(&first), answer).0.unwrap().lsn, Lsn(1));
    let answer = async {
        flushing(server.next().await, Flush::Await).appends(1, 2).tell(marks(1, mark(2), mark(1)));
        let flush = server.next().await.flushes(2);
        assert_eq!(writer.progress().durable, mark(1));
        flush.tell(marks(1, mark(2), mark(2)));
    };
    assert_eq!(tokio::join!(writer.commit(&second), answer).0.unwrap().lsn, Lsn(2));

    writer.append_and_flush(&entry(3)).await.unwrap();
    flushing(server.next().await, Flush::Begin).appends(2, 3).tell(marks(1, mark(3), mark(3)));
    writer.append(&entry(4)).await.unwrap();
    flushing(server.next().await, Flush::Later).appends(3, 4).tell(marks(1, mark(4), mark(4)));

    // A server of 0.2.0, which the load tool must be able to measure, takes only plain appends.
    writer.append(&entry(5)).await.unwrap();
    let answer = async {
        flushing(server.next().await, Flush::Later).appends(4, 5).tell(marks(1, mark(5), mark(4)));
        server.next().await.flushes(5).tell(marks(1, mark(5), mark(5)));
    };
    assert_eq!(tokio::join!(biased; writer.flush(), answer).0.unwrap().lsn, Lsn(5));

    writer.append(&entry(6)).await.unwrap();
    writer.begin_flush();
    flushing(server.next().await, Flush::Begin).appends(5, 6);
}

#[tokio::test]
async fn an_append_whose_acknowledgement_was_lost_is_not_applied_twice() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    writer.append(&entry(1)).await.unwrap();
    scene.server.next().await.appends(0, 1).hang_up();
    writer.append(&entry(2)).await.unwrap();

    // It lands only after the marks have been read, from the buffers of the dead connection.
    let resent = scene.server.next_work(marks(1, EMPTY, EMPTY)).await.appends(0, 2);
    let landed = marks(1, mark(1), EMPTY);
    resent.conflict(landed);
    scene.server.next_work(landed).await.appends(1, 2).tell(marks(1, mark(2), EMPTY));
    soon(writer.wait_ingested(Lsn(2))).await.unwrap();
}

#[tokio::test]
async fn an_idle_writer_resends_to_a_server_that_came_back_on_another_port() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let watch = ingest(&writer, &mut scene.server, 1).await;
    for lsn in [2, 3] {
        writer.append(&entry(lsn)).await.unwrap();
        scene.server.next().await.appends(lsn - 1, lsn).tell(marks(1, mark(lsn), EMPTY));
        soon(writer.wait_ingested(Lsn(lsn))).await.unwrap();
    }
    drop((watch, scene.replace_server(2).await));

    // The old server saved entry 1 without having said so.
    let resent = scene.server.next_work(marks(2, mark(1), mark(1))).await.appends(1, 2);
    let pipelined = scene.server.next_work(marks(2, mark(1), mark(1))).await.appends(2, 3);
    assert_eq!((writer.progress().ingested, writer.progress().durable), (mark(1), mark(1)));
    resent.tell(marks(2, mark(2), mark(1)));
    pipelined.tell(marks(2, mark(3), mark(1)));
    assert_eq!(soon(writer.wait_ingested(Lsn(3))).await.unwrap().generation, Generation(2));
}

#[tokio::test]
async fn an_idle_writer_notices_a_restart_that_the_controller_cannot_tell_it_of() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    ingest(&writer, &mut scene.server, 2).await.hang_up();
    scene.server.next_work(marks(2, EMPTY, EMPTY)).await.appends(0, 2);
}

#[tokio::test]
async fn a_replaced_owner_is_left_and_disbelieved_once_the_client_knows_better() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let _parked = ingest(&writer, &mut scene.server, 1).await;
    writer.append(&entry(2)).await.unwrap();
    let doomed = scene.server.next().await.appends(1, 2);
    let _old = scene.replace_server(2).await;
    scene.tenant.route().await.unwrap();
    let probe = scene.server.next().await;
    doomed.tell(marks(1, mark(2), mark(2)));
    let second_probe = scene.server.next().await;
    assert_eq!((writer.progress().ingested, writer.progress().durable), (mark(1), EMPTY));

    [probe, second_probe].iter().for_each(|probe| probe.tell(marks(2, EMPTY, EMPTY)));
    scene.server.next().await.appends(0, 1).tell(marks(2, mark(1), EMPTY));
    scene.server.next_work(marks(2, mark(1), EMPTY)).await.appends(1, 2);
}

#[tokio::test]
async fn a_second_writer_stops_this_one_for_good() {
    let mut scene = Scene::new().await;
    let budget = LogBudget::new(1 << 20);
    let options = WriterOptions { budget: Some(budget.clone()), ..Default::default() };
    let writer = open_at(&scene.tenant, &mut scene.server, options).await;
    let theirs = Mark { lsn: Lsn(1), digest: Digest(7) };
    ingest(&writer, &mut scene.server, 1).await.tell(marks(2, theirs, theirs));

    let failure = soon(writer.wait_durable(Lsn(1))).await.unwrap_err();
    assert!(failure.code == ErrorCode::Conflict && failure.message.contains("second writer"));
    assert_eq!(writer.append(&entry(2)).await, Err(failure.clone()));
    assert_eq!(writer.flush().await, Err(failure.clone()));
    assert_eq!((writer.trouble(), budget.held_bytes()), (Some(failure), 0));
}

#[tokio::test]
async fn an_overloaded_server_is_asked_again_and_a_deleted_tenant_is_not() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    writer.append(&entry(1)).await.unwrap();
    scene.server.next().await.appends(0, 1).refuse(Error::overloaded("full"));
    let again = scene.server.next().await.appends(0, 1);
    assert_eq!(writer.trouble(), Some(Error::overloaded("full")));
    scene.controller.directory.send_modify(|directory| directory.routes.clear());
    again.refuse(Error::no_such_tenant("deleted"));
    let refuse = async {
        loop {
            let asked = scene.server.next().await;
            assert!(asked.is_watch(), "the log was sent again");
            asked.refuse(Error::no_such_tenant("deleted"));
        }
    };
    let ended = tokio::select! { it = soon(writer.wait_ingested(Lsn(1))) => it, it = refuse => it };
    assert_eq!(ended.unwrap_err().code, ErrorCode::NoSuchTenant);
}

/// A server says so of a request whose incarnation was garbled in transit.
#[tokio::test]
async fn a_writer_keeps_its_log_while_only_a_server_says_that_its_tenant_is_deleted() {
    for is_down in [false, true] {
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        scene.controller.directory.send_modify(|directory| directory.is_down = is_down);
        writer.append(&entry(1)).await.unwrap();
        let script = async {
            let known = marks(1, EMPTY, EMPTY);
            for _ in 0..3 {
                let append = scene.server.next_work(known).await.appends(0, 1);
                append.refuse(Error::no_such_tenant("deleted"));
            }
            scene.server.next_work(known).await.appends(0, 1).tell(marks(1, mark(1), EMPTY));
        };
        tokio::join!(async { soon(writer.wait_ingested(Lsn(1))).await.unwrap() }, script);
    }
}

#[tokio::test]
async fn a_flush_that_meets_a_new_attachment_resends_and_asks_again() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    ingest(&writer, &mut scene.server, 2).await;
    let script = async {
        let restarted = marks(2, EMPTY, EMPTY);
        scene.server.next().await.flushes(2).conflict(restarted);
        scene.server.next_work(restarted).await.appends(0, 2).tell(marks(2, mark(2), EMPTY));
        scene.server.next_work(restarted).await.flushes(2).tell(marks(2, mark(2), mark(2)));
    };
    let (saved, ()) = tokio::join!(soon(writer.flush()), script);
    assert_eq!(saved, Ok(Position { lsn: Lsn(2), generation: Generation(2) }));
}

#[tokio::test]
async fn a_writer_asks_for_a_flush_when_half_full_and_holds_its_user_back_when_full() {
    let mut scene = Scene::new().await;
    let options = WriterOptions { capacity_bytes: 4 * ENTRY_BYTES, ..Default::default() };
    let writer = open_at(&scene.tenant, &mut scene.server, options).await;
    ingest(&writer, &mut scene.server, 1).await;
    writer.append(&entry(2)).await.unwrap();
    scene.server.next().await.appends(1, 2).tell(marks(1, mark(2), EMPTY));
    let flush = scene.server.next().await.flushes(2);

    assert_eq!(writer.try_append_all(&[entry(3), entry(4)]), Ok(true));
    assert_eq!(writer.try_append_all(&[entry(5)]), Ok(false));
    let fifth = entry(5);
    let mut held_back = Box::pin(writer.append(&fifth));
    assert!(futures::poll!(&mut held_back).is_pending());
    flush.tell(marks(1, mark(2), mark(2)));
    soon(held_back).await.unwrap();
    assert_eq!(writer.progress().appended, mark(5));
}

#[tokio::test]
async fn a_shared_budget_makes_an_idle_writer_flush_for_a_busy_one() {
    let (mut scene, mut elsewhere) = (Scene::new().await, Server::start().await);
    scene.controller.set(route("busy", &elsewhere.address, 1));
    let budget = LogBudget::new(10 * ENTRY_BYTES);
    let options = WriterOptions { budget: Some(budget.clone()), ..Default::default() };
    let idle = open_at(&scene.tenant, &mut scene.server, options.clone()).await;
    let busy = open_at(&scene.client.tenant(&name("busy")), &mut elsewhere, options).await;
    ingest(&idle, &mut scene.server, 4).await;

    busy.append_all(&[1, 2, 3, 4, 5, 6].map(entry)).await.unwrap();
    let seventh = entry(7);
    let mut held_back = Box::pin(busy.append(&seventh));
    assert!(futures::poll!(&mut held_back).is_pending());
    scene.server.next().await.flushes(4).tell(marks(1, mark(4), mark(4)));
    soon(held_back).await.unwrap();
    assert_eq!(budget.held_bytes(), 7 * ENTRY_BYTES);

    let mut room = Box::pin(async {
        idle.append_all(&[5, 6, 7].map(entry)).await?;
        idle.append(&entry(8)).await
    });
    assert!(futures::poll!(&mut room).is_pending());
    drop(busy);
    soon(room).await.unwrap();
    assert_eq!(budget.held_bytes(), 4 * ENTRY_BYTES);
}

/// Opens a writer on a tenant with entries 1 and 2 above durable; `settle` answers the flush.
async fn inherit(scene: &mut Scene, settle: impl FnOnce(Asked)) -> Result<LogWriter, Error> {
    let script = async {
        scene.server.next().await.tell(marks(1, mark(2), EMPTY));
        settle(scene.server.next().await.flushes(2));
    };
    tokio::join!(scene.tenant.open_writer(WriterOptions::default()), script).0
}

#[tokio::test]
async fn an_inherited_tail_is_saved_before_the_writer_builds_on_it() {
    let mut scene = Scene::new().await;
    let writer = inherit(&mut scene, |flush| flush.tell(marks(1, mark(2), mark(2)))).await.unwrap();
    assert_eq!(writer.append(&entry(2)).await.unwrap_err().code, ErrorCode::Invalid);
    writer.append(&entry(3)).await.unwrap();
    scene.server.next().await.appends(2, 3);
}

#[tokio::test]
async fn an_inherited_tail_that_is_lost_fails_the_open() {
    let mut scene = Scene::new().await;
    let lost =
        inherit(&mut scene, |flush| flush.conflict(marks(2, EMPTY, EMPTY))).await.unwrap_err();
    assert!(lost.code == ErrorCode::Conflict && lost.message.contains("lost"), "{lost}");
}

#[tokio::test]
async fn a_long_append_comes_on_another_connection_than_a_short_one() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    writer.append(&entry(1)).await.unwrap();
    let short = scene.server.next().await.appends(0, 1);
    let last = (300 << 10) / ENTRY_BYTES as u64;
    writer.append_all(&(2..=last).map(entry).collect::<Vec<_>>()).await.unwrap();
    let known = marks(1, mark(1), EMPTY);
    short.tell(known);
    let long = scene.server.next_work(known).await.appends(1, last);
    assert_ne!(long.connection, short.connection);
}

#[tokio::test]
async fn a_writer_keeps_its_log_through_a_refusal_that_passes() {
    for refusal in [Error::unauthorized("expired"), Error::corrupt("the index is damaged")] {
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        ingest(&writer, &mut scene.server, 2).await.refuse(refusal.clone());
        let refuse = async {
            loop {
                scene.server.next().await.refuse(refusal.clone());
            }
        };
        tokio::select! {
            saved = soon(writer.flush()) => assert_eq!(saved.unwrap_err().code, refusal.code),
            () = refuse => {}
        }
        assert_eq!(writer.progress().held_bytes, 2 * ENTRY_BYTES);

        // The refusal has passed, and the server has restarted meanwhile. Nobody calls the writer.
        let restarted = marks(2, EMPTY, EMPTY);
        let resent = scene.server.next_work(restarted).await.appends(0, 2);
        resent.tell(marks(2, mark(2), mark(2)));
        assert_eq!(soon(writer.flush()).await.map(|saved| saved.lsn), Ok(Lsn(2)));
    }
}

#[tokio::test]
async fn a_writer_keeps_its_log_however_often_an_append_is_garbled_into_nonsense() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    // The server has lost log that it had acknowledged, so the writer's is the only copy.
    let restarted = marks(2, EMPTY, EMPTY);
    ingest(&writer, &mut scene.server, 2).await.tell(restarted);
    scene.server.next_work(restarted).await.appends(0, 2).refuse(Error::invalid("malformed"));
    let garble = async {
        loop {
            let resent = scene.server.next_work(restarted).await.appends(0, 2);
            resent.refuse(Error::invalid("malformed"));
        }
    };
    let flush_in_vain = async {
        for _ in 0..3 {
            assert_eq!(soon(writer.flush()).await.unwrap_err().code, ErrorCode::Invalid);
        }
    };
    tokio::select! { () = flush_in_vain => {} () = garble => {} }
    assert_eq!(writer.progress().held_bytes, 2 * ENTRY_BYTES);

    scene.server.next_work(restarted).await.appends(0, 2).tell(marks(2, mark(2), mark(2)));
    assert_eq!(soon(writer.flush()).await.map(|saved| saved.lsn), Ok(Lsn(2)));
}

#[tokio::test]
async fn a_garbled_answer_does_not_stop_a_writer() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    writer.append(&entry(1)).await.unwrap();
    let garbled = Mark { digest: Digest(mark(1).digest.0 ^ 1), ..mark(1) };
    let [sent, received] = [mark(1), garbled].map(|it| Response::Marks(marks(1, it, EMPTY)));
    let asked = scene.server.next().await.appends(0, 1);
    asked.answer_garbled(sent, received);
    tokio::select! {
        again = scene.server.next() => again.tell(marks(1, mark(1), mark(1))),
        stopped = writer.wait_ingested(Lsn(1)) => panic!("it dropped its log: {stopped:?}"),
    }
    soon(writer.wait_ingested(Lsn(1))).await.unwrap();
}

#[tokio::test]
async fn an_append_that_was_garbled_into_nonsense_is_sent_again_and_an_invalid_one_is_reported() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let (empty, first) = (marks(1, EMPTY, EMPTY), marks(1, mark(1), EMPTY));
    writer.append(&entry(1)).await.unwrap();
    scene.server.next().await.appends(0, 1).refuse(Error::invalid("malformed"));
    tokio::select! {
        again = scene.server.next_work(empty) => again.appends(0, 1).tell(first),
        stopped = writer.wait_ingested(Lsn(1)) => panic!("{stopped:?}"),
    }
    soon(writer.wait_ingested(Lsn(1))).await.unwrap();

    writer.append(&entry(2)).await.unwrap();
    let refuse = async {
        loop {
            scene.server.next_work(first).await.appends(1, 2).refuse(Error::invalid("too far"));
        }
    };
    tokio::select! {
        stopped = soon(writer.wait_ingested(Lsn(2))) => {
            assert_eq!(stopped.unwrap_err().code, ErrorCode::Invalid);
        }
        () = refuse => {}
    }
}

#[tokio::test]
async fn the_time_that_a_later_part_waits_for_the_rate_is_not_taken_from_its_deadline() {
    let (mut scene, deadline) = (Scene::new().await, std::time::Duration::from_secs(3600));
    let tenant = scene.tenant.clone().with_deadline(deadline);
    let writer = open_at(&tenant, &mut scene.server, WriterOptions::default()).await;
    let entry = LargeEntry { part_bytes: 1, ..LargeEntry::new(Lsn(1)) };
    let pages =
        || (0..3).map(|page| Ok((PageNo(page), Change::<Vec<u8>>::Add { offset: 0, value: 1 })));
    let empty = marks(1, EMPTY, EMPTY);
    let serve = async {
        scene.server.next_work(empty).await.tell(empty);
        for refusal in [Error::rate_limited("wait"), Error::overloaded("wait")] {
            scene.server.next_work(empty).await.refuse(refusal.clone());
            let asked = scene.server.next_work(empty).await;
            tokio::time::pause();
            tokio::time::advance(deadline * 2 / 3).await;
            tokio::time::resume();
            asked.refuse(refusal.clone());
            for _ in 0..2 {
                scene.server.next_work(empty).await.refuse(refusal.clone());
            }
        }
    };
    tokio::select! {
        outcome = writer.append_in_parts(entry, pages) => panic!("it gave up: {outcome:?}"),
        () = serve => {}
    }
}
