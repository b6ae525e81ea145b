//! Sets the emulator's faults: none in setup and the audit, and otherwise the workload's under the
//! overrides of whichever events are in force, the latest on top.

use tidewell_emulator::{Control, Faults, Stats};
use tokio::sync::Mutex;

use crate::Error;
use crate::workload::{Event, Store};

pub struct StoreFaults {
    pub(super) control: Control,
    base: Store,
    /// Locked until the emulator has been told, so that it hears of changes in order.
    overrides: Mutex<Vec<Event>>,
}

impl StoreFaults {
    pub(super) async fn calm(control: Control, base: Store) -> Result<StoreFaults, Error> {
        let store = StoreFaults { control, base, overrides: Mutex::default() };
        store.end_faults().await.map(|()| store)
    }

    pub async fn stats(&self) -> Result<Stats, Error> {
        Ok(self.control.stats().await?)
    }

    pub(super) async fn end_faults(&self) -> Result<(), Error> {
        let faults = Faults { max_mb: self.base.max_mb, ..Faults::default() };
        Ok(self.control.set_faults(&faults).await?)
    }

    /// Changes which events are in force, and applies the workload's faults with their overrides.
    pub(super) async fn apply(&self, change: impl FnOnce(&mut Vec<Event>)) -> Result<(), Error> {
        let mut overrides = self.overrides.lock().await;
        change(&mut overrides);
        let store = overrides.iter().try_fold(self.base, |keys, event| keys.overridden(&event.set));
        let store = store.map_err(Error::Workload)?;
        let faults = Faults {
            latency_ms: store.latency_ms,
            latency_p99_ms: store.latency_p99_ms,
            conn_mb_s: store.conn_mb_s,
            link_mb_s: store.link_mb_s,
            max_rps: store.max_rps,
            get_error: store.get_error,
            put_error: store.put_error,
            stall: store.stall,
            down: store.down,
            max_mb: store.max_mb,
            ..Faults::default()
        };
        Ok(self.control.set_faults(&faults).await?)
    }
}
