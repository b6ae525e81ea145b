//! Tells the engine which reads or appends a connection will run next, so that their cache misses overlap.

use smallvec::SmallVec;
use tidewell_engine::{ExpectedRead, Host, PAGES_AT_ONCE, READS_AT_ONCE};
use tidewell_types::{Lsn, PageNo};

/// Counts down the requests that have been prefetched and have yet to run.
#[derive(Default)]
pub struct Prefetched(usize);

impl Prefetched {
    /// Precedes each append, as [`Prefetched::before_read`] does each read.
    pub fn before_append<'a>(&mut self, host: &Host, tenants: impl Iterator<Item = &'a str>) {
        if self.0 == 0 {
            let tenants = SmallVec::<[_; READS_AT_ONCE]>::from_iter(tenants.take(READS_AT_ONCE));
            self.0 = tenants.len();
            if !tenants.is_empty() {
                host.prefetch_appends(&tenants);
            }
        }
        self.0 = self.0.saturating_sub(1);
    }

    /// Precedes each read. Unless that has been prefetched already, this prefetches the first few of
    /// the `coming` reads, which begin with it.
    pub fn before_read<'a>(
        &mut self,
        host: &Host,
        coming: impl Iterator<Item = (&'a str, Lsn, impl Iterator<Item = PageNo>)>,
    ) {
        if self.0 == 0 {
            let mut pages = SmallVec::<[PageNo; PAGES_AT_ONCE]>::new();
            let mut reads = SmallVec::<[_; READS_AT_ONCE]>::new();
            for (tenant, lsn, own) in coming.take(READS_AT_ONCE) {
                let first = pages.len();
                pages.extend(own.take(PAGES_AT_ONCE - first));
                reads.push((tenant, lsn, first..pages.len()));
                if pages.len() == PAGES_AT_ONCE {
                    break;
                }
            }
            self.0 = reads.len();
            if !reads.is_empty() {
                let expected =
                    |(tenant, lsn, own)| ExpectedRead { tenant, lsn, pages: &pages[own] };
                host.prefetch_reads(reads.into_iter().map(expected));
            }
        }
        self.0 = self.0.saturating_sub(1);
    }
}
