//! Which of a group's tenants are awake, and the share of its traffic that each gets.
//!
//! The window starts at tenant 0 and moves up one tenant at a time. A tenant's rank is its place in
//! the window, so a sliding window moves the skew with it.

use fastrand::Rng;

use super::random::{Zipf, zipf_shares};
use crate::workload::Group;

#[derive(Debug)]
pub struct Window {
    tenants: usize,
    steps_s: f64,
    ranks: Zipf,
    /// The shares that a tenant has in turn as the window slides, the last being that of rank 0.
    shares: Vec<f64>,
    /// The sum of the shares before each, then 1.
    sums: Vec<f64>,
}

/// A fraction of a count, and never none of it.
pub fn part_of(count: u32, fraction: f64) -> u32 {
    ((f64::from(count) * fraction).round() as u32).max(1)
}

impl Window {
    pub fn new(group: &Group, tenants: u32) -> Window {
        let awake = part_of(tenants, group.awake);
        let mut shares = zipf_shares(awake, group.tenant_skew);
        shares.resize(tenants as usize, 0.0);
        shares.reverse();
        let mut sums = vec![0.0];
        shares.iter().for_each(|share| sums.push(sums[sums.len() - 1] + share));
        let ranks = Zipf::new(awake, group.tenant_skew);
        Window { tenants: tenants as usize, steps_s: group.wake_s, ranks, shares, sums }
    }

    /// The tenant, counted within the group, of a query that arrives at `at_s`.
    #[inline]
    pub fn draw(&self, at_s: f64, rng: &mut Rng) -> usize {
        ((at_s * self.steps_s) as usize + self.ranks.draw(rng) as usize) % self.tenants
    }

    /// The tenant's share summed over time until `at_s`, from an arbitrary origin.
    #[inline]
    pub fn exposure(&self, tenant: usize, at_s: f64) -> f64 {
        let first = self.tenants - 1 - tenant;
        if self.steps_s == 0.0 {
            return self.shares[first] * at_s;
        }
        let steps = first as f64 + at_s * self.steps_s;
        let (rounds, step) = (steps as usize / self.tenants, steps as usize % self.tenants);
        (rounds as f64 + self.sums[step] + steps.fract() * self.shares[step]) / self.steps_s
    }

    /// When the tenant's [`Window::exposure`] reaches a value. Not a number if it never does.
    #[inline]
    pub fn time_of(&self, tenant: usize, exposure: f64) -> f64 {
        let first = self.tenants - 1 - tenant;
        if self.steps_s == 0.0 {
            return exposure / self.shares[first];
        }
        let rounds = (exposure * self.steps_s).ceil() - 1.0;
        let rest = exposure * self.steps_s - rounds;
        let step = (self.sums.partition_point(|&sum| sum < rest) - 1).min(self.tenants - 1);
        let within = (rest - self.sums[step]) / self.shares[step];
        (rounds * self.tenants as f64 + step as f64 + within - first as f64) / self.steps_s
    }
}
