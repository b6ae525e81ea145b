//! What other programs write to the mount is kept.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use crate::rig::Rig;
use crate::shell::Site;

#[tokio::test]
async fn what_syncfs_covers_of_another_programs_changes_is_durable() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let (first, second) = (postgres.data.join("first"), postgres.data.join("second"));
    let changes: [&dyn Fn() -> std::io::Result<()>; 7] = [
        &|| File::create(&first).map(drop),
        &|| File::options().write(true).open(&first)?.write_all_at(b"rule", 0),
        &|| File::options().write(true).open(&first)?.set_len(1),
        &|| fs::rename(&first, &second),
        &|| fs::remove_file(&second),
        &|| fs::create_dir(&first),
        &|| fs::remove_dir(&first),
    ];
    for (step, change) in changes.iter().enumerate() {
        let before = rig.durable_lsn("shop").await;
        change().unwrap();
        rustix::fs::syncfs(File::open(&postgres.data).unwrap()).unwrap();
        assert!(rig.durable_lsn("shop").await > before, "step {step}");
    }
    postgres.stop().await;
}

#[tokio::test]
async fn a_direct_write_that_the_kernel_splits_inside_pages_is_stored() {
    let rig = Rig::new(Site::new(1).await);
    let postgres = rig.start("shop").await;
    let mut options = File::options();
    options.read(true).write(true).create(true).custom_flags(libc::O_DIRECT);
    let file = options.open(postgres.data.join("global/99999")).unwrap();
    // The kernel sends the parts of a write at once only if it does not extend the file.
    file.set_len(4 << 20).unwrap();
    let mut read = vec![0; 4 << 20];
    for round in 1..=10 {
        let buffer = vec![round; (4 << 20) + 4096];
        let unaligned = &buffer[(buffer.as_ptr().align_offset(4096) + 512) % 4096..][..4 << 20];
        file.write_all_at(unaligned, 0).unwrap();
        file.sync_all().unwrap();
        file.read_exact_at(&mut read, 0).unwrap();
        assert!(read == unaligned);
    }
    drop(file);
    postgres.stop().await;
}
