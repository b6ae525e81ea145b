//! Something scarce that callers share, so that none can keep it from the others.
//!
//! A caller may hold only as much as it leaves free. So one flood gets half, the next gets half of
//! the rest, and no count of callers is needed. All who come with tokens of one scope, such as
//! writing one tenant, are one caller.
//!
//! Halving alone would let five floods leave too little for an ordinary append. So the last third of
//! the budget is only for *modest* callers, who hold no more than one such append.
//! One flood's half and that third would leave too little for the largest frame. So a tenant that holds
//! nothing may take one piece that reaches into the third, while large callers hold no more than one flood can.
//!
//! A dozen more floods would fill that too. So a modest caller who finds no room *displaces* leases of
//! the largest caller, whose connections are then closed. The last sixteenth is kept for such callers,
//! so that they need not wait until that memory is free.
//!
//! Among callers of about one size, time decides: a modest caller displaces those that have lately
//! held room for over twice as long as it has ([`Occupancies`]). The older half of their leases is
//! spared, or on a slow link none of their appends might ever arrive.
//!
//! These rules alone could refuse one large request for ever. So a caller that is otherwise modest may
//! have one that leaves only an eighth free if nobody waits before it, and otherwise gets a place in a
//! [`Line`]. A body's size is not known, so it then pays in advance for half as much again as has come.
//!
//! The first in line does not wait for slow senders. It displaces those whose [`Turn`] is over, but
//! spares the oldest that fit beside it. So on a slow link the oldest large append still arrives.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_types::Error;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::caller_id::CallerId;
use crate::serving::line::{Line, Passed};
use crate::serving::occupancy::Occupancies;
use crate::serving::pace::Turn;

/// The Rust client sends a backlog in appends of about 4 MiB.
const MODEST_BYTES: u64 = 5 << 20;

/// Bytes of large requests, from their arrival until they are answered, and of large answers over
/// HTTP. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Mutex<Accounts>>);

#[derive(Debug, Default)]
struct Accounts {
    limit: u64,
    used: u64,
    /// The part of `used` that is known to be resident.
    filled: u64,
    /// The part of `used` whose leases have been displaced, and are in no share.
    leaving: u64,
    /// The part of `used` that was granted to callers who were not modest.
    immodest: u64,
    /// How much of `limit` is withheld, because the process is short of memory.
    cut: u64,
    callers: HashMap<CallerId, Share>,
    serial: u64,
    line: Line,
    occupancies: Occupancies,
}

/// The leases of one caller that have grown, by their serial numbers.
#[derive(Debug, Default)]
struct Share {
    bytes: u64,
    leases: BTreeMap<u64, Held>,
}

#[derive(Debug)]
struct Held {
    bytes: u64,
    eviction: CancellationToken,
    turn: Turn,
}

impl Accounts {
    /// How much a lease that has `leased` is granted when it needs `bytes` more. That may be more than
    /// it needs. `own` is what its caller would hold with `bytes`.
    fn grant(&mut self, caller: &CallerId, leased: u64, bytes: u64, own: u64) -> Option<u64> {
        let is_second =
            *caller != CallerId::ADMIN && own == bytes && self.immodest <= self.limit / 2;
        if own <= MODEST_BYTES {
            return self.make_modest_room(caller, bytes, own).then_some(bytes);
        }
        self.line.expire();
        let (size, beside) = (leased + bytes, own - leased - bytes);
        if size <= MODEST_BYTES || beside > MODEST_BYTES || own > self.limit / 2 {
            return (self.may_pass(bytes) && self.has_large_room(bytes, own, is_second))
                .then_some(bytes);
        }
        let most = self.limit / 2 - beside;
        let awaited = self.line.wanted_by(caller).min(most);
        let wanted = if leased == 0 { size } else { (size + size / 2).clamp(awaited, most) };
        // A smaller frame neither uses its caller's place nor renews it.
        let is_awaited = wanted >= awaited;
        let advance = wanted - leased;
        let fits = self.used + advance + self.limit / 8 + self.cut <= self.limit;
        let granted = if fits && is_awaited && self.line.is_first(caller) {
            Some(advance)
        } else if self.may_pass(bytes) && self.has_large_room(bytes, own, is_second) {
            Some(bytes)
        } else {
            (fits && self.line.is_empty()).then_some(advance)
        };
        match granted {
            Some(granted) if leased + granted >= awaited => self.line.leave(caller),
            None if is_awaited => {
                // Capped, or a caller whom modest ones keep out would keep out all the rest.
                let modest = (self.used - self.immodest).saturating_sub(leased.min(MODEST_BYTES));
                let is_first = self.line.is_empty() || self.line.is_first(caller);
                let slow = if is_first { self.displace_slow(caller, advance) } else { 0 };
                self.line.wait(caller, wanted, modest.min(self.limit / 4), slow);
            }
            _ => {}
        }
        granted
    }

