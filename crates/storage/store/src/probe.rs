//! Proves at start-up that the store can be trusted with data, in four round trips if it can.
//!
//! **A listing** comes first. Its body shows that the store sent it, so its headers show how to tell
//! the store's later replies from a gateway's.
//!
//! **Conditions.** One write makes sure that the probe object exists. Three more follow at once: two
//! that must be refused and one that must not. The object is never deleted, so those two must be
//! refused whatever other servers, lost replies and late requests do.
//!
//! **Checksums.** A PUT and a part are sent with a wrong checksum. If the store accepts one, every
//! payload is signed from then on, and the store must refuse a wrong signed payload instead. Reading
//! a write back would not do: by then a garbled root has replaced the only copy of an index.
//!
//! **Listings** decide which index is a tenant's head, so they must be sorted and show a new key at
//! once. A few new keys are written and listed in each way that Tidewell lists. They are deleted a
//! minute later.
//!
//! **Everything else that serving needs** is tried beside those: a multipart upload from its
//! beginning to its completion, another that is aborted, a ranged read, a HEAD and a deletion.
//! [`Store::check_permissions`] tests what a policy may grant for some prefixes only.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tidewell_types::ServerId;

use crate::bucket::{Condition, Failure, Listed, UnfinishedUpload, Version};
use crate::client::Store;
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;
use crate::payload::Payload;

const KEY: &str = "probe";
/// A completion changes an object's version, so multipart uploads are tried on another key.
pub(crate) const PARTS_KEY: &str = "probes/parts";
/// Some broken paths carry small messages only, so a trial moves more than a few packets.
static TRIAL_BODY: [u8; 64 << 10] = [0; _];
const PARTS_PREFIX: &str = "probes/";
const LISTING_PREFIX: &str = "probes/listing/";
/// A store that lists in the order of a hash gets this many right by chance once in 720 starts.
const LISTING_KEYS: usize = 6;
const LISTING_TRIALS: u32 = 3;
/// An upload is begun again if the reply to its completion was lost, which is never this often.
const UPLOAD_TRIALS: u32 = 64;
/// An upload that is unfinished for this long is probably not that of a server which is starting.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
const BODY: Bytes = Bytes::from_static(b"Tidewell writes this to test conditional writes.\n");
const WRONG_VERSION: &str = "\"0123456789abcdef0123456789abcdef\"";

/// The store cannot be trusted with an index.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProbeError {
    /// It made a write whose condition, named here, did not hold.
    #[error("the store ignores {0}; use one that honours conditional writes")]
    IgnoresCondition(&'static str),
    /// It refused a write whose condition held.
    #[error("the store refuses If-Match with the right ETag; use one that honours it")]
    RefusesCondition,
    /// It kept the write that is named here, whose checksum and signed digest were both wrong.
    #[error(
        "the store accepts {0} with a wrong checksum, so it would keep a garbled upload; use one \
         that verifies x-amz-checksum-crc32c, or risk losing data with --accept-unverified-uploads"
    )]
    KeepsGarbled(&'static str),
    /// A listing was not in the order of its keys.
    #[error("the store does not sort its listings; use one that does")]
    UnsortedListing,
    /// A listing lacked a key whose write had been confirmed.
    #[error("the store's listings lag behind its writes; use one that is strongly consistent")]
    StaleListing,
    /// Its listings lack what is named here.
    #[error("the store's listings do not support {0}; use a store whose listings do")]
    ListsWithout(&'static str),
    /// Its policy withholds a permission.
    #[error("the store must allow {action} under {prefix}: {why}")]
    Forbids {
        /// The permission, as a policy names it.
        action: &'static str,
        /// Where it is needed.
        prefix: String,
        /// The store's refusal.
        why: Failure,
    },
    /// It does not do what is named here.
    #[error("the store must allow {0}: {1}")]
    Lacks(&'static str, Failure),
    /// It does not let this process list or write.
    #[error("check the bucket and the AWS_* variables: {0}")]
    Unusable(#[from] Failure),
}

/// What the store does with the checksum of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Checksums {
    /// It refuses a write whose bytes do not have their checksum.
    Verified,
    /// It accepts such a PUT or part, so payloads are signed instead.
    Ignored,
}

/// How a write and a read of 64 KiB went.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// Both succeeded.
    Passed,
    /// The store has no room for the write, which says nothing against the path to it.
    NoRoom,
    /// The store asked for fewer requests, which says nothing against that path either.
    Throttled,
    /// One of them failed for another reason.
    Failed,
}

fn probe(operation: Operation, tries: Tries) -> Request<'static> {
    let bytes = BODY.len() as u64;
    Request { operation, lane: Lane::Index, tenant: None, key: KEY, bytes, tries }
}

