//! The waits, on a file system that has no tenant.

use std::pin::pin;

use tokio_util::sync::CancellationToken;

use super::*;
use crate::layout::{BLOCK_BYTES, Header, ROOT, Record};
use crate::tree::Tree;
use crate::volume::Volume;

fn empty() -> FileSystem {
    let root = Record { ino: ROOT, is_directory: true, ..Record::default() };
    let tree = Tree::load(Header { next_ino: ROOT + 1, slots: 1, label: None }, vec![(0, root)]);
    let files = Files::new(tree.unwrap(), Volume::new(Lsn(1), 8, None));
    let shared = Shared {
        tenant: "shop".parse().unwrap(),
        patience: Duration::MAX,
        generation: Generation(1),
        primacy: None,
        read_lanes: Vec::new(),
        state: Mutex::new(State { files, wanted_lsn: Lsn(1), fetched_at: Instant::now() }),
        failure: SetOnce::new(),
        work: Notify::new(),
        progressed: Notify::new(),
    };
    let _stop_lanes = Arc::new(CancellationToken::new().drop_guard());
    FileSystem { shared: Arc::new(shared), is_mounted: None, _stop_lanes }
}

#[test]
fn a_write_that_was_blocked_changes_nothing_once_its_mount_has_ended() {
    let (files, is_mounted) = (empty(), Arc::new(AtomicBool::new(true)));
    let mounted = FileSystem { is_mounted: Some(is_mounted.clone()), ..files.clone() };
    let create = |name| files.with(|files| files.tree.create(ROOT, name, false, 0o600)).unwrap();
    let (large, late) = (create(b"large"), create(b"late"));
    mounted.try_write(large, 0, &vec![1; 2048 * BLOCK_BYTES as usize]).unwrap();
    let mut write = pin!(mounted.write(late, 0, b"late"));
    assert_eq!(write.as_mut().now_or_never(), None);

    is_mounted.store(false, SeqCst);
    let lsn = files.shared.state.lock().files.cut().lsn;
    files.shared.note_durable(lsn);
    assert_eq!(write.now_or_never(), Some(Err(Errno::NOTCONN)));
    assert!(!files.shared.state.lock().files.has_changes());
}
