//! Runs the real code of the page cache, of the tails and of the memtables under the model
//! checker `loom`.
//!
//! Loom tries every order in which the threads can take their locks and use their atomics, and lets
//! each load see any older value that its memory ordering allows. So these tests do not depend on luck.
//! Run them with `cargo test -p tidewell-engine --features loom --lib interleavings`.

mod memtable;
mod page_cache;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use loom::thread::{Builder, JoinHandle};
use tidewell_index::Index;
use tidewell_index::testing::{TestBucket, create_tenant};
use tidewell_resources::{ChunkPool, Meter};
use tidewell_store::Store;
use tidewell_types::{Change, Generation, Lsn, PAGE_BYTES, Page, PageNo, TenantSettings};

use crate::memtable::{CarryOver, Memtable, ParsedBatch};

/// An order is tried if it stops a thread that could go on at most this often.
/// `LOOM_MAX_PREEMPTIONS` overrides it.
const PREEMPTIONS: usize = 2;
/// Pages live on the stack, and loom's default is too small for them.
const STACK_WORDS: usize = 32 << 10;

/// Runs `scenario` in every order, and returns how many orders there were.
fn explore(scenario: impl Fn() + Send + Sync + 'static) -> usize {
    let mut model = loom::model::Builder::new();
    model.preemption_bound.get_or_insert(PREEMPTIONS);
    model.max_branches = 10_000;
    let (scenario, orders) = (Arc::new(scenario), Arc::new(AtomicUsize::new(0)));
    let counted = orders.clone();
    model.check(move || {
        counted.fetch_add(1, Relaxed);
        let scenario = scenario.clone();
        spawn(move || scenario()).join().unwrap();
    });
    orders.load(Relaxed)
}

fn spawn(work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    Builder::new().stack_size(STACK_WORDS).spawn(work).unwrap()
}

/// The change at position `lsn` adds 1 to byte `lsn` of its page, so a page shows which changes it
/// lacks, and which it has had twice.
fn increments(changes: impl IntoIterator<Item = (PageNo, u64)>) -> ParsedBatch {
    let mut batch = ParsedBatch::default();
    for (page, lsn) in changes {
        let mut record = Vec::new();
        Change::<&[u8]>::Add { offset: lsn as u16, value: 1 }.encode(&mut record);
        batch.push(page, Lsn(lsn), &record, false);
    }
    batch
}

/// A page that has had the increments at these positions.
fn page_after(lsns: impl IntoIterator<Item = u64>) -> Page {
    let mut page = [0; PAGE_BYTES];
    lsns.into_iter().for_each(|lsn| page[lsn as usize] += 1);
    page
}

fn empty_layer(start: u64) -> Arc<Memtable> {
    Arc::new(Memtable::new(
        Lsn(start),
        CarryOver::default(),
        &ChunkPool::default(),
        &Meter::default(),
    ))
}

/// A view needs an index, though nothing here looks at it.
fn any_index() -> Arc<Index> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(async {
        let (bucket, name) = (TestBucket::new(1), "a".parse().unwrap());
        let store = Store::new(bucket.clone(), bucket.options());
        let settings = TenantSettings::default();
        create_tenant(&store, &name, Generation(1), settings).await.unwrap().index().clone()
    })
}
