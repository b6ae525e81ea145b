//! One fuzz target for each kind of bytes that Tidewell takes from a socket, a disk or the store.
//!
//! No input may cause a panic, a hang or a large allocation. Where a format has checksums, the target
//! makes them right first, as a buggy or hostile writer would, so that the parser behind is reached.
//! The seeds come from the real encoders, so they follow the formats.
//!
//! `scripts/fuzz` runs the targets under libFuzzer, and this crate's test runs them briefly without.

mod bodies;
mod bucket;
mod cluster;
mod disk;
mod extreme;
mod heat;
mod index;
mod layer;
mod loopback;
mod names;
mod parts;
mod paused;
mod postgres;
mod records;
mod served;
mod stored;
mod target;
mod token;
mod upgrade;
mod wire;

pub use extreme::make_extreme;
pub use target::Target;

/// Every target.
pub const TARGETS: &[Target] = &[
    wire::REQUESTS,
    wire::RESPONSES,
    bodies::BODIES,
    token::TOKEN,
    names::NAMES,
    heat::HEAT,
    records::LABEL,
    records::REVOCATION,
    records::NOTE,
    index::INDEX,
    upgrade::UPGRADE,
    layer::LAYER,
    postgres::POSTGRES,
    served::BINARY_PORT,
    served::HTTP,
    served::INTRUDER,
    stored::STORED,
];
