//! Charges an append for what it will take, before it takes any.
//!
//! [Back-pressure](crate::write::backpressure) looks at what tenants hold already, so by itself it
//! would let in any number of appends at once, of any size. Here each is charged in the same step
//! that finds room for it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_resources::Charge;
use tidewell_types::{Error, Lsn, ThrottleCause};
use tokio::time::{Instant, sleep};

use crate::shared::context::Context;
use crate::shared::overdraft::{Loan, Wanted, write_through_bytes};
use crate::state::attachment::Attachment;

/// A memtable's loan is overdue this long after its append was ingested.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);
/// The flush of an overdue loan may go on at any moment, and the largest append's layers take less than this.
const OVERDUE_RESERVE_BYTES: u64 = 100_000_000;
const REPAYMENT_POLL: Duration = Duration::from_millis(20);

/// What an append needs.
#[derive(Clone, Copy)]
pub struct Need {
    pub log_bytes: u64,
    pub memory_bytes: u64,
    /// Whether it has more than one batch of records.
    pub is_large: bool,
}

/// The room that an append has been given.
pub struct Admission {
    /// Its part of the server's undurable log.
    pub undurable: Charge,
    /// The memory that it has yet to take.
    pub memory: Charge,
    /// Set if its memory is lent by the overdraft instead.
    pub loan: Option<Loan>,
}

/// Reserves what an append needs, or says what it must wait for.
pub fn try_admit(attachment: &Attachment, need: Need) -> Result<Admission, ThrottleCause> {
    let context = &attachment.context;
    let limit_bytes = context.config.max_undurable_bytes;
    let write_through =
        |wanted| try_write_through(attachment, need, wanted).ok_or(ThrottleCause::UndurableLog);
    let Some(room_bytes) = limit_bytes.checked_sub(need.log_bytes) else {
        return write_through(Wanted::WriteThrough);
    };
    if context.undurable.bytes() > room_bytes {
        if room_bytes < context.config.open_log_target() {
            // The usual flushes would never make this much room.
            context.wanted_open_log_bytes.fetch_min(room_bytes / 2, Relaxed);
            context.memory_wanted.notify_one();
        }
        // Smaller appends may take whatever room appears, so this one waits for it only a while.
        if need.log_bytes > limit_bytes / 4 {
            return write_through(Wanted::LaterWriteThrough);
        }
        return Err(ThrottleCause::UndurableLog);
    }
    let (memory, loan) = reserve_memory(attachment, need).ok_or(ThrottleCause::LogMemory)?;
    let is_written_through = loan.as_ref().is_some_and(|loan| loan.is_written_through);
    let undurable_bytes = if is_written_through { 0 } else { need.log_bytes };
    let undurable = context.undurable.try_charge(undurable_bytes, limit_bytes);
    Ok(Admission { undurable: undurable.ok_or(ThrottleCause::UndurableLog)?, memory, loan })
}

/// Whether there is room for an append in a memtable, at worst when its turn for a loan comes.
pub fn fits_memtable(attachment: &Attachment, need: Need) -> bool {
    let Context { undurable, config, overdraft, .. } = &*attachment.context;
    undurable.bytes() + need.log_bytes <= config.max_undurable_bytes
        && overdraft.has_room_for_memtable(need.log_bytes, need.memory_bytes)
}

/// Admits an append to be written through, which takes nothing of the budgets for log.
pub fn try_write_through(attachment: &Attachment, need: Need, wanted: Wanted) -> Option<Admission> {
    let (memory, loan) = borrow(attachment, need, wanted)?;
    Some(Admission { undurable: attachment.context.undurable.charge(0), memory, loan })
}

/// Any room admits a small append. A large one must leave half as much free as it takes, or get a loan.
fn reserve_memory(attachment: &Attachment, need: Need) -> Option<(Charge, Option<Loan>)> {
    let (context, tenant) = (&attachment.context, &attachment.namespace.tenant);
    let Context { reserved_memory, overdraft, .. } = &**context;
    let free_bytes = context.log_limit_bytes().checked_sub(context.limited_log_memory_bytes())?;
    let Need { memory_bytes, is_large, .. } = need;
    if !is_large {
        return Some((reserved_memory.try_charge(memory_bytes, free_bytes + memory_bytes)?, None));
    }
    match reserved_memory.try_charge(memory_bytes, free_bytes.saturating_sub(memory_bytes / 2)) {
        Some(memory) => {
            overdraft.withdraw(tenant);
            Some((memory, None))
        }
        None => borrow(attachment, need, Wanted::Memtable(memory_bytes)),
    }
}

/// Asks for the overdraft, and charges what the loan has yet to take.
fn borrow(attachment: &Attachment, need: Need, wanted: Wanted) -> Option<(Charge, Option<Loan>)> {
    let overdraft = &attachment.context.overdraft;
    let is_store_down = attachment.context.store.seems_down_for_writes();
    let loan =
        overdraft.ask(&attachment.namespace.tenant, need.log_bytes, wanted, is_store_down)?;
    let bytes = match loan.is_written_through {
        true => write_through_bytes(need.log_bytes),
        false => need.memory_bytes,
    };
    Some((overdraft.promised.charge(bytes), Some(loan)))
}

/// Keeps the loan for the append that ends at `end` until its memtable is freed, and its layers are
/// saved or else fit in the budget. So one tenant's stuck upload need not stop other large appends.
pub async fn repay(_loan: Loan, attachment: Arc<Attachment>, end: Lsn) -> Result<(), Error> {
    let context = &attachment.context;
    let fits = || context.needed_log_memory_bytes() <= context.log_limit_bytes() / 2;
    let (began, mut reserve) = (Instant::now(), None);
    while context.overdraft.memory.bytes() > 0 || attachment.progress().durable.lsn < end && !fits()
    {
        if reserve.is_none() && began.elapsed() >= OVERDUE_AFTER {
            reserve = Some(context.overdraft.overdue_reserve.charge(OVERDUE_RESERVE_BYTES));
        }
        sleep(REPAYMENT_POLL).await;
    }
    Ok(())
}
