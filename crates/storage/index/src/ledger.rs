//! Hands out one attachment's object names, and knows which of its objects may still be needed.
//!
//! A name is *claimed* from the moment it is handed out until a confirmed index names it, or its
//! holder drops it without ever having proposed it. Both change under one lock with the confirmed
//! index. So an object that is neither claimed, nor in that index, nor yet to be named can never
//! enter any index again: it is garbage for ever.

use std::sync::{Arc, Weak};

use foldhash::HashSet;
use parking_lot::Mutex;
use tidewell_layer::{LayerId, Namespace, ObjectName};
use tidewell_types::Generation;

use crate::index::Index;

pub(crate) struct Ledger {
    namespace: Arc<Namespace>,
    generation: Generation,
    nonce: u128,
    state: Mutex<State>,
}

struct State {
    confirmed: Arc<Index>,
    next_counter: u64,
    claimed: HashSet<u64>,
}

/// What was needed at one moment. Whatever it does not cover will never be needed again.
pub(crate) struct Needs {
    pub(crate) index: Arc<Index>,
    next_counter: u64,
    claimed: HashSet<u64>,
}

impl Needs {
    /// Whether the object, or an upload of it, belongs to work that may still end in a commit.
    pub(crate) fn may_be_added(&self, name: &ObjectName) -> bool {
        let ours = (
            tidewell_types::Incarnation(self.index.namespace().created.0),
            self.index.generation(),
        );
        let its = (tidewell_types::Incarnation(name.namespace.created.0), name.generation);
        its > ours
            || name.generation > ours.1
            || its == ours
                && (name.counter >= self.next_counter || self.claimed.contains(&name.counter))
    }
}

impl Ledger {
    pub(crate) fn new(index: Arc<Index>) -> Arc<Ledger> {
        Arc::new(Ledger {
            namespace: index.namespace().clone(),
            generation: index.generation(),
            nonce: index.head().nonce,
            state: Mutex::new(State {
                confirmed: index,
                next_counter: 0,
                claimed: HashSet::default(),
            }),
        })
    }

    pub(crate) fn namespace(&self) -> &Namespace {
        &self.namespace
    }

    /// Takes `index` as confirmed, which ends the claims of its proposal.
    pub(crate) fn confirm(&self, index: Arc<Index>, proposed: &[u64]) {
        let mut state = self.state.lock();
        for counter in proposed {
            state.claimed.remove(counter);
        }
        let previous = std::mem::replace(&mut state.confirmed, index);
        // Freeing an index can take a while, and naming should not wait for it.
        drop(state);
        drop(previous);
    }

    pub(crate) fn needs(&self) -> Needs {
        let state = self.state.lock();
        Needs {
            index: state.confirmed.clone(),
            next_counter: state.next_counter,
            claimed: state.claimed.clone(),
        }
    }
}

/// The source of one attachment's object names.
#[derive(Clone)]
pub struct Names(pub(crate) Arc<Ledger>);

impl Names {
    /// A name that has never been used.
    pub fn next(&self) -> NewObject {
        let Ledger { namespace, generation, nonce, state } = &*self.0;
        let counter = {
            let mut state = state.lock();
            let counter = state.next_counter;
            state.next_counter += 1;
            state.claimed.insert(counter);
            counter
        };
        let name = ObjectName { namespace: namespace.clone(), generation: *generation, counter };
        let identity = [&nonce.to_le_bytes(), name.to_string().as_bytes()].concat();
        let id = LayerId(xxhash_rust::xxh3::xxh3_128(&identity).to_le_bytes());
        NewObject { name, id, ledger: Arc::downgrade(&self.0) }
    }
}

/// The claim on a fresh name. Dropping it gives whatever was uploaded under that name to the sweep.
#[derive(Debug)]
pub struct NewObject {
    name: ObjectName,
    id: LayerId,
    ledger: Weak<Ledger>,
}

impl NewObject {
    /// The name.
    pub fn name(&self) -> &ObjectName {
        &self.name
    }

    /// The identity of the layer that is written under it.
    pub fn id(&self) -> LayerId {
        self.id
    }

    pub(crate) fn is_from(&self, ledger: &Arc<Ledger>) -> bool {
        self.ledger.as_ptr() == Arc::as_ptr(ledger)
    }

    /// Keeps the claim until [`Ledger::confirm`] is given the counter returned here. If the outcome
    /// of the proposal is never learnt, that is for ever.
    pub(crate) fn propose(mut self) -> u64 {
        self.ledger = Weak::new();
        self.name.counter
    }
}

impl Drop for NewObject {
    fn drop(&mut self) {
        if let Some(ledger) = self.ledger.upgrade() {
            ledger.state.lock().claimed.remove(&self.name.counter);
        }
    }
}
