//! A link of finite speed between the servers and the store, which concurrent transfers share.

use std::cell::Cell;

use crate::world::{self, Host};

/// Transfers take turns in pieces of this size, so a small one never waits for all of a large one.
const PIECE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
pub enum Direction {
    ToStore,
    FromStore,
}

thread_local! {
    static BYTES_PER_MICROSECOND: Cell<Option<u64>> = const { Cell::new(None) };
    /// For each direction, the microsecond at which it will have carried all that it has been given.
    static FREE_AT: [Cell<u64>; 2] = const { [Cell::new(0), Cell::new(0)] };
}

pub fn limit_link(megabytes_per_second: u32) {
    BYTES_PER_MICROSECOND.set(Some(megabytes_per_second.into()));
}

/// Returns at once unless the link has been limited.
pub async fn carry(host: Host, direction: Direction, bytes: usize) {
    let Some(rate) = BYTES_PER_MICROSECOND.get() else { return };
    for start in (0..bytes).step_by(PIECE_BYTES) {
        let time = PIECE_BYTES.min(bytes - start) as u64 / rate;
        let arrival = FREE_AT.with(|free_at| {
            let free_at = &free_at[direction as usize];
            free_at.set(free_at.get().max(world::now() * 1000) + time);
            free_at.get() / 1000
        });
        if arrival > world::now() {
            world::wait(host, arrival - world::now()).await;
        }
    }
}
