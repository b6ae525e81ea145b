//! Charges an append for what it will take, before it takes any.
//!
//! [Back-pressure](crate::write::backpressure) looks at what tenants hold already, so by itself it
//! would let in any number of appends at once, of any size. Here each is charged in the same step
//! that finds room for it.

use tidewell_resources::Charge;
use tidewell_types::ThrottleCause;

use crate::shared::context::Context;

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
}

/// Reserves what an append needs in a memtable, or says what it must wait for.
pub fn try_admit(context: &Context, need: Need) -> Result<Admission, ThrottleCause> {
    let limit_bytes = context.config.max_undurable_bytes;
    let room_bytes = limit_bytes.checked_sub(need.log_bytes).ok_or(ThrottleCause::UndurableLog)?;
    if context.undurable.bytes() > room_bytes {
        return Err(ThrottleCause::UndurableLog);
    }
    let memory = reserve_memory(context, need).ok_or(ThrottleCause::LogMemory)?;
    let undurable = context.undurable.try_charge(need.log_bytes, limit_bytes);
    Ok(Admission { undurable: undurable.ok_or(ThrottleCause::UndurableLog)?, memory })
}

/// Whether an append needs so much of a budget that the usual flushes, which begin at half of it, might
/// never leave it room. If it finds none, it is [written through](crate::write::write_through).
pub fn is_very_large(context: &Context, need: Need) -> bool {
    need.log_bytes > context.config.max_undurable_bytes / 4
        || need.is_large && need.memory_bytes > context.log_limit_bytes() / 4
}

/// Any room admits a small append. A large one must leave half as much free as it takes.
fn reserve_memory(context: &Context, Need { memory_bytes, is_large, .. }: Need) -> Option<Charge> {
    let free_bytes = context.log_limit_bytes().checked_sub(context.needed_log_memory_bytes())?;
    let most_bytes = match is_large {
        true => free_bytes.saturating_sub(memory_bytes / 2),
        false => free_bytes + memory_bytes,
    };
    context.reserved_memory.try_charge(memory_bytes, most_bytes)
}
