//! A writer whose log other writers continue, or flush.

use super::*;

#[tokio::test]
async fn a_flush_succeeds_although_another_writer_has_continued_the_log() {
    // The same owner may have forgotten the mark, but its log cannot have lost it.
    for (generation, is_remembered) in [(1, true), (1, false), (2, true)] {
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        ingest(&writer, &mut scene.server, 1).await;
        let longer = marks(generation, mark(2), mark(2));
        let script = async {
            let flush = scene.server.next().await.flushes(1);
            if is_remembered { flush.tell(longer) } else { flush.conflict(longer) }
        };
        let saved = tokio::join!(soon(writer.flush()), script).0;
        assert_eq!(saved, Ok(Position { lsn: Lsn(1), generation: Generation(generation) }));
        assert_eq!(writer.append(&entry(3)).await.unwrap_err().code, ErrorCode::Conflict);
    }
}

#[tokio::test]
async fn a_new_owners_longer_log_counts_only_if_a_flush_shows_that_it_has_the_writers() {
    for has_it in [true, false] {
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        let longer = marks(2, mark(2), mark(2));
        ingest(&writer, &mut scene.server, 1).await.tell(longer);
        let script = async {
            let flush = scene.server.next_work(longer).await.flushes(1);
            assert_eq!(writer.progress().durable, EMPTY);
            if has_it {
                flush.tell(longer)
            } else {
                flush.conflict(longer)
            }
            std::future::pending().await
        };
        let saved =
            tokio::select! { it = soon(writer.wait_durable(Lsn(1))) => it, it = script => it };
        assert_eq!(saved.err().map(|it| it.code), (!has_it).then_some(ErrorCode::OutcomeUnknown));
    }
}

#[tokio::test]
async fn log_that_another_writer_has_continued_is_still_resent_after_a_crash() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    ingest(&writer, &mut scene.server, 1).await.tell(marks(1, mark(2), EMPTY));
    let script = async {
        scene.server.next().await.flushes(1).hang_up();
        let resent = scene.server.next_work(marks(2, EMPTY, EMPTY)).await.appends(0, 1);
        resent.tell(marks(2, mark(1), mark(1)));
        std::future::pending().await
    };
    tokio::select! { it = soon(writer.wait_durable(Lsn(1))) => it, it = script => it }.unwrap();
}

#[tokio::test]
async fn a_further_append_is_no_conflict_while_the_log_that_another_has_continued_is_unsaved() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    ingest(&writer, &mut scene.server, 1).await.tell(marks(1, mark(2), EMPTY));
    let flush = scene.server.next().await.flushes(1);
    assert_eq!(writer.append(&entry(3)).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
    flush.tell(marks(1, mark(2), mark(2)));
    soon(writer.flush()).await.unwrap();
    assert_eq!(writer.append(&entry(3)).await.unwrap_err().code, ErrorCode::Conflict);
}

#[tokio::test]
async fn a_resend_keeps_the_ends_of_the_last_32_appends_and_takes_one_round_trip() {
    let options = tidewell_client::ClientOptions { log_connections: 1, ..Default::default() };
    let mut scene = Scene::with(options).await;
    let writer = open(&mut scene).await;
    let watch = ingest(&writer, &mut scene.server, 1).await;
    for lsn in 2..=40 {
        writer.append(&entry(lsn)).await.unwrap();
        scene.server.next().await.tell(marks(1, mark(lsn), EMPTY));
        soon(writer.wait_ingested(Lsn(lsn))).await.unwrap();
    }
    let restarted = marks(2, EMPTY, EMPTY);
    watch.tell(restarted);
    scene.server.next_work(restarted).await.appends(0, 9);
    for lsn in 10..=40 {
        scene.server.next_work(restarted).await.appends(lsn - 1, lsn);
    }
}

#[tokio::test]
async fn a_writer_whose_mark_the_new_owner_has_forgotten_is_told_that_its_log_may_be_saved() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let longer = marks(2, mark(40), mark(40));
    ingest(&writer, &mut scene.server, 1).await.tell(longer);
    let script = async {
        scene.server.next_work(longer).await.flushes(1).conflict(longer);
        std::future::pending().await
    };
    let waited = tokio::select! { it = soon(writer.wait_durable(Lsn(1))) => it, it = script => it };
    assert_eq!(waited.unwrap_err().code, ErrorCode::OutcomeUnknown);
}

#[tokio::test]
async fn a_conflict_is_certain_only_if_the_append_was_refused_or_its_place_is_taken() {
    let theirs = |lsn| Mark { lsn: Lsn(lsn), digest: Digest(7) };
    for (is_answer_lost, rival, code) in [
        (false, marks(1, theirs(5), theirs(5)), ErrorCode::Conflict),
        (true, marks(1, theirs(1), theirs(1)), ErrorCode::Conflict),
        // The rival may have built on the entry, or its own may yet be lost and make way for it.
        (true, marks(1, theirs(5), theirs(5)), ErrorCode::OutcomeUnknown),
        (true, marks(1, theirs(1), EMPTY), ErrorCode::OutcomeUnknown),
    ] {
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        writer.append(&entry(1)).await.unwrap();
        let script = async {
            if is_answer_lost {
                scene.server.next().await.appends(0, 1).hang_up();
            }
            loop {
                scene.server.next_work(rival).await.conflict(rival);
            }
        };
        let waited =
            tokio::select! { it = soon(writer.wait_durable(Lsn(1))) => it, it = script => it };
        assert_eq!(waited.unwrap_err().code, code, "{rival:?}");
    }
}

#[tokio::test]
async fn entries_that_a_rival_has_built_on_are_durable_although_a_later_one_is_a_conflict() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let _watch = ingest(&writer, &mut scene.server, 1).await;
    writer.append(&entry(9)).await.unwrap();
    let theirs = Mark { lsn: Lsn(5), digest: Digest(7) };
    scene.server.next().await.conflict(marks(1, theirs, theirs));
    assert_eq!(soon(writer.wait_durable(Lsn(9))).await.unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(writer.wait_durable(Lsn(1)).await.unwrap().lsn, Lsn(1));
}
