//! Runs the balancer on a model of threads that serve their connections in rounds.

use std::collections::VecDeque;

use super::*;
use crate::runtime::core_meter::{MEASURE_OVER, speed};

const THREADS: usize = 9;
const STEP: Duration = Duration::from_micros(4);
const FOR_SOCKET: Duration = Duration::from_micros(12);
const FOR_REQUEST: Duration = Duration::from_micros(8);
const REQUESTS_PER_TURN: usize = 48;
const SECOND: Duration = Duration::from_secs(1);

struct Connection {
    thread: usize,
    load: ConnectionLoad,
    arrivals: VecDeque<Instant>,
    storage_reads: usize,
}

struct Model {
    now: Instant,
    random: fastrand::Rng,
    loads: [ThreadLoad; THREADS],
    /// When each thread's turn ends, and the connections that wait for theirs.
    threads: [(Instant, VecDeque<usize>); THREADS],
    connections: Vec<Connection>,
    /// How many times as long each thread takes for a turn, because it waits for its core.
    slowdowns: [u32; THREADS],
    /// When each thread's speed was last measured, and for how long it has run since.
    meters: [(Instant, Duration); THREADS],
}

#[derive(Debug, Default)]
struct Outcome {
    moves: u32,
    p99_wait: Duration,
    /// The requests a second on each thread at the end.
    rates: [u32; THREADS],
}

impl Outcome {
    fn threads_in_use(&self) -> usize {
        self.rates.iter().rposition(|&rate| rate > 0).map_or(0, |last| last + 1)
    }
}

impl Model {
    /// The connections are dealt out in turn.
    fn new(connections: usize) -> Model {
        let now = Instant::now();
        let connection = |at| Connection {
            thread: at % THREADS,
            load: ConnectionLoad::new(now),
            arrivals: VecDeque::new(),
            storage_reads: 0,
        };
        Model {
            now,
            random: fastrand::Rng::with_seed(1),
            loads: [now; THREADS].map(|now| ThreadLoad::new(now, Packing::READS, false)),
            slowdowns: [1; THREADS],
            meters: [(now, Duration::ZERO); THREADS],
            threads: std::array::from_fn(|_| (now, VecDeque::new())),
            connections: (0..connections).map(connection).collect(),
        }
    }

    /// Only the first `usual` threads are not spare.
    fn with_spares(connections: usize, usual: usize) -> Model {
        let mut model = Model::new(connections);
        model.loads[usual..].iter_mut().for_each(|load| load.is_spare = true);
        model.connections.iter_mut().for_each(|it| it.thread %= usual);
        model
    }

    /// Requests arrive at random, with these `rates` on the connections.
    fn run(&mut self, rates: &[u32], length: Duration) -> Outcome {
        let sums = rates.iter().scan(0, |sum, rate| Some(*sum + rate).inspect(|&it| *sum = it));
        let (ends, total) = (Vec::from_iter(sums), rates.iter().sum::<u32>());
        let (end, mut next_arrival) = (self.now + length, self.now);
        let (mut outcome, mut waits) = (Outcome::default(), Vec::new());
        while self.now < end {
            self.now += STEP;
            while next_arrival <= self.now {
                let lot = self.random.u32(..total);
                let at = ends.partition_point(|&end| end <= lot);
                let Connection { thread, arrivals, .. } = &mut self.connections[at];
                self.threads[*thread].1.extend(arrivals.is_empty().then_some(at));
                arrivals.push_back(next_arrival);
                next_arrival += (SECOND / total).mul_f64(-(1.0 - self.random.f64()).ln());
            }
            for thread in 0..THREADS {
                outcome.moves += u32::from(self.take_turn(thread, &mut waits));
            }
        }
        waits.sort_unstable();
        outcome.p99_wait = waits[waits.len() * 99 / 100];
        self.connections.iter().zip(rates).for_each(|(it, rate)| outcome.rates[it.thread] += rate);
        outcome
    }

    /// Tells whether a connection has moved.
    fn take_turn(&mut self, thread: usize, waits: &mut Vec<Duration>) -> bool {
        let (began, (free_at, ready)) = (self.now, &mut self.threads[thread]);
        let Some(at) = ready.pop_front_if(|_| *free_at <= began) else { return false };
        let Connection { thread: own, load, arrivals, storage_reads } = &mut self.connections[at];
        let requests = arrivals.len().min(REQUESTS_PER_TURN);
        waits.extend(arrivals.drain(..requests).map(|arrived| began - arrived));
        let (work, slowdown) = (FOR_REQUEST * requests as u32, self.slowdowns[thread]);
        *free_at = began + (FOR_SOCKET + work) * slowdown;
        let (measured_at, ran) = &mut self.meters[thread];
        *ran += FOR_SOCKET + work;
        if *free_at >= *measured_at + MEASURE_OVER {
            let speed = speed(*free_at - *measured_at, *ran, *ran * (slowdown - 1));
            self.loads[thread].record_speed(*free_at, speed);
            self.meters[thread] = (*free_at, Duration::ZERO);
        }
        let work = work * slowdown;
        let turn = TurnCost { began, ended: *free_at, work, storage_reads: *storage_reads };
        *own = self.loads[thread].record_turn(load, turn, self.loads.iter()).unwrap_or(thread);
        self.threads[*own].1.extend((!arrivals.is_empty()).then_some(at));
        *own != thread
    }

