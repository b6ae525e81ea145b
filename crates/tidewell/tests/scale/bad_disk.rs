//! A real server whose disk hangs, or is of no use at its start.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, RenameFlags, mkfifoat, renameat_with};
use serde_json::json;
use tempfile::TempDir;
use tidewell_client::{Tenant, WriterOptions};
use tidewell_protocol::wire::Response;
use tidewell_types::{Change, Entry, Lsn, PageNo};

use crate::rig::{PATIENCE, Pattern, Rig, SERVER, eventually, for_all, read_request};
use crate::wire::Wire;

/// To open a pipe that has no writer blocks a thread, as a call to a disk that hangs does.
#[tokio::test]
async fn threads_that_wait_for_a_hung_disk_hold_up_no_read_append_or_stop() {
    let rig = Rig::launch().await;
    // Their tables are too large for a read thread, and there are more than the background has threads.
    let with_a_large_table = async |number| {
        let (tenant, mut random) =
            (rig.create(&format!("t{number}"), None).await, fastrand::Rng::with_seed(1));
        let pages = [0].into_iter().chain((0..20_000).map(|_| random.u64(1..1 << 30)));
        let changes = pages.map(|page| (PageNo(page), Change::Patch { offset: 0, data: vec![7] }));
        let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
        writer.append(&Entry { lsn: Lsn(1), changes: changes.collect() }).await.unwrap();
        writer.flush().await.unwrap();
        tenant
    };
    let tenants = for_all(0..30, with_a_large_table).await;
    rig.finish_writes().await;
    rig.cluster.kill(SERVER).await;
    for file in rig.files() {
        fs::remove_file(&file).unwrap();
        mkfifoat(CWD, &file, Mode::RUSR | Mode::WUSR).unwrap();
    }
    rig.start().await;

    let routes = for_all(&tenants, async |tenant| {
        tenant.flush().await.unwrap();
        tenant.route().await.unwrap()
    });
    let (routes, mut wire) = (routes.await, Wire::open(&rig).await);
    wire.send((1..).zip(routes.iter().map(|route| read_request(route, 1, [0])))).await;
    for _ in &routes {
        let (_, Response::Pages(pages)) = wire.next().await else { panic!("a read was refused") };
        assert!(pages.iter().all(|page| page.0[..2] == [7, 0]));
    }
    assert!(rig.metric("disk_stalled").await > 0);
    let is_reported = async || rig.client.servers().await.unwrap()[0].status.disk_stalled;
    eventually("the controller heard of the stall", is_reported).await;

    // A body this large is parsed on a blocking thread.
    let calm = rig.create("calm", None).await;
    let patch =
        |page| json!({"page": page, "kind": "patch", "offset": 0, "data": "A".repeat(8000)});
    let body = json!({"prev_lsn": 0, "entries": [{"lsn": 1, "changes": Vec::from_iter((0..100).map(patch))}]});
    let url = format!("{}/v1/tenants/calm/log?wait_ms=60000", rig.cluster.url_of(SERVER));
    let http = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
    http.post(url).json(&body).send().await.unwrap().error_for_status().unwrap();
    assert_eq!(calm.flush().await.unwrap().durable_lsn, Lsn(1));

    rig.cluster.stop(SERVER).await;
    assert_eq!(rig.cluster.ended(SERVER).await, "exit status 0");
}

