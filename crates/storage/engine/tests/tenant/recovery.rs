//! Nothing keeps a small server behind once a burst is over: not its choice of flushes, nor compaction
//! that waits for the readers whom it would relieve, or that is spread so thin that nothing commits.

use std::time::Duration;

use tidewell_types::{Change, PageNo};
use tokio::time::{advance, sleep};

use crate::checked::Checked;
use crate::compaction::depth;
use crate::long_jobs::{ask_to_compact, cold, delay_requests, pile_up};
use crate::model::Changes;
use crate::server::{HOUR, SECOND, Server, Setup, is_layer_read, settle, simulate};

/// Lets each other task that is ready have the thread once, as a busy thread would.
async fn one_round() {
    advance(Duration::from_millis(1)).await;
}

fn tiny_changes(pages: u64) -> Vec<Changes> {
    vec![(0..pages).map(|page| (PageNo(page), Change::Add { offset: 0, value: 1 })).collect()]
}

/// The more a flush of a slow tenant frees, the sooner it is worth its requests. By size alone, the fast
/// tenant would be flushed whenever it had a thirty-second of the target: over 60 times.
#[test]
fn slow_tenants_do_not_keep_the_memory_for_log_while_a_fast_one_is_flushed_ever_smaller() {
    const TARGET_BYTES: u64 = 2 << 20;
    // These slow memtables take 64 KB and 10 KB.
    for (slow_pages, most_flushes, most_flushes_of_all) in [(7, 20, 520), (1, 32, 400)] {
        simulate(async {
            let setup = Setup::manual().with(|it| it.max_undurable_age = HOUR);
            let server = Server::new(setup.with(|it| it.log_memory_bytes = 2 * TARGET_BYTES));
            let mut slow = Vec::new();
            for number in 0..2 * TARGET_BYTES / 8192 {
                let mut checked = Checked::create(&server, &format!("t{number}")).await;
                checked.fill(0..slow_pages).await;
                slow.push(checked);
            }
            let mut fast = Checked::create(&server, "fast").await;
            for page in 0..500 {
                fast.fill([page]).await;
                sleep(Duration::from_millis(20)).await;
            }
            assert!(depth(&fast) <= most_flushes, "4 MB took {} flushes", depth(&fast));
            let flushes = server.metric("flushes_total");
            assert!(flushes <= most_flushes_of_all, "all tenants took {flushes} flushes");
        });
    }
}

#[test]
fn compaction_does_not_wait_for_a_disk_that_is_busy_with_the_reads_of_its_own_deltas() {
    simulate(async {
        let setup = Setup::manual().without_cache();
        let server = Server::new(setup);
        let mut checked = Checked::create(&server, "a").await;
        pile_up(&mut checked, 1, 100).await;
        checked.compact().await;
        for _ in 0..6 {
            checked.touch(0..100).await;
            checked.flush().await;
        }
        server.host.pause_compaction(false);
        sleep(5 * SECOND).await;
        checked.check_at(checked.tip()).await;
        sleep(2 * SECOND).await;
        assert_eq!(depth(&checked), 1);
    });
}

#[test]
fn a_job_covers_the_flushes_that_arrive_while_it_waits_for_its_first_turn() {
    simulate(async {
        let server = Server::new(cold());
        let mut tenants = Vec::new();
        for name in ["a", "b", "last"] {
            tenants.push(Checked::create(&server, name).await);
            pile_up(tenants.last_mut().unwrap(), if name == "last" { 5 } else { 6 }, 1).await;
        }
        settle().await;
        let reads = server.bucket.hold(is_layer_read);
        server.host.pause_compaction(false);
        for _ in 0..6 {
            sleep(SECOND).await;
            pile_up(&mut tenants[2], 1, 1).await;
        }
        sleep(SECOND).await;
        reads.release();
        settle().await;
        assert_eq!(depth(&tenants[2]), 0);
    });
}

#[test]
fn jobs_that_will_soon_be_done_finish_one_after_another_and_not_all_at_the_end() {
    simulate(async {
        let server = Server::new(cold());
        let mut tenants = Vec::new();
        for number in 0..8 {
            tenants.push(Checked::create(&server, &format!("t{number}")).await);
            pile_up(&mut tenants[number], 1, 100).await;
        }
        delay_requests(&server, 100);
        let asked = Vec::from_iter(tenants.iter().map(ask_to_compact));
        sleep(12 * SECOND).await;
        assert!(asked[..2].iter().all(|job| job.is_finished()));
    });
}

#[test]
fn a_flushed_memtable_whose_pages_are_not_kept_is_freed_in_few_rounds_of_a_busy_thread() {
    simulate(async {
        let server = Server::new(Setup::manual().without_disk().with(|it| it.log_memory_bytes = 1));
        let mut checked = Checked::create(&server, "a").await;
        checked.append(tiny_changes(30_000)).await;
        let mut rounds = 0;
        while server.host.usage().log_memory_bytes > 0 {
            one_round().await;
            rounds += 1;
        }
        assert!(rounds < 100, "it took {rounds} rounds");
    });
}
