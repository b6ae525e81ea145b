//! A server's file system, which can lose, tear, rot, refuse and hang.
//!
//! The cache syncs nothing. So a power cut may undo any recent changes of names, in any combination,
//! and it tears every file that was written recently.

mod device;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::io::Errno;
use tidewell_cache::{FileSystem, OpenFile, size_class};
use tokio::runtime::Handle;

pub use self::device::Device;
use crate::dice;
use crate::tally::{count, demand, fail, witness};
use crate::world::{self, Life};

const BLOCK_BYTES: usize = 4096;
/// Whatever is older than this has reached the device by itself.
const WRITEBACK: u64 = 10_000;
const HANG_POLL: u64 = 200;

type Node = Arc<Mutex<Contents>>;

#[derive(Clone, Debug, Default)]
struct Contents {
    bytes: Vec<u8>,
    written_at: u64,
    /// Where it was last written.
    last_write: usize,
    /// What it held before it was last written over as a spare.
    former: Option<Vec<u8>>,
}

/// How a disk behaves for now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Health {
    pub is_full: bool,
    /// The chance that any call fails.
    pub errors: f64,
    /// The chance that a write stores other bytes than it was given.
    pub garbling: f64,
    pub extra_delay: u64,
    /// Calls of that kind are not answered until this is over.
    pub reads_hang: bool,
    pub changes_hang: bool,
    /// The power fails after this many more changes.
    pub changes_left: Option<u64>,
    /// The power fails while the next spare is being written over, or just after, and the disk lies.
    pub dies_at_a_reuse: bool,
}

impl Health {
    /// One of the three ways to hang: wholly, for reads alone, or for changes alone.
    pub fn hung(way: u64) -> Health {
        Health { reads_hang: way % 3 != 2, changes_hang: way % 3 != 1, ..Health::default() }
    }
}

/// The files as they were at some time.
#[derive(Clone, Default)]
pub struct Copy(BTreeMap<PathBuf, Node>);

#[derive(Clone, Debug, Default)]
pub struct Disk(Arc<Mutex<State>>);

#[derive(Debug, Default)]
struct State {
    files: BTreeMap<PathBuf, Node>,
    /// When a name was changed, and what it named before.
    changes: Vec<(u64, PathBuf, Option<Node>)>,
    health: Health,
    /// What its server may fill, for as long as it has never refused to give anything back.
    budget_bytes: Option<u64>,
    /// Without one, any number of calls are served at once, each after a random delay.
    device: Option<Device>,
}

impl Disk {
    pub fn mount(&self, life: &Life, budget_bytes: u64) -> Arc<dyn FileSystem> {
        self.0.lock().budget_bytes = Some(budget_bytes);
        Arc::new(Mount {
            disk: self.clone(),
            life: life.clone(),
            sector_bytes: dice::one_of(&[512, BLOCK_BYTES]),
        })
    }

    /// Gives it a finite speed.
    pub fn attach(&self, device: Device) {
        self.0.lock().device = Some(device);
    }

    pub fn set_health(&self, health: Health) {
        self.0.lock().health = health;
    }

    pub fn dies_at_a_reuse(&self) -> bool {
        self.0.lock().health.dies_at_a_reuse
    }

    pub fn cut_power(&self, lies: bool) {
        let state = &mut *self.0.lock();
        let lies = lies || state.health.dies_at_a_reuse;
        let is_recent = |at: u64| at + WRITEBACK > world::now();
        for (at, path, before) in std::mem::take(&mut state.changes).into_iter().rev() {
            if is_recent(at) && dice::chance(0.3) {
                count("fault: disk: a change of a name undone");
                let is_longer = |node: &Node| node.lock().bytes.len() as u64 > room_named_by(&path);
                if before.as_ref().is_some_and(is_longer) {
                    fail("Budgets", format!("{path:?} is back, and is longer than its name says"));
                }
                match before {
                    Some(node) => state.files.insert(path, node),
                    None => state.files.remove(&path),
                };
            }
        }
        for mut file in state.nodes().into_iter().map(|node| node.lock()) {
            if is_recent(file.written_at) {
                let start = if lies || dice::chance(0.5) { 0 } else { file.last_write };
                count("fault: disk: a file torn");
                match file.former.take() {
                    Some(former) => mingle(&mut file.bytes, &former),
                    None => tear(&mut file.bytes, start),
                }
            }
        }
    }

