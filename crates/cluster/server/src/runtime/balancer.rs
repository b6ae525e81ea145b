//! Keeps busy connections on the fewest read threads that answer them promptly, as Shenango does with cores.
//!
//! A connection stays on one thread, so that a read wakes no other thread. A thread serves its
//! connections in *rounds*, and each turn in a round pays for a receive and a send, however many reads
//! it has. With time to spare, a thread only makes more and smaller rounds, and sleeps between them. So
//! eight threads can take half as much time again as four take for the same reads.
//!
//! For the same reason, the time that a connection takes says little of what it needs. Its *demand* is
//! the share of a thread that it would take with one turn in each [round](Packing). Demands add up, and a thread
//! whose demands are under 1 gets round its connections in that time.
//!
//! - A busy connection moves down to the first thread that has room for it.
//! - Connections leave a full thread for the idlest, one at a time, for as long as that has room and
//!   the load evens out. In the end the busiest connection has a thread nearly to itself.
//! - A thread that has been behind for a few milliseconds is full at once, whatever its average says.
//! - A *light* connection has one read in a turn wherever it is, and would only wait among busy ones.
//!   It never moves down, and leaves a thread that is half full.
//!
//! A thread also has only so many places for reads of the disk, so a demand has a second part for those.
//!
//! Another program may take a thread's core. What the thread then lacks of its full [speed](super::core_meter)
//! counts as demand, so its connections leave. *Spare* threads take connections only while that lasts, since
//! they run on the log's cores.

#[cfg(test)]
mod tests;

use std::time::Duration;

use parking_lot::Mutex;
use tidewell_cache::DISK_READS_PER_THREAD;
use tokio::time::Instant;

use super::core_meter::LEAST_SPEED;

/// The time constant of the moving averages.
const AVERAGE_OVER: Duration = Duration::from_millis(100);
/// The turns of a thread that never sleeps take at least this share of its time. The rest goes to polling.
const SATURATED: f32 = 0.9;
/// A move away from a full thread must lower the greater demand by this share, or chance would keep
/// connections moving.
const MARGIN: f32 = 0.1;
/// A thread with less than this speed has lost its core.
const SLOW: f32 = 0.75;
/// A thread without connections is not measured, so its speed is taken to return within this time.
const RECOVERY: Duration = Duration::from_secs(5);

/// How tightly the connections of one kind of thread are packed.
#[derive(Clone, Copy)]
pub struct Packing {
    /// How long a request may wait for its connection's turn, to save processor time.
    round: Duration,
    /// The share of a thread's time that its connections may need.
    capacity: f32,
    /// A connection with a lower demand is light.
    light: f32,
}

impl Packing {
    pub const READS: Packing =
        Packing { round: Duration::from_micros(150), capacity: 1.0, light: 0.1 };
    /// An append costs the same in a fuller turn, so a thread for WAL needs time to spare for bursts.
    /// Appends can wait among busy ones, so only connections too many to spread again quickly are light.
    pub const LOG: Packing =
        Packing { round: Duration::from_millis(1), capacity: 0.75, light: 0.01 };

    /// A thread that never sleeps builds up this [backlog](State::backlog) in 67 rounds, or sooner if
    /// its turns are long.
    fn backlog_limit(self) -> Duration {
        self.round * 20 / 3
    }
}

/// What one turn of a connection took.
pub struct TurnCost {
    pub began: Instant,
    pub ended: Instant,
    /// The part that went to requests, and not to the socket.
    pub work: Duration,
    /// How many of its reads wait for storage afterwards.
    pub storage_reads: usize,
}

/// The shares of a thread's time and of its places for reads of the disk that have been needed lately,
/// as exponentially weighted moving averages.
#[derive(Clone, Copy)]
struct Demand {
    time: f32,
    disk: f32,
    as_of: Instant,
}

impl Demand {
    fn none(now: Instant) -> Demand {
        Demand { time: 0.0, disk: 0.0, as_of: now }
    }

