//! What scans have read ahead in extents that are not worth keeping. The bytes are unchecked.
//!
//! A window is kept before its request counts as finished, so no reader can fall between the two
//! and ask again. The oldest goes first: a scan needs its newest window, however often it has read
//! the ones before.
//!
//! A window can be sixty times what its reader asked for. So only as many are in flight as can be
//! kept, and further readers get just their own ranges.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Either, ok};
use parking_lot::Mutex;
use tidewell_layer::LayerId;
use tokio::runtime::Handle;

use crate::error::Error;
use crate::extent::Extent;
use crate::fetch::single_flight::SingleFlight;

const WINDOW_BYTES: u64 = 512 << 10;
/// Readahead overlap a little, so that a block is whole in the one where it starts.
const OVERLAP_BYTES: u64 = 16 << 10;

type Key = (LayerId, Range<u64>);

pub struct Readahead {
    kept: Arc<Mutex<VecDeque<(Key, Bytes)>>>,
    capacity: usize,
    windows: SingleFlight<Key, Bytes>,
    ranges: SingleFlight<Key, Bytes>,
}

impl Readahead {
    pub fn new(bytes: u64) -> Readahead {
        let capacity = (bytes / WINDOW_BYTES) as usize;
        let (windows, ranges) = (SingleFlight::default(), SingleFlight::default());
        Readahead { kept: Arc::default(), capacity, windows, ranges }
    }

    /// Gets `range` of `extent` out of a window that the next reads of a scan will share.
    pub async fn read<Request>(
        &self,
        extent: &Extent,
        range: Range<u64>,
        runtime: &Handle,
        request: impl FnOnce(Range<u64>) -> Request,
    ) -> Result<Bytes, Error>
    where
        Request: Future<Output = Result<Bytes, Error>> + Send + 'static,
    {
        let start = extent.range.start.max(range.start - range.start % WINDOW_BYTES);
        let end = extent.range.end.min(start + WINDOW_BYTES + OVERLAP_BYTES).max(range.end);
        let key = (extent.key.layer, start..end);
        let is_crowded = self.windows.count() >= self.capacity && !self.windows.has(&key);
        if is_crowded && self.get(&key).is_none() {
            let key = (extent.key.layer, range.clone());
            return self.ranges.join(key, runtime, || request(range)).await;
        }
        let fetch = || match self.get(&key) {
            Some(window) => Either::Left(ok(window)),
            None => Either::Right(self.keep(key.clone(), request(start..end))),
        };
        let window = match self.get(&key) {
            Some(window) => window,
            None => self.windows.join(key.clone(), runtime, fetch).await?,
        };
        Ok(window.slice((range.start - start) as usize..(range.end - start) as usize))
    }

    fn get(&self, key: &Key) -> Option<Bytes> {
        self.kept.lock().iter().find(|(kept, _)| kept == key).map(|(_, window)| window.clone())
    }

    fn keep<Request: Future<Output = Result<Bytes, Error>>>(
        &self,
        key: Key,
        request: Request,
    ) -> impl Future<Output = Result<Bytes, Error>> + use<Request> {
        let (kept, capacity) = (self.kept.clone(), self.capacity);
        async move {
            let window = request.await?;
            let mut kept = kept.lock();
            kept.push_front((key, window.clone()));
            kept.truncate(capacity);
            Ok(window)
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::pending;

    use super::*;
    use crate::extent::{EXTENT_BYTES, ExtentKey};

    #[tokio::test]
    async fn no_more_windows_are_in_flight_than_can_be_kept() {
        let (readahead, mut asked) = (Readahead::new(2 * WINDOW_BYTES), Vec::new());
        let key = ExtentKey { layer: LayerId([1; 16]), number: 0 };
        let (extent, runtime) = (Extent { key, range: 0..EXTENT_BYTES }, Handle::current());
        for start in [0, 1, 2, 0].map(|window| window * WINDOW_BYTES) {
            let request = |range: Range<u64>| {
                asked.push(range.end - range.start);
                pending()
            };
            let read = readahead.read(&extent, start..start + 10, &runtime, request);
            assert!(read.now_or_never().is_none());
        }
        assert_eq!(asked, [WINDOW_BYTES + OVERLAP_BYTES, WINDOW_BYTES + OVERLAP_BYTES, 10]);
    }
}
