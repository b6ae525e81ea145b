//! A layer retires and is folded while other threads read, cache and evict the page that it changes.
//!
//! The page changes at every position. The saved layers end at [`SAVED`], the layer that retires ends at
//! [`RETIRING`], and the memtable above it ends at [`INGESTED`]. Whatever the order, a read from the
//! cache must be exact or miss, both during the race and after it.

use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
use tidewell_cache::{CachedBase, PageCache};
use tidewell_index::Index;
use tidewell_layer::Version;
use tidewell_resources::Meter;
use tidewell_types::{Change, Lsn, PAGE_BYTES, PageNo, Record, Redo, SyntheticRedo, pack};

use super::{any_index, empty_layer, explore, increments, page_after, spawn};
use crate::memtable::ParsedBatch;
use crate::read::peek_cached;
use crate::shared::time_slice::TimeSlice;
use crate::state::view::View;
use crate::sync::ArcSwap;
use crate::tails::{Tails, TailsBuilder};
use crate::write::retire::{fold_tails, prepend_tails, retire_oldest};

const PAGE: PageNo = PageNo(7);
const SAVED: u64 = 1;
const RETIRING: u64 = 3;
const INGESTED: u64 = 15;

#[derive(Clone, Copy, Debug)]
enum Actor {
    /// Builds the page from its layers at this position, and offers it to the cache.
    Miss(u64),
    /// Reads the page from the cache at this position.
    Hit(u64),
    /// Drops the tenant's cached pages.
    Evict,
    /// Acts on the view from before the race.
    Slow(&'static Actor),
}

const ACTORS: [Actor; 6] = [
    Actor::Miss(SAVED),
    Actor::Miss(RETIRING - 1),
    Actor::Miss(INGESTED),
    Actor::Hit(RETIRING - 1),
    Actor::Hit(INGESTED),
    Actor::Evict,
];

impl Actor {
    fn act(self, current: &ArcSwap<View>) {
        match self {
            Actor::Miss(lsn) => {
                let mut packed = Vec::new();
                pack(&SyntheticRedo.base_of(&page_after(1..=lsn)), &mut packed);
                let base =
                    CachedBase { packed: &packed, changed_at: Lsn(lsn), proven_through: Lsn(0) };
                current.load().page_cache.as_ref().unwrap().offer(PAGE, Lsn(lsn), base);
            }
            Actor::Hit(lsn) => _ = is_cached_and_exact(&current.load(), lsn),
            Actor::Evict => current.rcu(|view| view.without_cached_pages()),
            Actor::Slow(actor) => actor.act(current),
        }
    }
}

/// Returns false for a miss, and panics at a wrong page.
fn is_cached_and_exact(view: &View, lsn: u64) -> bool {
    let (mut found, slice) = ([0; PAGE_BYTES], TimeSlice::default());
    let read = peek_cached(&SyntheticRedo, view, PAGE, Lsn(lsn), &mut found, &slice);
    let is_right = read.is_none() || found == page_after(1..=lsn);
    assert!(is_right, "the cached page at {lsn} begins with {:?}", &found[..16]);
    read.is_some()
}

/// The page's last version in the layer that retires.
#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Record,
    /// A base that the server made, which retiring always caches.
    Cut,
    /// A base from the writer, which retiring caches only in place of an earlier one.
    WrittenImage,
}

fn view_before_the_race(index: Arc<Index>, ending: Ending) -> View {
    let (retiring, open) = (empty_layer(SAVED), empty_layer(RETIRING));
    let base = SyntheticRedo.base_of(&page_after(1..=RETIRING));
    let last_increment = if ending == Ending::WrittenImage { RETIRING - 1 } else { RETIRING };
    retiring.insert(&increments((SAVED + 1..=last_increment).map(|lsn| (PAGE, lsn))));
    match ending {
        Ending::Record => {}
        Ending::Cut => retiring.cut(PAGE, Lsn(RETIRING), &base),
        Ending::WrittenImage => {
            let mut batch = ParsedBatch::default();
            batch.push(PAGE, Lsn(RETIRING), &base, true);
            retiring.insert(&batch);
        }
    }
    retiring.freeze(Lsn(RETIRING));
    open.insert(&increments((RETIRING + 1..=INGESTED).map(|lsn| (PAGE, lsn))));
    let kept = Some(PageCache::with_own_cache(Lsn(SAVED)));
    let tails = Some(Arc::new(Tails::empty(Lsn(SAVED), Meter::default())));
    View { page_cache: kept, tails, recent: vec![retiring, open], ..View::of_saved(index) }
}

