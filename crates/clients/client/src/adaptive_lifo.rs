//! The order in which waiting reads go on: tenants in turn, and each tenant's newest read first.
//!
//! Newest first keeps a standing queue from making every read late (adaptive LIFO). Taking tenants
//! in turn keeps one tenant's flood from delaying the reads of another.

use std::collections::BTreeMap;

use tokio::time::Instant;

/// A prime, so that it seldom falls in step with the turns of the tenants.
pub(crate) const TURNS_PER_OLDEST: u64 = 7;

/// Tells one tenant from the others of the same client.
pub(crate) type TenantId = u64;

/// Whose read it is, and when its caller asked for it. Retries keep that time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Origin {
    pub tenant: TenantId,
    pub began: Instant,
}

/// A read's place in a [`AdaptiveLifo`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct QueueKey {
    pub origin: Origin,
    /// Differs from that of every other read in the queue.
    pub serial: u64,
}

/// One tenant's reads, by when they began and by their serial number.
type Reads<T> = BTreeMap<(Instant, u64), T>;

/// Reads that wait. Each must be removed when its caller gives up, which bounds the queue.
#[derive(Debug)]
pub(crate) struct AdaptiveLifo<T> {
    /// No tenant's map is empty.
    tenants: BTreeMap<TenantId, Reads<T>>,
    /// The turn is that of the first tenant from this one on.
    turn: TenantId,
    len: usize,
    backlog_turns: u64,
}

impl<T> Default for AdaptiveLifo<T> {
    fn default() -> Self {
        AdaptiveLifo { tenants: BTreeMap::new(), turn: 0, len: 0, backlog_turns: 0 }
    }
}

impl<T> AdaptiveLifo<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, QueueKey { origin, serial }: QueueKey, read: T) {
        self.tenants.entry(origin.tenant).or_default().insert((origin.began, serial), read);
        self.len += 1;
    }

    pub fn remove(&mut self, QueueKey { origin, serial }: QueueKey) -> Option<T> {
        let reads = self.tenants.get_mut(&origin.tenant)?;
        let read = reads.remove(&(origin.began, serial))?;
        if reads.is_empty() {
            self.tenants.remove(&origin.tenant);
        }
        self.len -= 1;
        Some(read)
    }

    /// Takes the newest read of the tenant whose turn it is.
    pub fn pop(&mut self) -> Option<(QueueKey, T)> {
        self.pop_by(|reads| reads.keys().next_back())
    }

    /// As [`AdaptiveLifo::pop`], but now and then takes that tenant's oldest read. A server holds its
    /// cache at the oldest position that it sees being read. If a backlog went strictly newest first,
    /// the cache would move on, and the rest would need files. If it went oldest first, a backlog
    /// that cannot be drained would spend all its work on reads that are about to expire.
    pub fn pop_from_backlog(&mut self) -> Option<(QueueKey, T)> {
        let popped = if self.backlog_turns.is_multiple_of(TURNS_PER_OLDEST) {
            self.pop_by(|reads| reads.keys().next())
        } else {
            self.pop()
        };
        self.backlog_turns += u64::from(popped.is_some());
        popped
    }

    fn pop_by(
        &mut self,
        choose: fn(&Reads<T>) -> Option<&(Instant, u64)>,
    ) -> Option<(QueueKey, T)> {
        let next = self.tenants.range(self.turn..).next();
        let (&tenant, reads) = next.or_else(|| self.tenants.first_key_value())?;
        let &(began, serial) = choose(reads)?;
        let key = QueueKey { origin: Origin { tenant, began }, serial };
        self.turn = tenant + 1;
        Some((key, self.remove(key)?))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn tenants_take_turns_and_each_gives_its_newest_read_first() {
        let (start, mut queue) = (Instant::now(), AdaptiveLifo::default());
        let key = |tenant, ms| {
            let origin = Origin { tenant, began: start + Duration::from_millis(ms) };
            QueueKey { origin, serial: ms }
        };
        for (tenant, ms) in [(1, 10), (1, 30), (1, 20), (1, 40), (2, 1), (2, 2), (3, 3)] {
            queue.push(key(tenant, ms), ms);
        }
        assert_eq!(queue.remove(key(1, 20)), Some(20));
        assert_eq!(queue.pop().unwrap().1, 40);
        // A newer read of the tenant that just had its turn does not get another.
        queue.push(key(1, 50), 50);
        let order: Vec<_> = std::iter::from_fn(|| queue.pop()).map(|(_, ms)| ms).collect();
        assert_eq!(order, [2, 3, 50, 1, 30, 10]);
    }
}
