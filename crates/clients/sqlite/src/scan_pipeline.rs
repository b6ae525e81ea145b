//! Keeps the next batches of a long scan in flight while SQLite works on the present one.
//!
//! A batch is an aligned run of pages. Each batch that is used allows one more to be in flight, so a
//! scan that stops has fetched little in vain.

use std::collections::VecDeque;

use tidewell_client::{Batch, PageRead, Position, ReadError, Tenant};
use tidewell_types::PageNo;
use tokio_util::task::AbortOnDropHandle;

use crate::layout::STAMP_PAGE;

/// For one scan, and for all of a connection's.
const MAX_DEPTH: u64 = 20;
const MAX_BATCHES: usize = 24;

pub struct ScanPipeline {
    batch_pages: u64,
    /// The oldest comes first.
    in_flight: VecDeque<InFlight>,
}

pub struct InFlight {
    batch: u64,
    pub depth: u64,
    pub at: Position,
    pub pages: Vec<PageNo>,
    read: AbortOnDropHandle<Result<Batch, ReadError>>,
}

impl InFlight {
    /// Its pages, followed by the stamp.
    pub async fn finish(&mut self) -> Option<Vec<PageRead>> {
        Some((&mut self.read).await.ok()?.ok()?.pages)
    }
}

impl ScanPipeline {
    pub fn new(batch_pages: u64) -> Self {
        ScanPipeline { batch_pages, in_flight: VecDeque::new() }
    }

    pub fn clear(&mut self) {
        self.in_flight.clear();
    }

    pub fn take_batch_of(&mut self, page: PageNo) -> Option<InFlight> {
        let at = self.in_flight.iter().position(|it| it.batch == page.0 / self.batch_pages)?;
        self.in_flight.remove(at)
    }

    /// Starts to read what `is_missing` of the `depth` batches after that of `page`.
    pub fn extend(
        &mut self,
        tenant: &Tenant,
        at: Position,
        page: PageNo,
        depth: u64,
        is_missing: impl Fn(&PageNo) -> bool,
    ) {
        let (size, depth) = (self.batch_pages, depth.min(MAX_DEPTH));
        for batch in (1..=depth).map(|ahead| page.0 / size + ahead) {
            if self.in_flight.iter().any(|it| it.batch == batch) {
                continue;
            }
            let pages =
                Vec::from_iter((batch * size..(batch + 1) * size).map(PageNo).filter(&is_missing));
            if pages.is_empty() {
                continue;
            }
            if self.in_flight.len() == MAX_BATCHES {
                self.in_flight.pop_front();
            }
            let (tenant, wanted) = (tenant.clone(), [&pages[..], &[STAMP_PAGE]].concat());
            let read =
                AbortOnDropHandle::new(tokio::spawn(async move { tenant.read(at, &wanted).await }));
            self.in_flight.push_back(InFlight { batch, depth, at, pages, read });
        }
    }
}
