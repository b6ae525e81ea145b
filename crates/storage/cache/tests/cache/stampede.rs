//! Many readers of one layer share a download that belongs to none of them.

use std::fs;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use futures::future::try_join_all;
use tidewell_cache::Error;
use tidewell_index::testing::{Faults, Logged};
use tokio::time::sleep;

use crate::rig::{LARGE, LATENCY, Rig, SMALL, TINY, faults, settle};

fn is_download(request: &Logged) -> bool {
    request.range.as_ref().is_some_and(|range| range.end - range.start > 1 << 20)
}

/// Drops `work` when it has had to wait `waits` times. True if it finished first.
async fn cancel_after(mut waits: usize, work: impl Future<Output = Result<bool, Error>>) -> bool {
    let mut work = pin!(work);
    poll_fn(|context| match work.as_mut().poll(context) {
        Poll::Ready(outcome) => Poll::Ready(outcome.map(|_| true).unwrap()),
        Poll::Pending if waits == 0 => Poll::Ready(false),
        Poll::Pending => {
            waits -= 1;
            Poll::Pending
        }
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn each_byte_is_fetched_once_in_as_many_requests_however_many_readers_there_are() {
    for (parts, readers) in [(1, 100), (1, 5000), (3, 100), (3, 1000), (3, 5000)] {
        let rig = Rig::with(|config| config.download_parts = parts);
        let layer = rig.remote(1, LARGE);
        rig.stampede(&layer, LARGE, readers).all_served().await;
        settle().await;

        let mut ranges: Vec<_> =
            rig.bucket.take_log().into_iter().flat_map(|it| it.range).collect();
        ranges.sort_by_key(|range| range.start);
        assert_eq!(ranges.len(), parts + 1, "{readers} readers asked for {ranges:?}");
        let follow = |end, range: &std::ops::Range<u64>| (range.start == end).then_some(range.end);
        assert_eq!(ranges.iter().try_fold(0, follow), Some(layer.bytes), "{ranges:?}");
    }
}

/// They look like a scan, and nobody has to wait for the table while the stampede forms.
#[tokio::test(start_paused = true)]
async fn readers_who_arrive_in_page_order_make_no_more_requests_as_they_grow_in_number() {
    let mut counts = Vec::new();
    for readers in [500, 2500, 5000] {
        let rig = Rig::new();
        let layer = rig.remote(1, LARGE);
        rig.cache.table(&layer).await.unwrap();
        let read = |reader| tokio::spawn(rig.read(&layer, reader * LARGE / readers));
        crate::rig::Stampede((0..readers).map(read).collect()).all_served().await;
        settle().await;

        let requests = rig.body_requests(&layer);
        let bytes: u64 = requests.iter().map(|range| range.end - range.start).sum();
        assert!(bytes <= layer.bytes + layer.bytes / 10, "{readers} asked for {requests:?}");
        counts.push(requests.len());
    }
    assert!(counts.iter().all(|&count| count <= counts[0].min(4)), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn readers_of_one_block_share_its_request() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    rig.stampede(&layer, 1, 3).all_served().await;
    assert_eq!(rig.body_requests(&layer).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_cut_part_resumes_where_it_was_cut() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    let first = rig.bucket.hold(is_download);
    let stampede = rig.stampede(&layer, LARGE, 500);
    sleep(2 * LATENCY).await;
    let second = rig.bucket.hold(is_download);
    rig.bucket.set_faults(Faults { cut: 1.0, ..faults() });
    first.release();
    second.caught(1).await;
    rig.bucket.set_faults(faults());
    second.release();
    stampede.all_served().await;

    let [whole, rest] = &rig.body_requests(&layer)[..] else { panic!("not two requests") };
    assert_eq!(*whole, 0..layer.tail().start);
    assert!(rest.start > 0 && rest.end == whole.end, "it went on with {rest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_cancelled_at_any_await_point_harms_no_other_and_leaves_no_unaccounted_file() {
    for (pages, before, after) in [TINY, SMALL, LARGE]
        .into_iter()
        .flat_map(|pages| [(pages, 0, 0), (pages, 0, 3), (pages, 0, 200), (pages, 100, 100)])
    {
        for waits in 0.. {
            let rig = Rig::new();
            let layer = rig.remote(1, pages);
            let earlier = rig.stampede(&layer, pages, before);
            let cancelled = tokio::spawn(cancel_after(waits, rig.read(&layer, 0)));
            let later = rig.stampede(&layer, pages, after);
            let finished = cancelled.await.unwrap();
            earlier.all_served().await;
            later.all_served().await;
            if after > 3 {
                assert!(rig.body_requests(&layer).len() <= 1, "the download was repeated");
            }
            rig.assert_accounted_for(&[&layer]).await;
            if finished {
                assert!(waits > 0);
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_cancelled_while_it_reads_the_disk_does_not_hold_up_eviction() {
    for waits in 0.. {
        let mut rig = Rig::new();
        let layer = rig.local(1, SMALL).await;
        rig.restart().await;
        let finished = cancel_after(waits, rig.read(&layer, 0)).await;
        rig.assert_accounted_for(&[&layer]).await;
        if finished {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_whose_readers_have_all_gone_serves_the_next_ones() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    let hold = rig.bucket.hold(is_download);
    let gone = rig.stampede(&layer, LARGE, 200);
    sleep(2 * LATENCY).await;
    gone.0.iter().for_each(|reader| reader.abort());
    let next = rig.stampede(&layer, LARGE, 5);
    sleep(LATENCY).await;
    hold.release();
    next.all_served().await;
    assert_eq!(rig.body_requests(&layer).len(), 1);
    rig.assert_accounted_for(&[&layer]).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_download_gives_retryable_errors_and_the_retries_share_the_next_one() {
    let rig = Rig::new();
    let layer = rig.remote(1, LARGE);
    let stampede = rig.stampede(&layer, LARGE, 5000);
    // The table gets through, and the body does not.
    let hold = rig.bucket.hold(is_download);
    sleep(2 * LATENCY).await;
    rig.bucket.set_down(true);
    for outcome in stampede.outcomes().await {
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{outcome:?}");
    }
    assert!(rig.body_requests(&layer).iter().all(|range| *range == (0..layer.tail().start)));
    hold.release();
    rig.bucket.set_down(false);

    // Clients come back a few at a time, and would never look like a stampede by themselves.
    let mut random = fastrand::Rng::with_seed(2);
    let mut retries = Vec::new();
    for _ in 0..200 {
        retries.extend((0..5).map(|_| tokio::spawn(rig.read(&layer, random.u64(..LARGE)))));
        sleep(LATENCY / 4).await;
    }
    crate::rig::Stampede(retries).all_served().await;
    assert_eq!(rig.body_requests(&layer).len(), 1);
    rig.assert_accounted_for(&[&layer]).await;
}

#[tokio::test(start_paused = true)]
async fn a_download_and_an_unlink_that_outlive_their_attachment_do_not_harm_the_next() {
    let rig = Rig::new();
    let (arriving, leaving) = (rig.remote(1, LARGE), rig.local(2, TINY).await);
    let hold = rig.bucket.hold(is_download);
    let old_readers = rig.stampede(&arriving, LARGE, 200);
    sleep(2 * LATENCY).await;
    old_readers.0.iter().for_each(|reader| reader.abort());
    drop((rig.cache.evict(&arriving), rig.cache.evict(&leaving)));

    // The next attachment has the same two layers, and flushes a third.
    let unsaved = rig.stage(3, SMALL, true).await;
    let new_readers = [rig.stampede(&arriving, LARGE, 200), rig.stampede(&leaving, TINY, 200)];
    sleep(2 * LATENCY).await;
    hold.release();
    for readers in new_readers {
        readers.all_served().await;
    }
    settle().await;
    let fresh = unsaved.layer().clone();
    for layer in [&arriving, &leaving, &fresh] {
        assert!(!rig.read(layer, 1).await.unwrap());
    }
    assert_eq!(rig.counter("damaged_files"), 0);
    drop(unsaved);
    rig.assert_accounted_for(&[&arriving, &leaving, &fresh]).await;
}

#[tokio::test(start_paused = true)]
async fn a_tenant_that_needs_the_tables_of_many_small_layers_fetches_only_some_of_them_whole() {
    let rig = Rig::new();
    let layers = Vec::from_iter((1..=40).map(|number| rig.remote(number, SMALL)));
    try_join_all(layers.iter().map(|layer| rig.cache.table(layer))).await.unwrap();
    let ranges = rig.bucket.take_log().into_iter().flat_map(|request| request.range);
    let bytes: u64 = ranges.map(|range| range.end - range.start).sum();
    assert!(layers[0].bytes * 40 > 15 << 20);
    assert!((4 << 20..10 << 20).contains(&bytes), "{bytes} bytes at once");
}

#[tokio::test(start_paused = true)]
async fn a_stampede_on_a_part_of_a_layer_shares_one_download_of_that_part() {
    let rig = Rig::new();
    let layer = rig.remote(1, 5 * LARGE);
    rig.cache.table(&layer).await.unwrap();
    rig.stampede(&layer, 2 * LARGE, 5000).all_served().await;
    settle().await;

    // The first reader is alone, and asks for its own range.
    let requests = rig.body_requests(&layer);
    assert!(requests.len() <= 2, "{} requests", requests.len());
    let bytes: u64 = requests.iter().map(|range| range.end - range.start).sum();
    assert!(bytes < layer.bytes / 2, "{requests:?}");
}

#[tokio::test(start_paused = true)]
async fn crowds_do_not_download_a_layer_again_and_again_for_a_disk_that_refuses_it() {
    let rig = Rig::with(|config| config.cache_bytes = 0);
    for directory in rig.directories() {
        fs::remove_dir(&directory).and_then(|()| fs::write(&directory, "in the way")).unwrap();
    }
    let layer = rig.remote(1, LARGE);
    for _ in 0..10 {
        rig.stampede(&layer, LARGE, 100).all_served().await;
        sleep(LATENCY).await;
    }
    assert_eq!(rig.bucket.take_log().iter().filter(|request| is_download(request)).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn crowds_do_not_download_a_layer_again_and_again_for_a_disk_that_spoils_it() {
    for is_cut_short in [false, true] {
        let rig = Rig::with(|config| config.cache_bytes = 0);
        let layer = rig.remote(1, LARGE);
        for _ in 0..10 {
            rig.stampede(&layer, LARGE, 100).all_served().await;
            sleep(LATENCY).await;
            for path in rig.files() {
                let bytes = if is_cut_short { 0 } else { fs::metadata(&path).unwrap().len() };
                fs::File::create(path).unwrap().set_len(bytes).unwrap();
            }
        }
        assert_eq!(rig.bucket.take_log().iter().filter(|request| is_download(request)).count(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn crowds_on_one_extent_that_the_disk_has_no_room_for_do_not_cost_a_stampede_its_download() {
    let rig = Rig::with(|config| config.disk_bytes = 0);
    let layer = rig.remote(1, 5 * LARGE);
    rig.cache.table(&layer).await.unwrap();
    for round in 0..10 {
        let read = |reader: u64| tokio::spawn(rig.read(&layer, reader * 17 % 40 * 25 + round));
        crate::rig::Stampede((0..40).map(read).collect()).all_served().await;
        sleep(LATENCY).await;
    }
    assert_eq!(rig.bucket.take_log().iter().filter(|request| is_download(request)).count(), 1);
    rig.stampede(&layer, 5 * LARGE, 5000).all_served().await;
    let requests = rig.body_requests(&layer).len();
    assert!(requests <= 2, "{requests} requests");
}