    /// Damages one file in place.
    pub fn rot(&self) {
        let state = self.0.lock();
        let any = || dice::any(state.files.values());
        let (Some(file), Some(other)) = (any(), any()) else { return };
        count("fault: disk: a file damaged");
        let misdirected = other.lock().bytes.clone();
        let bytes = &mut file.lock().bytes;
        match dice::number(0..5) {
            0 => tear(bytes, 0),
            1 => bytes.iter_mut().zip(misdirected).for_each(|(byte, other)| *byte = other),
            _ => (0..=bytes.len() / 2048).for_each(|_| dice::garble(bytes)),
        }
    }

    pub fn copy(&self) -> Copy {
        Copy(duplicate(&self.0.lock().files))
    }

    pub fn restore(&self, Copy(files): Copy) {
        let mut state = self.0.lock();
        (state.files, state.changes) = (duplicate(&files), Vec::new());
    }

    pub fn wipe(&self) {
        self.restore(Copy::default());
    }
}

/// Names that shared a file share its duplicate.
fn duplicate(files: &BTreeMap<PathBuf, Node>) -> BTreeMap<PathBuf, Node> {
    let mut made = BTreeMap::new();
    let mut duplicate = |node: &Node| {
        made.entry(Arc::as_ptr(node))
            .or_insert_with(|| Node::new(node.lock().clone().into()))
            .clone()
    };
    files.iter().map(|(path, node)| (path.clone(), duplicate(node))).collect()
}

/// Some blocks from `start` on never arrived, and perhaps the length did not either.
fn tear(bytes: &mut Vec<u8>, start: usize) {
    if start == 0 && dice::chance(0.3) {
        bytes.truncate(dice::index(..=bytes.len() / BLOCK_BYTES) * BLOCK_BYTES);
    }
    for block in bytes.chunks_mut(BLOCK_BYTES).skip(start / BLOCK_BYTES) {
        match dice::number(0..4) {
            0 => block.fill(0),
            1 => dice::fill(block),
            _ => {}
        }
    }
}

/// Some blocks of a file that was written over never arrived, or none did.
fn mingle(bytes: &mut [u8], former: &[u8]) {
    count("reached: a reused file kept blocks of its former layer");
    let lost = dice::one_of(&[0.1, 0.5, 1.0]);
    for (block, old) in bytes.chunks_mut(BLOCK_BYTES).zip(former.chunks(BLOCK_BYTES)) {
        if dice::chance(lost) {
            block.iter_mut().zip(old).for_each(|(byte, old)| *byte = *old);
        }
    }
}

/// The room that a restart counts for a file that holds one extent. Other files have no such limit.
fn room_named_by(path: &Path) -> u64 {
    let bytes = path.extension().and_then(|last_field| last_field.to_str()?.parse().ok());
    bytes.map_or(u64::MAX, size_class)
}

impl State {
    fn name(&mut self, path: &Path, node: Option<Node>) -> Option<Node> {
        witness(path.as_os_str().as_encoded_bytes());
        let before = match node {
            Some(node) => self.files.insert(path.to_owned(), node),
            None => self.files.remove(path),
        };
        self.changes.push((world::now(), path.to_owned(), before.clone()));
        before
    }

    /// Each file once, however many names it has.
    fn nodes(&self) -> Vec<&Node> {
        let mut seen = BTreeSet::new();
        self.files.values().filter(|node| seen.insert(Arc::as_ptr(node))).collect()
    }

    fn check_budget(&self) {
        let bytes: usize = self.nodes().iter().map(|node| node.lock().bytes.len()).sum();
        let budget = self.budget_bytes.unwrap_or(u64::MAX);
        demand!(
            bytes as u64 <= budget,
            "Budgets",
            "files take {bytes} bytes of a disk of {budget}"
        );
    }
}

#[derive(Clone, Debug)]
struct Mount {
    disk: Disk,
    life: Life,
    sector_bytes: usize,
}

impl Mount {
    fn call<T>(
        &self,
        is_change: bool,
        act: impl FnOnce(&mut State) -> io::Result<T>,
    ) -> io::Result<T> {
        let state = &mut *self.disk.0.lock();
        match &mut state.health.changes_left {
            Some(0) => self.life.end(),
            Some(left) => *left -= u64::from(is_change),
            None => {}
        }
        if self.life.is_over() {
            return Err(Errno::IO.into());
        }
        if dice::chance(state.health.errors) {
            count("fault: disk: a call failed");
            state.budget_bytes = None;
            return Err(dice::one_of(&[Errno::IO, Errno::IO, Errno::MFILE]).into());
        }
        act(state)
    }

