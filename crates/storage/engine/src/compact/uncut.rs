//! Cuts the chains of flushes that could not wait for the bases of their cuts, and of appends
//! that were [written through](crate::write::write_through).
//!
//! A merge cuts the long chains of its inputs, so each such stratum is merged with nothing else. That
//! is the last thing that its tenant plans, and is not done if another merge has taken the stratum.
//!
//! The list of those strata is only in memory. A later owner finds them by the reads that they slow down.

use tidewell_layer::{LayerId, Stratum};
use tidewell_types::Lsn;

use super::plan::Plan;
use crate::state::attachment::Attachment;
use crate::state::view::View;

/// Beyond this many strata, the oldest are left as they are.
const MOST_STRATA: usize = 1024;

/// `stratum` has been flushed, and need not be committed yet.
pub fn cut_later(attachment: &Attachment, stratum: &Stratum) {
    let mut strata = attachment.uncut.lock();
    if strata.len() == MOST_STRATA {
        strata.pop_front();
    }
    strata.push_back(identity(stratum));
    attachment.wake.compactor.notify_one();
}

/// A read has met an uncut chain at `lsn`. Only an earlier owner's stratum is noted, so a chain that no
/// merge can cut costs one merge for each attachment, and not one for each read.
pub fn cut_if_inherited(attachment: &Attachment, view: &View, lsn: Lsn) {
    let mut strata = view.index.map().downward_from(lsn).take(2);
    let Some(stratum) = strata.find(|it| it.start() < lsn && lsn <= it.end()) else { return };
    let is_inherited = stratum.tiles()[0].layer.object.generation < attachment.generation;
    if is_inherited && !attachment.uncut.lock().contains(&identity(stratum)) {
        cut_later(attachment, stratum);
    }
}

fn identity(stratum: &Stratum) -> (Lsn, LayerId) {
    (stratum.end(), stratum.tiles()[0].layer.id)
}

/// The merge of the oldest stratum that still needs one. It forgets those that are gone.
pub(super) fn plan(attachment: &Attachment, view: &View) -> Option<Plan> {
    let mut strata = attachment.uncut.lock();
    loop {
        let oldest @ (end, _) = *strata.front().filter(|(end, _)| *end <= view.inline_run_start)?;
        // Images at its end come before it.
        let stratum = view.index.map().downward_from(end).take(2).find(|it| identity(it) == oldest);
        let is_wanted = |it: &&Stratum| end > view.horizon && attachment.damage.is_below(it);
        if let plan @ Some(_) = stratum.filter(is_wanted).and_then(|it| Plan::merge(&[it])) {
            return plan;
        }
        strata.pop_front();
    }
}
