//! The pages whose spilled tails are due to be [folded](crate::state::spilled_tails) into their bases.
//!
//! An entry is only a hint, so one that finds the queue full is dropped. The page's next shedding repeats it.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tidewell_types::{PageNo, TenantName};
use tokio::sync::Notify;

/// These take under 1 MB, and a disk folds them in a few seconds.
const MOST_PAGES: usize = 16 << 10;
/// How many pages a server folds at once.
pub const CONCURRENT_FOLDS: usize = 8;

#[derive(Default)]
pub struct FoldQueue {
    pages: Mutex<VecDeque<(TenantName, PageNo)>>,
    added: Notify,
}

impl FoldQueue {
    pub fn push(&self, tenant: &TenantName, page: PageNo) {
        let mut pages = self.pages.lock();
        if pages.len() < MOST_PAGES {
            pages.push_back((tenant.clone(), page));
            self.added.notify_one();
        }
    }

    pub async fn pop(&self) -> (TenantName, PageNo) {
        loop {
            let added = self.added.notified();
            if let Some(next) = self.pages.lock().pop_front() {
                return next;
            }
            added.await;
        }
    }
}
