//! WAL that is sent again while the new owner waits for its former owner's lease to run out.

use super::*;

impl Asked {
    fn refuse_as_early(&self) {
        self.refuse(Error::not_yet_ingested("it has not opened"));
    }
}

impl Server {
    /// Refuses every watch as an owner does that has not opened, and returns the next append.
    async fn next_early_append(&mut self) -> Asked {
        let append = async {
            loop {
                match self.next().await {
                    asked if asked.is_watch() => asked.refuse_as_early(),
                    asked => return asked,
                }
            }
        };
        soon(append).await
    }
}

#[tokio::test]
async fn a_writer_with_nothing_new_to_send_resends_before_its_new_owner_opens() {
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    let watch = ingest(&writer, &mut scene.server, 3).await;
    let _old = scene.replace_server(2).await;
    watch.hang_up();

    scene.server.next_early_append().await.appends(0, 3).refuse_as_early();
    let opening = scene.server.next_early_append().await.appends(3, 3);
    assert!(opening.wait_ms > 0);
    let opened = marks(2, mark(3), EMPTY);
    opening.tell(opened);
    scene.server.next_work(opened).await.flushes(3);
}

#[tokio::test]
async fn the_next_long_append_is_on_its_way_while_the_new_owner_inserts_one() {
    const EACH: u64 = 10_000;
    let mut scene = Scene::new().await;
    let writer = open(&mut scene).await;
    for end in [EACH, 2 * EACH, 3 * EACH] {
        writer.append_all(&Vec::from_iter((end - EACH + 1..=end).map(entry))).await.unwrap();
        let append = scene.server.next_work(marks(1, mark(end - EACH), EMPTY)).await;
        append.appends(end - EACH, end).tell(marks(1, mark(end), EMPTY));
        soon(writer.wait_ingested(Lsn(end))).await.unwrap();
    }
    drop(scene.replace_server(2).await);

    let first = scene.server.next_early_append().await.appends(0, EACH);
    let _second = scene.server.next_early_append().await.appends(EACH, 2 * EACH);
    first.refuse_as_early();
    scene.server.next_early_append().await.appends(2 * EACH, 3 * EACH);
}
