//! What is reported durable is in the store, and nothing else outlives its attachment.

use std::time::Duration;

use tidewell_engine::AttachFailure;
use tidewell_index::testing::{Kind, Logged, TestBucket};
use tidewell_types::{
    Digest, Entry, ErrorCode, Generation, Incarnation, Lsn, Mark, PageNo, TenantSettings,
};
use tokio::time::sleep;

use crate::checked::{Checked, WAIT, refusal};
use crate::server::{
    HOUR, MINUTE, SECOND, Server, Setup, is_layer_write, outlast_old_indexes, settle, simulate,
};

#[test]
fn the_durable_position_never_passes_a_flush_that_is_stuck() {
    simulate(async {
        let server = Server::new(Setup::manual().without_inline_layers());
        let mut checked = Checked::create(&server, "a").await;
        let _stuck = server.hold_next_upload();
        for _ in 0..3 {
            checked.touch(0..4).await;
            assert_eq!(refusal(checked.tenant.flush(None, MINUTE).await), ErrorCode::Unavailable);
        }
        assert_eq!(server.bucket.orphans().len(), 2, "the later flushes are uploaded");
        assert_eq!(checked.tenant.progress().durable, Mark::default());
        checked.check_history().await;

        let next = server.neighbour();
        let moved = checked.successor(&next).await;
        assert_eq!(moved.tip(), Lsn(0));
        moved.check_history().await;
    });
}

#[test]
fn a_flush_that_is_begun_behind_many_unfinished_ones_follows_them_without_a_timer() {
    simulate(async {
        let server = Server::new(Setup::manual().without_inline_layers());
        let mut checked = Checked::create(&server, "a").await;
        let uploads = server.bucket.hold(is_layer_write);
        for _ in 0..12 {
            checked.touch(0..4).await;
            checked.tenant.begin_flush(checked.tip());
        }
        drop(uploads);
        sleep(SECOND).await;
        assert_eq!(checked.tenant.progress().durable, checked.end());
    });
}

#[test]
fn nothing_is_reported_durable_before_its_commit_is_confirmed() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch(0..4).await;
        let commits = server.bucket.hold(Logged::is_index_put);
        assert_eq!(refusal(checked.tenant.flush(None, MINUTE).await), ErrorCode::Unavailable);
        assert_eq!(checked.tenant.watch(Lsn(0), MINUTE).await.unwrap().durable.lsn, Lsn(0));
        commits.release();
        assert_eq!(checked.tenant.watch(Lsn(0), WAIT).await.unwrap().durable, checked.end());
    });
}

#[test]
fn damage_to_the_disk_before_an_upload_stops_neither_reads_nor_durability_and_is_never_saved() {
    simulate(async {
        // The upload waits in its first extent, while the others reach the disk.
        let setup =
            Setup { disk_bytes: 64 << 20, buffer_bytes: 0, part_bytes: 1 << 20, ..Setup::manual() };
        let mut server = Server::new(setup.without_cache());
        let mut checked = Checked::create(&server, "a").await;
        let uploads = server.bucket.hold(is_layer_write);
        checked.fill(0..2500).await;
        assert_eq!(refusal(checked.tenant.flush(None, MINUTE).await), ErrorCode::Unavailable);
        checked.tenant.finish_disk_writes().await;
        assert!(server.local_files().len() >= 3);
        for file in server.local_files() {
            let bytes = std::fs::read(&file).unwrap();
            std::fs::write(file, Vec::from_iter(bytes.iter().map(|byte| byte ^ 1))).unwrap();
        }
        let tip = checked.tip();
        checked.check_at(tip).await;
        uploads.release();

        checked.flush().await;
        assert!(server.host.unreported_ends(usize::MAX).is_empty());
        checked.check_at(tip).await;
        server.wipe();
        checked.reattach(&server).await;
        checked.check_at(tip).await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn an_append_or_a_flush_that_names_another_history_changes_nothing() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        checked.touch(0..4).await;
        let (end, tenant) = (checked.end(), checked.tenant.clone());
        let (other, mut entry) = (Digest(end.digest.0 ^ 1), Vec::new());
        let changes = checked.deltas([0]).remove(0);
        Entry { lsn: Lsn(end.lsn.0 + 9), changes }.encode(&mut entry).unwrap();

        let append = async |after, digest, entries: &[u8]| {
            refusal(tenant.append(Lsn(after), digest, entries, WAIT).await)
        };
        assert_eq!(append(end.lsn.0, Some(other), &entry).await, ErrorCode::Conflict);
        assert_eq!(append(end.lsn.0 - 1, None, &entry).await, ErrorCode::Conflict);
        assert_eq!(append(end.lsn.0 + 1, None, &entry).await, ErrorCode::Conflict);
        let good_then_bad = [&entry[..], &entry[..]].concat();
        assert_eq!(append(end.lsn.0, None, &good_then_bad).await, ErrorCode::Invalid);
        let foreign = Some(Mark { digest: other, ..end });
        assert_eq!(refusal(tenant.flush(foreign, WAIT).await), ErrorCode::Conflict);

        checked.touch([1; 10]).await;
        checked.check_history().await;
    });
}