pub(crate) fn wrong_payload() -> Payload {
    let right = Payload::from(BODY);
    Payload { checksum: !right.checksum, ..right }
}

impl Store {
    /// Whether the store takes a small write, a small read and a listing, within a few attempts.
    pub async fn answers(&self) -> bool {
        let put = || self.bucket().put(KEY, BODY.into(), Condition::None);
        let (written, read, lists) = tokio::join!(
            self.send(probe(Operation::Put, Tries::Few), put),
            self.get(probe(Operation::Get, Tries::Few), 0),
            self.lists(),
        );
        written.is_ok() && read.is_ok() && lists.is_ok()
    }

    /// No tenant can be attached, and no lease restarted, without listings.
    async fn lists(&self) -> Result<(), Failure> {
        let list = || self.bucket().list(KEY, None, None, Some(1));
        self.send(probe(Operation::List, Tries::Few), list).await.map(drop)
    }

    /// Writes and reads 64 KiB, and lists, with a few attempts. Some stores take only one write a
    /// second to a key, so each server has two keys, and its trials use them in turn by their `number`.
    pub async fn trial(&self, server: ServerId, number: u64) -> Trial {
        let key = &format!("probes/trial-{}-{}", server.0, number % 2);
        let (body, bytes) =
            (Payload::from(Bytes::from_static(&TRIAL_BODY)), TRIAL_BODY.len() as u64);
        let trial = |operation| Request { key, bytes, ..probe(operation, Tries::Few) };
        let put = || self.bucket().put(key, body.clone(), Condition::None);
        let get = || self.get(trial(Operation::Get), bytes);
        let (written, read, lists) =
            tokio::join!(self.send(trial(Operation::Put), put), get(), self.lists());
        let read = match (&written, read) {
            // This is the key's first trial.
            (Ok(_), Err(Failure::Missing)) => get().await.err(),
            (Err(_), Err(Failure::Missing)) => None,
            (_, read) => read.err(),
        };
        match [written.err(), read, lists.err()] {
            [None, None, None] => Trial::Passed,
            [Some(why), None, None] if why.is_lack_of_room() => Trial::NoRoom,
            failures if failures.iter().flatten().all(Failure::is_throttling) => Trial::Throttled,
            _ => Trial::Failed,
        }
    }

    /// Tries the store out. It fails as [`Store::prove_conditions`] does, or if the store would keep
    /// a garbled upload, lists wrongly or refuses a kind of request. It waits out any other fault.
    pub async fn probe(&self) -> Result<Checksums, ProbeError> {
        let list = |tries| self.list_page(None, PARTS_PREFIX, None, tries);
        // In an outage that listing pauses for seconds, and a server that is starting has no other
        // requests to notice the end. These go at the outage's pace.
        let watch = async {
            self.pause(u32::MAX).await;
            while list(Tries::Few).await.is_err() {}
        };
        tokio::select! { biased; listed = list(Tries::UntilDenied) => drop(listed?), () = watch => {} }
        let put = || self.bucket().put(KEY, wrong_payload(), Condition::None);
        let conditions_and_range = async {
            self.prove_conditions().await?;
            let read = || self.get_range(KEY, 1..2);
            let request = probe(Operation::Get, Tries::UntilDenied);
            let (read, head) = tokio::join!(self.send(request, read), self.head(request));
            read.map_err(|why| ProbeError::Lacks("ranged reads", why))?;
            head.map(drop).map_err(|why| ProbeError::Lacks("HEAD requests", why))
        };
        let (conditions, puts, parts, listings, aborts, deletions) = tokio::join!(
            conditions_and_range,
            self.prove_verification("a PUT", put),
            self.prove_multipart(),
            self.prove_listings(),
            self.prove_abort(),
            self.prove_deletion(),
        );
        // In this order, wrong credentials are not reported as something that the store lacks.
        conditions?;
        listings?;
        let checksums = [puts?, parts?];
        deletions.map_err(|why| ProbeError::Lacks("s3:DeleteObject", why))?;
        aborts.map_err(|why| ProbeError::Lacks("s3:AbortMultipartUpload", why))?;
        if !checksums.contains(&Checksums::Ignored) {
            return Ok(Checksums::Verified);
        }
        self.0.metrics.ignores_checksums.set(1);
        tracing::warn!("the store ignores checksums, so every upload is signed with its SHA-256");
        Ok(Checksums::Ignored)
    }

