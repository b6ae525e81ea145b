//! Tidewell's benchmark: runs a workload on a cluster of real processes, and checks every answer.
//!
//! `docs/workloads.md` describes the workloads and the report, and `journal/benchmark-tool.md` why
//! the tool is built as it is. Each module depends only on those after it:
//!
//! - `search` chooses the scales of several runs;
//! - `bench` makes one run on a `target`, and `limits` measures the bare machine;
//! - `drive` sends the load and plays the events, and writes down what happens as a `record`;
//! - `model` checks the recorded answers, and `report` sums them;
//! - `machine` finds cores and room, and `observe` watches servers and store from outside;
//! - `plan` derives every entry and every arrival from the seed of a `workload`.

mod bench;
mod drive;
mod error;
mod limits;
mod machine;
mod model;
mod observe;
mod plan;
mod progress;
mod reach;
mod record;
mod report;
mod search;
mod target;
pub mod workload;

pub use bench::{Options, Results, run};
pub use error::Error;
pub use limits::Limits;
pub use reach::Reach;
pub use report::Report;
pub use search::{Criterion, Search};
pub use target::{Given, Own, Prefix, Target};