#[test]
fn nothing_that_a_replaced_owner_writes_is_seen_or_reported() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let mut old = Checked::create(&server, "a").await;
        old.touch(0..4).await;
        old.flush().await;
        let mut next = server.neighbour();
        let mut new = old.successor(&next).await;

        old.touch(0..4).await;
        assert_eq!(refusal(old.tenant.flush(None, WAIT).await), ErrorCode::Moved);
        assert_eq!(old.tenant.progress().durable, new.end());
        assert_eq!(refusal(old.try_check(PageNo(0), old.tip()).await), ErrorCode::Moved);
        settle().await;
        assert_eq!(server.host.unreported_ends(usize::MAX)[0].generation, Generation(1));

        new.touch(0..4).await;
        new.flush().await;
        next.wipe();
        new.reattach(&next).await;
        new.check_history().await;
        next.assert_bucket_is_tidy().await;
    });
}

#[test]
fn a_replaced_owner_finds_out_from_a_request_or_a_missing_layer() {
    simulate(async {
        let server = Server::new(Setup::manual());
        let next = server.neighbour();
        let replaced = async |name| {
            let mut old = Checked::create(&server, name).await;
            old.touch([0]).await;
            old.flush().await;
            (old.successor(&next).await, old)
        };

        let (new, old) = replaced("asked").await;
        let (name, generation) = (&new.tenant.namespace().tenant, new.tenant.generation());
        let found = server.host.find(name, None, Some(generation), WAIT).await;
        assert_eq!(refusal(found), ErrorCode::Moved);
        settle().await;
        assert_eq!(refusal(old.try_check(PageNo(0), old.tip()).await), ErrorCode::Moved);

        let (new, old) = replaced("collected").await;
        new.tenant.raise_horizon(new.tip(), WAIT).await.unwrap();
        new.compact().await;
        old.tenant.evict().await;
        outlast_old_indexes().await;
        assert_eq!(refusal(old.try_check(PageNo(0), old.tip()).await), ErrorCode::Moved);
    });
}

#[test]
fn a_tenant_is_not_served_before_its_index_is_stored_nor_after_a_deletion_overtakes_that() {
    simulate(async {
        let server = Server::new(Setup::roomy());
        let (name, create) = ("a".parse().unwrap(), Some(TenantSettings::default()));
        let creation = server.bucket.hold(Logged::is_index_put);
        let attach = server.host.attach_alone("a".parse().unwrap(), Generation(1), create);
        let found = server.host.find(&name, None, None, MINUTE).await;
        assert_eq!(refusal(found), ErrorCode::Unavailable);

        // Only an owner deletes, so another server finishes the creation first.
        let neighbour = server.neighbour();
        Checked::create_in(&neighbour, "a", Generation(2)).await;
        neighbour.purge(&name).await;
        creation.release();
        assert!(matches!(attach.await, Err(AttachFailure::Superseded(Generation(3)))));
        Checked::create_in(&server, "a", Generation(4)).await;
        for earlier in [1, 2].map(Incarnation) {
            let found = server.host.find(&name, Some(earlier), None, MINUTE).await;
            assert_eq!(refusal(found), ErrorCode::NoSuchTenant);
        }
    });
}

