//! The advisory lock by which several writers of one tenant take turns.

use std::sync::Arc;
use std::time::Duration;

use tidewell_protocol::wire::{Marks, Operation};
use tidewell_types::{Error, ErrorCode};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::send_task::ask_for_marks;
use crate::routes::Owner;
use crate::tenant::{Retries, Setback, Tenant};

/// How long a lock outlives its last renewal.
const LEASE: Duration = Duration::from_secs(5);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// One writer's handle to a tenant's write lock. Writers get the lock in the order in which they ask.
///
/// The lock only avoids conflicts: appends ignore it, and a crash or a move frees it. A held lock is
/// renewed in the background, and runs out five seconds after the handle is dropped.
#[derive(Debug)]
pub struct WriteLock {
    shared: Arc<Shared>,
    renewal: Option<AbortOnDropHandle<()>>,
}

#[derive(Debug)]
struct Shared {
    tenant: Tenant,
    writer: u64,
    /// Locked during a renewal, which would take the lock anew if a release overtook it.
    is_renewing: Mutex<bool>,
}

impl WriteLock {
    /// `writer` must differ from every other writer's number, so draw it at random.
    pub fn new(tenant: Tenant, writer: u64) -> WriteLock {
        let shared = Arc::new(Shared { tenant, writer, is_renewing: Mutex::new(false) });
        WriteLock { shared, renewal: None }
    }

    /// Whether the lock has been acquired and not released. It may have been lost since.
    pub fn is_held(&self) -> bool {
        self.renewal.is_some()
    }

    /// Waits for the lock or renews it, and returns the marks at that moment.
    ///
    /// Returns `None` once one other writer has held the lock for `patience`. Unless that is zero,
    /// another call within 150 ms still has this one's place in the queue. If this handle had the
    /// lock and has lost it, `None` also counts as its release, which gives that place up.
    pub async fn acquire(&mut self, patience: Duration) -> Result<Option<Marks>, Error> {
        let (began, timeout) = (Instant::now(), self.shared.tenant.context.deadline);
        let marks = loop {
            // A patience may be longer than the deadline.
            match self.shared.request(LEASE, patience, timeout).await {
                Err(error) if error.code == ErrorCode::Overloaded && began.elapsed() < patience => {
                }
                marks => break marks?,
            }
        };
        if marks.is_none() {
            // A renewal would take the lock once it is free, and the caller would never release it.
            self.release().await;
        } else if !self.is_held() {
            *self.shared.is_renewing.lock().await = true;
            self.renewal = Some(AbortOnDropHandle::new(tokio::spawn(self.shared.clone().renew())));
        }
        Ok(marks)
    }

    /// The marks, unless another writer holds the lock. This takes one request, and holds the lock for a
    /// millisecond. It is for a writer that works without the lock, but gives way to one that has it.
    pub async fn marks_if_free(&self) -> Result<Option<Marks>, Error> {
        let timeout = self.shared.tenant.context.deadline;
        self.shared.request(Duration::from_millis(1), Duration::ZERO, timeout).await
    }

    /// Lets the lock pass to the next writer after `delay`, unless it is acquired again by then.
    /// If the server cannot be told, the lock runs out by itself.
    pub async fn release_after(&mut self, delay: Duration) {
        if let Some(_renewal) = self.renewal.take() {
            *self.shared.is_renewing.lock().await = false;
            _ = self.shared.request(delay, Duration::ZERO, RENEWAL_INTERVAL).await;
        }
    }

    /// Passes the lock to the next writer, if it is held.
    pub async fn release(&mut self) {
        self.release_after(Duration::ZERO).await;
    }
}

impl Shared {
    async fn renew(self: Arc<Self>) {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let is_renewing = self.is_renewing.lock().await;
            if *is_renewing {
                _ = self.request(LEASE, Duration::ZERO, LEASE).await;
            }
        }
    }

    async fn request(
        &self,
        hold: Duration,
        patience: Duration,
        timeout: Duration,
    ) -> Result<Option<Marks>, Error> {
        let [hold_ms, patience_ms] =
            [hold, patience].map(|time| u32::try_from(time.as_millis()).unwrap_or(u32::MAX));
        let deadline = Instant::now() + timeout;
        let attempt = |owner: Arc<Owner>, timing| async move {
            let lock = Operation::Lock { writer: self.writer, hold_ms, patience_ms };
            match ask_for_marks(&self.tenant, &owner, lock, timing).await {
                Err(Setback::Refused(Error { code: ErrorCode::Conflict, .. }, _)) => Ok(None),
                marks => Ok(Some(self.tenant.check_marks(&owner, marks?, deadline).await?)),
            }
        };
        self.tenant.persist(Retries::Unbudgeted, deadline, attempt).await.0
    }
}
