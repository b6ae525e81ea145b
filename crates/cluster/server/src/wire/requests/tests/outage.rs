//! Reads of log that is in memory, beside reads that wait because the store is down or the disk is behind.

use super::*;

const BUDGET_BYTES: u64 = 1_000_000;
/// Its page is only in the store.
const SAVED: (Lsn, PageNo) = (Lsn(1), PageNo(0));
/// Its page is in memory.
const INGESTED: (Lsn, PageNo) = (Lsn(2), PageNo(READS));
/// Its append never comes, like that of a writer that is held.
const NOT_INGESTED: (Lsn, PageNo) = (Lsn(3), PageNo(READS));

impl Scene {
    async fn in_an_outage() -> Scene {
        let scene = Scene::with_budgets_of(Some(BUDGET_BYTES)).await;
        scene.tenant.evict().await;
        scene.bucket.set_down(true);
        scene.ingest().await;
        scene
    }

    async fn ingest(&self) {
        let (image, mut log) = (Change::Image { data: vec![7; PAGE_BYTES] }, Vec::new());
        Entry { lsn: INGESTED.0, changes: vec![(INGESTED.1, image)] }.encode(&mut log).unwrap();
        self.tenant.append(SAVED.0, None, &log, SECOND).await.unwrap();
    }

    /// Admits a read as the first of its turn, and says whether the server had room for it.
    fn offer(&mut self, read: (Lsn, PageNo)) -> bool {
        self.requests.begin_turn();
        self.admit(read)
    }

    /// The same for one that arrives behind a turn's worth of others, and so has to queue.
    fn offer_in_a_burst(&mut self, read: (Lsn, PageNo)) -> bool {
        self.requests.steps.0.store(0, Relaxed);
        self.admit(read)
    }

    fn admit(&mut self, (lsn, page): (Lsn, PageNo)) -> bool {
        let namespace = self.tenant.namespace();
        let (tenant, incarnation) = (namespace.tenant.clone(), self.tenant.incarnation());
        let target = Target { tenant, incarnation, generation: self.tenant.generation() };
        let (operation, mut frames) = (Operation::Read { lsn, pages: vec![page] }, BytesMut::new());
        Request::Tenant { target, wait_ms: 5000, operation }.encode(1, &mut frames);
        let refused = self.refused();
        let frame = Frame::split_from(&mut frames).unwrap().unwrap();
        self.requests.admit(&frame, None, Instant::now());
        self.refused() == refused
    }

    fn refused(&self) -> u64 {
        self.requests.server.admission.refused_requests()
    }

    fn queued_bytes(&self) -> u64 {
        self.requests.server.admission.waiting.used().bytes_of_requests()
    }

    /// Offers `read` until it is refused.
    fn flood(&mut self, read: (Lsn, PageNo)) {
        assert!((0..10_000).any(|_| !self.offer(read)), "the reads did not wait");
    }

    /// Lets `callers` take turns to make an offer, until all of them are refused.
    fn flood_in_turns(&mut self, callers: &mut [Requests], offer: fn(&mut Scene) -> bool) {
        let mut has_admitted = true;
        while std::mem::take(&mut has_admitted) {
            for caller in callers.iter_mut() {
                std::mem::swap(&mut self.requests, caller);
                has_admitted |= offer(self);
                std::mem::swap(&mut self.requests, caller);
            }
        }
    }

    /// Goes on with another connection, and returns the last.
    async fn connect_again(&mut self) -> Requests {
        let server = self.requests.server.clone();
        let permit = ConnectionLimiter::new(1).acquire([127, 0, 0, 1].into()).await;
        let caller = Caller::new(&server.admission, permit);
        std::mem::replace(&mut self.requests, Requests::new(server, caller))
    }

    /// Works until the queue is empty, and counts the pages that were answered.
    fn answer_queue(&mut self) -> usize {
        let (mut context, mut pages) = (Context::from_waker(std::task::Waker::noop()), 0);
        while !self.requests.queue.is_empty() {
            self.requests.outbox = Outbox::default();
            self.requests.begin_turn();
            self.requests.work(&mut context, Instant::now()).unwrap();
            pages += self.requests.outbox.bytes() / PAGE_BYTES;
        }
        pages
    }
}

