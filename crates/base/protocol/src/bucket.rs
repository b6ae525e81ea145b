//! How a server and the leader agree on which bucket is the cluster's, as part of registering.

use serde::{Deserialize, Serialize};

use crate::control::{Assignments, Register};

/// The body of a registration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    /// The server.
    #[serde(flatten)]
    pub run: Register,
    /// Its bucket. Servers of earlier versions do not say.
    #[serde(default)]
    pub bucket: Option<BucketReport>,
}

/// What a server knows of its bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketReport {
    /// Its `--store`, as [`normal_url`] gives it.
    pub url: String,
    /// The random id in the bucket's label, if it has a label.
    pub id: Option<String>,
    /// What speaks for the bucket, or against it, before a leader that has none on record.
    pub evidence: Evidence,
    /// The bucket that the server's directory was last used with, if this is another one. It is the
    /// same as `url` if this bucket is empty, since that one had a label.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_url: Option<String>,
    /// A checksum of its endpoint and region. Servers of earlier versions do not say, and can
    /// neither write a challenge nor look for one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endpoint: Option<u32>,
    /// The key that it has just written, in answer to [`Objection::Unproven`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<u64>,
}

/// Asks a server whether its store has the key that another has just written.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FindChallenge {
    /// The number in that key.
    pub challenge: u64,
}

/// What tells whether a bucket is the cluster's, when the records do not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// An earlier leader admitted this run of the server.
    Admitted,
    /// It has this cluster's label, or it has tenants from before there were labels.
    InUse,
    /// It has no label and no index, like a new bucket or a mistyped prefix.
    Empty,
    /// Its label was written for the bucket at this other URL.
    CopyOf(String),
    /// Its label belongs to another cluster, which this describes.
    Foreign(String),
}

/// Answers a [`Registration`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Admission {
    /// The server is registered.
    Admitted(Assignments),
    /// It is not, because of its bucket.
    Withheld(Objection),
}

/// Why a server is not registered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "objection", rename_all = "snake_case")]
pub enum Objection {
    /// The leader is waiting for servers with better evidence.
    Early,
    /// The server must first label its bucket.
    Unlabelled {
        /// The id to use, if the bucket has lost its label.
        id: Option<String>,
    },
    /// Its endpoint is new to the cluster, so it must first write a challenge for the others to find.
    Unproven,
    /// Its bucket is not the cluster's.
    Wrong {
        /// Says so to an operator.
        why: String,
    },
}

/// The one spelling of `s3://BUCKET[/PREFIX]`. The endpoint is no part of it, since servers may
/// reach one store in different ways.
pub fn normal_url(store: &str) -> String {
    store.trim_end_matches('/').to_owned()
}