    fn at(self, now: Instant) -> Demand {
        let age = now.saturating_duration_since(self.as_of);
        let kept = (-age.div_duration_f32(AVERAGE_OVER)).exp();
        Demand { time: self.time * kept, disk: self.disk * kept, as_of: now.max(self.as_of) }
    }

    fn most(self) -> f32 {
        self.time.max(self.disk)
    }

    fn plus(self, times: f32, other: Demand) -> Demand {
        let Demand { time, disk, as_of } = self.at(other.as_of);
        let (time, disk) = (time + times * other.time, disk + times * other.disk);
        Demand { time: time.max(0.0), disk: disk.max(0.0), as_of }
    }
}

/// What one connection needs.
pub struct ConnectionLoad {
    demand: Demand,
    /// How many of its reads have waited for storage since its last turn.
    storage_reads: usize,
    /// When it came to its thread.
    arrived: Instant,
}

impl ConnectionLoad {
    pub fn new(now: Instant) -> ConnectionLoad {
        ConnectionLoad { demand: Demand::none(now), storage_reads: 0, arrived: now }
    }
}

/// What the connections of one thread need.
#[repr(align(128))]
pub struct ThreadLoad {
    state: Mutex<State>,
    packing: Packing,
    pub is_spare: bool,
}

struct State {
    /// In the thread's own time, which includes its waits for its core.
    demand: Demand,
    /// The work that would be queued at a thread that is only [`SATURATED`] times as fast.
    backlog: Duration,
    compared_at: Instant,
    /// When it is taken to have its full speed again.
    recovered_at: Instant,
}

/// A thread that a connection could move to.
struct Candidate<'a> {
    position: usize,
    load: &'a ThreadLoad,
    /// What the connection would need there.
    moving: Demand,
    /// How full the thread would then be.
    joined: Demand,
}

impl ThreadLoad {
    pub fn new(now: Instant, packing: Packing, is_spare: bool) -> ThreadLoad {
        let (demand, backlog) = (Demand::none(now), Duration::ZERO);
        let state = Mutex::new(State { demand, backlog, compared_at: now, recovered_at: now });
        ThreadLoad { state, packing, is_spare }
    }

    /// Notes the speed that this thread has just had.
    pub fn record_speed(&self, now: Instant, speed: f32) {
        let state = &mut *self.state.lock();
        state.recovered_at = state.recovered_at.max(now + RECOVERY.mul_f32(1.0 - speed));
    }

