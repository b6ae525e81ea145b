use std::collections::HashMap;

use super::*;

fn group(serial: u64) -> Arc<CacheGroup> {
    Arc::new(CacheGroup::new(serial))
}

/// Reads an item, and puts a page-sized one there if it is missing. True for a hit.
fn read(cache: &SlabCache, group: &Arc<CacheGroup>, number: u64) -> bool {
    let mut place = cache.place(group, number);
    let is_hit = place.is_taken();
    if is_hit {
        place.record_hit()
    } else {
        place.put(&[7; 4000])
    }
    is_hit
}

#[test]
fn an_item_is_what_was_last_written_or_missing_while_the_limit_moves() {
    const MOST: u64 = 1 << 20;
    let (cache, group) = (SlabCache::new(ChunkPool::default(), MOST), group(0));
    let (mut random, mut model) = (fastrand::Rng::with_seed(1), HashMap::new());
    let (mut limit, mut hits) = (MOST, 0);
    for _ in 0..60_000 {
        let number = random.u64(..300);
        let longest = if random.bool() { 700 } else { MAX_ITEM_BYTES + 100 };
        let mut bytes = vec![0; random.usize(..longest)];
        random.fill(&mut bytes);
        let mut place = cache.place(&group, number);
        if place.is_taken() {
            let expected: &Vec<u8> = &model[&number];
            assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]) == Some(expected));
            place.record_hit();
            hits += 1;
        }
        match random.u8(..100) {
            0..95 => {
                place.put(&bytes);
                model.insert(number, bytes);
            }
            95..99 => {
                place.remove();
                model.remove(&number);
            }
            _ => {
                drop(place);
                limit = random.u64(..MOST);
                cache.set_limit(limit);
            }
        }
        assert!(cache.taken_bytes() <= limit);
    }
    assert!(hits > 5000, "{hits}");
    cache.set_limit(0);
    assert_eq!((cache.used_bytes(), cache.taken_bytes(), group.items()), (0, 0, 0));
}

#[test]
fn an_item_with_any_flipped_bit_is_dropped_and_counted() {
    const BYTES: usize = CELL_BYTES + 100;
    let (cache, group) = (SlabCache::new(ChunkPool::default(), 1 << 20), group(0));
    let mut damaged = 0;
    for bit in 0..8 * BYTES {
        cache.place(&group, 7).put(&[3; BYTES]);
        let mut place = cache.place(&group, 7);
        assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]).is_some());

        let Shard { entries, chunks, .. } = &mut *place.shard;
        let cell = entries[place.index.unwrap()].cells[bit / 8 / CELL_BYTES];
        cell_mut(chunks, cell)[bit / 8 % CELL_BYTES] ^= 1 << (bit % 8);
        assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]).is_none(), "bit {bit} went unnoticed");
        drop(place);
        damaged += 1;
        assert_eq!((cache.damaged_items.get(), cache.used_bytes()), (damaged, 0));
    }
}

#[test]
fn a_scan_leaves_the_hot_items_of_its_own_family_and_of_others() {
    let (cache, [scanned, other]) =
        (SlabCache::new(ChunkPool::default(), 8 << 20), [0, 1].map(group));
    let (mut random, mut misses) = (fastrand::Rng::with_seed(1), 0);
    // It has room for about 2,000, and plain LRU would miss over a third of these.
    for step in 0..60_000 {
        (0..3).for_each(|turn| _ = read(&cache, &scanned, 1000 + 3 * step + turn));
        let is_hit = read(&cache, [&scanned, &other][step as usize % 2], random.u64(..300));
        misses += u32::from(!is_hit && step >= 10_000);
    }
    assert!(misses < 2500, "{misses} of 50,000");
}

#[test]
fn a_family_that_becomes_hot_replaces_one_that_was_hotter() {
    let (cache, [old, new]) = (SlabCache::new(ChunkPool::default(), 8 << 20), [0, 1].map(group));
    let mut random = fastrand::Rng::with_seed(1);
    let mut misses =
        |group, reads| (0..reads).filter(|_| !read(&cache, group, random.u64(..1700))).count();
    misses(&old, 500_000);
    misses(&new, 60_000);
    assert!(misses(&new, 10_000) < 300);
}

#[test]
fn shedding_many_chunks_at_once_keeps_the_other_items_intact_and_the_shards_even() {
    const MOST: u64 = 4 * SHARD_BYTES;
    let (cache, group) = (SlabCache::new(ChunkPool::default(), MOST), group(0));
    let contents =
        |number: u64| Vec::from_iter((0..500).flat_map(|at| (number + at).to_le_bytes()));
    (0..10_000).for_each(|number| cache.place(&group, number).put(&contents(number)));
    for limit in [MOST / 4 * 3, MOST / 2, MOST / 8] {
        cache.set_limit(limit);
        assert!((limit / 16 * 15..=limit).contains(&cache.taken_bytes()));
        let held = Vec::from_iter(cache.shards.iter().map(|it| it.0.lock().chunks.len()));
        assert!(held.iter().all(|a| held.iter().all(|b| 4 * a <= 5 * b)), "{held:?}");
        let mut kept_bytes = 0;
        for number in 0..10_000 {
            let mut place = cache.place(&group, number);
            if place.is_taken() {
                assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]) == Some(&contents(number)));
                kept_bytes += 4000;
            }
        }
        assert!(kept_bytes > limit / 8 * 7, "{kept_bytes} of {limit}");
    }
}
