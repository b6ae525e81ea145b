//! Which fault a lane does next, and when.
//!
//! A lane goes on past the run's end until it has dealt its share, so the shortest run still meets
//! every kind of fault. After that it draws at random.

use fastrand::Rng;
use tokio::time::{Instant, timeout_at};

use super::REST_MS;
use crate::stage::dawdle;

/// No fault begins in the last third of this period, so that load peaks and caches fill.
const PERIOD_MS: u64 = 75_000;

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

    /// Rests, and gives the next fault.
    pub async fn deal(&mut self, end: Instant) -> Option<F> {
        if let Some(fault) = self.share.pop() {
            dawdle(&mut self.rng, REST_MS).await;
            return Some(fault);
        }
        loop {
            timeout_at(end, dawdle(&mut self.rng, self.rest_ms)).await.ok()?;
            if self.start.elapsed().as_millis() as u64 % PERIOD_MS < PERIOD_MS / 3 * 2 {
                break;
            }
        }
        self.rng.choice(self.all).copied().filter(|_| Instant::now() < end)
    }
}
