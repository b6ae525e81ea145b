//! An append that no memtable can take is saved before it is ingested, and changes no other promise.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join_all;
use tidewell_index::testing::{Faults, Logged};
use tidewell_types::{Change, Entry, ErrorCode, Generation, Lsn, PageNo};
use tokio::time::{Instant, sleep, timeout};

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{MINUTE, SECOND, Server, Setup, is_layer_write, simulate};

const LIMIT_BYTES: u64 = 1 << 20;
/// The images of this many pages are more than that.
const PAGES: u64 = 150;

fn server() -> Server {
    Server::new(Setup::manual().with(|config| config.max_undurable_bytes = LIMIT_BYTES))
}

/// A small change to each of the first ten pages, and then images of others.
fn oversize(checked: &mut Checked) -> Vec<Entry<Vec<u8>>> {
    let changes = [checked.deltas(0..10), checked.images(1000..1000 + PAGES)].concat();
    let positions = (checked.tip().0 + 1..).map(Lsn);
    positions.zip(changes).map(|(lsn, changes)| Entry { lsn, changes }).collect()
}

#[test]
fn pages_that_were_read_before_or_meanwhile_show_an_append_that_was_written_through() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..10).await;
        checked.flush().await;
        for _ in 0..3 {
            checked.touch(0..10).await;
            let (before, late) = (checked.tip(), Lsn(checked.tip().0 - 5));
            let (entries, reader) = (oversize(&mut checked), checked.reader());
            // The late reads would keep the memtable from being retired.
            let reads = async {
                loop {
                    reader.check_at(late).await;
                    reader.check_at(before).await;
                    sleep(Duration::from_millis(1)).await;
                }
            };
            let commits = server.bucket.hold(is_commit);
            let release = async {
                sleep(SECOND).await;
                commits.release();
            };
            let append = async { tokio::join!(checked.try_append_at(entries, MINUTE), release) };
            tokio::select! {
                biased;
                () = reads => {}
                (appended, ()) = append => appended.unwrap(),
            }
            assert_eq!(checked.tenant.progress().durable, checked.end());
            checked.check_at(checked.tip()).await;
        }
        checked.check_history().await;
    });
}

fn is_commit(request: &Logged) -> bool {
    request.is_write() && !is_layer_write(request)
}

#[test]
fn in_an_outage_it_is_refused_changes_nothing_and_holds_up_no_other_append() {
    simulate(async {
        let server = server();
        let (mut checked, mut other) =
            (Checked::create(&server, "a").await, Checked::create(&server, "b").await);
        checked.fill(0..10).await;
        for is_followed in [true, false] {
            let (entries, outage) = (oversize(&mut checked), server.bucket.hold(is_layer_write));
            for _ in 0..2 {
                let refused = checked.try_append_at(entries.clone(), 2 * SECOND).await;
                assert_eq!(refusal(refused), ErrorCode::Overloaded);
            }
            other.fill(0..10).await;
            if is_followed {
                checked.touch(0..10).await;
            }
            assert!(server.host.usage().undurable_bytes <= LIMIT_BYTES);
            outage.release();
            sleep(WAIT).await;
            assert_eq!(checked.tenant.progress().ingested, checked.end());
            checked.check_history().await;
        }
        checked.flush().await;
        other.flush().await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn a_copy_goes_on_where_a_refused_one_ended_although_no_wait_is_as_long_as_the_upload() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        let (entries, slow) = (oversize(&mut checked), server.bucket.hold(is_layer_write));
        let refused = checked.try_append_at(entries.clone(), SECOND).await;
        assert_eq!(refusal(refused), ErrorCode::Overloaded);
        slow.release();
        sleep(MINUTE).await;
        let _no_further_upload = server.bucket.hold(is_layer_write);
        checked.try_append_at(entries, SECOND).await.unwrap();
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn once_its_commit_has_begun_its_outcome_is_open_and_no_other_append_passes_it() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..10).await;
        checked.flush().await;
        let (entries, commits) = (oversize(&mut checked), server.bucket.hold(is_commit));
        let first = checked.try_append_at(entries.clone(), SECOND).await;
        assert_eq!(refusal(first), ErrorCode::Unavailable);
        let rival = checked.deltas([0]);
        assert_eq!(refusal(checked.try_append(rival, SECOND).await), ErrorCode::Overloaded);
        assert_eq!(checked.tenant.progress().ingested, checked.end());
        checked.check_at(checked.tip()).await;
        // For all that the server knows, the commit has landed.
        let (end, tenant) = (entries[159].lsn, &checked.tenant);
        assert_eq!(refusal(tenant.wait_for_log(end, SECOND).await), ErrorCode::Unavailable);
        let beyond = tenant.wait_for_log(Lsn(end.0 + 1), SECOND).await;
        assert_eq!(refusal(beyond), ErrorCode::NotYetIngested);

        commits.release();
        let copy = checked.try_append_at(entries.clone(), WAIT).await;
        assert_eq!(refusal(copy), ErrorCode::Conflict);
        let progress = checked.tenant.progress();
        assert_eq!((progress.ingested, progress.durable.lsn), (progress.durable, entries[159].lsn));
        entries.into_iter().for_each(|entry| checked.model.push(entry));
        checked.check_at(progress.durable.lsn).await;
        assert_eq!(server.host.usage().durable_lag, Duration::ZERO);
    });
}