#[tokio::test(start_paused = true)]
async fn reads_of_ingested_log_are_answered_beside_their_callers_reads_that_wait_for_log() {
    let mut scene = Scene::in_an_outage().await;
    scene.flood(NOT_INGESTED);
    assert!((0..100).all(|_| scene.offer_in_a_burst(INGESTED)), "a read of memory was refused");
    assert_eq!(scene.answer_queue(), 100);
}

#[tokio::test(start_paused = true)]
async fn reads_of_ingested_log_are_answered_when_reads_that_wait_for_log_have_filled_the_budget() {
    let (mut scene, mut others) = (Scene::in_an_outage().await, Vec::new());
    while scene.queued_bytes() < BUDGET_BYTES {
        scene.flood(NOT_INGESTED);
        others.push(scene.connect_again().await);
    }
    assert!((0..100).all(|_| scene.offer_in_a_burst(INGESTED)), "a read of memory was refused");
    assert_eq!(scene.answer_queue(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_waits_for_log_and_floods_the_queue_still_leaves_room_for_others() {
    let mut scene = Scene::in_an_outage().await;
    scene.flood(NOT_INGESTED);
    let waiting_for_log = scene.queued_bytes();
    // This one is refused when it leaves the queue.
    assert!(scene.offer_in_a_burst(NOT_INGESTED));
    assert!((0..10_000).any(|_| !scene.offer_in_a_burst(INGESTED)));
    assert!(scene.queued_bytes() < BUDGET_BYTES / 3 * 2);
    let refused = scene.refused();
    assert!(scene.answer_queue() >= 100);
    assert_eq!((scene.refused(), scene.queued_bytes()), (refused + 1, waiting_for_log));

    // Once those waits have ended, they earn the caller no more than one share of the queue.
    assert!(scene.are_answered_within(6 * SECOND).await);
    assert!((0..10_000).any(|_| !scene.offer_in_a_burst(INGESTED)));
    assert!(scene.queued_bytes() < BUDGET_BYTES / 4 / 100 * 51);
}

#[tokio::test(start_paused = true)]
async fn callers_that_wait_for_log_and_flood_the_queue_leave_room_for_a_modest_callers_waits() {
    for floods in [3, 5, 8, 24] {
        let (mut scene, mut others) = (Scene::in_an_outage().await, Vec::new());
        for _ in 0..floods {
            others.push(scene.connect_again().await);
        }
        scene.flood_in_turns(&mut others, |scene| scene.offer(NOT_INGESTED));
        scene.flood_in_turns(&mut others, |scene| scene.offer_in_a_burst(INGESTED));
        assert!(scene.queued_bytes() < BUDGET_BYTES / 4 * 5);
        let is_admitted = (0..4).all(|_| scene.offer(NOT_INGESTED))
            && (0..4).all(|_| scene.offer_in_a_burst(NOT_INGESTED))
            && (0..4).all(|_| scene.offer_in_a_burst(INGESTED));
        assert!(is_admitted, "{floods} floods shut out a modest caller");
    }
}

#[tokio::test(start_paused = true)]
async fn a_local_read_is_answered_although_its_callers_other_reads_wait_for_the_store() {
    let mut scene = Scene::in_an_outage().await;
    scene.flood(SAVED);
    assert!(scene.offer(INGESTED), "a read of memory was refused");
    assert!(scene.offer_in_a_burst(INGESTED), "a queued read of memory was refused");
}

#[tokio::test(start_paused = true)]
async fn a_miss_may_begin_however_many_reads_wait_for_the_store() {
    for callers in [1, 40] {
        let (mut scene, mut others) = (Scene::in_an_outage().await, Vec::new());
        scene.bucket.set_down(false);
        let _silent = scene.bucket.hold(|request: &Logged| request.range.is_some());
        for _ in 0..callers {
            others.push(scene.connect_again().await);
            let refused = scene.refused();
            while scene.refused() == refused {
                scene.offer(SAVED);
                scene.are_answered_within(Duration::ZERO).await;
            }
        }
        assert!((BUDGET_BYTES / 3..BUDGET_BYTES).contains(&scene.queued_bytes()));
        // The server cannot tell these from reads of the disk until they have begun.
        assert!((0..4).all(|_| scene.offer(SAVED)), "{callers} callers shut out the disk");
    }
}

#[tokio::test(start_paused = true)]
async fn misses_that_the_disk_has_not_served_take_no_room_from_hits() {
    let mut scene = Scene::with_budgets_of(Some(2 * BUDGET_BYTES)).await;
    scene.ingest().await;
    while scene.offer(SAVED) {
        assert!(!scene.are_answered_within(Duration::from_millis(1)).await);
    }
    assert!(!scene.requests.server.status().disk_reads_stalled);
    assert!((0..100).all(|_| scene.offer_in_a_burst(INGESTED)), "a hit was refused");
    assert_eq!(scene.answer_queue(), 100);
}

#[tokio::test(start_paused = true)]
async fn a_local_read_is_answered_although_very_many_callers_wait_for_log() {
    let (mut scene, mut others) = (Scene::in_an_outage().await, Vec::new());
    for _ in 0..1000 {
        scene.offer(NOT_INGESTED);
        others.push(scene.connect_again().await);
    }
    assert!(scene.offer_in_a_burst(INGESTED), "a read of memory was refused");
}

/// Whether a caller that has nothing waiting may have four reads wait for its next append.
fn admits_a_modest_callers_waits(scene: &mut Scene) -> bool {
    (0..4).all(|_| scene.offer(NOT_INGESTED))
}

#[tokio::test(start_paused = true)]
async fn a_modest_callers_reads_may_wait_beside_hundreds_of_floods() {
    let (mut scene, mut others) = (Scene::in_an_outage().await, Vec::new());
    scene.bucket.set_down(false);
    for _ in 0..240 {
        others.push(scene.connect_again().await);
    }
    scene.flood_in_turns(&mut others[..48], |scene| scene.offer(NOT_INGESTED));
    scene.flood_in_turns(&mut others[48..], |scene| scene.offer_in_a_burst(INGESTED));
    assert!(admits_a_modest_callers_waits(&mut scene), "floods shut out a modest caller");
}

#[tokio::test(start_paused = true)]
async fn a_modest_callers_reads_may_wait_beside_floods_that_began_one_after_another() {
    let (mut scene, mut others) = (Scene::in_an_outage().await, Vec::new());
    scene.bucket.set_down(false);
    for _ in 0..14 {
        scene.flood(NOT_INGESTED);
        others.push(scene.connect_again().await);
    }
    assert!(admits_a_modest_callers_waits(&mut scene), "floods shut out a modest caller");
}

/// The cached page is of no use under a chain that cannot be cut, so these reads need the store.
#[tokio::test(start_paused = true)]
async fn reads_of_a_cached_page_that_have_to_wait_keep_to_their_budget() {
    let mut scene = Scene::with_budgets_of(Some(BUDGET_BYTES)).await;
    let (saved, page) = SAVED;
    scene.tenant.evict().await;
    scene.tenant.read(saved, &mut [(page, &mut [0; PAGE_BYTES], false)], SECOND).await.unwrap();
    scene.bucket.set_down(true);
    let mut log = Vec::new();
    for lsn in (2..=1000).map(Lsn) {
        let patch = Change::Patch { offset: 0, data: vec![1] };
        Entry { lsn, changes: vec![(page, patch)] }.encode(&mut log).unwrap();
    }
    scene.tenant.append(saved, None, &log, SECOND).await.unwrap();
    assert!(scene.tenant.has_cached(Lsn(1000), &[page]));
    scene.flood((Lsn(1000), page));
    assert!(scene.queued_bytes() <= BUDGET_BYTES);
}
