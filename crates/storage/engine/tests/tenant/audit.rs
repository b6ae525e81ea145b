//! A job whose output lacks any of its input is refused, and costs no durable page.
//! That no sound job is refused is checked at the end of every test, when its server is dropped.

use tidewell_engine::{Loss, plant};
use tidewell_types::{Change, Entry, ErrorCode, Lsn, PageNo};
use tokio::time::{advance, sleep};

use crate::checked::{Checked, WAIT};
use crate::compaction::depth;
use crate::model::delta;
use crate::server::{SECOND, Server, Setup, settle, simulate};

const PAGES: u64 = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Job {
    Flush,
    WriteThrough,
    InlineMerge,
    Merge,
    ImagesFromLayers,
    ImagesFromMemory,
}

/// Gives the loss to plant, from the position of the last entry in the job's input.
type Planter = fn(Lsn) -> Option<Loss>;

/// Two entries that each change every page.
fn two_entries(checked: &mut Checked, pages: u64) -> Vec<Entry<Vec<u8>>> {
    let tip = checked.tip().0;
    let entry = |lsn| {
        let changes = (0..pages).map(|page| (PageNo(page), delta(&mut checked.random)));
        Entry { lsn: Lsn(lsn), changes: changes.collect() }
    };
    (tip + 1..=tip + 2).map(entry).collect()
}

async fn add_delta(checked: &mut Checked, pages: u64) {
    let entries = two_entries(checked, pages);
    checked.try_append_at(entries, WAIT).await.unwrap();
    checked.flush().await;
}

/// Runs the job once, and tells whether it was committed.
async fn run(job: Job, server: &Server, checked: &mut Checked, planter: Planter) -> bool {
    let before = checked.tip();
    match job {
        Job::Flush | Job::WriteThrough => {
            let mut entries = two_entries(checked, PAGES);
            if job == Job::WriteThrough {
                entries[0].changes.push((PageNo(2), Change::Drop { last_page: PageNo(3) }));
            }
            plant(planter(entries[1].lsn));
            let appended = checked.try_append_at(entries, WAIT).await;
            assert!(appended.is_ok() || job == Job::WriteThrough);
            _ = checked.tenant.flush(None, WAIT).await;
            checked.tenant.progress().durable.lsn > before
        }
        Job::InlineMerge => {
            server.host.pause_compaction(false);
            for _ in 0..31 {
                add_delta(checked, PAGES).await;
            }
            plant(planter(checked.tip()));
            // This starts the merge, and has nothing to lose itself.
            add_delta(checked, 1).await;
            sleep(SECOND).await;
            server.host.pause_compaction(true);
            settle().await;
            server.metric("inline_merges_total") > 0
        }
        Job::ImagesFromLayers => {
            add_delta(checked, PAGES).await;
            plant(planter(checked.tip()));
            let compacted = checked.tenant.compact(WAIT).await;
            assert!(compacted.is_ok() || compacted.unwrap_err().code == ErrorCode::Corrupt);
            depth(checked) == 0
        }
        Job::Merge | Job::ImagesFromMemory => {
            for _ in 0..6 {
                if job == Job::ImagesFromMemory {
                    checked.check_at(checked.tip()).await;
                    checked.fill(PAGES / 2..PAGES).await;
                }
                add_delta(checked, PAGES).await;
                settle().await;
            }
            plant(planter(checked.tip()));
            server.host.pause_compaction(false);
            settle().await;
            assert_eq!(server.metric("images_from_tails_total"), u64::from(job != Job::Merge));
            assert!([6, usize::from(job == Job::Merge)].contains(&depth(checked)));
            depth(checked) < 6
        }
    }
}

/// Whether the audit has refused the job. Either way, another server must find all durable history.
fn is_refused(job: Job, planter: Planter) -> bool {
    simulate(async {
        let mut server = Server::new(Setup { may_refuse_outputs: true, ..Setup::manual() });
        let mut checked = Checked::create(&server, "a").await;
        // Images that are dear to write again make a merge the better plan.
        checked.fill(0..if job == Job::Merge { 600 } else { PAGES }).await;
        checked.compact().await;
        settle().await;
        assert_eq!(server.metric("refused_outputs_total"), 0, "before the job");
        let is_committed = run(job, &server, &mut checked, planter).await;
        plant(None);
        let is_refused = server.metric("refused_outputs_total") > 0;
        if !is_refused {
            assert_eq!(server.metric("audit_reads_total"), 0, "tables should have sufficed");
        }
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
        assert_ne!(is_committed, is_refused, "{job:?}");
        is_refused
    })
}

