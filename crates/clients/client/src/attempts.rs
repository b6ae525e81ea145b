//! Decides what an answer means after an attempt whose outcome is unknown.
//!
//! A call that changes a tenant chooses its target once, as a version or an incarnation, and names it
//! in every attempt. So at most one attempt takes effect. But a refusal speaks only for the attempt
//! that got it, and may be the consequence of an earlier attempt whose answer was lost.

use std::fmt::Display;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tidewell_types::{Error, ErrorCode};

/// The attempts at one request.
#[derive(Default)]
pub(crate) struct Attempts {
    /// How many have been sent, and are not known to have changed nothing.
    unrefused: AtomicU32,
}

/// What has become of a request's target since the call chose it.
pub(crate) enum Target<T> {
    /// Nothing has changed it or is changing it, so no attempt has.
    Unchanged,
    /// It is now as the call wanted it, and this is the call's answer.
    AsWanted(T),
    Changed,
}

impl Attempts {
    /// Makes one attempt, which stays in doubt if this future is dropped.
    pub async fn make<T>(
        &self,
        attempt: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.unrefused.fetch_add(1, Relaxed);
        attempt.await.inspect_err(|error| {
            if !matches!(error.code, ErrorCode::Unavailable | ErrorCode::Moved) {
                self.unrefused.fetch_sub(1, Relaxed);
            }
        })
    }

    /// Whether some attempt may have taken effect, or may still do so.
    pub fn is_in_doubt(&self) -> bool {
        self.unrefused.load(Relaxed) > 0
    }

    /// The answer of a call whose attempts have ended in `error`. It is a refusal only if no attempt
    /// has taken effect, or can. The `inquiry` is made only if it is needed to tell that.
    pub async fn conclude<T>(
        &self,
        name: impl Display,
        error: Error,
        inquiry: impl Future<Output = Result<Target<T>, Error>>,
    ) -> Result<T, Error> {
        if !self.is_in_doubt() {
            return Err(error);
        }
        // An attempt may still be on its way, and any other obstacle can pass without a new version.
        let is_lasting = matches!(
            error.code,
            ErrorCode::NoSuchTenant | ErrorCode::BelowHorizon | ErrorCode::Corrupt
        );
        if !error.code.is_retryable() {
            match Box::pin(inquiry).await {
                Ok(Target::Unchanged) if is_lasting => return Err(error),
                Ok(Target::AsWanted(answer)) => return Ok(answer),
                _ => {}
            }
        }
        Err(Error::unavailable(format!(
            "the change may have been made, so look at {name} before you repeat it (the last \
             attempt got: {})",
            error.message
        )))
    }
}
