//! Cuts a server off at every request of each kind of work, and then recovers.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidewell_index::testing::{Hold, Kind, Logged, TestBucket};
use tidewell_types::{ErrorCode, Generation, Lsn, PageNo};
use tokio::time::{sleep, timeout};

use crate::checked::{Checked, WAIT};
use crate::inline_layers::commit_small_changes;
use crate::server::{SECOND, Server, Setup, outlast_old_indexes, simulate};
use crate::upgrade::attach_old_tenant;

/// What becomes of the requests that a server makes from the cut on.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Lost,
    /// They take effect, and the server never hears.
    Unanswered,
    /// They take effect after the next owner has written, compacted and swept.
    Late,
}

struct Cut<'a>(&'a TestBucket, Option<Hold>);

impl Cut<'_> {
    fn after(requests: usize, fate: Fate, bucket: &TestBucket) -> Cut<'_> {
        let seen = AtomicUsize::new(0);
        let is_cut = move |_: &Logged| seen.fetch_add(1, Ordering::SeqCst) >= requests;
        let hold = match fate {
            Fate::Lost => None,
            Fate::Unanswered => Some(bucket.hold_replies(is_cut)),
            Fate::Late => Some(bucket.hold(is_cut)),
        };
        if hold.is_none() {
            bucket.crash_after(requests);
        }
        Cut(bucket, hold)
    }

    /// Runs `work` and what it sets off until the cut. False if all that needs fewer requests.
    async fn interrupts(&self, work: impl Future<Output = ()>) -> bool {
        let reached = async {
            match &self.1 {
                Some(hold) => hold.caught(1).await,
                None => self.0.crashed().await,
            }
        };
        let finished = async {
            work.await;
            outlast_old_indexes().await;
        };
        tokio::select! {
            biased;
            () = reached => true,
            () = finished => false,
        }
    }
}

/// Calls `trial` with 0, 1, 2, ... requests before the cut, until it says that none came.
fn at_every_request(trial: impl AsyncFn(usize, Fate) -> bool) {
    for fate in [Fate::Lost, Fate::Unanswered, Fate::Late] {
        let cuts = (0..).take_while(|&requests| {
            println!("{fate:?} after {requests} requests");
            simulate(trial(requests, fate))
        });
        assert!(cuts.count() > 0, "the work made no request");
    }
}

/// Layers of two pages each, which go up in parts, and a disk that holds only a few. Only flushes with no
/// whole page are inline.
fn setup() -> Setup {
    Setup { part_bytes: 6 << 10, disk_bytes: 40 << 10, ..Setup::manual() }
        .layers_of(12 << 10)
        .with(|config| config.inline_layer_bytes = 4 << 10)
}

/// Images, a few deltas above them, and log that is not durable.
async fn with_history(server: &Server) -> Checked {
    let mut checked = Checked::create(server, "crash").await;
    checked.fill(0..4).await;
    checked.compact().await;
    for page in [0, 3] {
        checked.touch([page, 9]).await;
        checked.flush().await;
    }
    checked.touch([0, 1]).await;
    checked
}

/// `work` must not append, and must make requests of each of `kinds`.
fn survives_a_crash_in(
    kinds: &[Kind],
    prepare: impl AsyncFn(&mut Server, &mut Checked),
    work: impl AsyncFn(&Server, &Checked),
) {
    survives_a_crash_after(with_history, kinds, prepare, work);
}

fn survives_a_crash_after(
    history: impl AsyncFn(&Server) -> Checked,
    kinds: &[Kind],
    prepare: impl AsyncFn(&mut Server, &mut Checked),
    work: impl AsyncFn(&Server, &Checked),
) {
    at_every_request(async |requests, fate| {
        let mut server = Server::new(setup());
        let mut checked = history(&server).await;
        prepare(&mut server, &mut checked).await;
        let bucket = server.bucket.clone();
        bucket.take_log();
        let cut = Cut::after(requests, fate, &bucket);
        if !cut.interrupts(work(&server, &checked)).await {
            let made: Vec<_> = bucket.take_log().iter().map(|request| request.kind).collect();
            assert!(kinds.iter().all(|kind| made.contains(kind)), "it made only {made:?}");
            return false;
        }
        assert_exact_or_refused(&checked).await;

        match requests % 2 {
            0 => server.restart().await,
            _ => server.wipe(),
        }
        checked.reattach(&server).await;
        checked.check_history().await;
        checked.touch(0..4).await;
        checked.compact().await;
        checked.tenant.sweep().await.unwrap();
        drop(cut);
        server.assert_bucket_is_tidy().await;
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
        true
    });
}

async fn assert_exact_or_refused(checked: &Checked) {
    let positions = [checked.tenant.progress().horizon, checked.tip()];
    let reads = (0..4).flat_map(|page| positions.map(|lsn| checked.try_check(PageNo(page), lsn)));
    for refusal in futures::future::join_all(reads).await.into_iter().filter_map(Result::err) {
        assert_eq!(refusal.code, ErrorCode::Unavailable, "{refusal}");
    }
}

