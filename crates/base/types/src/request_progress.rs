//! How a server's requests to the store are faring, which the leader compares between servers.

use serde::{Deserialize, Serialize};

/// What a request does with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    /// It writes the object, or a part of it.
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
    pub is_unexplained: bool,
}

/// One report on a server's requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestProgress {
    /// The classes in which a write or a trial has succeeded since the last report.
    pub succeeded: Vec<RequestClass>,
    /// The first class that is stalled, if any is.
    pub stalled: Option<StalledRequest>,
}
