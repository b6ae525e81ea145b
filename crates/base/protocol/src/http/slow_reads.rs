//! A tenant's log of slow reads.

use serde::{Deserialize, Serialize};
use tidewell_types::{ErrorCode, Lsn, PageNo};
use utoipa::ToSchema;

/// One element of the answer to `GET /v1/tenants/T/slow-reads`, which has the newest first. A read
/// that had several long waits has an element for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SlowRead {
    /// When the wait ended, in milliseconds since 1970.
    pub unix_ms: u64,
    /// How long it lasted, in microseconds.
    pub waited_us: u32,
    /// What it was for.
    pub waited_for: WaitedFor,
    /// The position that was read.
    pub lsn: Lsn,
    /// The first of the pages.
    pub first_page: PageNo,
    /// How many pages the read asked for.
    pub pages: u32,
    /// The read's error, if it ended with this wait.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorCode>,
}

/// What a read has waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitedFor {
    /// Its turn in a queue of reads, or its own work on many pages or records.
    Processor,
    /// The tenant's attach or its serving lease.
    Owner,
    /// The ingest of its position.
    Log,
    /// The local disk.
    Disk,
    /// The object store.
    Store,
    /// The disk or the store, which did not give its pages.
    Storage,
}
