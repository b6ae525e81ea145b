//! Entries in parts, when their server or the controller fails.

use tidewell_types::PAGE_BYTES;

use super::*;

fn images(count: u64) -> impl Iterator<Item = Result<(PageNo, Change<Vec<u8>>), Error>> {
    (0..count).map(|page| Ok((PageNo(page), Change::Image { data: vec![7; PAGE_BYTES] })))
}

/// The marks of a server that has taken `last_part` of the entry at LSN 1.
fn marks_after(last_part: &Asked, generation: u64) -> Marks {
    let Operation::Append { end_digest: digest, part: Some(_), .. } = last_part.operation else {
        panic!("{:?} is not a part", last_part.operation)
    };
    marks(generation, Mark { lsn: Lsn(1), digest }, Mark { lsn: Lsn(1), digest })
}

#[tokio::test]
async fn a_long_part_follows_its_tenant_although_no_ping_is_overdue() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let script = async {
        let _unanswered = scene.server.next().await;
        let _old = scene.replace_server(2).await;
        let again = scene.server.next().await;
        again.tell(marks_after(&again, 2));
    };
    let append = writer.append_in_parts(LargeEntry::new(Lsn(1)), || images(100));
    assert_eq!(tokio::join!(soon(append), script).0.unwrap().generation, Generation(2));
}

#[tokio::test]
async fn a_lost_answer_to_the_last_part_is_settled_without_a_controller() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    scene.controller.directory.send_modify(|directory| directory.is_down = true);
    let script = async {
        scene.server.next().await.hang_up();
        let again = scene.server.next().await;
        again.conflict(marks_after(&again, 1));
        scene.server.next_work(marks_after(&again, 1)).await
    };
    tokio::select! {
        saved = soon(writer.append_in_parts(LargeEntry::new(Lsn(1)), || images(1))) => assert_eq!(saved.unwrap().lsn, Lsn(1)),
        _ = script => panic!("it was sent a third time"),
    }
}

#[tokio::test]
async fn an_entry_whose_answer_is_lost_is_no_conflict_once_another_writer_has_continued_it() {
    for is_remembered in [true, false] {
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        let longer = marks(1, mark(2), mark(2));
        let script = async {
            let first = scene.server.next().await;
            let through = marks_after(&first, 1).durable;
            first.hang_up();
            scene.server.next().await.conflict(longer);
            loop {
                let flush = scene.server.next_work(longer).await;
                assert_eq!(flush.operation, Operation::Flush { through });
                if is_remembered { flush.tell(longer) } else { flush.conflict(longer) }
            }
        };
        let append = writer.append_in_parts(LargeEntry::new(Lsn(1)), || images(1));
        let saved = tokio::select! { it = soon(append) => it, it = script => it };
        let expected = if is_remembered { Ok(Lsn(1)) } else { Err(ErrorCode::OutcomeUnknown) };
        assert_eq!(saved.map(|it| it.lsn).map_err(|it| it.code), expected);
        assert_eq!(writer.progress().durable.lsn, Lsn(is_remembered.into()));
        assert!(writer.append(&entry(3)).await.unwrap_err().code.is_overtaken());
    }
}

#[tokio::test]
async fn another_entry_at_the_last_ones_lsn_is_invalid_and_does_not_stop_the_writer() {
    let mut scene = Scene::new().await;
    let (writer, at_1) = (open(&mut scene).await, LargeEntry::new(Lsn(1)));
    let script = async {
        let first = scene.server.next().await;
        let saved = marks_after(&first, 1);
        first.tell(saved);
        loop {
            scene.server.next_work(saved).await.conflict(saved);
        }
    };
    let calls = async {
        writer.append_in_parts(at_1, || images(1)).await.unwrap();
        let other = writer.append_in_parts(at_1, || images(2)).await;
        assert_eq!((other.unwrap_err().code, writer.trouble()), (ErrorCode::Invalid, None));
    };
    tokio::select! { () = soon(calls) => {} () = script => {} }
}

#[tokio::test]
async fn a_refusal_is_not_final_if_an_earlier_copy_of_the_last_part_went_unanswered() {
    let refusals = [Error::unauthorized("expired"), Error::full("at its limit")];
    for (refusal, is_lost) in refusals.into_iter().flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let code = if is_lost { ErrorCode::Unavailable } else { refusal.code };
        let mut scene = Scene::new().await;
        let writer = open(&mut scene).await;
        let script = async {
            if is_lost {
                scene.server.next().await.hang_up();
            }
            scene.server.next().await.refuse(refusal);
        };
        let append = writer.append_in_parts(LargeEntry::new(Lsn(1)), || images(1));
        assert_eq!(tokio::join!(soon(append), script).0.unwrap_err().code, code);
    }
}

#[tokio::test]
async fn an_append_that_waits_behind_an_entry_in_parts_does_not_overtake_it_when_it_fails() {
    let mut scene = Scene::new().await;
    let (writer, later) = (open(&mut scene).await, entry(2));
    let large = || writer.append_in_parts(LargeEntry::new(Lsn(1)), || images(1));
    let refuse = async { scene.server.next().await.refuse(Error::unauthorized("expired")) };
    let (first, second, ()) = tokio::join!(biased; soon(large()), writer.append(&later), refuse);
    assert_eq!(first.unwrap_err().code, ErrorCode::Unauthorized);
    assert_eq!(second.unwrap_err().code, ErrorCode::Invalid);

    let accept = async {
        let part = scene.server.next().await;
        part.tell(marks_after(&part, 1));
    };
    let (first, second, ()) = tokio::join!(biased; soon(large()), writer.append(&later), accept);
    assert_eq!((first.unwrap().lsn, second), (Lsn(1), Ok(())));
}