#[tokio::test]
async fn a_server_starts_and_serves_although_its_directories_cannot_be_made_or_locked() {
    let rig = Rig::launch().await;
    let tenant = rig.create("shop", None).await;
    let (directory, mut pages) = (rig.cluster.dir_of(SERVER), 0);
    let damages: [&dyn Fn() -> std::io::Result<()>; 3] = [
        &|| {
            fs::remove_dir_all(directory.join("layers/03"))
                .and(fs::write(directory.join("layers/03"), ""))
        },
        &|| {
            fs::remove_dir_all(directory.join("layers"))
                .and(fs::write(directory.join("layers"), ""))
        },
        &|| fs::remove_file(directory.join("lock")).and(fs::create_dir(directory.join("lock"))),
    ];
    for damage in damages {
        rig.cluster.kill(SERVER).await;
        damage().unwrap();
        rig.start().await;
        Pattern::DENSE.save(&tenant, pages..pages + 10).await;
        pages += 10;
        Pattern::DENSE.check(&tenant, 0..pages).await;
    }
    let is_alarming = async || rig.metric("failed_disk_writes_total").await > 0;
    eventually("a write failed", is_alarming).await;
}

#[tokio::test]
async fn a_server_that_started_without_its_disk_uses_it_once_it_is_mended() {
    let rig = Rig::launch().await;
    let (tenant, lock) = (rig.create("shop", None).await, rig.cluster.dir_of(SERVER).join("lock"));
    rig.cluster.kill(SERVER).await;
    fs::remove_file(&lock).and(fs::create_dir(&lock)).unwrap();
    rig.start().await;
    fs::remove_dir(&lock).unwrap();
    Pattern::DENSE.save(&tenant, 0..100).await;
    let was_tried =
        async || !rig.files().is_empty() || rig.metric("failed_disk_writes_total").await > 0;
    eventually("a write was tried", was_tried).await;
    assert!(!rig.files().is_empty(), "the disk is still unused");
}

#[tokio::test]
async fn a_mended_directory_is_left_to_its_holder_and_then_locked_emptied_and_given_a_note() {
    let rig = Rig::launch().await;
    let (tenant, directory) = (rig.create("shop", None).await, rig.cluster.dir_of(SERVER));
    let (lock, note) = (directory.join("lock"), directory.join("note"));
    Pattern::DENSE.save(&tenant, 0..10).await;
    eventually("the layer was written", async || !rig.files().is_empty()).await;
    eventually("a note was left", async || note.exists()).await;
    rig.finish_writes().await;
    rig.cluster.kill(SERVER).await;
    let (old_files, old_note) = (rig.files(), fs::read(&note).unwrap());
    fs::remove_file(&lock).and(fs::create_dir(&lock)).unwrap();
    rig.start().await;

    let holder = fs::File::create(directory.join("held")).unwrap();
    holder.lock().unwrap();
    // The exchange leaves no moment at which the server could take the lock.
    renameat_with(CWD, directory.join("held"), CWD, &lock, RenameFlags::EXCHANGE).unwrap();
    Pattern::DENSE.save(&tenant, 10..20).await;
    let has_failed = async || rig.metric("failed_disk_writes_total").await > 0;
    eventually("a write failed", has_failed).await;
    assert_eq!((rig.files(), fs::read(&note).unwrap()), (old_files.clone(), old_note.clone()));

    holder.unlock().unwrap();
    let has_a_new_file = async || {
        save_one_more(&tenant).await;
        rig.files().iter().any(|file| !old_files.contains(file))
    };
    eventually("the disk was used", has_a_new_file).await;
    assert!(holder.try_lock().is_err() && old_files.iter().all(|file| !file.exists()));
    eventually("the note was renewed", async || fs::read(&note).unwrap() != old_note).await;
    Pattern::DENSE.check(&tenant, 0..20).await;
}

#[tokio::test]
async fn a_server_that_could_not_list_its_directory_uses_it_once_it_is_mended() {
    let rig = Rig::launch().await;
    let tenant = rig.create("shop", None).await;
    let looped = rig.cluster.dir_of(SERVER).join("layers/03");
    rig.cluster.kill(SERVER).await;
    fs::remove_dir(&looped).and(std::os::unix::fs::symlink("03", &looped)).unwrap();
    rig.start().await;
    Pattern::DENSE.save(&tenant, 0..10).await;
    let has_failed = async || rig.metric("failed_disk_writes_total").await > 0;
    eventually("a write failed", has_failed).await;

    fs::remove_file(&looped).unwrap();
    let has_a_file = async || {
        save_one_more(&tenant).await;
        !rig.files().is_empty()
    };
    eventually("the disk was used", has_a_file).await;
    Pattern::DENSE.check(&tenant, 0..10).await;
}

