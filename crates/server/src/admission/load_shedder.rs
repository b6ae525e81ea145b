//! What a thread that reads does when it is asked for more than it can answer.
//!
//! Left alone, requests would queue in their sockets until every tenant's reads were too late to be of
//! use. So once a queue has stood for a while, the thread puts one cap on each tenant's rate and refuses
//! what is over it. The cap falls until the queue is gone, and so reaches only those who ask the most.
//!
//! A queue also stands while the system gives the thread's core to others. That says nothing about how
//! much is being asked, so there is no cap until the thread has itself worked on the queue for that while.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use rustix::time::{ClockId, clock_gettime};
use tidewell_types::TenantName;

/// A queue that a stall has left clears faster by itself than through refusals and their retries.
const PATIENCE: Duration = Duration::from_millis(250);
/// While there is a cap, it falls whenever no request in a whole period has waited less than this.
const SHORT_WAIT: Duration = Duration::from_micros(700);
/// Or whenever one connection's queue has stood this long, like a flooded one's beside a calm one.
const LONG_WAIT: Duration = Duration::from_millis(20);
const PERIOD: Duration = Duration::from_millis(5);
const FALL: f32 = 0.95;
const RISE: f32 = 1.015;
/// What is left of a tenant's demand after a period.
const FADING: f32 = 0.95;
/// Tenants are counted by a hash of their name. Thousands share the counters, so each has one in
/// every row and is judged by the least, which a noisy tenant will hardly have too.
const COUNTERS_PER_ROW: usize = 1024;
const ROWS: usize = 4;
/// A thread that looks for events and is back sooner than this had some waiting.
const SHORTEST_SLEEP: Duration = Duration::from_micros(25);
const BUSY_SHARE: f32 = 0.7;

thread_local!(static TRIAGE: RefCell<Option<LoadShedder>> = const { RefCell::new(None) });

/// Tells how much processor time the thread has used up to the present moment, which it is given.
type ProcessorClock = Box<dyn Fn(Instant) -> Duration>;

struct LoadShedder {
    processor_clock: ProcessorClock,
    /// The processor time at the end of the last period in which no queue stood.
    used_before_queue: Duration,
    parked_at: Instant,
    /// No request can have been waiting since before this.
    woke_at: Instant,
    /// Since `period_began`.
    slept: Duration,
    /// The share of the time that the thread has worked lately.
    busy: f32,
    period_began: Instant,
    shortest_wait: Duration,
    longest_wait: Duration,
    /// Pages that were asked for lately. They are counted only while there is a cap, or is about to be.
    demand: Vec<f32>,
    cap: Option<f32>,
    random: fastrand::Rng,
}

/// Has this thread refuse reads when it is behind. It must tell when it parks and unparks.
pub fn begin_on_this_thread() {
    let clock = |_| clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
    TRIAGE.set(Some(LoadShedder::new(Instant::now(), Box::new(clock))));
}

pub fn record_parking() {
    with_triage(|triage| triage.parked_at = Instant::now());
}

pub fn record_unparked() {
    with_triage(|triage| {
        let now = Instant::now();
        if now - triage.parked_at >= SHORTEST_SLEEP {
            triage.woke_at = now;
            triage.slept += now - triage.parked_at;
        }
    });
}

/// Whether this thread works so much of the time that reads queue on it.
pub fn is_busy() -> bool {
    with_triage(|triage| triage.busy > BUSY_SHARE).unwrap_or(false)
}

/// Whether to answer a read of this many pages.
pub fn admits(tenant: &TenantName, pages: usize) -> bool {
    with_triage(|triage| triage.admits(tenant, pages)).unwrap_or(true)
}

/// One connection's part.
#[derive(Default)]
pub struct Queue {
    /// When its socket was last found with nothing more in it.
    empty_at: Option<Instant>,
    /// When it was first found with more, unless it has been emptied since.
    standing_since: Option<Instant>,
}

impl Queue {
    /// Notes input from the socket, which `is_all` that it had.
    pub fn record_input(&mut self, is_all: bool) {
        with_triage(|triage| self.record_input_at(triage, Instant::now(), is_all));
    }