    /// Removes the keys and unfinished uploads that earlier probes have left. No sweep looks for
    /// those. If another server is still using one, its probe begins again.
    pub async fn abort_abandoned_probes(&self) {
        let uploads = self.list_uploads(None, PARTS_PREFIX, Tries::Many).await;
        let uploads = uploads.inspect_err(|why| tracing::warn!(%why, "cannot list uploads"));
        let listed = self.list_page(None, LISTING_PREFIX, None, Tries::Many).await;
        let keys: Vec<_> = listed.unwrap_or_default().0.into_iter().map(|it| it.key).collect();
        tokio::time::sleep(ABANDONED_AFTER).await;
        if !keys.is_empty() {
            let delete = || self.bucket().delete(&keys);
            _ = self.send(probe(Operation::Delete, Tries::Many), delete).await;
        }
        for upload in uploads.iter().flatten().filter(|upload| upload.key == PARTS_KEY) {
            let abort = || self.bucket().abort_upload(upload);
            _ = self.send(probe(Operation::Delete, Tries::Many), abort).await;
        }
    }

    async fn prove_listings(&self) -> Result<(), ProbeError> {
        let request = |operation| probe(operation, Tries::UntilDenied);
        for _ in 0..LISTING_TRIALS {
            let prefix = format!("{LISTING_PREFIX}{:032x}/", self.nonce());
            let keys = [(); LISTING_KEYS].map(|()| format!("{prefix}{:032x}", self.nonce()));
            try_join_all(keys.iter().map(|key| {
                let put = move || self.bucket().put(key, BODY.into(), Condition::None);
                self.send(request(Operation::Put), put)
            }))
            .await?;
            let listed = self.list(None, &prefix, Tries::UntilDenied).await?;
            if !listed.is_sorted_by_key(|object| &object.key) {
                return Err(ProbeError::UnsortedListing);
            }
            let is_listed = |key: &String| listed.iter().any(|object| object.key == *key);
            let Some(key) = keys.iter().find(|key| !is_listed(key)) else {
                return self.prove_listing_options(&prefix, &listed).await;
            };
            match self.get(Request { key, ..request(Operation::Get) }, 0).await {
                Ok(_) => return Err(ProbeError::StaleListing),
                // This probe has stalled, and another server has taken its keys for abandoned.
                Err(Failure::Missing) => self.pause(u32::MAX).await,
                Err(failure) => return Err(failure.into()),
            }
        }
        Err(ProbeError::StaleListing)
    }

    /// `listed` is all that is under `prefix`, and is not empty.
    async fn prove_listing_options(
        &self,
        prefix: &str,
        listed: &[Listed],
    ) -> Result<(), ProbeError> {
        if listed.iter().any(|object| object.version.bare().is_empty()) {
            return Err(ProbeError::ListsWithout("ETags"));
        }
        let first = &listed[0].key;
        let (rest, folders) = tokio::join!(
            self.list_page(None, prefix, Some(first), Tries::UntilDenied),
            self.list_folders(LISTING_PREFIX, Tries::UntilDenied),
        );
        let (rest, _) = rest.map_err(|why| ProbeError::Lacks("listings with start-after", why))?;
        if rest.iter().any(|object| object.key == *first) {
            return Err(ProbeError::ListsWithout("start-after"));
        }
        folders.map(drop).map_err(|why| ProbeError::Lacks("listings with a delimiter", why))
    }

    async fn prove_deletion(&self) -> Result<(), Failure> {
        let keys = [format!("{LISTING_PREFIX}{:032x}", self.nonce())];
        let put = || self.bucket().put(&keys[0], BODY.into(), Condition::None);
        self.send(probe(Operation::Put, Tries::UntilDenied), put).await?;
        self.delete_batch(None, &[], &keys).await
    }

    async fn prove_abort(&self) -> Result<(), Failure> {
        let request = |operation| probe(operation, Tries::UntilDenied);
        let begin = || self.bucket().begin_upload(PARTS_KEY);
        let upload = self.send(request(Operation::Put), begin).await?;
        let learn = || self.bucket().learn_to_list_uploads(PARTS_PREFIX, &upload);
        // The test of permissions reports a store that refuses these listings.
        _ = self.send(probe(Operation::List, Tries::Many), learn).await;
        match self.send(request(Operation::Delete), || self.bucket().abort_upload(&upload)).await {
            // The reply to an earlier attempt was lost.
            Err(Failure::Missing) => Ok(()),
            outcome => outcome,
        }
    }

