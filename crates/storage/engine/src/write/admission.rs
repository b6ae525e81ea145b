//! Charges an append for what it will take, before it takes any.
//!
//! [Back-pressure](crate::write::backpressure) looks at what tenants hold already, so by itself it
//! would let in any number of appends at once, of any size. Here each is charged in the same step
//! that finds room for it.

use std::sync::atomic::Ordering::Relaxed;

use tidewell_resources::Charge;
use tidewell_types::ThrottleCause;

use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::write::overdraft::{Loan, Wanted};
use crate::write::write_through;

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
    let free_bytes =
        context.needed_log_limit_bytes().checked_sub(context.limited_log_memory_bytes())?;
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
        true => write_through::memory_bytes(need.log_bytes),
        false => need.memory_bytes,
    };
    Some((overdraft.promised.charge(bytes), Some(loan)))
}
