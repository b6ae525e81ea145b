//! Long lists of changed pages are charged from when they are made until they are sent.

use tidewell_types::LogStretch;

use super::*;

#[tokio::test(start_paused = true)]
async fn long_lists_of_changed_pages_that_are_not_taken_are_refused_beyond_their_callers_share() {
    const LISTS: u64 = 100;
    const PAGES: u64 = 2000;
    let Scene { tenant, requests, .. } = &mut Scene::with_budgets_of(Some(1 << 20)).await;
    let end = tenant.progress().ingested;
    let stretch = LogStretch { after: end.lsn, after_generation: None, through: None };
    let (incarnation, generation) = (tenant.incarnation(), tenant.generation());
    let target = Target { tenant: "shop".parse().unwrap(), incarnation, generation };
    let request =
        Request::Tenant { target, wait_ms: 60_000, operation: Operation::ChangedPages(stretch) };
    for id in 1..=LISTS {
        let mut encoded = BytesMut::new();
        request.encode(id, &mut encoded);
        requests.admit(&Frame::split_from(&mut encoded).unwrap().unwrap(), None, Instant::now());
    }
    assert_eq!(requests.log_tasks.len() as u64, LISTS);

    let patch = |page: u64| (PageNo(page << 32), Change::Patch { offset: 0, data: vec![1] });
    let (changes, mut log) = ((1..=PAGES).map(patch).collect(), Vec::new());
    Entry { lsn: Lsn(end.lsn.0 + 1), changes }.encode(&mut log).unwrap();
    tenant.append(end.lsn, Some(end.digest), &log, SECOND).await.unwrap();
    sleep(SECOND).await;

    let admission = &requests.server.admission;
    let kept_bytes = (LISTS - admission.refused_requests()) * PAGES * size_of::<PageNo>() as u64;
    assert_eq!(admission.waiting.used().bytes(WaitKind::Socket), kept_bytes);
    // One caller may have half of the budget for sockets, which has 768 KiB.
    assert!((350_000..420_000).contains(&kept_bytes), "{kept_bytes}");
}