/// Flushes a change to a page that no pattern has.
async fn save_one_more(tenant: &Tenant) {
    let lsn = Lsn(tenant.flush().await.unwrap().durable_lsn.0 + 1);
    let changes = vec![(PageNo(1 << 40), Change::Patch { offset: 0, data: vec![7] })];
    let writer = tenant.open_writer(WriterOptions::default()).await.unwrap();
    writer.append(&Entry { lsn, changes }).await.unwrap();
    writer.flush().await.unwrap();
}

#[tokio::test]
async fn a_deleted_tenants_files_leave_the_disk() {
    let rig = Rig::launch().await;
    let tenant = rig.create("shop", None).await;
    Pattern::DENSE.save(&tenant, 0..100).await;
    eventually("the layer was written", async || !rig.files().is_empty()).await;
    rig.client.delete_tenant(tenant.name()).await.unwrap();
    eventually("the files were removed", async || rig.files().is_empty()).await;
}

/// To mount a disk takes privileges, so a link to another file system stands in for the mount.
#[tokio::test]
async fn a_server_keeps_out_of_the_directory_beneath_a_disk_that_has_been_unmounted() {
    for starts_without_it in [false, true] {
        let rig = Rig::launch().await;
        let (tenant, directory) = (rig.create("shop", None).await, rig.cluster.dir_of(SERVER));
        let disk = tempfile::tempdir_in("/dev/shm").unwrap();
        let mount = || std::os::unix::fs::symlink(disk.path(), &directory).unwrap();
        rig.cluster.kill(SERVER).await;
        fs::remove_dir_all(&directory).unwrap();
        mount();
        fs::create_dir(disk.path().join("layers")).unwrap();
        if starts_without_it {
            fs::create_dir(disk.path().join("lock")).unwrap();
        }
        rig.start().await;
        Pattern::DENSE.save(&tenant, 0..10).await;
        rig.finish_writes().await;

        let beneath = directory.with_extension("beneath");
        let exchange = || renameat_with(CWD, &beneath, CWD, &directory, RenameFlags::EXCHANGE);
        fs::create_dir(&beneath).unwrap();
        exchange().unwrap();
        let (failures, layers) =
            (rig.metric("failed_disk_writes_total").await, directory.join("layers"));
        let was_tried = async || {
            save_one_more(&tenant).await;
            layers.exists() || rig.metric("failed_disk_writes_total").await > failures + 2
        };
        eventually("writes were tried", was_tried).await;
        assert!(!layers.exists() && !directory.join("lock").exists(), "it took up the directory");
        Pattern::DENSE.check(&tenant, 0..10).await;

        exchange().unwrap();
        _ = fs::remove_dir(disk.path().join("lock"));
        let old_files = rig.files();
        let has_a_new_file = async || {
            save_one_more(&tenant).await;
            rig.files().iter().any(|file| !old_files.contains(file))
        };
        eventually("the disk was used again", has_a_new_file).await;
        rig.cluster.kill(SERVER).await;
    }
}

/// Restarts the server on a stand-in for a mounted disk, and returns that with what lies beneath it.
async fn restart_on_a_disk(rig: &Rig, prepare: impl FnOnce(&Path)) -> (TempDir, PathBuf) {
    let (directory, disk) = (rig.cluster.dir_of(SERVER), tempfile::tempdir_in("/dev/shm").unwrap());
    let beneath = directory.with_extension("beneath");
    rig.cluster.kill(SERVER).await;
    fs::remove_dir_all(&directory).and(fs::create_dir(&beneath)).unwrap();
    std::os::unix::fs::symlink(disk.path(), &directory).unwrap();
    prepare(disk.path());
    rig.start().await;
    (disk, beneath)
}