    /// Gives the outcome of the second after the connections have had time to settle.
    fn settle(&mut self, rates: &[u32]) -> Outcome {
        self.run(rates, 2 * SECOND);
        self.run(rates, SECOND)
    }
}

#[test]
fn connections_that_would_keep_a_thread_each_half_busy_settle_on_a_few() {
    let outcome = Model::new(9).settle(&[24_000; 9]);
    assert_eq!((outcome.threads_in_use(), outcome.moves), (3, 0), "{outcome:?}");
    assert!(outcome.p99_wait < 2 * Packing::READS.round, "{outcome:?}");
}

#[test]
fn light_connections_stay_put_unless_they_are_among_busy_ones() {
    let mut model = Model::new(900);
    let outcome = model.run(&[100; 900], SECOND);
    assert_eq!((outcome.rates, outcome.moves), ([10_000; THREADS], 0));
    let mut rates = [100; 900];
    rates[..3].fill(24_000);
    let outcome = model.settle(&rates);
    assert!(outcome.rates.contains(&72_000), "{outcome:?}");
}

#[test]
fn a_sudden_rise_is_spread_within_milliseconds_and_packed_again_afterwards() {
    let (mut model, calm, busy) = (Model::new(9), [24_000; 9], [72_000; 9]);
    assert_eq!(model.settle(&calm).threads_in_use(), 3);
    model.run(&busy, Duration::from_millis(30));
    let outcome = model.run(&busy, Duration::from_millis(100));
    assert!(outcome.p99_wait < Duration::from_millis(1), "{outcome:?}");
    assert_eq!(model.settle(&calm).threads_in_use(), 3);
}

#[test]
fn small_connections_leave_the_thread_of_a_large_one_and_then_stay_put() {
    let mut rates = vec![50; 1000];
    (rates[0], rates[THREADS]) = (100_000, 45_000);
    let outcome = Model::new(1000).settle(&rates);
    assert!(outcome.rates.iter().all(|&rate| rate < 103_000), "{outcome:?}");
    assert!(outcome.moves < 30, "{outcome:?}");
}

#[test]
fn connections_that_wait_for_a_slow_disk_get_as_many_places_there_as_they_need() {
    let (mut model, rates) = (Model::new(4), [12_000; 4]);
    assert_eq!(model.settle(&rates).threads_in_use(), 1);
    model.connections.iter_mut().for_each(|it| it.storage_reads = DISK_READS_PER_THREAD / 6 + 1);
    let outcome = model.settle(&rates);
    assert_eq!(outcome.rates[..2], [24_000; 2], "{outcome:?}");
}

#[test]
fn connections_that_do_not_quite_fit_together_are_parted_before_their_reads_are_late() {
    for rate in [46_000, 50_000, 52_000] {
        let outcome = Model::new(8).settle(&[rate; 8]);
        assert!(outcome.p99_wait < 4 * Packing::READS.round, "{outcome:?}");
    }
}

#[test]
fn connections_that_append_are_packed_with_time_to_spare_and_spread_when_they_need_more() {
    let mut model = Model::new(8);
    model.loads = [model.now; THREADS].map(|now| ThreadLoad::new(now, Packing::LOG, false));
    for (rate, threads) in [(18_000, 2), (36_000, 4), (18_000, 2)] {
        let outcome = model.settle(&[rate; 8]);
        assert_eq!((outcome.threads_in_use(), outcome.moves), (threads, 0), "{outcome:?}");
        assert!(outcome.p99_wait < Packing::LOG.round, "{outcome:?}");
    }
    model.run(&[36_000; 8], SECOND);
    assert_eq!(model.settle(&[2000; 8]).threads_in_use(), 1);
}

/// A move delays a connection's reads, and a calm one must not pay that for its neighbours' flood.
#[test]
fn nothing_moves_once_a_flood_has_filled_every_thread() {
    let mut rates = [45_000; 4 * THREADS];
    rates[0] = 1000;
    let mut model = Model::new(rates.len());
    model.run(&rates, SECOND / 2);
    assert_eq!(model.run(&rates, SECOND / 2).moves, 0);
}

#[test]
fn connections_leave_cores_that_others_have_taken_and_return_afterwards() {
    for rates in [&[24_000; 8][..], &[200; 400]] {
        let mut model = Model::with_spares(rates.len(), 4);
        model.slowdowns[..4].fill(9);
        model.run(rates, SECOND);
        let outcome = model.run(rates, SECOND / 2);
        assert!(outcome.p99_wait < Duration::from_millis(5), "{outcome:?}");
        model.slowdowns.fill(1);
        let outcome = model.run(rates, RECOVERY);
        assert!(outcome.threads_in_use() <= 4, "{outcome:?}");
    }
}

#[test]
fn a_flood_of_reads_keeps_off_the_spare_threads() {
    let (mut model, flood) = (Model::with_spares(16, 4), [45_000; 16]);
    assert_eq!(model.run(&flood, SECOND / 2).threads_in_use(), 4);
    model.slowdowns[0] = 3;
    assert!(model.run(&flood, SECOND / 2).threads_in_use() > 4);
    model.slowdowns[0] = 1;
    assert_eq!(model.run(&flood, RECOVERY / 2).threads_in_use(), 4);
}
