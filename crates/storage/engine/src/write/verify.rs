//! Compares a cached page with its layers, whenever a cut has built the page from those.
//!
//! The cache's checksum finds bytes that were damaged in memory, but not a page that was built
//! wrongly or that missed a change. Nothing durable is made from a page that a reader has built, so
//! such a page misleads only its readers, and only until it is dropped.

use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo};

use crate::read::peek_cached;
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;

/// Drops all of the tenant's cached pages if they give `page` at `lsn` other contents than
/// `expected`, which came from the layers of `view`.
pub fn check_cached_page(
    attachment: &Attachment,
    view: &View,
    (page, lsn): (PageNo, Lsn),
    expected: &Page,
    slice: &TimeSlice,
) {
    let (context, mut cached) = (&attachment.context, Box::new([0; PAGE_BYTES]));
    if peek_cached(&*context.redo, view, page, lsn, &mut cached, slice).is_none() {
        return;
    }
    context.metrics.verified_cached_pages.inc();
    if *cached != *expected {
        let tenant = &attachment.namespace.tenant;
        tracing::error!(%tenant, %page, %lsn, "a cached page differs from its layers");
        context.metrics.wrong_cached_pages.inc();
        attachment.reader.view.rcu(|view| view.without_cached_pages());
    }
}
