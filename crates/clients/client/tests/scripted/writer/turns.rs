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
        assert_eq!(saved.err().map(|it| it.code), (!has_it).then_some(ErrorCode::Conflict));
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
    let error = waited.unwrap_err();
    assert!(error.code == ErrorCode::Conflict && error.message.contains("or saved"), "{error}");
}
