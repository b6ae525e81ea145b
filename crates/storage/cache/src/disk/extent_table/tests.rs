//! Every interleaving of the extent table's users, over a model disk with room for one file.
//!
//! A step is what the real code does in one hold of the extent table's lock, or in one call to the disk.
//! Threads change places only between steps, and the invariants are checked after each.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::Mutex;
use shuttle::scheduler::DfsScheduler;
use shuttle::{Config, Runner, thread};
use tidewell_layer::LayerId;

use super::{ExtentLocation, ExtentTable, Removal, Room};
use crate::extent::{Extent, ExtentFile, ExtentKey, footprint};

const DATA: Bytes = Bytes::from_static(&[7; 100]);
const BYTES: u64 = 100;
/// The extent that everybody fights over.
const CONTESTED: ExtentKey = ExtentKey { layer: LayerId([1; 16]), number: 0 };
/// Another, which wants its room.
const RIVAL: ExtentKey = ExtentKey { layer: LayerId([2; 16]), number: 0 };

#[derive(Clone, Copy, Debug)]
enum Start {
    InStore,
    OnDisk,
    PinnedOnDisk,
    PinnedInMemory,
}

#[derive(Clone, Copy, Debug)]
enum Actor {
    Read,
    /// A reader that goes away while it holds the file.
    CancelledRead,
    Fetch,
    FailedFetch,
    FetchOntoBrokenDisk,
    Evict,
    Damage,
    Detach,
    /// Unpins and then evicts.
    Delete,
    /// Writes the extent that is held in memory.
    Keep,
    KeepRival,
}

struct World {
    extent_table: ExtentTable<()>,
    /// Which write made each file.
    disk: HashMap<ExtentKey, u32>,
    writes: u32,
    is_only_copy: bool,
    waiting: Vec<oneshot::Sender<()>>,
}

/// A removal, and the write whose file it is meant for.
struct Duty(Removal, u32);

impl World {
    fn new(start: Start) -> World {
        let (extent_table, disk) = (ExtentTable::new(footprint(BYTES), 4096, 1), HashMap::new());
        let is_only_copy = matches!(start, Start::PinnedOnDisk | Start::PinnedInMemory);
        let mut world = World { extent_table, disk, writes: 0, is_only_copy, waiting: Vec::new() };
        if !matches!(start, Start::InStore) {
            world.extent_table.hold_new(CONTESTED, DATA, is_only_copy);
        }
        if matches!(start, Start::OnDisk | Start::PinnedOnDisk) {
            assert!(matches!(world.reserve(CONTESTED), Room::Reserved(_)));
            world.write(CONTESTED);
            world.extent_table.written(file(CONTESTED));
        }
        world
    }

    fn reserve(&mut self, key: ExtentKey) -> Room {
        self.extent_table.reserve(&file(key).tenant, key)
    }

    fn write(&mut self, key: ExtentKey) {
        self.writes += 1;
        assert_eq!(self.disk.insert(key, self.writes), None, "a write replaced a file");
    }

    fn duty(&self, removal: Removal) -> Duty {
        let write = self.disk[&removal.0.key];
        Duty(removal, write)
    }

    fn unpin(&mut self) {
        self.is_only_copy = false;
        self.extent_table.unpin(CONTESTED);
    }

    fn check(&self) {
        let used_bytes = self.extent_table.used_bytes();
        assert!(self.disk.len() as u64 * footprint(BYTES) <= used_bytes, "a file is not counted");
        assert!(used_bytes <= footprint(BYTES), "the budget was passed");
        let is_here = matches!(
            self.extent_table.location(CONTESTED),
            ExtentLocation::Memory(_) | ExtentLocation::Disk(_)
        );
        assert!(is_here || !self.is_only_copy, "the only copy is gone");
    }

