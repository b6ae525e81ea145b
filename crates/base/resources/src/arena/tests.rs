use std::sync::mpsc;
use std::thread;

use fastrand::Rng;

use super::*;

const MB: u64 = 1 << 20;

/// A buffer, and what it should hold.
#[derive(Default)]
struct Checked(Option<Buffer>, Vec<u8>);

impl Checked {
    fn check(&self) {
        assert!(self.0.as_deref().unwrap_or_default() == self.1);
    }

    fn change(&mut self, arena: &Arena, rng: &mut Rng) {
        let mut bytes =
            vec![0; if rng.u8(..) == 0 { rng.usize(..70_000) } else { rng.usize(..300) }];
        rng.fill(&mut bytes);
        let (first, second) = bytes.split_at(rng.usize(..=bytes.len()));
        match rng.u8(..16) {
            0 => std::mem::take(self).check(),
            1..4 => {
                self.check();
                let filler = [rng.u8(..); 4100];
                let parts = [first, &filler, second];
                *self = Checked(Some(arena.copy_of(&parts)), parts.concat());
            }
            4 if arena.is_fragmented() => self.0.iter_mut().for_each(|it| arena.defragment(it)),
            _ => {
                arena.append(&mut self.0, &[first, second]);
                self.1.extend(bytes);
            }
        }
    }
}

fn capacities<'a>(buffers: impl IntoIterator<Item = &'a Buffer>) -> u64 {
    buffers.into_iter().map(|buffer| buffer.capacity() as u64).sum()
}

fn filled(arena: &Arena, count: usize, mut bytes: impl FnMut() -> usize) -> Vec<Buffer> {
    Vec::from_iter((0..count).map(|number| arena.copy_of(&[&vec![number as u8; bytes()]])))
}

/// One pass, as the page table makes it.
fn defragment(arena: &Arena, buffers: &mut [Buffer]) {
    buffers.iter_mut().take_while(|_| arena.is_fragmented()).for_each(|it| arena.defragment(it));
}

#[test]
fn a_handle_is_one_word_and_holds_any_length() {
    assert_eq!(size_of::<Option<Buffer>>(), 8);
    let arena = Arena::new(ChunkPool::default());
    let bytes = Vec::from_iter((0..1 << 20).map(|index: u32| (index % 251) as u8));
    let mut grown = None;
    for length in (0..70_000).chain((18..=256).map(|pages| pages * 4096)) {
        let (bytes, so_far) = (&bytes[..length], grown.as_deref().map_or(0, <[u8]>::len));
        arena.append(&mut grown, &[&bytes[so_far..]]);
        assert!(*arena.copy_of(&[bytes]) == *bytes && grown.as_deref() == Some(bytes));
    }
}

#[test]
fn packed_pages_lose_little_to_rounding() {
    let mut rng = Rng::with_seed(1);
    for (lengths, most_percent) in [(4100..4200, 3), (4000..6000, 4), (8210..8211, 4)] {
        let arena = Arena::new(ChunkPool::default());
        let buffers = filled(&arena, 30_000, || rng.usize(lengths.clone()));
        let live_bytes: usize = buffers.iter().map(|buffer| buffer.len()).sum();
        assert!(arena.taken_bytes() * 100 < live_bytes as u64 * (100 + most_percent));
    }
}

#[test]
fn a_small_arena_takes_only_what_its_buffers_do() {
    let (arena, mut rng) = (Arena::new(ChunkPool::default()), Rng::with_seed(1));
    let buffers = filled(&arena, 200, || rng.usize(1..9000));
    assert_eq!(arena.taken_bytes(), capacities(&buffers));
}

#[test]
fn buffers_match_a_model_and_the_figures_replay() {
    let run = || {
        let (arena, mut rng) = (Arena::new(ChunkPool::default()), Rng::with_seed(1));
        let mut all = Vec::from_iter((0..30_000).map(|_| Checked::default()));
        let figures = [30_000, 30_000, 10_000, 30_000, 2000].map(|count| {
            all.resize_with(count, Checked::default);
            (0..150_000).for_each(|_| all[rng.usize(..count)].change(&arena, &mut rng));
            all.iter().for_each(Checked::check);
            assert_eq!(arena.used_bytes(), capacities(all.iter().flat_map(|it| &it.0)));
            (arena.taken_bytes(), arena.is_fragmented())
        });
        (figures, all)
    };
    // The first run's buffers stay, so the second has other addresses.
    let (first, second) = (run(), thread::spawn(run).join().unwrap());
    assert_eq!(first.0, second.0);
}

#[test]
fn threads_share_buffers_and_leave_nothing_behind() {
    let arena = Arena::new(ChunkPool::default());
    let all = Vec::from_iter((0..30_000).map(|_| Mutex::new(Checked::default())));
    for count in [30_000, 8000] {
        all[count..].iter().for_each(|it| std::mem::take(&mut *it.lock()).check());
        thread::scope(|scope| {
            for mut rng in (0..CACHES as u64 + 8).map(Rng::with_seed) {
                let (arena, all) = (&arena, &all);
                scope.spawn(move || {
                    (0..8000).for_each(|_| all[rng.usize(..count)].lock().change(arena, &mut rng));
                });
            }
        });
    }
    let all = Vec::from_iter(all.into_iter().map(Mutex::into_inner));
    all.iter().for_each(Checked::check);
    assert_eq!(arena.used_bytes(), capacities(all.iter().flat_map(|it| &it.0)));
    drop(all);
    assert_eq!((arena.is_fragmented(), arena.used_bytes(), arena.taken_bytes()), (false, 0, 0));
}

