//! Keeps a tenant's place in the queue for memory between its requests.
//!
//! A request that is refused frees its entries, so the queue cannot hold requests. A writer that waits
//! only briefly would then be passed for ever by those that wait long. So a task queues in its stead.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_resources::Reservation;
use tidewell_types::TenantName;
use tokio::time::{Instant, sleep_until};

use crate::state::attachment::Attachment;
use crate::state::log::Log;
use crate::state::pending_append::QueuePlace;

/// Memory that has been granted waits this long for the append to be sent again.
const HELD_OPEN_FOR: Duration = Duration::from_secs(10);
/// It waits no longer than this after the writer last asked for it. So however many writers have gone,
/// they hold up the others for this long in all.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(30);

/// Reserves `bytes` if there is room or the tenant's turn has come. Otherwise the tenant has a place.
pub fn reserve_or_queue(
    attachment: &Arc<Attachment>,
    log: &mut Log,
    bytes: u64,
) -> Option<Reservation<TenantName>> {
    if let Some(turn) = log.write_through_turn.upgrade() {
        turn.lock().asked_at = Instant::now();
        let mut granted = turn.lock().granted.take()?;
        log.write_through_turn = Weak::new();
        if granted.bytes() >= bytes {
            granted.shrink_to(bytes);
            return Some(granted);
        }
    }
    let reserved =
        attachment.context.write_through_memory.try_reserve(&attachment.namespace.tenant, bytes);
    if reserved.is_none() {
        let turn = Arc::new(Mutex::new(QueuePlace { asked_at: Instant::now(), granted: None }));
        log.write_through_turn = Arc::downgrade(&turn);
        drop(attachment.spawn(|attachment| async move {
            let pool = &attachment.context.write_through_memory;
            let granted = pool.reserve(&attachment.namespace.tenant, bytes).await;
            turn.lock().granted = Some(granted);
            let lapses_at = turn.lock().asked_at + PLACE_KEPT_FOR;
            sleep_until(lapses_at.min(Instant::now() + HELD_OPEN_FOR)).await;
            Ok(())
        }));
    }
    reserved
}
