//! What a writer keeps, tells and can give up while its log is refused.

use super::*;

/// Runs `calls` while the server refuses every append and flush.
async fn refusing<T>(
    server: &mut Server,
    known: Marks,
    refusal: Error,
    calls: impl Future<Output = T>,
) -> T {
    let refuse = async {
        loop {
            server.next_work(known).await.refuse(refusal.clone());
        }
    };
    tokio::select! { outcome = soon(calls) => outcome, never = refuse => never }
}

#[tokio::test]
async fn an_append_that_returns_the_refusal_of_earlier_log_has_taken_its_entry() {
    for refusal in [
        Error::full("no room"),
        Error::unauthorized("expired"),
        Error::corrupt("damaged"),
        Error::invalid("garbled"),
    ] {
        let mut scene = Scene::new().await;
        let options = WriterOptions { capacity_bytes: ENTRY_BYTES, ..Default::default() };
        let writer = open_at(&scene.tenant, &mut scene.server, options).await;
        let calls = async {
            writer.append(&entry(1)).await.unwrap();
            if refusal.code != ErrorCode::Invalid {
                assert_eq!(writer.append(&entry(2)).await, Err(refusal.clone()));
                assert_eq!(writer.progress().appended, mark(2));
            }
            let before = writer.progress();
            assert_eq!(writer.append(&entry(3)).await.unwrap_err().code, ErrorCode::Overloaded);
            assert_eq!(writer.progress(), before);
        };
        refusing(&mut scene.server, marks(1, EMPTY, EMPTY), refusal.clone(), calls).await;
    }
}

#[tokio::test]
async fn the_trouble_of_a_flush_lasts_until_the_flush_succeeds() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    ingest(&writer, &mut scene.server, 1).await;
    let (known, outage) = (marks(1, mark(1), EMPTY), Error::unavailable("the store is down"));
    let script = async {
        scene.server.next_work(known).await.flushes(1).refuse(outage.clone());
        let again = scene.server.next_work(known).await.flushes(1);
        writer.append(&entry(2)).await.unwrap();
        scene.server.next().await.appends(1, 2).tell(marks(1, mark(2), EMPTY));
        writer.wait_ingested(Lsn(2)).await.unwrap();
        assert_eq!(writer.trouble(), Some(outage));
        again.tell(marks(1, mark(2), mark(2)));
    };
    tokio::join!(soon(writer.flush()), script).0.unwrap();
    assert_eq!(writer.trouble(), None);
}

#[tokio::test]
async fn log_that_a_new_owner_finds_too_much_can_be_withdrawn_unless_a_request_went_unanswered() {
    let answers = [
        Some(Response::Refused { error: Error::moved("gone"), marks: None }),
        Some(Response::Refused { error: Error::unavailable("leaving"), marks: None }),
        None,
    ];
    for answer in answers {
        let (mut scene, is_answered) = (Scene::new().await, answer.is_some());
        let writer = open(&mut scene).await;
        writer.append(&entry(1)).await.unwrap();
        let first = scene.server.next().await;
        answer.map_or_else(|| first.hang_up(), |answer| first.answer(answer));
        let calls = async {
            assert_eq!(writer.flush().await.unwrap_err().code, ErrorCode::Full);
            assert_eq!(writer.withdraw(), is_answered);
        };
        refusing(&mut scene.server, marks(2, EMPTY, EMPTY), Error::full("no room"), calls).await;
    }
}

#[tokio::test]
async fn drops_are_sent_without_the_later_entries_that_a_full_tenant_would_refuse() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let drop = |lsn| Entry {
        lsn: Lsn(lsn),
        changes: vec![(PageNo(0), Change::Drop { last_page: PageNo(9) })],
    };
    writer.append_all(&[drop(1), drop(2), entry(3)]).await.unwrap();
    for lsn in [4, 5] {
        let asked = scene.server.next_work(marks(1, EMPTY, EMPTY)).await;
        let Operation::Append { entries, .. } = &asked.operation else { panic!("no append") };
        assert_eq!(scan_log(EMPTY, entries, |_| Ok(())).unwrap().lsn, Lsn(2));
        writer.append(&entry(lsn)).await.unwrap();
        asked.hang_up();
    }
}