#[test]
fn a_slot_in_the_cache_of_a_thread_that_has_ended_keeps_no_slab_of_an_empty_arena() {
    let arena = Arena::new(ChunkPool::default());
    let mut buffers = filled(&arena, 2000, || 4100);
    let (last, shared) = (buffers.pop().unwrap(), arena.shared());
    let class = &shared.classes[last.class().index()];
    drop(buffers);
    shared.empty_caches();
    let lock = class.slabs.lock();
    thread::spawn(move || drop(last)).join().unwrap();
    drop(lock);
    assert!(arena.taken_bytes() > 0);
    assert_eq!((arena.is_fragmented(), arena.used_bytes(), arena.taken_bytes()), (false, 0, 0));
}

#[test]
fn one_pass_gives_back_what_was_freed_at_random() {
    for kept_percent in [90, 50, 5] {
        let (pool, mut rng) = (ChunkPool::default(), Rng::with_seed(1));
        let arena = Arena::new(pool.clone());
        let mut buffers = filled(&arena, 40_000, || rng.usize(4100..4400));
        assert!(!arena.is_fragmented());
        rng.shuffle(&mut buffers);
        buffers.truncate(400 * kept_percent);
        let contents = Vec::from_iter(buffers.iter().map(|buffer| buffer.to_vec()));
        let taken_bytes = arena.taken_bytes();
        assert!(arena.is_fragmented());
        defragment(&arena, &mut buffers);
        assert!(!arena.is_fragmented());
        assert!(arena.taken_bytes() < capacities(&buffers) * 103 / 100 + MB);
        assert!(pool.spare_bytes() >= taken_bytes - arena.taken_bytes());
        assert!(buffers.iter().zip(contents).all(|(buffer, bytes)| **buffer == bytes));
    }
}

#[test]
fn one_pass_follows_a_shift_of_sizes() {
    let (arena, mut rng) = (Arena::new(ChunkPool::default()), Rng::with_seed(1));
    let mut buffers = filled(&arena, 30_000, || 4100);
    for buffer in buffers.iter_mut().filter(|_| rng.u8(..10) > 0) {
        *buffer = arena.copy_of(&[&[0; 5000]]);
    }
    assert!(arena.taken_bytes() > capacities(&buffers) * 3 / 2);
    defragment(&arena, &mut buffers);
    assert!(!arena.is_fragmented() && arena.taken_bytes() < capacities(&buffers) * 102 / 100);
}

#[test]
fn slots_that_were_freed_past_a_held_lock_do_not_keep_their_slabs() {
    let arena = Arena::new(ChunkPool::default());
    let mut buffers = filled(&arena, 2000, || 4100);
    let class = &arena.shared().classes[buffers[0].class().index()];
    Rng::with_seed(1).shuffle(&mut buffers);
    buffers.truncate(1000);
    assert!(arena.is_fragmented());
    let lock = class.slabs.lock();
    drop(buffers);
    drop(lock);
    assert_eq!((arena.is_fragmented(), arena.taken_bytes()), (false, 0));
}

#[test]
fn buffers_may_outlive_their_arena_which_goes_with_the_last_of_them() {
    let arena = Arena::new(ChunkPool::default());
    let shared = Arc::downgrade(arena.shared());
    let mut buffers = filled(&arena, 20_000, || 4100);
    buffers.truncate(19_999);
    let other = Arena::new(ChunkPool::default());
    let mut moved = buffers.pop();
    other.append(&mut moved, &[&[0; 4000]]);
    assert_eq!(
        (arena.used_bytes(), other.used_bytes()),
        (capacities(&buffers), capacities(&moved))
    );
    let half = buffers.split_off(10_000);
    thread::scope(|scope| {
        scope.spawn(|| drop(half));
        drop(arena);
    });
    assert!(buffers.iter().zip(0..).all(|(buffer, number)| **buffer == [number as u8; 4100]));
    // This frees one through a cache that is never used again.
    CACHE.set(CACHES / 2);
    buffers.pop();
    CACHE.set(0);
    drop(buffers);
    assert_eq!(shared.strong_count(), 0);
}

#[test]
fn a_thread_that_stops_while_it_holds_locks_delays_no_other() {
    let arena = Arena::new(ChunkPool::default());
    let mut buffers = filled(&arena, 2000, || 4100);
    let class = &arena.shared().classes[buffers[0].class().index()];
    let locks = (arena.shared().caches[0].slots.lock(), class.slabs.lock());
    let (done, is_done) = mpsc::channel();
    thread::scope(|scope| {
        scope.spawn(|| {
            buffers.extend(filled(&arena, 100, || 4100));
            buffers.drain(..1000);
            done.send(()).unwrap();
        });
        let outcome = is_done.recv_timeout(std::time::Duration::from_secs(60));
        drop(locks);
        outcome.unwrap();
    });
    assert_eq!(arena.used_bytes(), capacities(&buffers));
}
