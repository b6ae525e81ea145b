//! Brings what several reads will need into the processor's cache, so that their waits overlap.
//!
//! A read follows about 25 pointers, in chains of up to 12, and little of that memory is cached. A load
//! that is waited for alone takes 300 to 450 ns, and one among eight about 60. So each loop here takes
//! one step for every page, and touches only what an earlier loop has asked for.

use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_resources::{PrefetchBatch, prefetch_memory};
use tidewell_types::{Lsn, PageNo};

use super::footprint::Footprint;
use crate::memtable::{ChainPrefetch, Memtable};
use crate::state::view::View;
use crate::tenant::Tenant;

/// How many reads are prefetched together. A thread can borrow eight `ArcSwap`s without counting
/// references, and a memtable needs one of those.
pub const READS_AT_ONCE: usize = 7;
/// How many pages are prefetched together. Their bases fill the processor's first cache.
pub const PAGES_AT_ONCE: usize = 12;
/// Late reads make a tenant keep many memtables, and a busy page has a base in each.
const MEMTABLES_AT_ONCE: usize = 3;
/// Enough to reach the sixth segment of a page in a memtable.
const STEPS: usize = 10;

/// The pages that a read is expected to ask for. Nothing in it has been checked.
#[derive(Clone, Copy)]
pub struct ExpectedRead<'a> {
    /// The name of its tenant.
    pub tenant: &'a str,
    /// Its position.
    pub lsn: Lsn,
    /// Its pages.
    pub pages: &'a [PageNo],
}

/// Hints at where the tenants of these reads were last found, before they are looked up.
pub fn prefetch_tenants(reads: &[ExpectedRead]) {
    let batch = &mut PrefetchBatch::default();
    reads.iter().for_each(|read| prefetch_memory(Footprint::of(read.tenant)));
    reads.iter().for_each(|read| Footprint::of(read.tenant).prefetch(batch));
    batch.issue();
}

/// Hints at the tenants of these reads, and then at their first pages.
pub fn prefetch_reads(reads: &[(&Tenant, ExpectedRead)]) {
    reads.iter().for_each(|(tenant, _)| tenant.0.prefetch());
    let views: SmallVec<[_; READS_AT_ONCE]> =
        reads.iter().map(|(tenant, _)| tenant.0.reader.view.load()).collect();
    for ((tenant, _), view) in reads.iter().zip(&views) {
        prefetch_memory::<View>(view);
        tenant.0.prefetch_liveness();
    }
    let pages = views.iter().zip(reads).flat_map(|(view, (_, read))| {
        read.pages.iter().map(move |&page| (&***view, read.lsn, page))
    });
    prefetch_pages(pages);
    if tidewell_resources::x::on(1) {
    for ((tenant, read), view) in reads.iter().zip(&views) {
        Footprint::of(read.tenant).record(tenant, view);
    }
    }
}

/// Hints at the cached bases, the tails and the recent records of the first [`PAGES_AT_ONCE`] pages.
pub fn prefetch_pages<'a>(pages: impl Iterator<Item = (&'a View, Lsn, PageNo)>) {
    let pages: SmallVec<[_; PAGES_AT_ONCE]> = pages.take(PAGES_AT_ONCE).collect();
    let mut chains = SmallVec::<[ChainPrefetch; 2 * PAGES_AT_ONCE]>::new();
    let batch = &mut PrefetchBatch::default();
    use tidewell_resources::x; x::add(0,1); x::add(1,pages.len() as u64);
    for step in 0..STEPS {
        if x::on(7) && step > 4 && chains.is_empty() { break; }
        if step > 2 { x::add(20 + step, chains.len() as u64); }
        let _t = x::T::new(10+step);
        // Taking a lock waits for all earlier loads, so the tails' map is searched in a loop without one.
        for &(view, _, page) in &pages {
            view.tails.iter().for_each(|tails| tails.prefetch(page, step, batch));
        }
        for &(view, lsn, page) in &pages {
            match step {
                0 => batch.add(&view.recent[..]),
                1 => (view.recent.iter().rev().take(MEMTABLES_AT_ONCE)).for_each(|layer| {
                    batch.add_at(Arc::as_ptr(layer).addr(), align_of::<Memtable>())
                }),
                2 => (view.recent_below(lsn).take(MEMTABLES_AT_ONCE))
                    .for_each(|layer| chains.push(ChainPrefetch::new(layer, page, lsn))),
                _ => break,
            }
        }
        chains.retain(|chain| chain.step(batch));
        for &(view, _, page) in &pages {
            view.page_cache.iter().for_each(|bases| bases.prefetch(page, step, batch));
        }
        batch.issue();
    }
}