#[test]
fn a_sweep_that_is_asked_for_removes_the_upload_of_an_append_that_nobody_sends_again() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        let (entries, slow) = (oversize(&mut checked), server.bucket.hold(is_layer_write));
        let refused = checked.try_append_at(entries.clone(), SECOND).await;
        assert_eq!(refusal(refused), ErrorCode::Overloaded);
        slow.release();
        sleep(SECOND).await;
        assert!(checked.tenant.sweep().await.unwrap().objects > 0, "the upload is kept");
        checked.try_append_at(entries, MINUTE).await.unwrap();
        checked.check_history().await;
    });
}

#[test]
fn of_two_copies_that_wait_together_one_is_acknowledged() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        let (entries, mut twin) = (oversize(&mut checked), checked.reader());
        let copies = [&mut checked, &mut twin].map(|it| it.try_append_at(entries.clone(), WAIT));
        let codes = join_all(copies).await.into_iter().filter_map(|it| Some(it.err()?.code));
        assert_eq!(Vec::from_iter(codes), [ErrorCode::Conflict]);
    });
}

#[test]
fn an_append_of_most_of_the_limit_gets_in_although_others_never_leave_it_that_much() {
    simulate(async {
        let faults = Faults { latency: Duration::from_millis(100), ..Faults::default() };
        let setup = Setup { faults, ..Setup::manual() };
        let server = Server::new(setup.with(|config| config.max_undurable_bytes = LIMIT_BYTES));
        let mut large = Checked::create(&server, "large").await;
        let write = async |number| {
            let mut small = Checked::create(&server, &format!("t{number}")).await;
            loop {
                small.fill([0]).await;
                sleep(Duration::from_millis(50)).await;
            }
        };
        let append = async {
            sleep(SECOND).await;
            let entries = large.images(0..126);
            large.try_append(entries, 20 * SECOND).await.unwrap();
        };
        tokio::select! {
            _ = join_all((0..40).map(write)) => unreachable!(),
            () = append => assert!(server.host.usage().undurable_bytes <= LIMIT_BYTES),
        }
    });
}

#[test]
fn it_is_written_again_if_the_store_loses_its_parts() {
    simulate(async {
        let mut server = server();
        let mut checked = Checked::create(&server, "a").await;
        let replies = server.bucket.hold_replies(is_layer_write);
        let lose = async {
            replies.caught(1).await;
            server.bucket.lose_uploads();
            replies.release();
        };
        tokio::join!(checked.fill(0..3000), lose);
        server.wipe();
        checked.reattach(&server).await;
        checked.check_at(checked.tip()).await;
    });
}

#[test]
fn a_replaced_owner_writes_nothing_through() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        let (entries, other) = (oversize(&mut checked), server.neighbour());
        let uploads = server.bucket.hold(is_layer_write);
        assert_eq!(
            refusal(checked.try_append_at(entries.clone(), SECOND).await),
            ErrorCode::Overloaded
        );
        let mut successor = checked.successor(&other).await;
        uploads.release();
        // The first copy is waiting for its commit when the owner learns that it was replaced.
        for code in [ErrorCode::Unavailable, ErrorCode::Moved] {
            assert_eq!(refusal(checked.try_append_at(entries.clone(), WAIT).await), code);
        }
        sleep(MINUTE).await;
        assert_eq!(checked.tenant.progress().ingested.lsn, Lsn(0));
        successor.reattach(&server).await;
        assert_eq!(successor.tip(), Lsn(0));
        successor.fill(0..PAGES).await;
        successor.try_check(PageNo(0), successor.tip()).await.unwrap();
    });
}

