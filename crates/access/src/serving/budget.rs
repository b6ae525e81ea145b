//! Something scarce that callers share, so that none can keep it from the others.
//!
//! A caller may hold only as much as it leaves free. So one flood gets half, the next gets half of
//! the rest, and no count of callers is needed. All who come with tokens of one scope, such as
//! writing one tenant, are one caller.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_types::Error;

use crate::scope::Scope;

/// Bytes of requests that have not arrived in full. Clones share it.
#[derive(Clone, Debug)]
pub struct Budget(Arc<Mutex<Accounts>>);

#[derive(Debug)]
struct Accounts {
    limit: u64,
    used: u64,
    scopes: HashMap<Scope, u64>,
}

/// Part of a [`Budget`], which is given back when this is dropped.
#[derive(Debug)]
pub struct Lease {
    budget: Budget,
    scope: Option<Scope>,
    bytes: u64,
}

impl Budget {
    /// A budget of which one caller can have half.
    pub fn new(limit: u64) -> Budget {
        Budget(Arc::new(Mutex::new(Accounts { limit, used: 0, scopes: HashMap::new() })))
    }

    /// How much is leased.
    pub fn used(&self) -> u64 {
        self.0.lock().used
    }

    /// An empty lease. With the scope of administration, it is a caller of its own.
    pub fn lease(&self, scope: &Scope) -> Lease {
        Lease {
            budget: self.clone(),
            scope: (*scope != Scope::Admin).then(|| scope.clone()),
            bytes: 0,
        }
    }
}

impl Lease {
    /// Takes more, or fails with `overloaded`.
    pub fn grow(&mut self, bytes: u64) -> Result<(), Error> {
        let Accounts { limit, used, scopes } = &mut *self.budget.0.lock();
        let of_scope = self.scope.as_ref().and_then(|scope| scopes.get(scope));
        let own = of_scope.unwrap_or(&self.bytes) + bytes;
        if own > limit.saturating_sub(*used + bytes) {
            return Err(Error::overloaded("too many large requests are arriving"));
        }
        if let Some(scope) = &self.scope {
            scopes.insert(scope.clone(), own);
        }
        *used += bytes;
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let Accounts { used, scopes, .. } = &mut *self.budget.0.lock();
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
}
