use std::collections::HashMap;

use super::*;

fn group(serial: u64) -> Arc<CacheGroup> {
    Arc::new(CacheGroup::new(serial))
}

/// Reads an item, and puts a page-sized one there if it is missing. True for a hit.
fn read(cache: &SlabCache, group: &Arc<CacheGroup>, number: u64) -> bool {
    let mut place = cache.place(group, number);
    let is_hit = place.lsn().is_some();
    if is_hit {
        place.record_hit()
    } else {
        place.put(Stamp::default(), &[7; 4000])
    }
    is_hit
}

#[test]
fn an_item_is_what_was_last_written_or_missing_while_the_limit_moves() {
    const MOST: u64 = 1 << 20;
    let (cache, group) = (SlabCache::new(ChunkPool::default(), MOST), group(0));
    let (mut random, mut model) = (fastrand::Rng::with_seed(1), HashMap::new());
    let (mut limit, mut hits) = (MOST, 0);
    for step in 0..60_000 {
        let (number, lsn) = (random.u64(..300), Lsn(step));
        let longest = if random.bool() { 700 } else { MAX_ITEM_BYTES + 100 };
        let mut bytes = vec![0; random.usize(..longest)];
        random.fill(&mut bytes);
        let mut place = cache.place(&group, number);
        if let Some(found_lsn) = place.lsn() {
            let (expected_lsn, expected): &(Lsn, Vec<u8>) = &model[&number];
            assert_eq!(found_lsn, *expected_lsn);
            assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]) == Some(expected));
            place.record_hit();
            hits += 1;
        }
        match random.u8(..100) {
            0..95 => {
                place.put(Stamp { changed_at: lsn, proven_through: lsn }, &bytes);
                model.insert(number, (lsn, bytes));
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
    for bit in 0..8 * BYTES + 128 {
        cache.place(&group, 7).put(Stamp::default(), &[3; BYTES]);
        let mut place = cache.place(&group, 7);
        assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]).is_some());

        let Shard { entries, chunks, .. } = &mut *place.shard;
        let entry = &mut entries[place.index.unwrap()];
        match bit.checked_sub(8 * BYTES) {
            None => {
                let cell = cell_mut(chunks, entry.cells[bit / 8 / CELL_BYTES]);
                cell[bit / 8 % CELL_BYTES] ^= 1 << (bit % 8);
            }
            Some(bit @ ..64) => entry.stamp.changed_at.0 ^= 1 << bit,
            Some(bit) => entry.stamp.proven_through.0 ^= 1 << (bit - 64),
        }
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
fn a_stream_of_misses_does_not_wear_away_items_that_are_read_far_more_often() {
    let (cache, [useful, missing]) =
        (SlabCache::new(ChunkPool::default(), 8 << 20), [0, 1].map(group));
    let mut random = fastrand::Rng::with_seed(1);
    // These nearly fill the cache, and nothing puts them back once they are evicted.
    (0..1900).for_each(|number| _ = read(&cache, &useful, number));
    for _ in 0..100_000 {
        let mut place = cache.place(&useful, random.u64(..1900));
        place.lsn().inspect(|_| place.record_hit());
        drop(place);
        let number = random.u64(..40_000);
        if cache.place(&missing, number).admit(4000) {
            read(&cache, &missing, number);
        }
    }
    assert!(useful.items() > 1800 && missing.items() > 0, "{} are left", useful.items());
}

#[test]
fn shedding_many_chunks_at_once_keeps_the_other_items_intact_and_the_shards_even() {
    const MOST: u64 = 4 * SHARD_BYTES;
    let (cache, group) = (SlabCache::new(ChunkPool::default(), MOST), group(0));
    let contents =
        |number: u64| Vec::from_iter((0..500).flat_map(|at| (number + at).to_le_bytes()));
    (0..10_000)
        .for_each(|number| cache.place(&group, number).put(Stamp::default(), &contents(number)));
    for limit in [MOST / 4 * 3, MOST / 2, MOST / 8] {
        cache.set_limit(limit);
        assert!((limit / 16 * 15..=limit).contains(&cache.taken_bytes()));
        let held = Vec::from_iter(cache.shards.iter().map(|it| it.0.lock().chunks.len()));
        assert!(held.iter().all(|a| held.iter().all(|b| 4 * a <= 5 * b)), "{held:?}");
        let mut kept_bytes = 0;
        for number in 0..10_000 {
            let mut place = cache.place(&group, number);
            if place.lsn().is_some() {
                assert!(place.copy_to(&mut [0; MAX_ITEM_BYTES]) == Some(&contents(number)));
                kept_bytes += 4000;
            }
        }
        assert!(kept_bytes > limit / 8 * 7, "{kept_bytes} of {limit}");
    }
}
