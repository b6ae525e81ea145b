//! Walks through the time list of a stratum, one window at a time. Its caller does the reading.

use std::ops::Range;
use std::sync::Arc;

use tidewell_cache::Error;
use tidewell_layer::{LEAST_TIME_WINDOW_BYTES, Layer, Stratum, TimeWindow};
use tidewell_types::{Lsn, PageNo, TimeRun};

/// Most lists are short, so the first window is small. Each is four times the last, up to this.
const LARGEST_WINDOW_BYTES: u64 = 1 << 20;

pub struct TimeList<'a> {
    stratum: &'a Stratum,
    /// Where the next window begins in the layer, unless the list has ended.
    offset: Option<u64>,
    window_bytes: u64,
    /// The end of the last run that was given out.
    reached: Lsn,
}

impl<'a> TimeList<'a> {
    /// The list is empty if the stratum has no times.
    pub fn of(stratum: &'a Stratum) -> Self {
        let offset = stratum.times().map(|_| 0);
        TimeList {
            stratum,
            offset,
            window_bytes: LEAST_TIME_WINDOW_BYTES,
            reached: stratum.start(),
        }
    }

    /// The layer that holds the list.
    pub fn layer(&self) -> &'a Arc<Layer> {
        self.stratum.layer_for(PageNo(0))
    }

    /// The bytes of that layer to read next, unless the list has ended.
    pub fn next_window(&self) -> Option<Range<u64>> {
        let start = self.offset?;
        Some(start..self.layer().tail().start.clamp(start, start + self.window_bytes))
    }

    /// Moves past `window`, and gives the runs of each of its blocks. The layer may list positions
    /// outside the stratum, which are left out. The stratum's range of times also overrules the layer,
    /// since an entry in parts gets its time after its first layer has been written.
    pub fn decode(
        &mut self,
        window: TimeWindow,
    ) -> impl Iterator<Item = Result<Vec<TimeRun>, Error>> + Send {
        self.offset = Some(window.end).filter(|_| !window.is_last);
        self.window_bytes = LARGEST_WINDOW_BYTES.min(4 * self.window_bytes);
        window.blocks.into_iter().map(|block| {
            let corrupt = |why| Error::Corrupt(self.layer().object.clone(), why);
            let mut runs = block.runs().map_err(corrupt)?;
            runs.retain_mut(|run| {
                if let Some(times) = self.stratum.times() {
                    run.unix_ms = run.unix_ms.max(times.lowest_ms).min(times.highest_ms);
                }
                run.end = run.end.clamp(self.reached, self.stratum.end());
                std::mem::replace(&mut self.reached, run.end) < run.end
            });
            Ok(runs)
        })
    }
}