/// Puts the saved changes beneath the tails.
fn load_tails(view: &ArcSwap<View>) {
    let mut builder = TailsBuilder::new(Lsn(0)..Lsn(SAVED), Meter::default());
    let mut record = Vec::new();
    Change::<&[u8]>::Add { offset: SAVED as u16, value: 1 }.encode(&mut record);
    let version = Version { page: PAGE, lsn: Lsn(SAVED), record: Record::Plain(&record) };
    builder.add(&SyntheticRedo, version).unwrap();
    builder.end_page(PAGE);
    prepend_tails(view, &builder.finish(), async || {}).now_or_never().unwrap().unwrap();
}

fn race_with_every_pair_of_actors(starts_cached: bool, ending: Ending) {
    race(&ACTORS, |_| {}, starts_cached, ending);
}

/// Retiring adds a layer's records to the page's tail, or replaces its base if they end in an image.
fn race(
    actors: &[Actor],
    before_retiring: fn(&ArcSwap<View>),
    starts_cached: bool,
    ending: Ending,
) {
    let index = any_index();
    let pairs = actors.iter().copied().combinations_with_replacement(2);
    for (actors, limit_bytes) in pairs.cartesian_product([0, u64::MAX]) {
        print!("{actors:?}: ");
        let index = index.clone();
        let orders = explore(move || {
            let view = view_before_the_race(index.clone(), ending);
            let view = Arc::new(ArcSwap::from_pointee(view));
            if starts_cached {
                Actor::Miss(SAVED).act(&view);
            }
            let start = |&actor: &Actor| {
                let view = match actor {
                    Actor::Slow(_) => Arc::new(ArcSwap::from_pointee(View::clone(&view.load()))),
                    _ => view.clone(),
                };
                spawn(move || actor.act(&view))
            };
            let threads = Vec::from_iter(actors.iter().map(start));
            before_retiring(&view);
            retire_oldest(&view, &SyntheticRedo, limit_bytes, async || {}).now_or_never().unwrap();
            let fold = fold_tails(&view, &SyntheticRedo, Lsn(RETIRING), async || {});
            fold.now_or_never().unwrap().unwrap();
            threads.into_iter().for_each(|thread| thread.join().unwrap());

            let is_cached = is_cached_and_exact(&view.load(), INGESTED);
            // A cache that kept nothing would pass every other check.
            let evicts = actors.iter().any(|actor| matches!(actor, Actor::Evict));
            assert!(is_cached || evicts || !starts_cached, "the page was lost");
        });
        println!("{orders} orders");
    }
}

#[test]
fn a_page_that_is_cached_while_its_layer_retires_lacks_no_change() {
    race_with_every_pair_of_actors(false, Ending::Record);
}

#[test]
fn a_cached_page_gets_each_record_of_a_retiring_layer_once() {
    race_with_every_pair_of_actors(true, Ending::Record);
}

#[test]
fn a_cached_page_that_a_retiring_layer_replaces_stays_exact() {
    race_with_every_pair_of_actors(true, Ending::Cut);
}

#[test]
fn a_cut_that_retiring_caches_beside_misses_and_evictions_stays_exact() {
    race_with_every_pair_of_actors(false, Ending::Cut);
}

#[test]
fn a_base_from_beneath_loaded_tails_is_never_used_without_them() {
    let actors = [
        Actor::Miss(0),
        Actor::Slow(&Actor::Miss(SAVED)),
        Actor::Hit(INGESTED),
        Actor::Slow(&Actor::Hit(INGESTED)),
        Actor::Evict,
    ];
    race(&actors, load_tails, false, Ending::Record);
}

#[test]
fn a_base_that_is_cached_late_is_not_used_beneath_the_tail_of_a_later_one() {
    race(&[Actor::Miss(SAVED), Actor::Hit(INGESTED)], |_| {}, false, Ending::WrittenImage);
}
