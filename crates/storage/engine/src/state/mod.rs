//! The state of one attached tenant, which its reads, appends and background jobs share.

pub mod attachment;
pub mod cancel_flag;
pub mod damage;
pub mod lag;
pub mod layer_report;
pub mod lease;
pub mod log;
pub mod lsn_waiters;
pub mod read_watermark;
pub mod traffic;
pub mod view;
