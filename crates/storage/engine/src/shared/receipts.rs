//! The receipts that a server has, and which of them the leader has yet to hear of (rule 13).
//!
//! A receipt is dropped for a later one of the same attachment, or for that of an index which
//! descends from it. A name that has left this server gets no such receipt here, so only the latest
//! [`MOST_DEPARTED`] of those are remembered. Their new owners and the leader have later receipts.
//!
//! A receipt that only this process has would die with it, and the loss of that index would then go
//! unnoticed. So a commit waits for the leader to have its receipt, but only while a leader answers.
//! Otherwise it waits for the server's note to have the receipt, but only while the disk keeps up.

mod unnoted;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_index::Header;
use tidewell_types::{Generation, Receipt, TenantName};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

pub use self::unnoted::NoteNews;
use self::unnoted::Unnoted;

const MOST_DEPARTED: usize = 10_000;
/// No commit waits for a leader that has answered no heartbeat for this long.
const LEADER_SILENCE: Duration = Duration::from_millis(250);

/// See the module's description.
#[derive(Default)]
pub struct Receipts {
    state: Mutex<State>,
    awaited: Notify,
    reported: Notify,
    recorded: Notify,
    noted: Notify,
}

#[derive(Default)]
struct State {
    by_name: BTreeMap<TenantName, Vec<Receipt>>,
    /// Each has the revision at which it came.
    unreported: BTreeMap<(TenantName, Receipt), u64>,
    /// The attachments that have ended, oldest first.
    departed: VecDeque<(TenantName, Generation)>,
    revision: u64,
    /// The unreported receipts that a commit has begun to wait for.
    awaited: BTreeSet<(TenantName, Receipt)>,
    /// When the leader counts as silent, unless it answers again.
    silent_from: Option<Instant>,
    /// What the note lacks, if the server keeps one.
    unnoted: Option<Unnoted>,
}

impl Receipts {
    /// Keeps the receipt of a confirmed index, which descends from all of `ancestors`.
    pub(crate) fn record(&self, header: &Header, ancestors: &[Receipt]) {
        let mut state = self.state.lock();
        state.remove(header.tenant(), |old| {
            ancestors.contains(old) || old.generation < header.void_below
        });
        state.insert(header.tenant(), header.receipt());
        drop(state);
        self.recorded.notify_waiters();
    }

    /// Keeps a receipt that an earlier run of this server has left in its directory.
    pub fn recall(&self, name: &TenantName, receipt: Receipt) {
        let mut state = self.state.lock();
        state.insert(name, receipt);
        state.departed.push_back((name.clone(), receipt.generation));
        drop(state);
        self.recorded.notify_waiters();
    }

    /// Notes that an attachment has ended.
    pub(crate) fn note_departure(&self, name: &TenantName, generation: Generation) {
        let mut state = self.state.lock();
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
        self.state.lock().by_name.get(name).cloned().unwrap_or_default()
    }

    /// All of them, by name.
    pub fn all(&self) -> Vec<(TenantName, Receipt)> {
        let state = self.state.lock();
        let names = state.by_name.iter();
        names.flat_map(|(name, all)| all.iter().map(|receipt| (name.clone(), *receipt))).collect()
    }

    /// At most `most` of those that have not been [reported](Receipts::mark_reported). The oldest
    /// are taken, so that no commit waits behind later ones.
    pub fn unreported(&self, most: usize) -> Vec<(TenantName, Receipt)> {
        let state = self.state.lock();
        let mut all = Vec::from_iter(&state.unreported);
        if all.len() > most {
            all.sort_unstable_by_key(|&(_, revision)| revision);
        }
        all.into_iter().take(most).map(|(receipt, _)| receipt.clone()).collect()
    }

    /// How many have not been reported.
    pub fn unreported_count(&self) -> usize {
        self.state.lock().unreported.len()
    }

    /// Notes that the leader has answered a heartbeat, which carried these.
    pub fn mark_reported(&self, reported: &[(TenantName, Receipt)]) {
        let mut state = self.state.lock();
        state.silent_from = Some(Instant::now() + LEADER_SILENCE);
        for receipt in reported {
            state.unreported.remove(receipt);
            state.awaited.remove(receipt);
        }
        drop(state);
        self.reported.notify_waiters();
    }

    /// Waits until the [recorded](Receipts::record) receipt of an index would outlast this process, or
    /// neither the leader nor the disk answers.
    pub(crate) async fn wait_until_reported(&self, header: &Header) {
        let revision = self.state.lock().revision;
        if !self.wait_for_leader(header).await {
            self.wait_for_note(revision).await;
        }
    }

    /// Returns whether the leader has the receipt. If not, the leader is silent.
    async fn wait_for_leader(&self, header: &Header) -> bool {
        let receipt = (header.tenant().clone(), header.receipt());
        {
            let mut state = self.state.lock();
            let is_reported = !state.unreported.contains_key(&receipt);
            if is_reported || state.leader_heard_until().is_none() {
                return is_reported;
            }
            state.awaited.insert(receipt.clone());
        }
        self.awaited.notify_waiters();
        // An answer to an earlier heartbeat puts the deadline off.
        loop {
            let Some(deadline) = self.state.lock().leader_heard_until() else { return false };
            let reported = self.wait_for(&self.reported, |state| !state.awaited.contains(&receipt));
            if timeout_at(deadline, reported).await.is_ok() {
                return true;
            }
        }
    }

    /// Resolves once a commit is waiting for a heartbeat.
    pub async fn awaited(&self) {
        let is_awaited = |it: &State| !it.awaited.is_empty() && it.leader_heard_until().is_some();
        self.wait_for(&self.awaited, is_awaited).await;
    }

    async fn wait_for(&self, change: &Notify, holds: impl Fn(&State) -> bool) {
        loop {
            let changed = change.notified();
            if holds(&self.state.lock()) {
                return;
            }
            changed.await;
        }
    }
}

impl State {
    fn leader_heard_until(&self) -> Option<Instant> {
        self.silent_from.filter(|&silent_from| Instant::now() < silent_from)
    }

    fn insert(&mut self, name: &TenantName, receipt: Receipt) {
        if self.by_name.get(name).is_some_and(|all| all.iter().any(|it| it.replaces(&receipt))) {
            return;
        }
        self.remove(name, |old| receipt.replaces(old));
        self.by_name.entry(name.clone()).or_insert_with(|| Vec::with_capacity(1)).push(receipt);
        self.unreported.insert((name.clone(), receipt), self.revision);
        self.revision += 1;
        if let Some(unnoted) = &mut self.unnoted {
            unnoted.add(name);
        }
    }

    fn remove(&mut self, name: &TenantName, is_dropped: impl Fn(&Receipt) -> bool) {
        let Some(all) = self.by_name.get_mut(name) else { return };
        for dropped in all.extract_if(.., |receipt| is_dropped(receipt)) {
            let dropped = (name.clone(), dropped);
            self.unreported.remove(&dropped);
            self.awaited.remove(&dropped);
        }
        if all.is_empty() {
            self.by_name.remove(name);
        }
    }
}
