//! Asks tenants for images when what lies above their last ones takes too much of the server.
//!
//! | Resource | Taken by | Target |
//! |---|---|---|
//! | Memory | The flushed records in the page tables | A quarter of the room for the cache |
//! | Disk | The newest images and the deltas above them, all of which reads at the tip may need | Three quarters. The rest is for jobs in progress. |
//!
//! Only as many are asked as bring the rest back under the target. So images are made at the rate at
//! which the log grows, and none are made while there is room.
//!
//! A tenant is asked only if its log has [paid for](paid_cost) the images. So they cost at most twice
//! the log, however large the tenant is. Until then its tails stay while they fit, and are shed
//! when they do not.
//!
//! Images that are late free more for the same work, and catch up by themselves. Meanwhile the tails
//! take memory from the bases, and a miss stays one read of the disk. How late they are is the server's
//! [`Debt`], which is measured here and nowhere else.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_resources::Debt;
use tokio::time::sleep;

use super::Host;
use crate::compact::TopSizes;
use crate::compact::depth::debt_to_readers;
use crate::state::attachment::Attachment;
use crate::state::reader::Reader;
use crate::state::view::View;
use crate::tenant::Tenant;

/// Each review looks at every tenant.
const REVIEW_PERIOD: Duration = Duration::from_millis(200);
/// The disk is reviewed whenever this share of it has been flushed.
const DISK_REVIEW_SHARE: u64 = 128;

/// What one tenant has of a resource.
#[derive(Default)]
struct Holding {
    /// What stays, whether or not it gets images.
    fixed_bytes: u64,
    /// What images would free.
    freed_bytes: u64,
    /// The cost of those, if the log has paid for them.
    cost_bytes: Option<u64>,
}

impl Host {
    /// A standing job.
    pub(super) async fn ask_for_images_when_short(self: Arc<Self>) {
        let (context, mut reviewed_bytes) = (&self.context, 0);
        let mut of_disk = Debt::default();
        loop {
            let target_bytes = context.tail_target_bytes.load(Relaxed);
            let of_memory = match context.page_pool.tail_bytes() > target_bytes {
                true => self.ask_for_images(target_bytes, memory_of),
                false => Debt::default(),
            };
            let disk_bytes = context.cache.disk_limit_bytes();
            let flushed_bytes = context.metrics.flushed_bytes.get();
            let has_news = flushed_bytes - reviewed_bytes > disk_bytes / DISK_REVIEW_SHARE;
            if disk_bytes > 0 && (has_news || of_disk.share() > 0.0) {
                reviewed_bytes = flushed_bytes;
                of_disk = self.ask_for_images(disk_bytes / 4 * 3, disk_of);
            }
            // Readers and writers give way to compaction, which is of no use while that cannot work.
            let mut debt = Debt::default();
            if context.compactions.is_busy() && !context.store.seems_down_for_writes() {
                let of_readers = self.tenants().into_iter().map(|it| debt_to_readers(&it.0));
                // Tails can be evicted, and readers gain nothing from a slower log. So only the disk's
                // debt goes so far that it slows writers.
                debt = of_readers.fold(of_memory, Debt::max).min(Debt::SLOWING).max(of_disk);
            }
            context.cache.debt().set(debt);
            sleep(REVIEW_PERIOD).await;
            context.memory_was_divided.notified().await;
        }
    }

    /// Asks those first that have held the most for longest, relative to the cost of their images. A
    /// tenant's period then goes with one over the square root of its rate of log, which writes the
    /// fewest bytes for a given target.
    ///
    /// Returns by how much the room is overdrawn. What no images are wanted for counts as room.
    fn ask_for_images(&self, target_bytes: u64, holding_of: fn(&Attachment) -> Holding) -> Debt {
        let (mut all_fixed_bytes, mut all_freed_bytes, mut staying_bytes) = (0, 0, 0);
        let mut candidates = Vec::new();
        for Tenant(attachment) in self.tenants() {
            let Holding { fixed_bytes, freed_bytes, cost_bytes } = holding_of(&attachment);
            all_fixed_bytes += fixed_bytes;
            // It would not make them, so they would be late for ever.
            if attachment.reader.view.load().index.is_unwritten_branch() {
                continue;
            }
            all_freed_bytes += freed_bytes;
            if !attachment.wants_images.load(Relaxed) {
                staying_bytes += freed_bytes;
                let worth = cost_bytes.map(|cost| worth(&attachment, freed_bytes, cost));
                candidates.extend(worth.map(|worth| (worth, freed_bytes, attachment)));
            }
        }
        candidates.sort_unstable_by_key(|&(worth, bytes, _)| (worth, bytes));
        // A disk that hardly holds the images would otherwise have them made as often as is allowed.
        let room_bytes = target_bytes.saturating_sub(all_fixed_bytes).max(all_fixed_bytes / 2);
        while staying_bytes > room_bytes
            && let Some((_, bytes, attachment)) = candidates.pop()
        {
            attachment.wants_images.store(true, Relaxed);
            attachment.wake.compactor.notify_one();
            staying_bytes -= bytes;
        }
        Debt::new(all_freed_bytes as f64 / staying_bytes.max(room_bytes) as f64 - 1.0)
    }
}

fn worth(attachment: &Attachment, freed_bytes: u64, cost_bytes: u64) -> Duration {
    attachment.imaged_at.lock().elapsed().mul_f64(freed_bytes as f64 / cost_bytes as f64)
}

/// What images would write, if they would free anything and cover half as much log. Tails are a
/// measure of that log too, since deltas are compressed.
fn paid_cost(attachment: &Attachment, view: &View, freed_bytes: u64) -> Option<u64> {
    let top = view.index_load.top;
    if freed_bytes == 0 || top.delta_bytes == 0 {
        return None;
    }
    let cost = top.without(attachment.changed_ranges.unchanged_bytes(view)).image_cost_bytes();
    (2 * top.delta_bytes.max(freed_bytes) >= cost).then_some(cost)
}

/// The tails of a tenant that nobody reads are simply evicted. Those that begin below the newest images
/// are about to be folded, and do not count either.
fn memory_of(attachment: &Attachment) -> Holding {
    let Reader { view, pages, traffic, .. } = &attachment.reader;
    let view = view.load();
    let counts = traffic.is_in_use() && pages.floor() >= view.newest_image;
    let freed_bytes = if counts { pages.tail_bytes() } else { 0 };
    Holding { fixed_bytes: 0, freed_bytes, cost_bytes: paid_cost(attachment, &view, freed_bytes) }
}

fn disk_of(attachment: &Attachment) -> Holding {
    if !attachment.reader.traffic.is_in_use() || attachment.reader.write_around.is_on() {
        return Holding::default();
    }
    let view = attachment.reader.view.load();
    let TopSizes { image_bytes, delta_bytes } = view.index_load.top;
    let cost_bytes = paid_cost(attachment, &view, delta_bytes);
    Holding { fixed_bytes: image_bytes, freed_bytes: delta_bytes, cost_bytes }
}
