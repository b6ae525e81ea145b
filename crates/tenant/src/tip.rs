//! Keeps finished pages current, so that a read near the tip needs no file at all.
//!
//! A view's *recent* layers are the end of the log, in memory. What always holds is that **a kept
//! page lacks no change from before the recent layers.** So a read takes the kept page and applies
//! what the recent layers have after it. Compaction, which replaces files and makes their cached
//! blocks useless, does not touch any of this.
//!
//! Before a layer stops being recent, its records are applied to those of its pages that are kept.
//! The *floor* is raised to its end first, and a page that was built below the floor is not kept,
//! so none can slip in behind that pass.

use std::sync::Arc;
use std::time::Duration;

use tidewell_layer::Version;
use tidewell_residency::KeptPage;
use tidewell_types::{Error, Lsn, PAGE_BYTES, Page, PageNo, Redo};

use crate::attachment::Attachment;
use crate::open::OpenLayer;

/// Computes read a little behind the tip, where a page that has been brought forward is no use.
const LINGER: Duration = Duration::from_millis(300);
/// Every read looks in each recent layer, so a tenant that flushes without pause keeps few.
const MAX_LINGERING: usize = 4;
const PAGES_A_TURN: usize = 64;

/// A job for each layer that is frozen. It retires the oldest, which is that one or is frozen too.
pub async fn retire_a_layer(attachment: Arc<Attachment>) -> Result<(), Error> {
    if attachment.view.load().recent.len() <= MAX_LINGERING {
        tokio::time::sleep(LINGER).await;
    }
    let _alone = attachment.retiring.lock().await;
    let layer = attachment.view.load().recent[0].clone();
    let end = layer.end().expect("layers are frozen in order");
    let pages = || attachment.view.load().kept.clone().expect("an attachment's view keeps pages");
    pages().raise_floor(end);

    // If an eviction begins a new set after this, all its pages will be from above the floor.
    let pages = pages();
    let (redo, mut scratch) = (&*attachment.context.redo, Box::new([0; PAGE_BYTES]));
    for turn in layer.pages().chunks(PAGES_A_TURN) {
        for &(page, _) in turn {
            if let Some(old) = pages.peek(page)
                && let Some(new) = advance(redo, &layer, page, &old, &mut scratch)
            {
                pages.replace(page, new);
            }
        }
        tokio::task::yield_now().await;
    }
    attachment.view.rcu(|view| view.without_oldest_recent());
    Ok(())
}

/// What `layer` makes of `kept`, if it changes it.
fn advance(
    redo: &dyn Redo,
    layer: &OpenLayer,
    page: PageNo,
    kept: &KeptPage,
    scratch: &mut Page,
) -> Option<KeptPage> {
    let chain = layer.chain(page, kept.changed_at(), Lsn(u64::MAX))?;
    if !chain.has_base {
        let extended = kept.extended(|pending| {
            let push = |version: Version| pending.push(version.lsn, version.record).ok_or(());
            layer.visit(page, chain.versions.clone(), push).ok()
        });
        if extended.is_some() {
            return extended;
        }
        kept.unpack(redo, scratch);
    }
    Some(KeptPage::new(layer.apply(redo, page, &chain, scratch), scratch))
}