    fn serve(&self, runtime: &Handle, hangs: fn(&Health) -> bool, work: Box<dyn FnOnce() + Send>) {
        if hangs(&self.disk.0.lock().health) {
            let mount = self.clone();
            return drop(runtime.spawn(async move {
                while hangs(&mount.disk.0.lock().health) {
                    world::wait(mount.life.host, HANG_POLL).await;
                }
                mount.serve(&Handle::current(), hangs, work);
            }));
        }
        if let Some(device) = self.disk.0.lock().device.clone() {
            return drop(runtime.spawn(device.serve(self.life.host, work)));
        }
        let longest = 3 + self.disk.0.lock().health.extra_delay;
        let turn = world::wait(self.life.host, dice::scale(longest));
        runtime.spawn(async {
            turn.await;
            work();
        });
    }

    fn opened(&self, node: Node) -> Arc<dyn OpenFile> {
        Arc::new(Opened { mount: self.clone(), node })
    }
}

impl FileSystem for Mount {
    fn run(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.serve(runtime, |health| health.changes_hang, work);
    }

    fn run_read(&self, runtime: &Handle, work: Box<dyn FnOnce() + Send>) {
        self.serve(runtime, |health| health.reads_hang, work);
    }

    fn list(&self, directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        let is_listed = |path: &&PathBuf| directories.iter().any(|it| path.parent() == Some(it));
        self.call(false, |state| Ok(state.files.keys().filter(is_listed).cloned().collect()))
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.call(
            false,
            |state| Ok(self.opened(state.files.get(path).ok_or(Errno::NOENT)?.clone())),
        )
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.call(true, |state| {
            let node = Node::default();
            state.name(path, Some(node.clone()));
            Ok(self.opened(node))
        })
    }

    fn sector_bytes(&self) -> usize {
        self.sector_bytes
    }

    fn open_to_write(&self, path: &Path) -> io::Result<Arc<dyn OpenFile>> {
        self.open(path)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(true, |state| {
            if state.files.contains_key(to) {
                return Err(Errno::EXIST.into());
            }
            state.name(to, Some(state.files.get(from).ok_or(Errno::NOENT)?.clone()));
            Ok(())
        })
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.call(true, |state| {
            let node = state.name(from, None).ok_or(Errno::NOENT)?;
            state.name(to, Some(node));
            Ok(())
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.call(true, |state| Ok(state.name(path, None).map(drop).ok_or(Errno::NOENT)?))
    }
}

struct Opened {
    mount: Mount,
    node: Node,
}

impl Opened {
    fn check_alignment(&self, buffer: &[u8], offset: u64) {
        let bits = buffer.as_ptr().addr() | buffer.len() | offset as usize;
        assert!(bits.is_multiple_of(self.mount.sector_bytes), "direct I/O would refuse this");
    }
}

impl OpenFile for Opened {
    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.check_alignment(buffer, offset);
        self.mount.call(false, |state| {
            state.device.iter().for_each(|device| device.charge(buffer.len()));
            let file = self.node.lock();
            io::Read::read(&mut file.bytes.get(offset as usize..).unwrap_or_default(), buffer)
        })
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.check_alignment(bytes, offset);
        self.mount.call(true, |state| {
            state.device.iter().for_each(|device| device.charge(bytes.len()));
            if state.health.is_full {
                count("fault: disk: a write found it full");
                return Err(Errno::NOSPC.into());
            }
            let (mut file, end) = (self.node.lock(), offset as usize + bytes.len());
            // A bundle is written again too, but never at its start.
            if offset == 0 && !file.bytes.is_empty() {
                count("reached: an evicted file was written over");
                file.former = Some(file.bytes.clone());
                if state.health.dies_at_a_reuse {
                    state.health.changes_left = Some(dice::number(0..16));
                }
            }
            let length = file.bytes.len().max(end);
            file.bytes.resize(length, 0);
            file.bytes[offset as usize..end].copy_from_slice(bytes);
            if dice::chance(state.health.garbling) {
                count("fault: disk: a write garbled");
                dice::garble(&mut file.bytes[offset as usize..end]);
            }
            (file.written_at, file.last_write) = (world::now(), offset as usize);
            drop(file);
            state.check_budget();
            Ok(())
        })
    }

    fn descriptor(self: Arc<Self>) -> Option<Arc<File>> {
        None
    }
}
