//! Appends to an attachment that waits for its former owner's lease to run out.

use tidewell_auth::Subject;
use tidewell_protocol::control::{Attach, Purpose, Session};
use tidewell_protocol::wire::Flush;
use tidewell_types::{ErrorCode, Mark};

use super::*;
use crate::wire::before_opening::take_before_opening;

#[tokio::test(start_paused = true)]
async fn an_append_that_overtakes_the_one_before_it_waits_for_that() {
    let scene = Scene::new().await;
    let (server, name) = (&scene.requests.server, scene.tenant.namespace().tenant.clone());
    let (incarnation, generation) = (scene.tenant.incarnation(), Generation(2));
    let mut end = scene.tenant.progress().durable;
    let order = Attach::new(name.clone(), generation, Session(1), Purpose::Serve);
    server.host.attach(order).await.unwrap();

    let [first, second] = [Lsn(2), Lsn(3)].map(|lsn| {
        let (change, mut log) = (Change::<Vec<u8>>::Add { offset: 0, value: 1 }, Vec::new());
        Entry { lsn, changes: vec![(PageNo(0), change)] }.encode(&mut log).unwrap();
        let previous = end;
        end = Mark { lsn, digest: previous.digest.then(&log) };
        Operation::Append {
            previous,
            end_digest: end.digest,
            part: None,
            flush: Flush::Later,
            entries: log.into(),
        }
    });
    let target = Target { tenant: name.clone(), incarnation, generation };
    let take = |append| take_before_opening(server, &target, Subject::Any, Lsn(3), append);
    let refusals = futures::future::join_all([&second, &first].map(take)).await;
    assert!(refusals.into_iter().all(|it| it.unwrap().code == ErrorCode::NotYetIngested));
    assert_eq!(server.host.attached(&name).unwrap().progress().ingested, end);
}
