//! The reads of one connection that wait for the processor.
//!
//! A connection takes requests out of its socket faster than it answers them, so that they can be
//! ordered here. It stops when the queue is long. Reads beyond that stay with their client, where
//! giving them up costs the server nothing. Refusing them all here would take a third of a read
//! thread at three times its capacity.
//!
//! - Tenants take turns (round robin), so a flood delays another tenant by one read at a time.
//! - A tenant's reads are served oldest first while its queue is short. Once its oldest read has
//!   waited for [`STANDING`], they are served newest first (adaptive LIFO, from Maurer's "Fail at
//!   Scale"), so that a backlog does not make every later read late as well.
//! - A read whose deadline has passed is handed back to be refused, in its tenant's turn.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use tidewell_types::TenantName;
use tokio::time::Instant;

/// A tenant whose oldest read has waited this long has a backlog, and not a passing burst.
const STANDING: Duration = Duration::from_millis(10);
/// A queue with this many reads takes a few milliseconds to answer.
const LONG_QUEUE: usize = 256;
/// One turn in this many still goes to the oldest read. A client sends its reads to the connection
/// that answers soonest, so with strict LIFO a backlog could starve while other threads were idle.
const TURNS_PER_OLDEST: u32 = 4;

/// What [`ReadQueue::pop`] hands out.
#[derive(Debug, PartialEq, Eq)]
pub enum Next<T> {
    /// A read to carry out.
    Run(T),
    /// A read whose deadline has passed.
    Expired(T),
}

struct Queued<T> {
    arrived: Instant,
    deadline: Instant,
    read: T,
}

/// The reads of one tenant, which are served by adaptive LIFO.
struct TenantQueue<T> {
    /// Oldest first.
    reads: VecDeque<Queued<T>>,
    turns: u32,
}

/// The reads of several tenants.
pub struct ReadQueue<T> {
    /// None is empty.
    queues: HashMap<TenantName, TenantQueue<T>>,
    /// The keys of `queues`, in the order of their next turns.
    order: VecDeque<TenantName>,
    length: usize,
}

impl<T> Default for ReadQueue<T> {
    fn default() -> Self {
        ReadQueue { queues: HashMap::default(), order: VecDeque::new(), length: 0 }
    }
}

impl<T> ReadQueue<T> {
    /// Whether no read waits.
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Whether further requests should be left in the socket.
    pub fn is_long(&self) -> bool {
        self.length >= LONG_QUEUE
    }

    /// Adds a read that has arrived `now`.
    pub fn push(&mut self, tenant: TenantName, now: Instant, deadline: Instant, read: T) {
        self.length += 1;
        let queue = self.queues.entry(tenant).or_insert_with_key(|tenant| {
            self.order.push_back(tenant.clone());
            TenantQueue { reads: VecDeque::new(), turns: 0 }
        });
        queue.reads.push_back(Queued { arrived: now, deadline, read });
    }

    /// Roughly the reads that the next calls of [`ReadQueue::pop`] will hand out.
    pub fn coming(&self, now: Instant) -> impl Iterator<Item = &T> {
        let turns = (0..).flat_map(|round| self.order.iter().map(move |tenant| (round, tenant)));
        turns.take(self.length).filter_map(move |(round, tenant)| {
            let reads = &self.queues[tenant].reads;
            let is_standing = now >= reads.front()?.arrived + STANDING;
            let at = if is_standing { reads.len().checked_sub(round + 1)? } else { round };
            Some(&reads.get(at)?.read)
        })
    }

    /// Takes the read whose turn it is.
    pub fn pop(&mut self, now: Instant) -> Option<Next<T>> {
        let Entry::Occupied(mut entry) = self.queues.entry(self.order.pop_front()?) else {
            unreachable!("a tenant that has a turn has a queue");
        };
        let next = entry.get_mut().pop(now);
        self.length -= 1;
        if entry.get().reads.is_empty() {
            entry.remove();
        } else {
            self.order.push_back(entry.key().clone());
        }
        next
    }
}

impl<T> TenantQueue<T> {
    fn pop(&mut self, now: Instant) -> Option<Next<T>> {
        let oldest = self.reads.front()?;
        let takes_oldest = now < oldest.arrived + STANDING || now >= oldest.deadline || {
            self.turns = (self.turns + 1) % TURNS_PER_OLDEST;
            self.turns == 0
        };
        let queued = if takes_oldest { self.reads.pop_front() } else { self.reads.pop_back() }?;
        Some(if now >= queued.deadline {
            Next::Expired(queued.read)
        } else {
            Next::Run(queued.read)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn push(queue: &mut ReadQueue<u32>, tenant: &str, now: Instant, reads: std::ops::Range<u32>) {
        reads.for_each(|read| queue.push(tenant.parse().unwrap(), now, now + SECOND, read));
    }

    fn drain(queue: &mut ReadQueue<u32>, now: Instant) -> Vec<Next<u32>> {
        std::iter::from_fn(|| queue.pop(now)).collect()
    }

    #[test]
    fn tenants_take_turns_and_a_short_queue_is_served_in_order() {
        let (mut queue, now) = (ReadQueue::default(), Instant::now());
        push(&mut queue, "flood", now, 0..4);
        push(&mut queue, "calm", now, 10..12);
        assert_eq!(drain(&mut queue, now), [0, 10, 1, 11, 2, 3].map(Next::Run));
        assert!(queue.is_empty() && queue.queues.is_empty());
    }

    #[test]
    fn a_backlog_is_served_newest_first_without_starving_its_oldest_read() {
        let (mut queue, began) = (ReadQueue::default(), Instant::now());
        push(&mut queue, "a", began, 0..6);
        push(&mut queue, "a", began + STANDING, 6..8);
        assert_eq!(drain(&mut queue, began + STANDING), [7, 6, 5, 0, 4, 3, 2, 1].map(Next::Run));
    }

    #[test]
    fn expired_reads_are_handed_back_in_their_own_tenants_turns() {
        let (mut queue, began) = (ReadQueue::default(), Instant::now());
        push(&mut queue, "a", began, 0..2);
        push(&mut queue, "b", began + SECOND, 10..11);
        push(&mut queue, "a", began + SECOND, 2..3);
        let expected = [Next::Expired(0), Next::Run(10), Next::Expired(1), Next::Run(2)];
        assert_eq!(drain(&mut queue, began + SECOND), expected);
    }

    /// A thread that answers one read every 100 µs is offered four, one of them by a calm tenant
    /// in every fourth step.
    #[test]
    fn at_four_times_capacity_a_calm_tenant_hardly_waits_and_no_turn_is_wasted() {
        let (mut queue, mut now) = (ReadQueue::default(), Instant::now());
        let (mut answered, mut fresh) = (0, 0);
        for step in 0..40_000 {
            now += Duration::from_micros(100);
            for tenant in ["flood"; 4].into_iter().chain((step % 4 == 0).then_some("calm")) {
                queue.push(tenant.parse().unwrap(), now, now + SECOND, (tenant, step));
            }
            let (tenant, arrived) = loop {
                if let Next::Run(read) = queue.pop(now).unwrap() {
                    break read;
                }
            };
            assert!(tenant == "flood" || step - arrived <= 1);
            answered += 1;
            fresh += u32::from(step - arrived <= 1);
        }
        assert!(fresh > answered * 3 / 4, "{fresh} of {answered}");
    }
}
