//! What clients, servers and the controller say to each other.
//! `docs/protocol.md` and `docs/http-api.md` are the reference.

mod changed_pages;
mod compact_lists;
pub mod control;
mod frame;
pub mod http;
#[cfg(feature = "serving")]
pub mod json_log;
pub mod listing;
#[cfg(feature = "serving")]
pub mod openapi;
mod pages;
pub mod peers;
#[cfg(feature = "serving")]
pub mod serving;
pub mod survey;
pub mod token;
pub mod wire;
