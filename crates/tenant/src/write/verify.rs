//! Compares a sample of cached pages with the layers before images of those pages become durable.
//!
//! A snapshot and a cut both turn a cached page into an image, which then stands for all the records
//! below it. The cache's checksum finds bytes that were damaged in memory, but not a page that was
//! built wrongly or that missed a change. Reading every page from its layers would cost what the cache
//! is there to save, so only a sample is read. That finds a fault that affects many pages, or that
//! keeps recurring. It will usually miss a single wrong page.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tidewell_cache::Error;
use tidewell_types::{Lsn, PAGE_BYTES, Page, PageNo};

use crate::read::read_from_layers;
use crate::shared::context::Context;
use crate::shared::time_slice::TimeSlice;
use crate::state::attachment::Attachment;
use crate::state::view::View;

/// Whether the cut of `page` at `lsn` is in the sample. The answer stays the same if the cut is
/// deferred, and a writer cannot predict it.
pub fn is_cut_sampled(Context { config, .. }: &Context, page: PageNo, lsn: Lsn) -> bool {
    let hash = FixedState::with_seed(config.seed).hash_one((page, lsn));
    hash.is_multiple_of(config.cuts_per_verified_cut)
}

/// Tells whether `contents`, which came from the caches, is what the layers of `view` give for
/// `page` at `lsn`. If not, it corrects `contents` and drops all of the tenant's cached pages.
pub async fn matches_layers(
    attachment: &Attachment,
    view: &View,
    page: PageNo,
    lsn: Lsn,
    contents: &mut Page,
    slice: &TimeSlice,
) -> Result<bool, Error> {
    let (context, uncached) = (&attachment.context, view.uncached());
    let mut expected = Box::new([0; PAGE_BYTES]);
    read_from_layers(context, &uncached, page, lsn, &mut expected, slice).await?;
    context.metrics.verified_cached_pages.inc();
    if *expected == *contents {
        return Ok(true);
    }
    let tenant = &attachment.namespace.tenant;
    tracing::error!(%tenant, %page, %lsn, "a cached page differs from its layers");
    context.metrics.wrong_cached_pages.inc();
    attachment.view.rcu(|view| view.without_cached_pages());
    *contents = *expected;
    Ok(false)
}
