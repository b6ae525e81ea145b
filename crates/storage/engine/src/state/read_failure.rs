//! Decides whether a layer that could not be read means `corrupt`, `moved` or `unavailable`.

use tidewell_cache as cache;
use tidewell_index::{Priority, ReadError};
use tidewell_layer::Layer;
use tidewell_types::Error;

use crate::state::attachment::Attachment;
use crate::state::view::View;

impl Attachment {
    /// Turns a failure to read a layer of `view` into what a client should hear.
    pub async fn explain(&self, view: &View, error: cache::Error) -> Error {
        let refusal = match &error {
            cache::Error::Unavailable(_) => Error::unavailable(error),
            cache::Error::Corrupt(..) => Error::corrupt(error),
            // The view keeps this owner from deleting it, but not a later one.
            cache::Error::Missing(object) => match self.check_owner().await {
                Err(verdict) => verdict,
                Ok(())
                    if let Some(layer) = view.saved(object)
                        && self.is_missing(layer).await =>
                {
                    Error::corrupt(error)
                }
                Ok(()) => Error::unavailable(error),
            },
        };
        self.context.metrics.record_failed_read(refusal.code);
        refusal
    }

    /// Asks anew, since a reader may have joined a fetch that was made before the upload.
    /// An object that was cut short lacks its last byte.
    async fn is_missing(&self, Layer { object, bytes, .. }: &Layer) -> bool {
        let read = self
            .context
            .store
            .read(object, bytes.saturating_sub(1)..*bytes, Priority::Reader)
            .await;
        matches!(read, Err(ReadError::Missing { .. }))
    }
}
