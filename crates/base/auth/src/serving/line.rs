//! The order in which callers get room for large requests, once the [budget](super::budget) has refused them.
//!
//! The first in line waits only for the leases that are older than its turn. Later requests may *pass*
//! it, as long as all that they hold would leave it room once those have ended, or beside those that
//! are too slow to be waited for. To stop them all would let one slow sender and one waiting caller
//! keep everybody out. A caller keeps its place only by asking for all that it waits for, and loses the
//! place when it gets that. So a place keeps no more from the others than its caller could hold.

use std::collections::VecDeque;

use crate::caller_id::CallerId;
use crate::serving::pace::Turn;

#[derive(Debug, Default)]
pub struct Line {
    places: VecDeque<Place>,
    /// What has been granted during the present turn, and is still held.
    passed: Passed,
}

#[derive(Debug)]
struct Place {
    caller: CallerId,
    wanted_bytes: u64,
    /// The most that modest callers, who never wait, held at any of its attempts.
    modest_bytes: u64,
    /// What slow senders held at its last attempt, and may keep.
    slow_bytes: u64,
    /// The place is lost unless its caller asks again within this.
    turn: Turn,
    /// How much of the refused frame may still extend `turn`. Its caller cannot ask again before the end.
    unsent_bytes: u64,
}

/// Bytes that were granted during one turn.
#[derive(Debug, Default)]
pub struct Passed {
    turn: u64,
    bytes: u64,
}

impl Line {
    /// Forgets the callers that have stopped asking.
    pub fn expire(&mut self) {
        self.remove(|place| place.turn.is_over());
    }

    /// What `caller` waits for, or 0.
    pub fn wanted_by(&self, caller: &CallerId) -> u64 {
        self.places
            .iter()
            .find(|place| place.caller == *caller)
            .map_or(0, |place| place.wanted_bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn is_first(&self, caller: &CallerId) -> bool {
        self.places.front().is_some_and(|first| first.caller == *caller)
    }

    /// Gives `caller` the last place, or renews the one that it has.
    pub fn wait(
        &mut self,
        caller: &CallerId,
        wanted_bytes: u64,
        modest_bytes: u64,
        slow_bytes: u64,
    ) {
        let (turn, unsent_bytes) = (Turn::begin(), wanted_bytes);
        let place = Place {
            caller: caller.clone(),
            wanted_bytes,
            modest_bytes,
            slow_bytes,
            turn,
            unsent_bytes,
        };
        match self.places.iter_mut().find(|place| place.caller == *caller) {
            Some(old) => *old = Place { modest_bytes: modest_bytes.max(old.modest_bytes), ..place },
            None => self.places.push_back(place),
        }
    }

    /// Notes that `bytes` more of a frame that `caller` was refused have come.
    pub fn note_skipped(&mut self, caller: &CallerId, bytes: u64) {
        if let Some(place) = self.places.iter_mut().find(|place| place.caller == *caller) {
            let bytes = bytes.min(place.unsent_bytes);
            place.unsent_bytes -= bytes;
            place.turn.extend(bytes);
        }
    }

    pub fn leave(&mut self, caller: &CallerId) {
        self.remove(|place| place.caller == *caller);
    }

    /// Whether `bytes` more may pass the first in line, if they must share `room_bytes` with it.
    pub fn may_pass(&self, bytes: u64, room_bytes: u64) -> bool {
        self.places.front().is_none_or(|first| {
            let staying_bytes = first.modest_bytes + first.slow_bytes;
            self.passed.bytes + bytes + first.wanted_bytes + staying_bytes <= room_bytes
        })
    }

    /// Notes that a lease, which has its own part in `passed`, was granted `bytes` more.
    pub fn pass(&mut self, passed: &mut Passed, bytes: u64) {
        if self.is_empty() {
            return;
        }
        if passed.turn != self.passed.turn {
            *passed = Passed { turn: self.passed.turn, bytes: 0 };
        }
        passed.bytes += bytes;
        self.passed.bytes += bytes;
    }

    /// Notes that such a lease has ended.
    pub fn release(&mut self, passed: &Passed) {
        if passed.turn == self.passed.turn {
            self.passed.bytes -= passed.bytes;
        }
    }

    fn remove(&mut self, is_gone: impl Fn(&Place) -> bool) {
        if self.places.front().is_some_and(&is_gone) {
            self.passed = Passed { turn: self.passed.turn + 1, bytes: 0 };
        }
        self.places.retain(|place| !is_gone(place));
    }
}