    /// Displaces the leases of large callers whose turns are over, as far as `first` needs that to take
    /// `bytes`. Returns what such leases still hold.
    fn displace_slow(&mut self, first: &CallerId, bytes: u64) -> u64 {
        let large =
            self.callers.iter().filter(|(it, share)| *it != first && share.bytes > MODEST_BYTES);
        let oldest_first = BTreeMap::from_iter(large.flat_map(|(caller, share)| {
            share
                .leases
                .iter()
                .map(move |(&serial, held)| (serial, (caller.clone(), held.bytes, held.turn)))
        }));
        let large_bytes: u64 = oldest_first.values().map(|(_, bytes, _)| bytes).sum();
        let other_bytes = self.used - self.leaving - large_bytes;
        let Some(room) = (self.limit - self.limit / 8).checked_sub(other_bytes + bytes) else {
            return 0;
        };
        let (mut room, mut slow_bytes) = (room.saturating_sub(self.cut), 0);
        // A caller that has not kept a place may be slow itself, and two such would cut each other off for ever.
        let mut spares_oldest = !self.line.is_first(first);
        for (serial, (caller, bytes, turn)) in oldest_first {
            if std::mem::take(&mut spares_oldest) || bytes <= room {
                room = room.saturating_sub(bytes);
                slow_bytes += if turn.is_over() { bytes } else { 0 };
            } else if turn.is_over() {
                self.displace(&caller, serial);
            }
        }
        slow_bytes
    }

    /// Whether a large caller may take `bytes` before the first in line.
    fn may_pass(&self, bytes: u64) -> bool {
        self.line.may_pass(bytes, self.limit - self.limit / 8)
    }

    /// Whether a large caller may take `bytes` more, and then hold `own`.
    /// `is_second` tells that this is a tenant's first piece, beside at most one flood.
    fn has_large_room(&self, bytes: u64, own: u64, is_second: bool) -> bool {
        let is_spared = is_second && own <= self.limit / 2;
        let left_free = if is_spared { self.limit / 16 } else { own.max(self.limit / 3) };
        self.used + bytes + left_free + self.cut <= self.limit
    }

    /// Whether a modest caller may take `bytes` more, and then hold `own`. It displaces others if it may.
    fn make_modest_room(&mut self, caller: &CallerId, bytes: u64, own: u64) -> bool {
        // One large append may be the cause of a cut, and is neither displaced for it nor held against others.
        let lacking =
            (self.used - self.immodest + bytes + own + self.cut).saturating_sub(self.limit);
        if self.cut > 0 && lacking > 0 && !self.displace_lingering(caller, lacking) {
            return false;
        }
        let needed = bytes + own.max(self.limit / 16);
        while let lacking @ 1.. = (self.used - self.leaving + needed).saturating_sub(self.limit) {
            if !self.displace_above(MODEST_BYTES.min(2 * own))
                && !self.displace_lingering(caller, lacking)
            {
                return false;
            }
        }
        self.used + bytes <= self.limit
    }

