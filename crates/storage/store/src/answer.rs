//! Tells the store's own answers from those of whatever else may reply.
//!
//! A gateway, a maintenance page and the credential service all speak HTTP, so a status proves
//! nothing. A refusal counts only if it has S3's code for it. A success counts only if it
//! has the headers that the store's successes have had so far. If they have had
//! none, a listing must bear it out.

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};

use object_store::RetryError;
use tidewell_net::{causes, describe, excerpt, is_tls_mismatch};

use crate::bucket::Failure;

/// AWS gives the status 400 to most refusals that no repetition changes, and also to the codes that
/// contain one of these. Those mean a busy service, or a request that was spoilt on its way.
const TRANSIENT: &[&str] = &[
    "BadRequest",
    "IDPCommunicationError",
    "IncompleteBody",
    "MalformedXML",
    "RequestLimitExceeded",
    "SlowDown",
    "Throttl",
    "Timeout",
];
/// What the codes for a full store or bucket have in them. S3 itself has no such code.
const NO_ROOM: &[&str] =
    &["InsufficientStorage", "InsufficientCapacity", "StorageFull", "QuotaExceeded"];
/// What the codes have in them with which stores ask for fewer requests.
const THROTTLING: &[&str] =
    &["SlowDown", "Throttl", "RequestLimitExceeded", "TooManyRequests", "ServerBusy"];

impl Failure {
    /// What an HTTP reply that is not a success says, if anything.
    pub fn of_reply(status: u16, body: &str) -> Failure {
        let why = reason(status, body);
        match (status, element(body, "Code").unwrap_or_default()) {
            // A completion may fail after its reply has begun with 200, so these go by code alone.
            (_, "BadDigest" | "InvalidDigest" | "XAmzContentSHA256Mismatch") => {
                Failure::ChecksumMismatch
            }
            (_, code) if code.ends_with("ChecksumMismatch") => Failure::ChecksumMismatch,
            (_, "InvalidPart") => Failure::Missing,
            (404, "NoSuchKey" | "NoSuchUpload") | (416, "InvalidRange") => Failure::Missing,
            (404, "NoSuchBucket") => Failure::Denied("the bucket does not exist".into()),
            (412, "PreconditionFailed") => Failure::ConditionFailed,
            (_, code) if contains_any(code, TRANSIENT) => Failure::Unsettled(why),
            (400, code) if contains_any(code, NO_ROOM) => Failure::Unsettled(why),
            (301 | 307 | 400 | 405 | 411, code) if !code.is_empty() => Failure::Denied(why),
            (401 | 403 | 501, _) => Failure::Denied(why),
            _ => Failure::Unsettled(why),
        }
    }

    /// Whether the reply, which the description quotes, said that there is no room for a write.
    pub(crate) fn is_lack_of_room(&self) -> bool {
        let (Failure::Denied(why) | Failure::Unsettled(why)) = self else { return false };
        contains_any(why, NO_ROOM) || has_status(why, 507)
    }

    /// Whether that reply said that requests come too fast.
    pub(crate) fn is_throttling(&self) -> bool {
        matches!(self, Failure::Unsettled(why) if contains_any(why, THROTTLING) || has_status(why, 429))
    }
}

fn contains_any(text: &str, parts: &[&str]) -> bool {
    parts.iter().any(|part| text.contains(part))
}

/// Whether a [`reason`] is that of a reply with this status.
fn has_status(why: &str, status: u16) -> bool {
    why.starts_with(&format!("status {status}")) || why.contains(&format!(" ({status}):"))
}

/// The text of an XML element. A gateway's page need not be well formed, so nothing is parsed.
fn element<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    let (_, rest) = body.split_once(&format!("<{name}>"))?;
    Some(rest.split_once(&format!("</{name}>"))?.0.trim())
}

/// The other side's reason, on one line. The other elements of S3's errors quote the request.
fn reason(status: u16, body: &str) -> String {
    let Some(code) = element(body, "Code") else {
        return excerpt(&format!("status {status} {body}"));
    };
    let mut reason = format!("{code} ({status}): {}", element(body, "Message").unwrap_or_default());
    for hint in ["Region", "Endpoint"] {
        reason.extend(element(body, hint).map(|right| format!(" ({hint}: {right})")));
    }
    excerpt(&reason)
}