fn assert_losses_are_refused(job: Job) {
    let planters: [Planter; 5] = [
        |_| Some(Loss::Page(PageNo(7))),
        |last| Some(Loss::Record(PageNo(7), last)),
        |last| Some(Loss::Record(PageNo(30), Lsn(last.0 - 1))),
        |_| Some(Loss::EarlyEnd(PageNo(PAGES - 1))),
        |_| Some(Loss::EarlyEnd(PageNo(1))),
    ];
    for planter in planters {
        assert!(is_refused(job, planter), "{job:?} with {:?}", planter(Lsn(100)));
    }
}

/// `scripts/plant-bugs` looks for this message, once it has put a bug into the job itself.
fn assert_is_committed(job: Job) {
    assert!(!is_refused(job, |_| None), "the audit has refused the job, and nothing is lost");
}

#[test]
fn a_flush_that_loses_a_page_a_record_or_its_end_is_refused() {
    assert_losses_are_refused(Job::Flush);
}

#[test]
fn an_append_that_loses_them_as_it_is_written_through_is_refused() {
    assert_losses_are_refused(Job::WriteThrough);
}

#[test]
fn a_merge_that_loses_them_is_refused() {
    assert_losses_are_refused(Job::Merge);
}

#[test]
fn a_merge_of_inline_layers_that_loses_them_is_refused() {
    assert_losses_are_refused(Job::InlineMerge);
}

#[test]
fn images_from_layers_that_lose_them_are_refused() {
    assert_losses_are_refused(Job::ImagesFromLayers);
}

#[test]
fn images_from_memory_that_lose_them_are_refused() {
    assert_losses_are_refused(Job::ImagesFromMemory);
}

#[test]
fn a_sound_flush_is_committed() {
    assert_is_committed(Job::Flush);
}

#[test]
fn a_sound_write_through_is_committed() {
    assert_is_committed(Job::WriteThrough);
}

#[test]
fn a_sound_merge_is_committed() {
    assert_is_committed(Job::Merge);
}

#[test]
fn a_sound_merge_of_inline_layers_is_committed() {
    assert_is_committed(Job::InlineMerge);
}

#[test]
fn sound_images_from_layers_are_committed() {
    assert_is_committed(Job::ImagesFromLayers);
}

#[test]
fn sound_images_from_memory_are_committed() {
    assert_is_committed(Job::ImagesFromMemory);
}

/// The audit compares 16,384 pages at a time.
#[test]
fn a_loss_is_found_on_both_sides_of_a_ranges_end_and_the_next_attempt_succeeds() {
    simulate(async {
        let server = Server::new(Setup { may_refuse_outputs: true, ..Setup::manual() });
        let mut checked = Checked::create(&server, "a").await;
        add_delta(&mut checked, 16_400).await;
        for page in [16_383, 16_384].map(PageNo) {
            for loss in [Loss::Page(page), Loss::Record(page, checked.tip())] {
                plant(Some(loss));
                let error = checked.tenant.compact(WAIT).await.unwrap_err();
                assert!(error.message.contains(&page.to_string()), "{error}");
            }
        }
        plant(None);
        checked.compact().await;
        assert_eq!((depth(&checked), server.metric("refused_outputs_total")), (0, 4));
        checked.check_at(checked.tip()).await;
    });
}

/// The job has so many pages that it gives way to the reader between the wrong page and its audit.
#[test]
fn a_page_of_refused_images_is_never_read() {
    simulate(async {
        let server = Server::new(Setup { may_refuse_outputs: true, ..Setup::manual() });
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..600).await;
        checked.compact().await;
        add_delta(&mut checked, 600).await;
        checked.check_at(checked.tip()).await;
        plant(Some(Loss::Record(PageNo(7), checked.tip())));
        let keep_reading = async {
            loop {
                checked.try_check(PageNo(7), checked.tip()).await.unwrap();
                // A sleep would end only once the job too is waiting.
                advance(SECOND / 10_000).await;
            }
        };
        tokio::select! {
            compacted = checked.tenant.compact(WAIT) => assert!(compacted.is_err()),
            () = keep_reading => {}
        }
        plant(None);
        assert_eq!(server.metric("refused_outputs_total"), 1);
    });
}
