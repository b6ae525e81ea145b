//! Makes a request of a given class for no tenant, which tells a faulty path from a store that
//! fails one tenant's objects.
//!
//! The bytes go to a scratch object under `probes/`. The prefix of indexes or layers gets only requests
//! that change nothing there: a small write with a wrong checksum, or the deletion of an absent key.

use bytes::Bytes;
use futures::TryStreamExt;
use tidewell_types::{RequestClass, RequestKind, ServerId};
use tokio::time::Instant;

use crate::bucket::{Condition, Failure};
use crate::client::{Setbacks, Store};
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;
use crate::payload::{Payload, SLICE_BYTES};
use crate::probe::{PARTS_KEY, wrong_payload};

/// Every piece of a trial's body is this one, so a trial takes no memory.
static ZEROS: [u8; SLICE_BYTES] = [0; _];
const MOST_TRIAL_BYTES: u64 = 256 << 20;

fn zeros(bytes: u64) -> Payload {
    let piece = |at| Bytes::from_static(&ZEROS[..SLICE_BYTES.min(bytes as usize - at)]);
    Payload::new((0..bytes as usize).step_by(SLICE_BYTES).map(piece).collect())
}

fn request(operation: Operation, key: &str, bytes: u64) -> Request<'_> {
    Request { operation, lane: Lane::Index, tenant: None, key, bytes, tries: Tries::Few }
}

impl Store {
    /// Tries a class of requests that is in doubt here, and the one that the leader has `asked`
    /// about. [`Store::take_request_progress`] tells the result.
    pub async fn try_doubted_class(&self, server: ServerId, asked: Option<RequestClass>) {
        let asked = asked.map(|class| (class, class.most_bytes));
        for (class, bytes) in asked.into_iter().chain(self.0.stall_watch.next_trial()) {
            self.try_class(server, class, bytes).await;
        }
    }

    async fn try_class(&self, server: ServerId, class: RequestClass, bytes: u64) {
        let watch = &self.0.stall_watch;
        let bytes = bytes.clamp(1, MOST_TRIAL_BYTES);
        let scratch = &format!("probes/trial-{server}-large");
        let prefix = if class.is_index { "index" } else { "objects" };
        let absent = &format!("{prefix}/_trial-{server}");
        let (body, write) = (zeros(bytes), request(Operation::Put, scratch, bytes));
        let put = || self.bucket().put(scratch, body.clone(), Condition::None);
        match class.kind {
            RequestKind::Write => {
                let all = || async {
                    tokio::try_join!(biased; put(), self.put_nothing(absent))?;
                    // This comes last, so that other failures leave no unfinished upload.
                    if class.is_index { Ok(()) } else { self.put_one_part().await }
                };
                self.judge(class, write, all).await;
            }
            RequestKind::Read if self.send(write, put).await.is_err() => watch.drop_doubt(class),
            RequestKind::Read => {
                let read = request(Operation::Get, scratch, bytes);
                self.judge(class, read, || self.read_and_discard(scratch, bytes)).await;
            }
            RequestKind::Delete => {
                let deletion = request(Operation::Delete, absent, 0);
                return self.judge(class, deletion, || self.delete_key(absent)).await;
            }
        }
        // One attempt is enough. What it leaves is replaced by this server's next trial.
        let removal = request(Operation::Delete, scratch, 0);
        if let Ok(_slot) = self.admit(removal, Setbacks::default()).await {
            _ = self.attempt(removal, Setbacks::default(), self.delete_key(scratch)).await;
        }
    }

    /// As [`Store::send`], but tells the watch of each attempt.
    async fn judge<F>(&self, class: RequestClass, request: Request<'_>, send: impl Fn() -> F)
    where
        F: Future<Output = Result<(), Failure>>,
    {
        let (watch, mut setbacks) = (&self.0.stall_watch, Setbacks::default());
        while let Ok(slot) = self.admit(request, setbacks).await {
            let began = Instant::now();
            let Err(failure) = self.attempt(request, setbacks, send()).await else {
                return watch.note_success(class);
            };
            drop(slot);
            watch.note_failed_trial(class, began, &failure);
            if self.back_off(request, &mut setbacks, failure).await.is_err() {
                return;
            }
        }
    }

    async fn put_nothing(&self, key: &str) -> Result<(), Failure> {
        match self.bucket().put(key, wrong_payload(), Condition::Absent).await {
            Err(Failure::ChecksumMismatch) => Ok(()),
            // Only a store that verifies no upload keeps the object.
            Ok(_) | Err(Failure::ConditionFailed) => self.delete_key(key).await,
            Err(failure) => Err(failure),
        }
    }

    /// Large layers are sent in parts, and a path may fail only the steps of such an upload.
    async fn put_one_part(&self) -> Result<(), Failure> {
        let upload = &self.bucket().begin_upload(PARTS_KEY).await?;
        let parts = [self.bucket().put_part(upload, 0, zeros(1)).await?];
        self.bucket().complete_upload(upload, &parts, parts[0].checksum, Condition::None).await
    }

    async fn read_and_discard(&self, key: &str, bytes: u64) -> Result<(), Failure> {
        let pieces = self.get_range(key, 0..bytes).await?.pieces;
        let read_bytes =
            pieces.try_fold(0, |sum, it| async move { Ok(sum + it.len() as u64) }).await?;
        if read_bytes < bytes {
            return Err(Failure::Unsettled("the body was cut short".into()));
        }
        Ok(())
    }

    async fn delete_key(&self, key: &str) -> Result<(), Failure> {
        self.bucket().delete(&[key.to_owned()]).await
    }
}
