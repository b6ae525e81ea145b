//! Tells a server whose own path to the store stalls some requests from one that shares a fault of the store.
//!
//! The path is to blame once an attempt has failed that lay between two successes of such requests on
//! other servers. So the uneven end of an outage blames nobody. The server goes on trying such requests
//! when its tenants have left, and the blame ends with the first report that clears that kind.

use std::time::Duration;

use tidewell_types::{RequestClass, RequestKind, StalledRequest};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct Stall {
    request: Option<Request>,
    /// The kind of requests for which its own path is to blame.
    own_fault: Option<RequestKind>,
}

struct Request {
    class: RequestClass,
    is_unexplained: bool,
    last_attempt: Instant,
    first_success_elsewhere: Option<Instant>,
}

impl Stall {
    /// Only a server that `is_calm` is compared with others.
    pub(crate) fn note_report(
        &mut self,
        stalled: Option<StalledRequest>,
        is_calm: bool,
        now: Instant,
    ) {
        // A report names only the first class that is stalled, so it clears the kinds before that.
        self.own_fault.take_if(|kind| stalled.is_none_or(|it| *kind < it.class.kind));
        let earlier = self.request.take();
        self.request = stalled.filter(|_| is_calm).map(|stalled| Request {
            class: stalled.class,
            is_unexplained: stalled.is_unexplained,
            last_attempt: now
                .checked_sub(Duration::from_millis(stalled.attempted_ms_ago))
                .unwrap_or(now),
            first_success_elsewhere: (earlier
                .filter(|it| stalled.class.is_vouched_for_by(&[it.class])))
            .and_then(|it| it.first_success_elsewhere),
        });
    }

    /// Says whether these successes of another server have newly put the blame on this one.
    pub(crate) fn note_successes_elsewhere(
        &mut self,
        succeeded: &[RequestClass],
        now: Instant,
    ) -> bool {
        let request = self.request.as_mut().filter(|it| it.class.is_vouched_for_by(succeeded));
        request.is_some_and(|it| {
            *it.first_success_elsewhere.get_or_insert(now) < it.last_attempt
                && self.own_fault.replace(it.class.kind).is_none()
        })
    }

    pub(crate) fn is_own_fault(&self) -> bool {
        self.own_fault.is_some()
    }

    pub(crate) fn is_of(&self, kind: RequestKind) -> bool {
        self.request.as_ref().is_some_and(|it| it.class.kind == kind)
    }

    /// The class that other servers should try, to show whose fault it is.
    pub(crate) fn open_question(&self) -> Option<RequestClass> {
        self.request
            .as_ref()
            .filter(|it| it.is_unexplained && !self.is_own_fault())
            .map(|it| it.class)
    }
}
