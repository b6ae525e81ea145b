//! A real directory whose calls run on the test's own clock, and can be held back.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidewell_cache::{FileSystem, OpenFile};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;

/// How calls behave from now on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Behaviour {
    pub reads_hang: bool,
    pub changes_hang: bool,
    pub is_read_only: bool,
    /// The device serves one call at a time, and takes this long for each.
    pub service_time: Duration,
}

pub const HUNG: Behaviour = Behaviour { reads_hang: true, ..FROZEN };
pub const FROZEN: Behaviour = Behaviour { changes_hang: true, ..SOUND };
pub const SOUND: Behaviour = Behaviour {
    reads_hang: false,
    changes_hang: false,
    is_read_only: false,
    service_time: Duration::ZERO,
};

#[derive(Debug)]
pub struct HangingDisk {
    files: Arc<dyn FileSystem>,
    behaviour: watch::Sender<Behaviour>,
    device: Arc<Mutex<()>>,
}

impl HangingDisk {
    pub fn wrap(files: Arc<dyn FileSystem>) -> Arc<HangingDisk> {
        Arc::new(HangingDisk { files, behaviour: watch::Sender::default(), device: Arc::default() })
    }

    pub fn set(&self, behaviour: Behaviour) {
        self.behaviour.send_replace(behaviour);
    }

    fn serve(&self, hangs: fn(&Behaviour) -> bool, work: Box<dyn FnOnce() + Send>) {
        let (mut behaviour, device) = (self.behaviour.subscribe(), self.device.clone());
        tokio::spawn(async move {
            let time = behaviour.wait_for(|it| !hangs(it)).await.map(|it| it.service_time);
            let _turn = device.lock().await;
            sleep(time.unwrap_or_default()).await;
            work();
        });
    }

    fn writable(&self) -> io::Result<&dyn FileSystem> {
        match self.behaviour.borrow().is_read_only {
            true => Err(io::ErrorKind::ReadOnlyFilesystem.into()),
            false => Ok(&*self.files),
        }
    }
}

impl FileSystem for HangingDisk {
    fn run(&self, _: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.serve(|it| it.changes_hang, work);
    }

    fn run_read(&self, _: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.serve(|it| it.reads_hang, work);
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.files.list(directories)
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.files.open(path)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.writable()?.create(path)
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.writable()?.open_to_write(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.writable()?.link(from, to)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.writable()?.rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.writable()?.remove(path)
    }
}