    /// `write` sends a wrong payload. The store must refuse it, if need be once it is signed.
    async fn prove_verification<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        what: &'static str,
        write: impl Fn() -> F,
    ) -> Result<Checksums, ProbeError> {
        let is_refused = || async {
            match write().await {
                Ok(_) => Ok(false),
                Err(Failure::ChecksumMismatch) => Ok(true),
                Err(failure) => Err(failure),
            }
        };
        let request = probe(Operation::Put, Tries::UntilDenied);
        if self.send(request, &is_refused).await? {
            return Ok(Checksums::Verified);
        }
        self.bucket().sign_payloads();
        if !self.send(request, &is_refused).await? {
            if !self.options().accept_unverified_uploads {
                return Err(ProbeError::KeepsGarbled(what));
            }
            tracing::warn!(
                "the store would keep {what} that was garbled, and its data would be lost"
            );
        }
        Ok(Checksums::Ignored)
    }

    async fn prove_multipart(&self) -> Result<Checksums, ProbeError> {
        let lacks = |why| ProbeError::Lacks("multipart uploads with a full-object CRC-32C", why);
        let (request, mut checksums) =
            (probe(Operation::Put, Tries::UntilDenied), Checksums::Verified);
        for trial in 1..=UPLOAD_TRIALS {
            let begin = || self.bucket().begin_upload(PARTS_KEY);
            let upload = self.send(request, begin).await.map_err(lacks)?;
            match self.try_upload(&upload, &mut checksums).await {
                Ok(()) => return Ok(checksums),
                Err(ProbeError::Unusable(Failure::Missing)) => self.pause(trial).await,
                Err(ProbeError::Unusable(why)) => return Err(lacks(why)),
                Err(other) => return Err(other),
            }
        }
        Err(lacks(Failure::Denied("it completes none".into())))
    }

    /// Sends a right part and a wrong one, and completes the upload with the right one alone.
    async fn try_upload(
        &self,
        upload: &UnfinishedUpload,
        checksums: &mut Checksums,
    ) -> Result<(), ProbeError> {
        let (request, bucket) = (probe(Operation::Put, Tries::UntilDenied), self.bucket());
        let (stored_part, verification) = tokio::join!(
            self.send(request, || bucket.put_part(upload, 0, BODY.into())),
            self.prove_verification("a part", || bucket.put_part(upload, 1, wrong_payload())),
        );
        if verification? == Checksums::Ignored {
            *checksums = Checksums::Ignored;
        }
        let parts = [stored_part?];
        let complete = || async {
            match bucket.complete_upload(upload, &parts, parts[0].checksum, Condition::None).await {
                Err(Failure::ChecksumMismatch) => Err(Failure::Missing),
                outcome => outcome,
            }
        };
        Ok(self.send(request, complete).await?)
    }

    /// Fails if the store ignores conditions or denies access. It waits out any other fault.
    pub async fn prove_conditions(&self) -> Result<(), ProbeError> {
        let request = |operation| probe(operation, Tries::UntilDenied);
        let put = |condition: Condition| {
            let put = move || self.bucket().put(KEY, BODY.into(), condition.clone());
            self.send(request(Operation::Put), put)
        };
        let version = put(Condition::None).await?;
        let (absent, wrong, right) = tokio::join!(
            put(Condition::Absent),
            put(Condition::Matches(Version(WRONG_VERSION.into()))),
            put(Condition::Matches(version.clone())),
        );
        for (result, header) in [(absent, "If-None-Match"), (wrong, "If-Match")] {
            match result {
                Ok(_) => return Err(ProbeError::IgnoresCondition(header)),
                Err(Failure::ConditionFailed) => {}
                Err(failure) => return Err(failure.into()),
            }
        }
        match right {
            Ok(_) => Ok(()),
            // That is no fault if another write, perhaps our own, has changed the version since.
            Err(Failure::ConditionFailed) => {
                let (stored, ..) = self.get(request(Operation::Get), 0).await?;
                if stored == version { Err(ProbeError::RefusesCondition) } else { Ok(()) }
            }
            Err(failure) => Err(failure.into()),
        }
    }
}
