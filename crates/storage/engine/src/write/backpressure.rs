//! Back-pressure on ingest: whether an append goes ahead, is delayed or is held, and why.
//!
//! Three things can fall behind the log: uploads, flushes and compaction. Each slows the tenants
//! that cause it gradually before it stops them, and leaves the other tenants alone.
//!
//! Undurable log and memory for log are budgets that all tenants share. A tenant may hold as much of
//! each as is still free, as in a [`Pool`](tidewell_resources::Pool). That *allowance* shrinks as the
//! budget fills, so the largest holders are stopped first: one bulk writer stops at half of the budget,
//! and four together at 80%. Log cannot be taken back in an outage of the store, so the last eighth is
//! kept for modest tenants. A tenant that holds a ten-thousandth of the budget writes until 99% is used.
//!
//! A tenant's [depth](crate::compact::depth) is its own, and only that tenant is slowed by it. The server's
//! [`Debt`] slows the tenants that have been asked for images, since they have most of it. It holds none.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_resources::Debt;
use tidewell_types::ThrottleCause;

use crate::compact::depth::depth_against_ingest;
use crate::state::attachment::Attachment;
use crate::state::depth_limits::{SLOWING_DEPTH, STOPPING_DEPTH};

/// No append is delayed for longer than this. Past half of its allowance, a tenant is also paced so
/// that it would take this long to use up the rest.
const LONGEST_DELAY: Duration = Duration::from_millis(500);

/// One tenant's part in a budget that all tenants share.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share {
    pub own_bytes: u64,
    /// By all tenants, this one included.
    pub used_bytes: u64,
    pub limit_bytes: u64,
}

/// All that the decision depends on.
#[derive(Clone, Copy, Debug)]
pub struct WritePressure {
    pub undurable: Share,
    pub memory: Share,
    pub depth: usize,
    /// The server's, if this tenant is among its causes.
    pub debt: Debt,
    /// The size of the layer that a flush makes.
    pub layer_bytes: u64,
    /// Whether the [memory for indexes](crate::shared::index_memory) allows no more layers.
    pub is_index_full: bool,
}

impl WritePressure {
    pub fn on(attachment: &Attachment) -> WritePressure {
        let context = &attachment.context;
        let undurable = Share {
            own_bytes: attachment.writer.undurable.bytes(),
            used_bytes: context.undurable.bytes(),
            limit_bytes: context.config.max_undurable_bytes,
        };
        // Retained memory is given up as the log grows, so it holds appends back only if that has
        // fallen behind. Retiring a memtable takes time, so it may borrow what compaction has.
        let limit_bytes = context.log_limit_bytes();
        let needed_bytes = context.needed_log_memory_bytes();
        let all_bytes = needed_bytes + context.retained_memory.bytes();
        let is_overdrawn = all_bytes > limit_bytes + context.config.compaction_memory_bytes;
        let used_bytes = if is_overdrawn { all_bytes } else { needed_bytes };
        // A tenant's part of the bytes in memory is taken to be its part of the undurable log.
        let part = undurable.own_bytes as f64 / undurable.used_bytes.max(1) as f64;
        let log_bytes = used_bytes.saturating_sub(context.bookkeeping.bytes());
        let own_bytes = (part * log_bytes as f64) as u64 + attachment.writer.bookkeeping.bytes();
        let memory = Share { own_bytes, used_bytes, limit_bytes };
        let depth = depth_against_ingest(attachment);
        let debt =
            if attachment.wants_images.load(Relaxed) { context.debt() } else { Debt::default() };
        let is_index_full =
            attachment.reader.view.load().index_load.memory_bytes > context.index_allowance_bytes();
        WritePressure {
            undurable,
            memory,
            depth,
            debt,
            layer_bytes: context.config.layer_bytes,
            is_index_full,
        }
    }
}

/// What to do with an append. Later variants, and longer delays, are more severe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    Admit,
    /// Admit it after this long.
    Delay(Duration, ThrottleCause),
    /// Ask again later.
    Hold(ThrottleCause),
}

impl Decision {
    pub fn cause(self) -> Option<ThrottleCause> {
        match self {
            Decision::Admit => None,
            Decision::Delay(_, cause) | Decision::Hold(cause) => Some(cause),
        }
    }
}

/// The size of an append only sets its delay. [Admission](crate::write::admission) finds room for it.
pub fn decide(pressure: &WritePressure, append_bytes: u64) -> Decision {
    let WritePressure { undurable, memory, depth, debt, layer_bytes, is_index_full } = *pressure;
    if is_index_full {
        return Decision::Hold(ThrottleCause::IndexMemory);
    }
    by_share(undurable, append_bytes, ThrottleCause::UndurableLog)
        .max(by_share(memory, append_bytes, ThrottleCause::LogMemory))
        .max(by_compaction(depth, debt, append_bytes as f64 / layer_bytes as f64))
}

/// How much of a shared budget one tenant may hold.
fn allowance_bytes(used_bytes: u64, limit_bytes: u64) -> u64 {
    let free_bytes = limit_bytes.saturating_sub(used_bytes);
    let of_reserve = u128::from(free_bytes).pow(2) / u128::from(limit_bytes.max(1));
    let above_reserve = free_bytes.saturating_sub(limit_bytes / 8);
    // The factor makes the step down to the reserve steep, but gradual enough for delays to precede it.
    free_bytes.min(above_reserve.saturating_mul(8) + of_reserve as u64)
}