    /// Frees `bytes` for `newcomer` from the modest callers that have held room for the longest. If
    /// too few of them must give way to it, it displaces nothing.
    fn displace_lingering(&mut self, newcomer: &CallerId, bytes: u64) -> bool {
        let now = Instant::now();
        let threshold = self.occupancies.threshold_for(newcomer, now);
        let modest = self.callers.iter().filter(|(_, share)| share.bytes <= MODEST_BYTES);
        let mut leases = Vec::from_iter(modest.flat_map(|(caller, share)| {
            let seconds = self.occupancies.seconds(caller, now);
            share.leases.iter().map(move |(&serial, held)| (serial, held.bytes, seconds, caller))
        }));
        leases.sort_unstable_by_key(|(serial, ..)| *serial);
        let mut spared_bytes = leases.iter().map(|(_, bytes, ..)| bytes).sum::<u64>() / 2;
        leases.retain(|&(_, bytes, seconds, _)| {
            let is_spared = spared_bytes > 0;
            spared_bytes = spared_bytes.saturating_sub(bytes);
            !is_spared && seconds > threshold
        });
        leases.sort_by(|(_, _, left, _), (_, _, right, _)| left.total_cmp(right));
        let (mut victims, mut freed_bytes) = (Vec::new(), 0);
        while freed_bytes < bytes {
            let Some((serial, held_bytes, _, caller)) = leases.pop() else { return false };
            victims.push((caller.clone(), serial));
            freed_bytes += held_bytes;
        }
        victims.iter().for_each(|(caller, serial)| self.displace(caller, *serial));
        true
    }

    /// Displaces the newest lease of the largest caller, if that holds more than `most_bytes`.
    fn displace_above(&mut self, most_bytes: u64) -> bool {
        let newest = |(caller, share): (&CallerId, &Share)| {
            Some(((share.bytes, *share.leases.last_key_value()?.0), caller.clone()))
        };
        let above = self.callers.iter().filter(|(_, share)| share.bytes > most_bytes);
        let largest = above.filter_map(newest).max_by_key(|(rank, _)| *rank);
        largest.map(|((_, serial), caller)| self.displace(&caller, serial)).is_some()
    }

    fn displace(&mut self, caller: &CallerId, serial: u64) {
        if let Some(Held { bytes, eviction, .. }) = self.remove(caller, serial) {
            self.leaving += bytes;
            eviction.cancel();
        }
    }

    /// Takes a lease out of its caller's share, if it is there.
    fn remove(&mut self, caller: &CallerId, serial: u64) -> Option<Held> {
        let share = self.callers.get_mut(caller)?;
        let lease = share.leases.remove(&serial)?;
        share.bytes -= lease.bytes;
        if share.leases.is_empty() {
            self.callers.remove(caller);
            self.occupancies.set_holding(caller, false);
        }
        Some(lease)
    }
}

/// Part of a [`Budget`], which is given back when this is dropped.
#[derive(Debug)]
pub struct BudgetLease {
    budget: Budget,
    caller: Option<CallerId>,
    serial: u64,
    eviction: CancellationToken,
    bytes: u64,
    filled_bytes: u64,
    immodest_bytes: u64,
    /// The part of `bytes` that was paid in advance, and has not been asked for yet.
    advance_bytes: u64,
    passed: Passed,
}

impl Budget {
    /// A budget of which one caller can have half.
    pub fn new(limit: u64) -> Budget {
        Budget(Arc::new(Mutex::new(Accounts { limit, ..Accounts::default() })))
    }

    /// How much is leased.
    pub fn used(&self) -> u64 {
        self.0.lock().used
    }

    /// How much of that may have yet to become resident.
    pub fn unfilled(&self) -> u64 {
        let accounts = self.0.lock();
        accounts.used - accounts.filled
    }

    /// Withholds this much of the budget from further leases, until it is called again.
    pub fn cut_by(&self, percent: u64) {
        let accounts = &mut *self.0.lock();
        accounts.cut = accounts.limit / 100 * percent;
    }

    /// An empty lease. If it is displaced, `eviction` is cancelled, and it must then be dropped.
    /// For an administrator, it is a caller of its own, and is never displaced.
    pub fn lease(&self, caller: &CallerId, eviction: CancellationToken) -> BudgetLease {
        self.lease_in_share((*caller != CallerId::ADMIN).then(|| caller.clone()), eviction)
    }

