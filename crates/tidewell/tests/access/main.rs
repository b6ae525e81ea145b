//! Real clusters with keys and certificates, and callers who have no right to what they ask for.

mod charges;
mod commands;
mod expiry;
mod floods;
mod frames;
mod large_appends;
mod memory;
mod positions;
mod reports;
mod reused_names;
mod rig;
mod routes;
mod secrets;
mod service;
mod shares;
mod wire;
