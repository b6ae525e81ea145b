//! Brings what several reads will need into the processor's cache, so that their waits overlap.
//!
//! A load that is waited for alone takes 300 to 450 ns, and one among eight about 60. So each loop here
//! takes one step for every read, and touches only what an earlier loop has asked for.

use tidewell_pages::prefetch_pages;
use tidewell_resources::prefetch_memory;
use tidewell_types::{Lsn, PageNo};

use crate::state::view::View;
use crate::tenant::Tenant;

/// How many reads are prefetched together.
pub const READS_AT_ONCE: usize = 8;
/// How many pages are prefetched together. Their bases fill the processor's first cache.
pub const PAGES_AT_ONCE: usize = 12;

/// The pages that a read is expected to ask for. Nothing in it has been checked.
#[derive(Clone, Copy)]
pub struct ExpectedRead<'a> {
    /// The name of its tenant.
    pub tenant: &'a str,
    /// Its position.
    pub lsn: Lsn,
    /// Its pages.
    pub pages: &'a [PageNo],
}

/// Hints at the tenants of these reads, and then at their first pages.
pub fn prefetch_reads(reads: &[(&Tenant, ExpectedRead)]) {
    reads.iter().for_each(|(tenant, _)| tenant.0.prefetch());
    for (tenant, _) in reads {
        prefetch_memory::<View>(&tenant.0.reader.view.load());
        tenant.0.prefetch_liveness();
    }
    let pages = reads.iter().flat_map(|(tenant, read)| {
        read.pages.iter().map(|&page| (&tenant.0.reader.pages, page, read.lsn))
    });
    prefetch_pages(pages.take(PAGES_AT_ONCE));
}
