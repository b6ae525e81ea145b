//! Reads time lists. They are rarely needed, so they are neither kept in memory nor brought onto the disk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_layer::{Layer, TimeWindow};
use tidewell_store::Priority;

use super::LayerCache;
use crate::error::Error;
use crate::memory::cache::CachedIndex;

impl LayerCache {
    /// As [`LayerCache::table_for_scan`], with the layer's time list if the same read has brought it.
    pub async fn table_and_times_for_scan(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
    ) -> Result<(Arc<CachedIndex>, Option<TimeWindow>), Error> {
        let mut times = None;
        let see_whole = |file: &[u8]| times = TimeWindow::check(layer.id, 0, file).ok();
        let table =
            self.clone().load_table(layer.clone(), Priority::Background, false, see_whole).await?;
        Ok((table.value, times))
    }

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
        Ok(self.read_checked(layer, range, Priority::Background, None, check).await?.value)
    }
}