    /// The same for an answer. An administrator's answers have one share as a tenant's do, or its
    /// slow readers could fill the budget and keep out every append.
    pub(super) fn lease_for_answer(
        &self,
        caller: &CallerId,
        eviction: CancellationToken,
    ) -> BudgetLease {
        self.lease_in_share(Some(caller.clone()), eviction)
    }

    fn lease_in_share(&self, caller: Option<CallerId>, eviction: CancellationToken) -> BudgetLease {
        BudgetLease {
            budget: self.clone(),
            caller,
            serial: 0,
            eviction,
            bytes: 0,
            filled_bytes: 0,
            immodest_bytes: 0,
            advance_bytes: 0,
            passed: Passed::default(),
        }
    }
}

impl BudgetLease {
    /// Takes more, or fails with `overloaded`.
    pub fn grow(&mut self, bytes: u64) -> Result<(), Error> {
        let refusal = || Error::overloaded("too many large requests are in progress");
        let accounts = &mut *self.budget.0.lock();
        if self.eviction.is_cancelled() {
            return Err(refusal());
        }
        if bytes <= self.advance_bytes {
            self.advance_bytes -= bytes;
            return Ok(());
        }
        let needed = bytes - self.advance_bytes;
        let share = self.caller.as_ref().and_then(|caller| accounts.callers.get(caller));
        let own = share.map_or(self.bytes, |share| share.bytes) + needed;
        let caller = self.caller.as_ref().unwrap_or(&CallerId::ADMIN);
        // Nothing can displace an administrator's appends, so its answers may use what those leave free.
        let may_use_reserve = self.caller == Some(CallerId::ADMIN)
            && own <= MODEST_BYTES
            && accounts.used + needed + own + accounts.cut <= accounts.limit;
        let bytes = match may_use_reserve {
            true => needed,
            false => accounts.grant(caller, self.bytes, needed, own).ok_or_else(refusal)?,
        };
        self.advance_bytes = bytes - needed;
        accounts.used += bytes;
        self.bytes += bytes;
        if own > MODEST_BYTES {
            accounts.immodest += bytes;
            self.immodest_bytes += bytes;
            accounts.line.pass(&mut self.passed, bytes);
        }
        if let Some(caller) = &self.caller {
            if self.serial == 0 {
                accounts.serial += 1;
                self.serial = accounts.serial;
            }
            let share = accounts.callers.entry(caller.clone()).or_default();
            if share.leases.is_empty() {
                accounts.occupancies.set_holding(caller, true);
            }
            share.bytes += bytes;
            let begin = || Held { bytes: 0, eviction: self.eviction.clone(), turn: Turn::begin() };
            share.leases.entry(self.serial).or_insert_with(begin).bytes += bytes;
        }
        Ok(())
    }

    /// Notes that `bytes` more of its request have come. If that was refused, they are being skipped.
    pub fn note_arrival(&self, bytes: u64) {
        let accounts = &mut *self.budget.0.lock();
        let caller = self.caller.as_ref().unwrap_or(&CallerId::ADMIN);
        if self.bytes == 0 {
            accounts.line.note_skipped(caller, bytes);
        } else if let Some(share) = accounts.callers.get_mut(caller)
            && let Some(held) = share.leases.get_mut(&self.serial)
        {
            held.turn.extend(bytes);
        }
    }

    /// Notes that all the memory which it pays for is resident.
    pub fn mark_filled(&mut self) {
        self.budget.0.lock().filled += self.bytes - self.filled_bytes;
        self.filled_bytes = self.bytes;
    }
}

impl Drop for BudgetLease {
    fn drop(&mut self) {
        let accounts = &mut *self.budget.0.lock();
        accounts.filled -= self.filled_bytes;
        accounts.used -= self.bytes;
        accounts.immodest -= self.immodest_bytes;
        accounts.line.release(&self.passed);
        if self.caller.as_ref().is_some_and(|caller| accounts.remove(caller, self.serial).is_none())
        {
            accounts.leaving -= self.bytes;
        }
    }
}

#[cfg(test)]
mod tests;