#[test]
fn a_very_large_append_gets_in_although_another_tenants_log_has_overdrawn_the_memory() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|config| config.log_memory_bytes = 1000));
        let (mut stuck, mut large) =
            (Checked::create(&server, "stuck").await, Checked::create(&server, "large").await);
        let _stuck = server.bucket.hold(|it| it.is_write() && it.key.contains("stuck"));
        stuck.fill(0..10).await;
        let small = large.images([0]);
        assert_eq!(refusal(large.try_append(small, 5 * SECOND).await), ErrorCode::Overloaded);
        let entries = oversize(&mut large);
        large.try_append_at(entries, 5 * SECOND).await.unwrap();
        large.check_at(large.tip()).await;
    });
}

#[test]
fn it_is_answered_within_its_wait_at_every_step_and_gets_in_even_with_none() {
    for wait in [Duration::ZERO, SECOND / 10, 5 * SECOND] {
        simulate(async {
            let server = server();
            let mut checked = Checked::create(&server, "a").await;
            let entries = oversize(&mut checked);
            let (uploads, commits) =
                (server.bucket.hold(is_layer_write), server.bucket.hold(is_commit));
            let mut send = async || {
                sleep(10 * SECOND).await;
                let began = Instant::now();
                let code = refusal(checked.try_append_at(entries.clone(), wait).await);
                assert!(began.elapsed() <= wait, "it was held for {:?}", began.elapsed());
                code
            };
            assert_eq!(send().await, ErrorCode::Overloaded);
            uploads.release();
            assert_eq!(send().await, ErrorCode::Unavailable);
            commits.release();
            assert_eq!(send().await, ErrorCode::Conflict);
            assert_eq!(checked.tenant.progress().durable.lsn, entries[159].lsn);
        });
    }
}

#[test]
fn its_upload_outlasts_a_compaction_before_its_commit_and_a_sweep_during_it() {
    simulate(async {
        let mut server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..10).await;
        let (entries, slow) = (oversize(&mut checked), server.bucket.hold(is_layer_write));
        let refused = checked.try_append_at(entries.clone(), SECOND).await;
        assert_eq!(refusal(refused), ErrorCode::Overloaded);
        slow.release();
        sleep(MINUTE).await;
        checked.compact().await;
        checked.check_history().await;
        let _no_further_upload = server.bucket.hold(is_layer_write);
        let (tenant, commits) = (checked.tenant.clone(), server.bucket.hold(is_commit));
        let sweep = async {
            commits.caught(1).await;
            let release = async {
                sleep(SECOND).await;
                commits.release();
            };
            tokio::join!(tenant.sweep(), release).0.unwrap();
        };
        tokio::join!(checked.try_append_at(entries, WAIT), sweep).0.unwrap();
        checked.check_history().await;
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
    });
}

#[test]
fn a_successor_finds_it_whole_if_the_reply_to_its_commit_never_came() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..10).await;
        checked.flush().await;
        let (entries, _replies) = (oversize(&mut checked), server.bucket.hold_replies(is_commit));
        let refused = checked.try_append_at(entries.clone(), SECOND).await;
        assert_eq!(refusal(refused), ErrorCode::Unavailable);
        checked.check_at(checked.tip()).await;

        let (other, namespace) = (server.neighbour(), checked.tenant.namespace().clone());
        checked.tenant =
            other.host.attach_alone(namespace.tenant, Generation(2), None).await.unwrap();
        let copy = checked.try_append_at(entries.clone(), WAIT).await;
        assert_eq!(refusal(copy), ErrorCode::Conflict);
        let end = entries[159].lsn;
        entries.into_iter().for_each(|entry| checked.model.push(entry));
        checked.check_at(end).await;
    });
}