#[test]
fn a_crash_at_any_request_of_a_flush_loses_nothing_durable() {
    survives_a_crash_in(
        &[Kind::Put, Kind::PutPart, Kind::CompleteUpload],
        async |_, checked| {
            // A full layer starts to flush at once, and the entry after it is a second flush.
            checked.fill(0..3).await;
            checked.touch(0..3).await;
        },
        async |_, checked| checked.flush().await,
    );
}

#[test]
fn a_crash_at_any_request_of_an_inline_flush_and_the_merge_of_its_run_loses_nothing_durable() {
    survives_a_crash_after(
        async |server| Checked::create(server, "crash").await,
        &[Kind::Get, Kind::Put, Kind::Delete],
        async |server, checked| {
            server.host.pause_compaction(false);
            commit_small_changes(checked, 3).await;
            checked.tenant.evict().await;
            commit_small_changes(checked, 28).await;
            checked.touch(0..3).await;
        },
        async |_, checked| checked.flush().await,
    );
}

#[test]
fn a_crash_at_any_request_of_making_images_changes_no_answer() {
    survives_a_crash_in(
        &[Kind::Get, Kind::PutPart, Kind::Put],
        async |_, checked| {
            checked.flush().await;
            checked.tenant.evict().await;
        },
        async |_, checked| checked.compact().await,
    );
}

#[test]
fn a_crash_at_any_request_of_a_merge_changes_no_answer() {
    survives_a_crash_in(
        &[Kind::Get, Kind::Put, Kind::Delete],
        async |_, checked| {
            for page in 0..4 {
                checked.touch([page]).await;
                checked.flush().await;
            }
            checked.tenant.evict().await;
        },
        async |server, _| server.host.pause_compaction(false),
    );
}

#[test]
fn a_crash_at_any_request_of_rewriting_a_tenant_of_the_first_format_changes_no_answer() {
    survives_a_crash_after(
        attach_old_tenant,
        &[Kind::Get, Kind::Put, Kind::Delete],
        async |_, checked| checked.touch(0..4).await,
        async |_, checked| {
            checked.flush().await;
            checked.tenant.raise_horizon(Lsn(checked.tip().0 - 2), WAIT).await.unwrap();
            checked.compact().await;
        },
    );
}

#[test]
fn a_crash_at_any_request_of_a_horizon_move_and_its_collection_keeps_what_is_retained() {
    survives_a_crash_in(
        &[Kind::Put, Kind::Delete],
        async |_, checked| checked.touch(0..4).await,
        async |_, checked| {
            // Inside the last stratum, so that part of it is expired and part is not.
            checked.tenant.raise_horizon(Lsn(checked.tip().0 - 2), WAIT).await.unwrap();
            checked.compact().await;
        },
    );
}

#[test]
fn a_crash_at_any_request_of_deleting_dropped_layers_leaks_nothing() {
    survives_a_crash_in(
        &[Kind::Delete],
        async |server, checked| {
            // Enough strata for the index to have chunks, which are dropped too.
            for _ in 0..600 {
                if server.bucket.keys().iter().any(|key| key.ends_with(".chunk")) {
                    checked.compact().await;
                    return checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
                }
                checked.touch([9]).await;
                checked.flush().await;
            }
            panic!("the index has no chunks");
        },
        async |_, checked| checked.compact().await,
    );
}

#[test]
fn a_crash_at_any_request_of_a_sweep_removes_nothing_that_is_needed() {
    survives_a_crash_in(
        &[Kind::List, Kind::AbortUpload, Kind::Delete],
        async |server, checked| {
            // One layer is uploaded and never committed, and another is left in parts.
            let commit = server.bucket.hold(Logged::is_index_put);
            checked.fill([0]).await;
            checked.tenant.flush(None, SECOND).await.unwrap_err();
            commit.caught(1).await;
            let parts = server.bucket.hold_replies(|request| request.kind == Kind::PutPart);
            checked.fill(0..3).await;
            parts.caught(1).await;
            server.restart().await;
            checked.reattach(server).await;
        },
        async |_, checked| assert!(checked.tenant.sweep().await.unwrap().objects > 0),
    );
}

#[test]
fn a_crash_at_any_request_of_deleting_a_busy_tenant_leaks_nothing_and_spares_its_successor() {
    at_every_request(async |requests, fate| {
        let mut server = Server::new(setup());
        let mut old = with_history(&server).await;
        old.fill(0..3).await;
        let (name, bucket) = (old.tenant.namespace().tenant.clone(), server.bucket.clone());
        // A purge would wait for the layers that this handle holds.
        drop(old);
        let cut = Cut::after(requests, fate, &bucket);
        if !cut.interrupts(async { _ = server.purge(&name).await }).await {
            return false;
        }
        sleep(SECOND).await;

        server.restart().await;
        let deleted_in = timeout(WAIT, server.purge(&name)).await.unwrap();
        assert_eq!(server.bucket.orphans(), [""; 0]);
        let mut new =
            Checked::create_in(&server, name.as_str(), Generation(deleted_in.0 + 1)).await;
        new.touch(0..4).await;
        new.compact().await;
        drop(cut);
        server.assert_bucket_is_tidy().await;
        server.wipe();
        new.reattach(&server).await;
        new.check_history().await;
        true
    });
}