fn cause_in<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    causes(error).find_map(|cause| cause.downcast_ref())
}

fn body_of(error: &object_store::Error) -> &str {
    cause_in(error).and_then(RetryError::body).unwrap_or_default()
}

/// The status of the reply that caused an error of the library.
pub(crate) fn status_of(error: &object_store::Error) -> Option<u16> {
    Some(cause_in::<RetryError>(error)?.status()?.as_u16())
}

/// Whether a conditional write has met another. S3 then never completes that multipart upload.
pub(crate) fn is_conflict(error: &object_store::Error) -> bool {
    element(body_of(error), "Code") == Some("ConditionalRequestConflict")
}

/// Goes by the reply, because `object_store`'s variants go by its status, and mix up 409 with 412.
pub(crate) fn classify(error: object_store::Error) -> Failure {
    match status_of(&error) {
        Some(status) => Failure::of_reply(status, body_of(&error)),
        None => without_reply(&error),
    }
}

/// Classifies a failure to get credentials, which never says anything about an object.
pub(crate) fn classify_credential_error(error: object_store::Error) -> Failure {
    let (is_final, why) = match status_of(&error) {
        Some(status) => {
            let why = reason(status, body_of(&error));
            // The instance metadata service answers 404 on a machine that has no role.
            (matches!(status, 400 | 401 | 403 | 404) && !contains_any(&why, TRANSIENT), why)
        }
        None => (is_tls_mismatch(&error), describe_without_url(&error)),
    };
    let why =
        format!("AWS_ACCESS_KEY_ID is not set, and the credential service gave no keys: {why}");
    if is_final { Failure::Denied(why) } else { Failure::Unsettled(why) }
}

/// Classifies an error that carries no reply. A lower layer may have classified it already.
pub(crate) fn without_reply(error: &(dyn Error + 'static)) -> Failure {
    match causes(error).find_map(|cause| cause.downcast_ref::<Failure>()) {
        Some(failure) => failure.clone(),
        None if is_tls_mismatch(error) => Failure::Denied(format!(
            "{}; check the endpoint and AWS_CA_BUNDLE",
            describe_without_url(error)
        )),
        None => Failure::Unsettled(describe_without_url(error)),
    }
}

/// The library quotes the URL, which may hold a password.
fn describe_without_url(error: &(dyn Error + 'static)) -> String {
    let request = causes(error).find(|cause| cause.is::<RetryError>());
    describe(request.and_then(Error::source).unwrap_or(error))
}

pub(crate) fn unsettled(why: impl ToString) -> Failure {
    Failure::Unsettled(why.to_string())
}

/// A header that not every store sends, and that is required once this store has sent it.
#[derive(Debug, Default)]
pub(crate) struct ExpectedHeader(AtomicBool);

impl ExpectedHeader {
    pub(crate) fn was_seen(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Notes whether a successful reply has the header, and says whether to believe that reply.
    pub(crate) fn accepts(&self, is_present: bool) -> bool {
        let was_seen = self.was_seen();
        if is_present && !was_seen {
            self.0.store(true, Ordering::Relaxed);
        }
        is_present || !was_seen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn throttling_and_a_full_bucket_are_told_by_code_or_by_status() {
        let of = |status, code| Failure::of_reply(status, &format!("<Code>{code}</Code>"));
        for (status, code) in [
            (503, "SlowDown"),
            (400, "ThrottlingException"),
            (503, "RequestLimitExceeded"),
            (429, "Other"),
        ] {
            assert!(of(status, code).is_throttling(), "{code}");
        }
        assert!(Failure::of_reply(429, "").is_throttling() && of(507, "Other").is_lack_of_room());
        assert!(!of(503, "ServiceUnavailable").is_throttling());
    }

    #[test]
    fn a_status_without_s3s_code_for_it_is_no_answer() {
        for (status, code) in
            [(404, "NoSuchKey"), (412, "PreconditionFailed"), (416, "InvalidRange")]
        {
            let of = |body: &str| Failure::of_reply(status, body);
            assert!(of(&format!("<Error><Code>{code}</Code></Error>")).is_answer());
            for foreign in ["", code, "<Error><Code>NoSuchRoute</Code></Error>"] {
                assert!(matches!(of(foreign), Failure::Unsettled(_)));
            }
        }
    }
}
