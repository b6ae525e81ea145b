//! What a run has to show: its counts, its trace, and the promise that it broke, if any.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::world;

/// The last line that a run which passes prints.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    /// A hash of everything that happened, and when.
    pub fingerprint: u64,
    pub counts: BTreeMap<String, u64>,
}

thread_local! {
    static OUTCOME: RefCell<Outcome> = RefCell::default();
    static IS_TRACING: Cell<bool> = const { Cell::new(false) };
}

pub fn start_tracing() {
    IS_TRACING.set(true);
}

pub fn is_tracing() -> bool {
    IS_TRACING.get()
}

/// Prints a line of the trace, if that was asked for.
macro_rules! trace {
    ($($text:tt)*) => {
        if $crate::tally::is_tracing() {
            println!("{} {}", $crate::world::stamp(), format_args!($($text)*));
        }
    };
}
pub(crate) use trace;

/// Ends the run unless the condition holds.
macro_rules! demand {
    ($condition:expr, $rule:literal, $($text:tt)*) => {
        if !$condition {
            $crate::tally::fail($rule, format_args!($($text)*));
        }
    };
}
pub(crate) use demand;

pub fn fail(rule: &str, why: impl fmt::Display) -> ! {
    println!("{rule}: {} {why}", world::stamp());
    std::process::exit(1)
}

/// Counts something whose name starts with its group, such as `fault: `.
pub fn count(what: &str) {
    add(what, 1);
}

pub fn add(what: &str, amount: u64) {
    if amount == 0 {
        return;
    }
    witness(what.as_bytes());
    OUTCOME.with_borrow_mut(|Outcome { counts, .. }| match counts.get_mut(what) {
        Some(count) => *count += amount,
        None => _ = counts.insert(what.to_owned(), amount),
    });
}

/// Makes the fingerprint depend on these bytes and on the time.
pub fn witness(bytes: &[u8]) {
    OUTCOME.with_borrow_mut(|Outcome { fingerprint, .. }| {
        *fingerprint = xxh3_64_with_seed(bytes, fingerprint.wrapping_add(world::now()));
    });
}

pub fn outcome() -> Outcome {
    OUTCOME.take()
}
