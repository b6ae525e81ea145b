//! Decides when a writer under `NORMAL` keeps a contended write lock for several commits.
//!
//! A commit is confirmed early only if all other writers' log below it is durable. So writers that pass
//! the lock on after each commit all wait for the store. One that commits without a pause therefore
//! keeps the lock for a *time slice* now and then, and waits for the store only at its start.
//! `journal/sqlite-group-commit.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

const SLICE: Duration = Duration::from_millis(50);
/// A writer that pauses for longer between two transactions loses its slice, and starts none.
pub const MAX_PAUSE: Duration = Duration::from_millis(3);
/// The ordinary turns between two slices. Every writer counts the same turns, so their shares are equal.
const TURNS_BETWEEN_SLICES: u32 = 8;
/// The next writer has queued for about as long as this one, so after a longer wait a slice is put off.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct TimeSlices {
    committed_at: Option<Instant>,
    /// When the open transaction asked for the lock, unless that was after a pause.
    began_at: Option<Instant>,
    /// Contended turns since the last slice.
    turns: u32,
    slice: Option<Slice>,
}

#[derive(Clone, Copy)]
enum Slice {
    /// Its first commit may wait for the store, which does not count.
    Starting,
    Until(Instant),
}

impl TimeSlices {
    pub fn on_begin(&mut self, now: Instant) {
        let has_paused = self.committed_at.take().is_none_or(|at| now - at > MAX_PAUSE);
        self.slice.take_if(|_| has_paused);
        self.began_at = (!has_paused).then_some(now);
    }

    /// Whether the writer keeps the lock beyond the commit that it is about to send.
    pub fn keeps_lock(&mut self, now: Instant, is_contended: bool) -> bool {
        let is_prompt = self.began_at.take().is_some_and(|at| now - at < MAX_QUEUE_TIME);
        if let Some(slice) = self.slice {
            self.slice.take_if(|_| !matches!(slice, Slice::Until(end) if now < end));
        } else if is_contended && is_prompt && self.turns >= TURNS_BETWEEN_SLICES {
            (self.slice, self.turns) = (Some(Slice::Starting), 0);
        } else {
            self.turns = self.turns.saturating_add(is_contended.into());
        }
        self.slice.is_some()
    }

    pub fn on_committed(&mut self, now: Instant) {
        self.committed_at = Some(now);
        if let Some(Slice::Starting) = self.slice {
            self.slice = Some(Slice::Until(now + SLICE));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of 20 transactions, `k` if it keeps the lock.
    fn turns(pause_ms: u64, transaction_ms: u64, is_contended: bool) -> String {
        let (mut slices, mut now) = (TimeSlices::default(), Instant::now());
        let transact = |_| {
            slices.on_begin(now + Duration::from_millis(pause_ms));
            now += Duration::from_millis(pause_ms + transaction_ms);
            let keeps_lock = slices.keeps_lock(now, is_contended);
            slices.on_committed(now);
            if keeps_lock { 'k' } else { '.' }
        };
        (0..20).map(transact).collect()
    }

    #[test]
    fn only_a_writer_that_never_pauses_gets_slices_and_only_while_the_queue_is_short() {
        assert_eq!(turns(0, 10, true), "........kkkkk.......");
        for without in [turns(4, 10, true), turns(0, 150, true), turns(0, 10, false)] {
            assert_eq!(without, ".".repeat(20));
        }
    }
}
