//! Which fault a lane does next, and when.
//!
//! A lane goes on past the run's end until it has dealt its share, so the shortest run still meets
//! every kind of fault. After that it draws at random, and in overtime more seldom.

use std::time::Duration;

use fastrand::Rng;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::timing::REST_MS;
use crate::stage::dawdle;

/// Faults begin for this long, and then none does for a lull, so that load peaks and caches fill.
const SPELL_S: u64 = 100;
const LULL_S: u64 = 20;
/// Overtime begins with this lull, and has it in every minute. A slow machine that is short of moves
/// and drains needs a cluster that is well for them.
const OVERTIME_LULL_S: u64 = 40;

/// When a run's time is up, and when its overtime is too.
pub(crate) struct End {
    pub due: Instant,
    pub reached: CancellationToken,
}

/// How long it takes to have faults for `length`. Lulls are added to it, and so cost no fault.
pub(crate) fn with_lulls(length: Duration) -> Duration {
    length + Duration::from_secs(length.as_secs().saturating_sub(1) / SPELL_S * LULL_S)
}

pub(super) struct Deck<F: 'static> {
    all: &'static [F],
    share: Vec<F>,
    /// The longest rest once the share is dealt.
    rest_ms: u64,
    start: Instant,
    rng: Rng,
}

impl<F: Copy> Deck<F> {
    pub fn new(all: &'static [F], rest_ms: u64, rng: &mut Rng) -> Self {
        let mut share = all.to_vec();
        rng.shuffle(&mut share);
        Deck { all, share, rest_ms, start: Instant::now(), rng: rng.fork() }
    }

    /// Decks for several lanes, whose shares together have each fault once.
    pub fn shared(all: &'static [F], lanes: usize, rng: &mut Rng) -> Vec<Self> {
        let whole = Deck::new(all, REST_MS, rng).share;
        let share = |lane| whole.iter().copied().skip(lane).step_by(lanes).collect();
        (0..lanes).map(|lane| Deck { share: share(lane), ..Deck::new(all, REST_MS, rng) }).collect()
    }

    pub fn has_share_left(&self) -> bool {
        !self.share.is_empty()
    }

    /// Rests, and gives the next fault.
    pub async fn deal(&mut self, end: &End) -> Option<F> {
        if let Some(fault) = self.share.pop() {
            dawdle(&mut self.rng, REST_MS).await;
            return Some(fault);
        }
        loop {
            end.reached.run_until_cancelled(dawdle(&mut self.rng, self.rest_ms)).await?;
            let is_lull = match Instant::now().checked_duration_since(end.due) {
                None => self.start.elapsed().as_secs() % (SPELL_S + LULL_S) >= SPELL_S,
                Some(overtime) => overtime.as_secs() % 60 < OVERTIME_LULL_S,
            };
            if !is_lull {
                break;
            }
        }
        self.rng.choice(self.all).copied().filter(|_| !end.reached.is_cancelled())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout_at};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lulls_cost_a_run_none_of_its_faults() {
        let (length, fault) = (Duration::from_secs(180_000), Duration::from_secs(3));
        let (mut deck, mut dealt) = (Deck::new(&[()], REST_MS, &mut Rng::with_seed(1)), 0);
        let end = End { due: Instant::now() + with_lulls(length), reached: Default::default() };
        let lane = async {
            while deck.deal(&end).await.is_some() {
                dealt += 1;
                sleep(fault).await;
            }
        };
        _ = timeout_at(end.due, lane).await;
        assert!(dealt >= length.as_secs() / 6, "only {dealt}, with a rest of 3 s for each");
    }
}
