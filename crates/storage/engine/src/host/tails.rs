//! Keeps all tenants' [tails](crate::tails) within their memory.
//!
//! Above half of their limit, tenants are asked for images, which free their tails. Only as many are
//! asked as bring the rest back under that mark, so images are made at the rate at which tails grow,
//! and none are made while memory is plentiful.
//!
//! Above the limit itself, tenants shed their tails. That needs neither the disk nor the store, but
//! their misses then read every delta until their next images.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;

use super::Host;
use crate::compact::image_cost_bytes;
use crate::state::attachment::Attachment;
use crate::tails::Tails;
use crate::tenant::Tenant;

/// Images are not worth their cost unless each byte that they write ends this much use of a byte of
/// memory. Without this floor, a tenant that is too large to be imaged would have all the others
/// imaged at every flush.
const LEAST_WORTH: Duration = Duration::from_secs(4);
/// Each review looks at every tenant.
const REVIEW_PERIOD: Duration = Duration::from_millis(200);

impl Host {
    /// A standing job.
    pub(super) async fn limit_tails(self: Arc<Self>) {
        loop {
            self.context.tails_changed.notified().await;
            while self.relieve_tails() {
                sleep(REVIEW_PERIOD).await;
            }
        }
    }

    /// False if the tails take so little that there is nothing to do.
    fn relieve_tails(&self) -> bool {
        let limit_bytes = self.context.tail_target_bytes.load(Relaxed);
        let bytes = self.context.tail_memory.bytes();
        if bytes > limit_bytes {
            self.shed_largest_tails(bytes - limit_bytes / 16 * 15);
        }
        let is_over = bytes > limit_bytes / 2;
        if is_over {
            self.ask_for_images(limit_bytes / 2);
        }
        is_over
    }

    /// Asks those first whose tails have held the most memory for longest, relative to the cost of
    /// their images. A tenant's period then goes with one over the square root of its rate of log,
    /// which writes the fewest bytes for a given amount of memory.
    fn ask_for_images(&self, target_bytes: u64) {
        let mut staying_bytes = 0;
        let mut candidates = Vec::new();
        for Tenant(attachment) in self.tenants() {
            let (bytes, worth) = weigh(&attachment);
            staying_bytes += bytes;
            candidates.extend((worth >= LEAST_WORTH).then_some((worth, bytes, attachment)));
        }
        candidates.sort_unstable_by_key(|&(worth, bytes, _)| (worth, bytes));
        while staying_bytes > target_bytes
            && let Some((_, bytes, attachment)) = candidates.pop()
        {
            attachment.wants_images.store(true, Relaxed);
            attachment.wake.compactor.notify_one();
            staying_bytes -= bytes;
        }
    }

    /// Those that nobody reads go first, and then the largest.
    fn shed_largest_tails(&self, mut excess_bytes: u64) {
        let weigh = |Tenant(attachment): Tenant| {
            let bytes = attachment.reader.view.load().tails.as_ref()?.bytes();
            (bytes > 0).then_some((bytes, attachment))
        };
        let mut holders: Vec<_> = self.tenants().into_iter().filter_map(weigh).collect();
        holders.sort_by_cached_key(|(bytes, attachment)| (!attachment.reader.is_in_use(), *bytes));
        while excess_bytes > 0
            && let Some((bytes, attachment)) = holders.pop()
        {
            attachment.reader.must_shed_tails.store(true, Relaxed);
            attachment.wake.retire.notify_one();
            excess_bytes = excess_bytes.saturating_sub(bytes);
        }
    }
}

/// The memory of the tenant's tails, unless that is about to be freed, and what images are worth now.
fn weigh(attachment: &Attachment) -> (u64, Duration) {
    let view = attachment.reader.view.load();
    let is_staying = |tails: &&Arc<Tails>| {
        tails.bytes() > 0
            && tails.start() >= view.newest_image
            && !attachment.wants_images.load(Relaxed)
    };
    let Some(tails) = view.tails.as_ref().filter(is_staying) else { return (0, Duration::ZERO) };
    let age = attachment.imaged_at.lock().elapsed();
    let worth = |cost_bytes| age.mul_f64(tails.bytes() as f64 / cost_bytes as f64);
    (tails.bytes(), image_cost_bytes(view.compactable()).map_or(Duration::ZERO, worth))
}