    /// Once everybody has finished, letting go of everything must leave nothing.
    fn check_nothing_leaks(&mut self) {
        if self.is_only_copy {
            self.unpin();
        }
        for key in [CONTESTED, RIVAL] {
            if let Some(removal) = self.extent_table.evict(key) {
                assert!(removal.unread().is_some() && self.disk.remove(&key).is_some());
                self.extent_table.removed(removal);
            }
        }
        assert!(self.disk.is_empty() && self.extent_table.entries.is_empty());
        let ExtentTable { used_bytes, arriving_bytes, leaving, .. } = self.extent_table;
        assert_eq!((used_bytes, arriving_bytes, leaving), (0, 0, 0));
    }
}

fn file(key: ExtentKey) -> ExtentFile {
    ExtentFile::alone("shop".parse().unwrap(), key, BYTES)
}

/// Only one thread runs at a time, so this lock is never contended and adds no interleavings.
#[derive(Clone)]
struct Shared(Arc<Mutex<World>>);

impl Shared {
    /// An actor's first step. The start of its thread is already a chance to change places.
    fn at_once<T>(&self, step: impl FnOnce(&mut World) -> T) -> T {
        let mut world = self.0.lock();
        let result = step(&mut world);
        world.check();
        result
    }

    fn step<T>(&self, step: impl FnOnce(&mut World) -> T) -> T {
        thread::sleep(Duration::ZERO);
        self.at_once(step)
    }

    /// Stands for the real code's polling, which would make the search endless.
    fn wait_for_news(&self) {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().waiting.push(sender);
        shuttle::future::block_on(receiver).unwrap();
    }

    fn announce(&self) {
        let waiting = std::mem::take(&mut self.0.lock().waiting);
        waiting.into_iter().for_each(|waiter| waiter.send(()).unwrap());
    }

    fn act(&self, actor: Actor) {
        match actor {
            Actor::Read => self.read(true),
            Actor::CancelledRead => self.read(false),
            Actor::Fetch | Actor::FailedFetch | Actor::FetchOntoBrokenDisk => self.fetch(actor),
            Actor::Evict | Actor::Damage => self.remove(self.at_once(evict)),
            Actor::Detach => self.at_once(World::unpin),
            Actor::Delete => {
                self.at_once(World::unpin);
                self.remove(self.step(evict));
            }
            Actor::Keep => self.keep(CONTESTED, true),
            Actor::KeepRival => {
                self.at_once(|world| world.extent_table.hold_new(RIVAL, DATA, false));
                self.keep(RIVAL, true);
            }
        }
    }

    fn read(&self, to_the_end: bool) {
        let found = self.at_once(|world| match world.extent_table.location(CONTESTED) {
            ExtentLocation::Disk(handle) => Some((handle, world.disk[&CONTESTED])),
            _ => None,
        });
        let Some((handle, write)) = found else { return };
        self.step(|world| {
            let is_kept = world.disk.get(&handle.key) == Some(&write);
            assert!(is_kept || !to_the_end, "a reader lost its file");
            drop(handle);
        });
        self.announce();
    }

    fn fetch(&self, actor: Actor) {
        let extent = Extent { key: CONTESTED, range: 0..BYTES };
        if !self.at_once(|world| world.extent_table.begin_fetch(&extent, ())) {
            return;
        }
        if matches!(actor, Actor::FailedFetch) {
            return self.step(|world| world.extent_table.fetch_failed(CONTESTED));
        }
        self.step(|world| world.extent_table.hold(CONTESTED, DATA));
        thread::sleep(Duration::ZERO);
        self.keep(CONTESTED, matches!(actor, Actor::Fetch));
    }

    fn keep(&self, key: ExtentKey, disk_works: bool) {
        let has_room = loop {
            match self.at_once(|world| world.reserve(key)) {
                Room::Reserved(_) => break true,
                Room::After(removal) => {
                    self.remove(Some(self.at_once(|world| world.duty(removal))));
                    thread::sleep(Duration::ZERO);
                }
                Room::Soon => self.wait_for_news(),
                Room::None => break false,
            }
        };
        if has_room && disk_works {
            // A file does the most harm by appearing early, so it appears with its reservation.
            self.at_once(|world| world.write(key));
            self.step(|world| world.extent_table.written(file(key)));
        } else if has_room {
            self.step(|world| world.extent_table.write_failed(&file(key)));
        }
        self.step(|world| world.extent_table.release(key));
    }

