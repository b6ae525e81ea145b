//! The receipts that a server has, and which of them the leader has yet to hear of (rule 13).
//!
//! A receipt is dropped for a later one of the same attachment, or for that of an index which
//! descends from it. A name that has left this server gets no such receipt here, so only the latest
//! [`MOST_DEPARTED`] of those are remembered. Their new owners and the leader have later receipts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use parking_lot::Mutex;
use tidewell_index::Header;
use tidewell_types::{Generation, Receipt, TenantName};

const MOST_DEPARTED: usize = 10_000;

/// See the module's description.
#[derive(Default)]
pub struct Receipts(Mutex<State>);

#[derive(Default)]
struct State {
    by_name: BTreeMap<TenantName, Vec<Receipt>>,
    unreported: BTreeSet<(TenantName, Receipt)>,
    /// The attachments that have ended, oldest first.
    departed: VecDeque<(TenantName, Generation)>,
    revision: u64,
}

impl Receipts {
    /// Keeps the receipt of a confirmed index, which descends from all of `ancestors`.
    pub(crate) fn record(&self, header: &Header, ancestors: &[Receipt]) {
        let mut state = self.0.lock();
        state.remove(header.tenant(), |old| {
            ancestors.contains(old) || old.generation < header.void_below
        });
        state.insert(header.tenant(), header.receipt());
    }

    /// Keeps a receipt that an earlier run of this server has left in its directory.
    pub fn recall(&self, name: &TenantName, receipt: Receipt) {
        let mut state = self.0.lock();
        state.insert(name, receipt);
        state.departed.push_back((name.clone(), receipt.generation));
    }

    /// Notes that an attachment has ended.
    pub(crate) fn note_departure(&self, name: &TenantName, generation: Generation) {
        let mut state = self.0.lock();
        state.departed.push_back((name.clone(), generation));
        // An excess of recalled receipts goes slowly, since their tenants are yet to be attached.
        for _ in 0..2 {
            if state.departed.len() > MOST_DEPARTED
                && let Some((name, generation)) = state.departed.pop_front()
            {
                state.remove(&name, |receipt| receipt.generation == generation);
            }
        }
    }

    pub(crate) fn of(&self, name: &TenantName) -> Vec<Receipt> {
        self.0.lock().by_name.get(name).cloned().unwrap_or_default()
    }

    /// All of them, by name.
    pub fn all(&self) -> Vec<(TenantName, Receipt)> {
        let state = self.0.lock();
        let names = state.by_name.iter();
        names.flat_map(|(name, all)| all.iter().map(|receipt| (name.clone(), *receipt))).collect()
    }

    /// A number that rises whenever [`Receipts::all`] gains a receipt.
    pub fn revision(&self) -> u64 {
        self.0.lock().revision
    }

    /// At most `most` of those that have not been [reported](Receipts::mark_reported).
    pub fn unreported(&self, most: usize) -> Vec<(TenantName, Receipt)> {
        self.0.lock().unreported.iter().take(most).cloned().collect()
    }

    /// How many have not been reported.
    pub fn unreported_count(&self) -> usize {
        self.0.lock().unreported.len()
    }

    /// Notes that the leader has these.
    pub fn mark_reported(&self, reported: &[(TenantName, Receipt)]) {
        for receipt in reported {
            self.0.lock().unreported.remove(receipt);
        }
    }
}

impl State {
    fn insert(&mut self, name: &TenantName, receipt: Receipt) {
        if self.by_name.get(name).is_some_and(|all| all.iter().any(|it| it.replaces(&receipt))) {
            return;
        }
        self.remove(name, |old| receipt.replaces(old));
        self.by_name.entry(name.clone()).or_insert_with(|| Vec::with_capacity(1)).push(receipt);
        self.unreported.insert((name.clone(), receipt));
        self.revision += 1;
    }

    fn remove(&mut self, name: &TenantName, is_dropped: impl Fn(&Receipt) -> bool) {
        let Some(all) = self.by_name.get_mut(name) else { return };
        for dropped in all.extract_if(.., |receipt| is_dropped(receipt)) {
            self.unreported.remove(&(name.clone(), dropped));
        }
        if all.is_empty() {
            self.by_name.remove(name);
        }
    }
}
