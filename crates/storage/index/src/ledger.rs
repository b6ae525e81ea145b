//! Hands out one attachment's object names, and knows which of its objects may still be needed.
//!
//! A name is *claimed* from the moment it is handed out until a confirmed index names it, or its
//! holder drops it without ever having proposed it. Both change under one lock with the confirmed
//! index. So an object that is neither claimed, nor in that index, nor yet to be named can never
//! enter any index again: it is garbage for ever.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashSet;
use parking_lot::Mutex;
use tidewell_layer::{LayerId, Namespace, ObjectName};
use tidewell_store::Version;
use tidewell_types::{Generation, Nonce, Receipt};
use tokio::time::Instant;

use crate::borrowers::Holders;
use crate::index::{Borrower, Index};

pub(crate) struct Ledger {
    namespace: Arc<Namespace>,
    generation: Generation,
    nonce: Nonce,
    state: Mutex<State>,
    pub(crate) holders: Holders,
}

struct State {
    confirmed: Arc<Index>,
    /// The ETag of the confirmed index.
    version: Version,
    next_counter: u64,
    claimed: HashSet<u64>,
    /// Each index here had been confirmed by its time. Both rise.
    recently_confirmed: VecDeque<(Instant, u64)>,
    /// An index that was confirmed at least `deletion_delay` ago, or 0.
    long_confirmed: u64,
    deletion_delay: Duration,
    /// The borrowers that the next commit is to drop.
    returned: Vec<Borrower>,
}

impl State {
    fn note_confirmation(&mut self) {
        let now = Instant::now();
        let number = self.confirmed.number();
        match self.recently_confirmed.back_mut() {
            Some((by, newest)) if *by >= now => *newest = number,
            _ => self.recently_confirmed.push_back((now + Ledger::TIME_GRAIN, number)),
        }
        self.age();
    }

    fn age(&mut self) {
        let is_old = |(by, _): &mut (Instant, u64)| by.elapsed() >= self.deletion_delay;
        while let Some((_, number)) = self.recently_confirmed.pop_front_if(is_old) {
            self.long_confirmed = number;
        }
    }
}

/// What was needed at one moment. Whatever it does not cover will never be needed again.
pub(crate) struct Needs {
    pub(crate) index: Arc<Index>,
    /// The indexes below this number have been superseded for as long as rule 9 demands.
    pub(crate) deletable_below: u64,
    next_counter: u64,
    claimed: HashSet<u64>,
}

impl Needs {
    /// Whether the object, or an upload of it, belongs to work that may still end in a commit.
    pub(crate) fn may_be_added(&self, name: &ObjectName) -> bool {
        let is_unfinished =
            name.counter >= self.next_counter || self.claimed.contains(&name.counter);
        let own = self.index.generation();
        name.generation > own || name.generation == own && is_unfinished
    }
}

impl Ledger {
    /// The times of commits are rounded up by at most this, which bounds how many are remembered.
    pub(crate) const TIME_GRAIN: Duration = Duration::from_secs(1);

    pub(crate) fn new(
        index: Arc<Index>,
        version: Version,
        next_counter: u64,
        deletion_delay: Duration,
    ) -> Arc<Ledger> {
        let mut state = State {
            confirmed: index.clone(),
            version,
            next_counter,
            claimed: HashSet::default(),
            recently_confirmed: VecDeque::new(),
            long_confirmed: 0,
            deletion_delay,
            returned: Vec::new(),
        };
        state.note_confirmation();
        Arc::new(Ledger {
            namespace: index.namespace().clone(),
            generation: index.generation(),
            nonce: index.header().nonce(),
            holders: Holders::default(),
            state: Mutex::new(state),
        })
    }

    pub(crate) fn namespace(&self) -> &Namespace {
        &self.namespace
    }

    /// Takes `index` as confirmed, which ends the claims of its proposal.
    pub(crate) fn confirm(&self, index: Arc<Index>, version: Version, proposed: &[u64]) {
        let mut state = self.state.lock();
        for counter in proposed {
            state.claimed.remove(counter);
        }
        let previous = std::mem::replace(&mut state.confirmed, index);
        state.version = version;
        state.note_confirmation();
        // Freeing an index can take a while, and naming should not wait for it.
        drop(state);
        drop(previous);
    }

    /// The last confirmed index.
    pub(crate) fn index(&self) -> Arc<Index> {
        self.state.lock().confirmed.clone()
    }

    /// The receipt and the ETag of the last confirmed index.
    pub(crate) fn last_confirmed(&self) -> (Receipt, Version) {
        let state = self.state.lock();
        (state.confirmed.header().receipt(), state.version.clone())
    }

    /// Notes the borrowers below which a sweep has found nothing borrowed. That stays true for ever.
    pub(crate) fn note_returned(&self, borrowers: Vec<Borrower>) {
        self.state.lock().returned = borrowers;
    }

    /// Those of them that the last confirmed index still lists.
    pub(crate) fn returned(&self) -> Vec<Borrower> {
        let State { confirmed, returned, .. } = &mut *self.state.lock();
        returned.retain(|borrower| confirmed.header().borrowers.contains(borrower));
        returned.clone()
    }

    pub(crate) fn needs(&self) -> Needs {
        let mut state = self.state.lock();
        state.age();
        Needs {
            index: state.confirmed.clone(),
            deletable_below: state.long_confirmed,
            next_counter: state.next_counter,
            // A clone would copy the capacity that the largest flush has left.
            claimed: state.claimed.iter().copied().collect(),
        }
    }
}

/// The source of one attachment's object names.
#[derive(Clone)]
pub struct Names(pub(crate) Arc<Ledger>);

impl Names {
    /// A name that has never been used.
    pub fn next(&self) -> NewObject {
        let Ledger { namespace, generation, nonce, state, .. } = &*self.0;
        let counter = {
            let mut state = state.lock();
            let counter = state.next_counter;
            state.next_counter += 1;
            state.claimed.insert(counter);
            counter
        };
        let name = ObjectName { namespace: namespace.clone(), generation: *generation, counter };
        let identity = [&nonce.0.to_le_bytes(), name.to_string().as_bytes()].concat();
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
    /// A name of an attachment that has no ledger yet, and so no sweep to protect the object from.
    pub(crate) fn unclaimed(name: ObjectName, id: LayerId) -> NewObject {
        NewObject { name, id, ledger: Weak::new() }
    }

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
