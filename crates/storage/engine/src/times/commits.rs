//! Lists a tenant's newest entries with their times, so that a user can choose where to restore it.

use std::collections::VecDeque;

use tidewell_types::{Error, Lsn, TimeRun};

use super::{visit_list, visit_unsaved};
use crate::tenant::Tenant;

/// Gathers runs from stretches of the log. The stretches come newest first, and the runs of each
/// oldest first.
#[derive(Default)]
struct Newest {
    /// Newest first.
    found: Vec<TimeRun>,
    stretch: VecDeque<TimeRun>,
    /// The first and the latest run of this stretch. A run is listed once the next has another time.
    ends: Option<[TimeRun; 2]>,
    /// The time of the first entry above this stretch.
    next_unix_ms: Option<u64>,
    horizon: Lsn,
    highest: Lsn,
    limit: usize,
}

impl Newest {
    fn visit(&mut self, run: TimeRun) {
        let [first, latest] = *self.ends.get_or_insert([run, run]);
        if latest.end < run.end {
            self.list(latest, Some(run.unix_ms));
            self.ends = Some([first, run]);
        }
    }

    fn end_stretch(&mut self) {
        if let Some([first, latest]) = self.ends.take() {
            self.list(latest, self.next_unix_ms);
            self.next_unix_ms = Some(first.unix_ms);
        }
        self.found.extend(self.stretch.drain(..).rev());
    }

    fn list(&mut self, run: TimeRun, next_unix_ms: Option<u64>) {
        let is_new = next_unix_ms != Some(run.unix_ms)
            && self.found.last().is_none_or(|later| run.end < later.end);
        if is_new && run.end > Lsn(0) && (self.horizon..=self.highest).contains(&run.end) {
            self.stretch.push_back(run);
            if self.found.len() + self.stretch.len() > self.limit {
                self.stretch.pop_front();
            }
        }
    }
}

impl Tenant {
    /// Up to `limit` entries from the horizon to below `before`, newest first. Consecutive entries of
    /// one millisecond count as the last of them.
    pub async fn commits(&self, before: Option<Lsn>, limit: usize) -> Result<Vec<TimeRun>, Error> {
        let attachment = &*self.0;
        let view = attachment.reader.view.load_full();
        let ingested = attachment.progress().ingested.lsn;
        let highest = before.map_or(ingested, |before| Lsn(before.0.saturating_sub(1)));
        let (horizon, index, stretches) = (view.horizon, view.index.clone(), view.unsaved.clone());
        drop(view);
        let mut newest = Newest { horizon, highest, limit, ..Newest::default() };
        // The memtables come first, and each is let go once it has been read.
        for unsaved in stretches.into_iter().rev() {
            // A memtable whose first append is still being inserted has times, but no entry yet.
            if unsaved.start() >= ingested {
                continue;
            }
            visit_unsaved(attachment, &unsaved, ingested, |run| newest.visit(run)).await?;
            newest.end_stretch();
        }
        for stratum in index.map().downward_from(before.unwrap_or(ingested)) {
            if newest.found.len() >= limit || stratum.end() < horizon {
                break;
            }
            visit_list(attachment, stratum, |run| newest.visit(run)).await?;
            newest.end_stretch();
        }
        index.early_times().iter().for_each(|&run| newest.visit(run));
        newest.end_stretch();
        attachment.check_live().map(|()| newest.found)
    }
}
