//! Admission control: who is calling, and whether a request runs, waits or is refused.

pub mod caller;
pub mod load_shedder;
