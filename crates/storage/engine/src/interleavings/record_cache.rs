//! Two layers retire into the record cache while other threads read and evict the page's records.
//!
//! The page changes at every position. The first layer makes its item, and the second adds to it.
//! Whatever the order, the page at the start of the cached records, those records, and what the recent
//! memtables have after them must be every change once.

use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
use tidewell_cache::{PageCache, RecordCache};
use tidewell_index::Index;
use tidewell_types::{Lsn, PageNo, Redo, SyntheticRedo};

use super::{any_index, empty_layer, explore, increments, page_after, spawn};
use crate::state::view::View;
use crate::sync::ArcSwap;
use crate::write::retire::retire_oldest;

const PAGE: PageNo = PageNo(7);
/// Where the saved layers end, and then each memtable. The last one stays open.
const ENDS: [u64; 4] = [1, 3, 5, 7];

#[derive(Clone, Copy, Debug)]
enum Actor {
    /// Builds the page from the cached records at this position.
    Read(u64),
    /// Drops the tenant's cached pages and records.
    Evict,
}

const ACTORS: [Actor; 4] = [Actor::Read(2), Actor::Read(4), Actor::Read(7), Actor::Evict];

impl Actor {
    fn act(self, current: &ArcSwap<View>) {
        match self {
            Actor::Read(lsn) => _ = is_cached_and_exact(&current.load(), lsn),
            Actor::Evict => current.rcu(|view| view.without_cached_pages()),
        }
    }
}

/// Returns false for a miss, and panics at a wrong page.
fn is_cached_and_exact(view: &View, lsn: u64) -> bool {
    let Some(records) = view.cached_records(PAGE, Lsn(lsn)) else { return false };
    let mut found = page_after(1..=records.stretch.start.0);
    records.iter().for_each(|(_, record)| SyntheticRedo.apply(record, &mut found).unwrap());
    for layer in &view.recent {
        if let Some(chain) = layer.chain(PAGE, records.stretch.end, Lsn(lsn)) {
            layer.apply(&SyntheticRedo, PAGE, &chain.versions, &mut found);
        }
    }
    assert!(found == page_after(1..=lsn), "the page at {lsn} begins with {:?}", &found[..8]);
    true
}

fn view_before_the_race(index: Arc<Index>) -> View {
    let layer = |(start, end)| {
        let layer = empty_layer(start);
        layer.insert(&increments((start + 1..=end).map(|lsn| (PAGE, lsn))));
        if end < ENDS[3] {
            layer.freeze(Lsn(end));
        }
        layer
    };
    View {
        page_cache: Some(PageCache::with_own_cache(Lsn(ENDS[0]))),
        record_cache: Some(RecordCache::with_own_cache()),
        recent: ENDS.into_iter().tuple_windows().map(layer).collect(),
        ..View::of_saved(index)
    }
}

/// The second layer makes no new items unless `keeps_missing` is set, but must add to those that exist.
fn race_with_every_pair_of_actors(keeps_missing: bool) {
    let index = any_index();
    for actors in ACTORS.into_iter().combinations_with_replacement(2) {
        print!("{actors:?}: ");
        let index = index.clone();
        let orders = explore(move || {
            let view = Arc::new(ArcSwap::from_pointee(view_before_the_race(index.clone())));
            let start = |&actor: &Actor| {
                let view = view.clone();
                spawn(move || actor.act(&view))
            };
            let threads = Vec::from_iter(actors.iter().map(start));
            for caches_records in [true, keeps_missing] {
                let retired = retire_oldest(&view, &SyntheticRedo, caches_records, async || {});
                retired.now_or_never().unwrap();
            }
            threads.into_iter().for_each(|thread| thread.join().unwrap());

            let is_cached = is_cached_and_exact(&view.load(), ENDS[3]);
            // A cache that kept nothing would pass every other check.
            let evicts = actors.iter().any(|actor| matches!(actor, Actor::Evict));
            assert!(is_cached || evicts, "the records were lost");
        });
        println!("{orders} orders");
    }
}

#[test]
fn cached_records_and_the_recent_memtables_have_each_change_once() {
    race_with_every_pair_of_actors(true);
}

#[test]
fn cached_records_are_kept_current_after_the_misses_have_stopped() {
    race_with_every_pair_of_actors(false);
}
