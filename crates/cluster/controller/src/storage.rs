//! The interface between a controller and whatever keeps its records and makes it the leader.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use tidewell_protocol::control::Revocations;
use tidewell_types::RevocationId;

use crate::lease::LeaderLease;
use crate::records::Records;
use crate::succession::OfferBoard;

/// Keeps records, and lets one controller at a time use them.
#[async_trait]
pub trait Storage: Send + 'static {
    /// Tries once to make the controller at `url` the leader.
    async fn campaign(&mut self, url: &str) -> Result<Standing, StorageError>;

    /// Notes that the leader which the last campaign found does not answer. That hastens a takeover
    /// if the leader is dead, and does not end its term if it is alive.
    async fn suspect_leader(&mut self) {}

    /// Lets another lead at once, as far as that is possible.
    async fn resign(&mut self);

    /// Every record. Called once after each campaign that is won.
    async fn load(&mut self) -> Result<Records, StorageError>;

    /// Durably replaces these records, unless another controller has led since. After a failure
    /// this one no longer leads.
    ///
    /// Only each single record needs to be atomic, provided that no server's is saved before all
    /// the tenants' are: a run that counts as registered must have had its generations raised.
    async fn save(&mut self, records: Records) -> Result<(), StorageError>;

    /// A handle through which a leader offers to resign, unless there can be no other controller.
    fn offer_board(&self) -> Option<Arc<dyn OfferBoard>> {
        None
    }

    /// Tells a lone controller's records from all others, even from a copy of the file. A claim that has this
    /// number and the controller's own URL is from an earlier run, which has ended.
    fn identity(&self) -> u32 {
        0
    }

    /// A handle that reads the revocations, whether or not this controller leads.
    fn revocation_reader(&self) -> Arc<dyn RevocationReader>;
}

/// Reads the revocations in the records, for servers (S3) and for the leader (S5).
#[async_trait]
pub trait RevocationReader: Send + Sync + 'static {
    /// The read is linearizable: it finds every revocation that was saved before the call, unless
    /// that has been removed. It leaves out the contents of the `known` ones.
    async fn read(&self, known: &[RevocationId]) -> Result<Revocations, StorageError>;
}

/// How a campaign ended.
#[derive(Debug)]
pub enum Standing {
    /// This controller leads, while this holds.
    Leader(LeaderLease),
    /// The controller at this base URL does.
    FollowerOf(String),
}

/// Why records cannot be kept.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Another controller has them.
    #[error("another controller is using {}; stop it, or choose another directory", .0.display())]
    InUse(PathBuf),
    /// They cannot be read or written, and waiting will not help.
    #[error("the controller's database at {location} failed: {why}")]
    Failed {
        /// Where they are.
        location: String,
        /// What went wrong.
        why: Box<dyn std::error::Error + Send + Sync>,
    },
    /// One member of etcd refuses this controller, and will do so until a setting is changed.
    #[error("{0}")]
    Refused(String),
    /// They are out of reach, or another controller leads. A new campaign may succeed.
    #[error("{0}")]
    Interrupted(String),
}
