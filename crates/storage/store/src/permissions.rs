//! Tests at start-up that the bucket's policy grants all that a server will need under each prefix.
//!
//! Deletion and recovery make requests that a healthy server may not make for weeks. The requests
//! here change nothing: they name a key that does not exist, and the PUT has a wrong checksum.
//! A store checks the permission before it looks at either.

use futures::future::{OptionFuture, join_all};

use crate::bucket::{Condition, Failure};
use crate::client::Store;
use crate::link::{Lane, Request, Tries};
use crate::metrics::Operation;
use crate::probe::{ProbeError, wrong_payload};

/// No tenant can have this name.
const ABSENT_NAME: &str = ".probe";

impl Store {
    /// Fails if the store denies some kind of request under one of `prefixes`, or any but a deletion
    /// under `never_deleted`. It waits out other faults. The store must have passed [`Store::probe`].
    pub async fn check_permissions(
        &self,
        prefixes: &[&str],
        never_deleted: &str,
    ) -> Result<(), ProbeError> {
        let checks = prefixes.iter().map(|prefix| self.check_prefix(prefix, true));
        join_all(checks.chain([self.check_prefix(never_deleted, false)]))
            .await
            .into_iter()
            .collect()
    }

    async fn check_prefix(&self, prefix: &str, deletes: bool) -> Result<(), ProbeError> {
        let key = &format!("{prefix}{ABSENT_NAME}");
        let request = |operation| Request {
            lane: Lane::Index,
            ..Request::chore(operation, None, key, Tries::UntilDenied)
        };
        let put = || async {
            match self.bucket().put(key, wrong_payload(), Condition::Absent).await {
                Err(Failure::ChecksumMismatch) => Ok(None),
                outcome => outcome.map(Some),
            }
        };
        let delete = || self.delete_batch(None, &[], std::slice::from_ref(key));
        let (listed, read, written, uploads, deleted) = tokio::join!(
            self.list_page_as(request(Operation::List), None, Some(1)),
            self.get(request(Operation::Get), 0),
            self.send(request(Operation::Put), put),
            self.list_uploads(None, key, Tries::UntilDenied),
            OptionFuture::from(deletes.then(delete)),
        );
        // Only a store that verifies no upload keeps the object.
        if let Ok(Some(_)) = written {
            _ = delete().await;
        }
        for (action, failure) in [
            ("s3:ListBucket", listed.err()),
            ("s3:GetObject", read.err()),
            ("s3:PutObject", written.err()),
            ("s3:ListBucketMultipartUploads", uploads.err()),
            ("s3:DeleteObject", deleted.and_then(Result::err)),
        ] {
            if let Some(why @ (Failure::Denied(_) | Failure::NotDeleted { .. })) = failure {
                return Err(ProbeError::Forbids { action, prefix: prefix.into(), why });
            }
        }
        Ok(())
    }
}