#[test]
fn its_long_chains_are_cut_soon_afterwards() {
    simulate(async {
        let setup = Setup::roomy().without_cache();
        let server = Server::new(setup.with(|config| config.max_undurable_bytes = 1000));
        let mut checked = Checked::create(&server, "a").await;
        checked.touch([7; 1000]).await;
        sleep(10 * MINUTE).await;
        let calls = server.redo.calls();
        checked.try_check(PageNo(7), checked.tip()).await.unwrap();
        assert!(server.redo.calls() - calls < 300, "the chain is still uncut");
        checked.check_history().await;
    });
}

/// One entry that writes `value` all over forty pages.
fn tiny_records(checked: &Checked, value: u8) -> Vec<Entry<Vec<u8>>> {
    let patch = |at: u64| Change::Patch { offset: (at / 40) as u16, data: vec![value] };
    let changes = (0..20_000).map(|at| (PageNo(at % 40), patch(at))).collect();
    vec![Entry { lsn: Lsn(checked.tip().0 + 1), changes }]
}

#[test]
fn a_writer_that_never_waits_gets_it_in_although_no_memtable_has_room_for_it() {
    simulate(async {
        let server = Server::new(Setup::manual().with(|it| it.log_memory_bytes = 256 << 10));
        let mut checked = Checked::create(&server, "a").await;
        let (entries, mut codes) = (tiny_records(&checked, 1), Vec::new());
        for _ in 0..3 {
            codes.push(refusal(checked.try_append_at(entries.clone(), Duration::ZERO).await));
            sleep(20 * SECOND).await;
        }
        use ErrorCode::{Conflict, Overloaded, Unavailable};
        assert_eq!(codes, [Overloaded, Unavailable, Conflict]);
        assert_eq!(checked.tenant.progress().durable.lsn, entries[0].lsn);
    });
}

/// The store comes and goes, sweeps are asked for, and the writer hangs up or turns to another append.
#[test]
fn an_append_that_was_only_ever_overloaded_is_never_applied_and_any_other_at_most_once() {
    for seed in 0..8 {
        simulate(async {
            let mut random = Rng::with_seed(seed);
            let latency = Duration::from_millis(random.choice([0, 5, 700, 4000]).unwrap());
            let setup = Setup { faults: Faults { latency, ..Faults::default() }, ..Setup::roomy() };
            let mut server = Server::new(setup.with(|it| it.log_memory_bytes = 256 << 10));
            let mut checked = Checked::create(&server, "a").await;
            let (mut entries, mut is_open) = (tiny_records(&checked, 0), false);
            let mut holds = Vec::new();
            for step in 1..=100 {
                let is_last = step == 100;
                match random.u8(..16) {
                    _ if is_last => holds.clear(),
                    0..2 => holds.push(server.bucket.hold(is_layer_write)),
                    2 => holds.push(server.bucket.hold_replies(is_commit)),
                    3..6 => holds.clear(),
                    6 => drop(timeout(SECOND, checked.tenant.sweep()).await),
                    7 if !is_open => entries = tiny_records(&checked, step),
                    _ => sleep(SECOND / 200 * random.choice([0, 1, 400, 2400]).unwrap()).await,
                }
                let wait = SECOND / 200 * random.choice([0, 0, 1, 600]).unwrap();
                let patience = if random.u8(..20) == 0 { wait / 2 } else { WAIT };
                let (wait, patience) = if is_last { (WAIT, WAIT) } else { (wait, patience) };
                let (before, tenant) = (checked.end(), checked.tenant.clone());
                let mut encoded = Vec::new();
                entries[0].encode(&mut encoded).unwrap();
                let append = tenant.append(before.lsn, Some(before.digest), &encoded, wait);
                match timeout(patience, append).await.map(|it| it.map_err(|error| error.code)) {
                    Ok(Err(ErrorCode::Overloaded)) if !is_last => {}
                    Ok(Err(ErrorCode::Unavailable)) | Err(_) if !is_last => is_open = true,
                    Ok(outcome @ (Ok(_) | Err(ErrorCode::Conflict))) => {
                        assert!(outcome.is_ok() || is_open, "seed {seed}: it was applied");
                        checked.note_applied(entries);
                        checked.try_check(PageNo(0), checked.tip()).await.unwrap();
                        (entries, is_open) = (tiny_records(&checked, step), false);
                    }
                    other => panic!("seed {seed}: {other:?}"),
                }
            }
            checked.flush().await;
            server.wipe();
            checked.reattach(&server).await;
            for lsn in 0..=checked.tip().0 {
                checked.try_check(PageNo(lsn % 40), Lsn(lsn)).await.unwrap();
            }
        });
    }
}

