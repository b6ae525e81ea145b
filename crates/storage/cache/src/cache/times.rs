//! Reads time lists. They are rarely needed, so they are neither kept in memory nor brought onto the disk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_index::Priority;
use tidewell_layer::{Layer, TimeWindow};

use super::LayerCache;
use crate::error::Error;

impl LayerCache {
    /// The whole blocks of a layer's time list that lie in `range`, which begins with one.
    pub async fn time_window(
        &self,
        layer: &Arc<Layer>,
        range: Range<u64>,
    ) -> Result<TimeWindow, Error> {
        let offset = range.start;
        let check = |bytes: &Bytes| TimeWindow::check(layer.id, offset, bytes);
        if range.is_empty() {
            return check(&Bytes::new()).map_err(|why| Error::Corrupt(layer.object.clone(), why));
        }
        Ok(self.read_checked(layer, range, Priority::Background, check).await?.value)
    }
}
