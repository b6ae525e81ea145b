//! Power cuts, on a disk that keeps only what was synced.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tempfile::TempDir;

use super::*;
use crate::store::{PutError, PutRules, Store};

struct Disk {
    root: TempDir,
    /// By inode.
    contents: Mutex<BTreeMap<u64, Vec<u8>>>,
    names: Mutex<BTreeMap<PathBuf, Vec<(PathBuf, u64)>>>,
    /// The files are held open, so that no inode is used twice.
    held: Mutex<Vec<File>>,
    refuses_directories: AtomicBool,
}

impl Durability for Disk {
    fn sync_file(&self, file: &File) -> io::Result<()> {
        let bytes = fs::read(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        self.contents.lock().insert(file.metadata()?.ino(), bytes);
        self.held.lock().push(file.try_clone()?);
        Ok(())
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        if self.refuses_directories.load(Relaxed) {
            return Err(ErrorKind::StorageFull.into());
        }
        if directory.starts_with(self.root()) {
            self.names.lock().insert(directory.to_owned(), entries(directory));
        }
        Ok(())
    }
}

fn entries(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.path(), entry.metadata().unwrap().ino())).collect()
}

/// Which changes to directories reached the disk. A file system may write them sooner than asked.
#[derive(Clone, Copy, Debug)]
enum Names {
    Synced,
    All,
}

impl Disk {
    fn new() -> Arc<Disk> {
        Arc::new(Disk {
            root: TempDir::new().unwrap(),
            contents: Mutex::default(),
            names: Mutex::default(),
            held: Mutex::default(),
            refuses_directories: AtomicBool::new(false),
        })
    }

    fn root(&self) -> PathBuf {
        self.root.path().canonicalize().unwrap()
    }

    fn open(self: &Arc<Self>) -> Store {
        Store::open(&self.root().join("data/store"), self.clone()).unwrap()
    }

    /// The store that would start if the power failed now.
    fn after_a_cut(&self, names: Names) -> (Store, TempDir) {
        let copy = TempDir::new().unwrap();
        self.copy(&self.root(), copy.path(), names);
        (Store::open(&copy.path().join("data/store"), Arc::new(Unsynced)).unwrap(), copy)
    }

    fn copy(&self, from: &Path, to: &Path, names: Names) {
        let entries = match names {
            Names::Synced => self.names.lock().get(from).cloned().unwrap_or_default(),
            Names::All => entries(from),
        };
        for (path, inode) in entries {
            let target = to.join(path.file_name().unwrap());
            if path.is_dir() {
                fs::create_dir(&target).unwrap();
                self.copy(&path, &target, names);
            } else {
                let bytes = self.contents.lock().get(&inode).cloned();
                fs::write(target, bytes.unwrap_or_default()).unwrap();
            }
        }
    }
}

fn put(store: &Store, key: &str, body: &str) -> Result<(), PutError> {
    let mut draft = store.objects.draft(key)?;
    draft.append(body.as_bytes())?;
    store.objects.put(draft, &PutRules::default()).map(drop)
}

fn get(store: &Store, key: &str) -> Option<String> {
    let object = store.objects.get(key).unwrap()?;
    Some(String::from_utf8(object.read(0..object.meta.size).unwrap().into()).unwrap())
}

#[test]
fn confirmed_writes_and_deletions_survive_a_power_cut() {
    let disk = Disk::new();
    let store = disk.open();
    for (key, body) in [("old", "1"), ("index", "names old"), ("new", "2"), ("index", "names new")]
    {
        put(&store, key, body).unwrap();
    }
    store.objects.delete_all(&["old".to_owned()], None).unwrap();
    let upload = store.uploads.start("large", false).unwrap();
    store
        .uploads
        .put_part("large", &upload, store.uploads.draft_part(&upload, 1).unwrap())
        .unwrap();
    let _unfinished = store.objects.draft("unfinished").unwrap();

    for names in [Names::Synced, Names::All] {
        let (store, _directory) = disk.after_a_cut(names);
        let found = ["old", "new", "index"].map(|key| get(&store, key));
        assert_eq!(found, [None, Some("2".into()), Some("names new".into())], "{names:?}");
        assert_eq!((store.objects.object_count(), store.uploads.list("").count()), (2, 1));
    }
}

/// A server takes a read of its own index as proof that its commit has landed.
#[test]
fn nothing_is_read_that_a_power_cut_could_undo() {
    for restarts in [false, true] {
        let disk = Disk::new();
        let mut store = disk.open();
        put(&store, "index", "old").unwrap();
        disk.refuses_directories.store(true, Relaxed);
        assert!(put(&store, "index", "new").is_err());
        assert!(store.objects.get("index").is_err());

        disk.refuses_directories.store(false, Relaxed);
        if restarts {
            store = disk.open();
        }
        assert_eq!(get(&store, "index").unwrap(), "new");
        assert_eq!(get(&disk.after_a_cut(Names::Synced).0, "index").unwrap(), "new");
    }
}
