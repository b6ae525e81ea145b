//! Tells the store's own answers from those of whatever else may reply.
//!
//! A gateway, a maintenance page and the credential service all speak HTTP, so a status proves
//! nothing. A refusal counts only if it has S3's code for it. A success counts only if it was not
//! redirected, and has the headers that the store's successes have had so far. If they have had
//! none, a listing must bear it out.

use std::error::Error as _;
use std::sync::atomic::{AtomicBool, Ordering};

use http::Uri;
use object_store::RetryError;
use object_store::client::HttpResponse;
use object_store::signer::Url;
use tower_http::follow_redirect::RequestUri;

use super::bucket::Failure;

/// Refusals of a request's form, which no repetition changes.
const NOT_OFFERED: &[&str] = &["InvalidRequest", "InvalidArgument", "MethodNotAllowed"];
/// What the codes for a full store or bucket have in them. S3 itself has no such code.
const NO_ROOM: &[&str] = &["InsufficientStorage", "StorageFull", "QuotaExceeded"];

impl Failure {
    /// What an HTTP reply that is not a success says, if anything. `why` describes it for the log.
    pub fn of_reply(status: u16, body: &str, why: String) -> Failure {
        let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>"));
        match (status, code.map_or("", |(code, _)| code.trim())) {
            // A completion may fail after its reply has begun with 200, so these go by code alone.
            (_, "BadDigest" | "InvalidDigest" | "XAmzContentSHA256Mismatch") => {
                Failure::ChecksumMismatch
            }
            (_, code) if code.ends_with("ChecksumMismatch") => Failure::ChecksumMismatch,
            (_, "InvalidPart") => Failure::Missing,
            (404, "NoSuchKey" | "NoSuchUpload") | (416, "InvalidRange") => Failure::Missing,
            (404, "NoSuchBucket") => Failure::Denied("the bucket does not exist".into()),
            (412, "PreconditionFailed") => Failure::ConditionFailed,
            (400 | 405, code) if NOT_OFFERED.contains(&code) => Failure::Denied(why),
            (401 | 403 | 501, _) => Failure::Denied(why),
            _ => Failure::Unsettled(why),
        }
    }

    /// Whether the reply, which the description quotes, said that there is no room for a write.
    pub(super) fn is_lack_of_room(&self) -> bool {
        let (Failure::Denied(why) | Failure::Unsettled(why)) = self else { return false };
        NO_ROOM.iter().any(|code| why.contains(code))
    }
}

fn reply_in(error: &object_store::Error) -> Option<&RetryError> {
    std::iter::successors(error.source(), |&cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<RetryError>())
}

/// The status of the reply that caused an error of the library.
pub(super) fn status_of(error: &object_store::Error) -> Option<u16> {
    Some(reply_in(error)?.status()?.as_u16())
}

/// Goes by the reply, because `object_store`'s variants go by its status, and mix up 409 with 412.
pub(super) fn classify(error: object_store::Error) -> Failure {
    let body = reply_in(&error).and_then(RetryError::body).unwrap_or_default();
    Failure::of_reply(status_of(&error).unwrap_or(0), body, error.to_string())
}

pub(super) fn unsettled(why: impl ToString) -> Failure {
    Failure::Unsettled(why.to_string())
}

/// A header that not every store sends, and that is required once this store has sent it.
#[derive(Debug, Default)]
pub(super) struct ExpectedHeader(AtomicBool);

impl ExpectedHeader {
    pub(super) fn was_seen(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Notes whether a successful reply has the header, and says whether to believe that reply.
    pub(super) fn accepts(&self, is_present: bool) -> bool {
        let was_seen = self.was_seen();
        if is_present && !was_seen {
            self.0.store(true, Ordering::Relaxed);
        }
        is_present || !was_seen
    }
}

/// Whether the reply is to another URL than `asked`. The library's HTTP client cannot be told not
/// to follow redirects, and after a 303 it sends a GET in place of a PUT.
pub(super) fn was_redirected(asked: &Uri, reply: &HttpResponse) -> bool {
    let normalized = |uri: &Uri| Url::parse(&uri.to_string()).ok();
    let answered = reply.extensions().get::<RequestUri>();
    answered.is_some_and(|RequestUri(it)| it != asked && normalized(it) != normalized(asked))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_without_s3s_code_for_it_is_no_answer() {
        for (status, code) in
            [(404, "NoSuchKey"), (412, "PreconditionFailed"), (416, "InvalidRange")]
        {
            let of = |body: &str| Failure::of_reply(status, body, String::new());
            assert!(of(&format!("<Error><Code>{code}</Code></Error>")).is_answer());
            for foreign in ["", code, "<Error><Code>NoSuchRoute</Code></Error>"] {
                assert_eq!(of(foreign), Failure::Unsettled(String::new()));
            }
        }
    }
}