    fn remove(&self, duty: Option<Duty>) {
        let Some(Duty(removal, write)) = duty else { return };
        thread::sleep(Duration::ZERO);
        while removal.unread().is_none() {
            self.wait_for_news();
        }
        let unlinked = self.at_once(|world| world.disk.remove(&removal.0.key));
        assert_eq!(unlinked, Some(write), "an unlink hit another file");
        self.step(|world| world.extent_table.removed(removal));
        self.announce();
    }
}

fn evict(world: &mut World) -> Option<Duty> {
    world.extent_table.evict(CONTESTED).map(|removal| world.duty(removal))
}

fn race<const N: usize>(start: Start, actors: [Actor; N]) {
    println!("{start:?}: {actors:?}");
    let run = move || {
        let shared = Shared(Arc::new(Mutex::new(World::new(start))));
        // The last to finish makes the last check, since joining would multiply the orders.
        for (actor, shared) in actors.into_iter().zip(std::iter::repeat_n(shared, N)) {
            thread::spawn(move || {
                shared.act(actor);
                Arc::into_inner(shared.0).inspect(|world| world.lock().check_nothing_leaks());
            });
        }
    };
    let orders = Runner::new(DfsScheduler::new(None, false), Config::default()).run(run);
    println!("{orders} orders");
}

#[test]
fn any_two_users_of_an_extent_keep_the_invariants_in_every_order() {
    use Actor::*;
    let fetches = [Fetch, FailedFetch, FetchOntoBrokenDisk];
    let actors =
        [&fetches[..], &[Read, CancelledRead, Evict, Damage, Detach, Delete, Keep]].concat();
    for start in [Start::InStore, Start::OnDisk, Start::PinnedOnDisk, Start::PinnedInMemory] {
        for (at, &one) in actors.iter().enumerate() {
            actors[at..].iter().chain(&[KeepRival]).for_each(|&other| race(start, [one, other]));
        }
    }
}

#[test]
fn a_reader_keeps_its_file_while_it_is_evicted_condemned_or_displaced() {
    race(Start::OnDisk, [Actor::Read, Actor::Evict, Actor::Damage]);
    race(Start::OnDisk, [Actor::Read, Actor::CancelledRead, Actor::Evict]);
    race(Start::OnDisk, [Actor::Read, Actor::Evict, Actor::KeepRival]);
}

#[test]
fn a_late_unlink_never_hits_a_newer_file() {
    race(Start::OnDisk, [Actor::Read, Actor::Evict, Actor::Fetch]);
    race(Start::OnDisk, [Actor::Damage, Actor::Evict, Actor::Fetch]);
    race(Start::PinnedOnDisk, [Actor::Read, Actor::Delete, Actor::Fetch]);
}

#[test]
fn the_only_copy_stays_until_it_is_unpinned() {
    race(Start::PinnedOnDisk, [Actor::Detach, Actor::Evict, Actor::KeepRival]);
    race(Start::PinnedOnDisk, [Actor::Detach, Actor::Damage, Actor::Read]);
    race(Start::PinnedInMemory, [Actor::Detach, Actor::Keep, Actor::KeepRival]);
    race(Start::PinnedInMemory, [Actor::Delete, Actor::Keep, Actor::Read]);
}

#[test]
fn space_comes_back_when_work_outlives_its_attachment_or_fails() {
    race(Start::PinnedInMemory, [Actor::Detach, Actor::Keep, Actor::Fetch]);
    race(Start::InStore, [Actor::FailedFetch, Actor::Fetch, Actor::Evict]);
    race(Start::InStore, [Actor::FetchOntoBrokenDisk, Actor::Detach, Actor::KeepRival]);
}
