//! Tries to catch a running cluster breaking a promise of `docs/promises.md`.
//!
//! It knows a cluster only as a client does, and shares no redo with it.

mod author;
mod direct;
mod model;

pub use author::Author;
pub use direct::Direct;
pub use model::Model;