/// Unmounts that stand-in, or mounts it again.
fn exchange(rig: &Rig, beneath: &Path) {
    renameat_with(CWD, beneath, CWD, rig.cluster.dir_of(SERVER), RenameFlags::EXCHANGE).unwrap();
}

#[tokio::test]
async fn files_that_were_deleted_while_their_disk_was_unmounted_leave_it_once_it_is_back() {
    let rig = Rig::launch().await;
    let (_disk, beneath) = restart_on_a_disk(&rig, |_| ()).await;
    let tenant = rig.create("shop", None).await;
    Pattern::DENSE.save(&tenant, 0..100).await;
    eventually("the layer was written", async || !rig.files().is_empty()).await;
    rig.finish_writes().await;

    exchange(&rig, &beneath);
    rig.client.delete_tenant(tenant.name()).await.unwrap();
    let was_tried = async || {
        let log = fs::read_to_string(rig.cluster.log_of(SERVER)).unwrap();
        log.contains("could not remove a local copy") || rig.metric("disk_bytes").await == 0
    };
    eventually("the removal was tried", was_tried).await;
    assert!(rig.metric("disk_bytes").await > 0, "files that are still there left the accounts");
    exchange(&rig, &beneath);
    eventually("the files were removed", async || rig.files().is_empty()).await;
    rig.cluster.kill(SERVER).await;
}

/// On the other disk a removal finds nothing, so the files leave the accounts.
#[tokio::test]
async fn files_that_were_deleted_while_another_disk_stood_in_go_before_their_room_is_used_again() {
    let rig = Rig::launch().await;
    let (_disk, aside) = restart_on_a_disk(&rig, |_| ()).await;
    let tenant = rig.create("shop", None).await;
    Pattern::DENSE.save(&tenant, 0..100).await;
    eventually("the layer was written", async || !rig.files().is_empty()).await;
    rig.finish_writes().await;

    let old_files = rig.files();
    let other = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::remove_dir(&aside).and_then(|()| std::os::unix::fs::symlink(other.path(), &aside)).unwrap();
    exchange(&rig, &aside);
    rig.client.delete_tenant(tenant.name()).await.unwrap();
    eventually("the removal was tried", async || rig.metric("disk_bytes").await == 0).await;
    exchange(&rig, &aside);
    assert_eq!(rig.files(), old_files);
    let next = rig.create("next", None).await;
    let has_a_new_file = async || {
        save_one_more(&next).await;
        rig.files().iter().any(|file| !old_files.contains(file))
    };
    eventually("the disk was used again", has_a_new_file).await;
    rig.cluster.kill(SERVER).await;
    assert!(!rig.files().iter().any(|file| old_files.contains(file)), "uncounted files remain");
}

#[tokio::test]
async fn a_server_that_could_not_list_its_disk_removes_nothing_beneath_it() {
    let rig = Rig::launch().await;
    let make_unlistable = |disk: &Path| {
        fs::create_dir(disk.join("layers")).unwrap();
        std::os::unix::fs::symlink("03", disk.join("layers/03")).unwrap();
    };
    let (_disk, beneath) = restart_on_a_disk(&rig, make_unlistable).await;
    fs::create_dir_all(beneath.join("layers/00")).unwrap();
    fs::write(beneath.join("layers/00/another-servers"), "").unwrap();
    exchange(&rig, &beneath);

    let (tenant, layers) =
        (rig.create("shop", None).await, rig.cluster.dir_of(SERVER).join("layers"));
    let was_tried = async || {
        save_one_more(&tenant).await;
        rig.metric("failed_disk_writes_total").await > 2
    };
    eventually("writes were tried", was_tried).await;
    assert!(layers.join("00/another-servers").exists());
    assert_eq!(fs::read_dir(layers).unwrap().count(), 1, "it made directories");
    rig.cluster.kill(SERVER).await;
}