    /// Counts one `turn` of a connection on this thread. If the connection should move, this returns
    /// the position in `all` of its new thread, to which its demand has already been transferred.
    pub fn record_turn<'a>(
        &self,
        connection: &mut ConnectionLoad,
        turn: TurnCost,
        all: impl Iterator<Item = &'a ThreadLoad> + Clone,
    ) -> Option<usize> {
        let ((own, own_speed), now) = (self.count(connection, &turn)?, turn.ended);
        let leaving = connection.demand;
        // Another thread may be descheduled while it holds its lock, and is then no place to go.
        let candidate = |(position, load): (usize, &'a Self)| {
            let state = load.state.try_lock()?;
            let moving = Demand { time: leaving.time * own_speed / state.speed(now), ..leaving };
            Some(Candidate {
                position,
                load,
                moving,
                joined: state.fullness(now).plus(1.0, moving),
            })
        };
        let is_light = leaving.time * own_speed < self.packing.light;
        let limit = if is_light { 0.5 } else { 1.0 };
        let part = |it: Demand| if own.time > limit { it.time } else { it.most() };
        let idlest = |may_be_spare: bool| {
            let open = all.clone().enumerate().filter(|(_, load)| may_be_spare || !load.is_spare);
            open.filter_map(candidate).min_by(|a, b| part(a.joined).total_cmp(&part(b.joined)))
        };
        let is_core_lost = || {
            let mut usual = all.clone().filter(|load| !load.is_spare);
            usual.any(|it| it.state.try_lock().map_or(self.is_spare, |it| it.speed(now) < SLOW))
        };
        let chosen = if self.is_spare && !is_core_lost() {
            idlest(false)?
        } else if own.most() > limit {
            let idlest = idlest(is_core_lost())?;
            // Among threads that are all behind, demands are guesses, and would keep connections moving.
            let has_room = part(idlest.joined.plus(-1.0, idlest.moving)) < SATURATED - MARGIN;
            (has_room && part(idlest.joined) < part(own) * (1.0 - MARGIN)).then_some(idlest)?
        } else if !is_light && now > connection.arrived + 2 * AVERAGE_OVER {
            // By now its average is true. No margin is needed, since fuller turns cost less for each read.
            let lower = all.enumerate().take_while(|&(_, load)| !std::ptr::eq(load, self));
            lower.filter_map(candidate).find(|it| it.joined.most() < 1.0)?
        } else {
            return None;
        };
        chosen.load.state.try_lock()?.add(1.0, chosen.moving);
        self.state.lock().add(-1.0, leaving);
        (connection.demand, connection.arrived) = (chosen.moving, now);
        Some(chosen.position)
    }

    /// Returns the thread's [fullness](State::fullness) and speed, if it is time to compare those with the others'.
    fn count(&self, connection: &mut ConnectionLoad, turn: &TurnCost) -> Option<(Demand, f32)> {
        let (now, Packing { round, capacity, .. }) = (turn.ended, self.packing);
        let interval = now.saturating_duration_since(connection.demand.as_of);
        let for_socket = (now - turn.began).saturating_sub(turn.work);
        let needed = turn.work + for_socket.mul_f32(interval.div_duration_f32(round).min(1.0));
        let waited = std::mem::replace(&mut connection.storage_reads, turn.storage_reads);
        // Half of the places are left for bursts.
        let places = waited as f32 / (DISK_READS_PER_THREAD / 2) as f32;
        let disk = places * interval.div_duration_f32(AVERAGE_OVER).min(1.0);
        let time = needed.div_duration_f32(AVERAGE_OVER) / capacity;
        let added = Demand { time, disk, as_of: now };
        connection.demand = connection.demand.plus(1.0, added);

        let state = &mut *self.state.lock();
        let served = now.saturating_duration_since(state.demand.as_of).mul_f32(SATURATED);
        // A long turn shows a long queue. One alone may have been the host's fault.
        let excess = turn.work.saturating_sub(round).min(self.packing.backlog_limit() / 3);
        state.backlog = (state.backlog + needed + excess).saturating_sub(served);
        state.add(1.0, added);
        if state.backlog > self.packing.backlog_limit() {
            // The averages lag, so this turn must tell what the connection needs.
            let lately = needed.div_duration_f32(interval.max(round)).min(1.0);
            let rise = (lately - connection.demand.time).max(0.0);
            connection.demand.time += rise;
            state.demand.time = (state.demand.time + rise).max(1.0 + MARGIN);
            state.backlog = Duration::ZERO;
        } else if now < state.compared_at + 3 * round {
            return None;
        }
        state.compared_at = now;
        Some((state.fullness(now), state.speed(now)))
    }
}

impl State {
    fn speed(&self, now: Instant) -> f32 {
        let lacking = self.recovered_at.saturating_duration_since(now).div_duration_f32(RECOVERY);
        // Another thread's `now` may be older than the measurement.
        (1.0 - lacking).max(LEAST_SPEED)
    }

    /// Its demand, with the speed that it lacks.
    fn fullness(&self, now: Instant) -> Demand {
        let demand = self.demand.at(now);
        Demand { time: demand.time + (1.0 - self.speed(now)), ..demand }
    }

    fn add(&mut self, times: f32, demand: Demand) {
        self.demand = self.demand.plus(times, demand);
    }
}