#[test]
fn a_large_append_gets_in_beside_one_whose_upload_is_stuck() {
    append_beside_a_stuck_upload(server, SECOND);
    append_beside_a_stuck_upload(contended_server, 70 * SECOND);
}

/// A known issue: an upload is given up only after a minute, since its entry may have many parts.
#[test]
#[should_panic(expected = "it waits for another tenant's upload")]
fn a_stuck_upload_gives_up_the_only_memory_within_fifteen_seconds() {
    append_beside_a_stuck_upload(contended_server, 15 * SECOND);
}

fn append_beside_a_stuck_upload(server: fn() -> Server, wait: Duration) {
    simulate(async {
        let server = server();
        let (mut stuck, mut large) =
            (Checked::create(&server, "stuck").await, Checked::create(&server, "large").await);
        let _stuck = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("stuck"));
        let entries = oversize(&mut stuck);
        assert_eq!(refusal(stuck.try_append_at(entries, SECOND).await), ErrorCode::Overloaded);
        let entries = oversize(&mut large);
        large.try_append_at(entries, wait).await.expect("it waits for another tenant's upload");
    });
}

/// Sends an oversize append again and again, as a writer does.
async fn insist(checked: &mut Checked, wait: Duration) {
    let entries = oversize(checked);
    while let Err(error) = checked.try_append_at(entries.clone(), wait).await {
        assert_eq!(error.code, ErrorCode::Overloaded);
    }
}

/// Writes one append through at a time.
fn contended_server() -> Server {
    Server::new(
        Setup::manual()
            .with(|it| (it.max_undurable_bytes, it.write_through_memory_bytes) = (LIMIT_BYTES, 1)),
    )
}

#[test]
fn a_stuck_upload_whose_writer_insists_is_in_the_way_once_and_gets_in_afterwards() {
    for wait in [SECOND, WAIT] {
        simulate(async {
            let server = contended_server();
            let (mut stuck, mut large) =
                (Checked::create(&server, "stuck").await, Checked::create(&server, "large").await);
            let outage = server.bucket.hold(|it| is_layer_write(it) && it.key.contains("stuck"));
            let meanwhile = async {
                for wait in [MINUTE, SECOND, SECOND, SECOND] {
                    sleep(MINUTE).await;
                    let entries = oversize(&mut large);
                    large.try_append_at(entries, wait).await.unwrap();
                }
                outage.release();
                Instant::now()
            };
            let ((), released) = tokio::join!(insist(&mut stuck, wait), meanwhile);
            assert!(released.elapsed() < MINUTE);
            for checked in [&mut stuck, &mut large] {
                checked.check_history().await;
                checked.tenant.sweep().await.unwrap();
            }
            server.assert_bucket_is_tidy().await;
        });
    }
}

#[test]
fn slow_uploads_do_not_end_each_other_for_ever() {
    simulate(async {
        let server = contended_server();
        let mut tenants =
            [Checked::create(&server, "a").await, Checked::create(&server, "b").await];
        let slow_store = async {
            loop {
                let _held = server.bucket.hold(is_layer_write);
                sleep(47 * SECOND).await;
            }
        };
        let appends = join_all(tenants.iter_mut().map(|checked| insist(checked, SECOND)));
        tokio::select! {
            biased;
            () = slow_store => {}
            outcome = timeout(WAIT, appends) => drop(outcome.unwrap()),
        }
        for checked in &mut tenants {
            checked.check_history().await;
        }
    });
}

#[test]
fn a_search_by_time_does_not_leave_out_an_append_that_the_store_may_have() {
    simulate(async {
        let server = server();
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..10).await;
        checked.flush().await;
        let (entries, tenant) = (oversize(&mut checked), checked.tenant.clone());
        let replies = server.bucket.hold_replies(is_commit);
        let search = async {
            replies.caught(1).await;
            assert_eq!(refusal(tenant.lsn_at(u64::MAX).await), ErrorCode::Unavailable);
            replies.release();
            tenant.lsn_at(u64::MAX).await.unwrap().lsn
        };
        let (appended, found) = tokio::join!(checked.try_append_at(entries, MINUTE), search);
        assert_eq!((appended, found), (Ok(()), checked.tip()));
    });
}