    fn record_input_at(&mut self, triage: &mut LoadShedder, now: Instant, is_all: bool) {
        // A connection that is seldom used was empty long ago, which only bounds its wait from above.
        let since = |at: Option<Instant>| now - at.unwrap_or(now).max(triage.woke_at);
        let (at_most, standing) = (since(self.empty_at), since(self.standing_since));
        triage.longest_wait = triage.longest_wait.max(standing);
        triage.record_wait(now, at_most);
        self.empty_at = Some(self.empty_at.filter(|_| !is_all).unwrap_or(now));
        self.standing_since = (!is_all).then(|| self.standing_since.unwrap_or(now));
    }
}

fn with_triage<T>(work: impl FnOnce(&mut LoadShedder) -> T) -> Option<T> {
    TRIAGE.with_borrow_mut(|triage| triage.as_mut().map(work))
}

impl LoadShedder {
    fn new(now: Instant, processor_clock: ProcessorClock) -> LoadShedder {
        LoadShedder {
            used_before_queue: processor_clock(now),
            processor_clock,
            parked_at: now,
            woke_at: now,
            slept: Duration::ZERO,
            busy: 0.0,
            period_began: now,
            shortest_wait: Duration::MAX,
            longest_wait: Duration::ZERO,
            demand: Vec::new(),
            cap: None,
            random: fastrand::Rng::with_seed(0),
        }
    }

    fn record_wait(&mut self, now: Instant, wait: Duration) {
        self.shortest_wait = self.shortest_wait.min(wait);
        let periods = (now - self.period_began).div_duration_f32(PERIOD);
        if periods < 1.0 {
            return;
        }
        let idle = std::mem::take(&mut self.slept).div_duration_f32(now - self.period_began);
        self.period_began = now;
        let shortest = std::mem::replace(&mut self.shortest_wait, Duration::MAX);
        let longest = std::mem::take(&mut self.longest_wait);
        let wait = if longest > LONG_WAIT { longest } else { shortest };
        let used = (self.processor_clock)(now);
        if wait <= SHORT_WAIT {
            self.used_before_queue = used;
        }
        let is_behind = wait.min(used.saturating_sub(self.used_before_queue)) > PATIENCE;
        let greatest = self.demand.iter().copied().fold(0.0, f32::max);
        let left = FADING.powf(periods);
        self.busy = self.busy * left + (1.0 - idle) * (1.0 - left);
        self.demand.iter_mut().for_each(|demand| *demand *= left);
        self.cap = match self.cap {
            Some(cap) if wait > SHORT_WAIT => Some((cap.min(greatest) * FALL).max(1.0)),
            Some(cap) => Some(cap * RISE.powf(periods)).filter(|&cap| cap < 2.0 * greatest),
            None => (is_behind && greatest > 0.0).then_some(greatest),
        };
        let is_counting = self.cap.is_some() || wait > PATIENCE / 2;
        self.demand.resize(if is_counting { ROWS * COUNTERS_PER_ROW } else { 0 }, 0.0);
    }

