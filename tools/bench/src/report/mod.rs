//! Turns the record of a run into its figures, and those into text, JSON and a page.

mod calm;
mod figures;
mod headline;
pub(crate) mod html;
mod ingest;
mod outages;
mod reads;
mod resources;
mod series;
mod summary;
pub(crate) mod table;
#[cfg(test)]
mod tests;
mod throughput;

pub use figures::Report;
pub use series::Series;
pub(crate) use summary::{Phases, summarise};
