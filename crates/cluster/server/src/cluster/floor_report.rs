//! Tells the controller how far each index has got. No commit waits for this.

use std::time::Duration;

use tidewell_protocol::control::{FLOORS_PATH, FloorReport, Register};
use tokio::time::sleep;

use crate::heartbeat::HeartbeatLoop;

/// Commits within this time share a report.
const LEAST_PERIOD: Duration = Duration::from_millis(200);
const REPORT_LIMIT: Duration = Duration::from_secs(2);
const MOST_FLOORS: usize = 10_000;

impl HeartbeatLoop {
    pub async fn keep_reporting_floors(&self) {
        loop {
            self.server.store.floors().has_unreported().await;
            self.report_floors(REPORT_LIMIT).await;
            sleep(LEAST_PERIOD).await;
        }
    }

    /// Tries once, if there is anything to report.
    pub async fn report_floors(&self, limit: Duration) {
        let (floors, Register { server, boot, .. }) = (self.server.store.floors(), &self.identity);
        let report =
            FloorReport { server: *server, boot: *boot, floors: floors.unreported(MOST_FLOORS) };
        if !report.floors.is_empty()
            && self.post(FLOORS_PATH, &report, limit).await.unwrap_or(false)
        {
            floors.reported(&report.floors);
        }
    }
}