    fn admits(&mut self, tenant: &TenantName, pages: usize) -> bool {
        if self.demand.is_empty() {
            return true;
        }
        let (mut hash, mut earlier) = (FixedState::default().hash_one(tenant) as usize, f32::MAX);
        for row in self.demand.chunks_mut(COUNTERS_PER_ROW) {
            let demand = &mut row[hash % COUNTERS_PER_ROW];
            earlier = earlier.min(std::mem::replace(demand, *demand + pages as f32));
            hash /= COUNTERS_PER_ROW;
        }
        self.cap.is_none_or(|cap| self.random.f32() * earlier <= cap)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// For each of two tenants, how many reads were answered and refused, and the longest wait.
    type Outcome = ([[u32; 2]; 2], Duration);

    /// A thread that takes 10 µs for an answer and 1 for a refusal.
    struct Thread {
        triage: LoadShedder,
        /// It shares its core, and so takes this many times as long.
        parts: u32,
        names: [TenantName; 2],
        now: Instant,
        free_at: Instant,
        queue: VecDeque<(Instant, usize)>,
    }

    impl Thread {
        fn new() -> Thread {
            Thread::with_one_part_of_a_core_in(1)
        }

        fn with_one_part_of_a_core_in(parts: u32) -> Thread {
            let now = Instant::now();
            let triage = LoadShedder::new(now, Box::new(move |at| (at - now) / parts));
            let names = ["calm", "noisy"].map(|name| name.parse().unwrap());
            Thread { triage, parts, names, now, free_at: now, queue: VecDeque::new() }
        }

        /// Offers each tenant's `reads` in every 100 µs.
        fn run(&mut self, reads: [usize; 2], millis: u32) -> Outcome {
            let (mut counts, mut longest) = Outcome::default();
            for _ in 0..10 * millis {
                (0..2).for_each(|who| self.queue.extend(vec![(self.now, who); reads[who]]));
                self.free_at = self.free_at.max(self.now);
                self.now += Duration::from_micros(100);
                while let Some((at, who)) = self.queue.pop_front_if(|_| self.free_at < self.now) {
                    longest = longest.max(self.free_at - at);
                    self.triage.record_wait(self.free_at, self.free_at - at);
                    let is_answered = self.triage.admits(&self.names[who], 1);
                    counts[who][usize::from(!is_answered)] += 1;
                    self.free_at +=
                        self.parts * Duration::from_micros(if is_answered { 10 } else { 1 });
                }
            }
            (counts, longest)
        }
    }

    #[test]
    fn a_noisy_tenant_gets_what_a_calm_one_leaves_and_is_let_off_when_it_stops() {
        let mut thread = Thread::new();
        thread.run([2, 20], 2000);
        let ([[_, calm_refused], [noisy_answered, _]], longest) = thread.run([2, 20], 2000);
        assert_eq!(calm_refused, 0);
        assert!(noisy_answered > 120_000, "{noisy_answered} of at most 133,333");
        assert!(longest < Duration::from_millis(3), "{longest:?}");
        thread.run([2, 7], 300);
        assert_eq!(thread.run([2, 7], 1000).0, [[20_000, 0], [70_000, 0]]);
    }

    #[test]
    fn none_of_thousands_of_calm_tenants_is_refused_for_a_noisy_ones_reads() {
        let mut thread = Thread::new();
        thread.run([2, 20], 2000);
        for number in 0..4000 {
            thread.names[0] = format!("calm-{number}").parse().unwrap();
            let [[_, calm_refused], _] = thread.run([2, 20], 1).0;
            assert_eq!(calm_refused, 0, "{}", thread.names[0]);
        }
        assert!(thread.triage.cap.is_some());
    }

    #[test]
    fn a_flooded_connection_brings_a_cap_and_one_that_is_seldom_used_does_not() {
        for (period_ms, is_all) in [(1, false), (300, true)] {
            let (mut thread, mut calm, mut other) =
                (Thread::new(), Queue::default(), Queue::default());
            for tick in 0..20_000 {
                let now = thread.now + Duration::from_micros(100) * tick;
                calm.record_input_at(&mut thread.triage, now, true);
                if tick % (10 * period_ms) == 0 {
                    other.record_input_at(&mut thread.triage, now, is_all);
                }
                thread.triage.admits(&thread.names[1], 1);
                assert!(!is_all || thread.triage.demand.is_empty());
            }
            assert_eq!(thread.triage.cap.is_some(), !is_all);
        }
    }

    #[test]
    fn a_short_burst_is_queued_and_not_refused() {
        let mut thread = Thread::new();
        let outcomes = [thread.run([2, 100], 20), thread.run([2, 2], 1000)];
        assert!(outcomes.iter().flat_map(|it| it.0).all(|[_, refused]| refused == 0));
    }

    #[test]
    fn a_thread_that_gets_a_tenth_of_its_core_queues_a_burst_and_still_refuses_a_flood() {
        let mut thread = Thread::with_one_part_of_a_core_in(10);
        // These are 100 ms of work, which take it a second.
        thread.run([0, 100], 10);
        let ([_, [_, refused]], longest) = thread.run([0, 0], 1500);
        assert!(refused == 0 && longest > 3 * PATIENCE, "{refused} refused, {longest:?}");
        assert!(thread.run([0, 2], 4000).0[1][1] > 0);
    }
}
