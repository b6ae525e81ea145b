//! Why a process could not be started or handled.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use tidewell_types::ClusterId;

use crate::options::Node;

/// Why a process could not be started or handled.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum LaunchError {
    #[error("cannot take port {port} for {node}: {why}")]
    Port { node: Node, port: u16, why: io::Error },
    #[error("cannot write to {}: {why}", path.display())]
    File { path: PathBuf, why: io::Error },
    #[error("cannot start {node}: {why}")]
    Spawn { node: Node, why: io::Error },
    #[error("cannot make an HTTP client: {0}")]
    Http(tidewell_net::HttpError),
    /// The keys of a secure cluster cannot be made or read.
    #[error(transparent)]
    Keys(#[from] tidewell_auth::KeyError),
    /// `tidewell init` or `tidewell endpoint` failed, with this message.
    #[error("{0}")]
    Bucket(String),
    /// The same, because the bucket is of an earlier version.
    #[error("{0}")]
    NeedsUpgrade(String),
    #[error("{0}; or, to take the emulator's store as it is now, delete {file}", file = .1.display())]
    OtherStore(Box<LaunchError>, PathBuf),
    #[error(
        "{url} belongs to the cluster {owner}, which this directory does not know; if that cluster \
         has stopped, continue it here with --cluster-id {owner}"
    )]
    BucketTaken { url: String, owner: ClusterId },
    #[error("{node} ended before it was ready: {last_words}")]
    Ended { node: Node, last_words: String },
    #[error("{node} was not ready after {waited:?}")]
    NotReady { node: Node, waited: Duration },
    #[error("{0} is running already")]
    Running(Node),
    #[error("{0} is not running")]
    NotRunning(Node),
}
