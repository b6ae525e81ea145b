//! Appends that arrive while their caller has no room for another request that waits.

use tidewell_types::Mark;

use super::*;

impl Scene {
    /// Admits a request, and says whether the server had room for it.
    fn has_room_for(&mut self, operation: Operation) -> bool {
        let namespace = self.tenant.namespace();
        let (tenant, incarnation) = (namespace.tenant.clone(), self.tenant.incarnation());
        let target = Target { tenant, incarnation, generation: self.tenant.generation() };
        let mut frames = BytesMut::new();
        Request::Tenant { target, wait_ms: 60_000, operation }.encode(1, &mut frames);
        let refused = self.requests.server.admission.refused_requests();
        let frame = Frame::split_from(&mut frames).unwrap().unwrap();
        self.requests.admit(&frame, None, Instant::now());
        self.requests.server.admission.refused_requests() == refused
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_that_is_refused_for_want_of_room_is_not_applied() {
    let mut scene = Scene::with_budgets_of(Some(100_000)).await;
    scene.tenant.evict().await;
    let previous @ Mark { lsn, digest } = scene.tenant.progress().ingested;
    let (change, mut log) = (Change::<Vec<u8>>::Drop { last_page: PageNo(5) }, Vec::new());
    Entry { lsn: Lsn(2), changes: vec![(PageNo(0), change)] }.encode(&mut log).unwrap();
    // This begins the upload, so the next copy of the append would begin the commit at once.
    scene.tenant.append(lsn, Some(digest), &log, Duration::ZERO).await.unwrap_err();
    sleep(2 * SECOND).await;

    assert!((0..1000).any(|_| !scene.has_room_for(Operation::Watch { durable_above: Lsn(9) })));
    let (end_digest, entries) = (digest.then(&log), log.into());
    assert!(!scene.has_room_for(Operation::Append {
        previous,
        end_digest,
        part: None,
        flush: tidewell_protocol::wire::Flush::Later,
        entries
    }));
    sleep(2 * SECOND).await;
    assert_eq!(scene.tenant.progress().ingested, previous);
    assert!(scene.has_room_for(Operation::Watch { durable_above: Lsn(0) }), "it need not wait");
    assert!(scene.has_room_for(Operation::Lock { writer: 1, hold_ms: 1000, patience_ms: 0 }));
}
