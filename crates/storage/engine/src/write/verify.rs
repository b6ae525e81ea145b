//! Compares a cached page with its layers, whenever a cut has built the page from those, and at every
//! read if the server [is set to](crate::Config::verifies_reads).
//!
//! The page table's checksums find bytes that were damaged in memory, but not a page that was built
//! wrongly. Nothing durable is made from a page that a reader has built, so such a page misleads only
//! its readers, and only until it is dropped.

use std::sync::Arc;

use tidewell_pages::{Cursor, Walk};
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo, unpack_page};

use crate::read::{ReadError, read_from_layers};
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;
use crate::write::retire::shed_flushed;

/// The page as readers get it from memory, if that takes one step.
pub fn cached_page(attachment: &Attachment, page: PageNo, lsn: Lsn) -> Option<Box<Page>> {
    let (pages, redo) = (&attachment.reader.pages, &*attachment.context.redo);
    pages.lacks(page, Cursor::Base, lsn).is_none().then_some(())?;
    let (mut contents, mut is_sound) = (Box::new([0; PAGE_BYTES]), true);
    let walk = pages.walk(page, Cursor::Base, lsn, |it| {
        is_sound &= it.record.apply(redo, &mut contents).is_ok()
    });
    (is_sound && walk == Ok(Walk::Done)).then_some(contents)
}

/// Drops all of the tenant's cached pages if one that was `cached` is not what the layers have `built`.
/// Returns whether it was.
pub fn check_cached_page(
    attachment: &Arc<Attachment>,
    (page, lsn): (PageNo, Lsn),
    cached: &Page,
    built: &Page,
) -> bool {
    let metrics = &attachment.context.metrics;
    metrics.verified_cached_pages.inc();
    if cached != built {
        let tenant = &attachment.namespace.tenant;
        tracing::error!(%tenant, %page, %lsn, "a cached page differs from its layers");
        metrics.wrong_cached_pages.inc();
        drop(attachment.spawn(async |attachment| shed_flushed(&attachment).await));
    }
    cached == built
}

/// Fails if the layers of `view` do not give the `answer` of a read. It passes if they cannot be read.
pub async fn check_answer(
    attachment: &Arc<Attachment>,
    view: &View,
    (page, lsn): (PageNo, Lsn),
    (answer, is_packed): (&Page, bool),
    slice: &TimeSlice,
) -> Result<(), ReadError> {
    let (context, mut built) = (&attachment.context, Box::new([0; PAGE_BYTES]));
    if !(view.horizon..=view.flushed()).contains(&lsn)
        || read_from_layers(context, view, page, lsn, &mut built, slice).await.is_err()
    {
        return Ok(());
    }
    let mut contents = *answer;
    if is_packed {
        let packed = &mut tidewell_types::Cursor::new(answer);
        unpack_page(packed, &*context.redo, &mut contents).map_err(|_| ReadError::Damaged)?;
    }
    let is_right = check_cached_page(attachment, (page, lsn), &contents, &built);
    is_right.then_some(()).ok_or(ReadError::Damaged)
}
