//! The state of one attached tenant, which its reads, appends and background jobs share.

pub mod attachment;
pub mod cancel_flag;
pub mod changed_ranges;
pub mod damage;
pub mod depth_limits;
pub mod drop_run;
pub mod heat;
pub mod heat_tally;
pub mod lag;
pub mod layer_report;
pub mod lease;
pub mod log;
pub mod lsn_waiters;
pub mod ownership;
pub mod pending_append;
pub mod rate_limit;
pub mod read_count;
pub mod read_failure;
pub mod read_watermark;
pub mod reader;
pub mod size_limit;
pub mod tail_load;
pub mod traffic;
pub mod view;
pub mod write_lock;
pub mod writer;
