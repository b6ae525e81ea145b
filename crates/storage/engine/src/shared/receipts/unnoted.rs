//! Which receipts the note in the server's directory lacks, and how long a commit waits for it.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_types::{Receipt, TenantName};
use tokio::time::{Instant, timeout_at};

use super::Receipts;

/// No commit waits for a note that has lacked a receipt for this long.
const DISK_SILENCE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Unnoted {
    /// The names that have gained a receipt since the last news were taken.
    names: BTreeSet<TenantName>,
    /// When the first of them did.
    names_since: Option<Instant>,
    /// The same for news that have been taken, and are not yet in the note.
    taken_since: Option<Instant>,
    /// The note has the receipts that came before this revision.
    noted_revision: u64,
}

/// What is to be added to the note.
pub struct NoteNews {
    /// All the receipts of the names that have gained one, by name.
    pub receipts: Vec<(TenantName, Receipt)>,
    revision: u64,
}

impl Unnoted {
    pub(super) fn add(&mut self, name: &TenantName) {
        self.names.insert(name.clone());
        self.names_since.get_or_insert_with(Instant::now);
    }

    fn deadline(&self) -> Option<Instant> {
        self.taken_since.or(self.names_since).map(|since| since + DISK_SILENCE)
    }
}

impl Receipts {
    /// Waits for receipts that the note lacks. The first call returns at once, and from then on commits
    /// wait for the note. The caller must then write [all](Receipts::all) receipts.
    pub async fn note_news(&self) -> NoteNews {
        self.wait_for(&self.recorded, |it| it.unnoted.iter().all(|it| !it.names.is_empty())).await;
        let state = &mut *self.state.lock();
        let unnoted = state.unnoted.get_or_insert_default();
        unnoted.taken_since = unnoted.taken_since.or(unnoted.names_since.take());
        let mut receipts = Vec::new();
        for name in std::mem::take(&mut unnoted.names) {
            let of_name = state.by_name.get(&name).into_iter().flatten();
            receipts.extend(of_name.map(|receipt| (name.clone(), *receipt)));
        }
        NoteNews { receipts, revision: state.revision }
    }

    /// Notes that the note has these news, and all earlier ones.
    pub fn mark_noted(&self, news: &NoteNews) {
        if let Some(unnoted) = &mut self.state.lock().unnoted {
            (unnoted.noted_revision, unnoted.taken_since) = (news.revision, None);
        }
        self.noted.notify_waiters();
    }

    /// Waits until the note has the receipts that came before `revision`, or has fallen behind.
    pub(super) async fn wait_for_note(&self, revision: u64) {
        let deadline = self.state.lock().unnoted.as_ref().and_then(Unnoted::deadline);
        let Some(deadline) = deadline.filter(|&deadline| Instant::now() < deadline) else { return };
        let has_them = |unnoted: &Unnoted| unnoted.noted_revision >= revision;
        _ = timeout_at(deadline, self.wait_for(&self.noted, |it| it.unnoted.iter().all(has_them)))
            .await;
    }
}
