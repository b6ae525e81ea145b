//! Something scarce that callers share, so that none can keep it from the others.
//!
//! A caller may hold only as much as it leaves free. So one flood gets half, the next gets half of
//! the rest, and no count of callers is needed. All who come with tokens of one scope, such as
//! writing one tenant, are one caller.
//!
//! Halving alone would let five floods leave too little for an ordinary append. So the last third of
//! the budget is only for *modest* callers, who hold no more than one such append.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_types::Error;

use crate::scope::Scope;

/// The Rust client sends a backlog in appends of about 4 MiB.
const MODEST_BYTES: u64 = 5 << 20;

/// Bytes of large requests, from their arrival until they are answered, and of large answers over
/// HTTP. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Mutex<Accounts>>);

#[derive(Debug)]
struct Accounts {
    limit: u64,
    used: u64,
    /// The part of `used` that is known to be resident.
    filled: u64,
    scopes: HashMap<Scope, u64>,
}

/// Part of a [`Budget`], which is given back when this is dropped.
#[derive(Debug)]
pub struct Lease {
    budget: Budget,
    scope: Option<Scope>,
    bytes: u64,
    filled_bytes: u64,
}

impl Budget {
    /// A budget of which one caller can have half.
    pub fn new(limit: u64) -> Budget {
        Budget(Arc::new(Mutex::new(Accounts { limit, used: 0, filled: 0, scopes: HashMap::new() })))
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

    /// An empty lease. With the scope of administration, it is a caller of its own.
    pub fn lease(&self, scope: &Scope) -> Lease {
        Lease {
            budget: self.clone(),
            scope: (*scope != Scope::Admin).then(|| scope.clone()),
            bytes: 0,
            filled_bytes: 0,
        }
    }
}

impl Lease {
    /// Takes more, or fails with `overloaded`.
    pub fn grow(&mut self, bytes: u64) -> Result<(), Error> {
        let Accounts { limit, used, scopes, .. } = &mut *self.budget.0.lock();
        let of_scope = self.scope.as_ref().and_then(|scope| scopes.get(scope));
        let own = of_scope.unwrap_or(&self.bytes) + bytes;
        let least_free = if own > MODEST_BYTES { own.max(*limit / 3) } else { own };
        if least_free > limit.saturating_sub(*used + bytes) {
            return Err(Error::overloaded("too many large requests are in progress"));
        }
        if let Some(scope) = &self.scope {
            scopes.insert(scope.clone(), own);
        }
        *used += bytes;
        self.bytes += bytes;
        Ok(())
    }

    /// Notes that all the memory which it pays for is resident.
    pub fn mark_filled(&mut self) {
        self.budget.0.lock().filled += self.bytes - self.filled_bytes;
        self.filled_bytes = self.bytes;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let Accounts { used, filled, scopes, .. } = &mut *self.budget.0.lock();
        *filled -= self.filled_bytes;
        *used -= self.bytes;
        if let Some(scope) = &self.scope
            && let Some(own) = scopes.get_mut(scope)
        {
            *own -= self.bytes;
            if *own == 0 {
                scopes.remove(scope);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_gets_half_however_many_leases_it_takes_and_gives_it_all_back() {
        let budget = Budget::new(1000);
        let flood = |name: &str| -> Vec<Lease> {
            let take = || {
                let mut lease = budget.lease(&Scope::Write(name.parse().unwrap()));
                lease.grow(10).ok().map(|()| lease)
            };
            std::iter::from_fn(take).collect()
        };
        let floods = [flood("first"), flood("second")];
        assert_eq!(floods.each_ref().map(Vec::len), [50, 25]);
        drop(floods);
        assert!(budget.used() == 0 && budget.0.lock().scopes.is_empty());
    }

    #[test]
    fn ten_floods_of_any_size_leave_room_for_an_ordinary_append() {
        for piece_bytes in [64 << 10, 1 << 20, 4 << 20, 6 << 20] {
            let (budget, mut floods) = (Budget::new(192 << 20), Vec::new());
            for flood in 0..10 {
                let mut lease = budget.lease(&Scope::Write(format!("t{flood}").parse().unwrap()));
                while lease.grow(piece_bytes).is_ok() {}
                floods.push(lease);
            }
            assert_eq!(budget.lease(&Scope::Write("calm".parse().unwrap())).grow(4 << 20), Ok(()));
        }
    }

    #[test]
    #[should_panic(expected = "too many large requests")]
    fn twenty_floods_leave_room_for_an_ordinary_append() {
        let (budget, mut floods) = (Budget::new(192 << 20), Vec::new());
        for flood in 0..20 {
            let mut lease = budget.lease(&Scope::Write(format!("t{flood}").parse().unwrap()));
            while lease.grow(1 << 20).is_ok() {}
            floods.push(lease);
        }
        budget.lease(&Scope::Write("calm".parse().unwrap())).grow(4 << 20).unwrap();
    }
}