fn by_share(share: Share, append_bytes: u64, cause: ThrottleCause) -> Decision {
    if share.used_bytes > share.limit_bytes {
        return Decision::Hold(cause);
    }
    let allowance = allowance_bytes(share.used_bytes, share.limit_bytes) as f64;
    let own = share.own_bytes as f64;
    if own <= allowance / 2.0 {
        Decision::Admit
    } else if own < allowance {
        delay(append_bytes as f64 / (allowance - own), cause)
    } else {
        Decision::Hold(cause)
    }
}

/// From [`SLOWING_DEPTH`] to [`STOPPING_DEPTH`], or from [`Debt::SLOWING`] to the largest debt, the rate that
/// is allowed falls geometrically, from 32 layers a second to one layer in 32 seconds.
fn by_compaction(depth: usize, debt: Debt, append_layers: f64) -> Decision {
    if depth >= STOPPING_DEPTH {
        return Decision::Hold(ThrottleCause::Compaction);
    }
    if depth < SLOWING_DEPTH && debt <= Debt::SLOWING {
        return Decision::Admit;
    }
    let (depth, start, end) = (depth as f64, SLOWING_DEPTH as f64, STOPPING_DEPTH as f64);
    let severity = ((depth - start) / (end - start)).max(debt.share() - Debt::SLOWING.share());
    let seconds = append_layers / 32f64.powf(1.0 - 2.0 * severity);
    delay(seconds / LONGEST_DELAY.as_secs_f64(), ThrottleCause::Compaction)
}

fn delay(share_of_longest: f64, cause: ThrottleCause) -> Decision {
    Decision::Delay(LONGEST_DELAY.mul_f64(share_of_longest.min(1.0)), cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u64 = 1_000_000_000;

    fn pressure(own_bytes: u64, used_bytes: u64, depth: usize) -> WritePressure {
        WritePressure {
            undurable: Share { own_bytes, used_bytes, limit_bytes: LIMIT },
            memory: Share { limit_bytes: LIMIT, ..Share::default() },
            depth,
            debt: Debt::default(),
            layer_bytes: 64_000_000,
            is_index_full: false,
        }
    }

    /// The store is down. Lets the writers take turns until all are held, and returns what they hold.
    fn fill(writers: usize, used_bytes: &mut u64, append_bytes: u64) -> Vec<u64> {
        let mut own = vec![0; writers];
        loop {
            let before = *used_bytes;
            for own in &mut own {
                if !matches!(decide(&pressure(*own, *used_bytes, 0), 1), Decision::Hold(_)) {
                    *own += append_bytes;
                    *used_bytes += append_bytes;
                }
            }
            if *used_bytes == before {
                return own;
            }
        }
    }

    #[test]
    fn bulk_writers_are_held_early_and_leave_the_rest_of_the_budget_to_modest_tenants() {
        for (bulk_writers, expected_percent) in [(1, 50), (4, 80), (40, 87)] {
            let mut used_bytes = 0;
            fill(bulk_writers, &mut used_bytes, 100_000);
            assert_eq!((used_bytes + LIMIT / 200) * 100 / LIMIT, expected_percent);
            fill(4000, &mut used_bytes, 1000);
            assert!((LIMIT / 100 * 98..=LIMIT).contains(&used_bytes), "{used_bytes}");
        }
    }

    #[test]
    fn delays_grow_steadily_before_a_tenant_is_held_for_either_cause() {
        let by_bytes = (0..=50).map(|step| pressure(step * LIMIT / 100, step * LIMIT / 100, 0));
        let by_depth = (0..=256).map(|depth| pressure(0, 0, depth));
        let cases = [
            (Vec::from_iter(by_bytes), ThrottleCause::UndurableLog),
            (Vec::from_iter(by_depth), ThrottleCause::Compaction),
        ];
        for (pressures, cause) in cases {
            let decisions = Vec::from_iter(pressures.iter().map(|it| decide(it, 1_000_000)));
            assert!(decisions.is_sorted(), "{decisions:?}");
            assert_eq!(decisions[decisions.len() / 2], Decision::Admit);
            assert_eq!(decisions.last(), Some(&Decision::Hold(cause)));
            let delays = Vec::from_iter(decisions.iter().filter_map(|decision| match decision {
                Decision::Delay(delay, _) => Some(*delay),
                _ => None,
            }));
            assert!(delays.len() > 8 && delays[0] < LONGEST_DELAY / 100, "{delays:?}");
        }
    }

    #[test]
    fn a_debt_delays_more_as_it_grows_and_never_holds() {
        let at =
            |debt| decide(&WritePressure { debt: Debt::new(debt), ..pressure(0, 0, 0) }, 1_000_000);
        let delay =
            |micros| Decision::Delay(Duration::from_micros(micros), ThrottleCause::Compaction);
        assert_eq!(
            [1.0, 1.5, 2.0, 9.0].map(at),
            [Decision::Admit, delay(15_625), delay(500_000), delay(500_000)]
        );
    }

    #[test]
    fn a_budget_that_is_overdrawn_holds_even_a_tenant_that_has_none_of_it() {
        assert_eq!(decide(&pressure(0, LIMIT, 0), 1), Decision::Admit);
        let held = Decision::Hold(ThrottleCause::UndurableLog);
        assert_eq!(decide(&pressure(0, LIMIT + 1, 0), 1), held);
    }
}
