//! Reads pages from the tenant.
//!
//! Damage fails only the pages that it covers. Any other failure is the whole file system's, but only
//! if somebody waits for the fetch, and not while the tenant still answers others or asks for a pause.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tidewell_client::{Position, Tenant};
use tidewell_types::{ErrorCode, PageNo};
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::filesystem::{POLL_INTERVAL, Shared};
use crate::volume::Fetch;

/// How many pages of a fetch that has met damage are read again at a time.
const SINGLE_READS: usize = 16;

enum Unread {
    Damaged(tidewell_types::Error),
    /// Nobody waits for the fetch, or the file system has failed.
    Abandoned,
}

impl Shared {
    pub async fn carry_out(&self, tenant: &Tenant, fetches: Vec<Arc<Fetch>>) {
        join_all(fetches.iter().map(async |fetch| {
            let answer = self.fetch(tenant, fetch).await;
            let mut state = self.state.lock();
            if answer.iter().any(Option::is_some) {
                state.fetched_at = Instant::now();
            }
            state.files.volume.finish(fetch, answer);
        }))
        .await;
    }

    async fn fetch(&self, tenant: &Tenant, fetch: &Arc<Fetch>) -> Vec<Option<Bytes>> {
        match self.read(tenant, fetch, &fetch.pages).await {
            Ok(pages) => return pages.into_iter().map(Some).collect(),
            Err(Unread::Damaged(error)) if !self.abandon(fetch) => {
                tracing::error!("a read of {} has failed: {error}", self.tenant);
                if fetch.pages.len() > 1 {
                    let alone =
                        |page| async move { self.read(tenant, fetch, &[page]).await.ok()?.pop() };
                    let reads = stream::iter(fetch.pages.clone()).map(alone);
                    return Box::pin(reads.buffered(SINGLE_READS).collect()).await;
                }
            }
            Err(_) => {}
        }
        vec![None; fetch.pages.len()]
    }

    fn abandon(&self, fetch: &Arc<Fetch>) -> bool {
        self.state.lock().files.volume.abandon_unless_awaited(fetch)
    }

    /// Reads some of a fetch's pages.
    async fn read(
        &self,
        tenant: &Tenant,
        fetch: &Arc<Fetch>,
        pages: &[PageNo],
    ) -> Result<Vec<Bytes>, Unread> {
        let (mut lsn, mut deadline) = (fetch.lsn, Instant::now() + self.patience);
        loop {
            let at = Position { lsn, generation: self.generation };
            let read = tokio::select! {
                biased;
                read = tenant.read_until(at, pages, deadline) => read,
                _ = self.failure.wait() => return Err(Unread::Abandoned),
            };
            let error = match read {
                // A page that stayed in its answer would keep a whole receive buffer alive.
                Ok(batch) => {
                    return Ok(batch.pages.iter().map(|it| it.bytes.to_vec().into()).collect());
                }
                Err(failed) => failed.error,
            };
            let newest_lsn = {
                let mut state = self.state.lock();
                if error.code == ErrorCode::RateLimited {
                    state.fetched_at = Instant::now();
                }
                deadline = deadline.max(state.fetched_at + self.patience);
                state.files.newest_lsn()
            };
            let may_pass = error.code.is_retryable() || error.code == ErrorCode::Unauthorized;
            match error.code {
                ErrorCode::Corrupt => return Err(Unread::Damaged(error)),
                _ if self.abandon(fetch) => return Err(Unread::Abandoned),
                // The server may have flushed unasked. The pages are the same at a later LSN, unless
                // a write has raced the read.
                ErrorCode::BelowHorizon if newest_lsn > lsn => {
                    self.make_durable(newest_lsn).await.map_err(|_| Unread::Abandoned)?;
                    (lsn, deadline) = (newest_lsn, Instant::now() + self.patience);
                }
                _ if may_pass && Instant::now() + POLL_INTERVAL < deadline => {
                    sleep(POLL_INTERVAL).await;
                }
                _ => {
                    self.fail(match may_pass {
                        true => Error::GaveUp(self.tenant.clone(), self.patience, error),
                        false => error.into(),
                    });
                    return Err(Unread::Abandoned);
                }
            }
        }
    }
}
