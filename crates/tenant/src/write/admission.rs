//! Charges an append for what it will take, before it takes any.
//!
//! [Back-pressure](crate::write::backpressure) looks at what tenants hold already, so by itself it
//! would let in any number of appends at once, of any size. Here each is charged in the same step
//! that finds room for it.

use std::sync::atomic::Ordering::Relaxed;

use tidewell_memory::Charge;
use tidewell_types::ThrottleCause;

use crate::shared::context::Context;
use crate::state::attachment::Attachment;
use crate::write::overdraft::Loan;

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
    let limit_bytes = undurable_limit_for(context.config.max_undurable_bytes, need.log_bytes);
    let room_bytes = limit_bytes - need.log_bytes;
    if context.undurable.bytes() > room_bytes {
        if room_bytes < context.config.open_log_target() {
            // The usual flushes would never make this much room.
            context.wanted_open_log_bytes.fetch_min(room_bytes / 2, Relaxed);
            context.memory_wanted.notify_one();
        }
        return Err(ThrottleCause::UndurableLog);
    }
    let (memory, loan) = reserve_memory(attachment, need).ok_or(ThrottleCause::LogMemory)?;
    let undurable = context.undurable.try_charge(need.log_bytes, limit_bytes);
    Ok(Admission { undurable: undurable.ok_or(ThrottleCause::UndurableLog)?, memory, loan })
}

/// An append cannot be split, so one that is larger than the whole limit has to pass that limit. It
/// goes ahead while the rest of the log is no more than flushes usually leave.
fn undurable_limit_for(limit_bytes: u64, log_bytes: u64) -> u64 {
    if log_bytes <= limit_bytes { limit_bytes } else { limit_bytes / 2 + log_bytes }
}

/// Any room admits a small append. A large one must leave half as much free as it takes, or get a loan.
fn reserve_memory(attachment: &Attachment, need: Need) -> Option<(Charge, Option<Loan>)> {
    let (context, tenant) = (&attachment.context, &attachment.namespace.tenant);
    let Context { reserved_memory, overdraft, .. } = &**context;
    let free_bytes =
        context.needed_log_limit_bytes().checked_sub(context.limited_log_memory_bytes())?;
    let Need { log_bytes, memory_bytes, is_large } = need;
    if !is_large {
        return Some((reserved_memory.try_charge(memory_bytes, free_bytes + memory_bytes)?, None));
    }
    match reserved_memory.try_charge(memory_bytes, free_bytes.saturating_sub(memory_bytes / 2)) {
        Some(memory) => {
            overdraft.withdraw(tenant);
            Some((memory, None))
        }
        None => {
            let loan = overdraft.ask(tenant, log_bytes, memory_bytes)?;
            Some((overdraft.promised.charge(memory_bytes), Some(loan)))
        }
    }
}
