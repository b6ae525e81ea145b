//! The interface between the controller and whatever keeps its records.

use std::path::PathBuf;

use async_trait::async_trait;

use crate::records::Records;

/// Keeps records for one controller at a time.
#[async_trait]
pub trait Storage: Send + 'static {
    /// Every record. Called once, first.
    async fn load(&mut self) -> Result<Records, StorageError>;

    /// Durably replaces these records. After a failure the controller stops.
    ///
    /// Only each single record needs to be atomic, provided that no server's is saved before all
    /// the tenants' are: a run that counts as registered must have had its generations raised.
    async fn save(&mut self, records: Records) -> Result<(), StorageError>;
}

/// Why records cannot be kept.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Another controller has them.
    #[error("another controller is using {}; stop it, or choose another directory", .0.display())]
    InUse(PathBuf),
    /// They cannot be read or written.
    #[error("the controller's database at {location} failed: {why}")]
    Failed {
        /// Where they are.
        location: String,
        /// What went wrong.
        why: Box<dyn std::error::Error + Send + Sync>,
    },
}
