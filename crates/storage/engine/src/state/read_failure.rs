//! Decides whether a layer that could not be read means `corrupt`, `moved` or `unavailable`.
//!
//! It is `corrupt` only if the tenant's *current* index names the layer. The view of the read that
//! failed proves nothing, since it keeps only this attachment from deleting its layers. A successor
//! may have deleted them, and a deleted index's number can even come back with other bytes.

use std::sync::Arc;

use tidewell_cache as cache;
use tidewell_layer::Layer;
use tidewell_store::{Priority, ReadError};
use tidewell_types::Error;

use crate::state::attachment::Attachment;

impl Attachment {
    /// Turns a failure to read a layer into what a client should hear.
    pub async fn explain(&self, error: cache::Error) -> Error {
        if let cache::Error::NotAdmitted = error {
            return Error::overloaded(error);
        }
        let refusal = match self.is_damage(&error).await {
            Ok(true) => Error::corrupt(self.with_key(&error)),
            Ok(false) => Error::unavailable(error),
            Err(verdict) => verdict,
        };
        self.context.metrics.record_failed_read(refusal.code);
        refusal
    }

    /// The name of an inline layer is no key in the bucket, so an operator needs its index's too.
    fn with_key(&self, error: &cache::Error) -> String {
        let view = self.reader.view.load();
        match error.unreadable().and_then(|object| view.saved(object)) {
            Some(layer) if layer.is_inline() => format!("{error} (it lies in {})", layer.key()),
            _ => error.to_string(),
        }
    }

    async fn is_damage(&self, error: &cache::Error) -> Result<bool, Error> {
        let Some(object) = error.unreadable() else { return Ok(false) };
        let named = || self.reader.view.load().saved(object).map(Arc::clone);
        let is_unreadable = match (named(), error) {
            (None, _) => false,
            (Some(layer), cache::Error::Missing(_)) => self.is_missing(&layer).await,
            // No other owner can have put other bytes under this key.
            (Some(layer), _) if !layer.is_inline() => return Ok(true),
            (Some(_), _) => true,
        };
        self.check_owner().await?;
        Ok(is_unreadable && named().is_some())
    }

    /// Asks anew, since a reader may have joined a fetch that was made before the upload.
    /// An object that was cut short lacks its last byte.
    async fn is_missing(&self, layer: &Layer) -> bool {
        let last_byte = layer.bytes.saturating_sub(1)..layer.bytes;
        let read = self.context.store.read(layer, last_byte, Priority::Reader).await;
        matches!(read, Err(ReadError::Missing { .. }))
    }
}
