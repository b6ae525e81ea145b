//! The second pass over a large append, which packs its records, inserts them and cuts their chains.
//!
//! A writer has one append in flight, so the time that an append takes bounds its tenant's rate. The
//! pass is therefore divided among threads by the leaves of the page table. Each *shard* scans all the
//! entries and takes the records of its own leaves. So a page gets its records in order, and two shards
//! seldom want one lock.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tidewell_pages::LeafNo;
use tidewell_resources::{Charge, PROCESS_MEMORY};
use tidewell_types::{Error, Lsn, PageNo};
use tokio::runtime::Handle;
use tokio::task::yield_now;

use super::parse::{BATCH_BYTES, Batches, joined, parse_batch};
use crate::memtable::{Memtable, WriterTimes};
use crate::state::attachment::Attachment;
use crate::write::inline_image::cut_in_slices;

/// One append takes at most this many threads, and at most two thirds of its runtime's.
const MOST_SHARDS: usize = 4;

/// What the shards of one append have in common.
struct Insertion {
    attachment: Arc<Attachment>,
    layer: Arc<Memtable>,
    entries: Bytes,
    batches: Batches,
    /// The memory that the append was admitted for, less what the memtable has taken.
    reserved: Mutex<Charge>,
    shards: usize,
}

/// Inserts the `batches` that the first pass has found in `entries`, and cuts the chains that grow long.
/// It stops half way only if the attachment has ended, after which nothing reads or flushes the layer.
pub async fn insert_and_cut(
    attachment: &Arc<Attachment>,
    layer: &Arc<Memtable>,
    entries: Bytes,
    batches: Batches,
    reserved: Charge,
) -> Result<(), Error> {
    let workers = Handle::current().metrics().num_workers();
    // Every shard scans all the entries, which is wasted while other appends need the threads too.
    let share = reserved.bytes() as f64 / reserved.meter().bytes().max(1) as f64;
    let threads = (workers * 2 / 3).min((share * workers as f64).ceil() as usize);
    // Less WAL than a batch would cost more to hand over than to insert.
    let shards = (entries.len() / BATCH_BYTES).min(threads).clamp(1, MOST_SHARDS);
    let insertion = Arc::new(Insertion {
        attachment: attachment.clone(),
        layer: layer.clone(),
        entries,
        batches,
        reserved: reserved.into(),
        shards,
    });
    let insertions = std::iter::repeat_n(insertion, shards).enumerate();
    let long_chains = in_parallel(insertions.map(|(shard, it)| it.insert(shard))).await?;
    let cuts = long_chains.into_iter().filter(|it| !it.is_empty()).map(|long_chains| {
        let (attachment, layer) = (attachment.clone(), layer.clone());
        async move {
            cut_in_slices(&attachment, &layer, long_chains).await;
            Ok(())
        }
    });
    in_parallel(cuts).await?;
    attachment.check_live()
}

impl Insertion {
    /// Inserts the records of one shard, and returns where chains have grown long.
    async fn insert(self: Arc<Self>, shard: usize) -> Result<Vec<(PageNo, Lsn)>, Error> {
        let Insertion { attachment, layer, entries, batches, reserved, shards } = &*self;
        let (mut long_chains, now_ms) = (Vec::new(), attachment.context.store.unix_ms());
        for &batch in batches {
            let is_own = |page| LeafNo::of(page).shard_among(*shards) == shard;
            let (batch, times) = parse_batch(&attachment.context, entries, batch, is_own);
            // Every shard finds the same times.
            let times = if shard == 0 { times } else { WriterTimes::default() };
            PROCESS_MEMORY.wait_for_room().await;
            attachment.check_live()?;
            let inserted = layer.insert(&attachment.reader.pages, batch, entries, (&times, now_ms));
            reserved.lock().release(inserted.memory_bytes);
            long_chains.extend(inserted.long_chains);
            yield_now().await;
        }
        Ok(long_chains)
    }
}

/// Runs the first job in this task and each other in a task of its own, and waits for them all.
async fn in_parallel<T: Send + 'static>(
    jobs: impl Iterator<Item = impl Future<Output = Result<T, Error>> + Send + 'static>,
) -> Result<Vec<T>, Error> {
    let mut jobs = Vec::from_iter(jobs).into_iter();
    let Some(own) = jobs.next() else { return Ok(Vec::new()) };
    let (own, others) = join(own, join_all(jobs.map(tokio::spawn))).await;
    std::iter::once(own).chain(others.into_iter().map(|outcome| joined(outcome)?)).collect()
}