#[test]
fn deletes_that_are_held_across_a_restart_and_more_compactions_harm_nothing() {
    simulate(async {
        let mut server = Server::new(Setup::manual().layers_of(12 << 10));
        let mut checked = Checked::create(&server, "a").await;
        let mut held = Vec::new();
        // Each run does the same work, so names that were only counted would come again.
        for _ in 0..3 {
            let deletes = server.bucket.hold(|request| request.kind == Kind::Delete);
            checked.fill(0..6).await;
            checked.tenant.raise_horizon(checked.tip(), WAIT).await.unwrap();
            checked.compact().await;
            deletes.caught(1).await;
            held.push(deletes);
            server.wipe();
            checked.reattach(&server).await;
        }
        drop(held);
        checked.check_history().await;
        server.assert_bucket_is_tidy().await;
    });
}

#[test]
fn evicted_layers_are_fetched_under_the_generations_that_wrote_them() {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        for _ in 0..3 {
            checked.touch(0..4).await;
            checked.flush().await;
            server.restart().await;
            checked.reattach(&server).await;
        }
        checked.tenant.evict().await;
        assert!(server.local_files().is_empty());
        checked.check_history().await;
    });
}

#[test]
fn a_local_layer_of_log_that_was_lost_and_written_differently_is_not_trusted() {
    simulate(async {
        let mut server = Server::new(Setup::manual());
        let mut checked = Checked::create(&server, "a").await;
        let at_ten = |checked: &mut Checked| {
            vec![Entry { lsn: Lsn(10), changes: checked.images([0]).remove(0) }]
        };
        let commits = server.bucket.hold(Logged::is_index_put);
        let entries = at_ten(&mut checked);
        checked.try_append_at(entries, WAIT).await.unwrap();
        assert_eq!(refusal(checked.tenant.flush(None, SECOND).await), ErrorCode::Unavailable);
        checked.check_history().await;
        assert_eq!(server.local_files().len(), 1);

        server.restart().await;
        checked.reattach(&server).await;
        commits.release();
        let early = checked.tenant.read(Lsn(10), &mut [], Duration::ZERO).await;
        assert_eq!(refusal(early), ErrorCode::NotYetIngested);
        settle().await;
        assert!(server.local_files().is_empty());
        let entries = at_ten(&mut checked);
        checked.try_append_at(entries, WAIT).await.unwrap();
        checked.flush().await;
        checked.check_history().await;
    });
}

#[test]
fn a_disk_from_another_bucket_with_the_same_names_and_sizes_is_not_trusted() {
    simulate(async {
        let write = async |server: &Server, seed| {
            let mut checked = Checked::create(server, "a").await;
            checked.random.seed(seed);
            let changes = checked.images([0]).remove(0);
            checked.try_append_at(vec![Entry { lsn: Lsn(1), changes }], WAIT).await.unwrap();
            checked.flush().await;
            checked
        };
        let mut stale = Server::new(Setup::manual());
        write(&stale, 1).await;
        let (mut other, bucket) = (Server::new(Setup::manual()), TestBucket::new(2));
        other.restart_on(&bucket).await;
        let mut checked = write(&other, 2).await;
        assert_eq!(stale.bucket.keys(), bucket.keys());

        stale.restart_on(&bucket).await;
        checked.reattach(&stale).await;
        checked.check_history().await;
    });
}

#[test]
fn a_sweep_spares_the_outputs_of_a_flush_and_a_compaction_that_wait_to_commit() {
    simulate(async {
        let mut server = Server::new(Setup::manual().layers_of(12 << 10));
        let mut checked = Checked::create(&server, "a").await;
        checked.fill(0..6).await;
        checked.flush().await;
        let commits = server.bucket.hold(Logged::is_index_put);
        let tenant = checked.tenant.clone();
        let compaction = tokio::spawn(async move { tenant.compact(WAIT).await });
        commits.caught(1).await;
        checked.fill(0..6).await;
        sleep(HOUR).await;
        assert!(!server.bucket.orphans().is_empty());
        assert_eq!(checked.tenant.sweep().await.unwrap().objects, 0);

        commits.release();
        compaction.await.unwrap().unwrap();
        checked.flush().await;
        server.wipe();
        checked.reattach(&server).await;
        checked.check_history().await;
        server.assert_bucket_is_tidy().await;
    });
}
