//! A queue in which tenants take turns, so that one with thousands waiting holds up no other.

use std::collections::VecDeque;

use foldhash::HashMap;
use tidewell_types::TenantName;

pub struct FairQueue<T> {
    /// None is empty.
    queues: HashMap<TenantName, VecDeque<T>>,
    order: VecDeque<TenantName>,
    length: usize,
    /// How many items the first tenant has had in its present turn.
    taken: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        FairQueue { queues: HashMap::default(), order: VecDeque::new(), length: 0, taken: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    /// How many tenants have items.
    pub fn tenants(&self) -> usize {
        self.order.len()
    }

    pub fn len_of(&self, tenant: &TenantName) -> usize {
        self.queues.get(tenant).map_or(0, VecDeque::len)
    }

    pub fn push(&mut self, tenant: TenantName, item: T) {
        let queue = self.queues.entry(tenant).or_insert_with_key(|tenant| {
            self.order.push_back(tenant.clone());
            VecDeque::new()
        });
        queue.push_back(item);
        self.length += 1;
    }

    /// As [`FairQueue::pop`], if the item whose turn it is `fits`.
    pub fn pop_if(&mut self, fits: impl FnOnce(&T) -> bool) -> Option<T> {
        fits(self.queues[self.order.front()?].front()?).then(|| self.pop())?
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_in_turns_of(1)
    }

    /// As [`FairQueue::pop`], but a tenant's turn lasts for up to so many `items`.
    pub fn pop_in_turns_of(&mut self, items: usize) -> Option<T> {
        let tenant = self.order.pop_front()?;
        let queue = self.queues.get_mut(&tenant).expect("a tenant that has a turn has a queue");
        let item = queue.pop_front();
        self.taken = if queue.is_empty() || self.taken + 1 >= items { 0 } else { self.taken + 1 };
        match queue.is_empty() {
            true => drop(self.queues.remove(&tenant)),
            false if self.taken > 0 => self.order.push_front(tenant),
            false => self.order.push_back(tenant),
        }
        self.length -= 1;
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_tenant_waits_for_one_item_of_each_other() {
        let mut turns = FairQueue::default();
        for (tenant, item) in [("a", 1), ("a", 2), ("a", 3), ("b", 4), ("b", 5), ("c", 6)] {
            turns.push(tenant.parse().unwrap(), item);
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| turns.pop())), [1, 4, 6, 2, 5, 3]);
        assert_eq!(turns.len(), 0);
    }

    #[test]
    fn a_longer_turn_ends_with_its_count_or_with_the_tenants_items() {
        let mut turns = FairQueue::default();
        for (tenant, item) in [("a", 1), ("a", 2), ("a", 3), ("b", 4), ("c", 5), ("c", 6)] {
            turns.push(tenant.parse().unwrap(), item);
        }
        let order = Vec::from_iter(std::iter::from_fn(|| turns.pop_in_turns_of(2)));
        assert_eq!(order, [1, 2, 4, 5, 6, 3]);
    }
}
