//! How a server's requests to the store are faring, which the leader compares between servers.

use serde::{Deserialize, Serialize};

/// What a request does with an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    /// It writes the object, or a part of it.
    #[default]
    Write,
    /// It reads some of it.
    Read,
    /// It deletes it.
    Delete,
}

/// The kind and the rough size of a request. A faulty path may carry some classes and not others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestClass {
    /// What it does.
    #[serde(default)]
    pub kind: RequestKind,
    /// Whether its object is an index, and not a layer.
    pub is_index: bool,
    /// Its size, rounded up to a power of two.
    pub most_bytes: u64,
}

impl RequestClass {
    /// Whether a path that has carried these requests can be expected to carry this one. One may vouch
    /// for the object and another for the size, since a small flush goes inside its index.
    pub fn is_vouched_for_by(self, succeeded: &[RequestClass]) -> bool {
        let alike = || succeeded.iter().filter(|it| it.kind == self.kind);
        alike().any(|it| it.is_index == self.is_index)
            && alike().any(|it| it.most_bytes >= self.most_bytes)
    }
}

/// A class of requests that keeps failing on a server, for tenants and in its own trials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StalledRequest {
    /// The class.
    pub class: RequestClass,
    /// How long ago the last of its failed attempts began.
    pub attempted_ms_ago: u64,
    /// Whether the server's own load cannot explain it, so that an idle server's trial is a fair comparison.
    #[serde(default)]
    pub is_unexplained: bool,
}

/// One report on a server's requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SentProgress", into = "SentProgress")]
pub struct RequestProgress {
    /// The classes in which a write or a trial has succeeded since the last report.
    pub succeeded: Vec<RequestClass>,
    /// The first class that is stalled, if any is.
    pub stalled: Option<StalledRequest>,
}

/// A [`RequestProgress`] in a heartbeat. A leader that knows no [`RequestKind`] takes whatever is in
/// the first two fields for writes, so the other kinds have fields of their own.
#[derive(Serialize, Deserialize)]
struct SentProgress {
    succeeded: Vec<RequestClass>,
    stalled: Option<StalledRequest>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    other_succeeded: Vec<RequestClass>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    other_stalled: Option<StalledRequest>,
}

impl From<RequestProgress> for SentProgress {
    fn from(RequestProgress { succeeded, mut stalled }: RequestProgress) -> SentProgress {
        let (succeeded, other_succeeded) =
            succeeded.into_iter().partition(|it| it.kind == RequestKind::Write);
        let other_stalled = stalled.take_if(|it| it.class.kind != RequestKind::Write);
        SentProgress { succeeded, stalled, other_succeeded, other_stalled }
    }
}

impl From<SentProgress> for RequestProgress {
    fn from(sent: SentProgress) -> RequestProgress {
        RequestProgress {
            succeeded: [sent.succeeded, sent.other_succeeded].concat(),
            stalled: sent.stalled.or(sent.other_stalled),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_knows_only_writes_is_shown_nothing_else() {
        for kind in [RequestKind::Write, RequestKind::Read, RequestKind::Delete] {
            let class = RequestClass { kind, is_index: false, most_bytes: 1 << 16 };
            let stalled = Some(StalledRequest { class, attempted_ms_ago: 0, is_unexplained: true });
            let progress = RequestProgress { succeeded: vec![class], stalled };
            let sent = serde_json::to_value(&progress).unwrap();
            let is_shown = [&sent["stalled"], &sent["succeeded"][0]].map(|it| !it.is_null());
            assert_eq!(is_shown, [kind == RequestKind::Write; 2]);
            assert_eq!(serde_json::from_value::<RequestProgress>(sent).unwrap(), progress);
        }
    }
}
